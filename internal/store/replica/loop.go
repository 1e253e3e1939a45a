package replica

import (
	"context"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"rangefill/internal/rpc/pb"
)

// requestTimeoutTicks bounds a proposal or a read.
const requestTimeoutTicks = 50

// storageFailure is the panic with which the event loop abandons an iteration.
type storageFailure struct{ err error }

// requireSuccess stops the manager after a local storage error. Only the event loop may call it.
// Continuing would let the state in memory diverge from the state on disk.
func requireSuccess(err error) {
	if err != nil {
		panic(storageFailure{err})
	}
}

// runIteration returns false after a storage failure. The caller then keeps the role of the event loop for ever.
func (manager *Manager) runIteration(events []func()) (isSuccessful bool) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case storageFailure:
			manager.stop(fmt.Errorf("replication: %w", cause.err))
		default:
			panic(cause)
		}
	}()
	startTime := time.Now()
	for _, handleEvent := range events {
		handleEvent()
	}
	// Events come before the tick, so that a process that was starved of CPU reads its peers'
	// messages before it counts their silence.
	if manager.isTickDue {
		manager.isTickDue = false
		manager.handleTick()
	}
	manager.finishIteration()
	loopBusyCounter.Add(time.Since(startTime).Seconds())
	return true
}

func (manager *Manager) finishIteration() {
	for index := 0; index < len(manager.dirtyReplicas); index++ {
		manager.dirtyReplicas[index].processPendingWork()
	}
	clear(manager.dirtyReplicas)
	manager.dirtyReplicas = manager.dirtyReplicas[:0]
	manager.flushPeers()
	manager.advanceCheckpoint()
	manager.commitBatch()
	manager.requestSync(&manager.walSyncer)
	manager.requestSync(&manager.databaseSyncer)
	manager.scheduleDeferredWork()
}

// commitBatch makes the event loop's writes visible, without waiting for the disk.
func (manager *Manager) commitBatch() {
	if manager.batch.Empty() {
		return
	}
	requireSuccess(manager.batch.Commit(pebble.NoSync))
	requireSuccess(manager.batch.Close())
	manager.batch = manager.config.DB.NewBatch()
}

func (manager *Manager) handleTick() {
	manager.walSyncer.countWaitTick()
	manager.databaseSyncer.countWaitTick()
	if manager.isSyncOverdue() {
		if !manager.isDiskStalled.Swap(true) {
			manager.config.Logger.Warn("disk sync is stalled; the store stops serving until it completes")
			for replica := range manager.awakeReplicas {
				replica.failRequests(manager.makeStallError())
			}
		}
		return
	}
	manager.tick++
	manager.tickPeers()
	manager.tickTasks()
	manager.expireEarlyMessages()
	manager.wakeDeferredReplicas()
	for replica := range manager.awakeReplicas {
		replica.handleTick()
	}
	manager.auditNextReplica()
	manager.publishRecoveryReport()
	awakeReplicaGauge.Set(float64(len(manager.awakeReplicas)))
	recoveringReplicaGauge.Set(float64(manager.GetRecoveringCount()))
}

func (manager *Manager) makeStallError() *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_NOT_LEADER, "the disk of store_id=%d is stalled", manager.config.StoreID)
}

// waitForItems returns false once the manager stops.
func (manager *Manager) waitForItems(queue *mailbox[func()]) bool {
	select {
	case <-queue.isReady:
		return true
	case <-manager.lifetime.Done():
		return false
	}
}

// callLoop runs start in the event loop and waits until it, or something that it has arranged,
// calls finish. Only the first call of finish counts. After an error start may still run.
func callLoop[Result any](ctx context.Context, manager *Manager, start func(finish func(Result))) (Result, error) {
	results := make(chan Result, 1)
	manager.events.postEvents(func() {
		start(func(result Result) {
			select {
			case results <- result:
			default:
			}
		})
	})
	var zero Result
	select {
	case result := <-results:
		return result, nil
	case <-ctx.Done():
		return zero, ctx.Err()
	case <-manager.lifetime.Done():
		return zero, ErrStopped
	}
}

// runInLoop runs task in the event loop and returns its rejection.
func (manager *Manager) runInLoop(ctx context.Context, task func() *pb.Error) *pb.Error {
	return manager.waitInLoop(ctx, func(finish func(*pb.Error)) { finish(task()) })
}

// waitInLoop is callLoop for operations whose only result is a rejection.
func (manager *Manager) waitInLoop(ctx context.Context, start func(finish func(*pb.Error))) *pb.Error {
	rejection, err := callLoop(ctx, manager, start)
	if err != nil {
		return manager.makeUnavailableError(err)
	}
	return rejection
}

func (manager *Manager) makeUnavailableError(cause error) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "store_id=%d: %v", manager.config.StoreID, cause)
}

// Sync returns once everything committed to the database before the call is durable. A slow call
// counts as a disk stall.
func (manager *Manager) Sync(ctx context.Context) error {
	return manager.syncDatabase(ctx).AsError()
}

func (manager *Manager) syncDatabase(ctx context.Context) *pb.Error {
	return manager.waitInLoop(ctx, func(finish func(*pb.Error)) {
		manager.databaseSyncer.runAfterSync(true, func() { finish(nil) })
	})
}

func (manager *Manager) withTickTimeout(ctx context.Context, tickCount int) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, time.Duration(tickCount)*manager.config.TickInterval)
}

func (manager *Manager) allocateID() uint64 {
	manager.nextID++
	return manager.nextID
}
