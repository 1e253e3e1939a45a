// Package dataservice is the data plane of a store: the KV and Bulk services, the state machine
// that replication drives, and the background collection of garbage and unused files.
//
// Invariants:
//   - A run is stored, and an ingest, seal or deletion of runs is started, only after a linearizable
//     read from meta has shown that the request's claim is live.
//   - A command is validated before it is proposed, so that no input can fail on every replica.
//   - A rejection is a pb.Error in the response. A gRPC status means a transport failure.
//   - Bulk and background work passes admission control; KV requests and small samples do not.
package dataservice

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/bulklimit"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/admission"
	"rangefill/internal/store/files"
	"rangefill/internal/store/mvcc"
	"rangefill/internal/store/replica"
	"rangefill/internal/store/timestampcache"
)

const (
	// requestTimeout bounds one wait for a quorum or for meta.
	requestTimeout = 10 * time.Second
)

// Config holds the dependencies of a Service.
type Config struct {
	Runtime concurrency.Runtime
	// DB was opened with mvcc.ConfigurePebble and at least pebble.FormatDeleteSizedAndObsolete.
	DB *pebble.DB
	FS vfs.FS
	// Directory holds only segment and run files. New creates it.
	Directory     string
	StoreID       uint64
	Metadata      metakv.Store
	GetBulkClient func(ctx context.Context, storeID uint64) (pb.BulkClient, error)
	// Gate is as in mvcc.Engine. nil = its default.
	Gate *clusterversion.Gate
	// Limits may be nil, for limits that this store shares with no other process.
	Limits *bulklimit.Limits
	// ResolveKeys routes a resolve to the current leaders of its keys.
	ResolveKeys func(ctx context.Context, request *pb.ResolveRequest) error
	// MinCompactedVersionCount and MinEmptySpanCost are as in mvcc.Engine. 0 = its default.
	MinCompactedVersionCount uint64
	MinEmptySpanCost         int
	Logger                   *slog.Logger
}

// Service is the data plane of one store.
type Service struct {
	config     Config
	runtime    concurrency.Runtime
	files      *files.Store
	engine     *mvcc.Engine
	admission  *admission.Controller
	ranges     replica.Ranges
	safePoints atomic.Pointer[pb.SafePoints]
	// replicaCount is from the last round of garbage collection.
	replicaCount atomic.Int64
	unflushed    rpc.FlushSet
	lockWaits    lockWaitTable
	loads        loadTracker
	currentReads *currentReads
	rows         *rowLocks
	resolves     *resolveQueue
	staged       stagedSegments
	// admittedBytes is the size of the uploads in createFile.
	admittedBytes atomic.Uint64
	// reclamationCount is the number of calls in useReserve.
	reclamationCount atomic.Int32
	// repairs is lossy: the next read of a damaged file requests its repair again.
	repairs            *concurrency.Queue[repairRequest]
	damagedFiles       damagedFileSet
	damageBackoff      damageBackoff
	minScrubStartTime  atomic.Pointer[time.Time]
	scrubStartTime     atomic.Pointer[time.Time]
	largeResponseSlots *concurrency.Semaphore
	warningLimit       rate.Sometimes
}

// New opens the store's files. Call SetRanges before Register and Run.
func New(config Config) (*Service, error) {
	retryUptimes, err := readDamagedFiles(config.DB)
	if err != nil {
		return nil, err
	}
	fileStore, err := files.Open(config.Runtime, config.DB, config.FS, config.Directory)
	if err != nil {
		return nil, err
	}
	if config.Limits == nil {
		config.Limits = bulklimit.NewPrivate(config.Runtime)
	}
	fileStore.Disk = config.Limits.Disk
	engine := mvcc.NewEngine(fileStore)
	engine.Gate = cmp.Or(config.Gate, engine.Gate)
	engine.MinCompactedVersionCount = cmp.Or(config.MinCompactedVersionCount, engine.MinCompactedVersionCount)
	engine.MinEmptySpanCost = cmp.Or(config.MinEmptySpanCost, engine.MinEmptySpanCost)
	return &Service{
		config:             config,
		runtime:            config.Runtime,
		files:              fileStore,
		engine:             engine,
		admission:          admission.NewController(config.Runtime, config.Limits),
		resolves:           newResolveQueue(config.Runtime),
		rows:               newRowLocks(config.Runtime),
		currentReads:       &currentReads{firstSequence: config.Runtime.Uint64()},
		repairs:            concurrency.NewQueue[repairRequest](config.Runtime, 1),
		damagedFiles:       damagedFileSet{db: config.DB, retryUptimes: retryUptimes},
		largeResponseSlots: concurrency.NewSemaphore(config.Runtime, maxLargeResponseCount),
		warningLimit:       rate.Sometimes{Interval: 5 * time.Second},
	}, nil
}

