// Package replica replicates the ranges of one store with one etcd-Raft group per range.
//
// The event loop, which one goroutine at a time runs, owns all Raft state. It appends to the logs of
// all groups and never waits for a sync. Data commands are applied outside the loop. An idle group
// has no timer and sends no message; failures are detected per store, and only while something is
// expected from that store.
//
// Invariants:
//   - An append or a vote is acknowledged only after it is synced.
//   - Only synced entries are applied. Applied state and truncations share Pebble's write-ahead log,
//     so after a crash the log continues from the applied index.
//   - A command takes effect only if its epoch is the range's when it is applied.
//   - The spans of a store's replicas are disjoint. There is no replica without applied state.
//   - A range keeps its start key for life, and the epoch of the range that holds a key only rises.
//   - A replica is destroyed only on the evidence of a newer applied descriptor or a dropped
//     keyspace, and leaves a tombstone.
//   - A replica that may have lost state takes no part in its group before it has recovered.
//   - Ticks affect only progress.
package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/btree"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/raftlog"
	"rangefill/internal/store/readtracker"
)

// DefaultTickInterval is the default of Config.TickInterval.
const DefaultTickInterval = 100 * time.Millisecond

// Transport carries messages to other stores.
type Transport interface {
	// Send queues a batch without blocking. The batch may be lost, delayed or duplicated.
	Send(batch *pb.RaftBatch)
	// Flush transmits the queued batches without blocking. It is called outside the event loop, concurrently.
	Flush()
	// OpenSnapshotStream connects to ReceiveSnapshot on a store. The stream ends with ctx.
	OpenSnapshotStream(ctx context.Context, storeID uint64) (SnapshotSender, error)
}

// Config holds the dependencies of a Manager.
type Config struct {
	StoreID uint64
	// ProcessID is the id under which this process has registered with meta. 0 = unknown.
	ProcessID uint64
	// IsHistoryComplete means that the store has never forgotten anything, not even a whole replica:
	// it is new, or IsStateComplete has held at each of its starts.
	IsHistoryComplete bool
	// IsStateComplete means that the disk holds every vote and acknowledged entry of the previous process.
	IsStateComplete bool
	// FencedStoreIDs lists the peers to which the previous process has sent nothing that the disk lacks.
	FencedStoreIDs []uint64
	DB             *pebble.DB
	// PebbleOptions are those of DB. They select the format of the tables of a large snapshot.
	PebbleOptions *pebble.Options
	FS            vfs.FS
	// WAL holds the recent log entries. The manager replays, starts and closes it.
	WAL *raftlog.WAL
	// ScratchDirectory holds snapshots in transit. Open empties it.
	ScratchDirectory string
	StateMachine     StateMachine
	Transport        Transport
	// FlushResponses is called after the callbacks of a batch of requests, so that they can share a write.
	FlushResponses func()
	// LocateStores returns the stores that may hold key. A replica that has lost contact with its
	// group asks them whether it is obsolete. It may be nil.
	LocateStores func(ctx context.Context, key []byte) []uint64
	// GetTimestamp asks the oracle. One-phase commits need it.
	GetTimestamp func(ctx context.Context) (uint64, error)
	// TickInterval is the unit of all timeouts. 0 = DefaultTickInterval.
	TickInterval time.Duration
	// MaxLogBytes is the size above which a log is truncated although a replica needs it. 0 = 16 MiB.
	MaxLogBytes uint64
	// MaxSnapshotBatchBytes is the size above which a snapshot is installed as tables. 0 = 2 MiB.
	MaxSnapshotBatchBytes int
	Logger                *slog.Logger
}

// Manager holds the replicas of one store. Its exported methods are safe for concurrent use.
type Manager struct {
	config    Config
	sessionID uint64
	// lifetime ends when the manager stops.
	lifetime context.Context //nolint:containedctx // Bounds the tasks that the event loop starts.
	stop     context.CancelCauseFunc
	tasks    sync.WaitGroup

	events         eventQueue
	wal            *raftlog.WAL
	walSyncer      syncer
	databaseSyncer syncer
	taskState
	pins    statePins
	reports reportQueue
	// The slots are semaphores that bound the memory and the disk traffic of snapshots.
	outgoingSnapshotSlots chan struct{}
	incomingSnapshotSlots chan struct{}

	isDiskStalled atomic.Bool
	isDiskFull    atomic.Bool
	wasActive     atomic.Bool
	leaderCount   atomic.Int64
	// recoveringCount is the number of replicas that abstain.
	recoveringCount atomic.Int64
	recoveryReport  atomic.Pointer[recoveryReport]
	// pendingBatchCount is the number of received batches that the event loop has not handled.
	pendingBatchCount atomic.Int64

	// registryMutex guards the next three fields. The event loop is their only writer.
	registryMutex sync.RWMutex
	replicas      map[uint64]*replica
	replicasByKey *btree.BTreeG[*replica]
	// keyspaceReplicaCounts has an element per keyspace with replicas.
	keyspaceReplicaCounts map[uint32]int

	loopState
	// keyReads belongs to the event loop.
	keyReads readtracker.KeyReads
}

