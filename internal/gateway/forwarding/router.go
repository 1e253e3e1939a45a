// Package forwarding sends the writes of a hot row to the row's home gateway, where they share commits
// instead of aborting each other. The home is the available gateway with the highest rendezvous hash.
//
// Invariants:
//   - A request is sent at most once. The home commits it only with the approval of its sender, which can
//     therefore find the outcome without the home (journal/commit-approval.md).
//   - A statement runs only on a gateway of its sender's release, since releases differ in their defaults and answers.
//   - The choice of a home is a hint. Gateways that disagree only conflict, as they would without it.
package forwarding

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/zeebo/xxh3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/node"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

// A home is probed once a response takes probeDelay. While the probe is overdue, it is avoided and its statements are abandoned.
const probeDelay = 100 * time.Millisecond

// A statement runs on its sender after maxHomeCount homes have stalled.
const maxHomeCount = 5

var forwardCount = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "rangefill_gateway_forwards_total", Help: "Statements sent to the home gateway of a hot row, by outcome.",
}, []string{"outcome"})

// Router is safe for concurrent use.
type Router struct {
	environment  *node.Environment
	transactions *txn.Client
	pool         *rpc.Pool
	// peers are the other live gateways of this release.
	peers atomic.Pointer[[]*peer]
}

type peer struct {
	address    string
	hashSeed   uint64
	connection *grpc.ClientConn
	monitor    peerMonitor
	// rows is indexed by the hash of a row's key.
	rows [rowSlotCount]rowProgress
	// streamMutex guards stream, which is the newest one.
	streamMutex sync.Mutex
	stream      *sharedStream
}

func (target *peer) addSharedCall() *sharedCall {
	target.streamMutex.Lock()
	defer target.streamMutex.Unlock()
	for ; ; target.stream = openSharedStream(target.connection) {
		if call := target.stream.addCall(); call != nil {
			return call
		}
	}
}

// NewRouter returns a router that knows no other gateway until Run.
func NewRouter(environment *node.Environment, transactions *txn.Client) *Router {
	router := &Router{environment: environment, transactions: transactions, pool: rpc.NewPool(environment.Credentials)}
	router.peers.Store(new([]*peer))
	return router
}

// Run follows the list of gateways until ctx ends, and then closes the connections.
func (router *Router) Run(ctx context.Context) {
	defer router.pool.Close()
	go router.probeSuspects(ctx)
	node.WatchGateways(ctx, concurrency.System, router.environment.Meta.KV, router.updatePeers)
}

func (router *Router) updatePeers(addresses []string) {
	knownPeers := map[string]*peer{}
	for _, known := range *router.peers.Load() {
		knownPeers[known.address] = known
	}
	var peers []*peer
	for _, address := range addresses {
		if address == router.environment.HTTPAddress {
			continue
		}
		if known := knownPeers[address]; known != nil {
			peers = append(peers, known)
		} else if connection, err := router.pool.Get(address, rpc.Foreground); err == nil {
			peers = append(peers, &peer{address: address, hashSeed: xxh3.HashString(address), connection: connection})
		}
	}
	router.peers.Store(&peers)
}

// findHome returns nil if the home of rowKey is this gateway.
func (router *Router) findHome(rowKey []byte) (home *peer) {
	bestScore := xxh3.HashSeed(rowKey, xxh3.HashString(router.environment.HTTPAddress))
	for _, candidate := range *router.peers.Load() {
		if score := xxh3.HashSeed(rowKey, candidate.hashSeed); score > bestScore && candidate.checkAvailability(rowKey) {
			home, bestScore = candidate, score
		}
	}
	return home
}

// checkAvailability also starts to connect, without waiting.
func (target *peer) checkAvailability(rowKey []byte) bool {
	if state := target.connection.GetState(); state != connectivity.Ready {
		if state == connectivity.Idle {
			target.connection.Connect()
		}
		return false
	}
	return !target.monitor.isOverdue.Load() && !target.getProgress(rowKey).isAvoided()
}

// Forward sends the request that makeRequest returns to the home of rowKey. It returns nil if nothing
// has run: this gateway is the home, the home is unreachable, or the request is nil. The end of ctx
// interrupts the statement, whose outcome is still awaited.
//
// An abandoned statement has no effect, and goes to the next home. The senders agree on that one, so that
// a stall leaves only a few gateways in the queue at the row's leader.
func (router *Router) Forward(ctx context.Context, rowKey []byte, makeRequest func() *pb.ForwardRequest) (response *pb.ForwardResponse) {
	for range maxHomeCount {
		if response = router.forwardOnce(ctx, rowKey, makeRequest); response.GetOutcome() != pb.ForwardOutcome_FORWARD_OUTCOME_ABANDONED || ctx.Err() != nil {
			break
		}
	}
	return response
}

func (router *Router) forwardOnce(ctx context.Context, rowKey []byte, makeRequest func() *pb.ForwardRequest) *pb.ForwardResponse {
	home := router.findHome(rowKey)
	if home == nil {
		return nil
	}
	request := makeRequest()
	if request == nil {
		return nil
	}
	request.MaxClusterVersion = uint32(clusterversion.Current)
	if request.NeedsApproval = router.environment.Meta.Gate.IsEnabled(clusterversion.CommitApproval); request.NeedsApproval {
		request.SenderHash = xxh3.HashString(router.environment.HTTPAddress)
	}
	streamContext, abandon := context.WithCancel(context.Background())
	defer abandon()
	ctx, interrupt := context.WithCancel(ctx)
	defer interrupt()
	if !request.NeedsApproval {
		// Delete with clusterversion.Oldest, under which only the home knows the outcome.
		abandon = interrupt
	}
	defer time.AfterFunc(probeDelay, func() {
		home.watchStatement(streamContext, router.environment.Meta, rowKey)
		abandon()
	}).Stop()
	var stream callStream
	if request.NeedsApproval && request.SizeVT() <= maxBatchBytes {
		shared := home.addSharedCall()
		defer context.AfterFunc(streamContext, shared.abandonCall)()
		stream = shared
	} else {
		var err error
		if stream, err = pb.NewForwardingClient(home.connection).Execute(streamContext); err != nil {
			return nil
		}
	}
	call := StartCall(stream, request)
	defer context.AfterFunc(ctx, call.Interrupt)()
	response := call.WaitForOutcome(router.transactions)
	if response.Outcome == pb.ForwardOutcome_FORWARD_OUTCOME_SUCCEEDED {
		home.getProgress(rowKey).progressTime.Store(new(time.Now()))
	}
	forwardCount.WithLabelValues(response.Outcome.String()).Inc()
	return response
}
