package txn_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// renewingTransport repeats the unreleased reservations before each request that they may reject, so that
// neither a slow host nor a leader transfer ends one.
type renewingTransport struct {
	kvclient.Transport
	mutex        sync.Mutex
	reservations []*pb.KVRequest
	// isPaused drops renewals, which droppedCount counts.
	isPaused     atomic.Bool
	droppedCount atomic.Int64
	lastRelease  atomic.Pointer[pb.ReleaseRowsRequest]

	isOracleUnreachable, rejectsReads atomic.Bool
	// reportsRowLock simulates a row lock on a reserved row that never expires, and reportsPredecessor adds an older reservation.
	reportsRowLock, reportsPredecessor atomic.Bool
}

func (transport *renewingTransport) SendKV(ctx context.Context, storeID uint64, request *pb.KVRequest) (*pb.KVResponse, error) {
	switch {
	case transport.rejectsReads.Load() && request.GetGet() != nil:
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "injected outage")
	case !transport.isPaused.Load():
		transport.updateReservations(ctx, storeID, request)
	case request.GetReserveRows() != nil:
		transport.droppedCount.Add(1)
		return &pb.KVResponse{}, nil
	}
	response, err := transport.Transport.SendKV(ctx, storeID, request)
	if err == nil && request.GetReserveRows() != nil && transport.reportsRowLock.Load() {
		response.HasRowLock, response.IsQueued = true, transport.reportsPredecessor.Load()
	}
	return response, err
}

func (transport *renewingTransport) GetTimestamp(ctx context.Context) (uint64, error) {
	if transport.isOracleUnreachable.Load() {
		return 0, context.DeadlineExceeded
	}
	return transport.Transport.GetTimestamp(ctx)
}

func (transport *renewingTransport) updateReservations(ctx context.Context, storeID uint64, request *pb.KVRequest) {
	transport.mutex.Lock()
	defer transport.mutex.Unlock()
	switch {
	case request.GetReserveRows() != nil:
		transport.reservations = append(transport.reservations, request.CloneVT())
	case request.GetReleaseRows() != nil:
		transport.lastRelease.Store(request.GetReleaseRows().CloneVT())
		transport.reservations = slices.DeleteFunc(transport.reservations, func(reserved *pb.KVRequest) bool { return reserved.RowLockOwner == request.RowLockOwner })
	case request.PriorityTimestamp != 0:
		for _, reserved := range transport.reservations {
			_, _ = transport.Transport.SendKV(ctx, storeID, reserved.CloneVT())
		}
	}
}

// reservationFixture has a statement on the rows of suffixes, which lie in two ranges.
type reservationFixture struct {
	*fixture
	transport *renewingTransport
	suffixes  []string
	// healthyClient does not use transport.
	healthyClient *txn.Client
}

func newReservationFixture(base *fixture, rowCount int) *reservationFixture {
	fixture := &reservationFixture{fixture: base, healthyClient: base.client, transport: &renewingTransport{Transport: kvclient.NewNetworkTransport(base.meta)}}
	fixture.client = startClient(base.t, base.meta, kvclient.New(concurrency.System, fixture.transport))
	for index := range rowCount {
		fixture.suffixes = append(fixture.suffixes, fmt.Sprintf("%c%d", "af"[index%2], index))
	}
	return fixture
}

func (fixture *reservationFixture) beginAttempt(plan *txn.RetryPlan) *txn.Transaction {
	attempt, err := fixture.client.BeginRetry(fixture.ctx, *plan, acceptTimestamp)
	require.NoError(fixture.t, err)
	fixture.t.Cleanup(attempt.Rollback)
	for _, suffix := range fixture.suffixes {
		require.NoError(fixture.t, attempt.Put(fixture.makeKey(suffix), encodeValue(1)))
	}
	return attempt
}

// loseAttempt has another transaction commit the row of suffix first, and returns the next plan.
func (fixture *reservationFixture) loseAttempt(plan *txn.RetryPlan, suffix string) *txn.RetryPlan {
	attempt := fixture.beginAttempt(plan)
	require.NoError(fixture.t, attempt.Put(fixture.makeKey(suffix), encodeValue(1)))
	require.NoError(fixture.t, fixture.writeRow(suffix))
	require.True(fixture.t, txn.IsRetryable(attempt.Commit(fixture.ctx, nil)))
	return attempt.GetRetryPlan()
}

// loseAttemptToInsert is loseAttempt with an insert, which no reservation prevents.
func (fixture *reservationFixture) loseAttemptToInsert(plan *txn.RetryPlan, suffix string) *txn.RetryPlan {
	retry, inserter, newKey := fixture.beginAttempt(plan), fixture.beginTransaction(), fixture.makeKey(suffix)
	require.NoError(fixture.t, retry.Put(newKey, encodeValue(1)))
	require.NoError(fixture.t, inserter.Insert(newKey, encodeValue(2)))
	require.NoError(fixture.t, inserter.Commit(fixture.ctx, nil))
	require.True(fixture.t, txn.IsRetryable(retry.Commit(fixture.ctx, nil)))
	return retry.GetRetryPlan()
}

