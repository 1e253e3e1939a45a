package mvcc

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/packedrow"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/rangestate"
)

// Apply applies a committed command through the indexed batch. A rejection is reported in the
// response; an error is a local failure. Its effect on reads does not depend on local garbage collection.
// After a *DamagedFileError the command may be repeated, with the same batch and the returned state.
func (engine *Engine) Apply(batch *pebble.Batch, state *pb.RangeState, command *pb.DataCommand) (*pb.RangeState, *pb.KVResponse, error) {
	response := &pb.KVResponse{}
	switch command := command.Command.(type) {
	case *pb.DataCommand_Ingest:
		state, response.Error = rangestate.Ingest(state, command.Ingest)
		return state, response, nil
	case *pb.DataCommand_Seal:
		return rangestate.Seal(state), response, nil
	case *pb.DataCommand_AdvanceSafePoint:
		return rangestate.AdvanceSafePoint(state, command.AdvanceSafePoint), response, nil
	}

	cursor, finishCursor, err := engine.getApplyCursor(batch)
	if err != nil {
		return nil, nil, err
	}
	writer := commandWriterPool.Get().(*commandWriter)
	writer.engine, writer.batch, writer.state, writer.cursor, writer.response = engine, batch, state, cursor, response
	writer.base = engine.makeSegmentCursors(projection{})
	defer writer.close()
	if err = errors.Join(writer.applyCommand(command), finishCursor(cursor)); err != nil {
		// The filter may rely on deletions in the batch, which the caller can now discard.
		engine.appendFilters.Remove(state.Range.RangeId)
	}
	if state = writer.state; writer.added.UncollectedCount > 0 {
		state = rangestate.Copy(state)
		state.DeltaStatistics = rangestate.AddStatistics(state.DeltaStatistics, &writer.added)
	}
	return state, response, err
}

// commandWriter applies one transactional command. Its cursor may not see the command's own writes.
type commandWriter struct {
	engine      *Engine
	batch       *pebble.Batch
	state       *pb.RangeState
	cursor      *keyCursor
	response    *pb.KVResponse
	added       pb.DeltaStatistics
	keyBuffer   []byte
	valueBuffer []byte
	base        segmentCursors
	buffers     *valueBuffers
	// materializedBytes is the size of the rows that limitPatchChain has made.
	materializedBytes int
}

var commandWriterPool = sync.Pool{New: func() any { return &commandWriter{buffers: valueBufferPool.Get().(*valueBuffers)} }}

// close recycles the writer with its buffers.
func (writer *commandWriter) close() {
	writer.base.close()
	*writer = commandWriter{keyBuffer: writer.keyBuffer, valueBuffer: writer.valueBuffer, buffers: writer.buffers}
	commandWriterPool.Put(writer)
}

func (writer *commandWriter) applyCommand(command *pb.DataCommand) error {
	for _, resolution := range command.Resolutions {
		if err := writer.applyResolve(resolution); err != nil {
			return err
		}
		writer.response.Reset()
		writer.cursor.refreshBatchView()
	}
	switch command := command.Command.(type) {
	case *pb.DataCommand_Prewrite:
		return writer.applyPrewrite(command.Prewrite)
	case *pb.DataCommand_Resolve:
		return writer.applyResolve(command.Resolve)
	case *pb.DataCommand_CheckTransaction:
		return writer.applyCheckTransaction(command.CheckTransaction)
	case *pb.DataCommand_ExtendLock:
		return writer.applyExtendLock(command.ExtendLock)
	default:
		return fmt.Errorf("unknown command type=%T", command)
	}
}

// acceptKeys records a rejection and returns false if a key is outside the range.
func (writer *commandWriter) acceptKeys(requestKeys ...[]byte) bool {
	for _, key := range requestKeys {
		if writer.response.Error = rangestate.CheckKey(writer.state, key); writer.response.Error != nil {
			return false
		}
	}
	return true
}

