package catalog

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"rangefill/internal/rpc/pb"
)

// setReadTimestamps records from which snapshot on the rows and the indexes of next may be read.
func setReadTimestamps(current, next *pb.Table) {
	next.ReadableTimestamp = next.ActivationTimestamp
	if current.GetKeyspaceId() == next.KeyspaceId && current.GetDatabase() == next.Database && current.GetName() == next.Name {
		next.ReadableTimestamp = cmp.Or(current.GetReadableTimestamp(), current.GetActivationTimestamp())
	}
	for _, index := range next.Indexes {
		if index.State == pb.IndexState_INDEX_STATE_PUBLIC && !hasPublicIndex(current, index.KeyspaceId) {
			index.PublicTimestamp = next.ActivationTimestamp
		}
	}
	for _, index := range current.GetIndexes() {
		if index.State == pb.IndexState_INDEX_STATE_PUBLIC && !hasPublicIndex(next, index.KeyspaceId) {
			next.IndexDropTimestamp = next.ActivationTimestamp
		}
	}
}

func hasPublicIndex(table *pb.Table, keyspaceID uint32) bool {
	return slices.ContainsFunc(table.GetIndexes(), func(index *pb.Index) bool {
		return index.KeyspaceId == keyspaceID && index.State == pb.IndexState_INDEX_STATE_PUBLIC
	})
}

// AcquireForReading is Acquire, and also accepts a version that is newer than the snapshot if it has
// the same rows. readOnlyView is then that version without the indexes that the snapshot must not
// read, and the transaction must not write the table.
func (manager *LeaseManager) AcquireForReading(ctx context.Context, database, table string, startTimestamp uint64) (lease *Lease, readOnlyView *pb.Table, err error) {
	lease, changeError := manager.Acquire(ctx, database, table, startTimestamp)
	if !errors.Is(changeError, ErrSchemaChanged) {
		return lease, nil, changeError
	}
	for err = changeError; errors.Is(err, ErrSchemaChanged); {
		var timestamp uint64
		if timestamp, err = manager.catalog.cluster.GetTimestamp(ctx); err == nil {
			lease, err = manager.Acquire(ctx, database, table, timestamp)
		}
	}
	if err != nil {
		return nil, nil, err
	}
	if startTimestamp < cmp.Or(lease.Table.ReadableTimestamp, lease.Table.ActivationTimestamp) {
		lease.Release()
		return nil, nil, changeError
	}
	readOnlyView = lease.Table.CloneVT()
	readOnlyView.Indexes = slices.DeleteFunc(readOnlyView.Indexes, func(index *pb.Index) bool { return index.PublicTimestamp > startTimestamp })
	for _, index := range readOnlyView.Indexes {
		if index.VerifiedTimestamp > startTimestamp {
			setUnverifiedMark(readOnlyView, index, &pb.UnverifiedIndex{})
		}
	}
	return lease, readOnlyView, nil
}
