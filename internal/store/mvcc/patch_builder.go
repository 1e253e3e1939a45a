package mvcc

import (
	"errors"

	"rangefill/internal/encoding/packedrow"
	"rangefill/internal/encoding/segment"
	"rangefill/internal/rpc/pb"
)

// errRewriteNeeded ends an attempt to write a patch file.
var errRewriteNeeded = errors.New("the changes need a new main file")

// patchBuilder merges a segment's patch file and delta into a new patch file.
type patchBuilder struct {
	changes *rowCursor
	// mainKeys reads the keys of the main file into mainRow.
	mainKeys       fileCursor
	mainRow        packedrow.Row
	meanFieldBytes []int
	part           *pb.Segment

	writer         segment.PatchWriter
	rowCountChange int64
	// replacedBytes sums, over the changed fields, the greater of the old and the new size.
	replacedBytes uint64
}

// patchSegment gives part a new patch file. It returns errRewriteNeeded if that would replace more
// than maxReplacedBytes.
func (pass *collection) patchSegment(part *pb.Segment, maxReplacedBytes uint64) error {
	engine := pass.engine
	builder := &patchBuilder{mainKeys: fileCursor{engine: engine, fields: keysOnly, file: part.File}, mainRow: keysOnly.makeRow(), part: part}
	defer builder.mainKeys.setFile(nil)
	_, err := builder.mainKeys.openFile()
	if err != nil {
		return err
	}
	if builder.meanFieldBytes = builder.mainKeys.handle.GetSegmentReader().MeanFieldBytes; builder.meanFieldBytes == nil {
		return errRewriteNeeded
	}
	builder.changes, err = engine.openRowCursor(pass.view, rowCursorOptions{span: part.Span, timestamp: pass.getCompactionTimestamp(), pattern: segment.BulkScan, areChangesOnly: true})
	if err != nil {
		return err
	}
	defer builder.changes.close()
	err = runInUnits(pass.options.RunUnit, func() (int, bool, error) {
		if builder.replacedBytes > maxReplacedBytes {
			return 0, false, errRewriteNeeded
		}
		if !builder.changes.next() {
			return 0, false, builder.changes.err
		}
		err := builder.addChange()
		return builder.changes.row.GetSizeBytes(), true, err
	})
	patched := &pb.Segment{Span: part.Span, File: part.File, Timestamp: pass.getCompactionTimestamp()}
	if data := builder.writer.Finish(builder.rowCountChange); err == nil && data != nil {
		patched.PatchFile, err = engine.files.WriteSegment(data)
	}
	if err != nil {
		return err
	}
	return pass.replaceSegment(patched)
}

// readChange merges the versions of the current key that are newer than the main file.
func (builder *patchBuilder) readChange() (err error) {
	changes, row := builder.changes, &builder.changes.row
	if row.Reset(); changes.isAtDelta {
		err = changes.delta.mergeVersions(row, builder.part.Timestamp)
	}
	if err == nil && changes.isAtPatches {
		err = changes.patches.mergeRow(row)
	}
	if err == nil && row.Kind == packedrow.Patch && changes.isAtDelta && !changes.delta.isPastKey && !isCompacted(builder.part) {
		// The older versions count if the main file lacks the key, which only a rewrite finds out.
		return errRewriteNeeded
	}
	return err
}

func (builder *patchBuilder) addChange() error {
	changes, row := builder.changes, &builder.changes.row
	if changes.isLocked() {
		return errLocked
	}
	if err := builder.readChange(); err != nil || row.Kind == packedrow.Patch && len(row.Fields) == 0 {
		return err
	}
	builder.mainRow.Reset()
	if row.Kind != packedrow.Patch {
		if err := builder.mainKeys.mergeKey(&builder.mainRow, changes.key); err != nil {
			return err
		}
	}
	switch isInMainFile := builder.mainRow.Kind == packedrow.Whole; {
	case row.Kind == packedrow.Deletion && !isInMainFile:
		return nil
	case row.Kind == packedrow.Deletion:
		builder.rowCountChange--
	case row.Kind == packedrow.Whole && !isInMainFile:
		builder.rowCountChange++
	}
	oldBytes := 0
	for field, sizeBytes := range builder.meanFieldBytes {
		if row.Kind == packedrow.Deletion || row.IsSet(field) {
			oldBytes += sizeBytes
		}
	}
	largeRowBytes, err := builder.mainKeys.measureReplacedBytes(changes.key, row)
	if err != nil {
		return err
	}
	builder.replacedBytes += uint64(len(changes.key) + max(oldBytes, largeRowBytes, row.GetSizeBytes()))
	builder.writer.Add(changes.key, row)
	return nil
}
