package replica

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

// requireNoQuorum fails if a read succeeds during several election timeouts.
func (cluster *testCluster) requireNoQuorum(key []byte) {
	cluster.t.Helper()
	for range 8 {
		count, err := cluster.tryRead(key, ReadFromLeader)
		require.Error(cluster.t, err, "read returned count=%d", count)
	}
}

// forgetAcknowledgedWrite leaves a write on store 1 alone: store 2 acknowledged it and then
// restarts from an older disk, and store 3 never saw it.
func forgetAcknowledgedWrite(cluster *testCluster, key []byte) (count uint64) {
	cluster.changeRange(key, cluster.makeTransfer(1))
	cluster.requireConsistency()
	oldDisk := cluster.copyDisk(2)
	cluster.isolateStore(3)
	count = cluster.incrementCounter(key)
	cluster.crashStore(2)
	cluster.getStore(2).disk = oldDisk
	return count
}

func TestOldDiskDoesNotElectReplicaWithoutAcknowledgedWrite(t *testing.T) {
	cluster, key := startWithRanges(t, 3), makeKey(0)
	count := forgetAcknowledgedWrite(cluster, key)
	cluster.crashStore(1)
	cluster.network.blockedLinks.Clear()
	cluster.startStore(2)
	cluster.requireNoQuorum(key)
	cluster.startStore(1)
	cluster.requireCounter(key, count)
	cluster.requireConsistency()
}

func TestOldDiskCatchesUpFromLeaderThatCountedItsEntries(t *testing.T) {
	cluster, key := startWithRanges(t, 3), makeKey(0)
	count := forgetAcknowledgedWrite(cluster, key)
	cluster.network.blockedLinks.Clear()
	cluster.startStore(2)
	cluster.requireConsistency()
	cluster.crashStore(1)
	cluster.requireCounter(key, count)
}

func TestOldDiskDoesNotFollowDeposedLeader(t *testing.T) {
	cluster, key := startWithRanges(t, 3), makeKey(0)
	cluster.changeRange(key, cluster.makeTransfer(1))
	cluster.requireConsistency()
	cluster.waitUntilQuiescent()
	oldDisk := cluster.copyDisk(2)
	// Store 1 is paused while 2 and 3 elect its successor, so it still believes that it leads.
	paused, resume := make(chan struct{}), make(chan struct{})
	cluster.isolateStore(1)
	cluster.getProcess(1).manager.events.postEvents(func() {
		close(paused)
		<-resume
	})
	<-paused
	count := cluster.incrementCounter(key)
	cluster.crashStore(2)
	cluster.crashStore(3)
	cluster.getStore(2).disk = oldDisk
	cluster.network.blockedLinks.Clear()
	cluster.startStore(2)
	close(resume)
	cluster.requireNoQuorum(key)
	cluster.startStore(3)
	cluster.requireCounter(key, count)
}

func TestReplicaWithLostWALRecoversFromAppliedState(t *testing.T) {
	cluster, key := startWithRanges(t, 3), makeKey(0)
	var count uint64
	var disk *vfs.MemFS
	// The first append to a log, and an election, save the whole log in Pebble.
	cluster.waitUntil("store 2 has applied an entry that only its WAL holds", func() error {
		count = cluster.incrementCounter(key)
		cluster.requireConsistency()
		err := errors.New("the database holds every applied entry")
		cluster.inspectStore(2, func(manager *Manager) {
			if status := manager.registry.FindReplicaByKey(key).GetStatus(); !status.IsLogSaved && status.Applied.Index == status.Log.LastIndex {
				err, disk = manager.config.WAL.SyncDatabase(), cluster.copyDisk(2)
			}
		})
		return err
	})
	cluster.crashStore(2)
	require.NoError(t, disk.RemoveAll("wal"))
	cluster.getStore(2).disk = disk
	cluster.startStore(2)
	require.ErrorContains(t, cluster.getProcess(2).manager.config.WAL.GetDamage(), "is missing")
	require.Equal(t, int64(1), cluster.walLossCount.Swap(0))
	require.Equal(t, count+1, cluster.incrementCounter(key))
	cluster.requireConsistency()
}

// The writes fill the WAL many times, and a store that is down prevents the truncation of the logs.
func TestAcknowledgedWritesSurvivePowerLossAfterCheckpoints(t *testing.T) {
	const writeCount = 300
	cluster := startWithRanges(t, 3, 1, 2)
	for number := range 3 {
		cluster.incrementCounter(makeKey(number))
	}
	cluster.crashStore(3)
	expectedCounts := map[int]uint64{}
	for position := range writeCount {
		number := position * 3 / writeCount
		expectedCounts[number] = cluster.incrementCounter(makeKey(number))
	}
	cluster.crashStore(1)
	cluster.crashStore(2)
	for _, storeID := range cluster.listStoreIDs() {
		cluster.startStore(storeID)
	}
	for number, expectedCount := range expectedCounts {
		cluster.requireCounter(makeKey(number), expectedCount)
	}
	cluster.requireConsistency()
}

