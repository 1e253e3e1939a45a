package rpc

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/platform/poller"
)

// FrameClientConfig describes the peer of a FrameClient.
type FrameClientConfig struct {
	Protocol string
	// ResolveAddress is called before each dial.
	ResolveAddress func(ctx context.Context) (string, error)
	// OnFrame and OnDrained are as in FrameConn.Receive.
	OnFrame   func(body []byte) error
	OnDrained func()
	// Poller, if set, reads the connection.
	Poller *poller.Poller
	// OnFailure is called when a connection has ended, or a dial has failed. Any message queued until
	// then may or may not have arrived.
	OnFailure func(err error, wasConnected bool)
}

// FrameClient holds one frame connection to a peer, and dials it when a message needs it. Messages
// wait in memory during the dial. The connection fails if a write is followed by 3.5 s of silence
// despite a ping; an idle one has no timer. It is safe for concurrent use, and no method blocks.
type FrameClient struct {
	pool       *Pool
	config     FrameClientConfig
	duplicator faults.Duplicator
	readCount  atomic.Uint64
	// failedReadCount is 1 more than readCount while the latest dial has failed.
	failedReadCount atomic.Uint64
	// current is nil while there is neither a connection nor a dial. mutex guards the start of a dial.
	current atomic.Pointer[FrameConn]
	mutex   sync.Mutex
	// dialTime is the start of the latest dial. Dials are minReconnectionBackoff apart.
	dialTime time.Time
}

// NewFrameClient returns a client whose connections end with the pool.
func (pool *Pool) NewFrameClient(config FrameClientConfig) *FrameClient {
	return &FrameClient{pool: pool, config: config}
}

// NewProbeClient returns a client that only pings the meta node at address. onFailure is as in FrameClientConfig.
func (pool *Pool) NewProbeClient(address string, onFailure func(err error, wasConnected bool)) *FrameClient {
	return pool.NewFrameClient(FrameClientConfig{
		Protocol: LeaderProbeProtocol, ResolveAddress: func(context.Context) (string, error) { return address, nil },
		OnFrame: func([]byte) error { return nil }, OnFailure: onFailure,
	})
}

// Queue is FrameConn.Queue.
func (client *FrameClient) Queue(message Message) error {
	if faults.IsEnabled {
		client.duplicator.ScheduleDuplicate(client.config.Protocol, message, func(duplicate any) {
			_ = client.getConnection().Send(duplicate.(Message))
		})
	}
	return client.getConnection().Queue(message)
}

// Flush is FrameConn.Flush.
func (client *FrameClient) Flush() {
	if connection := client.current.Load(); connection != nil {
		connection.Flush()
	}
}

// GetBacklogBytes is FrameConn.GetBacklogBytes.
func (client *FrameClient) GetBacklogBytes() int {
	if connection := client.current.Load(); connection != nil {
		return connection.GetBacklogBytes()
	}
	return 0
}

// FlushLazily is FrameConn.FlushLazily.
func (client *FrameClient) FlushLazily() {
	if connection := client.current.Load(); connection != nil {
		connection.FlushLazily()
	}
}

// GetReadCount returns a number that rises from 0 whenever a connection opens or receives bytes.
func (client *FrameClient) GetReadCount() uint64 { return client.readCount.Load() }

// ResetConnection closes the connection, if there is one. The next message dials again.
func (client *FrameClient) ResetConnection(cause error) {
	if connection := client.current.Load(); connection != nil && connection.isConnected() {
		connection.Close(cause)
	}
}

// sendPing dials if necessary. Like a message, the ping makes a silent connection fail.
func (client *FrameClient) sendPing() {
	connection := client.getConnection()
	connection.mutex.Lock()
	connection.hasPendingMessage = true
	connection.mutex.Unlock()
	connection.sendControlFrame(pingHeader)
}

func (client *FrameClient) getConnection() *FrameConn {
	if connection := client.current.Load(); connection != nil {
		return connection
	}
	client.mutex.Lock()
	defer client.mutex.Unlock()
	connection := client.current.Load()
	if connection == nil {
		connection = &FrameConn{isMonitored: true, readCount: &client.readCount}
		client.current.Store(connection)
		dialDelay := max(minReconnectionBackoff-time.Since(client.dialTime), 0)
		client.dialTime = time.Now().Add(dialDelay)
		go client.runConnection(connection, dialDelay)
	}
	return connection
}

func (client *FrameClient) runConnection(connection *FrameConn, dialDelay time.Duration) {
	ctx := client.pool.lifetime
	secure, err := client.dialPeer(ctx, dialDelay)
	if err == nil {
		client.readCount.Add(1)
		secure.moveToPoller(client.config.Poller)
		connection.mutex.Lock()
		connection.secure = secure
		connection.mutex.Unlock()
		defer context.AfterFunc(ctx, func() { connection.Close(ErrPoolClosed) })()
		connection.Flush()
		err = connection.Receive(client.config.OnFrame, client.config.OnDrained)
	} else {
		client.failedReadCount.Store(client.readCount.Load() + 1)
	}
	client.current.Store(nil)
	connection.Close(err)
	client.config.OnFailure(err, secure != nil)
}

func (client *FrameClient) dialPeer(ctx context.Context, delay time.Duration) (*SecureConn, error) {
	if delay > 0 && concurrency.Sleep(ctx, concurrency.System, delay) != nil {
		return nil, ErrPoolClosed
	}
	address, err := client.config.ResolveAddress(ctx)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	secure, err := client.pool.dialNode(ctx, address, client.config.Protocol)
	if err != nil {
		// The caller's context has not expired, so the error must not match context.DeadlineExceeded.
		return nil, fmt.Errorf("connect to %s: %s", address, err.Error())
	}
	return secure, nil
}
