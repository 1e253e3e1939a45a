// Package registry is the meta leader's list of stores: their ids, disk sequences and liveness.
//
// Invariants:
//   - A store id is never reused, and a lost store stays lost.
//   - Every change except liveness and heartbeat sequences is in etcd before anyone sees it.
//   - A delayed or duplicated request never retires a store.
package registry

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"rangefill/internal/concurrency"
	"rangefill/internal/faults"
	"rangefill/internal/metakv"
	"rangefill/internal/rpc/pb"
)

// LivenessTimeout is the time without a heartbeat after which a store counts as dead.
const LivenessTimeout = 3 * time.Second

const (
	writerKey    = "meta/store-writer"
	clusterIDKey = "meta/cluster-id"
	recordPrefix = "meta/stores/"
	// sequencesKey holds all disk sequences, so that 300 stores cost one small write per flush.
	sequencesKey = "meta/store-sequences"

	livenessInterval      = 200 * time.Millisecond
	sequenceFlushInterval = time.Second
)

// record is the durable part of a store.
type record struct {
	ID         uint64 `json:"id"`
	Name       string `json:"name"`
	Address    string `json:"address"`
	Zone       string `json:"zone"`
	IsDraining bool   `json:"is_draining"`
	IsLost     bool   `json:"is_lost"`
	// RegistrationID identifies the request that created the record.
	RegistrationID uint64 `json:"registration_id"`
	// ProcessID identifies the process that registered last.
	ProcessID uint64 `json:"process_id"`
}

// Store is the state of one store. Its messages must not be modified.
type Store struct {
	*pb.StoreAddress
	// Statistics is nil until the store's first heartbeat to this leader.
	Statistics *pb.StoreStatistics
	// LastContactTime is the later of the last request from the store and the registry's start.
	LastContactTime time.Time
	// ProcessID identifies the process that registered last.
	ProcessID uint64
}

type storeState struct {
	record          record
	isAlive         bool
	statistics      *pb.StoreStatistics
	lastContactTime time.Time
}

// Registry is safe for concurrent use. Errors for stores are gRPC statuses.
type Registry struct {
	// ctx bounds the writes, whose outcome must be known even if their request is cancelled.
	ctx       context.Context
	logger    *slog.Logger
	clusterID string

	// writeMutex serializes the durable changes. It is acquired before condition.
	writeMutex sync.Mutex
	writer     *metakv.ExclusiveWriter

	condition             *concurrency.Condition
	stores                map[uint64]*storeState
	sequences             map[uint64]uint64
	hasUnflushedSequences bool
	addresses             []*pb.StoreAddress
	version               uint64
	// Liveness has been checked without a gap from observationStartTime to lastCheckTime.
	observationStartTime, lastCheckTime time.Time
}

// Load fences every earlier registry and reads the stores. The registry works until ctx ends; the
// caller then calls Run.
func Load(ctx context.Context, store metakv.Store, logger *slog.Logger) (*Registry, error) {
	writer, err := metakv.AcquireExclusiveWriter(ctx, concurrency.System, store, writerKey)
	if err != nil {
		return nil, fmt.Errorf("take over the store registry: %w", err)
	}
	registry := &Registry{
		ctx: ctx, logger: logger, writer: writer, condition: concurrency.NewCondition(concurrency.System),
		stores: map[uint64]*storeState{}, sequences: map[uint64]uint64{},
		// A random start keeps the versions of different leaders apart.
		version: concurrency.System.Uint64() >> 1,
	}
	if err := registry.readRecords(ctx, store); err != nil {
		return nil, fmt.Errorf("load the store registry: %w", err)
	}
	registry.publishAddresses()
	if registry.clusterID == "" {
		registry.clusterID = rand.Text()
		err = writer.Commit(ctx, metakv.Put(clusterIDKey, []byte(registry.clusterID)))
	}
	return registry, err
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
		state := &storeState{lastContactTime: time.Now()}
		if err := json.Unmarshal(entry.Value, &state.record); err != nil {
			return fmt.Errorf("decode etcd key %q: %w", entry.Key, err)
		}
		state.isAlive = !state.record.IsLost
		registry.stores[state.record.ID] = state
	}
	sequences, err := store.Get(ctx, sequencesKey)
	if err != nil || !sequences.Exists() {
		return err
	}
	return json.Unmarshal(sequences.Value, &registry.sequences)
}

