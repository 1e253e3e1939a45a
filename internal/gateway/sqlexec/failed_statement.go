package sqlexec

// A client regards its transaction as ended after COMMIT, ROLLBACK or a statement that commits implicitly, whatever
// that returns. If the transaction stayed open, later autocommit writes would join it and be lost at the disconnection.

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/dolthub/vitess/go/mysql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

func hasErrorCode(err error, codes ...sqlerror.Code) bool {
	sqlError, isSQLError := errors.AsType[*mysql.SQLError](err)
	return isSQLError && slices.Contains(codes, sqlerror.Code(sqlError.Num))
}

// RecordRejectedPrepare follows a failed prepare, which ends no transaction. A driver may now send the same statement as text. If
// its client writes instead, it may expect autocommit, since MySQL may have accepted the statement. That write then fails.
func (session *Session) RecordRejectedPrepare(text string, cause error) {
	if session.IsAutocommit() && session.mayHaveCommitted(text, cause) {
		session.aborted.prepareError = cause
	}
}

// mayHaveCommitted reports whether MySQL may accept a rejected text, and then ends the open transaction.
func (session *Session) mayHaveCommitted(text string, cause error) bool {
	if session.transaction == nil || !hasErrorCode(cause, sqlerror.Syntax, sqlerror.NotSupported) {
		return false
	}
	// The parser has every valid form of BEGIN.
	for token := range sqlparse.ScanTokens(text, session.GetParserOptions()) {
		return token != ast.BEGIN && sqlparse.CommitsImplicitly(text, session.GetParserOptions())
	}
	return false
}

// finishRejectedText follows a text that the parser has rejected, and returns the error for the client.
// If MySQL accepts a text that commits implicitly, the client's transaction ends there, and otherwise it stays open. The
// gateway cannot tell which, so it rolls back, and accepts no write until the client has ended the transaction.
func (session *Session) finishRejectedText(text string, cause error) error {
	if !session.mayHaveCommitted(text, cause) {
		return cause
	}
	hasWrites := session.transaction.HasWrites()
	if !hasWrites && !session.IsAutocommit() {
		// The next writes need a COMMIT in both cases.
		return cause
	}
	session.rollBackTransaction()
	if session.requireRollback(); !hasWrites {
		return cause
	}
	return makeRolledBackError(cause)
}

// finishFailedStatement ends the transaction that statement would have ended, and returns the error for the client.
// statement.Tree is nil if the parser has rejected the statement.
func (session *Session) finishFailedStatement(parent context.Context, statement *sqlparse.Statement, cause error) error {
	switch {
	case session.aborted.hasRepeatedRollback:
		return errRollbackMissing
	case hasErrorCode(cause, sqlerror.Syntax):
		return session.finishRejectedText(statement.Text, cause)
	case hasErrorCode(cause, sqlerror.WrongArguments, sqlerror.ReadLockConflict):
		// MySQL too reports these before it ends the transaction.
		return cause
	}
	wasOpen := session.IsInTransaction()
	switch statement.Tree.(type) {
	case *ast.Commit, *ast.Rollback:
		session.executeRollback()
	case *ast.UnlockTables:
		if session.tableLocks != nil {
			session.executeRollback()
			session.releaseTableLocks()
		}
	default:
		if !wasOpen || !sqlparse.CommitsImplicitly(statement.Text, statement.ParserOptions) {
			return cause
		}
		if hasErrorCode(cause, sqlerror.NotSupported) {
			// MySQL supports the statement, and has therefore committed.
			err := session.runCommand(parent, "", nil, session.commitImplicitly)
			if !session.IsInTransaction() {
				return cmp.Or(err, cause)
			}
			cause = err
		}
		session.rollBackTransaction()
		session.requireRollback()
	}
	if !wasOpen || session.IsInTransaction() || hasErrorCode(cause, sqlerror.AccessDenied) {
		return cause
	}
	return makeRolledBackError(cause)
}

// makeRolledBackError is error 1213. After another one, such as 1205, a client may repeat only the statement.
func makeRolledBackError(cause error) error {
	return sqlerror.Conflict.New("The transaction was rolled back because the statement that ends it has failed (%v); try restarting transaction", cause)
}
