package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func TestSharedAndLoopbackAddressesAddNoHost(t *testing.T) {
	var stores []*pb.StoreStatus
	for _, address := range []string{"127.0.0.1:1", "127.0.0.2:1", "10.0.0.1:1", "10.0.0.1:2", "store-5:1"} {
		stores = append(stores, &pb.StoreStatus{Store: &pb.StoreAddress{Address: address, IsAlive: true}})
	}
	require.Equal(t, 2, countHosts(stores))
}
