package main

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/jobs/backupformat"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/operator/admin"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/rpc/pb"
)

var snapshotSeed = flag.Uint64("snapshot-seed", 1, "seed that orders the operations of TestSnapshotsAgreeAcrossOperations")

// failoverPrefix precedes "meta" for its leader, or the name of another node.
const failoverPrefix = "failover of "

const createChild, dropChild = "CREATE TABLE child (id INT PRIMARY KEY, code INT, KEY (code))", "DROP TABLE child"

// snapshotOperations are sequences that leave the definitions as they were. The rows violate each constraint until just before it is added.
var snapshotOperations = [][]string{
	{
		"DELETE FROM parent WHERE id = 3; DELETE FROM child WHERE code = 99; CREATE UNIQUE INDEX by_code ON parent (code)",
		"ALTER TABLE child ADD CONSTRAINT known FOREIGN KEY (code) REFERENCES parent (code)",
		"ALTER TABLE child DROP FOREIGN KEY known; DROP INDEX by_code ON parent",
	},
	{"UPDATE parent SET amount = ABS(amount); ALTER TABLE parent ADD CONSTRAINT positive CHECK (amount >= 0)", "ALTER TABLE parent DROP CHECK positive"},
	{"UPDATE parent SET amount = amount + 0.25; ALTER TABLE parent MODIFY amount DECIMAL(8,0)"},
	{"ALTER TABLE parent ADD note INT DEFAULT 7", "ALTER TABLE parent DROP note"},
	{"TRUNCATE child"},
	{dropChild, createChild},
	{failoverPrefix + "meta"},
	{failoverPrefix + "gateway-1"},
	{failoverPrefix + "store-1", failoverPrefix + "worker-1"},
	{"CREATE INDEX by_amount ON parent (amount)", "ALTER TABLE parent RENAME INDEX by_amount TO renamed", "DROP INDEX renamed ON parent"},
	{"ALTER TABLE parent MODIFY code BIGINT NOT NULL", "ALTER TABLE parent MODIFY code VARCHAR(10)", "ALTER TABLE parent MODIFY code INT"},
	{"ALTER TABLE parent DROP PRIMARY KEY, ADD PRIMARY KEY (id, amount)", "ALTER TABLE parent DROP PRIMARY KEY, ADD PRIMARY KEY (id)"},
	{"ALTER TABLE parent ADD note INT AS (id + 1) STORED", "ALTER TABLE parent RENAME COLUMN note TO renamed", "ALTER TABLE parent DROP renamed"},
	{"RENAME TABLE parent TO renamed, renamed TO parent"},
}

// tableSnapshot is what one reader has of the two tables. A row starts with its id and its code.
type tableSnapshot struct {
	rowsByTable                           map[string][]string
	hasUniqueKey, hasForeignKey, hasCheck bool
}

func (snapshot tableSnapshot) checkConstraints() error {
	var codes []string
	for _, row := range snapshot.rowsByTable["parent"] {
		code := strings.Split(row, "|")[1]
		if snapshot.hasUniqueKey && slices.Contains(codes, code) || snapshot.hasCheck && strings.Contains(row, "-") {
			return fmt.Errorf("parent row %s violates a constraint", row)
		}
		codes = append(codes, code)
	}
	for _, row := range snapshot.rowsByTable["child"] {
		if snapshot.hasForeignKey && !slices.Contains(codes, strings.Split(row, "|")[1]) {
			return fmt.Errorf("child row %s has no parent", row)
		}
	}
	if snapshot.hasForeignKey && !snapshot.hasUniqueKey {
		return errors.New("the foreign key references no unique key")
	}
	return nil
}

// readDump sends what mariadb-dump sends for each table.
func readDump(ctx context.Context, connection *sql.Conn) (snapshot tableSnapshot, err error) {
	snapshot.rowsByTable = map[string][]string{}
	for _, name := range []string{"child", "parent"} {
		var definition string
		if err := connection.QueryRowContext(ctx, "SHOW CREATE TABLE "+name).Scan(new(string), &definition); err != nil {
			return snapshot, err
		}
		snapshot.hasForeignKey = snapshot.hasForeignKey || strings.Contains(definition, "FOREIGN KEY")
		snapshot.hasUniqueKey, snapshot.hasCheck = strings.Contains(definition, "UNIQUE KEY"), strings.Contains(definition, "CHECK")
		rows, err := connection.QueryContext(ctx, "SELECT /*!40001 SQL_NO_CACHE */ * FROM "+name+" ORDER BY id")
		if err == nil {
			snapshot.rowsByTable[name], err = scanLines(rows)
		}
		if err != nil {
			return snapshot, err
		}
	}
	return snapshot, nil
}

