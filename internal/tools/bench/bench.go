// Package bench measures one index build on a new local cluster.
//
// Invariants:
//   - Nothing about the index exists before the timer starts.
//   - Every run ends with a comparison of table and index, under the scenario's traffic.
//   - A run fails if a read was wrong, a node exited by itself, or a planned fault did not take effect.
//   - No process and no data outlives Run, unless the caller asks to keep the data.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rangefill/internal/cluster/node"
	"rangefill/internal/jobs/indexverify"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/operator/admin"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/tools/churn"
	"rangefill/internal/tools/workload"
)

// Scenario selects what happens during the build. Up to Chaos, each includes the ones before it.
type Scenario string

// The scenarios.
const (
	// Calm is the build alone.
	Calm Scenario = "calm"
	// Live adds SQL reads and writes.
	Live Scenario = "live"
	// Churn adds splits, merges, moves and leader transfers.
	Churn Scenario = "churn"
	// Chaos adds three crashes and a pause.
	Chaos Scenario = "chaos"
	// Production is Live with workload.ProductionSchema, followed by the build of a unique index on long text.
	Production Scenario = "production"
)

// Scenarios lists the scenarios.
var Scenarios = []Scenario{Calm, Live, Churn, Chaos, Production}

func (scenario Scenario) includesScenario(other Scenario) bool {
	if scenario == Production {
		scenario = Live
	}
	return slices.Index(Scenarios, scenario) >= slices.Index(Scenarios, other)
}

const (
	// warmupDuration lets the traffic elect the leaders and fill the caches, as it has by the baseline.
	warmupDuration = 8 * time.Second
	// baselineDelay separates the build from the baseline.
	baselineDelay = 2 * time.Second
	// A Chaos build of fewer rows is slowed to one second per phase, so that the faults can hit it.
	minUnlimitedChaosRowCount = 10_000_000
)

// Options configures Run.
type Options struct {
	Scenario   Scenario
	Dataset    workload.Dataset
	RangeCount int
	// RewriteCount is how often every row is updated through SQL before the build.
	RewriteCount int
	TableState   workload.TableState
	// IsRedated sets created_at to the current time in a tenth of the rows before the build.
	IsRedated bool
	// IsCacheCold restarts the stores and evicts their files from the page cache after the load.
	IsCacheCold bool
	Mix         workload.Mix
	// IndexDefinitions, such as "UNIQUE (status, id)", replace the standard index.
	IndexDefinitions []string
	indexNamePrefix  string
	// Alteration, unless empty, holds the clauses of an ALTER TABLE that is timed instead. The indexes are built first.
	Alteration string
	// Cluster.Directory is the parent of the temporary cluster directory. Empty = the system's.
	Cluster                        localcluster.Config
	WriteRate, ReadRate, ChurnRate float64
	HotRowRate                     float64
	// IsTextBuildFaultless keeps Production from killing a store during its second build and that build's baseline.
	IsTextBuildFaultless bool
	// BaselineDuration is the length of the latency measurement with the index public.
	BaselineDuration time.Duration
	// RowLimit is index_build_max_rows_per_second. 0 = none.
	RowLimit   uint64
	IsDataKept bool
	// OnEvent and OnProgress may be nil. They are never called concurrently.
	OnEvent    func(Event)
	OnProgress func(*queue.JobStatus)
}

type run struct {
	Options
	cluster   *localcluster.Cluster
	client    *admin.Client
	startedAt time.Time
	usage     *usageTracker
	// fail ends the run with a cause.
	fail                context.CancelCauseFunc
	churnOperationCount atomic.Uint64
	// lastEarlierJobID is that of the newest job before the timed statement.
	lastEarlierJobID uint64

	// mutex guards the fields below while background tasks run, and serializes the callbacks.
	mutex sync.Mutex
	// report is that of the current build, and firstReport the one that Run returns.
	report, firstReport *Report
	samples             workload.SampleLog
	// killedNodes holds the nodes that are down on purpose.
	killedNodes map[string]bool
}

