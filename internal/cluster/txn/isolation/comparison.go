package isolation

import (
	"bytes"
	"context"
	"slices"

	"rangefill/internal/cluster/txn/operation"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// comparedKeyCount is the number of rows that one comparison of lookups holds in memory.
const comparedKeyCount = 128

// readComparison compares what the stores hold for a record at its own timestamp and at another one.
// Its methods return errReadChanged or errPhantom for a difference.
type readComparison struct {
	Reader
	record            *ReadRecord
	comparedTimestamp uint64
	// pendingWrites is set by passLocks.
	pendingWrites pb.PendingWrites
	// scanPage is used otherwise.
	scanPage func(context.Context, *pb.ScanRequest) (pairs []*pb.KeyValue, remainingSpan *pb.Span, err error)
	// isPhantomsOnly ignores the changes of rows that the record has matched.
	isPhantomsOnly bool
}

// isMatch is true for the empty value of an index entry or of a scan of keys.
func (record *ReadRecord) isMatch(value []byte) bool {
	return record.MayMatch == nil || len(value) == 0 || record.MayMatch(value)
}

func (record *ReadRecord) hasEqualFields(leftTuple, rightTuple []byte) bool {
	if isEqual := bytes.Equal(keys.TrimTuple(leftTuple), keys.TrimTuple(rightTuple)); isEqual || record.FieldIndexes == nil {
		return isEqual
	}
	left, leftErr := keys.SplitTuple(nil, leftTuple)
	right, rightErr := keys.SplitTuple(nil, rightTuple)
	return leftErr == nil && rightErr == nil && !slices.ContainsFunc(record.FieldIndexes, func(index int) bool {
		return !keys.IsEqualField(keys.GetField(left, index), keys.GetField(right, index))
	})
}

func (comparison readComparison) compareSpan(ctx context.Context, read *SpanRead) error {
	for span := read.span; !span.IsEmpty(); {
		remainingSpan, hasPendingWrite, err := comparison.comparePage(ctx, span, read.isKeysOnly)
		if err == nil && comparison.hasIncludedLock(hasPendingWrite) {
			page := &SpanRead{span: getReadSpan(span, remainingSpan), isKeysOnly: read.isKeysOnly}
			err = comparison.ignoreLocks().compareSpan(ctx, page)
		}
		if span = remainingSpan; err != nil {
			return err
		}
	}
	return nil
}

func getReadSpan(span, remainingSpan *pb.Span) *pb.Span {
	if remainingSpan.IsEmpty() {
		return span
	}
	return &pb.Span{StartKey: span.StartKey, EndKey: remainingSpan.StartKey}
}

// passLocks returns a comparison that waits for no lock, and requires equal results for both of its outcomes. The first read includes
// the pending writes, and the second ignores them: a lock that only the second one meets commits later, and must not hide a version.
func (comparison readComparison) passLocks() readComparison {
	comparison.pendingWrites = pb.PendingWrites_PENDING_WRITES_INCLUDE
	if faults.IsDisabled(faults.PendingWriteCheck) || faults.IsDisabled(faults.PendingWriteOrder) {
		comparison.pendingWrites = pb.PendingWrites_PENDING_WRITES_IGNORE
	}
	return comparison
}

// hasIncludedLock reports whether a comparison has counted a lock as committed, and so must be repeated without it.
func (comparison readComparison) hasIncludedLock(hasPendingWrite bool) bool {
	if faults.IsDisabled(faults.PendingWriteOrder) {
		return hasPendingWrite && comparison.pendingWrites == pb.PendingWrites_PENDING_WRITES_IGNORE
	}
	return hasPendingWrite && comparison.pendingWrites == pb.PendingWrites_PENDING_WRITES_INCLUDE
}

func (comparison readComparison) ignoreLocks() readComparison {
	comparison.pendingWrites = pb.PendingWrites_PENDING_WRITES_IGNORE
	if faults.IsDisabled(faults.PendingWriteOrder) {
		comparison.pendingWrites = pb.PendingWrites_PENDING_WRITES_INCLUDE
	}
	return comparison
}

// getPendingWrites returns the mode of a read at timestamp. The recorded read has already waited for the locks that it could see.
func (comparison readComparison) getPendingWrites(timestamp uint64) pb.PendingWrites {
	if timestamp == comparison.record.timestamp {
		return min(comparison.pendingWrites, pb.PendingWrites_PENDING_WRITES_IGNORE)
	}
	return comparison.pendingWrites
}

func (comparison readComparison) readPage(ctx context.Context, timestamp uint64, span *pb.Span, isKeysOnly bool) (*pb.KVResponse, error) {
	request := &pb.ScanRequest{
		Timestamp: timestamp, Span: span, RowLimit: MaxPageRowCount, IsKeysOnly: isKeysOnly,
		LaterTransactions: []uint64{comparison.Timestamp}, PendingWrites: comparison.getPendingWrites(timestamp),
	}
	if request.PendingWrites != pb.PendingWrites_PENDING_WRITES_BLOCK {
		return comparison.KV.ScanPagePastLocks(ctx, request)
	}
	pairs, remainingSpan, err := comparison.scanPage(ctx, request)
	return &pb.KVResponse{Pairs: pairs, RemainingSpan: remainingSpan}, err
}

func (comparison readComparison) comparePage(ctx context.Context, span *pb.Span, isKeysOnly bool) (remainingSpan *pb.Span, hasPendingWrite bool, _ error) {
	ctx, cancel := comparison.MakeContext(ctx)
	defer cancel()
	page, err := comparison.readPage(ctx, comparison.comparedTimestamp, span, isKeysOnly)
	if err != nil {
		return nil, false, err
	}
	unpaired := comparison.collectMatches(page.Pairs)
	for span = getReadSpan(span, page.RemainingSpan); !span.IsEmpty() && (len(unpaired) > 0 || !comparison.isPhantomsOnly); {
		recorded, err := comparison.readPage(ctx, comparison.record.timestamp, span, isKeysOnly)
		if err != nil {
			return nil, false, err
		}
		if span = recorded.RemainingSpan; !comparison.removePairs(unpaired, recorded.Pairs) {
			return nil, false, errReadChanged
		}
	}
	return page.RemainingSpan, page.HasPendingWrite, comparison.checkUnpaired(unpaired)
}

func (comparison readComparison) checkUnpaired(unpaired map[string][]byte) error {
	switch {
	case len(unpaired) == 0:
		return nil
	case comparison.isPhantomsOnly:
		return errPhantom
	default:
		return errReadChanged
	}
}

func (comparison readComparison) readRows(ctx context.Context, timestamp uint64, sortedKeys [][]byte) (pairs []*pb.KeyValue, hasPendingWrite bool, err error) {
	ctx, cancel := comparison.MakeContext(ctx)
	defer cancel()
	if comparison.pendingWrites == pb.PendingWrites_PENDING_WRITES_BLOCK {
		pairs, err = comparison.KV.Get(ctx, timestamp, sortedKeys)
		return pairs, false, err
	}
	return comparison.KV.GetPastLocks(ctx, &pb.GetRequest{
		Timestamp: timestamp, Keys: sortedKeys, LaterTransactions: []uint64{comparison.Timestamp}, PendingWrites: comparison.getPendingWrites(timestamp),
	})
}

func (comparison readComparison) compareRows(ctx context.Context, sortedKeys [][]byte) error {
	otherPairs, hasPendingWrite, err := comparison.readRows(ctx, comparison.comparedTimestamp, sortedKeys)
	if err != nil {
		return err
	}
	recordedPairs, _, err := comparison.readRows(ctx, comparison.record.timestamp, sortedKeys)
	if err != nil {
		return err
	}
	unpaired := comparison.collectMatches(otherPairs)
	if !comparison.removePairs(unpaired, recordedPairs) {
		return errReadChanged
	}
	if err := comparison.checkUnpaired(unpaired); err != nil || !comparison.hasIncludedLock(hasPendingWrite) {
		return err
	}
	return comparison.ignoreLocks().compareRows(ctx, sortedKeys)
}

func (comparison readComparison) collectMatches(pairs []*pb.KeyValue) (valueByKey map[string][]byte) {
	valueByKey = map[string][]byte{}
	for _, pair := range pairs {
		if comparison.record.isMatch(pair.Value) {
			valueByKey[string(pair.Key)] = pair.Value
		}
	}
	return valueByKey
}

// removePairs removes the matching recordedPairs from unpaired. It returns false if one of them has changed.
func (comparison readComparison) removePairs(unpaired map[string][]byte, recordedPairs []*pb.KeyValue) bool {
	for _, pair := range recordedPairs {
		if !comparison.record.isMatch(pair.Value) {
			continue
		}
		if value, isPresent := unpaired[string(pair.Key)]; !comparison.isPhantomsOnly && (!isPresent || !comparison.record.hasEqualFields(value, pair.Value)) {
			return false
		}
		delete(unpaired, string(pair.Key))
	}
	return true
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
func (reader Reader) compareRecords(ctx context.Context, records []*ReadRecord, timestamp uint64) error {
	return readComparison{Reader: reader, comparedTimestamp: timestamp, scanPage: reader.KV.ScanPage}.compareRecords(ctx, records)
}

// compareRecords runs the comparison for each of records.
func (comparison readComparison) compareRecords(ctx context.Context, records []*ReadRecord) error {
	group, ctx := concurrency.NewGroup(ctx, comparison.Runtime, validationParallelism)
	for _, record := range records {
		if record.timestamp == comparison.comparedTimestamp {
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
	return operation.ConvertError(group.Wait())
}
