package simulation

import (
	"io"
	"math/rand/v2"
	"reflect"
	"time"

	"rangefill/internal/jobs/sizing"
	"rangefill/internal/meta"
	"rangefill/internal/store"
)

// Config describes one run.
type Config struct {
	Seed uint64
	// LogOutput receives the faults, the transactions and the production logs. nil = none.
	LogOutput io.Writer

	StoreCount, WorkerCount int
	Meta                    meta.Options
	Thresholds              store.Thresholds
	MaxSyncDuration         time.Duration
	// MaxFlushInterval must be too short for a store to write a memtable of 2 MiB.
	MaxFlushInterval time.Duration

	// BuildCount clients each build indexes once, at the same time.
	BuildCount int
	SlotCount  uint32
	SlotBytes  uint64
	Sizing     sizing.Options
	// HasSharedHosts shows the workers a host per store, and puts worker i on the host of store i.
	HasSharedHosts bool

	Workload
	// FaultDuration is also the least duration of the workload.
	FaultDuration time.Duration
	Faults
}

// Workload describes the table and its transactions.
type Workload struct {
	RowCount, MaxPayloadBytes int
	// RowsPerRange applies to the new table. 0 = initialRowsPerRange.
	RowsPerRange int
	// BlockScanProbability replaces a transaction with compareBlockScans.
	BlockScanProbability float64
	// ScansSlices validates the table continuously, in scans that end at random slices.
	ScansSlices bool
	// ReadsPast compares past snapshots of the table and its indexes continuously.
	ReadsPast bool
	// ComparesScans compares scans of the table with reads of its keys. It requires that the table is not dropped.
	ComparesScans bool
	// ReadsVersions follows the table with a kvclient.VersionReader. It requires that the table is not dropped.
	ReadsVersions bool
	// RecordsBinlog enables the binlog before the first table, and follows it. It requires that the table is not dropped.
	RecordsBinlog bool
	// ShardCount is that of the table and of the built indexes.
	ShardCount uint32
	// IsBulkLoaded puts the first rows in base instead of delta.
	IsBulkLoaded bool
	// Unless StagesCommits is set, every response reports a busy store, for which gateways use no parallel commit.
	StagesCommits bool
	// CyclesIndexes changes an index continuously, beside transactions that span those changes. It requires BuildCount = 0.
	CyclesIndexes bool
	// RunsImports fills and drops a second table continuously. It requires that no store loses files.
	RunsImports bool
	// RunsRewrites rewrites a second table continuously, while package sqltable reads and writes it.
	RunsRewrites bool
	// AddsForeignKeys creates and constrains a child table continuously, while package sqltable writes it and its parent.
	AddsForeignKeys bool
	// RacesValidations replaces the random writers of those tables with runValidationRaces.
	RacesValidations bool
	// CommitsChildAfterParentTimestamp delays an overlapping child until the parent's deletion has its commit timestamp, instead of until its first prewrite.
	CommitsChildAfterParentTimestamp bool
	// ReplacesLocks runs runLockReplacements. It requires SessionCount = 0.
	ReplacesLocks bool
	// CurrentRowProbability is that of runCurrentRowStatements.
	CurrentRowProbability float64
	// RacesIndexDrops runs runIndexDropRaces.
	RacesIndexDrops bool
	// MovesRows changes the primary keys of a second table's rows, beside transactions that increment them.
	MovesRows bool
	// WritesBeforePlainRead makes those transactions also write a moved row before they record their plain read.
	WritesBeforePlainRead bool
	// LocksBeforePlainRead makes them lock and reread it instead.
	LocksBeforePlainRead bool
	// MovesBeforePlainRead makes them change its primary key again instead.
	MovesBeforePlainRead bool
	// SwapsRows moves the rows by updates of their primary keys.
	SwapsRows bool
	// MovesRowsInPlace moves them by updates of the other columns.
	MovesRowsInPlace bool
	// SwitchStallProbability is the share of that table's explicit transactions that keep their version for up to 2 s.
	SwitchStallProbability float64
	// IsolatesKeyspaces keeps locks in further tables from being resolved during garbage collections. It requires that no meta node has a fault.
	IsolatesKeyspaces bool
	// RunsBackups changes, backs up, restores and drops further tables continuously. It requires that no disk fills.
	RunsBackups bool
	// StartsBackupsWithinDrops adds a backup that takes its snapshot between the timestamp and the commit of each drop.
	StartsBackupsWithinDrops bool
	// The share of those transactions, and of their writers that then stay open for over a lease.
	SpanningProbability, LongWriterProbability float64
	// ForbidsSchemaFailures checks G8, in a run without faults.
	ForbidsSchemaFailures bool
	// ForbidsBlockedMerges checks that every merge finds its frozen replica, in a run in which no disk loses data.
	ForbidsBlockedMerges bool
	// ForwardProbability applies to each update of a hot row whose home is another gateway.
	ForwardProbability float64
	// Each gateway has SessionCount sessions, which wait for a mean of StatementInterval between transactions.
	SessionCount      int
	StatementInterval time.Duration
	// EnforcesForeignKey replaces all other transactions.
	EnforcesForeignKey bool
	// The probabilities per transaction. A stalled one stays open, or holds its locks, for up to two leases.
	HotRowProbability, LargeTransactionProbability, StallProbability, InteractiveProbability float64
	// SerialProbability is that of runSerialTransaction.
	SerialProbability                            float64
	LockingProbability, DuplicateCodeProbability float64
}

