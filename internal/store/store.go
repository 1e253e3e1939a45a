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
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/node"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/bulklimit"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/dataservice"
	"rangefill/internal/store/files"
	"rangefill/internal/store/identity"
	"rangefill/internal/store/inventory"
	"rangefill/internal/store/raftlog"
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
	// CacheBytes is the size of Pebble's block cache. 0 = 256 MiB, or an eighth of the available memory if that is less.
	CacheBytes int64
}

// Config holds a store's settings and dependencies.
type Config struct {
	Options
	Thresholds
	Node   node.Config
	Logger *slog.Logger
	Meta   *metaclient.Client
	KV     *kvclient.Client
	FS     vfs.FS
	Host   Host
	// Limits is as in dataservice.Config.
	Limits *bulklimit.Limits
	// OmitsDeletionFlushes is for the simulation, which cannot order Pebble's background flushes.
	OmitsDeletionFlushes bool
}

// Thresholds holds the sizes at which a store changes how it keeps data. Zero fields select the defaults.
type Thresholds struct {
	// WALFileBytes is raftlog.WALConfig.MaxFileBytes.
	WALFileBytes int
	// MaxLogBytes and MaxSnapshotBatchBytes are as in replica.Config.
	MaxLogBytes           uint64
	MaxSnapshotBatchBytes int
	// MinCompactedVersionCount and MinEmptySpanCost are as in mvcc.Engine.
	MinCompactedVersionCount uint64
	MinEmptySpanCost         int
}

// Host is the part of a store that depends on a real process and network.
type Host interface {
	OpenDatabase(directory string, options *pebble.Options) (*pebble.DB, error)
	// SyncDatabase is raftlog.WALConfig.SyncDB.
	SyncDatabase(db *pebble.DB) error
	// MapSyncRecord is identity.Config.MapSyncRecord.
	MapSyncRecord(clusterID string, storeID uint64) *identity.SyncRecord
	FlushSyncRecord(record *identity.SyncRecord) error
	// TakeDiskConfirmation is as in node.Config.
	TakeDiskConfirmation() bool
	NewTransport() Transport
	// Serve accepts requests until ctx ends, and returns once their handlers have.
	Serve(ctx context.Context, services Services) error
	// ReportProblem and MarkReady are as in node.Environment.
	ReportProblem(text string)
	MarkReady()
}

// Transport carries the replication traffic of one manager.
type Transport interface {
	replica.Transport
	SetManager(manager *replica.Manager)
	Close()
}

// Services are the parts of a store that handle requests.
type Services struct {
	Transport  Transport
	Manager    *replica.Manager
	Data       *dataservice.Service
	BlockCache *pebble.Cache
	// growMemTables does nothing on a full disk.
	growMemTables func() error
	scrub         databaseScrub
}

// storeNode is one life of a store, under one store id.
type storeNode struct {
	Config
	runtime   concurrency.Runtime
	directory string
	diskSpace *diskSpaceGuard
	damage    *databaseDamage
	db        *pebble.DB
	identity  *identity.Identity
	service   *dataservice.Service
	manager   *replica.Manager
}

