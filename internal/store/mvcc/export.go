package mvcc

import (
	"bytes"
	"fmt"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/segment"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/files"
)

// ExportSegment returns one file, in the current layout, with the rows of part. It needs no patch file.
func (engine *Engine) ExportSegment(part *pb.Segment) ([]byte, error) {
	data, err := engine.readReusableFile(part)
	if data != nil || err != nil {
		return data, classifyFileError(part.File, err)
	}
	return engine.encodeSegment(part, func(unit func() error) error { return unit() })
}

// readReusableFile returns the main file of part if that is already the result of an export, or nil.
func (engine *Engine) readReusableFile(part *pb.Segment) ([]byte, error) {
	handle, err := engine.files.Acquire(files.ID{Name: part.File.Name})
	if err != nil {
		return nil, err
	}
	defer handle.Release()
	reader := handle.GetSegmentReader()
	if count := reader.GetBlockCount(); part.PatchFile != nil || reader.IsOutdated() ||
		count > 0 && (!isBlockWithin(reader.GetBlock(0), part.Span) || !isBlockWithin(reader.GetBlock(count-1), part.Span)) {
		return nil, nil
	}
	data := make([]byte, part.File.SizeBytes)
	if err = handle.ReadExtent(data, 0); err == nil && segment.Checksum(data) != part.File.Checksum {
		err = fmt.Errorf("%w: file checksum=%08x (expected %08x)", block.ErrCorrupt, segment.Checksum(data), part.File.Checksum)
	}
	return data, err
}

// openBaseCursor reads parts without delta.
func (engine *Engine) openBaseCursor(parts ...*pb.Segment) *rowCursor {
	return &rowCursor{
		rowCursorOptions: rowCursorOptions{pattern: segment.BulkScan}, segmentCursors: engine.makeSegmentCursors(projection{}),
		delta: &deltaCursor{}, pendingSegments: parts,
	}
}

func (engine *Engine) encodeSegment(part *pb.Segment, runUnit UnitRunner) ([]byte, error) {
	cursor := engine.openBaseCursor(part)
	defer cursor.segmentCursors.close()
	var writer segment.Writer
	if err := cursor.visitRows(runUnit, func() error { return writer.Add(cursor.key, cursor.row.Fields) }); err != nil {
		return nil, err
	}
	return engine.finishFile(&writer), nil
}

// ImportSegment verifies every checksum of a segment file and syncs it.
func (engine *Engine) ImportSegment(data []byte) (*pb.FileReference, error) {
	reader, err := segment.Open(bytes.NewReader(data), int64(len(data)))
	if err == nil {
		err = reader.VerifyChecksums()
	}
	if err != nil {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_FILE_CORRUPT, "imported segment of size_bytes=%d: %v", len(data), err)
	}
	return engine.files.WriteSegment(data)
}