// Faults is a mix of faults. The zero value has none.
type Faults struct {
	// FollowerScanProbability lets scanBeforeCommit overtake a prewrite that has its commit timestamp.
	FollowerScanProbability float64

	// The mean intervals between range changes, and between faults. 0 = never.
	ChurnInterval, FaultInterval time.Duration
	// IsChurnOnlyMoves replaces the splits and merges by moves.
	IsChurnOnlyMoves bool
	// CommitFaultProbability injects a fault just before or after an etcd write of a worker or owner.
	CommitFaultProbability float64
	// The relative frequencies of the kinds of fault.
	WorkerWeight, WorkerCutWeight, GatewayWeight, MetaWeight, ControlWeight, DeposedLeaderWeight          int
	StoreWeight, DiskLossWeight, DivergentLogWeight, StalledSyncWeight, FileDamageWeight, PartitionWeight int
	IssuerWeight                                                                                          int
	// The probabilities per message.
	LossProbability, DuplicateProbability, LongDelayProbability, LatePrewriteProbability float64
	// LostResolveProbability drops a lazy commit, so that another transaction must recover its lock.
	LostResolveProbability float64
	// PausedStagingProbability pauses a gateway between the prewrites of a parallel commit until its locks expire.
	PausedStagingProbability float64
	// AbandonmentProbability makes the sender of a statement give up on its home early.
	AbandonmentProbability float64
	// WrongSuspicionProbability makes a gateway suspect the owner of a lock that it meets.
	WrongSuspicionProbability float64
	// ExpiredStagingProbability makes a staged primary lock expire at once, or delays another staged prewrite within the gateway's timeout.
	ExpiredStagingProbability float64
	// OrphanProbability applies to each parallel commit (isOrphanedRequest).
	OrphanProbability float64
	// HasOneOrphan keeps later orphans from stalling the recovery of the first.
	HasOneOrphan bool
	// HasExpiredHolds hides all reader holds from the garbage collector, as if their leases had expired.
	HasExpiredHolds bool
	// HasDeadStore cuts the last store's power for good. The others then neither lose power nor forget, so
	// every restart has a proof, and every range must stay available without an operator.
	HasDeadStore bool
	// SyncRecordDirectory, if not empty, gives each store a second device. HasDeadStore then allows power losses.
	SyncRecordDirectory string
	// ConfirmsDisks makes the operator confirm disks, at the latest after the faults. HasDeadStore then allows power losses.
	ConfirmsDisks bool
	// DamagesOneFrameCopy makes each loss of a disk a power loss with a flipped bit in one copy of the last frame of the write-ahead log.
	DamagesOneFrameCopy bool
	// DamagesBothFrameCopies is the same with that bit in both copies.
	DamagesBothFrameCopies bool
	// TruncatesLog is the same with a truncation inside one of the last frames.
	TruncatesLog bool
	// MissedPollProbability leaves a store out of one poll of ReadsVersions.
	MissedPollProbability float64
	// These apply to each interval of the binlog's job (delayRecorder).
	DeposedRecorderProbability, LateSchemaListProbability float64
	// SlowWorkerDelay is added to every call of the first worker to a store or to meta.
	SlowWorkerDelay time.Duration
	// ExpiredLeaseProbability makes a commit find that its schema lease has just expired.
	ExpiredLeaseProbability float64
	// These delay the extension of a retained schema lease, and a list that has one.
	LateRetentionProbability, LateLeaseListProbability float64
	// LateIngestProbability delays an ingest between the check of its claim and its proposal.
	LateIngestProbability float64
	// PreemptionProbability applies whenever a task is about to run.
	PreemptionProbability float64
	// PublicationPowerLossProbability cuts the power of all stores at the moment a job becomes public.
	PublicationPowerLossProbability float64
}