func readBackup(t *testing.T, collection backupformat.Collection, name string) tableSnapshot {
	manifest, err := collection.ReadManifest(t.Context(), backupformat.MakeManifestPath(name))
	require.NoError(t, err)
	snapshot := tableSnapshot{rowsByTable: map[string][]string{}}
	for _, table := range manifest.Tables {
		definition := table.Definition
		snapshot.hasForeignKey, snapshot.hasCheck = snapshot.hasForeignKey || len(definition.ForeignKeys) > 0, snapshot.hasCheck || len(definition.Checks) > 0
		snapshot.hasUniqueKey = snapshot.hasUniqueKey || slices.ContainsFunc(definition.Indexes, (*pb.Index).GetIsUnique)
		codec, err := rowcodec.NewTable(definition)
		require.NoError(t, err)
		var lines []string
		var rows block.Rows
		for _, extent := range table.Extents {
			reader, err := collection.OpenExtent(t.Context(), extent)
			require.NoError(t, err)
			for err = reader.ReadBlock(&rows); err == nil; err = reader.ReadBlock(&rows) {
				for row := range rows.Len() {
					fields, err := codec.SplitTuple(nil, rows.Keys.At(row), rows.AppendTuple(nil, row))
					require.NoError(t, err)
					var texts []string
					for index, field := range fields {
						texts = append(texts, codec.Columns[index].FormatField(field))
					}
					lines = append(lines, strings.Join(texts, "|"))
				}
			}
			require.Equal(t, io.EOF, err)
		}
		snapshot.rowsByTable[definition.Name] = lines
	}
	return snapshot
}

func hasErrorNumber(err error, numbers ...uint16) bool {
	failure, isFailure := errors.AsType[*mysql.MySQLError](err)
	return isFailure && slices.Contains(numbers, failure.Number)
}

// readCurrentTables requires the child table to exist exactly if hasChild is set.
func (fixture backupFixture) readCurrentTables(hasChild bool) map[string][]string {
	rowsByTable := fixture.readBothTables("")
	_, isChildFound := rowsByTable["child"]
	require.Equal(fixture.t, hasChild, isChildFound, "whether the table child exists")
	return rowsByTable
}

// readBothTables omits the child table if it does not exist.
func (fixture backupFixture) readBothTables(suffix string) map[string][]string {
	rowsByTable := map[string][]string{}
	for _, name := range []string{"parent", "child"} {
		rows, err := fixture.database.Query("SELECT * FROM " + name + suffix + " ORDER BY id")
		if name == "child" && hasErrorNumber(err, 1146) {
			continue
		}
		require.NoError(fixture.t, err, name+suffix)
		rowsByTable[name], err = scanLines(rows)
		require.NoError(fixture.t, err, name+suffix)
	}
	return rowsByTable
}

func removeNotes(rowsByTable map[string][]string) map[string][]string {
	trimmed := map[string][]string{"child": rowsByTable["child"]}
	for _, row := range rowsByTable["parent"] {
		trimmed["parent"] = append(trimmed["parent"], strings.Join(strings.Split(row, "|")[:3], "|"))
	}
	return trimmed
}

// startSnapshots takes a time, a backup and the snapshot of a dump. Its result reads them, and reports whether the dump has succeeded.
func (fixture backupFixture) startSnapshots(database *sql.DB, url string) (compareRows func(description string, expected ...map[string][]string) bool) {
	t := fixture.t
	connection, err := database.Conn(t.Context())
	require.NoError(t, err)
	_, err = connection.ExecContext(t.Context(), "START TRANSACTION WITH CONSISTENT SNAPSHOT")
	require.NoError(t, err)
	asOf, report := formatAsOf(fixture.markTime()), runForJSON[backupReport](fixture.commandRunner, "backup", "create", "--incremental", "--to", url)
	return func(description string, expected ...map[string][]string) bool {
		defer connection.Close()
		require.Contains(t, expected, fixture.readBothTables(asOf), "AS OF %s", description)
		backup := readBackup(t, backupformat.Collection{URL: url}, report.Name)
		require.Contains(t, expected, backup.rowsByTable, "backup %s", description)
		require.NoError(t, backup.checkConstraints(), "backup %s", description)
		dump, err := readDump(t.Context(), connection)
		_, _ = connection.ExecContext(t.Context(), "ROLLBACK")
		hasLostTable := strings.HasSuffix(description, dropChild) && hasErrorNumber(err, 1146)
		hasLostGateway := description == "before "+failoverPrefix+"gateway-1" && (errors.Is(err, mysql.ErrInvalidConn) || errors.Is(err, driver.ErrBadConn))
		if hasErrorNumber(err, 1412, 1213) || hasLostTable || hasLostGateway {
			return false
		}
		require.NoError(t, err, "dump %s", description)
		// As in MySQL, a dump has the current columns after an instant ADD or DROP.
		var expectedDumps []map[string][]string
		for _, rowsByTable := range expected {
			expectedDumps = append(expectedDumps, removeNotes(rowsByTable))
		}
		require.Contains(t, expectedDumps, removeNotes(dump.rowsByTable), "dump %s", description)
		require.NoError(t, dump.checkConstraints(), "dump %s", description)
		return true
	}
}

