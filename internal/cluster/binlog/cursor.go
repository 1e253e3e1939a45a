package binlog

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"rangefill/internal/cluster/mysqlevent"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	// fileHeaderBytes precede the first transaction of each file, and are not stored.
	fileHeaderBytes = uint64(mysqlevent.FileHeaderBytes)
	// eventSizeOffset is that of the length of an event, in its header.
	eventSizeOffset = 9
	// settingsInterval separates the checks that a cursor's log has not ended.
	settingsInterval = 500 * time.Millisecond
)

var getDecompressor = sync.OnceValue(func() *zstd.Decoder {
	decoder, _ := zstd.NewReader(nil) // It fails only for an invalid option.
	return decoder
})

// Batch holds consecutive whole events of one file. A large transaction takes several batches.
type Batch struct {
	FileIndex uint32
	// Offset is that of the first event.
	Offset uint64
	// Events are unsealed. The caller may modify them until its next call of Read.
	Events []byte
}

// Cursor reads the log in order. It holds nothing in the cluster, so it needs no closing, and delays nobody.
// It is not safe for concurrent use, and is unusable after an error other than that of a context.
type Cursor struct {
	reader *Reader
	log    *storedLog
	// settingsUptime is the time of the last check of the settings.
	settingsUptime time.Duration
	nextChunkIndex uint64
	// buffer holds the file's bytes from offset on, after the returnedBytes that the last batch had.
	fileIndex     uint32
	offset        uint64
	buffer        []byte
	returnedBytes int
	// minOffset is that of the first event to return from the first file.
	minOffset uint64
}

// OpenAtNumber returns a cursor at the start of a transaction, which may be the next one to be written.
// It fails with ErrPurged or ErrInvalidPosition.
func (reader *Reader) OpenAtNumber(ctx context.Context, number uint64) (*Cursor, error) {
	return reader.openCursor(ctx, func(log *storedLog) (chunkPosition, error) { return log.locateNumber(ctx, number) })
}

// OpenAtOffset returns a cursor at the start of an event, or at the end of a file. An offset in the file's header means its first transaction.
// The first Read fails with ErrInvalidPosition if offset lies within an event.
func (reader *Reader) OpenAtOffset(ctx context.Context, fileIndex uint32, offset uint64) (*Cursor, error) {
	offset = max(offset, fileHeaderBytes)
	cursor, err := reader.openCursor(ctx, func(log *storedLog) (chunkPosition, error) { return log.locateOffset(ctx, fileIndex, offset) })
	if err == nil {
		cursor.minOffset = offset
	}
	return cursor, err
}

func (reader *Reader) openCursor(ctx context.Context, locate func(*storedLog) (chunkPosition, error)) (*Cursor, error) {
	uptime := reader.kv.GetRuntime().GetUptime()
	log, err := reader.openLog(ctx)
	if err != nil {
		return nil, err
	}
	start, err := locate(log)
	if err != nil {
		return nil, err
	}
	return &Cursor{reader: reader, log: log, settingsUptime: uptime, nextChunkIndex: start.chunkIndex, fileIndex: start.FileIndex, offset: start.Offset}, nil
}

// GetPosition returns the end of the last batch, or the position at which the cursor was opened.
func (cursor *Cursor) GetPosition() (fileIndex uint32, offset uint64) {
	return cursor.fileIndex, max(cursor.offset, cursor.minOffset)
}

// Read returns the next events. At the end of the log it waits up to timeout for more, and then returns a batch without events.
// Such a batch also announces a new file that is still empty.
// It fails with ErrGap, ErrPurged or ErrDisabled if the log cannot continue without omitting a change.
func (cursor *Cursor) Read(ctx context.Context, timeout time.Duration) (Batch, error) {
	runtime := cursor.reader.kv.GetRuntime()
	for endUptime := runtime.GetUptime() + timeout; ; {
		batch, err := cursor.takeEvents()
		if err != nil || len(batch.Events) > 0 {
			return batch, err
		}
		if err := cursor.refreshLog(ctx); err != nil {
			return Batch{}, err
		}
		switch remainingTime := endUptime - runtime.GetUptime(); {
		case cursor.nextChunkIndex < cursor.log.head.NextChunkIndex:
			err = cursor.loadChunk(ctx)
		case cursor.offset < cursor.minOffset:
			err = cursor.makeOffsetError()
		case cursor.log.settings.Failure != "":
			err = makeGapError(cursor.log.settings.Failure)
		case cursor.fileIndex != cursor.log.head.LastFile.FileIndex:
			// A client that knows only the previous file could not resume once that is purged.
			cursor.fileIndex, cursor.offset, cursor.minOffset = cursor.log.head.LastFile.FileIndex, fileHeaderBytes, 0
			return Batch{FileIndex: cursor.fileIndex, Offset: cursor.offset}, nil
		case remainingTime <= 0:
			return batch, nil
		default:
			err = concurrency.Sleep(ctx, runtime, min(remainingTime, pollInterval))
		}
		if err != nil {
			return Batch{}, err
		}
	}
}

