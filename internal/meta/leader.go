package meta

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/gc"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/meta/directory"
	"rangefill/internal/meta/rangeadmin"
	"rangefill/internal/meta/registry"
	"rangefill/internal/meta/scheduler"
	"rangefill/internal/meta/timestamp"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const takeoverRetryInterval = 100 * time.Millisecond

// leader is the state of one period of leadership. Only the directory outlives the period.
type leader struct {
	// ctx ends with the period.
	ctx     context.Context
	meta    *metaclient.Client
	runtime concurrency.Runtime

	oracle      *timestamp.Oracle
	registry    *registry.Registry
	directory   *directory.Directory
	directoryID uint64
	reportQueue *concurrency.Queue[reportPage]
	scheduler   *scheduler.Scheduler
	catalog     *catalog.Catalog
	keyspaces   *metakv.Mirror
	safePoints  atomic.Pointer[pb.SafePoints]
	health      atomic.Pointer[pb.RangeHealth]
	// subscriberCount is that of the calls of WatchJobQueue which this leader serves.
	subscriberCount atomic.Int64
	storeLists      *storeListPublisher
	redundancySlots *concurrency.Semaphore
	// requestedDropRevision is the latest revision that a heartbeat has asked the stores to persist.
	requestedDropRevision atomic.Int64
	// isDirectoryInherited is true if the period began with a recent copy of the predecessor's directory.
	isDirectoryInherited bool
	// reportDeadlineUptime is the time.Duration until which hasPendingReports is true.
	reportDeadlineUptime atomic.Int64
	// creations maps a keyspace id to its *creation.
	creations sync.Map
	// failureTimes maps a store id to the time.Time of its last failure to create ranges.
	failureTimes sync.Map
	// orphanedKeyspaces has the ids that were found in the state keyspaceOrphaned as its keys.
	orphanedKeyspaces sync.Map
	// droppedKeyspaces is the same for keyspaceDropped. Its values are the results of decodeRewrittenTableID.
	droppedKeyspaces sync.Map
	// dropRevisions has an etcd revision at or after the drop for each key that droppedKeyspaces has had.
	dropRevisions sync.Map
	// rewrittenReportUptimes maps a rewrittenReport to the uptime of its first heartbeat.
	rewrittenReportUptimes sync.Map
	// incompleteTableNames maps a table id to its qualified name before renameIncompleteTable.
	incompleteTableNames sync.Map
	// markUptimes maps a result of GetLastMarkRevision to the uptime at which this leader first read it.
	markUptimes sync.Map
	// diskAcceptances maps the name of a store to its last diskAcceptance.
	diskAcceptances  sync.Map
	initialKeyspaces initialKeyspaces
	replacedTables   atomic.Pointer[replacedTables]
}

// followLeadership runs the leader's duties whenever this node's etcd member leads.
func (server *Server) followLeadership(ctx context.Context) {
	for server.member.WaitForLeadership(ctx, true) == nil {
		if err := server.serveAsLeader(ctx); ctx.Err() == nil {
			server.logger.Info("stopped leading", "cause", err)
		}
		_ = concurrency.Sleep(ctx, server.runtime, takeoverRetryInterval)
	}
}

func (server *Server) serveAsLeader(ctx context.Context) error {
	group, ctx := concurrency.NewGroup(ctx, server.runtime, 0)
	runTask := func(task func(context.Context)) {
		group.Go(func() error { task(ctx); return nil })
	}
	group.Go(func() error {
		return cmp.Or(server.member.WaitForLeadership(ctx, false), errors.New("etcd leadership ended"))
	})
	group.Go(func() error {
		defer server.oracle.Store(nil)
		leader, err := server.loadLeader(ctx, group)
		if err != nil {
			return err
		}
		group.Go(leader.registry.Run)
		group.Go(leader.applyQueuedReports)
		runTask(leader.keyspaces.Run)
		runTask(leader.followReplacedTables)
		runTask(leader.followSafePoints)
		if err := leader.keyspaces.WaitForRevision(ctx, 1); err != nil {
			return err
		}
		if _, err := leader.findDroppedKeyspaces(ctx, leader.directory.TakeSnapshot().ListKeyspaceIDs()); err != nil {
			return err
		}
		server.leader.Store(leader)
		isLeaderGauge.Set(1)
		defer func() {
			server.leader.Store(nil)
			isLeaderGauge.Set(0)
		}()
		server.logger.Info("leading")
		runTask(leader.monitorHealth)
		group.Go(func() error { return leader.recordEvents(ctx, server.name) })
		runTask(func(ctx context.Context) { leader.registry.InheritConfirmation(ctx, server.meta.HasConfirmedReplica) })
		if err := leader.registry.ConfirmHistory(ctx); err != nil {
			return err
		}
		server.isHistoryConfirmed.Store(true)
		runTask(func(ctx context.Context) {
			gc.RunCollector(ctx, server.kv, server.meta.KV, gc.Options{
				Retention: server.options.GCRetention, History: leader.catalog, IsKeyLost: leader.isKeyLost, LossConfirmationDelay: lossConfirmationDelay,
			})
		})
		runTask(func(ctx context.Context) { leader.catalog.WatchShardCounts(ctx, leader.scheduler.SetShardCounts) })
		runTask(leader.scheduler.Run)
		_ = server.runtime.NewEvent().Wait(ctx)
		return nil
	})
	return group.Wait()
}

