package query

import (
	"cmp"
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/gateway/accesspath"
)

const (
	// assumedRowCount is that of a table that is not stored.
	assumedRowCount = 10
	// assumedSelectivity is that of predicates that no key estimates.
	assumedSelectivity = 0.25
	// joinedRowCost is that of a probe of a hash table, and of each row that it returns.
	joinedRowCost = 0.4
	// maxFirstSourceCount limits the sources that are tried as the first of a join.
	maxFirstSourceCount = 8
	// maxBeamWidth limits the partial orders of one length that are continued.
	maxBeamWidth = 8
	// unfilteredWriteFactor is what a write may cost more in order to start with a filtered source.
	unfilteredWriteFactor = 2
)

// estimate is the cost of reading rows once, in the unit of package accesspath, and their number.
type estimate struct {
	cost, rowCount float64
	// tableRowCount is the number of rows before any filter.
	tableRowCount float64
}

// estimateSource considers those of conjuncts that read only member.
func estimateSource(ctx *sql.Context, member *source, conjuncts []*predicate) estimate {
	local, _ := partitionSlice(conjuncts, func(conjunct *predicate) bool {
		return !conjunct.slots.Empty() && conjunct.slots.SubsetOf(member.slots)
	})
	if member.derived != nil {
		return estimateQuery(ctx, member.derived, local)
	}
	if member.table == nil {
		return estimate{assumedRowCount, assumedRowCount, assumedRowCount}
	}
	query := makePathQuery(member, request{needed: member.slots, conjuncts: local})
	path := estimateChoice(ctx, member.table, query)
	result := estimate{path.Cost, path.MatchCount, member.table.EstimateRowCount(ctx)}
	if len(local) > 0 && result.rowCount >= result.tableRowCount {
		result.rowCount *= assumedSelectivity
	}
	for _, conjunct := range local {
		// The values of a subquery are unknown until it runs.
		var values estimate
		var operands []sql.Expression
		if test, isList := conjunct.Expression.(*membership); isList && test.outerSlots.Empty() {
			values, operands = estimateQuery(ctx, test.boundQuery, nil), test.left
		} else if own, _ := conjunct.splitEquality(member.slots); own != nil && conjunct.hasSubquery {
			values, operands = estimate{rowCount: 1}, []sql.Expression{own}
		}
		if cost := values.cost + values.rowCount*accesspath.SpanCost; cost < result.cost && member.table.FindKeyOn(ctx, nil, operands) != nil {
			result.cost, result.rowCount = cost, min(result.rowCount, values.rowCount)
		}
	}
	return result
}

// estimateGroup approximates a join by its cheapest source.
func estimateGroup(ctx *sql.Context, group *joinGroup, conjuncts []*predicate) estimate {
	result := estimate{rowCount: 1, tableRowCount: 1}
	for index, member := range group.sources {
		if member.kind != innerJoin {
			continue
		}
		if current := estimateSource(ctx, member, slices.Concat(group.conjuncts, conjuncts)); index == 0 || current.cost < result.cost {
			result = current
		}
	}
	return result
}

func estimateQuery(ctx *sql.Context, query *boundQuery, conjuncts []*predicate) (result estimate) {
	switch body := query.body.(type) {
	case *block:
		result = estimateGroup(ctx, &body.from, conjuncts)
		if result.rowCount = min(result.rowCount, float64(body.limit)); body.isGrouped() && len(body.groupKeys) == 0 {
			result.rowCount = 1
		}
	case *setOperation:
		for _, operand := range body.operands {
			current := estimateQuery(ctx, operand.boundQuery, nil)
			result = estimate{result.cost + current.cost, result.rowCount + current.rowCount, result.tableRowCount + current.tableRowCount}
		}
	default:
		result = estimate{assumedRowCount, assumedRowCount, assumedRowCount}
	}
	return result
}

// isCheaperInFull reports whether running an uncorrelated subquery costs less than a lookup for each row of group.
func isCheaperInFull(ctx *sql.Context, inner *subquery, group *joinGroup) bool {
	return estimateQuery(ctx, inner.boundQuery, nil).cost <= estimateGroup(ctx, group, nil).cost*accesspath.SpanCost
}

// joinSearch finds a cheap order of the sources of a join.
type joinSearch struct {
	*planner
	group     *joinGroup
	estimates map[*source]estimate
	// constantSlots are the columns that equal a value that is constant while the group runs.
	constantSlots sql.ColSet
}

