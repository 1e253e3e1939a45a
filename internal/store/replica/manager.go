// Package replica runs the replication of one store. Package multiraft makes the decisions; this one
// drives it with an event loop, and supplies the database, the log syncs, the timers, the application
// of data commands, the snapshot streams and the coordinators of range changes.
//
// Invariants:
//   - One goroutine at a time runs the event loop, and never waits there for a sync or a peer.
//   - All goroutines, timers, waits and random values come from Config.Runtime, so that a simulation
//     can run the package deterministically.
package replica

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/multiraft"
	"rangefill/internal/store/raftlog"
)

const (
	// DefaultTickInterval is the default of Config.TickInterval.
	DefaultTickInterval = 100 * time.Millisecond
	// maxPendingBatchCount bounds the memory of received batches while the event loop is blocked.
	maxPendingBatchCount = 1 << 14
)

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
	// StartSequences is as in multiraft.Config.
	StartSequences map[uint64]uint64
	multiraft.RestartProof
	DB *pebble.DB
	// IsDatabaseDamaged reports whether a table of DB is known to be damaged. It may be nil.
	IsDatabaseDamaged func() bool
	// PebbleOptions are those of DB. They select the format of the tables of a large snapshot.
	PebbleOptions *pebble.Options
	FS            vfs.FS
	// GetDiskUsage is as in multiraft.Config.
	GetDiskUsage func() *vfs.DiskUsage
	// WAL holds the recent log entries. The manager replays, starts and closes it.
	WAL *raftlog.WAL
	// ScratchDirectory holds snapshots in transit. Open empties it.
	ScratchDirectory string
	StateMachine     StateMachine
	Transport        Transport
	// FlushResponses is called after the callbacks of a batch of requests, so that they can share a write.
	FlushResponses func()
	// RecordSync takes the duration of each sync of the WAL. It may be nil.
	RecordSync func(time.Duration)
	// LocateStores returns the stores that may hold key. A replica that has lost contact with its
	// group asks them whether it is obsolete. It may be nil.
	LocateStores func(ctx context.Context, key []byte) []uint64
	// LookupRanges returns applied descriptors that overlap span. They may be outdated or incomplete.
	LookupRanges func(ctx context.Context, span *pb.Span) []*pb.RangeDescriptor
	// GetTimestamp asks the oracle. One-phase commits need it.
	GetTimestamp func(ctx context.Context) (uint64, error)
	// TickInterval is the unit of all timeouts. 0 = DefaultTickInterval.
	TickInterval time.Duration
	// MaxLogBytes is the size above which a log is truncated although a replica needs it. 0 = 16 MiB.
	MaxLogBytes uint64
	// MaxSnapshotBatchBytes is the size above which a snapshot is installed as tables. 0 = 2 MiB.
	MaxSnapshotBatchBytes int
	// Runtime is concurrency.System if nil.
	Runtime concurrency.Runtime
	Logger  *slog.Logger
}

// Manager holds the replicas of one store. Its exported methods are safe for concurrent use.
type Manager struct {
	config Config
	*eventLoop
	// registry and status are the parts of the core that any goroutine may use.
	registry *multiraft.Registry
	status   *multiraft.StoreStatus

	storage *storage
	syncers [2]syncer
	// startPollerTimer, if set, replaces the deferral timer. It belongs to the event loop.
	startPollerTimer func(delay time.Duration)
	snapshots        snapshotStreams
	pins             statePins
	reports          reportQueue
	// pendingBatchCount is the number of received batches that the event loop has not handled.
	pendingBatchCount atomic.Int64
	// quorumSnapshotCount counts the incoming snapshots with is_needed_for_quorum.
	quorumSnapshotCount atomic.Int32
}

