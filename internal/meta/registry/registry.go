// Package registry is the meta leader's list of stores: their ids, disk sequences and liveness.
//
// Invariants:
//   - A store id is never reused, and an accepted loss is final. Any other lost store may return.
//   - A store serves only under meta nodes that have forgotten nothing that it has seen.
//   - Every change except liveness and heartbeat sequences is in etcd before anyone sees it.
//   - A delayed or duplicated request never retires a store.
package registry

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	writerKey    = "meta/store-writer"
	clusterIDKey = "meta/cluster-id"
	recordPrefix = "meta/stores/"
	// sequencesKey holds all disk sequences, so that 300 stores cost one small write per flush.
	sequencesKey = "meta/store-sequences"

	sequenceFlushInterval = time.Second
)

// record is the durable part of a store.
type record struct {
	ID         uint64 `json:"id"`
	Name       string `json:"name"`
	Address    string `json:"address"`
	Zone       string `json:"zone"`
	IsDraining bool   `json:"is_draining"`
	// IsLossAccepted is set by an operator, IsPresumedLost by a timeout, and IsReplaced by the
	// registration of another disk under the same name.
	IsLossAccepted bool `json:"is_lost"`
	IsPresumedLost bool `json:"is_presumed_lost,omitempty"`
	IsReplaced     bool `json:"is_replaced,omitempty"`
	// IsNodeRemoved means that the accepted loss is that of the node, not only of this disk.
	IsNodeRemoved bool `json:"is_node_removed,omitempty"`
	// RegistrationID identifies the request that created the record.
	RegistrationID uint64 `json:"registration_id"`
	// ProcessID identifies the process that registered last.
	ProcessID uint64 `json:"process_id"`
	// StartProcessID identifies the process that took the store over last. 0 = unknown.
	StartProcessID uint64 `json:"start_process_id,omitempty"`
	// DiskProcessID is the process that its disk named, with the recency that this had. A process
	// serves only after it has registered again with its own id on the disk.
	DiskProcessID uint64         `json:"disk_process_id,omitempty"`
	DiskRecency   pb.DiskRecency `json:"disk_recency,omitempty"`
	// FenceWithdrawalSequence is the latest disk sequence at which the store has resumed sending to a fenced peer.
	FenceWithdrawalSequence uint64 `json:"fence_withdrawal_sequence,omitempty"`
	// MinDiskSequence exceeds the sequence of every disk that an operator has given up for an older one.
	MinDiskSequence uint64 `json:"min_disk_sequence,omitempty"`
	// StartSequence is as in pb.StoreAddress.
	StartSequence uint64 `json:"start_sequence,omitempty"`
}

func (record record) isLost() bool {
	return record.IsLossAccepted || record.IsPresumedLost || record.IsReplaced
}

// Store is the state of one store. Its messages must not be modified.
type Store struct {
	*pb.StoreAddress
	// Statistics is nil until the first heartbeat of the store's process to this leader.
	Statistics *pb.StoreStatistics
	// LastContactTime is the later of the last request from the store and the registry's start.
	LastContactTime time.Time
	// ProcessID identifies the process that registered last.
	ProcessID uint64
	// Refusal is set while a process asks to serve as this store and is refused.
	Refusal Refusal
	// IsStopped is set if the store is not alive and its node was stopped on request. It affects only diagnoses.
	IsStopped bool
}

// FormatName returns the name by which FindByName finds the store.
func (store Store) FormatName() string {
	if store.IsReplaced {
		return formatDiskName(store.Name, store.StoreId)
	}
	return store.Name
}

func formatDiskName(name string, storeID uint64) string { return fmt.Sprintf("%s@%d", name, storeID) }

// FindByName returns the store that a node serves as, or the one that NAME@ID names. Errors are gRPC statuses.
func FindByName(stores []Store, name string) (Store, error) {
	for _, store := range slices.Backward(stores) {
		if name == store.FormatName() || name == formatDiskName(store.Name, store.StoreId) {
			return store, nil
		}
	}
	return Store{}, status.Errorf(codes.NotFound, "no store has the name %q", name)
}

