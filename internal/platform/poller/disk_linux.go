package poller

import (
	"encoding/binary"
	"fmt"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxWriteBytes keeps the copy and the submission of a write short.
	maxWriteBytes = 256 << 10
	// These are IOCB_CMD_PWRITE and IOCB_FLAG_RESFD.
	writeOpcode, notifyFlag = 1, 1
)

// ioRequest is the kernel's struct iocb on a little-endian machine.
type ioRequest struct {
	_                       uint64
	_, writeFlags           uint32
	opcode, _               uint16
	descriptor              uint32
	address, length, offset uint64
	_                       uint64
	flags, eventDescriptor  uint32
}

// ioEvent is the kernel's struct io_event.
type ioEvent struct{ _, _, result, _ int64 }

// diskWriter makes one write at a time through Linux's native asynchronous I/O, which containers
// permit more often than io_uring.
type diskWriter struct {
	mutex sync.Mutex
	// contextID is 0 if the interface is unavailable or the poller has closed.
	contextID       uintptr
	eventDescriptor int
	// buffer is aligned for direct I/O.
	buffer  []byte
	request ioRequest
	// finish is nil unless a write is in progress.
	finish func(isDurable bool)
}

func newDiskWriter(poller *Poller) *diskWriter {
	writer := &diskWriter{}
	var err error
	if writer.buffer, err = unix.Mmap(-1, 0, maxWriteBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS); err != nil {
		return writer
	}
	if writer.eventDescriptor, err = poller.addEventDescriptor(writer.handleCompletion); err == nil && binary.NativeEndian.Uint16([]byte{1, 0}) == 1 {
		_, _, _ = unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&writer.contextID)), 0)
	}
	return writer
}

func (writer *diskWriter) releaseResources() {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if writer.contextID != 0 {
		_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, writer.contextID, 0, 0) // It waits for the write.
		writer.contextID = 0
	}
	if writer.eventDescriptor != 0 {
		_ = unix.Close(writer.eventDescriptor)
	}
	_ = unix.Munmap(writer.buffer)
}

// StartDurableWrite starts to write data, and zeros up to paddedLength, at offset of a file with direct
// I/O, followed by the equivalent of fdatasync. The extent must already be allocated, or the call
// blocks. If it returns true, the poller calls finish as a handler, unless it closes first.
func (poller *Poller) StartDurableWrite(descriptor uintptr, data []byte, offset, paddedLength int, finish func(isDurable bool)) (isStarted bool) {
	writer := poller.disk
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if writer.contextID == 0 || writer.finish != nil || paddedLength > len(writer.buffer) {
		return false
	}
	clear(writer.buffer[copy(writer.buffer, data):paddedLength])
	request := &writer.request
	*request = ioRequest{
		writeFlags: unix.RWF_DSYNC, opcode: writeOpcode, descriptor: uint32(descriptor), flags: notifyFlag, eventDescriptor: uint32(writer.eventDescriptor),
		address: uint64(uintptr(unsafe.Pointer(&writer.buffer[0]))), length: uint64(paddedLength), offset: uint64(offset),
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, writer.contextID, 1, uintptr(unsafe.Pointer(&request))); errno != 0 {
		return false
	}
	writer.finish = finish
	return true
}

func (writer *diskWriter) handleCompletion() func() {
	var event ioEvent
	consumeCounter(writer.eventDescriptor)
	writer.mutex.Lock()
	count, _, _ := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, writer.contextID, 0, 1, uintptr(unsafe.Pointer(&event)), 0, 0)
	if count != 1 {
		panic(fmt.Sprintf("io_getevents after a notification: event_count=%d (expected 1)", int(count)))
	}
	finish, isDurable := writer.finish, event.result == int64(writer.request.length)
	writer.finish = nil
	writer.mutex.Unlock()
	finish(isDurable)
	return nil
}
