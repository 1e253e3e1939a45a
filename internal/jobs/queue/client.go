package queue

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// ErrJobNotFound means that no job has the id.
var ErrJobNotFound = errors.New("job not found")

// ErrInvalidState means that a control does not apply to the job's state.
var ErrInvalidState = errors.New("invalid job state")

// Client submits, controls and reports jobs. It is safe for concurrent use. Its methods retry
// until their context ends.
type Client struct {
	runtime concurrency.Runtime
	store   metakv.Store
}

// NewClient returns a client of the queue in store.
func NewClient(runtime concurrency.Runtime, store metakv.Store) *Client {
	return &Client{runtime: runtime, store: store}
}

// Submit queues one job that builds all indexes in one scan and makes them public together. The
// owner sets their keyspace ids and states. It starts the drop of replaced in the same transaction.
func (client *Client) Submit(ctx context.Context, table *pb.Table, indexes []*pb.Index, replaced ...*pb.Index) (jobID uint64, err error) {
	if len(indexes) == 0 || len(indexes) > pb.MaxIndexCount {
		return 0, fmt.Errorf("a job has %d indexes, expected 1 to %d", len(indexes), pb.MaxIndexCount)
	}
	job := &pb.Job{ReplacedIndexes: replaced}
	for _, index := range indexes {
		index = index.CloneVT()
		index.KeyspaceId, index.State, index.Encoding = 0, pb.IndexState_INDEX_STATE_ABSENT, max(index.Encoding, pb.CurrentKeyEncoding)
		job.Indexes = append(job.Indexes, index)
	}
	return client.SubmitJob(ctx, table, job)
}

// DropIndex removes an index and returns once it is absent. It cancels the job that is building the
// index, with all indexes of that job. If there is no such index, the error is a *pb.JobFailure of
// kind FAILURE_KIND_INDEX_NOT_FOUND.
func (client *Client) DropIndex(ctx context.Context, table *pb.Table, indexName string) error {
	hasName := func(index *pb.Index) bool { return strings.EqualFold(index.Name, indexName) }
	jobs, err := client.ListActiveJobs(ctx, table.TableId)
	if err != nil {
		return err
	}
	index := table.FindIndex(indexName)
	isPublic := index.GetState() == pb.IndexState_INDEX_STATE_PUBLIC
	for _, job := range jobs {
		if isPublic || job.Kind != pb.JobKind_JOB_KIND_INDEX_BUILD || !slices.ContainsFunc(job.Indexes, hasName) {
			continue
		}
		if err := client.Cancel(ctx, job.Id); err != nil && !errors.Is(err, ErrInvalidState) {
			return err
		}
		finished, err := client.WaitForFinalRecord(ctx, job.Id)
		if err != nil || finished.State == pb.JobState_JOB_STATE_ROLLED_BACK {
			return err
		}
		index = finished.Indexes[slices.IndexFunc(finished.Indexes, hasName)]
		break
	}
	if index == nil {
		return pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_INDEX_NOT_FOUND, "table %s.%s has no index %q", table.Database, table.Name, indexName)
	}
	jobID, err := client.SubmitDrop(ctx, table, index)
	if err != nil {
		return err
	}
	return client.Wait(ctx, jobID)
}

// SubmitDrop queues a job that removes indexes. For the last index of an AUTO_INCREMENT column, it waits for the table's earlier builds.
func (client *Client) SubmitDrop(ctx context.Context, table *pb.Table, indexes ...*pb.Index) (jobID uint64, err error) {
	return client.SubmitJob(ctx, table, MakeDropJob(indexes...))
}

// MakeDropJob returns the job of SubmitDrop.
func MakeDropJob(indexes ...*pb.Index) *pb.Job {
	return &pb.Job{Kind: pb.JobKind_JOB_KIND_INDEX_DROP, IsIrreversible: true, Indexes: indexes}
}

