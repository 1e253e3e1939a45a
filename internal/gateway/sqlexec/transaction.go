package sqlexec

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

const (
	// An autocommit statement reports a conflict once it has been retried for retryTimeout, and at
	// least minRetryCount times.
	retryTimeout  = 2 * time.Minute
	minRetryCount = 3
)

var retryCount = promauto.NewCounter(prometheus.CounterOpts{
	Name: "rangefill_gateway_retries_total", Help: "Autocommit statements that ran again after a conflict or a schema change.",
})

var isolationLevels = map[string]sqltable.Isolation{snapshotIsolation: sqltable.RepeatableRead, readCommitted: sqltable.ReadCommitted, serializable: sqltable.Serializable}

func (session *Session) beginTransaction(ctx *sql.Context, begin *ast.Begin, statement *sqlparse.Statement) error {
	session.aborted = abortedTransaction{}
	err := session.commitImplicitly(ctx)
	if session.releaseTableLocks(); err != nil {
		return err
	}
	session.openTransaction()
	if begin.TransactionCharacteristic != "" {
		session.isReadOnly = begin.TransactionCharacteristic == ast.TxReadOnly
	}
	// The parser drops WITH CONSISTENT SNAPSHOT. Otherwise the first read takes the snapshot.
	for token := range sqlparse.ScanTokens(statement.Text, statement.ParserOptions) {
		if token == ast.SNAPSHOT {
			return session.takeDumpSnapshot(ctx)
		}
	}
	return nil
}

// takeDumpSnapshot starts the open transaction, or rolls it back.
func (session *Session) takeDumpSnapshot(ctx *sql.Context) error {
	session.transaction.MayBeDump = true
	started, err := session.transaction.Start(ctx)
	if err == nil {
		err = started.RefreshSnapshot(ctx)
	}
	if err != nil {
		session.rollBackTransaction()
	}
	return err
}

// endTransaction is COMMIT or ROLLBACK.
func (session *Session) endTransaction(ctx *sql.Context, statement *sqlparse.Statement) (err error) {
	isolation, isReadOnly := session.nextIsolation, session.nextTransactionIsReadOnly
	if session.transaction != nil {
		isolation, isReadOnly = session.isolation, new(session.isReadOnly)
	}
	if _, isCommit := statement.Tree.(*ast.Commit); isCommit {
		err = session.commitTransaction(ctx)
	}
	if session.executeRollback(); err == nil && statement.ChainsTransaction {
		session.nextIsolation, session.nextTransactionIsReadOnly = isolation, isReadOnly
		session.releaseTableLocks()
		session.openTransaction()
	}
	return err
}

func (session *Session) openTransaction() {
	session.transaction, session.isReadOnly = session.executor.cluster.NewTransaction(false, nil), session.takeReadOnlyMode()
	session.isolation, session.nextIsolation = cmp.Or(session.nextIsolation, session.settings.isolation), ""
	session.transaction.Isolation, session.aborted = isolationLevels[session.isolation], abortedTransaction{}
}

// takeReadOnlyMode returns the access mode of a new transaction.
func (session *Session) takeReadOnlyMode() bool {
	if isReadOnly := session.nextTransactionIsReadOnly; isReadOnly != nil {
		session.nextTransactionIsReadOnly = nil
		return *isReadOnly
	}
	return session.settings.isReadOnly
}

// commitBeforeChange prepares a change of the schema or the accounts, which is a transaction of its own.
func (session *Session) commitBeforeChange(ctx *sql.Context) error {
	isReadOnly := session.transaction != nil && session.isReadOnly || session.takeReadOnlyMode()
	session.nextIsolation = ""
	if err := session.commitImplicitly(ctx); err != nil || !isReadOnly {
		return err
	}
	return errReadOnly
}

// commitImplicitly is commitTransaction for a statement that the client may regard as a part of its transaction.
func (session *Session) commitImplicitly(ctx *sql.Context) error {
	if session.NeedsRollback() {
		return session.aborted.rejectWrite()
	}
	err := session.commitTransaction(ctx)
	if err != nil {
		session.requireRollback()
	}
	return err
}

// commitTransaction ends the open transaction, if any, whatever it returns.
func (session *Session) commitTransaction(ctx *sql.Context) error {
	transaction := session.transaction
	if transaction == nil {
		return nil
	}
	session.transaction = nil
	defer session.process.transactionMemory.ReleaseAll()
	if err := session.namedLocks.CheckLease(); err != nil {
		return transaction.Abort(err)
	}
	return session.commitUnderNamedLocks(ctx, transaction)
}

