package registry

import (
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

func loadRegistry(t *testing.T, store metakv.Store) *Registry {
	baseline := &Baseline{}
	baseline.Load(t.Context(), concurrency.System, store)
	registry, err := Load(t.Context(), Config{
		Runtime: concurrency.System, Baseline: baseline,
		Store: store, Logger: slog.New(slog.DiscardHandler), GetHighWaterMark: func() uint64 { return 1 }, CheckRedundancy: func(uint64) error { return nil },
	})
	require.NoError(t, err)
	return registry
}

func makeEmptyRequest(processID uint64) *pb.RegisterStoreRequest {
	return &pb.RegisterStoreRequest{Name: "store", Address: "host:1", ProcessId: processID, RegistrationId: concurrency.System.Uint64()}
}

func registerStore(t *testing.T, registry *Registry, request *pb.RegisterStoreRequest) *pb.RegisterStoreResponse {
	response, err := registry.Register(t.Context(), request)
	require.NoError(t, err)
	return response
}

func restartStore(t *testing.T, registry *Registry, processID, diskSequence uint64) *pb.RegisterStoreResponse {
	request := makeEmptyRequest(processID)
	request.StoreId, request.ClusterId, request.DiskSequence = 1, registry.clusterID, diskSequence
	return registerStore(t, registry, request)
}

func sendHeartbeat(t *testing.T, registry *Registry, diskSequence uint64) (isRetired bool) {
	response, err := registry.RecordHeartbeat(t.Context(), &pb.HeartbeatRequest{
		ClusterId: registry.clusterID, StoreId: 1, DiskSequence: diskSequence, ProcessId: registry.ListStores()[0].ProcessID,
	})
	require.NoError(t, err)
	return response.IsRetired
}

func TestOldDiskIsRetiredByTheNextLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := metakvtest.NewMemory(concurrency.System)
		first := loadRegistry(t, store)
		go func() { _ = first.Run() }()
		registerStore(t, first, makeEmptyRequest(1))
		require.False(t, sendHeartbeat(t, first, 10))
		require.False(t, sendHeartbeat(t, first, 9), "a delayed heartbeat")
		time.Sleep(2 * sequenceFlushInterval)

		second := loadRegistry(t, store)
		require.Error(t, first.AcceptLoss(1), "the old leader is fenced")
		require.True(t, restartStore(t, second, 2, 9).IsRetired)
		require.False(t, restartStore(t, second, 3, 10).IsRetired, "a retirement may have answered a delayed request")
		require.False(t, sendHeartbeat(t, second, 11))
		require.False(t, restartStore(t, second, 3, 10).IsRetired, "a duplicate registration")
	})
}

func TestOldDiskIsRefusedWhileARangeNeedsIt(t *testing.T) {
	registry := loadRegistry(t, metakvtest.NewMemory(concurrency.System))
	registry.config.CheckRedundancy = func(uint64) error { return errors.New("no quorum") }
	registerStore(t, registry, makeEmptyRequest(1))
	sendHeartbeat(t, registry, 10)
	require.Error(t, registry.AcceptOldDisk("store"))
	response := restartStore(t, registry, 2, 5)
	require.False(t, response.IsRetired)
	require.Contains(t, response.Refusal, "accept-old-disk store")
	require.Empty(t, restartStore(t, registry, 3, 10).Refusal, "the current disk")
	require.Error(t, registry.AcceptOldDisk("store"))

	require.NotEmpty(t, restartStore(t, registry, 4, 5).Refusal)
	require.NoError(t, registry.AcceptOldDisk("store"))
	require.NotEmpty(t, restartStore(t, registry, 5, 4).Refusal, "a copy that is older than the accepted one")
	response = restartStore(t, registry, 4, 5)
	require.Empty(t, response.Refusal)
	require.Empty(t, restartStore(t, registry, 4, response.MinDiskSequence+1).Refusal)
	require.NotEmpty(t, restartStore(t, registry, 6, 1000).Refusal, "the abandoned disk")
}

