package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
	grpccredentials "google.golang.org/grpc/credentials"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"

	"rangefill/internal/faults"
)

// MaxMessageBytes limits one gRPC message.
const MaxMessageBytes = 256 << 20

const (
	// streamWindowBytes is also what a stream with a slow reader can buffer. It allows 1 GB/s per
	// stream at a round trip of 2 ms.
	streamWindowBytes     = 2 << 20
	connectionWindowBytes = 32 << 20
	// Write buffers are pooled; each connection keeps its read buffer.
	writeBufferBytes = 256 << 10
	readBufferBytes  = 32 << 10
	// tlsRecordBytes is the largest plaintext of a TLS record.
	tlsRecordBytes = 16 << 10
)

// GetServerOptions returns the options of NewServer without TLS, for a server whose listener
// terminates TLS.
func GetServerOptions() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ForceServerCodecV2(codec{}),
		experimental.BufferPool(buffers),
		grpc.MaxRecvMsgSize(MaxMessageBytes),
		grpc.StaticStreamWindowSize(streamWindowBytes),
		grpc.StaticConnWindowSize(connectionWindowBytes),
		grpc.WriteBufferSize(writeBufferBytes),
		grpc.ReadBufferSize(readBufferBytes),
		// Releases the streams of a paused or vanished client.
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 10 * time.Second, Timeout: 20 * time.Second}),
	}
}

// NewServer returns a gRPC server that requires a client certificate of the cluster.
func NewServer(credentials *Credentials, options ...grpc.ServerOption) *grpc.Server {
	options = append(append(GetServerOptions(), grpc.Creds(newTransportCredentials(credentials))), options...)
	server := grpc.NewServer(options...)
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	return server
}

// DialTCP opens a connection that is subject to injected faults.
func DialTCP(ctx context.Context, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return faults.WrapConn(connection, address), nil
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

// transportCredentials is gRPC's TLS with one system call per write instead of one per TLS record.
type transportCredentials struct {
	grpccredentials.TransportCredentials
}

func newTransportCredentials(credentials *Credentials) transportCredentials {
	return transportCredentials{grpccredentials.NewTLS(credentials.MakeTLSConfig())}
}

func (transport transportCredentials) Clone() grpccredentials.TransportCredentials {
	return transportCredentials{transport.TransportCredentials.Clone()}
}

func (transport transportCredentials) ClientHandshake(ctx context.Context, authority string, socket net.Conn) (net.Conn, grpccredentials.AuthInfo, error) {
	records := &recordWriter{Conn: socket}
	secure, info, err := transport.TransportCredentials.ClientHandshake(ctx, authority, records)
	if err != nil {
		return nil, nil, ExplainHandshakeError(err)
	}
	return &coalescingConn{Conn: secure, records: records}, info, nil
}

func (transport transportCredentials) ServerHandshake(socket net.Conn) (net.Conn, grpccredentials.AuthInfo, error) {
	records := &recordWriter{Conn: socket}
	secure, info, err := transport.TransportCredentials.ServerHandshake(records)
	if err != nil {
		return nil, nil, err
	}
	return &coalescingConn{Conn: secure, records: records}, info, nil
}

// recordWriter lies between TLS and the socket. While batch is set, it collects the records.
type recordWriter struct {
	net.Conn
	mutex sync.Mutex
	batch *[]byte
}

func (writer *recordWriter) Write(record []byte) (int, error) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if writer.batch == nil {
		return writer.Conn.Write(record)
	}
	*writer.batch = append(*writer.batch, record...)
	return len(record), nil
}

func (writer *recordWriter) beginBatch(plaintextBytes int) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	const maxRecordOverheadBytes = 64
	writer.batch = buffers.Get(plaintextBytes + (plaintextBytes/tlsRecordBytes+1)*maxRecordOverheadBytes)
	*writer.batch = (*writer.batch)[:0]
}

func (writer *recordWriter) flushBatch() error {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	_, err := writer.Conn.Write(*writer.batch)
	buffers.Put(writer.batch)
	writer.batch = nil
	return err
}

// coalescingConn is a TLS connection over a recordWriter. gRPC writes from one goroutine at a time.
type coalescingConn struct {
	net.Conn
	records *recordWriter
}

func (connection *coalescingConn) Write(plaintext []byte) (int, error) {
	if len(plaintext) <= tlsRecordBytes {
		return connection.Conn.Write(plaintext)
	}
	connection.records.beginBatch(len(plaintext))
	count, err := connection.Conn.Write(plaintext)
	return count, errors.Join(err, connection.records.flushBatch())
}
