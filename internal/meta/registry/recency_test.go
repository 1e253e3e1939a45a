package registry

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

func TestDiskIsLastUntilAnotherProcessCanHaveServed(t *testing.T) {
	store := metakvtest.NewMemory(concurrency.System)
	registry := loadRegistry(t, store)
	registerDisk := func(processID, diskProcessID, diskSequence uint64) pb.DiskRecency {
		request := makeEmptyRequest(processID)
		request.StoreId, request.ClusterId, request.DiskProcessId, request.DiskSequence = 1, registry.clusterID, diskProcessID, diskSequence
		return registerStore(t, registry, request).DiskRecency
	}
	registerStore(t, registry, makeEmptyRequest(1))
	registerDisk(1, 1, 1)
	require.Equal(t, pb.DiskRecency_DISK_RECENCY_LAST_OBSERVED, registerDisk(2, 1, 5))
	require.Equal(t, pb.DiskRecency_DISK_RECENCY_LAST_OBSERVED, registerDisk(3, 1, 5), "process 2 has crashed during its start")
	registerDisk(3, 3, 6)
	registerDisk(3, 1, 5) // A delayed request.
	require.Equal(t, pb.DiskRecency_DISK_RECENCY_UNKNOWN, registerDisk(4, 1, 9))
	require.Equal(t, pb.DiskRecency_DISK_RECENCY_UNKNOWN, registerDisk(5, 1, 9))
	registerDisk(5, 5, 10)

	registry = loadRegistry(t, store)
	for processID := range uint64(2) {
		require.Equal(t, pb.DiskRecency_DISK_RECENCY_LAST_RECORDED, registerDisk(6+processID, 5, 11), "meta has restarted")
	}
}

func TestStartSequenceRisesWithEachProcess(t *testing.T) {
	store := metakvtest.NewMemory(concurrency.System)
	registerStore(t, loadRegistry(t, store), makeEmptyRequest(1))
	for index, diskSequence := range []uint64{1, 50, 51} {
		registry, request := loadRegistry(t, store), makeEmptyRequest(uint64(index+1))
		request.StoreId, request.ClusterId, request.DiskSequence, request.DiskProcessId = 1, registry.clusterID, diskSequence, request.ProcessId
		require.Equal(t, map[uint64]uint64{1: diskSequence}, registerStore(t, registry, request).StartSequences)
		require.Equal(t, diskSequence, loadRegistry(t, store).ListStores()[0].StartSequence)
	}
}
