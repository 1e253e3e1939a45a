package replica

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func TestRepeatedSplitGivesFormerMembersNoQuorum(t *testing.T) {
	cluster, key, childKey := startWithRanges(t, 5), makeKey(0), makeKey(10)
	count, original := cluster.incrementCounter(key), cluster.findRange(key)
	cluster.requireConsistency()
	countRemovedReplicas := func() int {
		response, err := AdminServer{Manager: cluster.getProcess(2).manager}.ListReplicas(t.Context(),
			&pb.ListReplicasRequest{StoreId: 2, ReplicaIdsByRangeId: map[uint64]uint64{original.RangeId: original.FindReplica(2).ReplicaId}})
		require.NoError(t, err)
		return len(response.RemovedRangeIds)
	}
	require.Zero(t, countRemovedReplicas())
	cluster.crashStore(3)
	cluster.changeRange(key, cluster.makeMove(1, 3, 4))
	cluster.waitUntil("store 2 reports its removal", func() error {
		if removedCount := countRemovedReplicas(); removedCount != 1 {
			return fmt.Errorf("removed_count=%d", removedCount)
		}
		return nil
	})
	cluster.changeRange(key, cluster.makeSplit(childKey))
	parent, child := cluster.findRange(key), cluster.findRange(childKey)
	cluster.acceptLoss(1, 4)
	cluster.startStore(3)
	cluster.acceptLoss(1, 4)

	require.Nil(t, cluster.recoverRange(3, parent, child).Error)

	repeated := cluster.getProcess(3).manager.registry.FindReplica(child.RangeId).GetPublishedState().State.Range
	require.Nil(t, repeated.FindReplica(2))
	require.Nil(t, cluster.recoverRange(3, child).Error)
	cluster.requireCounter(key, count)
	cluster.incrementCounter(childKey)
}

func TestFormerMemberReportsRemovedVoter(t *testing.T) {
	cluster, key := startWithRanges(t, 5), makeKey(0)
	cluster.requireConsistency()
	cluster.crashStore(3)
	cluster.changeRange(key, cluster.makeMove(1, 3, 4))
	cluster.waitUntil("store 2 deletes its replica", func() error {
		if replicaCount := cluster.getProcess(2).manager.registry.GetReplicaCount(); replicaCount > 0 {
			return fmt.Errorf("replica_count=%d", replicaCount)
		}
		return nil
	})
	cluster.crashStore(1)
	cluster.crashStore(4)
	cluster.configure = restartProofs["complete state"]
	cluster.startStore(3)
	cluster.requireNoQuorum(key)
	cluster.waitUntil("store 3 reports store 2", func() error {
		statistics := &pb.StoreStatistics{}
		if cluster.getProcess(3).manager.FillStatistics(statistics); len(statistics.LaggingVoters) != 1 || statistics.LaggingVoters[0].StoreId != 2 {
			return fmt.Errorf("statistics={%v}", statistics)
		}
		return nil
	})
}

func TestDestroyedFormerMemberCorrectsItsReport(t *testing.T) {
	cluster, key := startWithRanges(t, 4), makeKey(0)
	cluster.incrementCounter(key)
	cluster.requireConsistency()
	cluster.isolateStore(3)
	manager := cluster.getProcess(3).manager
	manager.QueueReports(0, 1)
	earlier, _ := manager.CollectReports(1)
	require.Len(t, earlier, 1)
	cluster.changeRange(key, cluster.makeMove(1, 2, 4))
	cluster.network.blockedLinks.Clear()
	cluster.waitUntil("store 3 reports the move", func() error {
		if reports, _ := manager.CollectReports(1); len(reports) == 0 || reports[0].Route.Range.FindReplica(3) != nil {
			return fmt.Errorf("reports=%v", reports)
		}
		return nil
	})
}

func TestRecoveredRangeSupersedesUnknownTombstone(t *testing.T) {
	cluster, key := startWithRanges(t, 6), makeKey(0)
	count, original := cluster.incrementCounter(key), cluster.findRange(key)
	cluster.requireConsistency()
	cluster.crashStore(3)
	cluster.changeRange(key, cluster.makeMove(1, 2, 4))
	cluster.changeRange(key, cluster.makeMove(1, 2, 5))
	var successor *pb.RangeDescriptor
	cluster.waitUntil("store 4 has a tombstone", func() error {
		if successor = cluster.getProcess(4).manager.registry.FindSuccessor(original.RangeId); successor == nil {
			return fmt.Errorf("range_id=%d has no successor", original.RangeId)
		}
		return nil
	})
	cluster.acceptLoss(1, 2, 5)
	cluster.startStore(3)
	cluster.acceptLoss(1, 2, 5)

	require.Nil(t, cluster.recoverRange(3, original).Error)

	require.Greater(t, cluster.findRange(key).Epoch, successor.Epoch)
	require.GreaterOrEqual(t, cluster.findRange(key).NextReplicaId, successor.NextReplicaId)
	cluster.changeRange(key, cluster.makeMove(3, 4, 6))
	cluster.requireCounter(key, count)
}

func TestRecoveredRangeExceedsMinEpoch(t *testing.T) {
	const minEpoch = uint64(1 << 41)
	cluster, key := startWithRanges(t, 5), makeKey(0)
	count, original := cluster.incrementCounter(key), cluster.findRange(key)
	cluster.requireConsistency()
	cluster.acceptLoss(1, 2)
	response, err := AdminServer{Manager: cluster.getProcess(3).manager}.RecoverRange(t.Context(), &pb.RecoverRangeRequest{Range: original, StoreId: 3, MinEpoch: minEpoch})
	require.NoError(t, err)
	require.Nil(t, response.Error)
	require.Greater(t, min(response.Routes[0].Range.Epoch, response.Routes[0].Range.NextReplicaId), minEpoch)
	cluster.changeRange(key, cluster.makeMove(3, 4, 5))
	cluster.requireCounter(key, count)
}
