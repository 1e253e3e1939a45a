package sqltable

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/rpc/pb"
)

const (
	// A gateway reuses the size of a span for a time between these.
	minEstimateTTL = 500 * time.Millisecond
	maxEstimateTTL = 10 * time.Second
	// estimateTimeout bounds the delay that an unavailable range causes to a statement that need not read it.
	estimateTimeout        = 500 * time.Millisecond
	maxCachedEstimateCount = 1 << 14
	// Of more spans in a path, or of more ranges in a span, only a sample is asked.
	maxEstimatedSpanCount  = 16
	maxEstimatedRangeCount = 16
	// unknownRowCount is assumed for a whole key whose ranges do not answer, and a small part of it for a span.
	unknownRowCount = 1e9
)

// estimator asks the ranges for the number of rows in spans. It is safe for concurrent use.
type estimator struct {
	client    *kvclient.Client
	mutex     sync.RWMutex
	estimates map[uint64]spanEstimate
}

type spanEstimate struct {
	rowCount float64
	expiry   time.Time
}

// hashSpan keeps the cache small however long the keys are. A collision affects only a cost.
func hashSpan(span *pb.Span) uint64 { return xxh3.HashSeed(span.EndKey, xxh3.Hash(span.StartKey)) }

// findRowCount returns the last estimate of a span, or 0.
func (estimator *estimator) findRowCount(span *pb.Span) (rowCount float64, isFresh bool) {
	estimator.mutex.RLock()
	defer estimator.mutex.RUnlock()
	cached, isCached := estimator.estimates[hashSpan(span)]
	return cached.rowCount, isCached && time.Now().Before(cached.expiry)
}

func (estimator *estimator) requestRowCount(ctx context.Context, span *pb.Span, assumedRowCount float64) float64 {
	requestContext, cancel := context.WithTimeout(ctx, estimateTimeout)
	defer cancel()
	estimate := spanEstimate{assumedRowCount, time.Now().Add(maxEstimateTTL)}
	if size, err := estimator.client.EstimateSize(requestContext, span, maxEstimatedRangeCount); err == nil {
		estimate.rowCount = float64(size.RowCount)
		// A small table may soon be many times larger.
		estimate.expiry = time.Now().Add(min(minEstimateTTL+time.Duration(size.RowCount)*100*time.Microsecond, maxEstimateTTL))
	} else if ctx.Err() != nil {
		return assumedRowCount
	}
	estimator.mutex.Lock()
	defer estimator.mutex.Unlock()
	if estimator.estimates == nil || len(estimator.estimates) >= maxCachedEstimateCount {
		estimator.estimates = map[uint64]spanEstimate{}
	}
	estimator.estimates[hashSpan(span)] = estimate
	return estimate.rowCount
}

// estimatePaths returns the number of rows of each path. Its requests run at once.
func (estimator *estimator) estimatePaths(ctx context.Context, paths []*accesspath.Path) []float64 {
	var group sync.WaitGroup
	samples := make([][]float64, len(paths))
	for pathIndex, path := range paths {
		sample := make([]float64, min(len(path.Spans), maxEstimatedSpanCount))
		for index := range sample {
			span := path.Spans[index*len(path.Spans)/len(sample)]
			switch rowCount, isFresh := estimator.findRowCount(span); {
			case path.IsUniqueLookup:
				sample[index] = 1
			case isFresh:
				sample[index] = rowCount
			default:
				assumed := cmp.Or(rowCount, selectValue(path.IsRestricted(), maxProbedPairCount, unknownRowCount))
				group.Go(func() { sample[index] = estimator.requestRowCount(ctx, span, assumed) })
			}
		}
		samples[pathIndex] = sample
	}
	group.Wait()
	rowCounts := make([]float64, len(paths))
	for index, sample := range samples {
		for _, rowCount := range sample {
			rowCounts[index] += rowCount * float64(len(paths[index].Spans)) / float64(len(sample))
		}
	}
	return rowCounts
}
