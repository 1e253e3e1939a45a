package mvcc

import (
	"bytes"
	"cmp"
	"errors"

	"rangefill/internal/encoding/packedrow"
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
	view = view.AdmitForcedCommits(request.ForcedListTimestamp)
	if rejection := rangestate.CheckReadTimestamp(view.State, request.Timestamp); rejection != nil {
		return nil, rejection
	}
	if rejection := rangestate.CheckTimestamp(view.State, cmp.Or(request.HistoryTimestamp, request.Timestamp)); rejection != nil {
		return nil, rejection
	}
	cursor, err := openKeyCursor(view.Reader)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, cursor.close()) }()
	response, sizeBytes := &pb.KVResponse{}, 0
	if request.PendingWrites != pb.PendingWrites_PENDING_WRITES_BLOCK {
		view = view.assumeOutcomes(request.PendingWrites, request.Timestamp, request.LaterTransactions, &response.HasPendingWrite)
	}
	maxBytes := int(min(cmp.Or(request.MaxBytes, MaxGetBytes), MaxGetBytes))
	reportsVersions := request.IsUnconfirmed || request.IsVersionsOnly
	base := engine.makeSegmentCursors(projection{})
	defer base.close()
	base.rows.isCacheOnly, base.patches.isCacheOnly = view.IsCacheOnly, view.IsCacheOnly
	buffers := valueBufferPool.Get().(*valueBuffers)
	defer valueBufferPool.Put(buffers)
	for _, key := range request.Keys {
		if rejection := rangestate.CheckKey(view.State, key); rejection != nil {
			return nil, rejection
		}
		if view.IncludesShares {
			if shareTimestamp, err := cursor.readShareTimestamp(view.State, key, view.State.SafePoint); err != nil {
				return nil, err
			} else if shareTimestamp != 0 {
				response.ConflictTimestamp = max(response.ConflictTimestamp, shareTimestamp+1)
			}
		}
		isValid := cursor.seek(key, request.Timestamp)
		if isValid {
			if commitTimestamp := cursor.record.findCommit(key, view.FindCommit); commitTimestamp != 0 {
				cursor.record.isLock, cursor.timestamp = false, commitTimestamp
			}
		}
		if isValid && (cursor.timestamp > request.Timestamp || cursor.record.isLockOf(request.LaterTransactions)) {
			isValid = cursor.next()
		}
		if isValid && cursor.record.isLock && (cursor.record.changesValue() || reportsVersions) && len(response.Locks) < maxLockCount {
			response.Pairs, response.Locks = nil, append(response.Locks, cursor.record.makeLock(key))
		}
		if len(response.Locks) > 0 {
			continue
		}
		if reportsVersions {
			response.ConflictTimestamp = max(response.ConflictTimestamp, view.State.SafePoint)
			// A segment above the safe point is an ingest, which is no commit.
			if !request.IsVersionsOnly {
				response.ConflictTimestamp = max(response.ConflictTimestamp, rangestate.FindSegment(view.State, key).GetTimestamp()+1)
			}
			if isValid {
				response.ConflictTimestamp = max(response.ConflictTimestamp, cursor.timestamp+1)
			}
		}
		if request.IsVersionsOnly {
			if request.HistoryTimestamp != 0 && cursor.findReplacement(request.HistoryTimestamp) {
				replacement := &pb.Replacement{Key: key, CommitTimestamp: cursor.timestamp, FormerKey: bytes.Clone(cursor.record.formerKey)}
				response.Replacements = append(response.Replacements, replacement)
			}
			continue
		}
		buffers.row.Reset()
		if err := base.resolveKey(&buffers.row, cursor, findVisibleSegment(view.State, key, request.Timestamp), key); err != nil {
			return nil, err
		}
		if buffers.row.Kind != packedrow.Whole {
			continue
		}
		if view.AdmitLargeResponse != nil && sizeBytes+buffers.row.GetSizeBytes() > maxScanBytes {
			if err := view.AdmitLargeResponse(); err != nil {
				return nil, err
			}
		}
		value := buffers.row.AppendTuple([]byte{})
		if sizeBytes += len(value); sizeBytes > maxBytes {
			return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST,
				"the values of key_count=%d keys exceed %d bytes", len(request.Keys), maxBytes)
		}
		response.Pairs = append(response.Pairs, &pb.KeyValue{Key: key, Value: value})
	}
	return response, nil
}

// findReplacement advances from the current version to the newest pb.Replacement above minTimestamp.
func (cursor *keyCursor) findReplacement(minTimestamp uint64) (isFound bool) {
	for ; cursor.err == nil && cursor.isValid && cursor.timestamp > minTimestamp; cursor.next() {
		if cursor.record.hasOrigin || cursor.record.operation == pb.Operation_OPERATION_DELETE {
			return true
		}
	}
	return false
}

// AdmitForcedCommits returns the view for a read with pb.GetRequest.ForcedListTimestamp.
func (view View) AdmitForcedCommits(forcedListTimestamp uint64) View {
	if bound := view.State.MinReadTimestamp; bound != 0 && bound <= forcedListTimestamp {
		view.State = rangestate.Copy(view.State)
		view.State.MinReadTimestamp = 0
	}
	return view
}

func checkRead(state *pb.RangeState, span *pb.Span, timestamp uint64) error {
	if rejection := rangestate.CheckSpan(state, span); rejection != nil {
		return rejection
	}
	return rangestate.CheckReadTimestamp(state, timestamp).AsError()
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
