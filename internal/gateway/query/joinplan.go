package query

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/sqlengine/scalar"
)

// planJoin joins the sources of group in nested loops. Slots that are not the group's own are constant
// while it runs. owner is the block whose FROM is group, or nil.
func (planner *planner) planJoin(group *joinGroup, consumer request, owner *block) (joined subplan) {
	group = &joinGroup{slices.Clone(group.sources), slices.Concat(group.conjuncts, consumer.conjuncts), group.keepsOrder}
	planner.convertSubqueries(group)
	group.propagateConstants()
	needed, unwritten, remaining := consumer.needed.Union(group.getReferences()), group.getSlots(), group.conjuncts
	takeConjuncts := func() (ready []*predicate) {
		ready, remaining = partitionSlice(remaining, func(conjunct *predicate) bool { return !conjunct.isVolatile && !conjunct.slots.Intersects(unwritten) })
		return ready
	}
	constants := takeConjuncts()
	for index, member := range planner.orderSources(group, consumer.rowLimit, owner) {
		unwritten, member.position = unwritten.Difference(member.slots), joinPosition{group, consumer.rowLimit, owner, index}
		inner := request{needed: needed, conjuncts: takeConjuncts(), isRepeated: consumer.isRepeated || index > 0}
		if index == 0 && member.kind == innerJoin {
			inner.rowLimit = consumer.rowLimit
			joined = planner.planSource(member, inner)
			continue
		}
		if index == 0 {
			joined.operator = singleRow{}
		}
		var afterJoin []*predicate
		if member.kind != innerJoin {
			afterJoin, inner.conjuncts = inner.conjuncts, nil
		}
		if member.kind == semiJoin || member.kind == antiJoin {
			inner.rowLimit = 1
		}
		joined.operator = planner.measureOperator(makeFilter(planner.measureOperator(&join{
			kind: member.kind, outer: joined.operator, inner: planner.planSource(member, inner), innerSlots: makeSlotList(member.slots.Intersection(needed)),
			outerSlots: makeSlotList(group.getSlots().Difference(unwritten).Difference(member.slots).Intersection(needed)),
		}), afterJoin))
	}
	if joined.operator == nil {
		joined.operator = singleRow{}
	}
	if joined.operator = planner.measureOperator(makeFilter(joined.operator, remaining)); len(constants) > 0 {
		joined.operator = planner.measureOperator(&join{outer: makeFilter(singleRow{}, constants), inner: subplan{operator: joined.operator}})
	}
	return joined
}

// convertSubqueries turns conjuncts with EXISTS, NOT EXISTS or IN into joins, whose lookups share round trips.
func (planner *planner) convertSubqueries(group *joinGroup) {
	var converted []*source
	_, group.conjuncts = partitionSlice(group.conjuncts, func(conjunct *predicate) bool {
		var inner *subquery
		var equalities []*predicate
		kind := semiJoin
		switch test := conjunct.Expression.(type) {
		case *existence:
			inner = test.subquery
		case *absence:
			inner, kind = test.subquery, antiJoin
		case *membership:
			if inner, equalities = test.subquery, test.equalities; test.comparesQuotients {
				return false
			}
		default:
			return false
		}
		body, isBlock := inner.body.(*block)
		if !isBlock || !body.isSelectProjectJoin() || conjunct.isVolatile || !conjunct.slots.Intersects(group.getSlots()) || len(body.from.sources) == 0 {
			return false
		}
		if equalities != nil && (!getSlots(inner.outputs).SubsetOf(body.from.getSlots()) || inner.outerSlots.Empty() && isCheaperInFull(planner.ctx, inner, group)) {
			return false
		}
		merged := &joinGroup{body.from.sources, slices.Concat(body.from.conjuncts, equalities), body.from.keepsOrder}
		converted, inner.isMerged = append(converted, merged.makeSource(kind)), true
		return true
	})
	group.sources = append(group.sources, converted...)
}

