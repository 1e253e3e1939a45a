package txn_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/txn"
)

func testRowIsReadWithItsLock(t *testing.T, fixture *fixture) {
	require.NoError(t, fixture.beginWriting(1, "a", "b", "c").Commit(fixture.ctx, nil))
	client, transport := fixture.startOutageClient()
	var leaseErr error
	transaction, err := client.BeginInteractive(fixture.ctx, func(uint64) error { return leaseErr })
	require.NoError(t, err)
	defer transaction.Rollback()
	lockAndRead := func(suffix string) int {
		require.NoError(t, fixture.lockRow(transaction, suffix, txn.LockOptions{}))
		ctx, cancel := context.WithTimeout(fixture.ctx, waitTimeout)
		defer cancel()
		value, _, err := transaction.Get(ctx, fixture.makeKey(suffix))
		require.NoError(t, errors.Join(err, transaction.CheckPassedRows(ctx), transaction.LockReadRow(fixture.makeKey(suffix))))
		return decodeValue(value)
	}
	require.NoError(t, fixture.beginWriting(2, "b").Commit(fixture.ctx, nil))
	transport.rejectsReads.Store(true)
	require.Equal(t, 1, lockAndRead("a"))
	require.Equal(t, 1, lockAndRead("a"), "a buffered row needs no check")
	transport.rejectsReads.Store(false)
	require.Equal(t, 2, lockAndRead("b"))

	leaseErr = errors.New("the lease has expired")
	require.ErrorIs(t, fixture.lockRow(transaction, "c", txn.LockOptions{}), leaseErr)
}
