// Package simulation runs a whole cluster in one thread, on a simulated clock, network and disk, and
// checks G1 to G6. See docs/simulation.md.
//
// The stores, the meta leader, the workers, routing, the transaction client and the schema leases are
// the production code. etcd, the connections and the SQL layer are not.
//
// Invariants:
//   - A run depends only on its Config, so one seed replays one run.
//   - Only the first store ever loses synced data, so no acknowledged write may be lost.
//   - Safety is checked throughout. After Config.FaultDuration, every job and range must make progress.
package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/jobs/binlogrecord"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/identity"
)

const (
	leaseTTL         = 2 * time.Second
	gatewayCount     = 2
	maxIndexesPerJob = 2
	// progressTimeout is the time after the last fault within which a run must finish.
	progressTimeout = 3 * time.Minute
	// stepLimit ends a run that spins without letting time pass.
	stepLimit = 600_000
	// maxStepsPerSecond is far above any workload, and below a storm of messages that feeds itself.
	maxStepsPerSecond = 100_000
	pollInterval      = 100 * time.Millisecond
)

// Result is the outcome of one run.
type Result struct {
	// Violation is the first guarantee that failed, or nil.
	Violation error
	// TraceHash covers the time and content of every etcd write, and the last random number.
	TraceHash  uint64
	Statistics Statistics
}

// world is the state of one run.
type world struct {
	*scheduler
	config Config
	logger *slog.Logger

	// etcd and client, which runs the operator and the final checks, never fail.
	etcd                                          *process
	metadata                                      *metakvtest.Memory
	client                                        *nodeProcess
	machines, metas, nonVoters, workers, gateways []*machine
	stores                                        []*storeMachine
	metaLeader                                    *nodeProcess
	listeners                                     map[string]*listener
	blockedLinks                                  map[link]int
	timestamps                                    timestampRecord
	// orphanGateways and forceTimes are indexed by start timestamp.
	forceTimes map[uint64]time.Duration
	// redoneEntries holds those for which a redo has been sent.
	redoneEntries map[redoneEntry]bool
	// isolatedKeyspaceID is 0, or the subject of isIsolatedRequest.
	isolatedKeyspaceID uint32
	orphanGateways     map[uint64]*kvTransport
	// beforePrewrite has, by start timestamp, the functions that delay the first prewrite of a transaction.
	beforePrewrite map[uint64]func()
	// beforeRequest, if set, may delay any request to a store.
	beforeRequest func(*pb.KVRequest)

	areFaultsActive, isSequenceActive, isReadOnly bool
	// faultEndTimers heal the faults.
	faultEndTimers []*timer

	tables   *catalog.Catalog
	jobs     *queue.Client
	table    *pb.Table
	codec    *rowcodec.Table
	encoders map[uint32]*rowcodec.IndexEncoder
	lastCode int64
	history  history
	// lockIntervals has the row locks of the committed locking transactions.
	lockIntervals []lockInterval
	// appliedEntries holds samples of the applied entries by range id, ordered by index.
	appliedEntries map[uint64][]*pb.AppliedRecord

	forwardedStatements []*forwardedStatement
	rewritten           rewrittenTable
	isParentPresent     [parentRowCount]bool
	// cancellingRound, if set, is an import that is cancelled at the last moment.
	cancellingRound *importRound

	// phase names what the run is waiting for.
	phase                              string
	mayHaveDuplicateCodes, mayLoseRuns bool
	wasDiskFull, isTableDropped        bool
	activeClientCount, lateIngestCount int
	jobIDs                             []uint64
	finishedJobIDs                     map[uint64]bool
	owners, publicIndexNames           []string
	violation                          error
	traceHash                          uint64
	statistics                         Statistics
}

func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}

func mustSucceed[Value any](value Value, err error) Value {
	requireNoError(err)
	return value
}

func (world *world) reportViolation(format string, arguments ...any) {
	if world.violation == nil {
		world.violation = fmt.Errorf("at %s: %s", world.now, fmt.Sprintf(format, arguments...))
	}
}

