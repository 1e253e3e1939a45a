package sqlexec

import (
	"crypto/sha256"
	_ "embed"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/enginetest"
	"github.com/dolthub/go-mysql-server/enginetest/queries"
	"github.com/dolthub/go-mysql-server/enginetest/scriptgen/setup"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/sqlparse"
)

// foreignKeyPattern removes foreign keys from the suites' shared tables.
var foreignKeyPattern = regexp.MustCompile(`(?i),\s*(constraint \w+ )?foreign key \([^)]*\) references \w+ ?\([^)]*\)( on delete cascade)?`)

// expectedRejections has a line for each statement of the suites that fails with error 1235: a digest of its text, and the construct.
//
//go:embed testdata/expected_rejections.txt
var expectedRejections string

// skipIfRejected ends the test if err is error 1235, and fails it unless expectedRejections lists statement.
func skipIfRejected(t *testing.T, statement string, err error) {
	if !isNotSupported(err) {
		return
	}
	if digest := fmt.Sprintf("%.6x ", sha256.Sum256([]byte(statement))); !strings.Contains(expectedRejections, digest) {
		t.Fatalf("%q is newly rejected; if that is intended, add to testdata/expected_rejections.txt:\n%s%v", statement, digest, err)
	}
	t.Skip(err)
}

// skipIfUnsupported skips a test that has a statement which the parser rejects as not supported, or
// whose name or statements match skipReasons.
func skipIfUnsupported(t *testing.T, name string, statements ...string) {
	for _, statement := range statements {
		_, _, err := sqlparse.Parse(t.Context(), statement, ast.ParserOptions{})
		skipIfRejected(t, statement, err)
	}
	text := name + "\n" + strings.Join(statements, "\n")
	for _, skip := range skipReasons {
		if skip.pattern.MatchString(text) {
			t.Skip(skip.reason)
		}
	}
}

func TestEngineQuerySuites(t *testing.T) {
	t.Parallel()
	harness := newHarness(t)
	t.Run("queries", func(t *testing.T) {
		harness.resetData(t, setup.SimpleSetup...)
		harness.runQueries(t, slices.Concat(queries.QueryTests, queries.FunctionQueryTests, queries.KeylessQueries))
	})
	t.Run("views", func(t *testing.T) {
		harness.resetData(t, setup.MydbData, setup.MytableData, []setup.SetupScript{{"CREATE VIEW myview2 AS SELECT * FROM myview WHERE i = 1"}})
		harness.runQueries(t, queries.ViewTests)
	})
	t.Run("joins and indexes", func(t *testing.T) {
		harness.resetData(t, slices.Concat(setup.ComplexIndexSetup, [][]setup.SetupScript{
			setup.MytableData, setup.Pk_tablesData, setup.OthertableData, setup.NiltableData, setup.XyData, setup.FooData, setup.EmptytableData,
		})...)
		harness.runQueries(t, slices.Concat(queries.ComplexIndexQueries, queries.JoinQueryTests))
	})
}

func TestEngineWriteSuites(t *testing.T) {
	t.Parallel()
	harness := newHarness(t)
	t.Run("writes", func(t *testing.T) {
		harness.runWrites(t, slices.Concat(queries.InsertQueries, queries.ReplaceQueries, queries.UpdateWriteQueryTests, queries.UpdateIgnoreTests, queries.DeleteTests))
	})
	t.Run("scripts", func(t *testing.T) {
		harness.runScripts(t, slices.Concat(queries.InsertScripts, queries.InsertIgnoreScripts, queries.InsertDuplicateKeyKeyless,
			queries.UpdateScriptTests, queries.UpdateIgnoreScripts, queries.IndexQueries, queries.IndexPrefixQueries))
	})
	t.Run("transactions", harness.runTransactions)
}

