package query

import (
	"fmt"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
)

// measured counts the rows of an operator, and the time spent in it and its inputs.
type measured struct {
	operator
	rowCount, loopCount int64
	elapsed             time.Duration
}

// measureOperator returns created itself unless the statement is EXPLAIN ANALYZE.
func (planner *planner) measureOperator(created operator) operator {
	if _, isMeasured := created.(*measured); isMeasured || !planner.isMeasured {
		return created
	}
	return &measured{operator: created}
}

func (measured *measured) produceRows(ctx *sql.Context, row sql.Row, emit func() error) error {
	start := time.Now()
	err := measured.operator.produceRows(ctx, row, func() error {
		measured.rowCount, measured.elapsed = measured.rowCount+1, measured.elapsed+time.Since(start)
		err := emit()
		start = time.Now()
		return err
	})
	measured.loopCount, measured.elapsed = measured.loopCount+1, measured.elapsed+time.Since(start)
	return err
}

func (measured *measured) describePlan(ctx *sql.Context) (string, []operator) {
	text, inputs := measured.operator.describePlan(ctx)
	rowCount := measured.rowCount
	if access, isTable := measured.operator.(*tableAccess); isTable {
		rowCount += access.unemittedRowCount
	}
	if text != "" {
		text += fmt.Sprintf(" (actual time=%.3f ms rows=%d loops=%d)", measured.elapsed.Seconds()*1000, rowCount, measured.loopCount)
	}
	return text, inputs
}

// DescribePlan returns the lines of EXPLAIN. The inputs of an operator are indented below it.
func (plan *Plan) DescribePlan(ctx *sql.Context) (lines []string, err error) {
	defer recoverBindError(&err)
	lines = appendDescription(ctx, nil, plan.getRoot(), 0)
	// A subquery is numbered after those that it contains, which its plan may merge.
	for index := len(plan.planner.subqueries) - 1; index >= 0; index-- {
		if inner := plan.planner.subqueries[index]; !inner.isMerged {
			lines = appendDescription(ctx, append(lines, fmt.Sprint("Subquery ", inner.number)), inner.getRoot(), 1)
		}
	}
	return lines, nil
}

func appendDescription(ctx *sql.Context, lines []string, current operator, depth int) []string {
	text, inputs := current.describePlan(ctx)
	if text != "" {
		lines, depth = append(lines, strings.Repeat("  ", depth)+text), depth+1
	}
	for _, input := range inputs {
		lines = appendDescription(ctx, lines, input, depth)
	}
	return lines
}