// Open loads the replicas in config.DB. They serve once Run is called.
func Open(config Config) (*Manager, error) {
	config.TickInterval = cmp.Or(config.TickInterval, DefaultTickInterval)
	config.MaxSnapshotBatchBytes = cmp.Or(config.MaxSnapshotBatchBytes, 2<<20)
	config.Logger, config.Runtime = cmp.Or(config.Logger, slog.Default()), cmp.Or(config.Runtime, concurrency.System)
	manager := &Manager{
		config:  config,
		storage: &storage{Batch: config.DB.NewBatch(), db: config.DB, wal: config.WAL, stateMachine: config.StateMachine, isDatabaseDamaged: config.IsDatabaseDamaged},
		pins:    statePins{counts: map[*pb.RangeState]int{}},
		reports: reportQueue{isRouteChanged: map[*multiraft.Replica]bool{}, urgent: config.Runtime.NewSignal()},
	}
	core := multiraft.New(multiraft.Config{
		StoreID: config.StoreID, ProcessID: config.ProcessID, MaxLogBytes: cmp.Or(config.MaxLogBytes, 16<<20), Seed: config.Runtime.Uint64(),
		Proof: config.RestartProof, GetDiskUsage: config.GetDiskUsage, TickInterval: config.TickInterval,
		StartSequences: config.StartSequences, Storage: manager.storage, Driver: coreDriver{manager}, Logger: config.Logger,
	})
	manager.eventLoop, manager.registry, manager.status = newEventLoop(&manager.config, core), &core.Registry, &core.Status
	manager.snapshots = makeSnapshotStreams(manager)
	for target := range manager.syncers {
		manager.syncers[target] = syncer{manager: manager, target: multiraft.SyncTarget(target)}
	}
	if err := errors.Join(config.FS.RemoveAll(config.ScratchDirectory), config.FS.MkdirAll(config.ScratchDirectory, 0o700)); err != nil {
		return nil, err
	}
	if err := manager.storage.loadReplicas(core); err != nil {
		return nil, err
	}
	return manager, nil
}

// Run serves until ctx ends, and then returns nil, or until a local failure, which it returns.
func (manager *Manager) Run(ctx context.Context) error {
	err := manager.runUntilStopped(ctx)
	_ = manager.storage.Close()
	manager.config.WAL.Close()
	return err
}

// Poller waits for I/O on a goroutine that calls ProcessEvents after each batch of callbacks.
type Poller interface {
	raftlog.DurableWriter
	NewTimer(onExpiry func()) (start func(delay time.Duration), err error)
}

// AttachPoller moves the log's syncs and the deferral timer to the goroutine that reads the sockets,
// so that a write needs no other goroutine. The poller may close once the manager is stopping.
func (manager *Manager) AttachPoller(poller Poller) {
	endDeferral := manager.core.EndDeferral
	startTimer, err := poller.NewTimer(func() { manager.events.addEvents(endDeferral) })
	if err != nil {
		startTimer = nil
	}
	manager.events.postEvents(func() { manager.syncers[multiraft.SyncWAL].writer, manager.startPollerTimer = poller, startTimer })
}

// QueueBatch accepts a batch from another store and keeps it. The caller then calls ProcessEvents.
func (manager *Manager) QueueBatch(batch *pb.RaftBatch) {
	if batch.ToStoreId != manager.config.StoreID || manager.status.IsDiskStalled.Load() ||
		manager.pendingBatchCount.Load() >= maxPendingBatchCount {
		return
	}
	manager.pendingBatchCount.Add(1)
	manager.events.addEvents(func() {
		manager.pendingBatchCount.Add(-1)
		manager.core.HandleBatch(batch)
	})
}

// ReportDisconnection tells the manager that the stream to a store has broken or, if isRefused,
// that a new one could not be opened.
func (manager *Manager) ReportDisconnection(storeID uint64, isRefused bool) {
	manager.events.postEvents(func() { manager.core.HandleDisconnection(storeID, isRefused) })
}

// UpdateStores passes on meta's store list.
func (manager *Manager) UpdateStores(stores []*pb.StoreAddress) {
	manager.events.postEvents(func() { manager.core.UpdateStores(stores) })
}

// AnnounceFences reports that the transport drops all batches to storeIDs, which the disk lists at diskSequence.
func (manager *Manager) AnnounceFences(storeIDs []uint64, diskSequence uint64) {
	manager.events.postEvents(func() { manager.core.AnnounceFences(storeIDs, diskSequence) })
}

// ReportRebuild implements Ranges.
func (manager *Manager) ReportRebuild(rangeID uint64) {
	if replica := manager.registry.FindReplica(rangeID); replica != nil {
		manager.events.postEvents(replica.ReportRebuild)
	}
}

