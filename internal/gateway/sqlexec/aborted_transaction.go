package sqlexec

import (
	"fmt"
	"time"

	"rangefill/internal/sqlengine/sqlerror"
)

// rollbackTimeout bounds the rejection of writes on a pooled connection whose client never sends ROLLBACK. That
// connection is then closed, as late as possible, because a client that reconnects by itself continues in autocommit mode.
const rollbackTimeout = 10 * time.Second

// abortedTransaction is a transaction that the gateway has rolled back, and that its client has not yet ended.
type abortedTransaction struct {
	needsRollback bool
	// prepareError is set by RecordRejectedPrepare, and makes the next write of the open transaction roll it back.
	prepareError error
	// firstRejectionTime is zero until a write is rejected.
	firstRejectionTime time.Time
	// savepointName is that of the last ROLLBACK TO SAVEPOINT. hasRepeatedRollback is set if the previous one had the same.
	savepointName       string
	hasRepeatedRollback bool
}

var (
	errNeedsRollback = sqlerror.Conflict.New("An earlier error has rolled the transaction back; send ROLLBACK and try restarting transaction")
	// errRollbackMissing closes the connection. No error would tell a client that its next writes autocommit.
	errRollbackMissing = fmt.Errorf("%w: the client has not ended a transaction that was rolled back", ErrOutcomeUnknown)
)

// requireRollback follows a rollback that MySQL would not perform. The client's next writes are meant for that
// transaction, so autocommit must not apply them.
func (session *Session) requireRollback() {
	if session.IsAutocommit() && !session.NeedsRollback() {
		session.aborted = abortedTransaction{needsRollback: true}
	}
}

// NeedsRollback reports whether the session rejects writes until its client ends an aborted transaction.
func (session *Session) NeedsRollback() bool { return session.aborted.needsRollback }

// rejectWrite returns the error of a write while the session needs a rollback.
func (aborted *abortedTransaction) rejectWrite() error {
	if aborted.firstRejectionTime.IsZero() {
		aborted.firstRejectionTime = time.Now()
	}
	if time.Since(aborted.firstRejectionTime) >= rollbackTimeout {
		return errRollbackMissing
	}
	return errNeedsRollback
}

// recordSavepointRollback detects a client that repeats a failed ROLLBACK TO SAVEPOINT instead of sending ROLLBACK,
// as TypeORM does. A single one does not suffice, since Knex sends its cleanup after that.
func (aborted *abortedTransaction) recordSavepointRollback(name string) {
	aborted.hasRepeatedRollback, aborted.savepointName = aborted.needsRollback && aborted.savepointName == name, name
}
