package admin

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/meta/registry"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

func TestSurvivorIsRecoveredIfItsQuorumHasLeft(t *testing.T) {
	stale := &pb.ListReplicasResponse{Replicas: []*pb.RangeDescriptor{makeRange(1, 1, makeSpan(0, 1000), 1, 3, 4)}}
	current := &pb.ListReplicasResponse{Replicas: []*pb.RangeDescriptor{makeRange(1, 9, makeSpan(0, 1000), 1, 4, 5)}}
	child := []*pb.RangeDescriptor{makeRange(2, 9, makeSpan(500, 1000), 5, 6, 7)}
	for name, testCase := range map[string]struct {
		directory           []*pb.RangeDescriptor
		fourthInventory     *pb.ListReplicasResponse
		expectedSurvivorIDs []uint64
	}{
		"moved":                   {nil, &pb.ListReplicasResponse{}, []uint64{3}},
		"moved and split":         {child, &pb.ListReplicasResponse{}, []uint64{3}},
		"moved during the survey": {nil, current, nil},
		"quorum with data":        {child, stale, []uint64{0}},
	} {
		survey := &rangeSurvey{
			stores: []registry.Store{{StoreAddress: &pb.StoreAddress{StoreId: 1}}}, isLost: map[uint64]bool{1: true}, staleEpochs: map[uint64]uint64{1: 1},
			ranges: testCase.directory, inventories: map[uint64]*pb.ListReplicasResponse{3: stale, 4: testCase.fourthInventory},
		}
		survey.fillHoles(listHoles(testCase.directory, makeSpan(0, 1000)))
		survey.planSteps()
		var survivorIDs []uint64
		for _, step := range survey.steps {
			survivorIDs = append(survivorIDs, step.survivorID)
		}
		require.Equal(t, testCase.expectedSurvivorIDs, survivorIDs, name)
	}
}

// staleMeta has a range on the live stores 1 to 3, which have all removed it, and the dead store-4.
type staleMeta struct {
	metaclient.Transport
	grpc.ClientConnInterface
}

func (meta staleMeta) CallLeader(ctx context.Context, _ time.Duration, attempt func(context.Context, grpc.ClientConnInterface) error) error {
	return attempt(ctx, meta)
}

func (meta staleMeta) GetConnection(string, rpc.TrafficClass) (grpc.ClientConnInterface, error) {
	return meta, nil
}

func (staleMeta) Invoke(ctx context.Context, _ string, request, response any, _ ...grpc.CallOption) error {
	switch response := response.(type) {
	case *pb.RemoveStoreResponse:
		response.IsLost = true
	case *pb.CheckPeerRemovalResponse:
		response.IsLossless = true
	case *pb.ListReplicasResponse:
		response.RemovedRangeIds = []uint64{7}
	case *pb.LookupRangesResponse:
		response.Ranges = []*pb.RangeReport{{Route: &pb.RangeRoute{Range: makeRange(7, 1, request.(*pb.LookupRangesRequest).Span.CloneVT(), 1, 2, 3)}}}
	case *pb.PollStoresResponse:
		response.StoreListVersion, response.Stores = 1, []*pb.StoreAddress{{StoreId: 1}, {StoreId: 2}, {StoreId: 3}}
		return concurrency.Sleep(ctx, concurrency.System, 100*time.Millisecond)
	case *pb.ListStoresResponse:
		for index, name := range []string{"store-1", "store-2", "store-3", "store-4"} {
			response.Stores = append(response.Stores, &pb.StoreStatus{Store: &pb.StoreAddress{StoreId: uint64(index + 1), Name: name, Address: name, IsAlive: index < 3}})
		}
	}
	return nil
}

func TestDeadStoreIsNotRemovedWhileDirectoryIsStale(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := &Client{Meta: metaclient.New(t.Context(), concurrency.System, metakvtest.NewMemory(concurrency.System), staleMeta{})}
		require.ErrorContains(t, client.removeStore(t.Context(), &pb.RemoveStoreRequest{Name: "store-4"}, func(uint64) {}, func() {}), "may hold range 7")
	})
}

func TestLostChildIsRecoveredFromParentOnFormerMember(t *testing.T) {
	parent := makeRange(1, 1, makeSpan(0, 600), 1, 2, 4)
	survey := &rangeSurvey{
		isLost: map[uint64]bool{1: true, 2: true, 5: true}, staleEpochs: map[uint64]uint64{},
		ranges:      []*pb.RangeDescriptor{makeRange(2, 9, makeSpan(300, 600), 1, 2, 5), makeRange(3, 9, makeSpan(600, 1000), 1, 2, 5)},
		inventories: map[uint64]*pb.ListReplicasResponse{4: {Replicas: []*pb.RangeDescriptor{parent}}},
	}
	survey.omitLostRangesWithOlderCopies()
	survey.fillHoles(listHoles(survey.ranges, makeSpan(0, 1000)))
	survey.planSteps()
	require.Len(t, survey.steps, 2)
	require.True(t, makeRange(1, 1+unknownEpochMargin, parent.Span, 1, 2, 4).EqualVT(survey.steps[0].descriptor))
	require.EqualValues(t, 4, survey.steps[0].survivorID)
	require.EqualValues(t, 3, survey.steps[1].descriptor.RangeId)
	require.Zero(t, survey.steps[1].survivorID)
}
