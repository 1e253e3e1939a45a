package sqlexec

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"runtime/debug"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/gateway/accounts"
	"rangefill/internal/gateway/namedlock"
	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlmemory"
	"rangefill/internal/sqlengine/sqlparse"
)

// Bindings are the parameters of a prepared statement, named v1, v2 and so on.
type Bindings = map[string]sql.Expression

// ResultWriter receives the result of one statement: WriteOK, or StartRows and any number of rows.
// The caller of Execute completes the result if Execute succeeds.
type ResultWriter interface {
	WriteOK(result types.OkResult) error
	StartRows(ctx *sql.Context, columns sql.Schema)
	WriteRow(ctx *sql.Context, row sql.Row) error
	// Reset discards the result. It returns false if the client has already received part of it.
	Reset() bool
}

// Session is the state of one connection. It is not safe for concurrent use.
type Session struct {
	*engineSession
	// ClientHost is the IP address of the connection.
	ClientHost string

	executor *Executor
	services sql.Services
	process  *process
	settings settings
	// readerCollation is the result of GetReaderCollation.
	readerCollation sql.CollationID
	// account is the session's account as of the start of the running statement.
	account *accounts.Account

	// transaction is nil unless a multi-statement transaction is open.
	transaction *sqltable.Transaction
	isReadOnly  bool
	isolation   string
	// aborted is set by requireRollback, and cleared by BEGIN, COMMIT and ROLLBACK.
	aborted abortedTransaction
	// These are set by SET TRANSACTION, for one transaction.
	nextTransactionIsReadOnly *bool
	nextIsolation             string
	statement                 *sqltable.Statement
	// tableLocks is nil outside LOCK TABLES.
	tableLocks *catalog.TableLocks
	readLock   readLock
	namedLocks namedlock.Holder
	undo       undoLog
	// previousDiagnostics belongs to the statement before the running one.
	previousDiagnostics diagnosticCounts
	sessionPlans
	// namedStatements holds the statements of PREPARE by lowercase name.
	namedStatements map[string]namedStatement
	forwarding      forwardingState
	meter           executionMeter
}

// NewSession returns the session of an authenticated connection. It must be closed.
func (executor *Executor) NewSession(connectionID uint32, client sql.Client, services sql.Services) *Session {
	session := &Session{
		engineSession: newEngineSession(executor.getSessionDefaults(), connectionID, client), executor: executor, services: services,
		namedStatements: map[string]namedStatement{},
	}
	session.preparedCache.attachSession(session)
	session.namedLocks = session.makeLockHolder()
	session.process = executor.processList.addProcess(connectionID, client)
	session.loadSettings()
	return session
}

// Close rolls back the open transaction. Index builds that the session has started continue.
func (session *Session) Close() {
	session.releaseResources()
	// A pooled plan can keep the session reachable.
	session.userVariables, session.undo.restorations = sql.NewUserVars(), nil
	clear(session.namedStatements)
	session.preparedCache.clearEntries()
}

// releaseResources keeps the plans of prepared statements, which a proxy session reuses.
func (session *Session) releaseResources() {
	session.rollBackTransaction()
	session.releaseTableLocks()
	session.namedLocks.ReleaseAllLocks()
	session.namedLocks.FinishStatement()
	session.ReleaseTemplates()
	session.preparedCache.memory.ReleaseAll()
	session.executor.processList.removeProcess(session.process)
}

// GetStatement implements sqltable.Session. Outside a transaction, a command sees only metadata.
func (session *Session) GetStatement() *sqltable.Statement {
	if session.statement == nil {
		session.beginMetadataStatement(false)
	}
	return session.statement
}

// GetClientHost implements scalar.ConnectedSession.
func (session *Session) GetClientHost() string { return session.ClientHost }

// IsInTransaction reports whether a multi-statement transaction is open.
func (session *Session) IsInTransaction() bool { return session.transaction != nil }

// runCommand calls run with a context that KILL cancels, and converts its error or panic. tree is nil unless run executes a statement.
func (session *Session) runCommand(parent context.Context, text string, tree ast.Statement, run func(ctx *sql.Context) error) (err error) {
	executor := session.executor
	ctx := sql.NewContext(session.process.beginStatement(parent, text), sql.WithSession(session), sql.WithPid(executor.processID.Add(1)), sql.WithQuery(text),
		sql.WithMemoryManager(executor.engine.MemoryManager), sql.WithProcessList(visibleProcesses{session: session}), sql.WithServices(session.services))
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("statement panicked", "panic", cause, "stack", string(debug.Stack()))
			err = fmt.Errorf("internal error: %v", cause)
		}
		err = session.hideTableNames(convertError(ctx, err))
		session.process.endStatement(ctx)
		session.statement = nil
		session.namedLocks.FinishStatement()
	}()
	if err := cmp.Or(session.namedLocks.CheckLease(), session.checkAccount(ctx, tree)); err != nil {
		return err
	}
	return run(ctx)
}

