package queue

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

var (
	testTable   = &pb.Table{TableId: 1, Database: "shop", Name: "orders"}
	testIndexes = []*pb.Index{{Name: "idx_customer"}}
)

// lossyStore applies every transaction and loses the response of every other one.
type lossyStore struct {
	metakv.Store
	commitCount int
}

func (store *lossyStore) Commit(ctx context.Context, conditions []metakv.Condition, operations ...metakv.Operation) (metakv.CommitResult, error) {
	result, err := store.Store.Commit(ctx, conditions, operations...)
	if store.commitCount++; store.commitCount%2 == 1 {
		return metakv.CommitResult{}, errors.New("the response was lost")
	}
	return result, err
}

func newTestClient() *Client {
	return NewClient(concurrency.System, metakvtest.NewMemory(concurrency.System))
}

func commitOperations(t *testing.T, client *Client, operations ...metakv.Operation) {
	_, err := client.store.Commit(t.Context(), nil, operations...)
	require.NoError(t, err)
}

func getStatus(t *testing.T, client *Client, jobID uint64) *JobStatus {
	status, err := client.GetStatus(t.Context(), jobID)
	require.NoError(t, err)
	return status
}

// startScan stores a running job of 1,000 rows with one claimed scan subtask and one ingest subtask.
func startScan(t *testing.T, client *Client, scan *pb.Subtask) uint64 {
	jobID, err := client.Submit(t.Context(), testTable, testIndexes)
	require.NoError(t, err)
	span := &pb.Span{StartKey: []byte("a"), EndKey: []byte("z")}
	scan.Id, scan.Span, scan.NextKey = 1, span, []byte("m")
	ingest := &pb.Subtask{Id: 2, Kind: pb.SubtaskKind_SUBTASK_KIND_INGEST, Span: span, NextKey: span.StartKey}
	commitOperations(t, client,
		metakv.Put(MakeSubtaskKey(jobID, 1), Encode(scan)), metakv.Put(MakeSubtaskKey(jobID, 2), Encode(ingest)),
		metakv.Put(MakeClaimKey(jobID, 1), []byte("worker-1")), metakv.Put(MakeWorkerKey("worker-1"), nil))
	require.NoError(t, client.UpdateJob(t.Context(), jobID, func(job *pb.Job) error {
		job.State, job.Step, job.SubtaskCount, job.OwnerTerm = pb.JobState_JOB_STATE_RUNNING, pb.JobStep_JOB_STEP_BACKFILL, 2, 1
		job.Plan = &pb.JobPlan{EstimatedRowCount: 1000, CheckpointRowLimit: 100}
		return nil
	}))
	return jobID
}

func TestSubmitCreatesOneJobAfterUnknownOutcome(t *testing.T) {
	client := NewClient(concurrency.System, &lossyStore{Store: metakvtest.NewMemory(concurrency.System)})
	for expectedID := uint64(1); expectedID <= 3; expectedID++ {
		jobID, err := client.Submit(t.Context(), testTable, testIndexes)
		require.NoError(t, err)
		require.Equal(t, expectedID, jobID)
	}
	statuses, err := client.ListStatuses(t.Context())
	require.NoError(t, err)
	require.Len(t, statuses, 3)
}

func TestControlsEndClaims(t *testing.T) {
	client := newTestClient()
	jobID := startScan(t, client, &pb.Subtask{})
	require.Len(t, getStatus(t, client, jobID).ActiveSubtasks, 1)

	require.NoError(t, client.Pause(t.Context(), jobID))
	status := getStatus(t, client, jobID)
	require.Equal(t, "paused", status.State)
	require.Empty(t, status.ActiveSubtasks)

	require.NoError(t, client.Resume(t.Context(), jobID))
	require.Equal(t, "running", getStatus(t, client, jobID).State)

	require.NoError(t, client.Cancel(t.Context(), jobID))
	require.Equal(t, "rolling_back", getStatus(t, client, jobID).State)
	require.ErrorIs(t, client.Pause(t.Context(), jobID), ErrInvalidState)
	require.ErrorIs(t, client.Resume(t.Context(), jobID), ErrInvalidState)
	require.ErrorIs(t, client.Cancel(t.Context(), jobID+1), ErrJobNotFound)
}

