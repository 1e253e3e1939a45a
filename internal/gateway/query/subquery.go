package query

import (
	"fmt"
	"reflect"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlmemory"
)

// subquery is a query in an expression. It keeps its last result until its outer slots change.
type subquery struct {
	*boundQuery
	planner *planner
	number  int
	// tables are its references to named tables, also those in nested queries.
	tables []*source
	// isMerged is set if the subquery has become a join.
	isMerged bool
	// rowLimit is the number of rows that decide the expression, or 0 for all.
	rowLimit int64
	// resultSlots are the outputs that the expression reads.
	resultSlots slotList
	// root is nil until the subquery is planned.
	root       operator
	inputSlots slotList
	// tableCaches hold the rows of the derived tables whose cacheOwner is this subquery.
	tableCaches []*hashLookup
	// hasNestedSubquery is set if it contains another one. seesCascades is set by bindList.
	hasNestedSubquery, seesCascades bool

	// inputs is nil unless rows is the result for those values of inputSlots.
	inputs sql.Row
	rows   []sql.Row
	memory sqlmemory.Reservation
}

func (binder *binder) bindSubquery(names *scope, syntax *ast.Subquery, rowLimit int64) *subquery {
	firstTableIndex, tableCount, subqueryCount := len(binder.correlatedVolatileTables), len(binder.tables), len(binder.subqueries)
	created := &subquery{planner: binder.planner, rowLimit: rowLimit}
	binder.recordJoinableSubquery(rowLimit == existenceRowLimit)
	binder.subqueryDepth++
	created.boundQuery = binder.bindRepeatedQuery(func() *boundQuery { return binder.bindNestedQuery(names, names.commonTable, syntax.Select) })
	binder.subqueryDepth--
	created.tables, created.hasNestedSubquery = slices.Clip(binder.tables[tableCount:]), len(binder.subqueries) > subqueryCount
	binder.markReevaluatedTables(created.boundQuery, true)
	for _, table := range binder.correlatedVolatileTables[firstTableIndex:] {
		if table.dependencies.SubsetOf(created.outerSlots) {
			table.cacheOwner = created
		}
	}
	if body, isBlock := created.body.(*block); isBlock && rowLimit == existenceRowLimit && body.offset > 0 && (body.isDistinct || len(body.groupKeys) > 0) {
		// MySQL removes those clauses before it applies the offset.
		checkError(sqlerror.NewNotSupported("EXISTS over DISTINCT or GROUP BY with an OFFSET; use a derived table"))
	}
	// A subquery is not stored, so MySQL keeps bytes that are not UTF-8.
	_ = typeStoredParameters(binder.ctx, created.boundQuery)
	binder.subqueries = append(binder.subqueries, created)
	created.number, created.inputSlots = len(binder.subqueries), makeSlotList(created.outerSlots)
	for _, output := range created.outputs {
		if rowLimit != existenceRowLimit {
			created.resultSlots = append(created.resultSlots, output.slot)
		}
	}
	return created
}

// The numbers of rows that decide EXISTS, and whether a scalar subquery has too many.
const (
	existenceRowLimit = 1
	scalarRowLimit    = 2
)

func (subquery *subquery) getRoot() operator {
	if subquery.root == nil {
		subquery.root = subquery.body.makePlan(subquery.planner, request{
			needed: sql.NewColSet(subquery.resultSlots...), rowLimit: subquery.rowLimit, isRepeated: !subquery.outerSlots.Empty(),
		}).operator
	}
	return subquery.root
}

// refreshRows runs the subquery unless its rows are those for the outer slots of row.
func (subquery *subquery) refreshRows(ctx *sql.Context, row sql.Row) (hasRun bool, err error) {
	if subquery.inputs != nil && subquery.repeatedCallCount == 0 && slices.EqualFunc(subquery.inputSlots, subquery.inputs, func(input slot, value any) bool {
		return reflect.DeepEqual(row[input], value)
	}) {
		return false, nil
	}
	subquery.inputs, subquery.rows = nil, nil
	subquery.memory.ReleaseAll(ctx)
	for _, cache := range subquery.tableCaches {
		cache.rows = nil
		cache.memory.ReleaseAll(ctx)
	}
	err = produceWhile(ctx, subquery.getRoot(), row, func() (bool, error) {
		saved, err := subquery.resultSlots.keepRow(ctx, row, &subquery.memory, 0)
		subquery.rows = append(subquery.rows, saved)
		return int64(len(subquery.rows)) != subquery.rowLimit, err
	})
	if err == nil {
		subquery.inputs = subquery.inputSlots.saveRow(row)
	}
	return true, err
}

