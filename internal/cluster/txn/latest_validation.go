package txn

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math/bits"
	"slices"

	"github.com/google/btree"

	"rangefill/internal/cluster/kvclient"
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

var (
	errReadChanged = &ConflictError{Reason: "another transaction has changed rows that a write or a locking read of this one has read"}
	errPhantom     = &ConflictError{Reason: "another transaction has added a row where a write or a locking read of this one found none"}
)

// findCommonTimestamp returns a timestamp at which all recorded reads and all buffered rows have their results: that of
// the first record, or the identity. Without one, a statement may depend on a commit that an earlier one has missed.
func (transaction *Transaction) findCommonTimestamp(ctx context.Context, writes *btree.BTreeG[write]) (uint64, error) {
	reads, lastTimestamp := &transaction.latestReads, transaction.identity.timestamp
	records := reads.listUnlockedRecords()
	firstTimestamp := lastTimestamp
	for _, record := range records {
		firstTimestamp = min(firstTimestamp, record.timestamp)
	}
	if firstTimestamp == lastTimestamp || faults.IsDisabled(faults.CommonTimestamp) {
		return lastTimestamp, nil
	}
	checkLast := func() (uint64, error) { return lastTimestamp, transaction.compareRecords(ctx, records, lastTimestamp) }
	if state := transaction.interactive; state != nil && state.minSerialTimestamp > firstTimestamp {
		return checkLast()
	}
	allRecords := slices.Concat(records, slices.DeleteFunc(reads.listRecords(ValidateIfEarlier), func(record *ReadRecord) bool { return record.timestamp < firstTimestamp }))
	if slices.ContainsFunc(allRecords, func(record *ReadRecord) bool { return record.MinTimestamp > firstTimestamp }) {
		return checkLast()
	}
	var laterKeys, laterSharedKeys [][]byte
	writes.Ascend(func(buffered write) bool {
		if buffered.isShared && buffered.readTimestamp > firstTimestamp {
			laterSharedKeys = append(laterSharedKeys, buffered.key)
		} else if !buffered.isShared && buffered.isConflictChecked() && buffered.exclusiveTimestamp > firstTimestamp {
			if laterKeys = append(laterKeys, buffered.key); !buffered.isRow {
				allRecords = append(allRecords, buffered.makeGuardRecord())
			}
		}
		return true
	})
	checkFirst := func() (uint64, error) {
		isUnchanged, err := transaction.hasNoCommitSince(ctx, firstTimestamp, laterKeys, transaction.client.hasShareMarkers())
		if isUnchanged {
			isUnchanged, err = transaction.hasNoCommitSince(ctx, firstTimestamp, laterSharedKeys, false)
		}
		if !isUnchanged {
			return 0, cmp.Or[error](err, errReadChanged)
		}
		if err = transaction.compareRecords(ctx, allRecords, firstTimestamp); err == nil && !faults.IsDisabled(faults.CommonExclusiveTimestamp) {
			// A share below the identity can still arrive.
			setExclusiveTimestamp(writes, laterKeys, firstTimestamp)
		}
		return firstTimestamp, err
	}
	checks := []func() (uint64, error){checkLast, checkFirst}
	if len(laterKeys)+len(laterSharedKeys)+countComparedRows(allRecords, firstTimestamp) < countComparedRows(records, lastTimestamp) {
		slices.Reverse(checks)
	}
	if timestamp, err := checks[0](); !errors.Is(err, errReadChanged) {
		return timestamp, err
	}
	return checks[1]()
}

// makeGuardRecord returns the search for the unique value of a guard. The removal of that value has left no commit on the guard.
func (buffered write) makeGuardRecord() *ReadRecord {
	span := &pb.Span{StartKey: buffered.key, EndKey: keys.MakeSpanEnd(buffered.key)}
	return &ReadRecord{timestamp: buffered.readTimestamp, spans: []*SpanRead{{span: span, isKeysOnly: true}}}
}

func setExclusiveTimestamp(writes *btree.BTreeG[write], bufferedKeys [][]byte, timestamp uint64) {
	for _, key := range bufferedKeys {
		buffered, _ := writes.Get(write{key: key})
		buffered.exclusiveTimestamp = timestamp
		writes.ReplaceOrInsert(buffered)
	}
}

