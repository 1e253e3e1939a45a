package rpc

// All nodes of a cluster connect to a meta node at the same moment: when it starts, and when it becomes the leader. Their
// handshakes would take every thread, so that the node lost its leadership, and all connected to the next one.

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// maxHandshakeDelay leaves an admitted client enough of its connectTimeout.
	maxHandshakeDelay = 2 * time.Second
	// A client asks for a relay whenever a direct handshake is slow, so under load most relays are needless.
	maxRelayHandshakeDelay = 20 * time.Millisecond
)

var errHandshakeRefused = errors.New("the server does not accept clients yet")

// HandshakeLimiter admits the handshakes that offer an ALPN protocol, before they cost any cryptography. At most half of the
// threads compute a first response at once. A client's second message costs as much, but arrives only at the rate of those.
type HandshakeLimiter struct {
	isServing func() bool
	slots     *semaphore.Weighted
}

// NewHandshakeLimiter returns a limiter that admits no handshake unless isServing.
func NewHandshakeLimiter(isServing func() bool) *HandshakeLimiter {
	return &HandshakeLimiter{isServing: isServing, slots: semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/2, 1)))}
}

// AcceptTLS is the function AcceptTLS under the limiter.
func (limiter *HandshakeLimiter) AcceptTLS(credentials *Credentials, connection net.Conn, protocols ...string) (*SecureConn, error) {
	releaseSlot := func() {}
	defer func() { releaseSlot() }()
	return acceptTLS(credentials, connection, protocols, func(socket net.Conn, config *tls.Config) *tls.Conn {
		config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			if len(hello.SupportedProtos) == 0 {
				return nil, nil
			}
			if err := limiter.acquireSlot(hello); err != nil {
				return nil, err
			}
			// No slot is held during the wait for the client.
			records := socket.(*recordWriter)
			releaseSlot = sync.OnceFunc(func() {
				records.beforeRead = nil
				limiter.slots.Release(1)
			})
			records.beforeRead = releaseSlot
			return nil, nil
		}
		return tls.Server(socket, config)
	})
}

func (limiter *HandshakeLimiter) acquireSlot(hello *tls.ClientHelloInfo) error {
	if !limiter.isServing() {
		return errHandshakeRefused
	}
	maxDelay := maxHandshakeDelay
	if slices.Contains(hello.SupportedProtos, relayProtocol) {
		maxDelay = maxRelayHandshakeDelay
	}
	ctx, cancel := context.WithTimeout(hello.Context(), maxDelay)
	defer cancel()
	return limiter.slots.Acquire(ctx, 1)
}
