package bulklimit

import "time"

const (
	// The link has a standing queue once all probes of minQueueDuration, and at least minQueueProbeCount, were delayed.
	minQueueDuration   = 40 * time.Millisecond
	minQueueProbeCount = 6
	// A delay that at least doubles, and rises by minStallDuration, is a stall. A rate above the capacity raises it gradually.
	minStallDuration = 5 * time.Millisecond
	// A queue is draining if its delay has fallen by this share of the elapsed time.
	minDrainShare = 0.1
	// A direction is full if it has caused minDirectionShare of the delay.
	minDirectionShare = 0.3
)

// linkQueue describes consecutive delayed probes. There are none if probeCount is 0.
type linkQueue struct {
	probeCount            int
	start                 linkCounters
	firstDelay, lastDelay time.Duration
	totalDelays           [directionCount]time.Duration
}

// addProbe starts again after a stall, and while the backlog of a stall drains, since neither shows the capacity.
func (queue *linkQueue) addProbe(counters linkCounters, delay, outboundDelay time.Duration) {
	elapsed := counters.time - queue.start.time
	isStall := delay > queue.lastDelay+max(queue.lastDelay, minStallDuration)
	isDraining := elapsed >= minQueueDuration && queue.firstDelay-delay > time.Duration(minDrainShare*float64(elapsed))
	if queue.probeCount == 0 || isStall || isDraining {
		*queue = linkQueue{start: counters, firstDelay: delay}
	}
	queue.probeCount, queue.lastDelay = queue.probeCount+1, delay
	queue.totalDelays[Outbound] += max(outboundDelay, 0)
	queue.totalDelays[Inbound] += max(delay-outboundDelay, 0)
}

func (queue *linkQueue) isStanding(now time.Duration) bool {
	return queue.probeCount >= minQueueProbeCount && now-queue.start.time >= minQueueDuration
}

func (queue *linkQueue) isInDirection(direction Direction) bool {
	return float64(queue.totalDelays[direction]) >= minDirectionShare*float64(queue.totalDelays[Inbound]+queue.totalDelays[Outbound])
}
