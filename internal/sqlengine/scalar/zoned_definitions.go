package scalar

import (
	"fmt"
	"math"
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
		if column.IsGenerated() && (isTimestampColumn(column) || dependsOnZone(table, names, column.GenerationExpression, false)) {
			names = append(names, column.Name)
		}
	}
	return names
}

var orderOperators = []string{ast.EqualStr, ast.NotEqualStr, ast.NullSafeEqualStr, ast.LessThanStr, ast.LessEqualStr, ast.GreaterThanStr, ast.GreaterEqualStr}

// preservesOrder reports whether zone repeats no local time in the range of TIMESTAMP, so that local times compare as their instants do.
func preservesOrder(zone *time.Location) bool {
	for instant := time.Unix(0, 0).In(zone); ; {
		_, next := instant.ZoneBounds()
		if next.IsZero() || next.Unix() > math.MaxInt32 {
			return true
		}
		_, offset := instant.Zone()
		if _, nextOffset := next.Zone(); nextOffset < offset || !next.After(instant) {
			return false
		}
		instant = next
	}
}

// dependsOnZone is false only if a stored expression of table has the same value in every time zone. zonedNames is the result of ListZonedColumns.
// With keepsOrder, it considers only the zones for which preservesOrder is true.
func dependsOnZone(table *pb.Table, zonedNames []string, text string, keepsOrder bool) (mayDepend bool) {
	tree, err := sqlparse.ParseStoredExpression(text)
	_ = sqlparse.Walk(func(node ast.SQLNode) (bool, error) {
		switch node := node.(type) {
		case *ast.ComparisonExpr:
			return !keepsOrder || !slices.Contains(orderOperators, node.Operator) || !isTimestampName(table, node.Left) || !isTimestampName(table, node.Right), nil
		case *ast.RangeCond:
			return !keepsOrder || !isTimestampName(table, node.Left) || !isTimestampName(table, node.From) || !isTimestampName(table, node.To), nil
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
// origins has an element for each column of target, or is nil if the columns are those of source.
func CheckZonedAdditions(ctx *sql.Context, source, target *pb.Table, origins []*pb.ColumnOrigin) error {
	if GetTimeZone(ctx) == nil {
		return nil
	}
	var existing []string
	for _, definition := range ListZonedDefinitions(source) {
		existing = append(existing, definition.formatIdentity(source, nil))
	}
	for _, added := range ListZonedDefinitions(target) {
		if added.IsCheck && !dependsOnZone(target, ListZonedColumns(target), added.Text, preservesOrder(GetTimeZone(ctx))) {
			continue
		}
		if !slices.Contains(existing, added.formatIdentity(target, origins)) && !added.IsInstantKey && !added.checksOrder(target) {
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
	// IsInstantKey is the result of isInstantKey.
	IsInstantKey bool
	// index is nil unless the definition is a key part.
	index *pb.Index
}

// formatIdentity returns a text that a schema change preserves only if it keeps the definition. Columns may be renamed or moved.
func (definition ZonedDefinition) formatIdentity(table *pb.Table, origins []*pb.ColumnOrigin) string {
	var identity strings.Builder
	inputs := []string{definition.Text}
	isInput := make([]bool, len(table.Columns))
	// A column is numbered by its index before the change.
	writeColumn := func(index int) {
		origin := index
		if origins != nil {
			origin = int(origins[index].ColumnIndex)
		}
		column := table.Columns[index]
		fmt.Fprintf(&identity, " column %d", origin)
		if column.IsGenerated() && !isInput[index] {
			isInput[index] = true
			fmt.Fprintf(&identity, " %s %q", column.SqlType, column.GenerationExpression)
			inputs = append(inputs, column.GenerationExpression)
		}
	}
	if definition.IsCheck {
		fmt.Fprintf(&identity, "check %q %q", definition.Name, definition.Text)
	}
	for _, part := range definition.index.GetParts() {
		fmt.Fprintf(&identity, " part %q %q %d", definition.Name, part.Expression, part.PrefixLength)
		if part.Expression == "" {
			writeColumn(int(part.ColumnIndex))
		}
	}
	for next := 0; next < len(inputs); next++ {
		tree, _ := sqlparse.ParseStoredExpression(inputs[next])
		for _, name := range sqlparse.ListColumnNames(tree) {
			if index := slices.IndexFunc(table.Columns, func(column *pb.Column) bool { return name.Name.EqualString(column.Name) }); index >= 0 {
				writeColumn(index)
			}
		}
	}
	return identity.String()
}

// checksOrder reports whether the definition is a CHECK that compares two TIMESTAMP columns. A job may evaluate that by the instants.
func (definition ZonedDefinition) checksOrder(table *pb.Table) bool {
	tree, _ := sqlparse.ParseStoredExpression(definition.Text)
	node, isComparison := sqlparse.RemoveParentheses(tree).(*ast.ComparisonExpr)
	return definition.IsCheck && isComparison && isTimestampName(table, node.Left) && isTimestampName(table, node.Right)
}

// isInstantKey reports whether part is a whole TIMESTAMP column with a constant for NULL. Such a key
// has the duplicates of a key on the column in every zone, except for an instant that equals the constant.
func isInstantKey(table *pb.Table, part *pb.KeyPart) bool {
	text := part.Expression
	if column := table.Columns[part.ColumnIndex]; text == "" && (isTimestampColumn(column) || strings.HasPrefix(strings.ToLower(column.SqlType), "datetime")) {
		text = column.GenerationExpression
	}
	tree, _ := sqlparse.ParseStoredExpression(text)
	node, isCall := sqlparse.RemoveParentheses(tree).(*ast.FuncExpr)
	return isCall && len(node.Exprs) == 2 && (node.Name.EqualString("coalesce") || node.Name.EqualString("ifnull")) &&
		isTimestampName(table, getArgument(node, 0)) && len(sqlparse.ListColumnNames(node.Exprs[1])) == 0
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

// ListZonedDefinitions returns such CHECK constraints, stored generated columns and parts of unique indexes.
func ListZonedDefinitions(table *pb.Table) (definitions []ZonedDefinition) {
	zonedNames := ListZonedColumns(table)
	for _, check := range table.Checks {
		if check.IsEnforced {
			definitions = append(definitions, ZonedDefinition{check.Name, "the CHECK constraint " + check.Name, check.Expression, true, false, nil})
		}
	}
	for _, column := range table.Columns {
		if column.IsGenerated() && !column.IsVirtual {
			definitions = append(definitions, ZonedDefinition{column.Name, "the generated column " + column.Name, sqlparse.QuoteIdentifier(column.Name), false, false, nil})
		}
	}
	for _, index := range table.Indexes {
		for _, part := range index.Parts {
			text := part.Expression
			if column := table.Columns[part.ColumnIndex]; text == "" && column.IsVirtual {
				text = sqlparse.QuoteIdentifier(column.Name)
			}
			if index.IsUnique && text != "" {
				definitions = append(definitions, ZonedDefinition{index.Name, "a part of the unique index " + index.Name, text, false, isInstantKey(table, part), index})
			}
		}
	}
	return slices.DeleteFunc(definitions, func(definition ZonedDefinition) bool {
		return !dependsOnZone(table, zonedNames, definition.Text, false)
	})
}

// ListZonedInputs maps the index of each column that a result of ListZonedDefinitions reads, also through generated columns, to its Description.
func ListZonedInputs(table *pb.Table) map[int]string {
	descriptions := map[int]string{}
	var addInputs func(text, description string)
	addInputs = func(text, description string) {
		tree, _ := sqlparse.ParseStoredExpression(text)
		for _, name := range sqlparse.ListColumnNames(ast.Exprs{tree}) {
			if index := table.FindColumn(name.Name.String()); index >= 0 && descriptions[index] == "" {
				if descriptions[index] = description; table.Columns[index].IsGenerated() {
					addInputs(table.Columns[index].GenerationExpression, description)
				}
			}
		}
	}
	for _, definition := range ListZonedDefinitions(table) {
		addInputs(definition.Text, definition.Description)
	}
	return descriptions
}
