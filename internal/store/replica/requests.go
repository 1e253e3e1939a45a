package replica

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/rangestate"
	"rangefill/internal/store/readtracker"
)

// request is a proposal or, if command is nil, a read.
type request struct {
	epoch   uint64
	mode    ReadMode
	scope   readtracker.Scope
	command *pb.RaftCommand
	data    []byte
	// finish receives the only result, outside the event loop unless isAwaited.
	finish func(requestResult)
	// isAwaited means that finish only wakes a goroutine.
	isAwaited bool

	replica   *replica
	startTime time.Time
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

// rejectRequest is finishRequest with a rejection.
func (pending *request) rejectRequest(rejection *pb.Error) {
	pending.finishRequest(requestResult{rejection: rejection})
}

// finishRequest supplies, in the event loop, the only result of the request.
func (pending *request) finishRequest(result requestResult) {
	if pending.isAwaited {
		pending.finish(result)
		return
	}
	manager := pending.replica.manager
	manager.shortTasks = append(manager.shortTasks, func() { pending.runCallback(result) })
}

// runCallback is finishRequest outside the event loop.
func (pending *request) runCallback(result requestResult) {
	if !pending.isAwaited {
		result = pending.completeResult(result)
	}
	pending.finish(result)
}

func (pending *request) completeResult(result requestResult) requestResult {
	durations := proposalDurationHistogram
	if pending.command == nil {
		durations = readDurationHistogram
	}
	durations.Observe(time.Since(pending.startTime).Seconds())
	result.replica, result.rejection = pending.replica, pending.replica.addRoutes(result.rejection)
	return result
}

func makeUnknownOutcomeError(cause any) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "the command may still be applied: %v", cause)
}

// makeRequestEvent returns the event that submits a request.
func (manager *Manager) makeRequestEvent(rangeID uint64, pending *request) (event func(), rejection *pb.Error) {
	replica := manager.findReplica(rangeID)
	if replica == nil {
		return nil, manager.makeMissingRangeError(rangeID)
	}
	if manager.isDiskStalled.Load() {
		return nil, manager.makeStallError()
	}
	pending.startTime = time.Now()
	return func() { replica.deferRequest(pending) }, nil
}

// startRequest queues a request for the caller's next ProcessEvents.
func (manager *Manager) startRequest(rangeID uint64, pending *request) {
	if event, rejection := manager.makeRequestEvent(rangeID, pending); rejection != nil {
		pending.finish(requestResult{rejection: rejection})
	} else {
		manager.events.addEvents(event)
	}
}

// submitRequest returns within requestTimeoutTicks even if the event loop is blocked.
func (manager *Manager) submitRequest(ctx context.Context, rangeID uint64, pending *request) requestResult {
	event, rejection := manager.makeRequestEvent(rangeID, pending)
	if rejection != nil {
		return requestResult{rejection: rejection}
	}
	results := make(chan requestResult, 1)
	pending.finish, pending.isAwaited = func(result requestResult) { results <- result }, true
	manager.events.postEvents(event)
	timer := time.NewTimer(requestTimeoutTicks * manager.config.TickInterval)
	defer timer.Stop()
	var cause error
	select {
	case result := <-results:
		return pending.completeResult(result)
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

// StartProposal implements Ranges.
func (manager *Manager) StartProposal(header *pb.RangeHeader, command *pb.DataCommand, finish func(*pb.KVResponse, error)) {
	pending, rejection := makeProposal(&pb.RaftCommand{Epoch: header.GetEpoch(), Command: &pb.RaftCommand_Data{Data: command}})
	if rejection == nil && commandClass(pending.data[0]) != classTransactional {
		rejection = pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "command type=%T for range_id=%d is not transactional", command.GetCommand(), header.GetRangeId())
	}
	if rejection != nil {
		finish(nil, rejection)
		return
	}
	pending.finish = func(result requestResult) { finish(result.response, result.rejection.AsError()) }
	manager.startRequest(header.GetRangeId(), pending)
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

func makeProposal(command *pb.RaftCommand) (*request, *pb.Error) {
	data, err := encodeCommand(command)
	if err != nil {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "encode command: %v", err)
	}
	return &request{epoch: command.Epoch, mode: ReadFromLeader, command: command, data: data}, nil
}

func (manager *Manager) proposeCommand(ctx context.Context, rangeID uint64, command *pb.RaftCommand) requestResult {
	pending, rejection := makeProposal(command)
	if rejection != nil {
		return requestResult{rejection: rejection}
	}
	return manager.submitRequest(ctx, rangeID, pending)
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
func (manager *Manager) OpenView(ctx context.Context, header *pb.RangeHeader, mode ReadMode, scope readtracker.Scope) (*View, error) {
	var replica *replica
	if mode == ReadStale {
		if replica = manager.findReplica(header.GetRangeId()); replica == nil {
			return nil, manager.makeMissingRangeError(header.GetRangeId())
		}
	} else {
		result := manager.submitRequest(ctx, header.GetRangeId(), &request{epoch: header.GetEpoch(), mode: mode, scope: scope})
		if result.rejection != nil {
			return nil, result.rejection
		}
		replica = result.replica
	}
	return replica.openViewAtEpoch(header.GetEpoch(), mode)
}

// StartRead implements Ranges.
func (manager *Manager) StartRead(header *pb.RangeHeader, mode ReadMode, scope readtracker.Scope, finish func(*View, error)) {
	manager.startRequest(header.GetRangeId(), &request{epoch: header.GetEpoch(), mode: mode, scope: scope, finish: func(result requestResult) {
		if result.rejection != nil {
			finish(nil, result.rejection)
		} else {
			finish(result.replica.openViewAtEpoch(header.GetEpoch(), mode))
		}
	}})
}

func (replica *replica) openViewAtEpoch(epoch uint64, mode ReadMode) (*View, error) {
	view, applied, rejection := replica.openView()
	if rejection != nil {
		return nil, rejection
	}
	rejection = rangestate.CheckEpoch(applied.state, epoch)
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
	manager.pins.pinState(replica.published.state)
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
	defer manager.events.postEvents(func() {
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
