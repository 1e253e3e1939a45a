package sqltable

import (
	"context"

	"rangefill/internal/rpc/pb"
)

// leaseTable lets a reading statement of an open transaction use a version that is newer than its snapshot.
func (transaction *Transaction) leaseTable(ctx context.Context, database, name string, startTimestamp uint64) (table leasedTable, err error) {
	var readOnlyView *pb.Table
	if leases := transaction.cluster.Leases; transaction.isReading() && !transaction.isAutocommit {
		table.lease, readOnlyView, err = leases.AcquireForReading(ctx, database, name, startTimestamp)
	} else {
		table.lease, err = leases.Acquire(ctx, database, name, startTimestamp)
	}
	if err != nil {
		return table, err
	}
	if readOnlyView == nil {
		table.schema, err = transaction.cluster.schemas.getSchema(table.lease.Table.Table)
	} else if table.schema, err = NewSchema(readOnlyView); err == nil {
		table.schema.isReadOnlyView = true
	}
	if err != nil {
		table.lease.Release()
	}
	return table, err
}

func (transaction *Transaction) isReading() bool {
	return transaction.statement != nil && !transaction.statement.IsWrite
}
