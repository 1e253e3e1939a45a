package mvcc

import (
	"bytes"
	"cmp"
	"math"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/packedrow"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/rangestate"
)

// applyPrewrite tells apart the commands that share pb.PrewriteRequest.
func (writer *commandWriter) applyPrewrite(request *pb.PrewriteRequest) error {
	switch {
	case request.RedoneOutcome != nil:
		return writer.applyRedo(request)
	case request.PrefixMarking != nil:
		return writer.applyPrefixMarking(request.Mutations, request.PrefixMarking)
	}
	checked, err := writer.checkMutations(request)
	switch {
	case err != nil || !checked.isAccepted:
		return err
	case request.ShareTimestamp != 0:
		return writer.advanceShareMarkers(request.Mutations, request.ShareTimestamp)
	// A repeated request only locks.
	case request.CommitTimestamp == 0 || len(checked.pending) < len(request.Mutations):
		return writer.applyLocks(request, checked, 0)
	case request.IsStaged:
		writer.response.TransactionStatus = &pb.TransactionStatus{StagedTimestamp: request.CommitTimestamp}
		return writer.applyLocks(request, checked, request.CommitTimestamp)
	default:
		return writer.applyOnePhaseCommit(request, checked)
	}
}

// applyLocks stages the locks unless stagedTimestamp is 0.
func (writer *commandWriter) applyLocks(request *pb.PrewriteRequest, checked checkedMutations, stagedTimestamp uint64) error {
	for _, mutation := range checked.pending {
		checked.filter.addKey(mutation.Key)
		lock := makeRecord(request, mutation)
		lock.isLock, lock.expiryTimestamp, lock.primaryKey, lock.stagedTimestamp = true, request.ExpiryTimestamp, request.PrimaryKey, stagedTimestamp
		if bytes.Equal(mutation.Key, request.PrimaryKey) {
			for _, key := range request.SecondaryKeys {
				lock.secondaryKeys = keys.AppendField(lock.secondaryKeys, key)
			}
			if lock.hasOperations = len(request.SecondaryOperations) > 0; lock.hasOperations {
				lock.secondaryKeys = keys.AppendField(lock.secondaryKeys, request.SecondaryOperations)
			}
		}
		if err := writer.writeGroups(mutation.Key, &lock); err != nil {
			return err
		}
		if err := writer.writeLock(mutation.Key, &lock); err != nil {
			return err
		}
	}
	return nil
}

func (writer *commandWriter) applyOnePhaseCommit(request *pb.PrewriteRequest, checked checkedMutations) error {
	writer.response.TransactionStatus = pb.MakeFinalStatus(request.CommitTimestamp)
	for _, mutation := range checked.pending {
		checked.filter.addKey(mutation.Key)
		version := makeRecord(request, mutation)
		if err := writer.writeGroups(mutation.Key, &version); err != nil {
			return err
		}
		if err := writer.writeVersion(mutation.Key, request.CommitTimestamp, version); err != nil {
			return err
		}
	}
	return nil
}

func makeRecord(request *pb.PrewriteRequest, mutation *pb.Mutation) record {
	return record{
		operation:      mutation.Operation,
		isInsert:       mutation.IsExpectedAbsent || mutation.IsNewRow || mutation.Operation == pb.Operation_OPERATION_PUT && len(mutation.Value) == 0,
		startTimestamp: request.StartTimestamp,
		hasOrigin:      mutation.Origin != nil,
		formerKey:      mutation.Origin.GetFormerKey(),
		value:          mutation.Value,
	}
}

// checkedMutations is the result of the checks of a prewrite. Unless isAccepted is set, the response has the reason.
type checkedMutations struct {
	isAccepted bool
	// pending are the mutations whose keys the transaction has neither locked nor committed.
	pending []*pb.Mutation
	filter  *appendFilter
}