// refreshLog reads the settings periodically, and the head if the cursor has reached it.
func (cursor *Cursor) refreshLog(ctx context.Context) error {
	if uptime := cursor.reader.kv.GetRuntime().GetUptime(); uptime-cursor.settingsUptime >= settingsInterval {
		settings, err := cursor.reader.GetSettings(ctx)
		switch {
		case err != nil:
			return err
		case settings.KeyspaceId != cursor.log.settings.KeyspaceId:
			return makeGapError("it was enabled again, which has started a new log")
		case settings.IsUnreliable:
			return makeGapError(settings.Failure)
		}
		cursor.log.settings, cursor.settingsUptime = settings, uptime
	}
	if cursor.nextChunkIndex < cursor.log.head.NextChunkIndex {
		return nil
	}
	return cursor.log.refreshHead(ctx)
}

func (cursor *Cursor) makeOffsetError() error {
	return fmt.Errorf("%w: no event starts at offset=%d of file_index=%d", ErrInvalidPosition, cursor.minOffset, cursor.fileIndex)
}

// takeEvents returns the whole events of the buffer from minOffset on.
func (cursor *Cursor) takeEvents() (Batch, error) {
	unread := cursor.buffer[cursor.returnedBytes:]
	var start, end int
	for len(unread)-end >= eventSizeOffset+4 {
		sizeBytes := int(binary.LittleEndian.Uint32(unread[end+eventSizeOffset:]))
		if sizeBytes <= eventSizeOffset {
			return Batch{}, makeGapError(fmt.Sprintf("the event at offset=%d of file_index=%d has size_bytes=%d", cursor.offset+uint64(end), cursor.fileIndex, sizeBytes))
		}
		if sizeBytes > len(unread)-end {
			break
		}
		isSkipped := cursor.offset+uint64(end) < cursor.minOffset
		if end += sizeBytes; isSkipped {
			if start = end; cursor.offset+uint64(end) > cursor.minOffset {
				return Batch{}, cursor.makeOffsetError()
			}
		}
	}
	batch := Batch{FileIndex: cursor.fileIndex, Offset: cursor.offset + uint64(start), Events: unread[start:end:end]}
	cursor.returnedBytes, cursor.offset = cursor.returnedBytes+end, cursor.offset+uint64(end)
	return batch, nil
}

// loadChunk appends the next chunk to the buffer, which has no whole event.
func (cursor *Cursor) loadChunk(ctx context.Context) error {
	chunk, err := cursor.log.readChunk(ctx, cursor.nextChunkIndex)
	if err != nil {
		return err
	}
	if chunk.GapReason != "" {
		return makeGapError(fmt.Sprintf("transaction_number=%d: %s", chunk.FirstTransactionNumber, chunk.GapReason))
	}
	if err := cursor.enterFile(chunk); err != nil {
		return err
	}
	if cursor.returnedBytes > 0 {
		cursor.buffer = append(cursor.buffer[:0], cursor.buffer[cursor.returnedBytes:]...)
	}
	// Only the first chunk of a cursor starts before its position.
	endOffset := cursor.offset + uint64(len(cursor.buffer))
	if cursor.buffer, err = getDecompressor().DecodeAll(chunk.CompressedEvents, cursor.buffer); err != nil {
		return fmt.Errorf("decompress chunk_index=%d of the binlog: %w", cursor.nextChunkIndex, err)
	}
	if chunk.FileOffset > endOffset || endOffset-chunk.FileOffset > uint64(len(cursor.buffer)) {
		return makeGapError(fmt.Sprintf("chunk_index=%d starts at offset=%d (expected %d)", cursor.nextChunkIndex, chunk.FileOffset, endOffset))
	}
	cursor.returnedBytes = int(endOffset - chunk.FileOffset)
	cursor.nextChunkIndex++
	return nil
}

// enterFile moves the cursor to the file of chunk.
func (cursor *Cursor) enterFile(chunk *pb.BinlogChunk) error {
	switch {
	case chunk.FileIndex == cursor.fileIndex:
	case cursor.offset < cursor.minOffset:
		return cursor.makeOffsetError()
	default:
		cursor.fileIndex, cursor.offset, cursor.minOffset = chunk.FileIndex, fileHeaderBytes, 0
	}
	return nil
}
