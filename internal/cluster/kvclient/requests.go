package kvclient

import (
	"bytes"
	"context"
	"slices"
	"time"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	kvAttemptTimeout = time.Second
	// The delay between the end of a failover and the next attempt grows by at most kvBackoffStep per failure, up to kvBackoffLimit.
	kvBackoffStep, kvBackoffLimit = 3 * time.Millisecond, 200 * time.Millisecond
	// overloadBackoffLimit keeps thousands of waiting sessions from saturating a store with retries.
	overloadBackoffLimit  = 2 * time.Second
	maxRequestKeyCount    = 2048
	maxRequestBytes       = 1 << 20
	keyRequestParallelism = 32
	// The retries of a pipelined operation run one after another, so it must have few.
	maxPipelinedKeyCount = 16
)

// SendForKey sends request, without its header, to the leader of the range that holds key.
func (client *Client) SendForKey(ctx context.Context, key []byte, request *pb.KVRequest) (*pb.KVResponse, error) {
	return client.sendRequest(ctx, routingKey{key: key}, func(route) *pb.KVRequest {
		return &pb.KVRequest{Request: request.Request}
	})
}

// SendForFirstKeys sends one request for the longest prefix of sortedKeys that fits in it and lies
// within one range, and returns that prefix's length.
func (client *Client) SendForFirstKeys(ctx context.Context, sortedKeys [][]byte,
	buildRequest func(sentKeys [][]byte) *pb.KVRequest,
) (response *pb.KVResponse, keyCount int, err error) {
	operation := KeyOperation{Keys: sortedKeys}
	response, err = client.sendRequest(ctx, routingKey{key: sortedKeys[0]}, func(current route) *pb.KVRequest {
		keyCount = operation.findBatchEnd(current, 0, len(sortedKeys))
		return buildRequest(sortedKeys[:keyCount])
	})
	return response, keyCount, err
}

// CountFirstKeys returns the number of operation.Keys that would form its first request.
func (client *Client) CountFirstKeys(ctx context.Context, operation KeyOperation) (int, error) {
	current, err := client.locateRange(ctx, routingKey{key: operation.Keys[0]}, pointLookupLimit)
	if err != nil {
		return 0, err
	}
	return operation.findBatchEnd(current, 0, len(operation.Keys)), nil
}

// KeyOperation is an operation on keys of any number of ranges. Its functions are called
// concurrently, for disjoint intervals Keys[first:end] that lie within one range.
type KeyOperation struct {
	// Keys are ascending and distinct.
	Keys [][]byte
	// GetValueBytes, if set, returns the size of the payload that accompanies Keys[index].
	GetValueBytes func(index int) int
	// BuildRequest returns a new request without a header.
	BuildRequest func(first, end int) *pb.KVRequest
	// HandleResponse, if set, returns false to have the same keys sent again.
	HandleResponse func(ctx context.Context, first, end int, response *pb.KVResponse) (isDone bool, err error)
	// asksFollower is as in rangeCall.
	asksFollower bool
}

// SendForKeys runs operation on all its ranges in parallel. It returns the first error, once no
// function of operation is running.
func (client *Client) SendForKeys(ctx context.Context, operation KeyOperation) error {
	if len(operation.Keys) > 1 && len(operation.Keys) <= maxPipelinedKeyCount && !operation.mayWaitForBacklog() {
		return client.sendPipelined(ctx, &operation)
	}
	var group *concurrency.Group
	for nextIndex := 0; nextIndex < len(operation.Keys); {
		first := nextIndex
		current, err := client.locateRange(ctx, routingKey{key: operation.Keys[first]}, pointLookupLimit)
		if err != nil && group == nil {
			return err
		}
		if err != nil {
			group.Go(func() error { return err })
			break
		}
		end := operation.findBatchEnd(current, first, len(operation.Keys))
		nextIndex = end
		if group == nil {
			if end == len(operation.Keys) {
				return client.sendKeyBatch(ctx, &operation, first, end)
			}
			group, ctx = concurrency.NewGroup(ctx, client.runtime, keyRequestParallelism)
		}
		sendBatch := func() error { return client.sendKeyBatch(ctx, &operation, first, end) }
		if end < len(operation.Keys) {
			group.Go(sendBatch)
		} else if err := sendBatch(); err != nil {
			// The last batch saves a goroutine by running here; only its error goes through the group.
			group.Go(func() error { return err })
		}
	}
	if group == nil {
		return nil
	}
	return group.Wait()
}

