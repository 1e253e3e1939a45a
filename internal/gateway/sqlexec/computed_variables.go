package sqlexec

// These system variables report state that the engine's map of variables does not hold.

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/jobs/queue"
	"rangefill/internal/sqlengine/scalar"
)

const (
	// identityVariable is another name of insertIDVariable.
	identityVariable     = "identity"
	warningCountVariable = "warning_count"
	errorCountVariable   = "error_count"
	timestampVariable    = "timestamp"
)

var computedVariables = map[string]func(*Session, *sql.Context) any{
	insertIDVariable:     getInsertID,
	identityVariable:     getInsertID,
	warningCountVariable: func(session *Session, _ *sql.Context) any { return session.previousDiagnostics.warningCount },
	errorCountVariable:   func(session *Session, _ *sql.Context) any { return session.previousDiagnostics.errorCount },
	timestampVariable:    func(_ *Session, ctx *sql.Context) any { return float64(ctx.QueryTime().UnixMicro()) / 1e6 },
	"pseudo_thread_id":   func(session *Session, _ *sql.Context) any { return int64(session.ID()) },
}

func getInsertID(session *Session, _ *sql.Context) any {
	return session.GetLastQueryInfo().LastInsertId.Load()
}

// diagnosticCounts describes the conditions of one statement. warningCount includes errors and notes.
type diagnosticCounts struct{ warningCount, errorCount uint64 }

// resetDiagnostics starts the diagnostics of a statement, and saves the counts of the previous one.
func (session *Session) resetDiagnostics() {
	session.previousDiagnostics = diagnosticCounts{}
	for _, warning := range session.BaseSession.Warnings() {
		if session.previousDiagnostics.warningCount++; warning.Level == "Error" {
			session.previousDiagnostics.errorCount++
		}
	}
	session.ClearWarnings()
}

// listStateVariables returns the definitions that the engine lacks, or has with another type.
func listStateVariables() []sql.SystemVariable {
	sessionScope, globalScope := sql.GetMysqlScope(sql.SystemVariableScope_Session), sql.GetMysqlScope(sql.SystemVariableScope_Global)
	variables := []sql.SystemVariable{&sql.MysqlSystemVariable{
		Name: identityVariable, Scope: sessionScope, Dynamic: true,
		Type: types.NewSystemIntType(identityVariable, math.MinInt64, math.MaxInt64, false), Default: int64(0),
	}, &sql.MysqlSystemVariable{
		Name: timestampVariable, Scope: sessionScope, Dynamic: true,
		Type: types.NewSystemDoubleType(timestampVariable, 0, math.MaxFloat64), Default: float64(0),
	}, &sql.MysqlSystemVariable{
		Name: "innodb_read_only", Scope: globalScope, Type: types.NewSystemBoolType("innodb_read_only"), Default: int8(0),
	}}
	for _, name := range []string{warningCountVariable, errorCountVariable} {
		variables = append(variables, &sql.MysqlSystemVariable{Name: name, Scope: sessionScope, Type: types.NewSystemUintType(name, 0, math.MaxUint64), Default: uint64(0)})
	}
	return variables
}

// variableListing corrects the engine's SHOW VARIABLES, which has the defaults of computed variables, and numbers in a text column.
type variableListing struct{ sql.Node }

func replaceShowVariables(_ *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	if _, isListing := node.(*plan.ShowVariables); isListing {
		return variableListing{node}, transform.NewTree, nil
	}
	return node, transform.SameTree, nil
}

// databaseVariables are those that the engine derives from the default database when it binds them.
var databaseVariables = []string{"character_set_database", "collation_database"}

// RowIter implements sql.ExecSourceRel.
func (listing variableListing) RowIter(ctx *sql.Context, outerRow sql.Row) (sql.RowIter, error) {
	session, isGlobal := ctx.Session.(*Session), listing.Node.(*plan.ShowVariables).Global
	iterator, err := session.executor.engine.Analyzer.ExecBuilder.Build(ctx, listing.Node, outerRow)
	if err != nil {
		return nil, err
	}
	rows, err := sql.RowIterToRows(ctx, iterator)
	for _, row := range rows {
		name := strings.ToLower(row[0].(string))
		if name == queue.RowLimitSetting {
			row[1] = session.formatRowLimit(ctx)
		} else if !isGlobal && (computedVariables[name] != nil || slices.Contains(databaseVariables, name)) {
			if row[1], err = session.formatVariable(ctx, name); err != nil {
				return nil, err
			}
		} else if row[1] != nil {
			row[1] = fmt.Sprint(row[1])
		}
	}
	return sql.RowsToRowIter(rows...), err
}

// formatVariable returns the text of @@name.
func (session *Session) formatVariable(ctx *sql.Context, name string) (any, error) {
	variable, err := environment{session: session}.BindVariable(ctx, ast.NewColName("@@"+name))
	if err != nil {
		return nil, err
	}
	return scalar.NewText(ctx, variable).Eval(ctx, nil)
}

// formatRowLimit warns and returns nil if the meta nodes do not answer, so that the other variables are still listed.
func (session *Session) formatRowLimit(ctx *sql.Context) any {
	readContext, cancel := context.WithTimeout(ctx, settingReadTimeout)
	defer cancel()
	rowsPerSecond, err := session.executor.jobs.GetRowLimit(readContext)
	if err != nil {
		ctx.Warn(mysql.ERUnknownError, "Cannot read %s: %v", queue.RowLimitSetting, err)
		return nil
	}
	return fmt.Sprint(rowsPerSecond)
}
