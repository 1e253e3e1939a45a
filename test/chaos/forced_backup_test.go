package chaos

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/platform/objectstore"
)

// The backup's scan forces the commit, and the row's range then rejects the snapshot. No backup may lack the commit.
func TestKnownBugForcedCommitFailsBackup(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster, restorePower := startClusterWithUndecidedCommit(t)
	url := objectstore.MakeFileURL(t.TempDir())
	firstError := cluster.startCommand("backup", "create", "--to", url)()
	cluster.runCommand("backup", "create", "--to", url)
	restorePower()
	cluster.runCommand("backup", "restore", "--from", url, "--table", "shop.pairs", "--as", "shop.restored")
	amounts, err := cluster.openSession(0, false).QueryLines(cluster.makeStepContext(), "SELECT amount FROM shop.restored FORCE INDEX (idx_amount) WHERE amount > 0")
	require.NoError(t, err)
	require.Equal(t, []string{"110"}, amounts)
	require.ErrorContains(t, firstError, "min_read_timestamp", "the bug no longer shows")
	t.Skip("expected failure: the first backup fails")
}