func TestOldDiskFromACopyOfMetaIsRetired(t *testing.T) {
	registry := loadRegistry(t, metakvtest.NewMemory(concurrency.System))
	registerStore(t, registry, makeEmptyRequest(1))
	sendHeartbeat(t, registry, 10)
	request := makeEmptyRequest(2)
	request.StoreId, request.ClusterId, request.DiskSequence = 1, registry.clusterID, 5
	request.MetaPosition = &pb.MetaPosition{LeadershipId: 1, WriteCount: 1}
	require.True(t, registerStore(t, registry, request).IsRetired)
	require.Empty(t, registry.ListUnknownPositions())
}

func TestDiskThatARestoreHasReplacedIsRetired(t *testing.T) {
	registry := loadRegistry(t, metakvtest.NewMemory(concurrency.System))
	registerStore(t, registry, makeEmptyRequest(1))
	request := makeEmptyRequest(2)
	request.StoreId, request.ClusterId, request.DiskSequence = 1, registry.clusterID, 1000
	request.MetaPosition = &pb.MetaPosition{LeadershipId: 1, WriteCount: 1, Timestamp: 50}
	request.Takeovers = &pb.Takeovers{ProcessIds: []uint64{1, 7}}
	require.Contains(t, registerStore(t, registry, request).Refusal, "accept-old-meta")
	// The clock was set back, so the restored copy starts before Timestamp.
	takeover := makeEmptyRequest(3)
	takeover.StoreId, takeover.ClusterId, takeover.DiskSequence, takeover.DiskProcessId = 1, registry.clusterID, 10, 3
	require.Empty(t, registerStore(t, registry, takeover).Refusal, "the restored copy")
	require.True(t, registerStore(t, registry, request).IsRetired)
}

func TestProcessIsRefusedOnceItsCopyHasRegistered(t *testing.T) {
	registry := loadRegistry(t, metakvtest.NewMemory(concurrency.System))
	registerStore(t, registry, makeEmptyRequest(1))
	restartStore(t, registry, 2, 10)
	response, err := registry.RecordHeartbeat(t.Context(), &pb.HeartbeatRequest{ClusterId: registry.clusterID, StoreId: 1, DiskSequence: 20, ProcessId: 1})
	require.NoError(t, err)
	require.Contains(t, response.Refusal, "another process")
	require.False(t, restartStore(t, registry, 3, 10).IsRetired)
}

func TestLostStoreReturnsUnlessItsLossIsAccepted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry := loadRegistry(t, metakvtest.NewMemory(concurrency.System))
		go func() { _ = registry.Run() }()
		firstRequest := makeEmptyRequest(1)
		require.EqualValues(t, 1, registerStore(t, registry, firstRequest).StoreId)
		require.NoError(t, registry.PresumeLost(1))
		require.True(t, registry.ListStores()[0].IsLost)
		require.False(t, sendHeartbeat(t, registry, 1))
		require.True(t, registry.ListStores()[0].IsAlive)

		require.EqualValues(t, 2, registerStore(t, registry, makeEmptyRequest(2)).StoreId)
		require.False(t, sendHeartbeat(t, registry, 1), "a delayed heartbeat")
		require.EqualValues(t, 1, registerStore(t, registry, firstRequest).StoreId, "a delayed duplicate")
		stores := registry.ListStores()
		require.Len(t, stores, 2)
		require.True(t, stores[0].IsReplaced && !stores[0].IsAlive && !stores[0].IsLossAccepted && !stores[1].IsLost)

		time.Sleep(2 * LivenessTimeout)
		require.False(t, restartStore(t, registry, 3, 1).IsRetired)
		stores = registry.ListStores()
		require.True(t, stores[0].IsAlive && !stores[0].IsLost && stores[1].IsReplaced)

		require.NoError(t, registry.AcceptLoss(1))
		require.True(t, sendHeartbeat(t, registry, 1))
		require.True(t, restartStore(t, registry, 4, 100).IsRetired)
	})
}

