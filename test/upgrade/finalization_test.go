package upgrade

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/operator/sqlclient"
)

// versionedCluster controls a cluster with the binary of one version.
type versionedCluster struct {
	*localcluster.Cluster
	binaryPath string
}

func startVersion(t *testing.T, directory, binaryPath string) versionedCluster {
	return versionedCluster{clustertest.Start(t, localcluster.Config{Directory: directory, BinaryPath: binaryPath, WorkerCount: 1}), binaryPath}
}

func (cluster versionedCluster) makeCommand(t *testing.T, arguments string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(t.Context(), progressTimeout)
	t.Cleanup(cancel)
	return exec.CommandContext(ctx, cluster.binaryPath, append(strings.Fields(arguments), "--dir", cluster.Directory)...)
}

func (cluster versionedCluster) requireSuccess(t *testing.T, arguments string) string {
	t.Helper()
	output, err := cluster.makeCommand(t, arguments).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func (cluster versionedCluster) requireFailure(t *testing.T, arguments, expectedMessage string) {
	t.Helper()
	output, err := cluster.makeCommand(t, arguments).CombinedOutput()
	require.Error(t, err, "%s", output)
	require.Contains(t, string(output), expectedMessage)
}

// runRound writes rows, an account and an index, and checks what this round and all earlier ones have written.
func (cluster versionedCluster) runRound(t *testing.T, round int) {
	t.Helper()
	connection, err := clustertest.OpenDatabase(t, cluster.Cluster).Conn(t.Context())
	require.NoError(t, err)
	defer connection.Close()
	for _, statement := range []string{
		"CREATE DATABASE IF NOT EXISTS app",
		"CREATE TABLE IF NOT EXISTS app.items (id INT AUTO_INCREMENT PRIMARY KEY, amount INT, KEY by_amount (amount))",
		"BEGIN", "SELECT * FROM app.items", "INSERT INTO app.items (amount) VALUES (0)", "UPDATE app.items SET amount = amount + 1", "COMMIT",
		fmt.Sprintf("CREATE USER user_%d IDENTIFIED BY 'example-password'", round),
		fmt.Sprintf("CREATE INDEX index_%d ON app.items (amount)", round),
		"CREATE UNIQUE INDEX temporary_index ON app.items (amount)", "DROP INDEX temporary_index ON app.items",
	} {
		_, err := connection.ExecContext(t.Context(), statement)
		require.NoError(t, err, statement)
	}
	require.Equal(t, round, queryNumber(t, connection, "SELECT COUNT(*) FROM mysql.user WHERE User LIKE 'user%'"))
	for userNumber := 1; userNumber <= round; userNumber++ {
		pool, err := sqlclient.Open(cluster.GetAddresses(node.RoleGateway), cluster.CertsDirectory, func(config *mysql.Config) {
			config.User, config.Passwd = fmt.Sprint("user_", userNumber), "example-password"
		})
		require.NoError(t, err)
		require.NoError(t, errors.Join(pool.PingContext(t.Context()), pool.Close()), "user_%d", userNumber)
	}
	for indexNumber := 1; indexNumber <= round; indexNumber++ {
		query := fmt.Sprintf("SELECT SUM(amount) FROM app.items FORCE INDEX (index_%d) WHERE amount >= 0", indexNumber)
		require.Equal(t, round*(round+1)/2, queryNumber(t, connection, query))
	}
	cluster.requireSuccess(t, "range check")
}

func queryNumber(t *testing.T, connection *sql.Conn, query string) (number int) {
	require.NoError(t, connection.QueryRowContext(t.Context(), query).Scan(&number), query)
	return number
}

func TestNewClusterStartsAtCurrentVersion(t *testing.T) {
	t.Parallel()
	cluster := startVersion(t, "", clustertest.BuildBinary(t))
	require.Contains(t, cluster.requireSuccess(t, "cluster status --json"), `"cluster_version": 8`)
}

func TestPreviousReleaseWorksUntilFinalization(t *testing.T) {
	t.Parallel()
	previous := startVersion(t, "", clustertest.BuildPreviousRelease(t))
	current := startVersion(t, previous.Directory, clustertest.BuildBinary(t))
	round := 0
	restartNodes := func(cluster versionedCluster, names string) {
		for name := range strings.FieldsSeq(names) {
			require.NoError(t, cluster.RestartNode(t.Context(), name))
		}
		round++
		cluster.runRound(t, round)
	}
	restartNodes(previous, "")
	restartNodes(current, "meta-1 store-1 gateway-1")
	restartNodes(current, "meta-2 meta-3 store-2 store-3 worker-1")
	require.Contains(t, current.requireSuccess(t, "cluster status"), "not finalized: cluster_version=7")
	csvPath := filepath.Join(t.TempDir(), "rows.csv")
	require.NoError(t, os.WriteFile(csvPath, []byte("1\n"), 0o600))
	for _, statement := range []string{"CREATE DATABASE imports", "CREATE TABLE imports.earlier (id INT)", "CREATE TABLE imports.later (id INT)"} {
		_, err := clustertest.OpenDatabase(t, current.Cluster).ExecContext(t.Context(), statement)
		require.NoError(t, err, statement)
	}
	previous.requireSuccess(t, "import --table imports.earlier "+csvPath)

	require.NoError(t, current.KillAll())
	require.NoError(t, previous.StartAll(t.Context()))
	restartNodes(previous, "")
	restartNodes(current, "meta-1 meta-2 meta-3 store-1 store-2 worker-1")
	current.requireFailure(t, "cluster finalize-upgrade", "without cluster_version=8: ")
	// A node registers after it is ready, which a change of the meta leader can delay by seconds.
	meta := clustertest.ConnectMeta(t, current.Cluster)
	require.Eventually(t, func() bool {
		records, _ := node.ListRecords(t.Context(), meta.KV)
		return len(slices.DeleteFunc(records, func(record node.Record) bool { return record.MaxClusterVersion != clusterversion.Current })) >= 6
	}, progressTimeout, pollInterval, "the restarted nodes have not registered")
	current.requireFailure(t, "cluster finalize-upgrade", "without cluster_version=8: gateway-1, store-3;")
	restartNodes(current, "store-3 gateway-1")

	// This command has open connections when the upgrade is finalized.
	churn := previous.makeCommand(t, "churn --rate 5")
	churnLog := createLogFile(t)
	churn.Stdout, churn.Stderr = churnLog, churnLog
	require.NoError(t, churn.Start())
	defer func() { _, _ = churn.Process.Kill(), churn.Wait() }()
	initialRanges := current.requireSuccess(t, "range list --json")
	require.Eventually(t, func() bool {
		ranges, err := current.makeCommand(t, "range list --json").Output()
		return err == nil && string(ranges) != initialRanges
	}, progressTimeout, pollInterval)
	require.Contains(t, current.requireSuccess(t, "cluster finalize-upgrade"), "version is 8")
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		assert.Contains(collector, readFile(t, churnLog.Name()), "incompatible rangefill versions")
	}, progressTimeout, pollInterval)

	require.NoError(t, current.KillAll())
	for _, member := range current.GetNodes(node.RoleMeta, node.RoleStore) {
		require.ErrorContains(t, previous.RestartNode(t.Context(), member.Name), "format_version=8")
	}
	require.NoError(t, current.StartAll(t.Context()))
	previous.requireFailure(t, "job list --connect-timeout 2s", "incompatible rangefill versions")
	require.NotContains(t, current.requireSuccess(t, "cluster status"), "not finalized")
	current.requireSuccess(t, "import --table imports.later "+csvPath)
	restartNodes(current, "")
}

func TestOlderReleaseRequiresFullStop(t *testing.T) {
	t.Parallel()
	older := startVersion(t, "", clustertest.BuildRelease(t, "23a1ea9f"))
	older.runRound(t, 1)
	current := versionedCluster{older.Cluster, clustertest.BuildBinary(t)}
	current.requireFailure(t, "cluster upgrade --binary "+current.binaryPath, "cluster stop")
	current.requireSuccess(t, "cluster stop")
	current.requireSuccess(t, "cluster start")
	current.runRound(t, 2)
	backupCommand := "backup create --to file://" + t.TempDir()
	current.requireFailure(t, backupCommand, "finalize-upgrade")
	current.requireSuccess(t, "cluster finalize-upgrade")
	current.requireSuccess(t, backupCommand)
}

func createLogFile(t *testing.T) *os.File {
	file, err := os.CreateTemp(t.TempDir(), "log")
	require.NoError(t, err)
	t.Cleanup(func() { file.Close() })
	return file
}
