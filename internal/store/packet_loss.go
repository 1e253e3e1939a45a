package store

import (
	"context"
	"time"

	"rangefill/internal/platform/concurrency"
)

const (
	lossSampleInterval = 500 * time.Millisecond
	// A sample ends after minLossSampleSegmentCount segments. With fewer in maxLossSampleDuration, it shows no loss.
	minLossSampleSegmentCount = 200
	maxLossSampleDuration     = 30 * time.Second
	// lossDecayFactor per sample keeps a store from regaining its leaders as soon as it has less traffic.
	lossDecayFactor = 0.98
)

// monitorPacketLoss passes the share of retransmitted segments to setShare until ctx ends. A share counts once two samples in a row have it.
func monitorPacketLoss(ctx context.Context, takeSegmentCounts func() (sentCount, retransmittedCount uint32), setShare func(float64)) {
	var sentTotal, retransmittedTotal, previousSample, share float64
	for startTime := time.Now(); concurrency.SleepUntilTick(ctx, concurrency.System, lossSampleInterval) == nil; {
		sentCount, retransmittedCount := takeSegmentCounts()
		sentTotal, retransmittedTotal = sentTotal+float64(sentCount), retransmittedTotal+float64(retransmittedCount)
		switch {
		case sentTotal >= minLossSampleSegmentCount:
			sample := retransmittedTotal / sentTotal
			share, previousSample = max(share*lossDecayFactor, min(sample, previousSample)), sample
		case time.Since(startTime) >= maxLossSampleDuration:
			share, previousSample = 0, 0
		default:
			continue
		}
		setShare(share)
		sentTotal, retransmittedTotal, startTime = 0, 0, time.Now()
	}
}
