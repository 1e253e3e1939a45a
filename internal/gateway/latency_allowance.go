package gateway

import (
	"slices"
	"time"
)

const (
	latencyWindowLength = 64
	// At or below lowSlotCount, a queue has nearly no slots left to remove.
	lowSlotCount = minSlotCount * 5 / 4
	// maxAllowedLatency keeps requests below their timeout of 1 s. It is needed because one gateway cannot tell a slow
	// cluster from one that the other gateways overload.
	maxAllowedLatency = 750 * time.Millisecond
	// A step helps if it multiplies the throughput by minThroughputGain before it multiplies the latency by as much.
	minThroughputGain = 1.5
	allowanceBackoff  = 5 * time.Second
)

// latencyAllowance raises a queue's target latency if fewer slots have not lowered the latency, as with slow disks.
// It withdraws the step if the added slots yield no throughput. The zero value allows nothing.
type latencyAllowance struct {
	allowedLatency time.Duration
	// baseLatency is the median from which allowedLatency was derived.
	baseLatency time.Duration
	retryUptime time.Duration
	window      []time.Duration
}

// recordLatency is given each statement that ends or expires in a slot. hasWaiters is whether slotCount limits the throughput,
// and canRaise is false while clients are timing out.
func (allowance *latencyAllowance) recordLatency(now, latency time.Duration, slotCount float64, hasWaiters, canRaise bool) {
	if allowance.window = append(allowance.window, latency); len(allowance.window) < latencyWindowLength {
		return
	}
	slices.Sort(allowance.window)
	median, firstDecile := allowance.window[latencyWindowLength/2], allowance.window[latencyWindowLength/10]
	allowance.window = allowance.window[:0]
	switch latencyRatio := float64(median) / float64(allowance.baseLatency); {
	case allowance.allowedLatency == 0:
		// A fixed delay slows every statement, whereas a queue lets some pass quickly.
		if hasWaiters && canRaise && slotCount <= lowSlotCount && now >= allowance.retryUptime && 2*firstDecile >= median {
			allowance.baseLatency, allowance.allowedLatency = median, min(2*median, maxAllowedLatency)
		}
	case median < allowance.baseLatency/4:
		allowance.allowedLatency = 0
	case hasWaiters && (latencyRatio > minThroughputGain || median > allowance.allowedLatency) && slotCount/latencyRatio < minThroughputGain*lowSlotCount:
		allowance.allowedLatency, allowance.retryUptime = 0, now+allowanceBackoff
	}
}
