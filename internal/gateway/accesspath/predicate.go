package accesspath

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/encoding/keycodec"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/sqlengine/scalar"
)

// partAnalysis derives restrictions on one key part from predicates.
type partAnalysis struct {
	ctx   *sql.Context
	part  *rowcodec.KeyPart
	query *Query
}

// Subquery is an expression without children that reads the columns of enclosing queries.
type Subquery interface {
	GetColumnIDs() sql.ColSet
}

// Disjunction is a predicate that is true only where one of its alternatives is.
type Disjunction interface {
	// VisitAlternatives calls visit until it returns false. An alternative holds for row as it is during the
	// call. The result is false unless all were visited and none depends on the row of the table with columnIDs.
	VisitAlternatives(ctx *sql.Context, row sql.Row, columnIDs sql.ColSet, visit func(sql.Expression) bool) bool
}

func (analysis partAnalysis) restrictAll(conjuncts ...sql.Expression) restriction {
	var result restriction
	for _, conjunct := range conjuncts {
		result = intersectRestrictions(result, analysis.restrictOne(conjunct))
	}
	return result
}

func (analysis partAnalysis) restrictOne(predicate sql.Expression) restriction {
	switch predicate := predicate.(type) {
	case *expression.And:
		return analysis.restrictAll(predicate.LeftChild, predicate.RightChild)
	case *expression.Or:
		var alternatives []restriction
		for _, disjunct := range expression.SplitDisjunction(predicate) {
			alternatives = append(alternatives, analysis.restrictOne(disjunct))
		}
		return mergeRestrictions(alternatives...)
	case *scalar.RowList:
		return analysis.restrictOne(predicate.Expression)
	case RangeHint:
		if analysis.part.IsWholeColumn() && analysis.part.HasExactOrder() {
			return analysis.restrictOne(predicate.Expression)
		}
	case Disjunction:
		var alternatives []restriction
		if analysis.query.Row == nil || !predicate.VisitAlternatives(analysis.ctx, analysis.query.Row, analysis.query.ColumnIDs, func(alternative sql.Expression) bool {
			alternatives = append(alternatives, analysis.restrictOne(alternative))
			return alternatives[len(alternatives)-1].isRestricted
		}) {
			return restriction{}
		}
		return mergeRestrictions(alternatives...)
	case *expression.IsNull:
		if analysis.isPart(predicate.Child) {
			return restrictToNull(analysis.part)
		}
	case *expression.Not:
		if test, isNullTest := predicate.Child.(*expression.IsNull); isNullTest && analysis.isPart(test.Child) {
			return restrictToNonNull(analysis.part)
		}
	}
	bounds, restrictBound := scalar.ListBounds(predicate, analysis.isPart), analysis.restrictBound
	if len(bounds) == 0 {
		bounds, restrictBound = scalar.ListBounds(predicate, analysis.isShortenedByPart), analysis.restrictShortenedBound
	} else if bounds[0].IsPattern && analysis.part.IsSubstituteOf(analysis.ctx, predicate.Children()[0]) {
		// A pattern sees the trailing spaces that a generated column may drop.
		return restriction{}
	}
	if len(bounds) == 0 {
		return restriction{}
	}
	if len(bounds) == 1 {
		return restrictBound(bounds[0])
	}
	alternatives := make([]restriction, len(bounds))
	for index, bound := range bounds {
		alternatives[index] = restrictBound(bound)
	}
	return mergeRestrictions(alternatives...)
}

// isPart reports whether candidate computes the key part from this table's row.
func (analysis partAnalysis) isPart(candidate sql.Expression) bool {
	return analysis.part.IsComputedBy(analysis.ctx, candidate) && analysis.readsOnlyTable(candidate)
}

// isShortenedByPart reports whether the key part holds the text of candidate for this table's row, or a prefix of it.
func (analysis partAnalysis) isShortenedByPart(candidate sql.Expression) bool {
	return analysis.part.IsSubstituteOf(analysis.ctx, candidate) && analysis.readsOnlyTable(candidate)
}

func (analysis partAnalysis) readsOnlyTable(candidate sql.Expression) bool {
	return !transform.InspectExpr(analysis.ctx, candidate, func(_ *sql.Context, node sql.Expression) bool {
		field, ok := node.(*expression.GetField)
		return ok && !analysis.query.ColumnIDs.Contains(field.Id())
	})
}

func (analysis partAnalysis) restrictBound(bound scalar.Bound) restriction {
	switch value, isConstant := analysis.evaluateConstant(bound.Value); {
	case !isConstant:
		return restriction{}
	case bound.IsPattern:
		return analysis.restrictPattern(value)
	default:
		return restrictValue(analysis.ctx, analysis.part, bound, value)
	}
}

func (analysis partAnalysis) restrictShortenedBound(bound scalar.Bound) restriction {
	value, isConstant := analysis.evaluateConstant(bound.Value)
	if text, isText := value.(string); isText {
		value, isConstant = analysis.part.ShortenBound(text)
	} else if value != nil {
		return restriction{}
	}
	if bound.AllowsEqual = true; !isConstant || bound.IsPattern {
		return restriction{}
	}
	return restrictValue(analysis.ctx, analysis.part, bound, value)
}

