package query

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/sqlengine/scalar"
)

// request is what the consumer of a query requires.
type request struct {
	// needed are the slots that are read later.
	needed sql.ColSet
	// conjuncts filter the rows. A block accepts those on its getPushableSlots.
	conjuncts []*predicate
	// rowLimit is the number of rows after which the consumer stops, or 0.
	rowLimit int64
	// isRepeated is set if the plan may run many times in a statement.
	isRepeated bool
}

// subplan is an operator and the table, if any, that it reads first and whose row order it keeps.
type subplan struct {
	operator
	driver *tableAccess
}

// getPushableSlots returns the slots on which a filter may run before the block instead of after it.
func (block *block) getPushableSlots() sql.ColSet {
	switch {
	case len(block.windows) > 0 || block.hasLimit || block.isGrouped() && len(block.groupKeys) == 0:
		return sql.ColSet{}
	case block.isGrouped():
		return block.from.getSlots().Intersection(block.keySlots)
	}
	return block.from.getSlots()
}

// maySplitGroups reports whether conjunct may distinguish equal values of a grouping key, such as 'a' and 'A'.
// A comparison in the key's own order cannot.
func (block *block) maySplitGroups(ctx *sql.Context, conjunct *predicate) bool {
	return slices.ContainsFunc(block.groupKeys, func(key sql.Expression) bool {
		keySlot := getFieldSlot(key)
		if !conjunct.slots.Contains(keySlot) || !types.IsTextOnly(key.Type(ctx)) && !types.IsJSON(key.Type(ctx)) {
			return false
		}
		return mayDistinguishEqualValues(conjunct.Expression, keySlot)
	})
}

func mayDistinguishEqualValues(condition sql.Expression, keySlot slot) bool {
	if !findSlots(condition).Contains(keySlot) {
		return false
	}
	switch condition.(type) {
	case *expression.And, *expression.Or, *expression.Not, *scalar.RowList:
		return slices.ContainsFunc(condition.Children(), func(child sql.Expression) bool { return mayDistinguishEqualValues(child, keySlot) })
	case *expression.IsNull:
		return getFieldSlot(condition.Children()[0]) != keySlot
	}
	bounds := scalar.ListBounds(condition, func(operand sql.Expression) bool { return getFieldSlot(operand) == keySlot })
	return bounds == nil || slices.ContainsFunc(bounds, func(bound scalar.Bound) bool { return bound.IsPattern || findSlots(bound.Value).Contains(keySlot) })
}

// appendPatternHint lets a LIKE on a grouping key, which runs after the grouping, restrict the key range before it.
func appendPatternHint(conjuncts []*predicate, conjunct *predicate) []*predicate {
	bounds := scalar.ListBounds(conjunct.Expression, func(operand sql.Expression) bool { return getFieldSlot(operand) != 0 })
	if len(bounds) != 1 || !bounds[0].IsPattern || conjunct.slots.Len() != 1 || conjunct.isVolatile || conjunct.hasSubquery {
		return conjuncts
	}
	return append(conjuncts, &predicate{Expression: accesspath.RangeHint{Expression: conjunct.Expression}, slots: conjunct.slots})
}

// stages collects the operators of a block from the last to the first, so that each knows which slots
// the later ones read.
type stages struct {
	block        *block
	needed       sql.ColSet
	ownSlots     sql.ColSet
	constructors []func(input operator) operator
}

// getLiveSlots returns the block's own slots that later operators read.
func (stages *stages) getLiveSlots() slotList {
	return makeSlotList(stages.needed.Intersection(stages.ownSlots))
}

func (stages *stages) addStage(reads sql.ColSet, construct func(input operator) operator) {
	stages.needed, stages.constructors = stages.needed.Union(reads), append(stages.constructors, construct)
}

func (stages *stages) addProjection(current stage) {
	var items []*item
	for _, selected := range slices.Backward(stages.block.items) {
		if selected.value != nil && selected.stage == current && stages.needed.Contains(selected.output.slot) {
			items = append(items, selected)
			stages.needed = stages.needed.Union(findSlots(selected.value)).Difference(sql.NewColSet(selected.output.slot))
		}
	}
	if slices.Reverse(items); len(items) > 0 {
		stages.addStage(sql.ColSet{}, func(input operator) operator { return &projection{input, items} })
	}
}

func (stages *stages) addWindows(ctx *sql.Context) {
	for _, call := range slices.Backward(stages.block.windows) {
		checkError(ctx.Err())
		stages.needed = stages.needed.Union(call.reads).Difference(sql.NewColSet(call.output.slot))
		live := stages.getLiveSlots()
		stages.addStage(sql.ColSet{}, func(input operator) operator { return &window{input, call, live} })
	}
}

// sortsBeforeWindows reports whether the windows see the rows in the order of the block. In MySQL they do if
// none has keys of its own, and ORDER BY reads only the first table of the join.
func (block *block) sortsBeforeWindows() bool {
	if len(block.windows) == 0 || len(block.order) == 0 || block.isGrouped() || block.isDistinct {
		return false
	}
	reads := findKeySlots(block.order)
	for _, selected := range block.items {
		if selected.value != nil && selected.stage <= beforeSorting {
			reads.UnionWith(findSlots(selected.value))
		}
	}
	sorted, _ := partitionSlice(block.from.sources, func(member *source) bool { return member.slots.Intersects(reads) })
	readsFirstTable := len(sorted) == 1 && sorted[0].kind == innerJoin && (!block.from.keepsOrder || sorted[0] == block.from.sources[0])
	return (len(sorted) == 0 || readsFirstTable) && !slices.ContainsFunc(block.windows, func(call *windowCall) bool {
		return len(call.partition)+len(call.order) > 0 || reads.Contains(call.output.slot)
	})
}

