package catalog

// A write delay ends the overlapping writers of a table before its pause, and delays no reader. Safety does not depend on it.
//
// Only a transaction without pins waits, so no writer of the table waits for a row of a delayed one. A transaction with
// pins continues, and its gateway then delays the transactions that start with the same table.

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	// writeDelayPrefix holds, under the etcd lease of each switch, a pb.Table whose ChildTables name the delayed tables.
	writeDelayPrefix = catalogPrefix + "write-delays/"
	// writeDelayTTL is how long a write delay outlives its process.
	writeDelayTTL = 4 * time.Second
)

// startWriteDelay delays the new writers of tables until endDelay is called. Further calls of that have no effect.
func (catalog *Catalog) startWriteDelay(ctx context.Context, tables []Table) (endDelay func(), _ error) {
	session, err := metakv.NewSession(ctx, catalog.runtime, catalog.store, writeDelayTTL)
	if err != nil {
		return nil, err
	}
	record, isEnded := new(pb.Table), new(atomic.Bool)
	endDelay = func() {
		if !isEnded.Swap(true) {
			closeContext, cancel := catalog.runtime.WithTimeout(context.WithoutCancel(ctx), writeDelayTTL)
			defer cancel()
			// If this fails, the lease expires.
			_ = session.Close(closeContext)
		}
	}
	for _, table := range tables {
		record.ChildTables = append(record.ChildTables, table.GetTableName())
	}
	value, _ := record.MarshalVT() // A Table always encodes.
	_, _, err = catalog.commitOperations(ctx, nil, metakv.PutWithLease(makeIDKey(writeDelayPrefix, uint64(session.GetLease())), value, session.GetLease()))
	if err != nil && !errors.Is(err, metakv.ErrLeaseNotFound) {
		endDelay()
		return nil, err
	}
	return endDelay, nil
}

// drainWriters publishes tables again until no writer has retained the previous versions, and returns the last ones.
// If writers remain after timeout, it calls endDelay, and returns once those have ended.
func (catalog *Catalog) drainWriters(ctx context.Context, tables []Table, conditions []metakv.Condition, timeout time.Duration, endDelay func()) (_ []Table, isDrained bool, err error) {
	for deadline := catalog.runtime.GetUptime() + timeout; ; {
		if tables, err = catalog.republishTables(ctx, tables, false, change{conditions: slices.Clone(conditions)}); err != nil {
			return nil, false, err
		}
		waitContext, cancel := catalog.runtime.WithTimeout(ctx, max(deadline-catalog.runtime.GetUptime(), minPauseTimeout))
		hadWriters, err := catalog.waitForWriters(waitContext, tables)
		isExpired := waitContext.Err() != nil && ctx.Err() == nil
		if cancel(); isExpired || err == nil && hadWriters && catalog.runtime.GetUptime() > deadline {
			endDelay()
			_, err = catalog.waitForWriters(ctx, tables)
			return tables, false, err
		}
		if err != nil || !hadWriters {
			return tables, true, err
		}
	}
}

// writeDelay is a gateway's state for one key under writeDelayPrefix.
type writeDelay struct {
	// switchedNames are in the key. A transaction has written each of precedingNames before one of them.
	switchedNames, precedingNames map[tableName]bool
}

// updateWriteDelay applies a change of a key under writeDelayPrefix. The caller holds the mutex.
func (manager *LeaseManager) updateWriteDelay(entry metakv.Entry) {
	delete(manager.writeDelays, entry.Key)
	record := new(pb.Table)
	if err := record.UnmarshalVT(entry.Value); err != nil {
		slog.Warn("ignoring a write delay", "key", entry.Key, "error", err)
	} else if entry.Exists() {
		delay := writeDelay{switchedNames: map[tableName]bool{}, precedingNames: map[tableName]bool{}}
		for _, name := range record.ChildTables {
			delay.switchedNames[makeTableName(name.Database, name.Name)] = true
		}
		manager.writeDelays[entry.Key] = delay
	}
	manager.hasWriteDelays.Store(len(manager.writeDelays) > 0)
	manager.condition.Broadcast()
}

// isWriteDelayed requires the mutex.
func (manager *LeaseManager) isWriteDelayed(name tableName) bool {
	for _, delay := range manager.writeDelays {
		if delay.switchedNames[name] || delay.precedingNames[name] {
			return true
		}
	}
	return false
}

// waitForWriteDelay precedes a transaction's pin of a table.
func (manager *LeaseManager) waitForWriteDelay(ctx context.Context, access Access) error {
	if !manager.hasWriteDelays.Load() {
		return nil
	}
	name := makeTableName(access.Database, access.Table)
	manager.condition.Lock()
	if first := access.FirstPinnedTable; first != nil {
		for _, delay := range manager.writeDelays {
			if delay.switchedNames[name] {
				delay.precedingNames[makeTableName(first.Database, first.Name)] = true
			}
		}
	}
	mustWait := access.FirstPinnedTable == nil && manager.isWriteDelayed(name)
	manager.condition.Unlock()
	switch {
	case !mustWait:
		return nil
	case access.MayHoldRowLocks:
		return &pausedError{name}
	}
	defer concurrency.BeginWait(ctx)()
	return manager.catalog.waitWithTimeout(ctx, access.LockWaitTimeout, func(ctx context.Context) error {
		manager.condition.Lock()
		defer manager.condition.Unlock()
		return manager.condition.WaitUntil(ctx, func() bool { return !manager.isWriteDelayed(name) })
	})
}
