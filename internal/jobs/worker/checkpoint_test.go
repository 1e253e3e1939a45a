package worker

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/encoding/block"
	"rangefill/internal/jobs/entries"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/sortrun"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// claimSubtask returns an execution that holds the claim on a subtask of the keys ["a", "z").
func claimSubtask(t *testing.T) *execution {
	runtime, store := concurrency.System, metakvtest.NewMemory(concurrency.System)
	subtask := &pb.Subtask{Span: &pb.Span{StartKey: []byte("a"), EndKey: []byte("z")}}
	result, err := store.Commit(t.Context(), nil, queue.PutNewSubtask(1, 1, subtask), metakv.Put(queue.MakeClaimKey(1, 1), nil))
	require.NoError(t, err)
	config := Config{Runtime: runtime, Metadata: store, Mirror: queue.NewMirror(runtime, store, slog.Default())}
	return &execution{
		worker: &worker{Config: config, computeLimit: newStageLimit(runtime, 1)}, id: subtaskID{1, 1}, sessionContext: t.Context(),
		claim: &pb.Claim{Key: queue.MakeClaimKey(1, 1), FencingToken: result.Revision}, subtask: subtask, modRevision: result.Revision,
		job:     &pb.Job{Indexes: make([]*pb.Index, 1), Plan: &pb.JobPlan{}},
		buffers: &slotBuffers{}, slotBytes: 1 << 20, encoder: &entries.Encoder{},
	}
}

// ambiguousStore loses the response to its first commit, and then fails one read.
type ambiguousStore struct {
	metakv.Store
	commitCount, readCount int
}

func (store *ambiguousStore) Commit(ctx context.Context, conditions []metakv.Condition, operations ...metakv.Operation) (metakv.CommitResult, error) {
	result, err := store.Store.Commit(ctx, conditions, operations...)
	if store.commitCount++; store.commitCount == 1 {
		return metakv.CommitResult{}, errors.New("injected loss of a response")
	}
	return result, err
}

func (store *ambiguousStore) Get(ctx context.Context, key string) (metakv.Entry, error) {
	if store.readCount++; store.readCount == 1 {
		return metakv.Entry{}, errors.New("injected read error")
	}
	return store.Store.Get(ctx, key)
}

func TestRepeatedWorkDoesNotCommitAfterItsAmbiguousCheckpoint(t *testing.T) {
	task := claimSubtask(t)
	store := task.worker.Metadata
	task.worker.Metadata = &ambiguousStore{Store: store}
	commitRun := func(nextKey string) error {
		return task.commitCheckpoint(t.Context(), checkpoint{nextKey: []byte(nextKey), operations: []metakv.Operation{metakv.Put(queue.MakeRunKey(1, nextKey), nil)}})
	}
	require.ErrorContains(t, commitRun("m"), "injected read error")
	require.ErrorIs(t, commitRun("f"), errInputChanged)
	runs, _, err := store.List(t.Context(), queue.MakeRunKey(1, ""))
	require.NoError(t, err)
	require.Len(t, runs, 1)
	require.Equal(t, "m", string(task.subtask.NextKey))
}

type discardedOutput struct{ ingestOutput }

func (discardedOutput) write(context.Context, *pb.Span, uint64, *checkpoint) error { return nil }

func TestDigestMismatchRollsBackOnlyAfterACheckpointOfItsWindow(t *testing.T) {
	var sorted block.Vector
	for _, key := range []string{"b", "c", "d", "e"} {
		sorted.Append([]byte(key))
	}
	var writer sortrun.RunWriter
	writer.Reset(nil, nil)
	writer.AddKeys(&sorted)
	run, digest := writer.Finish()
	_, manifestBytes := sortrun.LocateManifest(0, 1)
	digest.Checksum++
	for rowLimit, isRollbackExpected := range map[uint64]bool{2: true, 4: false} {
		task := claimSubtask(t)
		task.job.Plan.CheckpointRowLimit, task.checkpointStart, task.checkpointInterval = rowLimit, time.Now(), time.Hour
		merge := task.newMerge(nil, discardedOutput{ingestOutput{task}})
		merge.window = window{span: task.subtask.Span, endPartition: 1, expected: digest}
		task.buffers.merger.Reset([]io.Reader{bytes.NewReader(run[manifestBytes:])})
		var err error
		for err == nil {
			err = merge.commitNextEntries(t.Context())
		}
		require.ErrorContains(t, err, "digest")
		_, isRollback := errors.AsType[*pb.JobFailure](err)
		require.Equal(t, isRollbackExpected, isRollback, "checkpoint_row_limit=%d", rowLimit)
	}
}
