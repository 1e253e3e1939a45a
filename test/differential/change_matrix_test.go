package differential

import (
	"database/sql"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/operator/localcluster/mysqltest"
	"rangefill/internal/operator/localcluster/replicatest"
	"rangefill/internal/operator/sqlclient"
)

var (
	firstMatrixCase  = flag.Int("first-matrix-case", 0, "the first case of TestChangeMatrix")
	matrixStep       = flag.Int("matrix-step", 53, "every n-th case of TestChangeMatrix runs; 1 = all")
	hasMatrixReplica = flag.Bool("matrix-replica", false, "a MySQL replica follows TestChangeMatrix")
)

const matrixStrings = "'abcd'|'ab'|'abcde1'|'abcde2'|'AB'|'ab '"

// matrixTypes has the literals that are written before and after each change of a type.
var matrixTypes = []struct{ source, target, literals string }{
	{"int", "bigint", "1|-2|3000000000"}, {"bigint", "smallint", "1|-2|70000"}, {"int", "int unsigned", "1|0|3000000000"}, {"int", "set('1','3','4')", "3|4|'1,3'"},
	{"int", "varchar(9)", "1|20|'01'"}, {"decimal(4,2)", "decimal(6,2)", "1.25|-3|1234.5"}, {"decimal(4,2)", "decimal(6,1)", "1.25|2|1.3"},
	{"float", "double", "1.23|0.5"}, {"float(7,2)", "double(7,2)", "1.23|0.5"}, {"double(7,2)", "double(9,2)", "1.23|123456.7"}, {"double", "double(7,1)", "1.23|1.2"},
	{"double(7,2)", "varchar(9)", "12.5|'12.50'"}, {"varchar(4)", "varchar(9)", matrixStrings}, {"varchar(9)", "varchar(6)", matrixStrings}, {"char(4)", "varchar(9)", matrixStrings},
	{"varchar(4)", "char(6)", matrixStrings}, {"varchar(4)", "varchar(4) collate utf8mb4_bin", matrixStrings}, {"varchar(9) collate latin1_swedish_ci", "varchar(9)", matrixStrings + "|'ä'"},
	{"varchar(9)", "text", matrixStrings}, {"varbinary(4)", "varbinary(9)", matrixStrings}, {"binary(4)", "binary(6)", matrixStrings}, {"binary(4)", "varbinary(6)", matrixStrings},
	{"datetime", "datetime(3)", "'2024-02-29 10:00:00.25'|'2024-03-01'"}, {"datetime(3)", "date", "'2024-02-29 10:00:00.25'|'2024-03-01'"},
	{"time(1)", "time(3)", "'10:00:00.25'|'-1:00'"}, {"enum('a','b')", "enum('a','b','c')", "'b'|'a'|'c'"}, {"enum('a','b')", "enum('b','a')", "'b'|'a'"},
	{"set('a','b')", "set('a','b','c')", "'a,b'|''|'c'"},
}

// matrixRoles give the column v of the table t a role. TYPE stands for the column's type.
var matrixRoles = []struct{ keys, dependent string }{
	{keys: "PRIMARY KEY (id)"},
	{},
	{keys: "PRIMARY KEY (id), UNIQUE KEY k (v(4))"},
	{keys: "PRIMARY KEY (shop, v)"},
	{keys: "PRIMARY KEY (id), UNIQUE KEY k (shop, v)"},
	{"PRIMARY KEY (id), UNIQUE KEY k (v)", "CREATE TABLE dependent (v TYPE, CONSTRAINT to_t FOREIGN KEY (v) REFERENCES t (v))"},
	{"PRIMARY KEY (id)", "CREATE VIEW dependent AS SELECT id FROM (SELECT 1 AS v) outer_row, t AS listed WHERE EXISTS (SELECT 1 FROM t WHERE id = listed.id AND v = listed.v)"},
}