func TestWaitReturnsCauseOfRollback(t *testing.T) {
	client := newTestClient()
	jobID := startScan(t, client, &pb.Subtask{})
	results := make(chan error)
	go func() { results <- client.Wait(t.Context(), jobID) }()
	require.NoError(t, client.Cancel(t.Context(), jobID))
	require.NoError(t, client.UpdateJob(t.Context(), jobID, func(job *pb.Job) error {
		job.State, job.SubtaskCount = pb.JobState_JOB_STATE_ROLLED_BACK, 0
		return nil
	}))
	failure, _ := errors.AsType[*pb.JobFailure](<-results)
	require.Equal(t, pb.FailureKind_FAILURE_KIND_CANCELLED, failure.GetKind())
	entries, _, err := client.store.List(t.Context(), statusPrefix)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestStatusHasDocumentedFields(t *testing.T) {
	client := newTestClient()
	jobID := startScan(t, client, &pb.Subtask{Counters: &pb.JobCounters{ScannedRowCount: 400, StaleEpochRejectionCount: 3}})
	data, err := json.Marshal(getStatus(t, client, jobID))
	require.NoError(t, err)
	var fields map[string]any
	require.NoError(t, json.Unmarshal(data, &fields))
	require.Subset(t, fields, map[string]any{
		"id": 1.0, "table": "shop.orders", "indexes": []any{"idx_customer"}, "state": "running", "phase": "scan", "error": "",
		"rows_total": 1000.0, "rows_scanned": 400.0, "rows_ingested": 0.0, "checkpoint_row_limit": 100.0,
		"stale_epoch_rejection_count": 3.0, "stale_token_rejection_count": 0.0,
	})
	require.Subset(t, fields["active_subtasks"].([]any)[0], map[string]any{"id": 1.0, "phase": "scan", "worker": "worker-1"})
}

func TestSummaryKeepsRareEvents(t *testing.T) {
	job := &Job{Record: &pb.Job{Counters: &pb.JobCounters{}, SubtaskCount: 1000, Events: []*pb.JobEvent{{Kind: "owner"}}}}
	for id := range int64(1000) {
		job.subtasks = append(job.subtasks, Subtask{Record: &pb.Subtask{Events: []*pb.JobEvent{{UnixMilliseconds: id + 1, Kind: ClaimEventKind}}}})
	}
	events := job.MakeSummary().Events
	require.Len(t, events, maxJobEventCount)
	require.Equal(t, "owner", events[0].Kind)
}

func TestMirrorHidesUnactivatedSubtasks(t *testing.T) {
	client := newTestClient()
	mirror := NewMirror(concurrency.System, client.store, slog.Default())
	go mirror.Run(t.Context())
	jobID := startScan(t, client, &pb.Subtask{})
	commitOperations(t, client, metakv.Put(MakeSubtaskKey(jobID, 3), Encode(&pb.Subtask{Id: 3})), metakv.Put(metakv.OwnerKey, []byte("worker-1")))
	require.NoError(t, mirror.WaitForState(t.Context(), func(state *State) bool { return state.Owner.Exists() }))
	mirror.ReadState(func(state *State) {
		require.Len(t, state.GetJob(jobID).GetSubtasks(), 2)
		require.Nil(t, state.GetJob(jobID).GetSubtask(3).Record)
	})
}

func TestStatusReportsMismatchOfVerification(t *testing.T) {
	for _, isVerified := range []bool{false, true} {
		job := &Job{Record: &pb.Job{
			Kind: pb.JobKind_JOB_KIND_INDEX_VERIFY, State: pb.JobState_JOB_STATE_SUCCEEDED, Indexes: testIndexes, Counters: &pb.JobCounters{},
			Details: &pb.Job_VerificationResult{VerificationResult: &pb.VerificationResult{IsVerified: isVerified}},
		}}
		require.Equal(t, !isVerified, job.makeStatus(statusEnvironment{}).IsMismatched)
	}
}

func TestClaimsDoNotDisplaceEarlierPhasesFromTheTimeline(t *testing.T) {
	job := &pb.Job{}
	AddJobEvent(job, time.Time{}, "phase", "first")
	for range maxJobEventCount {
		AddJobEvent(job, time.Time{}, ClaimEventKind, "claim")
	}
	require.Len(t, job.Events, maxJobEventCount/2)
	require.Equal(t, "first", job.Events[0].Message)
}
