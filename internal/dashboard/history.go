package dashboard

import (
	"fmt"
	"time"

	"rangefill/internal/admin"
	"rangefill/internal/backfill/queue"
)

const (
	maxPointCount = 600
	maxEventCount = 100
)

// point describes the interval since the previous point.
type point struct {
	UnixMilliseconds     int64   `json:"unix_ms"`
	ScanRowsPerSecond    float64 `json:"scan_rows_per_second"`
	IngestRowsPerSecond  float64 `json:"ingest_rows_per_second"`
	StatementsPerSecond  float64 `json:"statements_per_second"`
	ReadP99Milliseconds  float64 `json:"read_p99_ms"`
	WriteP99Milliseconds float64 `json:"write_p99_ms"`
}

// history is what this process has observed. It is lost at a restart.
type history struct {
	points     []point
	nodeEvents []queue.EventStatus

	recordedAt    time.Time
	previousNodes map[string]admin.NodeStatus
	previousJobs  map[uint64]*queue.JobStatus
}

func keepLast[Element any](elements []Element, count int) []Element {
	return elements[max(len(elements)-count, 0):]
}

func (history *history) recordSample(now time.Time, nodes []admin.NodeStatus, jobs []*queue.JobStatus, latency latency) {
	seconds := now.Sub(history.recordedAt).Seconds()
	next := point{
		UnixMilliseconds: now.UnixMilli(), StatementsPerSecond: latency.statementCount / seconds,
		ReadP99Milliseconds: latency.readP99Milliseconds, WriteP99Milliseconds: latency.writeP99Milliseconds,
	}
	currentJobs := map[uint64]*queue.JobStatus{}
	for _, job := range jobs {
		currentJobs[job.ID] = job
		previous := history.previousJobs[job.ID]
		if previous == nil {
			previous = &queue.JobStatus{}
		}
		next.ScanRowsPerSecond += max(float64(job.RowsScanned)-float64(previous.RowsScanned), 0) / seconds
		next.IngestRowsPerSecond += max(float64(job.RowsIngested)-float64(previous.RowsIngested), 0) / seconds
	}
	currentNodes := map[string]admin.NodeStatus{}
	for _, member := range nodes {
		currentNodes[member.Name] = member
	}
	if !history.recordedAt.IsZero() {
		history.points = keepLast(append(history.points, next), maxPointCount)
		for _, member := range nodes {
			if change := describeChange(history.previousNodes[member.Name], member); change != "" {
				event := queue.EventStatus{Time: now, Kind: "node", Message: fmt.Sprintf("%s %s", member.Name, change)}
				history.nodeEvents = keepLast(append(history.nodeEvents, event), maxEventCount)
			}
		}
	}
	history.recordedAt, history.previousJobs, history.previousNodes = now, currentJobs, currentNodes
}

func describeChange(previous, current admin.NodeStatus) string {
	switch {
	case previous.Name == "":
		return "joined"
	case previous.PID != current.PID:
		return "restarted"
	case previous.State != current.State:
		return "is " + current.State
	case current.IsMetaLeader && !previous.IsMetaLeader:
		return "became the meta leader"
	case current.Store.GetProblem() != previous.Store.GetProblem() && current.Store.GetProblem() != "":
		return "reports: " + current.Store.GetProblem()
	}
	return ""
}
