package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

// suspicionTicks is failuredetector.MinTimeout in whole ticks, and the tick in which the silence began.
const suspicionTicks = 4

func startLedRange(t *testing.T) *testCluster {
	cluster := startNewRange(t)
	require.True(t, cluster.tryWrite())
	cluster.runTicks(2)
	require.True(t, cluster.getStore(1).getReplica().IsLeader())
	return cluster
}

// retryWrite submits a write at each tick, and reports whether one has succeeded.
func (store *testStore) retryWrite(tickCount int) bool {
	for range tickCount {
		client := store.submitWrite()
		if store.cluster.runTicks(1); client.result != nil && client.result.Rejection == nil {
			return true
		}
	}
	return false
}

func TestRequestReplacesSuspectedLeaderBeforeItIsDead(t *testing.T) {
	for name, test := range map[string]struct{ laggingStoreID, expectedLeaderID uint64 }{
		"equal logs": {0, 2}, "the candidate lags": {2, 3}, "the voter lags": {3, 2},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startLedRange(t)
			cluster.filterBatch = func(batch *pb.RaftBatch) bool { return batch.ToStoreId != test.laggingStoreID }
			require.True(t, cluster.getStore(1).retryWrite(1))
			cluster.getStore(1).core, cluster.filterBatch = nil, func(*pb.RaftBatch) bool { return true }
			// Store 3 starts to probe the leader only at the pre-vote of store 2.
			cluster.getStore(2).retryWrite(2 * suspicionTicks)
			expectedLeader := cluster.getStore(test.expectedLeaderID)
			require.True(t, expectedLeader.getReplica().IsLeader())
			require.True(t, expectedLeader.core.IsStoreAlive(1))
		})
	}
}

func TestOneSuspiciousFollowerDeposesNoLeader(t *testing.T) {
	cluster := startLedRange(t)
	leader := cluster.getStore(1).getReplica()
	term := leader.log.Record.Term
	cluster.filterBatch = func(batch *pb.RaftBatch) bool { return batch.FromStoreId == 3 || batch.ToStoreId == 3 }
	require.False(t, cluster.getStore(2).retryWrite(4*peerTimeoutTicks))
	require.True(t, leader.IsLeader())
	require.Equal(t, term, cluster.getStore(3).getReplica().log.Record.Term)
}

func TestLeaderAbortsTransferToStoppedStore(t *testing.T) {
	cluster := startLedRange(t)
	leader := cluster.getStore(1)
	cluster.getStore(2).core = nil
	leader.addEvent(func() {
		leader.getReplica().election.startTransfer(leader.getReplica().getDescriptor().FindReplica(2))
		leader.core.HandleDisconnection(2, true)
	})
	require.True(t, leader.retryWrite(2))
}

func TestRepeatedSilenceIsNoLongerSuspected(t *testing.T) {
	cluster := startLedRange(t)
	peers := &cluster.getStore(2).core.peers
	for _, isSuspicionExpected := range []bool{true, false, false} {
		cluster.filterBatch = func(*pb.RaftBatch) bool { return false }
		peers.expectReply(peers.getPeer(1))
		cluster.runTicks(suspicionTicks)
		require.Equal(t, isSuspicionExpected, peers.isStoreSuspected(1))
		cluster.filterBatch = func(*pb.RaftBatch) bool { return true }
		cluster.runTicks(1)
	}
}

func TestLeaderHandsOverOnlyIfItAlonePausesRepeatedly(t *testing.T) {
	for name, test := range map[string]struct {
		pauseCount   int
		peerDelay    time.Duration
		isHandedOver bool
	}{
		"repeated pauses": {3, time.Millisecond, true},
		"one pause":       {1, time.Millisecond, false},
		"busy host":       {3, 40 * time.Millisecond, false},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startLedRange(t)
			for _, store := range cluster.stores {
				for range 3 {
					store.core.RecordTickDelay(test.peerDelay)
				}
			}
			cluster.runTicks(1)
			require.True(t, cluster.tryWrite())
			for range test.pauseCount {
				cluster.getStore(1).core.RecordTickDelay(200 * time.Millisecond)
			}
			cluster.runTicks(2)
			require.Equal(t, test.isHandedOver, !cluster.getStore(1).getReplica().IsLeader())
		})
	}
}

func TestLeaderHandsOverOnlyIfItAloneLosesPackets(t *testing.T) {
	for peerLoss, isHandedOver := range map[uint64]bool{1000: true, 20_000: false} {
		cluster := startLedRange(t)
		for _, store := range cluster.stores {
			store.core.Status.RetransmittedPerMillion.Store(peerLoss)
		}
		cluster.runTicks(1)
		require.True(t, cluster.tryWrite())
		cluster.getStore(1).core.Status.RetransmittedPerMillion.Store(50_000)
		cluster.runTicks(slowStoreTicks + 2)
		require.Equal(t, isHandedOver, !cluster.getStore(1).getReplica().IsLeader())
	}
}
