package store

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestOnlySustainedPacketLossCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), maxLossSampleDuration*3/2)
		defer cancel()
		retransmittedCounts := []uint32{500, 0, 100, 200, 0}
		var shares []float64
		monitorPacketLoss(ctx, func() (sentCount, retransmittedCount uint32) {
			if len(retransmittedCounts) > 0 {
				sentCount, retransmittedCount, retransmittedCounts = 1000, retransmittedCounts[0], retransmittedCounts[1:]
			}
			return sentCount, retransmittedCount
		}, func(share float64) { shares = append(shares, share) })
		require.InDeltaSlice(t, []float64{0, 0, 0, 0.1, 0.1 * lossDecayFactor, 0}, shares, 1e-9)
		require.Len(t, shares, 6)
	})
}
