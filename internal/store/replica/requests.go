package replica

import (
	"context"
	"time"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/multiraft"
	"rangefill/internal/store/raftcommand"
	"rangefill/internal/store/rangestate"
	"rangefill/internal/store/timestampcache"
)

// request implements multiraft.Client.
type request struct {
	multiraft.Request
	// finish receives the only result, outside the event loop unless isAwaited.
	finish func(multiraft.Result)
	// isAwaited means that finish only wakes a goroutine.
	isAwaited bool

	manager   *Manager
	replica   *multiraft.Replica
	startTime time.Duration
}

func makeRead(header *pb.RangeHeader, mode ReadMode, scope timestampcache.Scope) *request {
	return &request{Request: multiraft.Request{Epoch: header.GetEpoch(), Mode: mode, Scope: scope, PeerStoreID: header.GetPeerStoreId()}}
}

func makeDataCommand(header *pb.RangeHeader, command *pb.DataCommand) *pb.RaftCommand {
	return &pb.RaftCommand{Epoch: header.GetEpoch(), Command: &pb.RaftCommand_Data{Data: command}}
}

func (pending *request) FinishInLoop(result multiraft.Result) {
	if pending.isAwaited {
		pending.finish(result)
	} else {
		pending.manager.scheduler.addTask(true, true, func() { pending.FinishAfterApply(result) })
	}
}

func (pending *request) FinishAfterApply(result multiraft.Result) {
	if !pending.isAwaited {
		result = pending.completeResult(result)
	}
	pending.finish(result)
}

func (pending *request) completeResult(result multiraft.Result) multiraft.Result {
	durations := proposalDurationHistogram
	if pending.Command == nil {
		durations = readDurationHistogram
	}
	durations.Observe((pending.manager.runtime.GetUptime() - pending.startTime).Seconds())
	result.Rejection = pending.replica.AddRoutes(result.Rejection)
	return result
}

// routeRequest finds the replica of a request.
func (manager *Manager) routeRequest(rangeID uint64, pending *request) *pb.Error {
	if pending.replica = manager.registry.FindReplica(rangeID); pending.replica == nil {
		return manager.registry.MakeMissingRangeError(rangeID)
	}
	if manager.status.IsDiskStalled.Load() {
		return manager.registry.MakeStallError()
	}
	pending.Client, pending.manager, pending.startTime = pending, manager, manager.runtime.GetUptime()
	return nil
}

func (pending *request) submitToCore() {
	pending.replica.SubmitRequest(&pending.Request)
}

// startRequest queues a request for the caller's next ProcessEvents.
func (manager *Manager) startRequest(rangeID uint64, pending *request) {
	if rejection := manager.routeRequest(rangeID, pending); rejection != nil {
		pending.finish(multiraft.Result{Rejection: rejection})
	} else {
		manager.events.addEvents(pending.submitToCore)
	}
}

// runRequest returns within RequestTimeoutTicks even if the event loop is blocked.
func (manager *Manager) runRequest(ctx context.Context, rangeID uint64, pending *request) multiraft.Result {
	if rejection := manager.routeRequest(rangeID, pending); rejection != nil {
		return multiraft.Result{Rejection: rejection}
	}
	ctx, cancel := manager.withTickTimeout(ctx, multiraft.RequestTimeoutTicks)
	defer cancel()
	result, err := callLoop(ctx, manager, func(finish func(multiraft.Result)) {
		pending.finish, pending.isAwaited = finish, true
		pending.submitToCore()
	})
	switch {
	case err == nil:
		return pending.completeResult(result)
	case pending.Command != nil:
		return multiraft.Result{Rejection: multiraft.MakeUnknownOutcomeError(err)}
	default:
		return multiraft.Result{Rejection: manager.registry.MakeUnavailableError(err)}
	}
}

// Propose implements Ranges.
func (manager *Manager) Propose(ctx context.Context, header *pb.RangeHeader, command *pb.DataCommand) (*pb.KVResponse, error) {
	if command.GetCommand() == nil {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "empty command for range_id=%d", header.GetRangeId())
	}
	if rejection := manager.obtainFile(ctx, header, command.GetIngest().GetFile()); rejection != nil {
		return nil, rejection
	}
	result := manager.proposeCommand(ctx, header.GetRangeId(), makeDataCommand(header, command))
	return result.Response, result.Rejection.AsError()
}

// StartProposal implements Ranges.
func (manager *Manager) StartProposal(header *pb.RangeHeader, command *pb.DataCommand, finish func(*pb.KVResponse, error)) {
	pending := &request{}
	rejection := pending.SetCommand(makeDataCommand(header, command))
	if rejection == nil && pending.GetClass() != raftcommand.ClassTransactional {
		rejection = pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "command type=%T for range_id=%d is not transactional", command.GetCommand(), header.GetRangeId())
	}
	if rejection != nil {
		finish(nil, rejection)
		return
	}
	pending.finish = func(result multiraft.Result) { finish(result.Response, result.Rejection.AsError()) }
	manager.startRequest(header.GetRangeId(), pending)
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
	if err := manager.config.StateMachine.FetchFile(ctx, file, replica.ListOtherStores(0)); err != nil {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_FILE_NOT_FOUND, "no replica of range_id=%d supplied file %q: %v", header.RangeId, file.Name, err)
	}
	return nil
}

