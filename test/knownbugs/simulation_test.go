package knownbugs

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownBugRemovalOfOldDiskRemovesNode(t *testing.T) {
	if !*isFullRun {
		t.Skip("requires -full")
	}
	output, err := exec.CommandContext(t.Context(), "go", "test", "-tags", "gms_pure_go", "../simulation", "-run", "TestSimulation$",
		"-args", "-seed=9023741", "-seed-count=1").CombinedOutput()
	require.Error(t, err, "the bug no longer shows, or the seed's schedule has changed")
	require.Contains(t, string(output), "the node was removed from the cluster")
	t.Skip("expected failure: the store exits instead of joining with a new id")
}
