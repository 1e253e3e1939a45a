package dataservice

// The writers of a row hold its row lock at the leader, from their read to their commit. This file connects
// package locktable to the requests, and row_lock_expiry.go to the clock. See journal/lock-table.md.

import (
	"sync"
	"time"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/locktable"
)

// A new owner that finds minHotQueueLength others is told at once, since it may prefer to share a commit.
const minHotQueueLength = 2

// lockOwner is a transaction that holds or awaits a row lock.
type lockOwner struct {
	// call is the last lock request. isPending is set until it is started or answered.
	call      *kvCall
	isPending bool
	// isVictim fails the next request, which repeats a wait that has been aborted.
	isVictim bool
	// wasSilent is the result of the last sweep.
	wasSilent bool
	// startTimestamp is that of the last prewrite, or 0.
	startTimestamp uint64
	// callUptime is the arrival of call, and renewalUptime the start of the owner's lease.
	callUptime, renewalUptime time.Duration
}

// rowLocks is safe for concurrent use. The caller of a method then processes the started reads and flushes the responses.
type rowLocks struct {
	runtime concurrency.Runtime
	// hasWork is notified when owners becomes non-empty.
	hasWork concurrency.Signal
	mutex   sync.Mutex
	table   *locktable.Table
	owners  map[uint64]*lockOwner
	// suspectedTimestamps has the startTimestamp of the last owners that have expired.
	suspectedTimestamps []uint64
	// decisions are carried out by finishChange, without the mutex.
	decisions []lockDecision
}

// lockDecision answers call with response, or starts its read if that is nil.
type lockDecision struct {
	call     *kvCall
	response *pb.KVResponse
}

func newRowLocks(runtime concurrency.Runtime) *rowLocks {
	return &rowLocks{runtime: runtime, hasWork: runtime.NewSignal(), table: locktable.New(), owners: map[uint64]*lockOwner{}}
}

// decideCall does nothing if the owner has no pending call.
func (locks *rowLocks) decideCall(owner *lockOwner, response *pb.KVResponse) {
	if owner.isPending {
		owner.isPending, owner.renewalUptime = false, locks.runtime.GetUptime()
		locks.decisions = append(locks.decisions, lockDecision{owner.call, response})
	}
}

func (locks *rowLocks) handleOutcome(owner *lockOwner, outcome locktable.Outcome) {
	switch {
	case outcome == locktable.Granted:
		locks.decideCall(owner, nil)
	case outcome == locktable.Blocked && owner.call.request.RowLock.GetWaiter() != nil:
		// The new wait may have closed a cycle, for which the gateway now searches.
		locks.decideCall(owner, &pb.KVResponse{IsQueued: true})
	}
}

// finishChange unlocks the mutex, and reports whether it has started or answered a request.
func (locks *rowLocks) finishChange() (hasDecided bool) {
	for _, event := range locks.table.GrantWaits() {
		locks.handleOutcome(locks.owners[event.OwnerID], event.Outcome)
	}
	decisions := locks.decisions
	locks.decisions = nil
	locks.mutex.Unlock()
	for _, decision := range decisions {
		if call := decision.call; decision.response != nil {
			call.session.queueResponse(call.request, decision.response, nil)
		} else {
			call.startOperation()
		}
	}
	return len(decisions) > 0
}

// acquireLocks starts the read of call once its owner holds the locks.
func (locks *rowLocks) acquireLocks(call *kvCall) {
	ownerID, options, readKeys := call.request.RowLockOwner, call.request.RowLock, call.request.GetGet().Keys
	locks.mutex.Lock()
	defer locks.finishChange()
	if len(locks.owners) == 0 {
		locks.hasWork.Notify()
	}
	now, previous := locks.runtime.GetUptime(), locks.owners[ownerID]
	owner := &lockOwner{call: call, isPending: true, callUptime: now}
	if previous != nil {
		owner.startTimestamp = previous.startTimestamp
	}
	if locks.owners[ownerID] = owner; previous != nil && previous.isVictim {
		locks.decideCall(owner, &pb.KVResponse{IsLockRefused: true})
		return
	}
	outcome := locks.table.AcquireLocks(locktable.Request{OwnerID: ownerID, Mode: options.GetMode(), Keys: readKeys, Span: options.GetSpan()})
	switch {
	case outcome != locktable.Granted && options.GetIsNonblocking():
		locks.table.CancelWait(ownerID)
		locks.decideCall(owner, &pb.KVResponse{IsLockRefused: true})
	case outcome == locktable.Blocked && locks.table.CountOwners(readKeys[0]) > minHotQueueLength:
		locks.decideCall(owner, &pb.KVResponse{IsQueued: true})
	default:
		locks.handleOutcome(owner, outcome)
	}
}

func (locks *rowLocks) isHeld(key []byte) bool {
	locks.mutex.Lock()
	defer locks.mutex.Unlock()
	return locks.table.CountOwners(key) > 0
}

