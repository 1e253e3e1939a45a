package replica

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/membership"
	"rangefill/internal/store/multiraft"
	"rangefill/internal/store/raftlog"
	"rangefill/internal/store/timestampcache"
)

// startWithRanges returns a cluster whose ranges are on stores 1 to 3.
func startWithRanges(t *testing.T, storeCount int, splitNumbers ...int) *testCluster {
	t.Parallel()
	cluster := startCluster(t, storeCount, nil)
	cluster.createRanges(splitNumbers, 1, 2, 3)
	return cluster
}

func TestIdleClusterSendsNothingAndTruncatesLogs(t *testing.T) {
	cluster := startWithRanges(t, 3, 10, 20)
	for number := range 600 {
		cluster.incrementCounter(makeKey(number % 30))
	}
	cluster.requireConsistency()
	cluster.waitUntil("the logs are short", func() error {
		for _, storeID := range cluster.listStoreIDs() {
			if entryCount := cluster.getProcess(storeID).countPairs(raftlog.DroppedKeyspacePrefix-1, raftlog.DroppedKeyspacePrefix); entryCount >= 3*32 {
				return fmt.Errorf("store_id=%d has %d entries", storeID, entryCount)
			}
		}
		return nil
	})
	cluster.waitUntilQuiescent()
	cluster.waitUntil("a tick passes without a message", func() error {
		batchCount := cluster.network.batchCount.Load()
		if time.Sleep(3 * testTickInterval); cluster.network.batchCount.Load() != batchCount {
			return errors.New("batches were sent")
		}
		return nil
	})
}

func TestWritesResumeAfterLeaderFailure(t *testing.T) {
	blockLinks := func(links ...link) func(*testCluster) {
		return func(cluster *testCluster) {
			for _, blocked := range links {
				cluster.network.blockedLinks.Store(blocked, true)
			}
		}
	}
	for name, injectFault := range map[string]func(*testCluster){
		"crash":          func(cluster *testCluster) { cluster.crashStore(1) },
		"cannot send":    blockLinks(link{1, 2}, link{1, 3}),
		"cannot receive": blockLinks(link{2, 1}, link{3, 1}),
		"hung disk": func(cluster *testCluster) {
			cluster.getStore(1).diskGate.Lock()
			cluster.t.Cleanup(cluster.getStore(1).diskGate.Unlock)
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startWithRanges(t, 3)
			cluster.changeRange(makeKey(0), cluster.makeTransfer(1))
			count := cluster.incrementCounter(makeKey(0))
			cluster.waitUntilQuiescent()
			injectFault(cluster)
			require.Greater(t, cluster.incrementCounter(makeKey(0)), count)
		})
	}
}

func TestDeposedLeaderServesNoRead(t *testing.T) {
	cluster, key := startWithRanges(t, 3), makeKey(0)
	cluster.changeRange(key, cluster.makeTransfer(1))
	cluster.waitUntilQuiescent()
	cluster.isolateStore(1)
	cluster.incrementCounter(key)
	_, err := cluster.getProcess(1).readCounter(t.Context(), cluster.findRange(key), key, ReadFromLeader)
	require.Error(t, err)
}

func TestSplitRejectsOldEpochWithNewRoutes(t *testing.T) {
	cluster, key := startWithRanges(t, 3), makeKey(0)
	cluster.incrementCounter(makeKey(15))
	oldHeader := cluster.findRange(key).MakeHeader()
	cluster.changeRange(key, cluster.makeSplit(makeKey(10), makeKey(20)))
	cluster.requireConsistency()
	_, err := cluster.getProcess(2).manager.Propose(t.Context(), oldHeader, makeIncrement(makeKey(15)))
	rejection, _ := errors.AsType[*pb.Error](err)
	require.Equal(t, pb.ErrorCode_ERROR_CODE_STALE_EPOCH, rejection.GetCode())
	require.Len(t, rejection.Routes, 3)
	require.NotEqual(t, cluster.findRange(key).RangeId, cluster.findRange(makeKey(15)).RangeId)
}

func TestSplitChoosesKeys(t *testing.T) {
	cluster := startWithRanges(t, 3)
	cluster.incrementCounter(makeKey(5))
	cluster.changeRange(makeKey(0), cluster.makeSplit())
	require.Equal(t, makeKey(5), cluster.findRange(makeKey(5)).Span.StartKey)
}

