package introspection

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/vitess/go/mysql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/jobs/queue"
	"rangefill/internal/sqlengine/scalar"
)

// variableListing corrects the engine's SHOW VARIABLES, which has the defaults of computed variables, and numbers in a text column.
type variableListing struct {
	sql.Node
	planner *Planner
	names   Binder
}

// databaseVariables are those that the engine derives from the default database when it binds them.
var databaseVariables = []string{"character_set_database", "collation_database"}

// RowIter implements sql.ExecSourceRel.
func (listing variableListing) RowIter(ctx *sql.Context, outerRow sql.Row) (sql.RowIter, error) {
	isGlobal := listing.Node.(*plan.ShowVariables).Global
	iterator, err := listing.planner.Analyzer.ExecBuilder.Build(ctx, listing.Node, outerRow)
	if err != nil {
		return nil, err
	}
	rows, err := sql.RowIterToRows(ctx, iterator)
	readSettings := sync.OnceValue(func() map[string]uint64 { return listing.readSettings(ctx) })
	listing.planner.CorrectVariables(ctx, rows)
	for _, row := range rows {
		name := strings.ToLower(row[0].(string))
		if queue.FindSetting(name) != nil {
			if row[1] = nil; readSettings() != nil {
				row[1] = fmt.Sprint(readSettings()[name])
			}
		} else if !isGlobal && (slices.Contains(listing.planner.ComputedVariables, name) || slices.Contains(databaseVariables, name)) {
			if row[1], err = listing.formatVariable(ctx, name); err != nil {
				return nil, err
			}
		} else if row[1] != nil {
			row[1] = fmt.Sprint(row[1])
		}
	}
	return sql.RowsToRowIter(rows...), err
}

// formatVariable returns the text of @@name.
func (listing variableListing) formatVariable(ctx *sql.Context, name string) (any, error) {
	variable, err := listing.names.BindVariable(ctx, ast.NewColName("@@"+name))
	if err != nil {
		return nil, err
	}
	return scalar.NewText(ctx, variable).Eval(ctx, nil)
}

// readSettings warns and returns nil if the meta nodes do not answer, so that the other variables are still listed.
func (listing variableListing) readSettings(ctx *sql.Context) map[string]uint64 {
	values, err := listing.planner.ReadSettings(ctx)
	if err != nil {
		ctx.Warn(mysql.ERUnknownError, "Cannot read %s and the other global settings: %v", queue.RowLimitSetting, err)
	}
	return values
}
