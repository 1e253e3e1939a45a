package mvcc

// The rows just below a safe point are the same on all replicas that have reached it, whatever their files and epochs are.
// A replica at a later safe point adds its own versions to them. See docs/storage.md#damaged-files.

import (
	"bytes"
	"errors"
	"fmt"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/packedrow"
	"rangefill/internal/encoding/segment"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/rangestate"
)

const maxExportedBytes = 4 << 20

var errExportLimit = errors.New("the export has reached maxExportedBytes")

// UnreadableRowsError reports the key at which a rebuild has failed on all replicas.
type UnreadableRowsError struct {
	StartKey []byte
	Causes   []error
}

func (err *UnreadableRowsError) Error() string {
	return fmt.Sprintf("no replica can read the rows from key=%x: %v", err.StartKey, errors.Join(err.Causes...))
}

func (err *UnreadableRowsError) Unwrap() []error { return err.Causes }

// RowSource calls ExportRows on a replica. A failure does not invalidate the rows of the response, which may be nil.
type RowSource func(*pb.ExportRowsRequest) (*pb.ExportRowsResponse, error)

// ExportRows returns a prefix of the requested rows, also with an error.
func (engine *Engine) ExportRows(view View, request *pb.ExportRowsRequest, runUnit UnitRunner) (*pb.ExportRowsResponse, error) {
	state, damaged := view.State, request.DamagedSegment
	response := &pb.ExportRowsResponse{
		SafePoint:  state.SafePoint,
		IsBaseOnly: !isCompacted(damaged) && (state.SafePoint != request.SafePoint || damaged.GetTimestamp() >= state.SafePoint),
	}
	span := findExportableSpan(state, request, response.IsBaseOnly)
	if span.IsEmpty() {
		return response, fmt.Errorf("the replica at safe_point=%d cannot serve the request {%v}", state.SafePoint, request)
	}
	var cursor *rowCursor
	var err error
	if response.IsBaseOnly {
		cursor = engine.openBaseCursor(listVisibleSegments(state, span, damaged.Timestamp)...)
		defer cursor.segmentCursors.close()
	} else {
		if cursor, err = engine.openRowCursor(view, rowCursorOptions{span: span, timestamp: state.SafePoint - 1, pattern: segment.BulkScan}); err != nil {
			return response, err
		}
		defer cursor.close()
	}
	sizeBytes := 0
	err = cursor.visitRows(runUnit, func() error {
		if sizeBytes >= maxExportedBytes {
			return errExportLimit
		}
		tuple := cursor.row.AppendTuple(nil)
		response.Keys, response.Tuples = append(response.Keys, bytes.Clone(cursor.key)), append(response.Tuples, tuple)
		response.HasNewerVersion = append(response.HasNewerVersion, cursor.isAtDelta && cursor.newestDeltaTimestamp > damaged.Timestamp)
		sizeBytes += len(cursor.key) + len(tuple)
		return nil
	})
	if err == nil {
		response.EndKey = span.EndKey
	} else if len(response.Keys) > 0 {
		response.EndKey = keys.MakeSuccessor(response.Keys[len(response.Keys)-1])
	}
	if errors.Is(err, errExportLimit) {
		return response, nil
	}
	return response, err
}

// findExportableSpan returns the possibly empty prefix of the requested span in which the sender can use the rows of state.
func findExportableSpan(state *pb.RangeState, request *pb.ExportRowsRequest, isBaseOnly bool) *pb.Span {
	damaged := request.DamagedSegment
	if damaged.GetSpan().IsEmpty() || !state.IsSealed || !state.Range.Span.ContainsKey(damaged.Span.StartKey) ||
		!isBaseOnly && (state.SafePoint > request.SafePoint || state.SafePoint <= damaged.Timestamp) {
		return nil
	}
	span := state.Range.Span.Intersect(damaged.Span)
	for _, part := range rangestate.ClipSegments(state, span) {
		var isUsable bool
		switch {
		case isBaseOnly:
			isUsable = part.Timestamp == damaged.Timestamp && part.FencingToken == damaged.FencingToken
		case state.SafePoint == request.SafePoint:
			isUsable = part.Timestamp < state.SafePoint
		default:
			// A later compaction has removed the versions that has_newer_version reports.
			isUsable = part.Timestamp <= damaged.Timestamp
		}
		if !isUsable {
			return &pb.Span{StartKey: span.StartKey, EndKey: part.Span.StartKey}
		}
	}
	return span
}

// RebuildSegments replaces the segments that use a damaged file. It takes each row from any replica that can
// read it, so the files of peers may differ from the local ones, and may be damaged too.
// unreadableKey is nil or the StartKey of the previous attempt's error. It is read first, so that the same failure costs little.
func (engine *Engine) RebuildSegments(view View, options CollectionOptions, fileName string, peers []RowSource, unreadableKey []byte) error {
	if !view.State.IsSealed {
		// A rewrite does not notice an ingest, and a peer may have applied a later one.
		return fmt.Errorf("range_id=%d is not sealed", view.State.Range.RangeId)
	}
	pass := &collection{engine: engine, view: view, options: options, state: view.State}
	sources := append([]RowSource{func(request *pb.ExportRowsRequest) (*pb.ExportRowsResponse, error) {
		return engine.ExportRows(view, request, options.RunUnit)
	}}, peers...)
	if part := rangestate.FindSegment(view.State, unreadableKey); part != nil {
		if _, _, err := pass.readSegmentRows(sources, 0, part, unreadableKey); err != nil {
			return err
		}
	}
	for _, part := range view.State.Segments {
		if part.File.GetName() == fileName || part.PatchFile.GetName() == fileName {
			if err := pass.rebuildSegment(part, sources); err != nil {
				return err
			}
		}
	}
	return nil
}

