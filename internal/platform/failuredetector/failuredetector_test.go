package failuredetector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimeoutFollowsDelaysAndDecays(t *testing.T) {
	const delay = 900 * time.Millisecond
	var timeout Timeout
	timeout.RecordDelay(50*time.Millisecond, 0)
	for _, expected := range []time.Duration{MinTimeout, 2 * MinTimeout, 4 * MinTimeout, 2 * delay, 2 * delay} {
		require.Equal(t, expected, timeout.GetDuration(0))
		timeout.RecordDelay(delay, 0)
	}
	timeout.RecordDelay(0, decayInterval/2)
	require.Equal(t, 2*delay, timeout.GetDuration(decayInterval/2))
	require.Equal(t, delay, timeout.GetDuration(decayInterval))
	require.Equal(t, MinTimeout, timeout.GetDuration(24*time.Hour))
}

func TestOnlyRepeatedRecentPausesCount(t *testing.T) {
	var delays TickDelays
	for range minPauseCount {
		require.False(t, delays.ComputeSummary().IsPausing())
		delays.RecordDelay(time.Second)
		delays.RecordDelay(0)
	}
	require.Equal(t, DelaySummary{Repeated: time.Second}, delays.ComputeSummary())
	for range tickSampleCount {
		delays.RecordDelay(0)
	}
	require.False(t, delays.ComputeSummary().IsPausing())
}

func TestOnlyConsecutiveOutagesLengthenTimeout(t *testing.T) {
	var timeout Timeout
	for _, delay := range []time.Duration{4 * time.Second, 0, 4 * time.Second} {
		timeout.RecordDelay(delay, 0)
		require.Equal(t, MinTimeout, timeout.GetDuration(0))
	}
	timeout.RecordDelay(4*time.Second, 0)
	require.Equal(t, 2*MinTimeout, timeout.GetDuration(0))
}