func (session *Session) rollBackTransaction() {
	if session.transaction != nil {
		session.transaction.Rollback()
		session.process.transactionMemory.ReleaseAll()
		session.transaction = nil
	}
}

// getSavepointTarget returns the open transaction. In autocommit mode a savepoint ends with its statement.
func (session *Session) getSavepointTarget() *sqltable.Transaction {
	if session.transaction == nil {
		if session.IsAutocommit() {
			return session.executor.cluster.NewTransaction(true, nil)
		}
		session.openTransaction()
	}
	return session.transaction
}

func (session *Session) lockTables(ctx *sql.Context, lock *ast.LockTables) error {
	if err := session.commitImplicitly(ctx); err != nil {
		return err
	}
	session.releaseTableLocks()
	if session.settings.isReadOnly && slices.ContainsFunc(lock.Tables, isWriteLock) {
		return errReadOnly
	}
	// A name may pass to another table during the wait, but not once its table is locked.
	var acquired map[uint64]bool
	var acquiredViews []catalog.ViewLock
	for {
		requested, views, err := session.resolveTableLocks(ctx, lock)
		if err == nil && maps.Equal(requested, acquired) && slices.Equal(views, acquiredViews) {
			return nil
		}
		if session.releaseTableLocks(); err != nil {
			return err
		}
		acquired, acquiredViews = requested, views
		if err := session.acquireTableLocks(ctx, requested, views); errors.Is(err, catalog.ErrTableNotFound) {
			acquired, acquiredViews = nil, nil
		} else if err != nil {
			return err
		}
	}
}

func isWriteLock(request *ast.TableAndLockType) bool {
	return request.Lock == ast.LockWrite || request.Lock == ast.LockLowPriorityWrite
}

// resolveTableLocks returns by table id whether lock requests a WRITE lock, and the distinct views that it uses.
func (session *Session) resolveTableLocks(ctx *sql.Context, lock *ast.LockTables) (_ map[uint64]bool, views []catalog.ViewLock, _ error) {
	isWriteByTableID := map[uint64]bool{}
	for _, request := range lock.Tables {
		aliased, _ := request.Table.(*ast.AliasedTableExpr)
		name, isNamed := aliased.Expr.(ast.TableName)
		if !isNamed {
			return nil, nil, sqlerror.NewNotSupported("locking a derived table")
		}
		database, err := session.newResolver().CheckTablePrivilege(ctx, name, ast.AuthType_LOCK)
		if err != nil {
			return nil, nil, err
		}
		tables, usedViews, err := session.executor.cluster.Catalog.ListBaseTables(ctx, database, name.Name.String())
		if err != nil {
			return nil, nil, err
		}
		views = append(views, usedViews...)
		for _, table := range tables {
			subject := sql.PrivilegeCheckSubject{Database: table.Database, Table: table.Name}
			if !session.account.CanSee(subject) {
				// Only a view leads to such a table.
				return nil, nil, sqlerror.NewInvalidView(database + "." + name.Name.String())
			} else if err := session.account.RequirePrivileges(subject, sql.PrivilegeType_LockTables); err != nil {
				return nil, nil, err
			}
			isWriteByTableID[table.TableId] = isWriteByTableID[table.TableId] || isWriteLock(request)
		}
	}
	slices.Sort(views)
	return isWriteByTableID, slices.Compact(views), nil
}

func (session *Session) unlockTables(ctx *sql.Context) error {
	if session.tableLocks == nil {
		return nil
	}
	defer session.releaseTableLocks()
	return session.commitTransaction(ctx)
}

func (session *Session) releaseTableLocks() {
	if session.tableLocks != nil {
		session.tableLocks.Release()
		session.tableLocks = nil
		session.namedLocks.UnregisterTableLocks()
	}
}

// statementFunction executes a statement. It returns the result of one that has written no rows.
type statementFunction func() (types.OkResult, error)