func TestMoveReplacesEveryReplica(t *testing.T) {
	for name, maxBatchBytes := range map[string]int{"batch": 1 << 20, "tables": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, 6, func(config *Config) { config.MaxSnapshotBatchBytes = maxBatchBytes })
			cluster.createRanges(nil, 1, 2, 3)
			key := makeKey(0)
			count := cluster.incrementCounter(key)
			cluster.waitUntil("the ingest succeeds", func() error { return cluster.tryIngest(key, 1) })
			cluster.changeRange(key, cluster.makeMove(4, 5, 6))
			cluster.requireConsistency()
			for _, storeID := range []uint64{4, 5, 6} {
				cluster.crashStore(storeID)
				cluster.startStore(storeID)
			}
			cluster.requireCounter(key, count)
			cluster.requireConsistency()
			require.Equal(t, []uint64{4, 5, 6}, membership.ListFinalVoterStores(cluster.findRange(key)))
		})
	}
}

func TestMoveToDeadStoreIsUndone(t *testing.T) {
	cluster, key := startWithRanges(t, 4), makeKey(0)
	cluster.crashStore(4)
	require.Error(t, cluster.tryChange(key, cluster.makeMove(1, 2, 4)))
	cluster.requireConsistency()
	require.Equal(t, []uint64{1, 2, 3}, membership.ListFinalVoterStores(cluster.findRange(key)))
}

func TestReplicaRemovedWhileDownIsDestroyed(t *testing.T) {
	cluster, key := startWithRanges(t, 6), makeKey(0)
	cluster.incrementCounter(key)
	cluster.requireConsistency()
	cluster.crashStore(3)
	cluster.changeRange(key, cluster.makeMove(1, 2, 4))
	cluster.changeRange(key, cluster.makeMove(4, 5, 6))
	cluster.startStore(3)
	cluster.requireConsistency()
}

func TestMergeKeepsBothSides(t *testing.T) {
	cluster := startWithRanges(t, 3, 10)
	leftCount, rightCount := cluster.incrementCounter(makeKey(0)), cluster.incrementCounter(makeKey(10))
	cluster.changeRange(makeKey(0), cluster.makeMerge())
	require.Equal(t, cluster.findRange(makeKey(0)).RangeId, cluster.findRange(makeKey(10)).RangeId)
	cluster.requireCounter(makeKey(0), leftCount)
	cluster.requireCounter(makeKey(10), rightCount)
	cluster.requireConsistency()
}

func TestMergeIsAbortedAfterCoordinatorCrash(t *testing.T) {
	cluster := startWithRanges(t, 3, 10)
	left, right := cluster.findRange(makeKey(0)), cluster.findRange(makeKey(10))
	manager := cluster.getProcess(1).manager
	leader := manager.registry.FindReplica(left.RangeId)
	cluster.waitUntil("the merge has begun", func() error {
		if leader.GetPublishedState().Merge != nil {
			return nil
		}
		manager.events.postEvents(leader.EndChange)
		if err := cluster.tryChange(makeKey(0), cluster.makeTransfer(1)); err != nil {
			return err
		}
		cluster.inspectStore(1, func(*Manager) { _ = leader.BeginChange() })
		return manager.proposeCommand(t.Context(), left.RangeId, &pb.RaftCommand{Epoch: left.Epoch, Command: &pb.RaftCommand_BeginMerge{BeginMerge: right}}).Rejection.AsError()
	})
	freeze := &pb.FreezeState{LeftRangeId: left.RangeId, LeftEpoch: left.Epoch, MergeId: leader.GetPublishedState().Merge.GetMergeId()}
	cluster.waitUntil("the right range is frozen", func() error {
		return AdminServer{Manager: manager}.freezeRange(t.Context(), right, freeze).AsError()
	})
	cluster.crashStore(1)
	cluster.incrementCounter(makeKey(10))
	require.Equal(t, right.RangeId, cluster.findRange(makeKey(10)).RangeId)
	cluster.startStore(1)
	cluster.requireConsistency()
}

func TestLaggingStoreCatchesUpAcrossSplitsBySnapshot(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, func(config *Config) { config.MaxLogBytes = 1 })
	cluster.createRanges(nil, 1, 2, 3)
	cluster.incrementCounter(makeKey(25))
	cluster.requireConsistency()
	cluster.crashStore(3)
	cluster.changeRange(makeKey(0), cluster.makeSplit(makeKey(10), makeKey(20)))
	for number := range 30 {
		cluster.incrementCounter(makeKey(number))
	}
	cluster.startStore(3)
	cluster.requireConsistency()
}

func TestStoreThatMissedCreationGetsReplica(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, nil)
	cluster.createRanges(nil, 1, 2)
	cluster.incrementCounter(makeKey(0))
	cluster.requireConsistency()
}