// GetStateMachine returns the state machine for the store's replicas.
func (service *Service) GetStateMachine() replica.StateMachine {
	return stateMachine{service}
}

// SetRanges connects the service to the replication layer.
func (service *Service) SetRanges(ranges replica.Ranges) {
	service.ranges = ranges
}

// Register adds the Bulk service to a gRPC server.
func (service *Service) Register(server grpc.ServiceRegistrar) {
	pb.RegisterBulkServer(server, &bulkServer{Service: service})
}

// Run runs the background work until ctx ends, and then returns nil.
func (service *Service) Run(ctx context.Context) error {
	group := concurrency.NewWaitGroup(service.runtime)
	group.Go(func() { service.admission.Run(ctx) })
	group.Go(func() { service.runRepairs(ctx) })
	group.Go(func() { service.runScrub(ctx) })
	group.Go(func() { service.runResolveTimer(ctx) })
	group.Go(func() { service.runRowSweeper(ctx) })
	group.Go(func() { service.forwardResolves(ctx) })
	service.files.RunDeletion = makeUnitRunner(ctx, service.admission.Deletions)
	group.Go(func() { service.runPeriodically(ctx, "sweep of segments failed", service.sweepSegments) })
	group.Go(func() { service.runPeriodically(ctx, "sweep of runs failed", service.sweepRuns) })
	group.Go(func() { service.runPeriodically(ctx, "garbage collection failed", service.collectGarbage) })
	group.Go(func() {
		service.runPeriodically(ctx, "reclamation of space failed", (&spaceReclaimer{Service: service}).reclaimSpace)
	})
	group.Go(func() {
		service.runPeriodically(ctx, "migration of segments failed", (&layoutMigration{Service: service}).migrateRanges)
	})
	group.Go(func() {
		service.runPeriodically(ctx, "trimming of files failed", (&fileTrimmer{Service: service}).trimFiles)
	})
	group.Wait()
	return nil
}

// Close closes the files. Run, all requests and replication must have ended.
func (service *Service) Close() error {
	return service.files.Close()
}

// EmptyFileCache frees the memory of the open segment and run files.
func (service *Service) EmptyFileCache() {
	service.files.EmptyCache()
}

// SetSafePoint records the cluster's safe point, up to which ranges may collect garbage, and the keyspaces with a lower one.
func (service *Service) SetSafePoint(safePoint uint64, keyspaces ...*pb.KeyspaceSafePoint) {
	service.safePoints.Store(&pb.SafePoints{ClusterSafePoint: safePoint, Keyspaces: keyspaces})
}

// FillStatistics sets the disk space, the build's share and the foreground load. It also sets
// is_disk_full if the store refuses bulk data.
func (service *Service) FillStatistics(statistics *pb.StoreStatistics) {
	statistics.RangeLoads = service.loads.getLoads(concurrency.GetMonotonicTime(service.runtime))
	statistics.DamagedRangeIds = service.listDamagedRangeIDs()
	load := service.admission.GetStatistics()
	statistics.BuildShare, statistics.ForegroundP99Microseconds = load.BuildShare, uint64(load.ForegroundP99.Microseconds())
	if load.BuildShare < 1 {
		statistics.LimitingResource = load.Bottleneck.String()
	}
	statistics.PeakWriteBytesPerSecond = service.files.GetPeakWriteRate()
	if info, err := service.config.FS.Stat(service.config.Directory); err == nil {
		statistics.DeviceId = info.DeviceID().String()
	}
	if usage, err := service.config.FS.GetDiskUsage(service.config.Directory); err == nil {
		statistics.CapacityBytes, statistics.AvailableBytes = usage.TotalBytes, usage.AvailBytes
		statistics.IsDiskFull = statistics.IsDiskFull || usage.AvailBytes < pb.ComputeReserveBytes(usage.TotalBytes)
	}
}

