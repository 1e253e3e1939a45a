// Package store assembles a store node: one Pebble database, replication, the data services and
// the heartbeat to meta.
//
// Invariants:
//   - A retired disk never serves again. Its data is set aside, and the node joins under a new id.
//   - A full or hung disk stalls the store without stopping the process or its heartbeats.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"rangefill/internal/concurrency"
	"rangefill/internal/faults"
	"rangefill/internal/keys"
	"rangefill/internal/kvclient"
	"rangefill/internal/node"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/dataservice"
	"rangefill/internal/store/files"
	"rangefill/internal/store/identity"
	"rangefill/internal/store/rafttransport"
	"rangefill/internal/store/replica"
)

const (
	// The subdirectories of the node's data directory.
	activeDirectoryName  = "store"
	retiredDirectoryName = "retired"

	// recoveryReportDelay is the time after which replicas that wait for their peers are a problem.
	recoveryReportDelay = 2 * time.Second
	handOverTimeout     = 2 * time.Second
)

// errRefused means that the store must register again.
var errRefused = errors.New("meta refuses the store")

// Options holds the settings of a store. The zero value selects the defaults.
type Options struct {
	// CacheBytes is the size of Pebble's block cache. 0 = 256 MiB.
	CacheBytes int64
}

// storeNode is one life of a store, under one store id.
type storeNode struct {
	environment *node.Environment
	fileSystem  vfs.FS
	directory   string
	diskSpace   *diskSpaceGuard
	blockCache  *pebble.Cache
	db          *pebble.DB
	identity    *identity.Identity
	service     *dataservice.Service
	manager     *replica.Manager
}

// Run serves as a store until ctx ends, and then hands over its leaders.
func Run(ctx context.Context, environment *node.Environment, options Options) error {
	// The port is only tested here. Until the store serves, a refused connection makes clients
	// fail over faster than an unanswered one.
	listener, err := openListener(ctx, environment)
	if err != nil {
		return err
	}
	_ = listener.Close()
	fileSystem := faults.WrapFS(vfs.Default)
	for {
		store := &storeNode{
			environment: environment, fileSystem: fileSystem,
			directory: fileSystem.PathJoin(environment.Config.DataDirectory, activeDirectoryName),
		}
		err := store.openAndServe(ctx, options)
		if errors.Is(err, errRefused) {
			continue
		}
		if !errors.Is(err, identity.ErrRetired) {
			if errors.Is(err, context.Canceled) && ctx.Err() != nil {
				return nil
			}
			return err
		}
		if err := store.retireDirectory(); err != nil {
			return fmt.Errorf("set aside the data of a retired store: %w", err)
		}
	}
}

func openListener(ctx context.Context, environment *node.Environment) (net.Listener, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", environment.Config.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("--listen %s: %w", environment.Config.ListenAddress, err)
	}
	return listener, nil
}

// retireDirectory keeps the data, in case it is the last copy of something. Only an operator deletes it.
func (store *storeNode) retireDirectory() error {
	parent := store.environment.Config.DataDirectory
	retiredDirectory := store.fileSystem.PathJoin(parent, retiredDirectoryName)
	names, err := store.fileSystem.List(parent)
	if err != nil {
		return err
	}
	for number := 2; slices.Contains(names, store.fileSystem.PathBase(retiredDirectory)); number++ {
		retiredDirectory = store.fileSystem.PathJoin(parent, fmt.Sprintf("%s-%d", retiredDirectoryName, number))
	}
	store.environment.Logger.Warn("the store was removed or its disk is out of date; it joins again as a new, empty store",
		slog.String("old_data_directory", retiredDirectory))
	if err := store.fileSystem.Rename(store.directory, retiredDirectory); err != nil {
		return err
	}
	return files.SyncDirectory(store.fileSystem, parent)
}

