package txn_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/txn"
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