func (harness *harness) runQueries(t *testing.T, tests []queries.QueryTest) {
	for _, test := range tests {
		t.Run(test.Query, func(t *testing.T) {
			if test.Skip || test.Dialect == "postgres" || len(test.Bindings) > 0 {
				t.Skip("skipped by the engine itself, or needs its named bindings")
			}
			skipIfUnsupported(t, "", test.Query)
			if test.ExpectedErr != nil || test.ExpectedErrStr != "" {
				enginetest.AssertErr(t, harness, harness, test.Query, nil, test.ExpectedErr)
				return
			}
			_, _, _, err := harness.Query(harness.NewContext(), test.Query)
			skipIfRejected(t, test.Query, err)
			enginetest.TestQueryWithContext(t, harness.NewContext(), harness, harness, test.Query, test.Expected, test.ExpectedColumns, nil, nil)
		})
	}
}

// runWrites rolls each write back instead of loading the tables again.
func (harness *harness) runWrites(t *testing.T, tests []queries.WriteQueryTest) {
	harness.resetData(t, setup.MydbData, setup.MytableData, setup.Mytable_del_idxData, setup.KeylessData, setup.Keyless_idxData,
		setup.NiltableData, setup.TypestableData, setup.EmptytableData, setup.OthertableData, setup.Othertable_del_idxData,
		setup.FloattableData, setup.Pk_tablesData, setup.TabletestData)
	for _, test := range tests {
		t.Run(test.WriteQuery, func(t *testing.T) {
			if test.Skip || test.Dialect == "postgres" || len(test.Bindings) > 0 {
				t.Skip("skipped by the engine itself, or needs its named bindings")
			}
			skipIfUnsupported(t, "", test.WriteQuery, test.SelectQuery)
			if strings.Contains(test.WriteQuery, "auto_increment_tbl") {
				// A rollback does not return AUTO_INCREMENT values.
				for _, statement := range slices.Concat([]string{"DROP TABLE IF EXISTS auto_increment_tbl"}, slices.Concat(setup.AutoincrementData...)) {
					enginetest.RunQueryWithContext(t, harness, harness, nil, statement)
				}
			}
			enginetest.RunQueryWithContext(t, harness, harness, nil, "BEGIN")
			defer enginetest.RunQueryWithContext(t, harness, harness, nil, "ROLLBACK")
			enginetest.RunWriteQueryTestWithEngine(t, harness, harness, test)
		})
	}
}

func (harness *harness) runScripts(t *testing.T, scripts []queries.ScriptTest) {
	for _, script := range scripts {
		t.Run(script.Name, func(t *testing.T) {
			statements := append(slices.Clone(script.SetUpScript), script.Query)
			// The gateway chooses its own access paths, so only results are compared.
			script.ExpectedIndexes, script.Assertions = nil, slices.Clone(script.Assertions)
			for position := range script.Assertions {
				assertion := &script.Assertions[position]
				assertion.ExpectedIndexes, assertion.JoinTypes, assertion.ExpectedPlan, assertion.CheckIndexedAccess = nil, nil, "", false
				statements = append(statements, assertion.Query)
			}
			skipIfUnsupported(t, script.Name, statements...)
			harness.resetData(t, setup.MydbData)
			enginetest.TestScriptWithEngine(t, harness, harness, script)
		})
	}
}

func (harness *harness) runTransactions(t *testing.T) {
	for _, script := range queries.TransactionTests {
		t.Run(script.Name, func(t *testing.T) {
			statements := slices.Clone(script.SetUpScript)
			for _, assertion := range script.Assertions {
				statements = append(statements, assertion.Query)
			}
			skipIfUnsupported(t, script.Name, statements...)
			harness.resetData(t, setup.MydbData)
			enginetest.TestTransactionScriptWithEngine(t, harness, harness, script, false)
		})
	}
}

type skipReason struct {
	pattern *regexp.Regexp
	reason  string
}

func makeSkip(pattern, reason string) skipReason {
	return skipReason{regexp.MustCompile("(?is)" + pattern), reason}
}