// Run starts a cluster, loads the table, builds and verifies the index, and removes the cluster. It
// returns a report, possibly together with an error, once the build has ended.
func Run(ctx context.Context, options Options) (report *Report, err error) {
	if options.Scenario == Chaos && options.RowLimit == 0 && options.Dataset.RowCount < minUnlimitedChaosRowCount {
		options.RowLimit = options.Dataset.RowCount
	}
	if options.Cluster.Directory != "" {
		if err := os.MkdirAll(options.Cluster.Directory, 0o700); err != nil {
			return nil, err
		}
	}
	if options.Cluster.Directory, err = os.MkdirTemp(options.Cluster.Directory, "rangefill-bench-"); err != nil {
		return nil, err
	}
	options.Cluster.IsAttached = true
	run := &run{Options: options, startedAt: time.Now(), report: makeReport(options), killedNodes: map[string]bool{}}
	run.firstReport = run.report
	isInterrupted := func() bool { return ctx.Err() != nil }
	defer func() { err = errors.Join(err, run.cleanUp(err != nil && !isInterrupted())) }()
	if run.cluster, err = localcluster.Start(ctx, options.Cluster); err != nil {
		return nil, err
	}
	if run.client, err = admin.ConnectLocal(run.cluster); err != nil {
		return nil, err
	}
	defer run.client.Close()
	run.logEvent("started %d processes in %s (seed %d)", len(run.cluster.GetNodes()), run.cluster.Directory, options.Dataset.Seed)

	runContext, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	run.fail = fail
	stopWatching := run.startTask(runContext, run.watchProcesses)
	err = run.measureScenario(runContext)
	stopWatching()
	if err = cmp.Or(context.Cause(runContext), err); run.firstReport.BuildSeconds == 0 {
		return nil, err
	}
	return run.firstReport, err
}

func (run *run) cleanUp(hasFailed bool) error {
	directory := run.Cluster.Directory
	if run.cluster != nil {
		directory = run.cluster.Directory
		if err := run.cluster.KillAll(); err != nil {
			return err
		}
	}
	switch {
	case run.IsDataKept:
		run.logEvent("kept the cluster directory %s", directory)
		return nil
	case hasFailed:
		run.logEvent("kept the logs in %s", filepath.Join(directory, "logs"))
		return errors.Join(node.RemoveDirectory(filepath.Join(directory, "data")), os.RemoveAll(filepath.Join(directory, "certs")))
	default:
		return node.RemoveDirectory(directory)
	}
}

