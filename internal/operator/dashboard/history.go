package dashboard

import (
	"time"

	"rangefill/internal/jobs/queue"
)

const maxPointCount = 600

// point describes the Seconds that end at UnixMilliseconds. A latency is 0 if no statement has one.
type point struct {
	UnixMilliseconds     int64   `json:"unix_ms"`
	Seconds              float64 `json:"seconds"`
	ScanRowsPerSecond    float64 `json:"scan_rows_per_second,omitempty"`
	IngestRowsPerSecond  float64 `json:"ingest_rows_per_second,omitempty"`
	StatementsPerSecond  float64 `json:"statements_per_second,omitempty"`
	ErrorsPerSecond      float64 `json:"errors_per_second,omitempty"`
	ReadP99Milliseconds  float64 `json:"read_p99_ms,omitempty"`
	WriteP99Milliseconds float64 `json:"write_p99_ms,omitempty"`
	// The stalled statements are still running, so the percentiles lack them.
	StalledCount             float64 `json:"stalled_count,omitempty"`
	LongestStallMilliseconds float64 `json:"longest_stall_ms,omitempty"`
	// IsOutage is set if the meta nodes or a range were unavailable.
	IsOutage bool `json:"is_outage,omitempty"`
}

// history is what this process has observed. It is lost at a restart.
type history struct {
	points     []point
	recordedAt time.Time
	// previousJobs was read at jobsReadAt, which an outage leaves behind recordedAt.
	previousJobs map[uint64]queue.JobStatus
	jobsReadAt   time.Time
}

func keepLast[Element any](elements []Element, count int) []Element {
	return elements[max(len(elements)-count, 0):]
}

func (history *history) recordSample(now time.Time, state clusterState, measured traffic) {
	seconds := now.Sub(history.recordedAt).Seconds()
	next := point{
		UnixMilliseconds: now.UnixMilli(), Seconds: seconds, StatementsPerSecond: measured.statementCount / seconds, ErrorsPerSecond: measured.errorCount / seconds,
		ReadP99Milliseconds: measured.readP99Milliseconds, WriteP99Milliseconds: measured.writeP99Milliseconds,
		StalledCount: measured.stalledCount, LongestStallMilliseconds: measured.longestStallMilliseconds,
		IsOutage: state.err != nil || state.status.UnavailableRangeCount > 0,
	}
	if state.err == nil {
		currentJobs, jobSeconds := map[uint64]queue.JobStatus{}, now.Sub(history.jobsReadAt).Seconds()
		for _, job := range state.jobs {
			currentJobs[job.ID] = *job
			previous := history.previousJobs[job.ID]
			next.ScanRowsPerSecond += max(float64(job.RowsScanned)-float64(previous.RowsScanned), 0) / jobSeconds
			next.IngestRowsPerSecond += max(float64(job.RowsIngested)-float64(previous.RowsIngested), 0) / jobSeconds
		}
		history.previousJobs, history.jobsReadAt = currentJobs, now
	}
	if !history.recordedAt.IsZero() {
		history.points = keepLast(append(history.points, next), maxPointCount)
	}
	history.recordedAt = now
}
