package member

import (
	"context"
	"encoding/binary"
	"expvar"
	"io"
	"net"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/quorum"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc"
)

const (
	// probeProtocol is the ALPN protocol in which a member answers each byte with its id and its leader's.
	probeProtocol   = "rangefill-leader"
	probeReplyBytes = 16
	// probeConnectionCount is the number of concurrent rounds. Further callers share the next round.
	probeConnectionCount = 3
	// A round times out after minProbeTimeout plus the time that its connection took to open.
	minProbeTimeout = 50 * time.Millisecond
	probeRedialWait = 200 * time.Millisecond
)

// getRaftStatus returns the current state of server's Raft node. etcd exports it only as a variable
// of the process, so with several servers in one process only the newest has it.
func getRaftStatus(server *etcdserver.EtcdServer) (status raft.Status, isAvailable bool) {
	if getStatus, isPublished := expvar.Get("raft.status").(expvar.Func); isPublished {
		status, _ = getStatus().(raft.Status)
	}
	return status, status.ID == uint64(server.MemberID())
}

// answerProbes answers probes until the connection fails.
func answerProbes(connection net.Conn, server *etcdserver.EtcdServer) {
	defer connection.Close()
	var reply [probeReplyBytes]byte
	for {
		if _, err := connection.Read(reply[:1]); err != nil {
			return
		}
		binary.BigEndian.PutUint64(reply[:], uint64(server.MemberID()))
		// etcd stores this value before it sends any message of a new term.
		binary.BigEndian.PutUint64(reply[8:], server.Lead())
		if _, err := connection.Write(reply[:]); err != nil {
			return
		}
	}
}

// Leadership confirms that this member has led without interruption since NewLeadership.
//
// It makes the argument of Raft's ReadIndex: if a majority of the voters is still in the leader's
// term, no other leader has been elected. It asks one follower directly, on the caller's goroutine,
// which avoids etcd's read loop and the other follower. See journal/timestamp-oracle.md.
type Leadership struct {
	member *Member
	server *etcdserver.EtcdServer
	term   uint64
	// roundSlots limits the concurrent rounds to the number of connections.
	roundSlots      chan struct{}
	idleConnections chan *probeConnection

	mutex     sync.Mutex
	nextRound *probeRound
}

type probeConnection struct {
	*rpc.SecureConn
	timeout time.Duration
	// markFailed has the connection closed and replaced.
	markFailed context.CancelFunc
}

type probeRound struct {
	done        chan struct{}
	isConfirmed bool
}

// NewLeadership returns the Leadership of the current term. Its connections end with ctx.
func (member *Member) NewLeadership(ctx context.Context) *Leadership {
	leadership := &Leadership{
		member: member, server: member.running.Load().server,
		roundSlots:      make(chan struct{}, probeConnectionCount),
		idleConnections: make(chan *probeConnection, probeConnectionCount),
	}
	if status, isAvailable := getRaftStatus(leadership.server); isAvailable && status.RaftState == raft.StateLeader {
		leadership.term = status.GetTerm()
		for range probeConnectionCount {
			go leadership.maintainConnection(ctx)
		}
	}
	return leadership
}

func (leadership *Leadership) maintainConnection(ctx context.Context) {
	for {
		if connection := leadership.dialFastestFollower(ctx); connection != nil {
			connectionContext, cancel := context.WithCancel(ctx)
			connection.markFailed = cancel
			leadership.idleConnections <- connection
			<-connectionContext.Done()
			_ = connection.NetConn().Close()
		}
		if concurrency.Sleep(ctx, concurrency.System, probeRedialWait) != nil {
			return
		}
	}
}

// dialFastestFollower returns the first connection to a voter that opens, or nil.
func (leadership *Leadership) dialFastestFollower(ctx context.Context) (fastest *probeConnection) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var dials sync.WaitGroup
	var selection sync.Once
	startTime := time.Now()
	for _, peer := range leadership.server.Cluster().Members() {
		if peer.IsLearner || peer.ID == leadership.server.MemberID() {
			continue
		}
		dials.Go(func() {
			connection, err := rpc.DialTLS(ctx, leadership.member.config.Credentials, getAddress(peer), probeProtocol)
			if err != nil {
				return
			}
			selection.Do(func() {
				fastest = &probeConnection{SecureConn: connection, timeout: minProbeTimeout + time.Since(startTime)}
				cancel()
			})
			if fastest.SecureConn != connection {
				_ = connection.Close()
			}
		})
	}
	dials.Wait()
	return fastest
}

// Confirm returns true if no other member became leader between NewLeadership and this call. False
// means only that it could not tell quickly.
func (leadership *Leadership) Confirm() bool {
	if leadership.term == 0 {
		return false
	}
	leadership.mutex.Lock()
	round := leadership.nextRound
	if round != nil {
		leadership.mutex.Unlock()
		<-round.done
		return round.isConfirmed
	}
	round = &probeRound{done: make(chan struct{})}
	leadership.nextRound = round
	leadership.mutex.Unlock()

	leadership.roundSlots <- struct{}{}
	leadership.mutex.Lock()
	leadership.nextRound = nil // A caller that arrives from now on needs a later round.
	leadership.mutex.Unlock()
	round.isConfirmed = leadership.runRound()
	<-leadership.roundSlots
	close(round.done)
	return round.isConfirmed
}

func (leadership *Leadership) runRound() bool {
	var connection *probeConnection
	select {
	case connection = <-leadership.idleConnections:
	default:
		status, _ := getRaftStatus(leadership.server)
		return hasQuorumInTerm(status, leadership.term, 0, 0)
	}
	var reply [probeReplyBytes]byte
	_ = connection.SetDeadline(time.Now().Add(connection.timeout))
	_, err := connection.Write(reply[:1])
	if err == nil {
		_, err = io.ReadFull(connection, reply[:])
	}
	// Read after the reply, an unchanged term shows that the follower does not mean a later leadership of this member.
	status, _ := getRaftStatus(leadership.server)
	if err != nil || !hasQuorumInTerm(status, leadership.term, binary.BigEndian.Uint64(reply[:]), binary.BigEndian.Uint64(reply[8:])) {
		// A late reply must never answer a later request.
		connection.markFailed()
		return false
	}
	leadership.idleConnections <- connection
	return true
}

// hasQuorumInTerm reports whether the local node leads in term, and together with a member that follows it is a
// majority of the voters.
func hasQuorumInTerm(local raft.Status, term, followerID, followedID uint64) bool {
	if local.RaftState != raft.StateLeader || local.GetTerm() != term {
		return false
	}
	return local.Config.Voters.VoteResult(map[uint64]bool{followerID: followedID == local.ID, local.ID: true}) == quorum.VoteWon
}
