package bulklimit

import (
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	// Probes are sent every busyProbeInterval while bulk data flows, and otherwise every idleProbeInterval.
	busyProbeInterval, idleProbeInterval = 10 * time.Millisecond, 250 * time.Millisecond
	// rateInterval is the time over which a rate is measured. A shorter one would measure the bursts that a shaper allows.
	rateInterval = 50 * time.Millisecond
	// peakIntervalCount is the number of rate intervals whose greatest rate is a lower bound of the capacity.
	peakIntervalCount = 40
	// A queue that outlasts maxPauseDuration does not consist of bulk data.
	maxPauseDuration = 250 * time.Millisecond
	// baseProbeCount is the number of probes without bulk data whose median is a peer's base round trip.
	baseProbeCount = 21
	learnerTimeout = time.Second
)

var (
	limitGauges = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "rangefill_bulk_limit_bytes_per_second", Help: "The stated or learned limit of bulk work under traffic, or 0 for none.",
	}, []string{"resource"})
	saturationCounts = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "rangefill_bulk_saturations_total", Help: "Times that bulk work filled a resource, whose limit was then lowered.",
	}, []string{"resource"})
)

// LinkLearner finds the capacity of a machine's link from probes to several other machines.
//
// A slow peer delays only its own probes, and a stall only those in flight. If all probes are delayed for some time, the
// learner pauses the bulk data. Only if that removes the delay was the link full, and its rate then was the capacity.
// It performs no I/O, and is safe for concurrent use.
type LinkLearner struct {
	link *LinkLimit
	id   uint64

	mutex sync.Mutex
	// interval is the start of the current rate interval. isBusy means that the last one had bulk data.
	interval      linkCounters
	isBusy        bool
	recentRates   [][directionCount]float64
	estimates     [directionCount]capacityEstimate
	lastProbeTime time.Duration
	queue         linkQueue
	// pauseStartTime is not 0 during a pause, before which the link carried fullRates.
	pauseStartTime time.Duration
	fullRates      [directionCount]float64
}

type linkCounters struct {
	time                          time.Duration
	transferredBytes, delayCounts [directionCount]int64
}

func (counters linkCounters) computeRatesSince(start linkCounters) (rates [directionCount]float64) {
	for direction := range rates {
		rates[direction] = float64(counters.transferredBytes[direction]-start.transferredBytes[direction]) / max(counters.time-start.time, 1).Seconds()
	}
	return rates
}

// ProbePath holds the base round trip to one peer. The zero value is ready to use.
type ProbePath struct {
	baseRoundTrips []time.Duration
	// base is their median, and jitter the distance from there to their 90th percentile.
	base, jitter time.Duration
	// lastProbe is the last one without a delay, which is so recent that the drift of the clocks does not matter.
	lastProbe Probe
}

// Probe is the result of one probe.
type Probe struct {
	RoundTrip time.Duration
	// OutboundTime is the peer's time at the probe's arrival minus the local time at its departure.
	OutboundTime time.Duration
}

func (path *ProbePath) addBaseRoundTrip(roundTrip time.Duration) {
	path.baseRoundTrips = append(path.baseRoundTrips[max(len(path.baseRoundTrips)+1-baseProbeCount, 0):], roundTrip)
	sorted := slices.Sorted(slices.Values(path.baseRoundTrips))
	path.base = sorted[(len(sorted)-1)/2]
	path.jitter = sorted[(len(sorted)-1)*9/10] - path.base
}

// NewLearner returns a learner that does nothing until Advance.
func (link *LinkLimit) NewLearner() *LinkLearner {
	learner := &LinkLearner{link: link, id: link.limits.machine.runtime.Uint64()}
	learner.interval = learner.readCounters()
	return learner
}

func (learner *LinkLearner) readCounters() linkCounters {
	counters := linkCounters{time: learner.link.limits.machine.getTime()}
	for direction := range directionCount {
		state := &learner.link.state.directions[direction]
		counters.transferredBytes[direction], counters.delayCounts[direction] = state.transferredBytes.Load(), state.delayCount.Load()
	}
	return counters
}

// isResponsible elects one learner per link. Two of them would only lower a limit twice.
func (learner *LinkLearner) isResponsible(now time.Duration) bool {
	state := learner.link.state
	if learner.link.limits.getSetting(LinkBytesPerSecond) > 0 || state.learnerID.Load() != learner.id && state.learnerEndTime.Load() > int64(now) {
		return false
	}
	state.learnerID.Store(learner.id)
	state.learnerEndTime.Store(int64(now + learnerTimeout))
	return true
}

// Advance returns whether to probe each of pathCount paths now, and when to call it again.
func (learner *LinkLearner) Advance(pathCount int) (shouldProbe bool, delay time.Duration) {
	learner.mutex.Lock()
	defer learner.mutex.Unlock()
	counters := learner.readCounters()
	now := counters.time
	if !learner.link.hasTraffic(now) || pathCount == 0 {
		learner.interval, learner.recentRates, learner.queue.probeCount, learner.pauseStartTime = counters, nil, 0, 0
		return false, UpdateInterval
	}
	isResponsible := learner.isResponsible(now)
	if learner.pauseStartTime != 0 && now-learner.pauseStartTime >= maxPauseDuration {
		learner.pauseStartTime = 0
	}
	if now-learner.interval.time >= rateInterval-maxTimerDelay {
		learner.finishInterval(counters, isResponsible)
	}
	probeInterval := idleProbeInterval
	if isResponsible && (learner.hasBulkData(counters) || learner.pauseStartTime != 0) {
		probeInterval = 0
	}
	if shouldProbe = now-learner.lastProbeTime >= probeInterval; shouldProbe {
		learner.lastProbeTime = now
	}
	if probeInterval == 0 {
		return true, busyProbeInterval
	}
	return shouldProbe, rateInterval / 2
}

