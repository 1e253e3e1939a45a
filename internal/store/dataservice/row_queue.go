package dataservice

// The writers of a row hold its row lock at the leader, from their read to their commit. The queues are in
// memory and advisory: the commit still checks for conflicts, so a lost row lock costs only a retry. See journal/hot-rows.md.

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"rangefill/internal/platform/concurrency"
)

const (
	// A waiting request is answered after maxRowWaitDuration, so that its client does not suspect the store.
	maxRowWaitDuration = 500 * time.Millisecond
	// A new owner that finds minHotQueueLength others is told at once, since it may prefer to share a commit.
	minHotQueueLength = 2
	rowSweepInterval  = 50 * time.Millisecond
	// A row lock ends once its gateway has left a ping unanswered for maxHolderSilence.
	maxHolderSilence = 400 * time.Millisecond
)

// rowRequest is a read that waits for its row lock.
type rowRequest interface {
	// startRead returns false if the client has gone.
	startRead() bool
	reportQueued()
	// getHoldDuration returns 0 once the client has gone, or commits at another leader.
	getHoldDuration() time.Duration
}

type rowOwner struct {
	id uint64
	// sinceUptime is the start of the row lock or of the current wait.
	sinceUptime time.Duration
	// request is nil once it has been started or answered. lastRequest stays.
	request, lastRequest rowRequest
}

// rowQueues holds the owners of each contended or held row. The first one holds the row. The caller of
// a method then processes the started requests and flushes the responses.
type rowQueues struct {
	runtime concurrency.Runtime
	// hasWork is notified when owners becomes non-empty.
	hasWork concurrency.Signal
	mutex   sync.Mutex
	owners  map[string][]rowOwner
}

func newRowQueues(runtime concurrency.Runtime) *rowQueues {
	return &rowQueues{runtime: runtime, hasWork: runtime.NewSignal(), owners: map[string][]rowOwner{}}
}

// acquireRow starts request once the owner holds the row lock.
func (queues *rowQueues) acquireRow(key []byte, ownerID uint64, request rowRequest) {
	queues.mutex.Lock()
	if len(queues.owners) == 0 {
		queues.hasWork.Notify()
	}
	owners := queues.owners[string(key)]
	index := slices.IndexFunc(owners, func(owner rowOwner) bool { return owner.id == ownerID })
	isHot := index < 0 && len(owners) >= minHotQueueLength
	if index < 0 {
		index, owners = len(owners), append(owners, rowOwner{id: ownerID})
		queues.owners[string(key)] = owners
	}
	if owners[index].sinceUptime, owners[index].lastRequest = queues.runtime.GetUptime(), request; index > 0 && !isHot {
		owners[index].request = request
	}
	queues.mutex.Unlock()
	if isHot {
		request.reportQueued()
	} else if index == 0 && !request.startRead() {
		queues.releaseRow(key, ownerID)
	}
}

func (queues *rowQueues) isHeld(key []byte) bool {
	queues.mutex.Lock()
	defer queues.mutex.Unlock()
	return queues.owners[string(key)] != nil
}

// releaseRow removes an owner, if it is present, and reports whether a request has started.
func (queues *rowQueues) releaseRow(key []byte, ownerID uint64) bool {
	for {
		next := queues.removeOwner(key, ownerID)
		if next.request == nil || next.request.startRead() {
			return next.request != nil
		}
		ownerID = next.id
	}
}

// removeOwner returns the owner that now holds the row lock, or the zero value.
func (queues *rowQueues) removeOwner(key []byte, ownerID uint64) (next rowOwner) {
	queues.mutex.Lock()
	defer queues.mutex.Unlock()
	owners := queues.owners[string(key)]
	switch index := slices.IndexFunc(owners, func(owner rowOwner) bool { return owner.id == ownerID }); {
	case index < 0:
	case len(owners) == 1:
		delete(queues.owners, string(key))
	case index == 0:
		next, owners[1] = owners[1], rowOwner{id: owners[1].id, sinceUptime: queues.runtime.GetUptime(), lastRequest: owners[1].lastRequest}
		queues.owners[string(key)] = owners[1:]
	default:
		queues.owners[string(key)] = slices.Delete(owners, index, index+1)
	}
	return next
}

// expireOwners releases the row locks and answers the requests that are too old.
func (queues *rowQueues) expireOwners() (isEmpty bool) {
	var overdueRequests []rowRequest
	var expiredKeys []string
	var expiredIDs []uint64
	queues.mutex.Lock()
	now, rowKeys := queues.runtime.GetUptime(), slices.Sorted(maps.Keys(queues.owners))
	for _, key := range rowKeys {
		owners := queues.owners[key]
		if now-owners[0].sinceUptime >= owners[0].lastRequest.getHoldDuration() {
			expiredKeys, expiredIDs = append(expiredKeys, key), append(expiredIDs, owners[0].id)
		}
		for index, owner := range owners {
			if owner.request != nil && now-owner.sinceUptime >= maxRowWaitDuration {
				overdueRequests, owners[index].request = append(overdueRequests, owner.request), nil
			}
		}
	}
	queues.mutex.Unlock()
	for index, key := range expiredKeys {
		queues.releaseRow([]byte(key), expiredIDs[index])
	}
	for _, request := range overdueRequests {
		request.reportQueued()
	}
	return len(rowKeys) == 0
}

func (service *Service) runRowSweeper(ctx context.Context) {
	for service.rows.hasWork.Wait(ctx) == nil {
		for isEmpty := false; !isEmpty && concurrency.Sleep(ctx, service.runtime, rowSweepInterval) == nil; {
			isEmpty = service.rows.expireOwners()
			service.ranges.ProcessEvents()
			service.FlushResponses()
		}
	}
}
