package multiraft

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/raftcommand"
	"rangefill/internal/store/rangestate"
	"rangefill/internal/store/timestampcache"
)

const (
	// RequestTimeoutTicks bounds a proposal or a read.
	RequestTimeoutTicks = 50
	// maxParkedTicks bounds the wait for an election, a leader transfer or a merge. After that the
	// client is better off trying another replica.
	maxParkedTicks = 6
	// readRetryTicks is the time after which an unconfirmed read index is requested again.
	readRetryTicks = 3
)

// ReadMode selects the replicas that may serve a read.
type ReadMode int

const (
	// ReadFromLeader is linearizable and refused by followers.
	ReadFromLeader ReadMode = iota
	// ReadFromAnyReplica is linearizable; a follower obtains the read index from the leader.
	ReadFromAnyReplica
	// ReadFromPresumedLeader is refused by followers, and returns a leader's state without confirmation.
	ReadFromPresumedLeader
	// ReadStale returns the local state without confirmation, for estimates and maintenance. It needs no Request.
	ReadStale
)

// Request is a proposal or, if Command is nil, a read. A read succeeds once the published state is recent enough.
type Request struct {
	Epoch   uint64
	Mode    ReadMode
	Scope   timestampcache.Scope
	Command *pb.RaftCommand
	Client  Client
	// PeerStoreID, if not 0, is a follower that the client of a read has asked to confirm this leader.
	PeerStoreID uint64

	data      []byte
	startTick uint64
	// proposalID and term identify a proposal's log entry.
	proposalID uint64
	term       uint64
	// These belong to the range's proposalWindow.
	hasPassedWindow            bool
	windowOffset, proposalTick uint64
}

// Result is the outcome of a Request.
type Result struct {
	Response *pb.KVResponse
	// Index is that of a proposal's log entry.
	Index     uint64
	Rejection *pb.Error
	// Leadership is set if a read relies on the confirmation by PeerStoreID.
	Leadership *pb.Leadership
}

// Client receives the result of a Request through exactly one call.
type Client interface {
	// FinishInLoop is called by the core, and must neither block nor call it.
	FinishInLoop(result Result)
	// FinishAfterApply is called by the executor of an ApplyTask.
	FinishAfterApply(result Result)
}

// SetCommand makes the request a proposal.
func (pending *Request) SetCommand(command *pb.RaftCommand) *pb.Error {
	data, err := raftcommand.Encode(command)
	if err != nil {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "encode command: %v", err)
	}
	pending.Epoch, pending.Command, pending.data = command.Epoch, command, data
	return nil
}

// GetClass returns the class of a proposal's command.
func (pending *Request) GetClass() raftcommand.Class {
	return raftcommand.GetClass(raftpb.EntryNormal, pending.data)
}

func (pending *Request) finishRequest(result Result) {
	pending.Client.FinishInLoop(result)
}

func (pending *Request) rejectRequest(rejection *pb.Error) {
	pending.finishRequest(Result{Rejection: rejection})
}

// Condition is evaluated whenever its replica has changed, until it is satisfied or rejects.
type Condition func() (isSatisfied bool, rejection *pb.Error)

type watcher struct {
	evaluate    Condition
	isCancelled func() bool
	finish      func(*pb.Error)
}

// requestQueue holds the callers that wait for a replica.
type requestQueue struct {
	replica *Replica
	// parkedRequests have not been passed to Raft.
	parkedRequests []*Request
	// proposals are in log order.
	proposals      []*Request
	window         proposalWindow
	readRounds     []*readRound
	watchers       []watcher
	timestampCache *leaderCache
}

func (queue *requestQueue) hasRequests() bool {
	return len(queue.parkedRequests)+len(queue.window.throttled)+len(queue.proposals)+len(queue.readRounds)+len(queue.watchers) > 0
}

