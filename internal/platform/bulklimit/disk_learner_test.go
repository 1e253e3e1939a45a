package bulklimit

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/platform/concurrency"
)

const throttlePeriod = 100 * time.Millisecond

// diskModel serves 1 GB/s until it has used up the budget of a throttlePeriod, on the clock of package synctest.
type diskModel struct {
	limits                              *Limits
	bytesPerSecond, operationsPerSecond float64
	// otherStall is a delay with another cause, which a request meets once per otherStallInterval.
	otherStall, otherStallInterval time.Duration
	periodEndTime, otherStallTime  time.Time
	usedShare                      float64
	stallDuration                  time.Duration
}

func (model *diskModel) runRequest(sizeBytes int) {
	if time.Since(model.otherStallTime) >= model.otherStallInterval {
		time.Sleep(model.otherStall)
		model.otherStallTime = time.Now()
	}
	if model.usedShare >= 1 {
		model.stallDuration += max(time.Until(model.periodEndTime), 0)
		time.Sleep(time.Until(model.periodEndTime))
	}
	if !time.Now().Before(model.periodEndTime) {
		model.periodEndTime, model.usedShare = time.Now().Add(throttlePeriod), 0
	}
	model.usedShare += max(float64(sizeBytes)/model.bytesPerSecond, 1/model.operationsPerSecond) / throttlePeriod.Seconds()
	time.Sleep(100*time.Microsecond + computeCost(sizeBytes, 1e9))
}

// measure writes requests of at most maxBytes. It returns their rates, and the share of the time in which the throttle stalled.
func (model *diskModel) measure(duration time.Duration, maxBytes int) (bytesPerSecond, operationsPerSecond, stallShare float64) {
	model.stallDuration = 0
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); {
		model.limits.UpdateTraffic(true)
		sizeBytes := min(model.limits.Disk.GetRequestBytes(Write), maxBytes)
		_ = model.limits.Disk.RunRequest(Write, sizeBytes, func() error { model.runRequest(sizeBytes); return nil })
		bytesPerSecond, operationsPerSecond = bytesPerSecond+float64(sizeBytes)/duration.Seconds(), operationsPerSecond+1/duration.Seconds()
	}
	return bytesPerSecond, operationsPerSecond, float64(model.stallDuration) / float64(duration)
}

func newDiskModel(bytesPerSecond, operationsPerSecond float64) *diskModel {
	return &diskModel{limits: NewPrivate(concurrency.System), bytesPerSecond: bytesPerSecond, operationsPerSecond: operationsPerSecond, otherStallTime: time.Now()}
}

func TestDiskStaysBelowItsThrottleAsThatChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := newDiskModel(0, 1e6)
		for _, model.bytesPerSecond = range []float64{150e6, 15e6, 300e6} {
			model.measure(30*time.Second, MaxDiskRequestBytes)
			bytesPerSecond, _, stallShare := model.measure(30*time.Second, MaxDiskRequestBytes)
			require.Greater(t, bytesPerSecond, 0.7*model.bytesPerSecond)
			require.Less(t, stallShare, 0.01, "bytes_per_second=%v", model.bytesPerSecond)
		}
	})
}

func TestDiskStaysBelowAThrottleOfOperations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, operationsPerSecond, stallShare := newDiskModel(1e9, 1000).measure(30*time.Second, 8<<10)
		require.Greater(t, operationsPerSecond, 700.0)
		require.Less(t, stallShare, 0.01)
	})
}

func TestStatedDiskRatesAvoidEveryStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := newDiskModel(150e6, 1000)
		model.limits.SetSettings(ParseSettings(map[string]string{"bulk_disk_bytes_per_second": "100000000", "bulk_disk_operations_per_second": "800"}))
		bytesPerSecond, _, stallShare := model.measure(5*time.Second, MaxDiskRequestBytes)
		require.InEpsilon(t, 100e6, bytesPerSecond, 0.01)
		require.Zero(t, stallShare)
		_, operationsPerSecond, stallShare := model.measure(5*time.Second, 8<<10)
		require.InEpsilon(t, 800, operationsPerSecond, 0.01)
		require.Zero(t, stallShare)
	})
}

func TestStallsWithOtherCausesHardlyLowerTheDiskLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := newDiskModel(10e9, 1e6)
		calmBytesPerSecond, _, _ := model.measure(5*time.Second, MaxDiskRequestBytes)
		model.otherStall = 15 * time.Millisecond
		for _, model.otherStallInterval = range []time.Duration{3 * time.Second, time.Second, 100 * time.Millisecond} {
			bytesPerSecond, _, _ := model.measure(40*time.Second, MaxDiskRequestBytes)
			require.Greater(t, bytesPerSecond, 0.75*calmBytesPerSecond, "stall_interval=%v", model.otherStallInterval)
		}
	})
}
