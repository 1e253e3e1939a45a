// Package forwarding sends the writes of a hot row to the row's home gateway, where they share commits
// instead of aborting each other. The home is the available gateway with the highest rendezvous hash.
//
// Invariants:
//   - A request is sent at most once. If its response is lost, its outcome is unknown.
//   - The choice of a home is a hint. Gateways that disagree only conflict, as they would without it.
package forwarding

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/zeebo/xxh3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/health/grpc_health_v1"

	"rangefill/internal/cluster/node"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

// A gateway is probed when a response takes probeDelay, and is avoided while the probe is more than
// probeTimeout old. That bounds the statements that wait for a paused one, until the pool resets its
// connection.
const (
	probeDelay   = 100 * time.Millisecond
	probeTimeout = 150 * time.Millisecond
)

// A gateway that responds may still be unable to reach a row's stores. If it has completed no statement
// for the row in stallTimeout, the waiting ones are interrupted and it is avoided for avoidanceDuration.
//
// One that commits other rows gets contentionTimeout instead. It is probably queued at the row's leader
// behind the gateways that avoid it, and each further one that avoided it would lengthen that queue.
const (
	contentionTimeout = 10 * time.Second
	stallTimeout      = 2 * time.Second
	avoidanceDuration = 5 * time.Second
	rowSlotCount      = 64
)

var forwardCount = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "rangefill_gateway_forwards_total", Help: "Statements sent to the home gateway of a hot row, by outcome.",
}, []string{"outcome"})

// Router is safe for concurrent use.
type Router struct {
	environment *node.Environment
	pool        *rpc.Pool
	// peers are the other live gateways.
	peers atomic.Pointer[[]*peer]
}

type peer struct {
	address    string
	hashSeed   uint64
	connection *grpc.ClientConn
	monitor    ownerMonitor
	// probeTime is the start of the unanswered probe, or nil.
	probeTime atomic.Pointer[time.Time]
	// commitTime is when a probe last found the peer committing transactions.
	commitTime atomic.Pointer[time.Time]
	// rows is indexed by the hash of a row's key.
	rows [rowSlotCount]rowProgress
}

// rowProgress holds the times at which a peer last completed a statement, and last stalled.
type rowProgress struct {
	successTime, stallTime atomic.Pointer[time.Time]
}

func isWithin(event *atomic.Pointer[time.Time], duration time.Duration) bool {
	eventTime := event.Load()
	return eventTime != nil && time.Since(*eventTime) < duration
}

func (target *peer) getProgress(rowKey []byte) *rowProgress {
	return &target.rows[xxh3.Hash(rowKey)%rowSlotCount]
}

// NewRouter returns a router that knows no other gateway until Run.
func NewRouter(environment *node.Environment) *Router {
	router := &Router{environment: environment, pool: rpc.NewPool(environment.Credentials)}
	router.peers.Store(new([]*peer))
	return router
}

// Run follows the list of gateways until ctx ends, and then closes the connections.
func (router *Router) Run(ctx context.Context) {
	defer router.pool.Close()
	node.WatchRecords(ctx, concurrency.System, router.environment.Meta.KV, router.updatePeers)
}

func (router *Router) updatePeers(records []node.Record) {
	knownPeers := map[string]*peer{}
	for _, known := range *router.peers.Load() {
		knownPeers[known.address] = known
	}
	var peers []*peer
	for _, record := range records {
		if record.Role != node.RoleGateway || !record.IsAlive || record.HTTPAddress == router.environment.HTTPAddress {
			continue
		}
		if known := knownPeers[record.HTTPAddress]; known != nil {
			peers = append(peers, known)
		} else if connection, err := router.pool.Get(record.HTTPAddress, rpc.Foreground); err == nil {
			peers = append(peers, &peer{address: record.HTTPAddress, hashSeed: xxh3.HashString(record.HTTPAddress), connection: connection})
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
	probeTime := target.probeTime.Load()
	return (probeTime == nil || time.Since(*probeTime) < probeTimeout) && !isWithin(&target.getProgress(rowKey).stallTime, avoidanceDuration)
}

func (target *peer) probeHealth() {
	if target.probeTime.CompareAndSwap(nil, new(time.Now())) {
		// It ends with any response, or when the connection is reset.
		response, _ := grpc_health_v1.NewHealthClient(target.connection).Check(context.Background(), &grpc_health_v1.HealthCheckRequest{Service: commitHealthService})
		if response.GetStatus() == grpc_health_v1.HealthCheckResponse_SERVING {
			target.commitTime.Store(new(time.Now()))
		}
		target.probeTime.Store(nil)
	}
}

// watchStatement returns once the statement has finished, or is to be interrupted.
func (target *peer) watchStatement(ctx context.Context, progress *rowProgress) {
	go target.probeHealth()
	for startTime := time.Now(); concurrency.Sleep(ctx, concurrency.System, stallTimeout) == nil; {
		if isWithin(&progress.successTime, stallTimeout) {
			continue
		}
		go target.probeHealth()
		if concurrency.Sleep(ctx, concurrency.System, 2*probeTimeout) != nil {
			return
		}
		isContended := isWithin(&target.commitTime, recentCommitDuration) &&
			(time.Since(startTime) < contentionTimeout || isWithin(&progress.successTime, contentionTimeout))
		if !isContended {
			progress.stallTime.Store(new(time.Now()))
			return
		}
	}
}

// Forward sends the request that makeRequest returns to the home of rowKey. It returns nil if nothing
// was sent: this gateway is the home, the home is unreachable, or the request is nil. The end of ctx
// interrupts the statement, whose outcome is still awaited.
func (router *Router) Forward(ctx context.Context, rowKey []byte, makeRequest func() *pb.ForwardRequest) *pb.ForwardResponse {
	home := router.findHome(rowKey)
	if home == nil {
		return nil
	}
	request := makeRequest()
	if request == nil {
		return nil
	}
	streamContext, cancel := context.WithCancel(context.Background())
	defer cancel()
	ctx, interrupt := context.WithCancel(ctx)
	defer interrupt()
	progress := home.getProgress(rowKey)
	defer time.AfterFunc(probeDelay, func() {
		home.watchStatement(ctx, progress)
		interrupt()
	}).Stop()
	stream, err := pb.NewForwardingClient(home.connection).Execute(streamContext)
	if err != nil {
		return nil
	}
	// Recv reports the failure of Send.
	_ = stream.Send(request)
	defer context.AfterFunc(ctx, func() { _ = stream.CloseSend() })()
	response, err := stream.Recv()
	if err != nil {
		router.environment.Logger.Debug("lost the response to a forwarded statement", "address", home.address, "error", err)
		response = &pb.ForwardResponse{Outcome: pb.ForwardOutcome_FORWARD_OUTCOME_UNKNOWN}
	}
	if response.Outcome == pb.ForwardOutcome_FORWARD_OUTCOME_SUCCEEDED {
		progress.successTime.Store(new(time.Now()))
	}
	forwardCount.WithLabelValues(response.Outcome.String()).Inc()
	return response
}
