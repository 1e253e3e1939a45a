package query

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/rpc/pb"
)

// maxReorderedSourceCount bounds the time of tryOtherJoinOrders.
const maxReorderedSourceCount = 8

// joinPosition is where planJoin has placed a source. It holds the arguments of orderSources.
type joinPosition struct {
	group    *joinGroup
	rowLimit int64
	owner    *block
	index    int
}

// tryLookupKeys tries the columns that equal constants, outer columns or subqueries, followed by a column with a range or by nothing.
func (trial *keyTrial) tryLookupKeys(ctx *sql.Context) {
	access := trial.access
	if !slices.ContainsFunc(trial.columns, func(column trialColumn) bool { return column.lookupConjunct != nil }) {
		return
	}
	equalParts := slices.Concat(
		selectParts(trial.columns, func(column trialColumn) bool { return column.lookupConjunct != nil }),
		selectParts(trial.columns, func(column trialColumn) bool {
			return column.lookupConjunct == nil && column.restriction == accesspath.RestrictedToPoints
		}))
	for _, suffix := range append(listRangeSuffixes(trial.columns), nil) {
		key := trial.makeKey(equalParts, suffix)
		if key != nil && includesRestrictions(key.GetDeclaredParts(), access) && includesRestrictions(key.GetDeclaredParts(), access.uncorrelated) {
			_, residual := trial.partitionConjuncts(key.GetDeclaredParts(), true)
			rowCount := float64(access.usage.matchCount+1) / estimatePassedShare(residual)
			trial.tryLookups(ctx, key, len(equalParts), float64(access.usage.runCount), rowCount, access.member.position.index > 0)
		}
	}
}

// tryLookups accepts key unless the access would replace lookupCount lookups of rowCount rows in total with a hash table.
func (trial *keyTrial) tryLookups(ctx *sql.Context, key *accesspath.Key, equalPartCount int, lookupCount, rowCount float64, isBatched bool) {
	path := accesspath.Path{IsCovering: !trial.query.NeedsTuple && key.IsCovering(trial.query.ColumnIndexes)}
	cost := lookupCount*accesspath.SpanCost + rowCount*path.GetRowCost()
	if !isBatched {
		cost += lookupCount * roundTripCost
	}
	complete := trial.query
	complete.Order, complete.RowLimit = nil, 0
	if rowCount = max(rowCount, lookupCount); trial.isImprovement(rowCount) && (cost < minEstimatedCost || !justifiesHashing(cost, estimateChoice(ctx, trial.access.table, complete))) {
		trial.acceptKey(key, equalPartCount, rowCount)
	}
}

// tryOtherJoinOrders tries the columns that join the table with each later one, because the lack of a key may have decided their order.
func (trial *keyTrial) tryOtherJoinOrders(ctx *sql.Context) {
	member, position := trial.access.member, trial.access.member.position
	if position.group == nil || position.group.keepsOrder || member.kind != innerJoin || trial.access.hashedBy != nil || len(position.group.sources) > maxReorderedSourceCount {
		return
	}
	group := &joinGroup{sources: position.group.sources}
	group.conjuncts, _ = partitionSlice(position.group.conjuncts, func(conjunct *predicate) bool { return !conjunct.isVolatile })
	defer member.table.AssumeLookupKey(nil)
	for _, later := range group.sources {
		if later.kind != innerJoin || later.position.index <= position.index {
			continue
		}
		joining, _ := partitionSlice(group.conjuncts, func(conjunct *predicate) bool { return conjunct.slots.Intersects(later.slots) })
		var parts []*pb.KeyPart
		for _, part := range listKeyParts(trial.access, getConjunctSlots(joining)) {
			if slices.ContainsFunc(joining, func(conjunct *predicate) bool { return conjunct.allowsLookup(ctx, member, part) }) {
				parts = append(parts, part.Descriptor)
			}
		}
		key := trial.makeKey(parts, nil)
		if key == nil {
			continue
		}
		member.table.AssumeLookupKey(key)
		order := trial.planner.orderSources(group, position.rowLimit, position.owner)
		if preceding := order[:slices.Index(order, member)]; slices.Contains(preceding, later) {
			lookupCount, rowCount := trial.planner.newJoinSearch(group).estimateLookups(preceding, member)
			trial.tryLookups(ctx, key, len(parts), lookupCount, rowCount, true)
		}
	}
}

// estimateLookups returns the number of lookups in member after a join of preceding, and their rows before the filter of member.
func (search joinSearch) estimateLookups(preceding []*source, member *source) (lookupCount, rowCount float64) {
	lookupCount, unwritten := 1, search.group.getSlots()
	for _, outer := range preceding {
		if outer.kind == innerJoin {
			lookupCount = search.estimateStep(outer, unwritten, lookupCount).rowCount
		}
		unwritten = unwritten.Difference(outer.slots)
	}
	alone := search.estimates[member]
	return lookupCount, search.estimateStep(member, unwritten, lookupCount).rowCount * alone.tableRowCount / max(alone.rowCount, 1)
}
