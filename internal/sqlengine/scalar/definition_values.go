package scalar

import (
	"context"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

type existingDefinitionKey struct{}

// WithExistingDefinition returns a context in which FormatCheck and FormatKeyExpression accept what the restore of a dump accepts.
func WithExistingDefinition(ctx *sql.Context) *sql.Context {
	return ctx.WithContext(context.WithValue(ctx.Context, existingDefinitionKey{}, true))
}

// IsExistingDefinition reports whether ctx comes from WithExistingDefinition.
func IsExistingDefinition(ctx *sql.Context) bool { return ctx.Value(existingDefinitionKey{}) != nil }

func isNewDefinition(ctx *sql.Context) bool {
	return !isDefinition(ctx) && !hasDumpMode(ctx) && !IsExistingDefinition(ctx)
}

// roundComparedConstants changes a new CHECK. A statement compares an exact number with a constant such as PI() only to the
// digits of their scales, and a stored expression to all. With a cast to that scale, both agree.
func roundComparedConstants(ctx *sql.Context, tree ast.Expr, columns sql.Schema) {
	ctx = WithColumnDefaultSettings(ctx)
	_ = sqlparse.Walk(func(node ast.SQLNode) (bool, error) {
		syntax, isComparison := node.(*ast.ComparisonExpr)
		if !isComparison {
			return true, nil
		}
		// formatDefinition reports an error.
		bound, _ := bindTreeOverColumns(ctx, syntax, columns)
		if negation, isNegation := bound.(*expression.Not); isNegation {
			bound = negation.Child
		}
		if compared, isPlain := bound.(*comparison); isPlain && compared.rules[0].tolerance != 0 && syntax.Operator != ast.InStr && syntax.Operator != ast.NotInStr {
			scale, _ := findFixedScale(compared.operands[0], compared.operands[1])
			for index, side := range []*ast.Expr{&syntax.Left, &syntax.Right} {
				if own, other := compared.operands[index], compared.operands[1-index]; own.isConstant && own.differsInDefinition() && other.isColumn && other.kind.isExact() {
					decimal := &ast.ConvertType{Type: "decimal", Length: ast.NewIntVal(fmt.Append(nil, maxPrecision)), Scale: ast.NewIntVal(fmt.Append(nil, scale))}
					*side = &ast.ConvertExpr{Name: "cast", Expr: *side, Type: decimal}
				}
			}
		}
		// A nested comparison would be bound once for each level.
		return false, nil
	}, tree)
}

// checkDefinitionValues rejects a new CHECK or index expression that would have other values than in a statement.
// An existing one is still printed, copied, and restored from a dump.
func checkDefinitionValues(ctx *sql.Context, tree ast.Expr, columns sql.Schema) error {
	if !isNewDefinition(ctx) {
		return nil
	}
	bound, err := bindTreeOverColumns(WithColumnDefaultSettings(ctx), tree, columns)
	if err == nil && transform.InspectExpr(ctx, bound, hasOtherValueInDefinition) {
		return sqlerror.NewNotSupported("%.80s in a CHECK or an index, where it would have another value than in a statement; "+
			"CAST PI() or a sum to DOUBLE, and a YEAR or a SET to UNSIGNED, and omit a time zone offset", ast.String(tree))
	}
	if err == nil && transform.InspectExpr(ctx, bound, func(ctx *sql.Context, node sql.Expression) bool {
		search, isCall := node.(*call)
		return isCall && search.hasDialectPattern(ctx)
	}) {
		return sqlerror.NewNotSupported("%.80s in a CHECK or an index, where it would have another value than in a statement; "+
			`list the characters of [:punct:], \v or \0, count the occurrences of a pattern that matches no empty string, and match a character after a multiline ^`, ast.String(tree))
	}
	if err != nil || !transform.InspectExpr(ctx, bound, isJSONValueCall) {
		return err
	}
	stored, err := bindTreeOverColumns(WithDefaultSettings(ctx), tree, columns)
	if err == nil && (!isSameTree(ctx, stored, bound) || GetTextCollation(stored.Type(ctx)) != GetTextCollation(bound.Type(ctx))) {
		return sqlerror.NewNotSupported("%.80s in a CHECK or an index, where JSON_VALUE would override the collation of another operand; add a COLLATE clause to JSON_VALUE", ast.String(tree))
	}
	return err
}

func isJSONValueCall(_ *sql.Context, node sql.Expression) bool {
	return operand{source: node}.isCallOf("json_value")
}

func hasOtherValueInDefinition(ctx *sql.Context, node sql.Expression) bool {
	switch node := node.(type) {
	case *comparison:
		return slices.ContainsFunc(node.operands, operand.hasUnappliedOffset) || slices.ContainsFunc(node.rules, func(rule comparator) bool {
			return (rule.tolerance != 0 || rule.domain == kindText) && slices.ContainsFunc(node.operands, operand.differsInDefinition)
		})
	case *call:
		for index, described := range node.operands {
			class := node.classes[index]
			isPrinted := class == classText || class == classBytes || class == className ||
				class == classAny && (node.result.kind.isString() || node.result.kind == kindJSON && described.kind == kindSet)
			if isPrinted && described.differsInDefinition() || node.convertsDecimalToJSON(index) && transform.InspectExpr(ctx, described.source, isSum) {
				return true
			}
		}
	}
	return false
}

func isSum(_ *sql.Context, node sql.Expression) bool {
	return operand{source: node}.isCallOf("+", "-")
}

// MayDifferInDefinition reports false only if root, which is bound for a default, has the same values in a CHECK or an index.
func MayDifferInDefinition(ctx *sql.Context, root sql.Expression) bool {
	return transform.InspectExpr(ctx, root, func(ctx *sql.Context, node sql.Expression) bool {
		bound, isCall := node.(*call)
		return hasOtherValueInDefinition(ctx, node) || isJSONValueCall(ctx, node) ||
			isCall && (bound.hasDialectPattern(ctx) || (bound.name == "round" || bound.name == "truncate") && bound.result.kind == kindDecimal)
	})
}
