package multiraft

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/rpc/pb"
)

func TestDamagedLeaderRepeatsLostTransfer(t *testing.T) {
	cluster := startNewRange(t)
	require.True(t, cluster.tryWrite())
	first := cluster.getStore(1)
	require.True(t, first.getReplica().IsLeader())
	cluster.getStore(3).core = nil
	require.True(t, cluster.tryWrite())
	isLost := false
	cluster.filterBatch = func(batch *pb.RaftBatch) bool {
		if isLost {
			return true
		}
		isLost = slices.ContainsFunc(batch.Messages, func(message *pb.RaftMessage) bool { return message.RaftType == int32(raftpb.MsgTimeoutNow) })
		return !isLost
	}
	first.addEvent(func() { first.getReplica().snapshots.startRepair(ErrDamaged) })
	cluster.runTicks(5 * transferTimeoutTicks)
	require.True(t, isLost)
	require.True(t, cluster.getStore(2).getReplica().IsLeader())
}