// getOwnSlots returns the slots that the block's operators write.
func (block *block) getOwnSlots() sql.ColSet {
	slots := block.from.getSlots()
	for _, selected := range block.items {
		if selected.output != nil {
			slots.Add(selected.output.slot)
		}
	}
	for _, call := range block.aggregates {
		slots.Add(call.output.slot)
	}
	for _, call := range block.windows {
		slots.Add(call.output.slot)
	}
	return slots
}

func (block *block) makePlan(planner *planner, consumer request) subplan {
	var joined subplan
	stages, rowLimit := &stages{block: block, needed: consumer.needed, ownSlots: block.getOwnSlots()}, consumer.rowLimit
	stages.addProjection(afterLimit)
	if block.hasLimit {
		if rowLimit = block.offset + block.limit; block.countsRows {
			rowLimit = 0
		}
		stages.addStage(sql.ColSet{}, func(input operator) operator {
			block.limiter = &limit{input: input, offset: block.offset, count: block.limit, countsRows: block.countsRows}
			return block.limiter
		})
	}
	sortsBeforeWindows := block.sortsBeforeWindows()
	if sortsBeforeWindows {
		rowLimit = 0
		stages.addWindows(planner.ctx)
	}
	if len(block.order) > 0 {
		live, sortLimit := stages.getLiveSlots(), rowLimit
		stages.addStage(findKeySlots(block.order), func(input operator) operator {
			pipeline := findScanPipeline(input)
			if pipeline != nil {
				pipeline.isSorted = true
			}
			block.sorter = &sort{input: input, keys: block.order, live: live, rowLimit: sortLimit, driver: block.requestOrder(joined.driver), pipeline: pipeline}
			return block.sorter
		})
	}
	if block.isDistinct {
		var keys []sortKey
		for _, selected := range block.items {
			selected.stage, keys = min(selected.stage, beforeSorting), append(keys, makeSortKey(planner.ctx, selected.output.makeField(), ""))
		}
		live, readsAllRows := stages.getLiveSlots(), rowLimit == 0 && !consumer.isRepeated
		stages.addStage(findKeySlots(keys), func(input operator) operator {
			created := &distinct{input: input, keys: keys}
			if pipeline := findScanPipeline(input); pipeline != nil && readsAllRows {
				created.grouping = &grouping{input: input, keys: keys, live: live, pipeline: pipeline}
			}
			return created
		})
	}
	stages.addProjection(beforeSorting)
	if !sortsBeforeWindows {
		stages.addWindows(planner.ctx)
	}
	stages.addStage((&joinGroup{conjuncts: block.having}).getReferences(), func(input operator) operator { return makeFilter(input, block.having) })
	stages.addProjection(beforeHaving)
	if block.isGrouped() {
		block.addGrouping(planner, stages, &joined)
	}
	stages.addProjection(beforeGrouping)
	if block.isGrouped() || len(block.windows) > 0 {
		rowLimit = 0
	}
	joined = planner.planJoin(&block.from, request{stages.needed, consumer.conjuncts, rowLimit, consumer.isRepeated}, block)
	result := subplan{operator: joined.operator}
	for _, construct := range slices.Backward(stages.constructors) {
		result.operator = planner.measureOperator(construct(result.operator))
	}
	if !block.isGrouped() && len(block.order) == 0 {
		result.driver = joined.driver
	}
	return result
}

func (block *block) addGrouping(planner *planner, stages *stages, joined *subplan) {
	created, reads := &grouping{aggregates: block.aggregates}, findSlots(block.groupKeys...)
	for _, key := range block.groupKeys {
		created.keys = append(created.keys, makeSortKey(planner.ctx, key, ""))
	}
	for _, call := range block.aggregates {
		reads, stages.needed = reads.Union(call.findSlots()), stages.needed.Difference(sql.NewColSet(call.output.slot))
	}
	created.live = stages.getLiveSlots()
	stages.addStage(reads, func(input operator) operator {
		if created.input, created.pipeline = input, findScanPipeline(input); len(block.from.sources) == 1 && len(block.groupKeys) == 0 {
			created.driver = joined.driver
		}
		return created
	})
}

// getOrderOn returns ORDER BY in terms of a table's slots, or nil if reading that table in any order
// cannot replace the sort.
func (block *block) getOrderOn(tableSlots sql.ColSet) (order sql.SortConditions) {
	if block.isGrouped() || len(block.windows) > 0 {
		return nil
	}
	for _, key := range block.order {
		condition := sql.SortCondition{Expr: key.value, Order: sql.Ascending}
		for _, selected := range block.items {
			if selected.value != nil && selected.output.slot == getFieldSlot(key.value) {
				condition.Expr = selected.value
			}
		}
		if slots := findSlots(condition.Expr); slots.Empty() || !slots.SubsetOf(tableSlots) {
			return nil
		}
		if key.isDescending {
			condition.Order = sql.Descending
		}
		order = append(order, condition)
	}
	return order
}

// requestOrder asks driver, which may be nil, for the block's order. It returns nil if that is impossible.
func (block *block) requestOrder(driver *tableAccess) *tableAccess {
	if driver == nil {
		return nil
	}
	if driver.query.Order = block.getOrderOn(driver.query.ColumnIDs); driver.query.Order == nil {
		driver.query.RowLimit = 0
		return nil
	}
	return driver
}