func (planner *planner) newJoinSearch(group *joinGroup) joinSearch {
	slots := group.getSlots()
	search := joinSearch{planner: planner, group: group, estimates: map[*source]estimate{}}
	for _, conjunct := range group.conjuncts {
		if own, _ := conjunct.splitEquality(slots); own != nil {
			search.constantSlots.Add(getFieldSlot(own))
		}
	}
	for _, member := range group.sources {
		if member.kind == innerJoin {
			search.estimates[member] = estimateSource(planner.ctx, member, group.conjuncts)
		}
	}
	return search
}

// orderSources tries several sources as the first, and continues each order greedily, or by a beam search if the join is expensive.
func (planner *planner) orderSources(group *joinGroup, rowLimit int64, owner *block) []*source {
	slots := group.getSlots()
	candidates, _ := partitionSlice(group.sources, func(member *source) bool { return member.kind == innerJoin })
	// The written order respects the dependencies.
	if group.keepsOrder || len(candidates) < 2 {
		return group.sources
	}
	search := planner.newJoinSearch(group)
	candidates = slices.DeleteFunc(candidates, func(member *source) bool { return member.dependencies.Intersects(slots) })
	slices.SortStableFunc(candidates, func(left, right *source) int { return int(search.estimates[left].cost - search.estimates[right].cost) })
	best := partialJoin{order: group.sources, estimate: estimate{cost: math.Inf(1)}}
	for _, beamWidth := range []int{1, maxBeamWidth} {
		for _, first := range candidates[:min(len(candidates), maxFirstSourceCount)] {
			joined := search.completeOrder(first, 1, beamWidth)
			// A plan that needs no sort stops at the limit.
			if share := float64(rowLimit) / joined.rowCount; rowLimit > 0 && share < 1 && search.yieldsOrder(first, owner, rowLimit) {
				joined = search.completeOrder(first, share, beamWidth)
			}
			if search.conflictsWithEveryInsert(first) {
				joined.cost = unfilteredWriteFactor*joined.cost + minEstimatedCost
			}
			if joined.cost < best.cost {
				best = joined
			}
		}
		// The wider search costs about this much.
		if sourceCount := float64(len(search.estimates)); best.cost < maxFirstSourceCount*maxBeamWidth*sourceCount*sourceCount*sourceCount {
			break
		}
	}
	return best.order
}