func TestIngestWaitsForFileOnQuorum(t *testing.T) {
	cluster, key := startWithRanges(t, 3, 10), makeKey(0)
	cluster.changeRange(key, cluster.makeTransfer(1))
	cluster.isFetchBlocked.Store(true)
	manager, descriptor := cluster.getProcess(1).manager, cluster.findRange(key)
	cluster.getStore(1).files.Store("staged", "staged")
	segment := &pb.Segment{Span: descriptor.Span, File: &pb.FileReference{Name: "staged"}, FencingToken: 1, Sequence: 1}
	_, err := manager.Propose(t.Context(), descriptor.MakeHeader(), &pb.DataCommand{Command: &pb.DataCommand_Ingest{Ingest: segment}})
	require.Error(t, err)
	cluster.incrementCounter(makeKey(10)) // Other ranges continue.
	cluster.isFetchBlocked.Store(false)
	cluster.waitUntil("the ingest succeeds", func() error { return cluster.tryIngest(key, 2) })
	cluster.requireConsistency()
}

func TestFetchOfAFollowerDoesNotMakeTheLeaderRepeatEntries(t *testing.T) {
	cluster, key := startWithRanges(t, 3), makeKey(0)
	cluster.changeRange(key, cluster.makeTransfer(1))
	cluster.fetchLock.Lock()
	finishFetch := sync.OnceFunc(cluster.fetchLock.Unlock)
	defer finishFetch()
	cluster.getStore(1).files.Store("staged", "staged")
	cluster.getStore(2).files.Store("staged", "staged")
	descriptor := cluster.findRange(key)
	segment := &pb.Segment{Span: descriptor.Span, File: &pb.FileReference{Name: "staged"}, FencingToken: 1, Sequence: 1}
	cluster.waitUntil("the ingest succeeds", func() error {
		return cluster.callRange(key, func(process *testProcess, descriptor *pb.RangeDescriptor) error {
			_, err := process.manager.Propose(t.Context(), descriptor.MakeHeader(), &pb.DataCommand{Command: &pb.DataCommand_Ingest{Ingest: segment}})
			return err
		})
	})
	const writeCount = 200
	initialCount := cluster.network.entryCount.Load()
	for range writeCount {
		cluster.incrementCounter(key)
	}
	require.Less(t, cluster.network.entryCount.Load()-initialCount, int64(10*writeCount))
	finishFetch()
	cluster.requireConsistency()
}

func TestOpenViewKeepsItsFilesReferenced(t *testing.T) {
	cluster, key := startWithRanges(t, 3), makeKey(0)
	cluster.waitUntil("the ingest succeeds", func() error { return cluster.tryIngest(key, 1) })
	cluster.requireConsistency()
	manager := cluster.getProcess(1).manager
	view, err := manager.OpenView(t.Context(), cluster.findRange(key).MakeHeader(), ReadStale, timestampcache.Scope{})
	require.NoError(t, err)
	require.NoError(t, manager.RewriteLocally(t.Context(), view.State.Range.RangeId, func(_ *pebble.Batch, state *pb.RangeState) (*pb.RangeState, error) {
		return &pb.RangeState{Range: state.Range}, nil
	}))
	names, err := manager.ListReferencedFiles()
	require.NoError(t, err)
	require.Contains(t, names, "file-1")
	view.Close()
	cluster.waitUntil("no file is referenced", func() error {
		if names, err := manager.ListReferencedFiles(); len(names) > 0 || err != nil {
			return errors.Join(fmt.Errorf("names=%v", names), err)
		}
		return nil
	})
}

func TestWaitUntilReplicatedSyncsEveryLiveVoter(t *testing.T) {
	cluster, key := startWithRanges(t, 3), makeKey(0)
	cluster.crashStore(3)
	count := cluster.incrementCounter(key)
	cluster.waitUntil("the write is replicated", func() error {
		return cluster.callRange(key, func(process *testProcess, descriptor *pb.RangeDescriptor) error {
			return process.manager.WaitUntilReplicated(t.Context(), descriptor.MakeHeader())
		})
	})
	cluster.crashStore(1)
	cluster.crashStore(2)
	cluster.startStore(2)
	actualCount, err := cluster.getProcess(2).readCounter(t.Context(), cluster.findRange(key), key, ReadStale)
	require.NoError(t, err)
	require.Equal(t, count, actualCount)
}

