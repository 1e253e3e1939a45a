package owner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/platform/bulklimit"
	"rangefill/internal/rpc/pb"
)

func TestWaitReasonNamesTheResourceAndTheStore(t *testing.T) {
	makeStore := func(name string, resource bulklimit.Resource, buildShare float64) *pb.StoreStatus {
		return &pb.StoreStatus{
			Store:      &pb.StoreAddress{Name: name, IsAlive: true},
			Statistics: &pb.StoreStatistics{LimitingResource: resource.String(), BuildShare: buildShare},
		}
	}
	stores := []*pb.StoreStatus{makeStore("a", bulklimit.InboundLink, 0.1), makeStore("b", bulklimit.Cores, 0.9), makeStore("c", bulklimit.Disk, 0)}
	require.Equal(t, "limit of the disk: c; limit of the inbound link: a", describeSlowStores(stores))
	require.Empty(t, describeSlowStores(stores[1:2]))
}
