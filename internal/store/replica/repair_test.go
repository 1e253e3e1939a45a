package replica

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

// corruptBase makes the base of a key unreadable on one store, and returns its file.
func (cluster *testCluster) corruptBase(storeID uint64, key []byte) (file *pb.FileReference) {
	cluster.inspectStore(storeID, func(manager *Manager) {
		file = manager.registry.FindReplicaByKey(key).GetPublishedState().State.Segments[0].File
	})
	cluster.getStore(storeID).files.Store(file.Name, damagedContents)
	return file
}

func startWithBase(t *testing.T, key []byte) *testCluster {
	cluster := startWithRanges(t, 3)
	cluster.waitUntil("ingest", func() error { return cluster.tryIngest(key, 1) })
	cluster.changeRange(key, cluster.makeTransfer(1))
	cluster.requireConsistency()
	return cluster
}

func TestDamagedReplicasAreReplacedInPlace(t *testing.T) {
	for name, storeIDs := range map[string][]uint64{"leader": {1}, "follower": {2}, "all but one follower": {1, 2}} {
		key := makeKey(1)
		t.Run("found by a read on "+name, func(t *testing.T) {
			cluster := startWithBase(t, key)
			for _, storeID := range storeIDs {
				cluster.getProcess(storeID).manager.ReportDamage(cluster.findRange(key).RangeId, cluster.corruptBase(storeID, key))
			}
			// Writes to another key keep raising the applied index.
			cluster.waitUntil("repair", func() (err error) {
				cluster.incrementCounter(makeKey(1000))
				for _, storeID := range storeIDs {
					process := cluster.getProcess(storeID)
					_, exportErr := process.machine.ExportSegment(process.manager.registry.FindReplicaByKey(key).GetPublishedState().State.Segments[0])
					err = errors.Join(err, exportErr)
				}
				return err
			})
			cluster.requireConsistency()
		})
		t.Run("found by a command on "+name, func(t *testing.T) {
			cluster := startWithBase(t, key)
			for _, storeID := range storeIDs {
				cluster.corruptBase(storeID, key)
			}
			count := cluster.incrementCounter(key)
			cluster.requireConsistency()
			require.Equal(t, count+1, cluster.incrementCounter(key))
		})
	}
}

func TestDamagedLeaderDoesNotBlockSnapshots(t *testing.T) {
	key := makeKey(1)
	cluster := startWithRanges(t, 4)
	cluster.waitUntil("ingest", func() error { return cluster.tryIngest(key, 1) })
	cluster.changeRange(key, cluster.makeTransfer(1))
	cluster.corruptBase(1, key)
	cluster.changeRange(key, cluster.makeMove(1, 2, 4))
	cluster.requireConsistency()
}