func TestSealCompletesAlthoughFollowerFallsBehindWrites(t *testing.T) {
	cluster, key := startWithRanges(t, 3), makeKey(0)
	cluster.changeRange(key, cluster.makeTransfer(1))
	header, leader := cluster.findRange(key).MakeHeader(), cluster.getProcess(1).manager
	const applyDelay = testTickInterval / 2
	slowMachine := cluster.getProcess(3).machine
	slowMachine.applyDelay.Store(int64(applyDelay))
	defer slowMachine.applyDelay.Store(0)
	// The follower starts with a backlog above the timeout of an attempt, and the writes outpace it.
	cluster.waitUntil("the seal is replicated", func() error {
		for range 2 * peerCallTicks * testTickInterval / applyDelay {
			cluster.incrementCounter(key)
		}
		_, err := leader.Propose(t.Context(), header, &pb.DataCommand{Command: &pb.DataCommand_Seal{Seal: &pb.Empty{}}})
		require.NoError(t, err)
		return leader.WaitUntilReplicated(t.Context(), header)
	})
	require.True(t, cluster.getProcess(3).manager.registry.FindReplica(header.RangeId).GetPublishedState().State.IsSealed)
}

func TestSealCompletesAlthoughEachSyncOutlastsAnAttempt(t *testing.T) {
	cluster, key := startWithRanges(t, 3), makeKey(0)
	cluster.changeRange(key, cluster.makeTransfer(1))
	header, leader := cluster.findRange(key).MakeHeader(), cluster.getProcess(1).manager
	_, err := leader.Propose(t.Context(), header, &pb.DataCommand{Command: &pb.DataCommand_Seal{Seal: &pb.Empty{}}})
	require.NoError(t, err)
	index := leader.registry.FindReplica(header.RangeId).GetPublishedState().Index
	cluster.waitUntilQuiescent()
	cluster.getStore(3).syncDelay.Store(int64(4 * peerCallTicks * testTickInterval))
	defer cluster.getStore(3).syncDelay.Store(0)
	waitOnHungDisk := func(acceptsEarlierSync bool) *pb.Error {
		cluster.getStore(3).diskGate.Lock()
		defer cluster.getStore(3).diskGate.Unlock()
		return leader.waitOnStore(t.Context(), 3, header.RangeId, index, acceptsEarlierSync)
	}
	require.NotNil(t, waitOnHungDisk(true), "an answer before the sync")
	cluster.waitUntil("the slow store confirms the seal", func() error { return leader.waitOnStore(t.Context(), 3, header.RangeId, index, true).AsError() })
	require.NotNil(t, waitOnHungDisk(false), "the hung store may take over the range")
}

func TestDroppedKeyspaceStaysDropped(t *testing.T) {
	cluster, key := startWithRanges(t, 3, 10), makeKey(0)
	cluster.incrementCounter(key)
	cluster.requireConsistency()
	header, manager := cluster.findRange(key).MakeHeader(), cluster.getProcess(1).manager
	require.Nil(t, AdminServer{Manager: manager}.dropKeyspace(t.Context(), testKeyspaceID))
	require.NoError(t, manager.Sync(t.Context()))
	cluster.crashStore(1)
	cluster.startStore(1)
	cluster.createRanges(nil, 1)
	process := cluster.getProcess(1)
	require.Empty(t, process.manager.ListKeyspaceIDs())
	require.Zero(t, process.countPairs(KeyPrefixLimit, 0xff))
	_, err := process.manager.Propose(t.Context(), header, makeIncrement(key))
	require.Equal(t, pb.ErrorCode_ERROR_CODE_KEYSPACE_DROPPED, pb.GetErrorCode(err))
}

func TestFullDiskRefusesWritesButServesReads(t *testing.T) {
	cluster, key := startWithRanges(t, 3), makeKey(0)
	count := cluster.incrementCounter(key)
	for _, storeID := range cluster.listStoreIDs() {
		cluster.getProcess(storeID).manager.SetDiskFull(true)
	}
	cluster.waitUntil("the leader refuses a write", func() error {
		return cluster.callRange(key, func(process *testProcess, descriptor *pb.RangeDescriptor) error {
			_, err := process.manager.Propose(t.Context(), descriptor.MakeHeader(), makeIncrement(key))
			require.Error(t, err)
			if pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_DISK_FULL {
				return nil
			}
			return err
		})
	})
	cluster.requireCounter(key, count)
}

func TestLeaderWithFullDiskHandsOver(t *testing.T) {
	cluster, key := startWithRanges(t, 3), makeKey(0)
	cluster.changeRange(key, cluster.makeTransfer(1))
	cluster.getProcess(1).manager.SetDiskFull(true)
	cluster.incrementCounter(key)
}

