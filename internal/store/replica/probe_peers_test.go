package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func TestProbeFindsCutLinkBetweenFollowers(t *testing.T) {
	cluster := startWithRanges(t, 4)
	cluster.changeRange(makeKey(0), cluster.makeTransfer(3))
	cluster.network.blockedLinks.Store(link{1, 2}, true)
	for stoppingStoreID, expectedIDs := range map[uint64][]uint64{3: {2}, 4: nil} {
		response, err := AdminServer{Manager: cluster.getProcess(1).manager}.ProbePeers(t.Context(), &pb.ProbePeersRequest{StoppingStoreId: stoppingStoreID})
		require.NoError(t, err)
		require.Equal(t, expectedIDs, response.UnreachableStoreIds)
	}
}
