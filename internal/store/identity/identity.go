// Package identity registers a store's disk with meta, and proves after a restart that the disk has
// forgotten nothing, or nothing that involves certain peers. Without a proof, a disk may be a recent
// copy, or may have lost the end of its log. See journal/restart-proofs.md.
//
// The identity lives in the database, so a copy of the replicas' state is never older than the disk
// sequence that it holds.
//
// Invariants:
//   - A disk serves only after meta has accepted its sequence number. A reported number is durable.
//   - A proof covers only the previous process. What earlier ones may have forgotten is recorded in
//     each replica's log, which must be durable before this process offers a proof of its own.
//   - A process serves only if no other has taken the store over since it evaluated its proofs.
//   - No proof depends on a clock.
package identity

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/raftlog"
)

// ErrRetired means that no range needs the disk any more.
var ErrRetired = errors.New("the store is retired")

// ErrSuperseded means that another process has taken the store over, on a copy of the disk.
var ErrSuperseded = errors.New("another process has registered a copy of the disk")

// Config holds the dependencies of an Identity.
type Config struct {
	Runtime concurrency.Runtime
	Gate    *clusterversion.Gate
	// ProcessID must differ from that of every earlier Open of the disk.
	ProcessID uint64
	// IsDiskConfirmed means that an operator has stated that the disk is no copy.
	IsDiskConfirmed bool
	// WAL configures the write-ahead log that Open opens. Its DB holds the identity.
	WAL raftlog.WALConfig
	// Register completes a request with the node's name and address, and repeats it while meta refuses it.
	Register func(context.Context, *pb.RegisterStoreRequest) (*pb.RegisterStoreResponse, error)
	// MapSyncRecord returns the store's record. It is zero if this machine has none.
	MapSyncRecord func(clusterID string, storeID uint64) *SyncRecord
	// FlushSyncRecord is set if the record is on a second device.
	FlushSyncRecord func(*SyncRecord) error
}

// Identity is one process's hold on a registered disk. Its methods are safe for concurrent use,
// except that Advance and RecordCleanStop must not overlap.
type Identity struct {
	StoreID uint64
	Proof   Proof
	WAL     *raftlog.WAL
	Fences  *Fences
	// StartSequences is as in multiraft.Config.
	StartSequences map[uint64]uint64

	config     Config
	clusterID  string
	syncRecord *SyncRecord
	takeovers  *pb.Takeovers
	// keyspaceIDs and droppedKeyspaceIDs describe the disk at the start.
	keyspaceIDs, unsealedKeyspaceIDs, droppedKeyspaceIDs []uint32
	// isLossFieldEnabled means that an earlier process has found clusterversion.DiskConfirmation enabled.
	isLossFieldEnabled bool
	// ownsSyncRecord is false while syncRecord describes an earlier process.
	ownsSyncRecord  atomic.Bool
	durableSequence atomic.Uint64
	durableFences   []uint64
	// metaPosition is the latest one that meta has sent. It is written with the next sequence.
	metaPosition, durableMetaPosition atomic.Pointer[pb.MetaPosition]
	// replacedTables is the latest list that meta has sent, and durableReplacedTables the one on the disk.
	replacedTables, durableReplacedTables atomic.Pointer[pb.ReplacedTables]
	// writeStartUptime is nil unless a new sequence is being written.
	writeStartUptime atomic.Pointer[time.Duration]
}

// Open reads the write-ahead log, registers the disk and evaluates the proofs. It may return
// ErrRetired or ErrSuperseded.
func Open(ctx context.Context, config Config) (_ *Identity, err error) {
	identity, stored := &Identity{config: config, takeovers: &pb.Takeovers{}}, &pb.StoreIdentity{}
	db := config.WAL.DB
	replacedTables, listError := readReplacedTables(db)
	identity.keyspaceIDs, identity.unsealedKeyspaceIDs, identity.droppedKeyspaceIDs, err = readKeyspaceIDs(db)
	if err := errors.Join(err, listError, raftlog.ReadMessage(db, raftlog.MakeIdentityKey(), stored), raftlog.ReadMessage(db, makeTakeoversKey(), identity.takeovers)); err != nil {
		return nil, fmt.Errorf("read the store identity: %w", err)
	}
	identity.replacedTables.Store(replacedTables)
	identity.durableReplacedTables.Store(replacedTables)
	if config.WAL.ObserveSync = identity.recordSync; config.FlushSyncRecord != nil {
		config.WAL.AfterSync = identity.flushSyncRecord
	}
	if identity.WAL, err = raftlog.OpenWAL(config.WAL); err != nil {
		return nil, err
	}
	response, err := identity.registerDisk(ctx, stored, 0)
	if err != nil {
		return nil, err
	}
	identity.StoreID, identity.clusterID = response.StoreId, response.ClusterId
	identity.syncRecord = config.MapSyncRecord(response.ClusterId, response.StoreId)
	identity.Proof = findProof(stored, response, identity.WAL, identity.syncRecord.ignoreIfOutdated(stored, identity.takeovers))
	// Delete with clusterversion.Oldest. The gate may not have learned the cluster version yet.
	identity.isLossFieldEnabled = stored.HasNoSignOfLoss
	if config.IsDiskConfirmed {
		identity.Proof.applyConfirmation()
	}
	identity.Fences = newFences(config.Runtime, stored.FencedStoreIds, len(identity.Proof.FencedStoreIDs) > 0)
	identity.durableSequence.Store(max(stored.DiskSequence, response.MinDiskSequence))
	identity.metaPosition.Store(response.MetaPosition)
	return identity, identity.takeOverDisk(ctx, stored.ProcessId, response)
}

