package sqltable

import (
	"context"
	"errors"
	"slices"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/rpc/pb"
)

func isLockConflict(err error) bool {
	var conflict *catalog.LockConflictError
	return errors.As(err, &conflict)
}

// checkTableLocks fails unless the locks in the leased version of a table permit an access.
func (statement *Statement) checkTableLocks(ctx context.Context, leased *pb.Table, isWrite bool) error {
	access := tableAccess{leased.TableId, isWrite}
	if len(leased.Locks) == 0 && statement.Locks == nil || slices.Contains(statement.permitted, access) {
		return nil
	}
	transaction := statement.transaction
	err := transaction.cluster.Catalog.CheckLeasedAccess(ctx, statement.Locks, leased, isWrite, transaction.started.GetMinTimestamp())
	if err == nil {
		statement.permitted = append(statement.permitted, access)
	}
	return err
}

type tableAccess struct {
	tableID uint64
	isWrite bool
}
