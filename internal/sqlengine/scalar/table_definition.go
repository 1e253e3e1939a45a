package scalar

import (
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/transform"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// definitionSession replaces the settings of a session that decide how an expression is bound.
type definitionSession struct {
	sql.Session
	mode string
	// isDeclaration is set while a new definition is checked.
	isDeclaration bool
	// isColumnDefault selects the values of a statement. No index entry or stored row depends on those of a default.
	isColumnDefault bool
	// isUniversal binds such a default in UTC, and not in the zone of the session.
	isUniversal bool
	// isLocal binds any other expression in the zone of the session.
	isLocal bool
	// isVirtualColumn is set by WithIndexedValues.
	isVirtualColumn bool
}

// isDefinition reports whether ctx binds a CHECK or an index expression. That must not reject a value that an earlier release accepted.
func isDefinition(ctx *sql.Context) bool {
	_, isStatement := ctx.Session.(WritingSession)
	session, hasDefaultSettings := ctx.Session.(definitionSession)
	return hasDefaultSettings && !session.isColumnDefault || !isStatement
}

// isStoredDefinition is isDefinition with defaults and without new definitions. An expression that an earlier release stored must still be bound.
func isStoredDefinition(ctx *sql.Context) bool {
	session, _ := ctx.Session.(definitionSession)
	return isDefinition(ctx) && !session.isDeclaration || session.isColumnDefault
}

func (definitionSession) GetCollation() sql.CollationID { return defaultCollation }

func (session definitionSession) GetSessionVariable(ctx *sql.Context, name string) (any, error) {
	if strings.EqualFold(name, "sql_mode") {
		return session.mode, nil
	}
	return session.Session.GetSessionVariable(ctx, name)
}

// IsWritingWithoutIgnore implements WritingSession.
func (definitionSession) IsWritingWithoutIgnore() bool { return true }

// WithDefaultSettings returns ctx with the collation and the sql_mode of NewDefaultContext. A warning is an error under it.
func WithDefaultSettings(ctx *sql.Context) *sql.Context {
	return replaceSettings(ctx, definitionSession{mode: definitionMode})
}

// WithColumnDefaultSettings is WithDefaultSettings for the default of a column.
func WithColumnDefaultSettings(ctx *sql.Context) *sql.Context {
	return replaceSettings(ctx, definitionSession{mode: definitionMode, isColumnDefault: true})
}

func replaceSettings(ctx *sql.Context, settings definitionSession) *sql.Context {
	copied := ctx.WithContext(ctx.Context)
	settings.Session = ctx.Session
	copied.Session = settings
	return copied
}

// IsRealFloat reports whether the type REAL stands for FLOAT in the session of ctx.
func IsRealFloat(ctx *sql.Context) bool {
	modes := sql.LoadSqlMode(ctx)
	return modes.ModeEnabled("REAL_AS_FLOAT") || modes.ModeEnabled("ANSI")
}

// formatDefinition returns the text to store for an expression over columns, and the expression to which
// that text is bound. It fails unless that is the expression of tree.
func formatDefinition(ctx *sql.Context, printer sqlparse.Printer, tree ast.Expr, columns sql.Schema) (string, sql.Expression, error) {
	printer.IsRealFloat = IsRealFloat(ctx)
	settings := definitionSession{mode: definitionMode + selectValue(printer.IsRealFloat, ",REAL_AS_FLOAT", ""), isDeclaration: true}
	declared, err := bindTreeOverColumns(replaceSettings(ctx, settings), tree, columns)
	if err != nil {
		return "", nil, err
	}
	text := printer.FormatExpression(tree)
	if !utf8.ValidString(text) {
		return "", nil, sqlerror.NewNotSupported("invalid UTF-8 in the expression %.80q of a table definition; write a hexadecimal literal", text)
	}
	// The parser limits the nesting of parentheses, and reads at most these in a CREATE TABLE around the text.
	stored, err := BindText(WithDefaultSettings(ctx), "(((("+text+"))))", columns)
	if err != nil || !IsSameExpression(ctx, declared, stored) {
		return "", nil, cmp.Or(ctx.Err(), sqlerror.NewNotSupported("the expression %.80s in a table definition, because that text does not parse to the same expression", text))
	}
	return text, stored, nil
}

// parenthesizeOperation adds the parentheses with which MySQL prints an operator. text is that of tree.
func parenthesizeOperation(tree ast.Expr, text string) string {
	switch sqlparse.RemoveParentheses(tree).(type) {
	case *ast.AndExpr, *ast.OrExpr, *ast.XorExpr, *ast.NotExpr, *ast.IsExpr, *ast.RangeCond, *ast.ComparisonExpr, *ast.BinaryExpr:
		return "(" + text + ")"
	}
	return text
}

// FormatCheck validates a CHECK constraint over columns and returns its text for a table descriptor.
func FormatCheck(ctx *sql.Context, tree ast.Expr, columns sql.Schema) (string, error) {
	if isNewDefinition(ctx) {
		roundComparedConstants(ctx, tree, columns)
		AddDigitLimits(ctx, tree, columns, false)
	}
	text, bound, err := formatDefinition(ctx, sqlparse.Printer{}, tree, columns)
	if err != nil {
		return "", err
	}
	// Rows that once passed such a constraint can fail it when a dump is restored.
	if DependsOnCurrentDate(ctx, bound) || transform.InspectExpr(ctx, bound, readsClockOrSession) {
		return "", codeCheckFunction.New("The CHECK constraint %.80s depends on the current time, the session or a random value", text)
	}
	_, err = NewCondition(WithDefaultSettings(ctx), bound)
	return parenthesizeOperation(tree, text), cmp.Or(err, checkDefinitionValues(ctx, tree, columns))
}

func readsClockOrSession(_ *sql.Context, node sql.Expression) bool {
	if bound, isCall := node.(*call); isCall {
		return bound.function.isVolatile || bound.function.readsClock && (bound.name != "unix_timestamp" || len(bound.operands) == 0)
	}
	_, isEngineFunction := node.(sql.FunctionExpression)
	return isEngineFunction
}

// FormatKeyExpression validates the expression of a key part over columns and returns its text for a table descriptor.
func FormatKeyExpression(ctx *sql.Context, tree ast.Expr, columns sql.Schema) (string, error) {
	if isNewDefinition(ctx) {
		AddDigitLimits(ctx, tree, columns, false)
	}
	text, bound, err := formatDefinition(ctx, sqlparse.Printer{KeepsSpelling: true}, tree, columns)
	if err == nil && (!IsDeterministic(ctx, bound) || DependsOnCurrentDate(ctx, bound)) {
		err = sqlerror.InvalidKey.New("invalid expression %.200s: it is not deterministic", text)
	}
	if err == nil {
		err = checkDefinitionValues(ctx, tree, columns)
	}
	return text, err
}

// DependsOnCurrentDate reports whether root converts a TIME to a DATETIME, which adds the current date.
func DependsOnCurrentDate(ctx *sql.Context, root sql.Expression) bool {
	return transform.InspectExpr(ctx, root, func(_ *sql.Context, node sql.Expression) bool {
		switch node := node.(type) {
		case *call:
			hasDate := node.result.kind.hasDate() || containsKind(node.operands, kind.hasDate)
			for index, described := range node.operands {
				isDuration := index == 1 && slices.Contains([]string{"addtime", "subtime", "timestamp"}, node.name)
				if class := node.classes[index]; described.kind == kindTime && (class == classDatetime || class == classAny && hasDate && !isDuration) {
					return true
				}
			}
		case *comparison:
			for index, rule := range node.rules {
				if rule.domain.hasDate() && (node.operands[0].kind == kindTime || node.operands[index+1].kind == kindTime) {
					return true
				}
			}
		}
		return false
	})
}

// sessionFunctionNames are those of engineFunctionNames that a default may call.
var sessionFunctionNames = strings.Fields("connection_id current_user database found_rows last_insert_id row_count schema user uuid version")

// checkDefinitionFunction rejects an aggregate, a window function, and a function that waits or takes a lock.
func checkDefinitionFunction(name string) error {
	if _, isAggregate := aggregateFunctions[name]; isAggregate || lockFunctions[name] != nil ||
		slices.Contains(engineFunctionNames, name) && !slices.Contains(sessionFunctionNames, name) {
		return sqlerror.NewNotSupported("the function %s in a table definition", strings.ToUpper(name))
	}
	return nil
}
