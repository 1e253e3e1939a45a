package multiraft

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"rangefill/internal/store/timestampcache"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/raftlog"
)

const testKeyspaceID = 7

// testCluster runs cores on one goroutine. Messages and syncs take one iteration, and commands have no effect.
type testCluster struct {
	t      *testing.T
	stores []*testStore
	random *rand.Rand
	// filterBatch sees every sent batch, and drops it by returning false.
	filterBatch func(*pb.RaftBatch) bool
}

// testStore implements Storage and Driver. A call of a missing Driver method fails the test.
type testStore struct {
	Driver
	*pebble.Batch
	cluster *testCluster
	storeID uint64
	db      *pebble.DB
	wal     *raftlog.WAL
	// core is nil while the store is down.
	core   *Core
	events []func()
	// record and applied describe the replica that startStore loads.
	record  *pb.LogRecord
	applied AppliedState
	// startSequences is what meta returns at the next start.
	startSequences map[uint64]uint64
	// isDiskHung keeps new syncs from finishing. It also stops the deferral timer, which would restart without end.
	isDiskHung bool
	// isFileMissing applies to the files of all ingests.
	isFileMissing bool
	// diskUsage may be nil.
	diskUsage *vfs.DiskUsage
	// appliedData holds the data of the applied entries, in log order.
	appliedData [][]byte
	// isApplyPaused makes the next task wait in pausedTask until resumeApply.
	isApplyPaused bool
	pausedTask    *ApplyTask
}

type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any) {}

func newCluster(t *testing.T, storeCount int) *testCluster {
	cluster := &testCluster{t: t, random: rand.New(rand.NewPCG(1, 1)), filterBatch: func(*pb.RaftBatch) bool { return true }}
	for index := range storeCount {
		fileSystem := vfs.NewMem()
		db, err := pebble.Open("db", &pebble.Options{FS: fileSystem, Logger: silentLogger{pebble.DefaultLogger}})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, db.Close()) })
		wal, err := raftlog.OpenWAL(raftlog.WALConfig{FS: fileSystem, Directory: "wal", DB: db, Random: cluster.random})
		require.NoError(t, err)
		cluster.stores = append(cluster.stores, &testStore{Batch: db.NewBatch(), cluster: cluster, storeID: uint64(index + 1), db: db, wal: wal})
	}
	return cluster
}

func makeDescriptor(voterCount uint64) *pb.RangeDescriptor {
	descriptor := &pb.RangeDescriptor{RangeId: 1, Span: keys.MakeKeyspaceSpan(testKeyspaceID), Epoch: 1, NextReplicaId: voterCount + 1}
	for index := range voterCount {
		descriptor.Replicas = append(descriptor.Replicas, &pb.Replica{StoreId: index + 1, ReplicaId: index + 1})
	}
	return descriptor
}

// startNewRange returns three running stores with an empty range.
func startNewRange(t *testing.T) *testCluster {
	cluster := newCluster(t, 3)
	for _, store := range cluster.stores {
		store.writeReplica(makeDescriptor(3), nil, 0)
		store.startStore(RestartProof{IsHistoryComplete: true})
	}
	return cluster
}

func (cluster *testCluster) getStore(storeID uint64) *testStore {
	return cluster.stores[storeID-1]
}

// writeReplica stores a log with entries, of which descriptor reflects the first appliedCount.
func (store *testStore) writeReplica(descriptor *pb.RangeDescriptor, entries []*raftpb.Entry, appliedCount int) {
	store.record = &pb.LogRecord{
		ReplicaId: descriptor.FindReplica(store.storeID).ReplicaId, Term: initialTerm, CommitIndex: initialIndex,
		TruncatedIndex: initialIndex, TruncatedTerm: initialTerm, LastIndex: initialIndex, LastTerm: initialTerm,
	}
	for position, entry := range entries {
		entry.Index, entry.Term = new(uint64(initialIndex+1+position)), new(uint64(initialTerm))
	}
	_, err := store.AppendToLog(store.OpenLog(descriptor.RangeId, store.record), entries)
	require.NoError(store.cluster.t, errors.Join(err, store.CommitBatch()))
	store.applied = AppliedState{State: &pb.RangeState{Range: descriptor}, Index: uint64(initialIndex + appliedCount), Term: initialTerm}
}

func (store *testStore) startStore(proof RestartProof) {
	store.core = New(Config{
		StoreID: store.storeID, Proof: proof, MaxLogBytes: 1 << 20, TickInterval: 100 * time.Millisecond, Seed: store.cluster.random.Uint64(),
		StartSequences: store.startSequences, Storage: store, Driver: store, Logger: slog.New(slog.DiscardHandler),
		GetDiskUsage: func() *vfs.DiskUsage { return store.diskUsage },
	})
	store.core.LoadReplica(store.record.CloneVT(), store.applied)
	require.NoError(store.cluster.t, store.core.FinishLoading())
}

