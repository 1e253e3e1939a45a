package sqlexec

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

const maxIdentifierLength = 64

var errNotStarted = errors.New("the schema change was not started")

var reservedDatabaseNames = []string{sql.InformationSchemaDatabaseName, "mysql", systemDatabaseName}

// executeDDL commits the open transaction first, as MySQL does. That also releases the session's
// schema leases, for which the schema change would wait.
func (session *Session) executeDDL(ctx *sql.Context, statement *sqlparse.Statement) error {
	if hasPassword(statement.Tree) {
		return session.changeAccounts(ctx, statement)
	}
	if err := session.commitBeforeChange(ctx); err != nil {
		return err
	}
	err := session.runAsLockClient(ctx, func(ctx *sql.Context) error { return session.changeSchema(ctx, statement) })
	if err == nil {
		if ctx.Err() != nil {
			// The change has completed despite KILL QUERY.
			ctx = ctx.WithContext(session.process.parent)
		}
		return session.waitForStoreMajority(ctx)
	}
	if _, isRolledBack := errors.AsType[*pb.JobFailure](err); err != nil && !isRolledBack && ctx.Err() != nil && !errors.Is(err, errNotStarted) {
		// An interrupted schema change may still complete, which an SQL error would deny.
		return fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	return err
}

// waitForStoreMajority precedes the reply to a completed change. A disconnection of the client ends it.
func (session *Session) waitForStoreMajority(ctx *sql.Context) error {
	session.process.isAwaitingBuild.Store(true)
	defer session.process.isAwaitingBuild.Store(false)
	return session.executor.cluster.Catalog.PersistOnMajority(ctx)
}

func (session *Session) changeSchema(ctx *sql.Context, statement *sqlparse.Statement) error {
	switch tree := statement.Tree.(type) {
	case *ast.AlterTable:
		return session.alterTable(ctx, tree, statement.VisibilityChanges)
	case *ast.DBDDL:
		return session.changeDatabase(ctx, tree)
	case *ast.DDL:
		switch strings.ToLower(tree.Action) {
		case ast.CreateStr:
			return session.createTable(ctx, statement, tree)
		case ast.DropStr:
			return session.dropTables(ctx, tree)
		case ast.RenameStr:
			return session.renameTable(ctx, tree)
		case ast.TruncateStr:
			table, err := session.getAuthorizedTable(ctx, tree.Table, ast.AuthType_DROP)
			if err == nil {
				_, err = session.executor.cluster.Catalog.TruncateTable(ctx, table)
			}
			return err
		}
		return sqlerror.NewNotSupported("%s TABLE", strings.ToUpper(tree.Action))
	}
	return sqlerror.NewNotSupported("this schema change")
}

func (session *Session) checkPrivilege(ctx *sql.Context, required ast.AuthInformation) error {
	handler := session.executor.engine.Analyzer.Catalog.AuthorizationHandler()
	return handler.HandleAuth(ctx, handler.NewQueryState(ctx), required)
}

// checkTablePrivilege returns the name of the table's database.
func (session *Session) checkTablePrivilege(ctx *sql.Context, name ast.TableName, privilege string) (string, error) {
	database := name.DbQualifier.String()
	if database == "" {
		if database = session.GetCurrentDatabase(); database == "" {
			return "", sql.ErrNoDatabaseSelected.New()
		}
	}
	if err := checkNotReserved(database); err != nil {
		return "", err
	}
	return database, session.checkPrivilege(ctx, ast.AuthInformation{
		AuthType: privilege, TargetType: ast.AuthTargetType_SingleTableIdentifier, TargetNames: []string{database, name.Name.String()},
	})
}

func (session *Session) getAuthorizedTable(ctx *sql.Context, name ast.TableName, privilege string) (catalog.Table, error) {
	database, err := session.checkTablePrivilege(ctx, name, privilege)
	if err != nil {
		return catalog.Table{}, err
	}
	return session.getUnlockedTable(ctx, database, name.Name.String(), privilege != ast.AuthType_SELECT)
}

// waitForDatabaseUnlock keeps DROP DATABASE from dropping some tables and then failing at a locked one.
func (session *Session) waitForDatabaseUnlock(ctx *sql.Context, database string) error {
	if session.tableLocks != nil {
		return sqlerror.Code(mysql.ERLockOrActiveTransaction).New("Can't execute DROP DATABASE under LOCK TABLES")
	}
	_, err := session.listUnlockedTables(ctx, true, func() ([]catalog.Table, error) { return session.executor.cluster.Catalog.ListTables(ctx, database) })
	return err
}

// getUnlockedTable returns a version whose table locks permit the session's access.
func (session *Session) getUnlockedTable(ctx *sql.Context, database, name string, isWrite bool) (catalog.Table, error) {
	tables, err := session.listUnlockedTables(ctx, isWrite, func() ([]catalog.Table, error) {
		table, err := session.executor.cluster.Catalog.GetTable(ctx, database, name)
		return []catalog.Table{table}, err
	})
	if err != nil {
		return catalog.Table{}, err
	}
	return tables[0], nil
}

// listUnlockedTables repeats listTables after each wait, until the locks of all its tables permit the session's access.
func (session *Session) listUnlockedTables(ctx *sql.Context, isWrite bool, listTables func() ([]catalog.Table, error)) ([]catalog.Table, error) {
	for deadline := time.Now().Add(retryTimeout); ; {
		tables, err := listTables()
		for index := 0; err == nil && index < len(tables); index++ {
			err = session.tableLocks.CheckAccess(tables[index].Table, isWrite)
		}
		if !sqltable.IsRetryable(err) {
			return tables, err
		}
		if err = session.waitForUnlock(ctx, err, deadline); ctx.Err() != nil {
			return nil, errNotStarted
		} else if err != nil {
			return nil, err
		}
	}
}

func checkNotReserved(database string) error {
	if slices.ContainsFunc(reservedDatabaseNames, func(name string) bool { return strings.EqualFold(name, strings.ToLower(database)) }) {
		return sqlerror.NewNotSupported("changing the system database %s", database)
	}
	return nil
}

func checkIdentifier(name string) error {
	if length := utf8.RuneCountInString(name); length == 0 || length > maxIdentifierLength {
		return sqlerror.IdentifierTooLong.New("Identifier name '%.100s' has %d characters, expected 1 to %d", name, length, maxIdentifierLength)
	}
	// An identifier has no escapes, and a command-line client rejects NUL and drops CR before LF.
	if !utf8.ValidString(name) || strings.ContainsAny(name, "\x00\r") {
		return sqlerror.NewNotSupported("the identifier %q, which has NUL, a carriage return or invalid UTF-8", name)
	}
	return nil
}

// downgradeError turns the error that IF EXISTS or IF NOT EXISTS anticipates into a note.
func downgradeError(ctx *sql.Context, isAnticipated bool, code sqlerror.Code, err error) error {
	if !isAnticipated {
		return err
	}
	ctx.Session.Warn(&sql.Warning{Level: "Note", Code: int(code), Message: err.Error()})
	return nil
}

func (session *Session) changeDatabase(ctx *sql.Context, change *ast.DBDDL) error {
	if err := cmp.Or(checkNotReserved(change.DBName), session.checkPrivilege(ctx, change.Auth)); err != nil {
		return err
	}
	tables := session.executor.cluster.Catalog
	switch strings.ToLower(change.Action) {
	case ast.CreateStr:
		collation, err := parseDatabaseOptions(ctx, change.CharsetCollate)
		if err = cmp.Or(err, checkIdentifier(change.DBName)); err != nil {
			return err
		}
		err = tables.CreateDatabase(ctx, &pb.Database{Name: change.DBName, Collation: collation.Name()})
		return downgradeError(ctx, change.IfNotExists && errors.Is(err, catalog.ErrDatabaseExists), sqlerror.DatabaseExists, err)
	case ast.DropStr:
		if err := session.waitForDatabaseUnlock(ctx, change.DBName); err != nil {
			return err
		}
		err := tables.DropDatabase(ctx, change.DBName)
		if errors.Is(err, catalog.ErrDatabaseNotFound) {
			return downgradeError(ctx, change.IfExists, sqlerror.DatabaseNotDropped, sqlerror.DatabaseNotDropped.New("%v", err))
		}
		if err != nil {
			// An SQL error would deny that some tables were dropped.
			return fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
		}
		if strings.EqualFold(session.GetCurrentDatabase(), change.DBName) {
			session.SetCurrentDatabase("")
		}
		return nil
	}
	return sqlerror.NewNotSupported("ALTER DATABASE")
}

func parseDatabaseOptions(ctx *sql.Context, options []*ast.CharsetAndCollate) (sql.CollationID, error) {
	var characterSet, collationName string
	for _, option := range options {
		switch strings.ToLower(option.Type) {
		case "character set", "charset":
			characterSet = option.Value
		case "collate":
			collationName = option.Value
		default:
			if !strings.EqualFold(strings.Trim(option.Value, "'"), "n") {
				return 0, sqlerror.NewNotSupported("the database option %s=%s", option.Type, option.Value)
			}
		}
	}
	if characterSet == "" && collationName == "" {
		value, err := ctx.GetSessionVariable(ctx, "collation_server")
		if err != nil {
			return 0, err
		}
		collationName = fmt.Sprint(value)
	}
	return sql.ParseCollation(characterSet, collationName, false)
}

func (session *Session) renameTable(ctx *sql.Context, rename *ast.DDL) error {
	if len(rename.FromTables) != 1 {
		return sqlerror.NewNotSupported("renaming several tables in one statement")
	}
	table, err := session.getAuthorizedTable(ctx, rename.FromTables[0], ast.AuthType_DROP)
	if err != nil {
		return err
	}
	_, alterError := session.checkTablePrivilege(ctx, rename.FromTables[0], ast.AuthType_ALTER)
	database, createError := session.checkTablePrivilege(ctx, rename.ToTables[0], ast.AuthType_CREATE)
	_, insertError := session.checkTablePrivilege(ctx, rename.ToTables[0], ast.AuthType_INSERT)
	name := rename.ToTables[0].Name.String()
	if err = cmp.Or(alterError, createError, insertError, checkIdentifier(name)); err == nil {
		_, err = session.executor.cluster.Catalog.RenameTable(ctx, table, database, name)
	}
	return err
}

// resolveDroppedTables replaces the notes of its previous call.
func (session *Session) resolveDroppedTables(ctx *sql.Context, drop *ast.DDL) (tables []catalog.Table, err error) {
	session.ClearWarnings()
	for _, name := range drop.FromTables {
		var table catalog.Table
		database, err := session.checkTablePrivilege(ctx, name, ast.AuthType_DROP)
		if err == nil {
			table, err = session.executor.cluster.Catalog.GetTable(ctx, database, name.Name.String())
		}
		if errors.Is(err, catalog.ErrTableNotFound) || errors.Is(err, catalog.ErrDatabaseNotFound) {
			if err := session.executor.cluster.Catalog.FinishPendingDrop(ctx, database, name.Name.String()); err != nil {
				return nil, err
			}
			err = downgradeError(ctx, drop.IfExists, sqlerror.UnknownTable, sqlerror.UnknownTable.New("Unknown table '%s'", name.Name))
		} else if err == nil {
			tables = append(tables, table)
		}
		if err != nil {
			return nil, err
		}
	}
	return tables, nil
}

// dropTables drops nothing unless it may drop every table.
func (session *Session) dropTables(ctx *sql.Context, drop *ast.DDL) error {
	tables, err := session.listUnlockedTables(ctx, true, func() ([]catalog.Table, error) { return session.resolveDroppedTables(ctx, drop) })
	if err != nil {
		return err
	}
	for index, table := range tables {
		err := session.executor.cluster.Catalog.DropTable(ctx, table.Database, table.Name)
		if errors.Is(err, catalog.ErrTableNotFound) {
			// An error would deny that the other tables were dropped.
			err = downgradeError(ctx, drop.IfExists || len(tables) > 1, sqlerror.UnknownTable, sqlerror.UnknownTable.New("Unknown table '%s'", table.Name))
		}
		if err != nil && index > 0 {
			return fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
		} else if err != nil {
			return err
		}
	}
	return nil
}