// readSegmentRows prefers the rows of the same ingested segment, which remain usable for peers at any safe point.
func (pass *collection) readSegmentRows(sources []RowSource, firstIndex int, part *pb.Segment, startKey []byte) (_ *pb.ExportRowsResponse, nextIndex int, _ error) {
	damaged := &pb.Segment{Span: &pb.Span{StartKey: startKey, EndKey: part.Span.EndKey}, Timestamp: part.Timestamp, FencingToken: part.FencingToken}
	safePoint := pass.view.State.SafePoint
	if !isCompacted(part) && part.Timestamp < safePoint {
		if response, nextIndex, err := readAnySource(sources, firstIndex, &pb.ExportRowsRequest{DamagedSegment: damaged}); err == nil {
			return response, nextIndex, nil
		}
	}
	return readAnySource(sources, firstIndex, &pb.ExportRowsRequest{SafePoint: safePoint, DamagedSegment: damaged})
}

// readAnySource asks the sources in turn, from firstIndex on, until a response covers a key.
func readAnySource(sources []RowSource, firstIndex int, request *pb.ExportRowsRequest) (_ *pb.ExportRowsResponse, nextIndex int, _ error) {
	failure := &UnreadableRowsError{StartKey: request.DamagedSegment.Span.StartKey}
	for index := firstIndex; index < firstIndex+len(sources); index++ {
		response, err := sources[index%len(sources)](request)
		if len(response.GetEndKey()) > 0 {
			return response, index + 1, nil
		}
		failure.Causes = append(failure.Causes, err)
	}
	return nil, 0, failure
}

// rebuildSegment writes one segment per sequence of responses with equal IsBaseOnly.
func (pass *collection) rebuildSegment(part *pb.Segment, sources []RowSource) error {
	response, sourceIndex, err := pass.readSegmentRows(sources, 0, part, part.Span.StartKey)
	for startKey := part.Span.StartKey; err == nil && part.Span.ContainsKey(startKey); {
		var writer segment.Writer
		rebuilt, isBaseOnly := &pb.Segment{Timestamp: pass.getCompactionTimestamp()}, response.IsBaseOnly
		if isBaseOnly {
			rebuilt = part.CloneVT()
		}
		rebuilt.Span, rebuilt.File, rebuilt.PatchFile = &pb.Span{StartKey: startKey}, nil, nil
		for part.Span.ContainsKey(startKey) && response.IsBaseOnly == isBaseOnly {
			err = pass.addExportedRows(&writer, startKey, response)
			if startKey = response.EndKey; err == nil && part.Span.ContainsKey(startKey) {
				response, sourceIndex, err = pass.readSegmentRows(sources, sourceIndex, part, startKey)
			}
			if err != nil {
				return err
			}
		}
		if rebuilt.Span.EndKey = startKey; writer.GetRowCount() > 0 {
			if rebuilt.File, err = pass.engine.files.WriteSegment(pass.engine.finishFile(&writer)); err != nil {
				return err
			}
		}
		err = pass.replaceSegment(rebuilt)
	}
	return err
}

// addExportedRows writes the rows of response. Unless they are base-only, it merges the local versions below the safe point that they lack.
func (pass *collection) addExportedRows(writer *segment.Writer, startKey []byte, response *pb.ExportRowsResponse) (err error) {
	rowCount, safePoint := len(response.Keys), pass.view.State.SafePoint
	if len(response.Tuples) != rowCount || len(response.HasNewerVersion) != rowCount {
		return fmt.Errorf("tuple_count=%d and flag_count=%d (expected %d)", len(response.Tuples), len(response.HasNewerVersion), rowCount)
	}
	delta, baseTimestamp := &deltaCursor{}, response.SafePoint-1
	if !response.IsBaseOnly && response.SafePoint != safePoint {
		span := &pb.Span{StartKey: startKey, EndKey: response.EndKey}
		if delta, err = openDeltaCursor(pass.view, span, pass.getCompactionTimestamp(), false); err != nil {
			return err
		}
		defer delta.close()
	}
	var row packedrow.Row
	for index := 0; err == nil && delta.err == nil && (delta.isValid || index < rowCount); {
		key, versions := delta.key, delta
		if !delta.isValid || index < rowCount && bytes.Compare(response.Keys[index], key) < 0 {
			key, versions = response.Keys[index], nil
		} else if delta.record.isLock {
			return errLocked
		}
		isExported := index < rowCount && bytes.Equal(response.Keys[index], key)
		row.Reset()
		err = resolveRow(&row, versions, baseTimestamp, func() error {
			// The peer's newest version is collected locally, with all older ones, only together with a later deletion.
			isCollected := versions == nil || versions.isPastKey
			if !isExported || isCollected && response.HasNewerVersion[index] && response.SafePoint < safePoint {
				return nil
			}
			return row.MergeTuple(response.Tuples[index])
		})
		if err == nil && row.Kind == packedrow.Whole {
			err = writer.Add(key, row.Fields)
		}
		if isExported {
			index++
		}
		if versions != nil {
			delta.next()
		}
	}
	return errors.Join(err, delta.err)
}
