package mvcc

// These commands decide the outcome of a transaction, postpone that, or apply it to the locks.

import (
	"bytes"
	"encoding/binary"
	"slices"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/rangestate"
)

func (writer *commandWriter) applyResolve(request *pb.ResolveRequest) error {
	if !writer.acceptKeys(request.Keys...) {
		return nil
	}
	commitTimestamp := request.CommitTimestamp
	hasPrimary := slices.ContainsFunc(request.Keys, func(key []byte) bool { return bytes.Equal(key, request.PrimaryKey) })
	if hasPrimary {
		status, err := writer.resolveKey(request.PrimaryKey, request.StartTimestamp, commitTimestamp, true)
		if err != nil {
			return err
		}
		if status == nil {
			// The commit record may have been collected, so the outcome is unknown.
			writer.response.Error = rangestate.CheckTimestamp(writer.state, request.StartTimestamp)
			return nil
		}
		commitTimestamp = status.CommitTimestamp
	}
	if commitTimestamp != 0 {
		writer.state = rangestate.AdvanceMinReadTimestamp(writer.state, request.MinReadTimestamp)
	}
	if hasPrimary {
		writer.response.TransactionStatus = rangestate.MakeFinalStatus(writer.state, commitTimestamp)
	}
	for _, key := range request.Keys {
		if hasPrimary && bytes.Equal(key, request.PrimaryKey) {
			continue
		}
		if _, err := writer.resolveKey(key, request.StartTimestamp, commitTimestamp, false); err != nil {
			return err
		}
	}
	return nil
}

// resolveKey commits a lock, or rolls it back if commitTimestamp is 0, and returns the key's final
// status. The status is nil if another replica may have collected the transaction's record.
func (writer *commandWriter) resolveKey(key []byte, startTimestamp, commitTimestamp uint64, isPrimary bool) (*pb.TransactionStatus, error) {
	cursor := writer.cursor
	if lock := cursor.run.findLock(key); lock != nil && lock.startTimestamp == startTimestamp && commitTimestamp != 0 {
		return pb.MakeFinalStatus(commitTimestamp), writer.commitDeferredLock(lock, commitTimestamp)
	}
	isFound := cursor.seekTransaction(key, startTimestamp)
	isLocked := isFound && cursor.record.isLock
	switch {
	case cursor.err != nil:
		return nil, cursor.err
	case isLocked && commitTimestamp != 0:
		return pb.MakeFinalStatus(commitTimestamp), writer.commitLock(key, commitTimestamp)
	case isFound && !isLocked && cursor.timestamp >= writer.state.SafePoint:
		return pb.MakeFinalStatus(cursor.timestamp), nil
	case !isLocked && startTimestamp < writer.state.SafePoint:
		return nil, nil
	case isLocked || isPrimary || commitTimestamp == 0:
		return pb.MakeFinalStatus(0), writer.rollBackKey(key, startTimestamp, isLocked)
	default:
		return pb.MakeFinalStatus(commitTimestamp), nil
	}
}

func (writer *commandWriter) applyCheckTransaction(request *pb.CheckTransactionRequest) error {
	if !writer.acceptKeys(request.PrimaryKey) {
		return nil
	}
	status, err := evaluateTransaction(writer.state, writer.cursor, request)
	if err == nil && status == nil {
		status, err = writer.resolveKey(request.PrimaryKey, request.StartTimestamp, 0, true)
	}
	writer.response.TransactionStatus = status
	return err
}

func isExpired(expiryTimestamp uint64, request *pb.CheckTransactionRequest) bool {
	return expiryTimestamp < request.CurrentTimestamp || request.IsOwnerSuspected
}

// evaluateTransaction returns the status of a transaction, or nil if request rolls it back.
func evaluateTransaction(state *pb.RangeState, cursor *keyCursor, request *pb.CheckTransactionRequest) (*pb.TransactionStatus, error) {
	pending := &pb.TransactionStatus{State: pb.TransactionState_TRANSACTION_STATE_PENDING}
	if cursor.seekTransaction(request.PrimaryKey, request.StartTimestamp) {
		switch {
		case !cursor.record.isLock:
			return rangestate.MakeFinalStatus(state, cursor.timestamp), nil
		case cursor.record.stagedTimestamp != 0:
			var err error
			pending.StagedTimestamp, pending.IsExpired = cursor.record.stagedTimestamp, isExpired(cursor.record.expiryTimestamp, request)
			pending.SecondaryKeys, err = keys.SplitTuple(nil, bytes.Clone(cursor.record.secondaryKeys))
			if last := len(pending.SecondaryKeys) - 1; cursor.record.hasOperations && last >= 0 {
				pending.SecondaryKeys, pending.SecondaryOperations = pending.SecondaryKeys[:last], pending.SecondaryKeys[last]
			}
			return pending, err
		case isExpired(cursor.record.expiryTimestamp, request):
			return nil, nil
		default:
			return pending, nil
		}
	}
	pending.IsPrimaryUnlocked = true
	isRolledBack, err := cursor.isRolledBack(state, request.PrimaryKey, request.StartTimestamp)
	switch {
	case err != nil:
		return nil, err
	case isRolledBack || request.StartTimestamp < state.SafePoint:
		// Below the safe point the primary key can no longer be locked, and a commit record is
		// collected only after all locks of its transaction were resolved.
		return pb.MakeFinalStatus(0), nil
	case !request.IsRollbackIfMissing:
		return pending, nil
	}
	expiryTimestamp, err := cursor.readExtendedExpiry(request.PrimaryKey, request.StartTimestamp)
	if err != nil || expiryTimestamp == 0 || isExpired(expiryTimestamp, request) {
		return nil, err
	}
	return pending, nil
}

func (writer *commandWriter) applyExtendLock(request *pb.ExtendLockRequest) error {
	if !writer.acceptKeys(request.PrimaryKey) {
		return nil
	}
	cursor := writer.cursor
	status, err := evaluateTransaction(writer.state, cursor,
		&pb.CheckTransactionRequest{PrimaryKey: request.PrimaryKey, StartTimestamp: request.StartTimestamp})
	if err != nil {
		return err
	}
	writer.response.TransactionStatus = status
	if status.GetState() != pb.TransactionState_TRANSACTION_STATE_PENDING {
		return nil
	}
	if cursor.seekTransaction(request.PrimaryKey, request.StartTimestamp) {
		lock := cursor.record
		lock.expiryTimestamp = max(lock.expiryTimestamp, request.ExpiryTimestamp)
		return writer.writeRecord(request.PrimaryKey, request.StartTimestamp, &lock)
	}
	expiryTimestamp, err := cursor.readExtendedExpiry(request.PrimaryKey, request.StartTimestamp)
	if err != nil {
		return err
	}
	addUncollected(&writer.added, request.StartTimestamp)
	return writer.writeMarker(request.PrimaryKey, request.StartTimestamp,
		binary.BigEndian.AppendUint64([]byte{markerExtended}, max(expiryTimestamp, request.ExpiryTimestamp))...)
}
