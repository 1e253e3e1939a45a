package restore

import (
	"bytes"
	"context"
	"io"
	"slices"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/segment"
	"rangefill/internal/jobs/backupformat"
	"rangefill/internal/jobs/pipeline"
	"rangefill/internal/jobs/worker"
	"rangefill/internal/rpc/pb"
)

// rowCursor reads the rows of a backup's table as those of a new keyspace.
type rowCursor struct {
	collection backupformat.Collection
	keyspaceID uint32
	// extents have not been opened. They have no row below unopenedKey.
	extents     []*pb.BackupExtent
	unopenedKey []byte
	reader      *backupformat.ExtentReader
	rows        block.Rows
}

// findRows makes rows the first block with a row of span, and returns the positions of those rows. They are equal if span has none.
// The start of span never decreases between calls.
func (cursor *rowCursor) findRows(ctx context.Context, span *pb.Span) (firstRow, endRow int, err error) {
	for err == nil {
		if firstRow, endRow = segment.FindRows(&cursor.rows.Keys, span); firstRow < cursor.rows.Len() {
			return firstRow, endRow, nil
		}
		if err = cursor.reader.ReadBlock(&cursor.rows); err == nil {
			for row := range cursor.rows.Len() {
				keys.AppendPrefix(cursor.rows.Keys.At(row)[:0], cursor.keyspaceID)
			}
		} else if err == io.EOF {
			if len(cursor.extents) == 0 || bytes.Compare(cursor.unopenedKey, span.EndKey) >= 0 {
				return 0, 0, nil
			}
			cursor.reader, err = cursor.collection.OpenExtent(ctx, cursor.extents[0])
			cursor.unopenedKey, cursor.extents = backupformat.MakeEndKey(cursor.keyspaceID, cursor.extents[0]), cursor.extents[1:]
			kvclient.CountTransfer(ctx)
		}
	}
	return 0, 0, err
}

// loadSpan ingests one segment per checkpoint. None crosses the end of a range, because every range would get the whole file.
func loadSpan(ctx context.Context, task *worker.Execution, selection *pb.BackupManifest) error {
	keyspaceID := keys.GetKeyspaceID(task.Subtask.NextKey)
	tableIndex := slices.Index(task.Job.GetRestore().KeyspaceIds, keyspaceID)
	cursor := &rowCursor{
		collection: getCollection(task.Job), keyspaceID: keyspaceID, reader: new(backupformat.ExtentReader),
		extents: backupformat.SkipExtents(selection.Tables[tableIndex].Extents, task.Subtask.NextKey),
	}
	for writer := worker.GetSlotBuffers[segment.Writer](task); ; {
		pieces, err := task.KV.CutSpan(ctx, task.Subtask.GetRemainingSpan())
		if err != nil {
			return err
		}
		writer.Reset()
		span := pieces[0].Span.CloneVT()
		if span.EndKey, err = fillSegment(ctx, task, cursor, writer, span.CloneVT()); err != nil {
			return err
		}
		task.FinishStage("read")
		rowCount := uint64(writer.GetRowCount())
		if !span.IsEmpty() {
			if err := pipeline.IngestSegment(ctx, task, span, writer); err != nil {
				return err
			}
		}
		err = task.CommitCheckpoint(ctx, worker.Checkpoint{NextKey: span.EndKey, RowCount: rowCount, Update: func(subtask *pb.Subtask) {
			subtask.Counters.IngestedEntryCount += rowCount
		}})
		if err != nil {
			return err
		}
	}
}

// fillSegment adds exactly the rows of remaining that are below reachedKey.
func fillSegment(ctx context.Context, task *worker.Execution, cursor *rowCursor, writer *segment.Writer, remaining *pb.Span) (reachedKey []byte, err error) {
	var fields [][]byte
	for rows, rowLimit := &cursor.rows, task.Job.Plan.CheckpointRowLimit; ; {
		firstRow, endRow, err := cursor.findRows(ctx, remaining)
		if err != nil || firstRow == endRow {
			return remaining.EndKey, err
		}
		if writer.GetSizeBytes() >= backupformat.GetFileBytes(task.SlotBytes) || uint64(writer.GetRowCount()) == rowLimit {
			return remaining.StartKey, nil
		}
		grant, err := task.AcquireRows(ctx, min(uint64(endRow-firstRow), rowLimit-uint64(writer.GetRowCount())))
		if err != nil || grant == 0 {
			return remaining.StartKey, err
		}
		for row := firstRow; row < firstRow+int(grant); row++ {
			fields = fields[:0]
			for index := range rows.Fields {
				fields = append(fields, rows.Fields[index].At(row))
			}
			if err := writer.Add(rows.Keys.At(row), fields); err != nil {
				return nil, pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_INTERNAL, "%v", err)
			}
		}
		remaining.StartKey = keys.MakeSuccessor(rows.Keys.At(firstRow + int(grant) - 1))
	}
}
