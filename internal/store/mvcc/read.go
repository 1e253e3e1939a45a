package mvcc

import (
	"bytes"
	"errors"

	"rangefill/internal/keys"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/rangestate"
)

const (
	// maxScanBytes and maxScanKeyCount end a scan response. The count includes deleted keys.
	maxScanBytes    = 1 << 20
	maxScanKeyCount = 16384
	// MaxGetBytes limits the values in one Get response.
	MaxGetBytes = 48 << 20
)

// Get returns the values of keys, or the locks that block them. Rejections are *pb.Error values.
func (engine *Engine) Get(view View, request *pb.GetRequest) (_ *pb.KVResponse, err error) {
	if rejection := rangestate.CheckTimestamp(view.State, request.Timestamp); rejection != nil {
		return nil, rejection
	}
	cursor, err := openKeyCursor(view.Reader)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, cursor.close()) }()
	response, sizeBytes := &pb.KVResponse{}, 0
	base := baseLookup{engine: engine}
	defer base.close()
	for position, key := range request.Keys {
		base.nextKey = request.Keys[min(position+1, len(request.Keys)-1)]
		if rejection := rangestate.CheckKey(view.State, key); rejection != nil {
			return nil, rejection
		}
		isValid := cursor.seek(key, request.Timestamp)
		if isValid && cursor.record.isLock && (cursor.record.changesValue() || request.IsUnconfirmed) && len(response.Locks) < maxLockCount {
			response.Pairs, response.Locks = nil, append(response.Locks, cursor.record.makeLock(key))
		}
		if len(response.Locks) > 0 {
			continue
		}
		if request.IsUnconfirmed {
			response.ConflictTimestamp = max(view.State.SafePoint, rangestate.FindSegment(view.State, key).GetTimestamp()+1)
			if isValid {
				response.ConflictTimestamp = max(response.ConflictTimestamp, cursor.timestamp+1)
			}
		}
		value, exists, err := readValue(view.State, &base, cursor, isValid, key, request.Timestamp)
		if err != nil {
			return nil, err
		}
		if sizeBytes += len(value); sizeBytes > MaxGetBytes {
			return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST,
				"the values of key_count=%d keys exceed %d bytes", len(request.Keys), MaxGetBytes)
		}
		if exists {
			response.Pairs = append(response.Pairs, &pb.KeyValue{Key: key, Value: value})
		}
	}
	return response, nil
}

// readValue merges base with the key's delta. If isValid, the cursor is at the key's newest record
// at or below timestamp, which is not a lock that changes the value.
func readValue(state *pb.RangeState, base *baseLookup, cursor *keyCursor, isValid bool, key []byte, timestamp uint64) (value []byte, exists bool, err error) {
	for isValid && !cursor.record.changesValue() {
		isValid = cursor.next()
	}
	if cursor.err != nil {
		return nil, false, cursor.err
	}
	if part := rangestate.FindSegment(state, key); isVisible(part, timestamp) && (!isValid || cursor.timestamp <= part.Timestamp) {
		if value, exists, err = base.getTuple(part.File, key); exists || err != nil {
			return value, exists, err
		}
	}
	if !isValid || cursor.record.operation != pb.Operation_OPERATION_PUT {
		return nil, false, nil
	}
	return bytes.Clone(cursor.record.value), true, nil
}

// rowCursor merges base and delta. It stops at rows, deletions and locks.
type rowCursor struct {
	base      *baseCursor
	delta     *deltaCursor
	isReverse bool
	// isAtBase and isAtDelta tell which cursors are at the current key.
	isAtBase, isAtDelta bool
}

// openRowCursor ignores request.RowLimit.
func (engine *Engine) openRowCursor(view View, request *pb.ScanRequest) (*rowCursor, error) {
	if err := checkRead(view.State, request.Span, request.Timestamp); err != nil {
		return nil, err
	}
	return engine.openUncheckedRowCursor(view, request)
}

func (engine *Engine) openUncheckedRowCursor(view View, request *pb.ScanRequest) (*rowCursor, error) {
	delta, err := openDeltaCursor(view.Reader, request.Span, request.Timestamp, request.IsReverse)
	if err != nil {
		return nil, err
	}
	return &rowCursor{base: engine.openBaseCursor(view.State, request), delta: delta, isReverse: request.IsReverse}, nil
}

func checkRead(state *pb.RangeState, span *pb.Span, timestamp uint64) error {
	if rejection := rangestate.CheckSpan(state, span); rejection != nil {
		return rejection
	}
	return rangestate.CheckTimestamp(state, timestamp).AsError()
}

func (cursor *rowCursor) close() {
	cursor.base.close()
	cursor.delta.close()
}

func (cursor *rowCursor) getError() error {
	return errors.Join(cursor.base.err, cursor.delta.err)
}

// next moves to the first or the next key. It returns false at the end and after a failure.
func (cursor *rowCursor) next() bool {
	base, delta := cursor.base, cursor.delta
	if cursor.isAtBase {
		base.next()
	}
	if cursor.isAtDelta {
		delta.next()
	}
	cursor.isAtBase, cursor.isAtDelta = base.isValid, delta.isValid
	if base.isValid && delta.isValid {
		order := bytes.Compare(base.getKey(), delta.key)
		if cursor.isReverse {
			order = -order
		}
		cursor.isAtBase, cursor.isAtDelta = order <= 0, order >= 0
	}
	return (cursor.isAtBase || cursor.isAtDelta) && base.err == nil && delta.err == nil
}

