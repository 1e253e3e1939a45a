//go:build faultinject

package simulation

import (
	"flag"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/platform/faults"
)

var (
	rareSafeguards       = []faults.Safeguard{faults.ParentRepublication, faults.ChildSearchTimestamp}
	checksRareSafeguards = flag.Bool("rare-safeguards", false, "also remove the safeguards whose loss takes hundreds of seeds to show")
)

// TestSimulationFailsWithoutSafeguard shows that each safeguard is needed, and that the simulation would
// notice its loss: a scenario that passes in TestSimulationScenarios violates a guarantee without it.
func TestSimulationFailsWithoutSafeguard(t *testing.T) {
	const earlySeedCount, maxSeedCount = 16, 2000
	for safeguard, scenarioName := range map[faults.Safeguard]string{
		faults.EpochCheck:               "churn",
		faults.Fence:                    "zombies",
		faults.ConditionalCheckpoint:    "worker_faults",
		faults.SpanReplacement:          "zombies",
		faults.BinlogFence:              "binlog_of_deposed_owners",
		faults.BinlogSchemaOrder:        "binlog_of_schema_changes",
		faults.VersionReadScope:         "version_reads",
		faults.VersionReadLocks:         "version_reads",
		faults.VersionPollQuorum:        "version_reads_of_deposed_leaders",
		faults.VersionPollIndex:         "version_reads",
		faults.RecentWriteGaps:          "version_reads",
		faults.RecentWriteLocks:         "version_reads",
		faults.RecentWriteFloor:         "version_reads",
		faults.EmptySpanWrites:          "empty_spans",
		faults.EmptySpanGaps:            "empty_spans",
		faults.EmptySpanTimestamp:       "empty_spans",
		faults.EmptySpanPendingKeys:     "empty_spans",
		faults.ImportFindings:           "imports",
		faults.ImportEmptyCheck:         "imports",
		faults.ConditionalImport:        "imports",
		faults.ProtectedSafePoint:       "backups",
		faults.DelayedDeletion:          "backups",
		faults.ProtectedLockSweep:       "backups",
		faults.LateRetirement:           "backups_within_drops",
		faults.KeyspaceLinks:            "isolated_keyspaces",
		faults.ReverseLinks:             "isolated_keyspaces",
		faults.LinkCoverage:             "isolated_keyspaces",
		faults.InitialProtection:        "backups",
		faults.CatalogHistory:           "backups",
		faults.HistoricalIndexes:        "backups",
		faults.Seal:                     "zombies",
		faults.GarbageCollectionHold:    "garbage_collection",
		faults.SchemaLeaseWait:          "slow_and_large_transactions",
		faults.ActivationTimestamp:      "slow_and_large_transactions",
		faults.AbandonedIndex:           "index_changes",
		faults.LeaseRetention:           "index_changes",
		faults.DroppedIndexRetention:    "index_changes",
		faults.CurrentReadIndexes:       "index_changes",
		faults.CurrentWriteIndexes:      "index_changes",
		faults.DuplicateSearchTimestamp: "index_changes",
		faults.RetentionConfirmation:    "late_lease_extensions",
		faults.RetentionCondition:       "late_lease_extensions",
		faults.LeaseRelisting:           "late_lease_extensions",
		faults.ReadTracking:             "slow_and_large_transactions",
		faults.TransactionIdentity:      "slow_and_large_transactions",
		faults.IngestSync:               "power_loss",
		faults.ReadSequence:             "slow_and_large_transactions",
		faults.PrimaryKeyRead:           "slow_and_large_transactions",
		faults.SecondaryCheck:           "parallel_commits",
		faults.StagedReadTracking:       "slow_parallel_commits",
		faults.SweepRead:                "expired_reader_holds",
		faults.FollowerConfirmation:     "deposed_leaders",
		faults.TimestampQuorum:          "timestamps",
		faults.TimestampPropagation:     "timestamps",
		faults.GenerationSeal:           "timestamps",
		faults.RestartedIssuerBound:     "timestamps",
		faults.IssuerProcess:            "timestamps",
		faults.ScanConfirmation:         "confirmed_scans",
		faults.ConfirmedScanIndex:       "confirmed_scans",
		faults.ConfirmedScanRead:        "confirmed_scans",
		faults.FollowerReadTimestamp:    "follower_scans",
		faults.EarlierRoundTimestamps:   "follower_scans",
		faults.StatementTimestamp:       "interactive_transactions",
		faults.ConflictTimestamp:        "interactive_transactions",
		faults.CommonTimestamp:          "interactive_transactions",
		faults.CommitValidation:         "serial_order",
		faults.PendingWriteCheck:        "serial_order",
		faults.PendingWriteOrder:        "replaced_locks",
		faults.ReadMarkerCheck:          "serial_order",
		faults.BackdatedMarkerCheck:     "serial_order",
		faults.MovedRowCheck:            "moved_rows",
		faults.DroppedIndexMarker:       "backdated_writers_of_dropped_indexes",
		faults.CurrentRowLeadership:     "current_rows",
		faults.CurrentRowTracking:       "current_rows",
		faults.CurrentRowConfirmation:   "current_rows",
		faults.CurrentRowWrite:          "current_rows",
		faults.VacatedKeyCheck:          "rows_moved_again",
		faults.MovedRowLaterRead:        "locked_moved_rows",
		faults.DeadlockDetection:        "lock_waits",
		faults.LockedRowRejection:       "lock_waits",
		faults.SharedRowCheck:           "lost_row_locks",
		faults.PassedRowCheck:           "interactive_transactions",
		faults.ShareMarker:              "foreign_keys",
		faults.RepeatedShare:            "foreign_keys",
		faults.ExclusiveTimestamp:       "lost_row_locks",
		faults.ShareReport:              "lock_waits",
		faults.SnapshotRowConflict:      "interactive_transactions",
		faults.GapValidation:            "interactive_transactions",
		faults.ShardedGap:               "sharded_keys",
		faults.IndexOverlay:             "interactive_transactions",
		faults.CommitApproval:           "forwarded_writes",
		faults.ApprovedCommitRollback:   "forwarded_writes",
		faults.UnstagedApproval:         "forwarded_writes",
		faults.EarlyApprovalCheck:       "forwarded_writes",
		faults.GroupApproval:            "forwarded_writes",
		faults.ApprovalWithdrawal:       "forwarded_writes",
		faults.SignOfLoss:               "confirmation_after_disk_loss",
		faults.EarlierSignOfLoss:        "confirmation_after_disk_loss",
		faults.ParentRepublication:      "new_foreign_keys_with_slow_writers",
		faults.ValidationRepublication:  "new_foreign_keys_with_late_deletions",
		faults.ParentLeaseWait:          "new_foreign_keys_with_slow_writers",
		faults.UnvalidatedForeignKey:    "new_foreign_keys_with_slow_writers",
		faults.ChildSearchTimestamp:     "new_foreign_keys_with_slow_writers",
		faults.SwitchLeaseWait:          "rewrites_with_slow_writers",
		faults.SwitchPauseKey:           "rewrites_with_slow_writers",
		faults.RewriteDeleteOnly:        "rewrites_with_slow_writers",
		faults.RewriteRowCount:          "rewrites_with_duplicates",
		faults.SuspectedOwnerRollback:   "suspected_gateways",
		faults.FrozenReplicaRetention:   "merges_with_late_replicas",
		faults.FrameCopy:                "damaged_last_frame",
		faults.DamagedTail:              "damaged_frame_copies",
		faults.TruncatedLog:             "truncated_log",
		faults.SyncRecordFlush:          "second_device",
		faults.OldDiskCheck:             "disk_loss",
		faults.LogDamageCheck:           "disk_loss",
		faults.HeartbeatLogCheck:        "divergent_log",
		faults.PeerFence:                "disk_loss",
		faults.SecondaryRollback:        "expired_parallel_commits",
		faults.StagedPrimaryRollback:    "forced_commits",
		faults.UncachedForcedOutcome:    "forced_commits",
		faults.DurableRangeState:        "forced_commits",
		faults.ForcedListWait:           "forced_commits",
		faults.ForcedEntryRedo:          "forced_commits",
		faults.ForcedCommitSweep:        "forced_commits",
		faults.MinReadTimestamp:         "forced_commits",
		faults.PastIndexSweep:           "past_reads_of_forced_commits",
		faults.SweptListTimestamp:       "past_reads_of_forced_commits",
		faults.PastForcedList:           "past_reads_of_forced_commits",
		faults.KnownCommitTimestamp:     "slow_and_large_transactions",
		faults.SpareRemoval:             "slow_and_large_transactions",

		faults.CommonExclusiveTimestamp: "foreign_keys",
		faults.SliceOrder:               "sliced_validations",
		faults.RepeatedCommitConflict:   "paused_parallel_commits",
	} {
		t.Run(string(safeguard), func(t *testing.T) {
			if os.Getenv(childVariable) == "" {
				if slices.Contains(rareSafeguards, safeguard) && !*checksRareSafeguards {
					t.Skip("needs -rare-safeguards")
				}
				runInChildProcess(t)
				return
			}
			defer faults.DisableSafeguard(safeguard)()
			if safeguard == faults.RetentionConfirmation {
				// Only a cluster whose upgrade is not finalized depends on it.
				clusterversion.ConditionalRetention.MinVersion = clusterversion.Current + 1
			}
			// Most fail on an early seed, so more threads would only run seeds that are not needed.
			setThreadCount(2)
			_, violations := runSeeds(1, earlySeedCount, scenarios[scenarioName].runSeed)
			if len(violations) == 0 {
				setThreadCount(min(runtime.NumCPU(), 12))
				_, violations = runSeeds(1+earlySeedCount, maxSeedCount-earlySeedCount, scenarios[scenarioName].runSeed)
			}
			require.NotEmpty(t, violations)
			t.Logf("%.300s", violations[0])
		})
	}
}

// TestSafeguardsRetainLeasesWithoutConditions covers a cluster whose upgrade is not finalized.
func TestSafeguardsRetainLeasesWithoutConditions(t *testing.T) {
	const seedCount = 32
	if os.Getenv(childVariable) == "" {
		runInChildProcess(t)
		return
	}
	clusterversion.ConditionalRetention.MinVersion = clusterversion.Current + 1
	setThreadCount(2)
	for _, name := range []string{"late_lease_extensions", "late_lease_lists"} {
		_, violations := runSeeds(1, seedCount, scenarios[name].runSeed)
		require.Empty(t, violations, name)
	}
}

const childVariable = "RANGEFILL_SAFEGUARD_CHILD"

// runInChildProcess lets tests run in parallel, although a safeguard is disabled for a whole process.
func runInChildProcess(t *testing.T) {
	t.Parallel()
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run", "^"+strings.ReplaceAll(t.Name(), "/", "$/^")+"$")
	command.Env = append(os.Environ(), childVariable+"=1")
	output, err := command.CombinedOutput()
	t.Logf("%s", output)
	require.NoError(t, err)
	require.Contains(t, string(output), "--- PASS: "+t.Name())
}
