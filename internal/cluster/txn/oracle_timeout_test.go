package txn

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// unreachableOracle panics on any request to a store.
type unreachableOracle struct{ kvclient.Transport }

func (unreachableOracle) GetTimestamp(ctx context.Context) (uint64, error) {
	<-ctx.Done()
	return 0, ctx.Err()
}

func receiveFirstTimestamp(t *testing.T, client *Client) {
	_, err := client.environment.Oracle.ReceiveID(t.Context(), func(context.Context) (uint64, error) { return 1, nil })
	require.NoError(t, err)
}

func TestHotRowCommitFailsWithoutOracle(t *testing.T) {
	for _, hasWrite := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			kv, key := kvclient.New(concurrency.System, unreachableOracle{}), append(keys.AppendPrefix(nil, 1), 'a')
			kv.UpdateRoutes([]*pb.RangeRoute{{Range: &pb.RangeDescriptor{Span: keys.MakeKeyspaceSpan(1), Replicas: []*pb.Replica{{StoreId: 1}}}}})
			client := NewClient(kv, nil)
			receiveFirstTimestamp(t, client)
			transaction, err := client.BeginRetry(t.Context(), RetryPlan{RowKeys: [][]byte{key}, IsGroupable: true}, nil)
			require.NoError(t, err)
			if hasWrite {
				require.NoError(t, transaction.Delete(key))
			}
			startTime := time.Now()
			require.True(t, IsRetryable(transaction.Commit(t.Context(), nil)))
			require.Less(t, time.Since(startTime), 5*time.Second)
		})
	}
}

func TestClientWithoutOracleRequestsNoRowLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		kv, key := kvclient.New(concurrency.System, unreachableOracle{}), append(keys.AppendPrefix(nil, 1), 'a')
		kv.UpdateRoutes([]*pb.RangeRoute{{Range: &pb.RangeDescriptor{Span: keys.MakeKeyspaceSpan(1), Replicas: []*pb.Replica{{StoreId: 1}}}}})
		client := NewClient(kv, nil)
		receiveFirstTimestamp(t, client)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := client.Begin(ctx)
		require.ErrorIs(t, err, context.DeadlineExceeded)

		transaction, err := client.BeginSpeculative(t.Context(), nil)
		require.NoError(t, err)
		transaction.MarkRetryable()
		require.ErrorIs(t, transaction.LockRows(t.Context(), [][]byte{key}, LockOptions{}, nil), context.DeadlineExceeded)
		require.Nil(t, transaction.rowLocks.GetSet())
	})
}
