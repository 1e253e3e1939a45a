package sqlplan

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
)

// equalityKey is the hash key of one side of a conjunction of equalities. Sides that are equal have
// equal keys. The converse is false, so the equalities must still be evaluated.
type equalityKey struct {
	expression.Tuple
	// comparisonTypes has the type in which each element is compared, or nil to omit it from the key.
	comparisonTypes []sql.Type
}

func newEqualityKeys(ctx *sql.Context, left, right expression.Tuple) (leftKey, rightKey *equalityKey) {
	comparisonTypes := make([]sql.Type, len(left))
	for index := range left {
		comparisonTypes[index] = findComparisonType(ctx, left[index], right[index])
	}
	return &equalityKey{left, comparisonTypes}, &equalityKey{right, comparisonTypes}
}

// replaceHashKeys gives a hash join equalityKeys. The engine would convert a key of several columns
// to the types of the left side, and hash it without their collations.
func replaceHashKeys(ctx *sql.Context, lookup *plan.HashLookup) sql.Node {
	left, right := splitRow(lookup.LeftProbeKey), splitRow(lookup.RightEntryKey)
	if len(left) != len(right) {
		// One side has a subquery that returns a row. All rows then have the same key.
		left, right = nil, nil
	}
	leftKey, rightKey := newEqualityKeys(ctx, left, right)
	return plan.NewHashLookup(ctx, lookup.Child, rightKey, leftKey, lookup.JoinType)
}

// splitRow returns the scalar elements of operand, which may be a scalar or nested rows.
func splitRow(operand sql.Expression) (elements expression.Tuple) {
	row, isRow := operand.(expression.Tuple)
	if !isRow {
		return expression.Tuple{operand}
	}
	for _, element := range row {
		elements = append(elements, splitRow(element)...)
	}
	return elements
}

// findComparisonType returns nil if it knows no type in which equal operands are identical.
func findComparisonType(ctx *sql.Context, left, right sql.Expression) sql.Type {
	leftType, rightType := left.Type(ctx), right.Type(ctx)
	areBoth := func(predicates ...func(sql.Type) bool) bool {
		return slices.ContainsFunc(predicates, func(matches func(sql.Type) bool) bool { return matches(leftType) }) &&
			slices.ContainsFunc(predicates, func(matches func(sql.Type) bool) bool { return matches(rightType) })
	}
	switch {
	case areBoth(types.IsTextOnly):
		collation, _ := findComparisonCollation(ctx, []sql.Expression{left, right})
		return types.MustCreateString(sqltypes.VarChar, 1, collation)
	case areBoth(types.IsInteger, types.IsDecimal, types.IsFloat, types.IsTextOnly):
		return types.Float64
	case areBoth(types.IsTime):
		return types.DatetimeMaxPrecision
	case areBoth(isByteString):
		return types.LongBlob
	case leftType.Equals(rightType) && areBoth(types.IsEnum, types.IsSet, types.IsTimespan, types.IsYear, types.IsBit):
		return leftType
	}
	return nil
}

func isByteString(valueType sql.Type) bool { return sqltypes.IsBinary(valueType.Type()) }

func (key *equalityKey) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	return key.encodeRow(ctx, row)
}

func (key *equalityKey) encodeRow(ctx *sql.Context, row sql.Row) ([]byte, error) {
	encoded := []byte{}
	for index, element := range key.Tuple {
		value, err := element.Eval(ctx, row)
		if err == nil && value != nil && key.comparisonTypes[index] != nil {
			encoded, err = appendKeyPart(ctx, encoded, value, key.comparisonTypes[index])
		}
		if err != nil {
			return nil, err
		}
		encoded = append(encoded, 0)
	}
	return encoded, nil
}

func appendKeyPart(ctx *sql.Context, encoded []byte, value any, comparisonType sql.Type) ([]byte, error) {
	if _, isString := comparisonType.(sql.StringType); isString {
		digest, err := digestValue(value, comparisonType)
		return fmt.Append(encoded, digest), err
	}
	// The equality itself reports a value that cannot be converted.
	switch converted, _, _ := types.ConvertOrTruncate(ctx, value, comparisonType); converted := converted.(type) {
	case float64:
		// The absolute value makes -0 and 0 identical.
		return strconv.AppendUint(encoded, math.Float64bits(math.Abs(converted)), 16), nil
	case time.Time:
		return strconv.AppendInt(encoded, converted.UnixMicro(), 16), nil
	default:
		return fmt.Append(encoded, converted), nil
	}
}

func (*equalityKey) Type(*sql.Context) sql.Type { return types.LongBlob }

func (key *equalityKey) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &equalityKey{children, key.comparisonTypes}, nil
}