// matrixClauses use TYPE for the new type, and VALUE for one of its literals.
var matrixClauses = []string{
	"MODIFY v TYPE", "CHANGE v w TYPE NOT NULL FIRST", "DROP v, ADD v TYPE NOT NULL DEFAULT VALUE", "RENAME COLUMN v TO w, ADD v TYPE NOT NULL DEFAULT VALUE FIRST", "DROP v",
	"MODIFY v TYPE, DROP id, ADD id INT UNSIGNED AUTO_INCREMENT PRIMARY KEY",
}

// limitErrors are those of MySQL's limits on key parts, on defaults and on referenced columns that keep their values, which the cluster does not have.
var limitErrors = []uint16{1089, 1101, 1170, 1833}

// TestChangeMatrix requires that the default method, a rewrite and MySQL leave the same table, unless the statement fails without effect.
func TestChangeMatrix(t *testing.T) {
	t.Parallel()
	reference, err := sql.Open("mysql", mysqltest.StartServer(t).FormatDSN())
	require.NoError(t, err)
	defer reference.Close()
	cluster := clustertest.Start(t, localcluster.Config{MetaCount: 1, StoreCount: 3, WorkerCount: 1, GatewayCount: 1})
	gateway := clustertest.OpenDatabase(t, cluster)
	var replica *replicatest.Replica
	if *hasMatrixReplica {
		replica = replicatest.FollowEmptyCluster(t, cluster)
	}
	var group errgroup.Group
	var counts changeCounts
	group.SetLimit(*workerCount)
	for caseIndex := *firstMatrixCase; caseIndex < len(matrixTypes)*len(matrixRoles)*len(matrixClauses); caseIndex += *matrixStep {
		group.Go(func() error {
			t.Run(fmt.Sprint("case-", caseIndex), func(t *testing.T) {
				(&matrixTrial{changeTrial: changeTrial{T: t, counts: &counts}, replica: replica}).runCase(caseIndex, reference, gateway)
			})
			return nil
		})
	}
	require.NoError(t, group.Wait())
	t.Logf("applied_count=%d equal_error_count=%d rejected_count=%d", counts.applied.Load(), counts.equalErrors.Load(), counts.rejected.Load())
	require.Greater(t, counts.applied.Load(), 2*counts.rejected.Load())
}

// matrixTrial has one database for each session.
type matrixTrial struct {
	changeTrial
	literals []string
	// replica is nil without -matrix-replica.
	replica *replicatest.Replica
}

func (trial *matrixTrial) tryStatement(sessionIndex int, text string) uint16 {
	_, err := trial.sessions[sessionIndex].ExecContext(trial.Context(), text)
	number := sqlclient.GetErrorNumber(err)
	require.True(trial, err == nil || number != 0 && number != 1105, "session=%d: %s: %v", sessionIndex, text, err)
	return number
}

