package kvclient

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	defaultMaxPieceCount = 256
	defaultParallelism   = 64
	// broadcastParallelism lets an operation of small requests reach all stores at once.
	broadcastParallelism = 1024
	// maxBulkTimeoutDoublingCount only prevents an overflow: a bulk request must finish at any bandwidth.
	maxBulkTimeoutDoublingCount = 16
)

// Piece is the part of a span that lies within one range.
type Piece struct {
	Range *pb.RangeDescriptor
	// Span is the unprocessed part. A handler that processed a prefix replaces it.
	Span *pb.Span
	// SpanIndex identifies the span from which the piece was cut.
	SpanIndex int
	// Err is set by a handler to the store's rejection of this piece.
	Err error
	// Locks is set by a handler to have the piece retried once they are resolved.
	Locks []*pb.Lock

	route route
	retry retryState
}

// MakeRangeSpan addresses the piece's span to its range.
func (piece *Piece) MakeRangeSpan() *pb.RangeSpan {
	return &pb.RangeSpan{Header: piece.Range.MakeHeader(), Span: piece.Span}
}

// Batch holds pieces for one store, in the order in which they were cut.
type Batch struct {
	StoreID uint64
	Pieces  []*Piece
}

// GetTimeout returns initialTimeout, doubled for each earlier attempt that timed out.
func (batch Batch) GetTimeout(initialTimeout time.Duration) time.Duration {
	var timeout time.Duration
	for _, piece := range batch.Pieces {
		timeout = max(timeout, initialTimeout<<min(piece.retry.timeoutCount, maxBulkTimeoutDoublingCount))
	}
	return timeout
}

// MakeRangeSpans addresses every piece.
func (batch Batch) MakeRangeSpans() []*pb.RangeSpan {
	spans := make([]*pb.RangeSpan, len(batch.Pieces))
	for index, piece := range batch.Pieces {
		spans[index] = piece.MakeRangeSpan()
	}
	return spans
}

// RangeOperation is an operation on all ranges of some spans.
type RangeOperation struct {
	// Spans each lie within one keyspace.
	Spans []*pb.Span
	// IsFollowerAllowed spreads the pieces over all voters.
	IsFollowerAllowed bool
	// MaxPieceCount limits a batch. 0 = 256.
	MaxPieceCount int
	// Parallelism limits the concurrent calls of HandleBatch. 0 = 64.
	Parallelism int
	// HandleBatch makes one attempt, under a timeout. A piece is done unless it has Err or Locks. A
	// returned error applies to every piece that has neither, unless its Span is empty. An error that
	// is not a *pb.Error means that the store is unreachable, and is retried.
	HandleBatch func(ctx context.Context, batch Batch) error
}

// RunOnRanges cuts the spans at range boundaries and hands the pieces to the operation, grouped by
// store. Failed pieces are cut and routed again while the others continue. It returns nil once the
// pieces that are done tile the spans; no handler is running when it returns.
func (client *Client) RunOnRanges(ctx context.Context, operation RangeOperation) error {
	if operation.MaxPieceCount == 0 {
		operation.MaxPieceCount = defaultMaxPieceCount
	}
	if operation.Parallelism == 0 {
		operation.Parallelism = defaultParallelism
	}
	run := &rangeRun{client: client, operation: operation, slots: concurrency.NewCondition(client.runtime)}
	run.group, ctx = concurrency.NewGroup(ctx, client.runtime, 0)
	pieces := make([]*Piece, len(operation.Spans))
	for index, span := range operation.Spans {
		pieces[index] = &Piece{Span: span, SpanIndex: index}
	}
	run.group.Go(func() error { return run.dispatchPieces(ctx, pieces) })
	return run.group.Wait()
}

// CutSpan returns pieces that tile span according to the range cache, which may be stale.
func (client *Client) CutSpan(ctx context.Context, span *pb.Span) ([]*Piece, error) {
	return client.CutSpanPrefix(ctx, span, math.MaxInt)
}

// CutSpanPrefix returns the first maxPieceCount pieces of CutSpan.
func (client *Client) CutSpanPrefix(ctx context.Context, span *pb.Span, maxPieceCount int) ([]*Piece, error) {
	return client.appendPieces(ctx, nil, &Piece{Span: span}, maxPieceCount, nil)
}

func (client *Client) appendPieces(ctx context.Context, pieces []*Piece, source *Piece, maxPieceCount int, prefetchEndKey []byte) ([]*Piece, error) {
	for span := source.Span; !span.IsEmpty() && len(pieces) < maxPieceCount; {
		current, err := client.locateRange(ctx, routingKey{key: span.StartKey, prefetchEndKey: prefetchEndKey}, spanLookupLimit)
		if err != nil {
			return nil, err
		}
		piece := &Piece{Range: current.descriptor, Span: current.clipSpan(span), SpanIndex: source.SpanIndex, route: current, retry: source.retry}
		pieces = append(pieces, piece)
		span = &pb.Span{StartKey: piece.Span.EndKey, EndKey: span.EndKey}
	}
	return pieces, nil
}

type rangeRun struct {
	client       *Client
	operation    RangeOperation
	group        *concurrency.Group
	slots        *concurrency.Condition
	runningCount int
}

