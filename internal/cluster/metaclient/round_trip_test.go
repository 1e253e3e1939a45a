package metaclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRoundTripFollowsOnlyLastingDelays(t *testing.T) {
	var filter roundTripFilter
	startTime := time.Now()
	for index, sample := range []struct{ roundTrip, expected time.Duration }{{1, 1}, {900, 1}, {2, 2}, {80, 2}, {90, 80}, {3, 3}} {
		filter.recordRoundTrip(startTime.Add(time.Duration(index)*roundTripWindow), sample.roundTrip)
		require.Equal(t, sample.expected, filter.getMinimum(), "index=%d", index)
	}
}
