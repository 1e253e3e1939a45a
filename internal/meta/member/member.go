// Package member runs one embedded etcd member, with its peer protocol, its client API and the
// caller's gRPC and frame services on a single mutual-TLS port.
//
// Invariants:
//   - A new cluster starts only after all founding members have recorded each other.
//   - A member whose disk is empty, or older than a peer has recorded, never votes under its old
//     id. It rejoins as a learner with a new id and is promoted once it has caught up.
//   - A member that cannot prove its disk current starts only under a leader, or once all members have answered.
//   - A member serves no key before a peer has had the same hash of all keys, and none that has changed in its file since.
//   - etcd's files are never deleted, and only an operator's command lets a minority continue.
package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"rangefill/internal/cluster/node"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

const (
	// sequenceInterval is the period in which a member raises its sequence and records its peers'.
	sequenceInterval       = 500 * time.Millisecond
	promotionInterval      = 100 * time.Millisecond
	leadershipPollInterval = 200 * time.Millisecond
	handoverTimeout        = 500 * time.Millisecond
)

// ErrStopped means that etcd stopped by itself.
var ErrStopped = errors.New("etcd stopped, because this member was removed or replaced")

// Config describes a member.
type Config struct {
	Name             string
	Directory        string
	ListenAddress    string
	AdvertiseAddress string
	// JoinAddresses are the founding members, or any members of an existing cluster.
	JoinAddresses    []string
	Credentials      *rpc.Credentials
	Logger           *slog.Logger
	DatabaseMaxBytes int64
	// CheckCall, if set, may reject a gRPC call before it is handled.
	CheckCall func(ctx context.Context) error
	// IsHistoryConfirmed reports whether the stores have found nothing missing from this member's data.
	IsHistoryConfirmed func() bool
	// IsHistoryAdmitted, if set, reports whether the stores may learn a position of this member's history.
	IsHistoryAdmitted func() bool
	// IsRejoinRequested lets a removed member join as a new one.
	IsRejoinRequested bool
	// IsDiskConfirmed means that an operator has stated that the disk is no copy.
	IsDiskConfirmed bool
	// SyncRecordDirectory is as in node.Config.
	SyncRecordDirectory string
	// ReportProblem receives the reason why the member cannot take part, and "" once it can.
	ReportProblem func(problem string)
}

// Member is one etcd member. Its methods are safe for concurrent use.
type Member struct {
	config   Config
	identity *identityFile
	// runID identifies this process in identity.Runs.
	runID uint64
	// isVerified is true once a peer has had the same keys, and isDisputed while the latest that answered had others.
	isVerified, isDisputed atomic.Bool
	// hasUnknownPair is true while the latest scan had a pair that does not match a checksum.
	hasUnknownPair atomic.Bool
	// hasDamagedRecord is true while that checksum is one in the file.
	hasDamagedRecord atomic.Bool
	// repeatedDelay holds peerStatus.RepeatedDelay.
	repeatedDelay atomic.Int64
	// admissionOnce writes identity.AdmissionTime.
	admissionOnce sync.Once
	// hasRecordedAdmission is true once that write has succeeded.
	hasRecordedAdmission atomic.Bool

	start      atomic.Pointer[startState]
	isAdmitted atomic.Bool
	// These never become false again.
	hasResumedWithoutProof, hasStartedAsSurvivor atomic.Bool
	peerClient                                   *http.Client
	running                                      atomic.Pointer[runningEtcd]
	disk                                         diskMonitor
	checksums                                    *checksumSet
}

type runningEtcd struct {
	server      *etcdserver.EtcdServer
	peerHandler http.Handler
}

// New returns a member that is not running yet.
func New(config Config) (*Member, error) {
	// etcd's peer transport would use HTTPS_PROXY, and has no setting against that. Nodes always connect directly.
	if err := os.Setenv("NO_PROXY", "*"); err != nil {
		return nil, err
	}
	identity, err := openIdentityFile(config.Directory)
	if err != nil {
		return nil, err
	}
	return &Member{config: config, identity: identity, runID: concurrency.System.Uint64() | 1, peerClient: newPeerClient(config.Credentials), checksums: newChecksumSet()}, nil
}

