package tableimport

import (
	"context"
	"encoding/binary"
	"slices"

	"rangefill/internal/jobs/csvinput"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/worker"
	"rangefill/internal/rpc/pb"
)

const (
	// Below minSurveyPieceCount, a subtask's round trips would cost more than its pieces.
	minSurveyPieceCount   = 32
	maxSurveySubtaskCount = 1024
	// maxSurveyIndexCount limits the results in the record of one subtask.
	maxSurveyIndexCount = 16 << 10
)

// encodeIndex returns the key of a boundary for a count subtask. The indexes of a survey are the pieces and then the extents.
func encodeIndex(index int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(index)) }

func decodeIndex(key []byte) int { return int(binary.BigEndian.Uint32(key)) }

// startSurvey is JOB_STEP_PLAN. It fixes the files and their versions.
func startSurvey(ctx context.Context, driver *owner.Driver) error {
	files, err := readPages(ctx, driver.Metadata, driver.JobID, sourceList, driver.Job.GetImport().SourcePageCount)
	if err != nil {
		return err
	}
	err = driver.RunWithWaitReason(ctx, "listing the files", func() (err error) {
		files, err = listFiles(ctx, driver.Runtime, driver.Name, files)
		return err
	})
	if err != nil {
		return err
	}
	job := driver.Job.CloneVT()
	job.GetImport().HasChecksums = true
	input, err := newJobInput(job, files, cluster{runtime: driver.Runtime})
	if err != nil {
		return err
	}
	pages := makePages(driver.JobID, fileList, files)
	lastPage, err := driver.WritePages(ctx, pages)
	if err == nil {
		err = driver.WriteJob(ctx, job, nil, lastPage...)
	}
	if err != nil {
		return err
	}
	return addSurveySubtasks(ctx, driver, pb.SubtaskKind_SUBTASK_KIND_SURVEY, []int{len(input.pieces), len(input.extents)}, func(next *pb.Job) {
		next.Step, next.GetImport().FilePageCount = pb.JobStep_JOB_STEP_SURVEY, uint32(len(pages))
		queue.AddJobEvent(next, driver.Runtime.Now(), "phase", "found %d files with %d bytes", len(files), input.GetSizeBytes())
	})
}

// addSurveySubtasks divides each of several consecutive intervals of indexes among the workers' slots.
func addSurveySubtasks(ctx context.Context, driver *owner.Driver, kind pb.SubtaskKind, indexCounts []int, update func(next *pb.Job)) error {
	workers, err := driver.WaitForWorkers(ctx)
	if err != nil {
		return err
	}
	slotCount := 0
	for _, registration := range workers {
		slotCount += int(registration.SlotCount)
	}
	var subtasks []*pb.Subtask
	startIndex := 0
	for _, indexCount := range indexCounts {
		var cutKeys [][]byte
		partCount := max(min(indexCount/minSurveyPieceCount, slotCount, maxSurveySubtaskCount), indexCount/maxSurveyIndexCount+1)
		for part := 1; part < partCount; part++ {
			cutKeys = append(cutKeys, encodeIndex(startIndex+part*indexCount/partCount))
		}
		span := &pb.Span{StartKey: encodeIndex(startIndex), EndKey: encodeIndex(startIndex + indexCount)}
		subtasks, startIndex = append(subtasks, owner.MakeSubtasks(kind, span, cutKeys, 1)...), startIndex+indexCount
	}
	return driver.AddSubtasks(ctx, subtasks, update)
}

// superviseSurvey is JOB_STEP_SURVEY and JOB_STEP_COUNT.
func (kind *Kind) superviseSurvey(ctx context.Context, driver *owner.Driver, input *jobInput) error {
	current, isDone, err := driver.WaitForSubtasks(ctx, pb.SubtaskKind_SUBTASK_KIND_SURVEY, pb.SubtaskKind_SUBTASK_KIND_COUNT)
	if err != nil {
		return err
	}
	if !isDone {
		return driver.SuperviseClaims(ctx, current)
	}
	boundaries := input.listBoundaries(current.Subtasks)
	mayGenerate := slices.ContainsFunc(driver.Job.GetImport().Table.Columns, func(column *pb.Column) bool { return column.IsAutoIncrement || column.IsHidden })
	// No generated value depends on the count of the last span.
	if spanCount := len(boundaries) - 2; mayGenerate && spanCount > 0 && driver.Job.Step == pb.JobStep_JOB_STEP_SURVEY {
		return addSurveySubtasks(ctx, driver, pb.SubtaskKind_SUBTASK_KIND_COUNT, []int{spanCount}, func(next *pb.Job) { next.Step = pb.JobStep_JOB_STEP_COUNT })
	}
	return kind.planPipeline(ctx, driver, input, boundaries)
}