func (writer *commandWriter) checkMutations(request *pb.PrewriteRequest) (rejected checkedMutations, _ error) {
	response := writer.response
	if response.Error = rangestate.CheckTimestamp(writer.state, request.StartTimestamp); response.Error != nil {
		return rejected, nil
	}
	filter, err := writer.findAppendFilter(request.Mutations)
	if err != nil {
		return rejected, err
	}
	pending := make([]*pb.Mutation, 0, len(request.Mutations))
	for _, mutation := range request.Mutations {
		if !writer.acceptKeys(mutation.Key) {
			return rejected, nil
		}
		oldestTimestamp := min(cmp.Or(mutation.ConflictTimestamp, request.StartTimestamp), cmp.Or(mutation.ExclusiveTimestamp, request.StartTimestamp))
		if response.Error = rangestate.CheckTimestamp(writer.state, oldestTimestamp); response.Error != nil {
			return rejected, nil
		}
		isWritable, err := writer.checkMutation(mutation, request, filter)
		if err != nil {
			return rejected, err
		}
		if response.ConflictingKey != nil || response.ExistingKey != nil || response.TransactionStatus != nil {
			response.Locks = nil
			return rejected, nil
		}
		if isWritable {
			if mutation, err = writer.limitPatchChain(mutation); err != nil {
				return rejected, err
			}
			pending = append(pending, mutation)
		}
	}
	return checkedMutations{isAccepted: len(response.Locks) == 0, pending: pending, filter: filter}, nil
}

// checkMutation records in the response why a mutation cannot be locked. It also returns false,
// with nothing recorded, if the transaction has already locked or committed the key.
func (writer *commandWriter) checkMutation(mutation *pb.Mutation, request *pb.PrewriteRequest, filter *appendFilter) (isWritable bool, err error) {
	cursor, key, startTimestamp := writer.cursor, mutation.Key, request.StartTimestamp
	isRolledBack, err := cursor.isRolledBack(writer.state, key, startTimestamp)
	if err != nil {
		return false, err
	}
	if isRolledBack {
		writer.response.TransactionStatus = &pb.TransactionStatus{State: pb.TransactionState_TRANSACTION_STATE_ROLLED_BACK}
		return false, nil
	}

	var blockingLock *pb.Lock
	hasConflict, conflictTimestamp := false, startTimestamp
	if mutation.ConflictTimestamp != 0 {
		// A compaction writes segments only below the safe point, so every replica decides alike.
		conflictTimestamp = min(mutation.ConflictTimestamp, startTimestamp)
		hasConflict = !mutation.IgnoresSegment && rangestate.FindSegment(writer.state, key).GetTimestamp() >= conflictTimestamp
	}
	if request.ShareTimestamp == 0 && !faults.IsDisabled(faults.ShareMarker) {
		exclusiveTimestamp := min(cmp.Or(mutation.ExclusiveTimestamp, conflictTimestamp), startTimestamp)
		shareTimestamp, err := cursor.readShareTimestamp(writer.state, key, exclusiveTimestamp)
		if err != nil {
			return false, err
		}
		hasConflict = hasConflict || shareTimestamp >= exclusiveTimestamp
	}
	cursor.isValid = filter.mayContainKey(key) && cursor.seek(key, math.MaxUint64)
	for ; cursor.isValid && (cursor.record.isLock || cursor.timestamp >= conflictTimestamp); cursor.isValid = cursor.next() {
		switch {
		case cursor.record.startTimestamp == startTimestamp:
			return false, nil
		case cursor.record.isLock:
			blockingLock = cursor.record.makeLock(key)
		default:
			hasConflict = true
		}
	}
	switch {
	case cursor.err != nil:
		return false, cursor.err
	case hasConflict:
		writer.response.ConflictingKey = key
		return false, nil
	case blockingLock != nil:
		if len(writer.response.Locks) < maxLockCount {
			writer.response.Locks = append(writer.response.Locks, blockingLock)
		}
		return false, nil
	case !mutation.IsExpectedAbsent:
		return true, nil
	}
	row := keysOnly.makeRow()
	if err = writer.base.resolveKey(&row, cursor, rangestate.FindSegment(writer.state, key), key); row.Kind == packedrow.Whole {
		writer.response.ExistingKey = key
	}
	return row.Kind != packedrow.Whole, err
}
