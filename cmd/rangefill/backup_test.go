package main

import (
	"database/sql"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/gc"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/node"
	"rangefill/internal/jobs/backupformat"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/operator/admin"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/platform/objectstore"
	"rangefill/internal/platform/objectstore/s3test"
)

var newFixtureDirectory = flag.String("write-backup-fixture", "", "directory in testdata/backups to which TestBackup adds a fixture")

// backupFixture is a cluster with a short retention.
type backupFixture struct {
	*commandRunner
	cluster  *localcluster.Cluster
	database *sql.DB
	client   *admin.Client
}

func (fixture backupFixture) execute(statements ...string) {
	fixture.t.Helper()
	for _, statement := range statements {
		_, err := fixture.database.Exec(statement)
		require.NoError(fixture.t, err, statement)
	}
}

// queryLines returns one line per row.
func (fixture backupFixture) queryLines(query string, arguments ...any) (lines []string) {
	fixture.t.Helper()
	rows, err := fixture.database.Query(query, arguments...)
	require.NoError(fixture.t, err, query)
	lines, err = scanLines(rows)
	require.NoError(fixture.t, err, query)
	return lines
}

func scanLines(rows *sql.Rows) (lines []string, err error) {
	defer rows.Close()
	names, _ := rows.Columns()
	for rows.Next() {
		values, destinations, texts := make([]sql.NullString, len(names)), []any{}, []string{}
		for index := range values {
			destinations = append(destinations, &values[index])
		}
		if err := rows.Scan(destinations...); err != nil {
			return nil, err
		}
		for _, value := range values {
			texts = append(texts, map[bool]string{true: escapeText(value.String), false: "NULL"}[value.Valid])
		}
		lines = append(lines, strings.Join(texts, "|"))
	}
	return lines, rows.Err()
}

func (fixture backupFixture) requireSQLError(statement, expectedText string) {
	fixture.t.Helper()
	_, err := fixture.database.Exec(statement)
	require.ErrorContains(fixture.t, err, expectedText, statement)
}

func (fixture backupFixture) countKeys(prefix string) int {
	entries, _, err := fixture.client.Meta.KV.List(fixture.t.Context(), prefix)
	require.NoError(fixture.t, err)
	return len(entries)
}

// waitForSafePoint returns once the cluster's safe point has passed the call.
func (fixture backupFixture) waitForSafePoint() {
	timestamp, err := fixture.client.Meta.GetTimestamp(fixture.t.Context())
	require.NoError(fixture.t, err)
	waitUntil(fixture.t, "the safe point", func() bool {
		points, _, err := gc.ReadSafePoints(fixture.t.Context(), fixture.client.Meta.KV)
		return err == nil && points.ClusterSafePoint > timestamp
	})
}

// startSlowJob returns once the job of a command has committed a checkpoint under a row limit.
func (fixture backupFixture) startSlowJob(arguments ...string) (wait func(expectedStatus int) string) {
	fixture.setRowLimit("4000")
	_, wait = fixture.start(arguments...)
	waitUntil(fixture.t, "the first checkpoint", func() bool {
		jobs := runForJSON[[]queue.JobStatus](fixture.commandRunner, "job", "list")
		return len(jobs) > 0 && !jobs[len(jobs)-1].IsFinished() && jobs[len(jobs)-1].RowsScanned > 0
	})
	return wait
}

func makeCollection(t *testing.T) (directory, url string) {
	directory = filepath.Join(t.TempDir(), "my backups [1]")
	return directory, objectstore.MakeFileURL(directory)
}

// listFiles requires that all files and directories are private.
func listFiles(t *testing.T, directory, suffix string) (paths []string) {
	require.NoError(t, filepath.Walk(directory, func(path string, information fs.FileInfo, err error) error {
		if require.NoError(t, err); !information.IsDir() && strings.HasSuffix(path, suffix) {
			paths = append(paths, path)
		}
		require.Zero(t, information.Mode().Perm()&0o077, path)
		return nil
	}))
	return paths
}

