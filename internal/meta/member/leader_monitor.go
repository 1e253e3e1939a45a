package member

// etcd's election timeout must outlast the leader's syncs, which delay its heartbeats. A ping needs no disk, so
// followers ping the leader and campaign as soon as it fails to answer. That is Raft's pre-vote: it succeeds
// only if a majority has given up the leader. See journal/failover.md.

import (
	"context"
	"math/rand/v2"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/raft/v3"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc"
)

const (
	leaderProbeInterval = 100 * time.Millisecond
	// preVoteInterval separates the first campaigns of two followers. The pause between pre-votes grows by it.
	preVoteInterval = 30 * time.Millisecond
	// voteTimeout is the least time for an election that has passed its pre-vote, which needs two syncs.
	voteTimeout = 250 * time.Millisecond
	// After maxCampaignDuration, only etcd's own timeout starts elections.
	maxCampaignDuration = electionTickCount * tickMilliseconds * time.Millisecond
)

// leaderMonitor is a follower's failure detector for one leader.
type leaderMonitor struct {
	server *etcdserver.EtcdServer
	leader *membership.Member
	peer   rpc.PeerMonitor
	// campaignReadCount is the read count of the peer's client at the last campaign.
	campaignReadCount uint64
	// wakeups has a capacity of 1.
	wakeups chan struct{}
}

// monitorLeaders returns when ctx ends.
func (member *Member) monitorLeaders(ctx context.Context, server *etcdserver.EtcdServer) {
	// This pool has no relays, since etcd's messages have none.
	pool := rpc.NewPool(member.config.Credentials)
	defer pool.Close()
	// A monitor outlives its leader's term, so that a wrong suspicion lengthens the next timeout.
	monitors := map[types.ID]*leaderMonitor{}
	for concurrency.SleepUntilTick(ctx, concurrency.System, leaderProbeInterval) == nil {
		if leader := server.Cluster().Member(server.Leader()); leader != nil && leader.ID != server.MemberID() {
			if monitors[leader.ID] == nil {
				monitors[leader.ID] = newLeaderMonitor(server, leader, pool)
			}
			monitors[leader.ID].runUntilReplaced(ctx)
		}
	}
}

func newLeaderMonitor(server *etcdserver.EtcdServer, leader *membership.Member, pool *rpc.Pool) *leaderMonitor {
	monitor := &leaderMonitor{server: server, leader: leader, wakeups: make(chan struct{}, 1)}
	monitor.peer.OnSuspicion = monitor.sendWakeup
	monitor.peer.Client = pool.NewProbeClient(getAddress(leader), func(error, bool) { monitor.sendWakeup() })
	return monitor
}

func (monitor *leaderMonitor) sendWakeup() {
	select {
	case monitor.wakeups <- struct{}{}:
	default:
	}
}

func (monitor *leaderMonitor) isLeaderReplaced() bool {
	leaderID := monitor.server.Lead()
	return leaderID != raft.None && leaderID != uint64(monitor.leader.ID)
}

// runUntilReplaced campaigns only if the leader has responded since the last campaign. A cause that fails
// every new connection, such as an expired certificate, would otherwise depose one leader after another.
func (monitor *leaderMonitor) runUntilReplaced(ctx context.Context) {
	for ctx.Err() == nil && !monitor.isLeaderReplaced() {
		monitor.peer.SendProbe()
		if readCount := monitor.peer.Client.GetReadCount(); monitor.peer.HasFailed() && readCount != monitor.campaignReadCount {
			monitor.campaignReadCount = readCount
			monitor.runCampaigns(ctx)
		}
		select {
		case <-monitor.wakeups:
		case <-time.After(concurrency.GetTickDelay(leaderProbeInterval)):
		}
	}
}

// getRank returns the number of other followers that campaign before this one.
func (monitor *leaderMonitor) getRank() (rank int) {
	for _, peer := range monitor.server.Cluster().Members() {
		if !peer.IsLearner && peer.ID != monitor.leader.ID && peer.ID < monitor.server.MemberID() {
			rank++
		}
	}
	return rank
}

func (monitor *leaderMonitor) runCampaigns(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maxCampaignDuration)
	defer cancel()
	// The calls of node fail only if ctx has ended or etcd has stopped.
	node := *getEtcdField[raft.Node](monitor.server, "r", "Node")
	_ = node.ForgetLeader(ctx)
	knownTerm, delay := node.Status().GetTerm(), time.Duration(monitor.getRank())*preVoteInterval
	for concurrency.Sleep(ctx, concurrency.System, delay) == nil && !monitor.isLeaderReplaced() && monitor.peer.HasFailed() {
		if term := node.Status().GetTerm(); term != knownTerm {
			knownTerm, delay = term, voteTimeout+rand.N(voteTimeout)
		} else {
			_ = node.Campaign(ctx)
			delay = min(delay+preVoteInterval, leaderProbeInterval)
		}
	}
}
