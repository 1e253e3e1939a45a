package introspection

import (
	"fmt"
	"maps"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
)

// statusListing replaces the engine's SHOW STATUS, which lists hundreds of variables that nothing counts.
type statusListing struct {
	*plan.ShowStatus
	planner  *Planner
	isGlobal bool
}

// RowIter implements sql.ExecSourceRel.
func (listing statusListing) RowIter(ctx *sql.Context, _ sql.Row) (sql.RowIter, error) {
	var rows []sql.Row
	status := listing.planner.ReadStatus(ctx, listing.isGlobal)
	for _, name := range slices.Sorted(maps.Keys(status)) {
		rows = append(rows, sql.Row{name, fmt.Sprint(status[name])})
	}
	return sql.RowsToRowIter(rows...), nil
}