const ordersDigest = "SELECT COUNT(*), SUM(id * status), SUM(amount_cents), SUM(customer_id), MAX(created_at) FROM "

func TestBackup(t *testing.T) {
	t.Parallel()
	var environment []string
	if os.Getenv("RANGEFILL_RCLONE") != "" {
		buckets := t.TempDir()
		require.NoError(t, os.Mkdir(filepath.Join(buckets, "backups"), 0o700))
		environment = s3test.StartServer(t, buckets)
	}
	cluster := clustertest.Start(t, localcluster.Config{MetaCount: 1, Environment: environment, Flags: map[node.Role][]string{node.RoleMeta: {"--gc-retention=200ms"}}})
	client, err := admin.ConnectLocal(cluster)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	database := clustertest.OpenDatabase(t, cluster)
	database.SetMaxOpenConns(1)
	runCase := func(name string, check func(*testing.T, backupFixture)) {
		t.Run(name, func(t *testing.T) {
			check(t, backupFixture{&commandRunner{t, append(environment, "RANGEFILL_DIR="+cluster.Directory)}, cluster, database, client})
		})
	}
	runCase("whole cluster", checkClusterRoundTrip)
	runCase("several transactions", checkRestoreInSeveralTransactions)
	runCase("fixtures", checkBackupFixtures)
	runCase("as of", checkPastReads)
	runCase("retention", checkRetention)
	newLocalRunner(t, cluster).run("workload", "init", "--rows", "200000", "--ranges", "5")
	runCase("incremental", checkIncrementalBackup)
	runCase("damaged files", checkDamagedFiles)
	runCase("cancellation", checkBackupCancellation)
	runCase("copy of the cluster", checkCopyOfCluster)
	runCase("bad arguments", checkBackupArguments)
	if environment != nil {
		runCase("s3", checkS3Backup)
	}
	runCase("drop during the backup", checkDropDuringBackup)
}

// exampleStatements create one of each kind of stored definition. exampleQueries describe the result.
var (
	exampleStatements = []string{
		"CREATE DATABASE example", "CREATE DATABASE unused COLLATE utf8mb4_bin",
		`CREATE TABLE example.items (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(40) NOT NULL DEFAULT 'none', price DECIMAL(8,2) CHECK (price >= 0),
			kind ENUM('a','b'), document JSON, picture BLOB, changed_at DATETIME(6), UNIQUE KEY by_name (name), KEY by_double ((price * 2) DESC)) COMMENT 'example'`,
		`INSERT INTO example.items (name, price, kind, document, picture, changed_at) VALUES ('Äpfel', 1.50, 'a', '{"a": [1, null]}', x'00ff', '2027-01-02 03:04:05.000006'),
			('', NULL, NULL, NULL, '', NULL), ('deleted', 3, 'b', '1', NULL, NULL)`,
		"DELETE FROM example.items WHERE name = 'deleted'",
		"CREATE TABLE example.log (line TEXT, KEY by_line (line(4)))", "INSERT INTO example.log VALUES (REPEAT('line ', 300)), ('twice'), ('twice')",
		"CREATE TABLE example.events (id BIGINT PRIMARY KEY, note CHAR(3)) PARTITION BY KEY () PARTITIONS 4", "INSERT INTO example.events VALUES (1, 'a'), (2, 'b'), (3, NULL), (-4, 'd')",
		"CREATE TABLE example.nothing (a VARCHAR(9), b DATE, PRIMARY KEY (b DESC, a), KEY (a))",
		"CREATE USER reader IDENTIFIED BY 'secret'", "GRANT SELECT ON example.items TO reader",
	}
	exampleQueries = []string{
		"SELECT * FROM example.items ORDER BY id", "SELECT * FROM example.log ORDER BY line", "SELECT * FROM example.events ORDER BY id", "SELECT * FROM example.nothing",
		"SELECT id FROM example.items FORCE INDEX (by_name) WHERE name = 'apfel'", "SELECT note FROM example.events WHERE id = -4",
		"SELECT table_name, index_name FROM information_schema.statistics WHERE table_schema = 'example' ORDER BY 1, 2",
		"SELECT * FROM unused.changed FORCE INDEX (v) ORDER BY id", "SELECT * FROM unused.changed FORCE INDEX (PRIMARY) ORDER BY id",
		"SELECT default_collation_name FROM information_schema.schemata WHERE schema_name = 'unused'",
	}
	exampleRemoval = []string{"DROP DATABASE example", "DROP DATABASE unused", "DROP USER reader"}
)

