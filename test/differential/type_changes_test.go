package differential

import (
	"cmp"
	"context"
	"database/sql"
	"flag"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	engine "github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/operator/sqlclient"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/scalar"
)

var typePairStep = flag.Int("type-pair-step", 23, "every n-th pair of column types is converted; 1 = all")

const (
	integerValues = "0|1|2|-1|99|127|200|1901|70000|123456|20240229|-3000000000|9007199254740993|18446744073709551615"
	numberValues  = "0|1|2.5|-1.5|-0.25|-0.5|0.1|99.99|200|1234.567|20240229|1e10|1e-7|123456789.125|1e30"
	textValues    = `''|'a'|'B'|'a '|'a,b'|'1'|'2'|' 7'|'1.5'|'-1'|'1e2'|'12x'|'300'|'ä'|'日本'|'abcdef'|'ab    '|'2024-02-29'|'2024-02-29 23:59:59.7'|'10:20:30'|'{"k": 1}'|'null'`
	timeValues    = "'2024-02-29'|'2024-02-29 23:59:59.7'|'1999-12-31 10:20:30.123456'|'1900-01-01'"
)

// valuesByType has literals, of which a column of the type need not admit all.
var valuesByType = map[string]string{
	"tinyint": integerValues, "int": integerValues, "bigint": integerValues, "tinyint unsigned": integerValues, "bigint unsigned": integerValues,
	"year": "0|1901|2024", "bit(9)": "0|1|65|300", "float": numberValues, "double": numberValues, "decimal(4,2)": numberValues, "decimal(6,2)": numberValues, "decimal(30,3)": numberValues,
	"char(4)": textValues, "varchar(3)": textValues, "varchar(30)": textValues, "text": textValues, "varchar(30) collate latin1_swedish_ci": textValues,
	"varchar(30) collate utf8mb4_bin": textValues, "binary(4)": textValues, "varbinary(3)": textValues, "blob": textValues + "|x'ff'",
	"date": timeValues, "datetime": timeValues, "datetime(6)": timeValues, "timestamp(3)": timeValues, "time(6)": "'10:20:30'|'-100:00:00.5'|'00:00:01'",
	"enum('a','b')": "'a'|'b'", "enum('b','1','a')": "'b'|'1'|'a'", "set('a','b')": "''|'a'|'a,b'", "set('b','a','c')": "'b'|'a,b'|'c'", "json": `'1'|'1.5'|'"a"'|'null'|'true'|'{"k": [1]}'|'"2024-02-29"'`,
}

// The conversions without HasCurrentRules differ from MySQL for laterValuesByType and laterLiterals, so a gateway refuses them if they depend on that field.
var (
	laterValuesByType = map[string]string{
		"float(8,2)": numberValues, "double(8,2)": numberValues, "double(9,1)": numberValues, "double unsigned": numberValues, "set('2','1','99')": "'1'|'2,99'",
		"char(4) collate latin1_swedish_ci": textValues,
	}
	laterLiterals = []string{"-0.25", "-0.5"}
)

type typePair struct{ sourceType, targetType string }

// sampleTypePairs samples valuesByType by itself too, so that a later type displaces none of its pairs.
func sampleTypePairs() (pairs []typePair, earlierPairCount int) {
	for _, typeNames := range [][]string{slices.Collect(maps.Keys(valuesByType)), slices.AppendSeq(slices.Collect(maps.Keys(valuesByType)), maps.Keys(laterValuesByType))} {
		earlierPairCount = len(pairs)
		slices.Sort(typeNames)
		for index := 0; index < len(typeNames)*len(typeNames); index += *typePairStep {
			if pair := (typePair{typeNames[index/len(typeNames)], typeNames[index%len(typeNames)]}); !slices.Contains(pairs, pair) {
				pairs = append(pairs, pair)
			}
		}
	}
	// No step of the default sample reaches a change that MySQL makes in place.
	for _, pair := range []typePair{{"float", "float(8,2)"}, {"double", "double(8,2)"}, {"double(9,1)", "double(8,2)"}} {
		if !slices.Contains(pairs, pair) {
			pairs = append(pairs, pair)
		}
	}
	return pairs, earlierPairCount
}

