package sqltable

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// FormatCreateTable returns the statement that creates the table with its public indexes. With usesSnapshot,
// it omits the indexes that are newer than the snapshot of the transaction, whose rows may violate them.
//
// An earlier version may have stored a clause that CREATE TABLE rejects. That becomes a comment and a
// warning, so that a dump of the table's rows can be restored.
func (table *Table) FormatCreateTable(ctx *sql.Context, usesSnapshot bool) (string, error) {
	var nextValue string
	if table.schema.generatedColumn >= 0 {
		value, err := table.PeekNextAutoIncrementValue(ctx)
		if err != nil {
			return "", err
		}
		nextValue = selectValue(value > 1, fmt.Sprint(value), "")
	}
	transaction := table.session.GetStatement().transaction
	started := transaction.started
	if usesSnapshot {
		transaction.described = table.schema.Descriptor
	}
	// The transaction cannot read the rows of a table that is itself newer.
	readableTimestamp := cmp.Or(table.schema.Descriptor.ReadableTimestamp, table.schema.Descriptor.ActivationTimestamp)
	isDump := usesSnapshot && started != nil && transaction.MayBeDump
	usesSnapshot = usesSnapshot && started != nil && started.GetMinTimestamp() >= readableTimestamp
	var indexes []*pb.Index
	for _, index := range table.schema.Descriptor.Indexes {
		isNewer := usesSnapshot && index.PublicTimestamp > started.GetMinTimestamp()
		// A newer index may replace a dropped one, and then must not be omitted.
		if index.State != pb.IndexState_INDEX_STATE_PUBLIC || isNewer && table.schema.Descriptor.IndexDropTimestamp <= started.GetMinTimestamp() {
			continue
		}
		// The rows of the snapshot may violate such an index.
		if isNewer && (index.IsUnique || slices.ContainsFunc(index.Parts, func(part *pb.KeyPart) bool { return part.Expression != "" })) {
			return "", sqlerror.DefinitionChanged.New("Table definition has changed, please retry transaction: table %s has lost an index and gained %s since the snapshot", table.Name(), index.Name)
		}
		indexes = append(indexes, index)
	}
	// With --no-data, a dump reads no rows of a newer table.
	if isDump && (usesSnapshot || len(table.schema.Descriptor.ForeignKeys) > 0) {
		if err := table.checkForeignKeysAt(ctx, transaction.cluster.Catalog, started.GetMinTimestamp(), indexes); err != nil {
			return "", err
		}
	}
	printer := definitionPrinter{ctx: scalar.WithDefaultSettings(ctx), schema: table.schema}
	text := printer.formatTable(indexes, nextValue)
	for _, cause := range printer.clauseErrors {
		ctx.Warn(int(sqlerror.NotSupported), "The definition of table %s omits a clause: %v", table.Name(), cause)
	}
	return text, ctx.Err()
}

// FormatDefinition returns the statement that creates a table with all its indexes, or the error of its first invalid clause.
func (schema *Schema) FormatDefinition(ctx *sql.Context) (string, error) {
	printer := definitionPrinter{ctx: scalar.WithDefaultSettings(ctx), schema: schema}
	text := printer.formatTable(schema.Descriptor.Indexes, "")
	return text, cmp.Or(printer.clauseErrors...)
}

// GetDeclaredColumns returns the columns without the hidden row id.
func (schema *Schema) GetDeclaredColumns() sql.Schema {
	columns := schema.Columns.Schema
	return slices.Clip(columns[:len(columns)-selectValue(schema.hasRowID, 1, 0)])
}

// definitionPrinter prints every name, string and expression of a descriptor through package sqlparse, never as it is stored.
type definitionPrinter struct {
	ctx    *sql.Context
	schema *Schema
	// omittedClauses and clauseErrors describe the clauses that CREATE TABLE would reject.
	omittedClauses []string
	clauseErrors   []error
}

// unsafeCommentPattern matches what could end a comment, or what a command-line client could interpret in one.
var unsafeCommentPattern = regexp.MustCompile(`[^ -~]|[/\\;]`)

// formatClause returns text, or "" if err is not nil. It then records storedText as omitted.
func (printer *definitionPrinter) formatClause(text, storedText string, err error) string {
	if err == nil {
		return text
	}
	printer.omittedClauses = append(printer.omittedClauses, "\n  /* omitted as invalid: "+unsafeCommentPattern.ReplaceAllString(storedText, "?")+" */")
	printer.clauseErrors = append(printer.clauseErrors, err)
	return ""
}

func (printer *definitionPrinter) formatTable(indexes []*pb.Index, nextValue string) string {
	schema, table := printer.schema, printer.schema.Descriptor
	var clauses []string
	for columnIndex, column := range schema.GetDeclaredColumns() {
		clauses = append(clauses, printer.formatColumn(table.Columns[columnIndex], column))
	}
	if !schema.hasRowID {
		clauses = append(clauses, "PRIMARY KEY "+formatKeyParts(table, table.PrimaryKey))
	}
	for _, index := range indexes {
		clauses = append(clauses, printer.formatIndex(index))
	}
	for _, key := range table.ForeignKeys {
		clauses = append(clauses, rowcodec.FormatForeignKey(table, key))
	}
	for _, check := range table.Checks {
		clauses = append(clauses, printer.formatCheck(check))
	}
	clauses = slices.DeleteFunc(clauses, func(clause string) bool { return clause == "" })
	body := "  " + strings.Join(clauses, ",\n  ") + strings.Join(printer.omittedClauses, "")
	return sql.DefaultMySQLSchemaFormatter.GenerateCreateTableStatement(table.Name, []string{body}, "", nextValue,
		schema.Collation.CharacterSet().Name(), schema.Collation.Name(), "") + formatComment(" COMMENT=", table.Comment) +
		selectValue(table.ShardCount == 0, "", fmt.Sprintf("\n/*!50100 PARTITION BY KEY ()\nPARTITIONS %d */", table.ShardCount))
}

