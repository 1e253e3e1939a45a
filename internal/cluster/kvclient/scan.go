package kvclient

import (
	"bytes"
	"context"
	"errors"
	"math"
	"time"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	scanIdleTimeout = 2 * time.Second
	// A window is the part of a scan that is requested at once. It covers about windowRowCount rows
	// in at most maxWindowRangeCount ranges.
	windowRowCount      = 1 << 20
	maxWindowRangeCount = 1024
	windowGrowthFactor  = 8
	// Stores read all ranges of a window at once, and a scan that ends within one discards that work.
	// So a window is sized to take windowDurationShare of ScanOptions.Duration, and is interrupted
	// only after maxDurationFactor times that duration.
	windowDurationShare = 0.5
	maxDurationFactor   = 2.5
	// maxBufferedBytes limits the chunks that were received ahead of the callback.
	maxBufferedBytes = 4 << 20
)

// ErrStopScan, returned by a ScanBlocks callback, ends the scan successfully after that chunk.
var ErrStopScan = errors.New("scan stopped")

// ScanOptions describes a projection scan.
type ScanOptions struct {
	Span *pb.Span
	// Parts, if set, are the ascending, disjoint and non-empty parts of Span that are read. The rest counts as having no row.
	Parts     []*pb.Span
	Timestamp uint64
	// FieldIndexes are the tuple fields to return beside the key.
	FieldIndexes []uint32
	// RowLimit is the maximum number of rows to deliver. 0 = no limit.
	RowLimit uint64
	// Duration is the time after which the scan ends, usually at the end of its window. 0 = no limit.
	Duration time.Duration
	// JobID attributes the rows to a build. 0 for other readers.
	JobID uint64
	// IsQuery is as in pb.ScanBlocksRequest.
	IsQuery bool
	// ForcedListTimestamp is as in pb.GetRequest. It is 0, an issued timestamp, or math.MaxUint64 for a reader of no index.
	ForcedListTimestamp uint64
}

// ScanBlocks calls onChunk, on the calling goroutine and in key order, with chunks that tile a
// prefix of the span, and resolves locks. A chunk may have no rows. Its blocks are valid only during the call.
//
// Whatever err is, onChunk has accepted exactly the rows of [Span.StartKey, reachedKey). Without an
// error, reachedKey is Span.EndKey unless RowLimit, Duration or ErrStopScan ended the scan.
func (client *Client) ScanBlocks(ctx context.Context, options ScanOptions, onChunk func(*pb.ScanChunk) error) (reachedKey []byte, err error) {
	scan := &blockScan{
		client: client, options: options, onChunk: onChunk, condition: concurrency.NewCondition(client.runtime),
		parts: options.Parts, remainingRowCount: options.RowLimit, rangeCountLimit: 1, startTime: client.runtime.Now(),
	}
	if scan.reachedKey = options.Span.StartKey; len(scan.parts) == 0 {
		scan.parts = []*pb.Span{options.Span}
	} else {
		scan.advanceTo(scan.reachedKey)
	}
	if options.RowLimit == 0 {
		scan.remainingRowCount = math.MaxUint64
	}
	err = client.redoForcedEntries(ctx, options.Span, options.Timestamp, options.ForcedListTimestamp)
	for err == nil && scan.remainingRowCount > 0 && bytes.Compare(scan.reachedKey, options.Span.EndKey) < 0 {
		if err = scan.readWindow(ctx); scan.hasRunFor(1) {
			break
		}
	}
	if errors.Is(err, ErrStopScan) {
		err = nil
	}
	return scan.reachedKey, err
}

type blockScan struct {
	client            *Client
	options           ScanOptions
	onChunk           func(*pb.ScanChunk) error
	remainingRowCount uint64
	rangeCountLimit   int
	startTime         time.Time
	// parts end above reachedKey.
	parts []*pb.Span
	// smallRoutes and confirmations belong to the current window.
	smallRoutes   []route
	confirmations *scanConfirmations

	// condition guards the fields below.
	condition  *concurrency.Condition
	reachedKey []byte
	// chunks holds the undelivered chunks by start key.
	chunks        map[string]*pb.ScanChunk
	bufferedBytes int
	// rangeRowCount is the greatest number of rows that one range returned in the last window.
	rangeRowCount uint64
	// truncatedKeys are the keys at which a store stopped because of the row limit.
	truncatedKeys map[string]bool
	isWindowDone  bool
	windowErr     error
}

// advanceTo sets reachedKey to the first key from key on that is in a part, or else to the end of the span.
func (scan *blockScan) advanceTo(key []byte) {
	for len(scan.parts) > 0 && bytes.Compare(scan.parts[0].EndKey, key) <= 0 {
		scan.parts = scan.parts[1:]
	}
	switch {
	case len(scan.parts) == 0:
		scan.reachedKey = scan.options.Span.EndKey
	case scan.parts[0].ContainsKey(key):
		scan.reachedKey = key
	default:
		scan.reachedKey = scan.parts[0].StartKey
	}
}

