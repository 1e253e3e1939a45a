package member

import (
	"context"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"

	"rangefill/internal/cluster/node"
	"rangefill/internal/platform/concurrency"
)

const progressInterval = 5 * time.Millisecond

// The indexes of the counters in a progressRecord.
const (
	runIDCounter = iota
	sequenceCounter
	commitIndexCounter
	nextRunIDCounter
)

// progressRecord shows how far the member's latest process on this boot of the machine has come. A restore
// of the disk does not change it.
type progressRecord struct{ counters *node.SharedCounters }

// mapProgressRecord returns a record in private memory, which proves nothing, if there is no shared memory.
func (member *Member) mapProgressRecord() (record progressRecord, unmap func()) {
	counters, unmap, err := node.MapSharedCounters(member.config.Directory, "meta "+member.config.Directory)
	if err != nil {
		member.config.Logger.Warn("cannot use shared memory; after a restart the node may have to wait for all other meta nodes", "error", err)
		return progressRecord{new(node.SharedCounters)}, func() {}
	}
	return progressRecord{counters}, unmap
}

// isReachedBy reports whether the disk has everything that the recorded process had committed.
func (record progressRecord) isReachedBy(current identity, log logPosition) bool {
	runID := current.findRunID(current.Sequence)
	return runID != 0 && (runID == record.counters[runIDCounter].Load() || runID == record.counters[nextRunIDCounter].Load()) &&
		current.Sequence >= record.counters[sequenceCounter].Load() && log.Index >= record.counters[commitIndexCounter].Load()
}

// announceRun keeps the proof of the disk with current valid if the process crashes directly before or after it writes nextRunID.
func (record progressRecord) announceRun(current identity, nextRunID uint64) {
	record.counters[runIDCounter].Store(current.findRunID(current.Sequence))
	record.counters[nextRunIDCounter].Store(nextRunID)
}

// recordProgress runs until ctx ends. The disk was proved current, or the member has caught up with a leader.
func (member *Member) recordProgress(ctx context.Context, record progressRecord, server *etcdserver.EtcdServer) {
	for err := error(nil); err == nil; err = concurrency.Sleep(ctx, concurrency.System, progressInterval) {
		current := member.identity.getIdentity()
		record.counters[commitIndexCounter].Store(server.CommittedIndex())
		record.counters[sequenceCounter].Store(current.Sequence)
		record.announceRun(current, 0)
	}
}
