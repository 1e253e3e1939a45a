package rpc

// A frame is a 4-byte big-endian length and one protobuf message. The goroutine that produces a
// frame writes it, and the goroutine that reads the socket handles it, so a message costs no
// goroutine switch. See journal/transport.md.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/poller"
)

const (
	frameHeaderBytes = 4
	// These lengths mark frames without a body. A reader answers a ping with a pong.
	pingHeader = math.MaxUint32
	pongHeader = math.MaxUint32 - 1

	// maxBacklogBytes bounds the unwritten frames of a connection, apart from the last one.
	maxBacklogBytes = 128 << 20
	// A producer writes at most maxInlineWriteCount times maxInlineWriteBytes. A goroutine writes the rest.
	maxInlineWriteBytes = 64 << 10
	maxInlineWriteCount = 4
	// A reader sends a pong for every chunkBytes that it reads, so that a slow link does not look dead.
	chunkBytes = 256 << 10
	// chunkWriteTimeout releases the backlog of a peer that has stopped reading.
	chunkWriteTimeout = 30 * time.Second
	frameReadBytes    = 4 << 10
	// maxLazyDelay is the longest wait of a lazy frame for another one.
	maxLazyDelay = 2 * time.Millisecond
)

// ErrBacklogFull means that a message was dropped because the peer reads too slowly.
var ErrBacklogFull = errors.New("the connection's backlog is full")

// Message is the content of a frame.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

// FrameConn carries frames in order. Its methods are safe for concurrent use, never wait for the
// peer, and retain no message.
type FrameConn struct {
	// silentTickCount is 0 if something was received since the last write, and otherwise 1 more than
	// the monitor's ticks since the first such write.
	silentTickCount atomic.Int32
	// readCount, if set, is that of the FrameClient.
	readCount *atomic.Uint64
	// probeUptime is the time.Duration of the unanswered ping of MeasureSilence, or 0.
	probeUptime atomic.Int64
	// poller, if set, reads the socket.
	poller *poller.Poller

	mutex  sync.Mutex
	secure *SecureConn // nil while a client dials
	err    error
	// pending holds the queued frames, and spare is its empty successor.
	pending, spare []byte
	// writingBytes is the size of the frames that the writer took from pending.
	writingBytes int
	// isWriting means that one goroutine owns the socket, and that it writes pending if isFlushDue.
	isWriting, isFlushDue bool
	lazyTimer, monitor    *time.Timer
	isLazyTimerRunning    bool
	// hasPendingMessage is false while pending holds only control frames, which expect no reaction.
	isMonitored, isMonitorRunning, hasPendingMessage bool
}

// NewFrameConn returns a connection that does not monitor its peer.
func NewFrameConn(secure *SecureConn) *FrameConn {
	return &FrameConn{secure: secure}
}

// MonitorPeer makes the connection fail, like that of a FrameClient, if the peer does not react to a message.
func (connection *FrameConn) MonitorPeer() {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	connection.isMonitored = true
}

func (connection *FrameConn) isConnected() bool {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	return connection.secure != nil
}

// MeasureSilence returns the age of the unanswered ping, and sends one if there is none.
func (connection *FrameConn) MeasureSilence() time.Duration {
	uptime := concurrency.System.GetUptime()
	if probeUptime := connection.probeUptime.Load(); probeUptime != 0 {
		return uptime - time.Duration(probeUptime)
	}
	connection.probeUptime.Store(int64(uptime))
	connection.sendControlFrame(pingHeader)
	return 0
}

// Send queues message and flushes.
func (connection *FrameConn) Send(message Message) error {
	err := connection.Queue(message)
	connection.Flush()
	return err
}

// Queue encodes message. It is written by the next Flush.
func (connection *FrameConn) Queue(message Message) error {
	sizeBytes := message.SizeVT()
	if sizeBytes > MaxMessageBytes {
		return fmt.Errorf("message_bytes=%d (expected <= %d)", sizeBytes, MaxMessageBytes)
	}
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	if connection.err != nil {
		return connection.err
	}
	offset := len(connection.pending)
	if offset+connection.writingBytes > maxBacklogBytes {
		return ErrBacklogFull
	}
	connection.pending = append(connection.pending, make([]byte, frameHeaderBytes+sizeBytes)...)
	connection.hasPendingMessage = true
	binary.BigEndian.PutUint32(connection.pending[offset:], uint32(sizeBytes))
	_, err := message.MarshalToSizedBufferVT(connection.pending[offset+frameHeaderBytes:])
	if err != nil {
		connection.pending = connection.pending[:offset]
	}
	return err
}

// GetBacklogBytes returns the size of the unwritten frames.
func (connection *FrameConn) GetBacklogBytes() int {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	return len(connection.pending) + connection.writingBytes
}

// FlushLazily lets the queued frames wait for another Flush, for up to maxLazyDelay.
func (connection *FrameConn) FlushLazily() {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	if !connection.isLazyTimerRunning && len(connection.pending) > 0 {
		connection.isLazyTimerRunning = true
		if connection.lazyTimer == nil {
			connection.lazyTimer = time.AfterFunc(maxLazyDelay, connection.Flush)
		} else {
			connection.lazyTimer.Reset(maxLazyDelay)
		}
	}
}

