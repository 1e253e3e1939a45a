package worker

import (
	"context"
	"errors"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// claimSubtask returns an execution that holds the claim on a subtask of the keys ["a", "z").
func claimSubtask(t *testing.T) *Execution {
	runtime, store := concurrency.System, metakvtest.NewMemory(concurrency.System)
	subtask := &pb.Subtask{Span: &pb.Span{StartKey: []byte("a"), EndKey: []byte("z")}}
	result, err := store.Commit(t.Context(), nil, queue.PutNewSubtask(1, 1, subtask), metakv.Put(queue.MakeClaimKey(1, 1), nil))
	require.NoError(t, err)
	config := Config{Runtime: runtime, Metadata: store, Mirror: queue.NewMirror(runtime, store, slog.Default())}
	return &Execution{
		worker: &worker{Config: config}, id: subtaskID{1, 1}, SessionContext: t.Context(),
		Claim: &pb.Claim{Key: queue.MakeClaimKey(1, 1), FencingToken: result.Revision}, Subtask: subtask, modRevision: result.Revision,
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
		return task.CommitCheckpoint(t.Context(), Checkpoint{NextKey: []byte(nextKey), Operations: []metakv.Operation{metakv.Put(queue.MakeRunKey(1, nextKey), nil)}})
	}
	require.ErrorContains(t, commitRun("m"), "injected read error")
	require.ErrorIs(t, commitRun("f"), ErrInputChanged)
	runs, _, err := store.List(t.Context(), queue.MakeRunKey(1, ""))
	require.NoError(t, err)
	require.Len(t, runs, 1)
	require.Equal(t, "m", string(task.Subtask.NextKey))
}
