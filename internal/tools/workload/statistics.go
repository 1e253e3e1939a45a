package workload

import (
	"math"
	"time"
)

// Sample is the outcome of one operation.
type Sample struct {
	ScheduledAt time.Time
	// Latency runs from ScheduledAt to the reply or the failure.
	Latency time.Duration
	// SendDelay is the part of Latency before a connection took the operation.
	SendDelay time.Duration
	IsWrite   bool
	Class     Class
	// Err is nil if the operation was served.
	Err error
}

// LatencySummary describes the reads or the writes of an interval. The percentiles cover the served
// operations; the maximum includes the failed ones.
type LatencySummary struct {
	ServedCount     uint64  `json:"served_count"`
	FailedCount     uint64  `json:"failed_count"`
	P50Milliseconds float64 `json:"p50_ms"`
	P99Milliseconds float64 `json:"p99_ms"`
	MaxMilliseconds float64 `json:"max_ms"`
}

// Summary describes the operations that were scheduled in an interval.
type Summary struct {
	Reads  LatencySummary `json:"reads"`
	Writes LatencySummary `json:"writes"`
	// Classes divides the production traffic, and is nil for any other.
	Classes map[Class]LatencySummary `json:"classes,omitempty"`
	// P99Milliseconds covers reads and writes together.
	P99Milliseconds float64 `json:"p99_ms"`
	// SendDelayP99Milliseconds is near 0 unless the client lacks CPU or all its connections are busy.
	SendDelayP99Milliseconds float64 `json:"send_delay_p99_ms"`
	// ServedShare is 1 if no operation failed.
	ServedShare float64 `json:"served_share"`
	LastError   string  `json:"last_error,omitempty"`
}

// Statistics accumulates samples in constant memory. The zero value is empty.
type Statistics struct {
	reads, writes, all, sendDelays histogram
	classes                        map[Class]*histogram
	lastError                      error
}

// Add records a sample.
func (statistics *Statistics) Add(sample Sample) {
	if sample.IsWrite {
		statistics.writes.addSample(sample)
	} else {
		statistics.reads.addSample(sample)
	}
	if sample.Class != "" {
		statistics.getClassHistogram(sample.Class).addSample(sample)
	}
	statistics.all.addSample(sample)
	statistics.sendDelays.addSample(Sample{Latency: sample.SendDelay})
	if sample.Err != nil {
		statistics.lastError = sample.Err
	}
}

func (statistics *Statistics) getClassHistogram(class Class) *histogram {
	if statistics.classes == nil {
		statistics.classes = map[Class]*histogram{}
	}
	if statistics.classes[class] == nil {
		statistics.classes[class] = &histogram{}
	}
	return statistics.classes[class]
}

// Summarize returns the figures of the samples so far. Percentiles are at most 1% too high.
func (statistics *Statistics) Summarize() Summary {
	all := statistics.all.summarizeLatency()
	summary := Summary{Reads: statistics.reads.summarizeLatency(), Writes: statistics.writes.summarizeLatency(), P99Milliseconds: all.P99Milliseconds, ServedShare: 1}
	summary.SendDelayP99Milliseconds = statistics.sendDelays.getQuantileMilliseconds(0.99)
	if statistics.classes != nil {
		summary.Classes = map[Class]LatencySummary{}
	}
	for class, histogram := range statistics.classes {
		summary.Classes[class] = histogram.summarizeLatency()
	}
	if statistics.lastError != nil {
		summary.ServedShare = float64(all.ServedCount) / float64(all.ServedCount+all.FailedCount)
		summary.LastError = statistics.lastError.Error()
	}
	return summary
}

// SampleLog keeps samples, so that any interval can be summarized afterwards. The zero value is empty.
type SampleLog struct {
	// Growing a single slice would block the clients for long enough to show in their p99.
	chunks [][]Sample
}

const sampleChunkLength = 1024

// Add records a sample.
func (log *SampleLog) Add(sample Sample) {
	if len(log.chunks) == 0 || len(log.chunks[len(log.chunks)-1]) == sampleChunkLength {
		log.chunks = append(log.chunks, make([]Sample, 0, sampleChunkLength))
	}
	last := &log.chunks[len(log.chunks)-1]
	*last = append(*last, sample)
}

// Summarize describes the operations scheduled in [start, end).
func (log *SampleLog) Summarize(start, end time.Time) Summary {
	var statistics Statistics
	for _, chunk := range log.chunks {
		for _, sample := range chunk {
			if !sample.ScheduledAt.Before(start) && sample.ScheduledAt.Before(end) {
				statistics.Add(sample)
			}
		}
	}
	return statistics.Summarize()
}

// Bucket i holds latencies up to bucketRatio^i microseconds; the last one ends above 7 minutes.
const (
	bucketRatio = 1.01
	bucketCount = 2000
)

type histogram struct {
	counts                   [bucketCount]uint64
	servedCount, failedCount uint64
	maxLatency               time.Duration
}

func (histogram *histogram) addSample(sample Sample) {
	histogram.maxLatency = max(histogram.maxLatency, sample.Latency)
	if sample.Err != nil {
		histogram.failedCount++
		return
	}
	histogram.servedCount++
	bucketIndex := math.Ceil(math.Log(float64(max(sample.Latency.Microseconds(), 1))) / math.Log(bucketRatio))
	histogram.counts[min(int(bucketIndex), bucketCount-1)]++
}

func (histogram *histogram) getQuantileMilliseconds(quantile float64) float64 {
	rank := uint64(math.Ceil(quantile * float64(histogram.servedCount)))
	var cumulativeCount uint64
	for bucketIndex, count := range histogram.counts {
		if cumulativeCount += count; count > 0 && cumulativeCount >= rank {
			return min(math.Round(math.Pow(bucketRatio, float64(bucketIndex))), float64(histogram.maxLatency.Microseconds())) / 1000
		}
	}
	return 0
}

func (histogram *histogram) summarizeLatency() LatencySummary {
	return LatencySummary{
		ServedCount: histogram.servedCount, FailedCount: histogram.failedCount,
		P50Milliseconds: histogram.getQuantileMilliseconds(0.5), P99Milliseconds: histogram.getQuantileMilliseconds(0.99),
		MaxMilliseconds: float64(histogram.maxLatency.Microseconds()) / 1000,
	}
}
