package replica

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func (cluster *testCluster) isSettled(storeID uint64, header *pb.RangeHeader) bool {
	areSettled, err := cluster.getProcess(storeID).manager.FindSettledReplicas(cluster.t.Context(), []*pb.RangeHeader{header})
	require.NoError(cluster.t, err)
	return areSettled[0]
}

func TestReplicaIsSettledOnlyAtItsEpochWithItsLogApplied(t *testing.T) {
	cluster, key := startWithRanges(t, 3), makeKey(0)
	cluster.incrementCounter(key)
	header := cluster.findRange(key).MakeHeader()
	cluster.changeRange(key, cluster.makeTransfer(1))
	cluster.waitUntil("store 3 is settled", func() error {
		if !cluster.isSettled(3, header) {
			return errors.New("not settled")
		}
		return nil
	})
	require.False(t, cluster.isSettled(3, &pb.RangeHeader{RangeId: header.RangeId, Epoch: header.Epoch + 1}))

	// Store 3 acknowledges an entry, but cannot apply it.
	cluster.waitUntilQuiescent()
	cluster.isolateStore(2)
	cluster.inspectStore(3, func(manager *Manager) { manager.findReplica(header.RangeId).isBusy = true })
	cluster.incrementCounter(key)
	require.False(t, cluster.isSettled(3, header))
	cluster.inspectStore(3, func(manager *Manager) { manager.findReplica(header.RangeId).markIdle() })
}

func TestReplicaWithOldDiskIsNotSettled(t *testing.T) {
	cluster, key := startWithRanges(t, 3), makeKey(0)
	forgetAcknowledgedWrite(cluster, key)
	header := cluster.findRange(key).MakeHeader()
	cluster.crashStore(1)
	cluster.network.blockedLinks.Clear()
	cluster.startStore(2)
	require.False(t, cluster.isSettled(2, header))
}
