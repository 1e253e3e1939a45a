// Package histogram counts latencies in logarithmic buckets.
package histogram

import (
	"math/bits"
	"sync/atomic"
	"time"
)

// Latencies in microseconds fall into 2^subBucketBits buckets per power of two, up to about 16 s.
const (
	subBucketBits  = 4
	subBucketCount = 1 << subBucketBits
	bucketCount    = 21 * subBucketCount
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

// Recorder counts latencies without a lock. The zero value is empty.
type Recorder [bucketCount]atomic.Uint32

// RecordLatency adds one sample.
func (recorder *Recorder) RecordLatency(latency time.Duration) {
	recorder[findBucket(latency)].Add(1)
}

// DrainCounts empties the recorder and returns its counts by bucket, without trailing zeros.
func (recorder *Recorder) DrainCounts() (counts []uint32) {
	for bucket := bucketCount - 1; bucket >= 0; bucket-- {
		if recorder[bucket].Load() > 0 {
			if counts == nil {
				counts = make([]uint32, bucket+1)
			}
			counts[bucket] = recorder[bucket].Swap(0)
		}
	}
	return counts
}

// Histogram holds fractional counts, so that old samples can decay.
type Histogram [bucketCount]float64

// AddCounts adds the result of Recorder.DrainCounts.
func (histogram *Histogram) AddCounts(counts []uint32) {
	for bucket, count := range counts {
		histogram[min(bucket, bucketCount-1)] += float64(count)
	}
}

// ScaleCounts multiplies all counts by factor.
func (histogram *Histogram) ScaleCounts(factor float64) {
	const negligibleCount = 1e-3
	for bucket := range histogram {
		if histogram[bucket] *= factor; histogram[bucket] < negligibleCount {
			histogram[bucket] = 0
		}
	}
}

// GetP99 returns 0 for an empty histogram.
func (histogram *Histogram) GetP99() time.Duration { return histogram.getPercentile(0.01) }

// getPercentile returns the latency that tailShare of the samples exceed.
func (histogram *Histogram) getPercentile(tailShare float64) time.Duration {
	var remainingCount float64
	for _, count := range histogram {
		remainingCount += count
	}
	remainingCount *= tailShare
	for bucket := bucketCount - 1; bucket >= 0; bucket-- {
		if remainingCount -= histogram[bucket]; remainingCount < 0 {
			return getBucketEnd(bucket)
		}
	}
	return 0
}
