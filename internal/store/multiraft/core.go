// Package multiraft is the deterministic core of a store's replication: one etcd-Raft group per
// range. It starts no goroutine, reads no clock, never blocks and reaches the disk only through
// Storage. Its caller, the event loop, feeds it events and carries out what it asks of the Driver.
// The same events and the same seed give the same calls, in the same order.
//
// An idle group is quiescent: it has no timer and sends no message. Failures are detected per store,
// and only while something is expected from that store.
//
// All methods belong to the event loop, except those of Registry and StoreStatus, and those of
// Replica in published.go.
//
// Invariants, of which invariants.go asserts those that are local to a replica:
//   - An append or a vote is acknowledged, and a vote is requested, only after the log and the term are synced.
//   - Only synced entries are applied. Applied state and truncations share Pebble's write-ahead log,
//     so after a crash the log continues from the applied index.
//   - A command takes effect only if its epoch is the range's when it is applied.
//   - The spans of a store's replicas are disjoint. There is no replica without applied state.
//   - A range keeps its start key for life, and the epoch of the range that holds a key only rises.
//   - A replica is destroyed only on the evidence of a newer applied descriptor or a dropped
//     keyspace, and leaves a tombstone. Its data outside that descriptor's span is retained.
//   - A replica that may have lost state takes no part in its group before it has recovered.
//   - Ticks affect only progress.
package multiraft

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/timestampcache"
)

// Config holds the dependencies of a Core.
type Config struct {
	StoreID uint64
	// ProcessID is the id under which this process has registered with meta. 0 = unknown.
	ProcessID uint64
	Proof     RestartProof
	// StartSequences holds, by id, the pb.StoreAddress.StartSequence of this store and of the others at its registration.
	StartSequences map[uint64]uint64
	// MaxLogBytes is the size above which a log is truncated although a replica needs it.
	MaxLogBytes uint64
	// GetDiskUsage returns a recent measurement without blocking. It may be nil, and returns nil if there is none.
	GetDiskUsage func() *vfs.DiskUsage
	// TickInterval is the nominal time between two ticks.
	TickInterval time.Duration
	// Seed determines all random choices. It must differ between the processes of a store.
	Seed    uint64
	Storage Storage
	Driver  Driver
	Logger  *slog.Logger
}

// Core holds the replicas of one store.
type Core struct {
	Registry
	Status StoreStatus

	config  Config
	storage Storage
	driver  Driver
	random  *rand.Rand
	// sessionID identifies this process to its peers.
	sessionID uint64
	// nextID numbers proposals, reads and peer requests. It starts at a random value, so that a
	// response from before a restart matches nothing.
	nextID    uint64
	tick      uint64
	isTickDue bool

	peers          peerSet
	walSyncer      syncer
	databaseSyncer syncer
	speed          storeSpeed
	// backlogBytes estimates the space that admitted entries will take, and that GetDiskUsage does not show yet.
	backlogBytes uint64
	// reserveBacklogBytes is the size of the entries admitted without spare space since the disk became exhausted.
	reserveBacklogBytes uint64
	applyLagState
	deferralState
	checkpointState
	keyReads timestampcache.KeyReads

	// scratchMessage is valid for one step. Raft keeps only a MsgReadIndex for longer.
	scratchMessage raftpb.Message
	dirtyReplicas  []*Replica
	// tickingReplicas also holds the replicas that have quiesced since the last tick.
	tickingReplicas    []*Replica
	deferredUnquiesces []*Replica
	idleFollowers      []idleFollower
	// deferredApplies is indexed by the tick at which its replicas apply.
	deferredApplies    [applyDeferralTicks][]*Replica
	recoveringReplicas map[*Replica]struct{}
	// snapshotTicks holds the last tick at which each voter's snapshot was under way.
	snapshotTicks map[snapshotTarget]uint64
	earlyMessages map[uint64]*earlyMessages
	// releasedPreVotes are handled outside the calls that have released them.
	releasedPreVotes []receivedMessage
	// fileFetches holds, by file name and range id, the appends that wait for a file.
	fileFetches map[string]map[uint64]receivedMessage
	// installs holds the spans that snapshots are overwriting, by range id.
	installs         map[uint64]*pb.Span
	droppedKeyspaces map[uint32]struct{}
	// peerTimestamps is described in peer_timestamps.go.
	peerTimestamps map[uint64]uint64
	// auditKey is the start key of the replica that last checked whether it is obsolete.
	auditKey              []byte
	lastWarningTick       uint64
	lastFenceAnnouncement fenceAnnouncement
	isStopping            bool
}

