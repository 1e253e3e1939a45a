package store

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"rangefill/internal/store/files"

	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A sequential reader gets a read-ahead of 1/readAheadDivisor of what it has read, which bounds the waste.
	readAheadDivisor  = 8
	maxReadAheadBytes = 256 << 10
	// trackedRunCount is the number of concurrent readers of one file that get read-ahead.
	trackedRunCount = 8
)

// readAheadFS replaces the read-ahead of Pebble's iterators. That one starts at 64 KiB after two nearby
// reads, so it doubles the bytes of a short scan and turns a sample into a scan.
type readAheadFS struct{ vfs.FS }

// Open implements vfs.FS.
func (fileSystem readAheadFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fileSystem.FS.Open(name, options...)
	if err != nil {
		return nil, markTableDamage(name, err)
	}
	return &readAheadFile{File: file, name: name}, nil
}

// markTableDamage makes Pebble end the process for an unreadable table, as it does for a failed checksum.
// The store would otherwise keep leading ranges that it cannot read.
func markTableDamage(name string, err error) error {
	if strings.HasSuffix(name, ".sst") && files.IsDamageError(err) && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: read %s: %s", pebble.ErrCorruption, name, err.Error())
	}
	return err
}

// Unwrap implements vfs.FS.
func (fileSystem readAheadFS) Unwrap() vfs.FS { return fileSystem.FS }

// sequentialRun is the extent [start, end) of adjacent reads.
type sequentialRun struct{ start, end, prefetchedEnd int64 }

type readAheadFile struct {
	vfs.File
	name  string
	mutex sync.Mutex
	// runs are ordered by their last read, newest first.
	runs [trackedRunCount]sequentialRun
}

// ReadAt implements io.ReaderAt.
func (file *readAheadFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if length := file.recordRead(offset, int64(len(buffer))); length > int64(len(buffer)) {
		// The read itself reports a failure.
		_ = file.Prefetch(offset, length)
	}
	count, err := file.File.ReadAt(buffer, offset)
	if count < len(buffer) {
		err = markTableDamage(file.name, err)
	}
	return count, err
}

// recordRead returns the number of bytes to prefetch from offset.
func (file *readAheadFile) recordRead(offset, length int64) (prefetchBytes int64) {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	index := 0
	for index < trackedRunCount-1 && file.runs[index].end != offset {
		index++
	}
	run := file.runs[index]
	if run.end != offset {
		run = sequentialRun{start: offset}
	}
	if run.end = offset + length; run.end > run.prefetchedEnd {
		prefetchBytes = min((offset-run.start)/readAheadDivisor, maxReadAheadBytes)
		run.prefetchedEnd = offset + prefetchBytes
	}
	copy(file.runs[1:], file.runs[:index])
	file.runs[0] = run
	return prefetchBytes
}
