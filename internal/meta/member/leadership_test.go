package member

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/quorum"
	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/rpc/pb"
)

// fakeServer is member 1.
type fakeServer struct {
	publishedState
	term, voterCount, appliedIndex uint64
	statusCallCount                int
}

func (server *fakeServer) getPublishedState() (publishedState, bool) {
	return server.publishedState, server.appliedIndex == server.commitIndex
}

func (server *fakeServer) getStatus() (status raft.Status) {
	server.statusCallCount++
	status.ID, status.HardState, status.Config.Voters[0] = 1, &raftpb.HardState{Term: new(server.term)}, quorum.MajorityConfig{}
	if server.leaderID == status.ID {
		status.RaftState = raft.StateLeader
	}
	for index := range server.voterCount {
		status.Config.Voters[0][index+1] = struct{}{}
	}
	return status
}

func startLeaderTerm(voterCount uint64) (*fakeServer, *leaderTerm) {
	server := &fakeServer{publishedState: publishedState{leaderID: 1}, term: 5, voterCount: voterCount}
	return server, findLeaderTerm(server)
}

func TestReplyCompletesQuorum(t *testing.T) {
	for name, test := range map[string]struct {
		voterCount, followerID, followedID uint64
		expected                           bool
	}{
		"follower":                   {3, 2, 1, true},
		"follower of another leader": {3, 2, 3, false},
		"follower without a leader":  {3, 2, 0, false},
		"follower is not a voter":    {3, 9, 1, false},
		"follower is the leader":     {3, 1, 1, false},
		"five voters":                {5, 2, 1, false},
		"one voter":                  {1, 0, 0, true},
	} {
		_, term := startLeaderTerm(test.voterCount)
		require.Equal(t, test.expected, term.hasQuorum(&pb.LeaderProbeResponse{MemberId: test.followerID, LeaderId: test.followedID}), name)
	}
}

func TestCachedStatusEndsWithTermOrVoters(t *testing.T) {
	reply := &pb.LeaderProbeResponse{MemberId: 2, LeaderId: 1}
	for name, changeServer := range map[string]func(*fakeServer, *leaderTerm){
		"voted in a later term": func(server *fakeServer, _ *leaderTerm) { server.leaderID, server.term = 0, server.term+1 },
		"elected again": func(server *fakeServer, _ *leaderTerm) {
			server.term += 2
			server.leaderChangeCount++
		},
		"voter applied after its commit": func(server *fakeServer, term *leaderTerm) {
			server.commitIndex++
			require.True(t, term.hasQuorum(reply))
			server.voterCount++
		},
	} {
		server, term := startLeaderTerm(3)
		require.True(t, term.hasQuorum(reply), name)
		server.statusCallCount = 0
		require.True(t, term.hasQuorum(reply), name)
		require.Zero(t, server.statusCallCount, name)
		changeServer(server, term)
		require.False(t, term.hasQuorum(reply), name)
	}
}

func TestEtcdDefinesLeaderChangeCounter(t *testing.T) {
	require.NotNil(t, leaderChangeCounter)
}
