package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// scenario concentrates on one kind of fault. The seed still chooses everything else.
type scenario struct {
	faults        Faults
	stagesCommits bool
	// adjust may be nil.
	adjust func(*Config)
	// getCounts returns statistics that show that the scenario has reached its subject.
	getCounts func(Statistics) []int
}

func (scenario scenario) runSeed(config Config) Result {
	config.Faults, config.FaultDuration, config.StagesCommits = scenario.faults, 4*time.Second, config.StagesCommits || scenario.stagesCommits
	config.RowCount, config.MaxPayloadBytes, config.DuplicateCodeProbability = 60, min(config.MaxPayloadBytes, 300), 0
	config.WorkerCount, config.BuildCount, config.Sizing.CheckpointRowLimit = 2, 1, 10
	if scenario.adjust != nil {
		scenario.adjust(&config)
	}
	return Run(config)
}

func useWideRows(config *Config) {
	config.RowCount, config.MaxPayloadBytes, config.MaxFlushInterval = 30, 4000, 2*time.Second
}

func useSlowTransactions(config *Config) {
	config.StallProbability, config.LargeTransactionProbability, config.SessionCount = 0.2, 0.1, 8
}

func useIndexCycles(config *Config) {
	config.CyclesIndexes, config.BuildCount, config.SpanningProbability, config.LongWriterProbability, config.FaultDuration = true, 0, 0.4, 0.15, 12*time.Second
	config.RowCount, config.SessionCount, config.StallProbability, config.LargeTransactionProbability = 20, 4, 0, 0
}

// useLongWriters leaves out the other writers, with which most long ones would conflict.
func useLongWriters(config *Config) {
	useIndexCycles(config)
	config.SpanningProbability, config.LongWriterProbability, config.HotRowProbability, config.SessionCount, config.FaultDuration = 1, 1, 0, 2, 30*time.Second
}

