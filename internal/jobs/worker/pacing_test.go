package worker

import (
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/concurrency"
	"testing"
	"testing/synctest"
	"time"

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

func TestPauseAdmitsNoComputationAndKeepsTheThreads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runtime := concurrency.System
		var shares []float64
		limitCPU := func(share float64) int {
			shares = append(shares, share)
			return 1
		}
		paced := &worker{Config: Config{Mirror: queue.NewMirror(runtime, nil, nil), LimitCPU: limitCPU}, limits: StageLimits{Compute: newStageLimit(runtime, 1)}}
		paced.applyBudget(pacing.Paused)
		startTime := time.Now()
		time.AfterFunc(time.Second, func() { paced.applyBudget(1) })
		require.NoError(t, paced.limits.Compute.Acquire(t.Context()))
		require.Equal(t, time.Second, time.Since(startTime))
		require.Equal(t, []float64{0.5}, shares)
	})
}