// listBoundaries requires all surveys. The subtasks of each kind ascend, because none is split.
func (input *jobInput) listBoundaries(subtasks []queue.Subtask) []csvinput.Boundary {
	var surveys []*pb.PieceSurvey
	var rowCounts []uint64
	for _, subtask := range subtasks {
		surveys = append(surveys, subtask.Record.ImportResult.GetPieces()...)
		rowCounts = append(rowCounts, subtask.Record.ImportResult.GetGeneratedRowCounts()...)
	}
	boundaries := input.FindBoundaries(input.pieceBytes, surveys)
	for index, rowCount := range rowCounts {
		boundaries[index+1].GeneratedRowCount = boundaries[index].GeneratedRowCount + int64(rowCount)
	}
	return boundaries
}

// copySubtasks returns the subtasks of one kind.
func copySubtasks(mirror *queue.Mirror, jobID uint64, kind pb.SubtaskKind) (subtasks []queue.Subtask, isActive bool) {
	mirror.ReadState(func(state *queue.State) {
		job := state.GetJob(jobID)
		if isActive = job != nil; isActive {
			subtasks = slices.DeleteFunc(slices.Clone(job.GetSubtasks()), func(subtask queue.Subtask) bool { return subtask.Kind != kind })
		}
	})
	return subtasks, isActive
}

// runSurvey executes a survey or a count subtask.
func runSurvey(ctx context.Context, task *worker.Execution, input *jobInput, permit *largeRowPermit) error {
	if task.Subtask.Kind == pb.SubtaskKind_SUBTASK_KIND_SURVEY && decodeIndex(task.Subtask.Span.StartKey) >= len(input.pieces) {
		return takeChecksums(ctx, task, input)
	}
	reader := input.NewReader()
	defer reader.Close()
	reader.OnLargeRecord = permit.acquireSlot
	if task.Subtask.Kind == pb.SubtaskKind_SUBTASK_KIND_SURVEY {
		return appendResults(ctx, task, func(result *pb.ImportResult, index int) error {
			survey, err := reader.SurveyPiece(ctx, input.pieces[index], input.pieces[decodeIndex(task.Subtask.Span.EndKey)-1])
			result.Pieces = append(result.Pieces, survey)
			return err
		})
	}
	surveys, isActive := copySubtasks(task.Mirror, task.Job.Id, pb.SubtaskKind_SUBTASK_KIND_SURVEY)
	if !isActive {
		return worker.ErrClaimEnded
	}
	boundaries := input.listBoundaries(surveys)
	return appendResults(ctx, task, func(result *pb.ImportResult, index int) error {
		rowCount, err := reader.CountGeneratedRows(ctx, boundaries[index].Position, boundaries[index+1].Position)
		result.GeneratedRowCounts = append(result.GeneratedRowCounts, rowCount)
		return err
	})
}

func takeChecksums(ctx context.Context, task *worker.Execution, input *jobInput) error {
	buffer := make([]byte, checksumBlockBytes)
	return appendResults(ctx, task, func(result *pb.ImportResult, index int) error {
		checksums, err := input.extents[index-len(input.pieces)].readChecksums(ctx, buffer)
		if err == nil {
			result.Checksums = append(result.Checksums, checksums[len(checksums)-1])
		}
		return err
	})
}

// appendResults calls appendResult for each remaining index of the subtask, and commits checkpoints until the claim ends.
func appendResults(ctx context.Context, task *worker.Execution, appendResult func(result *pb.ImportResult, index int) error) error {
	result := &pb.ImportResult{}
	if task.Subtask.ImportResult != nil {
		result = task.Subtask.ImportResult.CloneVT()
	}
	for index, endIndex := decodeIndex(task.Subtask.NextKey), decodeIndex(task.Subtask.Span.EndKey); ; {
		if err := appendResult(result, index); err != nil {
			return err
		}
		if index++; index < endIndex && !task.IsCheckpointDue() {
			continue
		}
		work := worker.Checkpoint{NextKey: encodeIndex(index), Update: func(subtask *pb.Subtask) { subtask.ImportResult = result.CloneVT() }}
		if err := task.CommitCheckpoint(ctx, work); err != nil {
			return err
		}
	}
}
