package scalar

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/sqlengine/sqlerror"
)

const (
	seededRandomName    = "seeded rand"
	seededRandomModulus = 1<<30 - 1
)

// seededGenerator yields MySQL's sequence for a seed.
type seededGenerator struct{ state, increment uint64 }

func newSeededGenerator(seed uint32) *seededGenerator {
	return &seededGenerator{uint64(seed*0x10001+55555555) % seededRandomModulus, uint64(seed*0x10000001) % seededRandomModulus}
}

func (generator *seededGenerator) generateNumber() float64 {
	generator.state = (generator.state*3 + generator.increment) % seededRandomModulus
	generator.increment = (generator.state + generator.increment + 33) % seededRandomModulus
	return float64(generator.state) / seededRandomModulus
}

// bindSeededRandom binds RAND(seed). A constant starts one sequence for the expression, which no cached plan holds. Any other seed starts one for each row.
func (binder binder) bindSeededRandom(seed sql.Expression) (sql.Expression, error) {
	described := describeOperand(binder.ctx, seed)
	_, isDeferred := described.valueType.(sql.DeferredType)
	isConstant := described.isConstant || isDeferred
	readsRow := transform.InspectExpr(binder.ctx, seed, func(_ *sql.Context, node sql.Expression) bool {
		_, isField := node.(*expression.GetField)
		return isField
	})
	if described.isInTable || isRow(seed) || !isConstant && !readsRow {
		return nil, sqlerror.NewNotSupported("RAND with a seed in a table definition, or with one that is neither a constant nor computed from a column")
	}
	var generator *seededGenerator
	function := &definition{parameters: "i", isVolatile: true, isLazy: true, compute: func(in *invocation) any {
		if generator == nil || !isConstant {
			number, _ := readInteger(in.evaluateArgument(0))
			generator = newSeededGenerator(uint32(number.getBits()))
		}
		return generator.generateNumber()
	}}
	return newInternalCall(binder.ctx, seededRandomName, function.setSyntax("rand(%s)"), types.Float64, seed), nil
}

// HasSeededRandom reports whether root calls RAND(seed).
func HasSeededRandom(ctx *sql.Context, root sql.Expression) bool {
	return transform.InspectExpr(ctx, root, func(_ *sql.Context, node sql.Expression) bool {
		return operand{source: node}.isCallOf(seededRandomName)
	})
}
