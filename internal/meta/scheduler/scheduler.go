// Package scheduler keeps ranges neither large nor tiny, fully replicated, spread over zones and balanced by count and load, and
// decides when a store is lost.
//
// Invariants:
//   - It runs at most one operation per range, and a bounded number per store, the most urgent first. Moves yield to
//     statements, but a store with a queued repair starts no pause.
//   - Its only durable state is the merge limits. Each operation is checked by the range's own Raft group, so an
//     outdated directory or a second scheduler costs only work.
//   - No timer gives up a store's data. Only RemoveStore accepts a loss.
package scheduler

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/meta/directory"
	"rangefill/internal/meta/rangeadmin"
	"rangefill/internal/meta/registry"
	"rangefill/internal/platform/concurrency"
)

const (
	minPassInterval = 500 * time.Millisecond
	// passDutyDivisor limits planning to a twentieth of one core.
	passDutyDivisor = 20
	// maxPassInterval keeps a refill of the repair queue, or a pause, from delaying the next pass by 20 times as much.
	maxPassInterval = 3 * time.Second
	// idlePassInterval catches the changes that have no version, such as free disk space.
	idlePassInterval = 30 * time.Second
	// cycleDelayPerRange follows a cycle without work, since any traffic changes the sizes in the directory.
	cycleDelayPerRange = 500 * time.Microsecond
	// warmUpDuration lets the stores refill the directory before its counts are used for balancing.
	warmUpDuration = 10 * time.Second
	// A directory that gains minFillRangeCount ranges between two passes is still being filled.
	minFillRangeCount = 1000
	// reportDelay is the time in which the directory learns the result of an operation.
	reportDelay = time.Second
	// retryDelay is the pause for a range after a failed operation.
	retryDelay       = 5 * time.Second
	operationTimeout = 5 * time.Minute
)

var (
	operationCount = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "rangefill_meta_scheduler_operations_total", Help: "Finished scheduler operations.",
	}, []string{"reason", "result"})
	passSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "rangefill_meta_scheduler_pass_seconds", Help: "Time to plan one pass.",
		Buckets: prometheus.ExponentialBuckets(100e-6, 4, 9),
	})
)

var errDeadReceiver = errors.New("the store that would receive the replica or the leadership is dead")

// Options are the scheduler's targets.
type Options struct {
	ReplicaCount     int
	RangeMaxBytes    uint64
	StoreLostTimeout time.Duration
	// MergeDelay is the time for which a range must be unchanged before it is merged.
	MergeDelay time.Duration
}

// Config holds a scheduler's dependencies.
type Config struct {
	Options
	Runtime   concurrency.Runtime
	Store     metakv.Store
	Directory *directory.Directory
	Registry  *registry.Registry
	Admin     *rangeadmin.Admin
	// ListKeyspaces returns the keyspaces that are in use, and so must be in the directory.
	ListKeyspaces func() []uint32
	Logger        *slog.Logger
}

// Scheduler is safe for concurrent use.
type Scheduler struct {
	config          Config
	mergeLimits     *metakv.Mirror
	shardCounts     atomic.Pointer[map[uint32]uint32]
	requestedSplits *concurrency.Queue[*operation]
	// hasTraffic is true if a store had foreground requests at the last pass.
	hasTraffic atomic.Bool

	// removalMutex makes the check and the change of one removal step atomic.
	removalMutex concurrency.Mutex
	// firstHoleTime is when a removal began to wait for a hole in the directory.
	firstHoleTime time.Time

	mutex   sync.Mutex
	pending map[uint64]*operation
}

// New returns a scheduler that is idle until Run.
func New(config Config) *Scheduler {
	return &Scheduler{
		config: config, removalMutex: concurrency.NewMutex(config.Runtime), pending: map[uint64]*operation{},
		mergeLimits:     metakv.NewMirror(config.Runtime, config.Store, metakv.MergeLimitPrefix, nil),
		requestedSplits: concurrency.NewQueue[*operation](config.Runtime, maxRequestedSplitCount),
	}
}

