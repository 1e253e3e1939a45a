package txn_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// emptyDirectoryTransport is an oracle on the test's clock, with a directory that lists no range.
type emptyDirectoryTransport struct {
	kvclient.Transport
	lookupCount atomic.Int64
}

func (*emptyDirectoryTransport) GetTimestamp(context.Context) (uint64, error) {
	return keys.MakeTimestamp(time.Now()), nil
}

func (transport *emptyDirectoryTransport) LookupRanges(context.Context, *pb.LookupRangesRequest) (*pb.LookupRangesResponse, error) {
	transport.lookupCount.Add(1)
	return &pb.LookupRangesResponse{}, nil
}

func TestLostTableDroppedDuringSweepDoesNotStopCollection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyspaceID = 7
		ctx, metadata, transport := t.Context(), metakvtest.NewMemory(concurrency.System), new(emptyDirectoryTransport)
		_, err := metadata.Commit(ctx, nil, metakv.Put(metakv.MakeKeyspaceKey(keyspaceID), nil))
		require.NoError(t, err)
		go txn.RunGarbageCollector(ctx, kvclient.New(concurrency.System, transport), metadata, txn.GarbageCollectorOptions{})
		time.Sleep(txn.DefaultRetention)
		require.NotZero(t, transport.lookupCount.Load())

		_, err = metadata.Commit(ctx, nil, txn.RetireKeyspace(keyspaceID, keys.MakeTimestamp(time.Now())))
		require.NoError(t, err)
		time.Sleep(2 * time.Minute)

		for key, isExpected := range map[string]bool{metakv.SafePointKey: true, metakv.MakeKeyspaceKey(keyspaceID): false} {
			entry, err := metadata.Get(ctx, key)
			require.NoError(t, err)
			require.Equal(t, isExpected, entry.Exists(), key)
		}
	})
}
