package sizing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func TestWriteSecondsCountEachDiskOnce(t *testing.T) {
	estimateSeconds := func(foregroundP99Microseconds uint64, peakRatesByAddress map[string]uint64) float32 {
		var stores []*pb.StoreStatus
		for address, rate := range peakRatesByAddress {
			stores = append(stores, &pb.StoreStatus{
				Store:      &pb.StoreAddress{Address: address, IsAlive: true},
				Statistics: &pb.StoreStatistics{PeakWriteBytesPerSecond: rate, ForegroundP99Microseconds: foregroundP99Microseconds},
			})
		}
		return (&Layout{indexBytes: 1000}).EstimateWriteSeconds(stores)
	}
	require.InEpsilon(t, 30/idleWriteShare, estimateSeconds(0, map[string]uint64{"a:1": 100, "a:2": 50, "a:3": 0}), 1e-6)
	require.InEpsilon(t, 10/pacedWriteShare, estimateSeconds(500, map[string]uint64{"a:1": 150, "b:1": 50, "c:1": 0}), 1e-6)
	require.Zero(t, estimateSeconds(0, map[string]uint64{"a:1": 0}))
}