func formatComment(keyword, comment string) string {
	return selectValue(comment == "", "", keyword+sqlparse.QuoteString(strings.ToValidUTF8(comment, "?")))
}

func (printer *definitionPrinter) formatColumn(descriptor *pb.Column, column *sql.Column) string {
	typeText := column.Type.String()
	if collated, isCollated := column.Type.(sql.TypeWithCollation); isCollated {
		typeText = collated.StringWithTableCollation(printer.schema.Collation)
	}
	// The engine escapes only the quotes in the members of an ENUM or a SET.
	clause := sqlparse.QuoteIdentifier(descriptor.Name) + " " + sqlparse.EscapeCharacters(typeText)
	if descriptor.IsGenerated() {
		clause += " GENERATED ALWAYS AS (" + descriptor.GenerationExpression + ") " + formatStorage(descriptor)
	}
	clause += selectValue(descriptor.IsNullable, "", " NOT NULL") + selectValue(descriptor.IsAutoIncrement, " AUTO_INCREMENT", "")
	if stored := descriptor.DefaultExpression; stored != "" {
		text, err := printer.formatDefault(stored, column)
		// Format 2 stores DEFAULT (NOW()) without the parentheses that it needs in a column of another type.
		if err != nil && strings.HasPrefix(stored, "CURRENT_TIMESTAMP") {
			text, err = printer.formatDefault("("+stored+")", column)
		}
		clause += printer.formatClause(" DEFAULT "+text, sqlparse.QuoteIdentifier(descriptor.Name)+" DEFAULT "+stored, err)
	}
	return clause + selectValue(descriptor.OnUpdateExpression == "", "", " ON UPDATE "+descriptor.OnUpdateExpression) + formatComment(" COMMENT ", descriptor.Comment)
}

func (printer *definitionPrinter) formatDefault(stored string, column *sql.Column) (string, error) {
	tree, err := sqlparse.ParseStoredExpression(stored)
	if err != nil {
		return "", err
	}
	return scalar.FormatDefault(printer.ctx, tree, column, printer.schema.GetDeclaredColumns())
}

func (printer *definitionPrinter) formatCheck(check *pb.Check) string {
	var text string
	tree, err := sqlparse.ParseStoredExpression(check.Expression)
	if err == nil {
		text, err = scalar.FormatCheck(printer.ctx, tree, printer.schema.GetDeclaredColumns())
	}
	// A stored name can exceed the limit if it was generated. Its end holds its number.
	name := []rune(check.Name)
	prefix := "CONSTRAINT " + sqlparse.QuoteIdentifier(string(name[max(len(name)-sql.MaxIdentifierLength, 0):])) + " CHECK ("
	return printer.formatClause(prefix+text+")"+selectValue(check.IsEnforced, "", " /*!80016 NOT ENFORCED */"), prefix+check.Expression+")", err)
}

// formatIndex validates an index in the encoding that a restore would give it.
func (printer *definitionPrinter) formatIndex(stored *pb.Index) string {
	index, table := stored.CloneVT(), printer.schema.Descriptor
	index.Encoding = pb.CurrentKeyEncoding
	_, indexError := printer.schema.Codec.NewIndexEncoder(index)
	for _, part := range index.Parts {
		if part.Expression == "" {
			continue
		}
		tree, err := sqlparse.ParseStoredExpression(part.Expression)
		if err == nil {
			part.Expression, err = scalar.FormatKeyExpression(printer.ctx, tree, printer.schema.GetDeclaredColumns())
		}
		indexError = cmp.Or(indexError, err)
	}
	return printer.formatClause(FormatIndex(table, index), FormatIndex(table, stored), indexError)
}

// FormatIndex returns the clause of CREATE TABLE for an index whose expressions are from scalar.FormatKeyExpression.
func FormatIndex(table *pb.Table, index *pb.Index) string {
	return selectValue(index.IsUnique, "UNIQUE KEY ", "KEY ") + sqlparse.QuoteIdentifier(index.Name) + " " + formatKeyParts(table, index.Parts) +
		formatComment(" COMMENT ", index.Comment) + selectValue(index.IsInvisible, " /*!80000 INVISIBLE */", "") +
		selectValue(index.ShardCount == 0, "", fmt.Sprintf(` /*!80021 SECONDARY_ENGINE_ATTRIBUTE '{"shards": %d}' */`, index.ShardCount))
}

func formatKeyParts(table *pb.Table, parts []*pb.KeyPart) string {
	texts := make([]string, len(parts))
	for index, part := range parts {
		text := "(" + part.Expression + ")"
		if part.Expression == "" {
			text = sqlparse.QuoteIdentifier(table.Columns[part.ColumnIndex].Name) + selectValue(part.PrefixLength == 0, "", fmt.Sprintf("(%d)", part.PrefixLength))
		}
		texts[index] = text + selectValue(part.IsDescending, " DESC", "")
	}
	return "(" + strings.Join(texts, ",") + ")"
}

// FormatCreateDatabase returns the result of SHOW CREATE DATABASE. The engine's own does not escape the name.
func FormatCreateDatabase(name string, collation sql.CollationID, hasIfNotExists bool) string {
	return fmt.Sprintf("CREATE DATABASE %s%s /*!40100 DEFAULT CHARACTER SET %s COLLATE %s */",
		selectValue(hasIfNotExists, "/*!32312 IF NOT EXISTS*/ ", ""), sqlparse.QuoteIdentifier(name), collation.CharacterSet(), collation)
}
