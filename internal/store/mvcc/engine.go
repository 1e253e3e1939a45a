// Package mvcc holds the versions and locks of all ranges of a store.
//
// A range's data is its base (immutable segment files, listed in its pb.RangeState) and its delta
// (versions in Pebble). A read merges both: the newest version at or below its timestamp wins, and
// base wins a tie.
//
// A lock is stored among its key's versions, at its start timestamp, so one seek finds the lock or
// the visible version. No Pebble key is reused by another transaction, so a hot key accumulates no
// tombstones that a seek must pass.
//
// Invariants:
//   - A key has at most one lock, and it is newer than all versions of that key.
//   - Every lock has a marker. A rollback or extension marker stays until the safe point passes it.
//   - Commands are idempotent, also when a duplicate is delayed past the end of its transaction.
//   - Garbage collection is local to a replica. It changes no read at or above the safe point and
//     no write of any command.
package mvcc

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"rangefill/internal/block"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/segment"
	"rangefill/internal/store/files"
)

// maxLockCount limits the locks in one response.
const maxLockCount = 256

// View is a consistent state and delta of one range.
type View struct {
	State  *pb.RangeState
	Reader pebble.Reader
}

// Engine reads and writes ranges. It is safe for concurrent use.
type Engine struct {
	files *files.Store
	// MinFoldVersionCount is the number of old versions below which delta is not folded into base.
	MinFoldVersionCount uint64
	// foldedSegmentBytes is the size at which a fold starts a new segment.
	foldedSegmentBytes int
	// maxDeletionCount bounds the batch of one rewrite, during which the range applies nothing.
	maxDeletionCount int
}

// NewEngine returns an engine that keeps segments in fileStore.
func NewEngine(fileStore *files.Store) *Engine {
	return &Engine{files: fileStore, MinFoldVersionCount: 256, foldedSegmentBytes: 16 << 20, maxDeletionCount: 1024}
}

// GetPhysicalSpans returns the Pebble key spans of the markers, locks and versions in span.
func (*Engine) GetPhysicalSpans(span *pb.Span) []pebble.KeyRange {
	return []pebble.KeyRange{makePhysicalSpan(markerPrefix, span), makePhysicalSpan(versionPrefix, span)}
}

// DamagedFileError reports a segment file that is missing, is unreadable or fails a checksum.
type DamagedFileError struct {
	File  *pb.FileReference
	Cause error
}

func (err *DamagedFileError) Error() string {
	return fmt.Sprintf("segment file name=%s is damaged: %v", err.File.Name, err.Cause)
}

// useFile calls use with the reader of a segment file.
func (engine *Engine) useFile(file *pb.FileReference, use func(*segment.Reader) error) error {
	handle, err := engine.files.Acquire(files.ID{Name: file.Name})
	if err == nil {
		err = use(handle.GetSegmentReader())
		handle.Release()
	}
	if err == nil {
		return nil
	}
	code := pb.GetErrorCode(err)
	if errors.Is(err, block.ErrCorrupt) || errors.Is(err, syscall.EIO) ||
		code == pb.ErrorCode_ERROR_CODE_FILE_NOT_FOUND || code == pb.ErrorCode_ERROR_CODE_FILE_CORRUPT {
		return &DamagedFileError{File: file, Cause: err}
	}
	return err
}

// isVisible reports whether a possibly nil segment has rows at timestamp.
func isVisible(part *pb.Segment, timestamp uint64) bool {
	return part.GetFile() != nil && part.Timestamp <= timestamp
}
