package replica

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/rangestate"
)

const (
	// maxParkedTicks bounds the wait for an election, a leader transfer or a merge. After that the
	// client is better off trying another replica.
	maxParkedTicks = 6
	// readRetryTicks is the time after which an unconfirmed read index is requested again.
	readRetryTicks = 3
)

// request is a proposal or, if command is nil, a read.
type request struct {
	epoch   uint64
	mode    ReadMode
	command *pb.RaftCommand
	data    []byte
	results chan requestResult

	startTick uint64
	// proposalID and term identify a proposal's log entry.
	proposalID uint64
	term       uint64
}

type requestResult struct {
	replica   *replica
	response  *pb.KVResponse
	index     uint64
	rejection *pb.Error
}

// readRound is a batch of reads that share one confirmation of leadership.
type readRound struct {
	roundID  uint64
	sentTick uint64
	// index is 0 until the round is confirmed.
	index uint64
	reads []*request
}

// watcher is a caller that waits for a condition on a replica.
type watcher struct {
	done     <-chan struct{}
	evaluate func() (isSatisfied bool, rejection *pb.Error)
	finish   func(*pb.Error)
}

type requestQueues struct {
	// parkedRequests have not been passed to Raft.
	parkedRequests []*request
	// proposals are in log order.
	proposals  []*request
	readRounds []*readRound
	watchers   []watcher
}

func (queues *requestQueues) hasRequests() bool {
	return len(queues.parkedRequests)+len(queues.proposals)+len(queues.readRounds)+len(queues.watchers) > 0
}

// rejectRequest must be the only result of the request.
func (pending *request) rejectRequest(rejection *pb.Error) {
	pending.results <- requestResult{rejection: rejection}
}

func makeUnknownOutcomeError(cause any) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "the command may still be applied: %v", cause)
}

// submitRequest returns within requestTimeoutTicks even if the event loop is blocked.
func (manager *Manager) submitRequest(ctx context.Context, rangeID uint64, pending *request) requestResult {
	replica := manager.findReplica(rangeID)
	if replica == nil {
		return requestResult{rejection: manager.makeMissingRangeError(rangeID)}
	}
	if manager.isDiskStalled.Load() {
		return requestResult{rejection: manager.makeStallError()}
	}
	startTime, durations := time.Now(), proposalDurationHistogram
	if pending.command == nil {
		durations = readDurationHistogram
	}
	defer func() { durations.Observe(time.Since(startTime).Seconds()) }()
	pending.results = make(chan requestResult, 1)
	manager.events.putItems(func() { replica.parkRequest(pending) })
	timer := time.NewTimer(requestTimeoutTicks * manager.config.TickInterval)
	defer timer.Stop()
	var cause error
	select {
	case result := <-pending.results:
		result.replica = replica
		result.rejection = replica.addRoutes(result.rejection)
		return result
	case <-ctx.Done():
		cause = ctx.Err()
	case <-timer.C:
		cause = context.DeadlineExceeded
	case <-manager.lifetime.Done():
		cause = ErrStopped
	}
	if pending.command != nil {
		return requestResult{rejection: makeUnknownOutcomeError(cause)}
	}
	return requestResult{rejection: manager.makeUnavailableError(cause)}
}

// Propose implements Ranges.
func (manager *Manager) Propose(ctx context.Context, header *pb.RangeHeader, command *pb.DataCommand) (*pb.KVResponse, error) {
	if command.GetCommand() == nil {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "empty command for range_id=%d", header.GetRangeId())
	}
	if rejection := manager.obtainFile(ctx, header, command.GetIngest().GetFile()); rejection != nil {
		return nil, rejection
	}
	result := manager.proposeCommand(ctx, header.GetRangeId(), &pb.RaftCommand{Epoch: header.GetEpoch(), Command: &pb.RaftCommand_Data{Data: command}})
	return result.response, result.rejection.AsError()
}

func (manager *Manager) makeDiskFullError() *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_DISK_FULL, "the disk of store_id=%d is full", manager.config.StoreID)
}

