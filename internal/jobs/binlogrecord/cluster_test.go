package binlogrecord_test

import (
	"context"
	"database/sql"
	"fmt"
	"log/slog"
	"math"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/binlog"
	"rangefill/internal/cluster/binlog/binlogtest"
	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/gc"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/mysqlevent"
	"rangefill/internal/cluster/node"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/jobs"
	"rangefill/internal/jobs/binlogrecord"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/operator/admin"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// testTimeout only turns a hang into a failure.
const testTimeout = 2 * time.Minute

// testCluster has real processes, except for a worker with low limits in the test's process.
type testCluster struct {
	*admin.Client
	*binlogrecord.Controller
	t        *testing.T
	ctx      context.Context //nolint:containedctx // Ends with the test.
	database *sql.DB
	kv       *kvclient.Client
	reader   *binlog.Reader
}

type storeLister struct{ *metaclient.Client }

func (lister storeLister) ListStores(ctx context.Context) ([]*pb.StoreStatus, error) {
	response, err := lister.Client.ListStores(ctx)
	return response.GetStores(), err
}

func startCluster(t *testing.T) testCluster {
	local := clustertest.Start(t, localcluster.Config{MetaCount: 1, WorkerCount: 1, GatewayCount: 1, Flags: map[node.Role][]string{node.RoleMeta: {"--gc-retention", "1s"}}})
	require.NoError(t, local.StopNode(t.Context(), "worker-1"))
	meta := clustertest.ConnectMeta(t, local)
	require.NoError(t, meta.LoadVersion(t.Context()))
	database, err := local.OpenDatabase(func(config *mysql.Config) { config.MultiStatements = true })
	require.NoError(t, err)
	t.Cleanup(func() { database.Close() })
	kv, kinds := kvclient.Connect(meta), jobs.MakeKinds(sizing.Options{})
	kinds[pb.JobKind_JOB_KIND_BINLOG] = binlogrecord.Kind{SortMemoryBytes: 1 << 20, MaxBulkBytes: 2 << 20}
	var worker sync.WaitGroup
	worker.Go(func() {
		jobs.RunNode(t.Context(), jobs.NodeConfig{
			Runtime: concurrency.System, Metadata: meta.KV, KV: kv, Cluster: storeLister{meta}, Stores: storeLister{meta}, Kinds: kinds, LeaseTTL: 30 * time.Second,
			Logger: slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})), Registration: &pb.WorkerRegistration{Name: "worker", SlotCount: 2, SlotBytes: 32 << 20},
		})
	})
	t.Cleanup(worker.Wait)
	return testCluster{
		Client: admin.NewClient(meta, nil, ""), Controller: binlogrecord.NewController(concurrency.System, meta.KV, meta),
		database: database, kv: kv, reader: binlog.NewReader(kv, meta.KV),
	}
}

// runCase gives body a new log and the empty database d.
func (cluster testCluster) runCase(t *testing.T, name string, options binlogrecord.Options, body func(testCluster, *binlogtest.Replica)) {
	t.Run(name, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		cluster.t, cluster.ctx = t, ctx
		_, err := cluster.Disable(ctx)
		require.NoError(t, err)
		cluster.execute("DROP DATABASE IF EXISTS d")
		_, err = cluster.Enable(ctx, options)
		require.NoError(t, err)
		replica := cluster.connectReplica(cluster.getLogStatus().Start)
		cluster.execute("CREATE DATABASE d")
		body(cluster, replica)
	})
}

func (cluster testCluster) execute(format string, arguments ...any) {
	_, err := cluster.database.ExecContext(cluster.ctx, fmt.Sprintf(format, arguments...))
	require.NoError(cluster.t, err)
}

func (cluster testCluster) getLogStatus() binlog.Status {
	status, err := cluster.reader.GetStatus(cluster.ctx)
	require.NoError(cluster.t, err)
	return status
}

