package admission

import (
	"math/bits"
	"sync/atomic"
	"time"
)

// Latencies in microseconds fall into 2^subBucketBits buckets per power of two, up to about 16 s.
const (
	subBucketBits  = 3
	subBucketCount = 1 << subBucketBits
	bucketCount    = 22 * subBucketCount
)

func findBucket(latency time.Duration) int {
	microseconds := uint64(max(latency.Microseconds(), 0))
	shift := max(bits.Len64(microseconds)-subBucketBits-1, 0)
	return min(shift*subBucketCount+int(microseconds>>shift), bucketCount-1)
}

// getBucketEnd returns the smallest latency above the bucket.
func getBucketEnd(bucket int) time.Duration {
	shift := max(bucket/subBucketCount-1, 0)
	return time.Duration(bucket-shift*subBucketCount+1) << shift * time.Microsecond
}

// recorder counts latencies without a lock.
type recorder [bucketCount]atomic.Uint32

func (counts *recorder) recordLatency(latency time.Duration) {
	counts[findBucket(latency)].Add(1)
}

func (counts *recorder) drainCounts(destination *histogram) {
	for bucket := range counts {
		if counts[bucket].Load() > 0 {
			destination[bucket] = float64(counts[bucket].Swap(0))
		}
	}
}

// histogram holds fractional counts, so that old samples can decay.
type histogram [bucketCount]float64

// accumulateSamples multiplies the counts by retention and adds those of samples.
func (counts *histogram) accumulateSamples(retention float64, samples *histogram) {
	const negligibleCount = 1e-3
	for bucket := range counts {
		counts[bucket] = counts[bucket]*retention + samples[bucket]
		if counts[bucket] < negligibleCount {
			counts[bucket] = 0
		}
	}
}

func (counts *histogram) getCount() float64 {
	total := 0.0
	for _, count := range counts {
		total += count
	}
	return total
}

// getTailMean returns the mean of the slowest share of the samples. The histogram must not be empty.
func (counts *histogram) getTailMean(share float64) time.Duration {
	tailCount := counts.getCount() * share
	sum := 0.0
	for bucket, remainingCount := bucketCount-1, tailCount; bucket >= 0 && remainingCount > 0; bucket-- {
		count := min(counts[bucket], remainingCount)
		sum += count * float64(getBucketEnd(bucket))
		remainingCount -= count
	}
	return time.Duration(sum / tailCount)
}

// getP99 returns 0 for an empty histogram.
func (counts *histogram) getP99() time.Duration {
	remainingCount := counts.getCount() / 100
	for bucket := bucketCount - 1; bucket >= 0; bucket-- {
		if remainingCount -= counts[bucket]; remainingCount < 0 {
			return getBucketEnd(bucket)
		}
	}
	return 0
}
