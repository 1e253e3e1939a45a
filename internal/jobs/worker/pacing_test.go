package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/pacing"
	"rangefill/internal/rpc/pb"
)

func TestSlotCountFollowsBudget(t *testing.T) {
	registration := &pb.WorkerRegistration{SlotCount: 24, SlotBytes: 32 << 20}
	for budget, expectedSlotCount := range map[pacing.Budget]int{pacing.Unlimited: 24, 1: 12, pacing.MinBudget: 1} {
		load := clusterLoad{workers: []*pb.WorkerRegistration{registration, registration}, pacedShare: budget.GetShare()}
		require.Equal(t, expectedSlotCount, load.getSlotCount(registration, pb.SubtaskKind_SUBTASK_KIND_SCAN), "budget=%v", budget)
	}
}
