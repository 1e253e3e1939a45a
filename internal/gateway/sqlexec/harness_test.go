package sqlexec

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/enginetest"
	"github.com/dolthub/go-mysql-server/enginetest/queries"
	"github.com/dolthub/go-mysql-server/enginetest/scriptgen/setup"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/require"
	kinds "gopkg.in/src-d/go-errors.v1"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/node"
	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// harness runs the SQL engine's test suites through sessions of an Executor on a real cluster.
type harness struct {
	meta *metaclient.Client
	// The suites' methods that are not defined below are not called.
	enginetest.QueryEngine
	executor *Executor
	sessions []*Session
	test     testing.TB
}

func newHarness(t testing.TB) *harness {
	cluster := clustertest.Start(t, localcluster.Config{MetaCount: 1, StoreCount: 3, WorkerCount: 1, GatewayCount: 1})
	meta := clustertest.ConnectMeta(t, cluster)
	meta.KV = countingStore{meta.KV}
	executor, err := NewExecutor(sqltable.NewCluster(meta, 0), "unused")
	require.NoError(t, err)
	var background sync.WaitGroup
	background.Go(func() { executor.Run(t.Context()) })
	t.Cleanup(background.Wait)
	return &harness{executor: executor, meta: meta, test: t}
}

// resetData closes all sessions, drops all databases and runs the scripts, except for the statements
// that the gateway rejects.
func (harness *harness) resetData(t *testing.T, scripts ...[]setup.SetupScript) {
	for _, session := range harness.sessions {
		session.Close()
	}
	harness.sessions = nil
	databases, err := harness.executor.cluster.Catalog.ListDatabases(t.Context())
	require.NoError(t, err)
	for _, database := range databases {
		require.NoError(t, harness.executor.cluster.Catalog.DropDatabase(catalog.WithOrphanPolicy(t.Context(), true), database.Name))
	}
	ctx := harness.NewSession()
	for _, group := range scripts {
		for _, script := range group {
			for _, statement := range script {
				// MySQL 8.4 also rejects that foreign key, whose parent has no unique key.
				if strings.Contains(statement, "comp_vector_index") || strings.HasPrefix(statement, "ALTER TABLE fk_tbl") {
					continue
				}
				if _, _, _, err := harness.Query(ctx, foreignKeyPattern.ReplaceAllString(statement, "")); !isNotSupported(err) {
					require.NoError(t, err, statement)
				}
			}
		}
	}
	harness.sessions[0].SetCurrentDatabase("mydb")
}

func isNotSupported(err error) bool {
	sqlError, ok := errors.AsType[*mysql.SQLError](err)
	return ok && sqlError.Num == int(sqlerror.NotSupported)
}

func (harness *harness) Setup(...[]setup.SetupScript) { panic("use resetData") }

func (harness *harness) NewEngine(*testing.T) (enginetest.QueryEngine, error) { return harness, nil }

func (harness *harness) Close() error { return nil }

func (harness *harness) NewContext() *sql.Context {
	return sql.NewContext(harness.test.Context(), sql.WithSession(harness.sessions[0]))
}

func (harness *harness) NewSession() *sql.Context {
	session := harness.executor.NewSession(uint32(len(harness.sessions)+1), sql.Client{User: node.RootUser, Address: "localhost"}, sql.Services{})
	harness.sessions = append(harness.sessions, session)
	ctx := sql.NewContext(harness.test.Context(), sql.WithSession(session))
	// The suites expect the engine's default collation, which is not MySQL's.
	for _, name := range []string{"collation_server", "collation_connection"} {
		require.NoError(harness.test, ctx.SetSessionVariable(ctx, name, sql.Collation_Default.Name()))
	}
	require.NoError(harness.test, ctx.SetSessionVariable(ctx, "sql_mode", sql.DefaultSqlMode))
	return ctx
}

func (harness *harness) QueryWithBindings(ctx *sql.Context, text string, _ ast.Statement, _ map[string]ast.Expr, _ *sql.QueryFlags) (sql.Schema, sql.RowIter, *sql.QueryFlags, error) {
	return harness.Query(ctx, text)
}

// zonedTimePattern removes the zone after the suites' times, which MySQL rejects in strict mode.
var zonedTimePattern = regexp.MustCompile(`(\d\d:\d\d:\d\d)(Z| [-+]0000 UTC)`)