// NewConfig derives the sizes and a mix of faults from seed. Each kind of fault is absent from some
// runs, so that it cannot always mask another. The thresholds are low, so that small tables reach them.
func NewConfig(seed uint64) Config {
	random := rand.New(rand.NewPCG(seed, 1))
	chooseCount := func(values ...int) int { return values[random.IntN(len(values))] }
	chooseProbability := func(values ...float64) float64 { return values[random.IntN(len(values))] }
	chooseMilliseconds := func(values ...int) time.Duration { return time.Duration(chooseCount(values...)) * time.Millisecond }
	config := Config{
		Seed: seed, StoreCount: chooseCount(3, 3, 4, 5), WorkerCount: chooseCount(1, 2, 3),
		Meta: meta.Options{
			RangeMaxBytes: uint64(chooseCount(0, 0, 32<<10)), StoreLostTimeout: chooseMilliseconds(0, 4000), GCRetention: chooseMilliseconds(0, 200),
		},
		Thresholds: store.Thresholds{
			WALFileBytes: chooseCount(32<<10, 256<<10), MaxLogBytes: uint64(chooseCount(0, 2<<10)),
			MaxSnapshotBatchBytes: chooseCount(0, 0, 256), MinCompactedVersionCount: uint64(chooseCount(0, 4, 4)), MinEmptySpanCost: 2,
		},
		MaxSyncDuration: chooseMilliseconds(1, 10), MaxFlushInterval: 20 * time.Second,
		BuildCount: chooseCount(1, 1, 1, 2), SlotCount: uint32(chooseCount(1, 2, 3)), SlotBytes: uint64(chooseCount(1<<10, 4<<10, 1<<20)),
		Sizing: sizing.Options{
			CheckpointRowLimit: uint64(chooseCount(5, 10, 20, 1000)), SubtaskRowCount: uint64(chooseCount(0, 15, 40)), MaxMergeWidth: chooseCount(3, 8, 100, 100),
		},
		Workload: Workload{
			RowCount: chooseCount(0, 4, 30, 30, 60, 60, 100), MaxPayloadBytes: chooseCount(0, 0, 0, 300, 4000), IsBulkLoaded: random.IntN(2) == 0,
			SessionCount: chooseCount(2, 4), StatementInterval: chooseMilliseconds(100, 300),
			HotRowProbability: chooseProbability(0, 0.1, 0.4), LargeTransactionProbability: chooseProbability(0, 0.05), StallProbability: chooseProbability(0, 0.05),
			InteractiveProbability:   0.1,
			DuplicateCodeProbability: chooseProbability(0, 0, 0.01, 0.05),
		},
		FaultDuration: chooseMilliseconds(3000, 7000, 12000),
		Faults: Faults{
			ChurnInterval: chooseMilliseconds(0, 100, 500), FaultInterval: chooseMilliseconds(0, 300, 800, 2000), CommitFaultProbability: chooseProbability(0, 0.01, 0.04),
			WorkerWeight: chooseCount(0, 10), GatewayWeight: chooseCount(0, 4), MetaWeight: chooseCount(0, 2), StoreWeight: chooseCount(0, 10, 10),
			DiskLossWeight: chooseCount(0, 8), DivergentLogWeight: chooseCount(0, 0, 8), StalledSyncWeight: chooseCount(0, 0, 6),
			FileDamageWeight: chooseCount(0, 3), PartitionWeight: chooseCount(0, 8), ControlWeight: chooseCount(0, 0, 3),
			LossProbability: chooseProbability(0, 0, 0.002, 0.01), DuplicateProbability: chooseProbability(0, 0.03), LongDelayProbability: chooseProbability(0, 0, 0.002),
			LatePrewriteProbability: chooseProbability(0, 0, 0.03), LateIngestProbability: chooseProbability(0, 0, 0.1), ExpiredLeaseProbability: chooseProbability(0, 0.15),
			HasDeadStore: random.IntN(8) == 0, SlowWorkerDelay: chooseMilliseconds(0, 0, 0, 0, 400),
			PreemptionProbability: chooseProbability(0, 0.05), PublicationPowerLossProbability: chooseProbability(0, 0, 0.5),
		},
	}
	config.WrongSuspicionProbability = chooseProbability(0, 0, 0.2)
	config.LostResolveProbability = chooseProbability(0, 0.3)
	config.ForwardProbability, config.AbandonmentProbability = chooseProbability(0, 0.8), chooseProbability(0, 0.3)
	config.StagesCommits = seed%3 != 0
	config.Sizing.StripeCount, config.HasSharedHosts = int(seed%4), seed%5 < 2
	if config.MaxPayloadBytes > 1000 {
		config.RowCount, config.MaxFlushInterval = min(config.RowCount, 30), 2*time.Second
	}
	return config
}