// loopState is the part of a Manager that only the event loop accesses.
type loopState struct {
	deferralState
	checkpointState
	tick      uint64
	isTickDue bool
	// nextID numbers proposals, reads and peer requests. It starts at a random value, so that a
	// response from before a restart matches nothing.
	nextID             uint64
	batch              *pebble.Batch
	dirtyReplicas      []*replica
	awakeReplicas      map[*replica]struct{}
	recoveringReplicas map[*replica]struct{}
	deferredWakes      []*replica
	peers              map[uint64]*peer
	peersWithBatch     []*peer
	calls              map[uint64]*peerCall
	earlyMessages      map[uint64]*earlyMessages
	fileFetches        map[string]map[uint64]receivedMessage
	// installs holds the spans that snapshots are overwriting, by range id.
	installs         map[uint64]*pb.Span
	droppedKeyspaces map[uint32]struct{}
	// auditKey is the start key of the replica that last checked whether it is obsolete.
	auditKey        []byte
	lastWarningTick uint64
	isStopping      bool
}

// ErrStopped is the cause with which a manager stops when its context ends.
var ErrStopped = errors.New("replication has stopped")

// Open loads the replicas in config.DB. They serve once Run is called.
func Open(config Config) (*Manager, error) {
	config.TickInterval = cmp.Or(config.TickInterval, DefaultTickInterval)
	config.MaxLogBytes = cmp.Or(config.MaxLogBytes, 16<<20)
	config.MaxSnapshotBatchBytes = cmp.Or(config.MaxSnapshotBatchBytes, 2<<20)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	manager := &Manager{
		config:         config,
		wal:            config.WAL,
		sessionID:      rand.Uint64() | 1,
		events:         eventQueue{standbySignal: make(chan struct{}, 1)},
		walSyncer:      syncer{queue: newMailbox[func()]()},
		databaseSyncer: syncer{queue: newMailbox[func()]()},
		taskState: taskState{
			urgentWorkers:     workerPool{queue: newMailbox[func()](), workerCount: 8, maxTaskCount: 4},
			backgroundWorkers: workerPool{queue: newMailbox[func()](), workerCount: 4, maxTaskCount: 64},
		},
		pins:                  statePins{counts: map[*pb.RangeState]int{}},
		reports:               reportQueue{changed: map[*replica]bool{}, urgent: make(chan struct{}, 1)},
		outgoingSnapshotSlots: make(chan struct{}, maxOutgoingSnapshotCount),
		incomingSnapshotSlots: make(chan struct{}, maxIncomingSnapshotCount),
		replicas:              map[uint64]*replica{},
		keyspaceReplicaCounts: map[uint32]int{},
		replicasByKey: btree.NewG(16, func(first, second *replica) bool {
			return bytes.Compare(first.startKey, second.startKey) < 0
		}),
		loopState: loopState{
			deferralState:      deferralState{deferralTimer: time.NewTimer(0)},
			tick:               1,
			nextID:             rand.Uint64() >> 1,
			batch:              config.DB.NewBatch(),
			awakeReplicas:      map[*replica]struct{}{},
			recoveringReplicas: map[*replica]struct{}{},
			peers:              map[uint64]*peer{},
			calls:              map[uint64]*peerCall{},
			earlyMessages:      map[uint64]*earlyMessages{},
			fileFetches:        map[string]map[uint64]receivedMessage{},
			installs:           map[uint64]*pb.Span{},
			droppedKeyspaces:   map[uint32]struct{}{},
		},
	}
	manager.lifetime, manager.stop = context.WithCancelCause(context.Background())
	if err := config.FS.RemoveAll(config.ScratchDirectory); err != nil {
		return nil, err
	}
	if err := config.FS.MkdirAll(config.ScratchDirectory, 0o700); err != nil {
		return nil, err
	}
	if err := manager.loadReplicas(); err != nil {
		return nil, err
	}
	manager.publishRecoveryReport()
	return manager, nil
}

// Run serves until ctx ends, and then returns nil, or until a local failure, which it returns.
func (manager *Manager) Run(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { manager.stop(ErrStopped) })()
	manager.tasks.Go(func() { manager.runSyncer(&manager.walSyncer, manager.syncWAL) })
	manager.tasks.Go(func() { manager.runSyncer(&manager.databaseSyncer, manager.wal.SyncDatabase) })
	manager.startWorkers(&manager.urgentWorkers)
	manager.startWorkers(&manager.backgroundWorkers)
	manager.runStandby()
	manager.tasks.Wait()
	_ = manager.batch.Close()
	manager.wal.Close()
	if cause := context.Cause(manager.lifetime); !errors.Is(cause, ErrStopped) {
		return cause
	}
	return nil
}

// SetDiskFull makes the store refuse, or again accept, the writes and snapshots that need space.
func (manager *Manager) SetDiskFull(isFull bool) {
	manager.isDiskFull.Store(isFull)
}

// TakeActivityFlag reports whether the store has had a request or a log entry since the last call.
func (manager *Manager) TakeActivityFlag() bool {
	return manager.wasActive.Swap(false)
}

// GetRecoveringCount returns the number of replicas that abstain until they have heard from their group.
func (manager *Manager) GetRecoveringCount() int {
	return int(manager.recoveringCount.Load())
}

// FillStatistics sets the replica count, the leader count, is_disk_stalled and the state of recovery.
func (manager *Manager) FillStatistics(statistics *pb.StoreStatistics) {
	manager.registryMutex.RLock()
	defer manager.registryMutex.RUnlock()
	statistics.ReplicaCount = uint64(len(manager.replicas))
	statistics.LeaderCount = uint64(manager.leaderCount.Load())
	statistics.IsDiskStalled = manager.isDiskStalled.Load()
	report := manager.recoveryReport.Load()
	statistics.RecoveringRangeIds, statistics.AwaitedStoreIds = report.rangeIDs, report.awaitedStoreIDs
}
