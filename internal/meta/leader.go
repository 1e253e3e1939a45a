package meta

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"rangefill/internal/concurrency"
	"rangefill/internal/kvclient"
	"rangefill/internal/meta/directory"
	"rangefill/internal/meta/member"
	"rangefill/internal/meta/rangeadmin"
	"rangefill/internal/meta/registry"
	"rangefill/internal/meta/scheduler"
	"rangefill/internal/meta/timestamp"
	"rangefill/internal/metaclient"
	"rangefill/internal/metakv"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/txn"
)

const takeoverRetryInterval = 100 * time.Millisecond

// leader is the state of one period of leadership. Nothing in it outlives the period.
type leader struct {
	// ctx ends with the period.
	ctx  context.Context
	meta *metaclient.Client

	oracle      *timestamp.Oracle
	registry    *registry.Registry
	directory   *directory.Directory
	directoryID uint64
	reportQueue chan reportPage
	scheduler   *scheduler.Scheduler
	keyspaces   *metakv.Mirror
	safePoint   atomic.Uint64
	health      atomic.Pointer[pb.RangeHealth]
	// creations maps a keyspace id to a func() error that creates its ranges once.
	creations sync.Map
	// failureTimes maps a store id to the time.Time of its last failure to create ranges.
	failureTimes sync.Map
}

// server is the part of a meta node that outlives leadership.
type server struct {
	name     string
	options  Options
	logger   *slog.Logger
	meta     *metaclient.Client
	kv       *kvclient.Client
	member   *member.Member
	baseline registry.Baseline
	// leader is nil unless this node leads and is ready to serve.
	leader atomic.Pointer[leader]
}

// followLeadership runs the leader's duties whenever this node's etcd member leads.
func (server *server) followLeadership(ctx context.Context) {
	for server.member.WaitForLeadership(ctx, true) == nil {
		if err := server.serveAsLeader(ctx); ctx.Err() == nil {
			server.logger.Info("stopped leading", "cause", err)
		}
		_ = concurrency.Sleep(ctx, concurrency.System, takeoverRetryInterval)
	}
}

func (server *server) serveAsLeader(ctx context.Context) error {
	group, ctx := concurrency.NewGroup(ctx, concurrency.System, 0)
	runTask := func(task func(context.Context)) {
		group.Go(func() error { task(ctx); return nil })
	}
	group.Go(func() error {
		return cmp.Or(server.member.WaitForLeadership(ctx, false), errors.New("etcd leadership ended"))
	})
	group.Go(func() error {
		leader, err := server.loadLeader(ctx)
		if err != nil {
			return err
		}
		group.Go(func() error { return leader.oracle.Run(ctx) })
		group.Go(leader.registry.Run)
		group.Go(leader.applyQueuedReports)
		runTask(leader.keyspaces.Run)
		runTask(metakv.NewMirror(concurrency.System, server.meta.KV, metakv.SafePointKey, leader.applySafePoint).Run)
		if err := leader.keyspaces.WaitForRevision(ctx, 1); err != nil {
			return err
		}
		server.leader.Store(leader)
		isLeaderGauge.Set(1)
		defer func() {
			server.leader.Store(nil)
			isLeaderGauge.Set(0)
			directoryRangeCount.Set(0)
		}()
		server.logger.Info("leading")
		runTask(func(ctx context.Context) {
			txn.RunGarbageCollector(ctx, server.kv, server.meta.KV, txn.GarbageCollectorOptions{Retention: server.options.GCRetention})
		})
		runTask(leader.scheduler.Run)
		runTask(leader.monitorHealth)
		group.Go(func() error { return leader.recordEvents(ctx, server.name) })
		<-ctx.Done()
		return nil
	})
	return group.Wait()
}

func (server *server) loadLeader(ctx context.Context) (_ *leader, err error) {
	leader := &leader{
		ctx: ctx, meta: server.meta,
		directory: directory.New(), directoryID: concurrency.System.Uint64() | 1, reportQueue: make(chan reportPage, reportQueueLength),
	}
	// This node's etcd calls go to its own member, not to a predecessor that may be paused.
	server.meta.PreferMember(server.member.GetLeaderAddress())
	if leader.oracle, err = timestamp.Start(ctx, timestamp.Config{
		Runtime: concurrency.System, Store: server.meta.KV,
		ConfirmLeadership: server.member.NewLeadership(ctx).Confirm, ReadAsLeader: server.member.ReadAsLeader,
	}); err != nil {
		return nil, err
	}
	if leader.registry, err = registry.Load(ctx, registry.Config{
		Store: server.meta.KV, Logger: server.logger, GetHighWaterMark: leader.oracle.GetHighWaterMark, CheckRedundancy: leader.checkRedundancy,
		Baseline: &server.baseline,
	}); err != nil {
		return nil, err
	}
	leader.keyspaces = metakv.NewMirror(concurrency.System, server.meta.KV, metakv.KeyspacePrefix, leader.applyKeyspaceChanges)
	leader.scheduler = scheduler.New(scheduler.Config{
		Options: scheduler.Options{
			ReplicaCount: replicaCount, RangeMaxBytes: server.options.RangeMaxBytes, StoreLostTimeout: server.options.StoreLostTimeout,
		},
		Directory: leader.directory, Registry: leader.registry, Admin: rangeadmin.New(server.meta),
		ListKeyspaces: leader.listAdoptedKeyspaces, Logger: server.logger,
	})
	return leader, nil
}

func (leader *leader) applySafePoint(changes []metakv.Entry) {
	for _, change := range changes {
		if safePoint, err := metakv.DecodeNumber(change); err == nil && change.Key == metakv.SafePointKey {
			leader.safePoint.Store(safePoint)
		}
	}
}