func (fixture *reservationFixture) writeRow(suffix string) error {
	return fixture.beginWriting(2, suffix).Commit(fixture.ctx, nil)
}

// makeWaitContext returns a context that ends when its user begins to wait.
func (fixture *reservationFixture) makeWaitContext() context.Context {
	ctx, cancel := context.WithCancel(fixture.ctx)
	return concurrency.WithWaitHandler(ctx, func() func() {
		cancel()
		return func() {}
	})
}

func (fixture *reservationFixture) requireRelease() {
	require.Eventually(fixture.t, func() bool { return fixture.writeRow("f1") == nil }, waitTimeout, pollInterval)
}

func TestReservations(t *testing.T) {
	cluster := startCluster(t)
	t.Run("large_retry", func(t *testing.T) {
		fixture := newReservationFixture(newFixture(t, cluster), 100)
		retry := fixture.beginAttempt(fixture.loseAttempt(new(txn.RetryPlan), "a50"))
		require.ErrorContains(t, fixture.writeRow("f1"), "an older statement")
		require.NoError(t, fixture.writeRow("f2"))
		waiter := fixture.beginTransaction()
		defer waiter.Rollback()
		require.ErrorIs(t, waiter.LockRows(fixture.makeWaitContext(), [][]byte{fixture.makeKey("a2")}, acceptTimestamp), context.Canceled)
		require.NoError(t, retry.Commit(fixture.ctx, nil))
		fixture.requireRelease()
	})
	t.Run("large_insert", func(t *testing.T) {
		fixture := newReservationFixture(newFixture(t, cluster), 100)
		insert := fixture.beginTransaction()
		for _, suffix := range fixture.suffixes {
			require.NoError(t, insert.PutNewRow(fixture.makeKey(suffix), encodeValue(1)))
		}
		require.NoError(t, fixture.writeRow("a50"))
		require.True(t, txn.IsRetryable(insert.Commit(fixture.ctx, nil)))
		retry, upsert := fixture.beginAttempt(insert.GetRetryPlan()), fixture.beginTransaction()
		defer upsert.Rollback()
		require.ErrorIs(t, upsert.LockRows(fixture.makeWaitContext(), [][]byte{fixture.makeKey("a2")}, acceptTimestamp), context.Canceled)
		require.NoError(t, retry.Commit(fixture.ctx, nil))
		fixture.requireRelease()
	})
	t.Run("large_insert_spares_other_rows", func(t *testing.T) {
		fixture, plan := newReservationFixture(newFixture(t, cluster), 100), new(txn.RetryPlan)
		for lossCount := range 6 {
			retry, inserter, newKey := fixture.beginAttempt(plan), fixture.beginTransaction(), fixture.makeKey(fmt.Sprint("fx", lossCount))
			require.NoError(t, fixture.writeRow("f2"), "loss_count=%d", lossCount)
			require.NoError(t, retry.PutNewRow(newKey, encodeValue(1)))
			require.NoError(t, inserter.Insert(newKey, encodeValue(2)))
			require.NoError(t, inserter.Commit(fixture.ctx, nil))
			require.True(t, txn.IsRetryable(retry.Commit(fixture.ctx, nil)))
			plan = retry.GetRetryPlan()
		}
	})
	t.Run("oldest_first", func(t *testing.T) {
		fixture := newReservationFixture(newFixture(t, cluster), 100)
		older, younger := fixture.beginWriting(1, fixture.suffixes...), fixture.beginWriting(1, fixture.suffixes...)
		require.NoError(t, fixture.writeRow("f1"))
		require.Error(t, older.Commit(fixture.ctx, nil))
		require.Error(t, younger.Commit(fixture.ctx, nil))
		younger = fixture.beginAttempt(younger.GetRetryPlan())
		older = fixture.beginAttempt(older.GetRetryPlan())
		require.ErrorContains(t, younger.Commit(fixture.ctx, nil), "an older statement")
		_, err := fixture.client.BeginRetry(fixture.makeWaitContext(), *younger.GetRetryPlan(), acceptTimestamp)
		require.ErrorIs(t, err, context.Canceled)
		require.NoError(t, older.Commit(fixture.ctx, nil))
		fixture.requireRelease()
	})
	t.Run("escalation", func(t *testing.T) {
		fixture := newReservationFixture(newFixture(t, cluster), 2)
		retry := fixture.beginAttempt(new(txn.RetryPlan))
		// Each attempt matches a row that the previous one did not.
		for lossCount := 0; ; lossCount++ {
			suffix := fmt.Sprint("fx", lossCount)
			require.NoError(t, retry.Put(fixture.makeKey(suffix), encodeValue(1)))
			if err := fixture.writeRow(suffix); err != nil {
				require.ErrorContains(t, err, "an older statement")
				break
			}
			require.Less(t, lossCount, 6)
			require.True(t, txn.IsRetryable(retry.Commit(fixture.ctx, nil)))
			retry = fixture.beginAttempt(retry.GetRetryPlan())
		}
		inserter := fixture.beginTransaction()
		require.NoError(t, inserter.Insert(fixture.makeKey("f6"), encodeValue(1)))
		require.NoError(t, inserter.Commit(fixture.ctx, nil))
		retry.Rollback()
		fixture.requireRelease()
	})
	t.Run("waiter_releases_row_locks", func(t *testing.T) {
		fixture := newReservationFixture(newFixture(t, cluster), 100)
		fixture.beginAttempt(fixture.loseAttempt(new(txn.RetryPlan), "a50"))
		waiter := fixture.beginTransaction()
		defer waiter.Rollback()
		unreservedKey := fixture.makeKey("a1")
		require.ErrorIs(t, waiter.LockRows(fixture.makeWaitContext(), [][]byte{unreservedKey, fixture.makeKey("a2")}, acceptTimestamp), context.Canceled)
		require.Equal(t, [][]byte{unreservedKey}, fixture.transport.lastRelease.Load().GetKeys())
	})
	t.Run("lock_holder_passes_waiting_reservation", func(t *testing.T) {
		testLockHolderPassesWaitingReservation(t, newReservationFixture(newFixture(t, cluster), 100))
	})
	t.Run("active_reservation_requests_no_row_lock", func(t *testing.T) {
		testActiveReservationRequestsNoRowLock(t, newReservationFixture(newFixture(t, cluster), 100))
	})
	t.Run("losses_to_inserts", func(t *testing.T) {
		fixture := newReservationFixture(newFixture(t, cluster), 100)
		plan := fixture.loseAttempt(new(txn.RetryPlan), "a50")
		for lossCount := range 6 {
			plan = fixture.loseAttemptToInsert(plan, fmt.Sprint("fx", lossCount))
		}
		fixture.beginAttempt(plan)
		fixture.requireRelease()
	})
	t.Run("second_whole_range_attempt", func(t *testing.T) {
		fixture := newReservationFixture(newFixture(t, cluster), 100)
		plan := fixture.loseAttempt(new(txn.RetryPlan), "a50")
		// The fourth of these attempts is the first that reserves whole ranges.
		for lossCount := range 4 {
			plan = fixture.loseAttemptToInsert(plan, fmt.Sprint("fx", lossCount))
		}
		retry := fixture.beginAttempt(plan)
		require.ErrorContains(t, fixture.writeRow("fx0"), "an older statement")
		require.NoError(t, retry.Commit(fixture.ctx, nil))
		fixture.requireRelease()
	})
	t.Run("unreachable_oracle", func(t *testing.T) {
		t.Parallel()
		fixture := newReservationFixture(newFixture(t, cluster), 100)
		fixture.beginAttempt(fixture.loseAttempt(new(txn.RetryPlan), "a50"))
		fixture.transport.isOracleUnreachable.Store(true)
		fixture.client = fixture.healthyClient
		fixture.requireRelease()
	})
	t.Run("unavailable_range", func(t *testing.T) {
		t.Parallel()
		fixture := newReservationFixture(newFixture(t, cluster), 100)
		fixture.suffixes = slices.DeleteFunc(fixture.suffixes, func(suffix string) bool { return suffix[0] == 'a' })
		retry := fixture.beginAttempt(fixture.loseAttempt(new(txn.RetryPlan), "f3"))
		fixture.transport.rejectsReads.Store(true)
		ctx, cancel := context.WithCancel(fixture.ctx)
		var readers sync.WaitGroup
		defer readers.Wait()
		defer cancel()
		readers.Go(func() { _, _, _ = retry.Get(ctx, fixture.makeKey("a0")) })
		fixture.client = fixture.healthyClient
		fixture.requireRelease()
	})
	t.Run("renewal_and_expiry", func(t *testing.T) {
		fixture := newReservationFixture(newFixture(t, cluster), 100)
		fixture.beginAttempt(fixture.loseAttempt(new(txn.RetryPlan), "a50"))
		fixture.transport.isPaused.Store(true)
		require.Eventually(t, func() bool { return fixture.transport.droppedCount.Load() > 0 }, waitTimeout, pollInterval)
		fixture.requireRelease()
	})
}
