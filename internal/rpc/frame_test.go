package rpc_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/platform/poller"
	"rangefill/internal/rpc"
)

// rawMessage is its own encoding.
type rawMessage []byte

func (message rawMessage) SizeVT() int { return len(message) }

func (message rawMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	return copy(buffer, message), nil
}

// droppedFrame is the only frame that echoFrames does not answer.
var droppedFrame = rawMessage("dropped")

func echoFrames(_ context.Context, connection *rpc.FrameConn) {
	_ = connection.Receive(func(body []byte) error {
		if bytes.Equal(body, droppedFrame) {
			return nil
		}
		return connection.Queue(rawMessage(body))
	}, connection.Flush)
}

type frameClient struct {
	*rpc.FrameClient
	frames   chan []byte
	failures chan error
}

func connectFrameClient(t testing.TB, credentials *rpc.Credentials, listener net.Listener) *frameClient {
	pool := rpc.NewPool(credentials)
	t.Cleanup(pool.Close)
	client := &frameClient{frames: make(chan []byte, 1<<16), failures: make(chan error, 16)}
	client.FrameClient = pool.NewFrameClient(rpc.FrameClientConfig{
		Protocol:       rpc.KVProtocol,
		ResolveAddress: func(context.Context) (string, error) { return listener.Addr().String(), nil },
		OnFrame:        func(body []byte) error { client.frames <- bytes.Clone(body); return nil },
		OnFailure:      func(err error, _ bool) { client.failures <- err },
	})
	return client
}

func (client *frameClient) sendBytes(data []byte) error {
	defer client.Flush()
	return client.Queue(rawMessage(data))
}

func (client *frameClient) exchangeBytes(data []byte) error {
	if err := client.sendBytes(data); err != nil {
		return err
	}
	select {
	case echo := <-client.frames:
		if !bytes.Equal(echo, data) {
			return errors.New("the echo differs from the frame")
		}
		return nil
	case err := <-client.failures:
		return err
	}
}

func startFramePair(t testing.TB) (*frameClient, *pausableListener) {
	credentials := createCredentials(t)
	listener := startServer(t, credentials, nil)
	return connectFrameClient(t, credentials, listener), listener
}

func TestFramesOfAllSizesArriveIntact(t *testing.T) {
	client, _ := startFramePair(t)
	client.exchangeAllSizes(t)
}

func TestFramesOfAllSizesPassThroughPoller(t *testing.T) {
	frames := rpc.NewFrameServer(map[string]rpc.FrameHandler{rpc.KVProtocol: echoFrames})
	var err error
	if frames.Poller, err = poller.New(func() {}); errors.Is(err, errors.ErrUnsupported) {
		t.Skip(err)
	}
	require.NoError(t, err)
	defer frames.Poller.Close()
	defer frames.Stop()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	credentials := createCredentials(t)
	go rpc.AcceptConnections(listener, func(socket net.Conn) {
		if secure, err := rpc.AcceptTLS(credentials, socket, rpc.KVProtocol); err == nil {
			frames.ServeConn(secure)
		}
	})
	connectFrameClient(t, credentials, listener).exchangeAllSizes(t)
}

func (client *frameClient) exchangeAllSizes(t *testing.T) {
	for _, length := range []int{0, 1, 4092, 4096, 4097, 16 << 10, 64<<10 - 4, 64 << 10, 1 << 20, 20 << 20, 3000} {
		data := make([]byte, length)
		_, _ = rand.Read(data)
		require.NoError(t, client.exchangeBytes(data), "length=%d", length)
	}
	require.ErrorContains(t, client.sendBytes(make([]byte, rpc.MaxMessageBytes+1)), "message_bytes")
}