// ListActiveJobs returns the unfinished jobs of a table.
func (client *Client) ListActiveJobs(ctx context.Context, tableID uint64) (jobs []*pb.Job, err error) {
	state, err := client.readState(ctx, statusPrefix)
	if err != nil {
		return nil, err
	}
	for _, job := range state.ListJobs() {
		if job.Record.TableId == tableID {
			jobs = append(jobs, job.Record)
		}
	}
	return jobs, nil
}

// RollbackNoticeDelay is how long a gateway may use a result of ListRollbacks.
const RollbackNoticeDelay = time.Second

// jobPageLength bounds the claims and subtasks of one job that ListRollbacks reads.
const jobPageLength = 32

// ListRollbacks returns the jobs that are rolling back, and a revision that includes the start of each rollback.
func (client *Client) ListRollbacks(ctx context.Context) (jobs []*pb.Job, revision int64, err error) {
	state := newState()
	for afterKey := ""; ; {
		entries, err := client.store.ListPage(ctx, statusPrefix, afterKey, jobPageLength)
		if err != nil {
			return nil, 0, fmt.Errorf("read the job queue: %w", err)
		}
		for _, entry := range entries {
			if err := state.applyEntry(entry); err != nil {
				return nil, 0, err
			}
		}
		if len(entries) < jobPageLength {
			break
		}
		// The next page skips the other claims or subtasks of this job. A job's own record precedes only its subtasks.
		lastKey := entries[len(entries)-1].Key
		afterKey = lastKey[:strings.LastIndexByte(lastKey, '/')+1] + "\xff"
	}
	for _, job := range state.ListJobs() {
		if job.Record.State == pb.JobState_JOB_STATE_ROLLING_BACK {
			jobs, revision = append(jobs, job.Record), max(revision, job.ModRevision)
		}
	}
	return jobs, revision, nil
}

// SubmitJob completes and queues job, whose kind the cluster version must allow. If table is not nil, the job fails once it is dropped.
func (client *Client) SubmitJob(ctx context.Context, table *pb.Table, job *pb.Job) (jobID uint64, err error) {
	for {
		conditions, operations, err := client.PrepareSubmission(ctx, table, job)
		if err != nil {
			return 0, err
		}
		result, err := CommitUntilKnown(ctx, client.runtime, client.store, conditions, operations...)
		if err != nil || result.IsApplied {
			return job.Id, err
		}
		// An attempt with an unknown outcome may have taken the id.
		stored, _, err := client.readJob(ctx, job.Id)
		if err != nil || stored.RequestId == job.RequestId {
			return job.Id, err
		}
	}
}

// PrepareSubmission completes job and returns the etcd transaction that queues it. That fails if another job takes the id first.
func (client *Client) PrepareSubmission(ctx context.Context, table *pb.Table, job *pb.Job) ([]metakv.Condition, []metakv.Operation, error) {
	if table != nil {
		job.TableId, job.TableName, job.SwitchTimestamp = table.TableId, table.Database+"."+table.Name, table.SwitchTimestamp
	}
	counter, lastID, err := client.readNumber(ctx, lastJobIDKey)
	job.Id, job.RequestId, job.Counters = lastID+1, client.runtime.Uint64(), &pb.JobCounters{}
	job.CreatedUnixMilliseconds = client.runtime.Now().UnixMilli()
	return []metakv.Condition{metakv.RequireModifiedAt(lastJobIDKey, counter.ModRevision)},
		[]metakv.Operation{metakv.Put(lastJobIDKey, strconv.AppendUint(nil, job.Id, 10)), metakv.Put(MakeJobKey(job.Id), encodeJob(job))}, err
}

// Wait returns nil once the job, and the drop of the indexes that it replaces, has succeeded. After a rollback it returns the cause, a
// *pb.JobFailure. The job continues if ctx ends.
func (client *Client) Wait(ctx context.Context, jobID uint64) error {
	job, err := client.WaitForFinalRecord(ctx, jobID)
	if err == nil && job.Failure != nil {
		return job.Failure
	}
	if err == nil && job.DropJobId != 0 {
		return client.Wait(ctx, job.DropJobId)
	}
	return err
}

