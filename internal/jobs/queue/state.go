package queue

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/rpc/pb"
)

// State is the content of the queue at one revision. The messages that it points to are immutable.
type State struct {
	Revision int64
	// Version increases with every change, the row limit's included.
	Version uint64
	// Owner is the election key.
	Owner    metakv.Entry
	RowLimit uint64
	jobs     map[uint64]*Job
	workers  map[string]*pb.WorkerRegistration
}

// Job is an active job with all its keys.
type Job struct {
	Record      *pb.Job
	ModRevision int64
	// subtasks[i] has id i+1.
	subtasks []Subtask
	pages    map[uint32]*pb.PlanPage
	runs     map[string]Run
	obsolete map[string]Run
	// The caches below are nil until they are needed.
	sortedRuns []Run
	plan       *Plan
	// areRunsIngestible is false until it is known to be true.
	areRunsIngestible bool
}

// Subtask is a subtask with its claim.
type Subtask struct {
	Record      *pb.Subtask
	ModRevision int64
	// FencingToken is 0 if the subtask has no claim.
	FencingToken int64
	// ClaimModRevision rises when the holder reports activity between checkpoints.
	ClaimModRevision int64
	// Holder is the name of the worker with the claim.
	Holder string
	Lease  metakv.LeaseID
	// Kind and isDone copy Record, so that a pass over all subtasks reads only their slice.
	Kind   pb.SubtaskKind
	isDone bool
}

func (subtask *Subtask) setRecord(record *pb.Subtask, modRevision int64) {
	subtask.Record, subtask.ModRevision = record, modRevision
	subtask.Kind, subtask.isDone = record.Kind, record.Span != nil && record.IsDone()
}

// IsDone is Record.IsDone.
func (subtask Subtask) IsDone() bool { return subtask.isDone }

// IsPending reports whether the subtask is neither done nor claimed.
func (subtask Subtask) IsPending() bool { return subtask.FencingToken == 0 && !subtask.isDone }

// Run is a committed run with its key.
type Run struct {
	Record      *pb.Run
	Key         string
	ModRevision int64
}

func newState() *State {
	return &State{jobs: map[uint64]*Job{}, workers: map[string]*pb.WorkerRegistration{}}
}

// GetJob returns an active job, or nil.
func (state *State) GetJob(jobID uint64) *Job {
	if job := state.jobs[jobID]; job != nil && job.Record != nil {
		return job
	}
	return nil
}

// ListJobs returns the active jobs, oldest first.
func (state *State) ListJobs() []*Job {
	jobs := slices.DeleteFunc(slices.Collect(maps.Values(state.jobs)), func(job *Job) bool { return job.Record == nil })
	slices.SortFunc(jobs, func(left, right *Job) int { return cmp.Compare(left.Record.Id, right.Record.Id) })
	return jobs
}

// GetOnlyPlan returns the plan of the running job that has subtasks, or nil unless there is exactly one.
func (state *State) GetOnlyPlan() *pb.JobPlan {
	if jobs := slices.DeleteFunc(state.ListJobs(), func(job *Job) bool { return !job.HasRunningSubtasks() }); len(jobs) == 1 {
		return jobs[0].Record.Plan
	}
	return nil
}

// HasRunningSubtasks reports whether the job is running and has subtasks.
func (job *Job) HasRunningSubtasks() bool {
	return job.Record.State == pb.JobState_JOB_STATE_RUNNING && job.Record.SubtaskCount > 0
}

// ListWorkers returns the live workers, ordered by name.
func (state *State) ListWorkers() []*pb.WorkerRegistration {
	return slices.SortedFunc(maps.Values(state.workers), func(left, right *pb.WorkerRegistration) int {
		return strings.Compare(left.Name, right.Name)
	})
}

// HasWorker reports whether a worker is registered under name.
func (state *State) HasWorker(name string) bool { return state.workers[name] != nil }

// applyEntry updates the state from a put or a delete. It ignores unknown keys.
func (state *State) applyEntry(entry metakv.Entry) error {
	if entry.Key == metakv.OwnerKey {
		state.Owner = entry
		return nil
	}
	if name, isWorker := strings.CutPrefix(entry.Key, workerPrefix); isWorker {
		return applyToMap(state.workers, name, entry, &pb.WorkerRegistration{})
	}
	path, isJobKey := strings.CutPrefix(entry.Key, statusPrefix)
	if !isJobKey {
		if path, isJobKey = strings.CutPrefix(entry.Key, dataPrefix); !isJobKey {
			return nil
		}
	}
	jobName, path, _ := strings.Cut(path, "/")
	jobID, err := strconv.ParseUint(jobName, 10, 64)
	if err != nil {
		return fmt.Errorf("decode key %q: %w", entry.Key, err)
	}
	job := state.jobs[jobID]
	switch {
	case !entry.Exists() && (job == nil || path == "job"):
		delete(state.jobs, jobID)
		return nil
	case job == nil:
		job = &Job{pages: map[uint32]*pb.PlanPage{}, runs: map[string]Run{}, obsolete: map[string]Run{}}
		state.jobs[jobID] = job
	}
	return job.applyEntry(path, entry)
}

