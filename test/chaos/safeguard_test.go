package chaos

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/platform/faults"
	"rangefill/test/history"
)

// wrongEntryPattern matches a wrong entry on all replicas or on some. Each replica collects garbage
// on its own schedule.
var wrongEntryPattern = history.ErrIndexMismatch.Error() + "|" + history.ErrReplicaMismatch.Error()

// safeguardTests maps each safeguard to the test that fails without it, and to a regular expression
// for that failure. Each of these tests passes with the safeguard in the same `make chaos` run.
var safeguardTests = map[faults.Safeguard]struct{ name, expectedFailure string }{
	faults.EpochCheck:            {"TestIngestAtStaleEpochIsRejected", "acknowledged an ingest at a stale epoch"},
	faults.Fence:                 {"TestZombieIngestAfterSuccessorIsRejected", history.ErrIndexMismatch.Error()},
	faults.ConditionalCheckpoint: {"TestCheckpointWithEndedClaimIsRejected", "a checkpoint committed without a claim"},
	faults.SpanReplacement:       {"TestZombieIngestBeforeSuccessorIsErased", history.ErrIndexMismatch.Error()},
	faults.Seal:                  {"TestZombieIngestAfterPublicIsRejected", history.ErrIndexMismatch.Error()},
	faults.SchemaLeaseWait:       {"TestOpenTransactionAcrossBuildMaintainsIndexOrFails", history.ErrIndexMismatch.Error()},
	faults.ActivationTimestamp:   {"TestSnapshotOlderThanIndexDoesNotUseIt", "an old snapshot read the index"},
	faults.GarbageCollectionHold: {"TestGarbageCollectionBetweenScanAndIngestResurrectsNothing", wrongEntryPattern},
	faults.ReadTracking:          {"TestOnePhaseCommitAfterBuildMaintainsIndex", wrongEntryPattern},
	faults.TransactionIdentity:   {"TestEarlyFailureRollsBackNoOtherCommit", lostPartMessage},
	faults.FollowerConfirmation:  {"TestDeposedRangeLeaderCausesNoStaleRead/reachable_followers", staleReadMessage},
	faults.StagedReadTracking:    {"TestParallelCommitAcrossValidationAddsNoDuplicate/txn.before_commit_primary", "a unique index has a duplicate"},
	faults.IngestSync:            {"TestPublicIndexSurvivesPowerLossAndDestroyedStore", damagedSegmentMessage},
	faults.OldDiskCheck:          {"TestOldOrEmptyDiskDoesNotFormQuorum/store/old", "an acknowledged write is lost"},
}

func TestRemovedSafeguardFailsNamedTest(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	for safeguard, test := range safeguardTests {
		t.Run(string(safeguard), func(t *testing.T) {
			t.Parallel()
			pattern := "^" + strings.ReplaceAll(test.name, "/", "$/^") + "$"
			command := exec.CommandContext(t.Context(), os.Args[0], "-test.run", pattern, "-full", "-binary", getBinaryPath(t), "-output-dir", t.TempDir())
			command.Env = append(os.Environ(), faults.DisabledSafeguardsVariable+"="+string(safeguard))
			output, err := command.CombinedOutput()
			require.Error(t, err, "%s passes without the safeguard", test.name)
			require.Regexp(t, test.expectedFailure, string(output), "%s fails for another reason", test.name)
		})
	}
}