// describeQueries returns each query, followed by its indented rows.
func (fixture backupFixture) describeQueries(queries []string) (description string) {
	for _, query := range queries {
		description += strings.Join(append([]string{query}, fixture.queryLines(query)...), "\n\t") + "\n"
	}
	return description
}

// checkRestoredExample checks what no query of exampleQueries shows, and empties the cluster.
func (fixture backupFixture) checkRestoredExample() {
	t := fixture.t
	for _, index := range [][2]string{{"items", "by_name"}, {"items", "by_double"}, {"log", "by_line"}} {
		require.Contains(t, fixture.run("index", "verify", "example."+index[0], index[1]), "Verified")
	}
	fixture.execute("INSERT INTO example.items (price) VALUES (1)", "INSERT INTO example.log VALUES ('new')")
	require.Equal(t, []string{"1|4"}, fixture.queryLines("SELECT id > 3, (SELECT COUNT(*) FROM example.log) FROM example.items WHERE name = 'none'"))
	fixture.requireSQLError("UPDATE example.items SET price = -1", "3819")
	reader, err := fixture.cluster.OpenDatabase(func(config *mysql.Config) { config.User, config.Passwd = "reader", "secret" })
	require.NoError(t, err)
	defer reader.Close()
	_, err = reader.Exec("SELECT * FROM example.items")
	require.NoError(t, err)
	_, err = reader.Exec("SELECT * FROM example.log")
	require.ErrorContains(t, err, "denied")
	fixture.execute(exampleRemoval...)
}

