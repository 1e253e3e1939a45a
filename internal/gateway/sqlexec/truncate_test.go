package sqlexec

import (
	"testing"

	"github.com/dolthub/go-mysql-server/enginetest/scriptgen/setup"
	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func TestTruncateDuringIndexJobIsLockWaitTimeout(t *testing.T) {
	harness := newHarness(t)
	harness.resetData(t, setup.MydbData)
	ctx := harness.NewContext()
	require.Empty(t, harness.run(ctx, "CREATE TABLE t (id INT PRIMARY KEY, v INT, KEY i (v))", "INSERT INTO t VALUES (1, 10)"))
	harness.setIndexState(t, pb.IndexState_INDEX_STATE_WRITE_ONLY)
	require.Equal(t, "error 1205", harness.run(ctx, "TRUNCATE TABLE t"))
	require.Equal(t, "[[1]]", harness.run(ctx, "SELECT COUNT(*) FROM t"))
	harness.setIndexState(t, pb.IndexState_INDEX_STATE_PUBLIC)
	require.Equal(t, "[[0]]", harness.run(ctx, "TRUNCATE TABLE t", "SELECT COUNT(*) FROM t"))
}
