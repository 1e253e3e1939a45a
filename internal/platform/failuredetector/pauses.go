package failuredetector

import (
	"slices"
	"time"
)

const (
	tickSampleCount = 20
	// A process is pausing if minPauseCount of its latest ticks were each late by minPauseDuration.
	minPauseCount    = 3
	minPauseDuration = 75 * time.Millisecond
	// SlownessFactor is the ratio of a slow node's latency to that of its peers.
	SlownessFactor = 8
)

// TickDelays holds how late the latest ticks of a periodic timer were. The zero value has no delay.
type TickDelays struct {
	samples   [tickSampleCount]time.Duration
	nextIndex int
}

// DelaySummary describes a TickDelays.
type DelaySummary struct {
	Median time.Duration
	// Repeated is the longest delay that minPauseCount ticks have reached, so it ignores a single pause.
	Repeated time.Duration
}

// RecordDelay replaces the oldest sample.
func (delays *TickDelays) RecordDelay(delay time.Duration) {
	delays.samples[delays.nextIndex], delays.nextIndex = max(delay, 0), (delays.nextIndex+1)%tickSampleCount
}

// ComputeSummary describes the current samples.
func (delays *TickDelays) ComputeSummary() DelaySummary {
	sorted := delays.samples
	slices.Sort(sorted[:])
	return DelaySummary{Median: sorted[tickSampleCount/2], Repeated: sorted[tickSampleCount-minPauseCount]}
}

// IsPausing reports whether the process has had several long pauses lately.
func (summary DelaySummary) IsPausing() bool { return summary.Repeated >= minPauseDuration }
