package rpc

// A node that its peers can reach still leads its Raft groups, even if its clients cannot reach it.
// Such a client connects through one of those peers, which copies the bytes of an end-to-end TLS
// connection. Every protocol then works unchanged. See journal/partial-partitions.md.

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"rangefill/internal/platform/concurrency"
)

const (
	// In relayProtocol the client's first TLS record is the target's address.
	relayProtocol   = "rangefill.Relay"
	maxAddressBytes = 512
	// relayDelay is the head start of a direct dial, and of each relay over the next.
	relayDelay    = 300 * time.Millisecond
	maxRelayCount = 3
	// relayRetryInterval limits the handshakes that the clients of a dead node cause on its peers.
	relayRetryInterval = 2 * time.Second
	// directRetryInterval separates the attempts to replace a relayed connection by a direct one.
	directRetryInterval = 2 * time.Second
	// maxPathCheckCount limits the further dials for a Bulk connection that receives data although only relays reach its peer.
	maxPathCheckCount = 8
)

var relayedConnectionCount = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "rangefill_rpc_relayed_connections", Help: "Connections of this node that pass through a peer of their target.",
})

// SetPeerLister enables relays. listPeers returns the live nodes of the same role as the one at
// address, and nothing for an unknown address. It must be set before the first dial.
func (pool *Pool) SetPeerLister(listPeers func(address string) []string) { pool.listPeers = listPeers }

// RelayToPeers makes the server relay connections to the nodes that pool knows. It must be called
// before the server gets a connection.
func (server *FrameServer) RelayToPeers(pool *Pool) {
	server.handlers[relayProtocol] = func(ctx context.Context, connection *FrameConn) { pool.serveRelay(ctx, connection.secure) }
}

func (pool *Pool) serveRelay(ctx context.Context, client *SecureConn) {
	buffer := make([]byte, maxAddressBytes)
	length, err := client.Read(buffer)
	address := string(buffer[:length])
	if err != nil || len(pool.listPeers(address)) == 0 {
		return
	}
	dialContext, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	target, _, err := dialTCP(dialContext, address)
	if err != nil {
		return
	}
	defer target.Close()
	go func() {
		_, _ = io.Copy(target, client)
		_ = target.Close()
	}()
	defer context.AfterFunc(ctx, func() { _ = target.Close() })()
	_, _ = io.Copy(client, target)
}

type dialResult struct {
	connection *SecureConn
	err        error
	isDirect   bool
}

