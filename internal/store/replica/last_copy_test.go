package replica

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func (cluster *testCluster) waitForAwaitedStores(storeID uint64, expectedStoreIDs ...uint64) {
	cluster.t.Helper()
	cluster.waitUntil("the store reports the awaited stores", func() error {
		statistics := &pb.StoreStatistics{}
		cluster.getProcess(storeID).manager.FillStatistics(statistics)
		if !slices.Equal(statistics.AwaitedStoreIds, expectedStoreIDs) || (len(statistics.RecoveringRangeIds) == 0) != (len(expectedStoreIDs) == 0) {
			return fmt.Errorf("statistics={%v}", statistics)
		}
		return nil
	})
}

func (cluster *testCluster) acceptLoss(lostStoreIDs ...uint64) {
	for _, lostStoreID := range lostStoreIDs {
		cluster.crashStore(lostStoreID)
	}
	for _, storeID := range cluster.listStoreIDs() {
		for _, lostStoreID := range lostStoreIDs {
			if process := cluster.getProcess(storeID); process != nil {
				process.manager.UpdateStores([]*pb.StoreAddress{{StoreId: lostStoreID, IsLost: true, IsLossAccepted: true}})
			}
		}
	}
}

func (cluster *testCluster) recoverRange(storeID uint64, descriptor *pb.RangeDescriptor, following ...*pb.RangeDescriptor) *pb.AdminResponse {
	response, err := AdminServer{Manager: cluster.getProcess(storeID).manager}.RecoverRange(cluster.t.Context(),
		&pb.RecoverRangeRequest{Range: descriptor, StoreId: storeID, FollowingRanges: following})
	require.NoError(cluster.t, err)
	return response
}

func TestLostStoreTimeoutDoesNotEndRecovery(t *testing.T) {
	cluster, key := startWithRanges(t, 3), makeKey(0)
	count := forgetAcknowledgedWrite(cluster, key)
	cluster.crashStore(1)
	cluster.network.blockedLinks.Clear()
	cluster.startStore(2)
	for _, storeID := range []uint64{2, 3} {
		cluster.getProcess(storeID).manager.UpdateStores([]*pb.StoreAddress{{StoreId: 1, IsLost: true}})
	}
	cluster.waitForAwaitedStores(2, 1)
	cluster.requireNoQuorum(key)
	cluster.startStore(1)
	cluster.requireCounter(key, count)
	cluster.waitForAwaitedStores(2)
}

var restartProofs = map[string]func(*Config){
	"complete state": func(config *Config) { config.IsStateComplete = true },
	"fenced peer":    func(config *Config) { config.FencedStoreIDs = []uint64{1} },
}

func TestRestartWithProofServesBesideDeadPeer(t *testing.T) {
	for name, addProof := range restartProofs {
		t.Run(name, func(t *testing.T) {
			cluster, key := startWithRanges(t, 3), makeKey(0)
			cluster.crashStore(1)
			count := cluster.incrementCounter(key)
			cluster.crashStore(2)
			cluster.configure = addProof
			cluster.startStore(2)
			cluster.requireCounter(key, count)
		})
	}
}

func TestProofDoesNotCoverUnfinishedRecovery(t *testing.T) {
	for name, addProof := range restartProofs {
		t.Run(name, func(t *testing.T) {
			cluster, key := startWithRanges(t, 3), makeKey(0)
			count := forgetAcknowledgedWrite(cluster, key)
			cluster.crashStore(1)
			cluster.network.blockedLinks.Clear()
			cluster.startStore(2)
			cluster.crashStore(2)
			cluster.configure = addProof
			cluster.startStore(2)
			cluster.requireNoQuorum(key)
			cluster.startStore(1)
			cluster.requireCounter(key, count)
		})
	}
}

func TestSurvivorKeepsWritesThatItDidNotKnowToBeCommitted(t *testing.T) {
	cluster, key := startWithRanges(t, 5), makeKey(0)
	cluster.changeRange(key, cluster.makeTransfer(1))
	cluster.crashStore(3)
	count, descriptor := cluster.incrementCounter(key), cluster.findRange(key)
	cluster.crashStore(2)
	cluster.crashStore(1)
	cluster.startStore(2)
	cluster.acceptLoss(1)
	require.ErrorContains(t, cluster.recoverRange(2, descriptor).Error, "loss is not accepted")
	cluster.acceptLoss(3)
	for range 2 {
		response := cluster.recoverRange(2, descriptor)
		require.Nil(t, response.Error)
		require.Equal(t, descriptor.Epoch+1<<20, response.Routes[0].Range.Epoch)
	}
	cluster.crashStore(2)
	cluster.startStore(2)
	cluster.requireCounter(key, count)
	cluster.changeRange(key, cluster.makeMove(2, 4, 5))
	cluster.requireConsistency()
}

