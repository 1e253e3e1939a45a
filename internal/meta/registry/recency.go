package registry

import (
	"context"
	"encoding/json"
	"sync/atomic"

	"rangefill/internal/concurrency"
	"rangefill/internal/metakv"
	"rangefill/internal/rpc/pb"
)

// Baseline holds the disk sequences that etcd had when this meta process started. A restore of etcd
// restarts the process, so a store whose sequence is higher has reported since any restore.
type Baseline struct {
	sequences atomic.Pointer[map[uint64]uint64]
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
	switch request.DiskProcessId {
	case 0:
	case current.ProcessID:
		return recency
	case current.DiskProcessID:
		// The last process to register has not served.
		return min(recency, current.DiskRecency)
	}
	return pb.DiskRecency_DISK_RECENCY_UNKNOWN
}

// recordFenceWithdrawal persists the sequence at which a store withdraws a fence. It writes even if
// nothing seems to have changed, since an earlier write may have failed.
func (registry *Registry) recordFenceWithdrawal(storeID, diskSequence uint64) error {
	registry.writeMutex.Lock()
	defer registry.writeMutex.Unlock()
	registry.condition.Lock()
	registry.hasUnflushedSequences = true
	next := registry.stores[storeID].record
	registry.condition.Unlock()
	next.FenceWithdrawalSequence = max(next.FenceWithdrawalSequence, diskSequence)
	return registry.persistRecords(next)
}

// listMinFenceVersions requires condition.
func (registry *Registry) listMinFenceVersions() (versions []*pb.FenceVersion) {
	for _, address := range registry.addresses {
		record := registry.stores[address.StoreId].record
		versions = append(versions, &pb.FenceVersion{StoreId: record.ID, ProcessId: record.ProcessID, DiskSequence: record.FenceWithdrawalSequence})
	}
	return versions
}