// Config holds a registry's dependencies.
type Config struct {
	Runtime concurrency.Runtime
	Store   metakv.Store
	Logger  *slog.Logger
	// GetHighWaterMark returns a bound on the timestamps granted so far.
	GetHighWaterMark func() uint64
	// EncodeClockAnchors, if set, returns pb.MetaPosition.ClockAnchors.
	EncodeClockAnchors func() []byte
	// CheckRedundancy returns an error unless every range has a serving quorum without the store.
	CheckRedundancy func(storeID uint64) error
	// CheckScrubbedRedundancy counts only the stores that have verified all their files since minScrubTime.
	CheckScrubbedRedundancy func(storeID uint64, minScrubTime time.Time) error
	// Baseline belongs to the meta process, and outlives a registry.
	Baseline *Baseline
	// HasResumedWithoutProof is meta.Member.HasResumedWithoutProof.
	HasResumedWithoutProof bool
}

type storeState struct {
	record  record
	isAlive bool
	// isStarting is true from a process's registration to its first heartbeat.
	isStarting      bool
	statistics      *pb.StoreStatistics
	lastContactTime time.Time
	// durableRevision is that of the latest position of this leader that the store has synced.
	durableRevision int64
	// firstDamageReportTime is zero unless the store has a damaged database.
	firstDamageReportTime time.Time
}

// Registry is safe for concurrent use. Errors for stores are gRPC statuses.
type Registry struct {
	// ctx bounds the writes, whose outcome must be known even if their request is cancelled.
	ctx       context.Context
	config    Config
	logger    *slog.Logger
	clusterID string
	// stoppedNames is sorted, and nil until the first call of SetStoppedNames.
	stoppedNames atomic.Pointer[[]string]

	// writeMutex serializes the durable changes. It is acquired before condition.
	writeMutex concurrency.Mutex
	writer     *metakv.ExclusiveWriter
	// lastWrittenID is the highest store id that this registry has written or is writing.
	lastWrittenID uint64

	condition             *concurrency.Condition
	stores                map[uint64]*storeState
	sequences             map[uint64]uint64
	hasUnflushedSequences bool
	addresses             []*pb.StoreAddress
	version               uint64
	history               history
	voters                voterConfiguration
	voterProposal         voterProposal
	missingQuorum         missingQuorum
	// pendingWrites is the queue of commitInGroup. isCommittingGroups is true while a task serves it.
	pendingWrites      []*pendingWrite
	isCommittingGroups bool
	// isListChanged is set and replaced with each version.
	isListChanged concurrency.Event
	// refusals holds the latest refused request by store name.
	refusals         map[string]refusedRequest
	damageRetirement damageRetirement
	// refusedHeartbeat is the latest heartbeat with an unknown position. Its store is about to register.
	refusedHeartbeat refusedRequest
	// requestedPosition is the latest one that the stores must sync at once. isPositionRequested is set for the next.
	requestedPosition   *pb.MetaPosition
	isPositionRequested concurrency.Event
	// hasPersistProgress is set when the result of isPersisted or proposeVoters may have changed.
	hasPersistProgress concurrency.Event
	// persistWaiterMutex is acquired before condition.
	persistWaiterMutex concurrency.Mutex
	// Liveness has been checked without a gap from observationStartTime to lastCheckTime.
	observationStartTime, lastCheckTime time.Time
	// unprovedMarks does not change after Load.
	unprovedMarks map[uint64]unprovedMark
}

