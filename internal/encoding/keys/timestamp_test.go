package keys

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAddDurationSaturatesAtZero(t *testing.T) {
	const year = 365 * 24 * time.Hour
	timestamp := AddDuration(0, 57*year)
	require.Equal(t, AddDuration(0, 47*year), AddDuration(timestamp, -10*year))
	require.Zero(t, AddDuration(timestamp, -100*year))
	require.Zero(t, AddDuration(timestamp, -math.MaxInt64))
}