// planSource returns the rows of member that satisfy the consumer's conjuncts.
func (planner *planner) planSource(member *source, consumer request) subplan {
	local, correlated := partitionSlice(consumer.conjuncts, func(conjunct *predicate) bool { return conjunct.slots.SubsetOf(member.slots) })
	switch {
	case member.group != nil:
		return planner.planJoin(member.group, consumer, nil)
	case member.addedVersions != nil:
		return planner.planVersions(member, consumer, local, correlated)
	case member.table != nil:
		if zoned, isZoned := planner.planZonedTable(member, consumer); isZoned {
			return zoned
		}
		access := planner.newTableAccess(member, consumer)
		if consumer.isRepeated {
			access.uncorrelated = planner.newTableAccess(member, request{needed: consumer.needed, conjuncts: local})
			access.hashed = planner.newHashLookup(planner.planTableFilter(access.uncorrelated), member.slots, consumer.needed, correlated)
			access.uncorrelated.hashedBy = access.hashed
		}
		return subplan{planner.planTableFilter(access), access}
	}
	if scan, isEngineScan := member.rows.(*engineScan); isEngineScan {
		scan.filter = newListingFilter(member, local)
	}
	result, isCacheable := subplan{operator: member.rows}, consumer.isRepeated && member.dependencies.Empty() && !member.requiresReevaluation || member.requiresCache
	if member.sharesRows() {
		result.operator = planner.newSharedScan(member)
	} else if member.derived != nil {
		inner := request{needed: consumer.needed.Intersection(member.slots)}
		if body, isBlock := member.derived.body.(*block); isBlock {
			computed := member.slots.Difference(body.getPushableSlots())
			isPushable := func(conjunct *predicate) bool {
				return !conjunct.slots.Intersects(computed) && (!member.derived.isVolatile || member.requiresReevaluation) && !body.maySplitGroups(planner.ctx, conjunct)
			}
			inner.conjuncts, local = partitionSlice(local, isPushable)
			for _, conjunct := range local {
				if !conjunct.slots.Intersects(computed) && !member.derived.isVolatile {
					inner.conjuncts = appendPatternHint(inner.conjuncts, conjunct)
				}
			}
			if pushed, kept := partitionSlice(correlated, isPushable); body.isSelectProjectJoin() && (len(body.from.sources) == 1 || member.requiresReevaluation) && len(pushed) > 0 {
				inner.conjuncts, correlated, isCacheable = append(inner.conjuncts, pushed...), kept, false
			}
		}
		inner.isRepeated = consumer.isRepeated && !isCacheable
		if result = member.derived.body.makePlan(planner, inner); result.driver != nil {
			// Only then may the consumer change the order in which the driver is read.
			if body := member.derived.body.(*block); body.isSelectProjectJoin() {
				result.driver.query.RowLimit = consumer.rowLimit
			} else {
				result.driver = nil
			}
		}
	}
	if result.operator = planner.planFilter(result.operator, local); isCacheable || member.cacheOwner != nil {
		cache := planner.newHashLookup(result.operator, member.slots, consumer.needed, correlated)
		if result = (subplan{operator: cache}); member.cacheOwner != nil {
			member.cacheOwner.tableCaches = append(member.cacheOwner.tableCaches, cache)
		}
	}
	result.operator = planner.planFilter(result.operator, correlated)
	return result
}

func (planner *planner) planFilter(input operator, conjuncts []*predicate) operator {
	return planner.measureOperator(makeFilter(planner.measureOperator(input), conjuncts))
}

// planTableFilter returns the rows of access that satisfy its conjuncts.
func (planner *planner) planTableFilter(access *tableAccess) operator {
	result := makeFilter(planner.measureOperator(access), access.conjuncts)
	if created, isFilter := result.(*filter); isFilter {
		created.access, access.filterConjuncts = access, created.conjuncts
	}
	if access.hashed != nil {
		_, access.unhashedConjuncts = partitionSlice(access.filterConjuncts, func(conjunct *predicate) bool {
			return slices.Contains(access.uncorrelated.conjuncts, conjunct) || slices.Contains(access.hashed.exactConjuncts, conjunct)
		})
	}
	return planner.measureOperator(result)
}

func makePathQuery(member *source, consumer request) accesspath.Query {
	query := accesspath.Query{ColumnIDs: member.slots, RowLimit: consumer.rowLimit, NeedsTuple: member.storedRow != 0}
	for index, current := range member.columns {
		if consumer.needed.Contains(current.slot) {
			query.ColumnIndexes = append(query.ColumnIndexes, index)
		}
	}
	for _, conjunct := range consumer.conjuncts {
		query.Conjuncts = append(query.Conjuncts, conjunct.Expression)
	}
	return query
}

// splitEquality returns the operand of an equality that reads only ownSlots, and the one that reads none.
func (conjunct *predicate) splitEquality(ownSlots sql.ColSet) (own, other sql.Expression) {
	for index, operand := range conjunct.operands {
		if slots, other := findSlots(operand), conjunct.operands[1-index]; conjunct.isEquality && !slots.Empty() && slots.SubsetOf(ownSlots) &&
			!findSlots(other).Intersects(ownSlots) {
			return operand, other
		}
	}
	return nil, nil
}

func (planner *planner) newHashLookup(input operator, ownSlots, needed sql.ColSet, conjuncts []*predicate) *hashLookup {
	created := &hashLookup{input: input, live: makeSlotList(ownSlots.Intersection(needed))}
	for _, conjunct := range conjuncts {
		if own, other := conjunct.splitEquality(ownSlots); own != nil {
			equality, err := scalar.NewCall(planner.ctx, "=", own, other)
			if err != nil {
				// Only the binding of a view resolves a conflict of two collations.
				equality = conjunct.Expression
			}
			if stored, probe, isHashable := makeEqualityKeys(planner.ctx, equality); isHashable {
				if findSlots(probe.value).Intersects(ownSlots) {
					stored, probe = probe, stored
				}
				created.storedKeys, created.probeKeys = append(created.storedKeys, stored), append(created.probeKeys, probe)
				if left, _ := scalar.SplitColumnEquality(conjunct.Expression); left != nil && types.IsInteger(stored.valueType) {
					created.exactConjuncts = append(created.exactConjuncts, conjunct)
				}
			}
		}
	}
	return created
}
