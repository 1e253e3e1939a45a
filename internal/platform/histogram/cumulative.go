package histogram

import (
	"sync/atomic"
	"time"
)

// CumulativeRecorder is a Recorder that is never drained. The zero value is empty.
type CumulativeRecorder [bucketCount]atomic.Uint64

// RecordLatency adds one sample.
func (recorder *CumulativeRecorder) RecordLatency(latency time.Duration) {
	recorder[findBucket(latency)].Add(1)
}

// BucketCounts holds the counts of the buckets that are not empty.
type BucketCounts map[uint16]uint64

// GetCounts returns the samples so far.
func (recorder *CumulativeRecorder) GetCounts() BucketCounts {
	counts := BucketCounts{}
	for bucket := range recorder {
		if count := recorder[bucket].Load(); count > 0 {
			counts[uint16(bucket)] = count
		}
	}
	return counts
}

// GetQuantile returns the latency that share of the samples do not exceed.
func (counts BucketCounts) GetQuantile(share float64) time.Duration {
	var histogram Histogram
	for bucket, count := range counts {
		histogram[min(bucket, bucketCount-1)] += float64(count)
	}
	return histogram.getPercentile(1 - share)
}
