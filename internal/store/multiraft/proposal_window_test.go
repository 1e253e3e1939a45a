package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func TestPrewritesBeyondWindowWaitOldestFirst(t *testing.T) {
	const valueBytes, admittedCount = initialWindowBytes / 4, 4
	cluster := startNewRange(t)
	require.True(t, cluster.tryWrite())
	leader := cluster.getStore(cluster.getStore(1).getReplica().election.leaderID)
	queue := &leader.getReplica().requests
	submitPrewrites := func(startTimestamps ...uint64) (clients []*testClient) {
		for _, startTimestamp := range startTimestamps {
			clients = append(clients, &testClient{})
			request := &Request{Client: clients[len(clients)-1]}
			prewrite := &pb.PrewriteRequest{StartTimestamp: startTimestamp, Mutations: []*pb.Mutation{{Value: make([]byte, valueBytes)}}}
			require.Nil(t, request.SetCommand(&pb.RaftCommand{Epoch: 1, Command: &pb.RaftCommand_Data{Data: &pb.DataCommand{Command: &pb.DataCommand_Prewrite{Prewrite: prewrite}}}}))
			leader.addEvent(func() { leader.getReplica().SubmitRequest(request) })
		}
		return clients
	}

	cluster.filterBatch = func(*pb.RaftBatch) bool { return false }
	refused := submitPrewrites(1, 2, 3, 4, 5, 6)[admittedCount:]
	cluster.runTicks(maxThrottledTicks + 1)
	require.Len(t, queue.proposals, admittedCount)
	for _, client := range refused {
		require.Equal(t, pb.ErrorCode_ERROR_CODE_OVERLOADED, client.result.Rejection.GetCode())
	}

	waiting := submitPrewrites(7, 8, 5, 6)
	cluster.filterBatch = func(*pb.RaftBatch) bool { return true }
	cluster.runTicks(maxThrottledTicks)
	require.IsIncreasing(t, []uint64{0, waiting[2].result.Index, waiting[3].result.Index, waiting[0].result.Index, waiting[1].result.Index})
}

func TestWindowFollowsCommitDelay(t *testing.T) {
	window, committed := proposalWindow{throttled: []*Request{{}}}, &Request{data: make([]byte, initialWindowBytes)}
	for _, step := range []struct{ delayTicks, expectedBytes uint64 }{
		{targetDelayTicks + 1, initialWindowBytes / 2}, {targetDelayTicks + 1, minWindowBytes}, {targetDelayTicks, minWindowBytes + initialWindowBytes},
	} {
		window.recordCommit(committed, step.delayTicks)
		require.Equal(t, step.expectedBytes, window.limitBytes)
	}
}
