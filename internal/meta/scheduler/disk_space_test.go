package scheduler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func TestReplicasLeaveAFullStoreAndReturnOnlyToAmpleSpace(t *testing.T) {
	model := newModel(4, 1)
	for range 40 {
		model.addRange(1, 1, 2, 3)
	}
	index := model.addRange(2, 1, 2, 3)
	model.stores[0].Statistics = &pb.StoreStatistics{CapacityBytes: 2 << 30, AvailableBytes: 200 << 20, IsDiskFull: true}
	operations := model.planOperations()
	require.Len(t, operations, 16)
	require.Equal(t, index.Route.Range.RangeId, operations[0].route.Range.RangeId)
	model.applyUntilConverged(t)
	require.Zero(t, model.directory.GetLoads()[1].ReplicaCount)

	model.stores[0].Statistics = &pb.StoreStatistics{CapacityBytes: 2 << 30, AvailableBytes: 350 << 20}
	require.Zero(t, model.applyUntilConverged(t))
	model.stores[0].Statistics.AvailableBytes = 1 << 30
	require.Positive(t, model.applyUntilConverged(t))
}

func TestFullStoreKeepsTheOnlyReplicaOfItsZone(t *testing.T) {
	model := newModel(4, 3)
	model.addRange(1, 1, 2, 3)
	model.stores[1].Statistics = &pb.StoreStatistics{CapacityBytes: 2 << 30, IsDiskFull: true}
	require.Zero(t, model.applyUntilConverged(t))
}
