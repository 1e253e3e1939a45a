package sqltable

import (
	"context"

	"golang.org/x/sync/errgroup"

	"rangefill/internal/cluster/txn"
	"rangefill/internal/rpc/pb"
)

// maxPrefetchedPairCount is the most that is kept of one lookup. A larger one amortizes its own round trips.
const maxPrefetchedPairCount = 32

// prefetchedReads holds what a join will read of its inner table for a batch of outer rows, or what a probe has read.
// A statement does not read its own writes, so these equal what the transaction would return.
type prefetchedReads struct {
	// tuples maps a row key to its tuple, which is nil if the row does not exist.
	tuples map[string][]byte
	// pairs maps the start and the end of a span to all of its pairs, in ascending order.
	pairs map[[2]string][]keyValue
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
func (table *Table) PrefetchPaths(ctx context.Context, paths []*Choice, columnIndexes []int) error {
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
	key, transaction := paths[0].Key, statement.transaction.started
	pages, err := readFirstPages(ctx, transaction, spans, readsKeysOnly(key, columnIndexes), maxPrefetchedPairCount)
	if err != nil {
		return err
	}
	prefetched := &prefetchedReads{tuples: map[string][]byte{}, pairs: make(map[[2]string][]keyValue, len(spans))}
	for index, pairs := range pages {
		if len(pairs) > maxPrefetchedPairCount {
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
	tuples, err := transaction.BatchGet(ctx, rowKeys)
	for index, tuple := range tuples {
		prefetched.tuples[string(rowKeys[index])] = tuple
	}
	table.setPrefetched(statement, prefetched)
	return err
}

// readFirstPages returns up to maxPairCount+1 pairs of each span.
func readFirstPages(ctx context.Context, transaction *txn.Transaction, spans []*pb.Span, isKeysOnly bool, maxPairCount int) ([][]keyValue, error) {
	pages := make([][]keyValue, len(spans))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentChecks)
	for index, span := range spans {
		group.Go(func() error {
			iterator := transaction.Scan(span, txn.ScanOptions{IsKeysOnly: isKeysOnly, FirstPageRowCount: maxPairCount + 1})
			for len(pages[index]) <= maxPairCount {
				key, value, err := iterator.Next(ctx)
				if err != nil || key == nil {
					return err
				}
				pages[index] = append(pages[index], keyValue{key, value})
			}
			return nil
		})
	}
	return pages, group.Wait()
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
