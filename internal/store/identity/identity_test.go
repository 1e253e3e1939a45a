package identity

import (
	"context"
	"crypto/rand"
	"os"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/raftlog"
)

const (
	peerID       = 2
	lastObserved = pb.DiskRecency_DISK_RECENCY_LAST_OBSERVED
	lastRecorded = pb.DiskRecency_DISK_RECENCY_LAST_RECORDED
)

type testProcess struct {
	*Identity
	disk *vfs.MemFS
}

type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any) {}

// startProcess stops short of EnableProofs.
func startProcess(t *testing.T, disk *vfs.MemFS, record *SyncRecord, recency pb.DiskRecency) testProcess {
	db, err := pebble.Open("db", &pebble.Options{FS: disk, Logger: silentLogger{pebble.DefaultLogger}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	identity, err := Open(t.Context(), Config{
		Gate:    clusterversion.NewGate(clusterversion.Current),
		Runtime: concurrency.System, ProcessID: concurrency.System.Uint64(),
		WAL: raftlog.WALConfig{FS: disk, Directory: "wal", DB: db, Random: concurrency.System},
		Register: func(context.Context, *pb.RegisterStoreRequest) (*pb.RegisterStoreResponse, error) {
			return &pb.RegisterStoreResponse{StoreId: 1, DiskRecency: recency}, nil
		},
		MapSyncRecord: func(string, uint64) *SyncRecord { return record },
	})
	require.NoError(t, err)
	return testProcess{identity, disk}
}

func startNewStore(t *testing.T) testProcess {
	return startProcess(t, vfs.NewCrashableMem(), new(SyncRecord), pb.DiskRecency_DISK_RECENCY_UNKNOWN)
}

func (process testProcess) copyDisk() *vfs.MemFS { return process.disk.CrashClone(vfs.CrashCloneCfg{}) }

func (process testProcess) rebootMachine(t *testing.T) testProcess {
	return startProcess(t, process.copyDisk(), new(SyncRecord), lastObserved)
}

func (process testProcess) advanceSequence(t *testing.T) {
	require.NoError(t, process.Advance(t.Context(), process.WAL.SyncDatabase))
}

func (process testProcess) exchangeHeartbeat(isPeerAlive bool) {
	process.ApplyHeartbeat(process.MakeHeartbeat(), &pb.HeartbeatResponse{Stores: []*pb.StoreAddress{{StoreId: peerID, IsAlive: isPeerAlive}}})
}

func TestStateIsCompleteOnlyWithProof(t *testing.T) {
	for name, test := range map[string]struct {
		isCleanStop, isRebooted, isCopy, isExpectedComplete bool
		recency                                             pb.DiskRecency
	}{
		"SIGKILL":                            {recency: lastObserved, isExpectedComplete: true},
		"SIGKILL of the whole cluster":       {recency: lastRecorded, isExpectedComplete: true},
		"clean stop and reboot":              {isCleanStop: true, isRebooted: true, recency: lastObserved, isExpectedComplete: true},
		"power loss":                         {isRebooted: true, recency: lastObserved},
		"recent copy":                        {isCopy: true, recency: lastObserved},
		"meta may be restored with the disk": {isCleanStop: true, isRebooted: true, recency: lastRecorded},
		"another process has served":         {isCleanStop: true},
	} {
		t.Run(name, func(t *testing.T) {
			first := startNewStore(t)
			disk, record := first.copyDisk(), first.syncRecord
			if first.advanceSequence(t); test.isCleanStop {
				require.NoError(t, first.RecordCleanStop())
			}
			if !test.isCopy {
				disk = first.copyDisk()
			}
			if test.isRebooted {
				record = new(SyncRecord)
			}
			proof := startProcess(t, disk, record, test.recency).Proof
			require.Equal(t, test.isExpectedComplete, proof.IsStateComplete, proof.Reason)
			require.Equal(t, test.isExpectedComplete, proof.IsHistoryComplete)
		})
	}
}

func TestStartWithoutProofOffersNoneBeforeReplicasAreMarked(t *testing.T) {
	second := startNewStore(t).rebootMachine(t)
	third := startProcess(t, second.copyDisk(), second.syncRecord, lastObserved)
	require.False(t, third.Proof.IsStateComplete)
	third.EnableProofs()
	proof := startProcess(t, third.copyDisk(), third.syncRecord, lastObserved).Proof
	require.True(t, proof.IsStateComplete)
	require.False(t, proof.IsHistoryComplete)
}

func TestFencedPeerIsBlockedUntilMetaHasPersistedWithdrawal(t *testing.T) {
	for name, announceReturn := range map[string]func(testProcess){
		"meta lists the peer as alive": func(process testProcess) { process.exchangeHeartbeat(true) },
		"the peer sends a message":     func(process testProcess) { process.Fences.AdmitBatch(&pb.RaftBatch{ToStoreId: peerID, EchoedTick: 1}) },
	} {
		t.Run(name, func(t *testing.T) {
			process, batch := startNewStore(t), &pb.RaftBatch{ToStoreId: peerID}
			process.exchangeHeartbeat(false)
			process.advanceSequence(t)
			for range 2 {
				process = process.rebootMachine(t)
				require.Equal(t, []uint64{peerID}, process.Proof.FencedStoreIDs)
				require.False(t, process.Fences.AdmitBatch(batch))
			}
			announceReturn(process)
			process.advanceSequence(t)
			require.Empty(t, process.rebootMachine(t).Proof.FencedStoreIDs)
			require.False(t, process.Fences.AdmitBatch(batch))
			require.True(t, process.MakeHeartbeat().ShouldPersistSequence)
			process.exchangeHeartbeat(true)
			require.True(t, process.Fences.AdmitBatch(batch))
		})
	}
}

func TestReleasedFenceAdmitsOnlyBatchesToLatestProcess(t *testing.T) {
	process := startNewStore(t)
	process.exchangeHeartbeat(false)
	process.advanceSequence(t)
	process.exchangeHeartbeat(true)
	process.advanceSequence(t)
	process.ApplyHeartbeat(process.MakeHeartbeat(), &pb.HeartbeatResponse{Stores: []*pb.StoreAddress{{StoreId: peerID, IsAlive: true, StartSequence: 20}}})
	process.ApplyHeartbeat(process.MakeHeartbeat(), &pb.HeartbeatResponse{})
	require.False(t, process.Fences.AdmitBatch(&pb.RaftBatch{ToStoreId: peerID, AddresseeStartSequence: 19}))
	require.True(t, process.Fences.AdmitBatch(&pb.RaftBatch{ToStoreId: peerID, AddresseeStartSequence: 20}))
}

func TestSyncRecordOutlivesItsMapping(t *testing.T) {
	if _, err := os.Stat("/proc/sys/kernel/random/boot_id"); err != nil {
		t.Skip("requires Linux")
	}
	clusterID, directory := rand.Text(), t.TempDir()
	var mapped *SyncRecord
	// Each call stands for a new process, after the exit of the previous one.
	mapRecord := func(storeID uint64) *SyncRecord {
		if mapped != nil {
			require.NoError(t, syscall.Munmap(unsafe.Slice((*byte)(unsafe.Pointer(mapped)), unsafe.Sizeof(*mapped))))
		}
		var err error
		mapped, err = MapSyncRecord("", directory, clusterID, storeID)
		require.NoError(t, err)
		return mapped
	}
	mapRecord(1).assignTo(7, 0, raftlog.SyncCounts{FrameCount: 8, DatabaseSyncCount: 9})
	_, err := MapSyncRecord("", t.TempDir(), clusterID, 1)
	require.ErrorIs(t, err, syscall.EWOULDBLOCK, "a copy gets no proof while the original runs")
	processID, counts := mapRecord(1).load()
	require.Equal(t, [3]uint64{7, 8, 9}, [3]uint64{processID, counts.FrameCount, counts.DatabaseSyncCount})
	require.NoError(t, os.Remove(directory))
	require.Zero(t, mapRecord(2).processID.Load())
	require.EqualValues(t, 7, mapRecord(1).processID.Load(), "the directory may only be unmounted")
}

func TestRecordThatLastProcessCouldNotMapIsNoSignOfLoss(t *testing.T) {
	first := startNewStore(t)
	second := first.rebootMachine(t)
	second.EnableProofs()
	proof := startProcess(t, second.copyDisk(), first.syncRecord, lastObserved).Proof
	require.True(t, proof.HasNoSignOfLoss, proof.Reason)
	require.False(t, proof.IsStateComplete)
	require.False(t, startProcess(t, first.copyDisk(), second.syncRecord, lastObserved).Proof.HasNoSignOfLoss, "the disk precedes the record")
}

func TestMappingWaitsForMemoryOfDeadProcess(t *testing.T) {
	if _, err := os.Stat("/proc/sys/kernel/random/boot_id"); err != nil {
		t.Skip("requires Linux")
	}
	recordDirectory := t.TempDir()
	previous, err := MapSyncRecord(recordDirectory, t.TempDir(), "cluster", 1)
	require.NoError(t, err)
	time.AfterFunc(100*time.Millisecond, func() { _ = syscall.Munmap(unsafe.Slice((*byte)(unsafe.Pointer(previous)), unsafe.Sizeof(*previous))) })
	_, err = MapSyncRecord(recordDirectory, t.TempDir(), "cluster", 1)
	require.NoError(t, err)
}

func TestInterruptedStartKeepsSignOfLossInRecord(t *testing.T) {
	first := startNewStore(t)
	oldDisk := first.copyDisk()
	first.advanceSequence(t)
	second := startProcess(t, oldDisk, first.syncRecord, lastObserved)
	require.False(t, second.Proof.HasNoSignOfLoss)
	require.False(t, startProcess(t, second.copyDisk(), first.syncRecord, lastObserved).Proof.HasNoSignOfLoss)
}
