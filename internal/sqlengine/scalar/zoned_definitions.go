package scalar

import (
	"slices"
	"strings"
	"time"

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
	tree, err := sqlparse.ParseStoredExpression(text)
	_ = sqlparse.Walk(func(node ast.SQLNode) (bool, error) {
		switch node := node.(type) {
		case *ast.IsExpr:
			return !isTimestampName(table, node.Expr), nil
		case *ast.FuncExpr:
			if (node.Name.EqualString("unix_timestamp") || node.Name.EqualString("isnull")) && len(node.Exprs) == 1 && isTimestampName(table, getArgument(node, 0)) {
				return false, nil
			}
			mayDepend = mayDepend || node.Name.EqualString("unix_timestamp") || node.Name.EqualString("from_unixtime")
		case *ast.SQLVal:
			mayDepend = mayDepend || node.Type == ast.StrVal && hasOffset(string(node.Val))
		case *ast.ColName:
			mayDepend = mayDepend || isTimestampName(table, node) || slices.ContainsFunc(zonedNames, node.Name.EqualString)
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
		if !slices.ContainsFunc(existing, added.hasSameValues) && !added.readsOnlyOrder(target) {
			return sqlerror.NewNotSupported("adding or changing %s outside UTC, because it depends on the time zone; SET time_zone = '+00:00'", added.Description)
		}
	}
	return nil
}

// ZonedDefinition is an expression that may depend on the time zone, and that decides what its table stores.
type ZonedDefinition struct {
	// Name is that of a column, an index or, with IsCheck, a constraint.
	Name, Description, Text string
	IsCheck, IsKeyPart      bool
	// source is the expression of a generated column, whose Text is only its name.
	source string
}

func (definition ZonedDefinition) hasSameValues(other ZonedDefinition) bool {
	return other.IsCheck == definition.IsCheck && other.IsKeyPart == definition.IsKeyPart && other.source == definition.source
}

// readsOnlyOrder reports whether the definition is a comparison of two TIMESTAMP columns, or a key part that
// is one with a constant for NULL. A job may evaluate those by the instants.
func (definition ZonedDefinition) readsOnlyOrder(table *pb.Table) bool {
	tree, _ := sqlparse.ParseStoredExpression(definition.source)
	switch node := sqlparse.RemoveParentheses(tree).(type) {
	case *ast.ComparisonExpr:
		return isTimestampName(table, node.Left) && isTimestampName(table, node.Right)
	case *ast.FuncExpr:
		if definition.IsKeyPart && len(node.Exprs) == 2 && (node.Name.EqualString("coalesce") || node.Name.EqualString("ifnull")) {
			return isTimestampName(table, getArgument(node, 0)) && len(sqlparse.ListColumnNames(node.Exprs[1])) == 0
		}
	}
	return false
}

// getArgument returns nil for *.
func getArgument(call *ast.FuncExpr, index int) ast.Expr {
	if argument, isExpression := call.Exprs[index].(*ast.AliasedExpr); isExpression {
		return argument.Expr
	}
	return nil
}

// isTimestampName reports whether syntax is a TIMESTAMP column of table that is not generated.
func isTimestampName(table *pb.Table, syntax ast.Expr) bool {
	name, isName := sqlparse.RemoveParentheses(syntax).(*ast.ColName)
	return isName && slices.ContainsFunc(table.Columns, func(column *pb.Column) bool {
		return name.Name.EqualString(column.Name) && isTimestampColumn(column) && !column.IsGenerated()
	})
}

// DifferByZoneOffset reports whether two values are times, or their texts, of which one is the other's local time in the zone of ctx.
func DifferByZoneOffset(ctx *sql.Context, left, right any) bool {
	var instants [2]time.Time
	for index, value := range []any{left, right} {
		instant, isTime := value.(time.Time)
		if text, isText := value.(string); isText {
			parsed, err := time.Parse(time.DateTime, text)
			instant, isTime = parsed, err == nil
		}
		if instants[index] = instant; !isTime {
			return false
		}
	}
	zone := GetTimeZone(ctx)
	return ConvertToLocal(instants[0], zone).Equal(instants[1]) || ConvertToLocal(instants[1], zone).Equal(instants[0])
}

// ListZonedDefinitions returns such CHECK constraints, stored generated columns and parts of unique indexes.
func ListZonedDefinitions(table *pb.Table) (definitions []ZonedDefinition) {
	zonedNames := ListZonedColumns(table)
	for _, check := range table.Checks {
		if check.IsEnforced {
			definitions = append(definitions, ZonedDefinition{check.Name, "the CHECK constraint " + check.Name, check.Expression, true, false, check.Expression})
		}
	}
	for _, column := range table.Columns {
		if column.IsGenerated() && !column.IsVirtual {
			definitions = append(definitions, ZonedDefinition{column.Name, "the generated column " + column.Name, sqlparse.QuoteIdentifier(column.Name), false, false, column.GenerationExpression})
		}
	}
	for _, index := range table.Indexes {
		for _, part := range index.Parts {
			text, source := part.Expression, part.Expression
			if column := table.Columns[part.ColumnIndex]; text == "" && column.IsVirtual {
				text, source = sqlparse.QuoteIdentifier(column.Name), column.GenerationExpression
			}
			if index.IsUnique && text != "" {
				definitions = append(definitions, ZonedDefinition{index.Name, "a part of the unique index " + index.Name, text, false, true, source})
			}
		}
	}
	return slices.DeleteFunc(definitions, func(definition ZonedDefinition) bool { return !dependsOnZone(table, zonedNames, definition.Text) })
}
