package sqltable

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
)

const (
	// tableLockPrefix holds TABLE_ID/write/LEASE and TABLE_ID/read/LEASE under the holder's lease.
	tableLockPrefix = "sql/table-locks/"
	tableLockTTL    = 10 * time.Second
	// lockPollInterval is the period at which a session that waits for a table lock tries again.
	lockPollInterval = 50 * time.Millisecond
)

var errTableLocked = errors.New("another session holds LOCK TABLES")

type tableAccess struct {
	tableID uint64
	isWrite bool
}

// TableLocks are the locks of one LOCK TABLES statement. A lock is a key in etcd. Its holder then
// publishes a table version with MayBeLocked and waits for the leases on older versions, so every
// statement that can still commit has seen the key, and unlocked tables cost nothing.
type TableLocks struct {
	cluster          *Cluster
	session          *metakv.Session
	isWriteByTableID map[uint64]bool
}

func makeLockPrefix(tableID uint64) string { return fmt.Sprintf("%s%d/", tableLockPrefix, tableID) }

// makeConflictPrefix returns the prefix of the locks that exclude an access.
func makeConflictPrefix(tableID uint64, isWrite bool) string {
	return makeLockPrefix(tableID) + selectValue(isWrite, "", "write/")
}

// LockTables waits until it can take all the locks at once. The caller must not hold schema leases.
func (cluster *Cluster) LockTables(ctx context.Context, isWriteByTableID map[uint64]bool) (*TableLocks, error) {
	session, err := metakv.NewSession(context.WithoutCancel(ctx), concurrency.System, cluster.Metadata, tableLockTTL)
	if err != nil {
		return nil, err
	}
	locks := &TableLocks{cluster: cluster, session: session, isWriteByTableID: isWriteByTableID}
	if err := locks.acquireAll(ctx); err != nil {
		locks.Release()
		return nil, err
	}
	return locks, nil
}

func (locks *TableLocks) acquireAll(ctx context.Context) error {
	var conditions []metakv.Condition
	var operations []metakv.Operation
	lease := locks.session.GetLease()
	for tableID, isWrite := range locks.isWriteByTableID {
		key := fmt.Sprint(makeLockPrefix(tableID), selectValue(isWrite, "write/", "read/"), lease)
		conditions = append(conditions, metakv.RequireEmptyPrefix(makeConflictPrefix(tableID, isWrite)))
		operations = append(operations, metakv.PutWithLease(key, nil, lease))
	}
	for {
		result, err := locks.cluster.Metadata.Commit(ctx, conditions, operations...)
		if err != nil {
			return err
		}
		if result.IsApplied {
			break
		}
		if err := concurrency.Sleep(ctx, concurrency.System, lockPollInterval); err != nil {
			return err
		}
	}
	for tableID := range locks.isWriteByTableID {
		if _, err := locks.cluster.Catalog.UpdateTable(ctx, tableID, func(next *pb.Table) error {
			next.MayBeLocked = true
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// Release gives the locks up. If that fails they expire, and a flag that remains costs only time.
func (locks *TableLocks) Release() {
	ctx, cancel := context.WithTimeout(context.Background(), tableLockTTL)
	defer cancel()
	_ = locks.session.Close(ctx)
	for tableID := range locks.isWriteByTableID {
		if current, err := locks.cluster.Catalog.GetTableByID(ctx, tableID); err == nil && current.MayBeLocked {
			next := current.CloneVT()
			next.MayBeLocked = false
			_, _ = locks.cluster.Catalog.PublishTable(ctx, current, next, []metakv.Condition{metakv.RequireEmptyPrefix(makeLockPrefix(tableID))})
		}
	}
}

// CheckLocks fails unless a session that holds the locks in held, which may be nil, can access a
// table. Another session's lock is a retryable error, which is delayed by lockPollInterval.
func (cluster *Cluster) CheckLocks(ctx context.Context, held *TableLocks, table *pb.Table, isWrite bool) error {
	if held != nil {
		return held.checkAccess(ctx, table, isWrite)
	}
	conflicts, _, err := cluster.Metadata.List(ctx, makeConflictPrefix(table.TableId, isWrite))
	if err != nil || len(conflicts) == 0 {
		return err
	}
	if err := concurrency.Sleep(ctx, concurrency.System, lockPollInterval); err != nil {
		return err
	}
	return fmt.Errorf("%w on %s", errTableLocked, table.Name)
}

func (locks *TableLocks) checkAccess(ctx context.Context, table *pb.Table, isWrite bool) error {
	isWritable, isLocked := locks.isWriteByTableID[table.TableId]
	if isLocked {
		entries, _, err := locks.cluster.Metadata.List(ctx, makeLockPrefix(table.TableId))
		if err != nil {
			return err
		}
		suffix := fmt.Sprint("/", locks.session.GetLease())
		isLocked = slices.ContainsFunc(entries, func(entry metakv.Entry) bool { return strings.HasSuffix(entry.Key, suffix) })
	}
	if !isLocked {
		return sqlerror.TableNotLocked.New("Table '%s' was not locked with LOCK TABLES, or the lock has expired", table.Name)
	}
	if isWrite && !isWritable {
		return sqlerror.TableNotWritable.New("Table '%s' was locked with a READ lock and can't be updated", table.Name)
	}
	return nil
}
