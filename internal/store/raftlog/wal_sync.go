package raftlog

import (
	"io"
	"syscall"

	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/platform/faults"
	"rangefill/internal/store/files"
)

// DurableWriter writes and syncs an allocated extent of a file with direct I/O, without blocking.
type DurableWriter interface {
	StartDurableWrite(descriptor uintptr, data []byte, offset, paddedLength int, finish func(isDurable bool)) (isStarted bool)
}

// PendingSync holds the entries that one sync makes durable.
type PendingSync struct {
	wal *WAL
	// frame is empty, or a result of reserveFrameCopy.
	frame []byte
	// retired is nil unless the sync changes to the spare file.
	active, retired *walFile
}

// BeginSync takes the entries added so far, and does not block. The previous sync must have ended.
func (wal *WAL) BeginSync() *PendingSync {
	wal.mutex.Lock()
	defer wal.mutex.Unlock()
	pending := &PendingSync{wal: wal, frame: wal.pendingFrame, active: wal.files[len(wal.files)-1]}
	wal.pendingFrame, wal.unusedFrame = wal.unusedFrame[:0], nil
	if pending.active.writtenBytes >= wal.config.MaxFileBytes && wal.spare != nil {
		pending.retired, pending.active = pending.active, wal.spare
		wal.files, wal.spare = append(wal.files, wal.spare), nil
	}
	if wal.isFrameInFlight = len(pending.frame) > 0; wal.isFrameInFlight {
		pending.frame = reserveFrameCopy(appendToFrame(pending.frame, linkRangeID, frameCopyCount, []*raftpb.Entry{{Index: new(wal.syncCounts.FrameCount)}}))
	}
	if cap(pending.frame) <= maxRetainedBufferBytes {
		wal.unusedFrame = pending.frame
	}
	return pending
}

// StartWrite tries to run the sync through writer. Unless both it and finish report true, the caller
// must call WriteAndWait.
func (pending *PendingSync) StartWrite(writer DurableWriter, finish func(isDurable bool)) (isStarted bool) {
	active, length := pending.active, files.AlignUp(len(pending.frame))
	endOffset := active.writtenBytes + length
	if length == 0 || pending.wal.config.AfterSync != nil || pending.retired != nil || endOffset > active.overwritableBytes || pending.needsZeroFill() || !faults.AdmitAsynchronousWrite() {
		return false
	}
	writeFrameCopies(pending.frame, active.sequence)
	descriptor := active.Fd()
	return writer.StartDurableWrite(descriptor, pending.frame, active.writtenBytes, length, func(isDurable bool) {
		if isDurable {
			if faults.IsEnabled {
				faults.RecordAsynchronousWrite(pending.wal.makePath(active.sequence), endOffset)
			}
			active.isOffsetStale = true
			pending.recordFrame()
		}
		finish(isDurable)
	})
}

// WriteAndWait makes the entries durable. If it has retired a file, the caller saves every log that has
// used the WAL in the database, and then calls RecycleFile. Until then the active file grows beyond its limit.
func (pending *PendingSync) WriteAndWait() (hasRetiredFile bool, err error) {
	if pending.retired != nil {
		err = pending.retired.Close()
	}
	if len(pending.frame) > 0 && err == nil {
		err = pending.writeFrame()
	}
	return pending.retired != nil, err
}

func (pending *PendingSync) writeFrame() error {
	active := pending.active
	if active.isOffsetStale {
		if _, err := syscall.Seek(int(active.Fd()), int64(active.writtenBytes), io.SeekStart); err != nil {
			return err
		}
		active.isOffsetStale = false
	}
	writeFrameCopies(pending.frame, active.sequence)
	if err := files.WritePadded(active, pending.frame); err != nil {
		return err
	}
	overwritableBytes := active.overwritableBytes
	if pending.needsZeroFill() {
		overwritableBytes = pending.appendZeros()
	}
	if err := active.SyncData(); err != nil {
		return err
	}
	active.overwritableBytes = overwritableBytes
	pending.recordFrame()
	return pending.wal.finishSync()
}

func (pending *PendingSync) recordFrame() {
	wal := pending.wal
	wal.mutex.Lock()
	defer wal.mutex.Unlock()
	pending.active.writtenBytes += files.AlignUp(len(pending.frame))
	pending.active.frameCount += frameCopyCount
	wal.syncCounts.FrameCount += frameCopyCount
	wal.isFrameInFlight = false
	wal.reportSync()
}
