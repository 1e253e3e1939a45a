// Package clustertest builds the rangefill binary and starts local clusters for tests.
//
// Invariant: no process and no cluster directory outlives its test.
package clustertest

import (
	"crypto/sha256"
	"database/sql"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/rpc"
)

// BinaryVariable names the environment variable that supplies a binary instead of the one that
// BuildBinary builds without tags.
const BinaryVariable = "RANGEFILL_TEST_BINARY"

var (
	buildMutex  sync.Mutex
	binaryPaths = map[string]string{}
)

// BuildBinary returns the path of a rangefill binary with additional build tags, such as
// "faultinject". It builds once per process, into .tools/test in the repository.
func BuildBinary(t testing.TB, tags ...string) string {
	t.Helper()
	if path := os.Getenv(BinaryVariable); path != "" && len(tags) == 0 {
		return path
	}
	tagList := joinTags(tags)
	buildMutex.Lock()
	defer buildMutex.Unlock()
	if binaryPaths[tagList] == "" {
		path, err := buildBinary(tagList)
		require.NoError(t, err)
		binaryPaths[tagList] = path
	}
	return binaryPaths[tagList]
}

func joinTags(tags []string) string {
	return strings.Join(append([]string{"gms_pure_go"}, tags...), ",")
}

func findModuleDirectory() (string, error) {
	output, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("find the module: %w", err)
	}
	return filepath.Dir(strings.TrimSpace(string(output))), nil
}

func buildBinary(tagList string) (string, error) {
	moduleDirectory, err := findModuleDirectory()
	if err != nil {
		return "", err
	}
	workingDirectory, err := os.Getwd()
	if err != nil {
		return "", err
	}
	// One path per package, because the tests of different packages run at once.
	name := fmt.Sprintf("rangefill-%.6x", sha256.Sum256([]byte(workingDirectory+" "+tagList)))
	path := filepath.Join(moduleDirectory, ".tools", "test", name)
	return path, compileCommand(moduleDirectory, tagList, path)
}

func compileCommand(moduleDirectory, tagList, path string) error {
	command := exec.Command("go", "build", "-buildvcs=false", "-ldflags=-w", "-tags", tagList, "-o", path, "./cmd/rangefill")
	command.Dir = moduleDirectory
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", command, err, output)
	}
	return nil
}

// Start starts a cluster that ends with the test. Zero fields of config select a temporary
// directory, the binary from BuildBinary, at most 4 cores and localcluster's default node counts.
// If the test fails, the end of every node's log is printed.
func Start(t testing.TB, config localcluster.Config) *localcluster.Cluster {
	t.Helper()
	if config.Directory == "" {
		config.Directory = t.TempDir()
	}
	if config.BinaryPath == "" {
		config.BinaryPath = BuildBinary(t)
	}
	if config.CoreCount == 0 {
		config.CoreCount = min(runtime.GOMAXPROCS(0), 4)
	}
	config.IsAttached = true
	cluster, err := localcluster.Start(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			PrintLogs(t, cluster)
		}
		require.NoError(t, cluster.KillAll())
	})
	return cluster
}

// PrintLogs writes the end of every node's log to the test's log.
func PrintLogs(t testing.TB, cluster *localcluster.Cluster) {
	t.Helper()
	for _, member := range cluster.GetNodes() {
		lineCount := 15
		if cluster.GetPID(member.Name) == 0 {
			lineCount = 80 // Enough for the stack trace of a panic.
		}
		t.Logf("log of %s:\n%s", member.Name, member.ReadLogTail(lineCount))
	}
}

// OpenDatabase returns a pool of root connections to all gateways, which is closed with the test.
func OpenDatabase(t testing.TB, cluster *localcluster.Cluster) *sql.DB {
	t.Helper()
	database, err := cluster.OpenDatabase()
	require.NoError(t, err)
	t.Cleanup(func() { database.Close() })
	return database
}

// ConnectMeta returns a meta client that is closed with the test.
func ConnectMeta(t testing.TB, cluster *localcluster.Cluster) *metaclient.Client {
	t.Helper()
	credentials, err := rpc.LoadCredentials(cluster.CertsDirectory)
	require.NoError(t, err)
	client, err := metaclient.Connect(cluster.GetAddresses(node.RoleMeta), credentials)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}
