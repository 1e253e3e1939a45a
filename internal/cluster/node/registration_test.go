package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/platform/concurrency"
)

// delayingStore fails its first commit, and applies it later.
type delayingStore struct {
	metakv.Store
	hasDelayed bool
}

func (store *delayingStore) Commit(ctx context.Context, conditions []metakv.Condition, operations ...metakv.Operation) (metakv.CommitResult, error) {
	if store.hasDelayed {
		return store.Store.Commit(ctx, conditions, operations...)
	}
	store.hasDelayed = true
	time.AfterFunc(livenessTTL/2, func() { _, _ = store.Store.Commit(context.WithoutCancel(ctx), conditions, operations...) })
	return metakv.CommitResult{}, context.DeadlineExceeded
}

func TestNodeStaysAliveAfterDelayedRegistration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := metakvtest.NewMemory(concurrency.System)
		t.Cleanup(func() { time.Sleep(time.Hour) })
		go maintainRegistration(t.Context(), &delayingStore{Store: store}, Record{Name: "gateway-1"}, func() {})
		time.Sleep(3 * livenessTTL)
		records, err := ListRecords(t.Context(), store)
		require.NoError(t, err)
		require.True(t, records[0].IsAlive)
	})
}

func TestFailedRoleIsNotRecordedAsStopped(t *testing.T) {
	store := metakvtest.NewMemory(concurrency.System)
	ctx, cancel := context.WithCancelCause(t.Context())
	maintainRegistration(ctx, store, Record{Name: "gateway-1"}, func() { cancel(errRoleExited) })
	records, err := ListRecords(t.Context(), store)
	require.NoError(t, err)
	require.Equal(t, []Record{{Name: "gateway-1"}}, records)
}
