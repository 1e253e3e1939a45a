package mvcc

import (
	"bytes"
	"errors"
	"fmt"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/segment"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/rangestate"
)

const maxExportedBytes = 4 << 20

var errExportLimit = errors.New("the export has reached maxExportedBytes")

// RowSource calls ExportRows on a replica. A failure does not invalidate the rows of the response, which may be nil.
type RowSource func(*pb.ExportRowsRequest) (*pb.ExportRowsResponse, error)

// ExportRows returns a prefix of the requested rows, also with an error. They are the same on all replicas that accept the request.
func (engine *Engine) ExportRows(view View, request *pb.ExportRowsRequest, runUnit UnitRunner) (*pb.ExportRowsResponse, error) {
	response, target := &pb.ExportRowsResponse{}, request.Segment
	if !canExportRows(view.State, request) {
		return response, fmt.Errorf("the replica at safe_point=%d does not match the request {%v}", view.State.SafePoint, request)
	}
	var cursor *rowCursor
	var err error
	if isCompacted(target) {
		if cursor, err = engine.openRowCursor(view, rowCursorOptions{span: target.Span, timestamp: target.Timestamp, pattern: segment.BulkScan}); err != nil {
			return response, err
		}
		defer cursor.close()
	} else {
		cursor = engine.openBaseCursor(listVisibleSegments(view.State, target.Span, target.Timestamp)...)
		defer cursor.segmentCursors.close()
	}
	sizeBytes := 0
	err = cursor.visitRows(runUnit, func() error {
		if sizeBytes >= maxExportedBytes {
			return errExportLimit
		}
		tuple := cursor.row.AppendTuple(nil)
		response.Keys, response.Tuples = append(response.Keys, bytes.Clone(cursor.key)), append(response.Tuples, tuple)
		sizeBytes += len(cursor.key) + len(tuple)
		return nil
	})
	if response.IsComplete = err == nil; errors.Is(err, errExportLimit) {
		return response, nil
	}
	return response, err
}

func canExportRows(state *pb.RangeState, request *pb.ExportRowsRequest) bool {
	target := request.Segment
	if target.GetSpan().IsEmpty() || !state.IsSealed || state.Range.Epoch != request.Header.GetEpoch() ||
		state.SafePoint != request.SafePoint || !state.Range.Span.ContainsSpan(target.Span) {
		return false
	}
	// No compaction has replaced a segment at or above the safe point, so all these replicas have it.
	for _, part := range rangestate.FindSegments(state, target.Span) {
		if part.Timestamp > target.Timestamp || !isCompacted(target) && (part.Timestamp != target.Timestamp || part.FencingToken != target.FencingToken) {
			return false
		}
	}
	return isCompacted(target) && target.Timestamp+1 == state.SafePoint || !isCompacted(target) && target.Timestamp >= state.SafePoint
}

// RebuildSegments replaces the segments that use a damaged file. It takes each row from any replica that can
// read it, so the files of peers may differ from the local ones, and may be damaged too.
func (engine *Engine) RebuildSegments(view View, options CollectionOptions, fileName string, peers []RowSource) error {
	pass := &collection{engine: engine, view: view, options: options, state: view.State}
	sources := append([]RowSource{func(request *pb.ExportRowsRequest) (*pb.ExportRowsResponse, error) {
		return engine.ExportRows(view, request, options.RunUnit)
	}}, peers...)
	for _, part := range view.State.Segments {
		if part.File.GetName() == fileName || part.PatchFile.GetName() == fileName {
			if err := pass.rebuildSegment(part, sources); err != nil {
				return err
			}
		}
	}
	return nil
}

func (pass *collection) rebuildSegment(part *pb.Segment, sources []RowSource) (err error) {
	state, rebuilt := pass.view.State, part.CloneVT()
	if rebuilt.File, rebuilt.PatchFile = nil, nil; part.Timestamp < state.SafePoint {
		rebuilt = &pb.Segment{Span: part.Span, Timestamp: pass.getCompactionTimestamp()}
	}
	request := &pb.ExportRowsRequest{Header: state.Range.MakeHeader(), SafePoint: state.SafePoint, Segment: rebuilt.CloneVT()}
	var writer segment.Writer
	var failures []error
	for index, remaining := 0, request.Segment.Span; !remaining.IsEmpty(); index++ {
		response, err := sources[index%len(sources)](request)
		if failures = append(failures, err); len(response.GetKeys()) > 0 {
			if err := addExportedRows(&writer, response); err != nil {
				return err
			}
			failures, remaining.StartKey = nil, keys.MakeSuccessor(response.Keys[len(response.Keys)-1])
		}
		if response.GetIsComplete() {
			break
		} else if len(failures) == len(sources) {
			return fmt.Errorf("no replica can read the rows from key=%x: %w", remaining.StartKey, errors.Join(failures...))
		}
	}
	if writer.GetRowCount() > 0 {
		if rebuilt.File, err = pass.engine.files.WriteSegment(writer.Finish()); err != nil {
			return err
		}
	}
	return pass.replaceSegment(rebuilt)
}

func addExportedRows(writer *segment.Writer, response *pb.ExportRowsResponse) (err error) {
	if len(response.Tuples) != len(response.Keys) {
		return fmt.Errorf("tuple_count=%d (expected %d)", len(response.Tuples), len(response.Keys))
	}
	var fields [][]byte
	for index := 0; index < len(response.Keys) && err == nil; index++ {
		if fields, err = keys.SplitTuple(fields[:0], response.Tuples[index]); err == nil {
			err = writer.Add(response.Keys[index], fields)
		}
	}
	return err
}
