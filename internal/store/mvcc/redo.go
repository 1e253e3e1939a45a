package mvcc

import (
	"math"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/rangestate"
)

// applyRedo gives the one entry of request the version of its forced commit, whether or not that has locked it.
func (writer *commandWriter) applyRedo(request *pb.PrewriteRequest) error {
	cursor, entry, outcome := writer.cursor, request.Mutations[0], request.RedoneOutcome
	if !writer.acceptKeys(entry.Key) {
		return nil
	}
	// The safe point may have passed the start timestamp before the primary key was staged.
	if writer.response.Error = rangestate.CheckTimestamp(writer.state, outcome.CommitTimestamp); writer.response.Error != nil {
		return nil
	}
	filter, err := writer.findAppendFilter(request.Mutations)
	if err != nil {
		return err
	}
	writer.state = rangestate.AdvanceMinReadTimestamp(writer.state, outcome.MinReadTimestamp)
	if cursor.seekTransaction(entry.Key, request.StartTimestamp) {
		if !cursor.record.isLock {
			return nil
		}
		return writer.commitLock(entry.Key, outcome.CommitTimestamp)
	}
	// A lock must remain its key's newest record.
	if cursor.seek(entry.Key, math.MaxUint64) && cursor.record.isLock && cursor.timestamp <= outcome.CommitTimestamp {
		writer.response.Locks = []*pb.Lock{cursor.record.makeLock(entry.Key)}
		return nil
	}
	if cursor.err != nil {
		return cursor.err
	}
	filter.addKey(entry.Key)
	return writer.writeVersion(entry.Key, outcome.CommitTimestamp,
		record{operation: entry.Operation, isInsert: entry.Operation == pb.Operation_OPERATION_PUT, startTimestamp: request.StartTimestamp})
}
