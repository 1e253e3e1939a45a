package admin

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/operator/bulkload"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// drainingMeta is a meta leader whose store-1 drains until isDead is set. store-2 then waits for it.
type drainingMeta struct {
	metaclient.Transport
	grpc.ClientConnInterface
	isDead bool
	// diesDuringRemoval sets isDead within the first request that is no check.
	diesDuringRemoval bool
	onAcceptance      func()
}

func (*drainingMeta) GetTimestamp(context.Context) (uint64, error) { return 1, nil }

func (meta *drainingMeta) CallLeader(ctx context.Context, _ time.Duration, attempt func(context.Context, grpc.ClientConnInterface) error) error {
	return attempt(ctx, meta)
}

func (meta *drainingMeta) Invoke(_ context.Context, _ string, request, response any, _ ...grpc.CallOption) error {
	switch response := response.(type) {
	case *pb.RemoveStoreResponse:
		meta.isDead = meta.isDead || meta.diesDuringRemoval && !request.(*pb.RemoveStoreRequest).IsCheckOnly
		response.IsLost, response.ReplicaCount = meta.isDead, 1
		if meta.isDead && !request.(*pb.RemoveStoreRequest).IsCheckOnly {
			meta.onAcceptance()
		}
	case *pb.ListStoresResponse:
		response.Stores = []*pb.StoreStatus{
			{Store: &pb.StoreAddress{StoreId: 1, Name: "store-1", IsAlive: !meta.isDead}},
			{Store: &pb.StoreAddress{StoreId: 2, Name: "store-2", IsAlive: true}, Statistics: &pb.StoreStatistics{AwaitedStoreIds: []uint64{1}}},
		}
	}
	return nil
}

func TestRemovalPreparesLossOfStoreThatDiesDuringDrain(t *testing.T) {
	requirePreparedRemoval(t, new(drainingMeta))
}

func TestRemovalPreparesLossOfStoreThatDiesAfterCheck(t *testing.T) {
	requirePreparedRemoval(t, &drainingMeta{diesDuringRemoval: true})
}

func requirePreparedRemoval(t *testing.T, leader *drainingMeta) {
	ctx := t.Context()
	client := &Client{Meta: metaclient.New(ctx, concurrency.System, metakvtest.NewMemory(concurrency.System), leader)}
	load, err := bulkload.Begin(ctx, client.Meta, nil)
	require.NoError(t, err)
	defer load.Close(ctx)
	var errorAtAcceptance error
	leader.onAcceptance = func() { errorAtAcceptance = load.AnnotateError(ctx, context.Canceled) }

	require.NoError(t, client.removeStore(ctx, &pb.RemoveStoreRequest{Name: "store-1"}, func(uint64) { leader.isDead = true }, func() {}))

	require.ErrorIs(t, errorAtAcceptance, bulkload.ErrLeaseEnded)
}
