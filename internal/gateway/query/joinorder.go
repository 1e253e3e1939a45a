package query

import (
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/gateway/accesspath"
)

const (
	// assumedRowCount is that of a table that is not stored.
	assumedRowCount = 10
	// assumedSelectivity is that of predicates that no key estimates.
	assumedSelectivity = 0.25
	// maxFirstSourceCount limits the sources that are tried as the first of a join.
	maxFirstSourceCount = 8
)

// estimate is the cost of reading rows once, in the unit of package accesspath, and their number.
type estimate struct {
	cost, rowCount float64
	// tableRowCount is the number of rows before any filter.
	tableRowCount float64
}

// estimateSource considers those of conjuncts that read only member.
func (planner *planner) estimateSource(member *source, conjuncts []*predicate) estimate {
	local, _ := partitionSlice(conjuncts, func(conjunct *predicate) bool {
		return !conjunct.slots.Empty() && conjunct.slots.SubsetOf(member.slots)
	})
	if member.derived != nil {
		return planner.estimateQuery(member.derived, local)
	}
	if member.table == nil {
		return estimate{assumedRowCount, assumedRowCount, assumedRowCount}
	}
	query := makePathQuery(member, request{needed: member.slots, conjuncts: local})
	path := estimateChoice(planner.ctx, member.table, query)
	result := estimate{path.Cost, path.MatchCount, member.table.EstimateRowCount(planner.ctx)}
	if len(local) > 0 && result.rowCount >= result.tableRowCount {
		result.rowCount *= assumedSelectivity
	}
	for _, conjunct := range local {
		// The values of a subquery are unknown until it runs.
		var values estimate
		var operands []sql.Expression
		if test, isList := conjunct.Expression.(*membership); isList && test.outerSlots.Empty() {
			values, operands = planner.estimateQuery(test.boundQuery, nil), test.left
		} else if own, _ := conjunct.splitEquality(member.slots); own != nil && conjunct.hasSubquery {
			values, operands = estimate{rowCount: 1}, []sql.Expression{own}
		}
		if cost := values.cost + values.rowCount*accesspath.SpanCost; cost < result.cost && member.table.FindKeyOn(planner.ctx, nil, operands) != nil {
			result.cost, result.rowCount = cost, min(result.rowCount, values.rowCount)
		}
	}
	return result
}

// estimateGroup approximates a join by its cheapest source.
func (planner *planner) estimateGroup(group *joinGroup, conjuncts []*predicate) estimate {
	result := estimate{rowCount: 1, tableRowCount: 1}
	for index, member := range group.sources {
		if member.kind != innerJoin {
			continue
		}
		if current := planner.estimateSource(member, slices.Concat(group.conjuncts, conjuncts)); index == 0 || current.cost < result.cost {
			result = current
		}
	}
	return result
}

func (planner *planner) estimateQuery(query *boundQuery, conjuncts []*predicate) (result estimate) {
	switch body := query.body.(type) {
	case *block:
		result = planner.estimateGroup(&body.from, conjuncts)
		if result.rowCount = min(result.rowCount, float64(body.limit)); body.isGrouped() && len(body.groupKeys) == 0 {
			result.rowCount = 1
		}
	case *setOperation:
		for _, operand := range body.operands {
			current := planner.estimateQuery(operand.boundQuery, nil)
			result = estimate{result.cost + current.cost, result.rowCount + current.rowCount, result.tableRowCount + current.tableRowCount}
		}
	default:
		result = estimate{assumedRowCount, assumedRowCount, assumedRowCount}
	}
	return result
}

// isCheaperInFull reports whether running an uncorrelated subquery costs less than a lookup for each row of group.
func (planner *planner) isCheaperInFull(inner *subquery, group *joinGroup) bool {
	return planner.estimateQuery(inner.boundQuery, nil).cost <= planner.estimateGroup(group, nil).cost*accesspath.SpanCost
}

// joinSearch finds a cheap order of the sources of a join.
type joinSearch struct {
	*planner
	group     *joinGroup
	estimates map[*source]estimate
}

// orderSources tries several sources as the first, and continues each order greedily.
func (planner *planner) orderSources(group *joinGroup, rowLimit int64, owner *block) []*source {
	slots := group.getSlots()
	candidates, _ := partitionSlice(group.sources, func(member *source) bool { return member.kind == innerJoin })
	// The written order respects the dependencies.
	if group.keepsOrder || len(candidates) < 2 {
		return group.sources
	}
	search := joinSearch{planner, group, map[*source]estimate{}}
	for _, member := range candidates {
		search.estimates[member] = planner.estimateSource(member, group.conjuncts)
	}
	candidates = slices.DeleteFunc(candidates, func(member *source) bool { return member.dependencies.Intersects(slots) })
	slices.SortStableFunc(candidates, func(left, right *source) int { return int(search.estimates[left].cost - search.estimates[right].cost) })
	best, bestCost := group.sources, math.Inf(1)
	for _, first := range candidates[:min(len(candidates), maxFirstSourceCount)] {
		order, total := search.completeOrder(first, 1)
		// A plan that needs no sort stops at the limit.
		if share := float64(rowLimit) / total.rowCount; rowLimit > 0 && share < 1 && search.yieldsOrder(first, owner, rowLimit) {
			order, total = search.completeOrder(first, share)
		}
		if total.cost < bestCost {
			best, bestCost = order, total.cost
		}
	}
	return best
}

