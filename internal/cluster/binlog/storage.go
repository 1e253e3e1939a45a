package binlog

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

// A key of the log is its keyspace id, one of these bytes and an index. The head is last, so it usually shares a range with the newest chunks.
const (
	chunkKind = 'c'
	// fileKind holds the files before the last one.
	fileKind = 'f'
	headKind = 'h'
)

type record interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT(data []byte) error
}

func makeKey(keyspaceID uint32, kind byte, index uint64) []byte {
	return binary.BigEndian.AppendUint64(append(keys.AppendPrefix(nil, keyspaceID), kind), index)
}

// encodeValue returns a tuple of one field.
func encodeValue(value record) []byte {
	field, _ := value.MarshalVT() // The log's records always encode, and are never empty.
	return keys.AppendField(make([]byte, 0, len(field)+binary.MaxVarintLen32), field)
}

func decodeValue(key, tuple []byte, value record) error {
	fields, err := keys.SplitTuple(nil, tuple)
	if err == nil {
		err = value.UnmarshalVT(keys.GetField(fields, 0))
	}
	if err != nil {
		return fmt.Errorf("decode the binlog's key=%x: %w", key, err)
	}
	return nil
}

// storedLog reads the log of one keyspace, up to a head that it has read.
type storedLog struct {
	kv       *kvclient.Client
	settings *pb.BinlogSettings
	head     *pb.BinlogHead
}

// readValue reads the current value of a key.
func (log *storedLog) readValue(ctx context.Context, kind byte, index uint64, value record) (isFound bool, _ error) {
	timestamp, err := log.kv.GetTimestamp(ctx)
	if err != nil {
		return false, err
	}
	pairs, err := log.kv.Get(ctx, timestamp, [][]byte{makeKey(log.settings.KeyspaceId, kind, index)})
	if pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_KEYSPACE_DROPPED {
		return false, ErrDisabled
	}
	if err != nil || len(pairs) == 0 {
		return false, err
	}
	return true, decodeValue(pairs[0].Key, pairs[0].Value, value)
}

func (log *storedLog) refreshHead(ctx context.Context) error {
	head := new(pb.BinlogHead)
	isFound, err := log.readValue(ctx, headKind, 0, head)
	switch {
	case err != nil:
		return err
	case !isFound || head.ResolvedTimestamp < log.head.GetResolvedTimestamp():
		return makeGapError("the end of the log has been lost")
	}
	log.head = head
	return nil
}

func (log *storedLog) getStart() Position {
	first := log.head.FirstFile
	return Position{NextNumber: first.FirstTransactionNumber, FileIndex: first.FileIndex, Offset: fileHeaderBytes}
}

func (log *storedLog) getEnd() Position {
	return Position{NextNumber: log.head.NextTransactionNumber, FileIndex: log.head.LastFile.FileIndex, Offset: log.head.LastFile.SizeBytes}
}

// listFinishedFiles returns the first rowLimit files before the last one. 0 = all.
func (log *storedLog) listFinishedFiles(ctx context.Context, rowLimit int) (files []*pb.BinlogFile, _ error) {
	timestamp, err := log.kv.GetTimestamp(ctx)
	if err != nil {
		return nil, err
	}
	if rowLimit == 0 {
		rowLimit = math.MaxInt32
	}
	makeFileKey := func(file *pb.BinlogFile) []byte {
		return makeKey(log.settings.KeyspaceId, fileKind, uint64(file.FileIndex))
	}
	span := &pb.Span{StartKey: makeFileKey(log.head.FirstFile), EndKey: makeFileKey(log.head.LastFile)}
	for !span.IsEmpty() && len(files) < rowLimit {
		var pairs []*pb.KeyValue
		if pairs, span, err = log.kv.ScanPage(ctx, &pb.ScanRequest{Timestamp: timestamp, Span: span, RowLimit: uint32(rowLimit - len(files))}); err != nil {
			return nil, err
		}
		for _, pair := range pairs {
			file := new(pb.BinlogFile)
			if err := decodeValue(pair.Key, pair.Value, file); err != nil {
				return nil, err
			}
			files = append(files, file)
		}
	}
	return files, nil
}

// readChunk requires an index below that of the head's next chunk.
func (log *storedLog) readChunk(ctx context.Context, chunkIndex uint64) (*pb.BinlogChunk, error) {
	chunk := new(pb.BinlogChunk)
	isFound, err := log.readValue(ctx, chunkKind, chunkIndex, chunk)
	if err == nil && !isFound {
		err = fmt.Errorf("%w: the retention has ended for chunk_index=%d", ErrPurged, chunkIndex)
	}
	return chunk, err
}

