package replica

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/timestampcache"
)

func (cluster *testCluster) isFullyApplied(storeID uint64, header *pb.RangeHeader) bool {
	startSequences, err := cluster.getProcess(storeID).manager.ProbeFullyApplied(cluster.t.Context(), []*pb.RangeHeader{header}, timestampcache.Scope{})
	require.NoError(cluster.t, err)
	return startSequences[0] != nil
}

func TestReplicaIsFullyAppliedOnlyAtItsEpochWithItsLogApplied(t *testing.T) {
	cluster, key := startWithRanges(t, 3), makeKey(0)
	cluster.incrementCounter(key)
	header := cluster.findRange(key).MakeHeader()
	cluster.changeRange(key, cluster.makeTransfer(1))
	cluster.waitUntil("store 3 is fully applied", func() error {
		if !cluster.isFullyApplied(3, header) {
			return errors.New("not fully applied")
		}
		return nil
	})
	require.False(t, cluster.isFullyApplied(3, &pb.RangeHeader{RangeId: header.RangeId, Epoch: header.Epoch + 1}))

	// Store 3 acknowledges an entry, but cannot apply it.
	cluster.waitUntilQuiescent()
	cluster.isolateStore(2)
	cluster.inspectStore(3, func(manager *Manager) {
		manager.registry.FindReplica(header.RangeId).AcquireStateMachine(func(*pb.Error) {})
	})
	cluster.incrementCounter(key)
	require.False(t, cluster.isFullyApplied(3, header))
	cluster.inspectStore(3, func(manager *Manager) { manager.registry.FindReplica(header.RangeId).ReleaseStateMachine() })
}

func TestReplicaWithOldDiskIsNotFullyApplied(t *testing.T) {
	cluster, key := startWithRanges(t, 3), makeKey(0)
	forgetAcknowledgedWrite(cluster, key)
	header := cluster.findRange(key).MakeHeader()
	cluster.crashStore(1)
	cluster.network.blockedLinks.Clear()
	cluster.startStore(2)
	require.False(t, cluster.isFullyApplied(2, header))
}
