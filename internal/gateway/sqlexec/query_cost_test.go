package sqlexec

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func makeList(count int, format string) string {
	elements := make([]string, count)
	for index := range elements {
		elements[index] = fmt.Sprintf(format, index)
	}
	return strings.Join(elements, ", ")
}

func TestQueryCostIsBounded(t *testing.T) {
	harness := newHarness(t)
	ctx := harness.NewSession()
	require.Empty(t, harness.run(ctx, "CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT PRIMARY KEY, label VARCHAR(9))",
		"INSERT INTO t VALUES "+makeList(30, "(%d, '%[1]dx')")))

	// Each conversion of label to a number adds a warning.
	t.Run("evaluations", func(t *testing.T) {
		for condition, expectedCount := range map[string]int{
			"label + 0 >= ALL (SELECT id FROM t)":                    1,
			"label + 0 < ANY (SELECT id FROM t)":                     29,
			"label + 0 < ANY (SELECT NULLIF(id, 29) FROM t) IS NULL": 2,
			"label * 0 = ALL (SELECT id * 0 FROM t)":                 30,
			"(label + 0, 1) IN (" + makeList(25, "(%d, 1)") + ")":    25,
		} {
			ctx.ClearWarnings()
			assert.Equal(t, fmt.Sprintf("[[%d]]", expectedCount), harness.run(ctx, "SELECT COUNT(*) FROM t WHERE "+condition), condition)
			assert.Positive(t, ctx.WarningCount(), condition)
			assert.LessOrEqual(t, int(ctx.WarningCount()), 4*30, condition)
		}
	})

	t.Run("long row list equals its disjunction", func(t *testing.T) {
		const left = "(NULLIF(id % 5, 0), NULLIF(id DIV 5, 0))"
		random, values := rand.New(rand.NewPCG(1, 0)), strings.Fields("NULL 1 2 3 4 5 6 7")
		for range 50 {
			rows := make([]string, 9)
			for index := range rows {
				rows[index] = "(" + values[random.IntN(len(values))] + ", " + values[random.IntN(len(values))] + ")"
			}
			expected := harness.run(ctx, "SELECT "+left+" = "+strings.Join(rows, " OR "+left+" = ")+" FROM t")
			require.NotContains(t, expected, "error")
			assert.Equal(t, expected, harness.run(ctx, "SELECT "+left+" IN ("+strings.Join(rows, ", ")+") FROM t"), rows)
		}
	})

	t.Run("condition that is always NULL", func(t *testing.T) {
		assert.Equal(t, "[[0]]", harness.run(ctx, "SELECT COUNT(*) FROM t a, t b, t c WHERE a.id < NULL XOR b.label + 0 < c.id"))
		assert.Zero(t, ctx.WarningCount())
	})

	t.Run("lookups without a span give way to a hash table", func(t *testing.T) {
		_, iterator, _, err := harness.Query(ctx, "EXPLAIN ANALYZE SELECT STRAIGHT_JOIN COUNT(*) FROM t a, t b, t c, t d "+
			"WHERE d.id = 100 + a.id + b.id + c.id AND d.id IN ("+makeList(20, "%d")+")")
		require.NoError(t, err)
		lines, err := sql.RowIterToRows(ctx, iterator)
		require.NoError(t, err)
		assert.Contains(t, fmt.Sprint(lines), "HashLookup (d.id)")
	})

	t.Run("EXISTS in SHOW", func(t *testing.T) {
		assert.Equal(t, "error 1235", harness.run(ctx, "SHOW VARIABLES WHERE EXISTS (SELECT 1 FROM information_schema.engines)"))
	})

	t.Run("JSON text", func(t *testing.T) {
		harness.executor.Memory.LimitBytes = 16 << 20
		defer func() { harness.executor.Memory.LimitBytes = 0 }()
		assert.Equal(t, "error 1038", harness.run(ctx, "SELECT JSON_LENGTH(CONCAT('[', REPEAT('1,', 1000000), '1]'))"))
		assert.Equal(t, "error 1038", harness.run(ctx, "SELECT JSON_VALID(CONCAT('[', REPEAT('1,', 1000000), '1]'))"))
		assert.Equal(t, "[[1]]", harness.run(ctx, "SELECT JSON_LENGTH(JSON_QUOTE(REPEAT('\",', 1000000)))"))
	})

	t.Run("table listings", func(t *testing.T) {
		countReads := func() int64 {
			var readCount atomic.Int64
			counted := ctx.WithContext(context.WithValue(t.Context(), readCounterKey{}, &readCount))
			assert.Equal(t, "[[t]]", harness.run(counted, "SELECT table_name FROM information_schema.tables WHERE table_schema = 'd'"))
			return readCount.Load()
		}
		firstCount := countReads()
		for index := range 10 {
			require.Empty(t, harness.run(ctx, fmt.Sprint("CREATE DATABASE tenant", index)))
		}
		assert.Less(t, countReads(), firstCount+10)
	})
}
