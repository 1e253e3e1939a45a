package catalog

// The locks of LOCK TABLES are part of a table's version, so schema leases order them with transactions:
//   - A lock is granted once no transaction can commit under a version without it.
//   - A transaction that uses a version without a lock has a snapshot from before its grant or after its removal.
//   - The expiry of a holder's etcd lease proves nothing. Its lock is first marked as revoked, and is
//     removed once no transaction can commit under a version without that mark.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	// lockHolderPrefix holds one key without a value under the etcd lease of each TableLocks.
	lockHolderPrefix   = "table-lock-holders/"
	tableLockTTL       = 10 * time.Second
	releaseParallelism = 16
)

// The errors of an access by a holder of table locks. They are wrapped with the table's name.
var (
	ErrTableNotLocked  = errors.New("was not locked with LOCK TABLES, or the lock has expired")
	ErrTableReadLocked = errors.New("was locked with a READ lock and can't be updated")
)

// LockConflictError means that another session's lock excludes an access.
type LockConflictError struct {
	table   *pb.Table
	isWrite bool
}

func (conflict *LockConflictError) Error() string {
	return "another session holds LOCK TABLES on " + conflict.table.Name
}

// TableLocks are the locks of one LOCK TABLES statement. A nil *TableLocks holds none.
type TableLocks struct {
	catalog          *Catalog
	session          *metakv.Session
	isWriteByTableID map[uint64]bool
	// lockIDByTableID holds the HolderId of each granted lock in its table's descriptor.
	lockIDByTableID map[uint64]int64
}

// LockClient describes the SQL session on whose behalf the catalog is called.
type LockClient struct {
	Held *TableLocks
	// Timeout limits each wait for the table locks or the transactions of other sessions. 0 = no limit.
	Timeout time.Duration
	// CheckDeadlock, if set, is called repeatedly during a wait for other holders. Its error ends the wait.
	CheckDeadlock func(ctx context.Context, awaitedHolderIDs []int64) error
}

type lockClientKey struct{}

// WithLockClient returns a context under which the locks of client do not exclude its own schema changes.
func WithLockClient(ctx context.Context, client LockClient) context.Context {
	return context.WithValue(ctx, lockClientKey{}, client)
}

// withoutLockTimeout is for a wait after EndRetention, which takes at most one TTL and has already failed the writers.
func withoutLockTimeout(ctx context.Context) context.Context {
	return WithLockClient(ctx, LockClient{})
}

func getLockClient(ctx context.Context) LockClient {
	client, _ := ctx.Value(lockClientKey{}).(LockClient)
	return client
}

func makeLockHolderKey(holderID int64) string { return makeIDKey(lockHolderPrefix, uint64(holderID)) }

// NewTableLocks returns locks that are not acquired yet. The caller must call Release.
func (catalog *Catalog) NewTableLocks(ctx context.Context, isWriteByTableID map[uint64]bool) (*TableLocks, error) {
	session, err := metakv.NewSession(context.WithoutCancel(ctx), catalog.runtime, catalog.store, tableLockTTL)
	if err != nil {
		return nil, err
	}
	return &TableLocks{catalog: catalog, session: session, isWriteByTableID: isWriteByTableID, lockIDByTableID: map[uint64]int64{}}, nil
}

// GetHolderID returns an id that is unique in the cluster, or 0 for nil.
func (locks *TableLocks) GetHolderID() int64 {
	if locks == nil {
		return 0
	}
	return int64(locks.session.GetLease())
}

