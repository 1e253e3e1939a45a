package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

func (*testStore) ReachFaultPoint(string) {}

func TestBlockedReplicaAcknowledgesNoSplit(t *testing.T) {
	cluster := startNewRange(t)
	require.True(t, cluster.tryWrite())
	cluster.runTicks(2 * applyDeferralTicks)
	leader, client := cluster.getStore(1), &testClient{}
	require.True(t, leader.getReplica().IsLeader())
	cluster.getStore(3).core = nil
	cluster.getStore(2).getReplica().applier.blockApply(nil, nil, ErrDamaged)
	request := &Request{Client: client}
	require.Nil(t, request.SetCommand(&pb.RaftCommand{Epoch: 1, Command: &pb.RaftCommand_Split{Split: &pb.SplitRequest{
		SplitKeys: [][]byte{append(keys.AppendPrefix(nil, testKeyspaceID), 1)}, NewRangeIds: []uint64{2},
	}}}))
	leader.addEvent(func() { leader.getReplica().SubmitRequest(request) })
	cluster.runTicks(RequestTimeoutTicks + 2)
	require.Equal(t, pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, client.result.Rejection.GetCode())
}
