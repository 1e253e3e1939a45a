package scalarv1

import (
	"slices"
	"strings"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// implicitCoercibility is that of a column. Only a COLLATE clause has a lower one.
const implicitCoercibility = 2

// collatingFunctions return text in the collation of their arguments, but the engine gives it its default.
var collatingFunctions = strings.Fields(`coalesce concat concat_ws elt if ifnull insert left lpad ltrim mid
	nullif regexp_replace repeat replace reverse right rpad rtrim substr substring substring_index`)

var roundingFunctions = strings.Fields("ceil ceiling floor round truncate")

var getCorrectedFunctions = sync.OnceValue(func() map[string]sql.Function {
	functions := map[string]sql.Function{}
	for _, builtIn := range function.BuiltIns {
		if slices.Contains(collatingFunctions, builtIn.FunctionName()) {
			functions[builtIn.FunctionName()] = collatingFunction{builtIn}
		} else if slices.Contains(roundingFunctions, builtIn.FunctionName()) {
			functions[builtIn.FunctionName()] = roundingFunction{Function: builtIn}
		}
	}
	functions["greatest"], functions["least"] = collatingFunction{Greatest}, collatingFunction{Least}
	return functions
})

type collatingFunction struct {
	sql.Function
}

func (builtIn collatingFunction) NewInstance(ctx *sql.Context, arguments []sql.Expression) (sql.Expression, error) {
	call, err := builtIn.Function.NewInstance(ctx, arguments)
	if err != nil {
		return nil, err
	}
	collation, coercibility := sql.Collation_Default, byte(implicitCoercibility+1)
	for _, argument := range arguments {
		if argument.Resolved() && types.IsTextOnly(argument.Type(ctx)) {
			nextCollation, nextCoercibility := sql.GetCoercibility(ctx, argument)
			collation, coercibility = sql.ResolveCoercibility(collation, coercibility, nextCollation, nextCoercibility)
		}
	}
	if coercibility > implicitCoercibility || collation == sql.Collation_Default || collation == sql.Collation_binary || !types.IsTextOnly(call.Type(ctx)) {
		return call, nil
	}
	return &collatedCall{call, types.CreateLongText(collation), coercibility}, nil
}

// collatedCall is a function call with the collation of its arguments.
type collatedCall struct {
	sql.Expression
	resultType   sql.StringType
	coercibility byte
}

func (call *collatedCall) Type(*sql.Context) sql.Type { return call.resultType }

func (call *collatedCall) CollationCoercibility(*sql.Context) (sql.CollationID, byte) {
	return call.resultType.Collation(), call.coercibility
}

func (call *collatedCall) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	changed, err := call.Expression.WithChildren(ctx, children...)
	return &collatedCall{changed, call.resultType, call.coercibility}, err
}
