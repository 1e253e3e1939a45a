package meta

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/meta/directory"
	"rangefill/internal/meta/registry"
	"rangefill/internal/meta/timestamp"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// Member is a meta node's etcd member.
type Member interface {
	// WaitForLeadership returns nil once isLeader says whether the member leads, or ctx.Err().
	WaitForLeadership(ctx context.Context, isLeader bool) error
	// BeginLeadership is called at the start of each period of leadership.
	BeginLeadership()
	// ListVoterAddresses is timestamp.Config.ListVoterAddresses.
	ListVoterAddresses() []string
	// GetRecordedAddress returns this node's address among the voters, at which it need not listen.
	GetRecordedAddress() string
	// ReadAsLeader is timestamp.Config.ReadAsLeader.
	ReadAsLeader(ctx context.Context, key string) ([]byte, error)
	GetLeaderAddress() string
	// GetRecoveryCount rises whenever the cluster continues from a sole survivor, and is 0 before.
	GetRecoveryCount() uint64
	// HasStartedAsSurvivor reports whether this process has performed a recovery.
	HasStartedAsSurvivor() bool
	// HasResumedWithoutProof reports whether a member has started as a sole survivor, or without a leader on a disk that may be a copy.
	HasResumedWithoutProof() bool
}

// Server is the part of a meta node that outlives leadership, without etcd and the network.
type Server struct {
	name      string
	options   Options
	runtime   concurrency.Runtime
	logger    *slog.Logger
	meta      *metaclient.Client
	kv        *kvclient.Client
	member    Member
	baseline  registry.Baseline
	directory *directory.Directory
	// localStore reads linearizably from this node's own member, so a follower serves while the leader's database hangs.
	localStore   metakv.Store
	jobQueueFeed *metaclient.ChangeFeed
	// feedConfirmationUptime is a time.Duration at which jobQueueFeed was current, or had no subscriber.
	feedConfirmationUptime atomic.Int64
	// nextPrefetchUptime is the time.Duration from which the next page of a prefetch may be sent.
	nextPrefetchUptime atomic.Int64
	// directoryCopyTime is when directory last had all of another leader's changes, or nil.
	directoryCopyTime atomic.Pointer[time.Time]
	// isHistoryConfirmed stays true for the life of the process, since a restore of its data ends that.
	isHistoryConfirmed atomic.Bool
	// hasStoreRecord caches a true result of registry.HasStoreRecord.
	hasStoreRecord atomic.Bool
	// containedWriteCounts maps a leadership id and an acceptance id to a write count that etcd has reached.
	containedWriteCounts sync.Map
	// leader is nil unless this node leads and is ready to serve.
	leader atomic.Pointer[leader]
	// oracle is set earlier than leader, once it has fenced its predecessors.
	oracle atomic.Pointer[timestamp.Oracle]
	issuer *timestamp.Issuer
}

// NewServer returns a server that is idle until Run.
func NewServer(name string, options Options, logger *slog.Logger, meta *metaclient.Client, kv *kvclient.Client, member Member) *Server {
	options.RangeMaxBytes = cmp.Or(options.RangeMaxBytes, DefaultRangeMaxBytes)
	options.StoreLostTimeout = cmp.Or(options.StoreLostTimeout, DefaultStoreLostTimeout)
	return &Server{
		name: name, options: options, runtime: meta.Runtime, logger: logger, meta: meta, kv: kv, member: member, directory: directory.New(), localStore: meta.KV,
		jobQueueFeed: metaclient.NewChangeFeed(meta.Runtime, metakv.JobQueuePrefix), issuer: timestamp.NewIssuer(meta.Runtime, member.GetRecoveryCount),
	}
}

// Register adds the Meta service to a gRPC server.
func (server *Server) Register(registrar grpc.ServiceRegistrar) {
	pb.RegisterMetaServer(registrar, service{server: server})
	pb.RegisterTimestampIssuerServer(registrar, server.issuer)
}

// Run performs the node's duties until ctx ends.
func (server *Server) Run(ctx context.Context) {
	duties := concurrency.NewWaitGroup(server.runtime)
	duties.Go(func() { server.baseline.Load(ctx, server.runtime, server.meta.KV) })
	duties.Go(func() { server.followDirectory(ctx) })
	duties.Go(func() { server.runJobQueueFeed(ctx) })
	server.followLeadership(ctx)
	duties.Wait()
}
