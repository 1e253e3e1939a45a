package multiraft

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/raftlog"
)

// runPrewrite returns the error code of a prewrite on store 1.
func (cluster *testCluster) runPrewrite() pb.ErrorCode {
	leader, client := cluster.getStore(1), &testClient{}
	request, prewrite := &Request{Client: client}, &pb.DataCommand{Command: &pb.DataCommand_Prewrite{Prewrite: &pb.PrewriteRequest{}}}
	require.Nil(cluster.t, request.SetCommand(&pb.RaftCommand{Epoch: 1, Command: &pb.RaftCommand_Data{Data: prewrite}}))
	leader.addEvent(func() { leader.getReplica().SubmitRequest(request) })
	for client.result == nil {
		cluster.runTicks(1)
	}
	return client.result.Rejection.GetCode()
}

func TestLeaderRefusesWritesForFullFollowers(t *testing.T) {
	cluster := startNewRange(t)
	cluster.getStore(2).core.Status.IsDiskFull.Store(true)
	cluster.getStore(3).core.Status.IsDiskFull.Store(true)
	require.True(t, cluster.tryWrite())
	require.Equal(t, pb.ErrorCode_ERROR_CODE_DISK_FULL, cluster.runPrewrite())
	cluster.runTicks(peerTimeoutTicks)
	cluster.getStore(3).core.Status.IsDiskFull.Store(false)
	cluster.runTicks(peerTimeoutTicks)
	require.Zero(t, cluster.runPrewrite())
}

func TestExhaustedFollowerGetsEntriesOnlyForQuorum(t *testing.T) {
	cluster := startNewRange(t)
	follower := cluster.getStore(3)
	follower.core.Status.IsDiskFull.Store(true)
	follower.core.Status.IsDiskExhausted.Store(true)
	require.True(t, cluster.tryWrite())
	lastIndex := follower.getReplica().log.Record.LastIndex
	require.Zero(t, cluster.runPrewrite())
	cluster.runTicks(peerTimeoutTicks)
	require.Equal(t, lastIndex, follower.getReplica().log.Record.LastIndex)
	cluster.getStore(2).core = nil
	require.True(t, cluster.tryWrite())
}

func TestExhaustedFollowerBehindTruncatedLogIsReported(t *testing.T) {
	cluster := startNewRange(t)
	require.True(t, cluster.tryWrite())
	leader, follower := cluster.getStore(1), cluster.getStore(3)
	follower.core.Status.IsDiskFull.Store(true)
	follower.core.Status.IsDiskExhausted.Store(true)
	leader.core.config.MaxLogBytes = 1
	for range 10 {
		require.True(t, cluster.tryWrite())
	}
	cluster.runTicks(2 * snapshotRetryTicks)
	voters := leader.core.collectLaggingVoters()
	require.Len(t, voters, 1)
	require.EqualValues(t, 3, voters[0].StoreId)
}

// writeBacklog commits entries while store 3 has an exhausted disk, and returns the last index of that store.
func (cluster *testCluster) writeBacklog() (lastIndex uint64) {
	require.True(cluster.t, cluster.tryWrite())
	follower := cluster.getStore(3)
	follower.core.Status.IsDiskFull.Store(true)
	follower.core.Status.IsDiskExhausted.Store(true)
	for range 40 {
		require.True(cluster.t, cluster.tryWrite())
	}
	cluster.runTicks(2 * applyDeferralTicks)
	return follower.getReplica().log.Record.LastIndex
}

func TestBacklogForQuorumWaitsForSpace(t *testing.T) {
	cluster := startNewRange(t)
	lastIndex, follower := cluster.writeBacklog(), cluster.getStore(3)
	follower.diskUsage, cluster.getStore(2).core = &vfs.DiskUsage{AvailBytes: MinAvailableBytes + 100}, nil
	follower.core.reserveBacklogBytes = maxReserveBacklogBytes
	cluster.runTicks(4 * peerTimeoutTicks)
	require.Equal(t, lastIndex, follower.getReplica().log.Record.LastIndex)
	require.Len(t, cluster.getStore(1).core.collectLaggingVoters(), 1)
	follower.diskUsage.AvailBytes += 1 << 20
	require.True(t, cluster.tryWrite())
}

func TestSmallBacklogForQuorumUsesReserve(t *testing.T) {
	cluster := startNewRange(t)
	cluster.writeBacklog()
	cluster.getStore(3).diskUsage, cluster.getStore(1).core = &vfs.DiskUsage{AvailBytes: MinAvailableBytes / 2}, nil
	require.True(t, cluster.tryWrite())
	require.Positive(t, cluster.getStore(3).core.reserveBacklogBytes)
}

// The cluster completes no snapshot, so store 3 can rejoin the quorum only through the log of store 2.
func TestLogSmallerThanRangeIsRetainedForFullDisk(t *testing.T) {
	for name, test := range map[string]struct {
		rangeBytes, availableBytes uint64
		isRetained                 bool
	}{
		"large range":   {1 << 20, 1 << 30, true},
		"small range":   {100, 1 << 30, false},
		"own disk full": {1 << 20, 1 << 27, false},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startNewRange(t)
			for _, store := range cluster.stores {
				store.core.config.MaxLogBytes, store.diskUsage = 300, &vfs.DiskUsage{AvailBytes: test.availableBytes, TotalBytes: 1 << 30}
				store.getReplica().applied.State.DeltaStatistics = &pb.DeltaStatistics{SizeBytes: test.rangeBytes}
			}
			cluster.writeBacklog()
			cluster.getStore(1).core = nil
			require.Equal(t, test.isRetained, cluster.tryWrite())
		})
	}
}

func TestRestartOnFullDiskCopiesNoAppliedEntryToDatabase(t *testing.T) {
	store := newCluster(t, 3).getStore(1)
	store.writeReplica(makeDescriptor(3), nil, 2)
	core := New(Config{StoreID: 1, Storage: store, Driver: store, GetDiskUsage: func() *vfs.DiskUsage { return &vfs.DiskUsage{AvailBytes: MinAvailableBytes + 4000} }})
	core.LoadReplica(store.record, store.applied)
	for index := uint64(initialIndex + 1); index <= initialIndex+3; index++ {
		core.ReplayEntry(raftlog.WALEntry{RangeID: 1, ReplicaID: 1, Entry: &raftpb.Entry{Index: &index, Term: new(uint64(initialTerm)), Data: make([]byte, 1000)}})
	}
	require.NoError(t, core.FinishLoading())
	record := &pb.LogRecord{}
	require.NoError(t, raftlog.ReadMessage(store.db, raftlog.MakeRecordKey(1, raftlog.LogRecordKind), record))
	require.EqualValues(t, initialIndex+2, record.TruncatedIndex)
	require.EqualValues(t, initialIndex+3, record.LastIndex)
}

func TestFailedTransferFromFullDiskIsRetryable(t *testing.T) {
	cluster := startNewRange(t)
	require.True(t, cluster.tryWrite())
	cluster.runTicks(maxParkedTicks + 1)
	leader := cluster.getStore(1)
	rejection := leader.getReplica().requests.handOverFromFullDisk(&Request{startTick: leader.core.tick - maxParkedTicks - 1})
	require.Equal(t, pb.ErrorCode_ERROR_CODE_UNAVAILABLE, rejection.GetCode())
}
