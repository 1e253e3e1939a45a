package scalar

import (
	"cmp"
	"encoding/hex"
	"maps"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

var functions = mergeDefinitions(numericFunctions, controlFunctions, stringFunctions, encodingFunctions, patternFunctions, calendarFunctions, jsonFunctions, gtidFunctions)

func mergeDefinitions(groups ...map[string]*definition) map[string]*definition {
	merged := map[string]*definition{}
	for _, group := range groups {
		maps.Copy(merged, group)
	}
	return merged
}

var synonyms = map[string]string{
	"mod": "%", "ceiling": "ceil", "power": "pow", "atan2": "atan", "lcase": "lower", "ucase": "upper", "character_length": "char_length",
	"octet_length": "length", "substr": "substring", "mid": "substring", "sha": "sha1", "position": "locate", "dayofmonth": "day", "regexp": "regexp_like",
	"current_timestamp": "now", "localtime": "now", "localtimestamp": "now", "utc_timestamp": "now", "current_date": "curdate",
	"utc_date": "curdate", "current_time": "curtime", "utc_time": "curtime", "json_merge": "json_merge_preserve", "->": "json_extract",
}

// engineFunctionNames are the engine's functions that remain: they describe the session, or pass values on without converting them.
var engineFunctionNames = strings.Fields(`connection_id current_user database found_rows last_insert_id row_count schema sleep user uuid
	version values any_value count group_concat
	dense_rank first_value lag last_value lead ntile percent_rank rank row_number`)

var getEngineFunctions = sync.OnceValue(func() map[string]sql.Function {
	builtIns := map[string]sql.Function{"version": sql.FunctionN{Name: "version", Fn: function.NewVersion("rangefill")}}
	for _, builtIn := range function.BuiltIns {
		builtIns[builtIn.FunctionName()] = builtIn
	}
	builtIns["sleep"] = sql.Function1{Name: "sleep", Fn: newAnnouncedSleep}
	builtIns["last_insert_id"] = sql.FunctionN{Name: "last_insert_id", Fn: newLastInsertID}
	builtIns["user"] = sql.NewFunction0("user", newLoginUser)
	builtIns["uuid"] = sql.NewFunction0("uuid", newTimeBasedUUID)
	return builtIns
})

// FindFunction returns what replaces a function in the engine's catalog: one of this package,
// or one that fails with error 1235. It returns false if the engine's function remains.
func FindFunction(name string) (sql.Function, bool) {
	name = strings.ToLower(name)
	return sql.FunctionN{Name: name, Fn: func(ctx *sql.Context, arguments ...sql.Expression) (sql.Expression, error) {
		return NewCall(ctx, name, arguments...)
	}}, name == "user" || name == "last_insert_id" || !slices.Contains(engineFunctionNames, name) && !isCurrentTimestamp(name)
}

// isCurrentTimestamp names the function that the engine must bind itself in ON UPDATE. Lower replaces it elsewhere.
func isCurrentTimestamp(name string) bool { return cmp.Or(synonyms[name], name) == "now" }

// IsVolatile reports whether two evaluations of root on one row can differ within a statement.
func IsVolatile(ctx *sql.Context, root sql.Expression) bool {
	return transform.InspectExpr(ctx, root, func(_ *sql.Context, node sql.Expression) bool {
		switch node := node.(type) {
		case *call:
			return node.function.isVolatile
		case *function.UUIDFunc, function.UUIDFunc, timeBasedUUID, *function.Sleep, announcedSleep:
			return true
		}
		return false
	})
}

// IsDeterministic reports whether the value of root depends on nothing but columns.
func IsDeterministic(ctx *sql.Context, root sql.Expression) bool {
	return !transform.InspectExpr(ctx, root, func(_ *sql.Context, node sql.Expression) bool {
		switch node := node.(type) {
		case *call:
			// A TIME becomes a DATETIME on the current date.
			usesDate := node.result.kind.hasDate() || slices.Contains(node.classes, classDatetime)
			return node.function.isVolatile || node.function.readsClock || usesDate && len(node.operands) > 0 && node.operands[0].kind == kindTime
		case *comparison, *RowList, *expression.GetField, *expression.Literal, *expression.And, *expression.Or, *expression.Not, *expression.IsNull:
			return false
		}
		return true
	})
}

// binder builds expressions from their operands.
type binder struct {
	ctx        *sql.Context
	isAccepted func(signature) bool
}

func newBinder(ctx *sql.Context) binder { return binder{ctx, isAccepted} }

// Resolver binds the nodes that need a scope, such as columns, parameters, subqueries and aggregates.
// It is called first for every node, and returns nil for one that it leaves to this package.
type Resolver = func(ast.Expr) (sql.Expression, error)

// Bind returns the expression of a syntax tree, which it does not change.
func Bind(ctx *sql.Context, tree ast.Expr, resolve Resolver) (sql.Expression, error) {
	return newBinder(ctx).bindTree(tree, resolve)
}

// NewCall returns a call of a function, an aggregate or an operator such as "=".
func NewCall(ctx *sql.Context, name string, arguments ...sql.Expression) (sql.Expression, error) {
	return newBinder(ctx).bindNamed(name, arguments)
}

// NewCondition returns the truth value of source, as WHERE uses it.
func NewCondition(ctx *sql.Context, source sql.Expression) (sql.Expression, error) {
	if !isDefinition(ctx) {
		convertFloatConstants(ctx, source, true)
	}
	return newBinder(ctx).bindCondition(source)
}

func (binder binder) bindTree(tree ast.Expr, resolve Resolver) (sql.Expression, error) {
	if err := binder.ctx.Err(); err != nil {
		return nil, err
	}
	if resolved, err := resolve(tree); resolved != nil || err != nil {
		return resolved, err
	}
	var node operation
	switch tree := tree.(type) {
	case *ast.ParenExpr:
		return binder.bindTree(tree.Expr, resolve)
	case *ast.SQLVal:
		return bindLiteral(binder.ctx, tree)
	case *ast.NullVal:
		return expression.NewLiteral(nil, types.Null), nil
	case ast.BoolVal:
		return expression.NewLiteral(bool(tree), types.Boolean), nil
	case ast.ValTuple:
		node = describeCall("row", tree...)
	case *ast.FuncExpr:
		if node = describeFunction(tree); node.bind != nil && sqlparse.FindReturningCast(tree) != nil {
			node.bind = makeReturningBinder(sqlparse.FindReturningCast(tree).Type)
		}
	default:
		node = describeOperation(tree)
	}
	if node.bind == nil {
		return nil, sqlerror.NewNotSupported("the expression %.80s in this clause", ast.String(tree))
	}
	arguments := make([]sql.Expression, len(node.children))
	for index, child := range node.children {
		var err error
		if arguments[index], err = binder.bindTree(child, resolve); err != nil {
			return nil, err
		}
	}
	return node.bind(binder, arguments)
}

// fixedArgumentCounts lists the constructs that bindNamed expands into others.
var fixedArgumentCounts = map[string]int{
	"and": 2, "or": 2, "not": 1, "isnull": 1, "between": 3, "nullif": 2, "->>": 2, "=": 2, "<=>": 2, "<": 2, "<=": 2, ">": 2, ">=": 2,
}

func (binder binder) bindNamed(name string, arguments []sql.Expression) (sql.Expression, error) {
	if strings.HasPrefix(name, "utc_") {
		binder.ctx = replaceSettings(binder.ctx, definitionSession{mode: definitionMode, isColumnDefault: true, isUniversal: true})
	}
	name = cmp.Or(synonyms[name], name)
	switch {
	case name == "format" && len(arguments) == 3:
		return nil, sqlerror.NewNotSupported("FORMAT with a locale; omit the last argument")
	case name == "rand" && len(arguments) == 1:
		return binder.bindSeededRandom(arguments[0])
	}
	if function := functions[name]; function != nil {
		return binder.bindCall(name, function, arguments)
	}
	if function := lockFunctions[name]; function != nil {
		// Their results do not depend on the types of their arguments.
		binder.isAccepted = func(signature) bool { return true }
		return binder.bindCall(name, function, arguments)
	}
	if expectedCount, isFixed := fixedArgumentCounts[name]; isFixed && len(arguments) != expectedCount || name == "in" && len(arguments) < 2 {
		return nil, codeArgumentCount.New("Incorrect parameter count in the call to native function '%s'", name)
	}
	switch name {
	case "=", "<=>", "<", "<=", ">", ">=", "in":
		bound, err := binder.bindComparison(name, arguments...)
		if err == nil && len(arguments) == 2 && (name == "=" || name == "in" || !isRow(arguments[0])) {
			markConvertibleComparisons(bound)
		}
		return bound, err
	case "between":
		return binder.bindBetween(arguments)
	case "and", "or":
		left, leftErr := binder.bindCondition(arguments[0])
		right, rightErr := binder.bindCondition(arguments[1])
		return selectValue(name == "and", expression.NewAnd, expression.NewOr)(left, right), cmp.Or(leftErr, rightErr)
	case "not":
		condition, err := binder.bindCondition(arguments[0])
		return negateCondition(condition), err
	case "isnull":
		if isRow(arguments[0]) {
			return nil, codeOperandColumns.New("Operand should contain 1 column(s)")
		}
		return expression.NewIsNull(arguments[0]), nil
	case "date literal", "time literal", "timestamp literal":
		return binder.bindTemporalLiteral(strings.TrimSuffix(name, " literal"), arguments)
	case "nullif":
		return binder.bindNullIf(arguments[0], arguments[1])
	case "row":
		if len(arguments) == 1 {
			return arguments[0], nil
		}
		return expression.Tuple(arguments), nil
	case "->>":
		extracted, err := binder.bindNamed("json_extract", arguments)
		if err != nil {
			return nil, err
		}
		return binder.bindNamed("json_unquote", []sql.Expression{extracted})
	}
	if _, isAggregate := aggregateFunctions[name]; isAggregate {
		return binder.bindAggregate(name, arguments)
	}
	if builtIn := getEngineFunctions()[name]; builtIn != nil && slices.Contains(engineFunctionNames, name) {
		bound, err := builtIn.NewInstance(binder.ctx, arguments)
		if err == nil && len(arguments) == 0 && types.IsTextOnly(bound.Type(binder.ctx)) {
			bound = NewConversion(binder.ctx, bound, derivation{sql.Collation_utf8mb3_general_ci, selectValue[byte](name == "uuid", literalCoercibility, systemCoercibility)}.makeType())
		}
		return bound, err
	}
	return nil, sqlerror.NewNotSupported("the function %s; compute it in the application", strings.ToUpper(name))
}

func bindLiteral(ctx *sql.Context, literal *ast.SQLVal) (sql.Expression, error) {
	text := string(literal.Val)
	switch literal.Type {
	case ast.StrVal:
		return expression.NewLiteral(text, derivation{ctx.GetCollation(), literalCoercibility}.makeType()), nil
	case ast.HexNum, ast.HexVal:
		digits := strings.Trim(strings.TrimPrefix(strings.ToLower(text), "0x"), "x'")
		data, err := hex.DecodeString(strings.Repeat("0", len(digits)%2) + digits)
		return expression.NewLiteral(data, types.LongBlob), err
	case ast.BitVal:
		number, _ := new(big.Int).SetString("0"+text, 2)
		return expression.NewLiteral(number.FillBytes(make([]byte, (len(text)+7)/8)), types.LongBlob), nil
	case ast.ValArg:
		return expression.NewBindVar(strings.TrimPrefix(text, ":")), nil
	}
	if signed, err := strconv.ParseInt(text, 10, 64); err == nil {
		return expression.NewLiteral(signed, types.Int64), nil
	}
	if unsigned, err := strconv.ParseUint(text, 10, 64); err == nil {
		return expression.NewLiteral(unsigned, types.Uint64), nil
	}
	if strings.ContainsAny(text, "eE") {
		number, err := strconv.ParseFloat(text, 64)
		return expression.NewLiteral(number, types.Float64), err
	}
	number := parseDecimal(text)
	digitCount, scale := int(number.NumDigits())+int(number.Exponent), -int(number.Exponent)
	if digitCount+max(scale, 0) > maxPrecision || scale > maxScale {
		return nil, sqlerror.NewNotSupported("a literal with more than %d digits, or more than %d after the point; write it with an exponent", maxPrecision, maxScale)
	}
	return expression.NewLiteral(roundDecimal(number, scale, apd.RoundDown), makeDecimalType(digitCount, scale)), nil
}

// IsDeclaredNullable reports true only if MySQL gives root a type that allows NULL.
func IsDeclaredNullable(ctx *sql.Context, root sql.Expression, isLeafNullable func(sql.Expression) bool) bool {
	isNullable := func(child sql.Expression) bool { return IsDeclaredNullable(ctx, child, isLeafNullable) }
	children := root.Children()
	switch bound, isCall := root.(*call); {
	case len(children) == 0:
		return isLeafNullable(root)
	case isCall && (bound.name == "coalesce" || bound.name == "ifnull"):
		return !slices.ContainsFunc(children, func(child sql.Expression) bool { return !isNullable(child) })
	case isCall && bound.result.keepsScale:
		for index, child := range children {
			if bound.classes[index] == classAny && isNullable(child) {
				return true
			}
		}
		return false
	case isCall && bound.function.isLazy && bound.function != implicitConversion:
		return false
	}
	return root.IsNullable(ctx) && slices.ContainsFunc(children, isNullable)
}
