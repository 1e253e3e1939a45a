package ddl

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/sqlengine/sqlerror"
)

var reservedDatabaseNames = []string{sql.InformationSchemaDatabaseName, "mysql", sqltable.SystemDatabaseName}

// Resolver finds the tables that a statement names, subject to its account's privileges and to LOCK TABLES.
type Resolver struct {
	Catalog    *catalog.Catalog
	Authorizer sql.AuthorizationHandler
	// HeldLocks is nil outside LOCK TABLES.
	HeldLocks *catalog.TableLocks
	// LockTimeout is lock_wait_timeout. It limits each wait for the table locks, the transactions and the jobs of other connections.
	LockTimeout time.Duration
	// WaitForUnlock waits for the table lock, if any, that cause names, and fails with txn.ErrLockTimeout after deadline.
	WaitForUnlock func(ctx *sql.Context, cause error, deadline time.Time) error
}

func (resolver Resolver) checkPrivilege(ctx *sql.Context, required ast.AuthInformation) error {
	return resolver.Authorizer.HandleAuth(ctx, resolver.Authorizer.NewQueryState(ctx), required)
}

// CheckTablePrivilege returns the name of the table's database.
func (resolver Resolver) CheckTablePrivilege(ctx *sql.Context, name ast.TableName, privilege string) (string, error) {
	database := name.DbQualifier.String()
	if database == "" {
		if database = ctx.GetCurrentDatabase(); database == "" {
			return "", sql.ErrNoDatabaseSelected.New()
		}
	}
	if err := checkNotReserved(database); err != nil {
		return "", err
	}
	return database, resolver.checkPrivilege(ctx, makeTableRequirement(database, name.Name.String(), privilege))
}

func makeTableRequirement(database, table, privilege string) ast.AuthInformation {
	return ast.AuthInformation{AuthType: privilege, TargetType: ast.AuthTargetType_SingleTableIdentifier, TargetNames: []string{database, table}}
}

func (resolver Resolver) getAuthorizedTable(ctx *sql.Context, name ast.TableName, privilege string) (catalog.Table, error) {
	database, err := resolver.CheckTablePrivilege(ctx, name, privilege)
	if err != nil {
		return catalog.Table{}, err
	}
	return resolver.getUnlockedTable(ctx, database, name.Name.String(), privilege != ast.AuthType_SELECT)
}

// waitForDatabaseUnlock keeps DROP DATABASE from dropping some tables and then failing at a locked one.
func (resolver Resolver) waitForDatabaseUnlock(ctx *sql.Context, database string) ([]catalog.Table, error) {
	if err := resolver.rejectUnderTableLocks("DROP DATABASE"); err != nil {
		return nil, err
	}
	if err := resolver.Catalog.WaitForViewUnlock(ctx, database); err != nil {
		return nil, err
	}
	return resolver.listUnlockedTables(ctx, true, func() ([]catalog.Table, error) { return resolver.Catalog.ListTables(ctx, database) })
}

func (resolver Resolver) rejectUnderTableLocks(statementName string) error {
	if resolver.HeldLocks != nil {
		return sqlerror.Code(mysql.ERLockOrActiveTransaction).New("Can't execute %s under LOCK TABLES", statementName)
	}
	return nil
}

// getUnlockedTable returns a version whose table locks permit the session's access.
func (resolver Resolver) getUnlockedTable(ctx *sql.Context, database, name string, isWrite bool) (catalog.Table, error) {
	tables, err := resolver.listUnlockedTables(ctx, isWrite, func() ([]catalog.Table, error) {
		table, err := resolver.Catalog.GetTableForChange(ctx, database, name)
		if errors.Is(err, catalog.ErrTableNotFound) {
			err = cmp.Or(resolver.rejectView(ctx, database, name), err)
		}
		return []catalog.Table{table}, err
	})
	if err != nil {
		return catalog.Table{}, err
	}
	return tables[0], nil
}

// listUnlockedTables repeats listTables after each wait, until the locks of all its tables permit the session's access.
func (resolver Resolver) listUnlockedTables(ctx *sql.Context, isWrite bool, listTables func() ([]catalog.Table, error)) ([]catalog.Table, error) {
	for deadline := time.Now().Add(resolver.LockTimeout); ; {
		tables, err := listTables()
		for index := 0; err == nil && index < len(tables); index++ {
			err = resolver.HeldLocks.CheckAccess(tables[index].Table, isWrite)
		}
		if !sqltable.IsRetryable(err) {
			return tables, err
		}
		if err = resolver.WaitForUnlock(ctx, err, deadline); ctx.Err() != nil {
			return nil, ErrNotStarted
		} else if err != nil {
			return nil, err
		}
	}
}

// checkCreationUnderLocks rejects CREATE TABLE under LOCK TABLES unless it names a locked table, as MySQL does.
func (resolver Resolver) checkCreationUnderLocks(ctx *sql.Context, database, name string) error {
	if resolver.HeldLocks == nil {
		return nil
	}
	_, err := resolver.getUnlockedTable(ctx, database, name, false)
	if errors.Is(err, catalog.ErrTableNotFound) {
		return fmt.Errorf("table '%s' %w", name, catalog.ErrTableNotLocked)
	}
	return err
}

func checkNotReserved(database string) error {
	if slices.ContainsFunc(reservedDatabaseNames, func(name string) bool { return strings.EqualFold(name, strings.ToLower(database)) }) {
		return sqlerror.NewNotSupported("changing the system database %s", database)
	}
	return nil
}
