package ddl

import (
	"context"
	"errors"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/rpc/pb"
)

// runInterruptible runs a statement whose effect is one publication or a job. KILL QUERY interrupts no publication,
// so a killed statement that fails without a job has changed nothing.
func (change *Change) runInterruptible(ctx *sql.Context, run func(*sql.Context) error) error {
	err := run(ctx.WithContext(catalog.WithCompletedPublications(ctx.Context, change.ConnectionContext)))
	_, isRolledBack := errors.AsType[*pb.JobFailure](err)
	isKilled := ctx.Err() != nil && change.ConnectionContext.Err() == nil
	if err != nil && isKilled && !isRolledBack && !change.mayHaveJob && !errors.Is(err, txn.ErrOutcomeUnknown) {
		return ErrNotStarted
	}
	return err
}

// delayInterruption returns a context that ends with the connection, or rollbackTimeout after ctx.
func (change *Change) delayInterruption(ctx context.Context) (context.Context, context.CancelCauseFunc) {
	delayed, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	go func() {
		defer cancel(nil)
		select {
		case <-ctx.Done():
		case <-delayed.Done():
			return
		}
		select {
		case <-time.After(rollbackTimeout):
		case <-change.ConnectionContext.Done():
		case <-delayed.Done():
		}
	}()
	return delayed, cancel
}
