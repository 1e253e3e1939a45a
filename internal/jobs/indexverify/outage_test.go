package indexverify

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// outageMeta is a meta leader whose only store dies, and blocks the verification, when that takes its snapshot.
type outageMeta struct {
	metaclient.Transport
	grpc.ClientConnInterface
	isStoreDead atomic.Bool
}

func (meta *outageMeta) GetTimestamp(ctx context.Context) (uint64, error) {
	meta.isStoreDead.Store(true)
	<-ctx.Done()
	return 0, ctx.Err()
}

func (meta *outageMeta) CallLeader(ctx context.Context, _ time.Duration, attempt func(context.Context, grpc.ClientConnInterface) error) error {
	return attempt(ctx, meta)
}

func (meta *outageMeta) Invoke(_ context.Context, _ string, request, response any, _ ...grpc.CallOption) error {
	switch response := response.(type) {
	case *pb.ListStoresResponse:
		response.Stores = []*pb.StoreStatus{{Store: &pb.StoreAddress{StoreId: 1, IsAlive: !meta.isStoreDead.Load()}}}
	case *pb.LookupRangesResponse:
		descriptor := &pb.RangeDescriptor{Span: request.(*pb.LookupRangesRequest).Span.CloneVT(), Replicas: []*pb.Replica{{StoreId: 1}}}
		response.Ranges = []*pb.RangeReport{{Route: &pb.RangeRoute{Range: descriptor}}}
	}
	return nil
}

func TestRunningVerificationEndsDuringLongOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		meta := metaclient.New(ctx, concurrency.System, metakvtest.NewMemory(concurrency.System), new(outageMeta))
		index := &pb.Index{Name: "by_value", KeyspaceId: 2, State: pb.IndexState_INDEX_STATE_PUBLIC}

		_, err := checkAvailableIndex(ctx, meta, catalog.Table{Table: &pb.Table{KeyspaceId: 1, Indexes: []*pb.Index{index}}}, index, nil)

		require.ErrorContains(t, err, "in no range with a quorum")
		_, err = CheckAndMarkIndex(ctx, meta, catalog.Table{Table: &pb.Table{KeyspaceId: 1, Indexes: []*pb.Index{index}}}, index.Name)
		require.ErrorContains(t, err, "in no range with a quorum")
	})
}
