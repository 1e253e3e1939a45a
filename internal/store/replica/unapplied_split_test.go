package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// leaveSplitUnapplied commits a split at childKey with the logs of stores 1 and 2. Store 2 is isolated before it
// learns of the commit. Store 3 receives only the parent, by a snapshot, and leads it in a later term.
func leaveSplitUnapplied(cluster *testCluster, parentKey, childKey []byte) (childCount uint64) {
	cluster.changeRange(parentKey, cluster.makeTransfer(1))
	cluster.requireConsistency()
	cluster.isolateStore(3)
	for range 8 {
		childCount = cluster.incrementCounter(childKey)
	}
	cluster.network.blockedSnapshotRangeID.Store(cluster.lastRangeID.Load() + 1)
	cluster.network.isLinkBlockedAfterSplit.Store(true)
	cluster.changeRange(parentKey, cluster.makeSplit(childKey))
	cluster.network.isLinkBlockedAfterSplit.Store(false)
	cluster.isolateStore(2)
	for _, storeID := range []uint64{1, 3, 4} {
		cluster.network.blockedLinks.Delete(link{storeID, 3})
		cluster.network.blockedLinks.Delete(link{3, storeID})
	}
	cluster.changeRange(parentKey, cluster.makeTransfer(3))
	for range 8 {
		cluster.incrementCounter(parentKey)
	}
	return childCount
}

func TestFollowerKeepsChildOfUnappliedSplit(t *testing.T) {
	for name, isRemoved := range map[string]bool{"snapshot of the parent": false, "removal from the parent": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, 4, func(config *Config) { config.MaxLogBytes = 1 })
			cluster.createRanges(nil, 1, 2, 3)
			parentKey, childKey := makeKey(0), makeKey(10)
			childCount := leaveSplitUnapplied(cluster, parentKey, childKey)
			if isRemoved {
				cluster.changeRange(parentKey, cluster.makeMove(1, 3, 4))
			}
			parentID, registry := cluster.findRange(parentKey).RangeId, cluster.getProcess(2).manager.registry
			require.Equal(t, parentID, registry.FindReplicaByKey(childKey).RangeID)
			cluster.network.blockedLinks.Clear()
			cluster.waitUntil("the parent on store 2 releases childKey", func() error {
				if holder := registry.FindReplicaByKey(childKey); holder != nil && holder.RangeID == parentID {
					return errors.New("the span of the parent contains childKey")
				}
				return nil
			})
			cluster.acceptLoss(1)
			cluster.network.blockedSnapshotRangeID.Store(0)
			require.NotNil(t, cluster.findRange(childKey), "no surviving store has a replica of childKey")
			cluster.requireCounter(childKey, childCount)
		})
	}
}

// The delay lets store 2 acknowledge the split before its first increment meets the damage.
func TestFollowerThatIsBlockedAfterAcknowledgingSplitIsRepaired(t *testing.T) {
	parentKey, childKey := makeKey(1), makeKey(10)
	cluster := startWithBase(t, parentKey)
	cluster.crashStore(3)
	cluster.corruptBase(2, parentKey)
	cluster.getProcess(2).machine.applyDelay.Store(int64(time.Second))
	cluster.incrementCounter(parentKey)
	childCount := cluster.incrementCounter(childKey)
	cluster.changeRange(parentKey, cluster.makeSplit(childKey))
	cluster.getProcess(2).machine.applyDelay.Store(0)
	cluster.requireCounter(childKey, childCount)
	cluster.startStore(3)
	cluster.requireConsistency()
}
