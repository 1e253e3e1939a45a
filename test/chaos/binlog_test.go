package chaos

import (
	"context"
	"maps"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/binlog"
	"rangefill/internal/cluster/binlog/binlogtest"
	"rangefill/internal/cluster/kvclient"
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
