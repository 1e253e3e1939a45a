package query

// Each reference to a common table has its own binding and plan. The references share one result if two plans may
// keep other rows under a LIMIT, or number, add or concatenate them in another order.

import (
	"reflect"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/sqlengine/sqlmemory"
)

// sharedRows is the result of a common table.
type sharedRows struct {
	// inputs is nil unless rows is the result for those values of the outer slots.
	inputs sql.Row
	rows   []sql.Row
	memory sqlmemory.Reservation
}

// sharesRows reports whether table is one of several references to a common table that must have one result.
func (table *source) sharesRows() bool {
	return table.commonTable != nil && table.commonTable.referenceCount > 1 && table.derived.mayDependOnOrder()
}

// mayDependOnOrder is false if every plan returns equal rows. Their strings may still differ in spelling.
func (query *boundQuery) mayDependOnOrder() bool {
	switch body := query.body.(type) {
	case *block:
		return body.hasLimit || len(body.windows) > 0 || body.selectsArbitraryValue || slices.ContainsFunc(body.aggregates, (*aggregate).mayDependOnOrder) ||
			slices.ContainsFunc(body.names.tables, func(table *source) bool {
				return table.derived != nil && !table.sharesRows() && table.derived.mayDependOnOrder()
			})
	case *setOperation:
		return slices.ContainsFunc(body.operands, func(operand setOperand) bool { return operand.mayDependOnOrder() })
	}
	return true
}

func (call *aggregate) mayDependOnOrder() bool {
	return call.name != "count" && (call.function == nil || !call.function.IsMergeable(call.hasQuotient))
}

// hasUncheckedColumn reports whether the block reads a column of any row of a group, which ONLY_FULL_GROUP_BY prevents.
func (block *block) hasUncheckedColumn(ctx *sql.Context) bool {
	return block.isGrouped() && !sql.LoadSqlMode(ctx).OnlyFullGroupBy() &&
		slices.ContainsFunc(block.ungrouped, func(use columnUse) bool { return !block.keySlots.Contains(use.slot) })
}

// sharedScan is one reference. The first that runs computes the result with its input.
type sharedScan struct {
	*sharedRows
	input                   operator
	inputSlots, resultSlots slotList
}

func (planner *planner) newSharedScan(table *source) *sharedScan {
	query := table.derived
	scan := &sharedScan{sharedRows: &table.commonTable.result, inputSlots: makeSlotList(query.outerSlots)}
	for _, output := range query.outputs {
		scan.resultSlots = append(scan.resultSlots, output.slot)
	}
	scan.input = query.body.makePlan(planner, request{needed: getSlots(query.outputs), isRepeated: !query.outerSlots.Empty()}).operator
	return scan
}

func (scan *sharedScan) produceRows(ctx *sql.Context, row sql.Row, emit func() error) error {
	if inputs := scan.inputSlots.saveRow(row); !reflect.DeepEqual(inputs, scan.inputs) {
		scan.inputs, scan.rows = nil, nil
		scan.memory.ReleaseAll(ctx)
		err := scan.input.produceRows(ctx, row, func() error {
			saved, err := scan.resultSlots.keepRow(ctx, row, &scan.memory, 0)
			scan.rows = append(scan.rows, saved)
			return err
		})
		if err != nil {
			return err
		}
		scan.inputs = inputs
	}
	return scan.resultSlots.emitRows(ctx, row, scan.rows, emit)
}

func (scan *sharedScan) describePlan(*sql.Context) (string, []operator) {
	return "SharedRows", []operator{scan.input}
}
