package health

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/meta/directory"
	"rangefill/internal/meta/registry"
	"rangefill/internal/rpc/pb"
)

// makeView returns four stores, of which the first three hold range 7.
func makeView(prepare func(stores []registry.Store)) View {
	var stores []registry.Store
	for storeID := uint64(1); storeID <= 4; storeID++ {
		stores = append(stores, registry.Store{
			StoreAddress: &pb.StoreAddress{StoreId: storeID, Name: fmt.Sprint("s", storeID), IsAlive: true}, Statistics: &pb.StoreStatistics{},
		})
	}
	prepare(stores)
	ranges := directory.New()
	ranges.Update([]*pb.RangeReport{{Route: &pb.RangeRoute{Range: &pb.RangeDescriptor{
		RangeId: 7, Epoch: 1, Span: keys.MakeKeyspaceSpan(1), Replicas: []*pb.Replica{{StoreId: 1}, {StoreId: 2}, {StoreId: 3}},
	}}}}, time.Time{})
	return NewView(ranges.TakeSnapshot(), stores)
}

func TestProblemsNameCauseAndRemedy(t *testing.T) {
	for name, test := range map[string]struct {
		prepare       func(stores []registry.Store)
		isUnavailable bool
		cause, remedy string
	}{
		"one dead store":    {func(stores []registry.Store) { stores[0].IsAlive = false }, false, "s1 is dead", "start s1"},
		"one lost store":    {func(stores []registry.Store) { stores[0].IsAlive, stores[0].IsLost = false, true }, false, "s1 is dead", "wait for the repair"},
		"two dead stores":   {func(stores []registry.Store) { stores[0].IsAlive, stores[1].IsAlive = false, false }, true, "s1 is dead; s2 is dead", "range recover"},
		"one stopped store": {func(stores []registry.Store) { stores[0].IsAlive, stores[0].IsStopped = false, true }, false, "s1 was stopped", "start s1"},
		"a stopped and a dead store": {func(stores []registry.Store) {
			stores[0].IsAlive, stores[0].IsStopped, stores[1].IsAlive = false, true, false
		}, true, "s1 was stopped; s2 is dead", "start s1; start s2; if the quorum is gone for good, `rangefill range recover`"},
		"partition beside a dead store": {func(stores []registry.Store) {
			stores[0].IsAlive, stores[1].Statistics.UnreachableStoreIds = false, []uint64{1, 3}
			stores[2].Statistics.UnreachableStoreIds = []uint64{1, 2}
		}, true, "s2 cannot reach", "check the network"},
		"restart beside an old disk": {func(stores []registry.Store) {
			stores[0].IsAlive, stores[0].Refusal = false, registry.Refusal{Cause: "its disk is old"}
			stores[1].Statistics = &pb.StoreStatistics{RecoveringRangeIds: []uint64{7}, AwaitedStoreIds: []uint64{1}}
		}, true, "s2 has restarted", "confirm-disk"},
		"restart beside a replaced disk": {func(stores []registry.Store) {
			stores[0].IsAlive, stores[0].IsLost, stores[0].IsReplaced = false, true, true
			stores[1].Statistics = &pb.StoreStatistics{RecoveringRangeIds: []uint64{7}, AwaitedStoreIds: []uint64{1}}
		}, true, "s2 has restarted", "remove-node s1@1"},
	} {
		t.Run(name, func(t *testing.T) {
			view := makeView(test.prepare)
			health := view.AssessRanges(3, 0)
			require.Len(t, health.Problems, 1)
			require.Equal(t, test.isUnavailable, health.UnavailableRangeCount == 1)
			require.Equal(t, !test.isUnavailable, health.UnderReplicatedRangeCount == 1)
			require.Equal(t, []uint64{7}, health.Problems[0].RangeIds)
			require.Contains(t, health.Problems[0].Cause, test.cause)
			require.Contains(t, health.Problems[0].Remedy, test.remedy)
			require.Error(t, view.CheckServingQuorums(3))
			require.NoError(t, view.CheckServingQuorums(4))
		})
	}
}

func TestHealthyRangeNeedsNoSingleStore(t *testing.T) {
	view := makeView(func([]registry.Store) {})
	require.Empty(t, view.AssessRanges(3, 0).Problems)
	require.Empty(t, makeView(func(stores []registry.Store) { stores[0].Statistics.UnreachableStoreIds = []uint64{2, 3} }).AssessRanges(3, 0).Problems)
	require.NoError(t, view.CheckServingQuorums(1))
	require.NoError(t, view.CheckCoverage([]uint32{1}))
	require.Error(t, view.CheckCoverage([]uint32{2}))
	require.EqualValues(t, 1, view.AssessRanges(3, 1).UnavailableRangeCount)
	require.Error(t, makeView(func(stores []registry.Store) { stores[1].Statistics = nil }).CheckServingQuorums(1), "a store without a heartbeat")
}

func TestJointRangeWithDeadOutgoingVoterIsUnderReplicated(t *testing.T) {
	view := makeView(func(stores []registry.Store) { stores[2].IsAlive = false })
	for entry := range view.snapshot.IterateEntries() {
		entry.GetRange().Replicas = []*pb.Replica{
			{StoreId: 1}, {StoreId: 2},
			{StoreId: 3, Role: pb.ReplicaRole_REPLICA_ROLE_OUTGOING_VOTER}, {StoreId: 4, Role: pb.ReplicaRole_REPLICA_ROLE_INCOMING_VOTER},
		}
	}
	require.Error(t, view.CheckServingQuorums(1))
	require.EqualValues(t, 1, view.AssessRanges(3, 0).UnderReplicatedRangeCount)
}
