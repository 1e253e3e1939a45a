package queue

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"rangefill/internal/rpc/pb"
)

// ClaimEventKind is the kind of the most frequent event, which a full timeline drops first.
const ClaimEventKind = "claim"

const resumeEventKind = "resume"

// JobStatus is the report of one job.
type JobStatus struct {
	ID uint64 `json:"id"`
	// Kind is a result of FormatJobKind.
	Kind    string   `json:"kind"`
	Table   string   `json:"table"`
	Indexes []string `json:"indexes"`
	// IndexKeyspaceIDs identify Indexes, whose names may change or be reused.
	IndexKeyspaceIDs []uint32 `json:"-"`
	// State is queued, running, paused, rolling_back, rolled_back, or succeeded, for which an index build has public.
	State string `json:"state"`
	// Phase is plan, scan, ingest, validate or finalize.
	Phase string `json:"phase"`
	Error string `json:"error"`
	// IsMismatched is set if a verification has completed and found that the index differs from its table.
	IsMismatched bool `json:"is_mismatched,omitempty"`
	// RowsTotal is an estimate until the scan is complete.
	RowsTotal                uint64 `json:"rows_total"`
	RowsScanned              uint64 `json:"rows_scanned"`
	RowsIngested             uint64 `json:"rows_ingested"`
	RowsValidated            uint64 `json:"rows_validated"`
	RowsRescanned            uint64 `json:"rows_rescanned"`
	CheckpointRowLimit       uint64 `json:"checkpoint_row_limit"`
	RunCopyCount             int    `json:"run_copy_count"`
	CheckpointCount          uint64 `json:"checkpoint_count"`
	InterruptedClaimCount    uint64 `json:"interrupted_claim_count"`
	StaleEpochRejectionCount uint64 `json:"stale_epoch_rejection_count"`
	StaleTokenRejectionCount uint64 `json:"stale_token_rejection_count"`
	// Progress is the committed share of the rows of all phases, from 0 to 1.
	Progress float64 `json:"progress"`
	// RowsPerSecond is the recent mean rate of the current phase.
	RowsPerSecond float64 `json:"rows_per_second"`
	// ETASeconds is 0 if it is unknown.
	ETASeconds     float64 `json:"eta_seconds"`
	ElapsedSeconds float64 `json:"elapsed_seconds"`
	// WaitReason says why the job is waiting or slowed, or is empty.
	WaitReason     string          `json:"wait_reason"`
	CreatedAt      time.Time       `json:"created_at"`
	ActiveSubtasks []SubtaskStatus `json:"active_subtasks"`
	// Subtasks lists all subtasks of an unfinished job.
	Subtasks []SubtaskStatus `json:"subtasks"`
	// Events is a bounded timeline, oldest first.
	Events []EventStatus `json:"events"`
}

// IsFinished reports whether the job has succeeded or rolled back.
func (status *JobStatus) IsFinished() bool {
	return status.State == "public" || status.State == "succeeded" || status.State == "rolled_back"
}

// IsBinlog reports whether the job records the binlog.
func (status *JobStatus) IsBinlog() bool {
	return status.Kind == FormatJobKind(pb.JobKind_JOB_KIND_BINLOG)
}

// SubtaskStatus is the report of one subtask. Its keys are hexadecimal and may be truncated.
type SubtaskStatus struct {
	ID uint64 `json:"id"`
	// Phase is scan, combine, ingest or validate.
	Phase string `json:"phase"`
	// State is pending, running or done.
	State           string `json:"state"`
	Worker          string `json:"worker"`
	FencingToken    int64  `json:"fencing_token"`
	StartKey        string `json:"start_key"`
	NextKey         string `json:"next_key"`
	EndKey          string `json:"end_key"`
	RowCount        uint64 `json:"row_count"`
	CheckpointCount uint64 `json:"checkpoint_count"`
}

// EventStatus is one event of a timeline.
type EventStatus struct {
	Time    time.Time `json:"time"`
	Kind    string    `json:"kind"`
	Message string    `json:"message"`
}

