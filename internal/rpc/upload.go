package rpc

// An upload connection carries one client stream at a time, without HTTP/2. The sender encrypts the caller's bytes, and the
// receiver decrypts into its own buffer, which saves gRPC's four copies and its goroutines. See journal/upload-connections.md.

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// UploadProtocol is the ALPN protocol of upload connections.
const UploadProtocol = "rangefill.Upload"

// A record is one of these kinds, a length of 4 bytes, and a body.
const (
	recordMessage = iota
	// recordData is a message that has only its data field.
	recordData
	// recordEnd follows the last request.
	recordEnd
	recordHeaderBytes = 5
)

const (
	// A peer that is slow, distant or only reachable through a relay is left to gRPC.
	uploadDialTimeout = 150 * time.Millisecond
	// An idle connection is closed before its peer can have restarted.
	uploadIdleTimeout = 500 * time.Millisecond
	// uploadReadTimeout releases the upload of a paused or vanished client.
	uploadReadTimeout = 30 * time.Second
	// The sender's timeout of the response covers all that the sockets buffer.
	uploadWindowBytes = streamWindowBytes / 2
)

// UploadMessage is a request of an upload.
type UploadMessage interface {
	generatedMessage
	dataCarrier
}

// UploadConn is either end of an upload connection. It is not safe for concurrent use.
type UploadConn struct {
	secure *SecureConn
	header [recordHeaderBytes]byte
	// hasHeader means that header is that of the next record to read.
	hasHeader bool
	// unreadDataBytes is the remainder of a recordData.
	unreadDataBytes int
	// err ends the requests.
	err error
	// release is set on a client.
	release func()
}

func (connection *UploadConn) close() { _ = connection.secure.NetConn().Close() }

func (connection *UploadConn) writeRecord(kind byte, body []byte) error {
	return connection.secure.writeAll(binary.BigEndian.AppendUint32(append(connection.header[:0], kind), uint32(len(body))), body)
}

// Send does not retain message.
func (connection *UploadConn) Send(message UploadMessage) error {
	if number, data := message.LocateData(); len(*data) > 0 && message.SizeVT() == protowire.SizeTag(number)+protowire.SizeBytes(len(*data)) {
		return connection.writeRecord(recordData, *data)
	}
	return connection.writeMessage(message)
}

func (connection *UploadConn) writeMessage(message Message) error {
	body := AcquireBuffer(message.SizeVT())
	defer ReleaseBuffer(body)
	if _, err := message.MarshalToSizedBufferVT(body); err != nil {
		return err
	}
	return connection.writeRecord(recordMessage, body)
}

// Receive merges the next request into message. It returns io.EOF only after the last one. A request with only data
// arrives in several parts if it exceeds the capacity of message's data, unless that is 0.
func (connection *UploadConn) Receive(message UploadMessage) error {
	if connection.err == nil {
		connection.extendDeadline()
		connection.err = connection.readMessage(message)
	}
	return connection.err
}

func (connection *UploadConn) extendDeadline() {
	_ = connection.secure.SetReadDeadline(time.Now().Add(uploadReadTimeout))
}

