package scalar

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/sqlparse"
)

// FormatDefault validates the default of column, which is one of columns, and returns its text for a table
// descriptor: a literal of the column's type, CURRENT_TIMESTAMP, or an expression in parentheses.
func FormatDefault(ctx *sql.Context, tree ast.Expr, column *sql.Column, columns sql.Schema) (string, error) {
	isLiteral := false
	switch node := tree.(type) {
	case *ast.SQLVal, *ast.NullVal, ast.BoolVal, *ast.UnaryExpr:
		isLiteral = true
	case *ast.FuncExpr:
		name := node.Name.Lowered()
		if isCurrentTimestamp(name) && name != "utc_timestamp" {
			return formatCurrentTimestamp(ctx, tree, column)
		}
		isLiteral = strings.HasSuffix(name, " literal")
	}
	if isLiteral {
		literal, _, err := convertLiteralDefault(ctx, tree, column)
		return literal, cmp.Or(err, checkZeroDateDefault(ctx, literal, column))
	}
	text, bound, err := formatDefinition(ctx, sqlparse.Printer{}, tree, columns)
	if err == nil {
		_, err = NewAssignment(WithDefaultSettings(ctx), bound, column.Name, column.Type)
	}
	return "(" + parenthesizeOperation(tree, text) + ")", err
}

func formatCurrentTimestamp(ctx *sql.Context, tree ast.Expr, column *sql.Column) (string, error) {
	bound, err := bindTreeOverColumns(ctx, tree, nil)
	if err != nil {
		return "", err
	}
	target := describeType(column.Type)
	if target.kind != kindDatetime || target.scale != describeOperand(ctx, bound).scale {
		return "", codeInvalidDefault.New("Invalid default value for '%s': %s does not have the type %s", column.Name, bound, column.Type)
	}
	return "CURRENT_TIMESTAMP" + selectValue(target.scale > 0, fmt.Sprintf("(%d)", target.scale), ""), nil
}

// convertLiteralDefault converts a literal as a strict INSERT into column does. It returns the stored value as
// a literal, and as SHOW COLUMNS describes it. Under WithDefaultSettings, a TIMESTAMP is read in UTC and returned
// in the zone of the session, and otherwise the reverse.
func convertLiteralDefault(ctx *sql.Context, tree ast.Expr, column *sql.Column) (literal string, description any, err error) {
	ctx = WithColumnDefaultSettings(ctx)
	source, err := bindTreeOverColumns(ctx, AdaptLiteral(tree, column.Type), nil)
	var assigned sql.Expression
	if err == nil {
		assigned, err = NewAssignment(ctx, source, column.Name, column.Type)
	}
	if err != nil {
		return "", nil, err
	}
	value, err := assigned.Eval(ctx, nil)
	switch {
	case err != nil:
		return "", nil, codeInvalidDefault.New("Invalid default value for '%s': %s", column.Name, sql.CastSQLError(err).Message)
	case value == nil && !column.Nullable:
		return "", nil, codeInvalidDefault.New("Invalid default value for '%s': the column is NOT NULL", column.Name)
	case value == nil:
		return "NULL", nil, nil
	}
	if types.IsTimestampType(column.Type) && GetTimeZone(ctx) == nil {
		value = ConvertToLocal(value.(time.Time), findSessionZone(ctx.Session, true))
	}
	state, target := evaluation{ctx: ctx}, describeType(column.Type)
	text := state.convertToText(value, &target)
	if written, _ := evaluateConstant(ctx, new(describeOperand(ctx, source)), className).(string); target.kind == kindEnum &&
		!state.equalsWithoutPadding(target.collation, text, strings.TrimRight(written, " ")) {
		return "", nil, codeInvalidDefault.New("Invalid default value for '%s': %.64q is no member of its ENUM", column.Name, written)
	}
	switch target.kind {
	case kindSigned, kindUnsigned, kindDecimal:
		literal = text
	case kindFloat:
		literal = ExactFloat(value.(float32)).String()
	case kindDouble:
		// Without an exponent, a literal must fit a DECIMAL.
		if literal = formatDouble(value.(float64)); len(literal) > maxScale {
			literal += "e0"
		}
	case kindBit:
		literal = fmt.Sprintf("b'%b'", value)
		text = literal
	case kindBinary:
		literal, text = selectValue(text == "", "''", fmt.Sprintf("0x%X", text)), selectValue(text == "", "", fmt.Sprintf("0x%x", text))
	default:
		literal = sqlparse.QuoteString(text)
	}
	// A column stores no negative zero.
	return selectValue(literal == "-0", "0", literal), text, state.err
}

// DescribeDefault returns a string or nil, as SHOW COLUMNS does for a column whose Default is nil or from NewStoredDefault.
func DescribeDefault(ctx *sql.Context, column *sql.Column) any {
	if column.Default == nil {
		return nil
	}
	text := column.Default.Expr.String()
	if tree, err := sqlparse.ParseStoredExpression(text); err == nil && column.Default.IsLiteral() {
		if _, description, err := convertLiteralDefault(WithDefaultSettings(ctx), tree, column); err == nil {
			return description
		}
	}
	return text
}

// NewStoredDefault describes a default or an ON UPDATE of a table descriptor to the engine, which can only print it.
func NewStoredDefault(text string, columnType sql.Type) *sql.ColumnDefaultValue {
	inner, isParenthesized := strings.CutPrefix(text, "(")
	if isParenthesized {
		inner = strings.TrimSuffix(inner, ")")
	}
	return &sql.ColumnDefaultValue{
		Expr: newStoredText(inner), OutType: columnType, Parenthesized: isParenthesized, ReturnNil: true,
		Literal: !isParenthesized && !strings.HasPrefix(text, "CURRENT_TIMESTAMP"),
	}
}
