package owner

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// delayingStore holds back the first transaction that starts with delayedKey, and ends its caller's context.
type delayingStore struct {
	metakv.Store
	delayedKey    string
	cancel        context.CancelFunc
	commitDelayed func()
}

func (store *delayingStore) Commit(ctx context.Context, conditions []metakv.Condition, operations ...metakv.Operation) (metakv.CommitResult, error) {
	if operations[0].Key != store.delayedKey || store.commitDelayed != nil {
		return store.Store.Commit(ctx, conditions, operations...)
	}
	store.commitDelayed = func() { _, _ = store.Store.Commit(context.WithoutCancel(ctx), conditions, operations...) }
	store.cancel()
	return metakv.CommitResult{}, ctx.Err()
}

func TestDelayedPageDoesNotReplaceThatOfALaterAttempt(t *testing.T) {
	makeOperations := func(value string) (operations []metakv.Operation) {
		for index := range 3 * MaxPageOperationCount {
			operations = append(operations, metakv.Put(fmt.Sprint("page/", index), []byte(value)))
		}
		return operations
	}
	firstContext, cancel := context.WithCancel(t.Context())
	store := &delayingStore{Store: metakvtest.NewMemory(concurrency.System), delayedKey: fmt.Sprint("page/", MaxPageOperationCount), cancel: cancel}
	job := &pb.Job{Id: 1, State: pb.JobState_JOB_STATE_RUNNING}
	result, err := store.Commit(t.Context(), nil, append(queue.MakeJobOperations(job), metakv.Put(metakv.OwnerKey, nil))...)
	require.NoError(t, err)
	term := &Term{Config: Config{Runtime: concurrency.System, Metadata: store}, Claim: &pb.Claim{Key: metakv.OwnerKey, FencingToken: result.Revision}}
	driver := &Driver{Term: term, JobID: job.Id, Job: job, modRevision: result.Revision}

	_, err = driver.WritePages(firstContext, makeOperations("first"))
	require.ErrorIs(t, err, context.Canceled)
	lastPage, err := driver.WritePages(t.Context(), makeOperations("second"))
	require.NoError(t, err)
	store.commitDelayed()
	require.NoError(t, driver.WriteJob(t.Context(), driver.Job.CloneVT(), nil, lastPage...))

	entries, _, err := store.List(t.Context(), "page/")
	require.NoError(t, err)
	require.Len(t, entries, 3*MaxPageOperationCount)
	for _, entry := range entries {
		require.Equal(t, "second", string(entry.Value), entry.Key)
	}
}