// findBatchEnd returns the end of the longest prefix of Keys[first:end] that fits in one request.
func (operation *KeyOperation) findBatchEnd(current route, first, end int) int {
	count, _ := slices.BinarySearchFunc(operation.Keys[first:min(end, first+maxRequestKeyCount)], current.endKey, bytes.Compare)
	sizeBytes := 0
	for index := first; index < first+count; index++ {
		sizeBytes += len(operation.Keys[index])
		if operation.GetValueBytes != nil {
			sizeBytes += operation.GetValueBytes(index)
		}
		if sizeBytes > maxRequestBytes && index > first {
			return index
		}
	}
	return first + count
}

// keyBatch is the requests for Keys[first:end]: one, or several if their range has split.
type keyBatch struct {
	rangeCall
	first, sentEnd, end int
}

func (operation *KeyOperation) newBatch(first, end int) *keyBatch {
	batch := &keyBatch{rangeCall: rangeCall{asksFollower: operation.asksFollower}, first: first, end: end}
	batch.target, batch.buildRequest = routingKey{key: operation.Keys[first]}, func(current route) *pb.KVRequest {
		batch.sentEnd = operation.findBatchEnd(current, batch.first, batch.end)
		return operation.BuildRequest(batch.first, batch.sentEnd)
	}
	return batch
}

// sendPipelined sends the first request of every range before it waits for one, and so needs no goroutine.
func (client *Client) sendPipelined(ctx context.Context, operation *KeyOperation) (err error) {
	batches := make([]*keyBatch, 0, maxPipelinedKeyCount)
	for first := 0; first < len(operation.Keys) && err == nil; {
		batch := operation.newBatch(first, len(operation.Keys))
		if err = client.startAttempt(ctx, &batch.rangeCall, true); err == nil {
			batches, batch.end, first = append(batches, batch), batch.sentEnd, batch.sentEnd
		}
	}
	for _, batch := range batches {
		if err == nil {
			err = client.finishKeyBatch(ctx, operation, batch)
		} else {
			batch.abandonAttempt()
		}
	}
	return err
}

func (client *Client) sendKeyBatch(ctx context.Context, operation *KeyOperation, first, end int) error {
	return client.finishKeyBatch(ctx, operation, operation.newBatch(first, end))
}

func (client *Client) finishKeyBatch(ctx context.Context, operation *KeyOperation, batch *keyBatch) error {
	for batch.first < batch.end {
		batch.target.key = operation.Keys[batch.first]
		response, err := client.finishCall(ctx, &batch.rangeCall)
		if err != nil {
			return err
		}
		isDone := true
		if operation.HandleResponse != nil {
			if isDone, err = operation.HandleResponse(ctx, batch.first, batch.sentEnd, response); err != nil {
				return err
			}
		}
		if isDone {
			batch.first = batch.sentEnd
		}
	}
	return nil
}

// Get returns the keys that exist at timestamp, in ascending order. It resolves locks.
// sortedKeys are ascending and distinct.
func (client *Client) Get(ctx context.Context, timestamp uint64, sortedKeys [][]byte) ([]*pb.KeyValue, error) {
	return client.GetInPast(ctx, timestamp, 0, sortedKeys)
}

// GetInPast is Get with pb.GetRequest.ForcedListTimestamp, which the reader's scans must have too.
func (client *Client) GetInPast(ctx context.Context, timestamp, forcedListTimestamp uint64, sortedKeys [][]byte) ([]*pb.KeyValue, error) {
	responses, err := client.sendGetRequests(ctx, &pb.GetRequest{Timestamp: timestamp, ForcedListTimestamp: forcedListTimestamp, Keys: sortedKeys})
	if pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_INVALID_REQUEST && len(sortedKeys) > 1 {
		// A store limits the size of a response, which is unknown until it has read the values.
		if getResponseLimit(ctx) > 0 {
			return nil, ErrResponseLimit
		}
		return client.getInHalves(ctx, timestamp, forcedListTimestamp, sortedKeys)
	}
	if err != nil {
		return nil, err
	}
	var pairs []*pb.KeyValue
	for _, response := range responses {
		pairs = append(pairs, response.GetPairs()...)
	}
	return pairs, nil
}

