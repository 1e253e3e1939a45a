package sizing

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"rangefill/internal/rpc/pb"
)

func TestEstimateCountsOnlySpaceThatABuildCanUse(t *testing.T) {
	sized := &Layout{Plan: &pb.JobPlan{}, SlotCount: 1, indexBytes: 30 << 20, runBytes: 45 << 20}
	for name, testCase := range map[string]struct {
		freeMebibytes []uint64
		liveCount     int
		expected      bool
	}{
		"enough":           {[]uint64{316, 316, 316}, 3, true},
		"only the reserve": {[]uint64{315, 315, 315}, 3, false},
		"one large disk":   {[]uint64{275, 275, 2000}, 3, false},
		"one small disk":   {[]uint64{290, 2000, 2000}, 3, false},
		"two small disks":  {[]uint64{290, 290, 2000, 2000}, 4, true},
		"dead store":       {[]uint64{290, 2000, 2000, 2000}, 3, false},
		"required store":   {[]uint64{2000, 2000, 2000}, 2, true},
	} {
		var stores []*pb.StoreStatus
		for index, mebibytes := range testCase.freeMebibytes {
			stores = append(stores, &pb.StoreStatus{
				Store:      &pb.StoreAddress{Address: fmt.Sprintf("host-%d:1", index), IsAlive: index < testCase.liveCount},
				Statistics: &pb.StoreStatistics{CapacityBytes: 2 << 30, AvailableBytes: mebibytes << 20},
			})
		}
		assert.Equal(t, testCase.expected, sized.MakeEstimate(stores, 0).HasEnoughSpace, name)
	}
}

func TestEstimatedDurationExcludesUnindexedColumns(t *testing.T) {
	sized := &Layout{Plan: &pb.JobPlan{EstimatedRowCount: 2_000_000}, SlotCount: 1, sourceBytes: 7 << 30, projectedBytesPerRow: 10}
	assert.Less(t, sized.MakeEstimate(nil, 0).DurationSeconds, 1.0)
}

func TestEstimateCoversInputsAndOutputsOfCombine(t *testing.T) {
	stores := slices.Repeat([]*pb.StoreStatus{{Store: &pb.StoreAddress{IsAlive: true}}}, 3)
	for indexBytes, expectedBytes := range map[uint64]uint64{10: 400, 100: 500} {
		sized := &Layout{Plan: &pb.JobPlan{}, SlotCount: 1, indexBytes: indexBytes, runBytes: 100, NeedsCombine: true}
		assert.Equal(t, expectedBytes, sized.MakeEstimate(stores, 0).RequiredBytes)
	}
}
