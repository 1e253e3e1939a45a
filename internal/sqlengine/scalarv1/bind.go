// Package scalarv1 evaluates the expressions of indexes with KEY_ENCODING_V1, whose stored entries hold the
// SQL engine's values and not MySQL's. Writes need it to find a row's entry; queries never use it.
//
// Invariants:
//   - No value or type ever changes, also where it differs from MySQL's.
package scalarv1

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
)

var getFunctionCatalog = sync.OnceValue(func() sql.Catalog {
	catalog := sql.MapCatalog{Funcs: map[string]sql.Function{}}
	for _, builtIn := range function.BuiltIns {
		catalog.Funcs[builtIn.FunctionName()] = builtIn
	}
	maps.Copy(catalog.Funcs, getCorrectedFunctions())
	return catalog
})

// Bind returns the expression in text over a row with columns.
func Bind(ctx *sql.Context, tableName string, columns sql.Schema, text string) (root sql.Expression, err error) {
	// The plan builder reports errors by panicking.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("invalid index expression %s: %v", text, cause)
		}
	}()
	schema := append(slices.Clip(columns), &sql.Column{
		Name: sql.HiddenSystemColumnPrefix, Type: types.LongText, Nullable: true, Virtual: true,
		Generated: sql.NewUnresolvedColumnDefaultValue("(" + text + ")"),
	})
	resolved := planbuilder.New(ctx, getFunctionCatalog(), nil).ResolveSchemaDefaults("", tableName, schema)
	root, _, err = transform.Expr(ctx, resolved[len(columns)].Generated.Expr,
		func(_ *sql.Context, node sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
			if field, isField := node.(*expression.GetField); isField {
				return field.WithIndex(schema.IndexOfColName(field.Name())), transform.NewTree, nil
			}
			return checkOverflow(ctx, node)
		})
	return root, err
}

func isPlainText(valueType sql.Type) bool {
	text, isString := valueType.(sql.StringType)
	return isString && text.CharacterSet() == sql.CharacterSet_utf8mb4
}

// agreeingOperands lists the functions whose values are MySQL's for operands of some types.
var agreeingOperands = map[string]func(sql.Type) bool{
	"lower": isPlainText, "upper": isPlainText, "concat": isPlainText, "reverse": isPlainText, "md5": isPlainText, "sha1": isPlainText,
	"length": isPlainText, "date": types.IsTime, "year": types.IsTime, "month": types.IsTime,
	"+": types.IsInteger, "-": types.IsInteger, "*": types.IsInteger, "abs": types.IsInteger,
}

// IsCaseMapping reports whether node is LOWER or UPPER, which in this package also map letters that are caseless in MySQL.
func IsCaseMapping(node sql.Expression) bool {
	call, isCall := node.(sql.FunctionExpression)
	return isCall && (call.FunctionName() == "lower" || call.FunctionName() == "upper")
}

// HasSameValues reports whether this package computes the values of root, an expression of package scalar,
// apart from a case mapping by root itself.
func HasSameValues(ctx *sql.Context, root sql.Expression) bool {
	return !transform.InspectExpr(ctx, root, func(_ *sql.Context, node sql.Expression) bool {
		var isAgreeing func(sql.Type) bool
		if call, isCall := node.(sql.FunctionExpression); isCall {
			isAgreeing = agreeingOperands[call.FunctionName()]
		}
		return slices.ContainsFunc(node.Children(), func(operand sql.Expression) bool {
			return isAgreeing == nil || !isAgreeing(operand.Type(ctx)) || IsCaseMapping(operand)
		})
	})
}
