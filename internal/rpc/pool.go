package rpc

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/health/grpc_health_v1"

	"rangefill/internal/platform/bulklimit"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
)

// TrafficClass selects one of the connections to a peer, so that small messages never queue behind
// large ones.
type TrafficClass int

// The traffic classes.
const (
	Foreground TrafficClass = iota
	Bulk
	// BulkControl carries the small calls of bulk work, and the scans of queries. They may take as long as
	// those of Bulk, but do not pass the limits of the link.
	BulkControl
)

// gRPC's own keepalive cannot probe more often than every 10 s, so the pool monitors connections
// itself. It counts ticks, not time: a pause of this process then does not count against a peer.
const (
	monitorInterval        = 500 * time.Millisecond
	probeTickCount         = 3
	closeTickCount         = 7
	bulkCloseTickCount     = 12
	connectTimeout         = 3 * time.Second
	minReconnectionBackoff = 20 * time.Millisecond
	maxReconnectionBackoff = 500 * time.Millisecond
)

// targetScheme leaves name resolution to the dialer, which resolves again at each reconnection.
const targetScheme = "passthrough:///"

// ErrPoolClosed is returned by Pool.Get after Pool.Close.
var ErrPoolClosed = errors.New("connection pool is closed")

type connectionKey struct {
	address string
	class   TrafficClass
}

// Pool holds lazily dialled connections. A connection reconnects by itself; while it is down, calls
// fail at once with codes.Unavailable. One that is in use and receives nothing for 3.5 s (Bulk: 6 s)
// despite a probe is reset, which fails its calls and streams. An idle connection is not probed,
// because a cluster has a number of them that is quadratic in its size.
type Pool struct {
	credentials *Credentials
	lifetime    context.Context //nolint:containedctx // Bounds the monitor and the frame connections.
	cancel      context.CancelFunc
	listPeers   func(address string) []string
	// relayFailureTimes maps an address to the time.Time at which no relay could reach it.
	relayFailureTimes sync.Map
	uploads           idleUploads
	link              atomic.Pointer[bulklimit.LinkLimit]

	mutex       sync.RWMutex
	connections map[connectionKey]*pooledConnection // nil once closed
}

type pooledConnection struct {
	client *grpc.ClientConn
	socket atomic.Pointer[monitoredSocket]
	// callCount is the number of unfinished calls and streams.
	callCount atomic.Int64
}

type monitoredSocket struct {
	*SecureConn
	silentTickCount atomic.Int32
	readCount       atomic.Uint64
	pathCheckCount  atomic.Int32
	// hasUnansweredCall keeps the socket monitored after a caller has timed out.
	hasUnansweredCall atomic.Bool
}

func (socket *monitoredSocket) Read(buffer []byte) (int, error) {
	count, err := socket.SecureConn.Read(buffer)
	if count > 0 {
		socket.readCount.Add(1)
		socket.silentTickCount.Store(0)
		socket.hasUnansweredCall.Store(false)
	}
	return count, err
}

// NewPool returns an empty pool.
func NewPool(credentials *Credentials) *Pool {
	ctx, cancel := context.WithCancel(context.Background())
	return &Pool{credentials: credentials, lifetime: ctx, cancel: cancel, connections: map[connectionKey]*pooledConnection{}}
}

// ValidateAddress checks that address has the form HOST:PORT.
func ValidateAddress(address string) error {
	if _, port, err := net.SplitHostPort(address); err != nil || port == "" {
		return fmt.Errorf("invalid address %q: expected HOST:PORT", address)
	}
	return nil
}

// Get returns the connection to address for a traffic class. It does not block.
func (pool *Pool) Get(address string, class TrafficClass) (*grpc.ClientConn, error) {
	key := connectionKey{address, class}
	pool.mutex.RLock()
	connection := pool.connections[key]
	pool.mutex.RUnlock()
	if connection != nil {
		return connection.client, nil
	}
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if pool.connections == nil {
		return nil, ErrPoolClosed
	}
	if connection = pool.connections[key]; connection == nil {
		var err error
		if connection, err = pool.newConnection(address, class); err != nil {
			return nil, err
		}
		if pool.connections[key] = connection; len(pool.connections) == 1 {
			go pool.monitorConnections(pool.lifetime)
		}
	}
	return connection.client, nil
}

// findSocket returns the latest socket to address, or nil.
func (pool *Pool) findSocket(address string, class TrafficClass) *monitoredSocket {
	pool.mutex.RLock()
	defer pool.mutex.RUnlock()
	if connection := pool.connections[connectionKey{address, class}]; connection != nil {
		return connection.socket.Load()
	}
	return nil
}

