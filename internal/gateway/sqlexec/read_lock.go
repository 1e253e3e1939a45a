package sqlexec

// A dump tool runs FLUSH TABLES WITH READ LOCK so that the rows and the binlog position that it reads belong together.
// Here that stops no other connection. Instead, the session keeps one snapshot until UNLOCK TABLES, also across BEGIN and COMMIT.

import (
	"errors"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/cluster/binlog"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// readLock is the state of FLUSH TABLES WITH READ LOCK.
type readLock struct {
	isHeld bool
	// hasBegun is set if the client has started a transaction, which then outlasts the lock.
	hasBegun bool
}

func isTableFlush(flush *ast.Flush) bool {
	return len(flush.Option.Tables) == 0 && strings.HasPrefix(strings.ToLower(flush.Option.Name), "table")
}

func (session *Session) flushTables(ctx *sql.Context, flush *ast.Flush) error {
	if err := session.requireGlobalPrivilege(sql.PrivilegeType_Reload); err != nil || session.readLock.isHeld {
		return err
	}
	if flush.Option.ReadLock && session.tableLocks != nil {
		return sqlerror.TablesLocked.New("Can't execute the given command because you have active locked tables")
	}
	// No table has anything to flush.
	if err := session.commitImplicitly(ctx); err != nil || !flush.Option.ReadLock {
		return err
	}
	if _, err := session.executor.cluster.Binlog.GetSettings(ctx); errors.Is(err, binlog.ErrDisabled) {
		return sqlerror.NewNotSupported("FLUSH TABLES WITH READ LOCK without a binlog; use START TRANSACTION WITH CONSISTENT SNAPSHOT")
	} else if err != nil {
		return err
	}
	session.nextIsolation = snapshotIsolation
	session.openTransaction()
	if err := session.takeDumpSnapshot(ctx); err != nil {
		return err
	}
	session.readLock.isHeld = true
	ctx.Warn(int(sqlerror.NotSupported), "Other connections continue to write. This one reads a single snapshot until UNLOCK TABLES")
	return nil
}

// interceptUnderReadLock runs or rejects the statements that would end the snapshot or change anything.
func (session *Session) interceptUnderReadLock(statement *sqlparse.Statement, writer ResultWriter) (isHandled bool, err error) {
	_, isUnlock := statement.Tree.(*ast.UnlockTables)
	if session.transaction == nil && !isUnlock {
		return true, sqlerror.ReadLockConflict.New("The snapshot of FLUSH TABLES WITH READ LOCK has ended; run UNLOCK TABLES")
	}
	switch tree := statement.Tree.(type) {
	case ast.SelectStatement, *ast.Explain, *ast.Show, *ast.ShowGrants, *ast.Use, *ast.Set, *ast.Kill,
		*ast.Prepare, *ast.Execute, *ast.Deallocate, *ast.Savepoint, *ast.RollbackSavepoint, *ast.ReleaseSavepoint:
		if !statement.IsLocking {
			return false, nil
		}
		err = errReadLocked
	case *ast.Begin:
		session.readLock.hasBegun, session.isReadOnly = true, tree.TransactionCharacteristic == ast.TxReadOnly
	case *ast.Commit, *ast.Rollback:
		session.readLock.hasBegun = statement.ChainsTransaction
	case *ast.UnlockTables:
		if !session.readLock.hasBegun && session.IsAutocommit() {
			session.rollBackTransaction()
		}
		session.readLock = readLock{}
	case *ast.Flush:
		if !isTableFlush(tree) {
			err = errReadLocked
		}
	default:
		err = errReadLocked
	}
	if err != nil {
		return true, err
	}
	return true, session.finishCommand(writer)
}

var errReadLocked = sqlerror.ReadLockConflict.New("Can't execute the query because you have a conflicting read lock")
