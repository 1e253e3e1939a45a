package txn_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/txn"
	"rangefill/internal/rpc/pb"
)

func TestLargeRetryLocksAllItsRows(t *testing.T) {
	fixture := newOnePhaseFixture(newFixture(t, startCluster(t)))
	var suffixes []string
	for index := range 100 {
		suffixes = append(suffixes, fmt.Sprint("f", index))
	}
	attempt := fixture.writer.beginWriting(1, suffixes...)
	require.NoError(t, fixture.beginWriting(2, "f50").Commit(fixture.ctx, nil))
	require.True(t, txn.IsRetryable(attempt.Commit(fixture.ctx, nil)))

	var lockedKeys sync.Map
	fixture.transport.intercept.Store(new(interceptor(func(request *pb.KVRequest, send func() (*pb.KVResponse, error)) (*pb.KVResponse, error) {
		if get := request.GetGet(); get != nil && request.RowLockOwner != 0 {
			lockedKeys.Store(string(get.Keys[0]), true)
		}
		return send()
	})))
	retry, err := fixture.writer.client.BeginRetry(fixture.ctx, *attempt.GetRetryPlan(), acceptTimestamp)
	require.NoError(t, err)
	defer retry.Rollback()
	for _, suffix := range suffixes {
		_, isLocked := lockedKeys.Load(string(fixture.makeKey(suffix)))
		require.True(t, isLocked, suffix)
	}
}