// Load fences every earlier registry and reads the stores. The registry works until ctx ends; the
// caller then calls Run.
func Load(ctx context.Context, config Config) (*Registry, error) {
	store := config.Store
	writer, err := metakv.AcquireExclusiveWriter(ctx, config.Runtime, store, writerKey)
	if err != nil {
		return nil, fmt.Errorf("take over the store registry: %w", err)
	}
	registry := &Registry{
		ctx: ctx, config: config, logger: config.Logger, writer: writer, condition: concurrency.NewCondition(config.Runtime),
		stores: map[uint64]*storeState{}, sequences: map[uint64]uint64{}, refusals: map[string]refusedRequest{},
		writeMutex: concurrency.NewMutex(config.Runtime), persistWaiterMutex: concurrency.NewMutex(config.Runtime), isListChanged: config.Runtime.NewEvent(),
		isPositionRequested: config.Runtime.NewEvent(), hasPersistProgress: config.Runtime.NewEvent(),
		// A random start keeps the versions of different leaders apart.
		version: config.Runtime.Uint64() >> 1,
	}
	if err := errors.Join(registry.readRecords(ctx, store), registry.history.readWriteCounts(ctx, config.Runtime, store), registry.readIDCounters()); err != nil {
		return nil, fmt.Errorf("load the store registry: %w", err)
	}
	registry.publishAddresses()
	if err := registry.readVoters(ctx, store); err != nil {
		return nil, fmt.Errorf("load the store registry: %w", err)
	}
	registry.reserveLostStoreIDs()
	operations, err := registry.loadUnprovedMarks(ctx)
	if err != nil {
		return nil, fmt.Errorf("load the store registry: %w", err)
	}
	operations = append(operations, metakv.Put(votersKey, encodeJSON(registry.voters)))
	if isNewCluster := registry.clusterID == "" && len(registry.stores) == 0; isNewCluster {
		operations = append(operations, clusterversion.PutInitialVersion()...)
		operations = append(operations, metakv.Put(metakv.LinkCoverageKey, metakv.EncodeNumber(0)))
	}
	if registry.clusterID == "" {
		registry.clusterID = fmt.Sprintf("%016X%016X", config.Runtime.Uint64(), config.Runtime.Uint64())
	}
	return registry, registry.commitOperations(append(operations, metakv.Put(clusterIDKey, []byte(registry.clusterID)))...)
}

func (registry *Registry) readRecords(ctx context.Context, store metakv.Store) error {
	clusterID, err := store.Get(ctx, clusterIDKey)
	if err != nil {
		return err
	}
	registry.clusterID = string(clusterID.Value)
	entries, _, err := store.List(ctx, recordPrefix)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		state := &storeState{lastContactTime: concurrency.GetMonotonicTime(registry.config.Runtime)}
		if err := json.Unmarshal(entry.Value, &state.record); err != nil {
			return fmt.Errorf("decode etcd key %q: %w", entry.Key, err)
		}
		state.isAlive = !state.record.isLost()
		registry.stores[state.record.ID] = state
	}
	registry.sequences, err = readSequences(ctx, store)
	return err
}

// Run tracks liveness, persists the disk sequences and maintains the voters, until the registry's context
// ends or another registry has been loaded.
func (registry *Registry) Run() error {
	group, ctx := concurrency.NewGroup(registry.ctx, registry.config.Runtime, 0)
	group.Go(func() error {
		for concurrency.SleepUntilTick(ctx, registry.config.Runtime, livenessInterval) == nil {
			registry.detectDeadStores(concurrency.GetMonotonicTime(registry.config.Runtime))
		}
		return ctx.Err()
	})
	group.Go(func() error {
		for concurrency.SleepUntilTick(ctx, registry.config.Runtime, sequenceFlushInterval) == nil {
			if err := registry.flushSequences(); err != nil {
				return err
			}
		}
		return ctx.Err()
	})
	group.Go(func() error { return registry.maintainVoters(ctx) })
	return group.Wait()
}

func (registry *Registry) flushSequences() error {
	registry.writeMutex.Lock()
	defer registry.writeMutex.Unlock()
	return registry.persistRecords()
}

// publishAddresses rebuilds the store list. The caller holds condition.
func (registry *Registry) publishAddresses() {
	previous := registry.addresses
	registry.addresses = make([]*pb.StoreAddress, 0, len(registry.stores))
	for index, id := range slices.Sorted(maps.Keys(registry.stores)) {
		state := registry.stores[id]
		address := &pb.StoreAddress{
			StoreId: id, Address: state.record.Address, Name: state.record.Name, Zone: state.record.Zone,
			IsAlive: state.isAlive, IsDraining: state.record.IsDraining, StartSequence: state.record.StartSequence,
			IsLost: state.record.isLost(), IsLossAccepted: state.record.IsLossAccepted, IsReplaced: state.record.IsReplaced,
		}
		// Versions share their unchanged entries, which makes their comparison cheap.
		if index < len(previous) && previous[index].EqualVT(address) {
			address = previous[index]
		}
		registry.addresses = append(registry.addresses, address)
	}
	registry.isListChanged.Set()
	registry.isListChanged = registry.config.Runtime.NewEvent()
	registry.version++
	registry.notifyPersistWaiters()
	registry.condition.Broadcast()
}

