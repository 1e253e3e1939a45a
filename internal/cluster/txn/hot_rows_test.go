package txn_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"rangefill/internal/cluster/txn"
)

func testProgressOfQueuedWriter(t *testing.T, fixture *fixture) {
	hasProgress := func(suffix string) bool {
		return fixture.client.GetHotRows().HasProgressWithin(xxh3.Hash(fixture.makeKey(suffix)), time.Hour)
	}
	writeAsRetry := func(suffix string) error {
		rowKeys := [][]byte{fixture.makeKey(suffix)}
		transaction, err := fixture.client.BeginRetry(fixture.ctx, txn.RetryPlan{RowKeys: rowKeys, IsGroupable: true}, acceptSnapshot)
		if err != nil {
			return err
		}
		defer transaction.Rollback()
		transaction.MarkRetryable()
		if err := transaction.LockRows(fixture.ctx, rowKeys, txn.LockOptions{}, acceptSnapshot); err != nil {
			return err
		}
		if err := transaction.Put(rowKeys[0], encodeValue(1)); err != nil {
			return err
		}
		return transaction.Commit(fixture.ctx, nil)
	}
	holder := fixture.beginInteractive(fixture.client, "locked")
	require.False(t, hasProgress("locked"))
	var writer errgroup.Group
	writer.Go(func() error { return writeAsRetry("locked") })
	require.Eventually(t, func() bool { return hasProgress("locked") }, 30*time.Second, 10*time.Millisecond)
	holder.Rollback()
	require.NoError(t, writer.Wait())

	require.NoError(t, writeAsRetry("free"))
	require.True(t, hasProgress("free"))
}