func (learner *LinkLearner) hasBulkData(counters linkCounters) bool {
	rates := counters.computeRatesSince(learner.interval)
	return learner.isBusy || max(rates[Inbound], rates[Outbound]) >= minBytesPerSecond/2
}

func (learner *LinkLearner) finishInterval(counters linkCounters, isResponsible bool) {
	rates := counters.computeRatesSince(learner.interval)
	learner.isBusy = max(rates[Inbound], rates[Outbound]) >= minBytesPerSecond/2
	learner.recentRates = append(learner.recentRates[max(len(learner.recentRates)+1-peakIntervalCount, 0):], rates)
	for direction := range directionCount {
		limit := &learner.link.state.directions[direction].learnedBytesPerSecond
		if isResponsible && counters.delayCounts[direction] > learner.interval.delayCounts[direction] && learner.queue.probeCount < minQueueProbeCount/2 {
			limit.Store(int64(learner.estimates[direction].raiseLimit(float64(limit.Load()), rateInterval, 0)))
		}
		limitGauges.WithLabelValues((InboundLink + Resource(direction)).String()).Set(learner.link.getRate(direction))
	}
	learner.interval = counters
}

// RecordProbe takes a probe that has just returned.
func (learner *LinkLearner) RecordProbe(path *ProbePath, probe Probe) {
	learner.mutex.Lock()
	defer learner.mutex.Unlock()
	counters, isPaused := learner.readCounters(), learner.pauseStartTime != 0
	// Late in a pause, the delay is one that bulk data has not caused.
	isIdle := !isPaused && !learner.hasBulkData(counters) || isPaused && counters.time-probe.RoundTrip-learner.pauseStartTime >= maxPauseDuration/2
	if isIdle || len(path.baseRoundTrips) == 0 || probe.RoundTrip < path.base/4 {
		path.addBaseRoundTrip(probe.RoundTrip)
		learner.link.state.roundTrip.Store(int64(path.base))
	}
	base, jitter := path.base, path.jitter
	delay := probe.RoundTrip - base
	isDelayed := delay > max(base/2+2*jitter+time.Duration(learner.link.limits.getSetting(LinkDelayMicroseconds))*time.Microsecond,
		learner.estimates[Inbound].getToleratedDelay(counters.time), learner.estimates[Outbound].getToleratedDelay(counters.time))
	switch {
	case !isPaused && learner.link.limits.machine.stolenTime.isContended(counters.time):
		// The capacity changes faster than it can be learned, so only the bound on the bytes in flight applies.
		learner.queue.probeCount = 0
	case isIdle || !isDelayed:
		if isPaused && !isIdle {
			learner.lowerLimits(counters, probe.RoundTrip)
		}
		path.lastProbe, learner.queue.probeCount = probe, 0
	case !isPaused:
		learner.queue.addProbe(counters, delay, probe.OutboundTime-path.lastProbe.OutboundTime)
		if learner.queue.isStanding(counters.time) && learner.isResponsible(counters.time) {
			learner.pauseStartTime, learner.fullRates = counters.time, counters.computeRatesSince(learner.queue.start)
			learner.link.state.pauseEndTime.Store(int64(counters.time + maxPauseDuration))
		}
	}
}

// lowerLimits ends a pause that has removed the delay, as a probe with roundTrip has shown.
func (learner *LinkLearner) lowerLimits(counters linkCounters, roundTrip time.Duration) {
	// The written bytes followed the first probe's queue, and had left about half a probe interval before the last probe.
	drained := counters
	drained.time -= roundTrip + busyProbeInterval/2 + learner.queue.firstDelay
	learner.fullRates[Outbound] = min(learner.fullRates[Outbound], drained.computeRatesSince(learner.queue.start)[Outbound])
	for direction := range directionCount {
		if !learner.queue.isInDirection(direction) || learner.fullRates[direction] < minBytesPerSecond/2 {
			continue
		}
		capacity := learner.fullRates[direction]
		for index := 1; index < len(learner.recentRates); index++ {
			// A single interval may have filled or emptied the sockets' buffers.
			capacity = max(capacity, min(learner.recentRates[index-1][direction], learner.recentRates[index][direction]))
		}
		limit := &learner.link.state.directions[direction].learnedBytesPerSecond
		limit.Store(int64(learner.estimates[direction].lowerLimit(float64(limit.Load()), capacity, learner.queue.lastDelay, learner.queue.start.time, counters.time)))
		saturationCounts.WithLabelValues((InboundLink + Resource(direction)).String()).Inc()
	}
	learner.interval, learner.recentRates, learner.pauseStartTime, learner.isBusy = counters, nil, 0, true
	learner.link.state.pauseEndTime.Store(0)
}