// listPrefetchEndKeys returns, for each of several adjacent sources, the end of the last one, and otherwise nil. A loader
// needs no route beyond those, and would otherwise read the whole directory.
func listPrefetchEndKeys(sources []*Piece) [][]byte {
	endKeys := make([][]byte, len(sources))
	for index := len(sources) - 1; index > 0; index-- {
		if span := sources[index].Span; bytes.Equal(sources[index-1].Span.EndKey, span.StartKey) {
			if endKeys[index] == nil {
				endKeys[index] = span.EndKey
			}
			endKeys[index-1] = endKeys[index]
		}
	}
	return endKeys
}

// dispatchPieces cuts sources by the current routes and starts one task per batch.
func (run *rangeRun) dispatchPieces(ctx context.Context, sources []*Piece) (err error) {
	var pieces []*Piece
	prefetchEndKeys := listPrefetchEndKeys(sources)
	for index, source := range sources {
		if pieces, err = run.client.appendPieces(ctx, pieces, source, math.MaxInt, prefetchEndKeys[index]); err != nil {
			return err
		}
	}
	health := run.client.health
	var batches []*Batch
	openBatches := map[uint64]*Batch{}
	for _, piece := range pieces {
		var storeID uint64
		if run.operation.IsFollowerAllowed {
			storeID = health.selectVoter(piece.route, &piece.retry)
		} else {
			storeID = health.selectLeader(piece.route, &piece.retry)
		}
		batch := openBatches[storeID]
		if batch == nil || len(batch.Pieces) == run.operation.MaxPieceCount {
			batch = &Batch{StoreID: storeID}
			openBatches[storeID] = batch
			batches = append(batches, batch)
			health.addBatchCount(storeID, 1)
		}
		batch.Pieces = append(batch.Pieces, piece)
	}
	for _, batch := range batches {
		run.group.Go(func() error { return run.runBatch(ctx, *batch) })
	}
	return nil
}

func (run *rangeRun) attemptBatch(ctx context.Context, batch Batch) error {
	defer run.client.health.addBatchCount(batch.StoreID, -1)
	run.slots.Lock()
	err := run.slots.WaitUntil(ctx, func() bool { return run.runningCount < run.operation.Parallelism })
	run.runningCount++
	run.slots.Unlock()
	if err == nil {
		err = run.operation.HandleBatch(ctx, batch)
		run.client.recordAttempt(ctx, batch.StoreID, err)
	}
	run.slots.Lock()
	defer run.slots.Unlock()
	run.runningCount--
	run.slots.Broadcast()
	return err
}

func (run *rangeRun) runBatch(ctx context.Context, batch Batch) error {
	startKeys := make([][]byte, len(batch.Pieces))
	for index, piece := range batch.Pieces {
		startKeys[index] = piece.Span.StartKey
	}
	batchErr := run.attemptBatch(ctx, batch)
	var immediatePieces, delayedPieces, lockedPieces []*Piece
	for index, piece := range batch.Pieces {
		if !slices.Equal(piece.Span.StartKey, startKeys[index]) {
			piece.retry = retryState{}
		}
		if piece.Err == nil && len(piece.Locks) > 0 {
			lockedPieces = append(lockedPieces, piece)
			continue
		}
		if piece.Err == nil && !piece.Span.IsEmpty() {
			piece.Err = batchErr
		}
		if piece.Err == nil {
			if !run.operation.IsFollowerAllowed {
				run.client.recordLeader(piece.route, batch.StoreID)
			}
			continue
		}
		needsBackoff, err := run.client.prepareRetry(ctx, &piece.retry, failedAttempt{
			target: routingKey{key: piece.Span.StartKey}, route: piece.route, storeID: batch.StoreID, err: piece.Err,
		})
		switch {
		case err != nil:
			return err
		case needsBackoff:
			delayedPieces = append(delayedPieces, piece)
		default:
			immediatePieces = append(immediatePieces, piece)
		}
	}
	if len(lockedPieces) > 0 {
		run.group.Go(func() error { return run.retryLockedPieces(ctx, lockedPieces) })
	}
	if len(delayedPieces) > 0 {
		run.group.Go(func() error { return run.retryDelayedPieces(ctx, delayedPieces) })
	}
	return run.dispatchPieces(ctx, immediatePieces)
}

func (run *rangeRun) retryLockedPieces(ctx context.Context, pieces []*Piece) error {
	var locks []*pb.Lock
	for _, piece := range pieces {
		locks = append(locks, piece.Locks...)
	}
	if err := run.client.waitForLocks(ctx, locks); err != nil {
		return err
	}
	return run.dispatchPieces(ctx, pieces)
}

func (run *rangeRun) retryDelayedPieces(ctx context.Context, pieces []*Piece) error {
	backoff := &pieces[0].retry.backoff
	if err := run.client.waitForBackoff(ctx, backoff, pieces[0].retry.cause); err != nil {
		return makeInterruptedError(ctx, pieces[0].Err)
	}
	for _, piece := range pieces[1:] {
		piece.retry.backoff = *backoff
	}
	return run.dispatchPieces(ctx, pieces)
}

var errIncompleteResponse = errors.New("the store's response does not have one result per range")

// applyBulkResponse copies the per-range results of a response to the pieces that were sent.
func applyBulkResponse(pieces []*Piece, response *pb.BulkResponse) error {
	if response.Error != nil {
		return response.Error
	}
	if len(response.Results) != len(pieces) {
		return errIncompleteResponse
	}
	for index, result := range response.Results {
		pieces[index].Err = result.GetError().AsError()
	}
	return nil
}
