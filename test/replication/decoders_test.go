package replication

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"regexp"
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
)

var (
	seed          = flag.Uint64("seed", 1, "the seed of the values and of the faults")
	valueRowCount = flag.Int("value-rows", 12, "rows in each table of TestClientsDecodeEveryType")
)

const eventTimeout = time.Minute

// TestClientsDecodeEveryType runs the same statements on MySQL and on a cluster, and compares what each client reads from the two binlogs.
func TestClientsDecodeEveryType(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{MetaCount: 1, StoreCount: 3, WorkerCount: 1, GatewayCount: 1})
	replica := replicatest.StartReplica(t, cluster)
	reference := server{replica.DB, replica.Config}
	replicatest.EnableBinlog(t, cluster)
	gateway := openGateway(t, cluster, 0)
	statements := valueGenerator{rand.New(rand.NewPCG(*seed, 0))}.listStatements(*valueRowCount)
	changeCount := 0
	for _, text := range statements {
		if !strings.HasPrefix(text, "CREATE") {
			changeCount++
		}
	}
	for _, source := range []server{reference, gateway} {
		executeStatements(t, source.openSession(t, "SET sql_mode = 'STRICT_ALL_TABLES'", "CREATE DATABASE typed", "USE typed"), statements...)
	}
	for name, readLines := range map[string]func(*testing.T, server, int) []string{"go-mysql": readWithGoMySQL, "mysqlbinlog": readWithMySQLBinlog, "zongji": readWithZongji} {
		t.Run(name, func(t *testing.T) {
			expected, actual := readLines(t, reference, changeCount), readLines(t, gateway, changeCount)
			require.GreaterOrEqual(t, len(expected), changeCount)
			for index := range min(len(expected), len(actual)) {
				requireEqualLines(t, expected[index], actual[index], index)
			}
			require.Len(t, actual, len(expected))
		})
	}
	t.Run("definitions", func(t *testing.T) {
		// Maxwell takes the meaning of the events from these columns.
		for _, text := range []string{
			"SELECT schema_name, default_character_set_name FROM information_schema.schemata WHERE schema_name = ?",
			"SELECT table_name, sets.character_set_name FROM information_schema.tables JOIN information_schema.collation_character_set_applicability AS sets " +
				"ON table_collation = sets.collation_name WHERE table_schema = ?",
			"SELECT table_name, column_name, data_type, character_set_name, ordinal_position, column_type, datetime_precision, column_key FROM information_schema.columns WHERE table_schema = ?",
			"SELECT table_name, column_name, ordinal_position FROM information_schema.key_column_usage WHERE constraint_name = 'PRIMARY' AND table_schema = ?",
		} {
			require.ElementsMatch(t, queryRows(t, reference, text, "typed"), queryRows(t, gateway, text, "typed"), text)
		}
	})
	t.Run("replica", func(t *testing.T) {
		executeStatements(t, reference, "DROP DATABASE typed")
		replica.FollowGateway(t, 0)
		replica.RequireEqualDatabase(t, gateway, "typed")
	})
}

// requireEqualLines prints only the surroundings of the first difference.
func requireEqualLines(t *testing.T, expected, actual string, lineIndex int) {
	start := 0
	for start < min(len(expected), len(actual)) && expected[start] == actual[start] {
		start++
	}
	require.True(t, expected == actual, "line_index=%d offset=%d of %.60s:\nexpected %.200s\nactual   %.200s", lineIndex, start, expected, expected[max(start-60, 0):], actual[max(start-60, 0):])
}

func (server server) startSyncer(t *testing.T, adjustments ...func(*replication.BinlogSyncerConfig)) *replication.BinlogSyncer {
	config := replication.BinlogSyncerConfig{
		ServerID: 77, Host: server.config.Addr, User: server.config.User, Password: server.config.Passwd, VerifyChecksum: true, DisableRetrySync: true,
		TimestampStringLocation: time.UTC, RenderJSONAsMySQLText: true, Logger: slog.New(slog.DiscardHandler),
	}
	if host, port, err := net.SplitHostPort(server.config.Addr); err == nil {
		number, _ := strconv.Atoi(port)
		config.Host, config.Port = host, uint16(number)
	}
	for _, adjust := range adjustments {
		adjust(&config)
	}
	syncer := replication.NewBinlogSyncer(config)
	t.Cleanup(syncer.Close)
	return syncer
}

func (server server) streamAfter(t *testing.T, executed string, adjustments ...func(*replication.BinlogSyncerConfig)) *replication.BinlogStreamer {
	set, err := gomysql.ParseMysqlGTIDSet(executed)
	require.NoError(t, err)
	streamer, err := server.startSyncer(t, adjustments...).StartSyncGTID(set)
	require.NoError(t, err)
	return streamer
}

func readEvent(t *testing.T, streamer *replication.BinlogStreamer) (*replication.BinlogEvent, error) {
	ctx, cancel := context.WithTimeout(t.Context(), eventTimeout)
	defer cancel()
	return streamer.GetEvent(ctx)
}

// readWithGoMySQL also returns the bytes of the table maps and of the rows, without the table ids and the flags.
func readWithGoMySQL(t *testing.T, source server, changeCount int) (lines []string) {
	const bodyOffset, checksumBytes = 19 + 8, 4
	for streamer := source.streamAfter(t, ""); changeCount > 0; {
		event, err := readEvent(t, streamer)
		require.NoError(t, err)
		switch decoded := event.Event.(type) {
		case *replication.TableMapEvent:
		case *replication.RowsEvent:
			lines, changeCount = append(lines, fmt.Sprintf("%s %s %#v", event.Header.EventType, decoded.Table.Table, decoded.Rows)), changeCount-1
		default:
			continue
		}
		lines = append(lines, fmt.Sprintf("%s %x", event.Header.EventType, event.RawData[bodyOffset:len(event.RawData)-checksumBytes]))
	}
	return lines
}

var decodedLinePattern = regexp.MustCompile(`(?m)^(###|# Columns|#  +|# Primary Key).*$`)

func readWithMySQLBinlog(t *testing.T, source server, _ int) []string {
	fileName := queryRows(t, source, "SHOW BINARY LOGS")[0][0]
	return decodedLinePattern.FindAllString(source.runProgram(t, "mysqlbinlog", "", "--read-from-remote-server", "--to-last-log", "--verify-binlog-checksum",
		"--verbose", "--verbose", "--print-table-metadata", "--base64-output=decode-rows", fileName), -1)
}

func readWithZongji(t *testing.T, source server, changeCount int) []string {
	if os.Getenv("NODE_PATH") == "" {
		t.Skip("make frameworks installs @vlasky/zongji")
	}
	command := exec.CommandContext(t.Context(), "node", "testdata/read_rows.cjs", source.config.Addr, source.config.User, source.config.Passwd, fmt.Sprint(changeCount))
	command.Stderr = t.Output()
	output, err := command.Output()
	require.NoError(t, err)
	return strings.Split(string(output), "\n")
}