// obtainFile ensures that a leader has the file of an ingest before it appends the entry.
func (manager *Manager) obtainFile(ctx context.Context, header *pb.RangeHeader, file *pb.FileReference) *pb.Error {
	if file == nil || manager.config.StateMachine.HasFile(file) {
		return nil
	}
	// A misrouted request is rejected before any bytes are copied.
	replica, _, rejection := manager.confirmLeadership(ctx, header)
	if rejection != nil {
		return rejection
	}
	if err := manager.config.StateMachine.FetchFile(ctx, file, replica.listOtherStores(0)); err != nil {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_FILE_NOT_FOUND, "no replica of range_id=%d supplied file %q: %v", header.RangeId, file.Name, err)
	}
	return nil
}

func (manager *Manager) proposeCommand(ctx context.Context, rangeID uint64, command *pb.RaftCommand) requestResult {
	data, err := encodeCommand(command)
	if err != nil {
		return requestResult{rejection: pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "encode command: %v", err)}
	}
	return manager.submitRequest(ctx, rangeID, &request{epoch: command.Epoch, mode: ReadFromLeader, command: command, data: data})
}

// confirmLeadership returns the local replica and a state that was current during the call, if the
// replica leads the range at the header's epoch.
func (manager *Manager) confirmLeadership(ctx context.Context, header *pb.RangeHeader) (*replica, appliedState, *pb.Error) {
	result := manager.submitRequest(ctx, header.GetRangeId(), &request{epoch: header.GetEpoch(), mode: ReadFromLeader})
	if result.rejection != nil {
		return nil, appliedState{}, result.rejection
	}
	applied := result.replica.getPublishedState()
	return result.replica, applied, result.replica.addRoutes(checkExactEpoch(applied.state.Range, header.GetEpoch()))
}

// checkExactEpoch guards descriptor changes. Unlike rangestate.CheckEpoch, tests cannot disable it.
func checkExactEpoch(descriptor *pb.RangeDescriptor, epoch uint64) *pb.Error {
	if epoch == descriptor.Epoch {
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_STALE_EPOCH, "range_id=%d: epoch=%d (expected %d)", descriptor.RangeId, epoch, descriptor.Epoch)
}

func makeFrozenError(rangeID uint64) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "range_id=%d is frozen for a merge", rangeID)
}

// OpenView implements Ranges.
func (manager *Manager) OpenView(ctx context.Context, header *pb.RangeHeader, mode ReadMode) (*View, error) {
	var replica *replica
	if mode == ReadStale {
		if replica = manager.findReplica(header.GetRangeId()); replica == nil {
			return nil, manager.makeMissingRangeError(header.GetRangeId())
		}
	} else {
		result := manager.submitRequest(ctx, header.GetRangeId(), &request{epoch: header.GetEpoch(), mode: mode})
		if result.rejection != nil {
			return nil, result.rejection
		}
		replica = result.replica
	}
	view, applied, rejection := replica.openView()
	if rejection != nil {
		return nil, rejection
	}
	rejection = rangestate.CheckEpoch(applied.state, header.GetEpoch())
	if rejection == nil && applied.freeze != nil && mode != ReadStale {
		rejection = makeFrozenError(replica.rangeID)
	}
	if rejection != nil {
		view.Close()
		return nil, replica.addRoutes(rejection)
	}
	return view, nil
}

// openView may be called from any goroutine.
func (replica *replica) openView() (*View, appliedState, *pb.Error) {
	manager := replica.manager
	replica.viewMutex.Lock()
	defer replica.viewMutex.Unlock()
	if replica.isHidden {
		return nil, appliedState{}, pb.NewError(pb.ErrorCode_ERROR_CODE_RANGE_NOT_FOUND,
			"store_id=%d is replacing or removing its replica of range_id=%d", manager.config.StoreID, replica.rangeID)
	}
	manager.pins.acquire(replica.published.state)
	return &View{State: replica.published.state, Reader: manager.config.DB.NewSnapshot(), manager: manager}, replica.published, nil
}

