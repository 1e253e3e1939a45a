package sqlparse

import (
	"context"
	"reflect"
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/sqlerror"
)

// FormatQuery returns a text for which Parse returns tree, or fails with error 1235. The text is MySQL's syntax under the
// default sql_mode, with quoted identifiers and escaped literals. Only an identifier can put a line break in it.
func FormatQuery(ctx context.Context, tree ast.SelectStatement) (string, error) {
	if err := Walk(clearOmittedNames, tree); err != nil {
		return "", err
	}
	text := ast.NewTrackedBuffer(WriteQueryNode).WriteNode(tree).String()
	parsed, remainder, err := Parse(ctx, text, ast.ParserOptions{})
	if err != nil && !sqlerror.Syntax.Matches(err) {
		return "", err
	}
	if err != nil || remainder != "" || !areTreesEqual(reflect.ValueOf(tree), reflect.ValueOf(parsed.Tree)) {
		return "", sqlerror.NewNotSupported("this query in a view, because its printed form has another syntax tree: %.200s", text)
	}
	return text, nil
}

// WriteQueryNode undoes the rewrites of Parse, and replaces the Format methods that omit quotes, escapes or clauses.
func WriteQueryNode(buffer *ast.TrackedBuffer, node ast.SQLNode) {
	switch node := node.(type) {
	case ast.ColIdent:
		buffer.WriteString(QuoteIdentifier(node.String()))
	case ast.TableIdent:
		buffer.WriteString(QuoteIdentifier(node.String()))
	case *ast.SQLVal:
		if node.Type == ast.StrVal {
			buffer.WriteString(QuoteString(string(node.Val)))
		} else {
			node.Format(buffer)
		}
	case ast.Comments:
	case *ast.AliasedExpr:
		(&ast.AliasedExpr{Expr: node.Expr, As: node.As}).Format(buffer)
	case *ast.AliasedTableExpr:
		// AsOf holds the TableOptions.
		table := *node
		table.AsOf = nil
		table.Format(buffer)
	case *ast.CommonTableExpr:
		buffer.Myprintf("%v%v as %v", node.As, node.Columns, node.Expr)
	case ast.GroupBy:
		if HasRollup(node) {
			buffer.Myprintf("%v with rollup", node[:len(node)-1])
		} else {
			node.Format(buffer)
		}
	case *ast.Order:
		if buffer.Myprintf("%v", node.Expr); node.Direction == ast.DescScr {
			buffer.WriteString(" desc")
		}
	case *ast.FuncExpr:
		writeCall(buffer, node)
	case *ast.SubstrExpr:
		if node.Name != nil {
			buffer.Myprintf("substring(%v from %v", node.Name, node.From)
		} else {
			buffer.Myprintf("substring(%v from %v", node.StrVal, node.From)
		}
		if node.To != nil {
			buffer.Myprintf(" for %v", node.To)
		}
		buffer.WriteString(")")
	case *ast.GroupConcatExpr:
		if buffer.Myprintf("group_concat(%s%v%v", node.Distinct, node.Exprs, node.OrderBy); !node.Separator.DefaultSeparator {
			buffer.Myprintf(" separator %s", QuoteString(node.Separator.SeparatorString))
		}
		buffer.WriteString(")")
	case *ast.JSONTableSpec:
		spec := *node
		spec.Path = quoteContent(spec.Path)
		spec.Format(buffer)
	case ast.JSONTableColOpts:
		node.Path = quoteContent(node.Path)
		node.Format(buffer)
	default:
		node.Format(buffer)
	}
}

// quoteContent returns the literal of text without its enclosing quotes.
func quoteContent(text string) string {
	quoted := QuoteString(text)
	return quoted[1 : len(quoted)-1]
}

func writeCall(buffer *ast.TrackedBuffer, call *ast.FuncExpr) {
	name := call.Name.Lowered()
	if typeName, isLiteral := strings.CutSuffix(name, " literal"); isLiteral {
		buffer.Myprintf("%s %v", typeName, call.Exprs)
	} else if cast := FindReturningCast(call); cast != nil {
		writeReturningCall(buffer, call, cast)
	} else if name == AnyFunction || name == AllFunction {
		buffer.Myprintf("%s %v", strings.TrimSuffix(name, " subquery"), call.Exprs)
	} else {
		call.Format(buffer)
	}
}

func writeReturningCall(buffer *ast.TrackedBuffer, call *ast.FuncExpr, cast *ast.ConvertExpr) {
	buffer.Myprintf("json_value(%v returning %v)", call.Exprs[:2], cast.Type)
}

// FindReturningCast returns nil unless call is one of ReturningFunction.
func FindReturningCast(call *ast.FuncExpr) (cast *ast.ConvertExpr) {
	if call.Name.EqualString(ReturningFunction) && len(call.Exprs) == 3 {
		if aliased, isExpression := call.Exprs[2].(*ast.AliasedExpr); isExpression {
			cast, _ = aliased.Expr.(*ast.ConvertExpr)
		}
	}
	return cast
}

// HasRollup reports whether the last of keys stands for WITH ROLLUP.
func HasRollup(keys ast.GroupBy) bool {
	if len(keys) < 2 {
		return false
	}
	marker, isCall := keys[len(keys)-1].(*ast.FuncExpr)
	return isCall && marker.Name.EqualString(RollupFunction)
}

// ignoredFieldNames are the fields of a syntax tree that depend on the spelling, or that other fields determine.
var ignoredFieldNames = []string{"_", "lowered", "InputExpression", "StartParsePos", "EndParsePos", "Auth", "Comments", "SchemaQualifier"}

func areTreesEqual(left, right reflect.Value) bool {
	if !left.IsValid() || !right.IsValid() {
		return left.IsValid() == right.IsValid()
	} else if left.Type() != right.Type() {
		return false
	}
	switch left.Kind() {
	case reflect.Interface, reflect.Pointer:
		return areTreesEqual(left.Elem(), right.Elem())
	case reflect.Slice:
		isEqual := left.Len() == right.Len()
		for index := 0; isEqual && index < left.Len(); index++ {
			isEqual = areTreesEqual(left.Index(index), right.Index(index))
		}
		return isEqual
	case reflect.Struct:
		for index := range left.NumField() {
			if !slices.Contains(ignoredFieldNames, left.Type().Field(index).Name) && !areTreesEqual(left.Field(index), right.Field(index)) {
				return false
			}
		}
		return true
	}
	return left.Equal(right)
}

// HasReturningCall reports whether the stored expression text has a JSON_VALUE with RETURNING.
func HasReturningCall(text string) bool {
	if !strings.Contains(text, " returning ") {
		return false
	}
	tree, err := ParseStoredExpression(text)
	return err == nil && ContainsNode(tree, func(node ast.SQLNode) bool {
		call, isCall := node.(*ast.FuncExpr)
		return isCall && FindReturningCast(call) != nil
	})
}