// checkDiskSpace returns ERROR_CODE_DISK_FULL if sizeBytes more would use the foreground's reserve,
// once the open files are complete.
func (service *Service) checkDiskSpace(sizeBytes uint64) error {
	sizeBytes += service.files.GetUnwrittenBytes()
	usage, err := service.config.FS.GetDiskUsage(service.config.Directory)
	if err != nil || usage.AvailBytes >= pb.ComputeReserveBytes(usage.TotalBytes)+sizeBytes {
		// A file system that reports no usage still fails a write with ENOSPC.
		return nil //nolint:nilerr
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_DISK_FULL,
		"store_id=%d: available_bytes=%d (expected >= %d); bulk data must leave a reserve for transactions, so free disk space",
		service.config.StoreID, usage.AvailBytes, pb.ComputeReserveBytes(usage.TotalBytes)+sizeBytes)
}

// makeRejection converts a possibly nil error of a request that had no effect.
func (service *Service) makeRejection(err error) *pb.Error {
	if err == nil {
		return nil
	}
	if rejection, isRejection := errors.AsType[*pb.Error](err); isRejection {
		return rejection
	}
	code := pb.ErrorCode_ERROR_CODE_UNAVAILABLE
	if errors.Is(err, syscall.ENOSPC) {
		code = pb.ErrorCode_ERROR_CODE_DISK_FULL
	}
	if !errors.Is(err, context.Canceled) && !errors.Is(err, context.DeadlineExceeded) {
		service.logWarning("request failed", err)
	}
	return pb.NewError(code, "store_id=%d: %v", service.config.StoreID, err)
}

func (service *Service) logWarning(message string, err error) {
	service.warningLimit.Do(func() { service.config.Logger.Warn(message, "error", err) })
}

// proposeCommand returns the response, or the rejection at proposal or at apply as an error.
func (service *Service) proposeCommand(ctx context.Context, header *pb.RangeHeader, command *pb.DataCommand) (*pb.KVResponse, error) {
	ctx, cancel := service.runtime.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := service.ranges.Propose(ctx, header, command)
	return convertProposalResult(header, response, err)
}

func convertProposalResult(header *pb.RangeHeader, response *pb.KVResponse, err error) (*pb.KVResponse, error) {
	switch {
	case err == nil:
		return response, response.GetError().AsError()
	case pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_UNSPECIFIED:
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "range_id=%d: %v", header.RangeId, err)
	default:
		return nil, err
	}
}

func (service *Service) openView(ctx context.Context, header *pb.RangeHeader, mode replica.ReadMode, scope timestampcache.Scope) (*replica.View, error) {
	if header == nil {
		return nil, errMissingHeader
	}
	return service.ranges.OpenView(ctx, header, mode, scope)
}

// useStaleView calls use with the local state of a range.
func (service *Service) useStaleView(ctx context.Context, header *pb.RangeHeader, use func(mvcc.View) error) error {
	view, err := service.openView(ctx, header, replica.ReadStale, timestampcache.Scope{})
	if err != nil {
		return err
	}
	return service.consumeView(view, use)
}

// consumeView calls use, closes the view and requests the repair of a file that use found damaged.
func (service *Service) consumeView(view *replica.View, use func(mvcc.View) error) error {
	defer view.Close()
	err := use(mvcc.View{State: view.State, Reader: view.Reader})
	service.requestRepair(view.State, err)
	return err
}

func makeUnitRunner(ctx context.Context, limiter *bulklimit.SlotLimit) mvcc.UnitRunner {
	return func(unit func() error) error { return limiter.RunUnit(ctx, unit) }
}
