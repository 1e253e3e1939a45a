package rpc

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net"

	"rangefill/internal/platform/faults"
	"rangefill/internal/platform/poller"
)

// Receive calls onFrame with each frame's body, which is valid only during the call, until the
// connection or onFrame fails. It calls onDrained, unless that is nil, after frames and before it
// reads the socket again. It closes the connection and returns the cause. On a server with a poller,
// onFrame must not block, and nothing may be sent before the call.
func (connection *FrameConn) Receive(onFrame func(body []byte) error, onDrained func()) (err error) {
	connection.MoveToPoller(connection.poller)
	socket, isPolled := connection.secure.socket.(*poller.Socket)
	if !isPolled {
		return connection.readFrames(onFrame, onDrained)
	}
	socket.RunReader(func() { err = connection.readFrames(onFrame, nil) }, onDrained)
	return err
}

// MoveToPoller makes target, unless it is nil, read a connection that has sent nothing. Receive must follow.
func (connection *FrameConn) MoveToPoller(target *poller.Poller) {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	if connection.err == nil {
		connection.secure.moveToPoller(target)
	}
}

func (connection *SecureConn) moveToPoller(target *poller.Poller) {
	original, _ := connection.socket.(*tcpSocket)
	// Network faults are injected at the dialling end, by a wrapper that the poller would bypass.
	if target == nil || original == nil || faults.IsEnabled && original.address != "" {
		return
	}
	connection.records.socketMutex.Lock()
	defer connection.records.socketMutex.Unlock()
	if socket, err := target.AdoptSocket(original.Conn.(*net.TCPConn)); err == nil {
		connection.socket, connection.records.Conn = socket, socket
	}
}

func (connection *FrameConn) readFrames(onFrame func(body []byte) error, onDrained func()) error {
	reader := &frameSource{connection: connection, onDrained: onDrained}
	connection.secure.records.beforeRead = reader.reportDrained
	err := decodeFrames(bufio.NewReaderSize(reader, frameReadBytes), MaxMessageBytes, func(header uint32, body []byte) error {
		switch header {
		case pingHeader:
			connection.sendControlFrame(pongHeader)
		case pongHeader:
		default:
			reader.hasFrames = true
			return onFrame(body)
		}
		return nil
	})
	reader.reportDrained()
	connection.Close(err)
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	return connection.err
}

// frameSource observes the reads of a connection.
type frameSource struct {
	connection          *FrameConn
	onDrained           func()
	hasFrames           bool
	unacknowledgedBytes int
}

func (source *frameSource) reportDrained() {
	if source.hasFrames && source.onDrained != nil {
		source.onDrained()
	}
	source.hasFrames = false
}

func (source *frameSource) Read(buffer []byte) (int, error) {
	connection := source.connection
	count, err := connection.secure.Read(buffer)
	connection.probeUptime.Store(0)
	if connection.silentTickCount.Store(0); count > 0 && connection.readCount != nil {
		connection.readCount.Add(1)
	}
	if source.unacknowledgedBytes += count; source.unacknowledgedBytes >= chunkBytes {
		source.unacknowledgedBytes = 0
		connection.sendControlFrame(pongHeader)
	}
	return count, err
}

// decodeFrames returns the first error of reader or onFrame. A control frame has no body.
func decodeFrames(reader *bufio.Reader, maxBodyBytes uint32, onFrame func(header uint32, body []byte) error) error {
	for {
		encodedHeader, err := reader.Peek(frameHeaderBytes)
		if err != nil {
			return err
		}
		header := binary.BigEndian.Uint32(encodedHeader)
		_, _ = reader.Discard(frameHeaderBytes)
		switch {
		case header == pingHeader || header == pongHeader:
			err = onFrame(header, nil)
		case header > maxBodyBytes:
			err = fmt.Errorf("frame_bytes=%d (expected <= %d)", header, maxBodyBytes)
		case int(header) <= reader.Size():
			var body []byte
			if body, err = reader.Peek(int(header)); err == nil {
				err = onFrame(header, body)
				_, _ = reader.Discard(len(body))
			}
		default:
			body := buffers.Get(int(header))
			if _, err = io.ReadFull(reader, *body); err == nil {
				err = onFrame(header, *body)
			}
			buffers.Put(body)
		}
		if err != nil {
			return err
		}
	}
}