func (job *Job) applyEntry(path string, entry metakv.Entry) error {
	kind, name, _ := strings.Cut(path, "/")
	switch kind {
	case "job":
		job.Record, job.ModRevision, job.areRunsIngestible = &pb.Job{}, entry.ModRevision, false
		return decodeJob(entry, job.Record)
	case "runs":
		job.sortedRuns, job.areRunsIngestible = nil, false
		return applyRun(job.runs, entry)
	case "obsolete":
		return applyRun(job.obsolete, entry)
	}
	number, err := strconv.ParseUint(name, 10, 32)
	if err != nil || (number == 0 && kind != "pages") {
		return fmt.Errorf("decode key %q: %q is not a valid number", entry.Key, name)
	}
	if kind == "pages" {
		return applyToMap(job.pages, uint32(number), entry, &pb.PlanPage{})
	}
	for uint64(len(job.subtasks)) < number {
		job.subtasks = append(job.subtasks, Subtask{})
	}
	subtask := &job.subtasks[number-1]
	if kind == "claims" {
		subtask.FencingToken, subtask.Holder, subtask.Lease = entry.CreateRevision, string(entry.Value), entry.Lease
		subtask.ClaimModRevision = entry.ModRevision
		return nil
	}
	record := &pb.Subtask{}
	err = decodeRecord(entry, record)
	subtask.setRecord(record, entry.ModRevision)
	return err
}

func applyToMap[Key comparable, Value Record](records map[Key]Value, key Key, entry metakv.Entry, record Value) error {
	if !entry.Exists() {
		delete(records, key)
		return nil
	}
	records[key] = record
	return decodeRecord(entry, record)
}

func applyRun(runs map[string]Run, entry metakv.Entry) error {
	if !entry.Exists() {
		delete(runs, entry.Key)
		return nil
	}
	runs[entry.Key] = Run{Record: &pb.Run{}, Key: entry.Key, ModRevision: entry.ModRevision}
	return decodeRecord(entry, runs[entry.Key].Record)
}

// GetSubtasks returns the active subtasks; element i has id i+1. The slice is valid only while the
// state is locked.
func (job *Job) GetSubtasks() []Subtask { return job.subtasks[:job.Record.SubtaskCount] }

// GetSubtask returns an active subtask, or the zero value if the job is nil or has no such subtask.
func (job *Job) GetSubtask(subtaskID uint64) Subtask {
	if job == nil || subtaskID > job.Record.SubtaskCount {
		return Subtask{}
	}
	return job.subtasks[subtaskID-1]
}

// GetRuns returns the committed runs in row key order. The slice is immutable.
func (job *Job) GetRuns() []Run {
	if job.sortedRuns == nil {
		job.sortedRuns = slices.SortedFunc(maps.Values(job.runs), func(left, right Run) int {
			return cmp.Or(bytes.Compare(left.Record.Span.StartKey, right.Record.Span.StartKey), strings.Compare(left.Key, right.Key))
		})
	}
	return job.sortedRuns
}

// GetObsoleteRuns returns the lists of files that combining has replaced.
func (job *Job) GetObsoleteRuns() []Run {
	return slices.SortedFunc(maps.Values(job.obsolete), func(left, right Run) int { return strings.Compare(left.Key, right.Key) })
}

// GetPlan returns the plan of a job, which is empty until its record has a Plan.
func (job *Job) GetPlan() *Plan {
	if job.Record.Plan == nil {
		return &Plan{}
	}
	if job.plan == nil {
		job.plan = &Plan{}
		for pageIndex := range job.Record.Plan.GetPageCount() {
			job.plan.PartitionKeys = append(job.plan.PartitionKeys, job.pages[pageIndex].PartitionKeys...)
			job.plan.ScanKeys = append(job.plan.ScanKeys, job.pages[pageIndex].ScanKeys...)
		}
	}
	return job.plan
}

// HasUnfinished reports whether a subtask of the kind is not done.
func (job *Job) HasUnfinished(kind pb.SubtaskKind) bool {
	return slices.ContainsFunc(job.GetSubtasks(), func(subtask Subtask) bool {
		return subtask.Kind == kind && !subtask.isDone
	})
}

// IsReadyToIngest reports whether the runs are final: they tile the source and need no combining.
func (job *Job) IsReadyToIngest() bool {
	if job.Record.SourceSpan == nil || job.HasUnfinished(pb.SubtaskKind_SUBTASK_KIND_SCAN) || job.HasUnfinished(pb.SubtaskKind_SUBTASK_KIND_COMBINE) ||
		len(job.runs) > int(job.Record.Plan.MaxMergeWidth) {
		return false
	}
	job.areRunsIngestible = job.areRunsIngestible || AreRunsIngestible(job.GetRuns(), job.Record.SourceSpan)
	return job.areRunsIngestible
}

// IsCoarse reports whether a slice of the run holds several partitions.
func (run Run) IsCoarse() bool {
	return len(run.Record.Parts) > 0 && run.Record.Parts[0].PartitionsPerSlice > 0
}

// AreRunsIngestible reports whether the ordered runs tile sourceSpan, and none is coarse.
func AreRunsIngestible(runs []Run, sourceSpan *pb.Span) bool {
	return AreRunsTiling(runs, sourceSpan) && !slices.ContainsFunc(runs, Run.IsCoarse)
}

// AreRunsTiling reports whether the ordered runs cover every key of span exactly once.
func AreRunsTiling(runs []Run, span *pb.Span) bool {
	nextKey := span.StartKey
	for _, run := range runs {
		if !bytes.Equal(run.Record.Span.StartKey, nextKey) {
			return false
		}
		nextKey = run.Record.Span.EndKey
	}
	return bytes.Equal(nextKey, span.EndKey)
}