// Serve serves as a store until ctx ends, and then hands over its leaders.
func Serve(ctx context.Context, config Config) error {
	for {
		if config.Limits == nil {
			config.Limits = bulklimit.NewPrivate(config.Meta.Runtime)
		}
		store := &storeNode{Config: config, runtime: config.Meta.Runtime, directory: config.FS.PathJoin(config.Node.DataDirectory, activeDirectoryName)}
		err := store.openAndServe(ctx)
		if errors.Is(err, errRefused) || errors.Is(err, identity.ErrSuperseded) {
			// Another process may serve meanwhile, so the disk must not seem to name the last one.
			// The delay lets that process report a higher disk sequence, which ends the contention.
			config.Meta.RenewProcessID()
			if concurrency.Sleep(ctx, store.runtime, registrationRetryInterval+heartbeatInterval) != nil {
				return nil //nolint:nilerr // The end of ctx is an ordinary stop.
			}
			continue
		}
		if store.canReplaceUnusableDatabase(ctx, err) {
			store.Logger.Error("the database is unusable", slog.Any("error", err))
		} else if !errors.Is(err, identity.ErrRetired) {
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

// retireDirectory keeps the data, in case it is the last copy of something. Only an operator deletes it.
func (store *storeNode) retireDirectory() error {
	parent := store.Node.DataDirectory
	retiredDirectory := store.FS.PathJoin(parent, retiredDirectoryName)
	names, err := store.FS.List(parent)
	if err != nil {
		return err
	}
	for number := 2; slices.Contains(names, store.FS.PathBase(retiredDirectory)); number++ {
		retiredDirectory = store.FS.PathJoin(parent, fmt.Sprintf("%s-%d", retiredDirectoryName, number))
	}
	store.Logger.Warn("the store was removed or its disk is damaged or out of date; it joins again as a new, empty store",
		slog.String("old_data_directory", retiredDirectory))
	if err := store.FS.Rename(store.directory, retiredDirectory); err != nil {
		return err
	}
	return files.SyncDirectory(store.FS, parent)
}

func (store *storeNode) makeOpenError(err error) error {
	return fmt.Errorf("open the database in %s: %w (if its files are damaged, move that directory aside to rejoin as an empty store; "+
		"a start after --store-lost-timeout does that, unless a range needs the store)", store.directory, err)
}

func (store *storeNode) openAndServe(ctx context.Context) (err error) {
	fileSystem := store.FS
	if err := fileSystem.MkdirAll(store.directory, 0o700); err != nil {
		return err
	}
	if err := files.SyncDirectory(fileSystem, store.Node.DataDirectory); err != nil {
		return err
	}
	store.diskSpace = newDiskSpaceGuard(fileSystem, store.directory, store.Logger, ctx.Done())
	store.diskSpace.diskLimit = store.Limits.Disk
	_, _ = store.diskSpace.measureFreeSpace()
	blockCache := pebble.NewCache(cmp.Or(store.CacheBytes, defaultCacheBytes))
	defer blockCache.Unref()
	pebbleOptions := makePebbleOptions(store.diskSpace, blockCache, store.Logger)
	store.damage = loadDatabaseDamage(fileSystem, store.directory, store.Logger)
	pebbleOptions.EventListener.DataCorruption = store.damage.handleCorruption
	// A new database would delete the tables and the segments of one that has lost its manifest.
	walNames, _ := fileSystem.List(fileSystem.PathJoin(store.directory, walDirectoryName))
	pebbleOptions.ErrorIfNotExists = len(walNames) > 0
	databaseDirectory := fileSystem.PathJoin(store.directory, "pebble")
	if err := fileSystem.MkdirAll(databaseDirectory, 0o700); err != nil {
		return err
	}
	if pebbleOptions.Lock, err = pebble.LockDirectory(databaseDirectory, store.diskSpace); err != nil {
		return fmt.Errorf("lock %s, which another process may be using: %w", databaseDirectory, err)
	}
	defer func() { err = errors.Join(err, pebbleOptions.Lock.Close()) }()
	if err := inventory.VerifyAndTrack(databaseDirectory, pebbleOptions, raftlog.MakeWALRecordKey()); err != nil {
		return store.makeOpenError(err)
	}
	if store.db, err = store.Host.OpenDatabase(databaseDirectory, pebbleOptions); err != nil {
		return store.makeOpenError(err)
	}
	defer func() { err = errors.Join(err, store.db.Close()) }()
	if err := store.registerDisk(ctx); isDatabaseDamageError(err) {
		return store.makeOpenError(err)
	} else if err != nil {
		return err
	}
	store.damage.isFatal.Store(true)
	store.service, err = dataservice.New(dataservice.Config{
		Runtime: store.runtime, DB: store.db, FS: store.diskSpace, Directory: fileSystem.PathJoin(store.directory, "files"), StoreID: store.identity.StoreID,
		Metadata: store.Meta.KV, GetBulkClient: store.Meta.GetBulkClient, Limits: store.Limits,
		Gate:        store.Meta.Gate,
		ResolveKeys: store.KV.ResolveKeys, MinCompactedVersionCount: store.MinCompactedVersionCount, MinEmptySpanCost: store.MinEmptySpanCost, Logger: store.Logger,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.service.Close()) }()
	transport := store.Host.NewTransport()
	defer transport.Close()
	proof := store.identity.Proof
	_, _ = store.diskSpace.measureFreeSpace()
	store.manager, err = replica.Open(replica.Config{
		Runtime: store.runtime, StoreID: store.identity.StoreID, ProcessID: store.Meta.GetProcessID(), DB: store.db, PebbleOptions: pebbleOptions, FS: store.diskSpace,
		WAL: store.identity.WAL, RestartProof: proof.RestartProof, StartSequences: store.identity.StartSequences, IsDatabaseDamaged: store.damage.isFound.Load,
		MaxLogBytes: store.MaxLogBytes, MaxSnapshotBatchBytes: store.MaxSnapshotBatchBytes, GetDiskUsage: store.diskSpace.lastUsage.Load,
		ScratchDirectory: fileSystem.PathJoin(store.directory, "snapshots"), StateMachine: store.service.GetStateMachine(),
		Transport: fencedTransport{transport, store.identity.Fences}, FlushResponses: store.service.FlushResponses, RecordSync: store.Limits.Disk.RecordSync,
		LocateStores: store.locateStores, LookupRanges: store.lookupRanges, GetTimestamp: store.Meta.GetTimestamp, Logger: store.Logger,
	})
	if err != nil {
		return fmt.Errorf("load the replicas: %w", err)
	}
	store.diskSpace.manager.Store(store.manager)
	store.diskSpace.service.Store(store.service)
	store.identity.EnableProofs()
	transport.SetManager(store.manager)
	store.service.SetRanges(store.manager)
	scrub := databaseScrub{store.db, pebbleOptions, databaseDirectory, store.damage}
	return store.serveRequests(ctx, Services{Transport: transport, Manager: store.manager, Data: store.service, BlockCache: blockCache, scrub: scrub, growMemTables: func() error {
		if usage, err := fileSystem.GetDiskUsage(store.directory); err == nil && usage.AvailBytes < 2*minAvailableBytes {
			return nil
		}
		return growMemTables(store.db)
	}})
}

func (store *storeNode) serveRequests(ctx context.Context, services Services) error {
	// The tasks outlive ctx by the hand-over.
	taskContext, stopTasks := context.WithCancel(context.WithoutCancel(ctx))
	defer stopTasks()
	ctx, stopWaiting := context.WithCancel(ctx)
	defer stopWaiting()
	group, taskContext := concurrency.NewGroup(taskContext, store.runtime, 0)
	heartbeat := newHeartbeatSender(store)
	for _, runTask := range []func(context.Context) error{
		store.manager.Run, store.service.Run, heartbeat.maintainDisk, heartbeat.sendPeriodically, heartbeat.collectReports, heartbeat.dropKeyspaces,
		func(ctx context.Context) error { return store.Host.Serve(ctx, services) },
	} {
		group.Go(func() error {
			defer stopWaiting()
			return runTask(taskContext)
		})
	}
	group.Go(func() error {
		store.markReadyAfterRecovery(taskContext, heartbeat.isAcknowledged)
		return nil
	})
	_ = store.runtime.NewEvent().Wait(ctx)
	handOverContext, cancel := store.runtime.WithTimeout(taskContext, handOverTimeout)
	store.manager.HandOverLeadership(handOverContext)
	cancel()
	stopTasks()
	if err := group.Wait(); err != nil {
		return err
	}
	return store.identity.RecordCleanStop()
}

// markReadyAfterRecovery delays readiness until the replicas can vote, so that a rolling restart
// that waits for it never takes two voters of a range out at once.
func (store *storeNode) markReadyAfterRecovery(ctx context.Context, isAcknowledged concurrency.Event) {
	if isAcknowledged.Wait(ctx) != nil {
		return
	}
	const pollInterval = 5 * time.Millisecond
	for startTime := concurrency.GetMonotonicTime(store.runtime); store.manager.GetRecoveringCount() > 0; {
		if concurrency.GetElapsedTime(store.runtime, startTime) > recoveryReportDelay {
			store.Host.ReportProblem("some replicas cannot vote until they have heard from other stores; `rangefill cluster status` names those and the next step")
		}
		if concurrency.Sleep(ctx, store.runtime, pollInterval) != nil {
			return
		}
	}
	store.Host.ReportProblem("")
	store.Logger.Info("store is serving", slog.Uint64("store_id", store.identity.StoreID))
	store.Host.MarkReady()
}

func (store *storeNode) lookupRanges(ctx context.Context, span *pb.Span) (descriptors []*pb.RangeDescriptor) {
	// A failed lookup is repeated later.
	response, _ := store.Meta.LookupRanges(ctx, &pb.LookupRangesRequest{Span: span})
	for _, report := range response.GetRanges() {
		descriptors = append(descriptors, report.Route.Range)
	}
	return descriptors
}

func (store *storeNode) locateStores(ctx context.Context, key []byte) (storeIDs []uint64) {
	for _, descriptor := range store.lookupRanges(ctx, &pb.Span{StartKey: key, EndKey: keys.MakeSuccessor(key)}) {
		for _, member := range descriptor.Replicas {
			storeIDs = append(storeIDs, member.StoreId)
		}
	}
	return storeIDs
}