// findLastChunk returns the last chunk for which isAtOrBefore holds, or nil. It must hold for a prefix of the log.
func (log *storedLog) findLastChunk(ctx context.Context, isAtOrBefore func(*pb.BinlogChunk) bool) (found *pb.BinlogChunk, foundIndex uint64, _ error) {
	// Most positions are near the end, so the search first steps back from there.
	low, high := log.head.FirstFile.FirstChunkIndex, log.head.NextChunkIndex
	for stepLength := uint64(1); low < high; stepLength *= 4 {
		index := low + (high-low)/2
		if found == nil && stepLength < (high-low)/2 {
			index = high - stepLength
		}
		chunk, err := log.readChunk(ctx, index)
		if err != nil {
			return nil, 0, err
		}
		if isAtOrBefore(chunk) {
			found, foundIndex, low = chunk, index, index+1
		} else {
			high = index
		}
	}
	return found, foundIndex, nil
}

// chunkPosition is a position with the chunk that holds the byte after it, or will hold it.
type chunkPosition struct {
	Position
	chunkIndex uint64
}

// locateNumber returns the start of a transaction, which may be the next one to be written.
func (log *storedLog) locateNumber(ctx context.Context, number uint64) (chunkPosition, error) {
	switch start, end := log.getStart(), log.getEnd(); {
	case number < start.NextNumber:
		return chunkPosition{}, fmt.Errorf("%w: transaction_number=%d (expected >= %d)", ErrPurged, number, start.NextNumber)
	case number > end.NextNumber:
		return chunkPosition{}, fmt.Errorf("%w: transaction_number=%d (expected <= %d)", ErrInvalidPosition, number, end.NextNumber)
	case number == end.NextNumber:
		return chunkPosition{end, log.head.NextChunkIndex}, nil
	}
	chunk, chunkIndex, err := log.findLastChunk(ctx, func(chunk *pb.BinlogChunk) bool { return chunk.FirstTransactionNumber <= number })
	if err != nil {
		return chunkPosition{}, err
	}
	if chunk == nil || number-chunk.FirstTransactionNumber >= uint64(len(chunk.OffsetDeltas)) {
		return chunkPosition{}, makeGapError(fmt.Sprintf("no chunk starts transaction_number=%d", number))
	}
	offset := chunk.FileOffset
	for _, delta := range chunk.OffsetDeltas[:number-chunk.FirstTransactionNumber+1] {
		offset += uint64(delta)
	}
	return chunkPosition{Position{NextNumber: number, FileIndex: chunk.FileIndex, Offset: offset}, chunkIndex}, nil
}

// locateTimestamp returns the start of the first transaction above timestamp, which is resolved.
func (log *storedLog) locateTimestamp(ctx context.Context, timestamp uint64) (Position, error) {
	if startTimestamp := log.head.FirstFile.StartTimestamp; timestamp < startTimestamp {
		return Position{}, fmt.Errorf("%w: the snapshot has timestamp=%d (expected >= %d)", ErrPurged, timestamp, startTimestamp)
	}
	if timestamp >= log.head.LastTimestamp {
		return log.getEnd(), nil
	}
	chunk, _, err := log.findLastChunk(ctx, func(chunk *pb.BinlogChunk) bool { return chunk.PreviousTimestamp <= timestamp })
	if err != nil {
		return Position{}, err
	}
	number, current := chunk.GetFirstTransactionNumber(), chunk.GetPreviousTimestamp()
	for _, delta := range chunk.GetTimestampDeltas() {
		if current += delta; current <= timestamp {
			number++
		}
	}
	located, err := log.locateNumber(ctx, number)
	return located.Position, err
}

// locateOffset returns the start of the last transaction at or before an offset, or else that of the file.
func (log *storedLog) locateOffset(ctx context.Context, fileIndex uint32, offset uint64) (chunkPosition, error) {
	start, end := log.getStart(), log.getEnd()
	switch {
	case fileIndex < start.FileIndex:
		return chunkPosition{}, fmt.Errorf("%w: file_index=%d (expected >= %d)", ErrPurged, fileIndex, start.FileIndex)
	case fileIndex > end.FileIndex || fileIndex == end.FileIndex && offset > end.Offset:
		return chunkPosition{}, fmt.Errorf("%w: file_index=%d, offset=%d (expected at most file_index=%d, offset=%d)", ErrInvalidPosition, fileIndex, offset, end.FileIndex, end.Offset)
	case fileIndex == end.FileIndex && offset == end.Offset:
		return chunkPosition{end, log.head.NextChunkIndex}, nil
	}
	chunk, _, err := log.findLastChunk(ctx, func(chunk *pb.BinlogChunk) bool {
		return chunk.FileIndex < fileIndex || chunk.FileIndex == fileIndex && chunk.FileOffset <= offset
	})
	if err != nil {
		return chunkPosition{}, err
	}
	nextNumber, current := chunk.GetFirstTransactionNumber(), chunk.GetFileOffset()
	for _, delta := range chunk.GetOffsetDeltas() {
		if current += uint64(delta); current <= offset {
			nextNumber++
		}
	}
	return log.locateNumber(ctx, nextNumber-1)
}
