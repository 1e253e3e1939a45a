package upgrade

import (
	"archive/tar"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/admin"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
)

const (
	progressTimeout = 2 * time.Minute
	pollInterval    = 100 * time.Millisecond
	// lockAddress is held by the test that uses the archive's fixed ports.
	lockAddress = "127.0.0.1:9721"
)

func extractArchive(t *testing.T, archivePath string) (directory string) {
	directory = t.TempDir()
	file, err := os.Open(archivePath)
	require.NoError(t, err)
	defer file.Close()
	decompressor, err := zstd.NewReader(file)
	require.NoError(t, err)
	defer decompressor.Close()
	for archive := tar.NewReader(decompressor); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return directory
		}
		require.NoError(t, err)
		path := filepath.Join(directory, header.Name)
		if header.FileInfo().IsDir() {
			require.NoError(t, os.Mkdir(path, 0o700))
			continue
		}
		extracted, err := os.Create(path)
		require.NoError(t, err)
		_, err = io.Copy(extracted, archive)
		require.NoError(t, errors.Join(err, extracted.Close()))
	}
}

type upgradedCluster struct {
	*localcluster.Cluster
	// formatVersion is that of the archive.
	formatVersion int
}

// startFromArchive starts no worker, so that every index stays unverified until the workers are reinstated.
func startFromArchive(t *testing.T, archivePath string, formatVersion int) (_ upgradedCluster, removedWorkers []localcluster.Node) {
	var lock net.Listener
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		var err error
		lock, err = net.Listen("tcp", lockAddress)
		require.NoError(t, err)
	}, 2*progressTimeout, pollInterval)
	t.Cleanup(func() { lock.Close() })
	directory := extractArchive(t, archivePath)
	require.NoError(t, node.CreateCredentials(filepath.Join(directory, "certs")))
	stopped, err := localcluster.Open(directory)
	require.NoError(t, err)
	removedWorkers = stopped.GetNodes(node.RoleWorker)
	for _, worker := range removedWorkers {
		require.NoError(t, stopped.RemoveNode(t.Context(), worker.Name))
	}
	return upgradedCluster{clustertest.Start(t, localcluster.Config{Directory: directory}), formatVersion}, removedWorkers
}

func (cluster upgradedCluster) runCommand(t *testing.T, arguments ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), progressTimeout)
	defer cancel()
	var errorOutput strings.Builder
	command := exec.CommandContext(ctx, clustertest.BuildBinary(t), append(arguments, "--dir", cluster.Directory)...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	require.NoError(t, err, "rangefill %q: %s%s", arguments, output, &errorOutput)
	return string(output)
}

// queryRows returns the rows of the one result of statements, with tabs between the columns.
func (cluster upgradedCluster) queryRows(t *testing.T, statements string) []string {
	t.Helper()
	return strings.Split(strings.TrimSpace(cluster.runCommand(t, "sql", "-e", statements)), "\n")[1:]
}

func readFile(t *testing.T, pathElements ...string) string {
	contents, err := os.ReadFile(filepath.Join(pathElements...))
	require.NoError(t, err)
	return strings.TrimSpace(string(contents))
}

const unverifiedCountQuery = "SELECT COUNT(*) FROM information_schema.statistics WHERE comment IN ('unverified', 'mismatched')"

// waitForVerification requires that every public index passes without a command.
func (cluster upgradedCluster) waitForVerification(t *testing.T) {
	for deadline := time.Now().Add(progressTimeout); cluster.queryRows(t, unverifiedCountQuery)[0] != "0"; time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), cluster.runCommand(t, "cluster", "status"))
	}
	var logs strings.Builder
	for _, worker := range cluster.GetNodes(node.RoleWorker) {
		logs.WriteString(readFile(t, worker.LogPath))
	}
	require.Contains(t, logs.String(), "the index matches its table")
}

var forceIndexPattern = regexp.MustCompile(` FORCE INDEX \(\w+\)`)

func (cluster upgradedCluster) checkAnswersBeforeVerification(t *testing.T) {
	cluster.checkAnswers(t, func(query string) string { return forceIndexPattern.ReplaceAllString(query, "") })
	require.Equal(t, []string{"0\t1"}, cluster.queryRows(t, `SELECT SUM(comment = ''), SUM(comment = 'unverified') > 0
		FROM information_schema.statistics WHERE table_schema IN ('app', 'shop') AND index_name <> 'PRIMARY'`))
}

func (cluster upgradedCluster) checkAnswersOfRelease(t *testing.T) {
	cluster.checkAnswers(t, func(query string) string { return query })
}

