package admin

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// oneStoreMeta answers ListStores with store-1.
type oneStoreMeta struct {
	metaclient.Transport
	grpc.ClientConnInterface
}

func (meta oneStoreMeta) CallLeader(ctx context.Context, _ time.Duration, call func(context.Context, grpc.ClientConnInterface) error) error {
	return call(ctx, meta)
}

func (oneStoreMeta) Invoke(_ context.Context, _ string, _, response any, _ ...grpc.CallOption) error {
	response.(*pb.ListStoresResponse).Stores = []*pb.StoreStatus{{Store: &pb.StoreAddress{Name: "store-1"}}}
	return nil
}

func TestNoGateOpensBeforeEveryNodeHasAdoptedTheVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := metakvtest.NewMemory(concurrency.System)
		putKey := func(key, value string) {
			_, err := store.Commit(t.Context(), nil, metakv.Put(key, []byte(value)))
			require.NoError(t, err)
		}
		putKey("cluster-version/active", fmt.Sprint(clusterversion.Oldest))
		connectClient := func() *Client {
			meta := metaclient.New(t.Context(), concurrency.System, store, oneStoreMeta{})
			meta.Gate = clusterversion.NewGate(clusterversion.Oldest)
			return &Client{Meta: meta}
		}
		finalizeUpgrade := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			defer synctest.Wait()
			return connectClient().FinalizeUpgrade(ctx)
		}
		putRecord := func(name string) {
			putKey("nodes/records/"+name, fmt.Sprintf(`{"name": %q, "max_cluster_version": %d}`, name, clusterversion.Current))
		}
		var isDiskWritable atomic.Bool
		var attemptCount atomic.Int64
		gate := clusterversion.NewGate(clusterversion.Oldest)
		for _, name := range []string{"gateway-1", "store-1"} {
			go clusterversion.Follower{Runtime: concurrency.System, Store: store, Gate: gate, NodeName: name, AdoptVersion: func(context.Context, clusterversion.Version) error {
				if attemptCount.Add(1); name == "store-1" && !isDiskWritable.Load() {
					return errors.New("disk full")
				}
				return nil
			}}.Run(t.Context())
		}
		feature, command := clusterversion.Feature{Name: "example", MinVersion: clusterversion.Current}, connectClient()

		putKey("nodes/live/gateway-1", "")
		putRecord("gateway-1")
		require.ErrorContains(t, finalizeUpgrade(), "not ready: store-1;")
		putRecord("store-1")
		require.ErrorContains(t, finalizeUpgrade(), "not ready: store-1;")
		require.Zero(t, attemptCount.Load())

		putKey("nodes/live/store-1", "")
		require.ErrorContains(t, finalizeUpgrade(), "have not adopted cluster_version=8: store-1;")
		require.False(t, gate.IsEnabled(feature))
		require.ErrorAs(t, command.Meta.RequireFeature(t.Context(), feature), new(clusterversion.DisabledFeatureError))

		isDiskWritable.Store(true)
		time.Sleep(time.Minute)
		require.False(t, gate.IsEnabled(feature))
		require.NoError(t, finalizeUpgrade())
		require.True(t, gate.IsEnabled(feature))
		require.NoError(t, command.Meta.RequireFeature(t.Context(), feature))
		require.NoError(t, finalizeUpgrade())
	})
}
