package raftlog

import (
	"io"
	"syscall"

	"rangefill/internal/store/files"
)

// A sync that extends a file waits for the file system's journal, which bulk work keeps busy. So a new
// file is filled with zeros, one step per sync. A store with few writes never pays for that.
const (
	zeroFillStartBytes = 1 << 20
	zeroFillStepBytes  = 256 << 10
)

func (pending *PendingSync) needsZeroFill() bool {
	active := pending.active
	return active.isDirect && active.writtenBytes >= zeroFillStartBytes &&
		max(active.overwritableBytes, active.writtenBytes) < pending.wal.config.MaxFileBytes
}

// appendZeros writes behind the pending frame and all earlier zeros, and returns the end of the written part of the file.
func (pending *PendingSync) appendZeros() (endOffset int) {
	active := pending.active
	offset := max(active.overwritableBytes, active.writtenBytes+files.AlignUp(len(pending.frame)))
	if files.WritePadded(io.NewOffsetWriter(descriptorWriter(active.Fd()), int64(offset)), make([]byte, zeroFillStepBytes)) != nil {
		return offset // The zeros affect only speed.
	}
	return offset + zeroFillStepBytes
}

// descriptorWriter fails on a full disk, where a write through the store's vfs.FS would wait.
type descriptorWriter uintptr

func (descriptor descriptorWriter) WriteAt(data []byte, offset int64) (int, error) {
	count, err := syscall.Pwrite(int(descriptor), data, offset)
	if err == nil && count < len(data) {
		err = io.ErrShortWrite
	}
	return max(count, 0), err
}
