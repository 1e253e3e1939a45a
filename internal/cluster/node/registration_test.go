package node

import (
	"context"
	"sync/atomic"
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

// slowRenewalStore fails every second renewal.
type slowRenewalStore struct {
	metakv.Store
	grantCount, renewalCount atomic.Int64
}

func (store *slowRenewalStore) GrantLease(ctx context.Context, ttl time.Duration) (metakv.LeaseID, error) {
	store.grantCount.Add(1)
	return store.Store.GrantLease(ctx, ttl)
}

func (store *slowRenewalStore) RenewLease(ctx context.Context, lease metakv.LeaseID) error {
	if store.renewalCount.Add(1)%2 == 1 {
		<-ctx.Done()
		return ctx.Err()
	}
	return store.Store.RenewLease(ctx, lease)
}

func TestSlowRenewalsCauseNoRegistration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &slowRenewalStore{Store: metakvtest.NewMemory(concurrency.System)}
		t.Cleanup(func() { time.Sleep(time.Hour) })
		var addresses atomic.Pointer[[]string]
		go WatchGateways(t.Context(), concurrency.System, store, func(current []string) { addresses.Store(&current) })
		ctx, stopGateway := context.WithCancel(t.Context())
		go maintainRegistration(ctx, store, Record{Name: "gateway-1", Role: RoleGateway, HTTPAddress: "host:1"}, func() {})
		go maintainRegistration(t.Context(), store.Store, Record{Name: "store-1", Role: RoleStore, HTTPAddress: "host:2"}, func() {})
		time.Sleep(10 * livenessTTL)
		require.EqualValues(t, 1, store.grantCount.Load())
		require.Equal(t, []string{"host:1"}, *addresses.Load())
		stopGateway()
		synctest.Wait()
		require.Empty(t, *addresses.Load())
	})
}