func (cluster upgradedCluster) checkAnswers(t *testing.T, rewriteQuery func(string) string) {
	queries := readFile(t, "testdata", "queries.sql")
	if cluster.formatVersion >= 6 {
		queries += "\n" + readFile(t, "testdata", "format_6_queries.sql")
	}
	for index, query := range strings.Split(queries, "\n") {
		output := cluster.runCommand(t, "sql", "-e", rewriteQuery(query))
		expectedDigest := readFile(t, cluster.Directory, "expected", strconv.Itoa(index+1))
		assert.Equal(t, expectedDigest, fmt.Sprintf("%x", sha256.Sum256([]byte(output))), "%s: %.1000q", query, output)
		assert.Greater(t, strings.Count(output, "\n"), 1, "%s returns no row", query)
	}
}

func (cluster upgradedCluster) checkInterruptedTransactions(t *testing.T) {
	require.Equal(t, []string{"1\t-5"}, cluster.queryRows(t, "SELECT * FROM app.debits"))
	require.Equal(t, []string{"1\t5"}, cluster.queryRows(t, "SELECT * FROM app.credits"))
	require.Equal(t, []string{"1\tapplied", "2\tonly in the Raft log"}, cluster.queryRows(t, "SELECT * FROM app.recent ORDER BY id"))
}

func (cluster upgradedCluster) waitForInterruptedBuilds(t *testing.T) {
	for _, jobID := range cluster.queryRows(t, "SELECT id FROM rangefill.jobs") {
		cluster.runCommand(t, "job", "watch", jobID)
	}
}

func (cluster upgradedCluster) verifyIndexes(t *testing.T) {
	for table, indexes := range map[string]string{
		"app.types":     "created_with_table by_integers by_fractions by_times by_name by_collations by_prefixes by_members by_json by_arithmetic",
		"app.customers": "by_email by_lower_email interrupted_in_ingest",
		"shop.orders":   "by_customer interrupted_in_scan",
		"app.text_keys": "by_total", "app.events": "by_source", "app.imported": "by_name", "app.debits": "by_amount", "app.credits": "by_amount",
	} {
		for index := range strings.FieldsSeq(indexes) {
			cluster.runCommand(t, "index", "verify", table, index)
		}
	}
	cluster.runCommand(t, "range", "check")
}

func (cluster upgradedCluster) waitForValidRows(t *testing.T) {
	for deadline := time.Now().Add(progressTimeout); ; time.Sleep(pollInterval) {
		var status admin.Status
		require.NoError(t, json.Unmarshal([]byte(cluster.runCommand(t, "cluster", "status", "--json")), &status))
		if status.Warning == "" && !slices.ContainsFunc(status.UnverifiedTables, func(table admin.UnverifiedTable) bool { return table.IsPending }) {
			require.Empty(t, status.UnverifiedTables)
			return
		}
		require.True(t, time.Now().Before(deadline), "%+v", status.UnverifiedTables)
	}
}

func (cluster upgradedCluster) checkAccounts(t *testing.T) {
	countRows := func(password, table string) (rowCount int, err error) {
		database, err := cluster.OpenDatabase(func(config *mysql.Config) { config.User, config.Passwd = "analyst", password })
		require.NoError(t, err)
		defer database.Close()
		err = database.QueryRowContext(t.Context(), "SELECT COUNT(*) FROM "+table).Scan(&rowCount)
		return rowCount, err
	}
	for table, expectedCount := range map[string]int{"app.customers": 50, "app.events": 4} {
		rowCount, err := countRows("example-password", table)
		require.NoError(t, err)
		require.Equal(t, expectedCount, rowCount)
	}
	_, err := countRows("example-password", "app.types")
	require.ErrorContains(t, err, "denied")
	_, err = countRows("wrong-password", "app.events")
	require.ErrorContains(t, err, "1045")
}

func (cluster upgradedCluster) writeRows(t *testing.T) {
	database := clustertest.OpenDatabase(t, cluster.Cluster)
	for statement, expectedError := range map[string]string{
		"INSERT INTO app.customers (email) VALUES ('USER9@example.com')":  "1062",
		"INSERT INTO app.types (id, name) VALUES (1000, 'strasse')":       "1062",
		"INSERT INTO app.text_keys VALUES ('SUD', '2024-03-01', 0)":       "1062",
		"INSERT INTO app.customers (email, credit) VALUES ('debtor', -1)": "constraint",
	} {
		_, err := database.ExecContext(t.Context(), statement)
		require.ErrorContains(t, err, expectedError, statement)
	}
	require.Equal(t, []string{"1\t7\t5"}, cluster.queryRows(t, `
		INSERT INTO app.customers (email) VALUES ('new@example.com');
		INSERT INTO app.events VALUES (1, 'repeated');
		UPDATE app.types SET medium = 1, name = CONCAT(name, '?'), body = 'short', document = '{"name": "new"}' WHERE id % 3 = 1;
		DELETE FROM app.types WHERE id % 3 = 0 OR id = 2;
		UPDATE shop.orders SET customer_id = 1, amount_cents = amount_cents + 1 WHERE id % 2 = 0;
		DELETE FROM app.imported WHERE id < 100;
		SELECT id > 50, credit, (SELECT COUNT(*) FROM app.events) FROM app.customers WHERE email = 'new@example.com'`))
}

