package txn

import (
	"bytes"
	"context"
	"slices"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

// comparedKeyCount is the number of rows that one comparison of lookups holds in memory.
const comparedKeyCount = 128

// readComparison compares what the stores hold for a record at its own timestamp and at another one.
// Its methods return errReadChanged or errPhantom for a difference.
type readComparison struct {
	transaction *Transaction
	record      *ReadRecord
	timestamp   uint64
	scanPage    func(context.Context, *pb.ScanRequest) (pairs []*pb.KeyValue, remainingSpan *pb.Span, err error)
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
		return !isEqualField(keys.GetField(left, index), keys.GetField(right, index))
	})
}

func (comparison readComparison) compareSpan(ctx context.Context, read *SpanRead) (err error) {
	for span := read.span; !span.IsEmpty() && err == nil; {
		span, err = comparison.comparePage(ctx, span, read.isKeysOnly)
	}
	return err
}

func (comparison readComparison) comparePage(ctx context.Context, span *pb.Span, isKeysOnly bool) (remainingSpan *pb.Span, err error) {
	ctx, cancel := comparison.transaction.makeOperationContext(ctx)
	defer cancel()
	makeRequest := func(timestamp uint64) *pb.ScanRequest {
		return &pb.ScanRequest{
			Timestamp: timestamp, Span: span, RowLimit: maxPageRowCount, IsKeysOnly: isKeysOnly, LaterTransactions: []uint64{comparison.transaction.identity.timestamp},
		}
	}
	page, remainingSpan, err := comparison.scanPage(ctx, makeRequest(comparison.timestamp))
	if err != nil {
		return nil, err
	}
	if !remainingSpan.IsEmpty() {
		span = &pb.Span{StartKey: span.StartKey, EndKey: remainingSpan.StartKey}
	}
	unpaired := comparison.collectMatches(page)
	for !span.IsEmpty() && (len(unpaired) > 0 || !comparison.isPhantomsOnly) {
		if page, span, err = comparison.scanPage(ctx, makeRequest(comparison.record.timestamp)); err != nil {
			return nil, err
		}
		if !comparison.removePairs(unpaired, page) {
			return nil, errReadChanged
		}
	}
	switch {
	case len(unpaired) == 0:
		return remainingSpan, nil
	case comparison.isPhantomsOnly:
		return nil, errPhantom
	default:
		return nil, errReadChanged
	}
}

func (comparison readComparison) compareRows(ctx context.Context, sortedKeys [][]byte) error {
	ctx, cancel := comparison.transaction.makeOperationContext(ctx)
	defer cancel()
	kv := comparison.transaction.client.kv
	otherPairs, err := kv.Get(ctx, comparison.timestamp, sortedKeys)
	if err != nil {
		return err
	}
	recordedPairs, err := kv.Get(ctx, comparison.record.timestamp, sortedKeys)
	if unpaired := comparison.collectMatches(otherPairs); err == nil && (!comparison.removePairs(unpaired, recordedPairs) || len(unpaired) > 0) {
		return errReadChanged
	}
	return err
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
