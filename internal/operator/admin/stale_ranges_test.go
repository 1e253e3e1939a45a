package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/meta/registry"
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
