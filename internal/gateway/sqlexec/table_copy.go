package sqlexec

// CREATE TABLE ... SELECT fills a table under a temporary name and then renames it, so its name never shows a part of the rows.

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/gateway/query"
	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

const maxCopyAttemptCount = 5

var errSourceChanged = sqlerror.DefinitionChanged.New("Table definition has changed, please retry transaction: a source of the copy was altered or replaced")

// tableCopier runs the statements of one copy.
type tableCopier struct {
	*sqlparse.TableCopy
	session   *Session
	statement *sqlparse.Statement
	bindings  Bindings
}

func copyTable(ctx *sql.Context, session *Session, statement *sqlparse.Statement, bindings Bindings, writer ResultWriter) error {
	if err := session.commitBeforeChange(ctx); err != nil {
		return err
	}
	create, copier := statement.Tree.(*ast.DDL), tableCopier{statement.TableCopy, session, statement, bindings}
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

// createTable repeats the copy if a source gets another definition before its rows are read.
func (copier tableCopier) createTable(ctx *sql.Context, database, name string) (rowCount int64, err error) {
	for range maxCopyAttemptCount {
		if rowCount, err = copier.attemptCopy(ctx, database, name); !errors.Is(err, errSourceChanged) {
			break
		}
	}
	return rowCount, err
}

func (copier tableCopier) attemptCopy(ctx *sql.Context, database, name string) (rowCount int64, _ error) {
	copier.session.beginMetadataStatement(false)
	source, err := copier.bindText(ctx, copier.QueryText)
	if err != nil {
		return 0, err
	}
	columns, err := formatColumns(ctx, source)
	if err != nil {
		return 0, err
	}
	qualifier, temporaryName := sqlparse.QuoteIdentifier(database)+".", catalog.MakeTemporaryName(rand.Uint64())
	endClaim, err := copier.session.executor.cluster.Catalog.ClaimTemporaryName(ctx, database, temporaryName)
	if err != nil {
		return 0, err
	}
	defer endClaim()
	if err := copier.createEmptyTable(ctx, qualifier+temporaryName, columns); err != nil {
		return 0, err
	}
	if rowCount, err = copier.insertRows(ctx, qualifier, temporaryName, source.ListStoredSchemas()); err == nil {
		err = copier.runText(ctx, "RENAME TABLE "+qualifier+temporaryName+" TO "+qualifier+sqlparse.QuoteIdentifier(name))
	}
	if err != nil && !errors.Is(err, ErrOutcomeUnknown) {
		// The connection's context outlasts KILL QUERY. After a failure, the end of the claim drops the table.
		_ = copier.runText(ctx.WithContext(copier.session.process.parent), "DROP TABLE "+qualifier+temporaryName)
	}
	return rowCount, err
}

func (copier tableCopier) createEmptyTable(ctx *sql.Context, qualifiedName string, columns []sqltable.CopiedColumn) error {
	var definitions, namesWithoutDefault []string
	for _, column := range columns {
		if definitions = append(definitions, column.Definition); column.LacksDefault {
			namesWithoutDefault = append(namesWithoutDefault, column.Name)
		}
	}
	text := fmt.Sprintf("CREATE TABLE %s (%s) %s", qualifiedName, strings.Join(definitions, ", "), copier.OptionsText)
	statement, _, err := sqlparse.Parse(ctx, text, copier.statement.ParserOptions)
	if err != nil {
		return err
	}
	statement.ColumnsWithoutDefault = namesWithoutDefault
	return copier.session.dispatchStatement(ctx, statement, copier.bindings, discardingWriter{})
}

// insertRows fails with errSourceChanged, before it reads a row, unless the query has the definitions of sourceSchemas again.
func (copier tableCopier) insertRows(ctx *sql.Context, qualifier, temporaryName string, sourceSchemas []*sqltable.Schema) (rowCount int64, _ error) {
	session := copier.session
	// The home gateway would not compare the definitions, and never runs a CREATE TABLE.
	session.forwarding.statement = copier.statement
	err := session.runInTransaction(ctx, sqltable.StatementKind{IsWrite: true, IsInsert: true}, discardingWriter{}, func() (types.OkResult, error) {
		bound, err := copier.bindText(ctx, "INSERT INTO "+qualifier+temporaryName+" "+copier.QueryText)
		if err != nil {
			return types.OkResult{}, err
		}
		schemas := slices.DeleteFunc(bound.ListStoredSchemas(), func(schema *sqltable.Schema) bool { return schema.Descriptor.Name == temporaryName })
		if !slices.EqualFunc(schemas, sourceSchemas, hasSameDefinition) {
			return types.OkResult{}, errSourceChanged
		}
		defer session.meter.addAttempt(ctx, session, bound)
		result, err := bound.ChangeRows(ctx)
		rowCount = int64(result.RowsAffected)
		return result, err
	})
	return rowCount, err
}

func hasSameDefinition(left, right *sqltable.Schema) bool {
	return left.Descriptor.TableId == right.Descriptor.TableId && left.Descriptor.SwitchTimestamp == right.Descriptor.SwitchTimestamp
}

func (copier tableCopier) bindText(ctx *sql.Context, text string) (*query.Plan, error) {
	statement, _, err := sqlparse.Parse(ctx, text, copier.statement.ParserOptions)
	if err != nil {
		return nil, err
	}
	return copier.session.bindQuery(ctx, statement.Tree, copier.bindings)
}

func (copier tableCopier) runText(ctx *sql.Context, text string) error {
	statement, _, err := sqlparse.Parse(ctx, text, copier.statement.ParserOptions)
	if err != nil {
		return err
	}
	return copier.session.dispatchStatement(ctx, statement, copier.bindings, discardingWriter{})
}

// formatColumns returns the definitions of the columns of a query.
func formatColumns(ctx *sql.Context, bound *query.Plan) (definitions []sqltable.CopiedColumn, _ error) {
	for _, column := range bound.GetColumns() {
		var candidates []sqltable.CopiedColumn
		_, columnName := query.GetOrigin(column)
		for _, schema := range bound.ListOriginSchemas(column) {
			definition, err := schema.FormatCopiedColumn(ctx, columnName, column)
			if err != nil {
				return nil, err
			}
			candidates = append(candidates, definition)
		}
		if candidates = slices.Compact(candidates); len(candidates) == 0 {
			// MySQL derives its type from a maximum length, which expressions do not have here.
			return nil, sqlerror.NewNotSupported("CREATE TABLE ... SELECT of %s, which is not a table's column; use CREATE TABLE and INSERT ... SELECT", column.Name)
		} else if len(candidates) > 1 {
			return nil, sqlerror.NewNotSupported("CREATE TABLE ... SELECT with two definitions of %s.%s; give its table an alias", column.Source, columnName)
		}
		definitions = append(definitions, candidates[0])
	}
	return definitions, nil
}