func (cluster testCluster) requireState(expected string) *admin.BinlogStatus {
	var status *admin.BinlogStatus
	cluster.waitUntil(func() (isSatisfied bool, err error) {
		status, err = cluster.GetBinlogStatus(cluster.ctx)
		return err == nil && status.State == expected, err
	})
	return status
}

func (cluster testCluster) waitUntil(check func() (bool, error)) {
	cluster.t.Helper()
	for {
		isSatisfied, err := check()
		if require.NoError(cluster.t, err); isSatisfied {
			return
		}
		require.NoError(cluster.t, concurrency.Sleep(cluster.ctx, concurrency.System, 50*time.Millisecond))
	}
}

func (cluster testCluster) connectReplica(position binlog.Position) *binlogtest.Replica {
	replica := binlogtest.NewReplica(position)
	require.NoError(cluster.t, replica.Connect(cluster.ctx, cluster.reader, true))
	return replica
}

func (cluster testCluster) getTimestamp() uint64 {
	timestamp, err := cluster.kv.GetTimestamp(cluster.ctx)
	require.NoError(cluster.t, err)
	return timestamp
}

func (cluster testCluster) findPosition(timestamp uint64) binlog.Position {
	position, err := cluster.reader.FindPositionAt(cluster.ctx, timestamp)
	require.NoError(cluster.t, err)
	return position
}

// requireTables advances replica to the present, where it must have exactly the named tables of d.
func (cluster testCluster) requireTables(replica *binlogtest.Replica, names ...string) {
	t := cluster.t
	require.NoError(t, replica.ApplyUntil(cluster.ctx, cluster.findPosition(cluster.getTimestamp()).NextNumber))
	require.Len(t, replica.Tables, len(names))
	for _, name := range names {
		table, err := cluster.GetTable(cluster.ctx, "d."+name)
		require.NoError(t, err)
		expected, err := binlogtest.ReadRows(cluster.ctx, cluster.kv, table.Table, cluster.getTimestamp())
		require.NoError(t, err)
		require.NotEmpty(t, expected)
		require.True(t, fmt.Sprint(expected) == fmt.Sprint(replica.Tables["d."+name]), "table %s has %d rows (expected %d), or other values", name, len(replica.Tables["d."+name]), len(expected))
	}
}

// fillTable creates a table of 2^doublingCount rows.
func (cluster testCluster) fillTable(name string, doublingCount, valueBytes int) {
	cluster.execute("CREATE TABLE d.%s (id INT PRIMARY KEY, counter INT, value LONGTEXT); INSERT INTO d.%[1]s VALUES (0, 0, REPEAT('x', %d))", name, valueBytes)
	for doubling := range doublingCount {
		cluster.execute("INSERT INTO d.%s SELECT id + %d, counter, value FROM d.%[1]s", name, 1<<doubling)
	}
}

func (cluster testCluster) requireEnd(replica *binlogtest.Replica, expected error, reason string) {
	err := replica.ApplyUntil(cluster.ctx, math.MaxUint64)
	require.ErrorIs(cluster.t, err, expected)
	require.ErrorContains(cluster.t, err, reason)
}

func TestBinlog(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.runCase(t, "positions", binlogrecord.Options{}, checkPositions)
	cluster.runCase(t, "large transactions and rows", binlogrecord.Options{}, checkLargeChanges)
	cluster.runCase(t, "filter", binlogrecord.Options{TablePatterns: []string{"D.kept*", "other.%"}}, checkFilter)
	cluster.runCase(t, "new log", binlogrecord.Options{}, checkNewLog)
	cluster.runCase(t, "large definition", binlogrecord.Options{}, checkLargeDefinition)
	cluster.runCase(t, "accepted loss", binlogrecord.Options{}, checkAcceptedLoss)
}

func TestBinlogReleasesHistory(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.runCase(t, "retention", binlogrecord.Options{Retention: time.Second}, checkRetention)
	cluster.runCase(t, "maximum lag", binlogrecord.Options{}, checkMaxLag)
}

