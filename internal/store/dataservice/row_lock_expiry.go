package dataservice

// These timeouts affect only liveness: a transaction that loses a row lock fails at most its own commit.

import (
	"context"
	"maps"
	"slices"
	"time"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	// A waiting request is answered after maxRowWaitDuration, so that its client does not suspect the store.
	maxRowWaitDuration = 500 * time.Millisecond
	rowSweepInterval   = 50 * time.Millisecond
	// An owner that blocks another loses its locks once its gateway has left a ping unanswered for maxHolderSilence.
	maxHolderSilence  = 400 * time.Millisecond
	maxSuspectedCount = 1024
)

func (locks *rowLocks) renewLeases(ownerIDs []uint64) {
	locks.mutex.Lock()
	defer locks.mutex.Unlock()
	for _, ownerID := range ownerIDs {
		if owner := locks.owners[ownerID]; owner != nil {
			owner.renewalUptime = locks.runtime.GetUptime()
		}
	}
}

// expireOwners applies expireOwner to all owners.
func (locks *rowLocks) expireOwners() (isEmpty bool) {
	locks.mutex.Lock()
	owners := maps.Clone(locks.owners)
	locks.mutex.Unlock()
	for _, ownerID := range slices.Sorted(maps.Keys(owners)) {
		locks.expireOwner(ownerID, owners[ownerID])
	}
	return len(owners) == 0
}

// expireOwner removes an owner whose gateway has failed, and answers a request that has waited for too long or at a former leader.
func (locks *rowLocks) expireOwner(ownerID uint64, owner *lockOwner) {
	call := owner.call
	isSilent, isLeader := call.session.connection.MeasureSilence() >= maxHolderSilence-rowSweepInterval, call.session.service.ranges.IsLeader(call.request.Header.RangeId)
	locks.mutex.Lock()
	defer locks.finishChange()
	// After a pause of this store, the answer may be waiting in the socket until the next sweep.
	isSilent, owner.wasSilent = isSilent && owner.wasSilent, isSilent
	now, leaseDuration := locks.runtime.GetUptime(), time.Duration(call.request.RowHoldMilliseconds)*time.Millisecond
	switch {
	case locks.owners[ownerID] != owner:
	case call.ctx.Err() != nil, !owner.isPending && now-owner.renewalUptime >= leaseDuration, isSilent && len(locks.table.ListWaiters(ownerID)) > 0:
		if suspected := locks.suspectedTimestamps; owner.startTimestamp != 0 {
			locks.suspectedTimestamps = append(suspected[max(len(suspected)+1-maxSuspectedCount, 0):], owner.startTimestamp)
		}
		locks.table.ReleaseOwner(ownerID)
		locks.releaseKeys(ownerID, nil)
	case isSilent && locks.table.IsWaiting(ownerID):
		// Otherwise each waiter of a failed gateway would hold the lock until the next sweep.
		locks.releaseKeys(ownerID, nil)
	case owner.isPending && !isLeader:
		// The read fails with the address of the leader.
		locks.table.CancelWait(ownerID)
		locks.decideCall(owner, nil)
	case now-owner.callUptime >= maxRowWaitDuration:
		locks.decideCall(owner, &pb.KVResponse{IsQueued: true})
	}
}

// markSuspectedLocks saves the successor of an expired owner a second timeout, for the locks of that owner's prewrites.
func (locks *rowLocks) markSuspectedLocks(prewrittenLocks []*pb.Lock) {
	if len(prewrittenLocks) == 0 {
		return
	}
	locks.mutex.Lock()
	defer locks.mutex.Unlock()
	for _, lock := range prewrittenLocks {
		lock.IsOwnerSuspected = slices.Contains(locks.suspectedTimestamps, lock.StartTimestamp)
	}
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
