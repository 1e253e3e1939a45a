package binlog

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

const (
	// chunkBytes is the size of a full chunk before its compression.
	chunkBytes = 256 << 10
	// maxPendingChunkCount chunks are written in one transaction, which bounds a writer's memory.
	maxPendingChunkCount = 32
	// A file ends with the transaction that takes it past maxFileBytes, or at an age that follows from the retention.
	// The age counts from the previous file's last transaction, so two files can end within minFileAge.
	maxFileBytes           = 1 << 30
	minFileAge, maxFileAge = 2 * fileIndexPeriod, time.Hour
	filesPerRetention      = 4
	// fileIndexPeriod is the time for which a later log skips one file index.
	fileIndexPeriod = time.Second
	// maxDeletedChunkCount bounds one call of PurgeFiles.
	maxDeletedChunkCount = 2048
)

// ErrFenced means that another writer has written the log since this one has read its head.
var ErrFenced = errors.New("another writer has taken over the binlog")

var getCompressor = sync.OnceValue(func() *zstd.Encoder {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(chunkBytes)) // It fails only for an invalid option.
	return encoder
})

// WaitForUnusedFileIndex precedes the choice of a later log's start timestamp. Without it, that log could start in the file in which
// the previous one has ended, and accept the positions of that one's readers.
func WaitForUnusedFileIndex(ctx context.Context, kv *kvclient.Client) error {
	timestamp, err := kv.GetTimestamp(ctx)
	for minTimestamp := keys.AddDuration(timestamp, fileIndexPeriod); err == nil && timestamp < minTimestamp; {
		if err = concurrency.Sleep(ctx, kv.GetRuntime(), fileIndexPeriod/10); err == nil {
			timestamp, err = kv.GetTimestamp(ctx)
		}
	}
	return err
}

// CreateLog writes the head of an empty log into the new keyspace of settings. The log will have the schema changes after schemaRevision.
//
// A later log of a cluster starts at a transaction number and a file that no earlier one can have reached, even if that one's head is lost:
// one number for each microsecond since the first was enabled, and one file for each second. Its readers thus learn that they have missed changes.
func CreateLog(ctx context.Context, transactions *txn.Client, settings *pb.BinlogSettings, schemaRevision int64) error {
	file := &pb.BinlogFile{FileIndex: 1, FirstTransactionNumber: 1, SizeBytes: fileHeaderBytes, StartTimestamp: settings.StartTimestamp}
	if settings.OriginTimestamp != settings.StartTimestamp {
		elapsed := keys.GetWallTime(settings.StartTimestamp).Sub(keys.GetWallTime(settings.OriginTimestamp)) + 2*time.Second
		file.FileIndex, file.FirstTransactionNumber = 1+uint32(elapsed/fileIndexPeriod), 1+uint64(elapsed/time.Microsecond)
	}
	transaction, err := transactions.Begin(ctx)
	if err != nil {
		return err
	}
	defer transaction.Rollback()
	if err := transaction.Put(makeKey(settings.KeyspaceId, headKind, 0), encodeValue(&pb.BinlogHead{
		ResolvedTimestamp: settings.StartTimestamp, SchemaRevision: schemaRevision, FirstFile: file, LastFile: file,
		NextTransactionNumber: file.FirstTransactionNumber, LastTimestamp: settings.StartTimestamp,
	})); err != nil {
		return err
	}
	return transaction.Commit(ctx, nil)
}

// Writer appends to a log. Readers see nothing of that before Publish. After any error, the caller discards the writer and opens
// another, which continues from whatever was published. A Writer is not safe for concurrent use.
type Writer struct {
	// storedLog has the published head.
	storedLog
	transactions *txn.Client
	// next includes the unpublished transactions, and the chunks before the open one.
	next *pb.BinlogHead
	// chunk is the open chunk, or nil. events are its bytes, and startOffset is that of its last transaction, or 0.
	chunk       *pb.BinlogChunk
	events      []byte
	startOffset int
	// pendingChunks and pendingFiles are complete, and not yet written.
	pendingChunks []pendingChunk
	pendingFiles  []*pb.BinlogFile
	freeBuffers   [][]byte
	compressions  *concurrency.WaitGroup
}

type pendingChunk struct {
	index  uint64
	chunk  *pb.BinlogChunk
	events []byte
}

// OpenWriter makes all writers that were opened earlier fail. It fails with ErrFenced if one had a higher fencingToken.
func OpenWriter(ctx context.Context, kv *kvclient.Client, transactions *txn.Client, settings *pb.BinlogSettings, fencingToken int64) (*Writer, error) {
	writer := &Writer{storedLog: storedLog{kv: kv, settings: settings}, transactions: transactions, compressions: concurrency.NewWaitGroup(kv.GetRuntime())}
	if err := writer.refreshHead(ctx); err != nil {
		return nil, err
	}
	if writer.head.FencingToken > fencingToken && !faults.IsDisabled(faults.BinlogFence) {
		return nil, fmt.Errorf("%w: fencing_token=%d (expected >= %d)", ErrFenced, fencingToken, writer.head.FencingToken)
	}
	writer.next = writer.head.CloneVT()
	writer.next.FencingToken = fencingToken
	writer.next.WriterSequence++
	return writer, writer.commitHead(ctx, writer.next.CloneVT(), nil)
}