func TestHandOverLeavesNoLeader(t *testing.T) {
	cluster := startWithRanges(t, 3, 1, 2, 3)
	for number := range 4 {
		cluster.changeRange(makeKey(number), cluster.makeTransfer(1))
	}
	manager := cluster.getProcess(1).manager
	manager.HandOverLeadership(t.Context())
	require.Zero(t, manager.status.LeaderCount.Load())
}

func TestFullReportIsPagedAndRequeued(t *testing.T) {
	manager := startWithRanges(t, 3, 1, 2).getProcess(2).manager
	manager.QueueReports(0, 1)
	reports, requeue := manager.CollectReports(2)
	require.Len(t, reports, 2)
	requeue()
	reports, _ = manager.CollectReports(10)
	require.Len(t, reports, 3)
	require.Equal(t, uint64(1), reports[0].Route.LeaderStoreId)
}

func TestLeaderTurnsToOtherFollowerWhenUrgentOneIsSilent(t *testing.T) {
	cluster, key := startWithRanges(t, 3), makeKey(0)
	for _, silentStoreID := range []uint64{2, 3, 2} {
		cluster.network.blockedLinks.Clear()
		cluster.changeRange(key, cluster.makeTransfer(1))
		cluster.requireConsistency()
		count := cluster.incrementCounter(key)
		cluster.waitUntilQuiescent()
		cluster.isolateStore(silentStoreID)
		actualCount, err := cluster.getProcess(1).readCounter(t.Context(), cluster.findRange(key), key, ReadFromLeader)
		require.NoError(t, err)
		require.Equal(t, count, actualCount)
		require.Greater(t, cluster.incrementCounter(key), count)
	}
}

func TestFollowerReportsSplitChild(t *testing.T) {
	cluster, key := startWithRanges(t, 3), makeKey(0)
	cluster.changeRange(key, cluster.makeTransfer(1))
	cluster.changeRange(key, cluster.makeSplit(makeKey(10)))
	cluster.waitUntil("store 2 applies the split", func() (err error) {
		cluster.inspectStore(2, func(manager *Manager) {
			if manager.registry.GetReplicaCount() < 2 {
				err = errors.New("no child")
			}
		})
		return err
	})
	reports, _ := cluster.getProcess(2).manager.CollectReports(10)
	require.True(t, slices.ContainsFunc(reports, func(report *pb.RangeReport) bool { return report.Route.Range.Span.ContainsKey(makeKey(10)) }))
}

// pausableRuntime delays the callbacks of its timers while timerGate is write-locked.
type pausableRuntime struct {
	concurrency.Runtime
	timerGate sync.RWMutex
}

func (runtime *pausableRuntime) AfterFunc(delay time.Duration, callback func()) concurrency.Timer {
	return runtime.Runtime.AfterFunc(delay, func() {
		runtime.timerGate.RLock()
		defer runtime.timerGate.RUnlock()
		callback()
	})
}

func TestLeaderRefusesWritesBeyondItsBacklog(t *testing.T) {
	t.Parallel()
	runtime := &pausableRuntime{Runtime: concurrency.System}
	cluster, key := startCluster(t, 3, func(config *Config) { config.TickInterval, config.Runtime = DefaultTickInterval, runtime }), makeKey(1)
	cluster.createRanges(nil, 1, 2, 3)
	cluster.incrementCounter(key)
	cluster.changeRange(key, cluster.makeTransfer(1))
	// The burst occupies the leader's event loop. If ticks continued, its peers would replace it on a busy machine.
	runtime.timerGate.Lock()
	resumeTimers := sync.OnceFunc(runtime.timerGate.Unlock)
	defer resumeTimers()
	expectedCount, descriptor := cluster.incrementCounter(key), cluster.findRange(key)
	results, manager := make(chan error, 3*multiraft.MaxBacklogCount), cluster.getProcess(1).manager
	// Requests that start during an iteration all arrive in the next one.
	cluster.inspectStore(1, func(*Manager) {
		for range cap(results) {
			manager.StartProposal(descriptor.MakeHeader(), makeIncrement(key), func(_ *pb.KVResponse, err error) { results <- err })
		}
	})
	overloadCount := 0
	for range cap(results) {
		if err := <-results; pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_OVERLOADED {
			overloadCount++
		} else {
			require.NoError(t, err)
			expectedCount++
		}
	}
	resumeTimers()
	require.GreaterOrEqual(t, overloadCount, multiraft.MaxBacklogCount)
	require.Less(t, overloadCount, cap(results))
	cluster.requireCounter(key, expectedCount)
}
