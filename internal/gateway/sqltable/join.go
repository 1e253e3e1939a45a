package sqltable

import (
	"context"
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql"
	"golang.org/x/sync/errgroup"

	"rangefill/internal/cluster/txn"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlmemory"
)

// maxPrefetchedPairCount is the most that is kept of one lookup. A larger one amortizes its own round trips.
const maxPrefetchedPairCount = 32

// prefetchedReads holds what a join will read of its inner table for a batch of outer rows, or what a probe has read.
// A statement does not read its own writes, so these equal what the transaction would return.
type prefetchedReads struct {
	// tuples maps a row key to its tuple, which is nil if the row does not exist.
	tuples map[string][]byte
	// pairs maps the start and the end of a span to all of its pairs, in ascending order.
	pairs  map[[2]string][]keyValue
	memory sqlmemory.Reservation
}

type keyValue struct{ key, value []byte }

func makeSpanKey(span *pb.Span) [2]string {
	return [2]string{string(span.StartKey), string(span.EndKey)}
}

// getPrefetched returns the reads that statement has made ahead, or nil.
func (table *Table) getPrefetched(statement *Statement) *prefetchedReads {
	return statement.prefetched[table]
}

func (table *Table) setPrefetched(statement *Statement, reads *prefetchedReads) {
	if statement.prefetched == nil {
		statement.prefetched = map[*Table]*prefetchedReads{}
	}
	statement.prefetched[table] = reads
}

// PrefetchPaths reads the small ones of several lookups at once, for the readers that follow.
func (table *Table) PrefetchPaths(ctx *sql.Context, paths []*Choice, columnIndexes []int) error {
	statement := table.session.GetStatement()
	if err := statement.requireLease(ctx, table.schema, false); err != nil || len(paths) == 0 {
		return err
	}
	var rowKeys [][]byte
	var spans []*pb.Span
	seenKeys := map[string]bool{}
	for _, path := range paths {
		for _, span := range path.Spans {
			switch {
			case seenKeys[string(span.StartKey)] || path.Key != paths[0].Key || !path.IsRestricted() || len(path.Spans) > maxProbedSpanCount:
			case path.IsRowKeyList:
				rowKeys = append(rowKeys, span.StartKey)
			default:
				spans = append(spans, span)
			}
			seenKeys[string(span.StartKey)] = true
		}
	}
	key := paths[0].Key
	view, err := statement.getKeyView(ctx, table, key)
	if err != nil {
		return err
	}
	pages, pageBytes, err := readFirstPages(ctx, view, spans, statement.makeScanOptions(ctx, table.schema, key, columnIndexes), maxPrefetchedPairCount)
	if err != nil {
		return err
	}
	prefetched := &prefetchedReads{tuples: map[string][]byte{}, pairs: make(map[[2]string][]keyValue, len(spans))}
	for index, pairs := range pages {
		if pairs == nil {
			continue
		}
		prefetched.pairs[makeSpanKey(spans[index])] = pairs
		if paths[0].IsCovering || len(rowKeys) >= maxBatchSize {
			continue
		}
		for _, entry := range pairs {
			rowKey, err := key.Encoder.AppendRowKey(nil, entry.key)
			if err != nil {
				return err
			}
			rowKeys = append(rowKeys, rowKey)
		}
	}
	tuples, err := readLeadingTuples(ctx, view, rowKeys)
	if err == nil {
		err = statement.recordError(statement.checkIndexRead(ctx, table.schema, key))
	}
	if err != nil {
		return err
	}
	for index, tuple := range tuples {
		prefetched.tuples[string(rowKeys[index])] = tuple
	}
	if previous := table.getPrefetched(statement); previous != nil {
		previous.memory.ReleaseAll(ctx)
	}
	table.setPrefetched(statement, prefetched)
	return prefetched.memory.AddBytes(ctx, pageBytes+int64(sumLengths(tuples)))
}

// readFirstPages returns all pairs of each span, or nil for a span that has more than maxPairCount or
// does not fit in maxBatchBytes.
func readFirstPages(ctx context.Context, view txn.View, spans []*pb.Span, options txn.ScanOptions, maxPairCount int) (pages [][]keyValue, byteCount int64, err error) {
	var readBytes, droppedBytes atomic.Int64
	pages, options.FirstPageRowCount = make([][]keyValue, len(spans)), maxPairCount+1
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentChecks)
	for index, span := range spans {
		group.Go(func() error {
			iterator := view.Scan(span, options)
			pairs, pageBytes := []keyValue{}, int64(0)
			for len(pairs) <= maxPairCount && readBytes.Load() <= maxBatchBytes {
				key, value, err := iterator.Next(ctx)
				if err != nil || key == nil {
					pages[index] = pairs
					return err
				}
				pairBytes := int64(len(key) + len(value))
				pairs, pageBytes = append(pairs, keyValue{key, value}), pageBytes+pairBytes
				readBytes.Add(pairBytes)
			}
			droppedBytes.Add(pageBytes)
			return nil
		})
	}
	err = group.Wait()
	return pages, readBytes.Load() - droppedBytes.Load(), err
}

// findTuples returns the tuple of each row key, or nil unless all were prefetched. reads may be nil.
func (reads *prefetchedReads) findTuples(rowKeys [][]byte) (tuples [][]byte) {
	if reads == nil {
		return nil
	}
	for _, rowKey := range rowKeys {
		tuple, isPrefetched := reads.tuples[string(rowKey)]
		if !isPrefetched {
			return nil
		}
		tuples = append(tuples, tuple)
	}
	return tuples
}

// findPairs returns the pairs of the span of a lookup. reads may be nil.
func (reads *prefetchedReads) findPairs(span *pb.Span) (pairs []keyValue, isPrefetched bool) {
	if reads != nil {
		pairs, isPrefetched = reads.pairs[makeSpanKey(span)]
	}
	return pairs, isPrefetched
}
