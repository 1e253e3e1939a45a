package registry

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// Refusal says why a store may not serve, and what the operator can do. The zero value is no refusal.
type Refusal struct{ Cause, Remedy string }

func (refusal Refusal) String() string {
	if refusal.Cause == "" {
		return ""
	}
	return refusal.Cause + "; " + refusal.Remedy
}

type refusedRequest struct {
	Refusal
	storeID uint64
	time    time.Time
	// isOldDisk is true if diskSequence is behind the recorded one.
	isOldDisk    bool
	diskSequence uint64
	// unknownPosition is set if the store has seen a state that meta lacks.
	unknownPosition *pb.MetaPosition
	replacedTables  *pb.ReplacedTables
	// replacedTables and keyspaceIDs are set with unknownPosition or isOldDisk, and droppedKeyspaceIDs only with the former.
	keyspaceIDs, droppedKeyspaceIDs []uint32
	// unsealedKeyspaceIDs is set with isOldDisk.
	unsealedKeyspaceIDs []uint32
}

// isCurrent reports whether the store still repeats the request.
func (registry *Registry) isCurrent(refused refusedRequest) bool {
	return !refused.time.IsZero() && concurrency.GetElapsedTime(registry.config.Runtime, refused.time) < LivenessTimeout
}

// recordRefusal returns the text for the store. The caller holds condition.
func (registry *Registry) recordRefusal(name string, refused refusedRequest) string {
	if registry.refusals[name].Refusal != refused.Refusal {
		registry.logger.Warn("store is refused", "store", name, "store_id", refused.storeID, "refusal", refused.String())
	}
	refused.time = concurrency.GetMonotonicTime(registry.config.Runtime)
	registry.refusals[name] = refused
	return refused.String()
}

func (registry *Registry) checkClusterID(clusterID string) error {
	if clusterID != registry.clusterID {
		return status.Errorf(codes.FailedPrecondition,
			"the store's data belongs to cluster %q, but --join leads to cluster %q; correct --join, or restore the meta nodes' data directories", clusterID, registry.clusterID)
	}
	return nil
}

// Register admits a starting store, gives an empty disk a new id, retires a disk or refuses it.
func (registry *Registry) Register(ctx context.Context, request *pb.RegisterStoreRequest) (*pb.RegisterStoreResponse, error) {
	// The check reads the whole directory and the store list, so it runs without the locks.
	registry.condition.Lock()
	isOldDisk := registry.isOldDisk(request)
	registry.condition.Unlock()
	isRedundant := isOldDisk && registry.config.CheckRedundancy(request.StoreId) == nil ||
		!isOldDisk && request.IsDatabaseDamaged && registry.admitDamageRetirement(request.StoreId)
	if !isRedundant && !isOldDisk && request.IsDatabaseDamaged && request.ClusterId == registry.clusterID && registry.config.CheckRedundancy(request.StoreId) == nil {
		return &pb.RegisterStoreResponse{Refusal: pendingScrubRefusal}, nil // The store would exit at each read of the damage.
	}

	response := &pb.RegisterStoreResponse{ClusterId: registry.clusterID, StoreId: request.StoreId}
	var records []record
	var planError error
	err := registry.commitInGroup(ctx, &pendingWrite{
		storeID: request.StoreId, name: request.Name,
		prepare: func() error { return registry.checkKeyspaceID(request) },
		plan: func(group *writeGroup) {
			if request.StoreId == 0 {
				records, planError = registry.planNewStore(request, response, group)
			} else {
				records, planError = registry.planRestart(request, response, isRedundant)
			}
			group.records = append(group.records, records...)
		},
		finish: func(group *writeGroup) {
			if len(records) == 0 {
				return
			}
			response.MetaPosition = registry.selectPosition(request.MetaPosition)
			// Each of two takeovers in one group must see the other, as a repetition of its request would.
			if request.StoreId != 0 && request.DiskProcessId == request.ProcessId {
				versions := registry.getPeerVersions(group)
				response.StartSequences, response.MinFenceVersions = versions.startSequences, versions.minFenceVersions
			}
		},
	})
	if err != nil {
		return nil, err
	}
	return response, planError
}

// isOldDisk requires condition.
func (registry *Registry) isOldDisk(request *pb.RegisterStoreRequest) bool {
	state := registry.stores[request.StoreId]
	if state == nil || state.record.ProcessID == request.ProcessId || faults.IsDisabled(faults.OldDiskCheck) {
		return false
	}
	// After a restore of the whole cluster, the disk that the copy has replaced has the higher sequence.
	isSuperseded := request.Takeovers != nil && state.record.StartProcessID != 0 && state.record.StartSequence > request.Takeovers.OmittedStartSequence &&
		!slices.Contains(request.Takeovers.ProcessIds, state.record.StartProcessID)
	return isSuperseded || request.DiskSequence < registry.sequences[request.StoreId]
}

