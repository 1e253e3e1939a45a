package bulklimit

import (
	"math"
	"sync/atomic"
	"time"
)

// maxReservation bounds a wait, also if a process with another clock shares the bucket.
const maxReservation = 10 * time.Second

// tokenBucket is a rate limit whose whole state is one time, so that processes can share it without a lock.
type tokenBucket struct {
	// paidTime is when the units that were admitted so far have had their time.
	paidTime atomic.Int64
}

// reserve charges a unit that takes cost at the limit's rate, and returns how long it must wait.
// The bucket holds tokens for maxTimerDelay, so that a late timer does not lower the rate.
func (bucket *tokenBucket) reserve(now, cost time.Duration) (delay time.Duration) {
	for {
		paidTime := bucket.paidTime.Load()
		startTime := max(time.Duration(paidTime), now-maxTimerDelay)
		if startTime > now+maxReservation {
			startTime = now
		}
		if bucket.paidTime.CompareAndSwap(paidTime, int64(startTime+cost)) {
			return startTime - now
		}
	}
}

// computeCost returns the time that amount takes at a positive rate.
func computeCost(amount int, perSecond float64) time.Duration {
	return time.Duration(float64(amount) / perSecond * float64(time.Second))
}

const (
	// A learned limit starts at capacityShare of the rate at which its resource was full.
	capacityShare = 0.8
	// initialGrowth is the relative growth of a learned limit in its first doubling duration.
	initialGrowth = 0.04
	// maxLearnedBytesPerSecond is the rate above which a learned limit is removed.
	maxLearnedBytesPerSecond = 10e9
	// Each confirmation of the estimate doubles the time in which the growth rate doubles.
	minDoublingDuration = time.Second
	// refutedDoublingDuration applies once the limit has clearly passed the estimate.
	refutedDoublingDuration = 250 * time.Millisecond
	minBytesPerSecond       = 1 << 20
	// A resource that is full again within maxRelapseDelay has less capacity than estimated.
	maxRelapseDelay = 150 * time.Millisecond
	// A limit is futile after more than maxFutileCount delays below it, each within futileInterval of the last.
	maxFutileCount    = 3
	futileInterval    = 5 * time.Second
	toleranceDuration = 30 * time.Second
)

// capacityEstimate derives a limit from the rates at which a resource was full. A limit of 0 is none.
type capacityEstimate struct {
	bytesPerSecond float64
	// lowerTime is that of the last lowerLimit.
	lowerTime time.Duration
	// doublingCount is how often the growth rate has doubled since the limit last fell.
	doublingCount float64
	// confirmationCount is how often in a row the resource was full at about the estimate.
	confirmationCount int
	// futileCount is how often the resource seemed full although the limit was well below the estimate, last at futileTime.
	futileCount             int
	futileTime, futileDelay time.Duration
	// Delays up to toleratedDelay have another cause until toleranceEndTime.
	toleratedDelay, toleranceEndTime time.Duration
}

func (estimate *capacityEstimate) getToleratedDelay(now time.Duration) time.Duration {
	if now >= estimate.toleranceEndTime {
		return 0
	}
	return estimate.toleratedDelay
}

// isLimitFutile records a delay under limit. It reports whether such delays keep occurring whatever the limit.
func (estimate *capacityEstimate) isLimitFutile(limit float64, delay, now time.Duration) bool {
	if limit == 0 || estimate.isBeingTested(limit) {
		return false
	}
	if now-estimate.futileTime > futileInterval {
		estimate.futileCount, estimate.futileDelay = 0, 0
	}
	estimate.futileCount, estimate.futileTime, estimate.futileDelay = estimate.futileCount+1, now, max(estimate.futileDelay, delay)
	return estimate.futileCount > maxFutileCount
}

// lowerLimit returns the limit after the resource caused delay and was full from startTime until now, at fullBytesPerSecond.
//
// A stall with another cause can make that rate too low. So the estimate is the greatest such rate, unless the
// resource was full again as soon as the limit that followed from it applied. If lower limits do not end the delays,
// the limit is removed.
func (estimate *capacityEstimate) lowerLimit(limit, fullBytesPerSecond float64, delay, startTime, now time.Duration) float64 {
	if estimate.isLimitFutile(limit, delay, now) {
		*estimate = capacityEstimate{lowerTime: now, toleratedDelay: 2 * estimate.futileDelay, toleranceEndTime: now + toleranceDuration}
		return 0
	}
	if limit > 0 {
		fullBytesPerSecond = min(fullBytesPerSecond, limit)
	}
	if startTime-estimate.lowerTime < maxRelapseDelay {
		estimate.bytesPerSecond, estimate.confirmationCount = 0, 0
	} else if ratio := fullBytesPerSecond / estimate.bytesPerSecond; ratio > 1/capacityShare {
		estimate.confirmationCount = 0
	} else if ratio > capacityShare && estimate.isBeingTested(limit) {
		estimate.confirmationCount++
	}
	estimate.bytesPerSecond, estimate.lowerTime = max(estimate.bytesPerSecond, fullBytesPerSecond), now
	lowered := max(capacityShare*estimate.bytesPerSecond, minBytesPerSecond)
	if limit > 0 && lowered >= limit {
		return limit
	}
	estimate.doublingCount = 0
	return lowered
}

// isBeingTested reports whether limit has grown to about the estimate.
func (estimate *capacityEstimate) isBeingTested(limit float64) bool {
	return limit > estimate.bytesPerSecond*(1+capacityShare)/2
}

// raiseLimit returns the limit after it has delayed bulk work for elapsed more. The growth rate doubles at regular intervals.
// So the limit passes a correct estimate rarely and with a small excess, but soon leaves one that is too low.
func (estimate *capacityEstimate) raiseLimit(bytesPerSecond float64, elapsed time.Duration, maxConfirmationCount int) float64 {
	doublingDuration := minDoublingDuration << min(estimate.confirmationCount, maxConfirmationCount)
	if bytesPerSecond > estimate.bytesPerSecond/capacityShare {
		doublingDuration = refutedDoublingDuration
	}
	step := float64(elapsed) / float64(doublingDuration)
	estimate.doublingCount += step
	bytesPerSecond *= 1 + min(initialGrowth*math.Exp2(estimate.doublingCount)*step, 1)
	if bytesPerSecond > maxLearnedBytesPerSecond {
		return 0
	}
	return bytesPerSecond
}
