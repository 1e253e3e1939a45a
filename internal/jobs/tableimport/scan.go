package tableimport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/segment"
	"rangefill/internal/jobs/csvinput"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/pipeline"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/sortrun"
	"rangefill/internal/jobs/worker"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

func startScan(ctx context.Context, driver *owner.Driver, input *jobInput) error {
	timestamp, err := driver.KV.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	return pipeline.StartSubtasks(ctx, driver, &pb.Span{StartKey: csvinput.Position{}.EncodeKey(), EndKey: input.GetEnd().EncodeKey()}, timestamp)
}

// superviseScan is JOB_STEP_BACKFILL. It reports a bad record as soon as all earlier rows are known to be good.
func superviseScan(ctx context.Context, driver *owner.Driver) error {
	scans, _ := copySubtasks(driver.Mirror, driver.JobID, pb.SubtaskKind_SUBTASK_KIND_SCAN)
	for _, scan := range scans {
		if message := scan.Record.ImportResult.GetFindings().GetError(); message != "" {
			return makeInputFailure("%s", message)
		}
		if !scan.Record.IsDone() {
			break
		}
	}
	return pipeline.SuperviseSubtasks(ctx, driver, func(context.Context, *pb.Subtask, uint64) ([]byte, uint64) { return nil, 0 })
}

// checkFindings requires that the mirror shows all rows as scanned.
func (input *jobInput) checkFindings(mirror *queue.Mirror, jobID uint64) (findings *pb.ImportFindings, err error) {
	findings = mergeFindings(mirror, jobID)
	if err := input.CheckFindings(findings); err != nil && !faults.IsDisabled(faults.ImportFindings) {
		return nil, makeInputFailure("%v", err)
	}
	return findings, nil
}

func mergeFindings(mirror *queue.Mirror, jobID uint64) (findings *pb.ImportFindings) {
	scans, _ := copySubtasks(mirror, jobID, pb.SubtaskKind_SUBTASK_KIND_SCAN)
	for _, scan := range scans {
		findings = csvinput.MergeFindings(findings, scan.Record.ImportResult.GetFindings())
	}
	return findings
}

// runPipeline executes a scan, a combine or an ingest subtask.
func runPipeline(ctx context.Context, task *worker.Execution, input *jobInput, permit *largeRowPermit) error {
	schema, err := newSchema(makeTargetTable(task.Job))
	if err != nil {
		return err
	}
	if task.Subtask.Kind == pb.SubtaskKind_SUBTASK_KIND_INGEST {
		if _, err := input.checkFindings(task.Mirror, task.Job.Id); err != nil {
			return err
		}
	}
	if task.Subtask.Kind != pb.SubtaskKind_SUBTASK_KIND_SCAN && mergeFindings(task.Mirror, task.Job.Id).GetMaxRowBytes() >= csvinput.LargeRecordBytes {
		if err := permit.acquireSlot(ctx); err != nil {
			return err
		}
	}
	source := &fileSource{task: task, encoder: input.NewEncoder(schema), batches: make([]block.Vector, task.Job.CountTargets())}
	defer source.encoder.Close()
	source.encoder.OnLargeRecord, source.encoder.ListResumePoints = permit.acquireSlot, source.listResumePoints
	return pipeline.RunSubtask(ctx, task, source, &tableTarget{Schema: schema, input: input})
}

// A batch of one target's records sorts and encodes faster than a mixed one.
const maxBatchBytes = 768 << 10

// fileSource implements pipeline.Source and csvinput.Output.
type fileSource struct {
	task    *worker.Execution
	encoder *csvinput.Encoder
	// batches holds, by target, the records that run lacks so far.
	batches []block.Vector
	run     *pipeline.Run
	// rowCount counts the rows of the current ReadRows, and uncheckedBytes their records since the last flushBatches.
	rowCount, rowLimit uint64
	uncheckedBytes     int
	// readUptime is the start of the current ReadRows. Before its first row, an attempt may decode a compressed file from the beginning.
	readUptime time.Duration
	hasReadRow bool
}

