package replication

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	gomysql "github.com/go-mysql-org/go-mysql/mysql"
	"github.com/go-mysql-org/go-mysql/replication"
	"github.com/stretchr/testify/require"

	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/operator/localcluster/replicatest"
	"rangefill/internal/operator/sqlclient"
)

// sourceFixture has two gateways of one cluster, which has the table shop.items.
type sourceFixture struct {
	*testing.T
	first, second server
}

func (fixture sourceFixture) queryValue(querier replicatest.Querier, text string) string {
	fixture.Helper()
	rows := queryRows(fixture, querier, text)
	require.Len(fixture, rows, 1, text)
	return rows[0][len(rows[0])-1]
}

func (fixture sourceFixture) requireError(querier replicatest.Querier, number uint16, text string) {
	fixture.Helper()
	rows, err := querier.QueryContext(fixture.Context(), text)
	if err == nil {
		defer rows.Close()
		err = rows.Err()
	}
	require.Equal(fixture, number, sqlclient.GetErrorNumber(err), "%s: %v", text, err)
}

// insertItem returns the GTID set that follows the new row.
func (fixture sourceFixture) insertItem(id int) string {
	queryRows(fixture, fixture.second, "INSERT INTO shop.items VALUES (?)", id)
	return fixture.queryValue(fixture.second, "SELECT @@global.gtid_executed")
}

// readItem returns the next inserted id.
func (fixture sourceFixture) readItem(streamer *replication.BinlogStreamer) int {
	for {
		event, err := readEvent(fixture.T, streamer)
		require.NoError(fixture, err)
		if rows, isRows := event.Event.(*replication.RowsEvent); isRows {
			return int(rows.Rows[0][0].(int32))
		}
	}
}

func (fixture sourceFixture) requireStreamError(streamer *replication.BinlogStreamer, pattern string) {
	fixture.Helper()
	for {
		if _, err := readEvent(fixture.T, streamer); err != nil {
			require.Regexp(fixture, pattern, err.Error())
			return
		}
	}
}

func TestSourceProtocol(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{MetaCount: 1, StoreCount: 3, WorkerCount: 1, GatewayCount: 2})
	fixture := sourceFixture{t, openGateway(t, cluster, 0), openGateway(t, cluster, 1)}
	executeStatements(t, fixture.first, "CREATE DATABASE shop", "CREATE TABLE shop.items (id INT PRIMARY KEY)")
	requireDisabled := func() {
		require.Equal(t, [][]string{{"0", "OFF", ""}}, queryRows(t, fixture.first, "SELECT @@log_bin, @@gtid_mode, @@gtid_executed"))
		require.Empty(t, queryRows(t, fixture.first, "SHOW BINARY LOG STATUS"))
		fixture.requireError(fixture.first, 1381, "SHOW BINARY LOGS")
		fixture.requireError(fixture.first, 1235, "FLUSH TABLES WITH READ LOCK")
		fixture.first.openSession(t, "SET sql_log_bin = 0")
		fixture.requireStreamError(fixture.first.streamAfter(t, ""), "1236.*not enabled")
	}
	requireDisabled()
	replicatest.EnableBinlog(t, cluster)
	for _, test := range []struct {
		name string
		run  func(sourceFixture)
	}{
		{"variables", testVariables}, {"read_lock", testReadLock}, {"positions", testPositions}, {"heartbeats", testHeartbeats}, {"privileges", testPrivileges},
	} {
		t.Run(test.name, func(t *testing.T) { test.run(sourceFixture{t, fixture.first, fixture.second}) })
	}

	executed := fixture.insertItem(90)
	streamer := fixture.first.streamAfter(t, executed)
	runCommand(t, cluster, "binlog", "disable")
	fixture.requireStreamError(streamer, "1236")
	requireDisabled()
	fixture.insertItem(91)
	replicatest.EnableBinlog(t, cluster)
	fixture.requireStreamError(fixture.first.streamAfter(t, executed), "1236.*no longer has")
	streamer = fixture.first.streamAfter(t, fixture.queryValue(fixture.first, "SELECT @@global.gtid_purged"))
	fixture.insertItem(92)
	require.Equal(t, 92, fixture.readItem(streamer))
}

