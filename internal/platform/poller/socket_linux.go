package poller

import (
	"errors"
	"io"
	"iter"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Socket is a TCP connection that the poller reads. Go's poller does not know it: its descriptor is
// blocking, and the calls that must not wait say so in their flags.
type Socket struct {
	// Conn is closed, and supplies only the addresses.
	net.Conn
	poller *Poller
	// file counts the users of descriptor.
	file       *os.File
	descriptor int
	// descriptorMutex is read-locked by the system calls that bypass file.
	descriptorMutex sync.RWMutex

	// These are the kernel's counters at the last TakeSegmentCounts. They wrap around.
	sentCount, retransmittedCount uint32
	// recentRetransmittedCount decays with each TakeSegmentCounts.
	recentRetransmittedCount float64
	// suspend ends a turn of the reader.
	suspend func(struct{}) bool
}

// AdoptSocket replaces an idle connection, which it closes unless it fails. The caller must call RunReader.
func (poller *Poller) AdoptSocket(connection *net.TCPConn) (*Socket, error) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return nil, err
	}
	var descriptor int
	controlErr := raw.Control(func(original uintptr) { descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(controlErr, err); err != nil {
		return nil, err
	}
	if err := unix.SetNonblock(descriptor, false); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	_ = connection.Close()
	return &Socket{Conn: connection, poller: poller, file: os.NewFile(uintptr(descriptor), "tcp"), descriptor: descriptor}, nil
}

// RunReader runs read as a coroutine of the poller, and releases the socket once read has returned.
// read may block only in the socket's Read. onDrained, which may be nil, follows each of its turns.
func (socket *Socket) RunReader(read, onDrained func()) {
	defer socket.releaseDescriptor()
	socket.poller.sockets.Store(socket, nil)
	defer socket.poller.sockets.Delete(socket)
	resume, cancel := iter.Pull(func(suspend func(struct{}) bool) {
		socket.suspend = suspend
		read()
	})
	// The first turn consumes what the layers above the socket have buffered.
	_, isRunning := resume()
	if onDrained != nil {
		onDrained()
		defer onDrained()
	}
	defer cancel()
	hasEnded := make(chan struct{})
	if isRunning && socket.poller.addHandler(socket.descriptor, func() func() {
		if _, isRunning := resume(); isRunning {
			return onDrained
		}
		socket.poller.removeHandler(socket.descriptor)
		close(hasEnded)
		return nil
	}) == nil {
		select {
		case <-hasEnded:
		case <-socket.poller.stopped:
		}
	}
}

func (socket *Socket) releaseDescriptor() {
	_ = socket.Close()
	socket.descriptorMutex.Lock()
	defer socket.descriptorMutex.Unlock()
	socket.descriptor = -1
	_ = socket.file.Close()
}

func (socket *Socket) transferBytes(systemCallNumber uintptr, buffer []byte) (int, syscall.Errno) {
	count, _, errno := unix.RawSyscall6(systemCallNumber, uintptr(socket.descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)),
		unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	return max(int(count), 0), errno
}

// Read may be called only by the argument of RunReader. It makes one system call per turn, so no
// call finds the socket empty, and no connection starves the others.
func (socket *Socket) Read(buffer []byte) (int, error) {
	for len(buffer) > 0 {
		if !socket.suspend(struct{}{}) {
			return 0, net.ErrClosed
		}
		switch count, errno := socket.transferBytes(unix.SYS_RECVFROM, buffer); {
		case errno == unix.EAGAIN || errno == unix.EINTR:
		case errno != 0:
			return 0, os.NewSyscallError("recvfrom", errno)
		case count == 0:
			return 0, io.EOF
		default:
			return count, nil
		}
	}
	return 0, nil
}

// WriteWithoutBlocking returns the number of bytes that the kernel accepted. It leaves errors to Write.
func (socket *Socket) WriteWithoutBlocking(data []byte) int {
	socket.descriptorMutex.RLock()
	defer socket.descriptorMutex.RUnlock()
	count, _ := socket.transferBytes(unix.SYS_SENDTO, data)
	return count
}

// Write blocks a thread while the peer does not read.
func (socket *Socket) Write(data []byte) (int, error) {
	return socket.file.Write(data)
}

// SetWriteDeadline bounds the time for which each later Write makes no progress.
func (socket *Socket) SetWriteDeadline(deadline time.Time) error {
	var timeout unix.Timeval
	if !deadline.IsZero() {
		timeout = unix.NsecToTimeval(max(time.Until(deadline), time.Microsecond).Nanoseconds())
	}
	socket.descriptorMutex.RLock()
	defer socket.descriptorMutex.RUnlock()
	return os.NewSyscallError("setsockopt", unix.SetsockoptTimeval(socket.descriptor, unix.SOL_SOCKET, unix.SO_SNDTIMEO, &timeout))
}

// Close ends the reader and any Write.
func (socket *Socket) Close() error {
	socket.descriptorMutex.RLock()
	defer socket.descriptorMutex.RUnlock()
	return os.NewSyscallError("shutdown", unix.Shutdown(socket.descriptor, unix.SHUT_RDWR))
}

// TakeSegmentCounts returns the TCP segments of the open sockets since the last call, which must have returned.
// It omits the socket that has lately retransmitted most, whose losses may be those of its peer.
func (poller *Poller) TakeSegmentCounts() (sentCount, retransmittedCount uint32) {
	const decayFactor = 0.9
	var omittedSentCount, omittedRetransmittedCount uint32
	var maxRecentCount float64
	for key := range poller.sockets.Range {
		socket := key.(*Socket)
		socket.descriptorMutex.RLock()
		current, err := unix.GetsockoptTCPInfo(socket.descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		socket.descriptorMutex.RUnlock()
		if err != nil {
			continue
		}
		addedSentCount, addedRetransmittedCount := current.Data_segs_out-socket.sentCount, current.Total_retrans-socket.retransmittedCount
		sentCount, retransmittedCount = sentCount+addedSentCount, retransmittedCount+addedRetransmittedCount
		socket.sentCount, socket.retransmittedCount = current.Data_segs_out, current.Total_retrans
		if socket.recentRetransmittedCount = decayFactor*socket.recentRetransmittedCount + float64(addedRetransmittedCount); socket.recentRetransmittedCount > max(maxRecentCount, 0.5) {
			maxRecentCount, omittedSentCount, omittedRetransmittedCount = socket.recentRetransmittedCount, addedSentCount, addedRetransmittedCount
		}
	}
	return sentCount - omittedSentCount, retransmittedCount - omittedRetransmittedCount
}
