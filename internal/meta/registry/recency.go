package registry

import (
	"context"
	"encoding/json"
	"sync/atomic"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// Baseline holds the disk sequences that etcd had when this meta process started. A restore of etcd
// restarts the process, so a store whose sequence is higher has reported since any restore.
type Baseline struct {
	sequences         atomic.Pointer[map[uint64]uint64]
	isHistoryAdmitted atomic.Bool
}

// Load reads the sequences, and retries until ctx ends.
func (baseline *Baseline) Load(ctx context.Context, runtime concurrency.Runtime, store metakv.Store) {
	for backoff := (concurrency.Backoff{Limit: livenessInterval}); ctx.Err() == nil; _ = backoff.Wait(ctx, runtime) {
		if sequences, err := readSequences(ctx, store); err == nil {
			baseline.sequences.Store(&sequences)
			return
		}
	}
}

func (baseline *Baseline) isBelow(storeID, sequence uint64) bool {
	sequences := baseline.sequences.Load()
	return sequences != nil && (*sequences)[storeID] < sequence
}

func readSequences(ctx context.Context, store metakv.Store) (map[uint64]uint64, error) {
	sequences := map[uint64]uint64{}
	entry, err := store.Get(ctx, sequencesKey)
	if err == nil && entry.Exists() {
		err = json.Unmarshal(entry.Value, &sequences)
	}
	return sequences, err
}

// assessRecency requires condition, and must precede the recording of the request's sequence.
func (registry *Registry) assessRecency(current record, request *pb.RegisterStoreRequest) pb.DiskRecency {
	recency := pb.DiskRecency_DISK_RECENCY_LAST_RECORDED
	if registry.config.Baseline.isBelow(current.ID, registry.sequences[current.ID]) {
		recency = pb.DiskRecency_DISK_RECENCY_LAST_OBSERVED
	}
	// The two ids differ while the last process to register has not taken the store over.
	if request.DiskProcessId != 0 && (request.DiskProcessId == current.ProcessID || request.DiskProcessId == current.DiskProcessID) {
		return min(recency, current.DiskRecency)
	}
	return pb.DiskRecency_DISK_RECENCY_UNKNOWN
}

// takeOver is a compare-and-swap on the start sequence. Of the processes that have evaluated their
// restart proofs against one predecessor, only the first serves. It accepts a duplicate of that request.
func (record *record) takeOver(request *pb.RegisterStoreRequest) (isAccepted bool) {
	if record.DiskProcessID == request.ProcessId {
		// Unless it is a duplicate, the request was delayed until a successor had registered the process's disk.
		return record.ProcessID == request.ProcessId && record.StartSequence == request.DiskSequence
	}
	if record.StartSequence != request.PreviousStartSequence || request.DiskSequence <= record.StartSequence {
		return false
	}
	record.StartSequence, record.DiskProcessID, record.DiskRecency = request.DiskSequence, request.ProcessId, pb.DiskRecency_DISK_RECENCY_LAST_OBSERVED
	record.StartProcessID = request.ProcessId
	return true
}

// persistHeartbeat returns once etcd has the store's recorded sequence, and any withdrawal of a fence that request reports.
func (registry *Registry) persistHeartbeat(ctx context.Context, request *pb.HeartbeatRequest, hasReturned bool) error {
	err := registry.updateRecord(ctx, request.StoreId, func(next *record) {
		if request.ShouldPersistSequence {
			next.FenceWithdrawalSequence = max(next.FenceWithdrawalSequence, request.DiskSequence)
		}
		next.IsPresumedLost = next.IsPresumedLost && !hasReturned
	})
	registry.condition.Lock()
	defer registry.condition.Unlock()
	if state := registry.stores[request.StoreId]; err == nil && state.record.ProcessID == request.ProcessId {
		state.isStarting = false
	}
	return err
}

// peerVersions is the part of a takeover's response that describes all stores.
type peerVersions struct {
	startSequences   map[uint64]uint64
	minFenceVersions []*pb.FenceVersion
}

// getPeerVersions requires condition, and that the records of group are published.
func (registry *Registry) getPeerVersions(group *writeGroup) *peerVersions {
	if group.peerVersions == nil {
		versions := &peerVersions{startSequences: map[uint64]uint64{}}
		for _, address := range registry.addresses {
			record := registry.stores[address.StoreId].record
			versions.startSequences[record.ID] = record.StartSequence
			versions.minFenceVersions = append(versions.minFenceVersions, &pb.FenceVersion{StoreId: record.ID, ProcessId: record.ProcessID, DiskSequence: record.FenceWithdrawalSequence})
		}
		group.peerVersions = versions
	}
	return group.peerVersions
}
