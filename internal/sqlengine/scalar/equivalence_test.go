package scalar

import (
	"flag"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"
)

var equivalenceCount = flag.Int("equivalence-count", 20000, "the number of expressions of TestSameExpressionsHaveEqualValues")

var stringLiteralPattern = regexp.MustCompile(`'[^']*'`)

// divergentForms extends nestedForms with the constructs that a table definition evaluates by other rules than a statement.
var divergentForms = map[byte]string{
	'N': "IF(#B, ROUND(#N, 9), #N);ROUND(#N, 9);TRUNCATE(#N, 12);ROUND(#N, n);(#N / 7);CAST(#N / #N AS DECIMAL(40,25));(#N * 1e0);PI();CEIL(-(-3) * #N);ROUND(#N, 1 = 1);(#N - #N + 1);REGEXP_INSTR(#S, '^', 1, 2, 0, 'm')",
	'S': "CONCAT(#N, #S);CONCAT(IF(#B, #N, ROUND(#N, 9)));LOWER(COALESCE(IF(#B, ROUND(#N, 9), #N), #S));IF(#B, IF(#B, #N, ROUND(#N, 9)), #S);CAST(#N AS CHAR);JSON_VALUE(#J, '$.a');REGEXP_SUBSTR(#S, '[[:punct:]]|b*', 1, 2);REGEXP_REPLACE(#S, '^', '>', 1, 0, 'm');COALESCE(y, y);flags",
	'J': "JSON_ARRAY(#N);CAST(#N AS JSON);JSON_ARRAY(#S)",
	'B': "(#N BETWEEN 1.1 AND 1.1);(#N IN (#N, u, 1.5));(#D = '2024-01-31 00:00:00+02:00');(#S IN ('ABC', s));REGEXP_LIKE(#S, '^$', 'm');((#N, #N) IN ((1.5, 1), (2, 3)))",
}

// equivalenceColumns has the sort, the name, the type and the values of each column.
var equivalenceColumns = []string{
	"N;n;INT;7;3;-1;12", "N;u;BIGINT UNSIGNED;3;0;18446744073709551615;1", "N;price;DECIMAL(8,2);1.50;19.99;-0.07;0", "N;rate;DECIMAL(20,10);0.1234567891;1.5;3;-7",
	"N;f;DOUBLE;2.675;0.1;-3;1e10", "N;fixed_float;FLOAT(8,2);1.1;2.55;0;-1", "N;y;YEAR;0;2024;1970;0",
	`S;s;VARCHAR(40);'abc';'C++ b\n';'2.5';'É'`, "S;flags;SET('', 'abc');3;2;1;0",
	"D;created;DATETIME(3);'2024-01-31 10:30:00.25';'2024-01-30 22:00:00';'2024-02-29';'1999-12-31'", "D;due;DATE;'2024-01-31';'2024-01-30';'2024-02-29';'2000-01-01'",
	"T;t;TIME(6);'10:30:00.25';'-00:00:02';'100:00:00';'00:00:00'", `J;j;JSON;'{"a": "abc"}';'{"a": 1.25}';'[2, "abc"]';'2'`, "B;is_set;TINYINT;1;0;1;NULL",
}

// TestSameExpressionsHaveEqualValues checks on random expressions that a query matches an index only if the entries have the query's values.
func TestSameExpressionsHaveEqualValues(t *testing.T) {
	statementContext, definitionContext, random := newTestContext(false), requireResult(NewDefaultContext()), rand.New(rand.NewPCG(*nestedSeed, 0))
	var columns sql.Schema
	rows, leaves := make([]sql.Row, 4), map[byte][]string{'N': {"2", "0.5", "1.25"}}
	for _, line := range equivalenceColumns {
		fields := strings.Split(line, ";")
		column := &sql.Column{Name: fields[1], Type: parseTestType(fields[2]), Nullable: true}
		columns, leaves[line[0]] = append(columns, column), append(leaves[line[0]], column.Name)
		for index, literal := range fields[3:] {
			assigned := requireResult(NewAssignment(statementContext, requireResult(BindText(statementContext, literal, nil)), column.Name, column.Type))
			rows[index] = append(rows[index], requireResult(assigned.Eval(statementContext, nil)))
		}
	}
	var generateText func(sort byte, depth int) string
	generateText = func(sort byte, depth int) string {
		if depth <= 0 {
			return leaves[sort][random.IntN(len(leaves[sort]))]
		}
		forms := strings.Split(selectValue(divergentForms[sort] != "" && random.IntN(2) == 0, divergentForms, nestedForms)[sort], ";")
		parts := strings.Split(forms[random.IntN(len(forms))], "#")
		for index := 1; index < len(parts); index++ {
			parts[index] = generateText(parts[index][0], depth-1-random.IntN(2)) + parts[index][1:]
		}
		return strings.Join(parts, "")
	}
	matchedCount := 0
	for range *equivalenceCount {
		text := generateText("NNNSSDTJBB"[random.IntN(10)], 2+random.IntN(2))
		stored, storedError := BindText(definitionContext, selectValue(random.IntN(2) == 0, text, stringLiteralPattern.ReplaceAllString(text, "_utf8mb4$0")), columns)
		queried, queriedError := BindText(statementContext, text, columns)
		if storedError != nil || queriedError != nil || DependsOnCurrentDate(definitionContext, stored) || !IsSameExpression(statementContext, stored, queried) {
			continue
		}
		matchedCount++
		formatValue := func(ctx *sql.Context, root sql.Expression, row sql.Row) (string, error) {
			ctx.ClearWarnings()
			value, err := NewPadded(root).Eval(ctx, row)
			if err != nil || value == nil {
				return "NULL", err
			}
			formatted, err := FormatResult(statementContext, stored.Type(definitionContext), nil, value)
			return formatted.ToString(), err
		}
		for index, row := range rows {
			actual, storedError := formatValue(definitionContext, stored, row)
			// No index has an entry for an error, and a query's error is no wrong answer.
			if expected, queriedError := formatValue(statementContext, queried, row); storedError == nil && queriedError == nil && actual != expected {
				t.Errorf("%s of row %d is %q in a table definition, expected %q", text, index, actual, expected)
				break
			}
		}
	}
	require.Greater(t, matchedCount, *equivalenceCount/3)
}