var skipReasons = []skipReason{
	makeSkip(`REFERENCES colors\(color\)`, "MySQL 8.4 requires a unique key in the parent"),
	makeSkip(`\nREPLACE INTO mytable (VALUES \(1, |SET i = 1, s = )'first row'`, "MySQL counts the replacement of an identical row once"),
	makeSkip(`\n(update|delete) [^\n]*(offset 1|join [^\n]*order by)`, "MySQL rejects OFFSET in a write, and ORDER BY in one with a join"),
	makeSkip(`\(NULL\), \(\)`, "MySQL rejects rows of VALUES with different lengths"),
	makeSkip(`^Explicit default with column reference`, "the suite lets DEFAULT read a value that is listed after it, which MySQL does not"),
	makeSkip(`^Try INSERT IGNORE with primary key, non null`, "a scalar subquery with several rows is an error even with IGNORE"),
	makeSkip(`from b( as t)?\) on duplicate key update (a.i = b.j \+|b.i)`, "the suite expects error 1146 where MySQL returns 1054"),
	makeSkip(`\(null, null\) <=> \(select`, "the suite expects an empty subquery to differ from a row of NULLs"),
	makeSkip(`distinct (n from bigtable order by t|pk1 from two_pk order by pk2|pk2 from two_pk order by pk1)`, "MySQL returns error 3065"),
	makeSkip(`FROM n GROUP BY i HAVING|union select 6\) union select k from c`, "MySQL rejects this common table expression"),
	makeSkip(`desc limit \d\) union select j from a`, "the suite applies the LIMIT of an operand to the whole UNION"),
	makeSkip(`^Insert Ignore works correctly with ON DUPLICATE UPDATE`, "the suite expects warning 1105 for a truncated string"),
	makeSkip(`^alter auto_increment value to float`, "the table option AUTO_INCREMENT must be an integer"),
	makeSkip(`show create (view|table myview)`, "the suite omits the clauses that MySQL prints before VIEW"),
	makeSkip(`select \* from information_schema.views`, "the suite expects a view's original text, which MySQL does not keep"),
	makeSkip(`\nselect rand\((100|i)\)( from mytable order by i)?$`, "the suite expects the numbers of package rand, not MySQL's"),
	makeSkip(`\nshow (extended )?full (columns|fields)`, "the suite expects no privileges, unlike MySQL"),
	makeSkip(`vector|\bpoint\(`, "vector and spatial values are not supported"),
	makeSkip(`\nflush \w+ logs`, "there are no logs to flush, so the statement is rejected"),
	makeSkip(`sum\(.?c3.?\) \+ +min\(`, "the suite expects SUM of integers to have the type DOUBLE"),
	makeSkip(`first_value\(pk\).*avg\(v2\) over \(partition by v1 order by pk\)`, "the suite expects AVG of integers to have more than 4 fractional digits"),
	makeSkip(`i . pi\(\) from|dayname\(123\)|round\(5e29|json_type\(json_extract\(.*null\)|cast\('\s123\s'|e12\d{7}|\$\.\[0|json_unquote\('"\\t|greatest\((1, 2, "9"|i, s\))|"hello"\}', '\$.xid'\)\) =`,
		"the suite expects another value than MySQL's"),
	makeSkip(`\nselect (ln\(|log10\(|log2\(|log\(3, |tan\(|cot\()i\) from mytable`, "the suite expects the last digit of package math, not MySQL's"),
	makeSkip(`global variables like '%mode'|^Test that INSERT IGNORE properly addresses data conversion`, "the default sql_mode and the numbers of warnings are MySQL's"),
	makeSkip(`\nshow (databases|schemas)$|information_schema.schemata`, "the result includes the database rangefill"),
	makeSkip(`status like '(aborted|bytes_sent|com._stmt)`, "SHOW STATUS lists only what the gateway counts"),
	makeSkip(`show full processlist`, "the suite's own harness has an empty process list"),
	makeSkip(`version\(\)|variable_name > 'version'`, "the version names rangefill"),
	makeSkip(`\nexplain (plan select count|(plan |format=tree )?select 1$)`, "COUNT(*) reads the rows, and EXPLAIN prints the plan instead of a placeholder"),
	makeSkip(`^Insert into unique key that overlaps with primary key\n`, "uniqueness is checked at the end of a statement, so shifting values succeeds"),
	makeSkip(`^\w+ primary key prefix\n`, "the suite expects an error, but a primary key may have a prefix, as in MySQL"),
	makeSkip(`^[^\n]*TEXT[^\n]* with no prefix length[^\n]*(strict|\n.*_ci)`, "TEXT and BLOB columns may be indexed in full"),
}