// WaitForFinalRecord returns the record of a job once it has succeeded or rolled back.
func (client *Client) WaitForFinalRecord(ctx context.Context, jobID uint64) (*pb.Job, error) {
	var backoff concurrency.Backoff
	for {
		job, entry, err := client.readJob(ctx, jobID)
		if err != nil || job.IsFinished() {
			return job, err
		}
		// The job key is listed again for a current revision: a watch from an old one may be compacted.
		entries, revision, err := client.store.List(ctx, entry.Key)
		if err != nil {
			return nil, err
		}
		if len(entries) == 0 {
			continue
		}
		if client.store.Watch(ctx, makeHistoryKey(jobID), revision, func([]metakv.Entry) bool { return false }) != nil {
			if err := backoff.Wait(ctx, client.runtime); err != nil {
				return nil, err
			}
		}
	}
}

// Pause stops a queued or running job. No checkpoint commits after it returns.
func (client *Client) Pause(ctx context.Context, jobID uint64) error {
	return client.updateJobOnce(ctx, jobID, func(job *pb.Job) error {
		if job.IsFinished() || job.IsIrreversible || job.State == pb.JobState_JOB_STATE_ROLLING_BACK {
			return makeStateError(job, "pause")
		}
		if job.State != pb.JobState_JOB_STATE_PAUSED || job.IsPausedByFullDisk {
			job.State, job.IsPausedByFullDisk, job.WaitReason = pb.JobState_JOB_STATE_PAUSED, false, ""
			AddJobEvent(job, client.runtime.Now(), "pause", "paused by request")
		}
		return nil
	})
}

// Resume continues a paused job. It has no effect on a queued, running or successful job.
func (client *Client) Resume(ctx context.Context, jobID uint64) error {
	return client.updateJobOnce(ctx, jobID, func(job *pb.Job) error {
		if job.State == pb.JobState_JOB_STATE_ROLLING_BACK || job.State == pb.JobState_JOB_STATE_ROLLED_BACK {
			return makeStateError(job, "resume")
		}
		if job.State == pb.JobState_JOB_STATE_PAUSED {
			ResumeJob(job, client.runtime.Now(), "resumed by request")
		}
		return nil
	})
}

// Cancel starts the rollback of a job, unless it has succeeded or is irreversible. Wait returns once it is complete.
func (client *Client) Cancel(ctx context.Context, jobID uint64) error {
	return client.UpdateJob(ctx, jobID, func(job *pb.Job) error {
		if job.State == pb.JobState_JOB_STATE_SUCCEEDED || job.IsIrreversible {
			return makeStateError(job, "cancel")
		}
		if !job.IsFinished() {
			StartRollback(job, client.runtime.Now(), pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_CANCELLED, "job %d was cancelled", jobID))
		}
		return nil
	})
}

func makeStateError(job *pb.Job, action string) error {
	if job.IsIrreversible && !job.IsFinished() {
		return fmt.Errorf("%w: cannot %s job %d, because its %s is irreversible", ErrInvalidState, action, job.Id, FormatJobKind(job.Kind))
	}
	return fmt.Errorf("%w: cannot %s job %d, which is %s", ErrInvalidState, action, job.Id, FormatState(job))
}

// UpdateJob applies update to the job's record, active or final, by compare-and-swap. After an
// unknown commit outcome, update may be called again on its own result.
func (client *Client) UpdateJob(ctx context.Context, jobID uint64, update func(job *pb.Job) error) error {
	for {
		previous, entry, err := client.readJob(ctx, jobID)
		if err != nil {
			return err
		}
		job := previous.CloneVT()
		if err := update(job); err != nil || job.EqualVT(previous) {
			return err
		}
		result, err := CommitUntilKnown(ctx, client.runtime, client.store,
			[]metakv.Condition{metakv.RequireModifiedAt(entry.Key, entry.ModRevision)}, MakeJobOperations(job)...)
		if err != nil || result.IsApplied {
			return err
		}
	}
}

