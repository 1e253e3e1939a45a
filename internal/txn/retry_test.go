package txn_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/txn"
)

// testChainedRetry commits a row from elsewhere after its queue has passed the previous value on.
func testChainedRetry(t *testing.T, fixture *fixture) {
	ctx, client, rowKey := fixture.ctx, fixture.client, fixture.makeKey("a")
	require.NoError(t, fixture.beginWriting(1, "a").Commit(ctx, nil))
	plan := txn.RetryPlan{RowKeys: [][]byte{rowKey}, IsGroupable: true}
	first, err := client.BeginRetry(ctx, plan, acceptSnapshot)
	require.NoError(t, err)
	first.MarkRetryable()
	require.NoError(t, first.Put(rowKey, encodeValue(2)))
	successors := make(chan *txn.Transaction, 1)
	// The successor queues during the commit, so it does not join the group.
	queueSuccessor := sync.OnceFunc(func() {
		go func() {
			successor, _ := client.BeginRetry(ctx, plan, acceptSnapshot)
			successors <- successor
		}()
		require.Eventually(t, func() bool { return client.GetHotRows().IsHot(rowKey) }, waitTimeout, pollInterval)
	})
	require.NoError(t, first.Commit(ctx, func(uint64) error {
		queueSuccessor()
		return nil
	}))
	successor := <-successors
	require.NotNil(t, successor)
	require.NoError(t, fixture.beginWriting(9, "a").Commit(ctx, nil))

	successor.MarkRetryable()
	tuple, _, err := successor.Get(ctx, rowKey)
	require.NoError(t, err)
	require.Equal(t, 2, decodeValue(tuple), "the successor did not use its predecessor's value")
	require.NoError(t, successor.Put(rowKey, encodeValue(3)))
	require.ErrorAs(t, successor.Commit(ctx, nil), new(*txn.ConflictError))
	require.Equal(t, 9, fixture.readValue("a"))
}