// GetStatus reports one job, or returns ErrJobNotFound.
func (client *Client) GetStatus(ctx context.Context, jobID uint64) (*JobStatus, error) {
	statuses, err := client.listStatuses(ctx, makeStatusPrefix(jobID), makeHistoryKey(jobID))
	if err != nil {
		return nil, err
	}
	if len(statuses) == 0 {
		return nil, fmt.Errorf("%w: id=%d", ErrJobNotFound, jobID)
	}
	return statuses[0], nil
}

// routineKinds are frequent, and report their outcome to the command that waits for them.
var routineKinds = []string{
	FormatJobKind(pb.JobKind_JOB_KIND_INDEX_DROP), FormatJobKind(pb.JobKind_JOB_KIND_INDEX_VERIFY), FormatJobKind(pb.JobKind_JOB_KIND_RESTORE_INDEXES),
}

// ListStatuses is ListAllStatuses without the finished jobs of routine kinds, and without that of the binlog, which has no end.
func (client *Client) ListStatuses(ctx context.Context) ([]*JobStatus, error) {
	statuses, err := client.ListAllStatuses(ctx)
	return slices.DeleteFunc(statuses, func(status *JobStatus) bool {
		return status.IsFinished() && slices.Contains(routineKinds, status.Kind) || status.IsBinlog()
	}), err
}

// ListAllStatuses reports all jobs, oldest first. The result is never nil.
func (client *Client) ListAllStatuses(ctx context.Context) ([]*JobStatus, error) {
	return client.listStatuses(ctx, statusPrefix, historyPrefix)
}

func (client *Client) listStatuses(ctx context.Context, activePrefix, finishedPrefix string) ([]*JobStatus, error) {
	// A job that finishes between the two lists is in both; the final record is kept.
	state, err := client.readState(ctx, activePrefix)
	if err != nil {
		return nil, err
	}
	activeJobs := state.ListJobs()
	entries, _, err := client.store.List(ctx, finishedPrefix)
	if err != nil {
		return nil, fmt.Errorf("list finished jobs: %w", err)
	}
	var jobs []*Job
	for _, entry := range entries {
		jobs = append(jobs, &Job{Record: &pb.Job{}})
		if err := decodeJob(entry, jobs[len(jobs)-1].Record); err != nil {
			return nil, err
		}
	}
	jobs = append(jobs, activeJobs...)
	slices.SortStableFunc(jobs, func(left, right *Job) int { return cmp.Compare(left.Record.Id, right.Record.Id) })
	jobs = slices.CompactFunc(jobs, func(left, right *Job) bool { return left.Record.Id == right.Record.Id })

	environment := statusEnvironment{now: client.runtime.Now()}
	if len(activeJobs) > 0 {
		if environment.rowLimit, err = client.GetRowLimit(ctx); err != nil {
			return nil, err
		}
		workers, err := client.ListWorkers(ctx)
		if err != nil {
			return nil, err
		}
		environment.workerCount = len(workers)
	}
	if activePrefix != statusPrefix && slices.ContainsFunc(activeJobs, (*Job).isRestoringIndexes) {
		if state, err = client.readState(ctx, statusPrefix); err != nil {
			return nil, err
		}
	}
	environment.activeJobs = state.ListJobs()
	statuses := []*JobStatus{}
	for _, job := range jobs {
		statuses = append(statuses, job.makeStatus(environment))
	}
	return statuses, nil
}

type statusEnvironment struct {
	now         time.Time
	rowLimit    uint64
	workerCount int
	// activeJobs includes the index jobs of each reported restore.
	activeJobs []*Job
}

// MakeSummary returns a copy of the job's record that includes the counters and events of its
// subtasks, and has no subtasks.
func (job *Job) MakeSummary() *pb.Job {
	summary := job.Record.CloneVT()
	for _, subtask := range job.GetSubtasks() {
		summary.Counters.Add(subtask.Record.Counters)
		summary.Events = append(summary.Events, subtask.Record.Events...)
	}
	summary.SubtaskCount = 0
	slices.SortStableFunc(summary.Events, func(left, right *pb.JobEvent) int {
		return cmp.Compare(left.UnixMilliseconds, right.UnixMilliseconds)
	})
	summary.Events = trimEvents(summary.Events, maxJobEventCount)
	return summary
}

