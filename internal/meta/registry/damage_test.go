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
	requireRetirement := func(request *pb.RegisterStoreRequest, isExpected bool) {
		response, err := registry.RecordHeartbeat(&pb.HeartbeatRequest{ClusterId: request.ClusterId, StoreId: request.StoreId, ProcessId: request.ProcessId, IsDatabaseDamaged: true})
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
		require.Equal(t, scrubAge == time.Minute, registerStore(t, registry, request).IsRetired, "scrub_age=%v", scrubAge)
	}
}
