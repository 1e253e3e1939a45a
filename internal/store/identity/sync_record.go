package identity

import (
	"fmt"
	"slices"
	"sync/atomic"
	"unsafe"

	"rangefill/internal/cluster/node"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/raftlog"
)

// SyncRecord counts the syncs of a store's latest process, in memory that outlives the process but
// not the machine's boot, and so is in no copy of the disk. A count is raised before any vote or
// acknowledgement that depends on its sync is sent.
type SyncRecord struct {
	processID, frameCount, databaseSyncCount atomic.Uint64
	// previousProcessID is 0 once the disk names processID.
	previousProcessID atomic.Uint64
}

func (record *SyncRecord) load() (processID uint64, counts raftlog.SyncCounts) {
	return record.processID.Load(), raftlog.SyncCounts{FrameCount: record.frameCount.Load(), DatabaseSyncCount: record.databaseSyncCount.Load()}
}

func (record *SyncRecord) setCounts(counts raftlog.SyncCounts) {
	record.frameCount.Store(counts.FrameCount)
	record.databaseSyncCount.Store(counts.DatabaseSyncCount)
}

func (record *SyncRecord) matchesProcess(processID uint64) bool {
	return processID != 0 && (record.processID.Load() == processID || record.previousProcessID.Load() == processID)
}

// ignoreIfOutdated returns an empty record, as after a reboot, if the disk continues after the recorded process. Its last process has
// then run without the record, or ended before EnableProofs. In that case the record may be the only sign of a loss, so stored must deny any.
func (record *SyncRecord) ignoreIfOutdated(stored *pb.StoreIdentity, takeovers *pb.Takeovers) *SyncRecord {
	if stored.HasNoSignOfLoss && !record.matchesProcess(stored.ProcessId) && slices.Contains(takeovers.ProcessIds, record.processID.Load()) {
		return new(SyncRecord)
	}
	return record
}

// assignTo lowers the counts only after a start without proof, when meta already rejects the old names.
func (record *SyncRecord) assignTo(processID, previousProcessID uint64, counts raftlog.SyncCounts) {
	record.setCounts(counts)
	record.previousProcessID.Store(previousProcessID)
	record.processID.Store(processID)
}

// The constant overflows if a SyncRecord exceeds its shared memory.
const _ = unsafe.Sizeof(node.SharedCounters{}) - unsafe.Sizeof(SyncRecord{})

// MapSyncRecord is node.MapSyncCounters for a store's record, for the life of the process.
func MapSyncRecord(recordDirectory, dataDirectory, clusterID string, storeID uint64) (*SyncRecord, error) {
	counters, _, err := node.MapSyncCounters(recordDirectory, dataDirectory, fmt.Sprintf("%s %d", clusterID, storeID))
	return (*SyncRecord)(unsafe.Pointer(counters)), err
}

// Flush requires a result of MapSyncRecord.
func (record *SyncRecord) Flush() error {
	return (*node.SharedCounters)(unsafe.Pointer(record)).Flush()
}
