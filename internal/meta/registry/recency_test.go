package registry

import (
	"errors"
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
		request.PreviousStartSequence = registry.ListStores()[0].StartSequence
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

func TestSuccessorUnderAnotherCopyOfMetaHasUnknownRecency(t *testing.T) {
	registry := loadRegistry(t, metakvtest.NewMemory(concurrency.System))
	registry.sequences[1] = 5
	current := record{ID: 1, ProcessID: 2, DiskProcessID: 2, DiskRecency: pb.DiskRecency_DISK_RECENCY_LAST_OBSERVED}
	assessDisk := func(diskProcessID uint64, takeoverIDs ...uint64) pb.DiskRecency {
		return registry.assessRecency(current, &pb.RegisterStoreRequest{DiskProcessId: diskProcessID, Takeovers: &pb.Takeovers{ProcessIds: takeoverIDs}})
	}
	require.Equal(t, pb.DiskRecency_DISK_RECENCY_UNKNOWN, assessDisk(3, 1, 2, 3), "process 3 may have taken over a copy that lacks the last writes of process 2")
	require.Equal(t, pb.DiskRecency_DISK_RECENCY_UNKNOWN, assessDisk(3, 1, 3), "process 2 has served on another copy of the disk")
	require.Equal(t, pb.DiskRecency_DISK_RECENCY_UNKNOWN, assessDisk(1, 1, 2), "the disk was copied during the takeover")
}

func TestStartSequenceRisesWithEachProcess(t *testing.T) {
	store := metakvtest.NewMemory(concurrency.System)
	registerStore(t, loadRegistry(t, store), makeEmptyRequest(1))
	for index, diskSequence := range []uint64{1, 50, 51} {
		registry, request := loadRegistry(t, store), makeEmptyRequest(uint64(index+1))
		request.StoreId, request.ClusterId, request.DiskSequence, request.DiskProcessId = 1, registry.clusterID, diskSequence, request.ProcessId
		request.PreviousStartSequence = registry.ListStores()[0].StartSequence
		require.Equal(t, map[uint64]uint64{1: diskSequence}, registerStore(t, registry, request).StartSequences)
		require.Equal(t, diskSequence, loadRegistry(t, store).ListStores()[0].StartSequence)
	}
}

// Processes 2 and 3 start on copies of the disk that process 1 has left at sequence 5.
func TestOnlyOneOfTwoCopiesTakesOver(t *testing.T) {
	registry := loadRegistry(t, metakvtest.NewMemory(concurrency.System))
	registerDisk := func(processID, diskProcessID, diskSequence, previousStartSequence uint64) *pb.RegisterStoreResponse {
		request := makeEmptyRequest(processID)
		request.StoreId, request.ClusterId, request.DiskProcessId = 1, registry.clusterID, diskProcessID
		request.DiskSequence, request.PreviousStartSequence = diskSequence, previousStartSequence
		return registerStore(t, registry, request)
	}
	registerStore(t, registry, makeEmptyRequest(1))
	registerDisk(1, 1, 1, 0)
	for _, processID := range []uint64{2, 3} {
		require.Equal(t, pb.DiskRecency_DISK_RECENCY_LAST_OBSERVED, registerDisk(processID, 1, 5, 0).DiskRecency)
	}
	require.False(t, registerDisk(2, 2, 6, 1).IsSuperseded)
	require.True(t, registerDisk(3, 3, 6, 1).IsSuperseded)
	require.False(t, registerDisk(2, 2, 6, 1).IsSuperseded, "a duplicate")

	require.Equal(t, pb.DiskRecency_DISK_RECENCY_UNKNOWN, registerDisk(4, 3, 6, 0).DiskRecency)
	require.Equal(t, pb.DiskRecency_DISK_RECENCY_UNKNOWN, registerDisk(5, 4, 7, 0).DiskRecency, "process 4 has not taken over")
	require.True(t, registerDisk(4, 4, 7, 6).IsSuperseded, "a delayed request")
	require.Equal(t, uint64(8), registerDisk(5, 5, 8, 6).StartSequences[1])
}

func TestUnprovedStartMarksStoreUntilItsNextTakeover(t *testing.T) {
	store := metakvtest.NewMemory(concurrency.System)
	registry := loadRegistry(t, store)
	registerDisk := func(processID, diskProcessID, diskSequence uint64) (mayLackLaterProcess bool) {
		request := makeEmptyRequest(processID)
		request.StoreId, request.ClusterId, request.DiskProcessId, request.DiskSequence = 1, registry.clusterID, diskProcessID, diskSequence
		request.PreviousStartSequence = registry.ListStores()[0].StartSequence
		return registerStore(t, registry, request).MayLackLaterProcess
	}
	registerStore(t, registry, makeEmptyRequest(1))
	registerDisk(1, 1, 1)
	registry = loadRegistry(t, store)
	require.False(t, registry.mayLackLaterProcess(registry.stores[1].record), "meta has restarted with a proof")

	config := registry.config
	config.Baseline, config.HasResumedWithoutProof = new(Baseline), true
	_, err := Load(t.Context(), config)
	require.NoError(t, err)
	registry = loadRegistry(t, store)
	require.True(t, registerDisk(2, 1, 5), "a later restart with a proof keeps the mark")
	require.True(t, registerDisk(3, 1, 5), "process 2 has crashed during its start")
	registerDisk(3, 3, 6)
	require.False(t, registerDisk(4, 3, 7))
}

func TestAcceptedOldDiskOfLastProcessHasNoProof(t *testing.T) {
	registry := loadRegistry(t, metakvtest.NewMemory(concurrency.System))
	registry.config.CheckRedundancy = func(uint64) error { return errors.New("no quorum") }
	registerDisk := func(processID, diskProcessID, diskSequence uint64) *pb.RegisterStoreResponse {
		request := makeEmptyRequest(processID)
		request.StoreId, request.ClusterId, request.DiskProcessId, request.DiskSequence = 1, registry.clusterID, diskProcessID, diskSequence
		return registerStore(t, registry, request)
	}
	registerStore(t, registry, makeEmptyRequest(1))
	registerDisk(1, 1, 1)
	sendHeartbeat(t, registry, 10)
	require.NotEmpty(t, registerDisk(2, 1, 5).Refusal)
	require.NoError(t, registry.AcceptOldDisk("store"))
	response := registerDisk(2, 1, 5)
	require.Empty(t, response.Refusal)
	require.Equal(t, pb.DiskRecency_DISK_RECENCY_UNKNOWN, response.DiskRecency)
}
