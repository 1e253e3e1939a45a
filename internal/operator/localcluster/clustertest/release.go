package clustertest

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// previousRelease is the commit of the release that has clusterversion.Oldest.
const previousRelease = "d859ed1e"

// BuildPreviousRelease is BuildRelease for previousRelease.
func BuildPreviousRelease(t testing.TB, tags ...string) string {
	t.Helper()
	return BuildRelease(t, previousRelease, tags...)
}

// BuildRelease is BuildBinary for a released commit. It builds once per checkout, from
// the repository's history, and skips the test if that lacks the release, unless the variable CI is set.
func BuildRelease(t testing.TB, commit string, tags ...string) string {
	t.Helper()
	buildMutex.Lock()
	defer buildMutex.Unlock()
	moduleDirectory, err := findModuleDirectory()
	require.NoError(t, err)
	tagList := joinTags(tags)
	path := filepath.Join(moduleDirectory, ".tools", "releases", commit+","+tagList, "rangefill")
	if _, err := os.Stat(path); err == nil {
		return path
	}
	sourceDirectory := t.TempDir()
	archivePath := filepath.Join(sourceDirectory, "source.tar")
	if output, err := exec.Command("git", "-C", moduleDirectory, "cat-file", "-e", commit).CombinedOutput(); err != nil && os.Getenv("CI") == "" {
		t.Skipf("the repository's history lacks commit %s: %v: %s", commit, err, output)
	}
	output, err := exec.Command("git", "-C", moduleDirectory, "archive", "--output", archivePath, commit).CombinedOutput()
	require.NoError(t, err, "%s", output)
	output, err = exec.Command("tar", "-x", "-f", archivePath, "-C", sourceDirectory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.NoError(t, compileCommand(sourceDirectory, tagList, path))
	return path
}