func (store *storeNode) openAndServe(ctx context.Context, options Options) (err error) {
	environment, fileSystem := store.environment, store.fileSystem
	if err := fileSystem.MkdirAll(store.directory, 0o700); err != nil {
		return err
	}
	if err := files.SyncDirectory(fileSystem, environment.Config.DataDirectory); err != nil {
		return err
	}
	store.diskSpace = newDiskSpaceGuard(fileSystem, store.directory, environment.Logger, ctx.Done())
	store.blockCache = pebble.NewCache(cmp.Or(options.CacheBytes, defaultCacheBytes))
	defer store.blockCache.Unref()
	pebbleOptions := makePebbleOptions(store.diskSpace, store.blockCache, environment.Logger)
	if store.db, err = pebble.Open(fileSystem.PathJoin(store.directory, "pebble"), pebbleOptions); err != nil {
		return fmt.Errorf("open the database in %s: %w", store.directory, err)
	}
	defer func() { err = errors.Join(err, store.db.Close()) }()
	if err := store.registerDisk(ctx); err != nil {
		return err
	}
	store.service, err = dataservice.New(dataservice.Config{
		Runtime: concurrency.System, DB: store.db, FS: fileSystem, Directory: fileSystem.PathJoin(store.directory, "files"), StoreID: store.identity.StoreID,
		Metadata: environment.Meta.KV, GetBulkClient: environment.Meta.GetBulkClient,
		ResolveKeys: kvclient.Connect(environment.Meta).ResolveKeys, Logger: environment.Logger,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.service.Close()) }()
	transport := rafttransport.New(environment.Meta, environment.Credentials)
	defer transport.Close()
	proof := store.identity.Proof
	store.manager, err = replica.Open(replica.Config{
		StoreID: store.identity.StoreID, ProcessID: environment.Meta.GetProcessID(), DB: store.db, PebbleOptions: pebbleOptions, FS: fileSystem,
		WAL: store.identity.WAL, IsHistoryComplete: proof.IsHistoryComplete, IsStateComplete: proof.IsStateComplete, FencedStoreIDs: proof.FencedStoreIDs,
		ScratchDirectory: fileSystem.PathJoin(store.directory, "snapshots"), StateMachine: store.service.GetStateMachine(),
		Transport: fencedTransport{transport, store.identity.Fences}, FlushResponses: store.service.FlushResponses,
		LocateStores: store.locateStores, GetTimestamp: environment.Meta.GetTimestamp, Logger: environment.Logger,
	})
	if err != nil {
		return fmt.Errorf("load the replicas: %w", err)
	}
	store.identity.EnableProofs()
	transport.SetManager(store.manager)
	store.service.SetRanges(store.manager)
	frames := rpc.NewFrameServer(map[string]rpc.FrameHandler{rpc.RaftProtocol: transport.ReceiveBatches, rpc.KVProtocol: func(ctx context.Context, connection *rpc.FrameConn) { store.service.ServeKV(ctx, connection) }})
	frames.RelayToPeers(environment.Meta.Pool)
	server := rpc.NewServer(environment.Credentials, frames.MakeServerOption(environment.Credentials), grpc.WaitForHandlers(true))
	pb.RegisterRaftServer(server, transport)
	pb.RegisterRangeAdminServer(server, replica.AdminServer{Manager: store.manager})
	store.service.Register(server)
	return store.serveRequests(ctx, server, frames)
}

func (store *storeNode) serveRequests(ctx context.Context, server *grpc.Server, frames *rpc.FrameServer) error {
	listener, err := openListener(ctx, store.environment)
	if err != nil {
		return err
	}
	// The tasks outlive ctx by the hand-over.
	taskContext, stopTasks := context.WithCancel(context.WithoutCancel(ctx))
	defer stopTasks()
	group, taskContext := errgroup.WithContext(taskContext)
	heartbeat := newHeartbeatSender(store)
	for _, runTask := range []func(context.Context) error{
		store.manager.Run, store.service.Run, heartbeat.maintainDisk, store.releaseIdleMemory,
		heartbeat.sendPeriodically, heartbeat.collectReports, heartbeat.dropKeyspaces,
	} {
		group.Go(func() error { return runTask(taskContext) })
	}
	group.Go(func() error {
		if err := server.Serve(listener); !errors.Is(err, grpc.ErrServerStopped) {
			return err
		}
		return nil
	})
	group.Go(func() error {
		store.markReadyAfterRecovery(taskContext, heartbeat.isAcknowledged)
		return nil
	})
	select {
	case <-ctx.Done():
		handOverContext, cancel := context.WithTimeout(taskContext, handOverTimeout)
		store.manager.HandOverLeadership(handOverContext)
		cancel()
	case <-taskContext.Done():
	}
	stopTasks()
	frames.Stop()
	server.Stop()
	if err := group.Wait(); err != nil {
		return err
	}
	return store.identity.RecordCleanStop()
}

// markReadyAfterRecovery delays readiness until the replicas can vote, so that a rolling restart
// that waits for it never takes two voters of a range out at once.
func (store *storeNode) markReadyAfterRecovery(ctx context.Context, isAcknowledged <-chan struct{}) {
	select {
	case <-isAcknowledged:
	case <-ctx.Done():
		return
	}
	const pollInterval = 5 * time.Millisecond
	for startTime := time.Now(); store.manager.GetRecoveringCount() > 0; {
		if time.Since(startTime) > recoveryReportDelay {
			store.environment.ReportProblem("some replicas cannot vote until they have heard from other stores; `rangefill cluster status` names those and the next step")
		}
		if concurrency.Sleep(ctx, concurrency.System, pollInterval) != nil {
			return
		}
	}
	store.environment.ReportProblem("")
	store.environment.Logger.Info("store is serving", slog.Uint64("store_id", store.identity.StoreID))
	store.environment.MarkReady()
}

func (store *storeNode) locateStores(ctx context.Context, key []byte) []uint64 {
	// A failed lookup is repeated later.
	response, _ := store.environment.Meta.LookupRanges(ctx, &pb.LookupRangesRequest{Span: &pb.Span{StartKey: key, EndKey: keys.MakeSuccessor(key)}, Limit: 1})
	var storeIDs []uint64
	for _, report := range response.GetRanges() {
		for _, member := range report.Route.Range.Replicas {
			storeIDs = append(storeIDs, member.StoreId)
		}
	}
	return storeIDs
}
