package worker

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/sortrun"
	"rangefill/internal/rpc/pb"
)

const (
	// A partition is split if it has at least minSplitFactor times the planned size.
	minSplitFactor = 3
	maxSplitFactor = 64
	// A piece has at least minPieceBytes, so that it outweighs its round trips.
	minPieceBytes           = 128 << 10
	splitCandidatesPerPiece = 64
)

// splitLargePartition hands all but the first piece of a partition that the plan has underestimated
// to new subtasks. It fails with errInputChanged if the job changes meanwhile.
func (merge *merge) splitLargePartition(ctx context.Context) error {
	var entryCount, sizeBytes uint64
	for _, reader := range merge.window.readers {
		entryCount, sizeBytes = entryCount+reader.slice.RowCount, sizeBytes+reader.slice.Length
	}
	plannedCount := merge.job.Plan.EstimatedRowCount*merge.entriesPerRow/uint64(len(merge.plan.PartitionKeys)) + 1
	pieceCount := min(max(entryCount/plannedCount, sizeBytes/merge.getMemoryLimit()), sizeBytes/minPieceBytes, maxSplitFactor)
	if pieceCount < minSplitFactor {
		return nil
	}
	// Each candidate stands for stepBytes of the partition.
	var candidates [][]byte
	stepBytes, passedBytes := sizeBytes/(pieceCount*splitCandidatesPerPiece), uint64(0)
	// Every piece also reads the slices without a seek index, and about one more section of the others.
	overlapBytes := sizeBytes
	err := merge.visitSeekIndexes(ctx, func(_ *sliceReader, index *sortrun.SeekIndex) {
		for key, section := range index.ListSections {
			overlapBytes -= section.Length
			for passedBytes += section.Length; passedBytes >= stepBytes; passedBytes -= stepBytes {
				candidates = append(candidates, bytes.Clone(key))
			}
		}
	})
	candidates = slices.DeleteFunc(candidates, func(key []byte) bool { return !merge.window.span.ContainsKey(key) })
	if pieceCount = min(pieceCount, sizeBytes/overlapBytes); err != nil || len(candidates) == 0 || pieceCount < 2 {
		return err
	}
	slices.SortFunc(candidates, bytes.Compare)
	var cutKeys [][]byte
	for piece := 1; piece < int(pieceCount); piece++ {
		cutKeys = append(cutKeys, candidates[piece*len(candidates)/int(pieceCount)])
	}
	return merge.splitSubtask(ctx, slices.CompactFunc(cutKeys, bytes.Equal))
}

// splitSubtask ends the subtask at the first of the ascending cutKeys, and adds one from each of them.
func (task *execution) splitSubtask(ctx context.Context, cutKeys [][]byte) error {
	jobKey := queue.MakeJobKey(task.id.jobID)
	entry, err := task.worker.Metadata.Get(ctx, jobKey)
	job := &pb.Job{}
	if err = cmp.Or(err, job.UnmarshalVT(entry.Value)); err != nil {
		return err
	}
	// The second condition keeps a write that is repeated after a split by the owner from using the old end.
	work := checkpoint{conditions: []metakv.Condition{
		metakv.RequireModifiedAt(jobKey, entry.ModRevision), metakv.RequireModifiedAt(queue.MakeSubtaskKey(task.id.jobID, task.id.subtaskID), task.modRevision),
	}}
	bounds := append(slices.Clone(cutKeys), task.subtask.Span.EndKey)
	for position, startKey := range cutKeys {
		job.SubtaskCount++
		work.operations = append(work.operations, queue.PutNewSubtask(task.id.jobID, job.SubtaskCount,
			&pb.Subtask{Kind: task.kind, Span: &pb.Span{StartKey: startKey, EndKey: bounds[position+1]}}))
	}
	queue.AddJobEvent(job, task.worker.Runtime.Now(), "split", "split a large partition of subtask %d into %d pieces", task.id.subtaskID, len(bounds))
	work.operations = append(work.operations, queue.MakeJobOperations(job)...)
	_, err = task.commitSubtask(ctx, false, work, func(subtask *pb.Subtask) { subtask.Span.EndKey = cutKeys[0] })
	return err
}