func (writer *commandWriter) applyPrewrite(request *pb.PrewriteRequest) error {
	if request.RedoneOutcome != nil {
		return writer.applyRedo(request)
	}
	if request.PrefixMarking != nil {
		return writer.applyPrefixMarking(request.Mutations, request.PrefixMarking)
	}
	response := writer.response
	if response.Error = rangestate.CheckTimestamp(writer.state, request.StartTimestamp); response.Error != nil {
		return nil
	}
	filter, err := writer.findAppendFilter(request.Mutations)
	if err != nil {
		return err
	}
	pending := make([]*pb.Mutation, 0, len(request.Mutations))
	for _, mutation := range request.Mutations {
		if !writer.acceptKeys(mutation.Key) {
			return nil
		}
		oldestTimestamp := min(cmp.Or(mutation.ConflictTimestamp, request.StartTimestamp), cmp.Or(mutation.ExclusiveTimestamp, request.StartTimestamp))
		if response.Error = rangestate.CheckTimestamp(writer.state, oldestTimestamp); response.Error != nil {
			return nil
		}
		isWritable, err := writer.checkMutation(mutation, request, filter)
		if err != nil {
			return err
		}
		if response.ConflictingKey != nil || response.ExistingKey != nil || response.TransactionStatus != nil {
			response.Locks = nil
			return nil
		}
		if isWritable {
			if mutation, err = writer.limitPatchChain(mutation); err != nil {
				return err
			}
			pending = append(pending, mutation)
		}
	}
	if len(response.Locks) > 0 {
		return nil
	}
	if request.ShareTimestamp != 0 {
		return writer.advanceShareMarkers(request.Mutations, request.ShareTimestamp)
	}
	isOnePhase := false
	switch {
	case request.CommitTimestamp == 0 || len(pending) < len(request.Mutations):
	case request.IsStaged:
		response.TransactionStatus = &pb.TransactionStatus{StagedTimestamp: request.CommitTimestamp}
	default:
		response.TransactionStatus, isOnePhase = pb.MakeFinalStatus(request.CommitTimestamp), true
	}
	for _, mutation := range pending {
		filter.addKey(mutation.Key)
		lock := record{
			operation:       mutation.Operation,
			isLock:          true,
			isInsert:        mutation.IsExpectedAbsent || mutation.IsNewRow || mutation.Operation == pb.Operation_OPERATION_PUT && len(mutation.Value) == 0,
			startTimestamp:  request.StartTimestamp,
			expiryTimestamp: request.ExpiryTimestamp,
			primaryKey:      request.PrimaryKey,
			stagedTimestamp: response.TransactionStatus.GetStagedTimestamp(),
			hasOrigin:       mutation.Origin != nil,
			formerKey:       mutation.Origin.GetFormerKey(),
			value:           mutation.Value,
		}
		if bytes.Equal(mutation.Key, request.PrimaryKey) {
			for _, key := range request.SecondaryKeys {
				lock.secondaryKeys = keys.AppendField(lock.secondaryKeys, key)
			}
			if lock.hasOperations = len(request.SecondaryOperations) > 0; lock.hasOperations {
				lock.secondaryKeys = keys.AppendField(lock.secondaryKeys, request.SecondaryOperations)
			}
		}
		err := writer.writeGroups(mutation.Key, &lock)
		if err != nil {
			return err
		}
		if isOnePhase {
			err = writer.writeVersion(mutation.Key, request.CommitTimestamp, lock)
		} else {
			err = writer.writeLock(mutation.Key, &lock)
		}
		if err != nil {
			return err
		}
	}
	return nil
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

// commitLock replaces the lock at the cursor with a version.
func (writer *commandWriter) commitLock(key []byte, commitTimestamp uint64) error {
	lock := writer.cursor.record
	if commitTimestamp != lock.startTimestamp {
		if err := writer.deleteKey(versionPrefix, key, lock.startTimestamp); err != nil {
			return err
		}
	}
	return errors.Join(writer.deleteKey(markerPrefix, key, lock.startTimestamp), writer.writeVersion(key, commitTimestamp, lock))
}

func (writer *commandWriter) writeVersion(key []byte, commitTimestamp uint64, version record) error {
	version.isLock = false
	addUncollected(&writer.added, commitTimestamp)
	writer.added.VersionCount++
	writer.added.SizeBytes += version.estimateSize(key)
	if isDeletion := version.operation == pb.Operation_OPERATION_DELETE; version.isInsert && !isDeletion {
		writer.added.RowCountChange++
	} else if isDeletion && !version.isInsert {
		writer.added.RowCountChange--
	}
	return writer.writeRecord(key, commitTimestamp, &version)
}

// rollBackKey leaves a marker that rejects a delayed prewrite. If isLocked, the cursor is at the lock.
func (writer *commandWriter) rollBackKey(key []byte, startTimestamp uint64, isLocked bool) error {
	if isLocked {
		if err := errors.Join(writer.deleteGroups(key, &writer.cursor.record), writer.deleteKey(versionPrefix, key, startTimestamp)); err != nil {
			return err
		}
	}
	addUncollected(&writer.added, startTimestamp)
	writer.added.NewestRollbackTimestamp = max(writer.added.NewestRollbackTimestamp, startTimestamp)
	return writer.writeMarker(key, startTimestamp, markerRolledBack)
}

func (writer *commandWriter) writeRecord(key []byte, timestamp uint64, entry *record) error {
	writer.keyBuffer = appendPhysicalKey(writer.keyBuffer[:0], versionPrefix, key, timestamp)
	writer.valueBuffer = appendRecord(writer.valueBuffer[:0], entry)
	return writer.batch.Set(writer.keyBuffer, writer.valueBuffer, nil)
}

func (writer *commandWriter) writeMarker(key []byte, startTimestamp uint64, marker ...byte) error {
	writer.keyBuffer = appendPhysicalKey(writer.keyBuffer[:0], markerPrefix, key, startTimestamp)
	return writer.batch.Set(writer.keyBuffer, marker, nil)
}

func (writer *commandWriter) deleteKey(prefix byte, key []byte, timestamp uint64) error {
	writer.keyBuffer = appendPhysicalKey(writer.keyBuffer[:0], prefix, key, timestamp)
	return writer.batch.Delete(writer.keyBuffer, nil)
}

func addUncollected(statistics *pb.DeltaStatistics, timestamp uint64) {
	if statistics.UncollectedCount == 0 || timestamp < statistics.OldestUncollectedTimestamp {
		statistics.OldestUncollectedTimestamp = timestamp
	}
	statistics.NewestUncollectedTimestamp = max(statistics.NewestUncollectedTimestamp, timestamp)
	statistics.UncollectedCount++
}
