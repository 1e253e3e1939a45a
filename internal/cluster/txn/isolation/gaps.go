package isolation

import (
	"bytes"
	"cmp"
	"context"
	"math/bits"
	"slices"

	"rangefill/internal/cluster/txn/buffer"
	"rangefill/internal/cluster/txn/operation"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

const (
	// A gap's validation waits this many times for a younger transaction, which may be waiting for it.
	maxYoungerLockWaitCount = 3
	// CheckDuplicate usually examines only the first and the last duplicateCheckCount rows, and the last records.
	duplicateCheckCount = 128
)

var errPhantom = &operation.ConflictError{Reason: "another transaction has added a row where a write or a locking read of this one found none"}

// gap is a span that must have gained no matching row by the commit timestamp.
type gap struct {
	record *ReadRecord
	read   *SpanRead
}

// selectGaps applies the GapRule of each record.
func (reads *Records) selectGaps(writes buffer.Writes) (gaps []gap) {
	for _, record := range reads.records {
		if record.Gaps == GapsIgnored || faults.IsDisabled(faults.GapValidation) {
			continue
		}
		hasOwnInsert := map[*SpanRead]bool{}
		for _, read := range record.spans {
			if record.hasOwnInsert(read, writes) {
				hasOwnInsert[cmp.Or(read.firstShard, read)] = true
			}
		}
		for _, read := range record.spans {
			if !read.hasGuard(writes) && hasOwnInsert[cmp.Or(read.firstShard, read)] {
				gaps = append(gaps, gap{record, read})
			}
		}
	}
	return gaps
}

// hasGuard reports whether the span is that of a unique value whose guard excludes other inserts.
func (read *SpanRead) hasGuard(writes buffer.Writes) bool {
	guard, isPresent := writes.Get(read.span.StartKey)
	return isPresent && !guard.IsRow && guard.Operation == pb.Operation_OPERATION_LOCK && bytes.Compare(read.span.EndKey, keys.MakeSpanEnd(guard.Key)) <= 0
}

func (record *ReadRecord) hasOwnInsert(read *SpanRead, writes buffer.Writes) (isFound bool) {
	writes.AscendSpan(read.span, func(buffered buffer.Write) bool {
		isFound = buffered.Operation == pb.Operation_OPERATION_PUT && (buffered.IsNewEntry || buffered.IsNewRow || buffered.IsExpectedAbsent) &&
			record.isMatch(buffered.Value)
		return !isFound
	})
	return isFound
}

// validateGaps runs while the transaction holds all its locks. Of two transactions that insert into each
// other's gaps, the one with the later commit timestamp therefore meets the lock or the version of the other.
func (validator *Validator) validateGaps(ctx context.Context, commitTimestamp uint64) error {
	if len(validator.gaps) == 0 {
		return nil
	}
	reader := validator.reader
	scanPage := func(ctx context.Context, request *pb.ScanRequest) ([]*pb.KeyValue, *pb.Span, error) {
		waitCounts := map[uint64]int{}
		return reader.KV.ScanPageWithLockHandler(ctx, request, func(ctx context.Context, locks []*pb.Lock) ([]uint64, error) {
			if index := slices.IndexFunc(locks, func(lock *pb.Lock) bool { return lock.StartTimestamp > reader.Timestamp }); index >= 0 {
				if waitCounts[locks[index].StartTimestamp]++; waitCounts[locks[index].StartTimestamp] > maxYoungerLockWaitCount {
					return nil, reader.WaitForOlderLocks(ctx, reader.Timestamp, locks)
				}
			}
			return reader.KV.PrepareLockedRetry(ctx, locks)
		})
	}
	group, ctx := concurrency.NewGroup(reader.WatchOutages(ctx), reader.Runtime, validationParallelism)
	for index, selected := range validator.gaps {
		comparison := readComparison{Reader: reader, record: selected.record, comparedTimestamp: commitTimestamp, scanPage: scanPage, isPhantomsOnly: true}
		group.Go(func() error { return comparison.compareSpan(ctx, selected.read) })
		// An update can make a row match without a new entry in the index that has led to it.
		if isFirstOfRecord := index == 0 || validator.gaps[index-1].record != selected.record; isFirstOfRecord {
			rowComparison := comparison.passLocks()
			for sortedKeys := range slices.Chunk(selected.record.rowKeys, comparedKeyCount) {
				group.Go(func() error { return rowComparison.compareRows(ctx, sortedKeys) })
			}
		}
	}
	return operation.ConvertError(group.Wait())
}

// GetCheckedEdgeCount precedes the report of a duplicate. It returns the argument of buffer.Buffer.ListExistingRows for the rows that must be unchanged.
// That is 0 only in the calls number 1, 2, 4 and so on, so that a transaction with many duplicates takes no quadratic time.
func (reads *Records) GetCheckedEdgeCount() int {
	if reads.duplicateCount++; bits.OnesCount(uint(reads.duplicateCount)) > 1 {
		return duplicateCheckCount
	}
	return 0
}

// CheckDuplicate returns a conflict if another transaction has added one of duplicateKeys, a row and its entries, to a gap that this one has read.
func (reads *Records) CheckDuplicate(ctx context.Context, reader Reader, duplicateKeys [][]byte) error {
	ctx, cancel := reader.MakeContext(ctx)
	defer cancel()
	records := reads.records[max(reads.finishedCount-duplicateCheckCount, 0):reads.finishedCount]
	for _, key := range duplicateKeys {
		if index := slices.IndexFunc(records, func(record *ReadRecord) bool { return record.Gaps != GapsIgnored && record.containsKey(key) }); index >= 0 {
			if pairs, err := reader.KV.Get(ctx, records[index].timestamp, [][]byte{key}); err != nil {
				return operation.ConvertError(err)
			} else if len(pairs) == 0 {
				return errPhantom
			}
		}
	}
	return nil
}

func (record *ReadRecord) containsKey(key []byte) bool {
	_, isFound := slices.BinarySearchFunc(record.rowKeys, key, bytes.Compare)
	return isFound || slices.ContainsFunc(record.spans, func(read *SpanRead) bool { return read.span.ContainsKey(key) })
}
