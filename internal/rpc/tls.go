package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"rangefill/internal/platform/threads"
	"sync"
	"time"

	grpccredentials "google.golang.org/grpc/credentials"

	"rangefill/internal/platform/faults"
)

const (
	// GRPCProtocol is the ALPN protocol that gRPC clients offer.
	GRPCProtocol = "h2"
	// tlsRecordBytes is the largest plaintext of a TLS record.
	tlsRecordBytes   = 16 << 10
	handshakeTimeout = 5 * time.Second
)

// SecureConn is a TLS connection that sends many TLS records per system call.
// Write must not be called concurrently.
type SecureConn struct {
	*tls.Conn
	records *recordWriter
	// socket accepts no bytes if the connection has no file descriptor.
	socket interface{ WriteWithoutBlocking(data []byte) int }
}

// dialTCP returns a connection that is subject to injected faults, and the socket below it.
func dialTCP(ctx context.Context, address string) (net.Conn, *tcpSocket, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, nil, err
	}
	connection = wrapSocket(connection, address)
	socket, _ := connection.(*tcpSocket)
	return faults.WrapConn(connection, address), socket, nil
}

// DialTLS opens a connection that offers the ALPN protocols.
func DialTLS(ctx context.Context, credentials *Credentials, address string, protocols ...string) (*SecureConn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	connection, socket, err := dialTCP(ctx, address)
	if err != nil {
		return nil, err
	}
	return runClientHandshake(ctx, credentials, connection, socket, protocols)
}

func runClientHandshake(ctx context.Context, credentials *Credentials, connection net.Conn, socket *tcpSocket, protocols []string) (*SecureConn, error) {
	secure, err := runHandshake(ctx, credentials, tls.Client, connection, socket, protocols)
	if err != nil {
		return nil, err
	}
	if err := credentials.versions.checkPeer(describePeer(secure.Conn, false)); err != nil {
		_ = secure.Close()
		return nil, err
	}
	return secure, nil
}

// AcceptTLS runs the server's handshake with the ALPN protocols. It closes connection on failure.
// The version of a client that offers no protocol is left to the caller, since etcd's peers state none.
func AcceptTLS(credentials *Credentials, connection net.Conn, protocols ...string) (*SecureConn, error) {
	return acceptTLS(credentials, connection, protocols, tls.Server)
}

func acceptTLS(credentials *Credentials, connection net.Conn, protocols []string, newConn func(net.Conn, *tls.Config) *tls.Conn) (*SecureConn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), handshakeTimeout)
	defer cancel()
	connection = wrapSocket(connection, "")
	socket, _ := connection.(*tcpSocket)
	secure, err := runHandshake(ctx, credentials, newConn, connection, socket, protocols)
	if err == nil && secure.GetProtocol() != "" && !credentials.AdmitClient(secure.Conn) {
		return nil, grpccredentials.ErrConnDispatched
	}
	return secure, err
}

func runHandshake(ctx context.Context, credentials *Credentials, newConn func(net.Conn, *tls.Config) *tls.Conn,
	connection net.Conn, socket *tcpSocket, protocols []string,
) (*SecureConn, error) {
	config := credentials.MakePeerTLSConfig(protocols...)
	records := &recordWriter{Conn: connection}
	secure := newConn(records, config)
	if err := secure.HandshakeContext(ctx); err != nil {
		_ = connection.Close()
		return nil, ExplainHandshakeError(err)
	}
	return &SecureConn{Conn: secure, records: records, socket: socket}, nil
}

// ExplainHandshakeError adds the remedy to a TLS error that a configuration mistake causes.
func ExplainHandshakeError(err error) error {
	if _, isMatch := errors.AsType[*tls.CertificateVerificationError](err); isMatch {
		return fmt.Errorf("%w (the peer uses other certificates; give every node and client a copy of the same --certs-dir)", err)
	}
	if _, isMatch := errors.AsType[tls.RecordHeaderError](err); isMatch {
		return fmt.Errorf("%w (this is not the --listen address of a meta or store node; check --join and --advertise)", err)
	}
	return err
}

// GetProtocol returns the negotiated ALPN protocol, or "" if the client offered none.
func (connection *SecureConn) GetProtocol() string {
	return connection.ConnectionState().NegotiatedProtocol
}

func (connection *SecureConn) Write(plaintext []byte) (int, error) {
	if len(plaintext) <= tlsRecordBytes {
		return connection.Conn.Write(plaintext)
	}
	if err := connection.writeAll(nil, plaintext); err != nil {
		return 0, err
	}
	return len(plaintext), nil
}