func (connection *UploadConn) readBytes(buffer []byte) error {
	_, err := io.ReadFull(connection.secure, buffer)
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

func (connection *UploadConn) readMessage(message generatedMessage) error {
	if connection.unreadDataBytes > 0 {
		return connection.readData(message.(dataCarrier))
	}
	if !connection.hasHeader {
		if err := connection.readBytes(connection.header[:]); err != nil {
			return err
		}
	}
	connection.hasHeader = false
	kind, length := connection.header[0], int(binary.BigEndian.Uint32(connection.header[1:]))
	switch carrier, isCarrier := message.(dataCarrier); {
	case kind == recordEnd && length == 0:
		return io.EOF
	case kind == recordData && isCarrier && length <= MaxMessageBytes:
		connection.unreadDataBytes = length
		return connection.readData(carrier)
	case kind == recordMessage && length <= MaxMessageBytes:
		body := AcquireBuffer(length)
		defer ReleaseBuffer(body)
		if err := connection.readBytes(body); err != nil {
			return err
		}
		return message.UnmarshalVT(body)
	default:
		return fmt.Errorf("invalid upload record: kind=%d, length=%d", kind, length)
	}
}

func (connection *UploadConn) readData(carrier dataCarrier) error {
	_, data := carrier.LocateData()
	if cap(*data) == 0 {
		*data = make([]byte, connection.unreadDataBytes)
	}
	*data = (*data)[:min(cap(*data), connection.unreadDataBytes)]
	connection.unreadDataBytes -= len(*data)
	return connection.readBytes(*data)
}

// CloseAndReceive ends a client's requests and reads the response.
func (connection *UploadConn) CloseAndReceive(response generatedMessage) error {
	err := connection.writeRecord(recordEnd, nil)
	if err == nil {
		err = connection.readMessage(response)
	}
	if err == nil {
		connection.release()
	}
	return err
}

// ServeUploads serves a connection of UploadProtocol until it fails. If answer returns before the last request, the
// remaining ones are read into discarded.
func ServeUploads(frames *FrameConn, discarded UploadMessage, answer func(*UploadConn) (response Message)) {
	for {
		connection := &UploadConn{secure: frames.secure, hasHeader: true}
		if connection.extendDeadline(); connection.readBytes(connection.header[:]) != nil {
			return
		}
		response := answer(connection)
		for connection.err == nil {
			_ = connection.Receive(discarded)
		}
		if connection.err != io.EOF || connection.writeMessage(response) != nil {
			return
		}
	}
}

// idleUploads holds the idle upload connections of a Pool, by address and with the newest last.
type idleUploads struct {
	mutex       sync.Mutex
	connections map[string][]*UploadConn
	// activeAddresses maps each *UploadConn that is in use to its address.
	activeAddresses sync.Map
}

// closeConnections closes the idle and the active connections to address.
func (idle *idleUploads) closeConnections(address string) {
	for connection := idle.removeIdle(address, nil); connection != nil; connection = idle.removeIdle(address, nil) {
		connection.close()
	}
	for connection, activeAddress := range idle.activeAddresses.Range {
		if activeAddress == address {
			connection.(*UploadConn).close()
		}
	}
}

// removeIdle removes connection, or the newest one to address if it is nil. It returns nil if there is none.
func (idle *idleUploads) removeIdle(address string, connection *UploadConn) *UploadConn {
	idle.mutex.Lock()
	defer idle.mutex.Unlock()
	for index, candidate := range slices.Backward(idle.connections[address]) {
		if connection == nil || candidate == connection {
			idle.connections[address] = slices.Delete(idle.connections[address], index, index+1)
			return candidate
		}
	}
	return nil
}

func (idle *idleUploads) addIdle(address string, secure *SecureConn) {
	idle.mutex.Lock()
	defer idle.mutex.Unlock()
	if idle.connections == nil {
		idle.connections = map[string][]*UploadConn{}
	}
	connection := &UploadConn{secure: secure}
	idle.connections[address] = append(idle.connections[address], connection)
	time.AfterFunc(uploadIdleTimeout, func() {
		if idle.removeIdle(address, connection) != nil {
			connection.close()
		}
	})
}

// StartUpload returns a connection for one upload. The end of ctx closes it, unless CloseAndReceive has succeeded.
func (pool *Pool) StartUpload(ctx context.Context, address string) (*UploadConn, error) {
	connection := pool.uploads.removeIdle(address, nil)
	if connection == nil {
		dialContext, cancel := context.WithTimeout(ctx, uploadDialTimeout)
		defer cancel()
		secure, err := DialTLS(dialContext, pool.credentials, address, UploadProtocol)
		if err != nil {
			return nil, err
		}
		secure.markAsBulk(pool.link.Load(), uploadWindowBytes)
		connection = &UploadConn{secure: secure}
	}
	pool.uploads.activeAddresses.Store(connection, address)
	stopClosing := context.AfterFunc(ctx, func() {
		pool.uploads.activeAddresses.Delete(connection)
		connection.close()
	})
	connection.release = func() {
		if pool.uploads.activeAddresses.Delete(connection); stopClosing() {
			pool.uploads.addIdle(address, connection.secure)
		}
	}
	return connection, nil
}
