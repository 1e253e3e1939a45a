package queue

import (
	"cmp"
	"time"

	"rangefill/internal/rpc/pb"
)

const (
	// A rate is the mean over the latest quarter of its phase, and over at least minRateWindow.
	minRateWindow     = 20 * time.Second
	rateWindowDivisor = 4
	// A claim may be stalled, so its uncommitted work counts for at most this many mean checkpoints.
	maxUncommittedLagCount = 2

	// Until it starts, an ingest is predicted to cost the scan's time multiplied by JobPlan.IndexSizeRatio, but at
	// least JobPlan.EstimatedWriteSeconds.
	// A scan of narrow rows spends up to narrowReadShare of its time reading. Further reads, as of wide rows,
	// are left out. A change of either phase's speed may need a new fit (journal/build-forecast.md).
	narrowReadShare   = 0.53
	minIndexSizeRatio = 0.4
	// A scan whose runs do not reach the disks measures only the CPU, of which an ingest needs less. So does
	// one below shortScanSeconds, unless predictWriteCost is the greater term.
	ingestCPUFactor  = 0.75
	shortScanSeconds = 15
	// validateCostFactor is relative to an ingest.
	validateCostFactor = 0.45
	// predictionWeight is the share of a phase's rows at which its own measurement weighs as much as
	// the prediction from the previous phase.
	predictionWeight = 0.08
)

// phaseMeasurement holds the rows that all workers processed within a window of time.
type phaseMeasurement struct {
	rowCount, seconds float64
	// lagSeconds is the time from the end of the window until now, and laterRowCount the rows of that
	// time that are committed, minus the earlier ones that are not.
	lagSeconds, laterRowCount float64
	// readShare is the share of a scan's time before its sorts.
	readShare float64
	// runBytesPerRow is 0 if it is unknown.
	runBytesPerRow float64
}

// measurePhase spreads the committed rows of each subtask evenly over the time in which it ran. The
// window starts no earlier than resumeTime, and ends one checkpoint before now, because later rows
// are only partly committed. The times come from the workers' clocks, and affect only the forecast.
func (job *Job) measurePhase(kind pb.SubtaskKind, indexCount int, resumeTime, now time.Time) (result phaseMeasurement) {
	var records []*pb.Subtask
	startTime, lastTime := now.UnixMicro(), int64(0)
	for _, subtask := range job.GetSubtasks() {
		if record := subtask.Record; record.Kind == kind && record.LastCheckpointUnixMicroseconds > resumeTime.UnixMicro() && !record.IsRescan {
			records = append(records, record)
			startTime, lastTime = min(startTime, record.StartUnixMicroseconds), max(lastTime, record.LastCheckpointUnixMicroseconds)
		}
	}
	if len(records) == 0 {
		return result
	}
	var checkpointMicroseconds, readMicroseconds, checkpointRowCount, runBytes uint64
	for _, record := range records {
		checkpointMicroseconds += record.LastCheckpointMicroseconds
		readMicroseconds += record.LastReadMicroseconds
		runBytes += record.LastRunBytes
		checkpointRowCount += min(record.LastCheckpointRowCount, countEntries(record)/uint64(max(indexCount, 1)))
	}
	result.readShare = float64(readMicroseconds) / float64(max(checkpointMicroseconds, 1))
	result.runBytesPerRow = float64(runBytes) / float64(max(checkpointRowCount, 1))
	endTime := lastTime
	if job.HasUnfinished(kind) {
		lagMicroseconds := int64(checkpointMicroseconds) / int64(len(records))
		endTime, result.lagSeconds = max(now.UnixMicro(), lastTime)-lagMicroseconds, float64(lagMicroseconds)/1e6
	}
	startTime = max(startTime, resumeTime.UnixMicro(), endTime-max(minRateWindow.Microseconds(), (endTime-startTime)/rateWindowDivisor))
	for _, record := range records {
		from, to := record.StartUnixMicroseconds, record.LastCheckpointUnixMicroseconds
		rowsPerMicrosecond := float64(countEntries(record)) / float64(max(indexCount, 1)) / float64(max(to-from, 1))
		result.rowCount += rowsPerMicrosecond * float64(max(min(to, endTime)-max(from, startTime), 0))
		result.laterRowCount += rowsPerMicrosecond * float64(max(to-max(from, endTime), 0))
	}
	// A checkpoint that takes longer than the mean also covers a part of the window. The first ones to commit are the shortest.
	for _, subtask := range job.GetSubtasks() {
		if subtask.Kind == kind && subtask.FencingToken != 0 && !subtask.Record.IsRescan {
			microseconds := min(float64(max(endTime-max(findCheckpointStart(subtask.Record), startTime), 0)), maxUncommittedLagCount*result.lagSeconds*1e6)
			rowCount := microseconds * float64(checkpointRowCount) / float64(max(checkpointMicroseconds, 1))
			result.rowCount, result.laterRowCount = result.rowCount+rowCount, result.laterRowCount-rowCount
		}
	}
	result.seconds = float64(max(endTime-startTime, 0)) / 1e6
	return result
}