// testVariables runs the statements with which Debezium and Maxwell examine a source.
func testVariables(fixture sourceFixture) {
	executed := fixture.insertItem(1)
	source := fixture.queryValue(fixture.first, "SELECT @@server_uuid")
	require.Equal(fixture, source+":1", executed)
	require.Equal(fixture, fixture.queryValue(fixture.first, "SELECT @@server_id as server_id"), fixture.queryValue(fixture.second, "SHOW VARIABLES LIKE 'SERVER_ID'"))
	session := fixture.first.openSession(fixture.T, "SET @executed = @@global.gtid_executed", "SET @master_binlog_checksum= @@global.binlog_checksum",
		"SET net_write_timeout = 60", "SET SESSION lock_wait_timeout=10", "FLUSH /*!40101 LOCAL */ TABLES", "SHOW SESSION STATUS LIKE 'Ssl_version'", "SHOW GRANTS FOR CURRENT_USER")
	for text, expected := range map[string]string{
		"SHOW VARIABLES LIKE 'log_bin'": "ON", "SHOW GLOBAL VARIABLES LIKE 'GTID_MODE'": "ON", "SHOW GLOBAL VARIABLES LIKE 'binlog_format'": "ROW",
		"SHOW GLOBAL VARIABLES LIKE 'binlog_row_image'": "FULL", "SHOW VARIABLES LIKE 'binlog_row_metadata'": "FULL", "show global variables like 'binlog_checksum'": "CRC32",
		"SHOW GLOBAL VARIABLES LIKE 'binlog_row_value_options'": "", "SHOW VARIABLES LIKE 'read_only'": "OFF", "SHOW VARIABLES LIKE 'enforce_gtid_consistency'": "ON",
		"SHOW GLOBAL VARIABLES WHERE Variable_name = 'gtid_executed'": executed, "SHOW MASTER STATUS": executed, "SHOW BINARY LOG STATUS": executed,
		"SELECT @executed": executed, "SELECT @@global.gtid_purged": "", "SELECT @@binlog_expire_logs_seconds": "86400", "SHOW BINARY LOGS": "No",
		"SELECT GTID_SUBTRACT('" + source + ":1-9', @@gtid_executed)": source + ":2-9", "SHOW FULL TABLES IN `shop` where Table_Type = 'BASE TABLE'": "BASE TABLE",
	} {
		require.Equal(fixture, expected, fixture.queryValue(session, text), text)
	}
	require.Empty(fixture, queryRows(fixture, session, "SHOW REPLICA STATUS"))
	fixture.requireError(session, 1235, "SET @@SESSION.SQL_LOG_BIN= 0")
	executeStatements(fixture.T, session, "SET NAMES utf8mb4", "SET sql_log_bin = 1", "LOCK TABLES shop.items READ")
	fixture.requireError(session, 1192, "FLUSH TABLES WITH READ LOCK")
	executeStatements(fixture.T, session, "UNLOCK TABLES")
}

func testReadLock(fixture sourceFixture) {
	for index, test := range []struct{ before, after []string }{
		// These are mysqldump --single-transaction, Debezium, and mysqldump --lock-all-tables.
		{[]string{"FLUSH LOCAL TABLES WITH READ LOCK"}, []string{"START TRANSACTION WITH CONSISTENT SNAPSHOT", "UNLOCK TABLES"}},
		{[]string{"SET autocommit = 0", "FLUSH TABLES WITH READ LOCK"}, []string{"UNLOCK TABLES"}},
		{[]string{"SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED", "FLUSH TABLES WITH READ LOCK"}, []string{"COMMIT"}},
		{[]string{"START TRANSACTION WITH CONSISTENT SNAPSHOT"}, nil},
	} {
		id := 10 + 2*index
		executed := fixture.insertItem(id)
		session := fixture.first.openSession(fixture.T, test.before...)
		later := fixture.insertItem(id + 1)
		if index < 3 {
			fixture.requireError(session, 1223, "DELETE FROM shop.items")
			fixture.requireError(session, 1223, "DROP TABLE shop.items")
		}
		executeStatements(fixture.T, session, test.after...)
		require.Equal(fixture, executed, fixture.queryValue(session, "SELECT @@GLOBAL.GTID_EXECUTED"), index)
		require.Equal(fixture, executed, fixture.queryValue(session, "SHOW BINARY LOG STATUS"), index)
		require.Equal(fixture, fmt.Sprint(id), fixture.queryValue(session, "SELECT MAX(id) FROM shop.items"), index)
		executeStatements(fixture.T, session, "UNLOCK TABLES", "COMMIT")
		require.Equal(fixture, later, fixture.queryValue(session, "SELECT @@GLOBAL.GTID_EXECUTED"), index)
		require.Equal(fixture, fmt.Sprint(id+1), fixture.queryValue(session, "SELECT MAX(id) FROM shop.items"), index)
	}
	status := queryRows(fixture, fixture.first, "SHOW BINARY LOG STATUS")[0]
	require.Contains(fixture, fixture.first.runProgram(fixture.T, "mysqldump", "", "--single-transaction", "--source-data", "shop"),
		fmt.Sprintf("LOG_FILE='%s', %s_LOG_POS=%s;", status[0], "SOURCE", status[1]))
}

