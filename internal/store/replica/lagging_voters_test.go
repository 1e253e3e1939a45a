package replica

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func TestVoterIsReportedUntilItHasItsSnapshot(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, nil)
	slots := cluster.getProcess(3).manager.snapshots.incomingSlots
	for range maxIncomingSnapshotCount {
		require.NoError(t, slots.Acquire(t.Context()))
	}
	cluster.createRanges(nil, 1, 2)
	cluster.incrementCounter(makeKey(0))
	waitForReport := func(isExpected bool) (voters []*pb.LaggingVoter) {
		cluster.waitUntil("the report changes", func() error {
			var first, second pb.StoreStatistics
			cluster.getProcess(1).manager.FillStatistics(&first)
			cluster.getProcess(2).manager.FillStatistics(&second)
			if voters = slices.Concat(first.LaggingVoters, second.LaggingVoters); (len(voters) > 0) != isExpected {
				return fmt.Errorf("lagging_voters=%v", voters)
			}
			return nil
		})
		return voters
	}
	require.EqualValues(t, 3, waitForReport(true)[0].StoreId)
	slots.Release()
	waitForReport(false)
	cluster.requireConsistency()
}
