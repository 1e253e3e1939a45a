package bulklimit

import (
	"math"
	"sync/atomic"
	"time"
)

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
	capacityShare = 0.75
	// initialGrowth is the relative growth of a learned limit in its first doubling duration.
	initialGrowth = 0.04
	// maxLearnedBytesPerSecond is the rate above which a learned limit is removed.
	maxLearnedBytesPerSecond = 10e9
)

// limitGrowth raises a learned limit, since the capacity may have risen or been underestimated. The growth starts slowly and
// accelerates. So the limit passes a correct estimate rarely and with a small excess, but soon leaves a wrong one.
type limitGrowth struct {
	// limitedDuration is for how long the limit has delayed bulk work since it was last lowered.
	limitedDuration time.Duration
}

// raiseLimit returns the limit after it has delayed bulk work for elapsed more. The growth rate doubles every doublingDuration.
// A result of 0 removes the limit.
func (growth *limitGrowth) raiseLimit(bytesPerSecond float64, elapsed, doublingDuration time.Duration) float64 {
	growth.limitedDuration += elapsed
	doublingCount := float64(growth.limitedDuration) / float64(doublingDuration)
	bytesPerSecond *= 1 + min(initialGrowth*math.Exp2(doublingCount)*float64(elapsed)/float64(doublingDuration), 1)
	if bytesPerSecond > maxLearnedBytesPerSecond {
		return 0
	}
	return bytesPerSecond
}
