package kvclient

import (
	"context"
	"math"
	"sync"
	"time"

	"rangefill/internal/rpc/pb"
)

const (
	sampleTimeout       = 3 * time.Second
	maxSamplePieceCount = 1024
)

// SpanEstimate is the approximate size of a span.
type SpanEstimate struct {
	Span      *pb.Span
	RowCount  uint64
	SizeBytes uint64
}

// Sample is a uniform sample of a span's rows. It ignores locks and snapshots.
type Sample struct {
	// Blocks are encoded blocks (package block) with the key and the requested fields, in no order.
	Blocks [][]byte
	// RowCount and SizeBytes estimate the whole span.
	RowCount  uint64
	SizeBytes uint64
	// Estimates tile the span in key order, about one per range.
	Estimates []SpanEstimate
}

// Sample returns about sampleRowCount rows of span. With 0 it returns only the estimates.
func (client *Client) Sample(ctx context.Context, span *pb.Span, fieldIndexes []uint32, sampleRowCount int) (*Sample, error) {
	pieces, err := client.CutSpan(ctx, span)
	if err != nil {
		return nil, err
	}
	sample := &Sample{Estimates: make([]SpanEstimate, len(pieces))}
	spans := make([]*pb.Span, len(pieces))
	for index, piece := range pieces {
		spans[index], sample.Estimates[index].Span = piece.Span, piece.Span
	}
	err = client.sampleSpans(ctx, spans, nil, func(Batch) uint32 { return 0 }, func(batch Batch, response *pb.SampleRowsResponse) {
		for index, piece := range batch.Pieces {
			if estimate := response.Estimates[index]; piece.Err == nil {
				sample.Estimates[piece.SpanIndex].RowCount += estimate.RowCount
				sample.Estimates[piece.SpanIndex].SizeBytes += estimate.SizeBytes
				sample.RowCount += estimate.RowCount
				sample.SizeBytes += estimate.SizeBytes
			}
		}
	})
	if err == nil {
		sample.Blocks, err = client.SampleEstimated(ctx, sample.Estimates, fieldIndexes, sampleRowCount)
	}
	return sample, err
}

// SampleEstimated returns blocks with about sampleRowCount rows of any subset of a Sample's Estimates.
func (client *Client) SampleEstimated(ctx context.Context, estimates []SpanEstimate, fieldIndexes []uint32, sampleRowCount int) (blocks [][]byte, err error) {
	spans := make([]*pb.Span, len(estimates))
	var totalRowCount uint64
	for index, estimate := range estimates {
		spans[index] = estimate.Span
		totalRowCount += estimate.RowCount
	}
	if sampleRowCount == 0 || totalRowCount == 0 {
		return nil, nil
	}
	// Each request samples in proportion to the rows of its ranges.
	getSampleRowCount := func(batch Batch) uint32 {
		var rowCount uint64
		for _, piece := range batch.Pieces {
			rowCount += estimates[piece.SpanIndex].RowCount
		}
		return uint32(math.Ceil(float64(sampleRowCount) * float64(rowCount) / float64(totalRowCount)))
	}
	err = client.sampleSpans(ctx, spans, fieldIndexes, getSampleRowCount, func(_ Batch, response *pb.SampleRowsResponse) {
		blocks = append(blocks, response.Blocks...)
	})
	return blocks, err
}

// sampleSpans calls onResponse under a mutex.
func (client *Client) sampleSpans(ctx context.Context, spans []*pb.Span, fieldIndexes []uint32,
	getSampleRowCount func(Batch) uint32, onResponse func(Batch, *pb.SampleRowsResponse),
) error {
	var mutex sync.Mutex
	return client.RunOnRanges(ctx, RangeOperation{
		Spans: spans, MaxPieceCount: maxSamplePieceCount,
		HandleBatch: func(ctx context.Context, batch Batch) error {
			ctx, cancel := client.runtime.WithTimeout(ctx, batch.GetTimeout(sampleTimeout))
			defer cancel()
			response, err := client.transport.SampleRows(ctx, batch.StoreID, &pb.SampleRowsRequest{
				Spans: batch.MakeRangeSpans(), FieldIndexes: fieldIndexes,
				SampleRowCount: getSampleRowCount(batch), Seed: client.runtime.Uint64(),
			})
			if err != nil {
				return err
			}
			if len(response.Estimates) != len(batch.Pieces) {
				return errIncompleteResponse
			}
			for index, estimate := range response.Estimates {
				batch.Pieces[index].Err = estimate.Error.AsError()
			}
			mutex.Lock()
			defer mutex.Unlock()
			onResponse(batch, response)
			return nil
		},
	})
}
