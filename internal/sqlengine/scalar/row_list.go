package scalar

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
)

// RowList is IN with a long list of constant rows, which it sorts once in a statement.
type RowList struct {
	// Expression is the equivalent disjunction.
	sql.Expression
	columns []listColumn

	statementID uint64
	// isSorted is false if a constant of that statement has no value.
	isSorted bool
}

// A rank is an index in listColumn.values, or one of these.
const (
	nullRank = -1 - iota
	absentRank
)

// listColumn is the elements at one index of all rows.
type listColumn struct {
	// elements has the equality of each row. All but those with a NULL have the rule of typed.
	elements []*comparison
	typed    *comparison

	// values are distinct, ascending and not NULL.
	values     []any
	rankByRow  []int
	rowsByRank map[int][]int
}

// makeRowList returns expanded, a result of bindRowComparison, unless each column is constants under one rule.
func makeRowList(expanded sql.Expression) sql.Expression {
	list := &RowList{Expression: expanded}
	for _, alternative := range expression.SplitDisjunction(expanded) {
		equalities := listEqualities(alternative)
		if list.columns == nil {
			list.columns = make([]listColumn, len(equalities))
		}
		if len(equalities) != len(list.columns) || slices.Contains(equalities, nil) {
			return expanded
		}
		for index, equality := range equalities {
			column := &list.columns[index]
			if column.typed == nil || column.typed.operands[1].kind == kindNull {
				column.typed = equality
			} else if equality.operands[1].kind != kindNull && equality.rules[0] != column.typed.rules[0] {
				return expanded
			}
			column.elements = append(column.elements, equality)
		}
	}
	return list
}

// listEqualities returns nil in place of a conjunct that is no comparison with a constant.
func listEqualities(conjunction sql.Expression) []*comparison {
	if both, isAnd := conjunction.(*expression.And); isAnd {
		return append(listEqualities(both.LeftChild), listEqualities(both.RightChild)...)
	}
	equality, isComparison := conjunction.(*comparison)
	return []*comparison{selectValue(isComparison && equality.isConstantList, equality, nil)}
}

// Children implements sql.Expression.
func (list *RowList) Children() []sql.Expression { return []sql.Expression{list.Expression} }

// WithChildren implements sql.Expression.
func (*RowList) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return makeRowList(children[0]), nil
}

func (column *listColumn) sortValues(state *evaluation) {
	compareValues := func(left, right any) int { return column.typed.rules[0].compareValues(state, left, right) }
	column.values, column.rankByRow, column.rowsByRank = nil, nil, map[int][]int{}
	for _, element := range column.elements {
		state.setError(element.convertConstants(state.ctx))
		column.values = append(column.values, element.constants...)
	}
	slices.SortFunc(column.values, compareValues)
	column.values = slices.CompactFunc(column.values, func(left, right any) bool { return compareValues(left, right) == 0 })
	for rowIndex, element := range column.elements {
		rank := nullRank
		if len(element.constants) > 0 {
			rank = column.findRank(state, element.constants[0])
		}
		column.rankByRow, column.rowsByRank[rank] = append(column.rankByRow, rank), append(column.rowsByRank[rank], rowIndex)
	}
}

func (column *listColumn) findRank(state *evaluation, value any) int {
	if value == nil {
		return nullRank
	}
	rank, isFound := slices.BinarySearchFunc(column.values, value, func(left, right any) int { return column.typed.rules[0].compareValues(state, left, right) })
	return selectValue(isFound, rank, absentRank)
}

// Eval implements sql.Expression.
func (list *RowList) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	state := evaluation{ctx: ctx}
	defer state.releaseBytes()
	if ctx.Pid() == 0 {
		return list.Expression.Eval(ctx, row)
	}
	if list.statementID != ctx.Pid() {
		for index := range list.columns {
			list.columns[index].sortValues(&state)
		}
		list.statementID, list.isSorted = ctx.Pid(), state.err == nil
	}
	ranks := make([]int, len(list.columns))
	for index, column := range list.columns {
		left := &column.typed.operands[0]
		ranks[index] = column.findRank(&state, column.typed.rules[0].convertOperand(&state, state.evaluateUnrounded(left, row), left))
	}
	if !list.isSorted || state.err != nil {
		// The disjunction fails only if the result depends on the invalid value.
		return list.Expression.Eval(ctx, row)
	}
	return list.matchRanks(ranks), nil
}

// matchRanks returns the result for the ranks of the left row. It examines the rows that the most selective column admits.
func (list *RowList) matchRanks(ranks []int) any {
	var equalRows, nullRows []int
	hasValue, hasNull := false, slices.Contains(ranks, nullRank)
	for index, rank := range ranks {
		rowsByRank := list.columns[index].rowsByRank
		if rank != nullRank && (!hasValue || len(rowsByRank[rank])+len(rowsByRank[nullRank]) < len(equalRows)+len(nullRows)) {
			equalRows, nullRows, hasValue = rowsByRank[rank], rowsByRank[nullRank], true
		}
	}
	result := selectValue[any](hasValue, false, nil)
	for _, rowIndexes := range [][]int{equalRows, nullRows} {
		for _, rowIndex := range rowIndexes {
			isPossible, isUnknown := true, hasNull
			for index := 0; index < len(ranks) && isPossible; index++ {
				listedRank := list.columns[index].rankByRow[rowIndex]
				isPossible, isUnknown = listedRank == ranks[index] || listedRank == nullRank || ranks[index] == nullRank, isUnknown || listedRank == nullRank
			}
			if isPossible && !isUnknown {
				return true
			} else if isPossible {
				result = nil
			}
		}
	}
	return result
}
