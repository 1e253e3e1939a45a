package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

// A heartbeat's commit index refers to the log that the replica has lost, and not to the
// uncommitted entries on its old disk.
func TestDeferredHeartbeatDoesNotCommitEntriesOfOldDisk(t *testing.T) {
	cluster, key, uncommittedKey := startWithRanges(t, 3), makeKey(0), makeKey(1)
	cluster.changeRange(key, cluster.makeTransfer(2))
	cluster.requireConsistency()
	descriptor := cluster.findRange(key)
	cluster.isolateStore(2)
	for range 12 {
		cluster.getProcess(2).manager.StartProposal(descriptor.MakeHeader(), makeIncrement(uncommittedKey), func(*pb.KVResponse, error) {})
	}
	cluster.getProcess(2).manager.ProcessEvents()
	time.Sleep(5 * testTickInterval)
	oldDisk := cluster.copyDisk(2)
	cluster.incrementCounter(key)
	cluster.changeRange(key, cluster.makeTransfer(1))
	cluster.network.blockedLinks.Clear()
	cluster.requireConsistency()
	cluster.waitUntilQuiescent()

	cluster.crashStore(2)
	cluster.getStore(2).disk = oldDisk
	cluster.network.blockedLinks.Store(link{2, 1}, true)
	cluster.startStore(2)
	for range 10 {
		cluster.inspectStore(1, func(manager *Manager) { manager.registry.FindReplica(descriptor.RangeId).AnnounceCommitIndex() })
		time.Sleep(testTickInterval)
	}
	cluster.crashStore(3)
	cluster.crashStore(1)
	cluster.network.blockedLinks.Clear()
	cluster.startStore(1)
	time.Sleep(30 * testTickInterval)
	cluster.startStore(3)
	cluster.requireCounter(uncommittedKey, 0)
	count, err := cluster.getProcess(2).readCounter(t.Context(), descriptor, uncommittedKey, ReadStale)
	require.NoError(t, err)
	require.Zero(t, count, "store 2 has applied entries that were never committed")
}