// New returns a core without replicas. The caller then loads them: see LoadReplica.
func New(config Config) *Core {
	random := rand.New(rand.NewPCG(config.Seed, config.StoreID))
	core := &Core{
		Registry: makeRegistry(config.StoreID, config.Storage),
		config:   config, storage: config.Storage, driver: config.Driver, random: random,
		sessionID: random.Uint64() | 1, nextID: random.Uint64() >> 1, tick: 1,
		walSyncer: syncer{target: SyncWAL}, databaseSyncer: syncer{target: SyncDatabase},
		recoveringReplicas: map[*Replica]struct{}{}, snapshotTicks: map[snapshotTarget]uint64{},
		earlyMessages:    map[uint64]*earlyMessages{},
		fileFetches:      map[string]map[uint64]receivedMessage{},
		installs:         map[uint64]*pb.Span{},
		peerTimestamps:   map[uint64]uint64{},
		droppedKeyspaces: map[uint32]struct{}{},
	}
	core.peers = peerSet{core: core, byStoreID: map[uint64]*peer{}, calls: map[uint64]*peerCall{}, startSequences: map[uint64]uint64{}}
	maps.Copy(core.peers.startSequences, config.StartSequences)
	return core
}

// localFailure is the panic with which the core abandons an iteration.
type localFailure struct{ err error }

// requireSuccess ends the iteration after a local error. Continuing would let the state in memory
// diverge from the state on disk.
func requireSuccess(err error) {
	if err != nil {
		panic(localFailure{err})
	}
}

// catchFailure must be deferred.
func catchFailure(err *error) {
	switch cause := recover().(type) {
	case nil:
	case localFailure:
		*err = fmt.Errorf("replication: %w", cause.err)
	default:
		panic(cause)
	}
}

// RunIteration calls events, from which alone the other methods of a loaded core may be called, and
// then does all the work that they have caused. After an error the core must not be used again.
func (core *Core) RunIteration(events []func()) (err error) {
	defer catchFailure(&err)
	for _, handleEvent := range events {
		handleEvent()
	}
	// Events come before the tick, so that a process that was starved of CPU reads its peers'
	// messages before it counts their silence.
	if core.isTickDue {
		core.isTickDue = false
		core.handleTick()
	}
	core.handleReleasedPreVotes()
	for index := 0; index < len(core.dirtyReplicas); index++ {
		core.dirtyReplicas[index].processPendingWork()
	}
	clear(core.dirtyReplicas)
	core.dirtyReplicas = core.dirtyReplicas[:0]
	core.peers.flushPeers()
	core.advanceCheckpoint()
	core.commitBatch()
	core.requestSync(&core.walSyncer)
	core.requestSync(&core.databaseSyncer)
	core.scheduleDeferredWork()
	return nil
}

// Tick advances the core's time by one unit at the end of the iteration. Further calls until then have no effect.
func (core *Core) Tick() {
	core.isTickDue = true
}

func (core *Core) handleTick() {
	if core.detectDiskStall() {
		return
	}
	core.tick++
	core.peers.tickPeers()
	core.detectSlowStore()
	core.backlogBytes = core.backlogBytes * (backlogDecayTicks - 1) / backlogDecayTicks
	if !core.Status.IsDiskExhausted.Load() {
		core.reserveBacklogBytes = 0
	}
	if core.getSpareBytes() < ampleSpareBytes || core.tick%ampleSpaceCheckTicks == 0 {
		core.limitUnsavedEntries(core.replicasInWAL)
	}
	core.expireEarlyMessages()
	core.unquiesceDeferredReplicas()
	core.startDeferredApplies()
	core.measureApplyLags()
	core.tickReplicas()
	core.unloadIdleFollowers()
	core.auditNextReplica()
	core.auditRetainedSpans()
	core.requestPeerTimestamps()
	core.publishRecoveryReport()
}

func (core *Core) commitBatch() {
	requireSuccess(core.storage.CommitBatch())
}

func (core *Core) allocateID() uint64 {
	core.nextID++
	return core.nextID
}