// persistRecords writes the records and any changed sequences, then publishes the records. The caller
// holds writeMutex.
func (registry *Registry) persistRecords(records ...record) error {
	var operations []metakv.Operation
	registry.condition.Lock()
	if registry.hasUnflushedSequences {
		operations = append(operations, metakv.Put(sequencesKey, encodeJSON(registry.sequences)))
		registry.hasUnflushedSequences = false
	}
	registry.condition.Unlock()
	for _, record := range records {
		operations = append(operations, metakv.Put(fmt.Sprintf("%s%020d", recordPrefix, record.ID), encodeJSON(record)))
		registry.lastWrittenID = max(registry.lastWrittenID, record.ID)
	}
	if len(operations) == 0 {
		return nil
	}
	if err := registry.commitRecords(records, operations...); err != nil || len(records) == 0 {
		return err
	}
	registry.condition.Lock()
	defer registry.condition.Unlock()
	for _, record := range records {
		state := cmp.Or(registry.stores[record.ID], &storeState{isAlive: true, lastContactTime: concurrency.GetMonotonicTime(registry.config.Runtime)})
		hasReturned := state.record.isLost() && !record.isLost()
		if hasReturned {
			state.lastContactTime = concurrency.GetMonotonicTime(registry.config.Runtime)
		}
		if state.record.ProcessID != record.ProcessID {
			state.statistics, state.isStarting = nil, true
		}
		state.record, state.isAlive = record, hasReturned || state.isAlive && !record.isLost()
		registry.stores[record.ID] = state
	}
	registry.publishAddresses()
	return nil
}

func encodeJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err) // Records and sequences hold only numbers, strings and booleans.
	}
	return encoded
}

// recordContact marks a store as alive and raises its sequence. The caller holds condition.
func (registry *Registry) recordContact(state *storeState, diskSequence uint64) {
	if diskSequence > registry.sequences[state.record.ID] {
		registry.sequences[state.record.ID], registry.hasUnflushedSequences = diskSequence, true
	}
	state.lastContactTime = concurrency.GetMonotonicTime(registry.config.Runtime)
	if !state.isAlive && !state.record.isLost() {
		state.isAlive = true
		registry.logger.Info("store is alive", "store", state.record.Name, "store_id", state.record.ID)
		registry.publishAddresses()
	}
}

// MarkDraining asks the scheduler to move all replicas off a store.
func (registry *Registry) MarkDraining(storeID uint64) error {
	return registry.updateRecord(registry.ctx, storeID, func(next *record) { next.IsDraining = true })
}

// AcceptLoss retires a store for good: it sets its data aside if it ever returns.
func (registry *Registry) AcceptLoss(storeID uint64) error {
	return registry.updateRecord(registry.ctx, storeID, func(next *record) { next.IsLossAccepted = true })
}

// RemoveNode is AcceptLoss, after which the node does not join as a new store by itself.
func (registry *Registry) RemoveNode(storeID uint64) error {
	return registry.updateRecord(registry.ctx, storeID, func(next *record) { next.IsLossAccepted, next.IsNodeRemoved = true, true })
}

// PresumeLost has a dead store's replicas replaced, until the store returns.
func (registry *Registry) PresumeLost(storeID uint64) error {
	return registry.updateRecord(registry.ctx, storeID, func(next *record) { next.IsPresumedLost = true })
}

