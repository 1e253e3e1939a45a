package bulklimit

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/platform/concurrency"
)

const baseRoundTrip = 2 * time.Millisecond

// linkModel is the outbound queue of a link on the clock of package synctest. Three peers echo its probes.
type linkModel struct {
	limits      *Limits
	isCPUStolen atomic.Bool

	mutex          sync.Mutex
	bytesPerSecond float64
	freeTime       time.Time
	// getOtherDelay returns the part of a probe's delay that the link's queue does not cause.
	getOtherDelay              func(peerIndex int) time.Duration
	sentBytes                  int
	probeCount, slowProbeCount int
}

func startLinkModel(t *testing.T, bytesPerSecond float64, hasTraffic bool) *linkModel {
	model := &linkModel{limits: NewPrivate(concurrency.System), bytesPerSecond: bytesPerSecond, getOtherDelay: func(int) time.Duration { return 0 }}
	var stolenSeconds, totalSeconds float64
	model.limits.machine.stolenTime.readSeconds = func() (float64, float64) {
		if totalSeconds++; model.isCPUStolen.Load() {
			stolenSeconds += 0.2
		}
		return stolenSeconds, totalSeconds
	}
	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait)
	repeat := func(step func()) {
		tasks.Go(func() {
			for t.Context().Err() == nil {
				step()
			}
		})
	}
	repeat(func() {
		model.limits.UpdateTraffic(hasTraffic)
		time.Sleep(UpdateInterval)
	})
	learner := model.limits.Link.NewLearner()
	var paths [3]ProbePath
	var pathLocks [len(paths)]sync.Mutex
	repeat(func() {
		shouldProbe, delay := learner.Advance(len(paths))
		for index := range paths {
			if shouldProbe && pathLocks[index].TryLock() {
				tasks.Go(func() {
					defer pathLocks[index].Unlock()
					probe := model.sendProbe(index)
					time.Sleep(probe.RoundTrip)
					learner.RecordProbe(&paths[index], probe)
				})
			}
		}
		time.Sleep(delay)
	})
	time.Sleep(3 * time.Second)
	repeat(func() {
		const socketBufferDuration = 30 * time.Millisecond
		sizeBytes := model.limits.Link.GetUnitBytes()
		model.limits.Link.WaitForTransfer(Outbound, sizeBytes)
		model.mutex.Lock()
		queueDelay := max(time.Until(model.freeTime), 0)
		model.freeTime, model.sentBytes = time.Now().Add(queueDelay+computeCost(sizeBytes, model.bytesPerSecond)), model.sentBytes+sizeBytes
		model.mutex.Unlock()
		time.Sleep(queueDelay - socketBufferDuration)
	})
	return model
}

func (model *linkModel) sendProbe(peerIndex int) Probe {
	model.mutex.Lock()
	defer model.mutex.Unlock()
	queueDelay := max(time.Until(model.freeTime), 0)
	if model.probeCount++; queueDelay > 5*time.Millisecond {
		model.slowProbeCount++
	}
	delay := queueDelay + model.getOtherDelay(peerIndex)
	return Probe{RoundTrip: baseRoundTrip + delay, OutboundTime: time.Duration(peerIndex)*time.Hour + delay}
}

// measure applies change, and returns the link's utilization and the share of probes that met a long queue.
func (model *linkModel) measure(duration time.Duration, change func()) (utilization, slowShare float64) {
	model.mutex.Lock()
	change()
	model.sentBytes, model.probeCount, model.slowProbeCount = 0, 0, 0
	model.mutex.Unlock()
	time.Sleep(duration)
	model.mutex.Lock()
	defer model.mutex.Unlock()
	return float64(model.sentBytes) / duration.Seconds() / model.bytesPerSecond, float64(model.slowProbeCount) / float64(max(model.probeCount, 1))
}

func TestLinkStaysBelowItsCapacityAsThatChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := startLinkModel(t, 100e6, true)
		for _, bytesPerSecond := range []float64{100e6, 12e6, 200e6} {
			model.measure(7*time.Second, func() { model.bytesPerSecond = bytesPerSecond })
			utilization, slowShare := model.measure(10*time.Second, func() {})
			require.Greater(t, utilization, 0.7, "bytes_per_second=%v", bytesPerSecond)
			require.Less(t, slowShare, 0.01, "bytes_per_second=%v", bytesPerSecond)
		}
	})
}

func TestLinkIsUnlimitedWithoutTraffic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := startLinkModel(t, 100e6, false)
		model.limits.SetSettings(ParseSettings(map[string]string{"bulk_link_bytes_per_second": "10000000"}))
		utilization, _ := model.measure(5*time.Second, func() {})
		require.Greater(t, utilization, 0.99)
	})
}

func TestContendedMachineLearnsNoLinkRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := startLinkModel(t, 100e6, true)
		model.measure(3*time.Second, func() { model.isCPUStolen.Store(true) })
		model.measure(10*time.Second, func() {})
		utilization, _ := model.measure(5*time.Second, func() {})
		require.Greater(t, utilization, 0.99)
	})
}

func TestStatedLinkRateReplacesTheLearnedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := startLinkModel(t, 100e6, true)
		model.measure(time.Second, func() {})
		model.limits.SetSettings(ParseSettings(map[string]string{"bulk_link_bytes_per_second": "10000000"}))
		utilization, _ := model.measure(5*time.Second, func() {})
		require.InDelta(t, 0.1, utilization, 0.002)
	})
}

func TestDelaysWithOtherCausesDoNotLowerTheLinkLimit(t *testing.T) {
	for name, getOtherDelay := range map[string]func(peerIndex int) time.Duration{
		"paused peer": func(peerIndex int) time.Duration { return []time.Duration{0, 0, time.Hour}[peerIndex] },
		"slow peers":  func(peerIndex int) time.Duration { return time.Duration(peerIndex) * 20 * time.Millisecond },
		"stolen cores": func(int) time.Duration {
			return time.Duration(time.Now().UnixMilli()/70*7919%13) * 2 * time.Millisecond
		},
		"longer path": func(int) time.Duration { return 10 * time.Millisecond },
		"stalls": func(int) time.Duration {
			return max(80*time.Millisecond-time.Duration(time.Now().UnixNano())%(300*time.Millisecond), 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				model := startLinkModel(t, 100e6, true)
				model.measure(2*time.Second, func() {})
				utilization, _ := model.measure(20*time.Second, func() { model.getOtherDelay = getOtherDelay })
				require.Greater(t, utilization, 0.7)
			})
		})
	}
}
