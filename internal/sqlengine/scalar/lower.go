package scalar

import (
	"context"
	"reflect"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/sqlerror"
)

// Lower returns a SET, SHOW or CREATE statement for which the engine's binder builds the expressions of
// this package. The engine still binds columns and variables. The result shares the unchanged parts of statement.
func Lower(statement ast.Statement) ast.Statement {
	if lowered, isChanged := lowerChildren(reflect.ValueOf(statement)); isChanged {
		statement = lowered.Interface().(ast.Statement)
	}
	if set, isSet := statement.(*ast.Set); isSet {
		// The engine takes these variables for SET NAMES and SET CHARSET. lowerField has copied their assignments.
		for _, assignment := range set.Exprs {
			if name := assignment.Name; assignment.Scope == ast.SetScope_User && (name.EqualString("names") || name.EqualString("charset")) {
				assignment.Scope, assignment.Name = ast.SetScope_None, ast.NewColName("@"+name.String())
			}
		}
	}
	return statement
}

// injectedOperation is the engine's extension point for an expression that it does not bind itself.
type injectedOperation struct {
	operation
	original ast.Expr
}

func (injected *injectedOperation) String() string { return ast.String(injected.original) }

func (injected *injectedOperation) WithResolvedChildren(ctx context.Context, children []any) (any, error) {
	arguments := make([]sql.Expression, len(children))
	for index, child := range children {
		arguments[index] = child.(sql.Expression)
	}
	return injected.bind(newBinder(ctx.(*sql.Context)), arguments)
}

func injectOperation(original ast.Expr, node operation) ast.Expr {
	children := make(ast.Exprs, len(node.children))
	for index, child := range node.children {
		children[index] = lowerOperand(child)
	}
	return ast.InjectedExpr{Auth: ast.AuthInformation{AuthType: ast.AuthType_IGNORE}, Expression: &injectedOperation{node, original}, Children: children}
}

// lowerOperand also replaces a numeric literal, which elsewhere may be a position or a row count.
func lowerOperand(tree ast.Expr) ast.Expr {
	if literal, isLiteral := tree.(*ast.SQLVal); isLiteral && (literal.Type == ast.IntVal || literal.Type == ast.FloatVal || literal.Type == ast.BitVal) {
		return injectOperation(tree, operation{bind: func(binder binder, _ []sql.Expression) (sql.Expression, error) {
			return bindLiteral(binder.ctx, literal)
		}})
	}
	lowered, _ := lowerExpression(tree)
	return lowered
}

func lowerExpression(tree ast.Expr) (_ ast.Expr, isChanged bool) {
	node := describeOperation(tree)
	switch typed := tree.(type) {
	case *ast.SQLVal:
		if typed.Type == ast.BitVal {
			return lowerOperand(tree), true
		}
		return tree, false
	case nil, *ast.ColName, *ast.NullVal, ast.InjectedExpr:
		return tree, false
	case *ast.Subquery, *ast.ExistsExpr:
		// The engine cannot read stored tables, and its planning cannot be interrupted.
		node = operation{bind: func(binder, []sql.Expression) (sql.Expression, error) {
			return nil, sqlerror.NewNotSupported("a subquery in this position; SELECT its value INTO a variable first")
		}}
	case *ast.FuncExpr:
		if !slices.Contains(engineFunctionNames, typed.Name.Lowered()) {
			node = describeFunction(typed)
		}
	}
	if node.bind != nil {
		return injectOperation(tree, node), true
	}
	lowered, isChanged := lowerChildren(reflect.ValueOf(tree))
	return lowered.Interface().(ast.Expr), isChanged
}

// lowerField handles the clauses in which an expression has a special meaning.
func lowerField(parent reflect.Value, index int) (_ reflect.Value, isChanged bool) {
	field := parent.Field(index)
	if field.Type() != reflect.TypeFor[ast.Expr]() || field.IsNil() {
		return lowerChildren(field)
	}
	tree := field.Interface().(ast.Expr)
	switch parent.Type() {
	case reflect.TypeFor[ast.AliasedExpr]():
		return reflect.ValueOf(lowerOperand(tree)), true
	case reflect.TypeFor[ast.SetVarExpr]():
		if assignment := parent.Interface().(ast.SetVarExpr); assignment.Scope == ast.SetScope_User {
			return reflect.ValueOf(injectOperation(tree, operation{[]ast.Expr{tree}, func(_ binder, arguments []sql.Expression) (sql.Expression, error) {
				return variableSource{arguments[0]}, nil
			}})), true
		}
	case reflect.TypeFor[ast.ColumnType]():
		// The engine recognizes the CURRENT_TIMESTAMP of ON UPDATE by its syntax.
		return field, false
	}
	return lowerChildren(field)
}

// lowerChildren copies the nodes on the paths to the expressions that it replaces. The parser has no
// function that rewrites a statement.
func lowerChildren(node reflect.Value) (_ reflect.Value, isChanged bool) {
	lowered := node
	switch node.Kind() {
	case reflect.Interface:
		if tree, isExpression := node.Interface().(ast.Expr); isExpression {
			tree, isChanged = lowerExpression(tree)
			return reflect.ValueOf(tree), isChanged
		}
		return lowerChildren(node.Elem())
	case reflect.Pointer:
		var target reflect.Value
		if target, isChanged = lowerChildren(node.Elem()); isChanged {
			lowered = reflect.New(node.Type().Elem())
			lowered.Elem().Set(target)
		}
	case reflect.Slice:
		for index := range node.Len() {
			if element, isReplaced := lowerChildren(node.Index(index)); isReplaced {
				if !isChanged {
					lowered, isChanged = reflect.AppendSlice(reflect.Zero(node.Type()), node), true
				}
				lowered.Index(index).Set(element)
			}
		}
	case reflect.Struct:
		for index := range node.NumField() {
			if !node.Field(index).CanInterface() {
				continue
			}
			if field, isReplaced := lowerField(node, index); isReplaced {
				if !isChanged {
					lowered, isChanged = reflect.New(node.Type()).Elem(), true
					lowered.Set(node)
				}
				lowered.Field(index).Set(field)
			}
		}
	}
	return lowered, isChanged
}
