package rpc

// Each end of a connection states its protocol versions in a self-signed certificate that follows its
// own in the TLS handshake. That costs no round trip, and a peer that does not know the convention
// ignores the certificate, as it does any unneeded intermediate.

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// ProtocolVersion is raised by every release whose messages or replicated commands an earlier one could misread.
	ProtocolVersion = 7
	// OldestProtocolVersion is the lowest version that is accepted, until RefuseProtocolsBelow.
	OldestProtocolVersion = 6
	// implicitProtocolVersion is that of a peer without a version certificate.
	implicitProtocolVersion = 2
	// Versions 3 and 4 write and read only the first number of versionSubjectFormat.
	versionSubjectFormat = "rangefill protocol %d to %d"
	mismatchLogInterval  = 10 * time.Second
	// rejectionDuration is the time for which a gRPC client of another version receives the reason.
	rejectionDuration = 5 * time.Second
)

// VersionInterval holds the protocol versions that a process accepts. Both bounds are inclusive.
type VersionInterval struct{ Min, Max int }

func (interval VersionInterval) String() string {
	if interval.Min == interval.Max {
		return fmt.Sprint(interval.Min)
	}
	return fmt.Sprintf("%d-%d", interval.Min, interval.Max)
}

// VersionError means that the two ends of a connection have no protocol version in common.
type VersionError struct{ ClientVersions, ServerVersions VersionInterval }

func (err *VersionError) Error() string {
	return fmt.Sprintf("incompatible rangefill versions: the client has protocol_version=%s and the server has protocol_version=%s; "+
		"run the newer rangefill binary for every node and command", err.ClientVersions, err.ServerVersions)
}

// versionState is the part of Credentials that changes when an upgrade is finalized.
type versionState struct {
	mutex    sync.Mutex
	accepted VersionInterval
	// chain is the process's certificate chain, followed by the certificate that states accepted.
	chain [][]byte
	// previousConnections have a peer that lacks ProtocolVersion.
	previousConnections []previousConnection
	// onObsolete may be nil.
	onObsolete func(error)
}

type previousConnection struct {
	pointer        weak.Pointer[tls.Conn]
	maxPeerVersion int
}

// RefuseProtocolsBelow closes the connections with processes that lack minVersion, and refuses new ones.
// minVersion must not be lower than in an earlier call.
func (credentials *Credentials) RefuseProtocolsBelow(minVersion int) error {
	subject := pkix.Name{CommonName: fmt.Sprintf(versionSubjectFormat, minVersion, ProtocolVersion)}
	certificate, _, err := issueCertificate(&x509.Certificate{Subject: subject}, nil, nil)
	if err != nil {
		return err
	}
	state := &credentials.versions
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.accepted = VersionInterval{minVersion, ProtocolVersion}
	state.chain = append(slices.Clip(credentials.certificate.Certificate), certificate.Raw)
	for _, previous := range state.previousConnections {
		if connection := previous.pointer.Value(); connection != nil && previous.maxPeerVersion < minVersion {
			_ = connection.NetConn().Close() // Closing the TLS layer could block on a paused peer.
		}
	}
	state.previousConnections = slices.DeleteFunc(state.previousConnections, func(previous previousConnection) bool { return previous.maxPeerVersion < minVersion })
	return nil
}

// NotifyIfObsolete passes a *VersionError to onObsolete whenever a server accepts only later versions than this binary has.
// That cluster has finalized an upgrade, so no retry can succeed. onObsolete must not block.
func (pool *Pool) NotifyIfObsolete(onObsolete func(error)) {
	state := &pool.credentials.versions
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.onObsolete = onObsolete
}

// MakePeerTLSConfig is MakeTLSConfig for one connection between two rangefill processes.
func (credentials *Credentials) MakePeerTLSConfig(protocols ...string) *tls.Config {
	config := credentials.MakeTLSConfig()
	config.NextProtos = protocols
	credentials.versions.mutex.Lock()
	defer credentials.versions.mutex.Unlock()
	config.Certificates[0].Certificate = credentials.versions.chain
	return config
}

func getPeerVersions(state *tls.ConnectionState) (interval VersionInterval) {
	for _, certificate := range state.PeerCertificates {
		if numberCount, _ := fmt.Sscanf(certificate.Subject.CommonName, versionSubjectFormat, &interval.Min, &interval.Max); numberCount > 0 {
			return VersionInterval{interval.Min, max(interval.Min, interval.Max)}
		}
	}
	return VersionInterval{implicitProtocolVersion, implicitProtocolVersion}
}

// peerHandshake describes the other end of a connection.
type peerHandshake struct {
	versions VersionInterval
	address  string
	isClient bool
	// connection, unless nil, is closed by RefuseProtocolsBelow if the peer would then be refused.
	connection *tls.Conn
}

func describePeer(connection *tls.Conn, isClient bool) peerHandshake {
	return peerHandshake{getPeerVersions(new(connection.ConnectionState())), connection.RemoteAddr().String(), isClient, connection}
}

var lastMismatchLogTime atomic.Pointer[time.Time]

// checkPeer also logs a mismatch, because most callers retry a failed connection silently.
func (state *versionState) checkPeer(peer peerHandshake) error {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if peer.versions.Min <= state.accepted.Max && state.accepted.Min <= peer.versions.Max {
		if peer.versions.Max < ProtocolVersion && peer.connection != nil {
			isCollected := func(previous previousConnection) bool { return previous.pointer.Value() == nil }
			state.previousConnections = append(slices.DeleteFunc(state.previousConnections, isCollected), previousConnection{weak.Make(peer.connection), peer.versions.Max})
		}
		return nil
	}
	err := &VersionError{ClientVersions: state.accepted, ServerVersions: peer.versions}
	if peer.isClient {
		err.ClientVersions, err.ServerVersions = err.ServerVersions, err.ClientVersions
	} else if peer.versions.Min > ProtocolVersion && state.onObsolete != nil {
		state.onObsolete(err)
	}
	if last := lastMismatchLogTime.Load(); (last == nil || time.Since(*last) > mismatchLogInterval) && lastMismatchLogTime.CompareAndSwap(last, new(time.Now())) {
		slog.Error("refusing a connection", "peer_address", peer.address, "error", err)
	}
	return err
}

// CheckClientVersion returns a *VersionError if the client of an HTTP request has no accepted version.
func (credentials *Credentials) CheckClientVersion(state *tls.ConnectionState, clientAddress string) error {
	return credentials.versions.checkPeer(peerHandshake{versions: getPeerVersions(state), address: clientAddress, isClient: true})
}

// AdmitClient reports whether the client of an accepted connection has an accepted version. Otherwise it
// takes over the connection, and answers any gRPC call with the reason.
func (credentials *Credentials) AdmitClient(connection *tls.Conn) (isAdmitted bool) {
	err := credentials.versions.checkPeer(describePeer(connection, true))
	switch {
	case err == nil:
		return true
	case slices.Contains(listOfferedProtocols(bulkProtocol), connection.ConnectionState().NegotiatedProtocol):
		go rejectCalls(connection, err)
	default:
		_ = connection.Close()
	}
	return false
}

func rejectCalls(connection net.Conn, reason error) {
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(any, grpc.ServerStream) error {
		return status.Error(codes.FailedPrecondition, reason.Error())
	}))
	listener := NewChannelListener(connection.LocalAddr())
	go listener.DeliverConnection(connection)
	time.AfterFunc(rejectionDuration, server.Stop)
	_ = server.Serve(listener)
}