// SubmitRequest starts a request, which ends within RequestTimeoutTicks of being passed to Raft.
func (replica *Replica) SubmitRequest(pending *Request) {
	core := replica.core
	core.Status.WasActive.Store(true)
	switch {
	case replica.isDestroyed:
		pending.rejectRequest(core.MakeMissingRangeError(replica.RangeID))
	case replica.isInstalling || core.Status.IsDiskStalled.Load():
		pending.rejectRequest(replica.makeNotLeaderError())
	default:
		pending.startTick = core.tick
		replica.requests.parkedRequests = append(replica.requests.parkedRequests, pending)
		replica.unquiesce()
		replica.markDirty()
	}
}

// Watch calls finish once condition is satisfied or rejects, unless isCancelled returns true first.
func (replica *Replica) Watch(condition Condition, isCancelled func() bool, finish func(*pb.Error)) {
	if replica.isDestroyed {
		finish(replica.core.MakeMissingRangeError(replica.RangeID))
		return
	}
	replica.requests.watchers = append(replica.requests.watchers, watcher{condition, isCancelled, finish})
	replica.unquiesce()
	replica.markDirty()
}

// advanceRequests passes the parked requests to Raft, as one append and one read round, and
// finishes the reads and watchers whose condition holds.
func (queue *requestQueue) advanceRequests() {
	var entries []*raftpb.Entry
	var reads []*Request
	isBatchIncomplete := len(queue.window.throttled) == 0 && queue.isBatchIncomplete()
	queue.releaseThrottled()
	queue.parkedRequests = slices.DeleteFunc(queue.parkedRequests, func(pending *Request) bool {
		if isBatchIncomplete && pending.Command != nil {
			return false
		}
		if queue.throttleRequest(pending) {
			return true
		}
		isReady, rejection := queue.admitRequest(pending)
		switch {
		case rejection != nil:
			pending.rejectRequest(rejection)
		case !isReady:
			return false
		case pending.Mode == ReadFromPresumedLeader:
			pending.finishRequest(Result{})
		case pending.Command == nil:
			reads = append(reads, pending)
		default:
			entries = append(entries, queue.makeEntry(pending))
		}
		return true
	})
	if len(entries) > 0 {
		queue.proposeEntries(entries)
	}
	if reads = slices.DeleteFunc(reads, queue.startTentativeRead); len(reads) > 0 {
		queue.startReadRound(reads)
	}
	queue.readRounds = slices.DeleteFunc(queue.readRounds, func(round *readRound) bool {
		if round.index == 0 || round.index > queue.replica.applied.Index {
			return false
		}
		for _, read := range round.reads {
			read.finishRequest(Result{Leadership: round.leadership})
		}
		return true
	})
	queue.watchers = slices.DeleteFunc(queue.watchers, func(waiting watcher) bool {
		if waiting.isCancelled() {
			return true
		}
		isSatisfied, rejection := waiting.evaluate()
		if isSatisfied || rejection != nil {
			waiting.finish(rejection)
		}
		return isSatisfied || rejection != nil
	})
}

