package sqlexec

// CREATE TABLE ... SELECT fills a table under a temporary name and then renames it, so its name never shows a part of the rows.

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/gateway/query"
	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

const temporaryNamePrefix = "_rangefill_copy_"

// tableCopier runs the statements of one copy.
type tableCopier struct {
	*sqlparse.TableCopy
	session       *Session
	parserOptions ast.ParserOptions
	bindings      Bindings
}

func copyTable(ctx *sql.Context, session *Session, statement *sqlparse.Statement, bindings Bindings, writer ResultWriter) error {
	if err := session.commitBeforeChange(ctx); err != nil {
		return err
	}
	create, copier := statement.Tree.(*ast.DDL), tableCopier{statement.TableCopy, session, statement.ParserOptions, bindings}
	database, err := session.newResolver().CheckTablePrivilege(ctx, create.Table, ast.AuthType_CREATE)
	if err == nil {
		// These cover the temporary name.
		err = session.account.RequirePrivileges(sql.PrivilegeCheckSubject{Database: database},
			sql.PrivilegeType_Create, sql.PrivilegeType_Insert, sql.PrivilegeType_Alter, sql.PrivilegeType_Drop)
	}
	if err != nil {
		return err
	}
	session.beginMetadataStatement(false)
	name := create.Table.Name.String()
	if _, _, err := session.executor.engine.Analyzer.Catalog.Table(ctx, database, name); err == nil {
		if err := sqlerror.DowngradeError(ctx, create.IfNotExists, sqlerror.TableExists, sqlerror.TableExists.New("Table '%s' already exists", name)); err != nil {
			return err
		}
		return session.finishCommand(writer)
	}
	rowCount, err := copier.createTable(ctx, database, name)
	if err != nil {
		return err
	}
	session.GetLastQueryInfo().RowCount.Store(rowCount)
	return writer.WriteOK(types.NewOkResult(int(rowCount)))
}

func (copier tableCopier) createTable(ctx *sql.Context, database, name string) (rowCount int64, _ error) {
	qualifier := sqlparse.QuoteIdentifier(database) + "."
	temporaryName := fmt.Sprintf("%s%s%016x", qualifier, temporaryNamePrefix, rand.Uint64())
	columns, err := copier.formatColumns(ctx)
	if err == nil {
		err = copier.runText(ctx, fmt.Sprintf("CREATE TABLE %s (%s) %s", temporaryName, strings.Join(columns, ", "), copier.OptionsText))
	}
	if err != nil {
		return 0, err
	}
	if err = copier.runText(ctx, "INSERT INTO "+temporaryName+" "+copier.QueryText); err == nil {
		rowCount = copier.session.GetLastQueryInfo().RowCount.Load()
		err = copier.runText(ctx, "RENAME TABLE "+temporaryName+" TO "+qualifier+sqlparse.QuoteIdentifier(name))
	}
	if err != nil && !errors.Is(err, ErrOutcomeUnknown) {
		// The connection's context outlasts KILL QUERY. A failure leaves only the temporary table.
		_ = copier.runText(ctx.WithContext(copier.session.process.parent), "DROP TABLE "+temporaryName)
	}
	return rowCount, err
}

func (copier tableCopier) runText(ctx *sql.Context, text string) error {
	statement, _, err := sqlparse.Parse(ctx, text, copier.parserOptions)
	if err != nil {
		return err
	}
	return copier.session.dispatchStatement(ctx, statement, copier.bindings, discardingWriter{})
}

// formatColumns returns the definitions of the query's columns.
func (copier tableCopier) formatColumns(ctx *sql.Context) (definitions []string, _ error) {
	statement, _, err := sqlparse.Parse(ctx, copier.QueryText, copier.parserOptions)
	if err != nil {
		return nil, err
	}
	bound, err := copier.session.bindQuery(ctx, statement.Tree, copier.bindings)
	if err != nil {
		return nil, err
	}
	for _, column := range bound.GetColumns() {
		var table sql.Table
		tableName, columnName := query.GetOrigin(column)
		if tableName != "" {
			table, _, err = copier.session.executor.engine.Analyzer.Catalog.Table(ctx, column.DatabaseSource, tableName)
		}
		stored, isStored := table.(*sqltable.Table)
		if !isStored {
			// MySQL derives its type from a maximum length, which expressions do not have here.
			return nil, cmp.Or(err, sqlerror.NewNotSupported("CREATE TABLE ... SELECT of %s, which is not a table's column; use CREATE TABLE and INSERT ... SELECT", column.Name))
		}
		definition, err := stored.GetSchema().FormatCopiedColumn(ctx, columnName, column)
		if err != nil {
			return nil, err
		}
		definitions = append(definitions, definition)
	}
	return definitions, nil
}