// RewriteLocally implements Ranges.
func (manager *Manager) RewriteLocally(ctx context.Context, rangeID uint64, rewrite func(*pebble.Batch, *pb.RangeState) (*pb.RangeState, error)) error {
	replica := manager.findReplica(rangeID)
	if replica == nil {
		return manager.makeMissingRangeError(rangeID)
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	// The wait ignores ctx, because a caller that left would never release the replica.
	rejection := manager.waitInLoop(context.WithoutCancel(ctx), func(finish func(*pb.Error)) {
		replica.runWhenIdle(func() {
			if replica.isDestroyed {
				finish(manager.makeMissingRangeError(rangeID))
				return
			}
			replica.isBusy = true
			finish(nil)
		})
	})
	if rejection != nil {
		return rejection
	}
	defer manager.events.putItems(func() {
		replica.applied = replica.getPublishedState()
		replica.markIdle()
		if replica.isLeader.Load() {
			manager.reports.addReplica(replica, false)
		}
	})
	applied := replica.getPublishedState()
	batch := manager.config.DB.NewIndexedBatch()
	defer func() { _ = batch.Close() }()
	state, err := rewrite(batch, applied.state)
	if err != nil {
		return err
	}
	applied.state = state
	if err := applied.writeAll(batch); err != nil {
		return err
	}
	return replica.commitAndPublish(batch, applied)
}

// watchReplica waits until evaluate, which runs in the event loop, is satisfied or rejects.
func (manager *Manager) watchReplica(ctx context.Context, replica *replica, evaluate func() (bool, *pb.Error)) *pb.Error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return manager.waitInLoop(ctx, func(finish func(*pb.Error)) {
		if replica.isDestroyed {
			finish(manager.makeMissingRangeError(replica.rangeID))
			return
		}
		replica.watchers = append(replica.watchers, watcher{ctx.Done(), evaluate, finish})
		replica.wakeUp()
		replica.markDirty()
	})
}

func (replica *replica) parkRequest(pending *request) {
	manager := replica.manager
	switch {
	case replica.isDestroyed:
		pending.rejectRequest(manager.makeMissingRangeError(replica.rangeID))
	case replica.isInstalling || manager.isDiskStalled.Load():
		pending.rejectRequest(replica.makeNotLeaderError())
	default:
		pending.startTick = manager.tick
		replica.parkedRequests = append(replica.parkedRequests, pending)
		replica.wakeUp()
		replica.markDirty()
	}
}