// runInTransaction runs a statement in the open transaction, or else in its own.
func (session *Session) runInTransaction(ctx *sql.Context, kind sqltable.StatementKind, writer ResultWriter, run statementFunction) error {
	var result types.OkResult
	var err error
	session.startUndoLog()
	switch {
	case session.transaction != nil:
		result, err = session.runInOpenTransaction(ctx, kind, writer, run)
	case session.IsAutocommit():
		result, err = session.runAutocommit(ctx, kind, writer, run)
	default:
		// As in MySQL, a statement that touches no table opens no transaction.
		nextMode, nextIsolation := session.nextTransactionIsReadOnly, session.nextIsolation
		session.openTransaction()
		if result, err = session.runInOpenTransaction(ctx, kind, writer, run); session.transaction != nil && !session.transaction.IsStarted() {
			session.transaction, session.nextTransactionIsReadOnly, session.nextIsolation = nil, nextMode, nextIsolation
		}
	}
	if err != nil {
		if session.statement != nil && !errors.Is(err, ErrOutcomeUnknown) {
			session.statement.ReturnGeneratedValues(ctx)
		}
		session.undoAttempt(ctx)
		session.GetLastQueryInfo().RowCount.Store(-1)
		return err
	}
	return writer.WriteOK(result)
}

// chargeTransaction makes transactionMemory equal to the size of the open transaction.
func (session *Session) chargeTransaction() error {
	if session.transaction == nil {
		return nil
	}
	memory := &session.process.transactionMemory
	return memory.AddBytes(session.transaction.GetSizeBytes() - memory.GetUsedBytes())
}

var errReadOnly = sqlerror.ReadOnlyTransaction.New("Cannot execute statement in a READ ONLY transaction")

func (session *Session) runInOpenTransaction(ctx *sql.Context, kind sqltable.StatementKind, writer ResultWriter, run statementFunction) (result types.OkResult, err error) {
	if cause := session.aborted.prepareError; cause != nil && kind.IsWrite {
		session.rollBackTransaction()
		session.requireRollback()
		return types.OkResult{}, makeRolledBackError(cause)
	}
	if kind.IsWrite && session.isReadOnly {
		return types.OkResult{}, errReadOnly
	}
	if err := session.chargeTransaction(); err != nil && kind.IsWrite {
		return types.OkResult{}, err
	}
	defer func() {
		session.GetMemoryAccount().ReleaseAll()
		// The statement has been applied, so a lack of memory fails the next write.
		_ = session.chargeTransaction()
	}()
	defer session.transaction.SetRenewalContext(ctx)()
	if err = session.transaction.BeginStatement(ctx); err == nil {
		result, err = session.runStatement(ctx, session.transaction, kind, run)
	}
	for startTime := time.Now(); errors.Is(err, sqltable.ErrStatementOutdated) && writer.Reset() || session.skipTakenValues(ctx, &err, startTime); {
		session.undoAttempt(ctx)
		session.ClearWarnings()
		if err = session.transaction.RepeatStatement(ctx); err == nil {
			result, err = session.runStatement(ctx, session.transaction, kind, run)
		}
	}
	if session.transaction.FinishStatement(); sqltable.IsRetryable(err) {
		if errors.Is(err, catalog.ErrSchemaChanged) && session.transaction.HasWrites() {
			session.requireRollback()
		}
		// Error 1213 tells the client that its whole transaction was rolled back.
		err = session.transaction.NameConflict(err)
		session.rollBackTransaction()
		session.removeExpiredTableLocks(ctx, err)
	}
	return result, err
}

