package bulklimit

import (
	"slices"
	"time"
)

const (
	// A request has stalled if it took minDiskStallDuration longer than stallFactor times the median one.
	minDiskStallDuration  = 8 * time.Millisecond
	minShortStallDuration = 1500 * time.Microsecond
	stallFactor           = 4
	medianRequestCount    = 31
	// The rate at a stall covers at most the last maxStallWindow, and at least minStallWindow, the period of a typical throttle.
	minStallWindow, maxStallWindow = 100 * time.Millisecond, 300 * time.Millisecond
	// A stall of a disk costs more than a queue on a link, so a confirmed limit is tested less often.
	maxDiskConfirmationCount = 3
	// A rate that the device has recently kept for sustainedInterval is a lower bound of its capacity.
	sustainedInterval = time.Second
	// idleSyncWindow is for how much time without bulk requests a slow sync is remembered, at least.
	idleSyncWindow = 3 * time.Second
)

type diskRequest struct {
	startTime, endTime time.Duration
	sizeBytes          int
}

// diskLearner finds the rate of reads or of writes at which a device stalls. Cloud disks and cgroups
// serve a burst at full speed and then delay every request, so only a stall shows their rate.
type diskLearner struct {
	label string
	// bytesPerSecond is 0 unless the device has stalled.
	bytesPerSecond float64
	bucket         tokenBucket
	estimate       capacityEstimate
	lastDelayTime  time.Duration
	// sustainedRates are those of the last two whole sustainedInterval. The current one has had intervalBytes since intervalStartTime.
	sustainedRates    [2]float64
	intervalStartTime time.Duration
	intervalBytes     int
	// window holds the requests since the last stall, and within maxStallWindow.
	window []diskRequest
	// The medians are those of the last medianRequestCount requests, which pendingRequests collects.
	pendingRequests      []diskRequest
	medianDuration       time.Duration
	medianBytesPerSecond float64
}

func (learner *diskLearner) reserve(now time.Duration, sizeBytes int) (delay time.Duration) {
	if learner.bytesPerSecond == 0 {
		return 0
	}
	cost := computeCost(sizeBytes, learner.bytesPerSecond)
	if delay = learner.bucket.reserve(now, cost); delay > 0 {
		learner.bytesPerSecond = learner.estimate.raiseLimit(learner.bytesPerSecond, cost, maxDiskConfirmationCount)
	}
	return delay
}

// isStalled ignores a delay that is not clearly above idleDuration, which the device has without bulk requests.
func (learner *diskLearner) isStalled(request diskRequest, idleDuration time.Duration) bool {
	duration := request.endTime - request.startTime
	delay := duration - stallFactor*learner.medianDuration
	if learner.medianDuration == 0 || delay < minShortStallDuration || duration < max(idleDuration*3/2, learner.estimate.getToleratedDelay(request.endTime)) {
		return false
	}
	// A rate slightly above a throttle's causes a short stall in each of its periods.
	interval := request.endTime - learner.lastDelayTime
	learner.lastDelayTime = request.endTime
	return delay >= minDiskStallDuration || learner.estimate.isBeingTested(learner.bytesPerSecond) && interval > minStallWindow/2 && interval < minStallWindow*3/2
}

func (learner *diskLearner) recordRequest(request diskRequest, idleDuration time.Duration) {
	isStalled := learner.isStalled(request, idleDuration)
	if learner.pendingRequests = append(learner.pendingRequests, request); len(learner.pendingRequests) == medianRequestCount || learner.medianDuration == 0 {
		learner.updateMedians()
	}
	if elapsed := request.endTime - learner.intervalStartTime; elapsed >= sustainedInterval {
		learner.sustainedRates = [2]float64{float64(learner.intervalBytes) / elapsed.Seconds(), learner.sustainedRates[0]}
		if elapsed >= 2*sustainedInterval {
			learner.sustainedRates[1] = 0
		}
		learner.intervalStartTime, learner.intervalBytes = request.endTime, 0
	}
	learner.intervalBytes += request.sizeBytes
	// The requests in flight at a stall end together.
	if request.startTime < learner.estimate.lowerTime {
		return
	}
	for len(learner.window) > 0 && request.endTime-learner.window[0].endTime > maxStallWindow {
		learner.window = learner.window[1:]
	}
	if learner.window = append(learner.window, request); isStalled {
		capacity := max(learner.computePeakRate(), learner.sustainedRates[0], learner.sustainedRates[1])
		learner.bytesPerSecond = learner.estimate.lowerLimit(learner.bytesPerSecond, capacity, request.endTime-request.startTime, request.startTime, request.endTime)
		learner.window, learner.sustainedRates = nil, [2]float64{}
		learner.intervalStartTime, learner.intervalBytes = request.endTime, 0
		saturationCounts.WithLabelValues(learner.label).Inc()
	}
}

func (learner *diskLearner) updateMedians() {
	var durations, rates []float64
	for _, request := range learner.pendingRequests {
		duration := max(request.endTime-request.startTime, 1)
		durations, rates = append(durations, float64(duration)), append(rates, float64(request.sizeBytes)/duration.Seconds())
	}
	slices.Sort(durations)
	slices.Sort(rates)
	learner.medianDuration, learner.medianBytesPerSecond = time.Duration(durations[len(durations)/2]), rates[len(rates)/2]
	learner.pendingRequests = learner.pendingRequests[:0]
	limitGauges.WithLabelValues(learner.label).Set(learner.bytesPerSecond)
}

// computePeakRate returns the greatest rate from the start of a request in the window to the end of the last one.
func (learner *diskLearner) computePeakRate() (bytesPerSecond float64) {
	endTime, sizeBytes := learner.window[len(learner.window)-1].endTime, 0
	// A window that starts with the last stall has no burst to spread.
	minDuration := min(minStallWindow, endTime-learner.estimate.lowerTime)
	for _, request := range slices.Backward(learner.window) {
		sizeBytes += request.sizeBytes
		bytesPerSecond = max(bytesPerSecond, float64(sizeBytes)/max(endTime-request.startTime, minDuration).Seconds())
	}
	return bytesPerSecond
}

// idleSyncs holds the slowest syncs of the last two windows without bulk requests.
type idleSyncs struct {
	windowStartTime                   time.Duration
	currentDuration, previousDuration time.Duration
	// typicalDuration follows the median.
	typicalDuration time.Duration
}

func (syncs *idleSyncs) addSync(now, duration time.Duration) {
	if now-syncs.windowStartTime >= idleSyncWindow {
		syncs.windowStartTime, syncs.previousDuration, syncs.currentDuration = now, syncs.currentDuration, 0
	}
	syncs.currentDuration = max(syncs.currentDuration, duration)
	step := syncs.typicalDuration/32 + 10*time.Microsecond
	syncs.typicalDuration += min(max(duration-syncs.typicalDuration, -step), step)
}

// getMaxDuration returns the shorter of the two, so that a single slow sync hides no stall.
func (syncs *idleSyncs) getMaxDuration() time.Duration {
	return min(syncs.currentDuration, syncs.previousDuration)
}