// checkTypeChanges compares rowcodec.Conversion with MySQL's MODIFY, one value at a time.
func checkTypeChanges(t *testing.T, reference *sql.DB) {
	_, err := reference.ExecContext(t.Context(), "CREATE DATABASE type_changes")
	require.NoError(t, err)
	var group errgroup.Group
	var counts conversionCounts
	pairs, earlierPairCount := sampleTypePairs()
	group.SetLimit(*workerCount)
	for pairIndex, pair := range pairs {
		group.Go(func() error {
			for literal := range strings.SplitSeq(cmp.Or(valuesByType[pair.sourceType], laterValuesByType[pair.sourceType]), "|") {
				change := typeChange{typePair: pair, isInEarlierSample: pairIndex < earlierPairCount, literal: literal, reference: reference, table: fmt.Sprint("type_changes.t", pairIndex)}
				if err := change.compareOutcomes(t, &counts); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	for index := range counts {
		equalCount, rejectedCount := counts[index].equal.Load(), counts[index].rejected.Load()
		t.Logf("type changes: group=%d equal_count=%d rejected_count=%d", index, equalCount, rejectedCount)
		require.Greater(t, equalCount, 2*rejectedCount)
	}
}

// conversionCounts has the outcomes of the sample of valuesByType with and without HasCurrentRules, and then all others.
type conversionCounts [3]struct{ equal, rejected atomic.Int64 }

// typeChange is the conversion of one value. table is a name in reference.
type typeChange struct {
	typePair
	isInEarlierSample bool
	literal, table    string
	reference         *sql.DB
}

// compareOutcomes checks the conversion with and without HasCurrentRules, and with ALGORITHM=COPY if MySQL may otherwise keep a value outside the new type.
func (change typeChange) compareOutcomes(t *testing.T, counts *conversionCounts) error {
	expected, isAdmitted, err := change.modifyInReference(t.Context(), "DEFAULT")
	if !isAdmitted {
		return err
	}
	var expectedOfCopy string
	if inPlacePattern.MatchString(change.sourceType + " to " + change.targetType) {
		if expectedOfCopy, _, err = change.modifyInReference(t.Context(), "COPY"); err != nil {
			return err
		}
		if actual := convertLiteral(t, change.makeTable(t, &pb.TableChange{HasCurrentRules: true, IsCopy: true})); actual != expectedOfCopy {
			t.Errorf("%s to %s with ALGORITHM=COPY: %s gives %s, expected %s", change.sourceType, change.targetType, change.literal, actual, expectedOfCopy)
		}
	}
	isLater := laterValuesByType[change.sourceType]+laterValuesByType[change.targetType] != "" || slices.Contains(laterLiterals, change.literal)
	for groupIndex, hasCurrentRules := range []bool{true, false} {
		if isLater || !change.isInEarlierSample {
			groupIndex = len(counts) - 1
		}
		table := change.makeTable(t, &pb.TableChange{HasCurrentRules: hasCurrentRules})
		if dependsOnRules, err := rowcodec.DependsOnRules(table); !hasCurrentRules && isLater && (dependsOnRules || err != nil) {
			continue
		}
		switch actual := convertLiteral(t, table); {
		case actual == expected, strings.TrimSuffix(change.targetType, " unsigned") == "double" && isSameDouble(actual, expected):
			counts[groupIndex].equal.Add(1)
		case actual == "error 1235", actual == "error 1264" && actual == expectedOfCopy, isStricter(change.sourceType, change.targetType, change.literal, actual, expected):
			counts[groupIndex].rejected.Add(1)
		default:
			t.Errorf("%s to %s with has_current_rules=%t: %s gives %s, expected %s", change.sourceType, change.targetType, hasCurrentRules, change.literal, actual, expected)
		}
	}
	return nil
}

// isSameDouble compares two quoted values, since MySQL's CONCAT uses an exponent for shorter numbers than a result does.
func isSameDouble(actual, expected string) bool {
	actualValue, actualErr := strconv.ParseFloat(strings.Trim(actual, `"`), 64)
	expectedValue, expectedErr := strconv.ParseFloat(strings.Trim(expected, `"`), 64)
	return actualErr == nil && expectedErr == nil && actualValue == expectedValue
}

// isStricter reports whether the cluster rejects a value that MySQL changes silently, or rejects a malformed number with another error.
func isStricter(sourceType, targetType, literal, actual, expected string) bool {
	if strings.HasPrefix(expected, "error") {
		return valuesByType[sourceType] != integerValues && numberErrorPattern.MatchString(actual) && numberErrorPattern.MatchString(expected)
	}
	return strings.HasPrefix(actual, "error") && silentLossPattern.MatchString(sourceType+" to "+targetType+": "+literal)
}

var (
	inPlacePattern     = regexp.MustCompile(`^(float.* to float|double.* to double)\(|^char\(4\) collate latin1.* to binary`)
	numberErrorPattern = regexp.MustCompile(`^error (1264|1265|1292|1366|3156)$`)
	silentLossPattern  = regexp.MustCompile(`^(text|blob) to decimal.*: '(12x|.*[-:].*)'$|^float to bigint: 1e30$|to enum.*: 0$|to varchar\(3\): 'ab +'$`)
)

func formatOutcome(value any, err error) string {
	if err != nil {
		return fmt.Sprint("error ", cmp.Or(int(sqlclient.GetErrorNumber(err)), engine.CastSQLError(err).Num))
	}
	return fmt.Sprintf("%q", value)
}

func (change typeChange) modifyInReference(ctx context.Context, algorithm string) (outcome string, isAdmitted bool, err error) {
	reference, table := change.reference, change.table
	for _, text := range []string{"DROP TABLE IF EXISTS " + table, "CREATE TABLE " + table + " (v " + change.sourceType + ")"} {
		if _, err := reference.ExecContext(ctx, text); err != nil {
			return "", false, err
		}
	}
	if _, insertErr := reference.ExecContext(ctx, "INSERT INTO "+table+" VALUES ("+change.literal+")"); sqlclient.GetErrorNumber(insertErr) != 0 {
		return "", false, nil
	}
	var value []byte
	if _, err = reference.ExecContext(ctx, "ALTER TABLE "+table+" MODIFY v "+change.targetType+", ALGORITHM="+algorithm); err == nil {
		err = reference.QueryRowContext(ctx, "SELECT CONCAT(v) FROM "+table).Scan(&value)
	}
	return formatOutcome(value, err), true, nil
}

// makeTable completes tableChange, and returns a table with it whose only column generates the literal.
func (change typeChange) makeTable(t *testing.T, tableChange *pb.TableChange) *pb.Table {
	makeTable := func(sqlType string) *pb.Table {
		if !strings.Contains(sqlType, "collate") && regexp.MustCompile("char|text|enum|set").MatchString(sqlType) {
			sqlType += " collate utf8mb4_0900_ai_ci"
		}
		column, err := rowcodec.MakeColumn("v", sqlType, true)
		require.NoError(t, err)
		return &pb.Table{Columns: []*pb.Column{column}}
	}
	table := makeTable(change.sourceType)
	tableChange.Target, tableChange.Origins = makeTable(change.targetType), []*pb.ColumnOrigin{{}}
	table.KeyspaceId, table.Columns[0].GenerationExpression, table.Change = 1, change.literal, tableChange
	return table
}

func convertLiteral(t *testing.T, table *pb.Table) string {
	conversion, err := rowcodec.NewConversion(table)
	fields := make([][]byte, 1)
	if err == nil {
		err = conversion.Source.GenerateColumns(fields, nil)
	}
	if err == nil {
		_, fields, err = conversion.ConvertRow(nil, fields)
	}
	if err != nil {
		return formatOutcome(nil, err)
	}
	column := conversion.Target.Columns[0]
	value, err := column.DecodeField(fields[0])
	require.NoError(t, err)
	text, err := scalar.FormatResult(engine.NewEmptyContext(), scalar.GetValueType(column.Type), nil, value)
	return formatOutcome(text.Raw(), err)
}