// admitRequest decides whether a request goes to Raft now, stays parked or is rejected.
func (queue *requestQueue) admitRequest(pending *Request) (isReady bool, rejection *pb.Error) {
	replica := queue.replica
	applied, command := &replica.applied, pending.Command
	// An epoch above the replica's may become current through entries that it has yet to apply.
	if pending.Epoch < applied.State.Range.Epoch && !raftcommand.IsMergeDecision(command) {
		if rejection := rangestate.CheckEpoch(applied.State, pending.Epoch); rejection != nil {
			return false, rejection
		}
	}
	if replica.election.isLeaderStoreSuspected() {
		replica.election.forgetLeader()
	}
	isLeader, addsData := replica.IsLeader(), command.GetData().GetPrewrite() != nil || command.GetData().GetIngest() != nil
	switch {
	case applied.Freeze != nil && command.GetUnfreeze() == nil && command.GetFreeze() == nil:
		return false, nil
	case replica.election.leaderID == 0:
		replica.election.campaignIfDue()
		return false, nil
	case !isLeader && pending.Mode != ReadFromAnyReplica:
		replica.election.isLeaderSuspected = true
		replica.election.probeLeaderStore()
		return false, replica.makeNotLeaderError()
	case replica.election.hasInheritedApplyLag():
		return false, nil
	case command == nil:
		return !replica.recovery.isRecovering, nil
	case replica.election.transferEndTick != 0:
		return false, nil
	case queue.isOverloaded(command.GetData()):
		return false, pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "range_id=%d has at least %d unapplied commands", replica.RangeID, MaxBacklogCount)
	case replica.core.Status.IsDiskFull.Load() && addsData:
		return false, queue.handOverFromFullDisk(pending)
	case addsData && replica.needsFullFollower():
		return false, pb.NewError(pb.ErrorCode_ERROR_CODE_DISK_FULL, "range_id=%d has no quorum of live stores whose disk is not full", replica.RangeID)
	case command.GetChangeReplicas() != nil:
		if applied.Index < replica.changes.pendingMembershipIndex {
			return false, nil
		}
		return true, CheckExactEpoch(applied.State.Range, command.Epoch)
	default:
		rejection = queue.admitPrewrite(pending.Epoch, command.GetData().GetPrewrite())
		return rejection == nil, rejection
	}
}

// expireRequests ends the waits that cannot succeed soon.
func (queue *requestQueue) expireRequests() {
	replica := queue.replica
	tick := replica.core.tick
	queue.window.expireThrottled(replica.RangeID, tick)
	queue.readRounds = slices.DeleteFunc(queue.readRounds, func(round *readRound) bool {
		if tick <= round.sentTick+RequestTimeoutTicks {
			return false
		}
		for _, read := range round.reads {
			read.rejectRequest(replica.core.MakeUnavailableError(errors.New("no quorum confirmed the read")))
		}
		return true
	})
	// A leader's heartbeats repeat its unconfirmed rounds.
	if !replica.IsLeader() && slices.ContainsFunc(queue.readRounds, func(round *readRound) bool {
		return round.index == 0 && tick > round.sentTick+readRetryTicks
	}) {
		queue.restartReads()
	}
	queue.parkedRequests = slices.DeleteFunc(queue.parkedRequests, func(pending *Request) bool {
		switch {
		case tick <= pending.startTick+maxParkedTicks:
			return false
		case replica.applied.Freeze != nil:
			pending.rejectRequest(MakeFrozenError(replica.RangeID))
		case replica.election.leaderID == 0 || replica.recovery.isRecovering || tick > pending.startTick+peerTimeoutTicks:
			pending.rejectRequest(replica.makeNotLeaderError())
		default:
			return false
		}
		return true
	})
	queue.proposals = slices.DeleteFunc(queue.proposals, func(pending *Request) bool {
		isExpired := tick > pending.startTick+RequestTimeoutTicks || replica.election.leaderID == 0 && replica.election.silentTicks > readRetryTicks
		if isExpired {
			pending.rejectRequest(MakeUnknownOutcomeError("no quorum"))
		}
		return isExpired
	})
}

// failRequests ends every wait. Each caller gets its own copy of rejection.
func (queue *requestQueue) failRequests(rejection *pb.Error) {
	for _, pending := range queue.proposals {
		pending.rejectRequest(MakeUnknownOutcomeError(rejection))
	}
	for _, round := range queue.readRounds {
		queue.parkedRequests = append(queue.parkedRequests, round.reads...)
	}
	queue.parkedRequests, queue.window.throttled = append(queue.parkedRequests, queue.window.throttled...), nil
	for _, pending := range queue.parkedRequests {
		pending.rejectRequest(rejection.CloneVT())
	}
	for _, waiting := range queue.watchers {
		waiting.finish(rejection.CloneVT())
	}
	queue.parkedRequests, queue.proposals, queue.readRounds, queue.watchers = nil, nil, nil, nil
}