func (store *testStore) getReplica() *Replica {
	return store.core.FindReplica(1)
}

func (cluster *testCluster) runTicks(tickCount int) {
	for range tickCount {
		for _, store := range cluster.stores {
			store.addEvent(func() { store.core.Tick() })
		}
		for hasRun := true; hasRun; {
			hasRun = false
			for _, store := range cluster.stores {
				if events := store.events; len(events) > 0 {
					store.events, hasRun = nil, true
					require.NoError(cluster.t, store.core.RunIteration(events))
				}
			}
		}
	}
}

type testClient struct{ result *Result }

func (client *testClient) FinishInLoop(result Result)     { client.result = &result }
func (client *testClient) FinishAfterApply(result Result) { client.result = &result }

func (store *testStore) submitWrite() *testClient {
	return store.submitCommand(&pb.DataCommand{Command: &pb.DataCommand_Seal{Seal: &pb.Empty{}}})
}

func (store *testStore) submitCommand(command *pb.DataCommand) *testClient {
	client := &testClient{}
	request := &Request{Client: client}
	require.Nil(store.cluster.t, request.SetCommand(&pb.RaftCommand{Epoch: store.getReplica().getDescriptor().Epoch, Command: &pb.RaftCommand_Data{Data: command}}))
	store.addEvent(func() { store.getReplica().SubmitRequest(request) })
	return client
}

// tryWrite proposes a command on each running store in turn, for several election timeouts.
func (cluster *testCluster) tryWrite() (isAcknowledged bool) {
	for range 30 {
		for _, store := range cluster.stores {
			if store.core == nil {
				continue
			}
			client := store.submitWrite()
			for client.result == nil {
				cluster.runTicks(1)
			}
			if client.result.Rejection == nil {
				return true
			}
		}
	}
	return false
}

func (store *testStore) addEvent(event func()) {
	if store.core != nil {
		store.events = append(store.events, event)
	}
}

func (store *testStore) CommitBatch() error {
	defer store.Reset()
	return store.Commit(pebble.NoSync)
}

func (store *testStore) OpenLog(rangeID uint64, record *pb.LogRecord) *raftlog.Log {
	return raftlog.New(store.db, rangeID, record)
}

func (store *testStore) AppendToLog(log *raftlog.Log, entries []*raftpb.Entry) (bool, error) {
	return log.Append(store.Batch, store.wal, entries)
}

func (*testStore) ReadTombstone(uint64) (*pb.RangeTombstone, error) { return nil, nil }
func (*testStore) ClearSpan(*pb.Span) error                         { return nil }
func (store *testStore) HasFile(*pb.FileReference) bool             { return !store.isFileMissing }
func (*testStore) FetchFile(*pb.FileReference, []uint64)            {}
func (*testStore) ReportReplica(*Replica, bool)                     {}
func (*testStore) SendSnapshot(*Replica, *pb.Replica) func()        { return func() {} }
func (*testStore) LocateStores(*Replica, []byte)                    {}
func (*testStore) FinishAbandonedChange(*Replica, AppliedState)     {}

func (store *testStore) SendBatch(batch *pb.RaftBatch) {
	if target, batch := store.cluster.getStore(batch.ToStoreId), batch.CloneVT(); store.cluster.filterBatch(batch) {
		target.addEvent(func() { target.core.HandleBatch(batch) })
	}
}

func (store *testStore) StartSync(target SyncTarget) {
	if !store.isDiskHung {
		store.addEvent(func() { store.core.FinishSync(target) })
	}
}

func (*testStore) RequestTimestamp(*timestampcache.LowWaterMarkRequest) {}

func (store *testStore) StartDeferralTimer() {
	if !store.isDiskHung {
		store.addEvent(store.core.EndDeferral)
	}
}

func (store *testStore) resumeApply() {
	task := store.pausedTask
	if store.isApplyPaused, store.pausedTask = false, nil; task != nil {
		store.StartApply(task)
	}
}

func (store *testStore) StartApply(task *ApplyTask) {
	if store.isApplyPaused {
		store.pausedTask = task
		return
	}
	store.addEvent(func() {
		for _, entry := range task.Entries {
			task.Applied.Index, task.Applied.Term = entry.GetIndex(), entry.GetTerm()
			store.appliedData = append(store.appliedData, entry.Data)
		}
		require.NoError(store.cluster.t, task.Replica.CommitAndPublish(task.Applied, store.CommitBatch))
		for position, proposal := range task.Proposals {
			if proposal != nil {
				proposal.Client.FinishAfterApply(Result{Index: task.Entries[position].GetIndex()})
			}
		}
		task.Finish(nil)
	})
}
