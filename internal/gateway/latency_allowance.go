package gateway

import (
	"slices"
	"time"
)

const (
	latencyWindowLength = 64
	// At or below lowSlotCount, a queue has nearly no slots left to remove.
	lowSlotCount = minSlotCount * 5 / 4
	// One gateway cannot tell a slow cluster from one that the other gateways overload. Up to maxSharedLatency, which keeps requests
	// below their timeout of 1 s, it keeps the slots that add to its own throughput.
	maxSharedLatency = 750 * time.Millisecond
	// Above maxSharedLatency, it keeps them only until the latency has risen by the factor maxLatencyRise.
	maxLatencyRise = 1.25
	// No allowance lets a statement keep its slot for longer than maxSlotLifetime, since all later ones would wait behind slow readers.
	// A baseline above maxTrialLatency therefore gets no further slots.
	maxSlotLifetime = slotLifetimeFactor * maxSharedLatency
	maxTrialLatency = maxSlotLifetime * 3 / 4
	// The gateways' own steps can hold the latency between these bounds.
	minAmbiguousLatency, maxAmbiguousLatency = maxSharedLatency * 9 / 10, maxSharedLatency * 6 / 5
	// maxLowMedianCount windows outlast the step of another gateway, and the statements that it has admitted.
	maxLowMedianCount = 32
	// A step helps if it multiplies the throughput by minThroughputGain before it multiplies the latency by as much.
	minThroughputGain = 1.5
	// The backoff after a step above maxSharedLatency is at least backoffMedianCount medians, in which its statements end.
	allowanceBackoff   = 5 * time.Second
	backoffMedianCount = 8
)

// latencyAllowance raises a queue's target latency if fewer slots have not lowered the latency, as with slow disks.
// It withdraws the step if the added slots yield no throughput. The zero value allows nothing.
type latencyAllowance struct {
	allowedLatency time.Duration
	// baseLatency is the median from which allowedLatency was derived.
	baseLatency time.Duration
	retryUptime time.Duration
	window      []time.Duration
	// lowMedians are the last medians at the fewest slots. Their minimum excludes the latency that the steps of other gateways have added.
	lowMedians []time.Duration
	// wasBelowAmbiguous is whether such a median has been below minAmbiguousLatency since the queue was last empty.
	wasBelowAmbiguous bool
}

// recordLatency is given each statement that ends in a slot, or after its slot has expired. hasWaiters is whether slotCount limits the throughput,
// and canRaise is false while clients are timing out. mustResetSlots asks for an immediate return to minSlotCount,
// which shows all gateways the latency without the step.
func (allowance *latencyAllowance) recordLatency(now, latency time.Duration, slotCount float64, hasWaiters, canRaise bool) (mustResetSlots bool) {
	if allowance.window = append(allowance.window, latency); len(allowance.window) < latencyWindowLength {
		return false
	}
	slices.Sort(allowance.window)
	median, firstDecile := allowance.window[latencyWindowLength/2], allowance.window[latencyWindowLength/10]
	allowance.window = allowance.window[:0]
	if !hasWaiters {
		allowance.lowMedians, allowance.wasBelowAmbiguous = nil, false
	}
	switch latencyRatio := float64(median) / float64(allowance.baseLatency); {
	case allowance.allowedLatency == 0:
		if !hasWaiters || slotCount > lowSlotCount {
			return false
		}
		allowance.lowMedians = append(allowance.lowMedians[max(len(allowance.lowMedians)+1-maxLowMedianCount, 0):], median)
		allowance.wasBelowAmbiguous = allowance.wasBelowAmbiguous || median < minAmbiguousLatency
		// A fixed delay slows every statement, whereas a queue lets some pass quickly.
		if !canRaise || now < allowance.retryUptime || 2*firstDecile < median {
			return false
		}
		allowance.baseLatency, allowance.allowedLatency = median, min(2*median, maxSharedLatency)
		if baseline := slices.Min(allowance.lowMedians); baseline <= maxTrialLatency && (baseline > maxAmbiguousLatency || !allowance.wasBelowAmbiguous) {
			allowance.baseLatency, allowance.allowedLatency = baseline, min(time.Duration(minThroughputGain*float64(baseline)), maxSlotLifetime)
		}
	case median < allowance.baseLatency/4:
		allowance.allowedLatency = 0
	case allowance.allowedLatency > maxSharedLatency && latencyRatio > maxLatencyRise:
		allowance.allowedLatency, allowance.retryUptime = 0, now+max(allowanceBackoff, backoffMedianCount*median)
		return true
	case hasWaiters && (latencyRatio > minThroughputGain || median > allowance.allowedLatency) && slotCount/latencyRatio < minThroughputGain*lowSlotCount:
		allowance.allowedLatency, allowance.retryUptime = 0, now+allowanceBackoff
	}
	return false
}