// countComparedRows estimates the number of rows that compareRecords reads.
func countComparedRows(records []*ReadRecord, timestamp uint64) (rowCount int) {
	for _, record := range records {
		if record.timestamp != timestamp {
			rowCount += 2 * (record.rowCount + len(record.spans) + len(record.rowKeys))
		}
	}
	return rowCount
}

// compareRecords returns errReadChanged unless every record has the same result at timestamp.
func (transaction *Transaction) compareRecords(ctx context.Context, records []*ReadRecord, timestamp uint64) error {
	return readComparison{transaction: transaction, timestamp: timestamp, scanPage: transaction.client.kv.ScanPage}.compareRecords(ctx, records)
}

// compareRecords runs the comparison for each of records.
func (comparison readComparison) compareRecords(ctx context.Context, records []*ReadRecord) error {
	group, ctx := concurrency.NewGroup(ctx, comparison.transaction.client.runtime, validationParallelism)
	for _, record := range records {
		if record.timestamp == comparison.timestamp {
			continue
		}
		comparison := comparison
		comparison.record = record
		for _, read := range record.spans {
			group.Go(func() error { return comparison.compareSpan(ctx, read) })
		}
		for sortedKeys := range slices.Chunk(record.rowKeys, comparedKeyCount) {
			group.Go(func() error { return comparison.compareRows(ctx, sortedKeys) })
		}
	}
	return convertError(group.Wait())
}

// gap is a span that must have gained no matching row by the commit timestamp.
type gap struct {
	record *ReadRecord
	read   *SpanRead
}

// selectGaps applies the GapRule of each record.
func (reads *latestReads) selectGaps(writes *btree.BTreeG[write]) (gaps []gap) {
	for _, record := range reads.records {
		if record.Gaps == GapsIgnored || faults.IsDisabled(faults.GapValidation) {
			continue
		}
		selectsAll := record.Gaps == GapsOfEmptyResult && record.rowCount == 0
		hasOwnInsert := map[*SpanRead]bool{}
		for _, read := range record.spans {
			if !selectsAll && record.hasOwnInsert(read, writes) {
				hasOwnInsert[cmp.Or(read.firstShard, read)] = true
			}
		}
		for _, read := range record.spans {
			if !read.hasGuard(writes) && (selectsAll || hasOwnInsert[cmp.Or(read.firstShard, read)]) {
				gaps = append(gaps, gap{record, read})
			}
		}
		for index := 0; selectsAll && index < len(record.rowKeys); index++ {
			if key := record.rowKeys[index]; !writes.Has(write{key: key}) {
				gaps = append(gaps, gap{record, &SpanRead{span: &pb.Span{StartKey: key, EndKey: keys.MakeSuccessor(key)}}})
			}
		}
	}
	return gaps
}

// hasGuard reports whether the span is that of a unique value whose guard excludes other inserts.
func (read *SpanRead) hasGuard(writes *btree.BTreeG[write]) bool {
	guard, isPresent := writes.Get(write{key: read.span.StartKey})
	return isPresent && !guard.isRow && guard.operation == pb.Operation_OPERATION_LOCK && bytes.Compare(read.span.EndKey, keys.MakeSpanEnd(guard.key)) <= 0
}

func (record *ReadRecord) hasOwnInsert(read *SpanRead, writes *btree.BTreeG[write]) (isFound bool) {
	writes.AscendRange(write{key: read.span.StartKey}, write{key: read.span.EndKey}, func(buffered write) bool {
		isFound = buffered.operation == pb.Operation_OPERATION_PUT && (buffered.isNewEntry || buffered.isNewRow || buffered.isExpectedAbsent) &&
			record.isMatch(buffered.value)
		return !isFound
	})
	return isFound
}

