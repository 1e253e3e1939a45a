package txn_test

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

func TestTraceOfManyMovesIsBounded(t *testing.T) {
	cluster := startCluster(t)
	for _, testCase := range []struct {
		name, readName               string
		isReadLater, expectsConflict bool
	}{
		{"read of another row", "other", false, false},
		{"read before the write", "moved0", false, true},
		{"read after the write and a check", "moved0", true, true},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			const moveCount = 150
			fixture := newFixture(t, cluster)
			require.NoError(t, fixture.beginWriting(1, "moved0", "other").Commit(fixture.ctx, nil))
			transport := &interceptedTransport{Transport: kvclient.NewNetworkTransport(fixture.meta)}
			kv := kvclient.New(concurrency.System, transport)
			kv.Gate = clusterversion.NewGate(clusterversion.Current)
			client, readKey := startClient(t, fixture.meta, kv), fixture.makeKey(testCase.readName)
			subject, err := client.BeginInteractive(fixture.ctx, func(uint64) error { return nil })
			require.NoError(t, err)
			defer subject.Rollback()
			subject.AddRowHasher(keys.GetKeyspaceID(readKey), func(context.Context, []byte, []byte) ([]uint64, error) { return nil, nil })
			readSnapshot := func(key []byte) error {
				subject.BeginStatement()
				_, _, err := subject.GetSnapshot().Get(fixture.ctx, key)
				subject.RecordSnapshotRow(key)
				return err
			}
			require.NoError(t, readSnapshot(fixture.makeKey("other")))
			if !testCase.isReadLater {
				require.NoError(t, readSnapshot(readKey))
			}
			latestKey := moveRowRepeatedly(t, fixture, client, moveCount)

			subject.BeginStatement()
			_, _, err = subject.Get(fixture.ctx, latestKey)
			require.NoError(t, cmp.Or(err, subject.Put(latestKey, encodeValue(2))))
			if testCase.isReadLater {
				require.NoError(t, cmp.Or(readSnapshot(latestKey), subject.CheckPassedRows(fixture.ctx), readSnapshot(readKey)))
			}
			var traceRequestCount atomic.Int64
			transport.intercept.Store(new(interceptor(func(request *pb.KVRequest, send func() (*pb.KVResponse, error)) (*pb.KVResponse, error) {
				if request.GetGet().GetHistoryTimestamp() != 0 {
					traceRequestCount.Add(1)
				}
				return send()
			})))
			if err = subject.Commit(fixture.ctx, nil); testCase.expectsConflict {
				require.ErrorAs(t, err, new(*txn.ConflictError))
			} else {
				require.NoError(t, err)
			}
			require.Less(t, traceRequestCount.Load(), int64(moveCount))
		})
	}
}

// moveRowRepeatedly moves the row "moved0" by moveCount commits, and returns its last key.
func moveRowRepeatedly(t *testing.T, fixture *fixture, client *txn.Client, moveCount int) (latestKey []byte) {
	latestKey = fixture.makeKey("moved0")
	for index := range moveCount {
		mover, err := client.Begin(fixture.ctx)
		require.NoError(t, err)
		nextKey, origin := fixture.makeKey(fmt.Sprint("moved", index+1)), mover.GetRowOrigin(latestKey)
		require.NoError(t, cmp.Or(mover.Delete(latestKey), mover.PutNewRow(nextKey, encodeValue(1))))
		mover.SetRowOrigin(nextKey, origin)
		require.NoError(t, mover.Commit(fixture.ctx, nil))
		latestKey = nextKey
	}
	return latestKey
}
