// Package pipeline fills new keyspaces in bulk. Workers scan a Source into sorted runs, combine runs if there are
// too many, and merge them into the segment files of a Target, which the owner then seals.
//
// A record is a key of a target keyspace, followed by an optional payload such as a row's fields. Records are sorted as
// byte strings, so no key with a payload may be a prefix of another. An index entry is a record without a payload.
//
// Invariants:
//   - A partition is merged only from runs that cover every position of the source exactly once.
//   - Before each checkpoint, the merged records match the digests of the runs.
//   - An ingest replaces its whole span, so a successor erases what a predecessor left uncommitted.
//   - Unless the source is empty, the keyspaces are sealed only after the ingest checkpoints cover every key exactly once.
package pipeline

import (
	"context"
	"sync"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/segment"
	"rangefill/internal/jobs/sortrun"
	"rangefill/internal/jobs/worker"
	"rangefill/internal/rpc/pb"
)

// Source reads the input of a job. A position is a byte string that orders the input, such as a row key, or a file
// index and an offset in big-endian order. Subtasks, checkpoints and runs are spans of positions.
type Source interface {
	// ReadRows adds to run the records of exactly the rows whose positions are at least span.StartKey and below
	// reachedKey, which is at most span.EndKey. It stops after rowLimit rows, and soon after run.IsFull.
	// A span need not start at a row, and is read again if its run is lost.
	ReadRows(ctx context.Context, span *pb.Span, rowLimit uint64, run *Run) (reachedKey []byte, err error)
}

// Target interprets the records of a job.
type Target interface {
	// GetKey returns record without its payload.
	GetKey(record []byte) []byte
	// WriteRecords adds sorted records of one keyspace to a segment file.
	WriteRecords(writer *segment.Writer, sorted *block.Vector) error
	// NewChecker is called once per run that a scan writes, and once per merge.
	NewChecker() Checker
}

// Checker finds violations, such as duplicates, among adjacent records. Two records with one key always reach
// the same Checker. Other neighbors do not if a checkpoint or a partition ends between them.
type Checker interface {
	// AddRecords inspects the next records in ascending order.
	AddRecords(sorted *block.Vector)
	// CheckRecords precedes each write of the records. It returns a *pb.JobFailure for a violation.
	CheckRecords(ctx context.Context) error
}

// slotBuffers is the memory of one slot, reused from one subtask to the next.
type slotBuffers struct {
	// file holds an encoded run, or the slices that a merge reads.
	file    []byte
	rows    block.Rows
	keys    block.Vector
	builder sortrun.RunBuilder
	merger  sortrun.Merger
	run     sortrun.RunWriter
	runFile []byte
	segment segment.Writer
}

// freeUnusedBuffers frees the buffers that a subtask of the kind does not use.
func (buffers *slotBuffers) freeUnusedBuffers(kind pb.SubtaskKind) {
	switch kind {
	case pb.SubtaskKind_SUBTASK_KIND_INGEST:
		buffers.builder, buffers.runFile = sortrun.RunBuilder{}, nil
	case pb.SubtaskKind_SUBTASK_KIND_COMBINE:
		buffers.builder, buffers.segment = sortrun.RunBuilder{}, segment.Writer{}
	default:
		buffers.segment, buffers.runFile = segment.Writer{}, nil
	}
}

// claimState is what one attempt of a claim leaves to the next.
type claimState struct {
	// maxScanRowCount limits one read of a table, after the records of a chunk did not fit in memory. 0 = no limit.
	maxScanRowCount uint64
	runCount        int
	badCopies       map[runCopy]bool
	// groupSpans, unless nil, are those of the scan group groupIndex.
	groupSpans []*pb.Span
	groupIndex uint32
}

// execution is one attempt at a subtask.
type execution struct {
	*worker.Execution
	*claimState
	buffers *slotBuffers
	source  Source
	target  Target
	// unrecordedCopies may exist on their stores, but no write to meta has named them.
	unrecordedCopies []runCopy
	// uploadMutex guards unrecordedCopies during concurrent uploads.
	uploadMutex sync.Mutex
	// runRevisions maps the key of each input run to the revision at which its copies were listed.
	runRevisions map[string]int64
}

func newExecution(task *worker.Execution, source Source, target Target) *execution {
	return &execution{Execution: task, claimState: worker.GetClaimState[claimState](task), buffers: worker.GetSlotBuffers[slotBuffers](task), source: source, target: target}
}

// RunSubtask implements worker.Kind for scan, combine and ingest subtasks, and rejects any other.
func RunSubtask(ctx context.Context, claimed *worker.Execution, source Source, target Target) error {
	task := newExecution(claimed, source, target)
	task.buffers.freeUnusedBuffers(task.Subtask.Kind)
	defer task.deleteUnrecordedCopies()
	switch task.Subtask.Kind {
	case pb.SubtaskKind_SUBTASK_KIND_SCAN:
		return task.runScan(ctx)
	case pb.SubtaskKind_SUBTASK_KIND_COMBINE:
		return task.runCombine(ctx)
	case pb.SubtaskKind_SUBTASK_KIND_INGEST:
		return task.runIngest(ctx)
	default:
		return task.RejectSubtask()
	}
}
