package rpc_test

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

// echoServer returns the span of a lookup, or rejects it.
type echoServer struct {
	pb.UnimplementedMetaServer
	rejection error
}

func (server echoServer) LookupRanges(_ context.Context, request *pb.LookupRangesRequest) (*pb.LookupRangesResponse, error) {
	if server.rejection != nil {
		return nil, server.rejection
	}
	return &pb.LookupRangesResponse{Ranges: []*pb.RangeReport{{Route: &pb.RangeRoute{Range: &pb.RangeDescriptor{Span: request.Span}}}}}, nil
}

func echoBytes(ctx context.Context, connection *grpc.ClientConn, data []byte) ([]byte, error) {
	response, err := pb.NewMetaClient(connection).LookupRanges(ctx, &pb.LookupRangesRequest{Span: &pb.Span{StartKey: data}})
	if err != nil {
		return nil, err
	}
	return response.Ranges[0].Route.Range.Span.StartKey, nil
}

func createCredentials(t testing.TB) *rpc.Credentials {
	directory := t.TempDir()
	require.NoError(t, rpc.CreateCertificates(directory))
	credentials, err := rpc.LoadCredentials(directory)
	require.NoError(t, err)
	return credentials
}

// pausableListener stops the reads of its connections while isPaused is set, like a stopped process.
type pausableListener struct {
	net.Listener
	isPaused  atomic.Bool
	readCount atomic.Int64
}

type pausableConn struct {
	net.Conn
	listener *pausableListener
}

func (listener *pausableListener) Accept() (net.Conn, error) {
	connection, err := listener.Listener.Accept()
	return pausableConn{connection, listener}, err
}

func (connection pausableConn) Read(buffer []byte) (int, error) {
	count, err := connection.Conn.Read(buffer)
	connection.listener.readCount.Add(1)
	for connection.listener.isPaused.Load() {
		time.Sleep(10 * time.Millisecond)
	}
	return count, err
}

func listenOnLoopback(t testing.TB) *pausableListener {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return &pausableListener{Listener: listener}
}

func startServer(t testing.TB, credentials *rpc.Credentials, rejection error) *pausableListener {
	frames := rpc.NewFrameServer(map[string]rpc.FrameHandler{rpc.KVProtocol: echoFrames})
	listener, server := listenOnLoopback(t), rpc.NewServer(credentials, frames.MakeServerOption(credentials))
	pb.RegisterMetaServer(server, echoServer{rejection: rejection})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() {
		listener.isPaused.Store(false)
		frames.Stop()
		server.Stop()
	})
	return listener
}

func connectClient(t testing.TB, credentials *rpc.Credentials, listener net.Listener) *grpc.ClientConn {
	return connectWithClass(t, credentials, listener, rpc.Foreground)
}

func connectWithClass(t testing.TB, credentials *rpc.Credentials, listener net.Listener, class rpc.TrafficClass) *grpc.ClientConn {
	pool := rpc.NewPool(credentials)
	t.Cleanup(pool.Close)
	connection, err := pool.Get(listener.Addr().String(), class)
	require.NoError(t, err)
	return connection
}

func TestCreateCertificatesProtectsTheKeyAndKeepsExistingFiles(t *testing.T) {
	credentials := createCredentials(t)
	info, err := os.Stat(filepath.Join(credentials.Directory, rpc.KeyFileName))
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o600), info.Mode().Perm())
	require.ErrorIs(t, rpc.CreateCertificates(credentials.Directory), fs.ErrExist)
	_, err = rpc.LoadCredentials(t.TempDir())
	require.ErrorContains(t, err, "rangefill certs create")
}

func TestMessagesOfAllSizesArriveIntact(t *testing.T) {
	credentials := createCredentials(t)
	connection := connectClient(t, credentials, startServer(t, credentials, nil))
	for _, length := range []int{1, 1023, 1024, 1025, 16 << 10, 16<<10 + 1, 1 << 20, 20 << 20, 3000} {
		expected := make([]byte, length)
		_, _ = rand.Read(expected)
		actual, err := echoBytes(t.Context(), connection, expected)
		require.NoError(t, err)
		require.True(t, string(expected) == string(actual), "length=%d", length)
	}
}

