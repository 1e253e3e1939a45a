package chaos

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/platform/objectstore"
)

// The backup's scan forces a commit that precedes its snapshot.
func TestBackupAndPastSnapshotOutlastForcedCommit(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster, restorePower := startClusterWithUndecidedCommit(t, true)
	cluster.runCommand("backup", "retain", "--table", "shop.pairs", "--for", "1h")
	url, asOf := objectstore.MakeFileURL(t.TempDir()), " AS OF '"+time.Now().UTC().Format("2006-01-02 15:04:05.000")+"+00:00'"
	cluster.runCommand("backup", "create", "--to", url)
	restorePower()
	cluster.runCommand("backup", "restore", "--from", url, "--table", "shop.pairs", "--as", "shop.restored")
	cluster.runCommand("backup", "restore", "--from", url, "--table", "shop.orders", "--as", "shop.restored_orders")
	require.Equal(t, cluster.options.rowCount, cluster.checkReplicas("shop.restored_orders").RowCount)
	for _, table := range []string{"shop.restored", "shop.pairs" + asOf} {
		for _, key := range []string{"PRIMARY", "idx_amount"} {
			amounts, err := cluster.openSession(0, false).QueryLines(cluster.makeStepContext(), "SELECT amount FROM "+table+" FORCE INDEX ("+key+") WHERE amount > 0")
			require.NoError(t, err, "table=%s key=%s", table, key)
			require.Equal(t, []string{"110"}, amounts, "table=%s key=%s", table, key)
		}
	}
}