// Run serves until ctx ends, and then hands over any leadership. It calls registerServices before
// it serves gRPC, and onReady once this member is a verified voter in a cluster with a quorum.
func (member *Member) Run(ctx context.Context, frames *rpc.FrameServer, registerServices func(grpc.ServiceRegistrar), onReady func()) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", member.config.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen on --listen=%s: %w", member.config.ListenAddress, err)
	}
	defer listener.Close()
	defer member.peerClient.CloseIdleConnections()
	httpListener, grpcListener := rpc.NewChannelListener(listener.Addr()), rpc.NewChannelListener(listener.Addr())
	httpServer := &http.Server{
		Handler: http.HandlerFunc(member.serveHTTP), ReadHeaderTimeout: time.Minute, IdleTimeout: 5 * time.Minute,
		ErrorLog: slog.NewLogLogger(member.config.Logger.Handler(), slog.LevelDebug), ConnContext: makeConnectionContext,
	}
	defer httpServer.Close()
	go func() { _ = httpServer.Serve(httpListener) }()
	go member.acceptConnections(listener, frames, httpListener, grpcListener)

	member.waitForDiskSpace(ctx)
	progress, unmapProgress := member.mapProgressRecord()
	defer unmapProgress()
	if directory := member.config.SyncRecordDirectory; directory != "" && !progress.isDurable {
		return fmt.Errorf("cannot use --sync-record-dir=%s", directory)
	}
	server, err := member.createServer(ctx, progress)
	if err != nil {
		restartIfDiskFull(err.Error())
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	// Any copy of the disk from before this start is old from now on, however short the run is.
	peers, _ := member.probePeers(ctx, member.identity.getIdentity().VoterAddresses, recordParameter)
	member.recordPeers(peers)
	progress.recordUnprovedStart(member.hasUnmarkedResumption())
	progress.trackLog(server, member.start.Load().IsProvedCurrent)
	server.Start()
	defer server.HardStop()
	interceptors := grpc.ChainStreamInterceptor(member.checkStream, member.disk.endStreamOnStall, newWatchBatcher(rate.NewLimiter(watchMessagesPerSecond, watchMessageBurst)))
	grpcServer := v3rpc.Server(server, nil, nil, append(rpc.GetServerOptions(), interceptors, grpc.ChainUnaryInterceptor(member.checkUnaryCall), grpc.StatsHandler(&trafficMetrics{}))...)
	defer grpcServer.Stop()
	registerServices(grpcServer)
	pb.RegisterMetaLinksServer(grpcServer, linkServer{member: member})
	member.running.Store(&runningEtcd{server: server, peerHandler: etcdhttp.NewPeerHandler(server.Logger(), server)})
	go func() { _ = grpcServer.Serve(grpcListener) }()

	var tasks sync.WaitGroup
	defer tasks.Wait()
	// The progress record must also cover the hand-over.
	taskContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	tasks.Go(func() { member.monitorDisk(taskContext, server) })
	tasks.Go(func() { member.monitorLeaders(taskContext, server) })
	tasks.Go(func() { member.monitorPauses(taskContext, server) })
	tasks.Go(func() { member.maintainDatabase(taskContext, server) })
	tasks.Go(func() { member.checksums.followWrites(taskContext, server.KV()) })
	tasks.Go(func() { expireLeases(taskContext, server, member.checksums) })
	exclusion := make(chan error, 1)
	reportExclusion := func(err error) {
		if err != nil {
			select {
			case exclusion <- err:
			default:
			}
		}
	}
	tasks.Go(func() { reportExclusion(member.maintainSequences(taskContext, server)) })
	tasks.Go(func() { reportExclusion(member.monitorFormerMembers(taskContext)) })
	startRecording := sync.OnceFunc(func() { tasks.Go(func() { member.recordProgress(taskContext, progress) }) })
	if member.start.Load().IsProvedCurrent {
		startRecording()
	}
	tasks.Go(func() {
		if member.becomeVoter(taskContext, server) != nil {
			return
		}
		startRecording()
		reportExclusion(member.verifyDatabase(taskContext, server, sync.OnceFunc(func() {
			member.isVerified.Store(true)
			onReady()
		})))
	})
	select {
	case <-ctx.Done():
		member.transferLeadership(server)
		return nil
	case err := <-exclusion:
		return err
	case <-server.StopNotify():
		cancel()
		grpcServer.Stop()
		return member.explainStop(ctx)
	}
}

// explainStop returns node.ErrRemoved once a leader shows the removal, and ErrStopped after rejoinTimeout.
func (member *Member) explainStop(ctx context.Context) error {
	for deadline := time.Now().Add(rejoinTimeout); ctx.Err() == nil; _ = concurrency.Sleep(ctx, concurrency.System, promotionInterval) {
		peers, _ := member.probePeers(ctx, member.identity.getIdentity().VoterAddresses, confirmParameter)
		if err := member.recordRemoval(peers); err != nil || time.Now().After(deadline) {
			return errors.Join(ErrStopped, err)
		}
		if member.identity.getIdentity().IsRemoved {
			return node.ErrRemoved
		}
	}
	return nil
}

