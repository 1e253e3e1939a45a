package rpc

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"io"
	"net"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/platform/poller"
)

func TestRefusalClosesOnlyConnectionsOfPreviousRelease(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, CreateCertificates(directory))
	loadCredentials := func() *Credentials {
		credentials, err := LoadCredentials(directory)
		require.NoError(t, err)
		return credentials
	}
	server, currentClient, previousClient := loadCredentials(), loadCredentials(), loadCredentials()
	previousVersions := VersionInterval{OldestProtocolVersion - 2, OldestProtocolVersion}
	subject := pkix.Name{CommonName: fmt.Sprintf(versionSubjectFormat, previousVersions.Min, previousVersions.Max)}
	certificate, _, err := issueCertificate(&x509.Certificate{Subject: subject}, nil, nil)
	require.NoError(t, err)
	previousClient.versions.accepted, previousClient.versions.chain[1] = previousVersions, certificate.Raw

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	accepted := make(chan *SecureConn, 3)
	go AcceptConnections(listener, func(socket net.Conn) {
		connection, _ := AcceptTLS(server, socket, TimestampProtocol)
		accepted <- connection
	})
	connectClient := func(client *Credentials) (clientEnd, serverEnd *SecureConn, err error) {
		clientEnd, err = DialTLS(t.Context(), client, listener.Addr().String(), TimestampProtocol)
		return clientEnd, <-accepted, err
	}
	previousEnd, polledEnd, err := connectClient(previousClient)
	require.NoError(t, err)
	if socketPoller, err := poller.New(func() {}); err == nil {
		defer socketPoller.Close()
		polledEnd.moveToPoller(socketPoller)
	}
	go func() { _ = NewFrameConn(polledEnd).Receive(func([]byte) error { return nil }, nil) }()
	currentEnd, serverEnd, err := connectClient(currentClient)
	require.NoError(t, err)
	defer runtime.KeepAlive(serverEnd)

	runtime.GC()
	require.NoError(t, server.RefuseProtocolsBelow(ProtocolVersion))
	_, err = previousEnd.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	_, err = serverEnd.Write([]byte{1})
	require.NoError(t, err)
	_, err = currentEnd.Read(make([]byte, 1))
	require.NoError(t, err)
	_, serverEnd, err = connectClient(previousClient)
	require.Equal(t, &VersionError{ClientVersions: previousVersions, ServerVersions: VersionInterval{ProtocolVersion, ProtocolVersion}}, err)
	require.Nil(t, serverEnd)
}