// validateGaps runs while the transaction holds all its locks. Of two transactions that insert into each
// other's gaps, the one with the later commit timestamp therefore meets the lock or the version of the other.
func (commit *committer) validateGaps(ctx context.Context, commitTimestamp uint64) error {
	if len(commit.gaps) == 0 {
		return nil
	}
	transaction := commit.transaction
	scanPage := func(ctx context.Context, request *pb.ScanRequest) ([]*pb.KeyValue, *pb.Span, error) {
		waitCounts := map[uint64]int{}
		return commit.kv.ScanPageWithLockHandler(ctx, request, func(ctx context.Context, locks []*pb.Lock) ([]uint64, error) {
			if index := slices.IndexFunc(locks, commit.isYoungerLock); index >= 0 {
				if waitCounts[locks[index].StartTimestamp]++; waitCounts[locks[index].StartTimestamp] > maxYoungerLockWaitCount {
					return nil, commit.handleLocks(ctx, locks)
				}
			}
			return commit.kv.PrepareLockedRetry(ctx, locks)
		})
	}
	group, ctx := concurrency.NewGroup(kvclient.WithOutageHandler(ctx, transaction.handleOutage), transaction.client.runtime, validationParallelism)
	for index, selected := range commit.gaps {
		comparison := readComparison{transaction: transaction, record: selected.record, timestamp: commitTimestamp, scanPage: scanPage, isPhantomsOnly: true}
		group.Go(func() error { return comparison.compareSpan(ctx, selected.read) })
		// An update can make a row match without a new entry in the index that has led to it.
		if isFirstOfRecord := index == 0 || commit.gaps[index-1].record != selected.record; isFirstOfRecord && transaction.client.HasPrefixMarkers() {
			rowComparison := comparison.passLocks()
			for sortedKeys := range slices.Chunk(selected.record.rowKeys, comparedKeyCount) {
				group.Go(func() error { return rowComparison.compareRows(ctx, sortedKeys) })
			}
		}
	}
	return convertError(group.Wait())
}

// CheckDuplicate precedes the report of a duplicate. rowKey is that of the existing row, and entries are its index
// entries. It returns a *ConflictError if locks that wait would have prevented the duplicate: another
// transaction has changed a row that this one has locked, or has added the row to a gap that this one has read.
func (transaction *Transaction) CheckDuplicate(ctx context.Context, rowKey []byte, entries [][]byte) error {
	if transaction.interactive == nil {
		return nil
	}
	err := transaction.checkUnchanged(ctx, transaction.sampleLockedRows(), errRowChanged)
	if _, isOwnRow := transaction.findWrite(rowKey); isOwnRow || err != nil {
		return err
	}
	ctx, cancel := transaction.makeOperationContext(ctx)
	defer cancel()
	reads := &transaction.latestReads
	records := reads.records[max(reads.finishedCount-duplicateCheckCount, 0):reads.finishedCount]
	for _, key := range append(slices.Clip(entries), rowKey) {
		if index := slices.IndexFunc(records, func(record *ReadRecord) bool { return record.Gaps != GapsIgnored && record.containsKey(key) }); index >= 0 {
			if pairs, err := transaction.client.kv.Get(ctx, records[index].timestamp, [][]byte{key}); err != nil {
				return convertError(err)
			} else if len(pairs) == 0 {
				return errPhantom
			}
		}
	}
	return nil
}

// sampleLockedRows returns all existing rows in the buffer only in its calls number 1, 2, 4 and so on,
// so that a transaction with many duplicates takes no quadratic time.
func (transaction *Transaction) sampleLockedRows() (rows []write) {
	transaction.mutex.Lock()
	defer transaction.mutex.Unlock()
	rowKeys := transaction.existingRowKeys
	if transaction.latestReads.duplicateCount++; len(rowKeys) > 2*duplicateCheckCount && bits.OnesCount(uint(transaction.latestReads.duplicateCount)) > 1 {
		rowKeys = slices.Concat(rowKeys[:duplicateCheckCount], rowKeys[len(rowKeys)-duplicateCheckCount:])
	}
	for _, key := range rowKeys {
		buffered, _ := transaction.writes.Get(write{key: key})
		rows = append(rows, buffered)
	}
	return rows
}

func (record *ReadRecord) containsKey(key []byte) bool {
	_, isFound := slices.BinarySearchFunc(record.rowKeys, key, bytes.Compare)
	return isFound || slices.ContainsFunc(record.spans, func(read *SpanRead) bool { return read.span.ContainsKey(key) })
}
