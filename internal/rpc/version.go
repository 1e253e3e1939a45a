package rpc

// Each end of a connection states its protocol version in a self-signed certificate that follows its
// own in the TLS handshake. That costs no round trip, and a peer that does not know the convention
// ignores the certificate, as it does any unneeded intermediate.

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// ProtocolVersion is raised by every release whose messages or replicated commands an earlier one
// could misread. Only peers with equal versions talk to each other.
const ProtocolVersion = 4

const (
	// implicitProtocolVersion is that of a peer without a version certificate.
	implicitProtocolVersion = 2
	versionSubjectFormat    = "rangefill protocol %d"
	mismatchLogInterval     = 10 * time.Second
	// rejectionDuration is the time for which a gRPC client of another version receives the reason.
	rejectionDuration = 5 * time.Second
)

// VersionError means that the two ends of a connection have different protocol versions.
type VersionError struct{ ClientVersion, ServerVersion int }

func (err *VersionError) Error() string {
	return fmt.Sprintf("incompatible rangefill versions: the client has protocol_version=%d and the server has protocol_version=%d; "+
		"stop all nodes, then run the same rangefill binary for every node and command", err.ClientVersion, err.ServerVersion)
}

func issueVersionCertificate() ([]byte, error) {
	certificate, _, err := issueCertificate(&x509.Certificate{Subject: pkix.Name{CommonName: fmt.Sprintf(versionSubjectFormat, ProtocolVersion)}}, nil, nil)
	if err != nil {
		return nil, err
	}
	return certificate.Raw, nil
}

// MakePeerTLSConfig is MakeTLSConfig for a connection between two rangefill processes.
func (credentials *Credentials) MakePeerTLSConfig() *tls.Config {
	config := credentials.MakeTLSConfig()
	config.Certificates[0].Certificate = credentials.versionedChain
	return config
}

func getPeerVersion(state *tls.ConnectionState) (version int) {
	for _, certificate := range state.PeerCertificates {
		if _, err := fmt.Sscanf(certificate.Subject.CommonName, versionSubjectFormat, &version); err == nil {
			return version
		}
	}
	return implicitProtocolVersion
}

// CheckClientVersion returns a *VersionError if the client of an accepted connection has another version.
func CheckClientVersion(state *tls.ConnectionState, clientAddress string) error {
	return compareVersions(getPeerVersion(state), ProtocolVersion, clientAddress)
}

var lastMismatchLogTime atomic.Pointer[time.Time]

// compareVersions also logs a mismatch, because most callers retry a failed connection silently.
func compareVersions(clientVersion, serverVersion int, peerAddress string) error {
	if clientVersion == serverVersion {
		return nil
	}
	err := &VersionError{ClientVersion: clientVersion, ServerVersion: serverVersion}
	if last := lastMismatchLogTime.Load(); (last == nil || time.Since(*last) > mismatchLogInterval) && lastMismatchLogTime.CompareAndSwap(last, new(time.Now())) {
		slog.Error("refusing a connection", "peer_address", peerAddress, "error", err)
	}
	return err
}

// AdmitClient reports whether the client of an accepted connection has this version. Otherwise it
// takes over the connection, and answers any gRPC call with the reason.
func AdmitClient(connection *tls.Conn) (isAdmitted bool) {
	state := connection.ConnectionState()
	err := CheckClientVersion(&state, connection.RemoteAddr().String())
	switch {
	case err == nil:
		return true
	case state.NegotiatedProtocol == GRPCProtocol:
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