// Run tracks liveness and persists the disk sequences, until the registry's context ends or another
// registry has been loaded.
func (registry *Registry) Run() error {
	group, ctx := concurrency.NewGroup(registry.ctx, concurrency.System, 0)
	group.Go(func() error {
		for concurrency.WaitForTick(ctx, livenessInterval) == nil {
			registry.detectDeadStores(time.Now())
		}
		return ctx.Err()
	})
	group.Go(func() error {
		for concurrency.WaitForTick(ctx, sequenceFlushInterval) == nil {
			registry.writeMutex.Lock()
			err := registry.persistRecords()
			registry.writeMutex.Unlock()
			if err != nil {
				return err
			}
		}
		return ctx.Err()
	})
	return group.Wait()
}

func (registry *Registry) detectDeadStores(now time.Time) {
	registry.condition.Lock()
	defer registry.condition.Unlock()
	// The silence during a pause of this process says nothing about the stores.
	if now.Sub(registry.lastCheckTime) > LivenessTimeout/3 {
		registry.observationStartTime = now
	}
	if registry.lastCheckTime = now; now.Sub(registry.observationStartTime) < LivenessTimeout {
		return
	}
	hasChanged := false
	for _, state := range registry.stores {
		if state.isAlive && now.Sub(state.lastContactTime) > LivenessTimeout {
			state.isAlive, hasChanged = false, true
			registry.logger.Warn("store is dead", "store", state.record.Name, "store_id", state.record.ID)
		}
	}
	if hasChanged {
		registry.publishAddresses()
	}
}

// publishAddresses rebuilds the store list. The caller holds condition.
func (registry *Registry) publishAddresses() {
	registry.addresses = nil
	for _, id := range slices.Sorted(maps.Keys(registry.stores)) {
		state := registry.stores[id]
		registry.addresses = append(registry.addresses, &pb.StoreAddress{
			StoreId: id, Address: state.record.Address, Name: state.record.Name, Zone: state.record.Zone,
			IsAlive: state.isAlive, IsDraining: state.record.IsDraining, IsLost: state.record.IsLost, IsLossAccepted: state.record.IsLost,
		})
	}
	registry.version++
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
	}
	if len(operations) == 0 {
		return nil
	}
	if err := registry.writer.Commit(registry.ctx, operations...); err != nil {
		return status.Errorf(codes.Unavailable, "write the store registry: %v", err)
	}
	if len(records) == 0 {
		return nil
	}
	registry.condition.Lock()
	defer registry.condition.Unlock()
	for _, record := range records {
		state := cmp.Or(registry.stores[record.ID], &storeState{isAlive: true, lastContactTime: time.Now()})
		state.record, state.isAlive = record, state.isAlive && !record.IsLost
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
	state.lastContactTime = time.Now()
	if !state.isAlive {
		state.isAlive = true
		registry.logger.Info("store is alive", "store", state.record.Name, "store_id", state.record.ID)
		registry.publishAddresses()
	}
}

// findStore checks that a store belongs to this cluster. The caller holds condition.
func (registry *Registry) findStore(clusterID string, storeID uint64) (*storeState, error) {
	if clusterID != registry.clusterID {
		return nil, status.Errorf(codes.FailedPrecondition,
			"the store's data belongs to cluster %q, but --join leads to cluster %q; correct --join or empty the data directory", clusterID, registry.clusterID)
	}
	state := registry.stores[storeID]
	if state == nil {
		return nil, status.Errorf(codes.FailedPrecondition, "store_id=%d is not registered in cluster %q", storeID, clusterID)
	}
	return state, nil
}

// Register admits a starting store, gives an empty disk a new id, or tells an old disk that it is retired.
func (registry *Registry) Register(request *pb.RegisterStoreRequest) (*pb.RegisterStoreResponse, error) {
	registry.writeMutex.Lock()
	defer registry.writeMutex.Unlock()
	planRegistration := registry.planRestart
	if request.StoreId == 0 {
		planRegistration = registry.planNewStore
	}
	response := &pb.RegisterStoreResponse{ClusterId: registry.clusterID}
	registry.condition.Lock()
	records, err := planRegistration(request, response)
	registry.condition.Unlock()
	if err != nil {
		return nil, err
	}
	return response, registry.persistRecords(records...)
}