func TestCopyOfMetaCannotCatchUpWithAStore(t *testing.T) {
	original, restored := metakvtest.NewMemory(concurrency.System), metakvtest.NewMemory(concurrency.System)
	deposed, current := loadRegistry(t, original), loadRegistry(t, original)
	request := makeEmptyRequest(1)
	request.StoreId, request.ClusterId = registerStore(t, current, request).StoreId, current.clusterID
	entries, _, err := original.List(t.Context(), "")
	require.NoError(t, err)
	for _, entry := range entries {
		_, err := restored.Commit(t.Context(), nil, metakv.Put(entry.Key, entry.Value))
		require.NoError(t, err)
	}
	laterRequest := makeEmptyRequest(2)
	laterRequest.Name = "later"
	request.MetaPosition = registerStore(t, current, laterRequest).MetaPosition
	laterRequest.StoreId, laterRequest.ClusterId, laterRequest.MetaPosition = 2, current.clusterID, request.MetaPosition
	_, err = deposed.Register(t.Context(), request)
	require.Equal(t, codes.Unavailable, status.Code(err))
	require.Empty(t, registerStore(t, loadRegistry(t, original), request).Refusal)

	older := loadRegistry(t, restored)
	for range 100 {
		require.NoError(t, older.AdvancePosition())
	}
	heartbeat, err := older.RecordHeartbeat(t.Context(), &pb.HeartbeatRequest{ClusterId: request.ClusterId, StoreId: 1, MetaPosition: request.MetaPosition})
	require.NoError(t, err)
	require.Contains(t, heartbeat.Refusal, "accept-old-meta")
	require.Contains(t, registerStore(t, older, request).Refusal, "accept-old-meta")
	newRequest := makeEmptyRequest(3)
	newRequest.Name = "new"
	require.NotEmpty(t, registerStore(t, older, newRequest).Refusal)

	require.NoError(t, older.AcceptPositions(older.ListUnknownPositions()))
	accepted := loadRegistry(t, restored)
	request.ProcessId = 4 // A refused store registers as a new process.
	require.Empty(t, registerStore(t, accepted, request).Refusal)
	require.EqualValues(t, 3, registerStore(t, accepted, newRequest).StoreId)
	require.Empty(t, registerStore(t, accepted, laterRequest).Refusal)
	require.True(t, accepted.ListStores()[1].IsAlive)
}

func TestRegistrationsThatAreRefused(t *testing.T) {
	registry := loadRegistry(t, metakvtest.NewMemory(concurrency.System))
	registerStore(t, registry, makeEmptyRequest(1))
	sameName := makeEmptyRequest(2)
	sameName.Address = "host:2"
	_, err := registry.Register(t.Context(), sameName)
	require.ErrorContains(t, err, "--name")

	_, err = registry.Register(t.Context(), &pb.RegisterStoreRequest{StoreId: 1, ClusterId: "other"})
	require.Equal(t, codes.FailedPrecondition, status.Code(err))
	_, err = registry.RecordHeartbeat(t.Context(), &pb.HeartbeatRequest{StoreId: 1, ClusterId: "other"})
	require.Equal(t, codes.FailedPrecondition, status.Code(err))

	require.NoError(t, registry.MarkDraining(1))
	require.NoError(t, registry.AcceptLoss(1))
	_, err = registry.Register(t.Context(), makeEmptyRequest(1))
	require.ErrorContains(t, err, "was removed")
	require.EqualValues(t, 2, registerStore(t, registry, makeEmptyRequest(3)).StoreId)
}

func TestLivenessIgnoresPausesOfTheLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry := loadRegistry(t, metakvtest.NewMemory(concurrency.System))
		registerStore(t, registry, makeEmptyRequest(1))
		time.Sleep(time.Minute)
		go func() { _ = registry.Run() }()
		time.Sleep(LivenessTimeout / 2)
		require.True(t, registry.ListStores()[0].IsAlive)
		time.Sleep(LivenessTimeout)
		require.False(t, registry.ListStores()[0].IsAlive)
		version, _ := registry.GetAddresses(0)
		sendHeartbeat(t, registry, 1)
		_, addresses := registry.GetAddresses(version)
		require.True(t, addresses[0].IsAlive)
	})
}
