package member

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/poller"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

const (
	// maxProbeCount is the number of probes in flight. Further callers share the next one.
	maxProbeCount = 3
	// A probe times out after minProbeTimeout plus the time that its connection took to open.
	minProbeTimeout = 50 * time.Millisecond
	probeRedialWait = 200 * time.Millisecond
)

// AnswerProbes is the rpc.FrameHandler of rpc.LeaderProbeProtocol.
func (member *Member) AnswerProbes(_ context.Context, connection *rpc.FrameConn) {
	_ = connection.Receive(func(frame []byte) error {
		var request pb.TimestampRequest
		if err := request.UnmarshalVT(frame); err != nil {
			return err
		}
		running := member.running.Load()
		if running == nil {
			return errors.New("etcd is not running")
		}
		// etcd stores the leader's id before it sends any message of a new term.
		state, _ := etcdObserver{running.server}.getPublishedState()
		response := &pb.LeaderProbeResponse{RequestId: request.RequestId, MemberId: uint64(running.server.MemberID()), LeaderId: state.leaderID}
		if state.leaderID != 0 && state.leaderChangeCount != 0 {
			response.Token = firstProbeToken + state.leaderID + uint64(state.leaderChangeCount)
		}
		return connection.Send(response)
	}, nil)
}

var firstProbeToken = rand.Uint64()

// Leadership confirms that this member has led without interruption since NewLeadership.
//
// It makes the argument of Raft's ReadIndex: if a majority of the voters is still in the leader's
// term, no other leader has been elected. It asks one follower directly, which avoids etcd's read
// loop and the other follower. See journal/timestamp-oracle.md.
type Leadership struct {
	credentials *rpc.Credentials
	server      *etcdserver.EtcdServer
	// term is nil if the member did not lead at NewLeadership.
	term *leaderTerm
	// follower is nil until the connected follower has confirmed a probe.
	follower atomic.Pointer[confirmingFollower]

	mutex sync.Mutex
	// connection is nil while no follower is connected.
	connection *rpc.FrameConn
	timeout    time.Duration
	// probes are in flight, oldest first. queuedCallbacks need a probe that has not been sent.
	probes          []probe
	queuedCallbacks []func(isConfirmed bool)
	isTimerRunning  bool
}

type confirmingFollower struct {
	reply   *pb.LeaderProbeResponse
	address string
}

type probe struct {
	deadline  time.Time
	callbacks []func(isConfirmed bool)
}

// NewLeadership returns the Leadership of the current term. Its connection ends with ctx, and is read
// by socketPoller unless that is nil.
func (member *Member) NewLeadership(ctx context.Context, socketPoller *poller.Poller) *Leadership {
	server := member.running.Load().server
	leadership := &Leadership{credentials: member.config.Credentials, server: server, term: findLeaderTerm(etcdObserver{server})}
	if leadership.term != nil {
		go leadership.maintainConnection(ctx, socketPoller)
	}
	return leadership
}

func (leadership *Leadership) maintainConnection(ctx context.Context, socketPoller *poller.Poller) {
	for {
		startTime := time.Now()
		if secure := leadership.dialFastestFollower(ctx); secure != nil {
			connection := rpc.NewFrameConn(secure)
			connection.MoveToPoller(socketPoller)
			cancelClose := context.AfterFunc(ctx, func() { connection.Close(ctx.Err()) })
			leadership.replaceConnection(connection, minProbeTimeout+time.Since(startTime))
			_ = connection.Receive(leadership.handleReply, nil)
			leadership.follower.Store(nil)
			leadership.replaceConnection(nil, 0)
			cancelClose()
		}
		if concurrency.Sleep(ctx, concurrency.System, probeRedialWait) != nil {
			return
		}
	}
}

// dialFastestFollower returns the first connection to a voter that opens, or nil.
func (leadership *Leadership) dialFastestFollower(ctx context.Context) (fastest *rpc.SecureConn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var dials sync.WaitGroup
	var selection sync.Once
	for _, peer := range leadership.server.Cluster().Members() {
		if peer.IsLearner || peer.ID == leadership.server.MemberID() {
			continue
		}
		dials.Go(func() {
			connection, err := rpc.DialTLS(ctx, leadership.credentials, getAddress(peer), rpc.LeaderProbeProtocol)
			if err != nil {
				return
			}
			selection.Do(func() {
				fastest = connection
				cancel()
			})
			if fastest != connection {
				_ = connection.Close()
			}
		})
	}
	dials.Wait()
	return fastest
}