func (session *Session) executeRollback() {
	session.nextIsolation, session.nextTransactionIsReadOnly, session.aborted = "", nil, abortedTransaction{}
	session.rollBackTransaction()
}

// GetMemoryAccount implements sqlmemory.Session.
func (session *Session) GetMemoryAccount() *sqlmemory.Account { return &session.process.memory }

// EnterDatabase makes database the default until restore is called. It has no effect for "".
func (session *Session) EnterDatabase(database string) (restore func()) {
	previous := session.GetCurrentDatabase()
	if database == "" || database == previous {
		return func() {}
	}
	session.SetCurrentDatabase(database)
	return func() { session.SetCurrentDatabase(previous) }
}

func (session *Session) beginMetadataStatement(allowsCachedSchema bool) {
	session.statement = session.executor.cluster.NewTransaction(true, nil).NewStatement(sqltable.StatementKind{IsMetadataOnly: true, AllowsCachedSchema: allowsCachedSchema})
	session.statement.OpenTransaction = session.transaction
}

// SelectDatabase is USE.
func (session *Session) SelectDatabase(parent context.Context, name string) error {
	return session.runCommand(parent, "", nil, func(ctx *sql.Context) error {
		database, err := session.executor.engine.Analyzer.Catalog.Database(ctx, name)
		if err == nil {
			session.SetCurrentDatabase(database.Name())
		}
		return err
	})
}

// DescribeResult checks a statement that is being prepared and calls describe with the columns of
// its result, if it is a query.
func (session *Session) DescribeResult(parent context.Context, statement *sqlparse.Statement, describe func(*sql.Context, sql.Schema)) error {
	return session.runCommand(parent, "", nil, func(ctx *sql.Context) error {
		session.beginMetadataStatement(true)
		columns, err := session.describeStatement(ctx, statement)
		if err != nil {
			// The cached version of a table may be outdated.
			session.beginMetadataStatement(false)
			columns, err = session.describeStatement(ctx, statement)
		}
		if len(columns) > 0 {
			describe(ctx, columns)
		}
		return err
	})
}

// Execute runs a statement. An error is a *mysql.SQLError, or wraps ErrOutcomeUnknown.
func (session *Session) Execute(parent context.Context, statement *sqlparse.Statement, bindings Bindings, writer ResultWriter) error {
	resolved := session.ResolveNamed(statement)
	session.process.counts.countStatement(resolved.Tree)
	session.meter.startExecution(session, resolved)
	err := session.runAsStatement(parent, statement, func(ctx *sql.Context) error {
		if show, ok := statement.Tree.(*ast.Show); !ok || !strings.EqualFold(show.Type, "warnings") && !strings.EqualFold(show.Type, "errors") {
			session.resetDiagnostics()
		}
		if err := session.checkClientCharacterSet(statement, resolved.Tree, bindings); err != nil {
			return err
		}
		return session.dispatchStatement(ctx, statement, bindings, writer)
	})
	if session.meter.finishExecution(session, err); err != nil {
		return session.finishFailedStatement(parent, resolved, err)
	}
	return nil
}

