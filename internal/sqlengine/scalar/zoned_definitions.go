package scalar

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// WithLocalSettings is WithDefaultSettings in the zone of the session.
func WithLocalSettings(ctx *sql.Context) *sql.Context {
	return replaceSettings(ctx, definitionSession{mode: definitionMode, isLocal: true})
}

func isTimestampColumn(column *pb.Column) bool {
	return strings.HasPrefix(strings.ToLower(column.SqlType), "timestamp")
}

// ListZonedColumns returns the names of the generated columns of table whose values may depend on the time zone.
func ListZonedColumns(table *pb.Table) (names []string) {
	for _, column := range table.Columns {
		if column.IsGenerated() && (isTimestampColumn(column) || dependsOnZone(table, names, column.GenerationExpression)) {
			names = append(names, column.Name)
		}
	}
	return names
}

// dependsOnZone is false only if a stored expression of table has the same value in every time zone. zonedNames is the result of ListZonedColumns.
func dependsOnZone(table *pb.Table, zonedNames []string, text string) (mayDepend bool) {
	isTimestamp := func(syntax ast.Expr) bool {
		name, isName := sqlparse.RemoveParentheses(syntax).(*ast.ColName)
		return isName && slices.ContainsFunc(table.Columns, func(column *pb.Column) bool {
			return name.Name.EqualString(column.Name) && isTimestampColumn(column) && !column.IsGenerated()
		})
	}
	tree, err := sqlparse.ParseStoredExpression(text)
	_ = sqlparse.Walk(func(node ast.SQLNode) (bool, error) {
		switch node := node.(type) {
		case *ast.IsExpr:
			return !isTimestamp(node.Expr), nil
		case *ast.FuncExpr:
			if node.Name.EqualString("unix_timestamp") && len(node.Exprs) == 1 {
				if argument, isExpression := node.Exprs[0].(*ast.AliasedExpr); isExpression && isTimestamp(argument.Expr) {
					return false, nil
				}
			}
			mayDepend = mayDepend || node.Name.EqualString("unix_timestamp") || node.Name.EqualString("from_unixtime")
		case *ast.SQLVal:
			mayDepend = mayDepend || node.Type == ast.StrVal && hasOffset(string(node.Val))
		case *ast.ColName:
			mayDepend = mayDepend || isTimestamp(node) || slices.ContainsFunc(zonedNames, node.Name.EqualString)
		}
		return true, nil
	}, tree)
	return mayDepend || err != nil
}

// CheckZonedAdditions rejects, outside UTC, a change of source to target for which a job would compute a stored value,
// a CHECK constraint or a unique key that may depend on the time zone. The job does that in UTC.
func CheckZonedAdditions(ctx *sql.Context, source, target *pb.Table) error {
	if GetTimeZone(ctx) == nil {
		return nil
	}
	existing := ListZonedDefinitions(source)
	for _, added := range ListZonedDefinitions(target) {
		if !slices.ContainsFunc(existing, func(other ZonedDefinition) bool {
			return other.Description == added.Description && other.source == added.source
		}) {
			return sqlerror.NewNotSupported("adding or changing %s outside UTC, because it depends on the time zone; SET time_zone = '+00:00'", added.Description)
		}
	}
	return nil
}

// ZonedDefinition is an expression that may depend on the time zone, and that decides what its table stores.
type ZonedDefinition struct {
	// Name is that of a column, an index or, with IsCheck, a constraint.
	Name, Description, Text string
	IsCheck                 bool
	// source is the expression of a generated column, whose Text is only its name.
	source string
}

// ListZonedDefinitions returns such CHECK constraints, stored generated columns and parts of unique indexes.
func ListZonedDefinitions(table *pb.Table) (definitions []ZonedDefinition) {
	zonedNames := ListZonedColumns(table)
	for _, check := range table.Checks {
		if check.IsEnforced {
			definitions = append(definitions, ZonedDefinition{check.Name, "the CHECK constraint " + check.Name, check.Expression, true, check.Expression})
		}
	}
	for _, column := range table.Columns {
		if column.IsGenerated() && !column.IsVirtual {
			definitions = append(definitions, ZonedDefinition{column.Name, "the generated column " + column.Name, sqlparse.QuoteIdentifier(column.Name), false, column.GenerationExpression})
		}
	}
	for _, index := range table.Indexes {
		for _, part := range index.Parts {
			text := part.Expression
			if column := table.Columns[part.ColumnIndex]; text == "" && column.IsVirtual {
				text = sqlparse.QuoteIdentifier(column.Name)
			}
			if index.IsUnique && text != "" {
				definitions = append(definitions, ZonedDefinition{index.Name, "a part of the unique index " + index.Name, text, false, text})
			}
		}
	}
	return slices.DeleteFunc(definitions, func(definition ZonedDefinition) bool { return !dependsOnZone(table, zonedNames, definition.Text) })
}
