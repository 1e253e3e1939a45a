// Package tableimport is the job that fills an empty table and its indexes from CSV and TSV files.
//
// Workers survey large files for record boundaries, count the rows between them if ids are generated, and then run the
// pipeline into new keyspaces, which replace the table's.
//
// Invariants:
//   - Every read after the survey returns the same version of its file, so repeated work yields the same records.
//   - A checkpoint of a scan commits together with the findings of its rows, and all findings are checked before the seal.
//   - One transaction switches the table to the new keyspaces and finishes the job, while no transaction can write the empty table.
//   - A rollback drops no keyspace to which the table refers.
package tableimport

import (
	"context"
	"sync"

	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/pipeline"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/worker"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// Kind implements owner.Kind and worker.Kind.
type Kind struct {
	planner *pipeline.Planner
	// initialization creates largeRowSlots with the node's runtime.
	initialization sync.Once
	// largeRowSlots limits the tasks of the process that hold rows above csvinput.LargeRecordBytes.
	largeRowSlots *concurrency.Semaphore

	inputs, checkedInputs queue.JobCache[*jobInput]
}

// NewKind returns the kind for one node.
func NewKind(planner *pipeline.Planner) *Kind { return &Kind{planner: planner} }

// AdvanceJob implements owner.Kind.
func (kind *Kind) AdvanceJob(ctx context.Context, driver *owner.Driver) error {
	if details := driver.Job.GetImport(); details.ClientClaim != nil {
		return waitForClient(ctx, driver)
	} else if driver.Job.Step == pb.JobStep_JOB_STEP_PLAN {
		return startSurvey(ctx, driver)
	}
	input, err := kind.getInput(ctx, driver.Job, cluster{driver.Runtime, driver.Metadata, driver.Mirror, driver.KV, driver.Cluster})
	if err != nil {
		return err
	}
	switch driver.Job.Step {
	case pb.JobStep_JOB_STEP_SURVEY, pb.JobStep_JOB_STEP_COUNT:
		return kind.superviseSurvey(ctx, driver, input)
	case pb.JobStep_JOB_STEP_CREATE_SUBTASKS:
		return startScan(ctx, driver, input)
	case pb.JobStep_JOB_STEP_BACKFILL:
		return superviseScan(ctx, driver)
	case pb.JobStep_JOB_STEP_SEAL:
		return publishTable(ctx, driver, input)
	default:
		return driver.RejectStep()
	}
}

// RunSubtask implements worker.Kind.
func (kind *Kind) RunSubtask(ctx context.Context, task *worker.Execution) error {
	cluster := cluster{task.Runtime, task.Metadata, task.Mirror, task.KV, task.Stores}
	input, err := kind.getInput(ctx, task.Job, cluster)
	if err == nil && task.Subtask.Kind != pb.SubtaskKind_SUBTASK_KIND_SURVEY {
		input, err = kind.getCheckedInput(ctx, task.Job, cluster, input)
	}
	if err != nil {
		return err
	}
	permit := kind.newSubtaskPermit(task)
	defer permit.releaseSlot()
	if subtaskKind := task.Subtask.Kind; subtaskKind == pb.SubtaskKind_SUBTASK_KIND_SURVEY || subtaskKind == pb.SubtaskKind_SUBTASK_KIND_COUNT {
		return runSurvey(ctx, task, input, permit)
	}
	return runPipeline(ctx, task, input, permit)
}
