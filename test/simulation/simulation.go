// Package simulation runs the production owner, queue, worker, catalog, range client and range state
// code in one thread, with a simulated clock, network, etcd and stores, and checks G1 to G5.
//
// Raft and the transaction protocol are modeled, not run: a range is one state machine, and a
// transaction locks, takes its commit timestamp and applies. The chaos suite covers the real ones.
//
// Invariants:
//   - A run depends only on its Config, so one seed replays one run.
//   - Safety is checked throughout. After Config.FaultDuration, every job must finish.
package simulation

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"rangefill/internal/backfill/owner"
	"rangefill/internal/backfill/queue"
	"rangefill/internal/catalog"
	"rangefill/internal/keys"
	"rangefill/internal/metakv"
	"rangefill/internal/rowcodec"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/timestampcache"
)

const (
	leaseTTL         = 2 * time.Second
	storeCount       = 5
	maxIndexesPerJob = 2
	// progressTimeout is the time after the last fault within which all jobs must finish.
	progressTimeout = 3 * time.Minute
	// stepLimit ends a run that spins without letting time pass.
	stepLimit = 5_000_000
)

// Config describes one run.
type Config struct {
	Seed uint64
	// Logger receives the production logs. nil = none.
	Logger *slog.Logger

	RowCount, WorkerCount int
	// ClientCount clients each build indexes once, at the same time.
	ClientCount int
	SlotCount   uint32
	SlotBytes   uint64
	Sizing      owner.Sizing
	// SampleProbability is the share of rows in a sample. A low one gives oversized partitions.
	SampleProbability        float64
	DuplicateCodeProbability float64

	FaultDuration time.Duration
	// The mean intervals between events. 0 = never, except for writes.
	WriteInterval, ChurnInterval, FaultInterval, CollectionInterval time.Duration
	// CommitFaultProbability injects a fault just before or after an etcd write of a worker or owner.
	CommitFaultProbability                             float64
	WorkerFaultWeight, StoreFaultWeight, ControlWeight int
	// The probabilities per message.
	LossProbability, DuplicateProbability, LongDelayProbability float64
	// LateApplyProbability delays an ingest between the check of its claim and its apply, and a
	// one-phase commit beyond the release of its lease.
	LateApplyProbability      float64
	StaleDirectoryProbability float64
	// StallProbability keeps a transaction open for up to two leases.
	StallProbability float64
	// MaxStoreCutDuration limits how long a worker reaches etcd but no store. 0 = never.
	MaxStoreCutDuration time.Duration
	// OnePhaseProbability is the share of the transactions that commit without a lock on their row.
	OnePhaseProbability float64
}

// NewConfig derives the sizes and a mix of faults from seed. Each kind of fault is absent from some
// runs, so that it cannot always mask another.
func NewConfig(seed uint64) Config {
	random := rand.New(rand.NewPCG(seed, 1))
	choose := func(values ...float64) float64 { return values[random.IntN(len(values))] }
	chooseMilliseconds := func(values ...float64) time.Duration { return time.Duration(choose(values...)) * time.Millisecond }
	return Config{
		Seed: seed, RowCount: int(choose(0, 1, 30, 60, 60, 100, 100, 100)), WorkerCount: int(choose(1, 2, 3, 3)), ClientCount: int(choose(1, 1, 1, 2)),
		SlotCount: uint32(choose(1, 2, 3)), SlotBytes: uint64(choose(1<<10, 4<<10, 1<<20)),
		Sizing: owner.Sizing{
			CheckpointRowLimit: uint64(choose(5, 10, 20, 1000)), SubtaskRowCount: uint64(choose(0, 15, 40)), MaxMergeWidth: int(choose(3, 8, 100, 100)),
		},
		SampleProbability: choose(0, 0.1, 1, 1), DuplicateCodeProbability: choose(0, 0, 0.01, 0.05),
		FaultDuration: 8 * time.Second,
		WriteInterval: chooseMilliseconds(40, 200), ChurnInterval: chooseMilliseconds(0, 20, 100),
		FaultInterval: chooseMilliseconds(0, 300, 1000), CollectionInterval: chooseMilliseconds(0, 100),
		CommitFaultProbability: choose(0, 0.01, 0.05),
		WorkerFaultWeight:      int(choose(0, 10, 10)), StoreFaultWeight: int(choose(0, 5)), ControlWeight: int(choose(0, 3)),
		LossProbability: choose(0, 0, 0.003, 0.02), DuplicateProbability: choose(0, 0.05), LongDelayProbability: choose(0, 0, 0.003),
		LateApplyProbability: choose(0, 0.1), StaleDirectoryProbability: choose(0, 0.3), StallProbability: choose(0, 0.05),
		MaxStoreCutDuration: chooseMilliseconds(0, 0, 10_000, 60_000), OnePhaseProbability: choose(0, 0.5, 0.9),
	}
}

