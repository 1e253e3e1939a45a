package jobs

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/segment"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/pipeline"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/jobs/sortrun"
	"rangefill/internal/jobs/worker"
	"rangefill/internal/rpc/pb"
)

const (
	exampleJobKind pb.JobKind = 1000
	// exampleKeyBytes is the length of a key in the file, and of a position.
	exampleKeyBytes = 8
)

// fileLoad is the example of docs/jobs.md. It loads a file into a new keyspace. Each line is a key and a value, and
// its position is its offset. fileLoad implements Kind, sizing.Sampler and pipeline.Target.
type fileLoad struct {
	planner *pipeline.Planner
	file    []byte
}

func makePosition(offset int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(offset)) }

// getOffset accepts a prefix of a position, at which the planner may cut.
func getOffset(position []byte) int {
	return int(binary.BigEndian.Uint64(slices.Concat(position, make([]byte, exampleKeyBytes))))
}

func (load fileLoad) AdvanceJob(ctx context.Context, driver *owner.Driver) error {
	switch driver.Job.Step {
	case pb.JobStep_JOB_STEP_PLAN:
		layout, err := load.planner.ChooseLayout(ctx, driver, load)
		if err != nil {
			return err
		}
		return pipeline.CreateTargets(ctx, driver, layout, func(plan *queue.Plan, operations []metakv.Operation) error {
			next := driver.Job.CloneVT()
			next.Step, next.Plan = pb.JobStep_JOB_STEP_CREATE_SUBTASKS, layout.Plan
			return driver.WriteJob(ctx, next, nil, append(operations, metakv.Put(metakv.MakeKeyspaceKey(plan.ListKeyspaceIDs()[0]), nil))...)
		})
	case pb.JobStep_JOB_STEP_CREATE_SUBTASKS:
		return pipeline.StartSubtasks(ctx, driver, &pb.Span{StartKey: makePosition(0), EndKey: makePosition(len(load.file))}, 1)
	case pb.JobStep_JOB_STEP_BACKFILL:
		return pipeline.SuperviseSubtasks(ctx, driver, func(context.Context, *pb.Subtask, uint64) ([]byte, uint64) { return nil, 0 })
	case pb.JobStep_JOB_STEP_SEAL:
		if err := pipeline.SealTargets(ctx, driver); err != nil {
			return err
		}
		return driver.FinishJob(ctx, pb.JobState_JOB_STATE_SUCCEEDED)
	default:
		return driver.RejectStep()
	}
}

func (fileLoad) RollBackJob(ctx context.Context, driver *owner.Driver) error {
	if driver.Job.Step == pb.JobStep_JOB_STEP_PLAN {
		return driver.FinishJob(ctx, pb.JobState_JOB_STATE_ROLLED_BACK)
	}
	return driver.FinishJob(ctx, pb.JobState_JOB_STATE_ROLLED_BACK, metakv.Delete(metakv.MakeKeyspaceKey(driver.Plan.ListKeyspaceIDs()[0])))
}

func (load fileLoad) RunSubtask(ctx context.Context, task *worker.Execution) error {
	return pipeline.RunSubtask(ctx, task, fileSource{load.file, task.Plan.ListKeyspaceIDs()[0]}, load)
}

type fileSource struct {
	file       []byte
	keyspaceID uint32
}

// readRecord returns the record of the first line that starts at or after offset, and that line's extent.
func (source fileSource) readRecord(offset int) (record []byte, start, end int) {
	if start = offset; offset > 0 {
		start += bytes.IndexByte(source.file[offset-1:], '\n')
	}
	line, _, _ := bytes.Cut(source.file[start:], []byte("\n"))
	return append(keys.AppendPrefix(nil, source.keyspaceID), line...), start, start + len(line) + 1
}

func (source fileSource) ReadRows(_ context.Context, span *pb.Span, rowLimit uint64, run *pipeline.Run) ([]byte, error) {
	for offset := getOffset(span.StartKey); ; rowLimit-- {
		record, start, end := source.readRecord(offset)
		if start >= getOffset(span.EndKey) {
			return span.EndKey, nil
		} else if rowLimit == 0 || run.IsFull() {
			return makePosition(start), nil
		}
		run.GetRecords().Append(record)
		run.FinishRows(1)
		offset = end
	}
}

func (load fileLoad) SampleRows(_ context.Context, rowCount, _ uint64) (*sizing.Sample, error) {
	sample := &sizing.Sample{
		SourceRowCount: uint64(bytes.Count(load.file, []byte("\n"))), SourceBytes: uint64(len(load.file)), ReadBytesPerRow: 1,
		Positions: &block.Vector{}, Records: []*block.Vector{{}}, GetKey: load.GetKey,
	}
	var sorter sortrun.Sorter
	for offset := 0; offset < len(load.file); offset += len(load.file) / int(rowCount) {
		record, start, end := fileSource{file: load.file}.readRecord(offset)
		if offset = end; start < len(load.file) {
			sample.Positions.Append(makePosition(start))
			sorter.GetKeys().Append(record)
		}
	}
	sorter.VisitSorted(func(sorted *block.Vector) { sample.Records[0].AppendRange(sorted, 0, sorted.Len()) })
	return sample, nil
}

func (fileLoad) GetKey(record []byte) []byte { return record[:keys.PrefixLength+exampleKeyBytes] }

func (load fileLoad) WriteRecords(writer *segment.Writer, sorted *block.Vector) error {
	for index := range sorted.Len() {
		key := load.GetKey(sorted.At(index))
		if err := writer.Add(key, [][]byte{sorted.At(index)[len(key):]}); err != nil {
			return err
		}
	}
	return nil
}

func (fileLoad) NewChecker() pipeline.Checker { return &keyChecker{} }

type keyChecker struct {
	previousKey []byte
	failure     error
}

func (checker *keyChecker) AddRecords(sorted *block.Vector) {
	for index := range sorted.Len() {
		key := fileLoad{}.GetKey(sorted.At(index))
		if bytes.Equal(key, checker.previousKey) {
			checker.failure = pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_DUPLICATE_KEY, "key %s is repeated", key[keys.PrefixLength:])
		}
		checker.previousKey = append(checker.previousKey[:0], key...)
	}
}

func (checker *keyChecker) CheckRecords(context.Context) error { return checker.failure }
