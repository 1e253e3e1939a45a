package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func TestReturningStoreWaitsForCatchUpBudget(t *testing.T) {
	const debtTicks = 100
	for name, testCase := range map[string]struct {
		nextIsolatedStoreID uint64
		hangsDisk, isIdle   bool
		maxTickCount        int
	}{
		"budget refills":         {maxTickCount: debtTicks},
		"traffic ends":           {isIdle: true, maxTickCount: 10},
		"other follower fails":   {nextIsolatedStoreID: 2, maxTickCount: 10},
		"other disk has stalled": {hangsDisk: true, maxTickCount: 10},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startNewRange(t)
			require.True(t, cluster.tryWrite())
			leader, returning, isolatedStoreID := cluster.getStore(1), cluster.getStore(3), uint64(3)
			cluster.filterBatch = func(batch *pb.RaftBatch) bool {
				return batch.FromStoreId != isolatedStoreID && batch.ToStoreId != isolatedStoreID
			}
			runTraffic := func(tickCount int) {
				for range tickCount {
					request, resolve := &Request{Client: &testClient{}}, &pb.DataCommand{Command: &pb.DataCommand_Resolve{Resolve: &pb.ResolveRequest{}}}
					require.Nil(t, request.SetCommand(&pb.RaftCommand{Epoch: 1, Command: &pb.RaftCommand_Data{Data: resolve}}))
					leader.addEvent(func() { leader.getReplica().SubmitRequest(request) })
					cluster.runTicks(1)
				}
			}
			runTraffic(2 * peerTimeoutTicks)
			missedIndex := leader.getReplica().log.Record.LastIndex

			// The debt stands for the backlogs of other ranges.
			leader.core.catchUp.entryCount, isolatedStoreID = -debtTicks*minCatchUpCount, 0
			runTraffic(20)
			require.Less(t, returning.getReplica().log.Record.LastIndex, missedIndex)
			require.Len(t, leader.core.collectLaggingVoters(), 1)

			isolatedStoreID, cluster.getStore(2).isDiskHung = testCase.nextIsolatedStoreID, testCase.hangsDisk
			if testCase.isIdle {
				cluster.runTicks(testCase.maxTickCount)
			} else {
				runTraffic(testCase.maxTickCount)
			}
			require.GreaterOrEqual(t, returning.getReplica().log.Record.LastIndex, missedIndex)
			require.Empty(t, leader.core.collectLaggingVoters())
			require.True(t, leader.getReplica().IsLeader())
		})
	}
}