func (session *Session) dispatchStatement(ctx *sql.Context, statement *sqlparse.Statement, bindings Bindings, writer ResultWriter) error {
	session.forwarding.statement, session.forwarding.bindings = statement, bindings
	defer func() {
		session.forwarding.statement, session.forwarding.bindings, session.forwarding.waitedDuration = nil, nil, 0
	}()
	if session.readLock.isHeld {
		if isHandled, err := session.interceptUnderReadLock(statement, writer); isHandled {
			return err
		}
	}
	if listing, isListing := findBinlogListing(statement.Tree); isListing {
		return session.runBinlogListing(ctx, listing, writer)
	}
	if statement.TableCopy != nil {
		return copyTable(ctx, session, statement, bindings, writer)
	}
	kind := sqltable.StatementKind{IsLocking: statement.IsLocking}
	switch tree := statement.Tree.(type) {
	case *ast.Select:
		kind.IsSimpleQuery = statement.IsCacheable && len(tree.From) == 1
	case ast.SelectStatement, *ast.Explain:
	case *ast.Insert:
		kind = sqltable.StatementKind{IsWrite: true, IsInsert: true, IsIgnoring: tree.Ignore != "", HandlesDuplicates: tree.Action == ast.ReplaceStr || tree.Ignore != "" || len(tree.OnDup) > 0}
	case *ast.Update:
		kind = sqltable.StatementKind{IsWrite: true, IsIgnoring: tree.Ignore != "", HandlesDuplicates: tree.Ignore != ""}
	case *ast.Delete:
		kind.IsWrite = true
	case *ast.Show, *ast.ShowGrants, *ast.ShowPrivileges, *ast.Use, *ast.Kill, *ast.Call:
		kind.IsMetadataOnly = true
	case *ast.Set:
		return session.executeSet(ctx, statement, tree, bindings, writer)
	case *ast.Execute:
		return session.executeNamed(ctx, tree, writer)
	default:
		if err := session.executeCommand(ctx, statement); err != nil {
			return err
		}
		if change, isChange := tree.(*ast.DBDDL); isChange && strings.EqualFold(change.Action, ast.CreateStr) {
			session.GetLastQueryInfo().RowCount.Store(1)
			return writer.WriteOK(types.NewOkResult(1))
		}
		return session.finishCommand(writer)
	}
	return session.runInTransaction(ctx, kind, writer, func() (types.OkResult, error) {
		if !kind.IsMetadataOnly {
			return session.runQuery(ctx, statement, bindings, writer)
		}
		node, flags, err := session.planStatement(ctx, statement, bindings)
		if err != nil {
			return types.OkResult{}, err
		}
		if show, isShow := statement.Tree.(*ast.Show); isShow {
			return session.runShow(ctx, show, node, flags, writer)
		}
		return session.runPlan(ctx, node, flags, writer)
	})
}

func (session *Session) finishCommand(writer ResultWriter) error {
	session.GetLastQueryInfo().RowCount.Store(0)
	return writer.WriteOK(types.OkResult{})
}

// executeCommand runs the statements that return no rows and no counts.
func (session *Session) executeCommand(ctx *sql.Context, statement *sqlparse.Statement) error {
	switch tree := statement.Tree.(type) {
	case *ast.Begin:
		return session.beginTransaction(ctx, tree, statement)
	case *ast.Commit, *ast.Rollback:
		return session.endTransaction(ctx, statement)
	case *ast.Savepoint:
		if err := sqlparse.CheckIdentifier(tree.Identifier); err != nil {
			return err
		}
		session.getSavepointTarget().CreateSavepoint(tree.Identifier)
		return nil
	case *ast.RollbackSavepoint:
		session.aborted.recordSavepointRollback(tree.Identifier)
		return session.getSavepointTarget().RollbackToSavepoint(tree.Identifier)
	case *ast.ReleaseSavepoint:
		return session.getSavepointTarget().ReleaseSavepoint(tree.Identifier)
	case *ast.Prepare:
		return session.prepareNamed(ctx, tree)
	case *ast.Deallocate:
		if _, ok := session.namedStatements[strings.ToLower(tree.Name)]; !ok {
			return sql.ErrUnknownPreparedStatement.New(tree.Name)
		}
		session.deallocateNamed(tree.Name)
		return nil
	case *ast.DBDDL, *ast.DDL, *ast.AlterTable:
		return session.executeDDL(ctx, statement)
	case *ast.CreateUser, *ast.RenameUser, *ast.DropUser, *ast.CreateRole, *ast.DropRole,
		*ast.GrantPrivilege, *ast.GrantRole, *ast.RevokePrivilege, *ast.RevokeRole:
		return session.changeAccounts(ctx, statement)
	case *ast.Flush:
		if isTableFlush(tree) {
			return session.flushTables(ctx, tree)
		} else if strings.EqualFold(tree.Option.Name, "privileges") {
			if err := session.commitImplicitly(ctx); err != nil {
				return err
			}
			return session.executor.Accounts.ReloadAccounts(ctx)
		}
	case *ast.UnlockTables:
		return session.unlockTables(ctx)
	case *ast.LockTables:
		return session.lockTables(ctx, tree)
	case *ast.Load:
		return sqlerror.NewNotSupported("LOAD DATA; use `rangefill import`")
	}
	words := strings.Fields(strings.ToUpper(ast.String(statement.Tree)))
	return sqlerror.NewNotSupported("the statement %s", strings.Join(words[:min(len(words), 2)], " "))
}

// discardingWriter drops a result.
type discardingWriter struct{}

func (discardingWriter) WriteOK(types.OkResult) error         { return nil }
func (discardingWriter) StartRows(*sql.Context, sql.Schema)   {}
func (discardingWriter) WriteRow(*sql.Context, sql.Row) error { return nil }
func (discardingWriter) Reset() bool                          { return true }