func checkClusterRoundTrip(t *testing.T, fixture backupFixture) {
	directory, url := makeCollection(t)
	emptyName := runForJSON[backupReport](fixture.commandRunner, "backup", "create", "--to", url).Name
	fixture.execute(exampleStatements...)
	fixture.execute("CREATE TABLE unused.changed (id INT PRIMARY KEY, gone INT)", "INSERT INTO unused.changed VALUES (1, 1)",
		"ALTER TABLE unused.changed DROP gone, ADD a INT DEFAULT 5 FIRST, ADD v INT AS (a + 1), ADD INDEX (v, a)", "INSERT INTO unused.changed (id, a) VALUES (2, NULL)",
		"CREATE TABLE unused.aliases (id INT, FOREIGN KEY (id) REFERENCES changed (id))", "INSERT INTO unused.aliases VALUES (2)",
		"CREATE VIEW unused.summary (total) AS SELECT SUM(id) FROM example.events")
	name := runForJSON[backupReport](fixture.commandRunner, "backup", "create", "--to", url).Name
	queries := append(slices.Clone(exampleQueries), "SHOW CREATE TABLE example.events", "SHOW CREATE TABLE example.nothing", "SHOW FULL COLUMNS FROM example.items",
		"SHOW CREATE VIEW unused.summary", "SELECT * FROM unused.summary")
	expected := fixture.describeQueries(queries)
	if *newFixtureDirectory != "" {
		require.NoError(t, os.CopyFS(*newFixtureDirectory, os.DirFS(directory)))
		require.NoError(t, os.Remove(filepath.Join(*newFixtureDirectory, backupformat.MakeManifestPath(emptyName))))
		require.NoError(t, os.WriteFile(filepath.Join(*newFixtureDirectory, "expected.txt"), []byte(fixture.describeQueries(exampleQueries)), 0o600))
	}
	require.Contains(t, fixture.runFailing("backup", "restore", "--from", url), "the cluster is not empty")
	require.Contains(t, fixture.runFailing("backup", "restore", "--from", url, "--table", "example.LOG"), "table example.log exists")
	fixture.execute(exampleRemoval...)
	require.Zero(t, runForJSON[restoreReport](fixture.commandRunner, "backup", "restore", "--from", url, "--backup", emptyName).TableCount)
	require.Equal(t, name, runForJSON[restoreReport](fixture.commandRunner, "backup", "restore", "--from", url).Name)
	require.Equal(t, expected, fixture.describeQueries(queries))
	fixture.requireSQLError("INSERT INTO unused.aliases VALUES (3)", "1452")
	fixture.requireSQLError("DELETE FROM unused.changed", "1451")
	require.Contains(t, fixture.run("backup", "restore", "--from", url, "--table", "unused.aliases", "--as", "unused.old_aliases"), "restores no foreign keys")
	fixture.execute("INSERT INTO unused.old_aliases VALUES (3)")
	fixture.checkRestoredExample()

	fixture.execute("CREATE USER reader IDENTIFIED BY 'other'")
	require.Contains(t, fixture.run("backup", "restore", "--from", url), "The accounts were not restored")
	require.Len(t, fixture.queryLines("SHOW GRANTS FOR reader"), 1)
	fixture.execute(exampleRemoval...)
}

// checkRestoreInSeveralTransactions has few tables, whose many foreign keys fill a catalog.TableBatch.
func checkRestoreInSeveralTransactions(t *testing.T, fixture backupFixture) {
	const tableCount = 9
	_, url := makeCollection(t)
	fixture.execute("CREATE DATABASE ring", "SET foreign_key_checks = 0")
	for index := range tableCount {
		constraint := fmt.Sprintf(", FOREIGN KEY (id) REFERENCES t%d (id) ON DELETE CASCADE", (index+1)%tableCount)
		fixture.execute(fmt.Sprintf("CREATE TABLE ring.t%d (id INT PRIMARY KEY%s)", index, strings.Repeat(constraint, 64)), fmt.Sprintf("INSERT INTO ring.t%d VALUES (1), (2)", index))
	}
	fixture.run("backup", "create", "--to", url)
	fixture.execute("SET foreign_key_checks = 1", "DROP DATABASE ring")
	fixture.run("backup", "restore", "--from", url)
	fixture.execute("DELETE FROM ring.t0 WHERE id = 1")
	require.Equal(t, []string{"2"}, fixture.queryLines("SELECT id FROM ring.t1"))
	fixture.execute("DROP DATABASE ring")
}

// A fixture is never changed or removed. A release that writes anything new adds one, with -write-backup-fixture.
func checkBackupFixtures(t *testing.T, fixture backupFixture) {
	pattern, err := filepath.Abs("testdata/backups/*")
	require.NoError(t, err)
	directories, _ := filepath.Glob(pattern)
	require.NotEmpty(t, directories)
	for _, directory := range directories {
		fixture.run("backup", "verify", "--from", objectstore.MakeFileURL(directory))
		fixture.run("backup", "restore", "--from", objectstore.MakeFileURL(directory))
		expected, err := os.ReadFile(filepath.Join(directory, "expected.txt"))
		require.NoError(t, err)
		queries := slices.DeleteFunc(strings.Split(string(expected), "\n"), func(line string) bool { return !strings.HasPrefix(line, "SELECT") })
		require.Equal(t, string(expected), fixture.describeQueries(queries))
		fixture.checkRestoredExample()
	}
}

