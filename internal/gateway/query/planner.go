package query

import ast "github.com/dolthub/vitess/go/vt/sqlparser"

// boundStatement is what planning and execution need of a binder's results, besides the boundQuery.
type boundStatement struct {
	rowLayout
	syntax     ast.Statement
	subqueries []*subquery
	// tables has each reference to a named table or a view.
	tables []*source
	// volatileCount counts the calls of functions such as RAND that have been bound.
	volatileCount int
	// readsParameters is set if the plan depends on the value of a parameter outside LIMIT.
	readsParameters bool
	// replay is nil unless the statement is bound for it.
	replay *replay
}

// planner turns the bound queries of one statement into operators. It resolves no name, and reports errors as a binder does.
type planner struct {
	boundStatement
	isMeasured bool
	// lastAccess starts the list of all accesses of the plan.
	lastAccess *tableAccess
}

// readsOneTable ignores the target of an INSERT.
func (planner *planner) readsOneTable() bool {
	_, isInsert := planner.syntax.(*ast.Insert)
	return planner.replay == nil && len(planner.subqueries) == 0 && (len(planner.tables) == 1 || isInsert && len(planner.tables) == 2)
}
