package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"rangefill/internal/encoding/packedrow"
	"rangefill/internal/rpc/pb"
)

// A record is:
//
//	operation and flags (1), start timestamp (8)
//	with flagLock:   expiry timestamp (8), primary key length (4), primary key
//	with flagStaged: commit timestamp (8), length (4) and tuple of the secondary keys. With flagOperations, its last field has their operations.
//	with flagOrigin: length (4) and pb.RowOrigin.FormerKey
//	with flagPacked: uvarint(size) of each group
//	value: a tuple or, with flagPacked, the head of a packed row
const (
	operationMask  = 0x03
	flagLock       = 0x04
	flagInsert     = 0x08
	flagPacked     = 0x10
	flagStaged     = 0x20
	flagOperations = 0x40
	flagOrigin     = 0x80
)

// record is a value under versionPrefix: a committed version or a lock. Its slices alias their source.
type record struct {
	operation pb.Operation
	isLock    bool
	// isInsert marks a write to a key that probably had no row. It affects only estimates.
	isInsert       bool
	isPacked       bool
	startTimestamp uint64
	// expiryTimestamp and primaryKey are set only in a lock.
	expiryTimestamp uint64
	primaryKey      []byte
	// stagedTimestamp is set only in a staged lock, and the tuple secondaryKeys only in that of a primary key.
	stagedTimestamp uint64
	secondaryKeys   []byte
	hasOperations   bool
	// hasOrigin and formerKey are pb.Mutation.Origin.
	hasOrigin bool
	formerKey []byte
	// groupSizes is 0 for a group that has no Pebble key.
	groupSizes [packedrow.GroupCount]uint32
	value      []byte
	// encodedBytes is set by decodeValue.
	encodedBytes uint32
}

func appendRecord(destination []byte, entry *record) []byte {
	const maxHeaderBytes = 52
	destination = slices.Grow(destination, maxHeaderBytes+len(entry.primaryKey)+len(entry.secondaryKeys)+len(entry.formerKey)+len(entry.value))
	header := byte(entry.operation)
	if entry.isLock {
		header |= flagLock
	}
	if entry.isInsert {
		header |= flagInsert
	}
	if entry.isPacked {
		header |= flagPacked
	}
	if entry.isLock && entry.stagedTimestamp != 0 {
		header |= flagStaged
	}
	if entry.isLock && entry.hasOperations {
		header |= flagOperations
	}
	if entry.hasOrigin {
		header |= flagOrigin
	}
	destination = binary.BigEndian.AppendUint64(append(destination, header), entry.startTimestamp)
	if entry.isLock {
		destination = appendLockPart(destination, entry.expiryTimestamp, entry.primaryKey)
	}
	if header&flagStaged != 0 {
		destination = appendLockPart(destination, entry.stagedTimestamp, entry.secondaryKeys)
	}
	if entry.hasOrigin {
		destination = append(binary.BigEndian.AppendUint32(destination, uint32(len(entry.formerKey))), entry.formerKey...)
	}
	if entry.isPacked {
		for _, sizeBytes := range entry.groupSizes {
			destination = binary.AppendUvarint(destination, uint64(sizeBytes))
		}
	}
	return append(destination, entry.value...)
}

func appendLockPart(destination []byte, timestamp uint64, content []byte) []byte {
	return append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(destination, timestamp), uint32(len(content))), content...)
}

// takeLockPart removes a result of appendLockPart from the start of value.
func (entry *record) takeLockPart(timestamp *uint64, content *[]byte) (isValid bool) {
	const headerLength = timestampLength + 4
	data := entry.value
	if len(data) < headerLength {
		return false
	}
	end := headerLength + int(binary.BigEndian.Uint32(data[timestampLength:]))
	if end <= len(data) {
		*timestamp, *content, entry.value = binary.BigEndian.Uint64(data), data[headerLength:end], data[end:]
	}
	return end <= len(data)
}

// takeFormerKey removes the part of flagOrigin from the start of value.
func (entry *record) takeFormerKey() (isValid bool) {
	const headerLength = 4
	data := entry.value
	if len(data) < headerLength {
		return false
	}
	end := headerLength + int(binary.BigEndian.Uint32(data))
	if end <= len(data) {
		entry.formerKey, entry.value = data[headerLength:end], data[end:]
	}
	return end <= len(data)
}

// readValue decodes the record at the iterator's position. It is valid until the iterator moves.
func (entry *record) readValue(iterator *pebble.Iterator) error {
	data, err := iterator.ValueAndErr()
	if err == nil && !entry.decodeValue(data) {
		return fmt.Errorf("corrupt MVCC record: pebble_key=%x, length=%d", iterator.Key(), len(data))
	}
	return err
}

