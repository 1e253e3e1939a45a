package scalar

import (
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/stretchr/testify/assert"
)

// Each comparison of an integer with a DECIMAL allocates, so the allocations count the comparisons.
func TestMixedListUsesBinarySearch(t *testing.T) {
	ctx := newTestContext(false)
	sql.WithPid(1)(ctx)
	text := "id IN (" + strings.Repeat("1.5, ", 1000) + "2.5)"
	bound := requireResult(BindText(ctx, text, sql.Schema{{Name: "id", Type: types.Uint64}}))
	for _, id := range []uint64{7, 1 << 63} {
		assert.Less(t, testing.AllocsPerRun(3, func() { assert.Equal(t, false, requireResult(bound.Eval(ctx, sql.Row{id}))) }), 100.0, "id=%d", id)
	}
}
