package registry

import (
	"errors"
	"testing"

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
	registry.config.CheckRedundancy = func(uint64) error { return errors.New("no quorum") }
	requireRetirement(first, false)
	registry.config.CheckRedundancy = func(uint64) error { return nil }
	requireRetirement(first, true)
	requireRetirement(second, false)
}