// restrictPattern handles the constant prefix of a LIKE pattern.
func (analysis partAnalysis) restrictPattern(value any) restriction {
	pattern, _ := value.(string)
	if end := strings.IndexAny(pattern, `%_\`); end >= 0 {
		pattern = pattern[:end]
	}
	field, _, ok := convertBound(analysis.ctx, analysis.part, pattern)
	if !ok || pattern == "" {
		return restriction{}
	}
	start, end := analysis.part.GetPrefixBounds(field)
	return restrictTo(interval{start: start, end: end})
}

// evaluateConstant returns the value of an expression that is the same for all rows of the table.
func (analysis partAnalysis) evaluateConstant(candidate sql.Expression) (any, bool) {
	if constant, ok := candidate.(interface{ Value() any }); ok {
		return constant.Value(), true
	}
	query := analysis.query
	isVariable := transform.InspectExpr(analysis.ctx, candidate, func(_ *sql.Context, node sql.Expression) bool {
		switch node := node.(type) {
		case *expression.GetField:
			return query.Row == nil || query.ColumnIDs.Contains(node.Id())
		case Subquery:
			return query.Row == nil || query.ColumnIDs.Intersects(node.GetColumnIDs())
		}
		return false
	})
	if isVariable {
		return nil, false
	}
	value, err := candidate.Eval(analysis.ctx, query.Row)
	return value, err == nil
}

func restrictToNull(part *rowcodec.KeyPart) restriction {
	if !part.Column.Descriptor.IsNullable {
		return restrictTo()
	}
	point := makePoint(part.Append(nil, nil))
	point.isNull = true
	return restrictTo(point)
}

func restrictToNonNull(part *rowcodec.KeyPart) restriction {
	switch {
	case !part.Column.Descriptor.IsNullable:
		return restriction{}
	case part.Descriptor.IsDescending:
		return restrictBelow(part.Append(nil, nil), false)
	default:
		return restrictAbove(part.Append(nil, nil), false)
	}
}

// restrictToEnumText allows every value of an ENUM that equals text.
func restrictToEnumText(part *rowcodec.KeyPart, text string) restriction {
	var points []interval
	for _, ordinal := range scalar.ListEqualOrdinals(part.Column.Type, text) {
		points = append(points, makePoint(part.Append(nil, rowcodec.AppendUnsigned(nil, ordinal))))
	}
	return mergeRestrictions(restrictTo(points...))
}

// restrictValue restricts a part by comparing it with a value.
func restrictValue(ctx *sql.Context, part *rowcodec.KeyPart, comparison scalar.Bound, value any) restriction {
	if value == nil {
		if comparison.IsNullSafe {
			return restrictToNull(part)
		}
		return restrictTo()
	}
	isRange := comparison.AllowsLess || comparison.AllowsGreater
	if !isRange && types.IsEnum(part.Column.Type) {
		switch text := value.(type) {
		case string:
			return restrictToEnumText(part, text)
		case []byte:
			return restrictToEnumText(part, string(text))
		}
	}
	field, isExact, ok := convertBound(ctx, part, value)
	if !ok || isRange && (isEnumerated(part.Column) || part.HasOutdatedCase()) {
		return restriction{}
	}
	if !isRange {
		return restrictToField(part, field)
	} else if !part.HasExactOrder() {
		return searchIntervals(part, comparison, field)
	}
	first, last := part.GetBounds(field)
	isInclusive := comparison.AllowsEqual || !isExact || part.Descriptor.PrefixLength != 0
	result := restrictBelow(last, isInclusive)
	if comparison.AllowsGreater != part.Descriptor.IsDescending {
		result = restrictAbove(first, isInclusive)
	}
	return intersectRestrictions(result, restrictToNonNull(part))
}

// restrictToField restricts a part to the values that equal field.
func restrictToField(part *rowcodec.KeyPart, field []byte) restriction {
	if !part.HasExactOrder() {
		return searchIntervals(part, scalar.Bound{AllowsEqual: true}, field)
	}
	first, last := part.GetBounds(field)
	return restrictTo(interval{start: first, end: keys.MakePrefixEnd(last), isPoint: string(first) == string(last)})
}

func searchIntervals(part *rowcodec.KeyPart, comparison scalar.Bound, field []byte) restriction {
	bound := keycodec.Bound{AllowsLess: comparison.AllowsLess, AllowsEqual: comparison.AllowsEqual, AllowsGreater: comparison.AllowsGreater}
	return restrictToIntervals(part.SearchIntervals(field, bound), !comparison.AllowsLess && !comparison.AllowsGreater)
}

func restrictToIntervals(searched []keycodec.Interval, isRare bool) restriction {
	var intervals []interval
	for _, found := range searched {
		intervals = append(intervals, interval{start: found.Start, end: found.End, isPoint: found.IsPoint, isRare: isRare})
	}
	return mergeRestrictions(restrictTo(intervals...))
}

// NewRowLookup returns the path to the rows that equal fields, which is indexed by column, in the declared parts of key.
func NewRowLookup(key *Key, fields [][]byte) *Path {
	restrictions := make([]restriction, len(key.Descriptor.Parts))
	for index, part := range key.GetDeclaredParts() {
		switch field, err := part.GetField(fields); {
		case field == nil || err != nil:
		case part.HasExactOrder():
			restrictions[index] = restrictToField(part, field)
		default:
			restrictions[index] = restrictToIntervals(part.SearchDuplicates(field), true)
		}
	}
	return makePath(key, restrictions).distributeSpans()
}

// NewLookup returns the path to the rows whose first key part equals value.
func NewLookup(ctx *sql.Context, key *Key, value any) *Path {
	return makePath(key, []restriction{restrictValue(ctx, key.Parts[0], scalar.Bound{AllowsEqual: true}, value)}).distributeSpans()
}