// updateJobOnce is UpdateJob for an update that adds an event whenever it changes the job. That event
// shows whether an attempt with an unknown outcome was applied.
func (client *Client) updateJobOnce(ctx context.Context, jobID uint64, update func(job *pb.Job) error) error {
	var addedEvent *pb.JobEvent
	return client.UpdateJob(ctx, jobID, func(job *pb.Job) error {
		if slices.ContainsFunc(job.Events, addedEvent.EqualVT) {
			return nil
		}
		err := update(job)
		if len(job.Events) > 0 {
			addedEvent = job.Events[len(job.Events)-1]
		}
		return err
	})
}

// readJob returns the active or the final record of a job.
func (client *Client) readJob(ctx context.Context, jobID uint64) (*pb.Job, metakv.Entry, error) {
	for _, key := range []string{MakeJobKey(jobID), makeHistoryKey(jobID)} {
		entry, err := client.store.Get(ctx, key)
		if err != nil {
			return nil, entry, fmt.Errorf("read job %d: %w", jobID, err)
		}
		if entry.Exists() {
			job := &pb.Job{}
			return job, entry, decodeJob(entry, job)
		}
	}
	return nil, metakv.Entry{}, fmt.Errorf("%w: id=%d", ErrJobNotFound, jobID)
}

// ListWorkers returns the live workers, ordered by name.
func (client *Client) ListWorkers(ctx context.Context) ([]*pb.WorkerRegistration, error) {
	state, err := client.readState(ctx, workerPrefix)
	if err != nil {
		return nil, err
	}
	return state.ListWorkers(), nil
}

// readState returns the part of the queue under prefix.
func (client *Client) readState(ctx context.Context, prefix string) (*State, error) {
	entries, _, err := client.store.List(ctx, prefix)
	if err != nil {
		return nil, fmt.Errorf("read the job queue: %w", err)
	}
	state := newState()
	for _, entry := range entries {
		if err := state.applyEntry(entry); err != nil {
			return nil, err
		}
	}
	return state, nil
}

// GetRowLimit returns the cluster-wide limit on rows per second and phase. 0 = no limit.
func (client *Client) GetRowLimit(ctx context.Context) (uint64, error) {
	_, limit, err := client.readNumber(ctx, rowLimitKey)
	return limit, err
}

// SetRowLimit durably sets the limit that GetRowLimit returns. Running jobs follow it at once.
func (client *Client) SetRowLimit(ctx context.Context, rowsPerSecond uint64) error {
	return client.WriteSetting(ctx, RowLimitSetting, rowsPerSecond)
}

func (client *Client) readNumber(ctx context.Context, key string) (metakv.Entry, uint64, error) {
	entry, err := client.store.Get(ctx, key)
	if err != nil || !entry.Exists() {
		return entry, 0, err
	}
	number, err := strconv.ParseUint(string(entry.Value), 10, 64)
	if err != nil {
		return entry, 0, fmt.Errorf("decode key %q: %w", key, err)
	}
	return entry, number, nil
}

// CommitUntilKnown repeats a transaction until etcd answers. The operations must falsify one of the
// conditions, so that the transaction applies at most once. If the result is not applied, an earlier
// attempt may have been, and none can be later.
func CommitUntilKnown(ctx context.Context, runtime concurrency.Runtime, store metakv.Store,
	conditions []metakv.Condition, operations ...metakv.Operation,
) (metakv.CommitResult, error) {
	var backoff concurrency.Backoff
	for {
		result, err := store.Commit(ctx, conditions, operations...)
		if err == nil || errors.Is(err, metakv.ErrLeaseNotFound) || errors.Is(err, metakv.ErrInvalidTransaction) {
			return result, err
		}
		if waitErr := backoff.Wait(ctx, runtime); waitErr != nil {
			return result, fmt.Errorf("%w; last commit error: %w", waitErr, err)
		}
	}
}