// ReadRows implements pipeline.Source.
func (source *fileSource) ReadRows(ctx context.Context, span *pb.Span, rowLimit uint64, run *pipeline.Run) ([]byte, error) {
	start, startErr := csvinput.DecodePosition(span.StartKey)
	end, endErr := csvinput.DecodePosition(span.EndKey)
	if err := cmp.Or(startErr, endErr); err != nil {
		return nil, fmt.Errorf("%w: span %s: %w", worker.ErrDefect, span.FormatHex(), err)
	}
	source.run, source.rowCount, source.rowLimit, source.readUptime = run, 0, rowLimit, source.task.Runtime.GetUptime()
	reached, err := source.encoder.EncodeRows(ctx, start, end, source)
	if err != nil {
		return nil, err
	}
	source.flushBatches(0)
	run.FinishRows(int(source.rowCount))
	findings, resumePoint := source.encoder.GetFindings(), source.encoder.GetResumePoint()
	run.UpdateSubtask = func(subtask *pb.Subtask) {
		subtask.ImportResult = &pb.ImportResult{Findings: csvinput.MergeFindings(subtask.ImportResult.GetFindings(), findings), ResumePoint: resumePoint}
	}
	return reached.EncodeKey(), nil
}

// listResumePoints includes those of the other scans, one of which ends where this one starts. The mirror may lack the last checkpoint of this one.
func (source *fileSource) listResumePoints() []*pb.ResumePoint {
	points := []*pb.ResumePoint{source.task.Subtask.ImportResult.GetResumePoint()}
	scans, _ := copySubtasks(source.task.Mirror, source.task.Job.Id, pb.SubtaskKind_SUBTASK_KIND_SCAN)
	for _, scan := range scans {
		points = append(points, scan.Record.ImportResult.GetResumePoint())
	}
	return slices.DeleteFunc(points, func(point *pb.ResumePoint) bool { return point == nil })
}

// GetRecords implements csvinput.Output.
func (source *fileSource) GetRecords(targetIndex int) *block.Vector {
	return &source.batches[targetIndex]
}

// FinishRow implements csvinput.Output.
func (source *fileSource) FinishRow(sizeBytes int) (isFull bool) {
	const checkIntervalBytes = 32 << 10
	if source.rowCount++; !source.hasReadRow {
		source.hasReadRow = true
		source.task.RecordResumption(source.task.Runtime.GetUptime() - source.readUptime)
	}
	if source.uncheckedBytes += sizeBytes; source.uncheckedBytes >= checkIntervalBytes {
		source.flushBatches(min(maxBatchBytes, int(source.task.SlotBytes)/8/len(source.batches)))
		isFull = source.run.IsFull() || source.task.IsCheckpointDue()
	}
	return isFull || source.rowCount == source.rowLimit
}

func (source *fileSource) flushBatches(minBytes int) {
	source.uncheckedBytes = 0
	for target := range source.batches {
		if batch := &source.batches[target]; batch.GetSizeBytes()+sortrun.OverheadBytesPerKey*batch.Len() >= minBytes {
			source.run.GetRecords().AppendRange(batch, 0, batch.Len())
			source.run.FinishRows(0)
			batch.Reset()
		}
	}
}

// tableTarget implements pipeline.Target.
type tableTarget struct {
	*csvinput.Schema
	input   *jobInput
	rows    block.Rows
	entries block.Vector
}

// WriteRecords implements pipeline.Target.
func (target *tableTarget) WriteRecords(writer *segment.Writer, sorted *block.Vector) error {
	if sorted.Len() > 0 && !target.IsRow(sorted.At(0)) {
		return writer.AddKeys(target.RemoveLocations(sorted, &target.entries))
	}
	if err := target.DecodeRows(&target.rows, sorted); err != nil {
		return err
	}
	return writer.AddRows(&target.rows)
}

// NewChecker implements pipeline.Target.
func (target *tableTarget) NewChecker() pipeline.Checker {
	return duplicateChecker{target.input.NewDuplicateChecker(target.Schema)}
}

type duplicateChecker struct{ *csvinput.DuplicateChecker }

// CheckRecords leaves a repeated entry to the ingest of the rows, which is claimed first and names both lines.
func (checker duplicateChecker) CheckRecords(ctx context.Context) error {
	err := checker.DuplicateChecker.CheckRecords(ctx)
	if errors.Is(err, csvinput.ErrRepeatedEntry) {
		return worker.ErrInputChanged
	}
	return err
}