// subqueryExpression has the methods that all expressions over a subquery share.
type subqueryExpression struct{ *subquery }

func (subqueryExpression) Resolved() bool               { return true }
func (subqueryExpression) IsNullable(*sql.Context) bool { return true }
func (subqueryExpression) Type(*sql.Context) sql.Type   { return types.Boolean }
func (subqueryExpression) Children() []sql.Expression   { return nil }

func (leaf subqueryExpression) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return nil, fmt.Errorf("subquery %d has no children", leaf.number)
}

func (leaf subqueryExpression) listTables() []*source { return leaf.tables }

// IsNonDeterministic implements sql.NonDeterministicExpression.
func (leaf subqueryExpression) IsNonDeterministic() bool { return leaf.isVolatile }

// GetColumnIDs implements accesspath.Subquery.
func (leaf subqueryExpression) GetColumnIDs() sql.ColSet { return leaf.outerSlots }

// scalarSubquery is one column of a subquery's only row.
type scalarSubquery struct {
	subqueryExpression
	columnIndex int
}

func (leaf *scalarSubquery) String() string { return fmt.Sprintf("(subquery %d)", leaf.number) }

func (leaf *scalarSubquery) Type(*sql.Context) sql.Type { return leaf.outputs[leaf.columnIndex].Type }

// CollationCoercibility implements sql.CollationCoercible.
func (leaf *scalarSubquery) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return sql.GetCoercibility(ctx, leaf.outputs[leaf.columnIndex].makeField())
}

// ConvertsBooleanToInteger is false if MySQL replaces the subquery with its select item.
func (leaf *scalarSubquery) ConvertsBooleanToInteger() bool {
	body, isBlock := leaf.body.(*block)
	return !isBlock || body.isGrouped() || len(body.names.tables)+len(body.having)+len(body.windows) > 0
}

// GetConstant implements scalar.ConstantSubquery.
func (leaf *scalarSubquery) GetConstant() sql.Expression {
	body, _ := leaf.body.(*block)
	if leaf.ConvertsBooleanToInteger() || body.offset > 0 || body.limit == 0 ||
		slices.ContainsFunc(body.from.conjuncts, func(conjunct *predicate) bool { return !isTrueLiteral(conjunct.Expression) }) {
		return nil
	}
	if inner, isSubquery := body.items[leaf.columnIndex].value.(*scalarSubquery); isSubquery {
		return inner.GetConstant()
	}
	return body.items[leaf.columnIndex].value
}

func isTrueLiteral(condition sql.Expression) bool {
	literal, isLiteral := condition.(*expression.Literal)
	return isLiteral && sql.IsTrue(literal.Value())
}

func (leaf *scalarSubquery) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	if _, err := leaf.refreshRows(ctx, row); err != nil || len(leaf.rows) == 0 {
		return nil, err
	}
	if len(leaf.rows) > 1 {
		return nil, sqlerror.SubqueryRows.New("Subquery returns more than 1 row")
	}
	return leaf.rows[0][leaf.columnIndex], nil
}

// existence is EXISTS.
type existence struct{ subqueryExpression }

func (test *existence) String() string { return fmt.Sprintf("EXISTS (subquery %d)", test.number) }

func (test *existence) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	_, err := test.refreshRows(ctx, row)
	return len(test.rows) > 0, err
}

// absence is NOT EXISTS as a conjunct.
type absence struct{ existence }

func (test *absence) String() string { return "NOT " + test.existence.String() }

func (test *absence) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	exists, err := test.existence.Eval(ctx, row)
	return exists == false, err
}
