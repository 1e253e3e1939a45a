package knownbugs

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/operator/localcluster/clustertest"
)

var isFullRun = flag.Bool("full", false, "also run the reproductions of open bugs, the slow ones, and all controls")

const (
	exitBugAbsent  = 0
	exitBugPresent = 1
)

var requirementsPattern = regexp.MustCompile(`(?m)^# requires:(.*)$`)

// releaseVariables names the environment variable that holds the binary of a release.
var releaseVariables = map[string]string{"3983302": "RANGEFILL_PREVIOUS_BINARY", "23a1ea9f": "RANGEFILL_RELEASED_BINARY", "d859ed1e": "RANGEFILL_VERSION_7_BINARY"}

// getNamespaceCommand returns a command prefix, or nil if the user cannot create namespaces. With it, a script
// has its own ports, so a restarted node finds its port free, and the script's end stops its nodes.
var getNamespaceCommand = sync.OnceValue(func() []string {
	prefix := []string{"unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c", `ip link set lo up || exit 2; "$@"; exit $?`, "sh"}
	if exec.Command(prefix[0], append(prefix[1:], "true")...).Run() != nil {
		return nil
	}
	return prefix
})

type reproduction struct {
	name, path   string
	requirements []string
}

func listReproductions(t *testing.T, directory string) (reproductions []reproduction) {
	paths, err := filepath.Glob(filepath.Join(directory, "*.py"))
	require.NoError(t, err)
	for _, path := range paths {
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		script := reproduction{name: strings.TrimSuffix(filepath.Base(path), ".py"), path: path, requirements: []string{"python3"}}
		for _, match := range requirementsPattern.FindAllSubmatch(source, -1) {
			script.requirements = append(script.requirements, strings.Fields(string(match[1]))...)
		}
		reproductions = append(reproductions, script)
	}
	return reproductions
}

// prepareEnvironment returns the script's environment variables. It skips t if a requirement is missing.
func (script reproduction) prepareEnvironment(t *testing.T) []string {
	moduleDirectory, err := os.Getwd()
	require.NoError(t, err)
	environment := append(os.Environ(), "PYTHONPATH="+moduleDirectory)
	for _, requirement := range script.requirements {
		isMet := true
		switch {
		case requirement == "timing":
		case requirement == "slow":
			isMet = *isFullRun
		case requirement == "root":
			isMet = os.Geteuid() == 0
		case releaseVariables[requirement] != "":
			environment = append(environment, releaseVariables[requirement]+"="+clustertest.BuildRelease(t, requirement))
		case strings.HasPrefix(requirement, "RANGEFILL_"):
			isMet = os.Getenv(requirement) != ""
		default:
			_, err := exec.LookPath(requirement)
			isMet = err == nil
		}
		if !isMet {
			t.Skipf("unmet requirement: %s", requirement)
		}
	}
	return environment
}

func (script reproduction) runScript(t *testing.T, environment []string, flags ...string) (exitStatus int, output string) {
	arguments := slices.Concat(getNamespaceCommand(), []string{"python3", "-B", script.path, clustertest.BuildBinary(t)}, flags)
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Env = environment
	outputBytes, err := command.CombinedOutput()
	require.NotNil(t, command.ProcessState, "%v", err)
	// Python exits with 1 after an uncaught exception too.
	require.NotContains(t, string(outputBytes), "Traceback")
	return command.ProcessState.ExitCode(), string(outputBytes)
}

// runReproduction runs the script in parallel with other tests, after its control if -full is set.
func (script reproduction) runReproduction(t *testing.T) (exitStatus int, output string) {
	environment := script.prepareEnvironment(t)
	t.Parallel()
	if *isFullRun {
		exitStatus, output := script.runScript(t, environment, "--control")
		require.Equal(t, exitBugAbsent, exitStatus, "the control has failed:\n%s", output)
	}
	return script.runScript(t, environment)
}

func TestKnownBugs(t *testing.T) {
	if !*isFullRun {
		t.Skip("requires -full")
	}
	for _, script := range listReproductions(t, "open") {
		t.Run(script.name, func(t *testing.T) {
			exitStatus, output := script.runReproduction(t)
			if exitStatus == exitBugAbsent && slices.Contains(script.requirements, "timing") {
				t.Skip("the race did not occur")
			}
			require.Equal(t, exitBugPresent, exitStatus, "the bug no longer shows, or the script has failed:\n%s", output)
			t.Skipf("expected failure:\n%s", output)
		})
	}
}

func TestFixedBugs(t *testing.T) {
	scripts := listReproductions(t, "fixed")
	require.NotEmpty(t, scripts)
	for _, script := range scripts {
		t.Run(script.name, func(t *testing.T) {
			exitStatus, output := script.runReproduction(t)
			require.Equal(t, exitBugAbsent, exitStatus, "the bug shows again, or the script has failed:\n%s", output)
		})
	}
}

func TestDocsNameEveryReproduction(t *testing.T) {
	var docs []byte
	for _, path := range []string{"README.md", "docs/known-issues.md", "docs/guarantees.md", "CHANGELOG.md"} {
		page, err := os.ReadFile("../../" + path)
		require.NoError(t, err)
		docs = append(docs, page...)
	}
	for _, script := range listReproductions(t, "open") {
		assert.True(t, strings.Contains(string(docs), "`"+script.name+"`"), "no page names the open bug %s", script.name)
	}
	for _, script := range listReproductions(t, "fixed") {
		assert.False(t, strings.Contains(string(docs), "`"+script.name+"`"), "a page still names the fixed bug %s", script.name)
	}
}