func (search joinSearch) yieldsOrder(first *source, owner *block, rowLimit int64) bool {
	if owner == nil || len(owner.order) == 0 || first.table == nil {
		return first.table != nil
	}
	local, _ := partitionSlice(search.group.conjuncts, func(conjunct *predicate) bool { return conjunct.slots.SubsetOf(first.slots) })
	query := makePathQuery(first, request{needed: first.slots, conjuncts: local, rowLimit: rowLimit})
	query.Order = owner.getOrderOn(first.slots)
	return query.Order != nil && estimateChoice(search.ctx, first.table, query).IsOrdered
}

// completeOrder assumes that the join stops after a share of the rows of first.
func (search joinSearch) completeOrder(first *source, share float64) (order []*source, total estimate) {
	unwritten := search.group.getSlots()
	total = search.estimateStep(first, unwritten, 1)
	total.cost, total.rowCount = total.cost*share, total.rowCount*share
	for order = []*source{first}; len(order) < len(search.group.sources); {
		unwritten = unwritten.Difference(order[len(order)-1].slots)
		var next *source
		step := estimate{rowCount: total.rowCount}
		for _, member := range search.group.sources {
			switch {
			case slices.Contains(order, member) || member.dependencies.Intersects(unwritten):
			case member.kind != innerJoin:
				// Such a join is made when no inner join is possible.
				if next == nil {
					next, step.cost = member, total.rowCount*accesspath.RowLookupCost
				}
			default:
				current := search.estimateStep(member, unwritten, total.rowCount)
				if next == nil || next.kind != innerJoin || current.cost+current.rowCount*accesspath.RowLookupCost < step.cost+step.rowCount*accesspath.RowLookupCost {
					next, step = member, current
				}
			}
		}
		order, total.cost, total.rowCount = append(order, next), total.cost+step.cost, step.rowCount
	}
	return order, total
}

// estimateStep estimates a join of outerRowCount rows with member. It assumes that an equality links
// each row of the larger table to one row of the smaller.
func (search joinSearch) estimateStep(member *source, unwritten sql.ColSet, outerRowCount float64) estimate {
	alone, selectivity, hasEquality := search.estimates[member], 1.0, false
	var constantOperands, joinedOperands []sql.Expression
	for _, conjunct := range search.group.conjuncts {
		otherSlots := conjunct.slots.Difference(member.slots)
		if conjunct.hasConstantColumns || otherSlots.Intersects(unwritten) || !conjunct.slots.Intersects(member.slots) {
			continue
		}
		switch own, _ := conjunct.splitEquality(member.slots); {
		case own != nil && otherSlots.Empty():
			constantOperands = append(constantOperands, own)
		case own != nil:
			valueCount := alone.tableRowCount
			for other, otherEstimate := range search.estimates {
				if other.slots.Intersects(otherSlots) && other.table != nil && !member.isUniqueOn(own) {
					valueCount = min(valueCount, otherEstimate.tableRowCount)
				}
			}
			joinedOperands, hasEquality, selectivity = append(joinedOperands, own), true, min(selectivity, 1/max(valueCount, 1))
		case !otherSlots.Empty():
			selectivity = min(selectivity, assumedSelectivity)
		}
	}
	step := estimate{cost: alone.cost + outerRowCount*alone.rowCount*memoryRowCost, rowCount: max(outerRowCount*alone.rowCount*selectivity, 1)}
	if hasEquality {
		step.cost = alone.cost + alone.rowCount*hashedRowCost + (outerRowCount+step.rowCount)*memoryRowCost
	}
	if table := member.findLookupTable(); table != nil && table.table.FindKeyOn(search.ctx, constantOperands, joinedOperands) != nil {
		step.cost = min(step.cost, outerRowCount*accesspath.RowLookupCost*(1+alone.tableRowCount*selectivity))
	}
	return step
}

func (table *source) isUniqueOn(operand sql.Expression) bool {
	return table.table != nil && slices.ContainsFunc(table.table.GetUniqueColumnIndexes(), func(indexes []int) bool {
		return len(indexes) == 1 && table.columns[indexes[0]].slot == getFieldSlot(operand)
	})
}

// findLookupTable returns the stored table into which the conditions of a join with table are pushed, or nil.
func (table *source) findLookupTable() *source {
	if table.derived != nil {
		if body, isBlock := table.derived.body.(*block); isBlock && body.isSelectProjectJoin() && len(body.from.sources) == 1 {
			return body.from.sources[0].findLookupTable()
		}
	}
	if table.table == nil {
		return nil
	}
	return table
}