// AcquireAll takes the locks in the order of the table ids, which prevents deadlocks between two calls.
// The caller must not hold schema leases.
func (locks *TableLocks) AcquireAll(ctx context.Context) error {
	catalog, holderID := locks.catalog, locks.GetHolderID()
	if _, _, err := catalog.commitOperations(ctx, nil, metakv.PutWithLease(makeLockHolderKey(holderID), nil, locks.session.GetLease())); err != nil {
		return err
	}
	tableIDs := slices.Sorted(maps.Keys(locks.isWriteByTableID))
	if err := catalog.WaitForOpenWriters(ctx, tableIDs...); err != nil {
		return err
	}
	writableTableIDs := slices.DeleteFunc(slices.Clone(tableIDs), func(tableID uint64) bool { return !locks.isWriteByTableID[tableID] })
	versions := make([]uint64, len(tableIDs))
	for index, tableID := range tableIDs {
		locked, err := catalog.addLock(ctx, tableID, &pb.TableLock{HolderId: holderID, IsWrite: locks.isWriteByTableID[tableID], WritableTableIds: writableTableIDs})
		if err != nil {
			return err
		}
		versions[index], locks.lockIDByTableID[tableID] = locked.Version, locked.Locks[0].HolderId
	}
	for index, tableID := range tableIDs {
		if err := catalog.WaitForGateways(ctx, tableID, versions[index]); err != nil {
			return err
		}
	}
	return nil
}

// addLock returns a version whose only lock is the granted one.
func (catalog *Catalog) addLock(ctx context.Context, tableID uint64, lock *pb.TableLock) (Table, error) {
	if !lock.IsWrite {
		return catalog.addReader(ctx, tableID, lock)
	}
	if err := catalog.WaitWithLockTimeout(ctx, func(ctx context.Context) error {
		return catalog.waitForEarlierWriters(ctx, tableID, metakv.LeaseID(lock.HolderId))
	}); err != nil {
		return Table{}, err
	}
	for {
		table, err := catalog.updateLocks(ctx, tableID, func(next *pb.Table) {
			if len(next.Locks) == 0 {
				next.Locks = append(next.Locks, lock)
			}
		})
		if err != nil || findLock(table.Table, lock.HolderId) != nil {
			return table, err
		}
		if err := catalog.WaitForUnlock(ctx, &LockConflictError{table.Table, lock.IsWrite}); err != nil {
			return Table{}, err
		}
	}
}

// updateLocks returns a version that update does not change. update must be idempotent.
func (catalog *Catalog) updateLocks(ctx context.Context, tableID uint64, update func(next *pb.Table)) (Table, error) {
	for {
		current, err := catalog.WaitUntilOnline(ctx, tableID)
		if err != nil {
			return Table{}, err
		}
		next := current.CloneVT()
		if update(next); proto.Equal(next, current.Table) {
			return current, nil
		}
		if published, err := catalog.PublishTable(ctx, current, next, nil); !errors.Is(err, ErrConflict) {
			return published, err
		}
	}
}

// Release gives the locks up. If that fails, the next session that they exclude removes them.
func (locks *TableLocks) Release() {
	runtime := locks.catalog.runtime
	ctx, cancel := runtime.WithTimeout(context.Background(), 2*tableLockTTL)
	defer cancel()
	group, _ := concurrency.NewGroup(ctx, runtime, releaseParallelism)
	for _, tableID := range slices.Sorted(maps.Keys(locks.isWriteByTableID)) {
		group.Go(func() error {
			if locks.isWriteByTableID[tableID] {
				_ = locks.catalog.removeLock(ctx, tableID, locks.GetHolderID())
			} else {
				_ = locks.catalog.removeReader(ctx, tableID, locks.GetHolderID())
			}
			return nil
		})
	}
	_ = group.Wait()
	closeContext, cancelClose := runtime.WithTimeout(context.Background(), commitTimeout)
	defer cancelClose()
	_ = locks.session.Close(closeContext)
}

func (catalog *Catalog) removeLock(ctx context.Context, tableID uint64, holderID int64) error {
	_, err := catalog.updateLocks(ctx, tableID, func(next *pb.Table) {
		next.Locks = slices.DeleteFunc(next.Locks, func(lock *pb.TableLock) bool { return lock.HolderId == holderID })
	})
	return err
}

// revokeWriteLocks precedes the removal of any lock of a holder, because all its writes may depend on that lock.
func (catalog *Catalog) revokeWriteLocks(ctx context.Context, expired *pb.TableLock) error {
	for _, revokedTableID := range expired.WritableTableIds {
		revoked, err := catalog.updateLocks(ctx, revokedTableID, func(next *pb.Table) {
			if lock := findLock(next, expired.HolderId); lock != nil {
				lock.IsRevoked = true
			}
		})
		if err == nil {
			err = catalog.WaitForGateways(ctx, revokedTableID, revoked.Version)
		}
		if err != nil && !errors.Is(err, ErrTableNotFound) {
			return err
		}
	}
	return nil
}