// replaceConnection fails the confirmations that wait for the previous connection.
func (leadership *Leadership) replaceConnection(connection *rpc.FrameConn, timeout time.Duration) {
	leadership.mutex.Lock()
	callbacks := leadership.queuedCallbacks
	for _, unanswered := range leadership.probes {
		callbacks = append(callbacks, unanswered.callbacks...)
	}
	leadership.connection, leadership.timeout, leadership.probes, leadership.queuedCallbacks = connection, timeout, nil, nil
	leadership.mutex.Unlock()
	for _, finish := range callbacks {
		finish(false)
	}
}

// Confirm calls finish, which must not block, with true if no other member became leader between
// NewLeadership and this call. False means only that it could not tell quickly.
func (leadership *Leadership) Confirm(finish func(isConfirmed bool)) {
	leadership.mutex.Lock()
	if leadership.connection == nil {
		leadership.mutex.Unlock()
		finish(leadership.term != nil && leadership.term.hasQuorum(nil))
		return
	}
	defer leadership.mutex.Unlock()
	leadership.queuedCallbacks = append(leadership.queuedCallbacks, finish)
	leadership.sendProbeIfDue()
}

// FindFollower returns a follower whose probe confirms this call as Confirm would, if it returns token. The probe
// may also precede the call. token is 0 if there is none.
func (leadership *Leadership) FindFollower() (token uint64, address string) {
	follower := leadership.follower.Load()
	if follower == nil || !leadership.term.hasQuorum(follower.reply) {
		return 0, ""
	}
	return follower.reply.Token, follower.address
}

func (leadership *Leadership) recordFollower(reply *pb.LeaderProbeResponse) {
	if known := leadership.follower.Load(); known == nil || known.reply.Token != reply.Token {
		if peer := leadership.server.Cluster().Member(types.ID(reply.MemberId)); peer != nil {
			leadership.follower.Store(&confirmingFollower{reply, getAddress(peer)})
		}
	}
}

// sendProbeIfDue requires mutex.
func (leadership *Leadership) sendProbeIfDue() {
	if len(leadership.queuedCallbacks) == 0 || len(leadership.probes) == maxProbeCount {
		return
	}
	leadership.probes, leadership.queuedCallbacks = append(leadership.probes, probe{time.Now().Add(leadership.timeout), leadership.queuedCallbacks}), nil
	// After an error the connection ends.
	_ = leadership.connection.Send(&pb.TimestampRequest{})
	if !leadership.isTimerRunning {
		leadership.isTimerRunning = true
		time.AfterFunc(leadership.timeout, leadership.checkDeadline)
	}
}

func (leadership *Leadership) checkDeadline() {
	leadership.mutex.Lock()
	defer leadership.mutex.Unlock()
	if leadership.isTimerRunning = false; len(leadership.probes) == 0 {
		return
	}
	if delay := time.Until(leadership.probes[0].deadline); delay > 0 {
		leadership.isTimerRunning = true
		time.AfterFunc(delay, leadership.checkDeadline)
	} else {
		leadership.connection.Close(context.DeadlineExceeded)
	}
}

// handleReply finishes the oldest probe. An error has the connection replaced.
func (leadership *Leadership) handleReply(frame []byte) error {
	reply := new(pb.LeaderProbeResponse)
	if err := reply.UnmarshalVT(frame); err != nil {
		return err
	}
	hasQuorum := leadership.term.hasQuorum(reply)
	leadership.mutex.Lock()
	if !hasQuorum || len(leadership.probes) == 0 {
		leadership.mutex.Unlock()
		return fmt.Errorf("reply={%v} confirms no probe", reply)
	}
	callbacks := leadership.probes[0].callbacks
	leadership.probes = slices.Delete(leadership.probes, 0, 1)
	leadership.sendProbeIfDue()
	leadership.mutex.Unlock()
	leadership.recordFollower(reply)
	for _, finish := range callbacks {
		finish(true)
	}
	return nil
}