func (session *Session) runAutocommit(ctx *sql.Context, kind sqltable.StatementKind, writer ResultWriter, run statementFunction) (types.OkResult, error) {
	if kind.IsWrite && session.NeedsRollback() {
		return types.OkResult{}, session.aborted.rejectWrite()
	}
	if nextMode := session.nextTransactionIsReadOnly; kind.IsWrite && session.takeReadOnlyMode() {
		// The rejected write has started no transaction.
		session.nextTransactionIsReadOnly = nextMode
		return types.OkResult{}, errReadOnly
	}
	session.isolation = cmp.Or(session.nextIsolation, session.settings.isolation)
	// A forwarded statement carries only the session's variables.
	plan, isLocal := session.forwarding.firstPlan, session.isolation != session.settings.isolation
	for attempt, startTime := 0, time.Now(); ; attempt++ {
		result, err := types.OkResult{}, errNotForwarded
		if !isLocal {
			result, err = session.forwardRetry(ctx, plan)
		}
		if errors.Is(err, errNotForwarded) {
			transaction := session.executor.cluster.NewTransaction(true, plan)
			if result, err = session.tryAutocommit(ctx, transaction, kind, run); err != nil {
				// The home gateway would generate a value from its own block, which may be lower.
				plan, isLocal = transaction.GetRetryPlan(), isLocal || session.statement.HasGeneratedValue()
			}
		}
		switch {
		case ctx.Err() != nil && sqltable.IsRetryable(err):
			// Only the interruption has prevented another attempt.
			return result, ctx.Err()
		case err == nil || ctx.Err() != nil:
			return result, err
		case errors.Is(err, errFailedRemotely) && time.Since(startTime) >= session.settings.lockTimeout:
			// A local attempt would wait as long again.
			return result, txn.ErrLockTimeout
		case errors.Is(err, errFailedRemotely):
			isLocal = true
		case sqltable.IsRetryable(err) && (attempt < minRetryCount || time.Since(startTime) < retryTimeout):
		case session.skipTakenValues(ctx, &err, startTime):
		default:
			return result, err
		}
		if !writer.Reset() {
			return result, err
		}
		session.undoAttempt(ctx)
		session.ClearWarnings()
		if err := session.waitForUnlock(ctx, err, startTime.Add(session.settings.tableLockTimeout)); err != nil {
			return result, err
		}
		if err := session.executor.cluster.Leases.WaitForPause(ctx, err, session.settings.tableLockTimeout); err != nil {
			return result, err
		}
		retryCount.Inc()
	}
}

// skipTakenValues reports whether the statement is to run again with other AUTO_INCREMENT values.
// If it cannot read the taken values, it replaces the statement's error, cause, with the reason.
func (session *Session) skipTakenValues(ctx *sql.Context, cause *error, startTime time.Time) bool {
	if !errors.Is(*cause, sqltable.ErrGeneratedValueTaken) || time.Since(startTime) >= retryTimeout {
		return false
	}
	err := session.statement.SkipTakenValues(ctx)
	*cause = cmp.Or(err, *cause)
	return err == nil
}

func (session *Session) tryAutocommit(ctx *sql.Context, transaction *sqltable.Transaction, kind sqltable.StatementKind, run statementFunction) (types.OkResult, error) {
	defer transaction.Rollback()
	defer transaction.SetRenewalContext(ctx)()
	transaction.Isolation = isolationLevels[session.isolation]
	result, err := session.runStatement(ctx, transaction, kind, run)
	if transaction.IsStarted() {
		session.nextIsolation, session.nextTransactionIsReadOnly = "", nil
	}
	if err != nil {
		return result, transaction.Abort(err)
	}
	transaction.Approver = session.makeApprover(result)
	return result, session.commitUnderNamedLocks(ctx, transaction)
}

// runStatement adds all of a statement's changes to transaction, or none.
func (session *Session) runStatement(ctx *sql.Context, transaction *sqltable.Transaction, kind sqltable.StatementKind, run statementFunction) (types.OkResult, error) {
	failedAttempt := session.statement
	transaction.ConnectionID, transaction.TableLockTimeout = session.ID(), session.settings.tableLockTimeout
	transaction.SetLockTimeout(session.getLockTimeout())
	session.statement = transaction.NewStatement(kind)
	session.statement.ReuseGeneratedValues(failedAttempt)
	session.statement.Locks = session.tableLocks
	result, err := run()
	if storageError := session.statement.GetStorageError(); storageError != nil {
		return result, storageError
	}
	if ctx.Err() == nil && !sqltable.IsRetryable(err) {
		err = cmp.Or(transaction.CheckPassedRows(ctx), err)
	}
	if session.forwarding.firstPlan != nil && session.statement.HasGeneratedValue() {
		return result, errors.New("a forwarded statement must generate its AUTO_INCREMENT values on its own gateway")
	}
	if err == nil {
		// Some operators end early without an error when the statement is killed.
		err = cmp.Or(ctx.Err(), session.namedLocks.CheckLease())
	}
	if err == nil {
		err = session.statement.Apply(ctx)
	}
	if hasErrorCode(err, sqlerror.DuplicateEntry, sqlerror.NoReferencedRow, sqlerror.RowIsReferenced) {
		err = cmp.Or(session.statement.WaitForViolationWriters(ctx), err)
	}
	return result, err
}

// HasSnapshot reports whether an open transaction has accessed a table.
func (session *Session) HasSnapshot() bool {
	return session.transaction != nil && session.transaction.IsStarted()
}
