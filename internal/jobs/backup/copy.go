package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/jobs/backupformat"
	"rangefill/internal/jobs/entries"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/worker"
	"rangefill/internal/rpc/pb"
)

const (
	// The limits on the canonical bytes of an extent. The lower one keeps the manifest small.
	minExtentBytes, maxExtentBytes = 32 << 10, 32 << 20
	// To save memory, an extent also ends at preferredExtentBytes, unless it then has less than 1/maxExtentDivisor of its rows.
	preferredExtentBytes, maxExtentDivisor = 4 << 20, 512
)

// slotBuffers is the memory of one slot.
type slotBuffers struct {
	merger entries.ChunkMerger
	writer backupformat.ExtentWriter
	// file holds the new extents since the last checkpoint.
	file []byte
}

// spanCopy is one attempt at a scan subtask. A checkpoint ends between extents, so the unfinished one stays in memory.
type spanCopy struct {
	*slotBuffers
	task  *worker.Execution
	table *pb.BackupTable
	// previous holds the extents of the previous backup that end after checkpoint.EndKey.
	previous []*pb.BackupExtent
	// checkpoint holds the finished extents that are not yet committed. The unfinished one starts at its EndKey.
	checkpoint *pb.BackupCheckpoint
	// boundary is the end of previous[0], or else of the keyspace.
	boundary []byte
	// scannedKey is the first key that has not been read.
	scannedKey []byte
}

func copySpan(ctx context.Context, task *worker.Execution, plan *pb.BackupManifest) error {
	startKey := task.Subtask.NextKey
	tableIndex, isFound := slices.BinarySearchFunc(plan.Tables, keys.GetKeyspaceID(startKey), func(table *pb.BackupTable, keyspaceID uint32) int {
		return cmp.Compare(table.Definition.KeyspaceId, keyspaceID)
	})
	if !isFound {
		return task.RejectSubtask()
	}
	copied := &spanCopy{slotBuffers: worker.GetSlotBuffers[slotBuffers](task), task: task, table: plan.Tables[tableIndex], scannedKey: startKey}
	copied.startExtent(startKey)
	for copied.writer.Reset(); bytes.Compare(copied.scannedKey, task.Subtask.Span.EndKey) < 0; {
		copied.checkpoint, copied.file = &pb.BackupCheckpoint{StartKey: task.Subtask.NextKey, EndKey: task.Subtask.NextKey}, copied.file[:0]
		if err := copied.scanUntilCheckpoint(ctx); err != nil {
			return err
		}
		task.FinishStage("read")
		if err := copied.commitCheckpoint(ctx); err != nil {
			return err
		}
	}
	// The owner has split the subtask within the unfinished extent.
	return worker.ErrInputChanged
}

func (copied *spanCopy) startExtent(startKey []byte) {
	copied.previous = backupformat.SkipExtents(copied.table.Extents, startKey)
	copied.boundary = backupformat.MakeEndKey(copied.table.Definition.KeyspaceId, copied.getPreviousExtent())
}

// getPreviousExtent returns the extent with which the unfinished one is compared, or nil.
func (copied *spanCopy) getPreviousExtent() *pb.BackupExtent {
	if len(copied.previous) == 0 {
		return nil
	}
	return copied.previous[0]
}

func (copied *spanCopy) scanUntilCheckpoint(ctx context.Context) error {
	task, fullFileBytes := copied.task, backupformat.GetFileBytes(copied.task.SlotBytes)
	// The rows of a forced commit are consistent by themselves, and a backup reads no index.
	options := kvclient.ScanOptions{Timestamp: task.Job.GetBackup().Timestamp, ForcedListTimestamp: math.MaxUint64, JobID: task.Job.Id}
	for fieldIndex := range copied.table.Definition.CountFields() {
		options.FieldIndexes = append(options.FieldIndexes, uint32(fieldIndex))
	}
	addRows := func(rows *block.Rows, firstRow, endRow int) error {
		copied.addRows(ctx, rows, firstRow, endRow)
		return nil
	}
	for remainingRowCount := task.Job.Plan.CheckpointRowLimit - copied.writer.GetRowCount(); remainingRowCount > 0 && len(copied.file) < fullFileBytes; {
		grant, err := task.AcquireRows(ctx, remainingRowCount)
		if grant == 0 || err != nil {
			return err
		}
		options.Span, options.RowLimit, options.Duration = &pb.Span{StartKey: copied.scannedKey, EndKey: task.Subtask.Span.EndKey}, grant, task.GetTimeUntilCheckpoint()
		copied.scannedKey, err = task.KV.ScanBlocks(ctx, options, func(chunk *pb.ScanChunk) error {
			grant, remainingRowCount = grant-chunk.RowCount, remainingRowCount-chunk.RowCount
			if err := copied.merger.VisitRows(chunk, addRows); errors.Is(err, entries.ErrChunkRowCount) {
				return fmt.Errorf("%w: %w", worker.ErrDefect, err)
			} else if err != nil || len(copied.file) < fullFileBytes {
				return err
			}
			return kvclient.ErrStopScan
		})
		task.ReturnRows(grant)
		if code := pb.GetErrorCode(err); code == pb.ErrorCode_ERROR_CODE_BELOW_SAFE_POINT || code == pb.ErrorCode_ERROR_CODE_KEYSPACE_DROPPED {
			return backupformat.NewFailure("the snapshot of table %s is no longer readable; start the backup again (%v)", copied.table.Definition.Name, err)
		} else if err != nil {
			return err
		}
		if bytes.Equal(copied.scannedKey, options.Span.EndKey) || copied.writer.GetRowCount() == task.Job.Plan.CheckpointRowLimit {
			copied.finishExtent(ctx, copied.scannedKey)
			return nil
		}
	}
	return nil
}

