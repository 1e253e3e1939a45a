package rpc

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/platform/bulklimit"
	"rangefill/internal/platform/concurrency"
)

func TestBulkSocketKeepsTheRateWithTransfersOfAnySize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerSecond = 4_000_000
		for _, sizeBytes := range []int{1000, 1_000_000} {
			limits := bulklimit.NewPrivate(concurrency.System)
			limits.SetSettings(bulklimit.ParseSettings(map[string]string{"bulk_link_bytes_per_second": "4000000"}))
			limits.UpdateTraffic(true)
			bulk, startTime := &bulkSocket{link: limits.Link}, time.Now()
			for range bytesPerSecond / sizeBytes {
				writtenBytes, err := bulk.writeInUnits(make([]byte, sizeBytes), func(unit []byte) (int, error) { return len(unit), nil })
				require.NoError(t, err)
				require.Equal(t, sizeBytes, writtenBytes)
			}
			require.InDelta(t, 1, time.Since(startTime).Seconds(), 0.02, "writes of size_bytes=%d", sizeBytes)

			limits.UpdateTraffic(true)
			startTime = time.Now()
			for range bytesPerSecond / 1000 {
				bulk.finishRead(1000)
			}
			require.InDelta(t, 1, time.Since(startTime).Seconds(), 0.02, "reads")
		}
	})
}
