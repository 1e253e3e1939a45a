package txn_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/gc"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// partialTransport fails the garbage collector's requests for one keyspace.
type partialTransport struct {
	kvclient.Transport
	keyspaceID       uint32
	failedCheckCount atomic.Int64
}

func (transport *partialTransport) SendKV(ctx context.Context, storeID uint64, request *pb.KVRequest) (*pb.KVResponse, error) {
	span := keys.MakeKeyspaceSpan(transport.keyspaceID)
	if span.ContainsKey(request.GetCheckTransaction().GetPrimaryKey()) {
		transport.failedCheckCount.Add(1)
	} else if !span.ContainsKey(request.GetScanLocks().GetSpan().GetStartKey()) {
		return transport.Transport.SendKV(ctx, storeID, request)
	}
	// A permanent error saves the test the timeout of an unavailable range.
	return &pb.KVResponse{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "injected")}, nil
}

func (*partialTransport) ProbeLocks(context.Context, uint64, *pb.ProbeLocksRequest) (*pb.ProbeLocksResponse, error) {
	return nil, errors.New("injected")
}

func TestUnavailableDroppedTableDoesNotStopCollection(t *testing.T) {
	meta := startCluster(t)
	for name, hasDependentLock := range map[string]bool{"no lock": false, "lock in a live table": true} {
		t.Run(name, func(t *testing.T) {
			live, dropped, ctx := newFixture(t, meta), newFixture(t, meta), t.Context()
			if hasDependentLock {
				live.abandonCommit(dropped.makeKey("a"), true, dropped.makeKey("a"), live.makeKey("f"))
			}
			timestamp, err := live.kv.GetTimestamp(ctx)
			require.NoError(t, err)
			// The collector of the meta leader does not see this store.
			metadata := metakvtest.NewMemory(concurrency.System)
			_, err = metadata.Commit(ctx, nil, gc.RetireKeyspace(dropped.keyspaceID, timestamp),
				metakv.Put(metakv.MakeKeyspaceKey(live.keyspaceID), nil), metakv.Put(metakv.MakeKeyspaceKey(dropped.keyspaceID), nil))
			require.NoError(t, err)
			hasKey := func(key string) bool {
				entry, err := metadata.Get(ctx, key)
				return err == nil && entry.Exists()
			}
			var isLossAccepted atomic.Bool
			transport := &partialTransport{Transport: kvclient.NewNetworkTransport(meta), keyspaceID: dropped.keyspaceID}
			go gc.RunCollector(ctx, kvclient.New(concurrency.System, transport), metadata, gc.Options{
				IsKeyLost: func([]byte) bool { return isLossAccepted.Load() }, LossConfirmationDelay: time.Millisecond,
			})
			if hasDependentLock {
				require.Eventually(t, func() bool { return transport.failedCheckCount.Load() > 1 }, waitTimeout, pollInterval)
				require.True(t, hasKey(metakv.MakeKeyspaceKey(dropped.keyspaceID)), "a commit record that may return was dropped")
				isLossAccepted.Store(true)
			}
			require.Eventually(t, func() bool { return hasKey(metakv.SafePointKey) }, waitTimeout, pollInterval)
			require.False(t, hasKey(metakv.MakeKeyspaceKey(dropped.keyspaceID)))
		})
	}
}