func (job *Job) makeStatus(environment statusEnvironment) *JobStatus {
	summary := job.MakeSummary()
	counters := summary.Counters
	uniqueCount := uint64(0)
	status := &JobStatus{
		ID: summary.Id, Kind: FormatJobKind(summary.Kind), Table: summary.TableName, Indexes: []string{}, State: FormatState(summary), Phase: job.getPhase(),
		Error:       summary.Failure.GetMessage(),
		RowsScanned: counters.ScannedRowCount, RowsRescanned: counters.RescannedRowCount,
		RowsIngested:       counters.IngestedEntryCount / summary.CountTargets(),
		CheckpointRowLimit: summary.Plan.GetCheckpointRowLimit(), RunCopyCount: summary.Plan.GetRunCopyCount(), CheckpointCount: counters.CheckpointCount,
		InterruptedClaimCount:    counters.InterruptedClaimCount,
		StaleEpochRejectionCount: counters.StaleEpochRejectionCount, StaleTokenRejectionCount: counters.StaleTokenRejectionCount,
		CreatedAt:      time.UnixMilli(summary.CreatedUnixMilliseconds).UTC(),
		ActiveSubtasks: []SubtaskStatus{}, Subtasks: []SubtaskStatus{}, Events: []EventStatus{},
	}
	for _, index := range summary.Indexes {
		status.Indexes, status.IndexKeyspaceIDs = append(status.Indexes, index.Name), append(status.IndexKeyspaceIDs, index.KeyspaceId)
		if index.IsUnique {
			uniqueCount++
		}
	}
	status.IsMismatched = summary.GetVerificationResult() != nil && !summary.GetVerificationResult().IsVerified
	status.RowsValidated = counters.ValidatedEntryCount / max(uniqueCount, 1)
	status.RowsTotal = status.RowsScanned
	if status.Phase == "plan" || status.Phase == "scan" || summary.Failure != nil {
		status.RowsTotal = max(status.RowsScanned, summary.Plan.GetEstimatedRowCount())
	}
	endTime := cmp.Or(summary.FinishedUnixMilliseconds, environment.now.UnixMilli())
	status.ElapsedSeconds = float64(max(endTime-summary.CreatedUnixMilliseconds, 0)) / 1000
	for _, event := range summary.Events {
		status.Events = append(status.Events, EventStatus{Time: time.UnixMilli(event.UnixMilliseconds).UTC(), Kind: event.Kind, Message: event.Message})
	}
	for _, subtask := range job.GetSubtasks() {
		status.Subtasks = append(status.Subtasks, subtask.makeStatus())
		if subtask.FencingToken != 0 {
			status.ActiveSubtasks = append(status.ActiveSubtasks, subtask.makeStatus())
		}
	}
	if summary.Kind == pb.JobKind_JOB_KIND_INDEX_VERIFY && !summary.IsFinished() {
		job.fillVerificationForecast(status, environment)
	} else if summary.Kind == pb.JobKind_JOB_KIND_BACKUP {
		job.fillCopyForecast(status, environment, pb.SubtaskKind_SUBTASK_KIND_SCAN)
	} else if summary.Kind == pb.JobKind_JOB_KIND_RESTORE {
		job.fillRestoreForecast(status, environment)
	} else if summary.Kind != pb.JobKind_JOB_KIND_BINLOG {
		job.fillForecast(status, environment, int(uniqueCount))
	}
	status.WaitReason = job.getWaitReason(status, environment)
	if job.isRestoringIndexes() && job.Record.State == pb.JobState_JOB_STATE_RUNNING && environment.workerCount > 0 {
		status.WaitReason = cmp.Or(describeIndexJobs(job.listIndexJobStatuses(environment)), status.WaitReason)
	}
	return status
}

