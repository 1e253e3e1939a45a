package sqltable

// A busy gateway reserves its next block of a sequence while half of the current one is left, so that its inserts wait neither
// for etcd nor for the election of a meta leader. See journal/control-traffic.md.

import (
	"context"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
)

const (
	// minPrefetchedCount keeps the gaps of a rarely written table as they would be without prefetches.
	minPrefetchedCount = 64
	prefetchTimeout    = 5 * time.Second
)

// prefetchedBlock holds the values [first, end) once isDone is closed. They are none after a failure.
type prefetchedBlock struct {
	isDone     chan struct{}
	first, end uint64
}

// startPrefetchIfDue requires lock.
func (sequence *sequence) startPrefetchIfDue() {
	count := sequence.countSpareValues(sequence.end)
	if sequence.prefetched != nil || count < minPrefetchedCount || sequence.end-sequence.next > count/2 {
		return
	}
	block, schema, key := &prefetchedBlock{isDone: make(chan struct{})}, sequence.schema, sequence.makeCounterKey()
	sequence.prefetched = block
	go func() {
		defer close(block.isDone)
		ctx, cancel := context.WithTimeout(context.Background(), prefetchTimeout)
		defer cancel()
		block.first, block.end = sequence.cluster.reserveWithoutLease(ctx, schema, key, count)
	}()
}

// reserveWithoutLease returns count values of the counter at key, or none. No schema lease keeps a change of the table from
// moving or resetting that counter meanwhile, so the write requires that the version of schema is still the current one.
func (cluster *Cluster) reserveWithoutLease(ctx context.Context, schema *Schema, key string, count uint64) (first, end uint64) {
	table, err := cluster.Catalog.GetTableByID(ctx, schema.Descriptor.TableId)
	if err != nil || table.Version != schema.Descriptor.Version || table.IsOffline {
		return 0, 0
	}
	const maxAttemptCount = 5
	for backoff, attemptCount := (concurrency.Backoff{}), 0; attemptCount < maxAttemptCount; attemptCount++ {
		entry, readError := cluster.Metadata.Get(ctx, key)
		first, decodeError := metakv.DecodeNumber(entry)
		if readError != nil || decodeError != nil || first < max(table.MinAutoIncrement, 1) {
			break
		}
		end := addSaturating(first, count)
		result, err := cluster.Metadata.Commit(ctx,
			[]metakv.Condition{table.RequireCurrent(), metakv.RequireModifiedAt(key, entry.ModRevision)}, metakv.Put(key, metakv.EncodeNumber(end)))
		if err == nil && result.IsApplied {
			return first, end
		}
		// An unknown outcome at most skips a block.
		_ = backoff.Wait(ctx, concurrency.System)
	}
	return 0, 0
}

// waitForPrefetch returns an empty block if no prefetch has started. It requires lock.
func (sequence *sequence) waitForPrefetch(ctx context.Context) (*prefetchedBlock, error) {
	if sequence.prefetched == nil {
		return &prefetchedBlock{}, nil
	}
	select {
	case <-sequence.prefetched.isDone:
		return sequence.prefetched, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// adoptPrefetch extends the current block by the prefetched one, or replaces it. It requires lock.
func (sequence *sequence) adoptPrefetch(ctx context.Context) error {
	block, err := sequence.waitForPrefetch(ctx)
	if err != nil {
		return err
	}
	// A block below the current one would make this gateway's values descend.
	if block.first < block.end && block.first >= sequence.end {
		if err := sequence.persistCounter(ctx, block.end); err != nil {
			return err
		}
		if block.first != sequence.end {
			sequence.next = block.first
		}
		sequence.decayUsedCount()
		// Without its revision, returnValues does not lower the counter.
		sequence.end, sequence.reservedAt, sequence.counterRevision = block.end, time.Now(), 0
	}
	sequence.prefetched = nil
	return nil
}
