// Package replicatest makes a MySQL server follow a cluster, and compares the two.
package replicatest

import (
	"bytes"
	"context"
	"database/sql"
	"database/sql/driver"
	"fmt"
	"net"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/operator/localcluster/mysqltest"
	"rangefill/internal/sqlengine/sqlparse"
)

// maxWaitSeconds limits the wait for a replica that applies nothing.
const maxWaitSeconds = 120

// Replica is a MySQL server that follows a cluster. It is safe for concurrent use.
type Replica struct {
	*sql.DB
	Config  *mysql.Config
	cluster *localcluster.Cluster
	// copyCount numbers the databases of RequireEqualDatabase.
	copyCount atomic.Int64
}

// EnableBinlog runs rangefill binlog enable.
func EnableBinlog(t testing.TB, cluster *localcluster.Cluster, options ...string) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), append([]string{"binlog", "enable", "--dir", cluster.Directory}, options...)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// StartReplica returns a server that follows nothing yet.
func StartReplica(t testing.TB, cluster *localcluster.Cluster) *Replica {
	t.Helper()
	config := mysqltest.StartWithBinlog(t)
	database, err := sql.Open("mysql", config.FormatDSN())
	require.NoError(t, err)
	t.Cleanup(func() { _ = database.Close() })
	return &Replica{DB: database, Config: config, cluster: cluster}
}

// FollowEmptyCluster enables the binlog of a cluster without databases, and returns a replica of its first gateway.
func FollowEmptyCluster(t testing.TB, cluster *localcluster.Cluster) *Replica {
	t.Helper()
	replica := StartReplica(t, cluster)
	EnableBinlog(t, cluster)
	replica.FollowGateway(t, 0)
	return replica
}

// FollowGateway makes the replica continue at a gateway, from the GTIDs that it has.
func (replica *Replica) FollowGateway(t testing.TB, gatewayIndex int) {
	t.Helper()
	password, err := node.ReadRootPassword(replica.cluster.CertsDirectory)
	require.NoError(t, err)
	host, port, _ := net.SplitHostPort(replica.cluster.GetAddresses(node.RoleGateway)[gatewayIndex])
	QueryRows(t, replica, "STOP REPLICA")
	QueryRows(t, replica, fmt.Sprintf("CHANGE REPLICATION SOURCE TO SOURCE_HOST = '%s', SOURCE_PORT = %s, SOURCE_USER = '%s', SOURCE_PASSWORD = '%s', "+
		"SOURCE_SSL = 1, SOURCE_AUTO_POSITION = 1, SOURCE_CONNECT_RETRY = 1, SOURCE_RETRY_COUNT = 1000, SOURCE_HEARTBEAT_PERIOD = 1", host, port, node.RootUser, password))
	QueryRows(t, replica, "START REPLICA")
}

// Querier is a pool or a connection.
type Querier interface {
	QueryContext(ctx context.Context, text string, arguments ...any) (*sql.Rows, error)
}

// QueryRows returns the text of each value, and "NULL" for NULL.
func QueryRows(t testing.TB, querier Querier, text string, arguments ...any) [][]string {
	t.Helper()
	_, rows := queryTable(t, querier, text, arguments...)
	return rows
}

func queryTable(t testing.TB, querier Querier, text string, arguments ...any) (names []string, result [][]string) {
	t.Helper()
	rows, err := querier.QueryContext(t.Context(), text, arguments...)
	require.NoError(t, err, text)
	defer rows.Close()
	names, err = rows.Columns()
	require.NoError(t, err)
	for rows.Next() {
		values, texts := make([]any, len(names)), make([]string, len(names))
		for index := range values {
			values[index] = new(sql.NullString)
		}
		require.NoError(t, rows.Scan(values...))
		for index, value := range values {
			if texts[index] = "NULL"; value.(*sql.NullString).Valid {
				texts[index] = value.(*sql.NullString).String
			}
		}
		result = append(result, texts)
	}
	require.NoError(t, rows.Err(), text)
	return names, result
}

// GetStatus returns the columns of SHOW REPLICA STATUS.
func (replica *Replica) GetStatus(t testing.TB) map[string]string {
	t.Helper()
	names, rows := queryTable(t, replica, "SHOW REPLICA STATUS")
	status := map[string]string{}
	for index, name := range names {
		status[name] = rows[0][index]
	}
	return status
}

var errorLinePattern = regexp.MustCompile(`\[ERROR].*\n`)

// WaitForSource returns once the replica has everything that source has acknowledged. It fails if replication has stopped.
func (replica *Replica) WaitForSource(t testing.TB, source Querier) {
	t.Helper()
	expected := QueryRows(t, source, "SELECT @@global.gtid_executed")[0][0]
	for idleSeconds, executed := 0, ""; QueryRows(t, replica, "SELECT WAIT_FOR_EXECUTED_GTID_SET(?, 1)", expected)[0][0] != "0"; idleSeconds++ {
		status := replica.GetStatus(t)
		if status["Executed_Gtid_Set"] != executed {
			idleSeconds, executed = 0, status["Executed_Gtid_Set"]
		}
		if idleSeconds >= maxWaitSeconds || status["Replica_SQL_Running"] != "Yes" || status["Replica_IO_Running"] == "No" {
			log, _ := os.ReadFile(QueryRows(t, replica, "SELECT @@log_error")[0][0])
			t.Fatalf("the replica has %s, expected %s: io_error=%q\n%s", executed, expected, status["Last_IO_Error"], bytes.Join(errorLinePattern.FindAll(log, -1), nil))
		}
	}
}

