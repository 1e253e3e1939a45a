package query

import (
	"context"
	"math"
	"slices"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"rangefill/internal/sqlengine/scalar"
)

// ignoreGaps marks the tables in which a new row could only add rows to the block's result. A write then
// concludes nothing from a row's absence, and a join may have scanned far more of them than it needs.
func (block *block) ignoreGaps() {
	for _, member := range block.from.sources {
		member.ignoresGaps = block.isSelectProjectJoin()
	}
}

// CopyCondition implements sqltable.Condition. It omits the conjuncts whose value may change, or that depend on other tables.
func (access *tableAccess) CopyCondition() func(sql.Row) bool {
	var conditions []sql.Expression
	// A cached plan replaces the values of its parameters.
	values := map[*scalar.Parameter]scalar.Parameter{}
	for _, conjunct := range access.conjuncts {
		if !conjunct.hasSubquery && conjunct.slots.SubsetOf(access.member.slots) {
			conditions = append(conditions, conjunct.Expression)
			copyParameters(values, conjunct.Expression)
		}
	}
	if len(conditions) == 0 {
		return nil
	}
	var readSlots sql.ColSet
	for _, index := range access.query.ColumnIndexes {
		readSlots.Add(access.member.columns[index].slot)
	}
	// Most commits test no row.
	getConditions := sync.OnceValues(func() (ctx *sql.Context, bound []sql.Expression) {
		// An expression caches its constants by process id, and no statement has this one.
		ctx = sql.NewContext(context.Background(), sql.WithPid(math.MaxUint64))
		for _, condition := range conditions {
			withLiterals := replaceParameters(ctx, condition, func(parameter *scalar.Parameter) sql.Expression { return values[parameter].Literal })
			if withLiterals != nil && scalar.IsDeterministic(ctx, withLiterals) && findSlots(condition).SubsetOf(readSlots) {
				bound = append(bound, replaceParameters(ctx, condition, func(parameter *scalar.Parameter) sql.Expression { return new(values[parameter]) }))
			}
		}
		return ctx, bound
	})
	firstSlot := int(access.member.columns[0].slot)
	return func(columns sql.Row) bool {
		ctx, bound := getConditions()
		row := append(make(sql.Row, firstSlot, firstSlot+len(columns)), columns...)
		return !slices.ContainsFunc(bound, func(condition sql.Expression) bool {
			result, err := sql.EvaluateCondition(ctx, condition, row)
			return err == nil && result != true
		})
	}
}

func copyParameters(values map[*scalar.Parameter]scalar.Parameter, root sql.Expression) {
	if parameter, isParameter := root.(*scalar.Parameter); isParameter {
		values[parameter] = *parameter
	}
	for _, child := range root.Children() {
		copyParameters(values, child)
	}
}

// replaceParameters returns nil if root cannot be rebuilt.
func replaceParameters(ctx *sql.Context, root sql.Expression, getReplacement func(*scalar.Parameter) sql.Expression) sql.Expression {
	replaced, _, err := transform.Expr(ctx, root, func(_ *sql.Context, node sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		if parameter, isParameter := node.(*scalar.Parameter); isParameter {
			return getReplacement(parameter), transform.NewTree, nil
		}
		return node, transform.SameTree, nil
	})
	if err != nil {
		return nil
	}
	return replaced
}
