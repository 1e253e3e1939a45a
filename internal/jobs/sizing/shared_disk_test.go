package sizing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func TestZonesOnOneFileSystemShareItsSpace(t *testing.T) {
	var stores []*pb.StoreStatus
	for _, zone := range []string{"a", "a", "b", "b", "c", "c"} {
		stores = append(stores, &pb.StoreStatus{
			Store:      &pb.StoreAddress{IsAlive: true, Address: "host:1", Zone: zone},
			Statistics: &pb.StoreStatistics{DeviceId: "disk", CapacityBytes: 16 << 30, AvailableBytes: 5 << 30},
		})
	}
	estimate := (&Layout{Plan: &pb.JobPlan{}, indexBytes: 1 << 30}).MakeEstimate(stores, 0)
	require.True(t, estimate.HasEnoughSpace, "estimate=%+v", estimate)
}
