package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

// runPrewrite returns the error code of a prewrite on store 1.
func (cluster *testCluster) runPrewrite() pb.ErrorCode {
	leader, client := cluster.getStore(1), &testClient{}
	request, prewrite := &Request{Client: client}, &pb.DataCommand{Command: &pb.DataCommand_Prewrite{Prewrite: &pb.PrewriteRequest{}}}
	require.Nil(cluster.t, request.SetCommand(&pb.RaftCommand{Epoch: 1, Command: &pb.RaftCommand_Data{Data: prewrite}}))
	leader.addEvent(func() { leader.getReplica().SubmitRequest(request) })
	for client.result == nil {
		cluster.runTicks(1)
	}
	return client.result.Rejection.GetCode()
}

func TestLeaderRefusesWritesForFullFollowers(t *testing.T) {
	cluster := startNewRange(t)
	cluster.getStore(2).core.Status.IsDiskFull.Store(true)
	cluster.getStore(3).core.Status.IsDiskFull.Store(true)
	require.True(t, cluster.tryWrite())
	require.Equal(t, pb.ErrorCode_ERROR_CODE_DISK_FULL, cluster.runPrewrite())
	cluster.runTicks(peerTimeoutTicks)
	cluster.getStore(3).core.Status.IsDiskFull.Store(false)
	cluster.runTicks(peerTimeoutTicks)
	require.Zero(t, cluster.runPrewrite())
}

func TestExhaustedFollowerGetsEntriesOnlyForQuorum(t *testing.T) {
	cluster := startNewRange(t)
	follower := cluster.getStore(3)
	follower.core.Status.IsDiskFull.Store(true)
	follower.core.Status.IsDiskExhausted.Store(true)
	require.True(t, cluster.tryWrite())
	lastIndex := follower.getReplica().log.Record.LastIndex
	require.Zero(t, cluster.runPrewrite())
	cluster.runTicks(peerTimeoutTicks)
	require.Equal(t, lastIndex, follower.getReplica().log.Record.LastIndex)
	cluster.getStore(2).core = nil
	require.True(t, cluster.tryWrite())
}

func TestExhaustedFollowerBehindTruncatedLogIsReported(t *testing.T) {
	cluster := startNewRange(t)
	require.True(t, cluster.tryWrite())
	leader, follower := cluster.getStore(1), cluster.getStore(3)
	follower.core.Status.IsDiskFull.Store(true)
	follower.core.Status.IsDiskExhausted.Store(true)
	leader.core.config.MaxLogBytes = 1
	for range 10 {
		require.True(t, cluster.tryWrite())
	}
	cluster.runTicks(2 * snapshotRetryTicks)
	voters := leader.core.collectLaggingVoters()
	require.Len(t, voters, 1)
	require.EqualValues(t, 3, voters[0].StoreId)
}
