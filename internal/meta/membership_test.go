package meta_test

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/node"
	"rangefill/internal/meta"
)

func (cluster *testCluster) putValue(key, value string) {
	cluster.waitUntil("a write succeeds", func() bool {
		_, err := cluster.client.KV.Commit(cluster.ctx, nil, metakv.Put(key, []byte(value)))
		return err == nil
	})
}

func (cluster *testCluster) requireValue(key, expected string) {
	entry, err := cluster.client.KV.Get(cluster.ctx, key)
	require.NoError(cluster.t, err)
	require.Equal(cluster.t, expected, string(entry.Value))
}

func (cluster *testCluster) waitForNewVoter(index int, previousID uint64) {
	cluster.waitUntil("the node is a voter with a new id", func() bool {
		member := cluster.findMember(index)
		return member.ID != 0 && member.ID != previousID && !member.IsLearner
	})
}

func TestTimestampsFollowRealTimeOrderAcrossFailovers(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, meta.Options{})
	var highest atomic.Uint64
	var seen sync.Map
	var callers sync.WaitGroup
	ctx, cancel := context.WithCancel(cluster.ctx)
	defer callers.Wait()
	defer cancel()
	for range 2 {
		client := cluster.connectClient()
		for range 3 {
			callers.Go(func() {
				for {
					lowerBound := highest.Load()
					timestamp, err := client.GetTimestamp(ctx)
					if err != nil {
						return
					}
					_, isDuplicate := seen.LoadOrStore(timestamp, true)
					assert.False(t, isDuplicate)
					assert.Greater(t, timestamp, lowerBound)
					highest.CompareAndSwap(lowerBound, timestamp)
					time.Sleep(time.Millisecond)
				}
			})
		}
	}
	for range 3 {
		leaderIndex := cluster.findLeader()
		memberID := cluster.findMember(leaderIndex).ID
		cluster.stopNode(leaderIndex)
		timestamp := cluster.getTimestamp()
		cluster.startNode(leaderIndex)
		cluster.waitUntil("the callers make progress", func() bool { return highest.Load() > timestamp })
		require.Equal(t, memberID, cluster.findMember(leaderIndex).ID, "an ordinary restart keeps the member id")
	}
}

func TestMajorityRestartsAfterTotalOutage(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, meta.Options{})
	cluster.putValue("key", "saved")
	timestamp := cluster.getTimestamp()
	// Two members suffice for those calls, and a new member has no restart proof until it is ready.
	cluster.waitUntil("all members have registered", func() bool {
		records, _ := node.ListRecords(cluster.ctx, cluster.client.KV)
		return len(records) == 3
	})
	for index := range 3 {
		cluster.stopNode(index)
	}
	cluster.startNode(0)
	cluster.startNode(2)
	cluster.requireValue("key", "saved")
	require.Greater(t, cluster.getTimestamp(), timestamp)
}

// A founding member may not have started etcd yet. It then has no log to vote with, so the restart may need all three.
func TestMembersRestartAfterOutageDuringFoundation(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, meta.Options{})
	cluster.putValue("key", "saved")
	timestamp := cluster.getTimestamp()
	for index := range 3 {
		cluster.stopNode(index)
	}
	for _, index := range []int{0, 2, 1} {
		cluster.startNode(index)
	}
	cluster.requireValue("key", "saved")
	require.Greater(t, cluster.getTimestamp(), timestamp)
	cluster.waitUntil("all members are alive", func() bool {
		records, _ := node.ListRecords(cluster.ctx, cluster.client.KV)
		return len(records) == 3 && !slices.ContainsFunc(records, func(record node.Record) bool { return !record.IsAlive })
	})
}

func TestEmptyDiskRejoinsAsNewMember(t *testing.T) {
	t.Parallel()
	for name, hasNewAddress := range map[string]bool{"same address": false, "new address": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, 3, meta.Options{})
			cluster.putValue("key", "saved")
			previousID := cluster.findMember(0).ID
			cluster.waitUntil("the member has published its name", func() bool { return cluster.findMember(0).Name != "" })
			cluster.stopNode(0)
			require.NoError(t, os.RemoveAll(cluster.directories[0]))
			if hasNewAddress {
				cluster.addresses[0] = reserveAddress(t)
			}
			cluster.startNode(0)
			cluster.waitForNewVoter(0, previousID)
			members, err := cluster.client.ListMembers(cluster.ctx)
			require.NoError(t, err)
			require.Len(t, members, 3)
			cluster.stopNode(1)
			cluster.requireValue("key", "saved")
		})
	}
}

// Nodes 0 and 1 commit a write that node 2 misses. With node 1 down, an old copy of node 0 and node 2
// would be a quorum without that write, and node 2 has no record that the copy is old.
func TestOldDiskDoesNotFormQuorumWithLaggingMember(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, meta.Options{})
	cluster.putValue("key", "old")
	previousID := cluster.findMember(0).ID
	cluster.stopNode(2)
	cluster.stopNode(0)
	backupDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(backupDirectory, os.DirFS(cluster.directories[0])))
	cluster.startNode(0)
	cluster.putValue("key", "new")
	cluster.stopNode(0)
	cluster.stopNode(1)

	cluster.directories[0] = backupDirectory
	cluster.startNode(0)
	cluster.startNode(2)
	ctx, cancel := context.WithTimeout(cluster.ctx, 4*time.Second)
	defer cancel()
	entry, err := cluster.client.KV.Get(ctx, "key")
	require.ErrorIs(t, err, context.DeadlineExceeded, "read %q without a safe quorum", entry.Value)

	cluster.startNode(1)
	cluster.requireValue("key", "new")
	cluster.waitForNewVoter(0, previousID)
	cluster.stopNode(1)
	cluster.requireValue("key", "new")
}

func TestDeadNodeIsReplacedUnderANewName(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, meta.Options{})
	cluster.putValue("key", "saved")
	cluster.stopNode(0)
	require.ErrorContains(t, cluster.client.RemoveMember(cluster.ctx, cluster.findMember(1).ID), "no majority")
	cluster.requireValue("key", "saved")
	require.NoError(t, cluster.client.RemoveMember(cluster.ctx, cluster.findMember(0).ID))

	cluster.addresses = append(cluster.addresses, reserveAddress(t))
	cluster.directories, cluster.stopFuncs = append(cluster.directories, t.TempDir()), append(cluster.stopFuncs, nil)
	cluster.startNode(3)
	cluster.waitForNewVoter(3, 0)
	cluster.stopNode(1)
	cluster.requireValue("key", "saved")
	cluster.getTimestamp()
}

func TestWritesResumeAfterTheDatabaseWasFull(t *testing.T) {
	t.Parallel()
	const maxBytes = 16 << 20
	cluster := startCluster(t, 3, meta.Options{DatabaseMaxBytes: maxBytes})
	var err error
	for !errors.Is(err, rpctypes.ErrGRPCNoSpace) {
		require.NoError(t, cluster.ctx.Err())
		_, err = cluster.client.KV.Commit(cluster.ctx, nil, metakv.Put("key", make([]byte, maxBytes/5)))
	}
	// The writes together are twice the limit.
	for range 16 {
		cluster.putValue("key", strings.Repeat("x", maxBytes/8))
	}
	cluster.putValue("key", "saved")
	cluster.requireValue("key", "saved")
	cluster.getTimestamp()
}