// requireEqualCopy restores the newest backup of shop.orders under another name.
func (fixture backupFixture) requireEqualCopy(url string, expectedDigest []string) {
	fixture.run("backup", "verify", "--from", url)
	fixture.run("backup", "restore", "--from", url, "--table", "shop.orders", "--as", "shop.restored")
	require.Equal(fixture.t, expectedDigest, fixture.queryLines(ordersDigest+"shop.restored"))
	fixture.execute("DROP TABLE shop.restored")
}

func checkIncrementalBackup(t *testing.T, fixture backupFixture) {
	directory, url := makeCollection(t)
	createBackup := func() backupReport {
		return runForJSON[backupReport](fixture.commandRunner, "backup", "create", "--to", url, "--incremental")
	}
	full := createBackup()
	require.False(t, full.IsIncremental)
	fixture.execute("UPDATE shop.orders SET status = status + 1 ORDER BY id DESC LIMIT 2000", "DELETE FROM shop.orders ORDER BY id DESC LIMIT 10",
		"DELETE FROM shop.orders ORDER BY id LIMIT 4000", "INSERT INTO shop.orders VALUES (1 << 60, 1, NOW(), 1, 1)")
	incremental := createBackup()
	manifest, err := os.Stat(filepath.Join(directory, backupformat.MakeManifestPath(incremental.Name)))
	require.NoError(t, err)
	t.Logf("full=%d incremental=%d manifest=%d", full.WrittenBytes, incremental.WrittenBytes, manifest.Size())
	require.Less(t, incremental.WrittenBytes+uint64(manifest.Size()), full.WrittenBytes/20)
	fixture.requireEqualCopy(url, fixture.queryLines(ordersDigest+"shop.orders"))

	require.Zero(t, createBackup().WrittenBytes)
	require.NoError(t, os.Remove(listFiles(t, directory, ".data")[0]))
	require.Positive(t, createBackup().WrittenBytes)
	fixture.requireEqualCopy(url, fixture.queryLines(ordersDigest+"shop.orders"))
	summaries := runForJSON[[]backupformat.Summary](fixture.commandRunner, "backup", "list", "--from", url)
	require.Len(t, summaries, 4)
	require.Equal(t, full.Name, summaries[1].PreviousName)
	require.Equal(t, incremental.RowCount, summaries[1].RowCount)
}

// requireNoResidue waits until shop.orders has the only keyspace.
func (fixture backupFixture) requireNoResidue() {
	require.Equal(fixture.t, []string{"orders"}, fixture.queryLines("SHOW TABLES FROM shop"))
	require.Empty(fixture.t, fixture.getStatus().ProtectedSnapshots)
	waitUntil(fixture.t, "the deletion of the keyspaces", func() bool { return fixture.countKeys(metakv.KeyspacePrefix) == 1 })
}

func checkDamagedFiles(t *testing.T, fixture backupFixture) {
	directory, url := makeCollection(t)
	fixture.run("backup", "create", "--to", url)
	for _, path := range []string{listFiles(t, directory, ".data")[0], listFiles(t, directory, ".manifest")[0]} {
		intact, err := os.ReadFile(path)
		require.NoError(t, err)
		flipped := slices.Clone(intact)
		flipped[len(flipped)/2] ^= 1
		for _, contents := range [][]byte{flipped, intact[:len(intact)-1], {}, nil} {
			expectedName := filepath.Base(path)
			if require.NoError(t, os.WriteFile(path, contents, 0o600)); contents == nil {
				require.NoError(t, os.Remove(path))
				expectedName = expectedName[len(expectedName)-len(".manifest"):]
			}
			require.Contains(t, fixture.runFailing("backup", "verify", "--from", url), expectedName)
			require.Contains(t, fixture.runFailing("backup", "restore", "--from", url, "--table", "shop.orders", "--as", "shop.restored"), expectedName)
		}
		require.NoError(t, os.WriteFile(path, intact, 0o600))
	}
	fixture.requireNoResidue()
}

