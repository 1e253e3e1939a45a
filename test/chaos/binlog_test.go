package chaos

import (
	"context"
	"maps"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/binlog"
	"rangefill/internal/cluster/binlog/binlogtest"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/admin"
	"rangefill/internal/platform/faults"
)

// checkBinlogAcrossCrashes crashes the owner just before it publishes an interval. The log must lead from each snapshot of the table to the next.
func (cluster *testCluster) checkBinlogAcrossCrashes(tableName string) {
	const crashCount = 2
	t, meta := cluster.t, cluster.client.Meta
	kv := kvclient.Connect(meta)
	reader := binlog.NewReader(kv, meta.KV)
	table, err := cluster.client.GetTable(cluster.makeStepContext(), tableName)
	require.NoError(t, err)
	readSnapshot := func() (position binlog.Position, rows binlogtest.Rows) {
		var timestamp uint64
		// The retention is so short that a slow read has to start again.
		cluster.waitUntil("a snapshot is read", func(ctx context.Context) (err error) {
			if timestamp, err = kv.GetTimestamp(ctx); err == nil {
				rows, err = binlogtest.ReadRows(ctx, kv, table, timestamp)
			}
			return err
		})
		cluster.waitUntil("the log has reached the snapshot", func(ctx context.Context) (err error) {
			position, err = reader.FindPositionAt(ctx, timestamp)
			return err
		})
		return position, rows
	}
	position, rows := readSnapshot()
	replica := binlogtest.NewReplica(position)
	replica.Tables[tableName], replica.OnlyTable = rows, tableName
	for range crashCount {
		cluster.armTrigger(faults.Trigger{Point: "binlog.before_commit", Action: faults.ActionCrash, SkipCount: 2, MaxCount: 1}, cluster.waitForOwner())()
		cluster.waitForAllNodes()
		cluster.executeIdempotent("UPDATE " + tableName + " SET value = value + 1 WHERE id <= 100")
		position, rows = readSnapshot()
		require.NoError(t, replica.Connect(cluster.makeStepContext(), reader, true))
		require.NoError(t, replica.ApplyUntil(cluster.makeStepContext(), position.NextNumber))
		require.True(t, maps.Equal(rows, replica.Tables[tableName]), "the replica differs from the snapshot at %+v", position)
	}
}

func TestBinlogContinuesAfterFullDisks(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startSmallCluster(t)
	client := admin.NewClient(cluster.client.Meta, nil, "")
	cluster.executeIdempotent("CREATE TABLE IF NOT EXISTS shop.counters (id BIGINT PRIMARY KEY, value BIGINT)")
	cluster.executeIdempotent("INSERT IGNORE INTO shop.counters VALUES (1, 0)")
	cluster.runCommand("binlog", "enable")
	fillDisks := func() (heal func()) {
		heal = addFaultToAll(cluster.getControllers(node.RoleStore), func(state *faults.State) {
			state.Disk.IsSpaceLimited, state.Disk.AvailableBytes = true, 32<<20
		})
		cluster.waitUntil("the status names the remedy", func(ctx context.Context) error {
			status, err := client.GetBinlogStatus(ctx)
			if err != nil {
				return err
			}
			return expectTrue(strings.Contains(status.Problem, "binlog disable"), "problem=%q", status.Problem)
		})
		return heal
	}
	fillDisks()()
	cluster.checkBinlogAcrossCrashes("shop.counters")
	defer fillDisks()()
	cluster.runCommand("binlog", "disable")
}