// decodeValue is the inverse of appendRecord.
func (entry *record) decodeValue(data []byte) (isValid bool) {
	const versionHeaderLength = 9
	if len(data) < versionHeaderLength {
		return false
	}
	*entry = record{
		operation:      pb.Operation(data[0] & operationMask),
		isLock:         data[0]&flagLock != 0,
		isInsert:       data[0]&flagInsert != 0,
		isPacked:       data[0]&flagPacked != 0,
		hasOperations:  data[0]&flagOperations != 0,
		hasOrigin:      data[0]&flagOrigin != 0,
		startTimestamp: binary.BigEndian.Uint64(data[1:]),
		value:          data[versionHeaderLength:],
		encodedBytes:   uint32(len(data)),
	}
	if entry.isLock && !entry.takeLockPart(&entry.expiryTimestamp, &entry.primaryKey) ||
		data[0]&flagStaged != 0 && !entry.takeLockPart(&entry.stagedTimestamp, &entry.secondaryKeys) ||
		entry.hasOrigin && !entry.takeFormerKey() {
		return false
	}
	for group := 0; entry.isPacked && group < packedrow.GroupCount; group++ {
		sizeBytes, length := binary.Uvarint(entry.value)
		if length <= 0 {
			return false
		}
		entry.groupSizes[group], entry.value = uint32(sizeBytes), entry.value[length:]
	}
	return true
}

// changesValue is false for OPERATION_LOCK, which readers skip.
func (entry *record) changesValue() bool {
	return entry.operation != pb.Operation_OPERATION_LOCK
}

func (entry *record) getGroupBytes() (totalBytes uint64) {
	for _, sizeBytes := range entry.groupSizes {
		totalBytes += uint64(sizeBytes)
	}
	return totalBytes
}

// estimateSize returns the bytes of the record and its groups.
func (entry *record) estimateSize(key []byte) uint64 {
	return uint64(len(key)+len(entry.formerKey)+len(entry.value)+2*timestampLength) + entry.getGroupBytes()
}

func (entry *record) makeLock(key []byte) *pb.Lock {
	return &pb.Lock{
		Key:             bytes.Clone(key),
		PrimaryKey:      bytes.Clone(entry.primaryKey),
		StartTimestamp:  entry.startTimestamp,
		ExpiryTimestamp: entry.expiryTimestamp,
	}
}

func appendGroupKey(destination []byte, group int, key []byte, startTimestamp uint64) []byte {
	return appendPhysicalKey(destination, firstGroupPrefix+byte(group), key, startTimestamp)
}

// recordMerger merges records into rows. It opens an iterator for each group on first use.
type recordMerger struct {
	reader         pebble.Reader
	iterators      [packedrow.GroupCount]*pebble.Iterator
	key, groupKey  []byte
	startTimestamp uint64
	// admitLargeRow is as in rowCursorOptions.
	admitLargeRow func() error
}

// mergeRecord merges a version of key that changes its value.
func (merger *recordMerger) mergeRecord(row *packedrow.Row, key []byte, version *record) error {
	switch {
	case version.operation == pb.Operation_OPERATION_DELETE:
		row.Kind = packedrow.Deletion
		return nil
	case version.isPacked:
		if merger.admitLargeRow != nil && version.getGroupBytes() > maxScanBytes {
			if err := merger.admitLargeRow(); err != nil {
				return err
			}
		}
		merger.key, merger.startTimestamp = key, version.startTimestamp
		return row.MergePacked(version.value, merger)
	default:
		return row.MergeTuple(version.value)
	}
}

// ReadGroup implements packedrow.GroupSource.
func (merger *recordMerger) ReadGroup(group int) (_ []byte, err error) {
	iterator := merger.iterators[group]
	if iterator == nil {
		prefix := firstGroupPrefix + byte(group)
		iterator, err = merger.reader.NewIter(&pebble.IterOptions{LowerBound: []byte{prefix}, UpperBound: []byte{prefix + 1}, UseL6Filters: true})
		if err != nil {
			return nil, err
		}
		merger.iterators[group] = iterator
	}
	merger.groupKey = appendGroupKey(merger.groupKey[:0], group, merger.key, merger.startTimestamp)
	if !iterator.SeekPrefixGE(merger.groupKey) {
		return nil, errors.Join(fmt.Errorf("an MVCC record lacks its group at pebble_key=%x", merger.groupKey), iterator.Error())
	}
	return iterator.ValueAndErr()
}

func (merger *recordMerger) close() {
	for _, iterator := range merger.iterators {
		if iterator != nil {
			_ = iterator.Close()
		}
	}
}
