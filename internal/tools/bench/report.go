package bench

import (
	"runtime"
	"time"

	"rangefill/internal/cluster/node"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/tools/workload"
)

// Report is the output of `rangefill bench --json`. Unless a field says otherwise, it covers the
// time from sending CREATE INDEX to its reply.
type Report struct {
	Scenario     Scenario         `json:"scenario"`
	Version      string           `json:"version"`
	Seed         uint64           `json:"seed"`
	Dataset      workload.Dataset `json:"dataset"`
	CoreCount    int              `json:"core_count"`
	StoreCount   int              `json:"store_count"`
	WorkerCount  int              `json:"worker_count"`
	GatewayCount int              `json:"gateway_count"`
	RowLimit     uint64           `json:"row_limit"`
	RowCount     uint64           `json:"row_count"`
	// RangeCount is the number of ranges of the loaded table.
	RangeCount      int                 `json:"range_count"`
	Statement       string              `json:"statement"`
	RewriteCount    int                 `json:"rewrite_count"`
	TableState      workload.TableState `json:"table_state,omitempty"`
	IsBinlogEnabled bool                `json:"is_binlog_enabled"`
	// StoredBytes is the size of the files of all stores before the build.
	StoredBytes uint64 `json:"stored_bytes"`
	// ServedRowCount is the number of rows that the stores sent to the build. It is omitted after
	// a crash, which resets a store's counter.
	ServedRowCount uint64 `json:"served_row_count,omitempty"`

	// KeyBytesPerRow is the mean length of an entry, summed over the indexes.
	KeyBytesPerRow float64 `json:"key_bytes_per_row"`

	IsVerified       bool    `json:"is_verified"`
	LoadSeconds      float64 `json:"load_seconds"`
	BuildSeconds     float64 `json:"build_seconds"`
	VerifySeconds    float64 `json:"verify_seconds"`
	VerifyCPUSeconds float64 `json:"verify_cpu_seconds"`
	RowsPerSecond    float64 `json:"rows_per_second"`
	// PhaseSeconds is found by polling, about every 20 ms.
	PhaseSeconds map[string]float64 `json:"phase_seconds"`

	// BuildCPUSeconds covers every node process, so it includes the cost of the traffic.
	BuildCPUSeconds      float64               `json:"build_cpu_seconds"`
	CPUNanosecondsPerRow float64               `json:"cpu_ns_per_row"`
	CPUSecondsByRole     map[node.Role]float64 `json:"cpu_seconds_by_role"`
	// The disk traffic covers every node process and excludes page cache hits.
	ReadBytesPerRow    float64 `json:"disk_read_bytes_per_row"`
	WrittenBytesPerRow float64 `json:"disk_written_bytes_per_row"`
	// PeakRSSBytes and PeakRSSBytesByRole are those of the largest single process.
	PeakRSSBytes       uint64               `json:"peak_rss_bytes"`
	PeakRSSBytesByRole map[node.Role]uint64 `json:"peak_rss_bytes_by_role"`
	PeakTotalRSSBytes  uint64               `json:"peak_total_rss_bytes"`

	// The baseline is the same traffic and churn after the build. These two cover reads and writes.
	BaselineP99Milliseconds float64           `json:"baseline_p99_ms"`
	BuildP99Milliseconds    float64           `json:"build_p99_ms"`
	BaselineTraffic         *workload.Summary `json:"baseline_traffic,omitempty"`
	BuildTraffic            *workload.Summary `json:"build_traffic,omitempty"`
	// PrecedingTraffic covers the second half of the warm-up, before the index exists.
	PrecedingTraffic *workload.Summary `json:"preceding_traffic,omitempty"`
	// IsGuardHeld means that read and write p99 each stayed within 1.5 times the baseline, or within 4 ms of it.
	// In Production, so must the p99 of each class.
	IsGuardHeld bool `json:"is_guard_held"`
	// StatementCPUMicroseconds is the CPU time per statement during the baseline, by role.
	StatementCPUMicroseconds map[node.Role]float64 `json:"statement_cpu_us,omitempty"`
	// MaxStallMilliseconds is the longest time that an operation took, served or not.
	MaxStallMilliseconds float64 `json:"max_stall_ms"`
	ServedShare          float64 `json:"served_share"`

	// ChurnOperationCount counts the operations that succeeded.
	ChurnOperationCount      uint64 `json:"churn_operation_count"`
	CrashCount               int    `json:"crash_count"`
	PauseCount               int    `json:"pause_count"`
	CheckpointCount          uint64 `json:"checkpoint_count"`
	InterruptedClaimCount    uint64 `json:"interrupted_claim_count"`
	StaleEpochRejectionCount uint64 `json:"stale_epoch_rejection_count"`
	StaleTokenRejectionCount uint64 `json:"stale_token_rejection_count"`

	// BuildStartSeconds is the time of CREATE INDEX on the clock of Events.
	BuildStartSeconds float64         `json:"build_start_seconds"`
	Events            []Event         `json:"events"`
	Timeline          []TimelinePoint `json:"timeline"`

	// TextIndex describes the second build of Production. Its table and events are those above.
	TextIndex *Report `json:"text_index,omitempty"`

	build, baseline interval
	baselineUsage   usage
}

