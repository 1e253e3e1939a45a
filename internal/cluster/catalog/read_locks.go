package catalog

// All sessions with a READ lock on a table share one lock in its descriptor, which has a random holder id.
// Only the first and the last of them publish a version, so that none aborts the transaction of another.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/rpc/pb"
)

// lockReaderPrefix holds a pb.TableLock under TABLE/HOLDER for each reader, and a key TABLE that every new
// reader rewrites. They have no etcd lease, because an expired reader must be fenced before its key is deleted.
const lockReaderPrefix = "table-lock-readers/"

func makeReaderPrefix(tableID uint64) string { return makeIDKey(lockReaderPrefix, tableID) + "/" }

func makeReaderKey(tableID uint64, holderID int64) string {
	return makeIDKey(makeReaderPrefix(tableID), uint64(holderID))
}

// addReader returns a version whose only lock is the READ lock that reader shares.
func (catalog *Catalog) addReader(ctx context.Context, tableID uint64, reader *pb.TableLock) (Table, error) {
	value, err := reader.MarshalVT()
	if err != nil {
		return Table{}, err
	}
	operations := []metakv.Operation{metakv.Put(makeIDKey(lockReaderPrefix, tableID), nil), metakv.Put(makeReaderKey(tableID, reader.HolderId), value)}
	for {
		table, err := catalog.WaitUntilOnline(ctx, tableID)
		switch {
		case err != nil:
			return Table{}, err
		case len(table.Locks) == 0:
			next := table.CloneVT()
			next.Locks = []*pb.TableLock{{HolderId: int64(catalog.runtime.Uint64() | 1)}}
			if table, err = catalog.PublishTable(ctx, table, next, nil, operations...); err == nil {
				return table, nil
			}
		case table.Locks[0].IsWrite:
			err = catalog.WaitForUnlock(ctx, &LockConflictError{table.Table, false})
		case table.Locks[0].IsRevoked:
			_, err = catalog.expireReadLock(ctx, table)
		default:
			var result metakv.CommitResult
			if result, _, err = catalog.commitOperations(ctx, []metakv.Condition{table.RequireCurrent()}, operations...); result.IsApplied {
				return table, nil
			}
		}
		if err != nil && !errors.Is(err, ErrConflict) {
			return Table{}, err
		}
	}
}

// removeReader also removes the READ lock if it has no other reader.
func (catalog *Catalog) removeReader(ctx context.Context, tableID uint64, holderID int64) error {
	if _, _, err := catalog.commitOperations(ctx, nil, metakv.Delete(makeReaderKey(tableID, holderID))); err != nil {
		return err
	}
	for {
		readers, _, err := catalog.store.List(ctx, makeReaderPrefix(tableID))
		if err != nil || len(readers) > 0 {
			return err
		}
		table, err := catalog.GetTableByID(ctx, tableID)
		if err != nil || len(table.Locks) == 0 || table.Locks[0].IsWrite {
			return err
		}
		if err := catalog.removeReadLock(ctx, table, metakv.RequireEmptyPrefix(makeReaderPrefix(tableID))); !errors.Is(err, ErrConflict) {
			return err
		}
	}
}

func (catalog *Catalog) removeReadLock(ctx context.Context, table Table, conditions ...metakv.Condition) error {
	next := table.CloneVT()
	next.Locks = nil
	_, err := catalog.PublishTable(ctx, table, next, conditions, metakv.DeletePrefix(makeIDKey(lockReaderPrefix, table.TableId)))
	return err
}

// expireReadLock returns the live readers of a version with a READ lock. If there are none, it takes the
// next step in removing the lock, or fails with ErrConflict. In both cases the caller reads the table again.
func (catalog *Catalog) expireReadLock(ctx context.Context, table Table) (liveHolderIDs []int64, err error) {
	entries, _, err := catalog.store.List(ctx, makeIDKey(lockReaderPrefix, table.TableId))
	if err != nil {
		return nil, err
	}
	if len(entries) <= 1 {
		return nil, catalog.removeReadLock(ctx, table, metakv.RequireEmptyPrefix(makeReaderPrefix(table.TableId)))
	}
	holders, _, err := catalog.store.List(ctx, lockHolderPrefix)
	if err != nil {
		return nil, err
	}
	var readers []*pb.TableLock
	for _, entry := range entries[1:] {
		reader := new(pb.TableLock)
		if err := reader.UnmarshalVT(entry.Value); err != nil {
			return nil, fmt.Errorf("decode %s: %w", entry.Key, err)
		}
		readers = append(readers, reader)
		if slices.ContainsFunc(holders, func(holder metakv.Entry) bool { return int64(holder.Lease) == reader.HolderId }) {
			liveHolderIDs = append(liveHolderIDs, reader.HolderId)
		}
	}
	if len(liveHolderIDs) > 0 {
		return liveHolderIDs, nil
	}
	if !table.Locks[0].IsRevoked {
		next := table.CloneVT()
		next.Locks[0].IsRevoked = true
		_, err = catalog.PublishTable(ctx, table, next, []metakv.Condition{metakv.RequireModifiedAt(entries[0].Key, entries[0].ModRevision)})
		return nil, err
	}
	for _, reader := range readers {
		if err := catalog.revokeWriteLocks(ctx, reader); err != nil {
			return nil, err
		}
	}
	return nil, catalog.removeReadLock(ctx, table)
}
