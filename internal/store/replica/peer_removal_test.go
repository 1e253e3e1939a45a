package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func TestPeerRemovalIsLosslessOnlyIfFencedAndNotAwaited(t *testing.T) {
	cluster := startWithRanges(t, 3)
	isLossless := func(deadStoreID uint64, fencedStoreIDs ...uint64) bool {
		manager := cluster.getProcess(2).manager
		manager.AnnounceFences(fencedStoreIDs, 1)
		response, err := AdminServer{Manager: manager}.CheckPeerRemoval(t.Context(), &pb.CheckPeerRemovalRequest{DeadStoreId: deadStoreID})
		require.NoError(t, err)
		return response.IsLossless
	}
	cluster.requireConsistency()
	cluster.crashStore(1)
	require.True(t, isLossless(4))
	require.False(t, isLossless(1))
	require.True(t, isLossless(1, 1))
	cluster.crashStore(2)
	cluster.startStore(2)
	cluster.waitForAwaitedStores(2, 1)
	require.False(t, isLossless(1, 1))
}