// GetHead returns the published head, which the caller must not modify.
func (writer *Writer) GetHead() *pb.BinlogHead { return writer.head }

// HasUnpublishedTransactions reports whether Publish would add to the log.
func (writer *Writer) HasUnpublishedTransactions() bool {
	return writer.next.NextTransactionNumber > writer.head.NextTransactionNumber
}

// AppendTransaction has writeEvents write the unsealed events of the transaction with the given number. If it writes nothing,
// the number stays free. timestamp is above the published resolved timestamp, and not below that of any earlier call.
func (writer *Writer) AppendTransaction(ctx context.Context, timestamp uint64, writeEvents func(number uint64, output io.Writer) error) error {
	if timestamp < writer.next.LastTimestamp || timestamp <= writer.head.ResolvedTimestamp {
		return fmt.Errorf("append a transaction with timestamp=%d after last_timestamp=%d and resolved_timestamp=%d", timestamp, writer.next.LastTimestamp, writer.head.ResolvedTimestamp)
	}
	if err := writeEvents(writer.next.NextTransactionNumber, &transactionOutput{ctx: ctx, writer: writer, timestamp: timestamp}); err != nil {
		return err
	}
	if writer.next.LastFile.SizeBytes >= maxFileBytes {
		writer.finishFile()
	}
	return nil
}

// AppendGap uses a transaction number for changes that the log omits. Every reader that reaches it fails with reason.
func (writer *Writer) AppendGap(timestamp uint64, reason string) {
	writer.finishChunk()
	writer.startTransaction(timestamp)
	writer.chunk.GapReason = reason
	writer.finishFile()
}

// transactionOutput starts its transaction at the first write.
type transactionOutput struct {
	ctx       context.Context //nolint:containedctx // That of AppendTransaction.
	writer    *Writer
	timestamp uint64
	isStarted bool
}

func (output *transactionOutput) Write(data []byte) (int, error) {
	writer := output.writer
	for unwritten := data; len(unwritten) > 0; {
		if writer.openChunk(); !output.isStarted {
			writer.startTransaction(output.timestamp)
			output.isStarted = true
		}
		length := min(len(unwritten), chunkBytes-len(writer.events))
		writer.events, unwritten = append(writer.events, unwritten[:length]...), unwritten[length:]
		if writer.next.LastFile.SizeBytes += uint64(length); len(writer.events) < chunkBytes {
			continue
		}
		if writer.finishChunk(); len(writer.pendingChunks) >= maxPendingChunkCount {
			// The head stays the same, so these chunks are not yet part of the log.
			if err := writer.commitHead(output.ctx, writer.head, nil); err != nil {
				return 0, err
			}
		}
	}
	return len(data), nil
}

func (writer *Writer) openChunk() {
	if writer.chunk != nil {
		return
	}
	next := writer.next
	writer.chunk = &pb.BinlogChunk{
		FileIndex: next.LastFile.FileIndex, FileOffset: next.LastFile.SizeBytes, FirstTransactionNumber: next.NextTransactionNumber, PreviousTimestamp: next.LastTimestamp,
	}
	if count := len(writer.freeBuffers); count > 0 {
		writer.events, writer.freeBuffers = writer.freeBuffers[count-1], writer.freeBuffers[:count-1]
	}
}

func (writer *Writer) startTransaction(timestamp uint64) {
	writer.openChunk()
	chunk, next := writer.chunk, writer.next
	chunk.OffsetDeltas = append(chunk.OffsetDeltas, uint32(len(writer.events)-writer.startOffset))
	chunk.TimestampDeltas = append(chunk.TimestampDeltas, timestamp-next.LastTimestamp)
	writer.startOffset, next.LastTimestamp = len(writer.events), timestamp
	next.NextTransactionNumber++
}

// finishChunk starts the compression of the open chunk, if there is one.
func (writer *Writer) finishChunk() {
	if writer.chunk == nil {
		return
	}
	finished := pendingChunk{index: writer.next.NextChunkIndex, chunk: writer.chunk, events: writer.events}
	writer.compressions.Go(func() { finished.chunk.CompressedEvents = getCompressor().EncodeAll(finished.events, nil) })
	writer.pendingChunks, writer.chunk, writer.events, writer.startOffset = append(writer.pendingChunks, finished), nil, nil, 0
	writer.next.NextChunkIndex++
}

