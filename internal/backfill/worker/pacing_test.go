package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func TestSlotCountFollowsMedianStore(t *testing.T) {
	for name, testCase := range map[string]struct {
		shares            []float64
		expectedSlotCount int
	}{
		"no report":       {[]float64{0, 0, 0}, 24},
		"idle stores":     {[]float64{1, 1, 1}, 24},
		"one busy store":  {[]float64{0.01, 1, 1, 1}, 24},
		"loaded stores":   {[]float64{0.01, 0.03125, 0.125, 1}, 11},
		"smallest budget": {[]float64{0.001, 0.001, 0.001}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			var stores []*pb.StoreStatus
			for _, share := range testCase.shares {
				stores = append(stores, &pb.StoreStatus{Store: &pb.StoreAddress{IsAlive: true}, Statistics: &pb.StoreStatistics{BuildShare: share}})
			}
			registration := &pb.WorkerRegistration{SlotCount: 24, SlotBytes: 32 << 20}
			load := clusterLoad{workers: []*pb.WorkerRegistration{registration, registration}, pacedSlotCount: slotsPerUnit * computeAdmittedUnitCount(stores)}
			require.Equal(t, testCase.expectedSlotCount, load.getSlotCount(registration, pb.SubtaskKind_SUBTASK_KIND_SCAN))
		})
	}
}
