package sqltable

import (
	"context"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"golang.org/x/sync/errgroup"

	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/txn"
)

const (
	// firstJoinBatchSize is small, because a LIMIT may need few rows.
	firstJoinBatchSize = 8
	// maxPrefetchedPairCount is the most that is kept of one lookup. A larger one amortizes its own round trips.
	maxPrefetchedPairCount = 32
)

// prefetchedReads holds what a lookup join will read of its inner table for a batch of outer rows.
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

// AddJoinPrefetching returns a lookup join whose outer side is a PrefetchingSource, or nil if join
// needs none. parentRow is the row with which the join is built.
func AddJoinPrefetching(ctx *sql.Context, join *plan.JoinNode, parentRow sql.Row) (sql.Node, error) {
	access := findJoinLookup(join.Right())
	if _, isPrefetching := join.Left().(*PrefetchingSource); isPrefetching || access == nil || !join.Op.IsLookup() {
		return nil, nil //nolint:nilnil // See the function's comment.
	}
	// Reading ahead would lock outer rows that a LIMIT does not return.
	table, isStored := access.Table.(*Table)
	if !isStored || table.isLocking {
		return nil, nil //nolint:nilnil // See the function's comment.
	}
	outerColumnCount := len(join.Left().Schema(ctx))
	prefetch := func(ctx *sql.Context, outerRows []sql.Row) error {
		var paths []*accesspath.Path
		for _, row := range outerRows {
			// The join reports these errors when it reaches the row.
			if lookup, isInRange, err := access.GetLookup(ctx, slices.Concat(parentRow, row[len(row)-outerColumnCount:])); err == nil && isInRange {
				if source, err := table.LookupPartitions(ctx, lookup); err == nil {
					paths = append(paths, source.(*partition).path)
				}
			}
		}
		return table.prefetchPaths(ctx, paths)
	}
	return join.WithChildren(ctx, &PrefetchingSource{join.Left(), firstJoinBatchSize, prefetch}, join.Right())
}

// findJoinLookup returns the access of node whose key comes from an outer row, or nil.
func findJoinLookup(node sql.Node) *plan.IndexedTableAccess {
	switch node := node.(type) {
	case *plan.IndexedTableAccess:
		if !node.IsStatic() {
			return node
		}
	case *plan.TableAlias, *plan.Filter, *plan.Project, *plan.Limit:
		return findJoinLookup(node.Children()[0])
	}
	return nil
}

// prefetchPaths replaces table.prefetched. The paths are lookups on one key.
func (table *Table) prefetchPaths(ctx context.Context, paths []*accesspath.Path) error {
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
			case seenKeys[string(span.StartKey)]:
			case path.IsRowKeyList:
				rowKeys = append(rowKeys, span.StartKey)
			default:
				spans = append(spans, span)
			}
			seenKeys[string(span.StartKey)] = true
		}
	}
	key, transaction := paths[0].Key, statement.transaction.started
	pages, err := readFirstPages(ctx, transaction, spans, table.readsKeysOnly(key))
	if err != nil {
		return err
	}
	prefetched := &prefetchedReads{tuples: map[string][]byte{}, pairs: make(map[[2]string][]keyValue, len(spans))}
	for index, pairs := range pages {
		if len(pairs) > maxPrefetchedPairCount {
			continue
		}
		prefetched.pairs[makeSpanKey(spans[index])] = pairs
		if key.IsCovering(table.columnIndexes) || len(rowKeys) >= maxBatchSize {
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
	table.prefetched = prefetched
	return err
}

// readFirstPages returns up to maxPrefetchedPairCount+1 pairs of each span.
func readFirstPages(ctx context.Context, transaction *txn.Transaction, spans []*pb.Span, isKeysOnly bool) ([][]keyValue, error) {
	pages := make([][]keyValue, len(spans))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentChecks)
	for index, span := range spans {
		group.Go(func() error {
			iterator := transaction.Scan(span, txn.ScanOptions{IsKeysOnly: isKeysOnly, FirstPageRowCount: maxPrefetchedPairCount + 1})
			for len(pages[index]) <= maxPrefetchedPairCount {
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
