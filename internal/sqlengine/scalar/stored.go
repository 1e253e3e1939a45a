package scalar

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	_ "github.com/dolthub/go-mysql-server/sql/variables" // Defines the system variables.
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

// DefaultMode is MySQL's default sql_mode.
const DefaultMode = "ONLY_FULL_GROUP_BY,STRICT_TRANS_TABLES,NO_ZERO_IN_DATE,NO_ZERO_DATE,ERROR_FOR_DIVISION_BY_ZERO,NO_ENGINE_SUBSTITUTION"

// definitionMode is the sql_mode of defaults, CHECK constraints and index expressions. It lacks NO_ZERO_DATE,
// because they must have a value for a stored 0000-00-00. Index entries depend on it.
const definitionMode = "ONLY_FULL_GROUP_BY,STRICT_TRANS_TABLES,NO_ZERO_IN_DATE,ERROR_FOR_DIVISION_BY_ZERO,NO_ENGINE_SUBSTITUTION"

// unsupportedModes would change the meaning of an expression or a type.
var unsupportedModes = strings.Fields("ALLOW_INVALID_DATES HIGH_NOT_PRECEDENCE NO_BACKSLASH_ESCAPES NO_UNSIGNED_SUBTRACTION PAD_CHAR_TO_FULL_LENGTH TIME_TRUNCATE_FRACTIONAL")

// fixedSettings are the system variables for which expressions always use the default.
var fixedSettings = map[string]string{"div_precision_increment": "4", "default_week_format": "0", "lc_time_names": "en_US", "timestamp": "0"}

const maxSettingBytes = 4 << 10

// CheckSetting rejects a value of a system variable that is too long, or that expressions would ignore.
func CheckSetting(name string, value any) error {
	name = strings.ToLower(name)
	if text, _ := value.(string); len(text) > maxSettingBytes {
		return sqlerror.WrongVariableValue.New("Variable '%s' can't be set to a value of %d bytes, expected at most %d", name, len(text), maxSettingBytes)
	}
	text := strings.ToUpper(fmt.Sprint(value))
	if fixed, isFixed := fixedSettings[name]; isFixed && text != strings.ToUpper(fixed) && text != "" {
		return sqlerror.NewNotSupported("%s=%v; keep the value %s", name, value, fixed)
	}
	if collation, err := sql.ParseCollation("", strings.ToLower(text), false); name == "collation_connection" && err == nil {
		return CheckCollation(collation)
	}
	for _, mode := range unsupportedModes {
		if name == "sql_mode" && strings.Contains(text, mode) {
			return sqlerror.NewNotSupported("the sql_mode %s; omit it", mode)
		}
	}
	return nil
}

// NewDefaultContext returns a context with the default settings, for expressions that belong to a table and not to a session.
func NewDefaultContext() (*sql.Context, error) {
	ctx := sql.NewEmptyContext()
	return ctx, errors.Join(ctx.SetSessionVariable(ctx, "collation_connection", defaultCollation.Name()), ctx.SetSessionVariable(ctx, "sql_mode", definitionMode))
}

// BindText returns the expression in text over a row with columns.
func BindText(ctx *sql.Context, text string, columns sql.Schema) (sql.Expression, error) {
	tree, err := sqlparse.ParseStoredExpression(text)
	if err != nil {
		return nil, err
	}
	return bindTreeOverColumns(ctx, tree, columns)
}

func bindTreeOverColumns(ctx *sql.Context, tree ast.Expr, columns sql.Schema) (sql.Expression, error) {
	return Bind(ctx, tree, func(node ast.Expr) (field sql.Expression, err error) {
		if function, isCall := node.(*ast.FuncExpr); isCall {
			return nil, checkDefinitionFunction(function.Name.Lowered())
		}
		if literal, isLiteral := node.(*ast.SQLVal); isLiteral && literal.Type == ast.ValArg {
			return nil, sqlerror.NewNotSupported("a parameter in a table definition")
		}
		if name, isName := node.(*ast.ColName); isName {
			index := columns.IndexOfColName(name.Name.String())
			if index < 0 {
				return nil, sql.ErrColumnNotFound.New(name.Name)
			}
			field = expression.NewGetField(index, columns[index].Type, columns[index].Name, columns[index].Nullable)
		}
		return field, nil
	})
}

// DefinitionParser is the parser with which the engine reads stored CHECK constraints.
type DefinitionParser struct{ sql.Parser }

// ParseSimple is given "SELECT " and the stored expression. It does not parse that, because one
// invalid text would make every query of information_schema fail.
func (DefinitionParser) ParseSimple(query string) (ast.Statement, error) {
	stored := ast.InjectedExpr{Expression: newStoredText(query[len("SELECT "):]), Auth: ast.AuthInformation{AuthType: ast.AuthType_IGNORE}}
	return &ast.Select{SelectExprs: ast.SelectExprs{&ast.AliasedExpr{Expr: stored}}}, nil
}

// storedText is a default or a CHECK that the engine only prints. It stays unbound, because a table
// from an earlier version may use an operation that this package rejects.
type storedText struct {
	sql.Expression
	text string
}

func newStoredText(text string) storedText {
	return storedText{expression.NewLiteral(nil, types.Null), text}
}

func (stored storedText) String() string { return stored.text }

func (stored storedText) WithResolvedChildren(context.Context, []any) (any, error) {
	return stored, nil
}

func (stored storedText) Eval(*sql.Context, sql.Row) (any, error) {
	return nil, sqlerror.NewNotSupported("evaluating the stored expression %.80s in this kind of statement", stored.text)
}
