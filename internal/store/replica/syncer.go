package replica

import (
	"fmt"
	"time"

	"rangefill/internal/store/multiraft"
	"rangefill/internal/store/raftlog"
)

// syncer serves the calls of StartSync for one target. It belongs to the event loop.
type syncer struct {
	manager *Manager
	target  multiraft.SyncTarget
	// writer is nil if every sync needs a worker.
	writer    raftlog.DurableWriter
	startTime time.Duration
}

func (syncer *syncer) startSync() {
	wal := syncer.manager.config.WAL
	syncer.startTime = syncer.manager.runtime.GetUptime()
	if syncer.target == multiraft.SyncDatabase {
		syncer.runOnWorker(func() (bool, error) { return false, wal.SyncDatabase() })
		return
	}
	if pending := wal.BeginSync(); syncer.writer == nil {
		syncer.runOnWorker(pending.WriteAndWait)
	} else {
		syncer.manager.afterFlush = func() { syncer.startWrite(pending) }
	}
}

// startWrite runs outside the event loop.
func (syncer *syncer) startWrite(pending *raftlog.PendingSync) {
	isStarted := pending.StartWrite(syncer.writer, func(isDurable bool) {
		if isDurable {
			syncer.manager.events.addEvents(syncer.finishSync)
		} else {
			syncer.runOnWorker(pending.WriteAndWait)
		}
	})
	if !isStarted {
		syncer.runOnWorker(pending.WriteAndWait)
	}
}

// runOnWorker may be called from any goroutine.
func (syncer *syncer) runOnWorker(syncTarget func() (hasRetiredFile bool, err error)) {
	manager := syncer.manager
	manager.scheduler.syncWorkers.queue.putItems(func() {
		if hasRetiredFile, err := syncTarget(); err != nil {
			manager.stopWithCause(fmt.Errorf("sync log: %w", err))
		} else if hasRetiredFile {
			manager.events.addEvents(manager.core.StartCheckpoint, syncer.finishSync)
		} else {
			manager.events.addEvents(syncer.finishSync)
		}
	})
}

func (syncer *syncer) finishSync() {
	core, duration := syncer.manager.core, syncer.manager.runtime.GetUptime()-syncer.startTime
	syncDurationHistogram.Observe(duration.Seconds())
	if syncer.target == multiraft.SyncWAL {
		core.RecordSyncDuration(uint64(max(duration.Microseconds(), 1)))
		if recordSync := syncer.manager.config.RecordSync; recordSync != nil {
			recordSync(duration)
		}
	}
	core.FinishSync(syncer.target)
}