// planRestart changes no record for an old disk: the request may be a delayed one from a healthy
// store, or the current disk may still exist.
func (registry *Registry) planRestart(request *pb.RegisterStoreRequest, response *pb.RegisterStoreResponse, isRedundant bool) ([]record, error) {
	if err := registry.checkClusterID(request.ClusterId); err != nil {
		return nil, err
	}
	state, isOldDisk := registry.stores[request.StoreId], registry.isOldDisk(request)
	switch {
	case !isOldDisk && !registry.history.containsPosition(request.MetaPosition):
		// An old disk that has run under a copy of meta does not show that this meta is old.
		response.Refusal = registry.refuseForOldMeta(request)
		return nil, nil
	case state == nil || state.record.Name != request.Name && state.record.Name != forgottenStoreName:
		return nil, status.Errorf(codes.FailedPrecondition, "store_id=%d is not registered as %q in cluster %q", request.StoreId, request.Name, request.ClusterId)
	case state.record.IsLossAccepted || isRedundant:
		response.IsRetired, response.IsNodeRemoved = true, state.record.IsNodeRemoved || state.record.IsDraining
		registry.logger.Warn("store is retired", "store", request.Name, "store_id", request.StoreId, "is_loss_accepted", state.record.IsLossAccepted,
			"disk_sequence", request.DiskSequence, "recorded_sequence", registry.sequences[request.StoreId])
		return nil, nil
	case isOldDisk:
		response.Refusal = registry.recordRefusal(request.Name, refusedRequest{
			Refusal: makeOldDiskRefusal(request), storeID: request.StoreId, isOldDisk: true, diskSequence: request.DiskSequence,
			keyspaceIDs: request.KeyspaceIds, unsealedKeyspaceIDs: request.UnsealedKeyspaceIds, replacedTables: request.ReplacedTables,
		})
		return nil, nil
	}
	records, err := registry.planReplacement(request)
	if err != nil {
		return nil, err
	}
	next := state.record
	response.MayLackLaterProcess = registry.mayLackLaterProcess(next)
	if request.DiskProcessId == request.ProcessId {
		if response.IsSuperseded = !next.takeOver(request); response.IsSuperseded {
			return nil, nil
		}
	} else if request.ProcessId != next.DiskProcessID {
		// A delayed copy of a process's first request must not make the previous process the last one again.
		next.DiskProcessID, next.DiskRecency = request.DiskProcessId, registry.assessRecency(next, request)
	}
	response.StartSequences = map[uint64]uint64{next.ID: next.StartSequence}
	response.DiskRecency, response.MinDiskSequence = next.DiskRecency, next.MinDiskSequence
	registry.recordContact(state, request.DiskSequence)
	next.Name, next.Address, next.Zone, next.ProcessID = request.Name, request.Address, request.Zone, request.ProcessId
	next.IsPresumedLost, next.IsReplaced = false, false
	return append(records, next), nil
}

func makeOldDiskRefusal(request *pb.RegisterStoreRequest) Refusal {
	return Refusal{
		Cause: request.Name + " runs on an old copy of its data directory, and some ranges have no quorum without it",
		Remedy: fmt.Sprintf("start the other stores, or start %[1]s on its current data directory; to accept the loss of what only that directory held, "+
			"run `rangefill cluster remove-node %[2]s`, or `rangefill cluster accept-old-disk %[1]s` to serve the old copy",
			request.Name, formatDiskName(request.Name, request.StoreId)),
	}
}

// planReplacement marks the other disks with the request's name as replaced.
func (registry *Registry) planReplacement(request *pb.RegisterStoreRequest) (records []record, err error) {
	for _, state := range registry.stores {
		previous := state.record
		switch {
		case previous.Name != request.Name || previous.ID == request.StoreId || previous.IsReplaced:
		case state.isAlive && previous.Address != request.Address:
			return nil, status.Errorf(codes.Unavailable, "a live store at %s has the name %q; give every node its own --name", previous.Address, request.Name)
		case state.isAlive && request.StoreId != 0:
			// The request may be a delayed one from the disk's last process.
			return nil, status.Errorf(codes.Unavailable, "store %q is alive as store_id=%d", request.Name, previous.ID)
		default:
			previous.IsReplaced = true
			records = append(records, previous)
		}
	}
	delete(registry.refusals, request.Name)
	return records, nil
}

func (registry *Registry) planNewStore(request *pb.RegisterStoreRequest, response *pb.RegisterStoreResponse, group *writeGroup) ([]record, error) {
	for _, state := range registry.stores {
		if state.record.RegistrationID == request.RegistrationId {
			response.StoreId = state.record.ID
			return nil, nil
		}
	}
	for _, state := range registry.stores {
		if previous := state.record; previous.Name == request.Name && previous.IsDraining && previous.ProcessID == request.ProcessId {
			return nil, status.Errorf(codes.FailedPrecondition, "store %q was removed from the cluster; start it again to add it as a new store", request.Name)
		}
	}
	if response.Refusal = registry.checkHistory(); len(registry.listUnknownPositions()) > 0 {
		response.Refusal = OldMetaRefusal.String()
	}
	if response.Refusal != "" {
		return nil, nil // The next store id may be in use.
	}
	records, err := registry.planReplacement(request)
	if err != nil {
		return nil, err
	}
	group.lastStoreID++
	response.StoreId = group.lastStoreID
	registry.logger.Info("registering a new store", "store", request.Name, "store_id", response.StoreId, "replaces_store", len(records) > 0)
	return append(records, record{
		ID: response.StoreId, Name: request.Name, Address: request.Address, Zone: request.Zone,
		RegistrationID: request.RegistrationId, ProcessID: request.ProcessId,
	}), nil
}