// findCheckpointStart returns the time, in Unix microseconds, of a subtask's latest checkpoint or claim.
func findCheckpointStart(record *pb.Subtask) int64 {
	startTime := record.LastCheckpointUnixMicroseconds
	for _, event := range record.Events {
		startTime = max(startTime, event.UnixMilliseconds*1000)
	}
	return startTime
}

// countEntries returns the rows or entries that a subtask has committed.
func countEntries(record *pb.Subtask) uint64 {
	counters := record.Counters
	return counters.GetScannedRowCount() + counters.GetRescannedRowCount() + counters.GetIngestedEntryCount() + counters.GetValidatedEntryCount()
}

// getCost returns the seconds per row. The first checkpoints of a phase are few and vary, so they
// are averaged with predictedRowCount rows at predictedCost.
func (phase phaseMeasurement) getCost(predictedCost, predictedRowCount float64) float64 {
	return (phase.seconds + predictedCost*predictedRowCount) / (phase.rowCount + predictedRowCount)
}

// getRemainingSeconds allows for the uncommitted rows that workers have already processed.
func (phase phaseMeasurement) getRemainingSeconds(uncommittedRowCount, cost float64) float64 {
	seconds := uncommittedRowCount * cost
	return seconds - min(max(phase.lagSeconds-phase.laterRowCount*cost, 0), 0.9*seconds)
}

// predictIngestCostFactor returns the cost of an ingest relative to that of the scan.
func predictIngestCostFactor(plan *pb.JobPlan, scanSeconds, readShare float64) float64 {
	factor := max(float64(cmp.Or(plan.GetIndexSizeRatio(), 1)), minIndexSizeRatio) * min((1-readShare)/(1-narrowReadShare), 1)
	if plan.GetHasVolatileRuns() || scanSeconds < shortScanSeconds {
		return factor * ingestCPUFactor
	}
	return factor
}

// predictWriteCost returns the disks' seconds per row. The runs correct the sizes that the plan took from a small sample.
func predictWriteCost(plan *pb.JobPlan, runBytesPerRow float64) float64 {
	return float64(plan.GetEstimatedWriteSeconds()) * runBytesPerRow / float64(max(plan.GetEstimatedRunBytes(), 1))
}