// SetShardCounts takes ownership of a map from the id of each sharded keyspace to its shard count. No range is balanced or merged before the first call.
func (scheduler *Scheduler) SetShardCounts(shardCounts map[uint32]uint32) {
	scheduler.shardCounts.Store(&shardCounts)
}

// Run plans and executes operations until ctx ends.
func (scheduler *Scheduler) Run(ctx context.Context) {
	executions := concurrency.NewWaitGroup(scheduler.config.Runtime)
	defer executions.Wait()
	executions.Go(func() { scheduler.detectLostStores(ctx) })
	executions.Go(func() { scheduler.mergeLimits.Run(ctx) })
	executions.Go(func() { scheduler.recordMergeLimits(ctx) })
	executions.Go(func() { scheduler.runRequestedSplits(ctx) })
	queues, selector, busyTimes := scheduler.makeStoreQueues(ctx, executions), &rangeSelector{windowLength: defaultWindowLength}, map[uint64]time.Time{}
	lastFillTime, lastRangeCount := concurrency.GetMonotonicTime(scheduler.config.Runtime), 0
	var lastPassTime time.Time
	var directoryVersion, storeVersion uint64
	hasWork := true
	for interval := minPassInterval; concurrency.Sleep(ctx, scheduler.config.Runtime, interval) == nil; {
		// The pending operations are read first: one that ends meanwhile is then still counted.
		scheduler.mutex.Lock()
		pending := maps.Clone(scheduler.pending)
		scheduler.mutex.Unlock()
		snapshot := scheduler.config.Directory.TakeSnapshot()
		currentStoreVersion, _ := scheduler.config.Registry.GetAddresses(storeVersion)
		stores := scheduler.config.Registry.ListStores()
		// Loads have no version.
		hasWork = hasWork || len(collectRangeLoads(stores)) > 0 && concurrency.GetElapsedTime(scheduler.config.Runtime, lastPassTime) > loadCooldown/4
		if selector.isAtStartOfCycle() {
			cycleDelay := idlePassInterval
			if snapshot.Version != directoryVersion {
				cycleDelay = min(time.Duration(lastRangeCount)*cycleDelayPerRange, idlePassInterval)
			}
			if !hasWork && currentStoreVersion == storeVersion && concurrency.GetElapsedTime(scheduler.config.Runtime, lastPassTime) < cycleDelay {
				continue
			}
			directoryVersion, storeVersion, hasWork = snapshot.Version, currentStoreVersion, false
		}
		lastPassTime = concurrency.GetMonotonicTime(scheduler.config.Runtime)
		rangeCount := scheduler.config.Directory.GetRangeCount()
		if rangeCount >= lastRangeCount+minFillRangeCount {
			lastFillTime = lastPassTime
		}
		lastRangeCount = rangeCount
		pass := planner{
			options: scheduler.config.Options, now: lastPassTime, pending: pending, selector: selector, busyTimes: busyTimes, getMergeLimit: scheduler.getMergeLimit,
		}
		if shardCounts := scheduler.shardCounts.Load(); shardCounts != nil {
			pass.shardCounts, pass.shouldBalance = *shardCounts, concurrency.GetElapsedTime(scheduler.config.Runtime, lastFillTime) > warmUpDuration
		}
		scheduler.hasTraffic.Store(slices.ContainsFunc(stores, func(store registry.Store) bool {
			return store.IsAlive && store.Statistics.GetForegroundP99Microseconds() > 0
		}))
		pass.planOperations(scheduler.config.Directory, stores)
		passSeconds.Observe(concurrency.GetElapsedTime(scheduler.config.Runtime, lastPassTime).Seconds())
		interval = min(max(minPassInterval, passDutyDivisor*concurrency.GetElapsedTime(scheduler.config.Runtime, lastPassTime)), maxPassInterval)
		hasWork = hasWork || pass.hasDeferredWork || len(pass.pending) > 0

		for _, operation := range pass.operations {
			if scheduler.tryAddPending(operation) {
				queues.addOperation(operation)
			}
		}
	}
}

