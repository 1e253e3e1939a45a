package pipeline

import (
	"bytes"
	"context"
	"slices"

	"rangefill/internal/jobs/sortrun"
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
// to new subtasks. It fails with worker.ErrInputChanged if the job changes meanwhile.
func (merge *merge) splitLargePartition(ctx context.Context) error {
	var entryCount, sizeBytes uint64
	for _, reader := range merge.window.readers {
		entryCount, sizeBytes = entryCount+reader.slice.RowCount, sizeBytes+reader.slice.Length
	}
	plannedCount := merge.Job.Plan.EstimatedRowCount*merge.entriesPerRow/uint64(len(merge.Plan.PartitionKeys)) + 1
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
				candidates = append(candidates, bytes.Clone(merge.target.GetKey(key)))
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
	return merge.SplitSubtask(ctx, slices.CompactFunc(cutKeys, bytes.Equal))
}