// Statistics counts what happened in runs, so that a test can show that it exercised its subject.
type Statistics struct {
	PublicCount, RollbackCount, DuplicateKeyCount, ComparisonCount, CommitCount int
	CheckpointCount, CombineCheckpointCount, RescanCheckpointCount, SplitCount  int
	FaultCount, RestartCount, PauseCount, ElectionCount, OwnerReturnCount       int
	StaleEpochCount, StaleTokenCount, StaleLookupCount                          int
	ZombieIngestCount, UnknownOutcomeCount, RevocationCount                     int
	OnePhaseCommitCount, RefusedCommitCount                                     int
}

// Add adds the counts of other.
func (statistics *Statistics) Add(other Statistics) {
	total, added := reflect.ValueOf(statistics).Elem(), reflect.ValueOf(other)
	for field := range total.NumField() {
		total.Field(field).SetInt(total.Field(field).Int() + added.Field(field).Int())
	}
}

// Result is the outcome of one run.
type Result struct {
	// Violation is the first guarantee that failed, or nil.
	Violation error
	// TraceHash covers the time and content of every etcd write.
	TraceHash  uint64
	Statistics Statistics
}

// world is the state of one run.
type world struct {
	*scheduler
	config  Config
	context context.Context
	logger  *slog.Logger
	// server runs etcd and the stores; client runs the users. Neither crashes.
	server, client *process
	workers        []*workerNode
	gateways       []*process

	metadata      *metakv.Memory
	lastTimestamp uint64
	safePoint     uint64
	stores        []*store
	// keyspaces[i] has id i+1. The first is the table.
	keyspaces   []*keyspace
	lastRangeID uint64
	keyReads    timestampcache.KeyReads
	// segmentFiles holds the entries of every ingested file.
	segmentFiles map[string][][]byte
	runNames     []string

	tables       *catalog.Catalog
	jobs         *queue.Client
	table        *pb.Table
	encoders     map[uint32]*rowcodec.IndexEncoder
	transactions []*transaction
	lastCode     int64

	areFaultsActive, hasActiveJob        bool
	hasHadDuplicateCodes, isTableDropped bool
	activeClientCount                    int
	jobIDs                               []uint64
	finishedJobIDs                       map[uint64]bool
	owners, publicIndexNames             []string
	violation                            error
	traceHash                            uint64
	statistics                           Statistics
}

// Run executes one simulation.
func Run(config Config) Result {
	ctx, cancel := context.WithCancel(context.Background())
	world := &world{
		scheduler: newScheduler(config.Seed), config: config, context: ctx, logger: config.Logger, workers: make([]*workerNode, config.WorkerCount),
		segmentFiles: map[string][][]byte{}, encoders: map[uint32]*rowcodec.IndexEncoder{}, finishedJobIDs: map[uint64]bool{},
	}
	if world.logger == nil {
		world.logger = slog.New(slog.DiscardHandler)
	}
	world.server, world.client = &process{scheduler: world.scheduler, name: "server"}, &process{scheduler: world.scheduler, name: "client"}
	world.metadata = metakv.NewMemory(world.server)
	isFinished := false
	world.client.Go(func() {
		world.runScenario(ctx)
		isFinished = true
	})
	if !world.runUntil(config.FaultDuration+progressTimeout, stepLimit, func() bool { return isFinished || world.violation != nil }) {
		world.reportViolation("no progress after %d steps: %s", world.stepCount, world.describeJobs())
	}
	if world.panicReport != "" {
		world.violation = errors.New(world.panicReport)
	}
	result := Result{Violation: world.violation, TraceHash: world.traceHash, Statistics: world.statistics}
	world.areFaultsActive = false
	cancel()
	if !world.runUntil(world.now+time.Minute, world.stepCount+stepLimit, func() bool { return world.taskCount == 0 }) && result.Violation == nil {
		result.Violation = fmt.Errorf("%d tasks did not end with their contexts %s", world.taskCount, world.panicReport)
	}
	world.close()
	return result
}

func (world *world) issueTimestamp() uint64 {
	world.lastTimestamp = max(world.lastTimestamp+1, keys.MakeTimestamp(world.server.Now()))
	return world.lastTimestamp
}

func (world *world) describeJobs() (description string) {
	statuses := mustSucceed(queue.NewClient(world.server, world.metadata).ListStatuses(context.Background()))
	for _, status := range statuses {
		description += fmt.Sprintf("\n%+v", *status)
	}
	return description
}