func newWorld(config Config) *world {
	world := &world{
		scheduler: newScheduler(config.Seed), config: config, logger: slog.New(slog.DiscardHandler), appliedEntries: map[uint64][]*pb.AppliedRecord{}, beforePrewrite: map[uint64]func(){},
		listeners: map[string]*listener{}, blockedLinks: map[link]int{}, orphanGateways: map[uint64]*kvTransport{}, redoneEntries: map[redoneEntry]bool{}, forceTimes: map[uint64]time.Duration{}, encoders: map[uint32]*rowcodec.IndexEncoder{}, finishedJobIDs: map[uint64]bool{},
	}
	if config.LogOutput != nil {
		world.logger = slog.New(slog.NewTextHandler(config.LogOutput, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Duration(slog.TimeKey, world.now)
			}
			return attribute
		}}))
	}
	world.logger.Debug("the run starts", "config", config)
	world.etcd = newProcess(world.scheduler, "etcd")
	world.metadata = metakvtest.NewMemory(world.etcd)
	world.client = world.newNodeProcess("client")
	world.tables, world.jobs = catalog.New(world.client, world.client.metadata, world.client.meta), queue.NewClient(world.client, world.client.metadata)
	return world
}

// Run executes one simulation.
func Run(config Config) Result {
	world, isFinished := newWorld(config), false
	world.client.Go(func() {
		if err := world.runScenario(world.client.context); err != nil {
			world.reportViolation("%s: %v", world.phase, err)
		}
		isFinished = true
	})
	if !world.runUntil(config.FaultDuration+progressTimeout, stepLimit, func() bool { return isFinished || world.violation != nil }) {
		world.reportViolation("no progress after %d steps: %s%s", world.stepCount, world.phase, world.describeJobs())
	}
	// A lost write explains whatever else has failed.
	world.finishForwardedStatements()
	if err := cmp.Or(world.history.checkSnapshotIsolation(), world.history.checkSerialOrder()); err != nil {
		world.violation = errors.Join(fmt.Errorf("G6: %w", err), world.violation)
	}
	if world.panicReport != "" {
		world.violation = errors.New(world.panicReport)
	}
	world.statistics.StepCount, world.statistics.SimulatedSeconds = int(world.stepCount), int(world.now.Seconds())
	result := Result{Violation: world.violation, TraceHash: world.traceHash ^ world.random.Uint64(), Statistics: world.statistics}
	if err := world.stopProcesses(); result.Violation == nil {
		result.Violation = err
	}
	return result
}

func (world *world) stopProcesses() error {
	defer world.close()
	world.logger.Debug("the run ends")
	world.logReplicas()
	for _, machine := range world.machines {
		if machine.holdDown(); machine.current != nil {
			machine.killProcess()
		}
	}
	world.endFaults()
	world.client.stop()
	world.client.closeClients()
	if !world.runUntil(world.now+progressTimeout, world.stepCount+stepLimit, func() bool { return world.taskCount == 0 }) {
		return fmt.Errorf("%d tasks did not end with their contexts %s", world.taskCount, world.panicReport)
	}
	return nil
}

func (world *world) describeJobs() (description string) {
	for _, status := range mustSucceed(queue.NewClient(world.etcd, world.metadata).ListStatuses(context.Background())) {
		if !status.IsFinished() {
			description += fmt.Sprintf("\n%+v", *status)
		}
	}
	return description
}

func (world *world) watchStepRate() {
	previousCount := world.stepCount
	world.callAfter(time.Second, func() {
		if count := world.stepCount - previousCount; count > maxStepsPerSecond {
			world.reportViolation("step_count=%d in one second (expected at most %d)", count, maxStepsPerSecond)
		}
		world.watchStepRate()
	})
}

func (world *world) startCluster() {
	world.metas = world.addMachines("meta", metaCount, world.runMeta)
	for _, added := range world.addMachines("store", world.config.StoreCount, world.runStore) {
		world.stores = append(world.stores, &storeMachine{machine: added, disk: newDisk(), syncRecords: map[uint64]*identity.SyncRecord{}})
	}
	world.workers = world.addMachines("worker", world.config.WorkerCount, world.runWorker)
}

