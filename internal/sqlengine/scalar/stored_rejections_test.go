package scalar

import (
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/sqlengine/sqlparse"
)

func TestStoredExpressionsOutliveRejections(t *testing.T) {
	columns := sql.Schema{{Name: "code", Type: makeStringType(defaultCollation)}, {Name: "n", Type: types.Int32}, {Name: "j", Type: types.JSON}}
	row, session := sql.Row{"7", int32(-1), types.JSONDocument{Val: "a"}}, newTestContext(true)
	for text, isRejectedIfNew := range map[string]bool{
		"(code, n) IN ((7, 1), (8, 2))": true, "(j, n) IN (('a', 1), ('b', 2))": true, "CAST(IF(n, 0.5, 1e0) AS SIGNED)": true,
		"(n, n) IN ((1.5, 1), (2.5, 2))": false, "n + 0 IN (18446744073709551615, 2.5)": false,
	} {
		for _, ctx := range []*sql.Context{requireResult(NewDefaultContext()), WithDefaultSettings(session)} {
			bound, err := BindText(ctx, text, columns)
			if err == nil {
				_, err = bound.Eval(ctx, row)
			}
			assert.NoError(t, err, text)
		}
		_, _, err := formatDefinition(session, sqlparse.Printer{}, parseExpression(t, text), columns)
		require.Equal(t, isRejectedIfNew, err != nil, "%s: %v", text, err)
	}
}