// HasNoCommitBetween reports whether the stores can prove that no transaction has written or locked one of
// sortedKeys, or ever will, with a commit timestamp in [startTimestamp, endTimestamp]. It resolves locks.
func (client *Client) HasNoCommitBetween(ctx context.Context, startTimestamp, endTimestamp uint64, sortedKeys [][]byte, includesShares bool) (bool, error) {
	responses, err := client.sendGetRequests(ctx, &pb.GetRequest{Timestamp: endTimestamp, Keys: sortedKeys, IsVersionsOnly: true, IncludesShares: includesShares})
	hasCommit := func(response *pb.KVResponse) bool { return response.GetConflictTimestamp() > startTimestamp }
	return err == nil && !slices.ContainsFunc(responses, hasCommit), err
}

// sendGetRequests returns each response at the index of its first key. The other elements are nil.
func (client *Client) sendGetRequests(ctx context.Context, request *pb.GetRequest) ([]*pb.KVResponse, error) {
	sortedKeys := request.Keys
	responses := make([]*pb.KVResponse, len(sortedKeys))
	laterByFirstIndex := make([][]uint64, len(sortedKeys))
	maxBytesPerKey := 0
	if keyCount := len(sortedKeys); keyCount > 1 {
		maxBytesPerKey = (getResponseLimit(ctx) + keyCount - 1) / keyCount
	}
	return responses, client.SendForKeys(ctx, KeyOperation{
		// The leaders of many ranges confirm themselves with fewer packets than the client would need.
		Keys: sortedKeys, asksFollower: len(sortedKeys) == 1,
		BuildRequest: func(first, end int) *pb.KVRequest {
			return &pb.KVRequest{Request: &pb.KVRequest_Get{Get: &pb.GetRequest{
				Timestamp: request.Timestamp, ForcedListTimestamp: request.ForcedListTimestamp,
				Keys: sortedKeys[first:end], LaterTransactions: slices.Concat(request.LaterTransactions, laterByFirstIndex[first]),
				IsVersionsOnly: request.IsVersionsOnly, IncludesShares: request.IncludesShares, PendingWrites: request.PendingWrites, MaxBytes: uint32(maxBytesPerKey * (end - first)),
			}}}
		},
		HandleResponse: func(ctx context.Context, first, _ int, response *pb.KVResponse) (bool, error) {
			if len(response.Locks) > 0 {
				later, err := client.PrepareLockedRetry(ctx, response.Locks)
				laterByFirstIndex[first] = append(laterByFirstIndex[first], later...)
				return false, err
			}
			responses[first] = response
			return true, nil
		},
	})
}

func (client *Client) getInHalves(ctx context.Context, timestamp, forcedListTimestamp uint64, sortedKeys [][]byte) ([]*pb.KeyValue, error) {
	firstPairs, err := client.GetInPast(ctx, timestamp, forcedListTimestamp, sortedKeys[:len(sortedKeys)/2])
	if err != nil {
		return nil, err
	}
	secondPairs, err := client.GetInPast(ctx, timestamp, forcedListTimestamp, sortedKeys[len(sortedKeys)/2:])
	if err != nil {
		return nil, err
	}
	return append(firstPairs, secondPairs...), nil
}

// ScanPage reads the first pairs of request.Span in scan order, from one range, and resolves locks.
// It returns the unread part of the span, which is empty at the end. A page may have no pairs.
func (client *Client) ScanPage(ctx context.Context, request *pb.ScanRequest) (pairs []*pb.KeyValue, remainingSpan *pb.Span, err error) {
	return client.ScanPageWithLockHandler(ctx, request, client.PrepareLockedRetry)
}

// LockHandler runs before a blocked read is repeated. It returns the start timestamps of further transactions whose locks to ignore.
type LockHandler func(context.Context, []*pb.Lock) ([]uint64, error)