func (identity *Identity) registerDisk(ctx context.Context, stored *pb.StoreIdentity, previousStartSequence uint64) (*pb.RegisterStoreResponse, error) {
	response, err := identity.config.Register(ctx, &pb.RegisterStoreRequest{
		StoreId: stored.StoreId, ClusterId: stored.ClusterId, DiskSequence: stored.DiskSequence, MetaPosition: stored.MetaPosition,
		DiskProcessId: stored.ProcessId, PreviousStartSequence: previousStartSequence, ReplacedTables: identity.replacedTables.Load(),
		LastKeyspaceId: slices.Max(slices.Concat([]uint32{0}, identity.keyspaceIDs, identity.droppedKeyspaceIDs)), Takeovers: identity.takeovers,
		KeyspaceIds: identity.keyspaceIDs, UnsealedKeyspaceIds: identity.unsealedKeyspaceIDs, DroppedKeyspaceIds: identity.droppedKeyspaceIDs,
	})
	if err != nil {
		return nil, errors.Join(ctx.Err(), fmt.Errorf("register with meta: %w", err))
	}
	if response.IsRetired {
		return nil, ErrRetired
	}
	if response.IsSuperseded {
		return nil, ErrSuperseded
	}
	return response, nil
}

// takeOverDisk names this process on the disk. Until that is synced, meta and the sync record accept
// either name, so a crash during the start loses no proof. Afterwards both reject the previous one.
func (identity *Identity) takeOverDisk(ctx context.Context, previousProcessID uint64, firstResponse *pb.RegisterStoreResponse) error {
	if identity.Proof.IsStateComplete {
		identity.takeOverSyncRecord(previousProcessID)
	}
	if err := errors.Join(identity.flushSyncRecord(), identity.recordTakeover()); err != nil {
		return err
	}
	if err := identity.writeSequence(identity.WAL.SyncDatabase, false); err != nil {
		return err
	}
	identity.syncRecord.previousProcessID.Store(0)
	response, err := identity.registerDisk(ctx, &pb.StoreIdentity{
		StoreId: identity.StoreID, ClusterId: identity.clusterID, DiskSequence: identity.durableSequence.Load(),
		MetaPosition: identity.metaPosition.Load(), ProcessId: identity.config.ProcessID,
	}, firstResponse.StartSequences[identity.StoreID])
	// A peer that withdraws its fence after this registration learns the new start sequence as it does so.
	if firstResponse.DiskRecency == pb.DiskRecency_DISK_RECENCY_LAST_OBSERVED {
		identity.Proof.MinFenceVersions = response.GetMinFenceVersions()
	}
	identity.StartSequences = response.GetStartSequences()
	return err
}

// EnableProofs lets the next process prove that it has this one's state. The caller has durably marked
// every replica that must recover, and nothing syncs concurrently.
func (identity *Identity) EnableProofs() {
	if !identity.ownsSyncRecord.Load() {
		identity.takeOverSyncRecord(0)
	}
}

func (identity *Identity) takeOverSyncRecord(previousProcessID uint64) {
	identity.syncRecord.assignTo(identity.config.ProcessID, previousProcessID, identity.WAL.GetSyncCounts())
	identity.ownsSyncRecord.Store(true)
}

func (identity *Identity) flushSyncRecord() error {
	if identity.config.FlushSyncRecord == nil || !identity.ownsSyncRecord.Load() {
		return nil
	}
	return identity.config.FlushSyncRecord(identity.syncRecord)
}

func (identity *Identity) recordSync(counts raftlog.SyncCounts) {
	if identity.ownsSyncRecord.Load() {
		identity.syncRecord.setCounts(counts)
	}
}

