package scalar

import (
	"strings"
	"testing"
	"unsafe"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/assert"
)

func TestSubstringDoesNotShareItsArgument(t *testing.T) {
	ctx, body := newTestContext(false), strings.Repeat("x,", 1000)
	for _, text := range []string{"LEFT(body, 20)", "SUBSTRING_INDEX(body, ',', 2)", "CAST(body AS CHAR(20))"} {
		bound := requireResult(BindText(ctx, text, sql.Schema{{Name: "body", Type: makeStringType(defaultCollation)}}))
		assert.NotSame(t, unsafe.StringData(body), unsafe.StringData(requireResult(bound.Eval(ctx, sql.Row{body})).(string)), text)
	}
}
