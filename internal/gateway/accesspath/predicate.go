package accesspath

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"rangefill/internal/keys"
	"rangefill/internal/rowcodec"
	"rangefill/internal/sqlengine/scalar"
)

// partAnalysis derives restrictions on one key part from predicates.
type partAnalysis struct {
	ctx       *sql.Context
	part      *rowcodec.KeyPart
	columnIDs sql.ColSet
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
	case *expression.Equals:
		// The sides of a join's equality already have one type.
		if equality, err := scalar.NewCall(analysis.ctx, "=", predicate.Left(), predicate.Right()); err == nil {
			return analysis.restrictOne(equality)
		}
	case *expression.IsNull:
		if analysis.isPart(predicate.Child) {
			return restrictToNull(analysis.part)
		}
	}
	bounds := scalar.ListBounds(predicate, analysis.isPart)
	if len(bounds) == 0 {
		return restriction{}
	}
	if len(bounds) == 1 {
		return analysis.restrictBound(bounds[0])
	}
	alternatives := make([]restriction, len(bounds))
	for index, bound := range bounds {
		alternatives[index] = analysis.restrictBound(bound)
	}
	return mergeRestrictions(alternatives...)
}

// isPart reports whether candidate computes the key part from this table's row.
func (analysis partAnalysis) isPart(candidate sql.Expression) bool {
	if normalized, ok := candidate.(*Normalized); ok && normalized.collation == scalar.GetTextCollation(analysis.part.Column.Type) {
		candidate = normalized.Child
	}
	return analysis.part.IsComputedBy(analysis.ctx, candidate) && (analysis.columnIDs.Empty() ||
		!transform.InspectExpr(analysis.ctx, candidate, func(_ *sql.Context, node sql.Expression) bool {
			field, ok := node.(*expression.GetField)
			return ok && !analysis.columnIDs.Contains(field.Id())
		}))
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
	unterminated := analysis.part.GetSharedPrefix(field)
	return restrictTo(interval{start: unterminated, end: keys.MakePrefixEnd(unterminated)})
}

// statementConstants are the functions that the engine marks as non-deterministic although they
// have one value per statement.
var statementConstants = map[string]bool{
	"now": true, "current_timestamp": true, "curdate": true, "current_date": true, "utc_timestamp": true, "last_insert_id": true,
}

// evaluateConstant returns the value of an expression that is the same for all rows and that does
// not override the collation of the key part.
func (analysis partAnalysis) evaluateConstant(candidate sql.Expression) (any, bool) {
	if constant, ok := candidate.(interface{ Value() any }); ok {
		return constant.Value(), true
	}
	isVariable := transform.InspectExpr(analysis.ctx, candidate, func(_ *sql.Context, node sql.Expression) bool {
		switch node.(type) {
		case *expression.GetField, *expression.CollatedExpression, *plan.Subquery, sql.Aggregation:
			return true
		}
		if function, ok := node.(sql.FunctionExpression); ok && statementConstants[function.FunctionName()] {
			return false
		}
		volatile, ok := node.(sql.NonDeterministicExpression)
		return ok && volatile.IsNonDeterministic()
	})
	if isVariable || scalar.IsVolatile(analysis.ctx, candidate) {
		return nil, false
	}
	value, err := candidate.Eval(analysis.ctx, nil)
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

// restrictValue restricts a part by comparing it with a value.
func restrictValue(ctx *sql.Context, part *rowcodec.KeyPart, comparison scalar.Bound, value any) restriction {
	if value == nil {
		if comparison.IsNullSafe {
			return restrictToNull(part)
		}
		return restrictTo()
	}
	isRange := comparison.AllowsLess || comparison.AllowsGreater
	if text, isText := value.(string); isText && isRange {
		value = scalar.WidenBound(scalar.GetTextCollation(part.Column.Type), text, comparison.AllowsLess)
		comparison.AllowsEqual = comparison.AllowsEqual || value != text
	}
	field, isExact, ok := convertBound(ctx, part, value)
	if !ok || isRange && isEnumerated(part.Column) {
		return restriction{}
	}
	first, last := part.GetBounds(field)
	if !isRange {
		return restrictTo(interval{start: first, end: keys.MakePrefixEnd(last), isPoint: string(first) == string(last)})
	}
	isInclusive := comparison.AllowsEqual || !isExact || part.Descriptor.PrefixLength != 0
	result := restrictBelow(last, isInclusive)
	if comparison.AllowsGreater != part.Descriptor.IsDescending {
		result = restrictAbove(first, isInclusive)
	}
	switch {
	case !part.Column.Descriptor.IsNullable:
		return result
	case part.Descriptor.IsDescending:
		return intersectRestrictions(result, restrictBelow(part.Append(nil, nil), false))
	default:
		return intersectRestrictions(result, restrictAbove(part.Append(nil, nil), false))
	}
}

// NewLookup returns the path to the rows whose leading key parts equal values. A nil value matches
// NULL. The engine does not check the rows of a join lookup again, so the spans are exact; no part
// may have a prefix length.
func NewLookup(ctx *sql.Context, key *Key, values []any) *Path {
	restrictions := make([]restriction, len(values))
	for partIndex, value := range values {
		part := key.Parts[partIndex]
		if value == nil {
			restrictions[partIndex] = restrictToNull(part)
			continue
		}
		field, isExact, ok := convertBound(ctx, part, value)
		if !ok {
			// MySQL compares the numeric prefix of a string such as '12abc'.
			converted, inRange, _ := part.Column.Type.Convert(ctx, value)
			var err error
			field, err = part.Column.AppendConvertedField(ctx, nil, converted)
			isExact = err == nil && inRange == sql.InRange
		}
		if restrictions[partIndex] = restrictTo(); isExact {
			restrictions[partIndex] = restrictTo(makePoint(part.Append(nil, field)))
		}
	}
	return makePath(key, restrictions)
}