func TestDirectoriesOfRelease22dcf4d(t *testing.T) { checkUpgrade(t, "22dcf4d", 2) }

func TestDirectoriesOfRelease3bddb47(t *testing.T) {
	cluster := checkUpgrade(t, "3bddb47", 3)
	require.Equal(t, []string{"1\t1", "2\t5"}, cluster.queryRows(t, "SELECT * FROM app.staged ORDER BY id"))
	cluster.runCommand(t, "index", "verify", "app.staged", "by_amount")
}

func TestDirectoriesOfRelease3983302(t *testing.T) { checkUpgrade(t, "3983302", 5) }

func TestDirectoriesOfRelease23a1ea9f(t *testing.T) {
	checkUpgrade(t, "23a1ea9f", 6).checkFormat6Features(t)
}

func TestDirectoriesOfReleaseD859ed1e(t *testing.T) {
	checkUpgrade(t, "d859ed1e", 7).checkFormat6Features(t)
}

func (cluster upgradedCluster) checkFormat6Features(t *testing.T) {
	require.Equal(t, []string{"51\t9"}, cluster.queryRows(t, "SELECT COUNT(*), MAX(amount) FROM features.interrupted"), "the rewrite has made amount a string")
	database := clustertest.OpenDatabase(t, cluster.Cluster)
	for statement, expectedError := range map[string]string{
		"INSERT INTO features.children VALUES (4, 3, NULL)":      "1452",
		"INSERT INTO features.rewritten VALUES (3, 9)":           "1062",
		"INSERT INTO features.altered (id, total) VALUES (3, 0)": "3819",
	} {
		_, err := database.ExecContext(t.Context(), statement)
		require.ErrorContains(t, err, expectedError, statement)
	}
	require.Equal(t, []string{"2,3\t1\t6"}, cluster.queryRows(t, `USE features;
		DELETE FROM parents WHERE id = 1; UPDATE parents SET code = 'new'; INSERT INTO sharded (amount) VALUES (70); INSERT INTO computed (id) VALUES (3);
		ALTER TABLE altered ADD later INT, FORCE;
		SELECT (SELECT GROUP_CONCAT(id ORDER BY id) FROM children WHERE parent_code = 'new'), (SELECT id > 40 FROM sharded WHERE amount = 70), MAX(doubled) FROM computed`))
	for table, indexes := range map[string]string{
		"sharded": "by_amount", "children": "by_parent_code", "computed": "by_label by_grade", "altered": "by_amount", "rewritten": "by_amount", "interrupted": "by_amount",
	} {
		for index := range strings.FieldsSeq(indexes) {
			cluster.runCommand(t, "index", "verify", "features."+table, index)
		}
	}
}

func checkUpgrade(t *testing.T, release string, formatVersion int) upgradedCluster {
	cluster, removedWorkers := startFromArchive(t, filepath.Join("testdata", release+".tar.zst"), formatVersion)
	for _, member := range cluster.GetNodes(node.RoleMeta, node.RoleStore) {
		hasOldStamp := strings.Contains(readFile(t, member.DataDirectory, "node.json"), fmt.Sprintf(`"format_version":%d,`, formatVersion))
		require.Equal(t, formatVersion == int(clusterversion.Oldest), hasOldStamp, "whether %s still opens %s", release, member.Name)
	}
	// From format 5 on, indexes need no verification.
	if formatVersion < 5 {
		t.Run("answers before the verification", cluster.checkAnswersBeforeVerification)
	}
	for _, worker := range removedWorkers {
		require.NoError(t, cluster.ReinstateNode(t.Context(), worker.Name))
	}
	require.NoError(t, cluster.StartAll(t.Context()))
	checkVerification := cluster.waitForVerification
	if formatVersion >= 5 {
		checkVerification = func(t *testing.T) { require.Equal(t, []string{"0"}, cluster.queryRows(t, unverifiedCountQuery)) }
	}
	t.Run("automatic verification", checkVerification)
	t.Run("answers", cluster.checkAnswersOfRelease)
	require.NoError(t, cluster.KillAll())
	require.NoError(t, cluster.StartAll(t.Context()))
	t.Run("interrupted transactions", cluster.checkInterruptedTransactions)
	t.Run("interrupted builds", cluster.waitForInterruptedBuilds)
	t.Run("automatic verification of interrupted builds", checkVerification)
	t.Run("answers after a second SIGKILL", cluster.checkAnswersOfRelease)
	cluster.runCommand(t, "cluster", "finalize-upgrade")
	t.Run("answers after the finalization", cluster.checkAnswersOfRelease)
	t.Run("automatic verification of the rows", cluster.waitForValidRows)
	t.Run("accounts", cluster.checkAccounts)
	t.Run("indexes", cluster.verifyIndexes)
	t.Run("writes", cluster.writeRows)
	t.Run("indexes after writes", cluster.verifyIndexes)
	return cluster
}
