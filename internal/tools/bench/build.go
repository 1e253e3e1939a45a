package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/concurrency"
)

const (
	minPollInterval  = 20 * time.Millisecond
	timelineInterval = 250 * time.Millisecond
)

// interval is the half-open time interval [start, end).
type interval struct{ start, end time.Time }

// buildIndex times CREATE INDEX, and returns once the faults have been undone too.
func (run *run) buildIndex(ctx context.Context, injector *injector) (build interval, err error) {
	database, err := run.cluster.OpenDatabase()
	if err != nil {
		return build, err
	}
	defer database.Close()
	if err := database.PingContext(ctx); err != nil {
		return build, err
	}
	defer injector.recovering.Wait()
	earlierJobs, err := run.client.Jobs.ListStatuses(ctx)
	if err != nil {
		return build, err
	}
	for _, job := range earlierJobs {
		run.lastEarlierJobID = job.ID
	}
	statement := run.formatStatement()
	run.logEvent("%s", statement)
	run.usage = newUsageTracker(run.cluster)
	initialChurnCount := run.churnOperationCount.Load()
	build.start = time.Now()
	injector.buildStart = build.start
	monitor := &monitor{run: run, injector: injector, buildStart: build.start, phase: "plan", phaseStart: build.start}
	runContext := ctx
	stopMonitor := run.startTask(ctx, func(ctx context.Context) error { return monitor.pollJob(ctx, runContext) })
	_, err = database.ExecContext(ctx, statement)
	build.end = time.Now()
	usage := run.usage.measureUsage()
	churnCount := run.churnOperationCount.Load() - initialChurnCount
	stopMonitor()
	if err != nil {
		err = fmt.Errorf("%s: %w", statement, err)
		run.fail(err)
		return build, err
	}
	job, err := run.getJob(ctx)
	if err != nil {
		return build, err
	}
	if job == nil && run.Alteration != "" {
		job = &queue.JobStatus{} // An instant change has no job.
	} else if job == nil {
		return build, errors.New("the statement returned, but there is no job")
	}
	monitor.recordPhase("", build.end)
	monitor.recordPoint(job, usage, build.end)
	run.mutex.Lock()
	run.report.addBuild(job, usage, build.end.Sub(build.start))
	run.report.BuildStartSeconds, run.report.ChurnOperationCount = build.start.Sub(run.startedAt).Seconds(), churnCount
	run.mutex.Unlock()
	run.logEvent("the index is public after %.2f s", run.report.BuildSeconds)
	return build, nil
}

func (run *run) buildUntimed(ctx context.Context) error {
	database, err := run.cluster.OpenDatabase()
	if err != nil {
		return err
	}
	defer database.Close()
	_, err = database.ExecContext(ctx, run.formatIndexStatement())
	return err
}

// getJob returns nil until the build has been submitted.
func (run *run) getJob(ctx context.Context) (*queue.JobStatus, error) {
	jobs, err := run.client.Jobs.ListStatuses(ctx)
	for _, job := range jobs {
		if job.ID > run.lastEarlierJobID {
			return job, nil
		}
	}
	return nil, err
}

// monitor follows the build: it records phases and the timeline, and triggers the faults.
type monitor struct {
	*run
	injector               *injector
	buildStart, phaseStart time.Time
	phase                  string
	previousPointTime      time.Time
	previousUsage          usage
}

// pollJob runs until ctx ends. Recovery from faults continues until runContext ends.
func (monitor *monitor) pollJob(ctx, runContext context.Context) error {
	monitor.previousPointTime = monitor.buildStart
	for {
		requestStart := time.Now()
		job, err := monitor.getJob(ctx)
		if err != nil {
			return err
		}
		now := time.Now()
		if job != nil {
			if err := monitor.injector.injectDueFaults(runContext, job); err != nil {
				return err
			}
			monitor.recordPhase(job.Phase, now)
			if now.Sub(monitor.previousPointTime) >= timelineInterval {
				monitor.recordPoint(job, monitor.usage.measureUsage(), now)
			}
		}
		// A large job is polled less often, so that the polling costs the meta nodes little.
		if err := concurrency.Sleep(ctx, concurrency.System, min(max(minPollInterval, 3*now.Sub(requestStart)), timelineInterval)); err != nil {
			return err
		}
	}
}

func (monitor *monitor) recordPhase(phase string, now time.Time) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	monitor.report.PhaseSeconds[monitor.phase] += max(now.Sub(monitor.phaseStart), 0).Seconds()
	monitor.phase, monitor.phaseStart = phase, now
}

func (monitor *monitor) recordPoint(job *queue.JobStatus, usage usage, now time.Time) {
	point := TimelinePoint{
		Seconds: now.Sub(monitor.buildStart).Seconds(), Phase: job.Phase, RowsScanned: job.RowsScanned, RowsIngested: job.RowsIngested, ETASeconds: job.ETASeconds,
		BusyCoreCount: (usage.cpuSeconds - monitor.previousUsage.cpuSeconds) / max(now.Sub(monitor.previousPointTime), minPollInterval).Seconds(),
	}
	monitor.previousPointTime, monitor.previousUsage = now, usage
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	monitor.report.Timeline = append(monitor.report.Timeline, point)
	if monitor.OnProgress != nil {
		monitor.OnProgress(job)
	}
}