func (cursor *rowCursor) getKey() []byte {
	if cursor.isAtBase {
		return cursor.base.getKey()
	}
	return cursor.delta.key
}

func (cursor *rowCursor) isLocked() bool {
	return cursor.isAtDelta && cursor.delta.record.isLock
}

func (cursor *rowCursor) isFromBase() bool {
	return cursor.isAtBase && (!cursor.isAtDelta || cursor.delta.timestamp <= cursor.base.segment.Timestamp)
}

// hasRow is false at a deletion. The key must not be locked.
func (cursor *rowCursor) hasRow() bool {
	return cursor.isFromBase() || cursor.delta.record.operation == pb.Operation_OPERATION_PUT
}

func (cursor *rowCursor) appendValue(destination []byte) []byte {
	if cursor.isFromBase() {
		return cursor.base.rows.AppendTuple(destination, cursor.base.row)
	}
	return append(destination, cursor.delta.record.value...)
}

// Scan returns the first rows of a span in scan order, or the locks that block them.
func (engine *Engine) Scan(view View, request *pb.ScanRequest) (*pb.KVResponse, error) {
	cursor, err := engine.openRowCursor(view, request)
	if err != nil {
		return nil, err
	}
	defer cursor.close()
	rowLimit := maxScanKeyCount
	if request.RowLimit > 0 {
		rowLimit = min(rowLimit, int(request.RowLimit))
	}
	response := &pb.KVResponse{}
	// The pairs are allocated in batches that double in size, and buffer holds the bytes of one batch.
	var batch []pb.KeyValue
	var buffer []byte
	for keyCount, sizeBytes := 0, 0; cursor.next(); keyCount++ {
		key := cursor.getKey()
		if len(response.Pairs) == rowLimit || keyCount == maxScanKeyCount || sizeBytes >= maxScanBytes {
			response.RemainingSpan = makeRemainingSpan(request, key)
			break
		}
		if cursor.isLocked() {
			response = &pb.KVResponse{Locks: cursor.delta.collectLocks(rowLimit - len(response.Pairs))}
			break
		}
		if !cursor.hasRow() {
			continue
		}
		if pairCount := len(response.Pairs); len(batch) == 0 {
			batch = make([]pb.KeyValue, min(max(pairCount, 8), rowLimit-pairCount))
			buffer = make([]byte, 0, min(len(batch)*(sizeBytes/max(pairCount, 1)+8), maxScanBytes-sizeBytes))
		}
		keyStart, valueStart := len(buffer), len(buffer)+len(key)
		if buffer = append(buffer, key...); !request.IsKeysOnly {
			buffer = cursor.appendValue(buffer)
		}
		batch[0].Key, batch[0].Value = buffer[keyStart:valueStart:valueStart], buffer[valueStart:len(buffer):len(buffer)]
		response.Pairs, batch, sizeBytes = append(response.Pairs, &batch[0]), batch[1:], sizeBytes+len(buffer)-keyStart
	}
	return response, cursor.getError()
}

// makeRemainingSpan returns the part of the request's span from nextKey on, in scan order.
func makeRemainingSpan(request *pb.ScanRequest, nextKey []byte) *pb.Span {
	if request.IsReverse {
		return &pb.Span{StartKey: request.Span.StartKey, EndKey: keys.MakeSuccessor(nextKey)}
	}
	return &pb.Span{StartKey: bytes.Clone(nextKey), EndKey: request.Span.EndKey}
}

// ScanLocks returns the first locks of a span. It reads markers, not versions.
func (*Engine) ScanLocks(view View, request *pb.ScanLocksRequest) (_ *pb.KVResponse, err error) {
	if rejection := rangestate.CheckSpan(view.State, request.Span); rejection != nil {
		return nil, rejection
	}
	markers, err := openIterator(view.Reader, markerPrefix, request.Span)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, markers.Close()) }()
	cursor, err := openKeyCursor(view.Reader)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, cursor.close()) }()

	response := &pb.KVResponse{}
	for isValid := markers.First(); isValid; isValid = markers.Next() {
		isLocked, err := hasMarker(markers, markerLocked)
		if err != nil {
			return nil, err
		}
		startTimestamp := getTimestamp(markers.Key())
		if !isLocked || startTimestamp > request.MaxTimestamp {
			continue
		}
		key := appendLogicalKey(nil, markers.Key())
		if len(response.Locks) == maxLockCount {
			response.RemainingSpan = &pb.Span{StartKey: key, EndKey: request.Span.EndKey}
			break
		}
		if cursor.seek(key, startTimestamp) && cursor.record.isLock {
			response.Locks = append(response.Locks, cursor.record.makeLock(key))
		}
	}
	return response, nil
}

// ReadTransactionStatus returns the result of request, or nil if it must be proposed to roll the
// transaction back.
func (*Engine) ReadTransactionStatus(view View, request *pb.CheckTransactionRequest) (*pb.TransactionStatus, error) {
	if rejection := rangestate.CheckKey(view.State, request.PrimaryKey); rejection != nil {
		return nil, rejection
	}
	cursor, err := openKeyCursor(view.Reader)
	if err != nil {
		return nil, err
	}
	status, err := evaluateTransaction(view.State, cursor, request)
	return status, errors.Join(err, cursor.close())
}
