package commit

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/txn/operation"
	"rangefill/internal/platform/faults"
)

const (
	// maxSpareAge bounds by how much a spare id shortens lockTTL.
	maxSpareAge   = 250 * time.Millisecond
	maxSpareCount = 1024
)

// TimestampRequest is a request for the timestamp of a commit whose rows are not locked.
type TimestampRequest struct {
	// readSequence was known before the request.
	readSequence uint64
	// Wait is nil in the zero value.
	Wait kvclient.TimestampWaiter
}

// RequestTimestamp does not block. rowKey is the primary key of the commit.
func (committer *Committer) RequestTimestamp(ctx context.Context, rowKey []byte) TimestampRequest {
	readSequence := committer.KV.GetReadSequence(rowKey)
	return TimestampRequest{readSequence, committer.KV.RequestTimestamp(ctx)}
}

// takeEarlyTimestamp returns a commit timestamp that precedes the prewrite of the primary key. It gives the attempt an id.
func (attempt *attempt) takeEarlyTimestamp(ctx context.Context) (_ operation.TransactionID, readSequence uint64, _ error) {
	requested := attempt.EarlyTimestamp
	if requested.Wait == nil {
		requested = attempt.committer.RequestTimestamp(ctx, attempt.keys[0])
	}
	issued, err := attempt.receiveTimestamp(ctx, requested.Wait)
	if err == nil && attempt.outcome.ID.IsZero() {
		attempt.setID(issued)
	}
	return issued, requested.readSequence, err
}

// receiveTimestamp returns a commit timestamp that is approved and checked, and up to which the shared rows are protected.
func (attempt *attempt) receiveTimestamp(ctx context.Context, waitForTimestamp kvclient.TimestampWaiter) (issued operation.TransactionID, err error) {
	if err := faults.Reach(ctx, "txn.after_prewrite"); err != nil {
		return issued, err
	}
	if issued, err = attempt.Scope.WaitForID(ctx, waitForTimestamp); err != nil {
		return issued, fmt.Errorf("get a commit timestamp: %w", err)
	}
	if err = attempt.waitForApprovals(ctx, cmp.Or(attempt.outcome.ID, issued)); err == nil && attempt.CheckTimestamp != nil {
		err = attempt.CheckTimestamp(issued.GetTimestamp())
	}
	if err == nil {
		err = attempt.recordShares(ctx, issued.GetTimestamp())
	}
	if err != nil {
		return issued, err
	}
	return issued, faults.Reach(ctx, "txn.before_commit_primary")
}

type spareID struct {
	id          operation.TransactionID
	issueUptime time.Duration
}

// spareIDs is a stack of commit timestamps that have not served as start timestamps.
type spareIDs struct {
	mutex sync.Mutex
	stack []spareID
}

func (spares *spareIDs) addID(spare spareID) {
	spares.mutex.Lock()
	defer spares.mutex.Unlock()
	if len(spares.stack) == maxSpareCount {
		spares.stack = append(spares.stack[:0], spares.stack[maxSpareCount/2:]...)
	}
	spares.stack = append(spares.stack, spare)
}

// TakeSpareID returns an id that is at least minTimestamp, without a request. It serves a transaction that reads nothing at its
// start timestamp: any will do that names no other transaction and follows the version that it has read. An older one can only add conflicts.
func (committer *Committer) TakeSpareID(minTimestamp uint64) (_ operation.TransactionID, isFound bool) {
	spares, uptime := &committer.spares, committer.Runtime.GetUptime()
	spares.mutex.Lock()
	defer spares.mutex.Unlock()
	last := len(spares.stack) - 1
	if last < 0 || spares.stack[last].id.GetTimestamp() < minTimestamp || uptime-spares.stack[last].issueUptime > maxSpareAge {
		return operation.TransactionID{}, false
	}
	spare := spares.stack[last]
	if !faults.IsDisabled(faults.SpareRemoval) {
		spares.stack = spares.stack[:last]
	}
	return spare.id, true
}