func (writer *Writer) finishFile() {
	writer.finishChunk()
	next, finished := writer.next, writer.next.LastFile
	writer.pendingFiles = append(writer.pendingFiles, finished)
	next.LastFile = &pb.BinlogFile{
		FileIndex: finished.FileIndex + 1, FirstChunkIndex: next.NextChunkIndex, FirstTransactionNumber: next.NextTransactionNumber,
		SizeBytes: fileHeaderBytes, StartTimestamp: next.LastTimestamp,
	}
}

// Publish adds the appended transactions to the log. They are all those up to resolvedTimestamp, and all schema changes up to schemaRevision.
func (writer *Writer) Publish(ctx context.Context, resolvedTimestamp uint64, schemaRevision int64, retention time.Duration) error {
	next := writer.next
	if resolvedTimestamp < max(next.LastTimestamp, next.ResolvedTimestamp) {
		return fmt.Errorf("publish resolved_timestamp=%d after last_timestamp=%d and resolved_timestamp=%d", resolvedTimestamp, next.LastTimestamp, next.ResolvedTimestamp)
	}
	fileAge := min(max(retention/filesPerRetention, minFileAge), maxFileAge)
	if writer.finishChunk(); next.LastFile.SizeBytes > fileHeaderBytes && resolvedTimestamp >= keys.AddDuration(next.LastFile.StartTimestamp, fileAge) {
		writer.finishFile()
	}
	next.ResolvedTimestamp, next.SchemaRevision = resolvedTimestamp, schemaRevision
	return writer.commitHead(ctx, next.CloneVT(), nil)
}

// PurgeFiles removes the first file from the log if it has no transaction from minTimestamp on, and deletes some chunks of removed files.
// It reports whether more may be left to do. Everything that was appended must have been published.
func (writer *Writer) PurgeFiles(ctx context.Context, minTimestamp uint64) (hasMore bool, _ error) {
	next, keyspaceID := writer.next, writer.settings.KeyspaceId
	files, err := writer.listFinishedFiles(ctx, 2)
	if err != nil {
		return false, err
	}
	var deletedKeys [][]byte
	if files = append(files, next.LastFile); len(files) > 1 && files[1].StartTimestamp < minTimestamp {
		next.FirstFile, deletedKeys = files[1].CloneVT(), append(deletedKeys, makeKey(keyspaceID, fileKind, uint64(files[0].FileIndex)))
	}
	for ; next.UndeletedChunkIndex < next.FirstFile.FirstChunkIndex && len(deletedKeys) < maxDeletedChunkCount; next.UndeletedChunkIndex++ {
		deletedKeys = append(deletedKeys, makeKey(keyspaceID, chunkKind, next.UndeletedChunkIndex))
	}
	if len(deletedKeys) == 0 {
		return false, nil
	}
	return true, writer.commitHead(ctx, next.CloneVT(), deletedKeys)
}

// commitHead writes head, the pending chunks and the pending files in one transaction, if the stored head is still the writer's.
func (writer *Writer) commitHead(ctx context.Context, head *pb.BinlogHead, deletedKeys [][]byte) error {
	transaction, err := writer.transactions.Begin(ctx)
	if err != nil {
		return err
	}
	defer transaction.Rollback()
	keyspaceID := writer.settings.KeyspaceId
	headKey, stored := makeKey(keyspaceID, headKind, 0), new(pb.BinlogHead)
	value, _, err := transaction.Get(ctx, headKey)
	if err == nil {
		err = decodeValue(headKey, value, stored)
	}
	if err != nil {
		return err
	}
	if !stored.EqualVT(writer.head) && !faults.IsDisabled(faults.BinlogFence) {
		return fmt.Errorf("%w: its head has fencing_token=%d, writer_sequence=%d (expected %d, %d)",
			ErrFenced, stored.FencingToken, stored.WriterSequence, writer.head.FencingToken, writer.head.WriterSequence)
	}
	writer.compressions.Wait()
	err = transaction.Put(headKey, encodeValue(head))
	for _, pending := range writer.pendingChunks {
		err = errors.Join(err, transaction.PutNewRow(makeKey(keyspaceID, chunkKind, pending.index), encodeValue(pending.chunk)))
		writer.freeBuffers = append(writer.freeBuffers, pending.events[:0])
	}
	for _, file := range writer.pendingFiles {
		err = errors.Join(err, transaction.PutNewRow(makeKey(keyspaceID, fileKind, uint64(file.FileIndex)), encodeValue(file)))
	}
	for _, key := range deletedKeys {
		err = errors.Join(err, transaction.Delete(key))
	}
	if err == nil {
		err = faults.Reach(ctx, "binlog.before_commit")
	}
	if err == nil {
		err = transaction.Commit(ctx, nil)
	}
	if err == nil {
		writer.head, writer.pendingChunks, writer.pendingFiles = head, nil, nil
	}
	return err
}