// loadLeader starts the oracle in group.
func (server *Server) loadLeader(ctx context.Context, group *concurrency.Group) (_ *leader, err error) {
	leader := &leader{
		ctx: ctx, meta: server.meta, runtime: server.runtime,
		directory: server.directory, directoryID: server.runtime.Uint64() | 1, isDirectoryInherited: server.hasRecentDirectory(),
		reportQueue: concurrency.NewQueue[reportPage](server.runtime, reportQueueLength), redundancySlots: concurrency.NewSemaphore(server.runtime, maxRedundancyCheckCount),
	}
	server.member.BeginLeadership()
	if leader.oracle, err = server.startOracle(ctx); err != nil {
		return nil, err
	}
	// Every statement needs a timestamp, and the rest of the takeover takes several syncs.
	server.oracle.Store(leader.oracle)
	group.Go(func() error { return leader.oracle.Run(ctx) })
	if err := registry.RecordRecovery(ctx, server.meta.KV, server.member.GetRecoveryCount(), server.member.HasStartedAsSurvivor()); err != nil {
		return nil, err
	}
	if leader.registry, err = registry.Load(ctx, registry.Config{
		Store: server.meta.KV, Logger: server.logger, GetHighWaterMark: leader.oracle.GetHighWaterMark, CheckRedundancy: leader.checkRedundancy,
		CheckScrubbedRedundancy: leader.checkScrubbedRedundancy, EncodeClockAnchors: leader.oracle.EncodeRecentAnchors,
		Runtime: server.runtime, Baseline: &server.baseline, HasResumedWithoutProof: server.member.HasResumedWithoutProof(),
	}); err != nil {
		return nil, err
	}
	if leader.initialKeyspaces, err = loadInitialKeyspaces(ctx, server.meta.KV, server.member.GetRecoveryCount() > 0); err != nil {
		return nil, err
	}
	leader.catalog = catalog.New(server.runtime, server.meta.KV, catalog.AcceptingCluster{Cluster: server.meta})
	leader.storeLists = newStoreListPublisher(server.runtime, leader.registry, server.meta.GetCachedStoreList())
	leader.replacedTables.Store(&replacedTables{})
	leader.keyspaces = metakv.NewMirror(server.runtime, server.meta.KV, metakv.KeyspacePrefix, leader.applyKeyspaceChanges)
	leader.scheduler = scheduler.New(scheduler.Config{
		Options: scheduler.Options{
			ReplicaCount: replicaCount, RangeMaxBytes: server.options.RangeMaxBytes, StoreLostTimeout: server.options.StoreLostTimeout,
			MergeDelay: cmp.Or(server.options.RangeMergeDelay, DefaultRangeMergeDelay),
		},
		Runtime: server.runtime, Directory: leader.directory, Registry: leader.registry, Admin: rangeadmin.New(server.meta),
		Store: server.meta.KV, ListKeyspaces: leader.listAdoptedKeyspaces, Logger: server.logger,
	})
	return leader, nil
}

// withPollTimeout returns a context that ends with the request's, with the leadership, or after metaclient.PollDuration.
func (leader *leader) withPollTimeout(requestContext context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := leader.runtime.WithTimeout(leader.ctx, metaclient.PollDuration)
	leader.runtime.Go(func() {
		// The request's context also ends when its handler returns.
		_ = leader.runtime.NewEvent().Wait(requestContext)
		cancel()
	})
	return ctx, cancel
}

// followSafePoints maintains leader.safePoints until ctx ends.
func (leader *leader) followSafePoints(ctx context.Context) {
	var mirror *metakv.Mirror
	mirror = metakv.NewMirror(leader.runtime, leader.meta.KV, metakv.SafePointKey, func([]metakv.Entry) {
		entries, _ := mirror.List()
		if safePoints, err := gc.DecodeSafePoints(entries); err == nil {
			leader.safePoints.Store(safePoints)
		}
	})
	mirror.Run(ctx)
}
