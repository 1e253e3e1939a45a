package registry

// A store's shared memory shows only the processes of its own machine. That no later one has served elsewhere
// rests on etcd, unless the meta nodes have since resumed from disks that may be copies.

import (
	"context"
	"encoding/json"
	"fmt"

	"rangefill/internal/cluster/metakv"
)

// unprovedMarksKey holds an unprovedMark by store id.
const unprovedMarksKey = "meta/unproved-marks"

// unprovedMark holds the sequences that etcd had of a store when it resumed without a proof.
type unprovedMark struct {
	DiskSequence  uint64 `json:"disk_sequence"`
	StartSequence uint64 `json:"start_sequence"`
}

// loadUnprovedMarks returns the write that marks the stores which have not reported since an unproved start of this process.
func (registry *Registry) loadUnprovedMarks(ctx context.Context) (operations []metakv.Operation, _ error) {
	registry.unprovedMarks = map[uint64]unprovedMark{}
	entry, err := registry.config.Store.Get(ctx, unprovedMarksKey)
	if err == nil && entry.Exists() {
		err = json.Unmarshal(entry.Value, &registry.unprovedMarks)
	}
	if err != nil {
		return nil, fmt.Errorf("read etcd key %q: %w", unprovedMarksKey, err)
	}
	if !registry.config.HasResumedWithoutProof {
		return nil, nil
	}
	for storeID, state := range registry.stores {
		if !registry.config.Baseline.isBelow(storeID, registry.sequences[storeID]) {
			registry.unprovedMarks[storeID] = unprovedMark{registry.sequences[storeID], state.record.StartSequence}
		}
	}
	return []metakv.Operation{metakv.Put(unprovedMarksKey, encodeJSON(registry.unprovedMarks))}, nil
}

// mayLackLaterProcess requires condition, and must precede the recording of a registration. A registration without a takeover
// also raises the disk sequence, but only the reports of a serving process end a mark.
func (registry *Registry) mayLackLaterProcess(current record) bool {
	mark, isMarked := registry.unprovedMarks[current.ID]
	return isMarked && mark.StartSequence == current.StartSequence && (registry.sequences[current.ID] <= mark.DiskSequence || current.ProcessID != current.StartProcessID)
}