// conflictsWithEveryInsert reports whether a write that starts with first depends on all its rows. A later source
// depends only on those with the keys that the join has probed, which the commit can validate.
func (search joinSearch) conflictsWithEveryInsert(first *source) bool {
	_, isQuery := search.syntax.(ast.SelectStatement)
	return !isQuery && first.table != nil && !slices.ContainsFunc(search.group.conjuncts, func(conjunct *predicate) bool {
		return !conjunct.slots.Empty() && conjunct.slots.SubsetOf(first.slots)
	})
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

// partialJoin is an order of some of the sources of a join. unwritten are the slots of the others.
type partialJoin struct {
	order     []*source
	unwritten sql.ColSet
	estimate
}

// getRank adds an allowance for the later steps to the cost.
func (joined partialJoin) getRank() float64 {
	return joined.cost + joined.rowCount*accesspath.RowLookupCost
}

// completeOrder assumes that the join stops after a share of the rows of first.
func (search joinSearch) completeOrder(first *source, share float64, beamWidth int) partialJoin {
	slots := search.group.getSlots()
	start := search.estimateStep(first, slots, 1)
	beam := []partialJoin{{[]*source{first}, slots.Difference(first.slots), estimate{cost: start.cost * share, rowCount: start.rowCount * share}}}
	for range len(search.group.sources) - 1 {
		var extended []partialJoin
		for _, joined := range beam {
			extended = search.appendExtensions(extended, joined)
		}
		slices.SortStableFunc(extended, func(left, right partialJoin) int { return cmp.Compare(left.getRank(), right.getRank()) })
		beam = nil
		for _, joined := range extended {
			if len(beam) < beamWidth && !slices.ContainsFunc(beam, func(kept partialJoin) bool { return kept.unwritten.Equals(joined.unwritten) }) {
				beam = append(beam, joined)
			}
		}
	}
	return beam[0]
}

// appendExtensions appends joined with each possible inner join, or else with the first possible join of another kind.
func (search joinSearch) appendExtensions(extended []partialJoin, joined partialJoin) []partialJoin {
	ready, _ := partitionSlice(search.group.sources, func(member *source) bool {
		return !slices.Contains(joined.order, member) && !member.dependencies.Intersects(joined.unwritten)
	})
	members, _ := partitionSlice(ready, func(member *source) bool { return member.kind == innerJoin })
	if len(members) == 0 {
		members = ready[:1]
	}
	for _, member := range members {
		step := estimate{cost: joined.rowCount * accesspath.RowLookupCost, rowCount: joined.rowCount}
		if member.kind == innerJoin {
			step = search.estimateStep(member, joined.unwritten, joined.rowCount)
		}
		step.cost += joined.cost
		extended = append(extended, partialJoin{append(slices.Clip(joined.order), member), joined.unwritten.Difference(member.slots), step})
	}
	return extended
}

// estimateStep estimates a join of outerRowCount rows with member.
func (search joinSearch) estimateStep(member *source, unwritten sql.ColSet, outerRowCount float64) estimate {
	alone, selectivity := search.estimates[member], 1.0
	var constantOperands, joinedOperands, outerOperands []sql.Expression
	for _, conjunct := range search.group.conjuncts {
		otherSlots := conjunct.slots.Difference(member.slots)
		if conjunct.hasConstantColumns || otherSlots.Intersects(unwritten) || !conjunct.slots.Intersects(member.slots) {
			continue
		}
		switch own, other := conjunct.splitEquality(member.slots); {
		case own != nil && otherSlots.Empty():
			constantOperands = append(constantOperands, own)
		case own != nil:
			joinedOperands, outerOperands = append(joinedOperands, own), append(outerOperands, other)
		case !otherSlots.Empty():
			selectivity = assumedSelectivity
		}
	}
	hasEquality := len(joinedOperands) > 0
	if hasEquality {
		selectivity = min(selectivity, 1/search.estimateValueCount(member, joinedOperands, outerOperands))
	}
	step := estimate{cost: alone.cost + outerRowCount*(1+alone.rowCount)*joinedRowCost, rowCount: max(outerRowCount*alone.rowCount*selectivity, 1)}
	if hasEquality {
		step.cost = alone.cost + alone.rowCount*hashedRowCost + (outerRowCount+step.rowCount)*joinedRowCost
	}
	if table := member.findLookupTable(); table != nil && table.table.FindKeyOn(search.ctx, constantOperands, joinedOperands) != nil {
		step.cost = min(step.cost, outerRowCount*accesspath.RowLookupCost*(1+alone.tableRowCount*selectivity))
	}
	return step
}

// estimateValueCount returns the number of distinct values of the operands of a join's equalities. A unique key among
// them has one value for each row. Any other operand of a stored table has as many as the square root of the smaller
// table's rows, so that a many-to-many join is made late.
func (search joinSearch) estimateValueCount(member *source, ownOperands, outerOperands []sql.Expression) float64 {
	ownRowCount := search.estimates[member].tableRowCount
	if search.coversUniqueKey(member, ownOperands) {
		return max(ownRowCount, 1)
	}
	valueCount := 1.0
	for _, operand := range outerOperands {
		rowCount, isKey, slots := ownRowCount, true, findSlots(operand)
		for _, other := range search.group.sources {
			if other.kind == innerJoin && other.slots.Intersects(slots) {
				rowCount, isKey = min(rowCount, search.estimates[other].tableRowCount), isKey && search.coversUniqueKey(other, outerOperands)
			}
		}
		if !isKey {
			rowCount = min(valueCount*math.Sqrt(rowCount), rowCount)
		}
		valueCount = max(valueCount, rowCount)
	}
	return valueCount
}

// coversUniqueKey reports whether each column of a unique key of member, or of its GROUP BY, is one of operands or equals a constant.
func (search joinSearch) coversUniqueKey(member *source, operands []sql.Expression) bool {
	known := search.constantSlots.Copy()
	for _, operand := range operands {
		known.Add(getFieldSlot(operand))
	}
	if stored := member.findLookupTable(); stored != nil {
		return slices.ContainsFunc(stored.table.GetUniqueColumnIndexes(), func(indexes []int) bool {
			return !slices.ContainsFunc(indexes, func(index int) bool { return !known.Contains(stored.columns[index].slot) })
		})
	}
	if member.derived == nil {
		return false
	}
	body, isBlock := member.derived.body.(*block)
	return isBlock && body.isGrouped() && body.keySlots.SubsetOf(known)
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
