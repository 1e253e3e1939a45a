package admin

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func makeSpan(start, end int) *pb.Span {
	return &pb.Span{StartKey: fmt.Appendf(nil, "%04d", start), EndKey: fmt.Appendf(nil, "%04d", end)}
}

func makeRange(rangeID, epoch uint64, span *pb.Span, storeIDs ...uint64) *pb.RangeDescriptor {
	descriptor := &pb.RangeDescriptor{RangeId: rangeID, Epoch: epoch, Span: span}
	for _, storeID := range storeIDs {
		descriptor.Replicas = append(descriptor.Replicas, &pb.Replica{StoreId: storeID})
	}
	return descriptor
}

// planWithSurvivor plans the keys from 0 to 1000 after the loss of stores 1 and 2. Store 3 has inventory.
func planWithSurvivor(inventory *pb.ListReplicasResponse, directory ...*pb.RangeDescriptor) []recoveryStep {
	survey := &rangeSurvey{isLost: map[uint64]bool{1: true, 2: true}, ranges: directory, inventories: map[uint64]*pb.ListReplicasResponse{3: inventory}}
	survey.fillHoles(listHoles(directory, makeSpan(0, 1000)))
	survey.planSteps()
	return survey.steps
}

var unsplitRanges = []*pb.RangeDescriptor{makeRange(1, 1, makeSpan(0, 1000), 1, 2, 3)}

func TestHolesAreRecoveredFromReplicaThatMissedSplit(t *testing.T) {
	middle := makeRange(2, 5, makeSpan(300, 600), 4, 5, 6)
	steps := planWithSurvivor(&pb.ListReplicasResponse{Replicas: unsplitRanges}, middle)
	require.Len(t, steps, 2)
	require.True(t, steps[0].descriptor.EqualVT(makeRange(1, 1+unknownEpochMargin, makeSpan(0, 300), 1, 2, 3)))
	require.True(t, steps[1].descriptor.EqualVT(makeRange(0, 1+unknownEpochMargin, makeSpan(600, 1000), 1, 2, 3)))
	require.Equal(t, []*pb.RangeDescriptor{middle, steps[1].descriptor}, steps[0].following)
	require.Equal(t, []uint64{3, 3}, []uint64{steps[0].survivorID, steps[1].survivorID})
}

func TestSurvivorLearnsEveryMissedSplit(t *testing.T) {
	var directory []*pb.RangeDescriptor
	for start := range 1000 {
		directory = append(directory, makeRange(uint64(start+1), 2, makeSpan(start, start+1), 1, 2, 3))
	}
	steps := planWithSurvivor(&pb.ListReplicasResponse{Replicas: unsplitRanges}, directory...)
	require.Len(t, steps, 1000)
	require.Len(t, steps[0].following, 999)
}

func TestOnlyMemberWithAllKeysIsSurvivor(t *testing.T) {
	current := makeRange(2, 2, makeSpan(0, 1000), 1, 2, 3)
	partial := []*pb.RangeDescriptor{makeRange(2, 1, makeSpan(0, 999), 1, 2, 3)}
	require.Zero(t, planWithSurvivor(&pb.ListReplicasResponse{}, current)[0].survivorID)
	require.Zero(t, planWithSurvivor(&pb.ListReplicasResponse{})[0].survivorID)
	require.Zero(t, planWithSurvivor(&pb.ListReplicasResponse{Replicas: partial}, current)[0].survivorID)
	require.EqualValues(t, 3, planWithSurvivor(&pb.ListReplicasResponse{RetainedSpans: unsplitRanges}, current)[0].survivorID)
}
