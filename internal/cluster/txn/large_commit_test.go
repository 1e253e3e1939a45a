package txn_test

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/txn"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

// testReadsPassLocks reads while a commit of several pages has locked every key but its primary one.
func testReadsPassLocks(t *testing.T, base *fixture) {
	fixture := newOnePhaseFixture(base)
	ctx, large := fixture.ctx, fixture.writer.beginWriting(2, "a", "f")
	for index := range 17_000 {
		require.NoError(t, large.Put(fixture.makeKey(fmt.Sprint("d", index)), nil))
	}
	var reader *txn.Transaction
	isPrimaryLock := func(request *pb.KVRequest) bool {
		return request.GetPrewrite() != nil && bytes.Equal(request.GetPrewrite().Mutations[0].Key, fixture.makeKey("a"))
	}
	requireOldValue := func() {
		value, _, err := reader.Get(ctx, fixture.makeKey("f"))
		require.NoError(t, err)
		_, scanned, err := reader.Scan(&pb.Span{StartKey: fixture.makeKey("f"), EndKey: fixture.makeKey("g")}, txn.ScanOptions{}).Next(ctx)
		require.NoError(t, err)
		require.Equal(t, []int{1, 1}, []int{decodeValue(value), decodeValue(scanned)})
	}
	fixture.transport.interceptOnce(isPrimaryLock, func(_ *pb.KVRequest, send func() (*pb.KVResponse, error)) (*pb.KVResponse, error) {
		reader = fixture.beginTransaction()
		requireOldValue()
		return send()
	})
	require.NoError(t, large.Commit(ctx, nil))
	defer reader.Rollback()
	fixture.requireValues(2)
	requireOldValue()
}

// testPagesOfLargeRows delays each prewrite, so that all those of one page are in flight together.
func testPagesOfLargeRows(t *testing.T, base *fixture) {
	const rowCount, maxPageBytes = 24, 64 << 20
	fixture, tuple := newOnePhaseFixture(base), keys.AppendField(nil, make([]byte, 3<<20))
	transaction, rowKeys := fixture.writer.beginTransaction(), make([][]byte, rowCount)
	for index := range rowKeys {
		rowKeys[index] = fixture.makeKey(fmt.Sprintf("d%02d", index))
		require.NoError(t, transaction.Put(rowKeys[index], tuple))
	}
	var inFlightBytes atomic.Int64
	var isExceeded atomic.Bool
	fixture.transport.intercept.Store(new(interceptor(func(request *pb.KVRequest, send func() (*pb.KVResponse, error)) (*pb.KVResponse, error) {
		if sizeBytes := int64(len(request.GetPrewrite().GetMutations()) * len(tuple)); sizeBytes > 0 {
			defer inFlightBytes.Add(-sizeBytes)
			isExceeded.CompareAndSwap(false, inFlightBytes.Add(sizeBytes) > maxPageBytes)
			time.Sleep(200 * time.Millisecond)
		}
		return send()
	})))
	require.NoError(t, transaction.Commit(fixture.ctx, nil))
	require.False(t, isExceeded.Load(), "the prewrites in flight exceeded maxPageBytes")
	reader := fixture.beginTransaction()
	defer reader.Rollback()
	values, err := reader.BatchGet(fixture.ctx, rowKeys)
	require.NoError(t, err)
	for _, value := range values {
		require.True(t, bytes.Equal(tuple, value))
	}
}