// advanceRequests passes the parked requests to Raft, as one append and one read round, and
// finishes the reads and watchers whose condition holds.
func (replica *replica) advanceRequests() {
	var entries []*raftpb.Entry
	var reads []*request
	replica.parkedRequests = slices.DeleteFunc(replica.parkedRequests, func(pending *request) bool {
		isReady, rejection := replica.admitRequest(pending)
		switch {
		case rejection != nil:
			pending.rejectRequest(rejection)
		case !isReady:
			return false
		case pending.command == nil:
			reads = append(reads, pending)
		default:
			entries = append(entries, replica.makeEntry(pending))
		}
		return true
	})
	if len(entries) > 0 {
		replica.proposeEntries(entries)
	}
	if len(reads) > 0 {
		replica.startReadRound(reads)
	}
	replica.readRounds = slices.DeleteFunc(replica.readRounds, func(round *readRound) bool {
		if round.index == 0 || round.index > replica.applied.index {
			return false
		}
		for _, read := range round.reads {
			read.results <- requestResult{}
		}
		return true
	})
	replica.watchers = slices.DeleteFunc(replica.watchers, func(waiting watcher) bool {
		if isClosed(waiting.done) {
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
func (replica *replica) admitRequest(pending *request) (isReady bool, rejection *pb.Error) {
	applied, command := &replica.applied, pending.command
	// An epoch above the replica's may become current through entries that it has yet to apply.
	if pending.epoch < applied.state.Range.Epoch && !isMergeDecision(command) {
		if rejection := rangestate.CheckEpoch(applied.state, pending.epoch); rejection != nil {
			return false, rejection
		}
	}
	if replica.leaderID != 0 && !replica.manager.isStoreAlive(replica.findStoreID(replica.leaderID)) {
		replica.forgetLeader()
	}
	isLeader := replica.isLeader.Load()
	switch {
	case applied.freeze != nil && command.GetUnfreeze() == nil && command.GetFreeze() == nil:
		return false, nil
	case replica.leaderID == 0:
		replica.campaignIfDue()
		return false, nil
	case !isLeader && pending.mode == ReadFromLeader:
		replica.isLeaderDoubted = true
		return false, replica.makeNotLeaderError()
	case command == nil:
		return !replica.isAbstaining, nil
	case replica.transferEndTick != 0:
		return false, nil
	case replica.manager.isDiskFull.Load() && (command.GetData().GetPrewrite() != nil || command.GetData().GetIngest() != nil):
		return false, replica.handOverFromFullDisk(pending)
	case command.GetChangeReplicas() != nil:
		if applied.index < replica.pendingMembershipIndex {
			return false, nil
		}
		return true, checkExactEpoch(applied.state.Range, command.Epoch)
	default:
		return true, nil
	}
}

// handOverFromFullDisk keeps a range writable while a quorum has space, and otherwise rejects the request.
func (replica *replica) handOverFromFullDisk(pending *request) *pb.Error {
	manager := replica.manager
	hasSpace := func(member *pb.Replica) bool {
		return member.ReplicaId != replica.replicaID && manager.isStoreAlive(member.StoreId) && !manager.getPeer(member.StoreId).isDiskFull
	}
	successor := replica.chooseSuccessor()
	// A request that has already waited for a transfer does not start another.
	if successor == nil || !hasQuorum(replica.getDescriptor(), hasSpace) || manager.tick > pending.startTick+maxParkedTicks {
		return manager.makeDiskFullError()
	}
	replica.startTransfer(successor)
	return nil
}

func (replica *replica) makeEntry(pending *request) *raftpb.Entry {
	pending.proposalID, pending.term = replica.manager.allocateID(), replica.log.Record.Term
	setProposalID(pending.data, pending.proposalID)
	replica.proposals = append(replica.proposals, pending)
	if commandClass(pending.data[0]) == classAdmin {
		replica.sendCommitsEagerly()
	}
	next := pending.command.GetChangeReplicas()
	if next == nil {
		return &raftpb.Entry{Data: pending.data}
	}
	replica.pendingMembershipIndex = replica.log.Record.LastIndex + 1
	change := makeConfChange(replica.getDescriptor(), next)
	change.Context = pending.data
	data, err := proto.Marshal(change)
	requireSuccess(err)
	return &raftpb.Entry{Type: raftpb.EntryConfChangeV2.Enum(), Data: data}
}

// proposeEntries takes the entries of the last len(entries) proposals.
func (replica *replica) proposeEntries(entries []*raftpb.Entry) {
	proposalCounter.Add(float64(len(entries)))
	err := replica.loadNode().Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &replica.replicaID, Entries: entries})
	if err == nil {
		return
	}
	replica.pendingMembershipIndex = min(replica.pendingMembershipIndex, replica.log.Record.LastIndex)
	keptCount := len(replica.proposals) - len(entries)
	for _, dropped := range replica.proposals[keptCount:] {
		dropped.rejectRequest(pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "range_id=%d: %v", replica.rangeID, err))
	}
	replica.proposals = slices.Delete(replica.proposals, keptCount, len(replica.proposals))
}

// takeProposal returns the local proposal of a committed entry, or nil. It rejects the proposals
// of earlier terms, which can no longer commit.
func (replica *replica) takeProposal(term, proposalID uint64) *request {
	for len(replica.proposals) > 0 {
		first := replica.proposals[0]
		if first.proposalID != proposalID && first.term >= term {
			break
		}
		replica.proposals[0] = nil
		replica.proposals = replica.proposals[1:]
		if first.proposalID == proposalID {
			return first
		}
		first.rejectRequest(replica.makeNotLeaderError())
	}
	return nil
}

func (replica *replica) startReadRound(reads []*request) {
	round := &readRound{roundID: replica.manager.allocateID(), sentTick: replica.manager.tick, reads: reads}
	replica.readRounds = append(replica.readRounds, round)
	readIndexCounter.Inc()
	token := binary.BigEndian.AppendUint64(nil, round.roundID)
	if replica.isLeader.Load() {
		replica.processRaftOutput()
		replica.loadNode().ReadIndex(token)
		replica.isStartingRead = true
		replica.processRaftOutput()
		replica.isStartingRead = false
		return
	}
	replica.sendMessage(replica.findStoreID(replica.leaderID), replica.leaderID,
		&pb.RaftMessage{RaftType: int32(raftpb.MsgReadIndex), Entries: []*pb.RaftEntry{{Data: token}}})
}

// confirmReads gives a read index to a round, and to the earlier rounds, for which it is late enough too.
func (replica *replica) confirmReads(token []byte, index uint64) {
	roundID := binary.BigEndian.Uint64(token)
	position := slices.IndexFunc(replica.readRounds, func(round *readRound) bool { return round.roundID == roundID })
	for _, round := range replica.readRounds[:position+1] {
		if round.index == 0 {
			round.index = index
		}
	}
	replica.markDirty()
}

// restartReads parks the unconfirmed reads again.
func (replica *replica) restartReads() {
	replica.readRounds = slices.DeleteFunc(replica.readRounds, func(round *readRound) bool {
		if round.index == 0 {
			replica.parkedRequests = append(replica.parkedRequests, round.reads...)
		}
		return round.index == 0
	})
	if len(replica.parkedRequests) > 0 {
		replica.markDirty()
	}
}

// expireRequests ends the waits that cannot succeed soon.
func (replica *replica) expireRequests() {
	tick := replica.manager.tick
	replica.readRounds = slices.DeleteFunc(replica.readRounds, func(round *readRound) bool {
		return tick > round.sentTick+requestTimeoutTicks // The callers have timed out.
	})
	// A leader's heartbeats repeat its unconfirmed rounds.
	if !replica.isLeader.Load() && slices.ContainsFunc(replica.readRounds, func(round *readRound) bool {
		return round.index == 0 && tick > round.sentTick+readRetryTicks
	}) {
		replica.restartReads()
	}
	replica.parkedRequests = slices.DeleteFunc(replica.parkedRequests, func(pending *request) bool {
		switch {
		case tick <= pending.startTick+maxParkedTicks:
			return false
		case replica.applied.freeze != nil:
			pending.rejectRequest(makeFrozenError(replica.rangeID))
		case replica.leaderID == 0 || replica.isAbstaining || tick > pending.startTick+peerTimeoutTicks:
			pending.rejectRequest(replica.makeNotLeaderError())
		default:
			return false
		}
		return true
	})
	replica.proposals = slices.DeleteFunc(replica.proposals, func(pending *request) bool {
		isExpired := tick > pending.startTick+requestTimeoutTicks || replica.leaderID == 0 && replica.silentTicks > readRetryTicks
		if isExpired {
			pending.rejectRequest(makeUnknownOutcomeError("no quorum"))
		}
		return isExpired
	})
}

// failRequests ends every wait. Each caller gets its own copy of rejection.
func (replica *replica) failRequests(rejection *pb.Error) {
	for _, pending := range replica.proposals {
		pending.rejectRequest(makeUnknownOutcomeError(rejection))
	}
	for _, round := range replica.readRounds {
		replica.parkedRequests = append(replica.parkedRequests, round.reads...)
	}
	for _, pending := range replica.parkedRequests {
		pending.rejectRequest(rejection.CloneVT())
	}
	for _, waiting := range replica.watchers {
		waiting.finish(rejection.CloneVT())
	}
	replica.requestQueues = requestQueues{}
}