// maintainSequences returns an error if the cluster has continued without this member.
func (member *Member) maintainSequences(ctx context.Context, server *etcdserver.EtcdServer) error {
	for concurrency.SleepUntilTick(ctx, concurrency.System, sequenceInterval) == nil {
		var addresses, voterAddresses []string
		for _, peer := range server.Cluster().Members() {
			addresses = append(addresses, getAddress(peer))
			if !peer.IsLearner {
				voterAddresses = append(voterAddresses, getAddress(peer))
			}
		}
		slices.Sort(voterAddresses)
		recorded := member.identity.getIdentity() // A later record may be ahead of the peers' answers.
		peers, _ := member.probePeers(ctx, addresses, "")
		if err := recorded.checkRecoveries(peers); err != nil {
			return err
		}
		member.disk.writeStartTime.Store(new(time.Now()))
		waitForDatabaseCommit(ctx, server)
		err := member.identity.updateIdentity(func(next *identity) {
			next.Sequence++
			recordPeerSequences(next, peers)
			// While etcd replays its log, its membership may be an old one.
			if len(voterAddresses) > 0 && isReady(server) {
				next.VoterAddresses = voterAddresses
			}
			// An earlier version recorded a promotion only afterwards.
			if self := server.Cluster().Member(server.MemberID()); self != nil && !self.IsLearner {
				next.IsLearner = false
			}
		})
		err = cmp.Or(err, member.recordAdmission())
		member.disk.writeStartTime.Store(nil)
		member.config.ReportProblem(cmp.Or(describeWriteFailure(err), recorded.describeDivergence(peers), member.describeDispute()))
	}
	return nil
}

func isReady(server *etcdserver.EtcdServer) bool {
	select {
	case <-server.ReadyNotify():
		return true
	default:
		return false
	}
}

// transferLeadership spares the cluster an election timeout. In a fixed order, two damaged members could choose only each other.
func (member *Member) transferLeadership(server *etcdserver.EtcdServer) {
	peers := server.Cluster().Members()
	for _, index := range rand.Perm(len(peers)) {
		peer := peers[index]
		if member.IsLeader() && !peer.IsLearner && peer.ID != server.MemberID() {
			ctx, cancel := context.WithTimeout(context.Background(), handoverTimeout)
			_ = server.MoveLeader(ctx, server.Lead(), uint64(peer.ID))
			cancel()
		}
	}
}

// IsLeader reports whether this member believes that it leads.
func (member *Member) IsLeader() bool {
	running := member.running.Load()
	if running == nil {
		return false
	}
	select {
	case <-running.server.StopNotify():
		return false // A stopped etcd keeps its last leader id.
	default:
		return running.server.Leader() == running.server.MemberID()
	}
}

// WaitForLeadership waits until IsLeader returns expected, or returns ctx.Err().
func (member *Member) WaitForLeadership(ctx context.Context, expected bool) error {
	for {
		// etcd signals a new leader, but not the loss of one, so the state is also polled.
		var leaderChanged <-chan struct{}
		if running := member.running.Load(); running != nil {
			leaderChanged = running.server.LeaderChangedNotify()
		}
		if member.IsLeader() == expected || ctx.Err() != nil {
			return ctx.Err()
		}
		select {
		case <-leaderChanged:
		case <-time.After(concurrency.GetTickDelay(leadershipPollInterval)):
		case <-ctx.Done():
		}
	}
}

// GetLeaderAddress returns the address of the presumed leader, or "".
func (member *Member) GetLeaderAddress() string {
	if running := member.running.Load(); running != nil {
		if leader := running.server.Cluster().Member(running.server.Leader()); leader != nil {
			return getAddress(leader)
		}
	}
	return ""
}

// ReadAsLeader is a linearizable read that fails unless this member leads. Concurrent calls share
// one ReadIndex round. It returns nil for a missing key. The member must be running.
func (member *Member) ReadAsLeader(ctx context.Context, key string) ([]byte, error) {
	server := member.running.Load().server
	if err := server.LinearizableReadNotify(ctx); err != nil {
		return nil, fmt.Errorf("confirm etcd's commit index: %w", err)
	}
	if !member.IsLeader() {
		return nil, errors.New("this member is not the etcd leader")
	}
	pairs, err := member.checksums.readPairs(ctx, server.KV(), []byte(key), nil)
	if err != nil || len(pairs) == 0 {
		return nil, err
	}
	return pairs[0].Value, nil
}
