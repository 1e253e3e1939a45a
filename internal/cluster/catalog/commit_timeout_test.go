package catalog

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
)

type deadlineRecordingStore struct {
	metakv.Store
	deadline time.Time
}

func (store *deadlineRecordingStore) Commit(ctx context.Context, _ []metakv.Condition, _ ...metakv.Operation) (metakv.CommitResult, error) {
	store.deadline, _ = ctx.Deadline()
	return metakv.CommitResult{IsApplied: true}, nil
}

func TestCommitTimeoutGrowsWithTheTransaction(t *testing.T) {
	store, startTime := &deadlineRecordingStore{}, time.Now()
	_, _, err := New(concurrency.System, store, nil).commitOperations(t.Context(), nil, metakv.Put("key", make([]byte, 6<<20)))
	require.NoError(t, err)
	require.Greater(t, store.deadline.Sub(startTime), commitTimeout+6*time.Second)
}
