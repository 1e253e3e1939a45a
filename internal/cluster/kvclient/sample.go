package kvclient

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	sampleTimeout = 3 * time.Second
	// A store serves a request on one core, with one disk read at a time.
	maxSamplePieceCount = 16
	// sampleParallelism limits the requests without a strict size limit, whose responses may hold a row of any size.
	sampleParallelism = 16
)

// SpanEstimate is the approximate size of a span that is about one range.
type SpanEstimate struct {
	Span *pb.Span
	// RowCount and SizeBytes include the factor Scale.
	RowCount, SizeBytes uint64
	// Scale is the number of similar spans that this one stands for.
	Scale float64
}

// SizeEstimate is the approximate size of a span. It ignores locks and snapshots.
type SizeEstimate struct {
	RowCount, SizeBytes uint64
	// Parts are in key order. They tile the span unless IsSampled is set.
	Parts     []SpanEstimate
	IsSampled bool
}

// EstimateSize asks the stores about the ranges of span. If there are more than rangeLimit, it asks
// about a sample of that many, which the directory draws. 0 = no limit.
func (client *Client) EstimateSize(ctx context.Context, span *pb.Span, rangeLimit int) (*SizeEstimate, error) {
	parts, err := client.drawRanges(ctx, span, rangeLimit)
	if err != nil {
		return nil, err
	}
	size := &SizeEstimate{IsSampled: len(parts) > 0}
	if !size.IsSampled {
		pieces, err := client.CutSpan(ctx, span)
		if err != nil {
			return nil, err
		}
		for _, piece := range pieces {
			parts = append(parts, SpanEstimate{Span: piece.Span, Scale: 1})
		}
	}
	// A cached range may have split. SampleRows would ask each of its pieces for the share of the whole.
	var mutex sync.Mutex
	err = client.runOnEstimates(ctx, parts, func(ctx context.Context, batch Batch) error {
		response, err := client.sendSampleRequest(ctx, batch, parts, &pb.SampleRowsRequest{})
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		for index, piece := range batch.Pieces {
			if estimate, scale := response.Estimates[index], parts[piece.SpanIndex].Scale; piece.Err == nil {
				rowCount, sizeBytes := uint64(math.Round(scale*float64(estimate.RowCount))), uint64(scale*float64(estimate.SizeBytes))
				size.Parts = append(size.Parts, SpanEstimate{Span: piece.Span, RowCount: rowCount, SizeBytes: sizeBytes, Scale: scale})
				size.RowCount, size.SizeBytes = size.RowCount+rowCount, size.SizeBytes+sizeBytes
			}
		}
		return nil
	})
	slices.SortFunc(size.Parts, func(left, right SpanEstimate) int { return bytes.Compare(left.Span.StartKey, right.Span.StartKey) })
	return size, err
}

// DivideSpan returns at most about partCount spans that tile span, with similar numbers of rows. After a failure it returns span.
func (client *Client) DivideSpan(ctx context.Context, span *pb.Span, partCount int) (parts []*pb.Span) {
	drawn, _ := client.drawRanges(ctx, span, partCount)
	startKey := span.StartKey
	for _, estimate := range drawn {
		if part := (&pb.Span{StartKey: startKey, EndKey: estimate.Span.StartKey}); !part.IsEmpty() && span.ContainsKey(part.EndKey) {
			parts, startKey = append(parts, part), part.EndKey
		}
	}
	return append(parts, &pb.Span{StartKey: startKey, EndKey: span.EndKey})
}

// drawRanges returns the directory's sample of span, without sizes, or nothing if it has none.
func (client *Client) drawRanges(ctx context.Context, span *pb.Span, rangeLimit int) (parts []SpanEstimate, err error) {
	first, isCached := client.cache.findRoute(routingKey{key: span.StartKey})
	if rangeLimit == 0 || isCached && bytes.Compare(span.EndKey, first.endKey) < 0 {
		return nil, nil
	}
	response, err := client.transport.LookupRanges(ctx, &pb.LookupRangesRequest{Span: span, Limit: uint32(rangeLimit), SampleSeed: client.runtime.Uint64() | 1})
	if err != nil || len(response.Scales) != len(response.Ranges) {
		return nil, err
	}
	now := client.runtime.Now()
	for index, report := range response.Ranges {
		client.cache.insertRoute(report.Route, report.RowCount, now)
		parts = append(parts, SpanEstimate{Span: span.Intersect(report.Route.Range.Span), Scale: response.Scales[index]})
	}
	return parts, nil
}