// startTask runs task in the background until stop is called. An error of task fails the run.
func (run *run) startTask(ctx context.Context, task func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		if err := task(ctx); err != nil && (ctx.Err() == nil || errors.Is(err, workload.ErrWrongResult)) {
			run.fail(err)
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

// watchProcesses fails if a node exits by itself.
func (run *run) watchProcesses(ctx context.Context) error {
	for concurrency.Sleep(ctx, concurrency.System, 500*time.Millisecond) == nil {
		for _, member := range run.cluster.GetNodes() {
			run.mutex.Lock()
			hasExited := !run.killedNodes[member.Name] && run.cluster.GetPID(member.Name) == 0
			run.mutex.Unlock()
			if hasExited {
				return fmt.Errorf("%s exited unexpectedly; %s ends with:\n%s", member.Name, member.LogPath, member.ReadLogTail(30))
			}
		}
	}
	return nil
}

func (run *run) setKilled(name string, isKilled bool) {
	run.mutex.Lock()
	defer run.mutex.Unlock()
	run.killedNodes[name] = isKilled
}

func (run *run) logEvent(format string, arguments ...any) {
	event := Event{Seconds: time.Since(run.startedAt).Seconds(), Message: fmt.Sprintf(format, arguments...)}
	run.mutex.Lock()
	defer run.mutex.Unlock()
	run.firstReport.Events = append(run.firstReport.Events, event)
	if run.OnEvent != nil {
		run.OnEvent(event)
	}
}

func (run *run) measureScenario(ctx context.Context) error {
	if err := run.loadTable(ctx); err != nil {
		return err
	}
	if run.Alteration != "" {
		if err := run.buildUntimed(ctx); err != nil {
			return err
		}
	}
	if run.Scenario == Production {
		if err := run.enableBinlog(ctx); err != nil {
			return err
		}
	}
	stopTraffic, stopChurn := func() {}, func() {}
	if run.Scenario.includesScenario(Live) {
		started := concurrency.System.NewEvent()
		stopTraffic = run.startTask(ctx, func(ctx context.Context) error { return run.sendTraffic(ctx, started.Set) })
		defer stopTraffic()
		if run.Scenario.includesScenario(Churn) {
			stopChurn = run.startTask(ctx, run.churnRanges)
			defer stopChurn()
		}
		if err := errors.Join(started.Wait(ctx), concurrency.Sleep(ctx, concurrency.System, warmupDuration)); err != nil {
			return err
		}
	}
	// The samples are complete only once the traffic has stopped.
	defer func() {
		stopTraffic()
		for report := run.firstReport; report != nil && !report.baseline.end.IsZero(); report = report.TextIndex {
			report.addLatencies(&run.samples)
		}
	}()
	if err := run.measureBuild(ctx, stopChurn); err != nil || run.Scenario != Production {
		return err
	}
	return run.measureTextBuild(ctx)
}

// measureBuild times the statement, measures its baseline, calls beforeVerification and verifies the indexes.
func (run *run) measureBuild(ctx context.Context, beforeVerification func()) (err error) {
	injector := newInjector(run)
	initialRowCount, err := countServedRows(ctx, run.cluster)
	if err != nil {
		return err
	}
	if run.report.build, err = run.buildIndex(ctx, injector); err != nil {
		return err
	}
	if run.report.CrashCount == 0 {
		if run.report.ServedRowCount, err = countServedRows(ctx, run.cluster); err != nil {
			return err
		}
		run.report.ServedRowCount -= initialRowCount
	}
	if run.Scenario.includesScenario(Live) {
		if err := run.measureBaseline(ctx, injector); err != nil {
			return err
		}
	}
	beforeVerification()
	return errors.Join(run.verifyIndexes(ctx), injector.checkComplete())
}

func (run *run) measureBaseline(ctx context.Context, injector *injector) error {
	duration := run.BaselineDuration
	if run.isStoreFaultRepeated() {
		duration = run.report.build.end.Sub(run.report.build.start)
	}
	run.logEvent("measuring the baseline latency for %s, with the index public", duration.Round(time.Millisecond))
	if err := concurrency.Sleep(ctx, concurrency.System, baselineDelay); err != nil {
		return err
	}
	start, tracker := time.Now(), newUsageTracker(run.cluster)
	if run.isStoreFaultRepeated() {
		defer injector.recovering.Wait()
		if err := injector.repeatStoreFault(ctx); err != nil {
			return err
		}
	}
	if err := concurrency.Sleep(ctx, concurrency.System, time.Until(start.Add(duration))); err != nil {
		return err
	}
	run.report.baseline, run.report.baselineUsage = interval{start, start.Add(duration)}, tracker.measureUsage()
	return nil
}

func (run *run) sendTraffic(ctx context.Context, onStart func()) error {
	database, err := run.cluster.OpenDatabase(workload.ConfigureDriver)
	if err != nil {
		return err
	}
	defer database.Close()
	_, err = workload.RunTraffic(ctx, database, workload.TrafficOptions{
		Dataset: &run.Dataset, WriteRate: run.WriteRate, ReadRate: run.ReadRate, HotRowRate: run.HotRowRate, Mix: run.Mix, Seed: run.Dataset.Seed,
		OnStart: func() {
			run.logEvent("sending %g writes/s and %g reads/s", run.WriteRate, run.ReadRate)
			onStart()
		},
		// The samples are read only after RunTraffic has returned.
		OnSample: run.samples.Add,
	})
	return err
}

func (run *run) churnRanges(ctx context.Context) error {
	run.logEvent("splitting, merging and moving ranges at %g operations/s", run.ChurnRate)
	_, err := churn.Run(ctx, run.client.Meta, churn.Options{Rate: run.ChurnRate, Seed: run.Dataset.Seed, OnOperation: func(operation churn.Operation) {
		if operation.Err == nil {
			run.churnOperationCount.Add(1)
		}
	}})
	return err
}

func (run *run) verifyIndexes(ctx context.Context) error {
	for _, name := range run.getIndexNames() {
		if err := run.verifyIndex(ctx, name); err != nil {
			return err
		}
	}
	run.report.IsVerified = true
	return nil
}

func (run *run) verifyIndex(ctx context.Context, name string) error {
	tracker := newUsageTracker(run.cluster)
	verificationStart := time.Now()
	result, err := indexverify.CheckIndex(ctx, run.client.Meta, workload.DatabaseName, workload.TableName, name)
	if err != nil {
		return fmt.Errorf("verify the index: %w", err)
	}
	run.report.VerifySeconds += time.Since(verificationStart).Seconds()
	run.report.VerifyCPUSeconds += tracker.measureUsage().cpuSeconds
	switch {
	case !result.IsVerified:
		return fmt.Errorf("the index differs from the table: %+v", result)
	case run.Scenario == Calm && result.RowCount != run.report.RowCount:
		return fmt.Errorf("the table has %d rows, expected %d", result.RowCount, run.report.RowCount)
	}
	run.report.KeyBytesPerRow += float64(result.EntryBytes) / float64(max(result.EntryCount, 1))
	run.logEvent("verified: the index matches all %d rows", result.RowCount)
	return nil
}
