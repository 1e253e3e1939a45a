package sqlexec

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func measureLiveBytes() int64 {
	// The second collection empties the buffer pools.
	runtime.GC()
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// measuringWriter samples the memory that a statement would hold if its client stopped reading.
type measuringWriter struct {
	collectingWriter
	rowCount                        int
	maxLiveBytes, maxUnchargedBytes int64
}

func (writer *measuringWriter) WriteRow(ctx *sql.Context, _ sql.Row) error {
	if writer.rowCount++; writer.rowCount%40 == 1 {
		liveBytes := measureLiveBytes()
		writer.maxLiveBytes = max(writer.maxLiveBytes, liveBytes)
		writer.maxUnchargedBytes = max(writer.maxUnchargedBytes, liveBytes-ctx.Session.(*Session).GetMemoryAccount().GetUsedBytes())
	}
	return nil
}

func TestReadAheadIsBoundedInBytes(t *testing.T) {
	const rowCount = 400
	harness := newHarness(t)
	ctx := harness.NewSession()
	session := ctx.Session.(*Session)
	require.Empty(t, harness.run(ctx, "CREATE DATABASE d", "USE d", "CREATE TABLE ids (id INT PRIMARY KEY)", "INSERT INTO ids VALUES "+makeList(rowCount, "(%d)"),
		"CREATE TABLE t (bucket INT, id INT, body LONGBLOB, PRIMARY KEY (bucket, id), KEY by_id (id))"))
	// The first rows are small, so their size predicts nothing.
	for part := range 8 {
		require.Empty(t, harness.run(ctx, fmt.Sprint("INSERT INTO t SELECT id DIV 8, id, REPEAT('x', IF(id < 100, 1, 128000)) FROM ids WHERE id % 8 = ", part)))
	}
	for _, text := range []string{
		"SELECT * FROM t FORCE INDEX (by_id) WHERE id >= 0 LIMIT 1000",
		"SELECT * FROM t FORCE INDEX (by_id) WHERE id >= 0",
		"SELECT t.* FROM ids STRAIGHT_JOIN t FORCE INDEX (PRIMARY) ON t.bucket = ids.id DIV 8 AND t.id = ids.id",
	} {
		statement, bindings, _, err := session.Parse(ctx, text)
		require.NoError(t, err)
		writer, liveBytes := &measuringWriter{}, measureLiveBytes()
		require.NoError(t, session.Execute(ctx, statement, bindings, writer))
		assert.Equal(t, rowCount, writer.rowCount, text)
		assert.Less(t, writer.maxUnchargedBytes-liveBytes, int64(12<<20), text)
		// A join may build a hash table.
		if !strings.Contains(text, "JOIN") {
			assert.Less(t, writer.maxLiveBytes-liveBytes, int64(12<<20), text)
		}
	}
	assert.Equal(t, "error 1062", harness.run(ctx, "BEGIN", "INSERT INTO t SELECT id DIV 8, IF(id < 200, -1 - id, id), '' FROM ids"))
	assert.Equal(t, "[[400]]", harness.run(ctx, "ROLLBACK", "INSERT IGNORE INTO t SELECT id DIV 8, id, '' FROM ids", "SELECT COUNT(*) FROM t WHERE body <> ''"))
}
