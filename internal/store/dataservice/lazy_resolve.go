package dataservice

// The commit of a secondary or staged lock needs no log entry of its own: it travels in the next command of its
// range. It is proposed alone only after a delay, or when a request waits for its lock. If the range
// or its leader has changed, the store forwards it. It may be lost, because the locks and the primary key determine the outcome. See journal/one-phase-commit.md.

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	// A resolve is deferred for one to two resolveIntervals.
	resolveInterval = 50 * time.Millisecond
	// maxDeferredResolveCount and maxLazyResolveBytes bound what a command carries.
	maxDeferredResolveCount = 64
	maxLazyResolveBytes     = 256 << 10
	// Rejected resolves beyond maxRejectedResolveCount are dropped.
	maxRejectedResolveCount = 4096
	forwardParallelism      = 64
)

type rangeEpoch struct{ rangeID, epoch uint64 }

type deferredResolves struct {
	requests []*pb.ResolveRequest
	isOld    bool
}

// resolveQueue holds the lazy resolves by range.
type resolveQueue struct {
	// hasWork is signalled when ranges becomes non-empty.
	hasWork  concurrency.Signal
	rejected *concurrency.Queue[*pb.ResolveRequest]
	mutex    sync.Mutex
	ranges   map[rangeEpoch]deferredResolves
	// calls maps a *pb.ResolveRequest with pb.KVRequest.IsDeferred to its *kvCall.
	calls sync.Map
}

func newResolveQueue(runtime concurrency.Runtime) *resolveQueue {
	return &resolveQueue{
		hasWork: runtime.NewSignal(), rejected: concurrency.NewQueue[*pb.ResolveRequest](runtime, maxRejectedResolveCount),
		ranges: map[rangeEpoch]deferredResolves{},
	}
}

func (queue *resolveQueue) addResolve(header *pb.RangeHeader, request *pb.ResolveRequest) (isFull bool) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if len(queue.ranges) == 0 {
		queue.hasWork.Notify()
	}
	target := rangeEpoch{header.RangeId, header.Epoch}
	deferred := queue.ranges[target]
	deferred.requests = append(deferred.requests, request)
	queue.ranges[target] = deferred
	return len(deferred.requests) >= maxDeferredResolveCount
}

func (queue *resolveQueue) takeResolves(header *pb.RangeHeader) []*pb.ResolveRequest {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	target := rangeEpoch{header.RangeId, header.Epoch}
	requests := queue.ranges[target].requests
	delete(queue.ranges, target)
	return requests
}

// listOldRanges returns the ranges that were already queued at its previous call.
func (queue *resolveQueue) listOldRanges() (headers []*pb.RangeHeader, isEmpty bool) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	for target, deferred := range queue.ranges {
		if deferred.isOld {
			headers = append(headers, &pb.RangeHeader{RangeId: target.rangeID, Epoch: target.epoch})
		}
		queue.ranges[target] = deferredResolves{requests: deferred.requests, isOld: true}
	}
	slices.SortFunc(headers, func(left, right *pb.RangeHeader) int {
		return cmp.Or(cmp.Compare(left.RangeId, right.RangeId), cmp.Compare(left.Epoch, right.Epoch))
	})
	return headers, len(queue.ranges) == 0
}

// answerCall reports whether a client was waiting for request. FlushResponses must follow.
func (queue *resolveQueue) answerCall(request *pb.ResolveRequest, err error) bool {
	call, isWaiting := queue.calls.LoadAndDelete(request)
	if isWaiting {
		call.(*kvCall).finishCall(new(pb.KVResponse), err)
	}
	return isWaiting
}

// finishResolves follows the application of command.
func (service *Service) finishResolves(command *pb.DataCommand, response *pb.KVResponse) {
	service.lockWaits.notifyApplied(command, response)
	for _, request := range command.Resolutions {
		service.resolves.answerCall(request, nil)
	}
	if request := command.GetResolve(); request != nil {
		service.resolves.answerCall(request, nil)
	}
}

// deferResolve takes a request without blocking, unless it is invalid or large. call is nil for a lazy one. The caller then calls ProcessEvents.
func (service *Service) deferResolve(header *pb.RangeHeader, request *pb.ResolveRequest, call *kvCall) (isTaken bool) {
	if header == nil || request == nil || validateResolve(request) != nil || request.SizeVT() > maxLazyResolveBytes {
		return false
	}
	if call != nil {
		service.resolves.calls.Store(request, call)
	}
	if service.resolves.addResolve(header, request) {
		service.startResolves(header, service.resolves.takeResolves(header))
	}
	// A waiting write then carries the resolve, and a waiting read passes the lock.
	service.lockWaits.recordCommit(request)
	return true
}

// addResolves returns the operation's command with the deferred resolves of its range.
func (service *Service) addResolves(operation *kvOperation) *pb.DataCommand {
	if requests := service.resolves.takeResolves(operation.header); len(requests) > 0 {
		return &pb.DataCommand{Command: operation.command.Command, Resolutions: requests}
	}
	return operation.command
}

// startResolves returns true if it has queued a proposal for the caller's next ProcessEvents.
func (service *Service) startResolves(header *pb.RangeHeader, requests []*pb.ResolveRequest) (isStarted bool) {
	if len(requests) == 0 {
		return false
	}
	command := &pb.DataCommand{Command: &pb.DataCommand_Resolve{Resolve: requests[0]}, Resolutions: requests[1:]}
	service.ranges.StartProposal(header, command, func(response *pb.KVResponse, err error) {
		if response, err = convertProposalResult(header, response, err); err == nil {
			service.finishResolves(command, response)
			return
		}
		for _, request := range requests {
			if !service.resolves.answerCall(request, err) {
				service.resolves.rejected.TryPut(request)
			}
		}
	})
	return true
}

func (service *Service) forwardResolves(ctx context.Context) {
	group, _ := concurrency.NewGroup(ctx, service.runtime, forwardParallelism)
	service.resolves.rejected.ConsumeItems(ctx, func(request *pb.ResolveRequest) {
		group.Go(func() error {
			ctx, cancel := service.runtime.WithTimeout(ctx, requestTimeout)
			defer cancel()
			return service.config.ResolveKeys(ctx, request)
		})
	})
	_ = group.Wait()
}

func (service *Service) runResolveTimer(ctx context.Context) {
	for service.resolves.hasWork.Wait(ctx) == nil {
		for isEmpty := false; !isEmpty && concurrency.Sleep(ctx, service.runtime, resolveInterval) == nil; {
			var headers []*pb.RangeHeader
			headers, isEmpty = service.resolves.listOldRanges()
			for _, header := range headers {
				service.startResolves(header, service.resolves.takeResolves(header))
			}
			service.ranges.ProcessEvents()
		}
	}
}