func (fixture backupFixture) restartNode(name string) {
	for _, member := range fixture.getStatus().Nodes {
		if member.Name == name || member.IsMetaLeader && name == "meta" {
			require.NoError(fixture.t, fixture.cluster.KillNode(member.Name))
			require.NoError(fixture.t, fixture.cluster.LaunchNode(fixture.t.Context(), member.Name))
			waitUntil(fixture.t, "a write", func() bool {
				_, err := fixture.database.Exec("REPLACE INTO child VALUES (9, 10)")
				return err == nil
			})
			return
		}
	}
	fixture.t.Fatalf("no node matches name=%q", name)
}

// startOperation returns while the job of statement is paused, or once the statement has ended without one.
func (fixture backupFixture) startOperation(database *sql.DB, statement string) (finishOperation func()) {
	ctx, result := fixture.t.Context(), make(chan error, 1)
	jobs := queue.NewClient(fixture.client.Meta.Runtime, fixture.client.Meta.KV)
	fixture.execute("SET GLOBAL index_build_max_rows_per_second = 1")
	go func() {
		_, err := database.Exec(statement)
		result <- err
	}()
	var pausedID uint64
	waitUntil(fixture.t, "the job or the end of "+statement, func() bool {
		for _, line := range fixture.queryLines("SELECT id FROM rangefill.jobs WHERE state = 'running' AND phase <> 'plan'") {
			if _, _ = fmt.Sscan(line, &pausedID); jobs.Pause(ctx, pausedID) != nil {
				pausedID = 0
			}
		}
		return pausedID != 0 || len(result) > 0
	})
	fixture.execute("SET GLOBAL index_build_max_rows_per_second = 0")
	return func() {
		if pausedID != 0 {
			require.NoError(fixture.t, jobs.Resume(ctx, pausedID))
		}
		require.NoError(fixture.t, <-result, statement)
	}
}

// AS OF, a backup and a dump from before and from within each operation are read after it.
func TestSnapshotsAgreeAcrossOperations(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{MetaCount: 3, WorkerCount: 1})
	client, err := admin.ConnectLocal(cluster)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	fixture := backupFixture{newLocalRunner(t, cluster), cluster, clustertest.OpenDatabase(t, cluster), client}
	fixture.execute("CREATE DATABASE shop")
	database, err := cluster.OpenDatabase(func(config *mysql.Config) { config.DBName = "shop" })
	require.NoError(t, err)
	defer database.Close()
	fixture.database = database
	fixture.execute("CREATE TABLE parent (id INT PRIMARY KEY, code INT, amount DECIMAL(8,2))", createChild)
	_, url := makeCollection(t)
	dumpCount := 0
	for _, sequenceIndex := range rand.New(rand.NewPCG(*snapshotSeed, 0)).Perm(len(snapshotOperations)) {
		fixture.run("backup", "retain", "--table", "shop.child", "--for", "1h")
		fixture.execute("REPLACE INTO parent VALUES (1, 10, -1.5), (2, 20, 2), (3, 20, 3)", "REPLACE INTO child VALUES (1, 10), (2, 99)")
		for _, operation := range snapshotOperations[sequenceIndex] {
			statements := strings.Split(operation, "; ")
			before, compareBefore := fixture.readCurrentTables(operation != createChild), fixture.startSnapshots(database, url)
			fixture.execute(statements[:len(statements)-1]...)
			prepared, finishOperation := fixture.readCurrentTables(operation != createChild), func() { fixture.execute("DELETE FROM child WHERE id = 9") }
			nodeName, isFailover := strings.CutPrefix(operation, failoverPrefix)
			if isFailover {
				fixture.restartNode(nodeName)
				prepared = fixture.readCurrentTables(true)
			} else {
				finishOperation = fixture.startOperation(database, statements[len(statements)-1])
			}
			compareWithin := fixture.startSnapshots(database, url)
			finishOperation()
			expectedWithin := []map[string][]string{prepared}
			if !isFailover {
				expectedWithin = append(expectedWithin, fixture.readCurrentTables(operation != dropChild))
			}
			for _, isDumped := range []bool{compareBefore("before "+operation, before), compareWithin("within "+operation, expectedWithin...)} {
				if isDumped {
					dumpCount++
				}
			}
		}
	}
	require.True(t, fixture.startSnapshots(database, url)("after all operations", fixture.readCurrentTables(true)))
	require.Positive(t, dumpCount)
	t.Logf("dump_count=%d", dumpCount)
}
