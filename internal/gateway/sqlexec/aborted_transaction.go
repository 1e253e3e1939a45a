package sqlexec

import (
	"time"

	"rangefill/internal/sqlengine/sqlerror"
)

// These bound the rejection of writes on a pooled connection whose client never sends ROLLBACK.
const (
	rollbackTimeout = 10 * time.Second
	// Schema changes do not count, because a migration may have queued many before its cleanup.
	maxRejectedWriteCount = 3
)

// abortedTransaction is a transaction that the gateway has rolled back, and that its client has not yet ended.
type abortedTransaction struct {
	expiryTime         time.Time
	rejectedWriteCount int
	// savepointName is that of the last ROLLBACK TO SAVEPOINT.
	savepointName string
}

var errNeedsRollback = sqlerror.Conflict.New("An earlier error has rolled the transaction back; send ROLLBACK and try restarting transaction")

// requireRollback follows a rollback that MySQL would not perform. The client's next writes are meant for that
// transaction, so autocommit must not apply them.
func (session *Session) requireRollback() {
	if session.IsAutocommit() {
		session.aborted = abortedTransaction{expiryTime: time.Now().Add(rollbackTimeout)}
	}
}

// NeedsRollback reports whether the session rejects writes until its client ends an aborted transaction.
func (session *Session) NeedsRollback() bool {
	return !session.aborted.expiryTime.IsZero() && session.aborted.rejectedWriteCount < maxRejectedWriteCount && time.Now().Before(session.aborted.expiryTime)
}

// recordSavepointRollback ends the transaction if the client repeats a failed ROLLBACK TO SAVEPOINT, which TypeORM
// does instead of ROLLBACK. A single one does not suffice, since Knex sends its cleanup after that.
func (aborted *abortedTransaction) recordSavepointRollback(name string) {
	if aborted.savepointName == name {
		aborted.expiryTime = time.Time{}
	}
	aborted.savepointName = name
}