// Statistics counts what happened in runs, so that a test can show that it exercised its subject.
type Statistics struct {
	ExtraTimestampCount                                                               int
	PublicCount, RollbackCount, DuplicateKeyCount, ComparisonCount                    int
	CheckpointCount, CombineCheckpointCount, RescanCheckpointCount, SubtaskSplitCount int
	PauseCount, ElectionCount, OwnerReturnCount, RevocationCount                      int
	StaleEpochCount, StaleTokenCount, ZombieIngestCount, UnknownEtcdOutcomeCount      int
	CommitCount, LargeCommitCount, QueuedCommitCount, AbortCount, UnknownOutcomeCount int
	LockingCommitCount, DeadlockCount, ReferenceCheckCount, ValidationRaceCount       int
	InteractiveCommitCount, SerialCommitCount, GapCheckCount, RedoCount               int
	ComparedScanCount, ConfirmedReadCount, ConfirmedSpanCount, FollowerScanCount      int
	StagedCheckCount, ExpiredStagedCheckCount, ReplacedLockCount                      int
	SplitCount, MergeCount, MoveCount, SnapshotCount, CompactedReplicaCount           int
	FaultCount, RestartCount, TornWriteCount, FlippedBitCount, OldDiskCount           int
	TruncatedFileCount                                                                int
	EmptyDiskCount, RemovedStoreCount                                                 int
	NewerVersionWriteCount, RetainedWriterCount, ReplacementCount                     int
	ImportCount, ImportRollbackCount                                                  int
	RewriteCount, RewriteRollbackCount, CopiedWriteCount                              int
	AbandonedForwardCount, ResolvedForwardCount                                       int
	BackupCount, DroppedTableBackupCount, RestoreCount, IsolatedLockCount             int
	CurrentRowCount                                                                   int
	IncrementCount, MovedWriteCount, PastComparisonCount, InterruptedScanCount        int
	ReadVersionCount, BinlogComparisonCount                                           int
	StepCount, SimulatedSeconds                                                       int
}

// Add adds the counts of other.
func (statistics *Statistics) Add(other Statistics) {
	total, added := reflect.ValueOf(statistics).Elem(), reflect.ValueOf(other)
	for field := range total.NumField() {
		total.Field(field).SetInt(total.Field(field).Int() + added.Field(field).Int())
	}
}
