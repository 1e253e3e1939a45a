package multiraft

// A leader passes its reads, one-phase commits and staged prewrites through a timestampcache.Cache, whose package
// comment has the argument. See journal/one-phase-commit.md.

import (
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/timestampcache"
)

// leaderCache is created by an election, or by the first one-phase commit of an epoch.
type leaderCache struct {
	*timestampcache.Cache
	term, epoch uint64
}

// recordRead returns the index that a read must wait for, if this replica has confirmed it as the leader of term.
func (queue *requestQueue) recordRead(term uint64, scope timestampcache.Scope) (minIndex uint64) {
	if queue.timestampCache == nil || queue.timestampCache.term != term {
		return 0
	}
	minIndex = queue.timestampCache.RecordRead(scope)
	// Otherwise the next commit would be refused, however long after a read of UnknownScope it arrived.
	queue.requestLowWaterMark()
	return minIndex
}

func (queue *requestQueue) requestLowWaterMark() {
	if request := queue.timestampCache.RequestLowWaterMark(); request != nil {
		queue.replica.core.driver.RequestTimestamp(request)
	}
}

// admitPrewrite is the last check before a leader appends a command. request may be nil.
func (queue *requestQueue) admitPrewrite(epoch uint64, request *pb.PrewriteRequest) *pb.Error {
	if request.GetCommitTimestamp() != 0 && !queue.admitCommit(epoch, request) && (!request.IsStaged || !faults.IsDisabled(faults.StagedReadTracking)) {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_STALE_COMMIT_TIMESTAMP, "range_id=%d may have served a read at or above commit_timestamp=%d",
			queue.replica.RangeID, request.CommitTimestamp)
	}
	// A prewrite that finds an existing row reports it to the client, so it is a read too.
	for _, mutation := range request.GetMutations() {
		if mutation.IsExpectedAbsent {
			queue.recordRead(queue.replica.log.Record.Term,
				timestampcache.Scope{Timestamp: max(request.StartTimestamp, request.CommitTimestamp), Keys: [][]byte{mutation.Key}})
		}
	}
	return nil
}

// prepareTimestampCache requires a leader. A commit is refused until the low-water mark has arrived.
func (queue *requestQueue) prepareTimestampCache() {
	replica := queue.replica
	term, epoch := replica.log.Record.Term, replica.getDescriptor().Epoch
	if cache := queue.timestampCache; cache == nil || cache.term != term || cache.epoch != epoch {
		queue.timestampCache = &leaderCache{Cache: timestampcache.New(&replica.core.keyReads), term: term, epoch: epoch}
	}
	queue.requestLowWaterMark()
}

func (queue *requestQueue) admitCommit(epoch uint64, prewrite *pb.PrewriteRequest) bool {
	// A later epoch may add the keys of a merged range, whose reads another leader has served.
	if epoch != queue.replica.getDescriptor().Epoch {
		return false
	}
	queue.prepareTimestampCache()
	keys := make([][]byte, len(prewrite.Mutations))
	for index, mutation := range prewrite.Mutations {
		keys[index] = mutation.Key
	}
	return queue.timestampCache.AdmitCommit(prewrite.CommitTimestamp, keys)
}