// hasRunFor reports whether factor times the scan's Duration has passed, or the clock has jumped backwards.
func (scan *blockScan) hasRunFor(factor float64) bool {
	return scan.options.Duration > 0 && !isRecent(scan.client.runtime.Now(), scan.startTime, time.Duration(factor*float64(scan.options.Duration)))
}

// resizeWindow chooses the size of the next window from the time that rangeCount ranges took.
func (scan *blockScan) resizeWindow(rangeCount int, duration time.Duration) {
	limit := float64(min(scan.rangeCountLimit*windowGrowthFactor, maxWindowRangeCount))
	if scan.options.Duration > 0 && duration > 0 {
		limit = min(limit, math.Ceil(float64(rangeCount)*windowDurationShare*float64(scan.options.Duration)/float64(duration)))
	}
	scan.rangeCountLimit = int(limit)
}

// selectWindow returns the next ranges that are expected to hold no more rows than are needed,
// because rows requested beyond the limit are served and then discarded.
func (scan *blockScan) selectWindow(ctx context.Context) (window []*pb.Span, wholeRangeCount int, err error) {
	if len(scan.parts) > 1 {
		scan.client.prefetchStartRoutes(ctx, scan.parts)
	}
	scan.smallRoutes = scan.smallRoutes[:0]
	var expectedRowCount uint64
	for nextKey, parts := scan.reachedKey, scan.parts; len(window) < scan.rangeCountLimit && len(parts) > 0; {
		current, err := scan.client.locateRange(ctx, routingKey{key: nextKey, prefetchEndKey: parts[0].EndKey}, spanLookupLimit)
		if err != nil {
			return nil, 0, err
		}
		expectedRowCount += max(current.rowCount, scan.rangeRowCount)
		if len(window) > 0 && expectedRowCount > min(scan.remainingRowCount, windowRowCount) {
			break
		}
		if bytes.Equal(current.startKey, nextKey) {
			wholeRangeCount++
		}
		if current.isScannedByLeader() {
			scan.smallRoutes = append(scan.smallRoutes, current)
		}
		span := current.clipSpan(&pb.Span{StartKey: nextKey, EndKey: parts[0].EndKey})
		if window, nextKey = append(window, span), span.EndKey; bytes.Equal(nextKey, parts[0].EndKey) {
			if parts = parts[1:]; len(parts) > 0 {
				nextKey = parts[0].StartKey
			}
		}
	}
	return window, wholeRangeCount, nil
}

func (scan *blockScan) readWindow(ctx context.Context) error {
	window, wholeRangeCount, err := scan.selectWindow(ctx)
	if err != nil {
		return err
	}
	scan.chunks, scan.truncatedKeys = map[string]*pb.ScanChunk{}, map[string]bool{}
	scan.rangeRowCount, scan.isWindowDone = 0, false
	var rowLimit uint64
	if scan.options.RowLimit > 0 {
		rowLimit = scan.remainingRowCount
	}
	scan.confirmations = scan.client.confirmLeaders(ctx, scan.smallRoutes)
	startTime := scan.client.runtime.Now()
	windowContext, cancel := context.WithCancel(ctx)
	scan.client.runtime.Go(func() {
		err := scan.client.RunOnRanges(windowContext, RangeOperation{
			Spans: window, IsFollowerAllowed: true, MaxPieceCount: maxWindowRangeCount,
			// A stream that waits for buffer space must never keep the next chunk's stream from starting.
			Parallelism: math.MaxInt,
			HandleBatch: func(ctx context.Context, batch Batch) error { return scan.receiveBatch(ctx, batch, rowLimit) },
		})
		scan.condition.Lock()
		defer scan.condition.Unlock()
		scan.isWindowDone, scan.windowErr = true, err
		scan.condition.Broadcast()
	})
	defer func() {
		cancel()
		scan.condition.Lock()
		defer scan.condition.Unlock()
		_ = scan.condition.WaitUntil(context.WithoutCancel(ctx), func() bool { return scan.isWindowDone })
	}()
	// A part of a range says nothing about the size of the next ranges.
	if err = scan.deliverChunks(ctx, window[len(window)-1].EndKey); wholeRangeCount > 0 {
		scan.resizeWindow(wholeRangeCount, scan.client.runtime.Now().Sub(startTime))
	}
	return err
}

func (scan *blockScan) deliverChunks(ctx context.Context, windowEndKey []byte) error {
	for bytes.Compare(scan.reachedKey, windowEndKey) < 0 {
		chunk, err := scan.waitForChunk(ctx)
		if err != nil {
			return err
		}
		if chunk.RowCount > scan.remainingRowCount {
			return ErrStopScan
		}
		scan.remainingRowCount -= chunk.RowCount
		sizeBytes, endKey := getChunkBytes(chunk), chunk.EndKey
		if err = scan.onChunk(chunk); err != nil && !errors.Is(err, ErrStopScan) {
			return err
		}
		releaseBlocks(chunk)
		getCounters(ctx).TransferredMessageCount.Add(1)
		scan.condition.Lock()
		delete(scan.chunks, string(scan.reachedKey))
		scan.advanceTo(endKey)
		scan.bufferedBytes -= sizeBytes
		scan.condition.Broadcast()
		scan.condition.Unlock()
		if err != nil || scan.hasRunFor(maxDurationFactor) {
			return err
		}
	}
	return nil
}