func (scheduler *Scheduler) makeStoreQueues(ctx context.Context, tasks *concurrency.WaitGroup) (queues *storeQueues) {
	runtime := scheduler.config.Runtime
	return newStoreQueues(tasks, func() int { return getSlotCount(scheduler.hasTraffic.Load()) }, func(operation *operation) {
		if ctx.Err() != nil {
			return
		}
		startUptime := runtime.GetUptime()
		err := scheduler.executeOperation(ctx, operation)
		if pause := operation.computePause(runtime.GetUptime()-startUptime, scheduler.hasTraffic.Load()); pause > 0 && !queues.hasUrgentOperation(operation.storeID) {
			_ = concurrency.Sleep(ctx, runtime, pause)
		}
		tasks.Go(func() { scheduler.finishOperation(ctx, operation, err) })
	})
}

// tryAddPending reports false if one of the operation's ranges has another operation.
func (scheduler *Scheduler) tryAddPending(operation *operation) bool {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	if slices.ContainsFunc(operation.listRangeIDs(), func(rangeID uint64) bool { return scheduler.pending[rangeID] != nil }) {
		return false
	}
	for _, rangeID := range operation.listRangeIDs() {
		scheduler.pending[rangeID] = operation
	}
	return true
}

// finishOperation leaves the operation pending until the directory shows its result, or it may be retried.
func (scheduler *Scheduler) finishOperation(ctx context.Context, operation *operation, err error) {
	rangeID, delay, result := operation.route.Range.RangeId, reportDelay, "success"
	if err != nil {
		delay, result = retryDelay, "failure"
		scheduler.config.Logger.Debug("scheduler operation failed", "reason", operation.reason, "range_id", rangeID, "error", err)
	}
	operationCount.WithLabelValues(string(operation.reason), result).Inc()
	_ = concurrency.Sleep(ctx, scheduler.config.Runtime, delay)
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	for _, rangeID := range operation.listRangeIDs() {
		delete(scheduler.pending, rangeID)
	}
}

// hasDeadReceiver reports whether operation gives the leadership or a new replica to a dead store.
func (scheduler *Scheduler) hasDeadReceiver(operation *operation) bool {
	isReceiver := operation.isLeaderTransfer() || operation.route.Range.FindReplica(operation.storeID) == nil
	return isReceiver && !slices.ContainsFunc(scheduler.config.Registry.ListStores(), func(store registry.Store) bool {
		return store.StoreId == operation.storeID && store.IsAlive
	})
}

func (scheduler *Scheduler) executeOperation(ctx context.Context, operation *operation) (err error) {
	// The operation may have been queued for a long time.
	current := scheduler.config.Directory.Lookup(operation.route.Range.Span, 1, false)
	if len(current) == 0 || current[0].Route.Range.Epoch != operation.route.Range.Epoch {
		return rangeadmin.ErrRangeChanged
	}
	if scheduler.hasDeadReceiver(operation) {
		return errDeadReceiver
	}
	ctx, cancel := scheduler.config.Runtime.WithTimeout(ctx, operationTimeout)
	defer cancel()
	switch admin, route := scheduler.config.Admin, current[0].Route; operation.reason {
	case reasonSplit:
		_, err = admin.SplitEvenly(ctx, route, operation.partCount)
	case reasonMerge:
		err = admin.Merge(ctx, route, operation.rightRoute)
	case reasonSplitLoad, reasonSplitShard:
		_, err = admin.Split(ctx, route, [][]byte{operation.splitKey})
	case reasonBalanceLeader, reasonSpreadLoad:
		err = admin.TransferLeader(ctx, route, operation.storeID)
	default:
		err = operation.executeMove(ctx, admin, route)
	}
	return err
}
