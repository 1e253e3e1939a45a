package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/meta/registry"
	"rangefill/internal/rpc/pb"
)

func TestStoreThatConnectsItsPeersIsNotStoppable(t *testing.T) {
	view := makeView(func(stores []registry.Store) {
		stores[0].Statistics.UnreachableStoreIds, stores[1].Statistics.UnreachableStoreIds = []uint64{2}, []uint64{1}
	})
	require.Error(t, view.CheckServingQuorums(3))
	require.NoError(t, view.CheckServingQuorums(1))
}

func TestVoterThatWaitsForSnapshotDoesNotServe(t *testing.T) {
	view := makeView(func(stores []registry.Store) {
		stores[0].Statistics.LaggingVoters = []*pb.LaggingVoter{{RangeId: 7, StoreId: 3}, {RangeId: 7, StoreId: 99}}
	})
	require.Error(t, view.CheckServingQuorums(2))
	require.Error(t, view.CheckSnapshots(2))
	require.NoError(t, view.CheckServingQuorums(3))
	health := view.AssessRanges(3, 0)
	require.EqualValues(t, 1, health.UnderReplicatedRangeCount)
	require.Equal(t, "s3 lacks the current data", health.Problems[0].Cause)
}

func TestDamagedReplicaDoesNotServe(t *testing.T) {
	view := makeView(func(stores []registry.Store) { stores[0].Statistics.DamagedRangeIds = []uint64{5, 7} })
	require.Error(t, view.CheckServingQuorums(2))
	require.Equal(t, "s1 has a damaged file", view.AssessRanges(3, 0).Problems[0].Cause)
}

func TestRemovalIgnoresSnapshotThatWaitsForIt(t *testing.T) {
	require.NoError(t, makeView(func(stores []registry.Store) {
		stores[0].Statistics.LaggingVoters = []*pb.LaggingVoter{{RangeId: 7, StoreId: 3}}
		stores[1].IsAlive, stores[2].Statistics.AwaitedStoreIds = false, []uint64{2}
	}).CheckSnapshots(2))
}

func TestPeerOfReplicaWithApplyLagIsNotStoppable(t *testing.T) {
	view := makeView(func(stores []registry.Store) { stores[2].Statistics.ApplyLagRangeIds = []uint64{5, 7} })
	require.ErrorContains(t, view.CheckServingQuorums(1), "range 7 has no quorum without it until its other replicas have applied their logs")
	require.NoError(t, view.CheckServingQuorums(3))
}

func TestRangeWithApplyLagIsUnderReplicatedButAvailable(t *testing.T) {
	for expectedCause, isPeerAlive := range map[string]bool{"s3 is slow to apply its log": true, "s1 is dead; s3 is slow to apply its log": false} {
		health := makeView(func(stores []registry.Store) {
			stores[0].IsAlive, stores[2].Statistics.ApplyLagRangeIds = isPeerAlive, []uint64{5, 7}
		}).AssessRanges(3, 0)
		require.EqualValues(t, 1, health.UnderReplicatedRangeCount)
		require.Zero(t, health.UnavailableRangeCount)
		require.Equal(t, expectedCause, health.Problems[0].Cause)
	}
}