func (locks *rowLocks) releaseLocks(ownerID uint64, request *pb.ReleaseRowsRequest) {
	locks.mutex.Lock()
	defer locks.finishChange()
	if request.IsComplete {
		locks.table.ReleaseOwner(ownerID)
	}
	locks.releaseKeys(ownerID, request.Keys)
}

// releaseKeys also ends the owner's wait. It requires the mutex.
func (locks *rowLocks) releaseKeys(ownerID uint64, releasedKeys [][]byte) {
	owner := locks.owners[ownerID]
	if owner == nil {
		return
	}
	owner.isVictim = false
	locks.decideCall(owner, &pb.KVResponse{IsQueued: true})
	locks.table.CancelWait(ownerID)
	if locks.table.ReleaseKeys(ownerID, releasedKeys); !locks.table.HasOwner(ownerID) {
		delete(locks.owners, ownerID)
	}
}

func listMutationKeys(request *pb.KVRequest) [][]byte {
	mutations := request.GetPrewrite().GetMutations()
	writtenKeys := make([][]byte, len(mutations))
	for index, mutation := range mutations {
		writtenKeys[index] = mutation.Key
	}
	return writtenKeys
}

func getWriteMode(request *pb.KVRequest) pb.LockMode {
	if request.GetPrewrite().GetShareTimestamp() != 0 {
		return pb.LockMode_LOCK_MODE_SHARED
	}
	return pb.LockMode_LOCK_MODE_EXCLUSIVE
}

// beginWrite rejects a prewrite of a key that another owner has locked. Otherwise endWrite must follow.
func (locks *rowLocks) beginWrite(call *kvCall) error {
	if !call.request.ChecksRowLocks || faults.IsDisabled(faults.LockedRowRejection) {
		return nil
	}
	writtenKeys := listMutationKeys(call.request)
	locks.mutex.Lock()
	defer locks.finishChange()
	if !locks.table.BeginWrite(call.request.RowLockOwner, getWriteMode(call.request), writtenKeys) {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_ROW_LOCKED, "an owner other than row_lock_owner=%d has locked one of key_count=%d keys", call.request.RowLockOwner, len(writtenKeys))
	}
	if owner := locks.owners[call.request.RowLockOwner]; owner != nil {
		owner.startTimestamp = call.request.GetPrewrite().GetStartTimestamp()
	}
	call.writtenKeys = writtenKeys
	locks.announceCommit(writtenKeys, call.request.GetPrewrite().GetCommitTimestamp())
	return nil
}

// announceCommit lets the next holder of each key take a timestamp above commitTimestamp while that commit is replicated.
func (locks *rowLocks) announceCommit(writtenKeys [][]byte, commitTimestamp uint64) {
	for index := 0; index < len(writtenKeys) && commitTimestamp != 0; index++ {
		if waiter := locks.owners[locks.table.FindFirstWaiter(writtenKeys[index])]; waiter != nil {
			if timestamp := waiter.call.request.GetGet().GetConfirmedTimestamp(); 0 < timestamp && timestamp <= commitTimestamp {
				locks.decideCall(waiter, &pb.KVResponse{IsQueued: true, IsTimestampOutdated: true})
			}
		}
	}
}

// endWrite releases the rows that a prewrite has committed or staged. response is nil after an error.
func (locks *rowLocks) endWrite(call *kvCall, response *pb.KVResponse) (hasDecided bool) {
	releasesRows := call.request.RowLockOwner != 0 && response.GetTransactionStatus() != nil
	if call.writtenKeys == nil && !releasesRows {
		return false
	}
	locks.mutex.Lock()
	if locks.table.EndWrite(getWriteMode(call.request), call.writtenKeys); releasesRows {
		locks.releaseKeys(call.request.RowLockOwner, listMutationKeys(call.request))
	}
	return locks.finishChange()
}

// listWaiters returns the edges of the wait-for graph that end at blockerIDs.
func (locks *rowLocks) listWaiters(blockerIDs []uint64) (edges []*pb.WaitEdge) {
	for _, blockerID := range blockerIDs {
		locks.mutex.Lock()
		for _, ownerID := range locks.table.ListWaiters(blockerID) {
			edges = append(edges, &pb.WaitEdge{OwnerId: ownerID, BlockerId: blockerID, Waiter: locks.owners[ownerID].call.request.RowLock.GetWaiter()})
		}
		locks.mutex.Unlock()
	}
	return edges
}

// abortWait fails the wait, if any, of the victim of a deadlock.
func (locks *rowLocks) abortWait(ownerID uint64) {
	locks.mutex.Lock()
	defer locks.finishChange()
	if owner := locks.owners[ownerID]; locks.table.IsWaiting(ownerID) {
		locks.table.CancelWait(ownerID)
		owner.isVictim = !owner.isPending
		locks.decideCall(owner, &pb.KVResponse{IsLockRefused: true})
	}
}