// SampleOptions describes a sample of projected rows.
type SampleOptions struct {
	FieldIndexes []uint32
	RowCount     int
	// MaxBufferedBytes is divided among the concurrent responses. A store ends one with the block that exceeds its share.
	MaxBufferedBytes uint64
	// ExpectedRowBytes is the mean size of a projected row, or 0 if it is unknown.
	ExpectedRowBytes uint64
}

// GetSampleCapacity returns about how many bytes all responses for a sample of the estimates can hold.
func GetSampleCapacity(estimates []SpanEstimate, maxBufferedBytes uint64) uint64 {
	return maxBufferedBytes * uint64(max(len(estimates)/maxSamplePieceCount/sampleParallelism, 1))
}

// SampleRows passes about options.RowCount rows of any subset of a SizeEstimate's Parts to onBlock, as encoded blocks
// (package block) with the key and the requested fields, one at a time and in no order. It returns onBlock's first error.
func (client *Client) SampleRows(ctx context.Context, estimates []SpanEstimate, options SampleOptions, onBlock func(data []byte) error) error {
	var totalRowCount uint64
	for _, estimate := range estimates {
		totalRowCount += estimate.RowCount
	}
	if options.RowCount == 0 || totalRowCount == 0 {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mutex sync.Mutex
	var blockErr error
	largeResponseSlots := concurrency.NewSemaphore(client.runtime, sampleParallelism)
	err := client.runOnEstimates(ctx, estimates, func(ctx context.Context, batch Batch) (err error) {
		// Each request samples in proportion to the rows of its ranges.
		var rowCount uint64
		for _, piece := range batch.Pieces {
			rowCount += estimates[piece.SpanIndex].RowCount
		}
		share := float64(rowCount) / float64(totalRowCount)
		requestRows := func(bufferShare float64, isStrict bool) (*pb.SampleRowsResponse, error) {
			return client.sendSampleRequest(ctx, batch, estimates, &pb.SampleRowsRequest{
				FieldIndexes: options.FieldIndexes, SampleRowCount: uint32(math.Ceil(share * float64(options.RowCount))),
				MaxBytes: uint64(math.Ceil(bufferShare * float64(options.MaxBufferedBytes))), IsMaxBytesStrict: isStrict,
			})
		}
		response := &pb.SampleRowsResponse{IsTooLarge: true}
		// The strict limits add up to MaxBufferedBytes, so these requests are all in flight at once.
		if 2*options.ExpectedRowBytes*uint64(options.RowCount) <= options.MaxBufferedBytes {
			response, err = requestRows(share, true)
		}
		if response.GetIsTooLarge() {
			if err := largeResponseSlots.Acquire(ctx); err != nil {
				return err
			}
			defer largeResponseSlots.Release()
			response, err = requestRows(max(share, 1.0/sampleParallelism), false)
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, data := range response.GetBlocks() {
			if blockErr == nil {
				blockErr = onBlock(data)
			}
		}
		if blockErr != nil {
			cancel()
		}
		return err
	})
	return cmp.Or(blockErr, err)
}

// runOnEstimates calls handleBatch for the ranges of all estimates at once.
func (client *Client) runOnEstimates(ctx context.Context, estimates []SpanEstimate, handleBatch func(context.Context, Batch) error) error {
	spans := make([]*pb.Span, len(estimates))
	for index, estimate := range estimates {
		spans[index] = estimate.Span
	}
	return client.RunOnRanges(ctx, RangeOperation{Spans: spans, MaxPieceCount: maxSamplePieceCount, Parallelism: broadcastParallelism, HandleBatch: handleBatch})
}

// sendSampleRequest addresses request to a batch of runOnEstimates, and copies the store's rejections to its pieces.
func (client *Client) sendSampleRequest(ctx context.Context, batch Batch, estimates []SpanEstimate, request *pb.SampleRowsRequest) (*pb.SampleRowsResponse, error) {
	ctx, cancel := client.runtime.WithTimeout(ctx, batch.GetTimeout(sampleTimeout))
	defer cancel()
	request.Spans, request.Seed = batch.MakeRangeSpans(), client.runtime.Uint64()
	for _, piece := range batch.Pieces {
		request.Scales = append(request.Scales, estimates[piece.SpanIndex].Scale)
	}
	response, err := client.transport.SampleRows(ctx, batch.StoreID, request)
	if err != nil {
		return nil, err
	}
	if len(response.Estimates) != len(batch.Pieces) {
		return nil, errIncompleteResponse
	}
	for index, estimate := range response.Estimates {
		batch.Pieces[index].Err = estimate.Error.AsError()
	}
	return response, nil
}
