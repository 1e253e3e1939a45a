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

// Pause adapts the timeout over the attempts of one switch. The zero value precedes the first attempt.
type Pause struct {
	// FailureCount is the number of attempts whose publication was rejected after the pause.
	FailureCount int
	// leaseWaitDuration is how long the last of them waited for transactions.
	leaseWaitDuration time.Duration
}

func (pause *Pause) getTimeout() time.Duration {
	if pause.leaseWaitDuration > maxPauseTimeout {
		// A longer pause would delay statements and probably fail too.
		return minPauseTimeout
	}
	return min(max(2*pause.leaseWaitDuration, minPauseTimeout), maxPauseTimeout)
}

func (pause *Pause) recordFailure(table Table, leaseWaitDuration time.Duration) {
	pause.FailureCount++
	pause.leaseWaitDuration = leaseWaitDuration.Round(time.Millisecond)
	slog.Info("repeating the switch of a table", "table", table.GetQualifiedName(), "reason", pause.DescribeFailure())
}

// DescribeFailure tells an operator why the switch is repeated. It requires FailureCount > 0.
func (pause *Pause) DescribeFailure() string {
	return fmt.Sprintf("attempt %d of the switch failed after write transactions took %s to end (limit %s); the next delays statements for up to %s",
		pause.FailureCount, pause.leaseWaitDuration, maxPauseTimeout, pause.getTimeout())
}

// cancelPauses lets statements resume on results of pauseTable whose switch will not be published. If it fails, the pauses time out.
func (catalog *Catalog) cancelPauses(ctx context.Context, pausedVersions ...Table) {
	ctx, cancel := catalog.runtime.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	for _, paused := range pausedVersions {
		if paused.Table != nil {
			key := makeIDKey(pausePrefix, paused.TableId)
			_, _, _ = catalog.commitOperations(ctx, []metakv.Condition{metakv.RequireModifiedAt(key, paused.Revision)}, metakv.Delete(key))
		}
	}
}

// pausedError rejects an Access with MayHoldRowLocks.
type pausedError struct{ name tableName }

func (err *pausedError) Error() string {
	return fmt.Sprintf("%v: %s.%s is paused for a switch", ErrSchemaChanged, err.name.database, err.name.table)
}

func (*pausedError) Unwrap() error { return ErrSchemaChanged }

// WaitForPause returns once the pause that failed a statement with cause has ended, or at once for any other cause.
func (manager *LeaseManager) WaitForPause(ctx context.Context, cause error) {
	if paused, isPaused := errors.AsType[*pausedError](cause); isPaused {
		// The statement's next attempt reports an error that persists.
		if lease, err := manager.acquireLease(ctx, Access{Database: paused.name.database, Table: paused.name.table}); err == nil {
			lease.Release()
		}
	}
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