// writeAll sends a short header and plaintext, with one write of the socket per threads.YieldIntervalBytes.
func (connection *SecureConn) writeAll(header, plaintext []byte) error {
	for len(plaintext) > threads.YieldIntervalBytes {
		if err := connection.writeRecords(header, plaintext[:threads.YieldIntervalBytes]); err != nil {
			return err
		}
		header, plaintext = nil, plaintext[threads.YieldIntervalBytes:]
		threads.YieldCore()
	}
	return connection.writeRecords(header, plaintext)
}

func (connection *SecureConn) writeRecords(header, plaintext []byte) error {
	ciphertext, err := connection.encryptRecords(header, plaintext)
	defer buffers.Put(ciphertext)
	if err == nil {
		_, err = connection.records.Write(*ciphertext)
	}
	return err
}

// encryptRecords returns the TLS records of a short header and plaintext in a pooled buffer, and does not block.
func (connection *SecureConn) encryptRecords(header, plaintext []byte) (_ *[]byte, err error) {
	const maxRecordOverheadBytes = 64
	ciphertext := buffers.Get(len(plaintext) + (len(plaintext)/tlsRecordBytes+1)*maxRecordOverheadBytes)
	*ciphertext = (*ciphertext)[:0]
	connection.records.setBatch(ciphertext)
	defer connection.records.setBatch(nil)
	if len(header) > 0 {
		_, err = connection.Conn.Write(header)
	}
	if err == nil {
		_, err = connection.Conn.Write(plaintext)
	}
	return ciphertext, err
}

// recordWriter lies between TLS and the socket. While batch is set, it collects the records. Its
// mutex also orders the alerts that TLS sends from Read and Close with all other writes.
type recordWriter struct {
	net.Conn
	mutex sync.Mutex
	batch *[]byte
	// bulk is nil unless the connection carries bulk data.
	bulk *bulkSocket
	// beforeRead, if set, is called when TLS has no complete record left. It belongs to the reader.
	beforeRead func()
	// largeReadBytes counts the reads of bulk data since the reader last yielded its core.
	largeReadBytes int
	// socketMutex orders Close with the replacement of Conn by a poller's socket.
	socketMutex sync.Mutex
}

func (writer *recordWriter) Close() error {
	writer.socketMutex.Lock()
	defer writer.socketMutex.Unlock()
	return writer.Conn.Close()
}

func (writer *recordWriter) Read(buffer []byte) (int, error) {
	if writer.beforeRead != nil {
		writer.beforeRead()
	} else if writer.largeReadBytes >= threads.YieldIntervalBytes {
		writer.largeReadBytes = 0
		threads.YieldCore()
	}
	count, err := writer.Conn.Read(buffer)
	if writer.bulk.finishRead(count); count >= tlsRecordBytes/2 {
		writer.largeReadBytes += count
	}
	return count, err
}

func (writer *recordWriter) Write(record []byte) (int, error) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if writer.batch == nil {
		return writer.bulk.writeInUnits(record, writer.Conn.Write)
	}
	*writer.batch = append(*writer.batch, record...)
	return len(record), nil
}

func (writer *recordWriter) setBatch(batch *[]byte) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	writer.batch = batch
}

// transportCredentials gives gRPC a SecureConn.
type transportCredentials struct {
	// The embedded value only describes the protocol.
	grpccredentials.TransportCredentials
	credentials *Credentials
	// frames, if set, takes the accepted connections of its protocols.
	frames *FrameServer
}

func newTransportCredentials(credentials *Credentials, frames *FrameServer) transportCredentials {
	return transportCredentials{grpccredentials.NewTLS(credentials.MakeTLSConfig()), credentials, frames}
}

func (transport transportCredentials) Clone() grpccredentials.TransportCredentials {
	return transport
}

// ClientHandshake receives a connection whose handshake the pool has made.
func (transport transportCredentials) ClientHandshake(_ context.Context, _ string, socket net.Conn) (net.Conn, grpccredentials.AuthInfo, error) {
	_, authInfo, err := addAuthInfo(socket.(*monitoredSocket).SecureConn, nil)
	return socket, authInfo, err
}

func (transport transportCredentials) ServerHandshake(socket net.Conn) (net.Conn, grpccredentials.AuthInfo, error) {
	connection, err := AcceptTLS(transport.credentials, socket, append(transport.frames.ListProtocols(), GRPCProtocol)...)
	if err == nil && transport.frames.ServeConn(connection) {
		err = grpccredentials.ErrConnDispatched
	}
	return addAuthInfo(connection, err)
}

func addAuthInfo(connection *SecureConn, err error) (net.Conn, grpccredentials.AuthInfo, error) {
	if err != nil {
		return nil, nil, err
	}
	return connection, grpccredentials.TLSInfo{
		State:          connection.ConnectionState(),
		CommonAuthInfo: grpccredentials.CommonAuthInfo{SecurityLevel: grpccredentials.PrivacyAndIntegrity},
	}, nil
}
