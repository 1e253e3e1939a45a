package rpc

// Each store connects to a few stores on other machines and answers each byte that they send with its uptime. So every store
// can measure the round trip through its own port, which is the path of its statements and its bulk data.

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rangefill/internal/platform/bulklimit"
	"rangefill/internal/platform/concurrency"
)

const (
	linkProbeProtocol = "rangefill.LinkProbe"
	echoedPeerCount   = 3
	// echoRetryInterval is how often a store chooses its peers, and replaces failed connections.
	echoRetryInterval = 2 * time.Second
)

// linkProber sends probes on the accepted connections of linkProbeProtocol.
type linkProber struct {
	learner *bulklimit.LinkLearner
	// paths has a *probedPath as each key.
	paths     sync.Map
	pathCount atomic.Int32
}

type probedPath struct {
	connection *SecureConn
	// sendUptime is that of the unanswered probe, or 0.
	sendUptime atomic.Int64
}

// LimitLink passes the server's Bulk and upload connections through link, and learns the link's capacity until Stop.
// address is the store's own. It must be called before the server gets a connection.
func (server *FrameServer) LimitLink(link *bulklimit.LinkLimit, pool *Pool, address string) {
	prober := &linkProber{learner: link.NewLearner()}
	server.link = link
	server.handlers[linkProbeProtocol] = func(_ context.Context, connection *FrameConn) { prober.receiveEchoes(connection.secure) }
	server.connections.Go(func() { prober.sendProbes(server.lifetime) })
	server.connections.Go(func() { pool.echoToPeers(server.lifetime, address) })
}

func (prober *linkProber) sendProbes(ctx context.Context) {
	for {
		shouldProbe, delay := prober.learner.Advance(int(prober.pathCount.Load()))
		for key := range prober.paths.Range {
			// With one probe in flight, the write never blocks. If it fails, so does the read.
			if path := key.(*probedPath); shouldProbe && path.sendUptime.CompareAndSwap(0, int64(concurrency.System.GetUptime())) {
				_, _ = path.connection.Write([]byte{0})
			}
		}
		if concurrency.SleepUntilTick(ctx, concurrency.System, delay) != nil {
			return
		}
	}
}

func (prober *linkProber) receiveEchoes(connection *SecureConn) {
	path := &probedPath{connection: connection}
	prober.paths.Store(path, nil)
	defer prober.paths.Delete(path)
	prober.pathCount.Add(1)
	defer prober.pathCount.Add(-1)
	var roundTrips bulklimit.ProbePath
	for echo := make([]byte, 8); ; path.sendUptime.Store(0) {
		if _, err := io.ReadFull(connection, echo); err != nil {
			return
		}
		sendUptime, peerUptime := time.Duration(path.sendUptime.Load()), time.Duration(binary.BigEndian.Uint64(echo))
		prober.learner.RecordProbe(&roundTrips, bulklimit.Probe{RoundTrip: concurrency.System.GetUptime() - sendUptime, OutboundTime: peerUptime - sendUptime})
	}
}

// selectEchoedPeers returns the successors of address among peers, so that all stores get about as many connections.
// It omits those that share its link.
func selectEchoedPeers(address string, peers []string) []string {
	link := FindLinkName(address)
	peers = slices.DeleteFunc(peers, func(peer string) bool { return link != "" && FindLinkName(peer) == link })
	slices.Sort(peers)
	index, _ := slices.BinarySearch(peers, address)
	return slices.Concat(peers[index:], peers[:index])[:min(len(peers), echoedPeerCount)]
}

// FindLinkName returns the name that the nodes with one network link have in common, or "" for a loopback address.
func FindLinkName(address string) string {
	host, _, _ := net.SplitHostPort(address)
	if host == "localhost" || net.ParseIP(host).IsLoopback() {
		return ""
	}
	return host
}

func (pool *Pool) echoToPeers(ctx context.Context, address string) {
	type echo struct {
		ctx    context.Context //nolint:containedctx // Ends with the connection.
		cancel context.CancelFunc
	}
	echoes := map[string]echo{}
	for concurrency.SleepUntilTick(ctx, concurrency.System, echoRetryInterval) == nil {
		peers := selectEchoedPeers(address, pool.listPeers(address))
		for peer, existing := range echoes {
			if existing.ctx.Err() != nil || !slices.Contains(peers, peer) {
				existing.cancel()
				delete(echoes, peer)
			}
		}
		for _, peer := range peers {
			if _, isPresent := echoes[peer]; !isPresent {
				ctx, cancel := context.WithCancel(ctx)
				echoes[peer] = echo{ctx, cancel}
				go func() {
					defer cancel()
					pool.echoProbes(ctx, peer)
				}()
			}
		}
	}
}

func (pool *Pool) echoProbes(ctx context.Context, address string) {
	// An older store selects GRPCProtocol, where a failed handshake would be logged.
	connection, err := DialTLS(ctx, pool.credentials, address, linkProbeProtocol, GRPCProtocol)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = connection.NetConn().Close() })
	for buffer := make([]byte, 8); err == nil && connection.GetProtocol() == linkProbeProtocol; {
		if _, err = io.ReadFull(connection, buffer[:1]); err == nil {
			_, err = connection.Write(binary.BigEndian.AppendUint64(buffer[:0], uint64(concurrency.System.GetUptime())))
		}
	}
}