func findLock(table *pb.Table, holderID int64) *pb.TableLock {
	for _, lock := range table.Locks {
		if lock.HolderId == holderID {
			return lock
		}
	}
	return nil
}

func findConflictingLock(table *pb.Table, isWrite bool) *pb.TableLock {
	for _, lock := range table.Locks {
		if isWrite || lock.IsWrite {
			return lock
		}
	}
	return nil
}

// CheckAccess fails unless a version of a table permits an access. The error is a *LockConflictError for
// nil locks, and otherwise ErrTableNotLocked or ErrTableReadLocked.
func (locks *TableLocks) CheckAccess(table *pb.Table, isWrite bool) error {
	if locks == nil {
		if findConflictingLock(table, isWrite) != nil {
			return &LockConflictError{table, isWrite}
		}
		return nil
	}
	switch lock := findLock(table, locks.lockIDByTableID[table.TableId]); {
	case lock == nil || lock.IsRevoked:
		return fmt.Errorf("table '%s' %w", table.Name, ErrTableNotLocked)
	case isWrite && !lock.IsWrite:
		return fmt.Errorf("table '%s' %w", table.Name, ErrTableReadLocked)
	}
	return nil
}

// CheckLeasedAccess is CheckAccess for a transaction that holds a lease on the version leased. Release does
// not wait for the gateways, so a lock that was removed before startTimestamp is no conflict.
func (catalog *Catalog) CheckLeasedAccess(ctx context.Context, held *TableLocks, leased *pb.Table, isWrite bool, startTimestamp uint64) error {
	accessError := held.CheckAccess(leased, isWrite)
	if accessError == nil || held != nil {
		return accessError
	}
	current, err := catalog.GetTableByID(ctx, leased.TableId)
	if err == nil && (startTimestamp < current.ActivationTimestamp || held.CheckAccess(current.Table, isWrite) != nil) {
		return accessError
	}
	return err
}

// RemoveExpiredLocks returns the ids of the live holders that still cause conflict.
func (catalog *Catalog) RemoveExpiredLocks(ctx context.Context, conflict *LockConflictError) (holderIDs []int64, err error) {
	for len(holderIDs) == 0 {
		table, err := catalog.GetTableByID(ctx, conflict.table.TableId)
		if errors.Is(err, ErrTableNotFound) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		switch lock := findConflictingLock(table.Table, conflict.isWrite); {
		case lock == nil:
			return nil, nil
		case lock.IsWrite:
			holderIDs, err = catalog.expireWriteLock(ctx, table.TableId, lock)
		default:
			holderIDs, err = catalog.expireReadLock(ctx, table)
		}
		if err != nil && !errors.Is(err, ErrTableNotFound) && !errors.Is(err, ErrConflict) {
			// The caller's own outcome is known, so err is not wrapped.
			return nil, errors.Join(ctx.Err(), fmt.Errorf("check the expiry of a lock on %s: %s", table.GetQualifiedName(), err.Error()))
		}
	}
	return holderIDs, nil
}

// expireWriteLock returns the holder of lock if it is live, and otherwise removes the lock.
func (catalog *Catalog) expireWriteLock(ctx context.Context, tableID uint64, lock *pb.TableLock) (liveHolderIDs []int64, err error) {
	if holder, err := catalog.store.Get(ctx, makeLockHolderKey(lock.HolderId)); err != nil || holder.Exists() {
		return []int64{lock.HolderId}, err
	}
	if err := catalog.revokeWriteLocks(ctx, lock); err != nil {
		return nil, err
	}
	return nil, catalog.removeLock(ctx, tableID, lock.HolderId)
}

