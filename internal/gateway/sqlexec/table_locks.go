package sqlexec

import (
	"context"
	"errors"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/txn"
)

// runAsLockClient calls run with a context that identifies the session to the catalog's table locks.
func (session *Session) runAsLockClient(ctx *sql.Context, run func(*sql.Context) error) error {
	defer session.namedLocks.EndTableLockWait()
	client := catalog.LockClient{Held: session.tableLocks, Timeout: session.settings.tableLockTimeout, CheckDeadlock: session.namedLocks.CheckTableLockWait}
	return run(ctx.WithContext(catalog.WithLockClient(ctx.Context, client)))
}

func (session *Session) acquireTableLocks(ctx *sql.Context, isWriteByTableID map[uint64]bool, views []catalog.ViewLock) (err error) {
	if session.tableLocks, err = session.executor.cluster.Catalog.NewTableLocks(ctx, isWriteByTableID); err != nil {
		return err
	}
	session.namedLocks.TableLockHolderID = session.tableLocks.GetHolderID()
	if err = session.runAsLockClient(ctx, func(ctx *sql.Context) error { return session.tableLocks.AcquireAll(ctx) }); err == nil {
		err = session.tableLocks.LockViews(ctx, views)
	}
	if err != nil {
		session.releaseTableLocks()
	}
	return err
}

// waitForUnlock waits for the table lock, if any, that cause names, and fails with txn.ErrLockTimeout after deadline.
// The session must not have a transaction.
func (session *Session) waitForUnlock(ctx *sql.Context, cause error, deadline time.Time) error {
	conflict, isConflict := errors.AsType[*catalog.LockConflictError](cause)
	if !isConflict {
		return nil
	}
	if session.statement != nil {
		// The retry's AUTO_INCREMENT values must exceed those that the lock's holder generates.
		session.statement.ReturnGeneratedValues(ctx)
	}
	return session.runAsLockClient(ctx, func(ctx *sql.Context) error {
		waitContext, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		err := session.executor.cluster.Catalog.WaitForUnlock(waitContext, conflict)
		if ctx.Err() == nil && waitContext.Err() != nil {
			return txn.ErrLockTimeout
		}
		return err
	})
}

// removeExpiredTableLocks lets the client's next attempt succeed if cause names the lock of a dead gateway.
func (session *Session) removeExpiredTableLocks(ctx context.Context, cause error) {
	if conflict, isConflict := errors.AsType[*catalog.LockConflictError](cause); isConflict {
		// After an error, the next attempt repeats this.
		_, _ = session.executor.cluster.Catalog.RemoveExpiredLocks(ctx, conflict)
	}
}
