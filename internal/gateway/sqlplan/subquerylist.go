package sqlplan

import (
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/sqlengine/scalar"
)

// maxLookupValueCount is the most values of a subquery that are looked up. For more, the table is scanned.
const maxLookupValueCount = 100_000

// subqueryList is the conjunct column IN (SELECT ...) or column = (SELECT ...), where column leads a
// key and the subquery is uncorrelated. The subquery runs first, and its values restrict the key.
// The engine would scan the whole table, unless it is a SELECT and the key is unique.
type subqueryList struct {
	column   sql.Expression
	subquery *plan.Subquery
	isScalar bool
	// test is nil until the subquery has run.
	test sql.Expression
}

// UseSubqueryLists gives a subqueryList to each filter of a bound plan whose table has no other restriction.
func UseSubqueryLists(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	if explain, isExplain := root.(*plan.DescribeQuery); isExplain {
		query, identity, err := UseSubqueryLists(ctx, explain.Query())
		return explain.WithQuery(query), identity, err
	}
	return transform.Node(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		filter, table := findFilteredTable(node)
		if table == nil {
			return node, transform.SameTree, nil
		}
		conjuncts := expression.SplitConjunction(ctx, filter.Expression)
		for index, conjunct := range conjuncts {
			if list := newSubqueryList(ctx, conjunct); list != nil && table.ReserveLookupOn(ctx, list.column, conjuncts) {
				conjuncts[index] = list
				replaced, err := filter.WithExpressions(ctx, expression.JoinAnd(conjuncts...))
				return replaced, transform.NewTree, err
			}
		}
		return node, transform.SameTree, nil
	})
}

// findFilteredTable returns the stored table that node filters and reads in full, or nil.
func findFilteredTable(node sql.Node) (*plan.Filter, *sqltable.Table) {
	filter, isFilter := node.(*plan.Filter)
	if !isFilter {
		return nil, nil
	}
	if alias, isAlias := filter.Child.(*plan.TableAlias); isAlias {
		return filter, sqltable.FindTable(alias.Child)
	}
	return filter, sqltable.FindTable(filter.Child)
}

// newSubqueryList returns nil unless conjunct compares integers, or text of one collation.
func newSubqueryList(ctx *sql.Context, conjunct sql.Expression) *subqueryList {
	_, isScalar := conjunct.(*expression.Equals)
	if _, isList := conjunct.(*plan.InSubquery); !isList && !isScalar {
		return nil
	}
	column, isColumn := conjunct.Children()[0].(*expression.GetField)
	subquery, isSubquery := conjunct.Children()[1].(*plan.Subquery)
	if !isColumn || !isSubquery || !subquery.CanCacheResults() {
		return nil
	}
	columnType, valueType := column.Type(ctx), subquery.Type(ctx)
	if types.IsInteger(columnType) && types.IsInteger(valueType) ||
		types.IsTextOnly(columnType) && scalar.GetTextCollation(columnType) == scalar.GetTextCollation(valueType) {
		return &subqueryList{column: column, subquery: subquery, isScalar: isScalar}
	}
	return nil
}

// restrictBySubquery runs the subquery of a filter's subqueryList, if it has one, before the table is read.
func restrictBySubquery(ctx *sql.Context, node *plan.Filter, outerRow sql.Row) error {
	filter, table := findFilteredTable(node)
	if table == nil {
		return nil
	}
	for _, conjunct := range expression.SplitConjunction(ctx, filter.Expression) {
		if list, isList := conjunct.(*subqueryList); isList {
			err := list.runSubquery(ctx, slices.Concat(outerRow, make(sql.Row, len(filter.Child.Schema(ctx)))))
			if err == nil && len(list.test.Children()) <= maxLookupValueCount {
				table.RestrictScan(list.test)
			}
			return err
		}
	}
	return nil
}

func (list *subqueryList) runSubquery(ctx *sql.Context, row sql.Row) error {
	if list.test != nil {
		return nil
	}
	values, err := list.subquery.EvalMultiple(ctx, row)
	if err != nil {
		return err
	}
	if list.isScalar && len(values) > 1 {
		return sql.ErrExpectedSingleRow.New()
	}
	elements, valueType := make(expression.Tuple, len(values)), list.subquery.Type(ctx)
	for index, value := range values {
		elements[index] = expression.NewLiteral(value, valueType)
	}
	// The NULL keeps the list from being empty.
	list.test, err = scalar.NewCall(ctx, "in", slices.Concat([]sql.Expression{list.column, expression.NewLiteral(nil, valueType)}, elements)...)
	return err
}

// Eval does not tell false from NULL, which a conjunct of a filter need not.
func (list *subqueryList) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	if err := list.runSubquery(ctx, row); err != nil {
		return nil, err
	}
	return list.test.Eval(ctx, row)
}

func (list *subqueryList) String() string {
	return fmt.Sprintf("lookup of %s in %s", list.column, list.subquery)
}

func (list *subqueryList) Resolved() bool { return list.subquery.Resolved() }

func (*subqueryList) Type(*sql.Context) sql.Type { return types.Boolean }

func (*subqueryList) IsNullable(*sql.Context) bool { return true }

func (list *subqueryList) Children() []sql.Expression {
	return []sql.Expression{list.column, list.subquery}
}

func (list *subqueryList) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	subquery, isSubquery := children[1].(*plan.Subquery)
	if !isSubquery {
		return nil, sql.ErrInvalidChildType.New(list, children[1], list.subquery)
	}
	return &subqueryList{column: children[0], subquery: subquery, isScalar: list.isScalar}, nil
}