// Advance writes the next disk sequence, with the changes of the fences. syncDatabase must also sync
// every write to the database that belongs to a message which replication has already sent.
func (identity *Identity) Advance(ctx context.Context, syncDatabase func() error) error {
	identity.writeStartUptime.Store(new(identity.config.Runtime.GetUptime()))
	defer identity.writeStartUptime.Store(nil)
	if identity.Fences.blockSilentPeers() {
		// A leader sends an entry before it has synced it, and may count the peer's acknowledgement later.
		for frameCount := identity.WAL.GetAddedFrameCount(); identity.WAL.GetSyncCounts().FrameCount < frameCount; {
			if err := concurrency.Sleep(ctx, identity.config.Runtime, time.Millisecond); err != nil {
				return err
			}
		}
		if err := syncDatabase(); err != nil {
			return err
		}
	}
	return identity.writeSequence(syncDatabase, false)
}

// RecordCleanStop marks the disk as final. Replication must have stopped, and the process must exit.
func (identity *Identity) RecordCleanStop() error {
	// The first sync records the end of the write-ahead log, so that no disk has the mark without it.
	if err := identity.WAL.SyncDatabase(); err != nil {
		return err
	}
	return identity.writeSequence(identity.WAL.SyncDatabase, true)
}

func (identity *Identity) writeSequence(syncDatabase func() error, isCleanStop bool) error {
	sequence := identity.durableSequence.Load() + 1
	fencedStoreIDs := identity.Fences.listForSequence(sequence)
	metaPosition := identity.metaPosition.Load()
	if err := writeMessage(identity.config.WAL.DB, raftlog.MakeIdentityKey(), &pb.StoreIdentity{
		StoreId: identity.StoreID, ClusterId: identity.clusterID, DiskSequence: sequence, MetaPosition: metaPosition,
		ProcessId: identity.config.ProcessID, IsCleanStop: isCleanStop, IsHistoryComplete: identity.Proof.IsHistoryComplete,
		FencedStoreIds:  fencedStoreIDs,
		HasNoSignOfLoss: identity.Proof.HasNeverShownLoss && (identity.isLossFieldEnabled || identity.config.Gate.IsEnabled(clusterversion.DiskConfirmation)),
	}); err != nil {
		return err
	}
	replacedTables := identity.replacedTables.Load()
	if previous := identity.durableReplacedTables.Load(); replacedTables != previous {
		if err := writeReplacedTables(identity.config.WAL.DB, previous, replacedTables); err != nil {
			return err
		}
	}
	if err := syncDatabase(); err != nil {
		return err
	}
	identity.durableReplacedTables.Store(replacedTables)
	identity.durableMetaPosition.Store(metaPosition)
	identity.durableSequence.Store(sequence)
	identity.durableFences = fencedStoreIDs
	return nil
}

// GetDurableFences returns the peers that the disk lists, and its sequence. It must not overlap Advance.
func (identity *Identity) GetDurableFences() (storeIDs []uint64, diskSequence uint64) {
	return identity.durableFences, identity.durableSequence.Load()
}

// MakeHeartbeat returns a heartbeat with the fields that describe the disk.
func (identity *Identity) MakeHeartbeat() *pb.HeartbeatRequest {
	sequence := identity.durableSequence.Load()
	return &pb.HeartbeatRequest{
		StoreId: identity.StoreID, DiskSequence: sequence, MetaPosition: identity.metaPosition.Load(), DurableMetaPosition: identity.durableMetaPosition.Load(),
		ShouldPersistSequence: identity.Fences.isReleasedBy(sequence), ReplacedTablesTimestamp: getCompleteTimestamp(identity.replacedTables.Load()),
	}
}

// ApplyHeartbeat takes the response with which meta has accepted request.
func (identity *Identity) ApplyHeartbeat(request *pb.HeartbeatRequest, response *pb.HeartbeatResponse) {
	if response.ReplacedTables != nil {
		known := identity.replacedTables.Load()
		identity.replacedTables.Store(keepUnlistedTables(identity.config.WAL.DB, addKnownDefinitions(response.ReplacedTables, known), known))
	}
	// writeSequence reads in the opposite order, so that no position is durable without its list.
	identity.metaPosition.Store(response.MetaPosition)
	identity.Fences.updateStores(identity.StoreID, response.Stores)
	if request.ShouldPersistSequence {
		identity.Fences.releasePeers(request.DiskSequence)
	}
}

// IsWriteStalled also detects a stall that has blocked replication's event loop, which cannot report it.
func (identity *Identity) IsWriteStalled() bool {
	const stallDuration = 3 * time.Second
	startUptime := identity.writeStartUptime.Load()
	return startUptime != nil && identity.config.Runtime.GetUptime()-*startUptime > stallDuration
}
