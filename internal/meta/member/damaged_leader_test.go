package member

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
)

func TestDamagedLeaderConfirmsNoCopyAndResigns(t *testing.T) {
	t.Parallel()
	cluster := startLeaseCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	writer, err := metakv.AcquireExclusiveWriter(ctx, concurrency.System, cluster.connectStore(cluster.members[0]), "writer")
	require.NoError(t, err)
	require.NoError(t, writer.Commit(ctx, metakv.Put("table", []byte("default_0"))))
	cluster.flushTableKey(ctx, t, writer)
	leader := cluster.waitForLeader(t)
	// The follower stands for one that has received the leader's file.
	follower := cluster.members[(slices.Index(cluster.members, leader)+1)%3]
	intact := cluster.members[(slices.Index(cluster.members, leader)+2)%3]
	damageDatabase(t, leader, "default_0", "default_1")
	damageDatabase(t, follower, "default_0", "default_1")

	require.NotErrorIs(t, intact.compareHashes(ctx, intact.running.Load().server), errDamaged)
	server := leader.running.Load().server
	require.ErrorIs(t, leader.compareHashes(ctx, server), errDisputed)
	_, err = leader.ReadAsLeader(ctx, "table")
	require.Error(t, err)
	require.NoError(t, leader.WaitForLeadership(ctx, false))
}