func (trial *matrixTrial) runCase(caseIndex int, reference, gateway *sql.DB) {
	types, role := matrixTypes[caseIndex%len(matrixTypes)], matrixRoles[caseIndex/len(matrixTypes)%len(matrixRoles)]
	trial.literals = strings.Split(types.literals, "|")
	clause := strings.NewReplacer("TYPE", types.target, "VALUE", trial.literals[0]).Replace(matrixClauses[caseIndex/len(matrixTypes)/len(matrixRoles)])
	creation := "CREATE TABLE t (id INT NOT NULL, shop INT NOT NULL, v " + types.source + strings.TrimSuffix(", "+role.keys, ", ") + ")"
	trial.script = []string{creation, role.dependent, clause}
	trial.openSessions(fmt.Sprint("matrix", caseIndex), reference, gateway)
	trial.queryRows(2, fmt.Sprint("CREATE DATABASE rewritten", caseIndex))
	trial.queryRows(2, fmt.Sprint("USE rewritten", caseIndex))
	var expected []string
	var expectedError uint16
	var exceedsLimit bool
	for sessionIndex, suffix := range []string{"", "", ", FORCE"} {
		defer trial.tryStatement(sessionIndex, "DROP DATABASE "+trial.queryRows(sessionIndex, "SELECT DATABASE()")[0][0])
		if trial.tryStatement(sessionIndex, creation) != 0 {
			require.Contains(trial, creation, "v(4)")
			return // The type admits no prefix.
		}
		if role.dependent != "" {
			trial.queryRows(sessionIndex, strings.Replace(role.dependent, "TYPE", types.source, 1))
		}
		trial.writeRows(sessionIndex, "INSERT", 1)
		before := trial.describeTable(sessionIndex)
		switch number := trial.tryStatement(sessionIndex, "ALTER TABLE t "+clause+suffix); {
		case sessionIndex == 0:
			expected, expectedError = trial.observeWrites(0), number
		case number != 0:
			require.Equal(trial, before, trial.describeTable(sessionIndex), "session=%d: error %d has an effect", sessionIndex, number)
			trial.countFailure(number, expectedError)
		case sessionIndex == 1 && slices.Contains(limitErrors, expectedError):
			// The rewrite must still agree.
			expected, expectedError, exceedsLimit = trial.observeWrites(1), 0, true
		default:
			require.Zero(trial, expectedError, "session=%d", sessionIndex)
			require.Equal(trial, expected, trial.observeWrites(sessionIndex), "session=%d", sessionIndex)
			trial.counts.applied.Add(1)
			if database := trial.queryRows(sessionIndex, "SELECT DATABASE()")[0][0]; trial.replica != nil && exceedsLimit {
				trial.replica.RequireEqualRows(trial, gateway, database)
			} else if trial.replica != nil {
				trial.replica.RequireEqualDatabase(trial, gateway, database)
			}
		}
	}
}

func (trial *matrixTrial) countFailure(number, expectedError uint16) {
	if expectedError != 0 {
		trial.counts.equalErrors.Add(1)
		return
	}
	trial.counts.rejected.Add(1)
	trial.Logf("rejected with error %d: %q", number, trial.script)
}

// writeRows writes each literal to the columns v and w that exist, and returns whether each statement has succeeded.
func (trial *matrixTrial) writeRows(sessionIndex int, verb string, firstID int) (outcomes []string) {
	columns := trial.queryRows(sessionIndex, "SHOW COLUMNS FROM t")
	for position, literal := range trial.literals {
		var values []string
		for _, column := range columns {
			values = append(values, map[string]string{"id": fmt.Sprint(firstID + position), "shop": "1", "v": literal, "w": literal}[column[0]])
		}
		number := trial.tryStatement(sessionIndex, verb+" INTO t VALUES ("+strings.Join(values, ", ")+")")
		outcomes = append(outcomes, fmt.Sprintf("%s %s: is_applied=%t", verb, literal, number == 0))
	}
	return outcomes
}

// observeWrites returns the table before and after writes that depend on its keys.
func (trial *matrixTrial) observeWrites(sessionIndex int) []string {
	return slices.Concat(trial.describeTable(sessionIndex), trial.writeRows(sessionIndex, "REPLACE", 100), trial.describeTable(sessionIndex))
}

// describeTable returns the columns, the keys, the constraints and the rows of t, and the rows of a view.
func (trial *matrixTrial) describeTable(sessionIndex int) (lines []string) {
	for _, text := range []string{
		"SELECT ordinal_position, column_name, is_nullable FROM information_schema.columns WHERE table_schema = DATABASE() AND table_name = 't'",
		"SELECT index_name, seq_in_index, column_name, non_unique, sub_part FROM information_schema.statistics WHERE table_schema = DATABASE()",
		"SELECT constraint_name, column_name, referenced_column_name FROM information_schema.key_column_usage WHERE table_schema = DATABASE() AND table_name = 'dependent'",
		"SELECT * FROM t", "SELECT * FROM dependent",
	} {
		if number := trial.tryStatement(sessionIndex, text); number != 0 {
			lines = append(lines, fmt.Sprint("error ", number))
			continue
		}
		start := len(lines)
		for _, row := range trial.queryRows(sessionIndex, text) {
			lines = append(lines, strings.Join(row, ","))
		}
		slices.Sort(lines[start:])
	}
	return lines
}