func (world *world) createTable(ctx context.Context) {
	for range storeCount {
		world.addStore()
	}
	metadata := &metadataClient{world: world, process: world.client}
	world.tables = catalog.New(world.client, metadata, &clusterClient{world: world, process: world.client})
	world.jobs = queue.NewClient(world.client, metadata)
	if err := world.tables.CreateDatabase(ctx, &pb.Database{Name: databaseName}); err != nil {
		panic(err)
	}
	world.table = mustSucceed(world.tables.CreateTable(ctx, tableDefinition)).Table
	for id := range world.config.RowCount {
		row := world.drawRow(id)
		world.keyspaces[0].writeVersion(row.key, version{timestamp: world.issueTimestamp(), fields: row.fields})
	}
	world.recordDuplicateCodes()
	for range world.config.RowCount / 20 {
		world.splitRange(world.keyspaces[0], 0)
	}
}

func (world *world) runScenario(ctx context.Context) {
	config := world.config
	world.createTable(ctx)
	world.areFaultsActive, world.hasActiveJob = true, true
	world.callAfter(config.FaultDuration, func() { world.areFaultsActive = false })
	for position := range world.workers {
		world.startWorker(position, fmt.Sprint("worker-", position+1))
	}
	world.startGateway("gateway-1")
	world.startGateway("gateway-2")
	world.repeatFault(config.ChurnInterval, world.churnRanges)
	world.repeatFault(config.FaultInterval, func() { world.injectFault(world.random.IntN(len(world.workers))) })
	world.repeatFault(config.CollectionInterval, func() {
		safePoint := keys.AddDuration(world.issueTimestamp(), -20*time.Millisecond)
		for _, pending := range world.transactions {
			safePoint = min(safePoint, pending.startTimestamp)
		}
		world.collectGarbage(safePoint)
	})
	for clientIndex := range config.ClientCount {
		world.activeClientCount++
		world.client.Go(func() {
			world.runClient(ctx, clientIndex)
			world.activeClientCount--
		})
	}
	for world.activeClientCount > 0 {
		if world.client.sleep(ctx, 100*time.Millisecond) != nil {
			return
		}
	}
	// Delayed requests arrive after the jobs have ended, and must change nothing.
	world.hasActiveJob, world.areFaultsActive = false, false
	if config.CollectionInterval > 0 {
		world.collectGarbage(world.safePoint)
	}
	settleTime := 100 * time.Millisecond
	if config.LateApplyProbability+config.LongDelayProbability+config.DuplicateProbability > 0 {
		settleTime = maxLongDelay
	}
	if world.client.sleep(ctx, settleTime) != nil {
		return
	}
	table, err := world.tables.GetTable(ctx, databaseName, tableName)
	if err == nil || world.isTableDropped {
		world.checkFinalState(table.Table)
	} else {
		world.reportViolation("read the table: %v", err)
	}
}

// runClient builds one or two indexes in one job, and sometimes drops one.
func (world *world) runClient(ctx context.Context, clientIndex int) {
	indexes := []*pb.Index{
		{Name: fmt.Sprint("customer_", clientIndex), Parts: []*pb.KeyPart{{ColumnIndex: customerColumn}, {ColumnIndex: codeColumn, IsDescending: true}}},
		{Name: fmt.Sprint("code_", clientIndex), Parts: []*pb.KeyPart{{ColumnIndex: codeColumn}}, IsUnique: true},
	}
	indexes = drawElement(world.scheduler, [][]*pb.Index{indexes[:1], indexes[:1], indexes[1:], indexes})
	_ = world.client.sleep(ctx, world.drawDuration(0, 300*time.Millisecond))
	jobID, err := world.jobs.Submit(ctx, world.table, indexes)
	if err != nil {
		return
	}
	world.jobIDs = append(world.jobIDs, jobID)
	if world.jobs.Wait(ctx, jobID) != nil {
		return
	}
	for _, index := range indexes {
		world.publicIndexNames = append(world.publicIndexNames, index.Name)
	}
	table, err := world.tables.GetTable(ctx, databaseName, tableName)
	if err != nil {
		return
	}
	timestamp := world.issueTimestamp()
	world.waitForLocks(&pb.Span{StartKey: []byte{0}, EndKey: []byte{0xff}}, timestamp)
	world.checkIndexes(table.Table, timestamp)
	if world.drawChance(0.15) && world.jobs.DropIndex(ctx, table.Table, indexes[0].Name) == nil {
		world.publicIndexNames = slices.DeleteFunc(world.publicIndexNames, func(name string) bool { return name == indexes[0].Name })
	}
}