func (pool *Pool) newConnection(address string, class TrafficClass) (*pooledConnection, error) {
	if err := ValidateAddress(address); err != nil {
		return nil, err
	}
	connection := &pooledConnection{}
	options := append([]grpc.DialOption{
		grpc.WithTransportCredentials(newTransportCredentials(pool.credentials, nil)),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			secure, err := pool.dialNode(ctx, address, [...]string{Foreground: GRPCProtocol, Bulk: bulkProtocol, BulkControl: GRPCProtocol}[class])
			if err != nil {
				return nil, err
			}
			if class == Bulk {
				secure.markAsBulk(pool.link.Load(), connectionWindowBytes)
			}
			monitored := &monitoredSocket{SecureConn: secure}
			connection.socket.Store(monitored)
			return monitored, nil
		}),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{}),
			grpc.MaxCallRecvMsgSize(MaxMessageBytes), grpc.MaxCallSendMsgSize(MaxMessageBytes)),
		experimental.WithBufferPool(buffers),
		grpc.WithStaticStreamWindowSize(streamWindowBytes),
		grpc.WithStaticConnWindowSize(connectionWindowBytes),
		grpc.WithWriteBufferSize(writeBufferBytes),
		grpc.WithReadBufferSize(readBufferBytes),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: minReconnectionBackoff, Multiplier: 1.6, Jitter: 0.2, MaxDelay: maxReconnectionBackoff},
			MinConnectTimeout: connectTimeout,
		}),
		grpc.WithDisableRetry(),
		grpc.WithChainUnaryInterceptor(connection.countCall),
		grpc.WithChainStreamInterceptor(connection.countStream),
	}, faults.GetDialOptions()...)
	var err error
	if connection.client, err = grpc.NewClient(targetScheme+address, options...); err != nil {
		return nil, fmt.Errorf("create connection to %s: %w", address, err)
	}
	return connection, nil
}

func (connection *pooledConnection) countCall(ctx context.Context, method string, request, response any, client *grpc.ClientConn,
	invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	connection.recordCallStart()
	defer connection.callCount.Add(-1)
	return invoke(ctx, method, request, response, client, options...)
}

func (connection *pooledConnection) countStream(ctx context.Context, description *grpc.StreamDesc, client *grpc.ClientConn, method string,
	openStream grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	connection.recordCallStart()
	finishStream := sync.OnceFunc(func() { connection.callCount.Add(-1) })
	stream, err := openStream(ctx, description, client, method, append(slices.Clip(options), grpc.OnFinish(func(error) { finishStream() }))...)
	if err != nil {
		finishStream()
	}
	return stream, err
}

func (connection *pooledConnection) recordCallStart() {
	connection.callCount.Add(1)
	if socket := connection.socket.Load(); socket != nil {
		socket.hasUnansweredCall.Store(true)
	}
}

func (pool *Pool) monitorConnections(ctx context.Context) {
	for concurrency.SleepUntilTick(ctx, concurrency.System, monitorInterval) == nil {
		pool.mutex.RLock()
		for key, connection := range pool.connections {
			connection.checkLiveness(ctx, key.class)
		}
		pool.mutex.RUnlock()
	}
}

func (connection *pooledConnection) checkLiveness(ctx context.Context, class TrafficClass) {
	socket := connection.socket.Load()
	if socket == nil || (connection.callCount.Load() == 0 && !socket.hasUnansweredCall.Load()) || connection.client.GetState() != connectivity.Ready {
		return
	}
	tickLimit := int32(closeTickCount)
	if class != Foreground {
		tickLimit = bulkCloseTickCount
	}
	switch tickCount := socket.silentTickCount.Add(1); {
	case tickCount >= tickLimit:
		_ = socket.NetConn().Close()
	case tickCount == probeTickCount:
		go func() {
			ctx, cancel := context.WithTimeout(ctx, time.Duration(tickLimit)*monitorInterval)
			defer cancel()
			// Any reply, an error included, resets silentTickCount.
			_, _ = grpc_health_v1.NewHealthClient(connection.client).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
		}()
	}
}

// Close closes all connections.
func (pool *Pool) Close() {
	pool.cancel()
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	for _, connection := range pool.connections {
		_ = connection.client.Close()
	}
	pool.connections = nil
}

// GetAddress returns the address that a connection of a Pool dials.
func GetAddress(connection *grpc.ClientConn) string {
	return strings.TrimPrefix(connection.Target(), targetScheme)
}