var scenarios = map[string]scenario{
	"index_changes": {
		adjust: func(config *Config) {
			useIndexCycles(config)
			config.ForbidsSchemaFailures = true
		},
		getCounts: func(total Statistics) []int {
			return []int{total.NewerVersionWriteCount, total.RetainedWriterCount, total.ReplacementCount}
		},
	},
	"late_lease_lists": {
		faults:    Faults{LateLeaseListProbability: 0.5},
		adjust:    useLongWriters,
		getCounts: func(total Statistics) []int { return []int{total.RetainedWriterCount} },
	},
	"late_lease_extensions": {
		faults:    Faults{LateRetentionProbability: 0.7},
		adjust:    useLongWriters,
		getCounts: func(total Statistics) []int { return []int{total.RetainedWriterCount} },
	},
	"index_changes_under_faults": {
		faults: Faults{
			FaultInterval: 1500 * time.Millisecond, GatewayWeight: 3, WorkerWeight: 3, MetaWeight: 1, ControlWeight: 2, CommitFaultProbability: 0.01,
			LossProbability: 0.002, LongDelayProbability: 0.002, PreemptionProbability: 0.05,
		},
		adjust:    useIndexCycles,
		getCounts: func(total Statistics) []int { return []int{total.RetainedWriterCount, total.ReplacementCount} },
	},
	"timestamps": {
		faults: Faults{FaultInterval: 600 * time.Millisecond, IssuerWeight: 1, DuplicateProbability: 0.03, LongDelayProbability: 0.01, PreemptionProbability: 0.05},
		adjust: func(config *Config) {
			config.SessionCount, config.FaultDuration = 1, 6*time.Second
		},
		getCounts: func(total Statistics) []int { return []int{total.ExtraTimestampCount, total.RestartCount} },
	},
	"imports": {
		faults: Faults{
			ChurnInterval: 100 * time.Millisecond, FaultInterval: 2 * time.Second, WorkerWeight: 3, StoreWeight: 2, MetaWeight: 1,
			CommitFaultProbability: 0.02, PublicationPowerLossProbability: 0.3,
		},
		adjust:    func(config *Config) { config.RunsImports, config.BuildCount, config.SessionCount = true, 0, 1 },
		getCounts: func(total Statistics) []int { return []int{total.ImportCount, total.ImportRollbackCount} },
	},
	"new_foreign_keys": {
		faults: Faults{
			ChurnInterval: 300 * time.Millisecond, FaultInterval: 3 * time.Second, WorkerWeight: 3, StoreWeight: 1, MetaWeight: 1, GatewayWeight: 2,
			CommitFaultProbability: 0.02, LostResolveProbability: 0.3,
		},
		adjust:    makeForeignKeyAdjustment(0.1),
		getCounts: getForeignKeyCounts,
	},
	"new_foreign_keys_with_slow_writers": {faults: Faults{ChurnInterval: 300 * time.Millisecond}, adjust: makeForeignKeyAdjustment(0.4), getCounts: getForeignKeyCounts},
	"new_foreign_keys_with_late_deletions": {
		faults: Faults{ChurnInterval: 300 * time.Millisecond},
		adjust: func(config *Config) {
			makeForeignKeyAdjustment(0)(config)
			config.RacesValidations = true
		},
		getCounts: func(total Statistics) []int { return []int{total.ValidationRaceCount, total.RewriteRollbackCount} },
	},
	"sliced_validations": {
		faults: Faults{ChurnInterval: 300 * time.Millisecond, FaultInterval: 2 * time.Second, StoreWeight: 1, LostResolveProbability: 0.3},
		adjust: func(config *Config) {
			config.ScansSlices, config.IsBulkLoaded, config.RowsPerRange, config.ShardCount = true, true, 10, 0
			config.Meta.GCRetention, config.Thresholds.MinCompactedVersionCount = 100*time.Millisecond, 4
		},
		getCounts: func(total Statistics) []int { return []int{total.InterruptedScanCount} },
	},
	"rewrites": {
		faults: Faults{
			ChurnInterval: 300 * time.Millisecond, FaultInterval: 3 * time.Second, WorkerWeight: 3, StoreWeight: 1, MetaWeight: 1, GatewayWeight: 2,
			CommitFaultProbability: 0.02, LostResolveProbability: 0.3,
		},
		adjust:    makeRewriteAdjustment(0.05, 0.05),
		getCounts: getRewriteCounts,
	},
	"rewrites_with_duplicates":   {adjust: makeRewriteAdjustment(0.3, 0), getCounts: getRewriteCounts},
	"rewrites_with_slow_writers": {adjust: makeRewriteAdjustment(0, 0.3), getCounts: getRewriteCounts},
	"backups_within_drops": {
		adjust: func(config *Config) {
			config.RunsBackups, config.SessionCount, config.StatementInterval, config.FaultDuration = true, 1, time.Second, time.Second
			config.Meta.GCRetention, config.StartsBackupsWithinDrops = 100*time.Millisecond, true
		},
		getCounts: func(total Statistics) []int { return []int{total.BackupCount} },
	},
	"backups": {
		faults: Faults{
			ChurnInterval: 500 * time.Millisecond, FaultInterval: 3 * time.Second, WorkerWeight: 3, StoreWeight: 1, MetaWeight: 1,
			CommitFaultProbability: 0.03, LostResolveProbability: 0.7, HasExpiredHolds: true,
		},
		adjust: func(config *Config) {
			config.RunsBackups, config.SessionCount, config.StatementInterval, config.FaultDuration = true, 1, time.Second, 14*time.Second
			config.Meta.GCRetention, config.Thresholds.MinCompactedVersionCount = 100*time.Millisecond, 1
		},
		getCounts: func(total Statistics) []int {
			return []int{total.BackupCount, total.DroppedTableBackupCount, total.RestoreCount}
		},
	},
	"isolated_keyspaces": {
		faults: Faults{ChurnInterval: time.Second}, stagesCommits: true,
		adjust: func(config *Config) {
			config.IsolatesKeyspaces, config.SessionCount, config.StatementInterval, config.FaultDuration = true, 1, 2*time.Second, 15*time.Second
			config.Meta.GCRetention, config.Thresholds.MinCompactedVersionCount, config.RowCount, config.StallProbability = 100*time.Millisecond, 1, 4, 0
		},
		getCounts: func(total Statistics) []int { return []int{total.IsolatedLockCount} },
	},
	"worker_faults": {
		faults:    Faults{WorkerWeight: 1, CommitFaultProbability: 0.08},
		getCounts: func(total Statistics) []int { return []int{total.OwnerReturnCount, total.RestartCount} },
	},
	"zombies": {
		faults: Faults{LateIngestProbability: 0.3, DuplicateProbability: 0.05},
		adjust: func(config *Config) {
			config.Meta.GCRetention, config.Thresholds.MinCompactedVersionCount = 100*time.Millisecond, 1
		},
		getCounts: func(total Statistics) []int { return []int{total.ZombieIngestCount, total.StaleTokenCount} },
	},
	"churn": {
		faults: Faults{ChurnInterval: 30 * time.Millisecond, PreemptionProbability: 0.05},
		getCounts: func(total Statistics) []int {
			return []int{total.StaleEpochCount, total.SplitCount, total.MergeCount, total.MoveCount, total.SnapshotCount}
		},
	},
	"slow_and_large_transactions": {
		faults:    Faults{LatePrewriteProbability: 0.02, ExpiredLeaseProbability: 0.2},
		adjust:    useSlowTransactions,
		getCounts: func(total Statistics) []int { return []int{total.LargeCommitCount, total.AbortCount} },
	},
	"slow_parallel_commits": {
		stagesCommits: true,
		faults:        Faults{LatePrewriteProbability: 0.02, ExpiredLeaseProbability: 0.2},
		adjust:        useSlowTransactions,
		getCounts:     func(total Statistics) []int { return []int{total.LargeCommitCount, total.AbortCount} },
	},
	"parallel_commits": {
		stagesCommits: true,
		faults: Faults{
			FaultInterval: 500 * time.Millisecond, GatewayWeight: 4, ControlWeight: 1, ChurnInterval: 700 * time.Millisecond,
			LostResolveProbability: 0.5, LatePrewriteProbability: 0.03, DuplicateProbability: 0.03, PreemptionProbability: 0.05,
		},
		adjust: func(config *Config) {
			config.RowCount, config.SessionCount, config.FaultDuration, config.LargeTransactionProbability = 20, 6, 10*time.Second, 0
		},
		getCounts: func(total Statistics) []int { return []int{total.StagedCheckCount, total.ExpiredStagedCheckCount} },
	},
	"paused_parallel_commits": {
		stagesCommits: true,
		faults:        Faults{PausedStagingProbability: 0.3},
		adjust: func(config *Config) {
			config.SessionCount, config.StatementInterval, config.FaultDuration, config.Meta.GCRetention = 2, 700*time.Millisecond, 20*time.Second, 0
		},
		getCounts: func(total Statistics) []int { return []int{total.ExpiredStagedCheckCount} },
	},
	"expired_parallel_commits": {
		stagesCommits: true,
		faults:        Faults{ExpiredStagingProbability: 0.9},
		adjust: func(config *Config) {
			config.RowCount, config.SessionCount, config.LargeTransactionProbability = 12, 6, 0
		},
		getCounts: func(total Statistics) []int { return []int{total.ExpiredStagedCheckCount} },
	},
	"forced_commits": {
		stagesCommits: true,
		faults:        Faults{OrphanProbability: 0.3, ChurnInterval: 3 * time.Second, DuplicateProbability: 0.02, HasExpiredHolds: true},
		adjust: func(config *Config) {
			config.Meta.GCRetention, config.Thresholds.MinCompactedVersionCount = 100*time.Millisecond, 1
			config.RowCount, config.SessionCount, config.StatementInterval, config.FaultDuration = 20, 3, 700*time.Millisecond, 40*time.Second
			config.HasOneOrphan = config.Seed%2 == 0
			config.HotRowProbability, config.LargeTransactionProbability = 0, 0
		},
		getCounts: func(total Statistics) []int { return []int{total.RedoCount} },
	},
	"past_reads_of_forced_commits": {
		stagesCommits: true,
		faults:        Faults{OrphanProbability: 0.1, ChurnInterval: 3 * time.Second, DuplicateProbability: 0.02},
		adjust: func(config *Config) {
			config.RowCount, config.SessionCount, config.StatementInterval, config.FaultDuration = 20, 3, 700*time.Millisecond, 40*time.Second
			config.HasOneOrphan, config.ReadsPast, config.Meta.GCRetention = config.Seed%2 == 0, true, 0
			config.HotRowProbability, config.LargeTransactionProbability = 0, 0
		},
		getCounts: func(total Statistics) []int { return []int{total.RedoCount, total.PastComparisonCount} },
	},
	"expired_reader_holds": {
		stagesCommits: true,
		faults:        Faults{HasExpiredHolds: true, LostResolveProbability: 0.7},
		adjust: func(config *Config) {
			config.Meta.GCRetention, config.Thresholds.MinCompactedVersionCount = 100*time.Millisecond, 1
			config.StallProbability, config.SessionCount, config.FaultDuration = 0.7, 4, 20*time.Second
			config.HotRowProbability, config.LargeTransactionProbability = 0, 0
		},
		getCounts: func(total Statistics) []int { return []int{total.StagedCheckCount, total.CompactedReplicaCount} },
	},
	"empty_spans": {
		faults: Faults{
			ChurnInterval: 200 * time.Millisecond, FaultInterval: time.Second, StoreWeight: 1, DeposedLeaderWeight: 1,
			LatePrewriteProbability: 0.05, LostResolveProbability: 0.3, PreemptionProbability: 0.3,
		},
		adjust: func(config *Config) {
			config.ComparesScans, config.RowCount, config.SessionCount, config.StatementInterval = true, 12, 6, 20*time.Millisecond
			config.ShardCount, config.FaultDuration = 0, 4*time.Second
		},
		getCounts: func(total Statistics) []int { return []int{total.ComparedScanCount, total.MergeCount} },
	},
	"version_reads": {
		faults: Faults{
			ChurnInterval: 150 * time.Millisecond, FaultInterval: time.Second, StoreWeight: 2, GatewayWeight: 2, PartitionWeight: 1, DiskLossWeight: 1, MetaWeight: 1,
			LatePrewriteProbability: 0.05, LostResolveProbability: 0.5, DuplicateProbability: 0.02, PreemptionProbability: 0.05, MissedPollProbability: 0.05, HasExpiredHolds: true,
		},
		adjust: func(config *Config) {
			config.ReadsVersions, config.SessionCount, config.StatementInterval, config.SerialProbability = true, 6, 100*time.Millisecond, 0.1
			config.Meta.GCRetention, config.Thresholds.MinCompactedVersionCount = 100*time.Millisecond, 1
		},
		getCounts: func(total Statistics) []int {
			return []int{total.ReadVersionCount, total.MergeCount, total.SnapshotCount}
		},
	},
	"version_reads_of_deposed_leaders": {
		faults: Faults{FaultInterval: 700 * time.Millisecond, DeposedLeaderWeight: 1},
		adjust: func(config *Config) {
			config.ReadsVersions, config.StoreCount, config.RowCount, config.SessionCount, config.FaultDuration = true, 3, 12, 6, 8*time.Second
		},
		getCounts: func(total Statistics) []int { return []int{total.ReadVersionCount} },
	},
	"version_reads_of_forced_commits": {
		stagesCommits: true,
		faults:        Faults{OrphanProbability: 0.3, ChurnInterval: 3 * time.Second, HasOneOrphan: true},
		adjust: func(config *Config) {
			config.ReadsVersions, config.HotRowProbability, config.LargeTransactionProbability = true, 0, 0
			config.RowCount, config.SessionCount, config.StatementInterval, config.FaultDuration = 20, 3, 700*time.Millisecond, 25*time.Second
		},
		getCounts: func(total Statistics) []int { return []int{total.ReadVersionCount, total.RedoCount} },
	},
	"binlog": {
		faults: Faults{
			ChurnInterval: 500 * time.Millisecond, FaultInterval: 700 * time.Millisecond, WorkerWeight: 8, StoreWeight: 2, GatewayWeight: 1, PartitionWeight: 2, MetaWeight: 1,
			CommitFaultProbability: 0.02, LatePrewriteProbability: 0.03, LostResolveProbability: 0.3, DuplicateProbability: 0.02, PreemptionProbability: 0.05,
		},
		adjust: func(config *Config) {
			config.RecordsBinlog, config.SerialProbability, config.FaultDuration = true, 0.1, 10*time.Second
			config.Meta.GCRetention, config.Thresholds.MinCompactedVersionCount = 100*time.Millisecond, 1
		},
		getCounts: func(total Statistics) []int { return []int{total.BinlogComparisonCount, total.ElectionCount} },
	},
	"binlog_of_deposed_owners": {
		faults:    Faults{DeposedRecorderProbability: 0.1},
		adjust:    func(config *Config) { config.RecordsBinlog, config.FaultDuration = true, 6*time.Second },
		getCounts: func(total Statistics) []int { return []int{total.BinlogComparisonCount, total.ElectionCount} },
	},
	"binlog_of_schema_changes": {
		faults: Faults{FaultInterval: 3 * time.Second, WorkerWeight: 3, GatewayWeight: 1, LostResolveProbability: 0.3, LateSchemaListProbability: 0.2},
		adjust: func(config *Config) {
			makeRewriteAdjustment(0.05, 0.05)(config)
			config.FaultDuration = 6 * time.Second
			config.RecordsBinlog, config.RunsImports = true, true
		},
		getCounts: func(total Statistics) []int {
			return []int{total.BinlogComparisonCount, total.RewriteCount, total.ImportCount}
		},
	},
	"deposed_leaders": {
		faults: Faults{FaultInterval: 700 * time.Millisecond, DeposedLeaderWeight: 6, StoreWeight: 1, ChurnInterval: time.Second},
		adjust: func(config *Config) {
			config.StoreCount, config.RowCount, config.SessionCount, config.FaultDuration = 3, 12, 6, 10*time.Second
		},
		getCounts: func(total Statistics) []int { return []int{total.ConfirmedReadCount} },
	},
	"confirmed_scans": {
		faults: Faults{FaultInterval: 1500 * time.Millisecond, DeposedLeaderWeight: 6, StoreWeight: 1, ChurnInterval: time.Second, LatePrewriteProbability: 0.05},
		adjust: func(config *Config) {
			config.StoreCount, config.RowCount, config.RowsPerRange, config.ShardCount, config.IsBulkLoaded = 3, 27, 3, 0, true
			config.SessionCount, config.BlockScanProbability, config.LargeTransactionProbability, config.StallProbability = 4, 0.3, 0, 0
			config.FaultDuration = 10 * time.Second
		},
		getCounts: func(total Statistics) []int { return []int{total.ConfirmedSpanCount} },
	},
	"follower_scans": {
		faults: Faults{FaultInterval: 3 * time.Second, DeposedLeaderWeight: 1, StoreWeight: 1, ChurnInterval: time.Second, LossProbability: 0.05, FollowerScanProbability: 0.3},
		adjust: func(config *Config) {
			config.StoreCount, config.RowCount, config.ShardCount, config.SessionCount = 3, 27, 0, 2
			config.LargeTransactionProbability, config.StallProbability, config.FaultDuration = 0, 0, 10*time.Second
		},
		getCounts: func(total Statistics) []int { return []int{total.FollowerScanCount} },
	},
	"interactive_transactions": {
		faults: Faults{FaultInterval: time.Second, GatewayWeight: 1, DeposedLeaderWeight: 1, ChurnInterval: time.Second, LatePrewriteProbability: 0.02, DuplicateProbability: 0.02},
		adjust: func(config *Config) {
			config.InteractiveProbability, config.RowCount, config.SessionCount, config.LargeTransactionProbability = 0.7, 16, 4, 0
			config.Meta.GCRetention, config.Thresholds.MinCompactedVersionCount = 100*time.Millisecond, 1
		},
		getCounts: func(total Statistics) []int { return []int{total.InteractiveCommitCount, total.GapCheckCount} },
	},
	"current_rows": {
		faults: Faults{FaultInterval: 700 * time.Millisecond, DeposedLeaderWeight: 6, StoreWeight: 1, ChurnInterval: time.Second, LatePrewriteProbability: 0.1, DuplicateProbability: 0.02},
		adjust: func(config *Config) {
			config.CurrentRowProbability, config.LargeTransactionProbability = 0.5, 0
			config.StoreCount, config.RowCount, config.SessionCount, config.FaultDuration = 3, 8, 6, 10*time.Second
		},
		getCounts: func(total Statistics) []int { return []int{total.CurrentRowCount} },
	},
	"serial_order": {
		faults: Faults{FaultInterval: time.Second, GatewayWeight: 1, DeposedLeaderWeight: 1, ChurnInterval: time.Second, LatePrewriteProbability: 0.02, DuplicateProbability: 0.02},
		adjust: func(config *Config) {
			config.SerialProbability, config.RowCount, config.SessionCount, config.LargeTransactionProbability = 0.8, 6, 2, 0
			config.Meta.GCRetention, config.Thresholds.MinCompactedVersionCount = 100*time.Millisecond, 1
		},
		getCounts: func(total Statistics) []int { return []int{total.SerialCommitCount} },
	},
	"replaced_locks": {
		faults:    Faults{ChurnInterval: 300 * time.Millisecond, DuplicateProbability: 0.02},
		adjust:    func(config *Config) { config.ReplacesLocks, config.SessionCount, config.RowCount = true, 0, 4 },
		getCounts: func(total Statistics) []int { return []int{total.ReplacedLockCount} },
	},
	"backdated_writers_of_dropped_indexes": {
		faults:    Faults{FaultInterval: time.Second, StoreWeight: 1, DeposedLeaderWeight: 1, LatePrewriteProbability: 0.02, DuplicateProbability: 0.02},
		adjust:    func(config *Config) { config.RacesIndexDrops, config.SessionCount, config.RowCount = true, 0, 4 },
		getCounts: func(total Statistics) []int { return []int{total.SerialCommitCount} },
	},
	"moved_rows": {
		faults: Faults{FaultInterval: time.Second, StoreWeight: 1, DeposedLeaderWeight: 1, ChurnInterval: time.Second, LatePrewriteProbability: 0.02, DuplicateProbability: 0.02},
		adjust: func(config *Config) {
			config.MovesRows, config.SessionCount, config.RowCount = true, 0, 4
			config.Meta.GCRetention, config.Thresholds.MinCompactedVersionCount = 100*time.Millisecond, 1
		},
		getCounts: func(total Statistics) []int { return []int{total.IncrementCount, total.MovedWriteCount} },
	},
	"swapped_rows": {
		faults: Faults{FaultInterval: time.Second, StoreWeight: 1, DeposedLeaderWeight: 1, ChurnInterval: time.Second, LatePrewriteProbability: 0.02, DuplicateProbability: 0.02},
		adjust: func(config *Config) {
			config.MovesRows, config.SwapsRows, config.SessionCount, config.RowCount = true, true, 0, 4
			config.Meta.GCRetention, config.Thresholds.MinCompactedVersionCount = 100*time.Millisecond, 1
		},
		getCounts: func(total Statistics) []int { return []int{total.IncrementCount, total.MovedWriteCount} },
	},
	"rows_moved_in_place": {
		faults: Faults{FaultInterval: time.Second, StoreWeight: 1, DeposedLeaderWeight: 1},
		adjust: func(config *Config) {
			config.MovesRows, config.MovesRowsInPlace, config.SessionCount, config.RowCount = true, true, 0, 4
		},
		getCounts: func(total Statistics) []int { return []int{total.IncrementCount, total.MovedWriteCount} },
	},
	"locked_moved_rows": {
		faults: Faults{FaultInterval: time.Second, StoreWeight: 1, DeposedLeaderWeight: 1},
		adjust: func(config *Config) {
			config.MovesRows, config.SwapsRows, config.LocksBeforePlainRead, config.SessionCount, config.RowCount = true, true, true, 0, 4
		},
		getCounts: func(total Statistics) []int { return []int{total.IncrementCount, total.MovedWriteCount} },
	},
	"rows_moved_again": {
		faults: Faults{FaultInterval: time.Second, StoreWeight: 1, DeposedLeaderWeight: 1},
		adjust: func(config *Config) {
			config.MovesRows, config.SwapsRows, config.MovesBeforePlainRead, config.SessionCount, config.RowCount = true, true, true, 0, 4
		},
		getCounts: func(total Statistics) []int { return []int{total.IncrementCount, total.MovedWriteCount} },
	},
	"rewritten_moved_rows": {
		faults: Faults{FaultInterval: time.Second, StoreWeight: 1, DeposedLeaderWeight: 1},
		adjust: func(config *Config) {
			config.MovesRows, config.WritesBeforePlainRead, config.SessionCount, config.RowCount = true, true, 0, 4
		},
		getCounts: func(total Statistics) []int { return []int{total.IncrementCount, total.MovedWriteCount} },
	},
	"lock_waits": {
		adjust: func(config *Config) {
			config.LockingProbability, config.RowCount, config.SessionCount, config.LargeTransactionProbability = 0.6, 6, 4, 0
		},
		getCounts: func(total Statistics) []int { return []int{total.LockingCommitCount, total.DeadlockCount} },
	},
	"lost_row_locks": {
		faults: Faults{FaultInterval: time.Second, GatewayWeight: 1, StoreWeight: 1, DeposedLeaderWeight: 1, ChurnInterval: 500 * time.Millisecond, LatePrewriteProbability: 0.02, DuplicateProbability: 0.02},
		adjust: func(config *Config) {
			config.LockingProbability, config.InteractiveProbability, config.RowCount, config.SessionCount, config.LargeTransactionProbability = 0.5, 0.3, 8, 4, 0
		},
		getCounts: func(total Statistics) []int { return []int{total.LockingCommitCount, total.DeadlockCount} },
	},
	"foreign_keys": {
		faults:    Faults{FaultInterval: time.Second, GatewayWeight: 1, StoreWeight: 1, DeposedLeaderWeight: 1, ChurnInterval: 500 * time.Millisecond, LatePrewriteProbability: 0.02, DuplicateProbability: 0.02},
		adjust:    func(config *Config) { config.EnforcesForeignKey, config.RowCount, config.SessionCount = true, 12, 4 },
		getCounts: func(total Statistics) []int { return []int{total.ReferenceCheckCount} },
	},
	"foreign_keys_with_late_children": {
		faults: Faults{FaultInterval: time.Second, GatewayWeight: 1, StoreWeight: 1, DeposedLeaderWeight: 1, ChurnInterval: 500 * time.Millisecond, LatePrewriteProbability: 0.02, DuplicateProbability: 0.02},
		adjust: func(config *Config) {
			config.EnforcesForeignKey, config.CommitsChildAfterParentTimestamp, config.RowCount, config.SessionCount = true, true, 12, 4
		},
		getCounts: func(total Statistics) []int { return []int{total.ReferenceCheckCount} },
	},
	"sharded_keys": {
		faults: Faults{FaultInterval: time.Second, GatewayWeight: 1, WorkerWeight: 1, StoreWeight: 1, ChurnInterval: 500 * time.Millisecond},
		adjust: func(config *Config) {
			config.ShardCount, config.InteractiveProbability, config.RowCount, config.SessionCount, config.LargeTransactionProbability = 3, 0.7, 16, 4, 0
		},
		getCounts: func(total Statistics) []int { return []int{total.GapCheckCount, total.MergeCount} },
	},
	"hot_rows": {
		faults:    Faults{FaultInterval: 500 * time.Millisecond, GatewayWeight: 2, StoreWeight: 1, ChurnInterval: 300 * time.Millisecond},
		adjust:    func(config *Config) { config.HotRowProbability, config.RowCount = 0.5, 8 },
		getCounts: func(total Statistics) []int { return []int{total.QueuedCommitCount, total.UnknownOutcomeCount} },
	},
	"forwarded_writes": {
		stagesCommits: true,
		faults:        Faults{AbandonmentProbability: 0.5, FaultInterval: time.Second, GatewayWeight: 2, PartitionWeight: 1, LatePrewriteProbability: 0.01, PreemptionProbability: 0.05},
		adjust: func(config *Config) {
			config.HotRowProbability, config.ForwardProbability, config.RowCount = 0.7, 0.9, 8
		},
		getCounts: func(total Statistics) []int { return []int{total.AbandonedForwardCount, total.ResolvedForwardCount} },
	},
	"suspected_gateways": {
		stagesCommits: true,
		faults:        Faults{WrongSuspicionProbability: 0.7, LatePrewriteProbability: 0.02, LostResolveProbability: 0.3},
		adjust: func(config *Config) {
			config.RowCount, config.SessionCount, config.StagesCommits = 12, 6, config.Seed%2 == 0
		},
		getCounts: func(total Statistics) []int { return []int{total.ExpiredStagedCheckCount} },
	},
	"merges_with_late_replicas": {
		faults:    Faults{ChurnInterval: 30 * time.Millisecond, FaultInterval: 200 * time.Millisecond, PartitionWeight: 1, LossProbability: 0.01},
		adjust:    func(config *Config) { config.ForbidsBlockedMerges = true },
		getCounts: func(total Statistics) []int { return []int{total.MergeCount} },
	},
	"garbage_collection": {
		faults: Faults{ChurnInterval: 500 * time.Millisecond, WorkerWeight: 1, CommitFaultProbability: 0.03},
		adjust: func(config *Config) {
			config.Meta.GCRetention, config.Thresholds.MinCompactedVersionCount = 100*time.Millisecond, 1
			useWideRows(config)
		},
		getCounts: func(total Statistics) []int { return []int{total.CompactedReplicaCount, total.ComparisonCount} },
	},
	"job_controls": {
		faults:    Faults{ControlWeight: 10, WorkerWeight: 3, CommitFaultProbability: 0.03},
		getCounts: func(total Statistics) []int { return []int{total.PauseCount, total.RollbackCount} },
	},
	"damaged_files": {
		faults:    Faults{FileDamageWeight: 1, CommitFaultProbability: 0.1},
		getCounts: func(total Statistics) []int { return []int{total.RescanCheckpointCount, total.CombineCheckpointCount} },
	},
	"lossy_network": {
		faults:    Faults{LossProbability: 0.02, LongDelayProbability: 0.005, FaultInterval: time.Second, PartitionWeight: 2, MetaWeight: 1},
		getCounts: func(total Statistics) []int { return []int{total.UnknownEtcdOutcomeCount} },
	},
	"duplicates": {
		faults:    Faults{WorkerWeight: 1, CommitFaultProbability: 0.01},
		adjust:    func(config *Config) { config.DuplicateCodeProbability = 0.02 },
		getCounts: func(total Statistics) []int { return []int{total.DuplicateKeyCount} },
	},
	"worker_cut_from_stores": {
		faults:    Faults{WorkerCutWeight: 1, CommitFaultProbability: 0.03},
		adjust:    func(config *Config) { config.FaultDuration, config.StatementInterval = time.Minute, 5*time.Second },
		getCounts: func(total Statistics) []int { return []int{total.RevocationCount} },
	},
	"stragglers": {
		faults: Faults{SlowWorkerDelay: 400 * time.Millisecond},
		adjust: func(config *Config) {
			config.Sizing.CheckpointRowLimit, config.Sizing.SubtaskRowCount, config.FaultDuration, config.StatementInterval = 3, 60, 10*time.Second, time.Second
		},
		getCounts: func(total Statistics) []int { return []int{total.SubtaskSplitCount} },
	},
	"power_loss": {
		faults:    Faults{FaultInterval: 700 * time.Millisecond, StoreWeight: 1, PublicationPowerLossProbability: 1, PreemptionProbability: 0.05},
		adjust:    useWideRows,
		getCounts: func(total Statistics) []int { return []int{total.TornWriteCount} },
	},
	"replication_under_all_faults": {
		faults: Faults{
			ChurnInterval: 60 * time.Millisecond, FaultInterval: 600 * time.Millisecond, StoreWeight: 10, PartitionWeight: 6, MetaWeight: 1,
			DiskLossWeight: 3, DivergentLogWeight: 1, FileDamageWeight: 2, DuplicateProbability: 0.03, LongDelayProbability: 0.001, PreemptionProbability: 0.05,
		},
		adjust: func(config *Config) {
			config.StoreCount, config.FaultDuration = max(config.StoreCount, 4), 12*time.Second
		},
		getCounts: func(total Statistics) []int { return []int{total.MergeCount, total.MoveCount, total.RestartCount} },
	},
	"restarts_beside_dead_store": {
		faults:    Faults{HasDeadStore: true, FaultInterval: 500 * time.Millisecond, StoreWeight: 1, ChurnInterval: 200 * time.Millisecond},
		getCounts: func(total Statistics) []int { return []int{total.RestartCount} },
	},
	"power_loss_beside_dead_store": {
		faults:    Faults{HasDeadStore: true, ConfirmsDisks: true, FaultInterval: 400 * time.Millisecond, StoreWeight: 1, ChurnInterval: 200 * time.Millisecond},
		getCounts: func(total Statistics) []int { return []int{total.TornWriteCount} },
	},
	"second_device": {
		faults: Faults{SyncRecordDirectory: "/records", FaultInterval: 200 * time.Millisecond, DiskLossWeight: 1},
		adjust: func(config *Config) {
			if config.HasDeadStore = config.Seed%2 == 0; config.HasDeadStore {
				config.StoreWeight = 1
			} else {
				config.StoreCount, config.FaultDuration, config.SessionCount, config.StatementInterval = 3, 7*time.Second, 16, 700*time.Millisecond
			}
		},
		getCounts: func(total Statistics) []int { return []int{total.TornWriteCount, total.OldDiskCount} },
	},
	"confirmation_after_disk_loss": {
		faults: Faults{ConfirmsDisks: true, FaultInterval: 200 * time.Millisecond, DiskLossWeight: 1},
		adjust: func(config *Config) {
			config.StoreCount, config.FaultDuration, config.SessionCount, config.StatementInterval = 3, 7*time.Second, 16, 700*time.Millisecond
		},
		getCounts: func(total Statistics) []int { return []int{total.FlippedBitCount} },
	},
	"damaged_last_frame": {
		faults: Faults{ConfirmsDisks: true, DamagesOneFrameCopy: true, FaultInterval: 200 * time.Millisecond, DiskLossWeight: 1},
		adjust: func(config *Config) {
			config.StoreCount, config.FaultDuration, config.SessionCount, config.StatementInterval = 3, 7*time.Second, 16, 700*time.Millisecond
		},
		getCounts: func(total Statistics) []int { return []int{total.FlippedBitCount} },
	},
	"damaged_frame_copies": {
		faults: Faults{ConfirmsDisks: true, DamagesBothFrameCopies: true, FaultInterval: 200 * time.Millisecond, DiskLossWeight: 1},
		adjust: func(config *Config) {
			config.StoreCount, config.FaultDuration, config.SessionCount, config.StatementInterval = 3, 7*time.Second, 16, 700*time.Millisecond
		},
		getCounts: func(total Statistics) []int { return []int{total.FlippedBitCount} },
	},
	"truncated_log": {
		faults: Faults{ConfirmsDisks: true, TruncatesLog: true, FaultInterval: 200 * time.Millisecond, DiskLossWeight: 1},
		adjust: func(config *Config) {
			config.StoreCount, config.FaultDuration, config.SessionCount, config.StatementInterval = 3, 7*time.Second, 16, 700*time.Millisecond
		},
		getCounts: func(total Statistics) []int { return []int{total.TruncatedFileCount} },
	},
	"disk_loss_beside_lost_store": {
		faults: Faults{FaultInterval: 150 * time.Millisecond, DiskLossWeight: 10, StoreWeight: 1},
		adjust: func(config *Config) {
			config.StoreCount, config.BuildCount, config.Meta.StoreLostTimeout, config.FaultDuration = 3, 2, time.Second, 24*time.Second
			config.StatementInterval = time.Second
		},
		getCounts: func(total Statistics) []int { return []int{total.RemovedStoreCount} },
	},
	"death_beside_lost_store": {
		faults: Faults{HasDeadStore: true, FaultInterval: 400 * time.Millisecond, StoreWeight: 2, WorkerWeight: 1, ChurnInterval: time.Second},
		adjust: func(config *Config) {
			config.StoreCount, config.BuildCount, config.Meta.StoreLostTimeout, config.FaultDuration = 3, 2, time.Second, 16*time.Second
			config.StatementInterval = time.Second
		},
		getCounts: func(total Statistics) []int { return []int{total.RestartCount} },
	},
	"meta_faults_beside_lost_store": {
		faults: Faults{HasDeadStore: true, FaultInterval: 400 * time.Millisecond, StoreWeight: 2, MetaWeight: 1, PartitionWeight: 1},
		adjust: func(config *Config) {
			config.StoreCount, config.Meta.StoreLostTimeout, config.FaultDuration, config.StatementInterval = 3, time.Second, 20*time.Second, time.Second
		},
		getCounts: func(total Statistics) []int { return []int{total.RestartCount} },
	},
	"disk_loss_under_churn": {
		faults: Faults{FaultInterval: 300 * time.Millisecond, DiskLossWeight: 10, StoreWeight: 1, ChurnInterval: 100 * time.Millisecond},
		adjust: func(config *Config) {
			config.StoreCount, config.FaultDuration, config.StatementInterval = min(config.StoreCount, 4), 20*time.Second, time.Second
		},
		getCounts: func(total Statistics) []int { return []int{total.RemovedStoreCount, total.MoveCount} },
	},
	"disk_loss_during_moves": {
		faults: Faults{FaultInterval: 150 * time.Millisecond, DiskLossWeight: 10, StoreWeight: 1, PartitionWeight: 1, ChurnInterval: 100 * time.Millisecond, IsChurnOnlyMoves: true},
		adjust: func(config *Config) {
			config.StoreCount, config.FaultDuration, config.StatementInterval = 4, 16*time.Second, time.Second
		},
		getCounts: func(total Statistics) []int { return []int{total.OldDiskCount, total.MoveCount} },
	},
	"crash_during_stalled_sync": {
		faults: Faults{FaultInterval: 100 * time.Millisecond, StalledSyncWeight: 1, ChurnInterval: 60 * time.Millisecond, LossProbability: 0.01},
		adjust: func(config *Config) {
			config.StoreCount, config.FaultDuration = min(config.StoreCount, 4), 7*time.Second
		},
		getCounts: func(total Statistics) []int { return []int{total.RestartCount} },
	},
	"divergent_log": {
		faults: Faults{FaultInterval: 200 * time.Millisecond, DivergentLogWeight: 1},
		adjust: func(config *Config) {
			config.StoreCount, config.FaultDuration, config.SessionCount, config.StatementInterval = 3, 7*time.Second, 16, 500*time.Millisecond
		},
		getCounts: func(total Statistics) []int { return []int{total.OldDiskCount} },
	},
	"disk_loss": {
		faults: Faults{FaultInterval: 200 * time.Millisecond, DiskLossWeight: 1},
		adjust: func(config *Config) {
			config.StoreCount, config.FaultDuration, config.SessionCount, config.StatementInterval = 3, 10*time.Second, 16, 700*time.Millisecond
		},
		getCounts: func(total Statistics) []int { return []int{total.OldDiskCount, total.FlippedBitCount} },
	},
}