func checkBackupCancellation(t *testing.T, fixture backupFixture) {
	directory, url := makeCollection(t)
	wait := fixture.startSlowJob("backup", "create", "--to", url)
	require.Len(t, fixture.getStatus().ProtectedSnapshots, 1)
	fixture.run("job", "cancel")
	require.Contains(t, wait(exitFailure), "cancelled")
	require.Empty(t, listFiles(t, directory, ".manifest"))
	require.Empty(t, listFiles(t, directory, ".plan"))
	fixture.setRowLimit("0")

	fixture.run("backup", "create", "--to", url)
	wait = fixture.startSlowJob("backup", "restore", "--from", url, "--table", "shop.orders", "--as", "shop.restored")
	fixture.execute("CREATE TABLE shop.restored (own INT)", "INSERT INTO shop.restored VALUES (7)")
	fixture.setRowLimit("0")
	require.Contains(t, wait(exitFailure), "table shop.restored exists")
	require.Equal(t, []string{"7"}, fixture.queryLines("SELECT * FROM shop.restored"))
	fixture.execute("DROP TABLE shop.restored")
	fixture.requireNoResidue()
}

func checkBackupArguments(t *testing.T, fixture backupFixture) {
	directory, url := makeCollection(t)
	for _, invalid := range []string{directory, "s3://key:hidden@backups/shop", "file:///backups/*", ""} {
		_, wait := fixture.start("backup", "create", "--to", invalid)
		require.NotContains(t, wait(exitUsage), "hidden")
	}
	require.Contains(t, fixture.runFailing("backup", "restore", "--from", url), "found no backup")
	fixture.run("backup", "create", "--to", url)
	require.Contains(t, fixture.runFailing("backup", "restore", "--from", url, "--table", "shop.absent"), "has no table shop.absent")
	require.Contains(t, fixture.runFailing("backup", "restore", "--from", url, "--table", "shop.orders", "--as", "mysql.orders"), "database mysql does not exist")
	require.Contains(t, fixture.runFailing("backup", "create", "--to", objectstore.MakeFileURL(listFiles(t, directory, ".data")[0])), "not a directory")
}

func checkS3Backup(t *testing.T, fixture backupFixture) {
	const url = "s3://backups/shop"
	fixture.run("backup", "create", "--to", url)
	fixture.execute("DELETE FROM shop.orders ORDER BY id LIMIT 1")
	require.True(t, runForJSON[backupReport](fixture.commandRunner, "backup", "create", "--to", url+"/", "--incremental").IsIncremental)
	fixture.requireEqualCopy(url, fixture.queryLines(ordersDigest+"shop.orders"))
	output := fixture.runFailing("backup", "create", "--to", "s3://absent")
	require.Contains(t, output, "NoSuchBucket")
	output += fixture.run("job", "list", "--json")
	for _, member := range fixture.cluster.GetNodes() {
		output += member.ReadLogTail(10_000)
	}
	require.NotContains(t, output, s3test.SecretAccessKey)
	require.NotContains(t, output, s3test.AccessKeyID)
}

func checkDropDuringBackup(t *testing.T, fixture backupFixture) {
	_, url := makeCollection(t)
	expected := fixture.queryLines(ordersDigest + "shop.orders")
	wait := fixture.startSlowJob("backup", "create", "--to", url)
	fixture.execute("UPDATE shop.orders SET status = 9 ORDER BY id DESC LIMIT 5000", "ALTER TABLE shop.orders DROP status", "DROP DATABASE shop")
	fixture.waitForSafePoint()
	fixture.setRowLimit("0")
	wait(0)
	fixture.run("backup", "restore", "--from", url, "--table", "shop.orders")
	require.Equal(t, expected, fixture.queryLines(ordersDigest+"shop.orders"))
	fixture.requireNoResidue()
}
