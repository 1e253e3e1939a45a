package accesspath

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/sqlengine/scalar"
)

// matchOrder reports whether the key's order, or its reverse, is the query's order. Parts that the
// predicates restrict to one value do not affect either.
func matchOrder(ctx *sql.Context, query *Query, key *Key, restrictions []restriction) (isOrdered, isReverse, isInexact bool) {
	partIndex, hasDirection := 0, false
	for _, condition := range query.Order {
		isSortedPart := func(part *rowcodec.KeyPart) bool { return isSortedBy(ctx, query, part, condition) }
		if index := slices.IndexFunc(key.Parts, isSortedPart); index >= 0 && (index < partIndex || restrictions[index].isConstant()) {
			continue
		}
		for partIndex < len(key.Parts) && restrictions[partIndex].isConstant() {
			partIndex++
		}
		if partIndex == len(key.Parts) {
			// The preceding conditions include the primary key, so there are no ties.
			break
		}
		part := key.Parts[partIndex]
		needsReverse := (condition.Order == sql.Descending) != part.Descriptor.IsDescending
		if !isSortedPart(part) || condition.NullOrdering != sql.NullsFirst || hasDirection && needsReverse != isReverse {
			return false, false, false
		}
		if isInexact = isInexact || !part.HasExactOrder(); isInexact && !query.AcceptsInexactOrder {
			return false, false, false
		}
		isReverse, hasDirection = needsReverse, true
		partIndex++
	}
	return true, isReverse, isInexact
}

// restrictToLastValues applies query.LastValues to the first sorted part that is not restricted to one value.
func restrictToLastValues(ctx *sql.Context, query *Query, key *Key, restrictions []restriction) {
	for orderIndex, value := range query.LastValues {
		condition := query.Order[orderIndex]
		isDescending := condition.Order == sql.Descending
		partIndex := slices.IndexFunc(key.Parts, func(part *rowcodec.KeyPart) bool { return isSortedBy(ctx, query, part, condition) })
		if partIndex < 0 || value == nil && isDescending {
			return
		} else if restrictions[partIndex].isConstant() {
			continue
		}
		preceding := restrictValue(ctx, key.Parts[partIndex], scalar.Bound{AllowsLess: !isDescending, AllowsEqual: true, AllowsGreater: isDescending}, value)
		if !isDescending {
			preceding = mergeRestrictions(preceding, restrictToNull(key.Parts[partIndex]))
		}
		restrictions[partIndex] = intersectRestrictions(restrictions[partIndex], preceding)
		return
	}
}

func isSortedBy(ctx *sql.Context, query *Query, part *rowcodec.KeyPart, condition sql.SortCondition) bool {
	return part.Descriptor.PrefixLength == 0 && !part.HasOutdatedCase() && partAnalysis{ctx, part, query}.isPart(condition.Expr)
}

func (values restriction) isConstant() bool {
	return len(values.intervals) == 1 && values.intervals[0].isPoint
}
