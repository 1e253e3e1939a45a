package registry

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"rangefill/internal/concurrency"
	"rangefill/internal/metakv"
	"rangefill/internal/rpc/pb"
)

func loadRegistry(t *testing.T, store metakv.Store) *Registry {
	registry, err := Load(t.Context(), store, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return registry
}

func makeEmptyRequest(processID uint64) *pb.RegisterStoreRequest {
	return &pb.RegisterStoreRequest{Name: "store", Address: "host:1", ProcessId: processID, RegistrationId: concurrency.System.Uint64()}
}

func registerStore(t *testing.T, registry *Registry, request *pb.RegisterStoreRequest) *pb.RegisterStoreResponse {
	response, err := registry.Register(request)
	require.NoError(t, err)
	return response
}

func restartStore(t *testing.T, registry *Registry, processID, diskSequence uint64) *pb.RegisterStoreResponse {
	request := makeEmptyRequest(processID)
	request.StoreId, request.ClusterId, request.DiskSequence = 1, registry.clusterID, diskSequence
	return registerStore(t, registry, request)
}

func sendHeartbeat(t *testing.T, registry *Registry, diskSequence uint64) (isRetired bool) {
	isRetired, err := registry.RecordHeartbeat(&pb.HeartbeatRequest{ClusterId: registry.clusterID, StoreId: 1, DiskSequence: diskSequence})
	require.NoError(t, err)
	return isRetired
}

func TestOldDiskIsRetiredByTheNextLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := metakv.NewMemory(concurrency.System)
		first := loadRegistry(t, store)
		go func() { _ = first.Run() }()
		registerStore(t, first, makeEmptyRequest(1))
		require.False(t, sendHeartbeat(t, first, 10))
		require.False(t, sendHeartbeat(t, first, 9), "a delayed heartbeat")
		time.Sleep(2 * sequenceFlushInterval)

		second := loadRegistry(t, store)
		require.Error(t, first.MarkLost(1), "the old leader is fenced")
		require.True(t, restartStore(t, second, 2, 9).IsRetired)
		require.False(t, restartStore(t, second, 3, 10).IsRetired, "a retirement may have answered a delayed request")
		require.False(t, sendHeartbeat(t, second, 11))
		require.False(t, restartStore(t, second, 3, 10).IsRetired, "a duplicate registration")
	})
}

func TestEmptyDiskReplacesTheStoreWithItsName(t *testing.T) {
	registry := loadRegistry(t, metakv.NewMemory(concurrency.System))
	firstRequest := makeEmptyRequest(1)
	require.EqualValues(t, 1, registerStore(t, registry, firstRequest).StoreId)
	require.EqualValues(t, 2, registerStore(t, registry, makeEmptyRequest(2)).StoreId)
	require.True(t, sendHeartbeat(t, registry, 1))
	require.True(t, restartStore(t, registry, 3, 100).IsRetired)

	require.EqualValues(t, 1, registerStore(t, registry, firstRequest).StoreId, "a delayed duplicate")
	stores := registry.ListStores()
	require.Len(t, stores, 2)
	require.True(t, stores[0].IsLost && !stores[0].IsAlive && !stores[1].IsLost)
}

func TestRegistrationsThatAreRefused(t *testing.T) {
	registry := loadRegistry(t, metakv.NewMemory(concurrency.System))
	registerStore(t, registry, makeEmptyRequest(1))
	sameName := makeEmptyRequest(2)
	sameName.Address = "host:2"
	_, err := registry.Register(sameName)
	require.ErrorContains(t, err, "--name")

	_, err = registry.Register(&pb.RegisterStoreRequest{StoreId: 1, ClusterId: "other"})
	require.Equal(t, codes.FailedPrecondition, status.Code(err))
	_, err = registry.RecordHeartbeat(&pb.HeartbeatRequest{StoreId: 1, ClusterId: "other"})
	require.Equal(t, codes.FailedPrecondition, status.Code(err))

	require.NoError(t, registry.MarkDraining(1))
	require.NoError(t, registry.MarkLost(1))
	_, err = registry.Register(makeEmptyRequest(1))
	require.ErrorContains(t, err, "was removed")
	require.EqualValues(t, 2, registerStore(t, registry, makeEmptyRequest(3)).StoreId)
}

func TestLivenessIgnoresPausesOfTheLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry := loadRegistry(t, metakv.NewMemory(concurrency.System))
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