// Event is a step or a fault, in seconds since the start of the run.
type Event struct {
	Seconds float64 `json:"seconds"`
	Message string  `json:"message"`
}

// TimelinePoint describes the interval since the previous point, in seconds since CREATE INDEX.
type TimelinePoint struct {
	Seconds              float64 `json:"seconds"`
	Phase                string  `json:"phase"`
	RowsScanned          uint64  `json:"rows_scanned"`
	RowsIngested         uint64  `json:"rows_ingested"`
	BusyCoreCount        float64 `json:"busy_core_count"`
	ReadP99Milliseconds  float64 `json:"read_p99_ms"`
	WriteP99Milliseconds float64 `json:"write_p99_ms"`
	// ETASeconds is the remaining time that the job reported.
	ETASeconds float64 `json:"eta_seconds"`
}

func makeReport(options Options) *Report {
	return &Report{
		Scenario: options.Scenario, Version: node.GetVersion(), Seed: options.Dataset.Seed, Dataset: options.Dataset, CoreCount: runtime.GOMAXPROCS(0),
		StoreCount: options.Cluster.StoreCount, WorkerCount: options.Cluster.WorkerCount, GatewayCount: options.Cluster.GatewayCount,
		RowLimit: options.RowLimit, RowCount: options.Dataset.GetRowCount(options.TableState), PhaseSeconds: map[string]float64{}, ServedShare: 1,
		Statement: options.formatStatement(), RewriteCount: options.RewriteCount, TableState: options.TableState,
	}
}

func (report *Report) addBuild(job *queue.JobStatus, usage usage, duration time.Duration) {
	report.BuildSeconds = duration.Seconds()
	report.RowsPerSecond = float64(report.RowCount) / report.BuildSeconds
	report.BuildCPUSeconds, report.CPUSecondsByRole = usage.cpuSeconds, usage.cpuSecondsByRole
	report.CPUNanosecondsPerRow = usage.cpuSeconds * 1e9 / float64(report.RowCount)
	report.ReadBytesPerRow, report.WrittenBytesPerRow = float64(usage.readBytes)/float64(report.RowCount), float64(usage.writtenBytes)/float64(report.RowCount)
	report.PeakRSSBytesByRole, report.PeakTotalRSSBytes = usage.peakRSSBytesByRole, usage.peakTotalRSSBytes
	for _, rssBytes := range usage.peakRSSBytesByRole {
		report.PeakRSSBytes = max(report.PeakRSSBytes, rssBytes)
	}
	report.CheckpointCount, report.InterruptedClaimCount = job.CheckpointCount, job.InterruptedClaimCount
	report.StaleEpochRejectionCount, report.StaleTokenRejectionCount = job.StaleEpochRejectionCount, job.StaleTokenRejectionCount
}

func (report *Report) addLatencies(samples *workload.SampleLog) {
	build, baseline := report.build, report.baseline
	report.BuildTraffic, report.BaselineTraffic = new(samples.Summarize(build.start, build.end)), new(samples.Summarize(baseline.start, baseline.end))
	report.PrecedingTraffic = new(samples.Summarize(build.start.Add(-warmupDuration/2), build.start))
	report.BuildP99Milliseconds, report.BaselineP99Milliseconds = report.BuildTraffic.P99Milliseconds, report.BaselineTraffic.P99Milliseconds
	report.MaxStallMilliseconds = max(report.BuildTraffic.Reads.MaxMilliseconds, report.BuildTraffic.Writes.MaxMilliseconds)
	report.ServedShare = report.BuildTraffic.ServedShare
	report.IsGuardHeld = IsWithinGuard(report.BuildTraffic.Reads, report.BaselineTraffic.Reads) && IsWithinGuard(report.BuildTraffic.Writes, report.BaselineTraffic.Writes)
	for class, latency := range report.BuildTraffic.Classes {
		report.IsGuardHeld = report.IsGuardHeld && IsWithinGuard(latency, report.BaselineTraffic.Classes[class])
	}
	report.addStatementCost()
	step := interval{end: build.start}
	for index := range report.Timeline {
		point := &report.Timeline[index]
		step = interval{start: step.end, end: build.start.Add(time.Duration(point.Seconds * float64(time.Second)))}
		summary := samples.Summarize(step.start, step.end)
		point.ReadP99Milliseconds, point.WriteP99Milliseconds = summary.Reads.P99Milliseconds, summary.Writes.P99Milliseconds
	}
}

// IsWithinGuard reports whether the p99 of build is within the latency guard of baseline.
func IsWithinGuard(build, baseline workload.LatencySummary) bool {
	const maxRatio, allowanceMilliseconds = 1.5, 4
	return build.P99Milliseconds <= max(maxRatio*baseline.P99Milliseconds, baseline.P99Milliseconds+allowanceMilliseconds)
}

func (report *Report) addStatementCost() {
	statementCount := max(report.BaselineTraffic.Reads.ServedCount+report.BaselineTraffic.Writes.ServedCount, 1)
	report.StatementCPUMicroseconds = map[node.Role]float64{}
	for role, cpuSeconds := range report.baselineUsage.cpuSecondsByRole {
		report.StatementCPUMicroseconds[role] = cpuSeconds * 1e6 / float64(statementCount)
	}
}
