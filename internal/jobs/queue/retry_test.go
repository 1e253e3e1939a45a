package queue

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/rpc/pb"
)

// overtakenStore applies its first transaction, calls beforeRetry and loses the response.
type overtakenStore struct {
	metakv.Store
	beforeRetry func()
	hasFailed   bool
}

func (store *overtakenStore) Commit(ctx context.Context, conditions []metakv.Condition, operations ...metakv.Operation) (metakv.CommitResult, error) {
	result, err := store.Store.Commit(ctx, conditions, operations...)
	if store.hasFailed {
		return result, err
	}
	store.hasFailed = true
	store.beforeRetry()
	return metakv.CommitResult{}, errors.New("the response was lost")
}

func TestRetriedRequestKeepsLaterRequest(t *testing.T) {
	ctx, client := t.Context(), newTestClient()
	newOvertakenClient := func(sendLaterRequest func() error) *Client {
		return NewClient(client.runtime, &overtakenStore{Store: client.store, beforeRetry: func() { require.NoError(t, sendLaterRequest()) }})
	}
	t.Run("pause", func(t *testing.T) {
		jobID, err := client.Submit(ctx, testTable, testIndexes)
		require.NoError(t, err)
		require.NoError(t, newOvertakenClient(func() error { return client.Resume(ctx, jobID) }).Pause(ctx, jobID))
		job, _, err := client.readJob(ctx, jobID)
		require.NoError(t, err)
		require.NotEqual(t, pb.JobState_JOB_STATE_PAUSED, job.State)
	})
	t.Run("row limit", func(t *testing.T) {
		require.NoError(t, newOvertakenClient(func() error { return client.SetRowLimit(ctx, 5) }).SetRowLimit(ctx, 77))
		limit, err := client.GetRowLimit(ctx)
		require.NoError(t, err)
		require.EqualValues(t, 5, limit)
	})
}