func (copied *spanCopy) addRows(ctx context.Context, rows *block.Rows, firstRow, endRow int) {
	for firstRow < endRow {
		boundaryRow := endRow
		if bytes.Compare(rows.Keys.At(endRow-1), copied.boundary) >= 0 {
			boundaryRow, _ = rows.Keys.Search(copied.boundary)
		}
		if firstRow = copied.writer.AddRows(rows, firstRow, boundaryRow, copied.isExtentFull); firstRow < boundaryRow {
			copied.finishExtent(ctx, bytes.Clone(rows.Keys.At(firstRow)))
		} else if firstRow < endRow {
			copied.finishExtent(ctx, copied.boundary)
		}
	}
}

// isExtentFull lets an extent of the previous backup double, so that a few inserted rows do not split off a tiny one.
func (copied *spanCopy) isExtentFull(extent *pb.BackupExtent) bool {
	rowCount, sizeBytes, rowLimit := extent.RowCount, extent.CanonicalBytes, copied.table.ExtentRowLimit
	if sizeBytes >= maxExtentBytes {
		return true
	}
	if len(copied.previous) > 0 {
		if rowCount < copied.previous[0].RowCount {
			return false
		}
		rowCount, sizeBytes = rowCount/2, sizeBytes/2
	}
	return sizeBytes >= minExtentBytes && rowCount >= rowLimit || sizeBytes >= preferredExtentBytes && rowCount >= rowLimit/maxExtentDivisor
}

// finishExtent refers to the previous backup's bytes if they hold the same rows and are intact. It omits an extent without rows.
func (copied *spanCopy) finishExtent(ctx context.Context, endKey []byte) {
	defer copied.startExtent(endKey)
	if copied.checkpoint.EndKey = endKey; copied.writer.GetRowCount() == 0 {
		return
	}
	file, extent := copied.writer.FinishExtent(copied.file)
	if previous := copied.getPreviousExtent(); bytes.Equal(previous.GetDigest(), extent.Digest) && copied.isExtentIntact(ctx, previous) {
		file, extent = file[:extent.Offset], previous.CloneVT()
	}
	extent.EndSuffix = endKey[keys.PrefixLength:]
	copied.file, copied.checkpoint.Extents = file, append(copied.checkpoint.Extents, extent)
}

// isExtentIntact reads the stored bytes. Any failure costs only a new copy of them.
func (copied *spanCopy) isExtentIntact(ctx context.Context, extent *pb.BackupExtent) bool {
	_, err := getCollection(copied.task.Job).OpenExtent(ctx, extent)
	kvclient.CountTransfer(ctx)
	return err == nil
}

func (copied *spanCopy) commitCheckpoint(ctx context.Context) error {
	task := copied.task
	// A copy of the cluster repeats its ids and fencing tokens.
	filePath := path.Join(task.Job.GetBackup().Name, fmt.Sprintf("%d-%016x%s", task.Subtask.Id, task.Runtime.Uint64(), dataSuffix))
	if len(copied.file) > 0 {
		if err := task.Limits.Write.RunTransfer(ctx, task.Runtime, func() error { return getCollection(task.Job).WriteFile(ctx, filePath, copied.file) }); err != nil {
			return err
		}
		task.FinishStage("write")
	}
	work := worker.Checkpoint{NextKey: copied.checkpoint.EndKey}
	for _, extent := range copied.checkpoint.Extents {
		extent.FilePath, work.RowCount = cmp.Or(extent.FilePath, filePath), work.RowCount+extent.RowCount
	}
	work.Update = func(subtask *pb.Subtask) { subtask.Counters.ScannedRowCount += work.RowCount }
	if !bytes.Equal(copied.checkpoint.StartKey, work.NextKey) {
		key := fmt.Sprint(queue.MakePartsPrefix(task.Job.Id, task.Subtask.Id), task.Subtask.Counters.CheckpointCount)
		work.Operations = []metakv.Operation{metakv.Put(key, queue.Encode(copied.checkpoint))}
	}
	return task.CommitCheckpoint(ctx, work)
}
