package kvclient

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"rangefill/internal/rpc/pb"
)

// RowOwner is a holder of row locks (package locktable).
type RowOwner struct {
	ID uint64
	// LeaseDuration is how long its locks outlast its last request or RenewRowLocks.
	LeaseDuration time.Duration

	mutex sync.Mutex
	// storeIDs have received its requests.
	storeIDs []uint64
}

// ListStores returns the stores on which the owner may hold or await locks.
func (owner *RowOwner) ListStores() []uint64 {
	owner.mutex.Lock()
	defer owner.mutex.Unlock()
	return slices.Clip(owner.storeIDs)
}

func (owner *RowOwner) addStore(storeID uint64) {
	owner.mutex.Lock()
	defer owner.mutex.Unlock()
	if !slices.Contains(owner.storeIDs, storeID) {
		owner.storeIDs = append(owner.storeIDs, storeID)
	}
}

// LockRequest asks for the row locks of Span if that is set, and otherwise for those of Keys, which ascend.
type LockRequest struct {
	Keys          [][]byte
	Span          *pb.Span
	Mode          pb.LockMode
	IsNonblocking bool
	// ReadsRows adds the rows to the response, which otherwise has only their conflict timestamp.
	ReadsRows bool
	// ConfirmedTimestamp is as in pb.GetRequest.
	ConfirmedTimestamp uint64
	// Waiter, whose stores LockFirstRange fills in, is as in pb.RowLockOptions.
	Waiter *pb.LockWaiter
}

// IsEmpty reports whether the request locks nothing.
func (request LockRequest) IsEmpty() bool { return len(request.Keys) == 0 && request.Span.IsEmpty() }

func makeLatestRead(sortedKeys [][]byte, isVersionsOnly bool) *pb.KVRequest {
	return &pb.KVRequest{Request: &pb.KVRequest_Get{Get: &pb.GetRequest{Timestamp: math.MaxUint64, Keys: sortedKeys, IsUnconfirmed: true, IsVersionsOnly: isVersionsOnly}}}
}

// ReadLatest returns a row, or its lock, from a leader that has not confirmed its leadership.
func (client *Client) ReadLatest(ctx context.Context, key []byte) (*pb.KVResponse, error) {
	return client.SendForKey(ctx, key, makeLatestRead([][]byte{key}, false))
}

// LockFirstRange sends the part of request that fits in one message to its first range, and returns the rest. Unless the response has
// IsQueued or IsLockRefused, it is that of ReadLatest under the locks. ReleaseRowLocks must follow, whatever it returns.
func (client *Client) LockFirstRange(ctx context.Context, owner *RowOwner, request LockRequest) (_ *pb.KVResponse, rest LockRequest, _ error) {
	if rest = request; request.Span != nil {
		request.Keys = [][]byte{request.Span.StartKey}
	}
	call, operation := &rangeCall{target: routingKey{key: request.Keys[0]}, asksFollower: request.ConfirmedTimestamp != 0}, KeyOperation{Keys: request.Keys}
	call.buildRequest = func(current route) *pb.KVRequest {
		owner.addStore(call.storeID)
		keyCount := operation.findBatchEnd(current, 0, len(request.Keys))
		sent := makeLatestRead(request.Keys[:keyCount], !request.ReadsRows)
		sent.GetGet().ConfirmedTimestamp = request.ConfirmedTimestamp
		sent.RowLockOwner, sent.RowHoldMilliseconds, rest.Keys = owner.ID, uint32(owner.LeaseDuration.Milliseconds()), request.Keys[keyCount:]
		if request.Waiter == nil && request.Mode == pb.LockMode_LOCK_MODE_EXCLUSIVE && !request.IsNonblocking && request.Span == nil {
			return sent
		}
		if sent.RowLock = (&pb.RowLockOptions{Mode: request.Mode, IsNonblocking: request.IsNonblocking, Waiter: request.Waiter.CloneVT()}); request.Waiter != nil {
			sent.RowLock.Waiter.StoreIds = owner.ListStores()
		}
		if request.Span != nil {
			sent.RowLock.Span = current.clipSpan(request.Span)
			rest.Span = getRemainingSpan(request.Span, sent.RowLock.Span, nil, false)
		}
		return sent
	}
	response, err := client.finishCall(ctx, call)
	return response, rest, err
}

// sendToOwnerStores does not wait, and its requests may be lost.
func (client *Client) sendToOwnerStores(owner *RowOwner, release *pb.ReleaseRowsRequest) {
	for _, storeID := range owner.ListStores() {
		_, _ = client.transport.SendKV(context.Background(), storeID, &pb.KVRequest{
			Request: &pb.KVRequest_ReleaseRows{ReleaseRows: release}, Header: &pb.RangeHeader{}, RowLockOwner: owner.ID, IsLazy: true,
		})
	}
}

// CancelLockWait ends the owner's wait without waiting for that. The owner keeps its locks.
func (client *Client) CancelLockWait(owner *RowOwner) { client.ReleaseKeys(owner, nil) }

// ReleaseKeys is CancelLockWait, and also releases the owner's locks of releasedKeys.
func (client *Client) ReleaseKeys(owner *RowOwner, releasedKeys [][]byte) {
	client.sendToOwnerStores(owner, &pb.ReleaseRowsRequest{Keys: releasedKeys})
}

// ReleaseRowLocks releases all the owner's locks without waiting. A lock that it misses expires.
func (client *Client) ReleaseRowLocks(owner *RowOwner) {
	client.sendToOwnerStores(owner, &pb.ReleaseRowsRequest{IsComplete: true})
}

// RenewRowLocks restarts the leases of owners, with one request for each store and without waiting.
func (client *Client) RenewRowLocks(ctx context.Context, owners []*RowOwner) {
	var storeIDs []uint64
	ownerIDs := map[uint64][]uint64{}
	for _, owner := range owners {
		for _, storeID := range owner.ListStores() {
			if ownerIDs[storeID] == nil {
				storeIDs = append(storeIDs, storeID)
			}
			ownerIDs[storeID] = append(ownerIDs[storeID], owner.ID)
		}
	}
	for _, storeID := range storeIDs {
		_, _ = client.transport.SendKV(ctx, storeID, &pb.KVRequest{Request: &pb.KVRequest_RenewRowLocks{RenewRowLocks: &pb.LockOwnerList{OwnerIds: ownerIDs[storeID]}}, IsLazy: true})
	}
}