func checkPositions(cluster testCluster, replica *binlogtest.Replica) {
	t, ctx, start := cluster.t, cluster.ctx, replica.Position
	require.Equal(t, binlog.Position{NextNumber: 1, FileIndex: 1, Offset: uint64(mysqlevent.FileHeaderBytes)}, start)
	cluster.fillTable("t", 0, 100_000)
	var timestamps []uint64
	for counter := range 12 {
		timestamps = append(timestamps, cluster.getTimestamp())
		// Neither a lock nor an update that changes nothing takes a GTID.
		cluster.execute("BEGIN; SELECT id FROM d.t FOR UPDATE; COMMIT; UPDATE d.t SET counter = counter; UPDATE d.t SET counter = %d", counter+1)
	}
	cluster.requireTables(replica, "t")
	for counter, timestamp := range timestamps {
		position, follower := cluster.findPosition(timestamp), cluster.connectReplica(start)
		require.Equal(t, uint64(4+counter), position.NextNumber)
		require.NoError(t, follower.ApplyUntil(ctx, position.NextNumber))
		require.Equal(t, position, follower.Position)
		require.NoError(t, follower.Connect(ctx, cluster.reader, counter%2 == 0))
		require.NoError(t, follower.ApplyUntil(ctx, replica.NextNumber))
		require.Equal(t, replica.Checksum, follower.Checksum)

		readAt := func(offset uint64) (batch binlog.Batch, _ error) {
			cursor, err := cluster.reader.OpenAtOffset(ctx, position.FileIndex, offset)
			if err != nil {
				return batch, err
			}
			return cursor.Read(ctx, 0)
		}
		batch, err := readAt(position.Offset)
		require.NoError(t, err)
		gtidEvent, _ := mysqlevent.CutEvent(batch.Events)
		batch, err = readAt(position.Offset + uint64(len(gtidEvent)))
		require.NoError(t, err)
		require.Equal(t, position.Offset+uint64(len(gtidEvent)), batch.Offset)
		for _, offset := range []uint64{position.Offset - 1, position.Offset + 1, position.Offset + 150_000, replica.Offset + 1} {
			_, err = readAt(offset)
			require.ErrorIs(t, err, binlog.ErrInvalidPosition)
		}
	}
	_, err := cluster.reader.OpenAtNumber(ctx, replica.NextNumber+1)
	require.ErrorIs(t, err, binlog.ErrInvalidPosition)
	status := cluster.requireState(admin.BinlogRecording)
	require.Equal(t, status.SourceUUID+":1-15", status.ExecutedGTIDs)
}

func checkLargeChanges(cluster testCluster, replica *binlogtest.Replica) {
	jobID := cluster.requireState(admin.BinlogRecording).JobID
	cluster.fillTable("many", 13, 600)
	cluster.fillTable("large", 0, 3<<20)
	cluster.execute("UPDATE d.many SET counter = id")
	// One interval then has more versions of a row than fit in a response.
	require.NoError(cluster.t, cluster.Jobs.Pause(cluster.ctx, jobID))
	for range 5 {
		cluster.execute("UPDATE d.large SET counter = counter + 1; DELETE FROM d.many LIMIT 100")
	}
	cluster.requireState(admin.BinlogPaused)
	require.NoError(cluster.t, cluster.Jobs.Resume(cluster.ctx, jobID))
	cluster.requireTables(replica, "many", "large")
	require.Equal(cluster.t, uint64(1+15+2+1+10), replica.NextNumber-cluster.getLogStatus().Start.NextNumber)
}

