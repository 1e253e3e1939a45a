// Package ddltext prints descriptors as MySQL's statements: a whole definition for SHOW CREATE, and the difference of two for the binlog.
//
// Invariants:
//   - Every name, string and expression of a table is printed through package sqlparse, never as it is stored.
//   - The text does not depend on a session. It assumes the time zone UTC, and no sql_mode that changes the syntax.
package ddltext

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
	"rangefill/internal/sqlengine/sqlparse"
)

// Printer prints the clauses of one table.
type Printer struct {
	// Collation is the table's. A column with another one names it.
	Collation sql.CollationID
	// ClauseErrors and omittedClauses describe the clauses that CREATE TABLE would reject.
	ClauseErrors   []error
	omittedClauses []string

	ctx   *sql.Context
	codec *rowcodec.Table
	// columns omits the hidden row id.
	columns sql.Schema
}

// NewPrinter returns the printer of a table.
func NewPrinter(ctx *sql.Context, codec *rowcodec.Table) *Printer {
	columns := slices.DeleteFunc(DescribeColumns(codec).Schema, func(column *sql.Column) bool { return column.HiddenSystem })
	return &Printer{Collation: ParseCollation(codec.Descriptor.Collation), ctx: scalar.WithDefaultSettings(ctx), codec: codec, columns: columns}
}

// unsafeCommentPattern matches what could end a comment, or what a command-line client could interpret in one.
var unsafeCommentPattern = regexp.MustCompile(`[^ -~]|[/\\;]`)

// formatClause returns text, or "" if err is not nil. It then records storedText as omitted.
func (printer *Printer) formatClause(text, storedText string, err error) string {
	if err == nil {
		return text
	}
	printer.omittedClauses = append(printer.omittedClauses, "\n  /* omitted as invalid: "+unsafeCommentPattern.ReplaceAllString(storedText, "?")+" */")
	printer.ClauseErrors = append(printer.ClauseErrors, err)
	return ""
}

// FormatTable returns CREATE TABLE with indexes. nextValue is that of AUTO_INCREMENT, or empty.
func (printer *Printer) FormatTable(indexes []*pb.Index, nextValue string) string {
	table := printer.codec.Descriptor
	var clauses []string
	for columnIndex := range printer.columns {
		clauses = append(clauses, printer.FormatColumn(columnIndex, table.Columns[columnIndex]))
	}
	if len(table.PrimaryKey) > 0 && !hasRowID(table) {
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
		printer.Collation.CharacterSet().Name(), printer.Collation.Name(), "") + formatComment(" COMMENT=", table.Comment) +
		selectValue(table.ShardCount == 0, "", fmt.Sprintf("\n/*!50100 PARTITION BY KEY ()\nPARTITIONS %d */", table.ShardCount))
}

func formatComment(keyword, comment string) string {
	return selectValue(comment == "", "", keyword+sqlparse.QuoteString(strings.ToValidUTF8(comment, "?")))
}

// FormatColumn returns the definition of descriptor, which has the type of the table's column at columnIndex.
func (printer *Printer) FormatColumn(columnIndex int, descriptor *pb.Column) string {
	column := printer.columns[columnIndex]
	typeText := column.Type.String()
	if collated, isCollated := column.Type.(sql.TypeWithCollation); isCollated {
		typeText = collated.StringWithTableCollation(printer.Collation)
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

func (printer *Printer) formatDefault(stored string, column *sql.Column) (string, error) {
	tree, err := sqlparse.ParseStoredExpression(stored)
	if err != nil {
		return "", err
	}
	return scalar.FormatDefault(printer.ctx, tree, column, printer.columns)
}

func (printer *Printer) formatCheck(check *pb.Check) string {
	var text string
	tree, err := sqlparse.ParseStoredExpression(check.Expression)
	if err == nil {
		text, err = scalar.FormatCheck(printer.ctx, tree, printer.columns)
	}
	prefix := "CONSTRAINT " + formatCheckName(check) + " CHECK ("
	return printer.formatClause(prefix+text+")"+selectValue(check.IsEnforced, "", " /*!80016 NOT ENFORCED */"), prefix+check.Expression+")", err)
}

// formatCheckName shortens a generated name that exceeds the limit. Its end holds its number.
func formatCheckName(check *pb.Check) string {
	name := []rune(check.Name)
	return sqlparse.QuoteIdentifier(string(name[max(len(name)-sql.MaxIdentifierLength, 0):]))
}

// formatIndex validates an index in the encoding that a restore would give it.
func (printer *Printer) formatIndex(stored *pb.Index) string {
	index, table := stored.CloneVT(), printer.codec.Descriptor
	index.Encoding = pb.CurrentKeyEncoding
	_, indexError := printer.codec.NewIndexEncoder(index)
	for _, part := range index.Parts {
		if part.Expression == "" {
			continue
		}
		tree, err := sqlparse.ParseStoredExpression(part.Expression)
		if err == nil {
			part.Expression, err = scalar.FormatKeyExpression(printer.ctx, tree, printer.columns)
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

// FormatCreateView returns the clauses of CREATE VIEW that follow CREATE.
func FormatCreateView(view *pb.View, columnNames []string, query string) string {
	quote, columnList := sqlparse.QuoteIdentifier, ""
	if len(columnNames) > 0 {
		var quotedNames []string
		for _, name := range columnNames {
			quotedNames = append(quotedNames, quote(name))
		}
		columnList = " (" + strings.Join(quotedNames, ",") + ")"
	}
	return fmt.Sprintf("ALGORITHM=%s DEFINER=%s@%s SQL SECURITY %s VIEW %s%s AS %s",
		view.Algorithm, quote(view.DefinerUser), quote(view.DefinerHost), view.Security, quote(view.Name), columnList, query)
}

func selectValue[Value any](condition bool, ifTrue, ifFalse Value) Value {
	if condition {
		return ifTrue
	}
	return ifFalse
}