// definitionQueries describe the tables of the database that replaces their parameter.
var definitionQueries = []string{
	"SELECT table_name, table_collation, table_comment FROM information_schema.tables WHERE table_schema = %s AND table_type = 'BASE TABLE'",
	"SELECT table_name, ordinal_position, column_name, column_type, collation_name, is_nullable, column_default, extra, generation_expression, column_comment " +
		"FROM information_schema.columns NATURAL JOIN (SELECT table_schema, table_name FROM information_schema.tables WHERE table_type = 'BASE TABLE') AS base WHERE table_schema = %s",
	"SELECT table_name, index_name, seq_in_index, column_name, expression, non_unique, collation, sub_part, is_visible, index_comment FROM information_schema.statistics WHERE table_schema = %s",
	"SELECT table_name, constraint_name, check_clause, enforced FROM information_schema.check_constraints NATURAL JOIN information_schema.table_constraints WHERE constraint_schema = %s",
	"SELECT table_name, constraint_name, ordinal_position, column_name, referenced_table_name, referenced_column_name FROM information_schema.key_column_usage WHERE table_schema = %s",
	"SELECT table_name, constraint_name, update_rule, delete_rule FROM information_schema.referential_constraints WHERE constraint_schema = %s",
}

var shardPattern = regexp.MustCompile(`(?s)\n/\*!50100 PARTITION BY .*`)

func querySortedRows(t testing.TB, querier Querier, text string) [][]string {
	t.Helper()
	rows := QueryRows(t, querier, text)
	slices.SortFunc(rows, slices.Compare)
	return rows
}

// RequireEqualRows waits for source, and compares the names, the columns and the rows of a database's tables and views. It returns the tables.
func (replica *Replica) RequireEqualRows(t testing.TB, source Querier, database string) (tableNames []string) {
	t.Helper()
	replica.WaitForSource(t, source)
	listing := "SHOW FULL TABLES FROM " + sqlparse.QuoteIdentifier(database)
	tables := querySortedRows(t, source, listing)
	require.Equal(t, tables, querySortedRows(t, replica, listing))
	for _, table := range tables {
		name := sqlparse.QuoteIdentifier(database) + "." + sqlparse.QuoteIdentifier(table[0])
		if table[1] != "VIEW" {
			tableNames = append(tableNames, name)
		} else if !isReadable(t, source, name) {
			continue
		}
		expectedNames, _ := queryTable(t, source, "SELECT * FROM "+name+" LIMIT 0")
		actualNames, _ := queryTable(t, replica, "SELECT * FROM "+name+" LIMIT 0")
		require.Equal(t, expectedNames, actualNames, "the columns of %s", name)
		require.Equal(t, querySortedRows(t, source, "SELECT * FROM "+name), querySortedRows(t, replica, "SELECT * FROM "+name), "the rows of %s", name)
	}
	return tableNames
}

// RequireEqualDatabase is RequireEqualRows that also compares the definitions, which MySQL must accept.
// The two servers spell definitions differently, so the replica also creates those of source in a database of its own.
func (replica *Replica) RequireEqualDatabase(t testing.TB, source Querier, database string) {
	t.Helper()
	tableNames := replica.RequireEqualRows(t, source, database)
	session, err := replica.Conn(t.Context())
	require.NoError(t, err)
	// The connection keeps its variables, so it must not return to the pool.
	defer func() { _ = session.Raw(func(any) error { return driver.ErrBadConn }) }()
	copyName := fmt.Sprint("definitions", replica.copyCount.Add(1))
	for _, text := range []string{"SET foreign_key_checks = 0, sql_mode = ''", "CREATE DATABASE " + copyName, "USE " + copyName} {
		QueryRows(t, session, text)
	}
	for _, name := range tableNames {
		QueryRows(t, session, shardPattern.ReplaceAllString(QueryRows(t, source, "SHOW CREATE TABLE "+name)[0][1], ""))
	}
	for _, text := range definitionQueries {
		require.Equal(t, querySortedRows(t, session, fmt.Sprintf(text, "'"+copyName+"'")), querySortedRows(t, session, fmt.Sprintf(text, sqlparse.QuoteString(database))), strings.TrimSpace(text))
	}
	QueryRows(t, session, "DROP DATABASE "+copyName)
}

// isReadable is false for a view whose table has been changed or dropped.
func isReadable(t testing.TB, source Querier, name string) bool {
	rows, err := source.QueryContext(t.Context(), "SELECT * FROM "+name+" LIMIT 0")
	if err != nil {
		return false
	}
	defer rows.Close()
	return rows.Err() == nil
}
