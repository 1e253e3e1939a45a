package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPeakOfDefaultHeapFitsInMemory(t *testing.T) {
	// The greatest measured peak is 2.07 times the limit.
	const peakFactor = 2.25
	for _, availableBytes := range []uint64{1 << 30, 8 << 30, 64 << 30} {
		require.Less(t, peakFactor*float64(chooseMaxHeapBytes(availableBytes)), float64(availableBytes))
	}
}
