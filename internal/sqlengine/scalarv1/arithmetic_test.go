package scalarv1

import (
	"fmt"
	"math/big"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestArithmeticIsExactOrOutOfRange(t *testing.T) {
	ctx := sql.NewEmptyContext()
	literals := rapid.OneOf(
		rapid.Map(rapid.Int64(), func(value int64) *expression.Literal { return expression.NewLiteral(value, types.Int64) }),
		rapid.Map(rapid.Uint64(), func(value uint64) *expression.Literal { return expression.NewLiteral(value, types.Uint64) }),
		rapid.Map(rapid.Uint32(), func(value uint32) *expression.Literal { return expression.NewLiteral(value, types.Uint32) }),
	)
	convertToBig := func(value any) *big.Int {
		converted, _ := new(big.Int).SetString(fmt.Sprint(value), 10)
		return converted
	}
	for operator, compute := range map[string]func(result, left, right *big.Int) *big.Int{"+": (*big.Int).Add, "-": (*big.Int).Sub, "*": (*big.Int).Mul} {
		t.Run(operator, rapid.MakeCheck(func(t *rapid.T) {
			left, right := literals.Draw(t, "left"), literals.Draw(t, "right")
			checked, _, err := checkOverflow(ctx, expression.NewArithmetic(left, right, operator))
			require.NoError(t, err)
			expected := compute(new(big.Int), convertToBig(left.Value()), convertToBig(right.Value()))
			actual, err := checked.Eval(ctx, nil)
			if checked.Type(ctx) == types.Int64 && expected.IsInt64() || checked.Type(ctx) == types.Uint64 && expected.IsUint64() {
				require.NoError(t, err)
				require.Equal(t, expected.String(), fmt.Sprint(actual))
			} else {
				require.True(t, sql.ErrValueOutOfRange.Is(err), "result=%v", actual)
			}
		}))
	}
}
