package metaclient

import (
	"cmp"
	"time"
)

const roundTripWindow = time.Second

// roundTripFilter holds the minimum round trip of the last two windows that have a sample.
type roundTripFilter struct {
	windowStartTime                 time.Time
	currentMinimum, previousMinimum time.Duration
}

func (filter *roundTripFilter) recordRoundTrip(now time.Time, roundTrip time.Duration) {
	if now.Sub(filter.windowStartTime) >= roundTripWindow {
		*filter = roundTripFilter{windowStartTime: now, currentMinimum: roundTrip, previousMinimum: cmp.Or(filter.currentMinimum, roundTrip)}
	}
	filter.currentMinimum = min(filter.currentMinimum, roundTrip)
}

func (filter *roundTripFilter) getMinimum() time.Duration {
	return min(filter.currentMinimum, filter.previousMinimum)
}

// GetRecentRoundTrip returns the shortest time in which a majority of the meta nodes has recently answered a request for timestamps, or 0.
// It requires a client from Connect.
func (client *Client) GetRecentRoundTrip() time.Duration {
	client.timestamps.mutex.Lock()
	defer client.timestamps.mutex.Unlock()
	return client.timestamps.roundTrips.getMinimum()
}
