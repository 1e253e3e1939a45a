package meta_test

import (
	"context"
	"database/sql"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/node"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/meta/rangeadmin"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/rpc/pb"
)

// startProcesses starts a cluster of real processes. The testCluster has only its client.
func startProcesses(t *testing.T, storeCount int, metaFlags ...string) (*localcluster.Cluster, *testCluster) {
	processes := clustertest.Start(t, localcluster.Config{
		StoreCount: storeCount, WorkerCount: 1, GatewayCount: 1, Flags: map[node.Role][]string{node.RoleMeta: metaFlags},
	})
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return processes, &testCluster{t: t, ctx: ctx, client: clustertest.ConnectMeta(t, processes), addresses: processes.GetAddresses(node.RoleMeta)}
}

func (cluster *testCluster) createTable(database *sql.DB, rowCount int) {
	rows := make([]string, rowCount)
	for id := range rows {
		rows[id] = fmt.Sprintf("(%d, REPEAT('x', 1000))", id)
	}
	for _, statement := range []string{
		"CREATE DATABASE shop", "CREATE TABLE shop.items (id BIGINT PRIMARY KEY, note TEXT)", "INSERT INTO shop.items VALUES " + strings.Join(rows, ","),
	} {
		_, err := database.ExecContext(cluster.ctx, statement)
		require.NoError(cluster.t, err)
	}
}

func (cluster *testCluster) requireRowCount(database *sql.DB, expected int) {
	var actual int
	require.NoError(cluster.t, database.QueryRowContext(cluster.ctx, "SELECT COUNT(note) FROM shop.items").Scan(&actual))
	require.Equal(cluster.t, expected, actual)
}

// Each client alternates with the others, so each timestamp must exceed the last one of any client.
func TestTimestampsRiseWhileMetaNodesPauseAndRestart(t *testing.T) {
	processes, cluster := startProcesses(t, 3)
	clients := []*metaclient.Client{cluster.client, clustertest.ConnectMeta(t, processes), clustertest.ConnectMeta(t, processes)}
	lastTimestamp := cluster.getTimestamp()
	checkTimestampsFor := func(duration time.Duration) {
		longestWait := time.Duration(0)
		for startTime := time.Now(); time.Since(startTime) < duration; {
			for _, client := range clients {
				requestTime := time.Now()
				timestamp, err := client.GetTimestamp(cluster.ctx)
				require.NoError(t, err)
				require.Greater(t, timestamp, lastTimestamp)
				lastTimestamp, longestWait = timestamp, max(longestWait, time.Since(requestTime))
			}
		}
		t.Logf("longest_wait=%s", longestWait)
	}
	checkTimestampsFor(time.Second)
	for range 2 {
		leaderName := processes.GetNodes(node.RoleMeta)[cluster.findLeader()].Name
		require.NoError(t, processes.PauseNode(leaderName))
		checkTimestampsFor(1500 * time.Millisecond)
		// The old leader answers the requests in its sockets before it learns of its successor.
		require.NoError(t, processes.ResumeNode(leaderName))
		checkTimestampsFor(500 * time.Millisecond)
		leaderName = processes.GetNodes(node.RoleMeta)[cluster.findLeader()].Name
		require.NoError(t, processes.KillNode(leaderName))
		checkTimestampsFor(time.Second)
		require.NoError(t, processes.RestartNode(cluster.ctx, leaderName))
		checkTimestampsFor(time.Second)
	}
}

