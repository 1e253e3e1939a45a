package sqlparse

import (
	goast "go/ast"
	"go/parser"
	gotoken "go/token"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/require"
)

// fillChildren stores a new column, or a query or a table around one, in every field of value that can hold a node.
func fillChildren(value reflect.Value, columns map[*sqlparser.ColName]string, path string, depth int) {
	column := &sqlparser.ColName{}
	query := &sqlparser.Select{SelectExprs: sqlparser.SelectExprs{&sqlparser.AliasedExpr{Expr: column}}}
	subquery := &sqlparser.Subquery{Select: query}
	for _, child := range []any{column, query, subquery, query.SelectExprs[0], &sqlparser.AliasedTableExpr{Expr: subquery}} {
		if reflect.TypeOf(child).AssignableTo(value.Type()) {
			value.Set(reflect.ValueOf(child))
			columns[column] = path
			return
		}
	}
	switch {
	case depth > 8:
	case value.Kind() == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillChildren(value.Elem(), columns, path, depth+1)
	case value.Kind() == reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		fillChildren(value.Index(0), columns, path, depth+1)
	case value.Kind() == reflect.Struct:
		for field, child := range value.Fields() {
			if field.IsExported() {
				fillChildren(child, columns, path+"."+field.Name, depth+1)
			}
		}
	}
}

var walkedNodes = []any{
	sqlparser.Select{}, sqlparser.SetOp{}, sqlparser.ParenSelect{}, sqlparser.Insert{}, sqlparser.Update{}, sqlparser.Delete{}, sqlparser.Set{},
	sqlparser.Explain{}, sqlparser.Show{}, sqlparser.DDL{}, sqlparser.AliasedTableExpr{}, sqlparser.JoinTableExpr{}, sqlparser.ParenTableExpr{},
	sqlparser.JSONTableExpr{}, sqlparser.ValuesStatement{}, sqlparser.AliasedValues{},
	sqlparser.AndExpr{}, sqlparser.OrExpr{}, sqlparser.XorExpr{}, sqlparser.NotExpr{}, sqlparser.ParenExpr{}, sqlparser.ComparisonExpr{}, sqlparser.RangeCond{},
	sqlparser.IsExpr{}, sqlparser.ExistsExpr{}, sqlparser.SQLVal{}, sqlparser.NullVal{}, sqlparser.BoolVal(true), sqlparser.ColName{}, sqlparser.ValTuple{},
	sqlparser.Subquery{}, sqlparser.ListArg{}, sqlparser.BinaryExpr{}, sqlparser.UnaryExpr{}, sqlparser.IntervalExpr{}, sqlparser.CollateExpr{}, sqlparser.FuncExpr{},
	sqlparser.TimestampFuncExpr{}, sqlparser.ExtractFuncExpr{}, sqlparser.CaseExpr{}, sqlparser.ValuesFuncExpr{}, sqlparser.ConvertExpr{}, sqlparser.SubstrExpr{},
	sqlparser.TrimExpr{}, sqlparser.ConvertUsingExpr{}, sqlparser.CharExpr{}, sqlparser.MatchExpr{}, sqlparser.GroupConcatExpr{}, sqlparser.Default{}, sqlparser.InjectedExpr{},
}

func TestWalkVisitsEveryChild(t *testing.T) {
	for _, example := range walkedNodes {
		node, columns := reflect.New(reflect.TypeOf(example)), map[*sqlparser.ColName]string{}
		fillChildren(node.Elem(), columns, node.Type().String(), 0)
		require.NoError(t, Walk(func(visited sqlparser.SQLNode) (bool, error) {
			column, _ := visited.(*sqlparser.ColName)
			delete(columns, column)
			return true, nil
		}, node.Interface().(sqlparser.SQLNode)))
		require.Empty(t, columns)
	}
}

// An upgrade of the parser must not add a kind of expression that TestWalkVisitsEveryChild lacks.
func TestWalkedNodesHaveEveryExpression(t *testing.T) {
	directory, err := exec.CommandContext(t.Context(), "go", "list", "-f", "{{.Dir}}", syntaxPackagePath).Output()
	require.NoError(t, err)
	file, err := parser.ParseFile(gotoken.NewFileSet(), filepath.Join(strings.TrimSpace(string(directory)), "ast.go"), nil, 0)
	require.NoError(t, err)
	var testedNames, declaredNames []string
	for _, example := range walkedNodes {
		testedNames = append(testedNames, reflect.TypeOf(example).Name())
	}
	for _, declaration := range file.Decls {
		if method, isFunction := declaration.(*goast.FuncDecl); isFunction && method.Name.Name == "iExpr" {
			receiver := method.Recv.List[0].Type
			if pointer, isPointer := receiver.(*goast.StarExpr); isPointer {
				receiver = pointer.X
			}
			declaredNames = append(declaredNames, receiver.(*goast.Ident).Name)
		}
	}
	require.NotEmpty(t, declaredNames)
	require.Subset(t, testedNames, declaredNames)
}