// fillForecast sets the progress, the rate and the remaining time.
func (job *Job) fillForecast(status *JobStatus, environment statusEnvironment, uniqueCount int) {
	countRemaining := func(doneCount uint64) float64 { return float64(status.RowsTotal - min(doneCount, status.RowsTotal)) }
	scanRows, ingestRows, validateRows, phaseCount := countRemaining(status.RowsScanned), countRemaining(status.RowsIngested), 0.0, 2.0
	if uniqueCount > 0 {
		validateRows, phaseCount = countRemaining(status.RowsValidated), 3
	}
	if job.Record.State == pb.JobState_JOB_STATE_SUCCEEDED {
		status.Progress = 1
	} else if status.RowsTotal > 0 {
		status.Progress = 1 - (scanRows+ingestRows+validateRows)/(phaseCount*float64(status.RowsTotal))
	}
	if job.Record.State != pb.JobState_JOB_STATE_RUNNING || status.RowsTotal == 0 || environment.workerCount == 0 {
		return
	}
	resumeTime := status.findResumeTime()
	scan := job.measurePhase(pb.SubtaskKind_SUBTASK_KIND_SCAN, 1, resumeTime, environment.now)
	ingest := job.measurePhase(pb.SubtaskKind_SUBTASK_KIND_INGEST, int(job.Record.CountTargets()), resumeTime, environment.now)
	validate := job.measurePhase(pb.SubtaskKind_SUBTASK_KIND_VALIDATE, uniqueCount, resumeTime, environment.now)
	if scan.rowCount+ingest.rowCount+validate.rowCount == 0 {
		return
	}
	var limitCost float64
	if environment.rowLimit > 0 {
		limitCost = 1 / float64(environment.rowLimit)
	}
	// getWeight gives a prediction almost no weight if the previous phase has no measurement.
	getWeight := func(previous phaseMeasurement) float64 {
		return max(min(predictionWeight*float64(status.RowsTotal), previous.rowCount/rateWindowDivisor), 1e-9)
	}
	scanCost := scan.getCost(0, 1e-9)
	plan, rowCount := job.Record.Plan, float64(status.RowsTotal)
	predictedCost := max(scanCost*predictIngestCostFactor(plan, scanCost*rowCount, scan.readShare), predictWriteCost(plan, scan.runBytesPerRow), limitCost)
	ingestCost := max(ingest.getCost(predictedCost, getWeight(scan)), limitCost)
	validateCost := ingestCost * validateCostFactor
	if ingestCost < 1.25*limitCost {
		// The limit sets the pace, and it does not apply to the validation of uniqueness.
		validateCost = 0
	}
	validateCost = validate.getCost(validateCost, getWeight(ingest))
	if current := map[string]phaseMeasurement{"scan": scan, "ingest": ingest, "validate": validate}[status.Phase]; current.seconds > 0 {
		status.RowsPerSecond = current.rowCount / current.seconds
	}
	status.ETASeconds = scan.getRemainingSeconds(scanRows, max(scanCost, limitCost)) + ingest.getRemainingSeconds(ingestRows, ingestCost) +
		validate.getRemainingSeconds(validateRows, validateCost)
}

func (status *JobStatus) findResumeTime() time.Time {
	resumeTime := time.Unix(0, 0)
	for _, event := range status.Events {
		if event.Kind == resumeEventKind {
			resumeTime = event.Time
		}
	}
	return resumeTime
}

// fillVerificationForecast is fillForecast for the current pass of a verification, which reads the table and the index at once.
func (job *Job) fillVerificationForecast(status *JobStatus, environment statusEnvironment) {
	status.RowsTotal = max(job.Record.Plan.GetEstimatedRowCount(), status.RowsScanned, status.RowsValidated)
	readCount, totalCount := float64(status.RowsScanned+status.RowsValidated), 2*float64(status.RowsTotal)
	status.Progress = readCount / max(totalCount, 1)
	pass := job.measurePhase(pb.SubtaskKind_SUBTASK_KIND_VALIDATE, 1, status.findResumeTime(), environment.now)
	if job.Record.State == pb.JobState_JOB_STATE_RUNNING && pass.rowCount > 0 && pass.seconds > 0 {
		status.RowsPerSecond = pass.rowCount / pass.seconds / 2
		status.ETASeconds = pass.getRemainingSeconds(totalCount-readCount, pass.seconds/pass.rowCount)
	}
}

// fillCopyForecast is fillForecast for a job whose subtasks of one kind both read and write each row.
func (job *Job) fillCopyForecast(status *JobStatus, environment statusEnvironment, kind pb.SubtaskKind) {
	copiedCount := status.RowsScanned + status.RowsIngested
	status.RowsScanned, status.RowsIngested, status.RowsTotal, status.Progress = copiedCount, copiedCount, copiedCount, 1
	if job.Record.State == pb.JobState_JOB_STATE_SUCCEEDED {
		return
	}
	status.RowsTotal = max(job.Record.Plan.GetEstimatedRowCount(), copiedCount)
	status.Progress = float64(copiedCount) / float64(max(status.RowsTotal, 1))
	pass := job.measurePhase(kind, 1, status.findResumeTime(), environment.now)
	if job.Record.State == pb.JobState_JOB_STATE_RUNNING && pass.rowCount > 0 && pass.seconds > 0 {
		status.RowsPerSecond = pass.rowCount / pass.seconds
		status.ETASeconds = pass.getRemainingSeconds(float64(status.RowsTotal-copiedCount), pass.seconds/pass.rowCount)
	}
}