// WaitForUnlock returns once the table has had no lock that causes conflict, and fails as WaitWithLockTimeout does. The caller must not hold schema leases.
func (catalog *Catalog) WaitForUnlock(ctx context.Context, conflict *LockConflictError) error {
	defer concurrency.BeginWait(ctx)()
	return catalog.WaitWithLockTimeout(ctx, func(ctx context.Context) error {
		for {
			holderIDs, err := catalog.RemoveExpiredLocks(ctx, conflict)
			if err != nil || len(holderIDs) == 0 {
				return err
			}
			if err := catalog.waitForFirstHolder(ctx, holderIDs); err != nil {
				return err
			}
		}
	})
}

// waitForFirstHolder checks for a deadlock with any of holderIDs, and returns once the first has ended, or earlier.
func (catalog *Catalog) waitForFirstHolder(ctx context.Context, holderIDs []int64) error {
	if checkDeadlock := getLockClient(ctx).CheckDeadlock; checkDeadlock != nil {
		if err := checkDeadlock(ctx, holderIDs); err != nil {
			return err
		}
	}
	entries, revision, err := catalog.store.List(ctx, makeLockHolderKey(holderIDs[0]))
	if len(entries) > 0 {
		catalog.waitForChange(ctx, entries[0].Key, revision, tableLockTTL/2)
	}
	return err
}

// checkLocksBeforeChange keeps a locked table from being dropped, renamed or replaced. It waits for
// another session's lock, and then fails with ErrConflict, because current is outdated.
func (catalog *Catalog) checkLocksBeforeChange(ctx context.Context, current Table, next *pb.Table) error {
	if !next.IsOffline && next.Name == current.Name && next.Database == current.Database {
		return nil
	}
	err := getLockClient(ctx).Held.CheckAccess(current.Table, true)
	if conflict, isConflict := errors.AsType[*LockConflictError](err); isConflict {
		if err = catalog.WaitForUnlock(ctx, conflict); err == nil {
			err = fmt.Errorf("%w: %s was unlocked", ErrConflict, current.GetQualifiedName())
		}
	}
	return err
}

// FindLockConflict returns nil unless table has a lock that belongs neither to the client of ctx, nor to the session that submitted its change.
func FindLockConflict(ctx context.Context, table *pb.Table) *LockConflictError {
	held := getLockClient(ctx).Held
	for _, lock := range table.Locks {
		// The target is a copy of the version that the statement read, whose only lock can be the statement's own.
		isSubmitter := table.Change != nil && findLock(table.Change.Target, lock.HolderId) != nil
		if !isSubmitter && (held == nil || held.lockIDByTableID[table.TableId] != lock.HolderId) {
			return &LockConflictError{table, true}
		}
	}
	return nil
}

// checkLocks fails with ErrConflict if a version takes a table that another session has locked offline, or changes its name or its definition.
func checkLocks(ctx context.Context, versions []versionChange) error {
	for _, version := range versions {
		current, next := version.current, version.next
		if len(current.GetLocks()) == 0 || (current.IsOffline || !next.IsOffline) && hasEqualFields(current, next, identityFields|definitionFields) {
			continue
		}
		if conflict := FindLockConflict(ctx, current); conflict != nil {
			return fmt.Errorf("%w: %w", ErrConflict, conflict)
		}
	}
	return nil
}

// HasDefinition reports whether the table differs from an earlier version only in its locks, its policies and the verifications
// that follow an upgrade.
func (table Table) HasDefinition(earlier *pb.Table) bool {
	return proto.Equal(copyUpgradeVerifications(copyFields(earlier, table.Table, versionFields|policyFields), table.Table), table.Table)
}

// publishOfflineAfterUnlock is publishOffline, and accepts a newer version with the same definition.
func (catalog *Catalog) publishOfflineAfterUnlock(ctx context.Context, current Table, markers ...metakv.Operation) (Table, error) {
	for {
		offline, publishError := catalog.publishOffline(ctx, current, nil, markers...)
		if !isUnappliedConflict(publishError) {
			return offline, publishError
		}
		latest, err := catalog.GetTableByID(ctx, current.TableId)
		if err != nil {
			return Table{}, errors.Join(publishError, err)
		}
		if !latest.HasDefinition(current.Table) {
			return Table{}, publishError
		}
		current = latest
	}
}