func (connection *FrameConn) sendControlFrame(header uint32) {
	connection.mutex.Lock()
	if connection.err == nil && len(connection.pending) <= maxBacklogBytes {
		connection.pending = binary.BigEndian.AppendUint32(connection.pending, header)
	}
	connection.mutex.Unlock()
	connection.Flush()
}

// Flush writes the queued frames, or leaves them to the goroutine that is already writing.
func (connection *FrameConn) Flush() {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	if connection.isLazyTimerRunning {
		connection.isLazyTimerRunning = false
		connection.lazyTimer.Stop()
	}
	connection.isFlushDue = len(connection.pending) > 0
	if connection.isWriting || !connection.isFlushDue || connection.secure == nil {
		return
	}
	connection.isWriting = true
	for writeCount := 0; connection.isFlushDue; writeCount++ {
		if writeCount == maxInlineWriteCount || len(connection.pending) > maxInlineWriteBytes {
			go connection.writeBacklog(nil)
			return
		}
		var remainder []byte
		connection.consumePending(func(plaintext []byte) error {
			ciphertext, err := connection.secure.encryptRecords(nil, plaintext)
			connection.secure.records.mutex.Lock()
			remainder = append(remainder, (*ciphertext)[connection.secure.socket.WriteWithoutBlocking(*ciphertext):]...)
			connection.secure.records.mutex.Unlock()
			buffers.Put(ciphertext)
			return err
		})
		if len(remainder) > 0 {
			go connection.writeBacklog(remainder)
			return
		}
	}
	connection.isWriting = false
}

// consumePending passes the queued frames to write. The caller holds mutex, which write does not.
func (connection *FrameConn) consumePending(write func(plaintext []byte) error) {
	plaintext := connection.pending
	connection.pending, connection.spare, connection.writingBytes, connection.isFlushDue = connection.spare, nil, len(plaintext), false
	connection.startMonitor()
	connection.mutex.Unlock()
	if err := write(plaintext); err != nil {
		connection.Close(err)
	}
	connection.mutex.Lock()
	connection.writingBytes = 0
	if cap(plaintext) <= maxInlineWriteBytes {
		connection.spare = plaintext[:0]
	}
}

// writeBacklog owns the socket until ciphertext and all flushed frames are written.
func (connection *FrameConn) writeBacklog(ciphertext []byte) {
	if err := connection.writeChunks(connection.secure.records, ciphertext); err != nil {
		connection.Close(err)
	}
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	for connection.isFlushDue {
		connection.consumePending(func(plaintext []byte) error { return connection.writeChunks(connection.secure, plaintext) })
	}
	connection.isWriting = false
}

func (connection *FrameConn) writeChunks(writer io.Writer, data []byte) error {
	for len(data) > 0 {
		_ = connection.secure.SetWriteDeadline(time.Now().Add(chunkWriteTimeout))
		count, err := writer.Write(data[:min(len(data), chunkBytes)])
		if err != nil {
			return err
		}
		data = data[count:]
	}
	return connection.secure.SetWriteDeadline(time.Time{})
}

// startMonitor records a write. The caller holds mutex.
func (connection *FrameConn) startMonitor() {
	if !connection.isMonitored || !connection.hasPendingMessage {
		return
	}
	connection.hasPendingMessage = false
	connection.silentTickCount.CompareAndSwap(0, 1)
	if connection.monitor == nil {
		connection.monitor = time.AfterFunc(concurrency.GetTickDelay(monitorInterval), connection.checkLiveness)
	} else if !connection.isMonitorRunning {
		connection.monitor.Reset(concurrency.GetTickDelay(monitorInterval))
	}
	connection.isMonitorRunning = true
}

// checkLiveness runs once per monitorInterval while a write is unanswered.
func (connection *FrameConn) checkLiveness() {
	connection.mutex.Lock()
	count := connection.silentTickCount.Load()
	connection.isMonitorRunning = count > 0 && connection.err == nil
	if connection.isMonitorRunning {
		connection.silentTickCount.CompareAndSwap(count, count+1)
		connection.monitor.Reset(concurrency.GetTickDelay(monitorInterval))
	}
	connection.mutex.Unlock()
	switch count {
	case probeTickCount:
		connection.sendControlFrame(pingHeader)
	case closeTickCount:
		connection.Close(fmt.Errorf("the peer was silent for %v", closeTickCount*monitorInterval))
	}
}

// Close discards the unwritten frames and ends Receive. The first cause becomes the error of all calls.
func (connection *FrameConn) Close(cause error) {
	connection.mutex.Lock()
	if connection.err == nil {
		connection.err, connection.pending, connection.isFlushDue = cause, nil, false
	}
	var socket net.Conn
	if connection.secure != nil {
		socket = connection.secure.records.Conn
	}
	connection.mutex.Unlock()
	if socket != nil {
		// TLS's own Close writes an alert, which can block.
		_ = socket.Close()
	}
}