// ScanPageWithLockHandler is ScanPage with handleLocks in place of PrepareLockedRetry.
func (client *Client) ScanPageWithLockHandler(ctx context.Context, request *pb.ScanRequest, handleLocks LockHandler) (pairs []*pb.KeyValue, remainingSpan *pb.Span, err error) {
	span := request.Span
	if span.IsEmpty() {
		return nil, nil, nil
	}
	if err := client.redoForcedEntries(ctx, span, request.Timestamp, request.ForcedListTimestamp); err != nil {
		return nil, nil, err
	}
	target := routingKey{key: span.StartKey}
	if request.IsReverse {
		target = routingKey{key: span.EndKey, isEndKey: true}
	}
	laterTransactions := slices.Clip(request.LaterTransactions)
	for {
		var sentSpan *pb.Span
		response, err := client.sendRead(ctx, target, func(current route) *pb.KVRequest {
			sentSpan = current.clipSpan(span)
			return &pb.KVRequest{Request: &pb.KVRequest_Scan{Scan: &pb.ScanRequest{
				Timestamp: request.Timestamp, ForcedListTimestamp: request.ForcedListTimestamp, Span: sentSpan, RowLimit: request.RowLimit,
				IsReverse: request.IsReverse, IsKeysOnly: request.IsKeysOnly, LaterTransactions: laterTransactions,
			}}}
		})
		if err != nil {
			return nil, nil, err
		}
		if len(response.Locks) == 0 {
			return response.Pairs, getRemainingSpan(span, sentSpan, response.RemainingSpan, request.IsReverse), nil
		}
		later, err := handleLocks(ctx, response.Locks)
		if err != nil {
			return nil, nil, err
		}
		laterTransactions = append(laterTransactions, later...)
	}
}

// getRemainingSpan returns the unread part of span after a store left unreadSpan of sentSpan.
func getRemainingSpan(span, sentSpan, unreadSpan *pb.Span, isReverse bool) *pb.Span {
	switch {
	case isReverse && unreadSpan.IsEmpty():
		return &pb.Span{StartKey: span.StartKey, EndKey: sentSpan.StartKey}
	case isReverse:
		return &pb.Span{StartKey: span.StartKey, EndKey: unreadSpan.EndKey}
	case unreadSpan.IsEmpty():
		return &pb.Span{StartKey: sentSpan.EndKey, EndKey: span.EndKey}
	default:
		return &pb.Span{StartKey: unreadSpan.StartKey, EndKey: span.EndKey}
	}
}

// GetLastKey returns the greatest key of span that exists at timestamp, or nil. It resolves locks.
func (client *Client) GetLastKey(ctx context.Context, span *pb.Span, timestamp uint64) ([]byte, error) {
	for !span.IsEmpty() {
		pairs, remainingSpan, err := client.ScanPage(ctx, &pb.ScanRequest{
			Timestamp: timestamp, Span: span, RowLimit: 1, IsReverse: true, IsKeysOnly: true,
		})
		if err != nil {
			return nil, err
		}
		if len(pairs) > 0 {
			return pairs[0].Key, nil
		}
		span = remainingSpan
	}
	return nil, nil
}

// ScanLocks calls onLocks with the locks of span that started at or before maxTimestamp.
func (client *Client) ScanLocks(ctx context.Context, span *pb.Span, maxTimestamp uint64, onLocks func([]*pb.Lock) error) error {
	for !span.IsEmpty() {
		var sentSpan *pb.Span
		response, err := client.sendRequest(ctx, routingKey{key: span.StartKey}, func(current route) *pb.KVRequest {
			sentSpan = current.clipSpan(span)
			return &pb.KVRequest{Request: &pb.KVRequest_ScanLocks{ScanLocks: &pb.ScanLocksRequest{Span: sentSpan, MaxTimestamp: maxTimestamp}}}
		})
		if err != nil {
			return err
		}
		if len(response.Locks) > 0 {
			if err := onLocks(response.Locks); err != nil {
				return err
			}
		}
		span = getRemainingSpan(span, sentSpan, response.RemainingSpan, false)
	}
	return nil
}