func checkFilter(cluster testCluster, replica *binlogtest.Replica) {
	t := cluster.t
	for _, name := range []string{"kept_1", "kept_2", "omitted"} {
		cluster.fillTable(name, 3, 10)
	}
	cluster.execute("CREATE DATABASE omitted; CREATE VIEW d.kept_view AS SELECT id FROM d.omitted; DROP DATABASE omitted")
	cluster.requireTables(replica, "kept_1", "kept_2")
	require.NotContains(t, fmt.Sprint(replica.Statements), "omitted")
	cluster.execute("RENAME TABLE d.kept_1 TO d.old, d.omitted TO d.kept_3; UPDATE d.old SET counter = 1; UPDATE d.kept_3 SET counter = 2")
	cluster.requireTables(replica, "kept_2", "kept_3")
	// The older table takes the name of one that leaves the filter, which a replica must drop first.
	cluster.execute("RENAME TABLE d.kept_2 TO d.replaced, d.old TO d.kept_2")
	cluster.requireTables(replica, "kept_2", "kept_3")
	require.Regexp(t, "(?s)DROP TABLE IF EXISTS `kept_2`.*CREATE TABLE `kept_2`", fmt.Sprint(replica.Statements))
	_, err := cluster.Enable(cluster.ctx, binlogrecord.Options{TablePatterns: []string{"d.*"}})
	require.ErrorContains(t, err, "disable it first")

	// The rows of a large table leave a gap, after which the log continues for the consumers of a new dump.
	cluster.fillTable("large", 6, 100_000)
	cluster.execute("RENAME TABLE d.large TO d.kept_large")
	later := cluster.connectReplica(cluster.findPosition(cluster.getTimestamp()))
	cluster.fillTable("kept_4", 1, 10)
	for _, isByNumber := range []bool{true, false} {
		cluster.requireEnd(replica, binlog.ErrGap, "d.kept_large")
		require.NoError(t, replica.Connect(cluster.ctx, cluster.reader, isByNumber))
	}
	cluster.requireEnd(replica, binlog.ErrGap, "d.kept_large")
	cluster.requireTables(later, "kept_4")
}

func checkNewLog(cluster testCluster, replica *binlogtest.Replica) {
	t, ctx := cluster.t, cluster.ctx
	cluster.fillTable("t", 1, 10)
	cluster.requireTables(replica, "t")
	previous := cluster.requireState(admin.BinlogRecording)
	require.NoError(t, cluster.Jobs.Cancel(ctx, previous.JobID))
	cluster.requireEnd(replica, binlog.ErrGap, "cancelled")
	cluster.requireState(admin.BinlogFailed)

	_, err := cluster.Enable(ctx, binlogrecord.Options{})
	require.NoError(t, err)
	require.Equal(t, previous.SourceUUID, cluster.requireState(admin.BinlogRecording).SourceUUID)
	for _, isByNumber := range []bool{true, false} {
		require.ErrorIs(t, replica.Connect(ctx, cluster.reader, isByNumber), binlog.ErrPurged)
	}

	replica = cluster.connectReplica(cluster.getLogStatus().Start)
	for _, expected := range []bool{true, false} {
		wasEnabled, err := cluster.Disable(ctx)
		require.NoError(t, err)
		require.Equal(t, expected, wasEnabled)
	}
	cluster.requireEnd(replica, binlog.ErrDisabled, "")
	protections, _, err := gc.ListProtections(ctx, cluster.Meta.KV)
	require.NoError(t, err)
	require.Empty(t, protections)
}

func checkLargeDefinition(cluster testCluster, replica *binlogtest.Replica) {
	cluster.fillTable("t", 1, 10)
	cluster.requireTables(replica, "t")
	table, err := cluster.GetTable(cluster.ctx, "d.t")
	require.NoError(cluster.t, err)
	_, err = catalog.New(concurrency.System, cluster.Meta.KV, cluster.Meta).UpdateTable(cluster.ctx, table.TableId, func(next *pb.Table) error {
		next.Comment = strings.Repeat("x", 4<<20)
		return nil
	})
	require.NoError(cluster.t, err)
	cluster.requireEnd(replica, binlog.ErrGap, "too large for the binlog")
	cluster.requireState(admin.BinlogFailed)
}

func checkAcceptedLoss(cluster testCluster, replica *binlogtest.Replica) {
	require.NoError(cluster.t, cluster.MarkAllIndexesUnverified(cluster.ctx))
	cluster.requireEnd(replica, binlog.ErrGap, "accepted a loss")
	require.ErrorIs(cluster.t, replica.Connect(cluster.ctx, cluster.reader, true), binlog.ErrGap)
	require.Error(cluster.t, cluster.Jobs.Wait(cluster.ctx, cluster.requireState(admin.BinlogFailed).JobID))
	_, err := cluster.Enable(cluster.ctx, binlogrecord.Options{})
	require.NoError(cluster.t, err)
	replica = cluster.connectReplica(cluster.getLogStatus().Start)
	cluster.fillTable("t", 1, 10)
	cluster.requireTables(replica, "t")
}

