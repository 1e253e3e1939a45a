package scalar

import (
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/require"

	"rangefill/internal/sqlengine/sqlmemory"
)

func TestEvaluationStopsOnceTheHeapIsExceeded(t *testing.T) {
	for valueCount, expected := range map[int]error{2: nil, 100: sqlmemory.ErrExhausted} {
		checkCount := 0
		account := &sqlmemory.Account{Budget: &sqlmemory.Budget{IsHeapExceeded: func() bool { checkCount++; return true }}}
		ctx := newTestContext(true)
		ctx = ctx.WithContext(sqlmemory.WithAccount(ctx.Context, account))
		syntax := parseExpression(t, "GREATEST("+strings.Repeat("REPEAT('a', 200000), ", valueCount)+"'b')")
		bound, err := Bind(ctx, syntax, func(ast.Expr) (sql.Expression, error) { return nil, nil })
		require.NoError(t, err)
		_, err = bound.Eval(ctx, nil)
		require.ErrorIs(t, err, expected)
		require.Less(t, checkCount, 2, "the evaluation continued after the error")
	}
}
