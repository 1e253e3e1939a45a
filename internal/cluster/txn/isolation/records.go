package isolation

// InnoDB locks every row and gap that a write or a locking read passes. A transaction here buffers a lock only for the rows
// that it changes or returns. It records the rest, and its commit validates them (common_timestamp.go, gaps.go and serial_order.go).

import (
	"bytes"
	"cmp"
	"slices"

	"rangefill/internal/cluster/txn/buffer"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// GapRule says which recorded spans must have gained no row by the commit timestamp.
type GapRule int

const (
	// GapsIgnored selects no span.
	GapsIgnored GapRule = iota
	// GapsOfOwnInserts selects the spans into which the transaction inserts a key.
	GapsOfOwnInserts
)

// Validation says what a commit requires of a recorded read, besides its GapRule.
type Validation int

const (
	// ValidateAtSerialTimestamp requires the same result at the transaction's position in the serial order.
	ValidateAtSerialTimestamp Validation = iota
	// ValidateIfEarlier is for a result that the transaction's locks keep until the commit. It is compared only with an earlier one.
	ValidateIfEarlier
	// ValidateGapsOnly is for a result that is no state of the table.
	ValidateGapsOnly
)

// ReadRecord is what one statement has read of one table for one condition. Its methods accept a nil
// receiver, which records nothing, and are not safe for concurrent use.
type ReadRecord struct {
	// Gaps may change until the statement ends.
	Gaps       GapRule
	Validation Validation
	// TableKeyspaceID is that of the rows whose writers can change the result.
	TableKeyspaceID uint32
	// IsOfReusedView is set if the reads use the timestamp of an earlier record.
	IsOfReusedView bool
	// MinTimestamp is the oldest timestamp at which the reads can be repeated: an index is incomplete before it.
	MinTimestamp uint64
	// MayMatch, unless nil, is false only for a row that the statement would have ignored. It is safe for concurrent use.
	MayMatch func(tuple []byte) bool
	// FieldIndexes, unless nil, are the only fields of a row on which the statement depends.
	FieldIndexes []int

	// timestamp is set by the end of the statement.
	timestamp uint64
	spans     []*SpanRead
	// rowKeys ascend once the statement has ended.
	rowKeys  [][]byte
	rowCount int
	// shape is equal for the same read in the next attempt of the transaction. StarvedReads.NeedsTableLock sets it.
	shape     uint64
	sizeBytes int
}

// SpanRead is the part of a span that a scan has passed. Its methods accept a nil receiver.
type SpanRead struct {
	span *pb.Span
	// lastKey is the last key that the scan has returned.
	lastKey                            []byte
	isReverse, isKeysOnly, isExhausted bool
	// firstShard is nil, or the first read of the same values in another shard.
	firstShard *SpanRead
	// uniqueRowKey is set by SetUniqueRow.
	uniqueRowKey []byte
}

// Records are a transaction's records, in the order of their statements. The zero value is empty.
type Records struct {
	// MinSerialTimestamp bounds the transaction's position in the serial order.
	MinSerialTimestamp uint64
	records            []*ReadRecord
	// finishedCount records belong to earlier statements, and take sizeBytes.
	finishedCount, sizeBytes int
	duplicateCount           int
	// omittedPrefixes has the longest marked prefix of each argument of RecordOmittedEntry.
	omittedPrefixes map[string]struct{}
}

// AddRecord makes record part of the current statement. reusedTimestamp is that of its reads if it has IsOfReusedView.
func (reads *Records) AddRecord(record *ReadRecord, reusedTimestamp uint64) {
	if record.IsOfReusedView {
		record.timestamp = reusedTimestamp
	}
	reads.records = append(reads.records, record)
}

// GetTimestamp returns 0 until the record's statement has ended.
func (record *ReadRecord) GetTimestamp() uint64 { return record.timestamp }

// AddSpan records the start of a scan.
func (record *ReadRecord) AddSpan(span *pb.Span, isReverse, isKeysOnly bool) *SpanRead {
	if record == nil {
		return nil
	}
	record.addBytes(len(span.StartKey) + 2*len(span.EndKey) + ReadOverheadBytes)
	read := &SpanRead{span: span, isReverse: isReverse, isKeysOnly: isKeysOnly}
	record.spans = append(record.spans, read)
	return read
}

// AddRowKeys records lookups of rows. It keeps the elements of rowKeys.
func (record *ReadRecord) AddRowKeys(rowKeys ...[]byte) {
	const sliceHeaderBytes = 24
	for index := 0; record != nil && index < len(rowKeys); index++ {
		record.addBytes(len(rowKeys[index]) + sliceHeaderBytes)
		record.rowKeys = append(record.rowKeys, rowKeys[index])
	}
}

// CountRow records that the reads have found a row.
func (record *ReadRecord) CountRow() {
	if record != nil {
		record.rowCount++
	}
}

// JoinGap records that previous has read the same values in another shard, so that an insert into either span selects both.
func (read *SpanRead) JoinGap(previous *SpanRead) {
	if read != nil && !faults.IsDisabled(faults.ShardedGap) {
		read.firstShard = cmp.Or(previous.firstShard, previous)
	}
}

// SetUniqueRow declares that the span has no other key for as long as the row with rowKey is unchanged.
func (read *SpanRead) SetUniqueRow(rowKey []byte) {
	if read != nil {
		read.uniqueRowKey = rowKey
	}
}

// AdvanceTo records the next result of the scan. key is nil at the end of the span.
func (read *SpanRead) AdvanceTo(key []byte) {
	if read != nil {
		read.lastKey, read.isExhausted = append(read.lastKey[:0], key...), key == nil
	}
}

// getPassedSpan returns nil if the scan has had no result.
func (read *SpanRead) getPassedSpan() *pb.Span {
	switch {
	case read.isExhausted:
		return read.span
	case len(read.lastKey) == 0:
		return nil
	case read.isReverse:
		return &pb.Span{StartKey: read.lastKey, EndKey: read.span.EndKey}
	default:
		return &pb.Span{StartKey: read.span.StartKey, EndKey: keys.MakeSuccessor(read.lastKey)}
	}
}

// addBytes first replaces the reads by one span for each keyspace if they exceed maxReadSetBytes.
func (record *ReadRecord) addBytes(byteCount int) {
	if record.sizeBytes += byteCount; record.sizeBytes <= maxReadSetBytes {
		return
	}
	var merged []*SpanRead
	coverSpan := func(startKey, endKey []byte) {
		index := slices.IndexFunc(merged, func(read *SpanRead) bool {
			return keys.GetKeyspaceID(read.span.StartKey) == keys.GetKeyspaceID(startKey)
		})
		if index < 0 {
			merged = append(merged, &SpanRead{span: &pb.Span{StartKey: startKey, EndKey: endKey}, isExhausted: true})
			return
		}
		span := merged[index].span
		span.StartKey, span.EndKey = slices.MinFunc([][]byte{span.StartKey, startKey}, bytes.Compare), slices.MaxFunc([][]byte{span.EndKey, endKey}, bytes.Compare)
	}
	for _, read := range record.spans {
		coverSpan(read.span.StartKey, read.span.EndKey)
	}
	for _, key := range record.rowKeys {
		coverSpan(key, keys.MakeSuccessor(key))
	}
	record.spans, record.rowKeys, record.sizeBytes = merged, nil, byteCount
}

// FinishStatement dates the current statement's records. It drops the rows in writes, which the prewrite checks.
func (reads *Records) FinishStatement(timestamp uint64, writes buffer.Writes) {
	kept := reads.records[:reads.finishedCount]
	for _, record := range reads.records[reads.finishedCount:] {
		var rowKeys [][]byte
		for _, key := range record.rowKeys {
			if !writes.Has(key) {
				rowKeys = append(rowKeys, key)
			}
		}
		slices.SortFunc(rowKeys, bytes.Compare)
		record.timestamp, record.rowKeys = cmp.Or(record.timestamp, timestamp), slices.CompactFunc(rowKeys, bytes.Equal)
		record.spans = slices.DeleteFunc(record.spans, func(read *SpanRead) bool {
			read.span, read.isExhausted = read.getPassedSpan(), true
			return read.span.IsEmpty() || read.uniqueRowKey != nil && writes.Has(read.uniqueRowKey)
		})
		if (len(record.spans) > 0 || len(record.rowKeys) > 0) && (record.Validation != ValidateGapsOnly || record.Gaps != GapsIgnored) {
			kept, reads.sizeBytes = append(kept, record), reads.sizeBytes+record.sizeBytes+ReadOverheadBytes
		}
	}
	clear(reads.records[len(kept):])
	reads.records, reads.finishedCount = kept, len(kept)
}

// DiscardStatement precedes the repetition of the current statement.
func (reads *Records) DiscardStatement() {
	reads.records = slices.Delete(reads.records, reads.finishedCount, len(reads.records))
}

// IsEmpty reports whether the commit has no record to validate.
func (reads *Records) IsEmpty() bool { return len(reads.records) == 0 }

// GetSizeBytes returns the memory of the earlier statements' records.
func (reads *Records) GetSizeBytes() int { return reads.sizeBytes }

// SetTimestamp dates the reads of a transaction that has taken its snapshot after them.
func (reads *Records) SetTimestamp(timestamp uint64) {
	for _, record := range reads.records {
		record.timestamp = timestamp
	}
}

// ListUnlockedTables returns the keyspaces in which other transactions can change the results.
func (reads *Records) ListUnlockedTables() (keyspaceIDs []uint32) {
	for _, record := range reads.listUnlockedRecords() {
		keyspaceIDs = append(keyspaceIDs, record.TableKeyspaceID)
	}
	return keyspaceIDs
}

func (reads *Records) listRecords(validation Validation) (records []*ReadRecord) {
	for _, record := range reads.records {
		if record.Validation == validation {
			records = append(records, record)
		}
	}
	return records
}

// listUnlockedRecords returns the records whose results other transactions can change.
func (reads *Records) listUnlockedRecords() []*ReadRecord {
	return reads.listRecords(ValidateAtSerialTimestamp)
}