func TestSimulationScenarios(t *testing.T) {
	for name, scenario := range scenarios {
		t.Run(name, func(t *testing.T) {
			// Every change of the code reshuffles the runs, so a fixed number of seeds could miss a rare event.
			const batchLength, maxSeedCount = 16, 400
			var total Statistics
			for seed := uint64(1); seed < maxSeedCount && slices.Contains(append(scenario.getCounts(total), total.PublicCount), 0); seed += batchLength {
				total.Add(requireNoViolation(t, seed, batchLength, scenario.runSeed))
			}
			require.Positive(t, total.PublicCount)
			t.Logf("counts=%v", scenario.getCounts(total))
			require.NotContains(t, scenario.getCounts(total), 0)
		})
	}
}

func makeRewriteAdjustment(duplicateProbability, stallProbability float64) func(*Config) {
	return func(config *Config) {
		config.RunsRewrites, config.BuildCount, config.SessionCount, config.RowCount, config.FaultDuration = true, 0, 0, 4, 10*time.Second
		config.DuplicateCodeProbability, config.SwitchStallProbability, config.StallProbability = duplicateProbability, stallProbability, 0
		config.Meta.GCRetention, config.Thresholds.MinCompactedVersionCount = 100*time.Millisecond, 1
	}
}

func getRewriteCounts(total Statistics) []int {
	return []int{total.RewriteCount, total.RewriteRollbackCount, total.CopiedWriteCount}
}

func makeForeignKeyAdjustment(stallProbability float64) func(*Config) {
	return func(config *Config) {
		makeRewriteAdjustment(0, stallProbability)(config)
		config.RunsRewrites, config.AddsForeignKeys = false, true
	}
}

func getForeignKeyCounts(total Statistics) []int {
	return []int{total.RewriteCount, total.RewriteRollbackCount, total.ReferenceCheckCount}
}