func (harness *harness) Query(ctx *sql.Context, text string) (sql.Schema, sql.RowIter, *sql.QueryFlags, error) {
	session := ctx.Session.(*Session)
	statement, bindings, _, err := session.Parse(ctx, zonedTimePattern.ReplaceAllString(text, "$1"))
	if errors.Is(err, sqlparse.ErrEmpty) {
		return nil, sql.RowsToRowIter(), nil, nil
	} else if err != nil {
		return nil, nil, nil, err
	}
	var result collectingWriter
	if bindings == nil {
		// Empty bindings make the statement use the plan cache, as a prepared one does.
		bindings = Bindings{}
	}
	if err := session.Execute(ctx, statement, bindings, &result); err != nil {
		return nil, nil, nil, err
	}
	switch statement.Tree.(type) {
	case *ast.Begin, *ast.Commit, *ast.Rollback, *ast.Savepoint, *ast.RollbackSavepoint, *ast.ReleaseSavepoint, *ast.Use:
		// The suites expect no OK row of these.
		result = collectingWriter{}
	}
	return result.columns, sql.RowsToRowIter(result.rows...), nil, nil
}

// EvaluateQueryResults is the suites' default check, which CheckResults applies for a nil harness.
func (harness *harness) EvaluateQueryResults(t *testing.T, expected []sql.Row, expectedColumns []*sql.Column, columns sql.Schema, rows []sql.Row, text string, _ queries.WrapBehavior) {
	// The suites expect the engine's Go types, so a value that prints as an expected one is replaced by it.
	for rowIndex, row := range rows {
		for index, value := range row {
			isSame := func(candidate sql.Row) bool { return index < len(candidate) && haveSameText(value, candidate[index]) }
			candidates := slices.Concat(expected[min(rowIndex, len(expected)):], expected)
			if position := slices.IndexFunc(candidates, isSame); position >= 0 {
				row[index] = candidates[position][index]
			}
		}
	}
	columns = columns.Copy()
	for index, column := range columns {
		if index < len(expectedColumns) && types.IsInteger(column.Type) && types.IsInteger(expectedColumns[index].Type) {
			column.Type = expectedColumns[index].Type
		}
	}
	// The suites expect no warning count, and insert ids other than MySQL's. testWriteResults checks the ids.
	if len(expected) == 1 && len(rows) == 1 && types.IsOkResult(expected[0]) && types.IsOkResult(rows[0]) {
		result := types.GetOkResult(rows[0])
		if info, isUpdate := result.Info.(plan.UpdateInfo); isUpdate {
			result.Info = plan.UpdateInfo{Matched: info.Matched, Updated: info.Updated}
		}
		result.InsertID = types.GetOkResult(expected[0]).InsertID
		rows[0][0] = result
	}
	enginetest.CheckResults(harness.NewContext(), t, nil, expected, expectedColumns, columns, rows, text, harness)
}

// haveSameText compares values of different Go types, and numbers by 15 digits.
func haveSameText(left, right any) bool {
	formatValue := func(value any) string {
		switch typed := value.(type) {
		case bool:
			value = map[bool]int{true: 1}[typed]
		case []byte:
			value = string(typed)
		case time.Time:
			value = typed.Format("2006-01-02 15:04:05.999999")
		case sql.JSONWrapper:
			text, _ := types.MarshallJson(context.Background(), typed)
			value = string(text)
		}
		if number, err := strconv.ParseFloat(fmt.Sprint(value), 64); err == nil {
			return strconv.FormatFloat(number, 'g', 15, 64)
		}
		return strings.TrimSuffix(fmt.Sprint(value), " 00:00:00")
	}
	_, isDocument := left.(sql.JSONWrapper)
	return (isDocument || reflect.TypeOf(left) != reflect.TypeOf(right)) && formatValue(left) == formatValue(right)
}

// EvaluateExpectedError accepts any message but that of a panic, because the gateway words its own errors.
func (harness *harness) EvaluateExpectedError(t *testing.T, _ string, err error) {
	require.NotContains(t, err.Error(), "internal error")
}

// EvaluateExpectedErrorKind compares the MySQL error number, if the engine has one for the kind.
func (harness *harness) EvaluateExpectedErrorKind(t *testing.T, expected *kinds.Kind, err error) {
	harness.EvaluateExpectedError(t, "", err)
	if number := sql.CastSQLError(expected.New()).Num; number != mysql.ERUnknownError {
		require.Equal(t, number, sql.CastSQLError(err).Num, fmt.Sprint(err))
	}
}

type collectingWriter struct {
	columns sql.Schema
	rows    []sql.Row
}

func (writer *collectingWriter) WriteOK(result types.OkResult) error {
	if writer.columns == nil {
		writer.columns, writer.rows = types.OkResultSchema, []sql.Row{{result}}
	}
	return nil
}

func (writer *collectingWriter) StartRows(_ *sql.Context, columns sql.Schema) {
	writer.columns = columns
}

func (writer *collectingWriter) WriteRow(_ *sql.Context, row sql.Row) error {
	writer.rows = append(writer.rows, row.Copy())
	return nil
}

func (writer *collectingWriter) Reset() bool {
	*writer = collectingWriter{}
	return true
}
