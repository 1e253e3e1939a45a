package mvcc

import (
	"errors"
	"fmt"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/packedrow"
	"rangefill/internal/encoding/segment"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/files"
)

// DamagedFileError reports a segment file that is missing, is unreadable or fails a checksum.
type DamagedFileError struct {
	File  *pb.FileReference
	Cause error
}

func (err *DamagedFileError) Error() string {
	return fmt.Sprintf("segment file name=%s is damaged: %v", err.File.Name, err.Cause)
}

// classifyFileError wraps a possibly nil error of file in a DamagedFileError if it indicates damage.
func classifyFileError(file *pb.FileReference, err error) error {
	if _, isClassified := errors.AsType[*DamagedFileError](err); err == nil || isClassified {
		return err
	}
	code := pb.GetErrorCode(err)
	if errors.Is(err, block.ErrCorrupt) || errors.Is(err, packedrow.ErrCorrupt) || files.IsDamageError(err) ||
		code == pb.ErrorCode_ERROR_CODE_FILE_NOT_FOUND || code == pb.ErrorCode_ERROR_CODE_FILE_CORRUPT {
		return &DamagedFileError{File: file, Cause: err}
	}
	return err
}

// useFile calls use with the reader of a segment file.
func (engine *Engine) useFile(file *pb.FileReference, use func(*segment.Reader) error) error {
	handle, err := engine.files.Acquire(files.ID{Name: file.Name})
	if err == nil {
		err = use(handle.GetSegmentReader())
		handle.Release()
	}
	return classifyFileError(file, err)
}

// projection selects the fields that a read needs. The zero value selects all.
type projection struct {
	isPartial    bool
	fieldIndexes []uint32
}

var keysOnly = projection{isPartial: true}

func (fields projection) makeRow() (row packedrow.Row) {
	if fields.isPartial {
		row.SetProjection(fields.fieldIndexes)
	}
	return row
}

// fileCursor is a segment.Cursor that opens its file on first use. Without a file it has no rows.
type fileCursor struct {
	engine *Engine
	fields projection
	file   *pb.FileReference
	handle *files.Handle
	cursor *segment.Cursor
	// isValid means that startSpan or next has stopped at a row.
	isValid bool
	// isCacheOnly is as in View.
	isCacheOnly bool
}

// setFile releases the previous file. It accepts nil.
func (source *fileCursor) setFile(file *pb.FileReference) {
	if source.file != file && source.handle != nil {
		source.cursor.Close()
		source.handle.Release()
		source.handle, source.cursor = nil, nil
	}
	source.file, source.isValid = file, false
}

func (source *fileCursor) openFile() (isOpen bool, err error) {
	if source.file == nil || source.handle != nil {
		return source.file != nil, nil
	}
	if source.handle, err = source.engine.files.Acquire(files.ID{Name: source.file.Name}); err != nil {
		return false, classifyFileError(source.file, err)
	}
	reader := source.handle.GetSegmentReader()
	if source.fields.isPartial {
		reader = reader.SelectFields(source.fields.fieldIndexes)
	}
	source.cursor = reader.OpenCursor()
	source.cursor.SetCacheOnly(source.isCacheOnly)
	return true, nil
}

// startSpan moves to the first row of span in scan order.
func (source *fileCursor) startSpan(span *pb.Span, pattern segment.AccessPattern) error {
	if isOpen, err := source.openFile(); !isOpen {
		return err
	}
	source.cursor.StartSpan(span, pattern)
	return source.next()
}

func (source *fileCursor) next() (err error) {
	source.isValid, err = source.cursor.Next()
	return classifyFileError(source.file, err)
}

// getKey returns nil unless isValid.
func (source *fileCursor) getKey() []byte {
	if !source.isValid {
		return nil
	}
	return source.cursor.GetKey()
}

// mergeRow merges the current row if row is a patch.
func (source *fileCursor) mergeRow(row *packedrow.Row) error {
	if row.Kind != packedrow.Patch {
		return nil
	}
	return classifyFileError(source.file, source.cursor.MergeRow(row))
}

// mergeKey merges the row of key, if it exists and row is a patch.
func (source *fileCursor) mergeKey(row *packedrow.Row, key []byte) error {
	if row.Kind != packedrow.Patch {
		return nil
	}
	if isOpen, err := source.openFile(); !isOpen {
		return err
	}
	return classifyFileError(source.file, source.cursor.MergeKey(row, key))
}

// segmentCursors are the cursors of the two files of a segment.
type segmentCursors struct{ patches, rows fileCursor }

func (engine *Engine) makeSegmentCursors(fields projection) segmentCursors {
	return segmentCursors{fileCursor{engine: engine, fields: fields}, fileCursor{engine: engine, fields: fields}}
}

// setSegment accepts nil.
func (cursors *segmentCursors) setSegment(part *pb.Segment) {
	cursors.patches.setFile(part.GetPatchFile())
	cursors.rows.setFile(part.GetFile())
}

func (cursors *segmentCursors) close() { cursors.setSegment(nil) }
