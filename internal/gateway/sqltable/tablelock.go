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
	return statement.checkAccess(ctx, statement.Locks, leased, isWrite)
}

// checkRelatedTableLocks is checkTableLocks for the other table of a foreign key, which LOCK TABLES need not name.
func (statement *Statement) checkRelatedTableLocks(ctx context.Context, leased *pb.Table, isWrite bool) error {
	if err := statement.checkTableLocks(ctx, leased, isWrite); !errors.Is(err, catalog.ErrTableNotLocked) {
		return err
	}
	return statement.checkAccess(ctx, nil, leased, isWrite)
}

func (statement *Statement) checkAccess(ctx context.Context, held *catalog.TableLocks, leased *pb.Table, isWrite bool) error {
	access := tableAccess{held, leased.TableId, isWrite}
	if len(leased.Locks) == 0 && held == nil || slices.Contains(statement.permitted, access) {
		return nil
	}
	transaction := statement.transaction
	err := transaction.cluster.Catalog.CheckLeasedAccess(ctx, held, leased, isWrite, transaction.started.GetMinTimestamp())
	if err == nil {
		statement.permitted = append(statement.permitted, access)
	}
	return err
}

type tableAccess struct {
	held    *catalog.TableLocks
	tableID uint64
	isWrite bool
}