// RecordHeartbeat notes a heartbeat, unless the response retires or refuses the store. It ends a
// presumed loss.
func (registry *Registry) RecordHeartbeat(ctx context.Context, request *pb.HeartbeatRequest) (*pb.HeartbeatResponse, error) {
	if err := registry.checkClusterID(request.ClusterId); err != nil {
		return nil, err
	}
	response := &pb.HeartbeatResponse{}
	var hasReturned, isFirstOfProcess bool
	registry.condition.Lock()
	switch state := registry.stores[request.StoreId]; {
	case state == nil || !registry.history.containsPosition(request.MetaPosition):
		response.Refusal, registry.refusedHeartbeat.time = OldMetaRefusal.String(), concurrency.GetMonotonicTime(registry.config.Runtime)
	case state.record.IsLossAccepted:
		response.IsRetired = true
	case state.record.IsReplaced:
		response.Refusal = fmt.Sprintf("another disk has registered under the name %q", state.record.Name)
	case state.record.ProcessID != request.ProcessId:
		response.Refusal = fmt.Sprintf("another process has registered a copy of the disk of %q", state.record.Name)
	default:
		if state.statistics == nil {
			registry.condition.Broadcast()
		}
		isFirstOfProcess = state.isStarting
		state.statistics = cmp.Or(request.Statistics, &pb.StoreStatistics{})
		response.MaxScrubAgeMilliseconds = registry.getMaxScrubAgeMilliseconds(state.statistics)
		if !request.IsDatabaseDamaged && !state.statistics.IsDatabaseDamaged {
			state.firstDamageReportTime = time.Time{}
		}
		registry.recordContact(state, request.DiskSequence)
		hasReturned, response.MetaPosition = state.record.IsPresumedLost, registry.selectPosition(request.MetaPosition)
		response.IsSyncDue = registry.recordDurablePosition(state, request.DurableMetaPosition)
	}
	registry.condition.Unlock()
	if request.IsDatabaseDamaged && response.Refusal == "" && !response.IsRetired {
		response.IsRetired = registry.admitDamageRetirement(request.StoreId)
	}
	if response.Refusal != "" {
		// The write fails if the position is unknown only because this leader is deposed.
		return response, registry.advancePosition(ctx)
	}
	// After the first write of a process's sequence, any copy of the disk from before its start is old, however short the run is.
	if request.ShouldPersistSequence || hasReturned || isFirstOfProcess {
		return response, registry.persistHeartbeat(ctx, request, hasReturned)
	}
	return response, nil
}

// DescribeOldDisk returns nothing unless the store with the name is being refused for an old disk.
func (registry *Registry) DescribeOldDisk(name string) (keyspaceIDs, unsealedKeyspaceIDs []uint32, replacedTables *pb.ReplacedTables, diskSequence uint64) {
	registry.condition.Lock()
	defer registry.condition.Unlock()
	if refused := registry.refusals[name]; refused.isOldDisk && registry.isCurrent(refused) {
		return refused.keyspaceIDs, refused.unsealedKeyspaceIDs, refused.replacedTables, refused.diskSequence
	}
	return nil, nil, nil, 0
}

// AcceptOldDisk lets the store with the name register with the old disk for which it is being refused.
// That disk then skips past the sequence of the abandoned one, whose logs diverge from then on.
func (registry *Registry) AcceptOldDisk(name string) error {
	registry.writeMutex.Lock()
	defer registry.writeMutex.Unlock()
	registry.condition.Lock()
	refused := registry.refusals[name]
	isRefused := refused.isOldDisk && registry.isCurrent(refused)
	var next record
	if isRefused {
		// At two steps a second, a store that is cut off from meta takes 68 years to cover the margin.
		const sequenceMargin = 1 << 32
		next = registry.stores[refused.storeID].record
		// A copy of the last process's disk must not rely on that process's fences.
		next.StartProcessID, next.DiskRecency = 0, pb.DiskRecency_DISK_RECENCY_UNKNOWN
		next.MinDiskSequence = max(next.MinDiskSequence, registry.sequences[refused.storeID]) + sequenceMargin
		registry.sequences[refused.storeID], registry.hasUnflushedSequences = refused.diskSequence, true
	}
	registry.condition.Unlock()
	if !isRefused {
		return status.Errorf(codes.FailedPrecondition, "no running store with the name %q is refused for an old data directory", name)
	}
	registry.logger.Warn("old disk is accepted", "store", name, "store_id", refused.storeID, "disk_sequence", refused.diskSequence)
	return registry.persistRecords(next)
}
