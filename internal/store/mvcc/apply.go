package mvcc

import (
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"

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
