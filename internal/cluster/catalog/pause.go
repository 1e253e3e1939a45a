package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/keys"
)

// The timeout of a pause limits how long a switch delays a statement. Safety does not depend on it.
const (
	minPauseTimeout = 750 * time.Millisecond
	maxPauseTimeout = 10 * time.Second
)

// maxFailureCount is the number of failed attempts after which a statement's switch fails. That of a job continues.
const maxFailureCount = 8

// Pause adapts the timeouts over the attempts of one switch. The zero value precedes the first attempt.
type Pause struct {
	// FailureCount is the number of attempts that have failed after they delayed statements.
	FailureCount int
	// writerDuration is the longest wait for writers. It excludes write delays, for whose end a writer's client may be waiting.
	writerDuration time.Duration
	// pauseDuration is how long the last pause took that failed without a writer.
	pauseDuration time.Duration
}

func (pause *Pause) getTimeout() time.Duration {
	return min(max(2*pause.pauseDuration, minPauseTimeout), maxPauseTimeout)
}

func (pause *Pause) getWriteDelayTimeout() time.Duration {
	return max(3*pause.writerDuration, min(minPauseTimeout<<min(pause.FailureCount, maxFailureCount), maxPauseTimeout))
}

func (pause *Pause) recordFailure(table Table, duration time.Duration, hadWriters bool) {
	if pause.FailureCount++; hadWriters {
		pause.writerDuration = max(pause.writerDuration, duration.Round(time.Millisecond))
	} else {
		pause.pauseDuration = duration.Round(time.Millisecond)
	}
	slog.Info("repeating the switch of a table", "table", table.GetQualifiedName(), "reason", pause.DescribeFailure())
}

// DescribeFailure tells an operator why the switch is repeated. It requires FailureCount > 0.
func (pause *Pause) DescribeFailure() string {
	return fmt.Sprintf("attempt %d of the switch failed; write transactions took %s to end, so the next delays new writers for up to %s, and then all statements for up to %s",
		pause.FailureCount, pause.writerDuration, pause.getWriteDelayTimeout(), pause.getTimeout())
}

// cancelPauses lets statements resume on paused versions whose switch will not be published. If it fails, the pauses time out.
func (catalog *Catalog) cancelPauses(ctx context.Context, pausedVersions []Table) {
	ctx, cancel := catalog.runtime.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	_ = catalog.runInParallel(ctx, len(pausedVersions), func(ctx context.Context, index int) error {
		key := makeIDKey(pausePrefix, pausedVersions[index].TableId)
		_, _, err := catalog.commitOperations(ctx, []metakv.Condition{metakv.RequireModifiedAt(key, pausedVersions[index].Revision)}, metakv.Delete(key))
		return err
	})
}

// pausedError rejects an Access with MayHoldRowLocks.
type pausedError struct{ name tableName }

func (err *pausedError) Error() string {
	return fmt.Sprintf("%v: %s.%s is paused for a switch", ErrSchemaChanged, err.name.database, err.name.table)
}

func (*pausedError) Unwrap() error { return ErrSchemaChanged }

// WaitForPause returns once the pause or the write delay that failed a statement with cause has ended, or at once for any other cause.
// timeout is that of Access.LockWaitTimeout.
func (manager *LeaseManager) WaitForPause(ctx context.Context, cause error, timeout time.Duration) error {
	paused, isPaused := errors.AsType[*pausedError](cause)
	if !isPaused {
		return nil
	}
	access := Access{Database: paused.name.database, Table: paused.name.table, LockWaitTimeout: timeout}
	if err := manager.waitForWriteDelay(ctx, access); err != nil {
		return err
	}
	// The statement's next attempt reports an error that persists.
	if lease, err := manager.acquireLease(ctx, access); err == nil {
		lease.Release()
	}
	return nil
}

// waitForSwitch delays a lease on a paused version. It reports whether the version may have been replaced meanwhile.
func (manager *LeaseManager) waitForSwitch(ctx context.Context, name tableName, table Table) (isReplaced bool, err error) {
	if !table.IsPaused {
		return false, nil
	}
	manager.condition.Lock()
	manager.pausedNames[name] = true
	manager.condition.Broadcast()
	manager.condition.Unlock()
	catalog, tableKey := manager.catalog, makeIDKey(tablePrefix, table.TableId)
	timestamp, err := catalog.cluster.GetTimestamp(ctx)
	if err != nil {
		return false, err
	}
	// The oracle's clock may stand still, so the local one measures the rest of the pause.
	startUptime := catalog.runtime.GetUptime() - keys.GetWallTime(timestamp).Sub(keys.GetWallTime(table.ActivationTimestamp))
	for {
		// The key is absent, which gives 0, after a grant to another gateway and after cancelPauses.
		timeoutMilliseconds, err := metakv.GetNumber(ctx, catalog.store, makeIDKey(pausePrefix, table.TableId))
		remaining := startUptime + time.Duration(timeoutMilliseconds)*time.Millisecond - catalog.runtime.GetUptime()
		if err != nil || remaining <= 0 {
			return false, err
		}
		catalog.waitForChange(ctx, tableKey, table.Revision, min(remaining, minPauseTimeout))
		if entry, err := catalog.store.Get(ctx, tableKey); err != nil || entry.ModRevision != table.Revision {
			return true, err
		}
	}
}
