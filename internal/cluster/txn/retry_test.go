package txn_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/txn"
)

// testChainedRetry commits a row from elsewhere after a retry has read it and passed the value on.
func testChainedRetry(t *testing.T, fixture *fixture) {
	ctx, client, rowKey := fixture.ctx, fixture.client, fixture.makeKey("a")
	require.NoError(t, fixture.beginWriting(2, "a").Commit(ctx, nil))
	plan := txn.RetryPlan{RowKeys: [][]byte{rowKey}, IsGroupable: true}
	first, err := client.BeginRetry(ctx, plan, acceptSnapshot)
	require.NoError(t, err)
	_, _, err = first.Get(ctx, rowKey)
	require.NoError(t, err)
	successors := make(chan *txn.Transaction, 2)
	for range cap(successors) {
		go func() {
			successor, _ := client.BeginRetry(ctx, plan, acceptSnapshot)
			successors <- successor
		}()
	}
	require.Eventually(t, func() bool { return client.GetHotRows().IsHot(rowKey) }, waitTimeout, pollInterval)
	require.NoError(t, first.Commit(ctx, nil))
	successor := <-successors
	require.NoError(t, fixture.beginWriting(9, "a").Commit(ctx, nil))

	tuple, _, err := successor.Get(ctx, rowKey)
	require.NoError(t, err)
	require.Equal(t, 2, decodeValue(tuple), "the successor did not use its predecessor's value")
	require.NoError(t, successor.Put(rowKey, encodeValue(3)))
	require.ErrorAs(t, successor.Commit(ctx, nil), new(*txn.ConflictError))
	(<-successors).Rollback()
	require.Equal(t, 9, fixture.readValue("a"))
}