func TestRangeIsRecoveredOnlyFromMostRecentSurvivor(t *testing.T) {
	cluster, key := startWithRanges(t, 4), makeKey(0)
	cluster.changeRange(key, cluster.makeMove(1, 2, 3, 4))
	cluster.requireConsistency()
	cluster.isolateStore(1)
	count, descriptor := cluster.incrementCounter(key), cluster.findRange(key)
	cluster.acceptLoss(3, 4)
	cluster.crashStore(2)
	cluster.startStore(2)
	cluster.acceptLoss(3, 4)
	cluster.network.blockedLinks.Clear()
	cluster.waitUntil("store 1 names store 2", func() error {
		rejection := cluster.recoverRange(1, descriptor).Error
		require.NotNil(t, rejection)
		if len(rejection.Routes) == 0 || rejection.Routes[0].LeaderStoreId != 2 {
			return errors.New(rejection.Message)
		}
		return nil
	})
	cluster.waitUntil("store 2 recovers the range", func() error { return cluster.recoverRange(2, descriptor).Error.AsError() })
	cluster.requireCounter(key, count)
	cluster.requireConsistency()
}

func TestSurvivorThatMissedSplitRecoversOnlyLostParts(t *testing.T) {
	cluster := startWithRanges(t, 5)
	leftKey, middleKey, rightKey := makeKey(0), makeKey(10), makeKey(20)
	leftCount, middleCount := cluster.incrementCounter(leftKey), cluster.incrementCounter(middleKey)
	cluster.requireConsistency()
	cluster.isolateStore(3)
	rightCount := cluster.incrementCounter(rightKey)
	cluster.changeRange(leftKey, cluster.makeSplit(middleKey, rightKey))
	cluster.changeRange(rightKey, cluster.makeMove(3, 4, 5))
	left, middle, right := cluster.findRange(leftKey), cluster.findRange(middleKey), cluster.findRange(rightKey)
	cluster.waitUntil("the new voters have applied the move", func() error {
		_, firstErr := cluster.getProcess(4).readCounter(t.Context(), right, rightKey, ReadStale)
		_, secondErr := cluster.getProcess(5).readCounter(t.Context(), right, rightKey, ReadStale)
		return errors.Join(firstErr, secondErr)
	})
	cluster.acceptLoss(1, 2)
	require.ErrorContains(t, cluster.recoverRange(3, left, middle).Error, "cannot form")
	require.Nil(t, cluster.recoverRange(3, left, middle, right).Error)
	require.Nil(t, cluster.recoverRange(3, middle, right).Error)
	cluster.network.blockedLinks.Clear()
	cluster.requireConsistency()
	cluster.requireCounter(leftKey, leftCount)
	cluster.requireCounter(middleKey, middleCount)
	cluster.requireCounter(rightKey, rightCount)
}

func TestSurvivorThatMissedMergeAbsorbsFrozenNeighbour(t *testing.T) {
	cluster := startWithRanges(t, 3, 10)
	count := cluster.incrementCounter(makeKey(10))
	left, right := cluster.findRange(makeKey(0)), cluster.findRange(makeKey(10))
	cluster.waitUntil("the right range is frozen", func() error {
		freeze := &pb.FreezeState{LeftRangeId: left.RangeId, LeftEpoch: left.Epoch, MergeId: 99}
		return AdminServer{Manager: cluster.getProcess(1).manager}.freezeRange(t.Context(), right, freeze).AsError()
	})
	merged := left.CloneVT()
	merged.Span.EndKey, merged.Epoch = right.Span.EndKey, left.Epoch+1
	cluster.acceptLoss(1, 2)
	require.Nil(t, cluster.recoverRange(3, merged).Error)
	cluster.requireCounter(makeKey(10), count)
	cluster.requireConsistency()
}

// Store 3 misses the promotion of store 4, which then restarts on a disk from before the move.
func TestStaleSnapshotDoesNotRecreateVoterAsLearner(t *testing.T) {
	key := makeKey(1)
	cluster := startWithRanges(t, 4)
	cluster.changeRange(key, cluster.makeTransfer(1))
	oldDisk, slots := cluster.copyDisk(4), cluster.getProcess(4).manager.snapshots.incomingSlots
	for range maxIncomingSnapshotCount {
		require.NoError(t, slots.Acquire(t.Context()))
	}
	var moving sync.WaitGroup
	moving.Go(func() { cluster.changeRange(key, cluster.makeMove(1, 2, 4)) })
	stale := cluster.getProcess(3).manager
	var learner *pb.Replica
	cluster.waitUntil("store 3 knows the learner", func() error {
		if learner = cluster.getStatus(3, key).Applied.State.Range.FindReplica(4); learner == nil {
			return errors.New("the descriptor lacks store_id=4")
		}
		return nil
	})
	cluster.isolateStore(3)
	slots.Release()
	moving.Wait()

	cluster.crashStore(4)
	cluster.isolateStore(4)
	cluster.network.blockedLinks.Delete(link{3, 4})
	cluster.network.blockedLinks.Delete(link{4, 3})
	cluster.getStore(4).disk = oldDisk
	cluster.startStore(4)
	_, err := stale.snapshots.sendSnapshot(t.Context(), stale.registry.FindReplicaByKey(key), learner, false)
	require.Error(t, err)
	require.Nil(t, cluster.getProcess(4).manager.registry.FindReplicaByKey(key))
}
