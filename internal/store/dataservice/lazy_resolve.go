package dataservice

// The commit of a secondary key needs no log entry of its own: it travels in the next command of its
// range. It is proposed alone only after a delay, or when a request waits for its lock. It may be
// lost, because the primary key holds the outcome. See journal/one-phase-commit.md.

import (
	"context"
	"slices"
	"sync"
	"time"

	"rangefill/internal/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	// A resolve is deferred for one to two resolveIntervals.
	resolveInterval = 50 * time.Millisecond
	// maxDeferredResolveCount and maxLazyResolveBytes bound what a command carries.
	maxDeferredResolveCount = 64
	maxLazyResolveBytes     = 256 << 10
)

type rangeEpoch struct{ rangeID, epoch uint64 }

type deferredResolves struct {
	requests []*pb.ResolveRequest
	isOld    bool
}

// resolveQueue holds the lazy resolves by range.
type resolveQueue struct {
	// hasWork is signalled when ranges becomes non-empty.
	hasWork chan struct{}
	mutex   sync.Mutex
	ranges  map[rangeEpoch]deferredResolves
}

func newResolveQueue() *resolveQueue {
	return &resolveQueue{hasWork: make(chan struct{}, 1), ranges: map[rangeEpoch]deferredResolves{}}
}

func (queue *resolveQueue) addResolve(header *pb.RangeHeader, request *pb.ResolveRequest) (isFull bool) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if len(queue.ranges) == 0 {
		select {
		case queue.hasWork <- struct{}{}:
		default:
		}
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
	return headers, len(queue.ranges) == 0
}

// deferResolve takes a lazy request without blocking. It drops an invalid one.
func (service *Service) deferResolve(header *pb.RangeHeader, request *pb.ResolveRequest) {
	if header == nil || request == nil || validateResolve(request) != nil || request.SizeVT() > maxLazyResolveBytes {
		return
	}
	if service.resolves.addResolve(header, request) || slices.ContainsFunc(request.Keys, service.lockWaits.hasWaiter) {
		service.proposeResolves(header, service.resolves.takeResolves(header))
	}
}

// proposeResolves does not block.
func (service *Service) proposeResolves(header *pb.RangeHeader, requests []*pb.ResolveRequest) {
	if len(requests) == 0 {
		return
	}
	go func() {
		command := &pb.DataCommand{Command: &pb.DataCommand_Resolve{Resolve: requests[0]}, Resolutions: requests[1:]}
		if _, err := service.proposeCommand(context.Background(), header, command); err == nil {
			service.lockWaits.notifyRequests(requests)
		}
	}()
}

// finishResolves follows the command that carried requests.
func (service *Service) finishResolves(header *pb.RangeHeader, requests []*pb.ResolveRequest, commandErr error) {
	if commandErr == nil {
		service.lockWaits.notifyRequests(requests)
	} else {
		service.proposeResolves(header, requests)
	}
}

func (service *Service) runResolveTimer(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-service.resolves.hasWork:
		}
		for isEmpty := false; !isEmpty && concurrency.Sleep(ctx, concurrency.System, resolveInterval) == nil; {
			var headers []*pb.RangeHeader
			headers, isEmpty = service.resolves.listOldRanges()
			for _, header := range headers {
				service.proposeResolves(header, service.resolves.takeResolves(header))
			}
		}
	}
}