// planRestart does not mark an old disk's id as lost, because the request may be a delayed one from
// a healthy store. The id is lost when the store registers as empty.
func (registry *Registry) planRestart(request *pb.RegisterStoreRequest, response *pb.RegisterStoreResponse) ([]record, error) {
	state, err := registry.findStore(request.ClusterId, request.StoreId)
	if err != nil {
		return nil, err
	}
	response.StoreId = request.StoreId
	recordedSequence := registry.sequences[request.StoreId]
	isOldDisk := request.DiskSequence < recordedSequence && state.record.ProcessID != request.ProcessId && !faults.IsDisabled(faults.OldDiskCheck)
	if response.IsRetired = state.record.IsLost || isOldDisk; response.IsRetired {
		registry.logger.Warn("store is retired", "store", request.Name, "store_id", request.StoreId,
			"is_lost", state.record.IsLost, "disk_sequence", request.DiskSequence, "recorded_sequence", recordedSequence)
		return nil, nil
	}
	registry.recordContact(state, request.DiskSequence)
	next := state.record
	next.Name, next.Address, next.Zone, next.ProcessID = request.Name, request.Address, request.Zone, request.ProcessId
	return []record{next}, nil
}

func (registry *Registry) planNewStore(request *pb.RegisterStoreRequest, response *pb.RegisterStoreResponse) (records []record, err error) {
	for _, state := range registry.stores {
		if state.record.RegistrationID == request.RegistrationId {
			response.StoreId = state.record.ID
			return nil, nil
		}
	}
	for _, state := range registry.stores {
		previous := state.record
		switch {
		case previous.Name != request.Name:
		case previous.IsDraining && previous.ProcessID == request.ProcessId:
			return nil, status.Errorf(codes.FailedPrecondition, "store %q was removed from the cluster; start it again to add it as a new store", request.Name)
		case state.isAlive && previous.Address != request.Address:
			return nil, status.Errorf(codes.Unavailable, "a live store at %s has the name %q; give every node its own --name", previous.Address, request.Name)
		case !previous.IsLost:
			previous.IsLost = true
			records = append(records, previous)
		}
	}
	response.StoreId = uint64(len(registry.stores)) + 1 // Records are never deleted.
	registry.logger.Info("registering a new store", "store", request.Name, "store_id", response.StoreId, "replaces_store", len(records) > 0)
	return append(records, record{
		ID: response.StoreId, Name: request.Name, Address: request.Address, Zone: request.Zone,
		RegistrationID: request.RegistrationId, ProcessID: request.ProcessId,
	}), nil
}

// RecordHeartbeat notes a heartbeat, unless the store is retired.
func (registry *Registry) RecordHeartbeat(request *pb.HeartbeatRequest) (isRetired bool, err error) {
	registry.condition.Lock()
	defer registry.condition.Unlock()
	state, err := registry.findStore(request.ClusterId, request.StoreId)
	if err != nil || state.record.IsLost {
		return err == nil, err
	}
	state.statistics = cmp.Or(request.Statistics, &pb.StoreStatistics{})
	registry.recordContact(state, request.DiskSequence)
	return false, nil
}

// MarkDraining asks the scheduler to move all replicas off a store.
func (registry *Registry) MarkDraining(storeID uint64) error {
	return registry.updateRecord(storeID, func(next *record) { next.IsDraining = true })
}

// MarkLost retires a store for good: it discards its data if it ever returns.
func (registry *Registry) MarkLost(storeID uint64) error {
	return registry.updateRecord(storeID, func(next *record) { next.IsLost = true })
}

func (registry *Registry) updateRecord(storeID uint64, change func(*record)) error {
	registry.writeMutex.Lock()
	defer registry.writeMutex.Unlock()
	registry.condition.Lock()
	next := registry.stores[storeID].record
	registry.condition.Unlock()
	change(&next)
	return registry.persistRecords(next)
}

// ListStores returns all stores, ordered by id.
func (registry *Registry) ListStores() []Store {
	registry.condition.Lock()
	defer registry.condition.Unlock()
	stores := make([]Store, len(registry.addresses))
	for index, address := range registry.addresses {
		state := registry.stores[address.StoreId]
		stores[index] = Store{StoreAddress: address, Statistics: state.statistics, LastContactTime: state.lastContactTime, ProcessID: state.record.ProcessID}
	}
	return stores
}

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
	defer registry.condition.Unlock()
	_ = registry.condition.WaitUntil(ctx, func() bool { return registry.version != knownVersion })
}