// The pause fills the socket, so that direct writes are partial and alternate with the backlog's.
func TestConcurrentSendersKeepTheirOrderAcrossAFullSocket(t *testing.T) {
	const senderCount, frameCount, frameBytes = 4, 2000, 3000
	client, listener := startFramePair(t)
	require.NoError(t, client.exchangeBytes(nil))
	listener.isPaused.Store(true)
	var senders sync.WaitGroup
	for sender := range byte(senderCount) {
		senders.Go(func() {
			for sequence := range uint32(frameCount) {
				if sender == 0 && sequence == frameCount*3/4 {
					listener.isPaused.Store(false)
				}
				frame := bytes.Repeat([]byte{sender}, frameBytes)
				binary.BigEndian.PutUint32(frame[1:], sequence)
				if err := client.sendBytes(frame); err != nil {
					t.Error(err)
				}
			}
		})
	}
	senders.Wait()
	var expectedSequences [senderCount]uint32
	for range senderCount * frameCount {
		select {
		case frame := <-client.frames:
			require.Equal(t, expectedSequences[frame[0]], binary.BigEndian.Uint32(frame[1:]))
			expectedSequences[frame[0]]++
		case err := <-client.failures:
			require.NoError(t, err)
		}
	}
}

func TestPausedPeerBoundsTheBacklogFailsAndIsRedialled(t *testing.T) {
	client, listener := startFramePair(t)
	require.NoError(t, client.exchangeBytes(nil))
	listener.isPaused.Store(true)
	require.NoError(t, client.sendBytes(make([]byte, 129<<20)))
	require.ErrorIs(t, client.sendBytes(nil), rpc.ErrBacklogFull)
	// Under the race detector, the large copy above stalls the servers of parallel tests for seconds.
	t.Parallel()
	require.ErrorContains(t, <-client.failures, "silent")
	require.ErrorContains(t, client.exchangeBytes(nil), "connect to")
	listener.isPaused.Store(false)
	require.NoError(t, client.exchangeBytes([]byte("after the pause")))
}

func TestLivePeerThatSendsNoResponseKeepsItsConnection(t *testing.T) {
	t.Parallel()
	client, _ := startFramePair(t)
	for range 50 {
		require.NoError(t, client.sendBytes(droppedFrame))
		time.Sleep(100 * time.Millisecond)
	}
	require.Empty(t, client.failures)
}

func TestLazyFrameArrivesAloneOrBeforeTheNextFrame(t *testing.T) {
	client, _ := startFramePair(t)
	require.NoError(t, client.exchangeBytes(nil))
	for range 3 {
		require.NoError(t, client.Queue(rawMessage("alone")))
		client.FlushLazily()
		require.Equal(t, "alone", string(<-client.frames))
		require.NoError(t, client.Queue(rawMessage("first")))
		client.FlushLazily()
		require.NoError(t, client.sendBytes([]byte("second")))
		require.Equal(t, []string{"first", "second"}, []string{string(<-client.frames), string(<-client.frames)})
	}
}

func TestFrameClientReportsRefusedAndForeignPeers(t *testing.T) {
	credentials, closed := createCredentials(t), listenOnLoopback(t)
	require.NoError(t, closed.Close())
	require.ErrorContains(t, connectFrameClient(t, credentials, closed).exchangeBytes(nil), "refused")
	require.ErrorContains(t, connectFrameClient(t, credentials, startServer(t, createCredentials(t), nil)).exchangeBytes(nil), "--certs-dir")
}

func TestPeerThatClosesEveryConnectionIsRedialledAtALimitedRate(t *testing.T) {
	const attemptCount, dialInterval = 6, 20 * time.Millisecond
	credentials, listener := createCredentials(t), listenOnLoopback(t)
	frames := rpc.NewFrameServer(map[string]rpc.FrameHandler{rpc.KVProtocol: echoFrames})
	frames.Stop()
	server := rpc.NewServer(credentials, frames.MakeServerOption(credentials))
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	client, startTime := connectFrameClient(t, credentials, listener), time.Now()
	for range attemptCount {
		_ = client.sendBytes(nil)
		require.Error(t, <-client.failures)
	}
	require.GreaterOrEqual(t, time.Since(startTime), (attemptCount-1)*dialInterval)
}

func BenchmarkRoundTrip(b *testing.B) {
	data := make([]byte, 100)
	b.Run("frame", func(b *testing.B) {
		client, _ := startFramePair(b)
		for b.Loop() {
			require.NoError(b, client.exchangeBytes(data))
		}
	})
	b.Run("grpc", func(b *testing.B) {
		credentials := createCredentials(b)
		connection := connectClient(b, credentials, startServer(b, credentials, nil))
		for b.Loop() {
			_, err := echoBytes(b.Context(), connection, data)
			require.NoError(b, err)
		}
	})
}