func (manager *Manager) proposeCommand(ctx context.Context, rangeID uint64, command *pb.RaftCommand) multiraft.Result {
	pending := &request{}
	rejection := pending.SetCommand(command)
	if rejection != nil {
		return multiraft.Result{Rejection: rejection}
	}
	return manager.runRequest(ctx, rangeID, pending)
}

// confirmLeadership returns the local replica and a state that was current during the call, if the
// replica leads the range at the header's epoch.
func (manager *Manager) confirmLeadership(ctx context.Context, header *pb.RangeHeader) (*multiraft.Replica, multiraft.AppliedState, *pb.Error) {
	read := makeRead(header, ReadFromLeader, timestampcache.Scope{})
	if rejection := manager.runRequest(ctx, header.GetRangeId(), read).Rejection; rejection != nil {
		return nil, multiraft.AppliedState{}, rejection
	}
	applied := read.replica.GetPublishedState()
	return read.replica, applied, read.replica.AddRoutes(multiraft.CheckExactEpoch(applied.State.Range, header.GetEpoch()))
}

// OpenView implements Ranges.
func (manager *Manager) OpenView(ctx context.Context, header *pb.RangeHeader, mode ReadMode, scope timestampcache.Scope) (*View, error) {
	read := makeRead(header, mode, scope)
	if mode != ReadStale {
		return read.openView(manager.runRequest(ctx, header.GetRangeId(), read))
	}
	if read.manager, read.replica = manager, manager.registry.FindReplica(header.GetRangeId()); read.replica == nil {
		return nil, manager.registry.MakeMissingRangeError(header.GetRangeId())
	}
	return read.openView(multiraft.Result{})
}

// StartRead implements Ranges.
func (manager *Manager) StartRead(header *pb.RangeHeader, mode ReadMode, scope timestampcache.Scope, finish func(*View, error)) {
	read := makeRead(header, mode, scope)
	read.finish = func(result multiraft.Result) { finish(read.openView(result)) }
	manager.startRequest(header.GetRangeId(), read)
}

// RunOnWorker implements Ranges.
func (manager *Manager) RunOnWorker(task func()) {
	manager.scheduler.urgentWorkers.queue.putItems(task)
}

// DescribeLeadership implements Ranges.
func (manager *Manager) DescribeLeadership(header *pb.RangeHeader, finish func(*pb.Leadership)) {
	manager.events.addEvents(func() {
		leadership := manager.describeLeadership(header)
		manager.scheduler.addTask(true, true, func() { finish(leadership) })
	})
}

// openView completes a read.
func (pending *request) openView(result multiraft.Result) (*View, error) {
	if result.Rejection != nil {
		return nil, result.Rejection
	}
	view, applied, rejection := pending.manager.openView(pending.replica)
	if rejection != nil {
		return nil, rejection
	}
	rejection = rangestate.CheckEpoch(applied.State, pending.Epoch)
	if rejection == nil && applied.Freeze != nil && pending.Mode != ReadStale {
		rejection = multiraft.MakeFrozenError(pending.replica.RangeID)
	}
	if rejection != nil {
		view.Close()
		return nil, pending.replica.AddRoutes(rejection)
	}
	view.Leadership, view.RecentWrites, view.Index = result.Leadership, &pending.replica.RecentWrites, applied.Index
	view.EmptySpans = &pending.replica.EmptySpans
	return view, nil
}

func (manager *Manager) openView(replica *multiraft.Replica) (view *View, applied multiraft.AppliedState, rejection *pb.Error) {
	applied, rejection = replica.OpenView(func(state *pb.RangeState) { view = manager.makeView(state) })
	return view, applied, rejection
}

// makeView requires that the data in Pebble is that of state.
func (manager *Manager) makeView(state *pb.RangeState) *View {
	manager.pins.pinState(state)
	return &View{State: state, Reader: manager.config.DB.NewSnapshot(), manager: manager}
}

// OpenViewByKey implements Ranges.
func (manager *Manager) OpenViewByKey(ctx context.Context, key []byte) (*View, error) {
	// The wait ignores ctx, because a caller that left would never close the view.
	view, err := callLoop(context.WithoutCancel(ctx), manager, func(finish func(*View)) {
		var view *View
		manager.core.OpenViewByKey(key, func(state *pb.RangeState) { view = manager.makeView(state) })
		finish(view)
	})
	if view == nil && err == nil {
		err = pb.NewError(pb.ErrorCode_ERROR_CODE_RANGE_NOT_FOUND, "store_id=%d has no readable copy of key=%x", manager.config.StoreID, key)
	}
	return view, err
}