func (scan *blockScan) waitForChunk(ctx context.Context) (*pb.ScanChunk, error) {
	scan.condition.Lock()
	defer scan.condition.Unlock()
	nextKey := string(scan.reachedKey)
	err := scan.condition.WaitUntil(ctx, func() bool {
		return scan.chunks[nextKey] != nil || scan.truncatedKeys[nextKey] || scan.isWindowDone
	})
	switch {
	case err != nil:
		return nil, err
	case scan.chunks[nextKey] != nil:
		return scan.chunks[nextKey], nil
	case scan.truncatedKeys[nextKey]:
		return nil, ErrStopScan
	case scan.windowErr != nil:
		return nil, scan.windowErr
	default:
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "the scan's streams ended without a chunk at key %x", nextKey)
	}
}

func getChunkBytes(chunk *pb.ScanChunk) int {
	sizeBytes := len(chunk.EndKey)
	for _, rowBlock := range chunk.Blocks {
		sizeBytes += len(rowBlock.Data)
	}
	return sizeBytes
}

// receiveBatch buffers the chunks of one stream. Each chunk advances its piece, so a retry resumes
// after the last chunk received.
func (scan *blockScan) receiveBatch(ctx context.Context, batch Batch, rowLimit uint64) error {
	request := &pb.ScanBlocksRequest{
		Timestamp: scan.options.Timestamp, ForcedListTimestamp: scan.options.ForcedListTimestamp, Spans: batch.MakeRangeSpans(),
		FieldIndexes: scan.options.FieldIndexes, RowLimit: rowLimit, JobId: scan.options.JobID, IsQuery: scan.options.IsQuery,
	}
	scan.confirmations.attachToSpans(request.Spans)
	rowCounts := make([]uint64, len(batch.Pieces))
	err := scan.client.transport.ScanBlocks(ctx, batch.StoreID, request, batch.GetTimeout(scanIdleTimeout), scan.client.leaveSlowStore(request.JobId, batch, func(response *pb.ScanBlocksResponse) error {
		scan.condition.Lock()
		defer scan.condition.Unlock()
		for _, chunk := range response.Chunks {
			if err := scan.bufferChunk(batch, chunk); err != nil {
				return err
			}
			rowCounts[chunk.SpanIndex] += chunk.RowCount
			scan.rangeRowCount = max(scan.rangeRowCount, rowCounts[chunk.SpanIndex])
		}
		scan.condition.Broadcast()
		return scan.condition.WaitUntil(ctx, func() bool { return scan.bufferedBytes < maxBufferedBytes || scan.isWaitingFor(batch) })
	}))
	if err != nil {
		return err
	}
	scan.condition.Lock()
	defer scan.condition.Unlock()
	for _, piece := range batch.Pieces {
		if piece.Span.IsEmpty() || piece.Err != nil || len(piece.Locks) > 0 {
			continue
		}
		if rowLimit == 0 {
			return errIncompleteResponse
		}
		scan.truncatedKeys[string(piece.Span.StartKey)] = true
	}
	scan.condition.Broadcast()
	return nil
}

func (scan *blockScan) bufferChunk(batch Batch, chunk *pb.ScanChunk) error {
	if int(chunk.SpanIndex) >= len(batch.Pieces) {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "span_index=%d (expected < %d)", chunk.SpanIndex, len(batch.Pieces))
	}
	piece := batch.Pieces[chunk.SpanIndex]
	if chunk.Error != nil || len(chunk.Locks) > 0 {
		piece.Err, piece.Locks = chunk.Error.AsError(), chunk.Locks
		return nil
	}
	order := bytes.Compare(chunk.EndKey, piece.Span.StartKey)
	if order == 0 && chunk.RowCount == 0 {
		return nil
	}
	if order <= 0 || bytes.Compare(chunk.EndKey, piece.Span.EndKey) > 0 {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "chunk end_key=%x is outside span %s", chunk.EndKey, piece.Span.FormatHex())
	}
	scan.chunks[string(piece.Span.StartKey)] = chunk
	scan.bufferedBytes += getChunkBytes(chunk)
	piece.Span = &pb.Span{StartKey: chunk.EndKey, EndKey: piece.Span.EndKey}
	return nil
}

// isWaitingFor reports whether the next chunk to deliver depends on the batch's stream. That
// includes a rejected piece, which is retried only after the stream has ended.
func (scan *blockScan) isWaitingFor(batch Batch) bool {
	for _, piece := range batch.Pieces {
		if !piece.Span.IsEmpty() && bytes.Equal(piece.Span.StartKey, scan.reachedKey) {
			return true
		}
	}
	return false
}
