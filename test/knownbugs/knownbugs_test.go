package knownbugs

import (
	"flag"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/operator/localcluster/clustertest"
)

var isFullRun = flag.Bool("full", false, "also run the reproductions that are slow, racy or need root, those of fixed bugs, and all controls")

const (
	exitBugAbsent  = 0
	exitBugPresent = 1
)

type reproduction struct {
	isSlow, needsRoot bool
	// isRacy means that a run can miss the bug.
	isRacy bool
	// programs are those that the script runs besides python3 and rangefill.
	programs []string
}

var reproductions = map[string]reproduction{
	"store_restored_with_meta_forgets_write":   {isSlow: true},
	"removed_stores_confirm_old_meta":          {isSlow: true},
	"accepted_loss_leaves_partial_transaction": {isSlow: true},
	"many_lock_waiters_overrun_timeout":        {isSlow: true, isRacy: true},
	"double_power_loss_needs_operator":         {isSlow: true},
	"backlog_exceeds_full_disk":                {isSlow: true, needsRoot: true, programs: []string{"unshare"}},
	"failed_compaction_retains_all_space":      {isSlow: true, isRacy: true},
	"unconfirmed_meta_voids_proof":             {isSlow: true},
	"former_meta_members_exit_after_recovery":  {isSlow: true, isRacy: true},
	"previous_definition_is_inconsistent":      {isSlow: true},
	"apply_lag_delays_failover":                {isSlow: true, isRacy: true},
	"rare_forms_are_rejected":                  {},
}

func runScript(t *testing.T, name string, arguments ...string) (exitStatus int, output string) {
	command := exec.CommandContext(t.Context(), "python3", append([]string{"-B", name + ".py", clustertest.BuildBinary(t)}, arguments...)...)
	outputBytes, err := command.CombinedOutput()
	require.NotNil(t, command.ProcessState, "%v", err)
	// Python exits with 1 after an uncaught exception too.
	require.NotContains(t, string(outputBytes), "Traceback")
	return command.ProcessState.ExitCode(), string(outputBytes)
}

// runReproduction runs the script in parallel with other tests, after its control if -full is set.
// It skips t if the host lacks a requirement of properties.
func runReproduction(t *testing.T, name string, properties reproduction) (exitStatus int, output string) {
	if properties.needsRoot && os.Geteuid() != 0 {
		t.Skip("requires root")
	}
	for _, program := range append([]string{"python3"}, properties.programs...) {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("requires %s", program)
		}
	}
	t.Parallel()
	if *isFullRun {
		exitStatus, output := runScript(t, name, "--control")
		require.Equal(t, exitBugAbsent, exitStatus, "the control has failed:\n%s", output)
	}
	return runScript(t, name)
}

func TestKnownBugs(t *testing.T) {
	for name, properties := range reproductions {
		t.Run(name, func(t *testing.T) {
			if (properties.isSlow || properties.needsRoot || properties.isRacy) && !*isFullRun {
				t.Skip("requires -full")
			}
			exitStatus, output := runReproduction(t, name, properties)
			if exitStatus == exitBugAbsent && properties.isRacy {
				t.Skip("the race did not occur")
			}
			require.Equal(t, exitBugPresent, exitStatus, "the bug no longer shows, or the script has failed:\n%s", output)
			t.Skipf("expected failure:\n%s", output)
		})
	}
}

func TestDocsNameEveryReproduction(t *testing.T) {
	var docs []byte
	for _, path := range []string{"README.md", "docs/known-issues.md", "docs/guarantees.md"} {
		page, err := os.ReadFile("../../" + path)
		require.NoError(t, err)
		docs = append(docs, page...)
	}
	for name := range reproductions {
		assert.Contains(t, string(docs), "`"+name+"`")
	}
}