func TestCertificatesOfAnotherClusterAreRejected(t *testing.T) {
	credentials, otherCredentials := createCredentials(t), createCredentials(t)
	listener := startServer(t, credentials, nil)
	_, err := echoBytes(t.Context(), connectClient(t, otherCredentials, listener), nil)
	require.ErrorContains(t, err, "--certs-dir")

	for name, certificates := range map[string][]tls.Certificate{"none": nil, "foreign": otherCredentials.MakeTLSConfig().Certificates} {
		for _, protocol := range []string{rpc.GRPCProtocol, rpc.KVProtocol} {
			config := credentials.MakeTLSConfig()
			config.Certificates, config.NextProtos = certificates, []string{protocol}
			connection, err := (&tls.Dialer{Config: config}).DialContext(t.Context(), "tcp", listener.Addr().String())
			if err == nil {
				// An empty frame would be echoed.
				_, _ = connection.Write(make([]byte, 4))
				_, err = connection.Read(make([]byte, 1))
				_ = connection.Close()
			}
			require.Error(t, err, "client certificate: %s, protocol: %s", name, protocol)
		}
	}
}

func TestPlaintextPortIsExplained(t *testing.T) {
	listener := listenOnLoopback(t)
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			_, _ = io.WriteString(connection, "HTTP/1.1 400 Bad Request\r\n\r\n")
			_, _ = io.Copy(io.Discard, connection)
			_ = connection.Close()
		}
	}()
	_, err := echoBytes(t.Context(), connectClient(t, createCredentials(t), listener), nil)
	require.ErrorContains(t, err, "--join")
}

func TestIdleConnectionsAreNotProbed(t *testing.T) {
	t.Parallel()
	credentials := createCredentials(t)
	listener := startServer(t, credentials, nil)
	for _, class := range []rpc.TrafficClass{rpc.Foreground, rpc.Bulk} {
		_, err := echoBytes(t.Context(), connectWithClass(t, credentials, listener, class), nil)
		require.NoError(t, err)
	}
	require.NoError(t, connectFrameClient(t, credentials, listener).exchangeBytes(nil))
	// Probes would arrive every 2 s.
	require.Eventually(t, func() bool {
		readCount := listener.readCount.Load()
		time.Sleep(3 * time.Second)
		return listener.readCount.Load() == readCount
	}, 30*time.Second, time.Millisecond)
}

func TestStreamFromPausedPeerFails(t *testing.T) {
	t.Parallel()
	credentials := createCredentials(t)
	listener := startServer(t, credentials, nil)
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	defer cancel()
	stream, err := grpc_health_v1.NewHealthClient(connectWithClass(t, credentials, listener, rpc.Bulk)).Watch(ctx, &grpc_health_v1.HealthCheckRequest{})
	require.NoError(t, err)
	_, err = stream.Recv()
	require.NoError(t, err)
	listener.isPaused.Store(true)
	_, err = stream.Recv()
	require.Equal(t, codes.Unavailable, status.Code(err), "err=%v", err)
}

func TestCallToPausedPeerFailsAndConnectionRecovers(t *testing.T) {
	t.Parallel()
	for name, class := range map[string]rpc.TrafficClass{"foreground": rpc.Foreground, "bulk": rpc.Bulk} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkRecoveryFromPausedPeer(t, class)
		})
	}
}

func checkRecoveryFromPausedPeer(t *testing.T, class rpc.TrafficClass) {
	credentials := createCredentials(t)
	listener := startServer(t, credentials, nil)
	connection := connectWithClass(t, credentials, listener, class)
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	defer cancel()
	_, err := echoBytes(ctx, connection, nil)
	require.NoError(t, err)

	listener.isPaused.Store(true)
	_, err = echoBytes(ctx, connection, nil)
	require.Equal(t, codes.Unavailable, status.Code(err), "err=%v", err)

	listener.isPaused.Store(false)
	for err != nil {
		require.NoError(t, ctx.Err())
		_, err = echoBytes(ctx, connection, nil)
	}
}

func TestFailoverSkipsUnusableMembersAndFollowsRedirects(t *testing.T) {
	credentials := createCredentials(t)
	leader, paused, dead := startServer(t, credentials, nil), startServer(t, credentials, nil), listenOnLoopback(t)
	follower := startServer(t, credentials, rpc.NewRedirectError(leader.Addr().String()))
	learner := startServer(t, credentials, rpctypes.ErrGRPCNotSupportedForLearner)
	starting := startServer(t, credentials, rpctypes.ErrGRPCNotCapable)
	paused.isPaused.Store(true)
	require.NoError(t, dead.Close())
	pool := rpc.NewPool(credentials)
	defer pool.Close()
	failover := rpc.NewFailover(pool, []string{
		learner.Addr().String(), starting.Addr().String(), dead.Addr().String(), paused.Addr().String(), follower.Addr().String(),
	})
	var servingAddress string
	require.NoError(t, failover.Call(t.Context(), 200*time.Millisecond, func(ctx context.Context, connection *grpc.ClientConn) error {
		servingAddress = rpc.GetAddress(connection)
		_, err := echoBytes(ctx, connection, nil)
		return err
	}))
	require.Equal(t, leader.Addr().String(), servingAddress)
}
