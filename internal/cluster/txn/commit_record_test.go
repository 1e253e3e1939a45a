package txn_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

// TestOutcomeDoesNotDependOnIndex requires that a row is readable while the prewrite of its entry
// is pending, and that the row alone records an acknowledged commit that was not staged.
func TestOutcomeDoesNotDependOnIndex(t *testing.T) {
	meta := startCluster(t)
	for name, isSerializable := range map[string]bool{"snapshot": false, "serializable": true} {
		t.Run(name, func(t *testing.T) {
			fixture := newOnePhaseFixture(newFixture(t, meta))
			rowKey, entryKey := fixture.makeKey("a"), fixture.makeKey("g")
			transaction, err := fixture.writer.beginTransaction(), error(nil)
			if isSerializable {
				transaction, err = fixture.writer.client.BeginSerializable(fixture.ctx, nil)
				require.NoError(t, err)
			}
			require.NoError(t, transaction.Put(rowKey, encodeValue(2)))
			require.NoError(t, transaction.PutEntry(entryKey))
			var rowDuringPrewrite *pb.KVResponse
			fixture.transport.intercept.Store(new(interceptor(func(request *pb.KVRequest, send func() (*pb.KVResponse, error)) (*pb.KVResponse, error) {
				if request.IsLazy {
					return &pb.KVResponse{}, nil
				}
				if prewrite := request.GetPrewrite(); prewrite != nil && bytes.Equal(prewrite.Mutations[0].Key, entryKey) {
					rowDuringPrewrite, err = fixture.kv.ReadLatest(fixture.ctx, rowKey)
					require.NoError(t, err)
				}
				return send()
			})))
			require.NoError(t, transaction.Commit(fixture.ctx, nil))
			require.Empty(t, rowDuringPrewrite.Locks)
			response, err := fixture.kv.SendForKey(fixture.ctx, rowKey, &pb.KVRequest{Request: &pb.KVRequest_CheckTransaction{
				CheckTransaction: &pb.CheckTransactionRequest{PrimaryKey: rowKey, StartTimestamp: transaction.GetStartTimestamp()},
			}})
			require.NoError(t, err)
			require.Equal(t, pb.TransactionState_TRANSACTION_STATE_COMMITTED, response.TransactionStatus.State)
		})
	}
}
