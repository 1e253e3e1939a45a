package rpc_test

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpccredentials "google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

var (
	implicitVersions = rpc.VersionInterval{Min: 2, Max: 2}
	initialVersions  = rpc.VersionInterval{Min: rpc.OldestProtocolVersion, Max: rpc.ProtocolVersion}
)

func serveEcho(t *testing.T, server *grpc.Server) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	pb.RegisterMetaServer(server, echoServer{})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func TestServerExplainsRefusalToClientWithoutVersion(t *testing.T) {
	credentials := createCredentials(t)
	connection, err := grpc.NewClient(serveEcho(t, rpc.NewServer(credentials)), grpc.WithTransportCredentials(grpccredentials.NewTLS(credentials.MakeTLSConfig())))
	require.NoError(t, err)
	defer connection.Close()
	_, err = echoBytes(t.Context(), connection, nil)
	require.Equal(t, codes.FailedPrecondition, status.Code(err))
	require.ErrorContains(t, err, (&rpc.VersionError{ClientVersions: implicitVersions, ServerVersions: initialVersions}).Error())
}

func TestClientRefusesServerWithoutVersion(t *testing.T) {
	credentials := createCredentials(t)
	address := serveEcho(t, grpc.NewServer(grpc.Creds(grpccredentials.NewTLS(credentials.MakeTLSConfig()))))
	expected := &rpc.VersionError{ClientVersions: initialVersions, ServerVersions: implicitVersions}
	_, err := rpc.DialTLS(t.Context(), credentials, address, rpc.GRPCProtocol)
	require.Equal(t, expected, err)
	pool := rpc.NewPool(credentials)
	defer pool.Close()
	connection, err := pool.Get(address, rpc.Foreground)
	require.NoError(t, err)
	_, err = echoBytes(t.Context(), connection, nil)
	require.ErrorContains(t, err, expected.Error())
}