func (subtask Subtask) makeStatus() SubtaskStatus {
	const maxKeyBytes = 32
	formatKey := func(key []byte) string { return hex.EncodeToString(key[:min(len(key), maxKeyBytes)]) }
	record := subtask.Record
	status := SubtaskStatus{
		ID: record.Id, Phase: FormatKind(record.Kind), State: "pending", Worker: subtask.Holder, FencingToken: subtask.FencingToken,
		StartKey: formatKey(record.Span.StartKey), NextKey: formatKey(record.NextKey), EndKey: formatKey(record.Span.EndKey),
		RowCount:        countEntries(record),
		CheckpointCount: record.Counters.GetCheckpointCount(),
	}
	if record.IsDone() {
		status.State = "done"
	} else if subtask.FencingToken != 0 {
		status.State = "running"
	}
	return status
}

func (job *Job) getPhase() string {
	switch job.Record.Step {
	case pb.JobStep_JOB_STEP_BACKFILL:
		isFirstScan := func(subtask Subtask) bool {
			return subtask.Record.Kind == pb.SubtaskKind_SUBTASK_KIND_SCAN && !subtask.Record.IsRescan && !subtask.Record.IsDone()
		}
		hasEndedInScan := job.Record.IsFinished() && job.Record.Counters.IngestedEntryCount == 0
		if hasEndedInScan || slices.ContainsFunc(job.GetSubtasks(), isFirstScan) {
			return "scan"
		}
		return "ingest"
	case pb.JobStep_JOB_STEP_SEAL, pb.JobStep_JOB_STEP_DROP, pb.JobStep_JOB_STEP_RESTORE_INDEXES, pb.JobStep_JOB_STEP_PUBLISH_TABLES, pb.JobStep_JOB_STEP_SWITCH:
		return "finalize"
	case pb.JobStep_JOB_STEP_CREATE_VALIDATION, pb.JobStep_JOB_STEP_VALIDATE:
		if job.Record.State == pb.JobState_JOB_STATE_SUCCEEDED {
			return "finalize"
		}
		return "validate"
	case pb.JobStep_JOB_STEP_RECORD:
		return "record"
	default:
		return "plan"
	}
}

func (job *Job) getWaitReason(status *JobStatus, environment statusEnvironment) string {
	record := job.Record
	switch {
	case record.IsFinished():
		return ""
	case record.State == pb.JobState_JOB_STATE_PAUSED:
		return cmp.Or(record.WaitReason, "paused by request")
	case environment.workerCount == 0:
		return "no worker is running"
	case record.Step != pb.JobStep_JOB_STEP_BACKFILL || record.State != pb.JobState_JOB_STATE_RUNNING:
		return record.WaitReason
	case status.Phase == "ingest" && job.HasUnfinished(pb.SubtaskKind_SUBTASK_KIND_SCAN):
		return JoinWaitReasons("recomputing lost runs", record.WaitReason)
	case status.Phase == "ingest" && job.HasUnfinished(pb.SubtaskKind_SUBTASK_KIND_COMBINE):
		return JoinWaitReasons("combining runs", record.WaitReason)
	case environment.rowLimit > 0 && (record.WaitReason == "" || status.RowsPerSecond > 0.8*float64(environment.rowLimit)):
		return JoinWaitReasons(fmt.Sprintf("row limit: %s=%d", RowLimitSetting, environment.rowLimit), record.WaitReason)
	default:
		return record.WaitReason
	}
}

// JoinWaitReasons omits the empty ones of reasons, which start with the main one.
func JoinWaitReasons(reasons ...string) string {
	return strings.Join(slices.DeleteFunc(reasons, func(reason string) bool { return reason == "" }), "; ")
}

// FormatKind returns scan, combine, ingest or validate.
func FormatKind(kind pb.SubtaskKind) string {
	return strings.ToLower(strings.TrimPrefix(kind.String(), "SUBTASK_KIND_"))
}

// FormatJobKind returns a name such as index_build.
func FormatJobKind(kind pb.JobKind) string {
	return strings.ToLower(strings.TrimPrefix(kind.String(), "JOB_KIND_"))
}

// FormatState returns JobStatus.State.
func FormatState(job *pb.Job) string {
	if job.Kind == pb.JobKind_JOB_KIND_INDEX_BUILD && job.State == pb.JobState_JOB_STATE_SUCCEEDED {
		return "public"
	}
	return strings.ToLower(strings.TrimPrefix(job.State.String(), "JOB_STATE_"))
}
