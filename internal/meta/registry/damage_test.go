package registry

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

func TestOnlyOneRedundantDamagedDiskIsRetired(t *testing.T) {
	registry := loadRegistry(t, metakvtest.NewMemory(concurrency.System))
	first, second := makeEmptyRequest(1), makeEmptyRequest(2)
	second.Name, second.Address = "second", "host:2"
	for _, request := range []*pb.RegisterStoreRequest{first, second} {
		request.StoreId = registerStore(t, registry, request).StoreId
		request.ClusterId, request.IsDatabaseDamaged = registry.clusterID, true
	}
	registry.config.CheckRedundancy = func(uint64) error { return errors.New("no quorum") }
	requireRetirement := func(request *pb.RegisterStoreRequest, isExpected bool) {
		response, err := registry.RecordHeartbeat(t.Context(), &pb.HeartbeatRequest{ClusterId: request.ClusterId, StoreId: request.StoreId, ProcessId: request.ProcessId, IsDatabaseDamaged: true})
		require.NoError(t, err)
		require.Equal(t, isExpected, response.IsRetired)
		registration := registerStore(t, registry, request)
		require.Equal(t, isExpected, registration.IsRetired)
		require.Empty(t, registration.Refusal)
	}
	registry.config.CheckScrubbedRedundancy = func(uint64, time.Time) error { return errors.New("no quorum") }
	requireRetirement(first, false)
	registry.config.CheckScrubbedRedundancy = func(uint64, time.Time) error { return nil }
	requireRetirement(first, true)
	requireRetirement(second, false)
}

func TestDamagedDiskWaitsForLaterScrubOfPeer(t *testing.T) {
	registry := loadRegistry(t, metakvtest.NewMemory(concurrency.System))
	request := makeEmptyRequest(1)
	request.StoreId = registerStore(t, registry, request).StoreId
	request.ClusterId, request.IsDatabaseDamaged = registry.clusterID, true
	peer := Store{LastContactTime: concurrency.GetMonotonicTime(concurrency.System).Add(time.Hour), Statistics: &pb.StoreStatistics{}}
	registry.config.CheckScrubbedRedundancy = func(_ uint64, minScrubTime time.Time) error {
		if !peer.IsScrubbedSince(minScrubTime) {
			return errors.New("no quorum")
		}
		return nil
	}
	for _, scrubAge := range []time.Duration{0, 2 * time.Hour, time.Minute} {
		peer.Statistics.ScrubAgeMilliseconds = uint64(scrubAge.Milliseconds())
		response := registerStore(t, registry, request)
		require.Equal(t, scrubAge == time.Minute, response.IsRetired, "scrub_age=%v", scrubAge)
		require.Equal(t, !response.IsRetired, response.Refusal == pendingScrubRefusal, "scrub_age=%v", scrubAge)
	}
}

func TestDamageReportRequestsScrubOfPeers(t *testing.T) {
	registry := loadRegistry(t, metakvtest.NewMemory(concurrency.System))
	damagedID, peer := registerStore(t, registry, makeEmptyRequest(1)).StoreId, makeEmptyRequest(2)
	peer.Name, peer.Address = "second", "host:2"
	heartbeat := &pb.HeartbeatRequest{ClusterId: registry.clusterID, StoreId: registerStore(t, registry, peer).StoreId, ProcessId: peer.ProcessId}
	getMaxScrubAge := func() uint64 {
		response, err := registry.RecordHeartbeat(t.Context(), heartbeat)
		require.NoError(t, err)
		return response.MaxScrubAgeMilliseconds
	}
	require.Zero(t, getMaxScrubAge())
	registry.recordDamageReport(damagedID)
	time.Sleep(5 * time.Millisecond)
	require.Positive(t, getMaxScrubAge())
	heartbeat.Statistics = &pb.StoreStatistics{ScrubAgeMilliseconds: 1}
	require.Zero(t, getMaxScrubAge())
}