// dialNode returns the first connection that opens, directly or through a relay, or the error of the direct dial.
func (pool *Pool) dialNode(ctx context.Context, address, protocol string) (_ *SecureConn, err error) {
	// Raft must see partitions, because its elections move the leaders away from them.
	if pool.listPeers == nil || protocol == RaftProtocol {
		return DialTLS(ctx, pool.credentials, address, listOfferedProtocols(protocol)...)
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	closeSilentBulk, closeSilentControl := pool.watchConnection(address, Bulk), pool.watchConnection(address, BulkControl)
	results, pendingCount := make(chan dialResult, 1+maxRelayCount), 1
	defer func() { go closeSurplusConnections(results, pendingCount) }()
	go func() {
		connection, err := DialTLS(ctx, pool.credentials, address, listOfferedProtocols(protocol)...)
		results <- dialResult{connection, err, true}
	}()
	listRelays, relayCount := sync.OnceValue(func() []string { return pool.selectRelays(address) }), 0
	var directError error
	defer func() {
		if err != nil && relayCount > 0 {
			pool.relayFailureTimes.Store(address, time.Now())
		}
	}()
	for pendingCount > 0 {
		select {
		case <-time.After(relayDelay):
			if directError != nil && relayCount == len(listRelays()) {
				return nil, directError // A paused relay must not delay the news of a refusal.
			}
		case result := <-results:
			if pendingCount--; result.err == nil {
				if !result.isDirect {
					pool.uploads.closeConnections(address)
					closeSilentBulk()
					closeSilentControl()
				}
				return result.connection, nil
			}
			if result.isDirect {
				directError = result.err
			}
		}
		if relays := listRelays(); relayCount < len(relays) {
			relay := relays[relayCount]
			relayCount, pendingCount = relayCount+1, pendingCount+1
			go func() {
				connection, err := pool.dialThroughRelay(ctx, relay, address, protocol)
				results <- dialResult{connection, err, false}
			}()
		}
	}
	return nil, directError
}

// watchConnection returns the function to call if only a relay reaches address. That closes
// a direct connection of the class that has received nothing meanwhile. Its calls would otherwise wait for timeouts of seconds,
// because the peer answers its pings through the relay and is not suspected.
func (pool *Pool) watchConnection(address string, class TrafficClass) (closeIfSilent func()) {
	socket, readCount := pool.findSocket(address, class), uint64(0)
	if socket != nil {
		readCount = socket.readCount.Load()
	}
	return func() {
		if socket == nil {
			return
		}
		switch _, isRelayed := socket.NetConn().(relayTunnel); {
		case isRelayed:
		case socket.readCount.Load() == readCount:
			_ = socket.NetConn().Close()
		case socket.pathCheckCount.Add(1) <= maxPathCheckCount:
			// If only the sending direction has failed, late responses still arrive, and no other dial may follow.
			go func() {
				if connection, err := pool.dialNode(pool.lifetime, address, GRPCProtocol); err == nil {
					if _, isRelayed := connection.NetConn().(relayTunnel); !isRelayed {
						socket.pathCheckCount.Store(0)
					}
					_ = connection.NetConn().Close()
				}
			}()
		}
	}
}

func closeSurplusConnections(results <-chan dialResult, count int) {
	for range count {
		if result := <-results; result.err == nil {
			_ = result.connection.NetConn().Close()
		}
	}
}

// selectRelays returns nothing soon after the relays have failed to reach address.
func (pool *Pool) selectRelays(address string) []string {
	if failureTime, isPresent := pool.relayFailureTimes.Load(address); isPresent && time.Since(failureTime.(time.Time)) < relayRetryInterval {
		return nil
	}
	peers := pool.listPeers(address)
	rand.Shuffle(len(peers), func(left, right int) { peers[left], peers[right] = peers[right], peers[left] })
	return peers[:min(len(peers), maxRelayCount)]
}

// relayTunnel is the connection to a relay. Its Close does not wait for the relay.
type relayTunnel struct {
	*SecureConn
	cancel context.CancelFunc
}

func (tunnel relayTunnel) Close() error {
	tunnel.cancel()
	return tunnel.NetConn().Close()
}

func (pool *Pool) dialThroughRelay(ctx context.Context, relayAddress, address, protocol string) (*SecureConn, error) {
	outer, err := DialTLS(ctx, pool.credentials, relayAddress, relayProtocol)
	if err != nil {
		return nil, err
	}
	lifetime, cancel := context.WithCancel(pool.lifetime)
	tunnel := relayTunnel{outer, cancel}
	_, _ = tunnel.Write([]byte(address)) // A failure also fails the handshake, which closes the tunnel.
	connection, err := runClientHandshake(ctx, pool.credentials, tunnel, nil, listOfferedProtocols(protocol))
	if err == nil {
		go pool.closeOnceReachable(lifetime, tunnel, address, protocol)
	}
	return connection, err
}

// closeOnceReachable ends a relayed connection when a direct one opens. Its user then dials again.
func (pool *Pool) closeOnceReachable(ctx context.Context, tunnel net.Conn, address, protocol string) {
	relayedConnectionCount.Inc()
	defer relayedConnectionCount.Dec()
	defer tunnel.Close()
	for concurrency.Sleep(ctx, concurrency.System, directRetryInterval) == nil {
		if direct, err := DialTLS(ctx, pool.credentials, address, listOfferedProtocols(protocol)...); err == nil {
			_ = direct.NetConn().Close()
			return
		}
	}
}
