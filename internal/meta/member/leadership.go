package member

import (
	"errors"
	"expvar"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/quorum"

	"rangefill/internal/rpc/pb"
)

// getRaftStatus returns the current state of server's Raft node. etcd exports it only as a variable
// of the process, so with several servers in one process only the newest has it.
func getRaftStatus(server *etcdserver.EtcdServer) (status raft.Status, isAvailable bool) {
	if getStatus, isPublished := expvar.Get("raft.status").(expvar.Func); isPublished {
		status, _ = getStatus().(raft.Status)
	}
	return status, status.ID == uint64(server.MemberID())
}

// leaderChangeCounter is etcd's, or nil if its definition has changed. etcd raises it before it stores a
// new leader's id, whereas it closes LeaderChangedNotify only afterwards.
var leaderChangeCounter = func() prometheus.Counter {
	duplicate := prometheus.NewCounter(prometheus.CounterOpts{Name: "etcd_server_leader_changes_seen_total", Help: "The number of leader changes seen."})
	registered, _ := errors.AsType[prometheus.AlreadyRegisteredError](prometheus.Register(duplicate))
	counter, _ := registered.ExistingCollector.(prometheus.Counter)
	return counter
}()

// publishedState holds values that etcd stores before it sends any message that depends on them. While they
// are unchanged, a leader has sent nothing in a later term, and has committed no membership change.
type publishedState struct {
	leaderID, commitIndex uint64
	leaderChangeCount     float64
}

// raftObserver reads the Raft state of a member.
type raftObserver interface {
	// getStatus wakes etcd's Raft goroutine, which costs as much as a message does.
	getStatus() raft.Status
	// getPublishedState returns false while the status can change without the state.
	getPublishedState() (state publishedState, isValid bool)
}

type etcdObserver struct{ server *etcdserver.EtcdServer }

func (observer etcdObserver) getStatus() raft.Status {
	if status, isAvailable := getRaftStatus(observer.server); isAvailable {
		return status
	}
	return raft.Status{}
}

func (observer etcdObserver) getPublishedState() (state publishedState, isValid bool) {
	// The id is read first, so that the count includes its election.
	state.leaderID, state.commitIndex = observer.server.Lead(), observer.server.CommittedIndex()
	var metric dto.Metric
	isValid = leaderChangeCounter != nil && leaderChangeCounter.Write(&metric) == nil
	state.leaderChangeCount = metric.GetCounter().GetValue()
	return state, isValid && observer.server.AppliedIndex() == state.commitIndex
}

// leaderTerm is one term in which this member leads. It is safe for concurrent use.
type leaderTerm struct {
	observer raftObserver
	term     uint64
	cached   atomic.Pointer[cachedStatus]
}

// cachedStatus was read after state.
type cachedStatus struct {
	raft.Status
	state publishedState
}

// findLeaderTerm returns nil unless the member leads.
func findLeaderTerm(observer raftObserver) *leaderTerm {
	if status := observer.getStatus(); status.RaftState == raft.StateLeader {
		return &leaderTerm{observer: observer, term: status.GetTerm()}
	}
	return nil
}

// hasQuorum reports whether this member is still in the term, and together with the sender of reply is a majority
// of the voters. Checked after reply has arrived, that shows that its sender does not mean a later term. reply may be nil.
func (leader *leaderTerm) hasQuorum(reply *pb.LeaderProbeResponse) bool {
	local := leader.readStatus()
	return local.RaftState == raft.StateLeader && local.GetTerm() == leader.term &&
		local.Config.Voters.VoteResult(map[uint64]bool{reply.GetMemberId(): reply.GetLeaderId() == local.ID, local.ID: true}) == quorum.VoteWon
}

func (leader *leaderTerm) readStatus() *cachedStatus {
	state, isValid := leader.observer.getPublishedState()
	status := leader.cached.Load()
	if status == nil || status.state != state {
		if status = (&cachedStatus{leader.observer.getStatus(), state}); isValid {
			leader.cached.Store(status)
		}
	}
	return status
}