// ListStores returns all stores, ordered by id.
func (registry *Registry) ListStores() []Store {
	registry.condition.Lock()
	defer registry.condition.Unlock()
	stores := make([]Store, len(registry.addresses))
	for index, address := range registry.addresses {
		state := registry.stores[address.StoreId]
		stores[index] = Store{StoreAddress: address, Statistics: state.statistics, LastContactTime: state.lastContactTime, ProcessID: state.record.ProcessID}
		if refused := registry.refusals[address.Name]; refused.storeID == address.StoreId && registry.isCurrent(refused) {
			stores[index].Refusal = refused.Refusal
		}
		stores[index].IsStopped = registry.isStopped(address)
	}
	return stores
}

func (registry *Registry) isStopped(address *pb.StoreAddress) bool {
	names := registry.stoppedNames.Load()
	if names == nil || address.IsAlive || address.IsReplaced {
		return false
	}
	_, isFound := slices.BinarySearch(*names, address.Name)
	return isFound
}

// SetStoppedNames replaces the names of the nodes that were stopped on request.
func (registry *Registry) SetStoppedNames(names []string) {
	registry.stoppedNames.Store(new(slices.Sorted(slices.Values(names))))
}

// WaitForCurrentLiveness returns once each store is dead or has sent another request, so that
// one that was killed a moment ago is not taken for a live one.
func (registry *Registry) WaitForCurrentLiveness(ctx context.Context) error {
	const pollInterval = 50 * time.Millisecond
	for startTime := concurrency.GetMonotonicTime(registry.config.Runtime); ; {
		stores := registry.ListStores()
		if !slices.ContainsFunc(stores, func(store Store) bool { return store.IsAlive && store.LastContactTime.Before(startTime) }) {
			return nil
		}
		if err := concurrency.Sleep(ctx, registry.config.Runtime, pollInterval); err != nil {
			return status.FromContextError(err).Err()
		}
	}
}

// GetClusterID returns the random id of the cluster.
func (registry *Registry) GetClusterID() string { return registry.clusterID }

// GetAddresses returns the version of the store list, and the list unless it is knownVersion.
func (registry *Registry) GetAddresses(knownVersion uint64) (version uint64, addresses []*pb.StoreAddress) {
	registry.condition.Lock()
	defer registry.condition.Unlock()
	if registry.version == knownVersion {
		return knownVersion, nil
	}
	return registry.version, registry.addresses
}

// WaitForChange returns when the store list is not at knownVersion, or ctx ends.
func (registry *Registry) WaitForChange(ctx context.Context, knownVersion uint64) {
	registry.condition.Lock()
	version, isChanged := registry.version, registry.isListChanged
	registry.condition.Unlock()
	if version == knownVersion {
		_ = isChanged.Wait(ctx)
	}
}

// GetFanOutInterval returns the least time between two changes that every node must learn. It keeps their messages
// below about 3,000 per second in any cluster, and is 0 for a small one.
func GetFanOutInterval(storeCount int) time.Duration {
	const intervalPerStore, minStoreCount = 500 * time.Microsecond, 16
	if storeCount < minStoreCount {
		return 0
	}
	return time.Duration(storeCount) * intervalPerStore
}

// ListDiskProblems returns pb.ListStoresResponse.DiskProblems.
func (registry *Registry) ListDiskProblems() (problems []*pb.StoreStatus) {
	registry.condition.Lock()
	defer registry.condition.Unlock()
	for _, address := range registry.addresses {
		if all := registry.stores[address.StoreId].statistics; all.GetIsDiskStalled() || all.GetIsDiskFull() || all.GetIsDiskSlow() {
			problems = append(problems, &pb.StoreStatus{
				Store:      &pb.StoreAddress{StoreId: address.StoreId},
				Statistics: &pb.StoreStatistics{IsDiskStalled: all.IsDiskStalled, IsDiskFull: all.IsDiskFull, IsDiskSlow: all.IsDiskSlow},
			})
		}
	}
	return problems
}

// ListAddresses returns the address of each of stores.
func ListAddresses(stores []Store) []*pb.StoreAddress {
	addresses := make([]*pb.StoreAddress, len(stores))
	for index, store := range stores {
		addresses[index] = store.StoreAddress
	}
	return addresses
}