func testPositions(fixture sourceFixture) {
	before := fixture.insertItem(20)
	status := queryRows(fixture, fixture.first, "SHOW BINARY LOG STATUS")[0]
	position, _ := strconv.Atoi(status[1])
	fixture.insertItem(21)
	source, _, _ := strings.Cut(before, ":")
	afterGap := fixture.insertItem(22)
	lastNumber, _ := strconv.Atoi(afterGap[strings.LastIndex(afterGap, "-")+1:])
	fixture.insertItem(23)

	streamAt := func(name string, position int) *replication.BinlogStreamer {
		streamer, err := fixture.first.startSyncer(fixture.T).StartSync(gomysql.Position{Name: name, Pos: uint32(position)})
		require.NoError(fixture, err)
		return streamer
	}
	require.Equal(fixture, 21, fixture.readItem(streamAt(status[0], position)))
	for _, headerPosition := range []int{4, 127, 158, 198} {
		require.Equal(fixture, 1, fixture.readItem(streamAt("", headerPosition)))
	}
	// The client also has a later transaction, and those of other sources.
	for _, others := range []string{"", ",00000000-0000-0000-0000-000000000007:1-500", "," + source + ":tag:1-500"} {
		streamer := fixture.first.streamAfter(fixture.T, fmt.Sprintf("%s:%d%s", before, lastNumber, others))
		require.Equal(fixture, []int{21, 23}, []int{fixture.readItem(streamer), fixture.readItem(streamer)})
	}
	fixture.requireStreamError(fixture.first.streamAfter(fixture.T, source+":1-1000"), "1236.*the replica has")
	for name, positions := range map[string][]int{status[0]: {5, position + 1, 1 << 30}, "binlog.999999": {4}, "../passwords": {4}} {
		for _, position := range positions {
			fixture.requireStreamError(streamAt(name, position), "1236.*no such position")
		}
	}
	decoded := fixture.first.runProgram(fixture.T, "mysqlbinlog", "", "--read-from-remote-server", "--verbose", "--start-position", status[1], status[0])
	require.Equal(fixture, 3, strings.Count(decoded, "### INSERT"))
	require.Contains(fixture, decoded, "# at "+status[1]+"\n")
	// A copy of the file has the same positions.
	directory := fixture.TempDir() + "/"
	fixture.first.runProgram(fixture.T, "mysqlbinlog", "", "--read-from-remote-server", "--raw", "--result-file", directory, status[0])
	require.Contains(fixture, fixture.first.runProgram(fixture.T, "mysqlbinlog", "", "--verify-binlog-checksum", directory+status[0]), "# at "+status[1]+"\n")
}

func testHeartbeats(fixture sourceFixture) {
	streamer := fixture.first.streamAfter(fixture.T, fixture.insertItem(30), func(config *replication.BinlogSyncerConfig) {
		config.HeartbeatPeriod, config.ServerID, config.Localhost = 50*time.Millisecond, 31, "reporter"
	})
	expected := queryRows(fixture, fixture.first, "SHOW BINARY LOG STATUS")[0][1]
	for heartbeatCount := 0; heartbeatCount < 2; {
		event, err := readEvent(fixture.T, streamer)
		require.NoError(fixture, err)
		if event.Header.EventType == replication.HEARTBEAT_EVENT {
			heartbeatCount++
			require.Equal(fixture, expected, fmt.Sprint(event.Header.LogPos))
		}
	}
	require.Contains(fixture, fmt.Sprint(queryRows(fixture, fixture.first, "SHOW REPLICAS")), "[31 reporter ")
}

func testPrivileges(fixture sourceFixture) {
	executeStatements(fixture.T, fixture.first, "CREATE USER follower IDENTIFIED BY 'password'", "GRANT ALL ON shop.* TO follower", "GRANT SELECT ON *.* TO follower")
	config := fixture.first.config.Clone()
	config.User, config.Passwd = "follower", "password"
	follower := openServer(fixture.T, config)
	for _, text := range []string{"SHOW BINARY LOGS", "SHOW MASTER STATUS", "SHOW REPLICAS", "FLUSH TABLES WITH READ LOCK"} {
		fixture.requireError(follower, 1227, text)
	}
	output, errorOutput, _ := follower.tryProgram(fixture.T, "mysqlbinlog", "", "--read-from-remote-server", "--verbose", "binlog.000001")
	require.Contains(fixture, errorOutput, "REPLICATION SLAVE")
	require.NotContains(fixture, output, "items")
	_, err := follower.startSyncer(fixture.T).StartSync(gomysql.Position{Pos: 4})
	require.ErrorContains(fixture, err, "REPLICATION SLAVE")

	executeStatements(fixture.T, fixture.first, "GRANT REPLICATION SLAVE, REPLICATION CLIENT, RELOAD ON *.* TO follower")
	require.Contains(fixture, follower.runProgram(fixture.T, "mysqldump", "", "--single-transaction", "--no-tablespaces", "shop"), "GTID_PURGED")
	streamer := follower.streamAfter(fixture.T, fixture.insertItem(40))
	fixture.insertItem(41)
	require.Equal(fixture, 41, fixture.readItem(streamer))
	executeStatements(fixture.T, fixture.second, "REVOKE REPLICATION SLAVE ON *.* FROM follower")
	fixture.insertItem(42)
	for {
		event, err := readEvent(fixture.T, streamer)
		if err != nil {
			require.ErrorContains(fixture, err, "REPLICATION SLAVE")
			break
		}
		require.NotEqual(fixture, replication.WRITE_ROWS_EVENTv2, event.Header.EventType)
	}
}
