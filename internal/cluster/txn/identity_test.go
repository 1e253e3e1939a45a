package txn_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"rangefill/internal/cluster/txn"
	"rangefill/internal/rpc/pb"
)

// testEarlyFailure fails speculative commits before they have a start timestamp, alone and in a group,
// while the client's newest timestamp is that of a running transaction.
func testEarlyFailure(t *testing.T, fixture *onePhaseFixture) {
	ctx, client, otherKey := fixture.ctx, fixture.writer.client, fixture.makeKey("d")
	transfer := fixture.writer.beginWriting(2, "a", "f")

	var failures errgroup.Group
	for range 4 {
		failures.Go(func() error {
			member, err := client.BeginRetry(ctx, txn.RetryPlan{RowKeys: [][]byte{otherKey}, IsGroupable: true}, acceptSnapshot)
			if err != nil {
				return err
			}
			assert.Zero(t, member.GetStartTimestamp())
			member.MarkRetryable()
			assert.NoError(t, member.Put(otherKey, encodeValue(9)))
			assert.ErrorContains(t, member.Commit(ctx, func(uint64) error { return errRefused }), errRefused.Error())
			return nil
		})
	}
	require.NoError(t, failures.Wait())

	// A reader of the same client meets the lock on "f" before the primary key is committed.
	fixture.transport.interceptOnce(isOnePhase, func(_ *pb.KVRequest, send func() (*pb.KVResponse, error)) (*pb.KVResponse, error) {
		readContext, cancel := context.WithCancel(ctx)
		defer cancel()
		isStatusCheck := func(request *pb.KVRequest) bool { return request.GetCheckTransaction() != nil }
		fixture.transport.interceptOnce(isStatusCheck, func(*pb.KVRequest, func() (*pb.KVResponse, error)) (*pb.KVResponse, error) {
			cancel()
			return nil, context.Canceled
		})
		reader := fixture.writer.beginTransaction()
		defer reader.Rollback()
		_, _, err := reader.Get(readContext, fixture.makeKey("f"))
		require.ErrorIs(t, err, context.Canceled, "the reader resolved the lock without asking the primary key")
		return send()
	})
	require.NoError(t, transfer.Commit(ctx, nil))
	fixture.requireValues(2)
}
