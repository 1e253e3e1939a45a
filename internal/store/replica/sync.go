package replica

// Ordinary appends become durable through the WAL, and everything else through Pebble's
// write-ahead log. Each has its own syncer, so that an append never waits for a sync of applied data.

import (
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	// diskStallTicks is the duration of a sync after which the store falls silent, so that its
	// peers replace its leaders.
	diskStallTicks = 20
	// maxSavedLogsPerIteration spreads a checkpoint over iterations.
	maxSavedLogsPerIteration = 16
)

// syncer batches the syncs of one file.
type syncer struct {
	queue *mailbox[func()]

	// The remaining fields belong to the event loop.

	// callbacks wait for a sync that has not been requested yet.
	callbacks     []func()
	isUrgent      bool
	pendingCount  int
	waitTickCount int
}

// checkpointState belongs to the event loop. A checkpoint saves to Pebble the logs that depend on
// a retired file of the WAL, so that the file can be reused.
type checkpointState struct {
	// replicasInWAL have used the WAL since their last checkpoint.
	replicasInWAL []*replica
	// unsavedCount of those, from the first, belong to the running checkpoint.
	unsavedCount    int
	isCheckpointDue bool
}

// runAfterSync calls callback in the event loop once all writes to the file so far are durable.
// Callbacks run in order. Unless one is urgent, the sync waits for the deferral timer.
func (syncer *syncer) runAfterSync(isUrgent bool, callback func()) {
	syncer.callbacks = append(syncer.callbacks, callback)
	syncer.isUrgent = syncer.isUrgent || isUrgent
}

func (manager *Manager) requestSync(syncer *syncer) {
	callbacks := syncer.callbacks
	if len(callbacks) == 0 || !syncer.isUrgent && !manager.isDeferralOver {
		return
	}
	syncer.callbacks, syncer.isUrgent = nil, false
	syncer.pendingCount++
	syncer.queue.putItems(func() {
		syncer.pendingCount--
		syncer.waitTickCount = 0
		manager.isDiskStalled.Store(manager.isSyncOverdue())
		for _, callback := range callbacks {
			callback()
		}
	})
}

func (manager *Manager) isSyncOverdue() bool {
	return max(manager.walSyncer.waitTickCount, manager.databaseSyncer.waitTickCount) >= diskStallTicks
}

func (syncer *syncer) countWaitTick() {
	if syncer.pendingCount > 0 {
		syncer.waitTickCount++
	}
}

// runSyncer calls syncFile once for all iterations that have queued a callback.
func (manager *Manager) runSyncer(syncer *syncer, syncFile func() error) {
	var callbacks []func()
	for manager.waitForItems(syncer.queue) {
		if callbacks = syncer.queue.takeItems(callbacks, math.MaxInt); len(callbacks) == 0 {
			continue
		}
		startTime := time.Now()
		if err := syncFile(); err != nil {
			manager.stop(fmt.Errorf("sync log: %w", err))
			return
		}
		syncDurationHistogram.Observe(time.Since(startTime).Seconds())
		manager.events.addEvents(callbacks...)
		manager.ProcessEvents()
	}
}

func (manager *Manager) syncWAL() error {
	hasRetiredFile, err := manager.wal.Sync()
	if hasRetiredFile {
		manager.events.addEvents(func() { manager.isCheckpointDue, manager.unsavedCount = true, len(manager.replicasInWAL) })
	}
	return err
}

func (manager *Manager) advanceCheckpoint() {
	if !manager.isCheckpointDue {
		return
	}
	count := min(manager.unsavedCount, maxSavedLogsPerIteration)
	for _, replica := range manager.replicasInWAL[:count] {
		replica.isInWAL = false
		if replica.isActive() && !replica.log.IsSaved() {
			requireSuccess(replica.log.Save(manager.batch))
			replica.evictEntries()
		}
	}
	manager.replicasInWAL = slices.Delete(manager.replicasInWAL, 0, count)
	if manager.unsavedCount -= count; manager.unsavedCount > 0 {
		return
	}
	manager.isCheckpointDue = false
	manager.databaseSyncer.runAfterSync(true, func() {
		manager.tasks.Go(func() {
			if err := manager.wal.RecycleFile(); err != nil {
				manager.stop(fmt.Errorf("recycle a journal file: %w", err))
			}
		})
	})
}

// syncWaiter is a callback of a replica that runs after its sync and after all earlier ones.
type syncWaiter struct {
	isSynced bool
	callback func()
}

// runAfterSync also holds back every response that the replica produces until then.
func (replica *replica) runAfterSync(syncer *syncer, callback func()) {
	waiter := &syncWaiter{callback: callback}
	replica.syncWaiters = append(replica.syncWaiters, waiter)
	syncer.runAfterSync(!replica.isFollowingLazily, func() {
		waiter.isSynced = true
		for len(replica.syncWaiters) > 0 && replica.syncWaiters[0].isSynced {
			first := replica.syncWaiters[0]
			replica.syncWaiters = slices.Delete(replica.syncWaiters, 0, 1)
			first.callback()
		}
	})
}