func checkRetention(cluster testCluster, replica *binlogtest.Replica) {
	t, ctx, first, firstTimestamp := cluster.t, cluster.ctx, cluster.connectReplica(replica.Position), cluster.getTimestamp()
	cluster.fillTable("t", 1, 10)
	dropped, err := cluster.GetTable(ctx, "d.t")
	require.NoError(t, err)
	cluster.execute("DROP TABLE d.t")
	keyspaceID := cluster.getLogStatus().Settings.KeyspaceId
	// Neither the log nor its protection keeps anything: only the head remains, and the dropped table is deleted.
	cluster.waitUntil(func() (bool, error) {
		pairs, _, err := cluster.kv.ScanPage(ctx, &pb.ScanRequest{Timestamp: cluster.getTimestamp(), Span: keys.MakeKeyspaceSpan(keyspaceID)})
		status := cluster.getLogStatus()
		return len(pairs) == 1 && status.Start == status.End && status.End.NextNumber == 6, err
	})
	cluster.waitUntil(func() (bool, error) {
		record, err := cluster.Meta.KV.Get(ctx, metakv.MakeKeyspaceKey(dropped.KeyspaceId))
		return !record.Exists(), err
	})
	require.ErrorIs(t, first.ApplyUntil(ctx, 2), binlog.ErrPurged)
	require.ErrorIs(t, first.Connect(ctx, cluster.reader, true), binlog.ErrPurged)
	_, err = cluster.reader.FindPositionAt(ctx, firstTimestamp)
	require.ErrorIs(t, err, binlog.ErrPurged)

	_, err = cluster.Enable(ctx, binlogrecord.Options{Retention: time.Hour})
	require.NoError(t, err)
	replica = cluster.connectReplica(cluster.findPosition(cluster.getTimestamp()))
	cluster.fillTable("t", 1, 10)
	cluster.requireTables(replica, "t")
	files, err := cluster.reader.ListFiles(ctx)
	require.NoError(t, err)
	require.Equal(t, replica.Offset, files[replica.FileIndex-files[0].FileIndex].SizeBytes)
}

func checkMaxLag(cluster testCluster, replica *binlogtest.Replica) {
	t, ctx := cluster.t, cluster.ctx
	cluster.fillTable("t", 1, 10)
	cluster.requireTables(replica, "t")
	settings, err := cluster.Enable(ctx, binlogrecord.Options{MaxLag: 10 * time.Second})
	require.NoError(t, err)
	waitForProtections := func(isSatisfied func([]*pb.Protection) bool) {
		cluster.waitUntil(func() (bool, error) {
			protections, _, err := gc.ListProtections(ctx, cluster.Meta.KV)
			return isSatisfied(protections), err
		})
	}
	waitForProtections(func(protections []*pb.Protection) bool {
		return protections[0].ExpiryTimestamp == keys.AddDuration(protections[0].Timestamp, 10*time.Second)
	})
	require.NoError(t, cluster.Jobs.Pause(ctx, settings.JobId))
	cluster.execute("UPDATE d.t SET counter = 1")
	waitForProtections(func(protections []*pb.Protection) bool { return len(protections) == 0 })
	// Nobody has to resume the job for its consumers to get the error.
	cluster.requireEnd(replica, binlog.ErrGap, "max_lag=10s")
	require.Contains(t, cluster.requireState(admin.BinlogFailed).Problem, "max_lag=10s")
	_, err = cluster.Enable(ctx, binlogrecord.Options{})
	require.NoError(t, err)
	require.ErrorContains(t, cluster.Jobs.Wait(ctx, settings.JobId), "max_lag=10s")
}
