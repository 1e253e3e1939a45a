package replica

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/multiraft"
)

// peerCallTicks bounds one attempt of a call that needs only a round of replication.
const peerCallTicks = 20

// callSet holds the goroutines that wait for the event loop, so that its end can wake them.
type callSet struct {
	mutex  sync.Mutex
	lastID uint64
	// waiting is nil once the loop has stopped.
	waiting map[uint64]concurrency.Event
}

// waitForEvent also returns nil when the loop stops.
func (calls *callSet) waitForEvent(ctx context.Context, event concurrency.Event) error {
	calls.mutex.Lock()
	defer calls.mutex.Unlock()
	if calls.waiting == nil {
		return nil
	}
	calls.lastID++
	callID := calls.lastID
	calls.waiting[callID] = event
	calls.mutex.Unlock()
	err := event.Wait(ctx)
	calls.mutex.Lock()
	delete(calls.waiting, callID)
	return err
}

func (calls *callSet) cancelAll() {
	calls.mutex.Lock()
	defer calls.mutex.Unlock()
	for _, callID := range slices.Sorted(maps.Keys(calls.waiting)) {
		calls.waiting[callID].Set()
	}
	calls.waiting = nil
}

// callLoop runs start in the event loop and waits until it, or something that it has arranged,
// calls finish, which happens at most once. After an error start may still run.
func callLoop[Result any](ctx context.Context, manager *Manager, start func(finish func(Result))) (zero Result, err error) {
	var outcome atomic.Pointer[Result]
	isDone := manager.runtime.NewEvent()
	manager.events.postEvents(func() {
		start(func(result Result) {
			outcome.Store(&result)
			isDone.Set()
		})
	})
	err = manager.calls.waitForEvent(ctx, isDone)
	if result := outcome.Load(); result != nil {
		return *result, nil
	}
	return zero, cmp.Or(err, ErrStopped)
}

// runInLoop runs task in the event loop and returns its rejection.
func (manager *Manager) runInLoop(ctx context.Context, task func() *pb.Error) *pb.Error {
	return manager.waitInLoop(ctx, func(finish func(*pb.Error)) { finish(task()) })
}

// waitInLoop is callLoop for operations whose only result is a rejection.
func (manager *Manager) waitInLoop(ctx context.Context, start func(finish func(*pb.Error))) *pb.Error {
	rejection, err := callLoop(ctx, manager, start)
	if err != nil {
		return manager.registry.MakeUnavailableError(err)
	}
	return rejection
}

// waitForCondition waits until condition, which runs in the event loop, is satisfied or rejects.
func (manager *Manager) waitForCondition(ctx context.Context, replica *multiraft.Replica, condition multiraft.Condition) *pb.Error {
	var hasReturned atomic.Bool
	defer hasReturned.Store(true)
	return manager.waitInLoop(ctx, func(finish func(*pb.Error)) { replica.Watch(condition, hasReturned.Load, finish) })
}

// callPeer makes one attempt to run a request on a store, which may be this one. A request or a
// response that is lost shows as ERROR_CODE_OUTCOME_UNKNOWN after timeoutTicks.
func (manager *Manager) callPeer(ctx context.Context, storeID uint64, request *pb.PeerRequest, timeoutTicks int) *pb.PeerResponse {
	ctx, cancel := manager.withTickTimeout(ctx, timeoutTicks)
	defer cancel()
	if storeID == manager.config.StoreID {
		return manager.executePeerRequest(ctx, request)
	}
	response, err := callLoop(ctx, manager, func(finish func(*pb.PeerResponse)) {
		manager.core.CallPeer(storeID, request, func() bool { return ctx.Err() != nil }, finish)
	})
	if err != nil {
		return &pb.PeerResponse{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "call to store_id=%d: %v", storeID, err)}
	}
	return response
}

func (manager *Manager) executePeerRequest(ctx context.Context, request *pb.PeerRequest) *pb.PeerResponse {
	switch call := request.Request.(type) {
	case *pb.PeerRequest_Propose:
		result := manager.proposeCommand(ctx, request.RangeId, call.Propose)
		return &pb.PeerResponse{Error: result.Rejection, Index: result.Index}
	case *pb.PeerRequest_WaitForIndex:
		return &pb.PeerResponse{Error: manager.waitUntilSynced(ctx, request.RangeId, call.WaitForIndex, request.AcceptsEarlierSync)}
	case *pb.PeerRequest_ChangeReplicas:
		routes, rejection := AdminServer{Manager: manager}.changeReplicas(ctx, call.ChangeReplicas)
		return &pb.PeerResponse{Error: rejection, Routes: routes}
	case *pb.PeerRequest_DescribeLog:
		return manager.describeLog(ctx, request.RangeId, call.DescribeLog)
	default:
		return &pb.PeerResponse{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "unknown peer request for range_id=%d", request.RangeId)}
	}
}
