package jobs

import (
	"context"
	"log/slog"
	"time"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/runcopies"
	"rangefill/internal/jobs/takeover"
	"rangefill/internal/jobs/worker"
	"rangefill/internal/platform/bulklimit"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// revokeTimeout limits a graceful stop. If the revocation fails, the lease expires instead.
const revokeTimeout = 2 * time.Second

// NodeConfig holds everything that a worker node needs, so that a simulation can run one.
type NodeConfig struct {
	Runtime        concurrency.Runtime
	Metadata       metakv.Store
	KV             *kvclient.Client
	Cluster        owner.Cluster
	Logger         *slog.Logger
	Registration   *pb.WorkerRegistration
	Kinds          map[pb.JobKind]Kind
	LeaseTTL       time.Duration
	ForwardingMode worker.ForwardingMode
	// BulkLimits is as in worker.Config.
	BulkLimits *bulklimit.Limits
	// Stores has the statistics of metaclient.Client.ListStoresBriefly.
	Stores worker.StoreLister
	// OnReady, if set, is called whenever the worker has registered under a new lease.
	OnReady func()
}

// RunNode executes subtasks and campaigns for ownership until ctx ends, and then hands over its claims
// and ownership at once. After a lease expiry it continues under a new lease.
func RunNode(ctx context.Context, config NodeConfig) {
	mirror := queue.NewMirror(config.Runtime, config.Metadata, config.Logger)
	group, _ := concurrency.NewGroup(ctx, config.Runtime, 0)
	group.Go(func() error { mirror.Run(ctx); return nil })
	defer func() { _ = group.Wait() }()

	// The claims of a crashed process with this name need not wait for its lease to expire.
	if previous, err := config.Metadata.Get(ctx, queue.MakeWorkerKey(config.Registration.Name)); err == nil && previous.Exists() {
		revokeLease(ctx, config, previous.Lease)
	}
	var backoff concurrency.Backoff
	for missedLimit := uint64(takeover.MinMissedLimit); ctx.Err() == nil; {
		startTime := config.Runtime.GetUptime()
		if err := runSession(ctx, config, mirror, missedLimit); ctx.Err() == nil {
			config.Logger.Warn("the worker's lease has ended; its claims are void", "error", err)
		}
		missedLimit = takeover.GetNextMissedLimit(missedLimit, config.Runtime.GetUptime()-startTime)
		_ = backoff.Wait(ctx, config.Runtime)
	}
}

func revokeLease(ctx context.Context, config NodeConfig, lease metakv.LeaseID) {
	ctx, cancel := config.Runtime.WithTimeout(context.WithoutCancel(ctx), revokeTimeout)
	defer cancel()
	_ = config.Metadata.RevokeLease(ctx, lease)
}

func runSession(ctx context.Context, config NodeConfig, mirror *queue.Mirror, missedLimit uint64) error {
	if err := mirror.WaitForState(ctx, func(*queue.State) bool { return true }); err != nil {
		return err
	}
	sessionContext, cancel := context.WithCancel(ctx)
	defer cancel()
	session, err := metakv.NewSession(sessionContext, config.Runtime, config.Metadata, config.LeaseTTL)
	if err != nil {
		return err
	}
	ownerKinds, workerKinds := map[pb.JobKind]owner.Kind{}, map[pb.JobKind]worker.Kind{}
	for jobKind, kind := range config.Kinds {
		ownerKinds[jobKind], workerKinds[jobKind] = kind, kind
	}
	group, ctx := concurrency.NewGroup(session.GetContext(), config.Runtime, 0)
	detector := &failureDetector{NodeConfig: config, mirror: mirror, lease: session.GetLease(), missedLimit: missedLimit}
	group.Go(func() error { return detector.run(ctx) })
	group.Go(func() error {
		return worker.Run(ctx, worker.Config{
			Runtime: config.Runtime, Metadata: config.Metadata, Mirror: mirror, KV: config.KV,
			Stores: config.Stores, Logger: config.Logger, Registration: config.Registration, OnRegistered: config.OnReady,
			BulkLimits: config.BulkLimits, Kinds: workerKinds, ForwardingMode: config.ForwardingMode,
		}, session.GetLease())
	})
	group.Go(func() error {
		return owner.Run(ctx, owner.Config{
			Name: config.Registration.Name, Runtime: config.Runtime, Metadata: config.Metadata, Mirror: mirror, KV: config.KV,
			Cluster: config.Cluster, Logger: config.Logger, Kinds: ownerKinds, ListStoresBriefly: config.Stores.ListStores,
			Services: []func(context.Context, *owner.Term){runcopies.RepairRuns, runcopies.DeleteObsoleteRuns},
		}, session.GetLease())
	})
	// The revocation does not wait for the subtasks to stop: fencing rejects whatever they still send.
	_ = config.Runtime.NewEvent().Wait(ctx)
	revokeLease(ctx, config, session.GetLease())
	return group.Wait()
}