func TestSchedulerSplitsRepairsAndDrains(t *testing.T) {
	t.Parallel()
	const rowCount = 1000
	processes, cluster := startProcesses(t, 5, "--range-max-bytes=200000", "--store-lost-timeout=4s")
	database := clustertest.OpenDatabase(t, processes)
	cluster.createTable(database, rowCount)
	listRanges := func() []*pb.RangeReport {
		reports, err := cluster.client.ListRanges(cluster.ctx, &pb.Span{StartKey: keys.AppendPrefix(nil, 1), EndKey: keys.AppendPrefix(nil, 1000)})
		require.NoError(t, err)
		return reports
	}
	cluster.waitUntil("the table is split by size", func() bool { return len(listRanges()) >= 5 })

	_, err := cluster.client.GetStores(cluster.ctx)
	require.NoError(t, err)
	voters := rangeadmin.ListVoters(listRanges()[0].Route.Range)
	isOffStore := func(storeID uint64) bool {
		return !slices.ContainsFunc(listRanges(), func(report *pb.RangeReport) bool {
			return report.Route.Range.FindReplica(storeID) != nil || len(report.Route.Range.Replicas) != 3
		})
	}
	require.NoError(t, processes.KillNode(cluster.client.FindStore(voters[0]).Name))
	cluster.waitUntil("the dead store is lost and replaced", func() bool { return cluster.client.FindStore(voters[0]).IsLost && isOffStore(voters[0]) })

	cluster.waitUntil("the store is drained", func() bool {
		response, err := cluster.client.RemoveStore(cluster.ctx, &pb.RemoveStoreRequest{Name: cluster.client.FindStore(voters[1]).Name})
		require.NoError(t, err)
		return response.IsLost
	})
	require.True(t, isOffStore(voters[1]))
	_, err = cluster.client.RemoveStore(cluster.ctx, &pb.RemoveStoreRequest{Name: cluster.client.FindStore(voters[2]).Name})
	require.ErrorContains(t, err, "add a store first")
	require.NoError(t, processes.KillNode(cluster.client.FindStore(voters[2]).Name))
	cluster.requireRowCount(database, rowCount)
}

func TestStoreThatMissedACreationCatchesUpAndLongOutageLosesNothing(t *testing.T) {
	t.Parallel()
	const rowCount, lostTimeout = 10, 10 * time.Second
	processes, cluster := startProcesses(t, 3, "--store-lost-timeout="+lostTimeout.String())
	database := clustertest.OpenDatabase(t, processes)
	require.NoError(t, processes.KillNode("store-1"))
	cluster.createTable(database, rowCount)
	require.NoError(t, processes.StartNode(cluster.ctx, "store-1"))
	cluster.waitUntil("every store has a replica", func() bool {
		response, err := cluster.client.ListStores(cluster.ctx)
		require.NoError(t, err)
		return !slices.ContainsFunc(response.Stores, func(status *pb.StoreStatus) bool {
			return !status.Store.IsLost && status.Statistics.GetReplicaCount() == 0
		})
	})

	require.NoError(t, processes.KillNode("store-2"))
	require.NoError(t, processes.KillNode("store-3"))
	time.Sleep(lostTimeout + 3*time.Second)
	require.NoError(t, processes.StartAll(cluster.ctx))
	cluster.requireRowCount(database, rowCount)
}

func TestEmptiedRangesMergeAndSplitRangesStay(t *testing.T) {
	t.Parallel()
	const rowCount, rangeCount = 800, 8
	processes, cluster := startProcesses(t, 4, "--range-merge-delay=200ms", "--gc-retention=1s")
	database := clustertest.OpenDatabase(t, processes)
	cluster.createTable(database, rowCount)
	_, err := rangeadmin.New(cluster.client).SplitKeyspace(cluster.ctx, 1, rangeCount)
	require.NoError(t, err)
	_, err = database.ExecContext(cluster.ctx, "DELETE FROM shop.items WHERE id >= 370")
	require.NoError(t, err)
	cluster.waitUntil("the four empty ranges are one", func() bool { return len(cluster.listRanges(1)) == 5 })
	for range 20 {
		time.Sleep(100 * time.Millisecond)
		require.Len(t, cluster.listRanges(1), 5)
	}
	cluster.requireRowCount(database, 370)

	_, err = database.ExecContext(cluster.ctx, "CREATE TABLE shop.sharded (id INT PRIMARY KEY) PARTITION BY KEY () PARTITIONS 2")
	require.NoError(t, err)
	shards := cluster.listRanges(2)
	require.Len(t, shards, 2)
	require.NoError(t, rangeadmin.New(cluster.client).Merge(cluster.ctx, shards[0].Route, shards[1].Route))
	cluster.waitUntil("the merged shards are split again", func() bool {
		current := cluster.listRanges(2)
		return len(current) == 2 && current[1].Route.Range.RangeId != shards[1].Route.Range.RangeId
	})
}