// ReportDamage implements Ranges.
func (manager *Manager) ReportDamage(rangeID uint64, file *pb.FileReference) {
	if replica := manager.registry.FindReplica(rangeID); replica != nil {
		manager.events.postEvents(func() { replica.ReportDamage(file) })
	}
}

// HandOverLeadership stops this store from campaigning and transfers its leaders, for a graceful
// stop. It returns when none is left that has a live successor, or when ctx ends.
func (manager *Manager) HandOverLeadership(ctx context.Context) {
	for ctx.Err() == nil {
		remainingCount, err := callLoop(ctx, manager, func(finish func(int)) { finish(manager.core.HandOverLeadership()) })
		if err != nil || remainingCount == 0 {
			return
		}
		manager.sleepTicks(ctx, 1)
	}
}

// IsLeader implements Ranges.
func (manager *Manager) IsLeader(rangeID uint64) bool {
	replica := manager.registry.FindReplica(rangeID)
	return replica != nil && replica.IsLeader()
}

// VisitStates implements Ranges.
func (manager *Manager) VisitStates(visit func(state *pb.RangeState, isLeader bool)) {
	for _, replica := range manager.registry.ListReplicas() {
		visit(replica.GetPublishedState().State, replica.IsLeader())
	}
}

// SetDiskFull makes the store refuse, or again accept, the writes and snapshots that need space.
func (manager *Manager) SetDiskFull(isFull bool) {
	manager.status.IsDiskFull.Store(isFull)
}

// SetDiskExhausted asks the leaders to send this store only the entries that a quorum needs, or all again.
func (manager *Manager) SetDiskExhausted(isExhausted bool) {
	manager.status.IsDiskExhausted.Store(isExhausted)
}

// SetPacketLoss makes the store hand its leaders over if share is much higher than its peers'.
func (manager *Manager) SetPacketLoss(share float64) {
	manager.status.RetransmittedPerMillion.Store(uint64(share * 1e6))
}

// TakeActivityFlag reports whether the store has had a request or a log entry since the last call.
func (manager *Manager) TakeActivityFlag() bool {
	return manager.status.WasActive.Swap(false)
}

// GetRecoveringCount returns the number of replicas that cannot vote until they have heard from their group.
func (manager *Manager) GetRecoveringCount() int {
	return int(manager.status.RecoveringCount.Load())
}

// ListKeyspaceIDs returns the keyspaces in which the store has data.
func (manager *Manager) ListKeyspaceIDs() []uint32 {
	return manager.registry.ListKeyspaceIDs()
}

// FillStatistics sets the replica count, the leader count, the speed of the disk and the state of recovery.
func (manager *Manager) FillStatistics(statistics *pb.StoreStatistics) {
	statistics.ReplicaCount = uint64(manager.registry.GetReplicaCount())
	statistics.LeaderCount = uint64(manager.status.LeaderCount.Load())
	statistics.IsDiskStalled, statistics.IsDiskSlow = manager.status.IsDiskStalled.Load(), manager.status.IsSlow.Load()
	for _, retained := range manager.registry.ListRetainedSpans() {
		statistics.RetainedSpans = append(statistics.RetainedSpans, retained.State.Range.Span)
	}
	report := manager.status.RecoveryReport.Load()
	statistics.LaggingVoters, statistics.ApplyLagRangeIds = report.LaggingVoters, report.ApplyLagRangeIDs
	statistics.RecoveringRangeIds, statistics.AwaitedStoreIds, statistics.UnreachableStoreIds = report.RangeIDs, report.AwaitedStoreIDs, report.UnreachableStoreIDs
}

// ListReplicaStatuses describes all replicas, in key order, for diagnosis.
func (manager *Manager) ListReplicaStatuses(ctx context.Context) ([]multiraft.ReplicaStatus, error) {
	return callLoop(ctx, manager, func(finish func([]multiraft.ReplicaStatus)) {
		var statuses []multiraft.ReplicaStatus
		for _, replica := range manager.registry.ListReplicas() {
			statuses = append(statuses, replica.GetStatus())
		}
		finish(statuses)
	})
}