func (world *world) runScenario(ctx context.Context) error {
	world.phase = "create the table"
	world.startCluster()
	world.watchStepRate()
	checker := world.startGateway(world.client)
	if world.config.RecordsBinlog {
		if _, err := world.newBinlogController().Enable(ctx, binlogrecord.Options{}); err != nil {
			return err
		}
	}
	if err := world.createTable(ctx, checker); err != nil {
		return err
	}
	if world.config.RunsRewrites {
		if err := world.createRewrittenTable(ctx); err != nil {
			return err
		}
	}
	world.gateways = world.addMachines("gateway", gatewayCount, world.runGateway)
	world.startFaults()
	if world.config.IssuerWeight > 0 {
		world.addMachines("timestamps", timestampClientCount, world.runTimestampClient)
	}
	for buildIndex := range world.config.BuildCount {
		world.startClient(func(ctx context.Context) { world.buildIndexes(ctx, buildIndex) })
	}
	if world.config.RunsImports {
		world.startClient(checker.runImports)
	}
	if world.config.RunsRewrites {
		world.startClient(checker.runRewrites)
	}
	if world.config.AddsForeignKeys {
		world.startClient(checker.cycleChildTables)
	}
	if world.config.RacesValidations {
		world.startClient(checker.runValidationRaces)
	}
	if world.config.ReplacesLocks {
		world.startClient(checker.runLockReplacements)
	}
	if world.config.ScansSlices {
		world.startClient(checker.runSlicedScans)
	}
	if world.config.ReadsPast {
		world.startClient(checker.runPastReads)
	}
	if world.config.ComparesScans {
		world.startClient(checker.runComparedScans)
		world.startClient(checker.runComparedScans)
	}
	if world.config.ReadsVersions {
		world.startClient(checker.runVersionReads)
	}
	if world.config.RacesIndexDrops {
		world.startClient(checker.runIndexDropRaces)
	}
	if world.config.RecordsBinlog {
		world.startClient(checker.followBinlog)
	}
	if world.config.MovesRows {
		world.startClient(checker.runMovedRows)
	}
	if world.config.IsolatesKeyspaces {
		world.startClient(checker.runIsolatedKeyspaces)
	}
	if world.config.RunsBackups {
		world.startClient(checker.runBackups)
	}
	if world.config.CyclesIndexes {
		world.startClient(world.cycleIndexes)
	}
	world.phase = "wait for the jobs"
	_ = world.client.sleep(ctx, world.config.FaultDuration)
	world.endFaults()
	world.client.Go(func() { world.removeLostStores(ctx) })
	for world.activeClientCount+world.lateIngestCount > 0 && ctx.Err() == nil {
		_ = world.client.sleep(ctx, pollInterval)
	}
	return world.checkFinalState(ctx, checker)
}

// startClient starts a task that must end before the final checks.
func (world *world) startClient(run func(context.Context)) {
	world.activeClientCount++
	world.client.Go(func() {
		run(world.client.context)
		world.activeClientCount--
	})
}

// buildIndexes builds one or two indexes in one job, and sometimes drops one.
func (world *world) buildIndexes(ctx context.Context, buildIndex int) {
	indexes := []*pb.Index{
		{Name: fmt.Sprint("customer_", buildIndex), Parts: []*pb.KeyPart{{ColumnIndex: customerColumn}, {ColumnIndex: codeColumn, IsDescending: true}}},
		{Name: fmt.Sprint("code_", buildIndex), Parts: []*pb.KeyPart{{ColumnIndex: codeColumn}}, IsUnique: true},
	}
	indexes[0].ShardCount, indexes[1].ShardCount = world.config.ShardCount, world.config.ShardCount
	indexes = drawElement(world.scheduler, [][]*pb.Index{indexes[:1], indexes[:1], indexes[1:], indexes})
	_ = world.client.sleep(ctx, world.drawDuration(0, world.config.FaultDuration/4))
	jobID, err := world.jobs.Submit(ctx, world.table, indexes)
	if err != nil {
		if !world.isTableDropped && ctx.Err() == nil {
			world.reportViolation("submit a job: %v", err)
		}
		return
	}
	world.jobIDs = append(world.jobIDs, jobID)
	if world.jobs.Wait(ctx, jobID) != nil {
		return
	}
	for _, index := range indexes {
		world.publicIndexNames = append(world.publicIndexNames, index.Name)
	}
	if world.drawChance(0.15) && world.jobs.DropIndex(ctx, world.table, indexes[0].Name) == nil {
		world.publicIndexNames = slices.DeleteFunc(world.publicIndexNames, func(name string) bool { return name == indexes[0].Name })
	}
}
