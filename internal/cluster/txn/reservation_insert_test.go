package txn_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/txn"
)

func (fixture *reservationFixture) beginInserting(suffixes ...string) *txn.Transaction {
	transaction := fixture.beginTransaction()
	transaction.MarkRetryable()
	for _, suffix := range suffixes {
		require.NoError(fixture.t, transaction.Insert(fixture.makeKey(suffix), encodeValue(2)))
	}
	return transaction
}

func testInsertsWaitForListedKeys(t *testing.T, fixture *reservationFixture) {
	retry := fixture.beginAttempt(fixture.loseAttempt(new(txn.RetryPlan), "a50"))
	for _, rowCount := range []int{1, 4, 20} {
		inserter := fixture.beginInserting(fixture.suffixes[:rowCount]...)
		require.ErrorContains(t, inserter.Commit(fixture.ctx, nil), "an older statement", "row_count=%d", rowCount)
		_, err := fixture.client.BeginRetry(fixture.makeWaitContext(), *inserter.GetRetryPlan(), acceptTimestamp)
		require.ErrorIs(t, err, context.Canceled, "row_count=%d", rowCount)
	}
	require.NoError(t, fixture.beginInserting("f2", "fx").Commit(fixture.ctx, nil))
	require.NoError(t, retry.Commit(fixture.ctx, nil))
	fixture.requireRelease()
}