func TestRestartedReplicasIgnoreStoreWhoseLossIsAccepted(t *testing.T) {
	cluster, key := startWithRanges(t, 4), makeKey(0)
	count := cluster.incrementCounter(key)
	for _, storeID := range []uint64{1, 2, 3} {
		cluster.crashStore(storeID)
	}
	for _, storeID := range []uint64{1, 2} {
		cluster.startStore(storeID)
	}
	for _, storeID := range []uint64{1, 2, 4} {
		cluster.getProcess(storeID).manager.UpdateStores([]*pb.StoreAddress{{StoreId: 3, IsLost: true, IsLossAccepted: true}})
	}
	cluster.requireCounter(key, count)
	cluster.changeRange(key, cluster.makeMove(1, 2, 4))
	cluster.requireConsistency()
}

func TestOldDiskCatchesUpAcrossMerge(t *testing.T) {
	cluster := startWithRanges(t, 3, 10)
	cluster.requireConsistency()
	oldDisk := cluster.copyDisk(3)
	count := cluster.incrementCounter(makeKey(10))
	cluster.changeRange(makeKey(0), cluster.makeMerge())
	cluster.crashStore(3)
	cluster.getStore(3).disk = oldDisk
	cluster.startStore(3)
	cluster.requireConsistency()
	cluster.requireCounter(makeKey(10), count)
}

func TestRecoveryRepeatsLostStatusRequestWhileLeaderIsKnown(t *testing.T) {
	cluster, key := startWithRanges(t, 3), makeKey(0)
	cluster.changeRange(key, cluster.makeTransfer(1))
	cluster.crashStore(3)
	cluster.incrementCounter(key)
	cluster.network.blockedLinks.Store(link{3, 2}, true)
	cluster.startStore(3)
	cluster.waitUntil("store 3 knows the leader", func() (err error) {
		cluster.inspectStore(3, func(manager *Manager) {
			if manager.registry.FindReplicaByKey(key).GetStatus().LeaderID == 0 {
				err = errors.New("no leader")
			}
		})
		return err
	})
	cluster.network.blockedLinks.Clear()
	cluster.requireConsistency()
}

func TestLaggingReplicaWakesIdleGroupAfterClusterRestart(t *testing.T) {
	cluster, key := startWithRanges(t, 3), makeKey(0)
	cluster.crashStore(3)
	count := cluster.incrementCounter(key)
	cluster.crashStore(1)
	cluster.crashStore(2)
	for _, storeID := range cluster.listStoreIDs() {
		cluster.startStore(storeID)
	}
	cluster.waitUntil("store 3 serves a read", func() error {
		actualCount, err := cluster.getProcess(3).readCounter(t.Context(), cluster.findRange(key), key, ReadFromAnyReplica)
		if err == nil {
			require.Equal(t, count, actualCount)
		}
		return err
	})
}

func TestOldDiskGetsBackReplicaOfIdleRange(t *testing.T) {
	cluster, key := startWithRanges(t, 4), makeKey(0)
	oldDisk := cluster.copyDisk(4)
	cluster.changeRange(key, cluster.makeMove(1, 2, 4))
	cluster.changeRange(key, cluster.makeTransfer(1))
	cluster.requireConsistency()
	cluster.waitUntilQuiescent()
	cluster.crashStore(4)
	cluster.getStore(4).disk = oldDisk
	cluster.startStore(4)
	cluster.waitUntil("store 4 has the replica", func() error {
		if cluster.getProcess(4).manager.registry.FindReplicaByKey(key) == nil {
			return errors.New("no replica")
		}
		return nil
	})
}

func TestRemovedReplicaThatNeverHadLeaderIsDestroyed(t *testing.T) {
	cluster, key := startWithRanges(t, 4), makeKey(0)
	cluster.isolateStore(3)
	cluster.changeRange(key, cluster.makeMove(1, 2, 4))
	cluster.network.blockedLinks.Clear()
	cluster.requireConsistency()
}

func TestDelayedBatchOfEndedSessionDoesNotSilenceStore(t *testing.T) {
	cluster, key := startWithRanges(t, 3), makeKey(0)
	cluster.requireConsistency()
	cluster.crashStore(3)
	for _, delayed := range []link{{1, 2}, {2, 1}} {
		manager := cluster.getProcess(delayed.toStoreID).manager
		manager.QueueBatch(&pb.RaftBatch{FromStoreId: delayed.fromStoreID, ToStoreId: delayed.toStoreID, SessionId: 2})
		manager.ProcessEvents()
	}
	cluster.incrementCounter(key)
}

func TestNewRangeOnRestartedStoresNeedsOnlyQuorum(t *testing.T) {
	var lastProcessID uint64
	cluster := startCluster(t, 3, func(config *Config) {
		lastProcessID++
		config.IsHistoryComplete, config.ProcessID = false, lastProcessID
	})
	cluster.crashStore(3)
	cluster.createRanges(nil, 1, 2)
	require.EqualValues(t, 1, cluster.incrementCounter(makeKey(1)))
}

func TestNewRangeRecoversIfRequestedOfEarlierProcess(t *testing.T) {
	cluster := startCluster(t, 3, func(config *Config) { config.IsHistoryComplete, config.ProcessID = false, 7 })
	cluster.crashStore(3)
	cluster.createRanges(nil, 1)
	manager := cluster.getProcess(2).manager
	request := &pb.CreateRangesRequest{StoreId: 2, ProcessId: 6, Routes: []*pb.RangeRoute{{Range: cluster.findRange(makeKey(1))}}}
	require.Nil(t, AdminServer{Manager: manager}.createRanges(t.Context(), request))
	cluster.requireNoQuorum(makeKey(1))
}
