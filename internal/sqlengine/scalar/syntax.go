package scalar

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

// operation is a node of a syntax tree. bind is nil for a node that this package does not evaluate.
type operation struct {
	children []ast.Expr
	bind     func(binder binder, arguments []sql.Expression) (sql.Expression, error)
}

func describeCall(name string, children ...ast.Expr) operation {
	return describeWith(binder.bindNamed, name, children...)
}

// describeWith passes a detail of the syntax, such as the target of a CAST, to a method of binder.
func describeWith[Detail any](bind func(binder, Detail, []sql.Expression) (sql.Expression, error), detail Detail, children ...ast.Expr) operation {
	return operation{children, func(binder binder, arguments []sql.Expression) (sql.Expression, error) {
		return bind(binder, detail, arguments)
	}}
}

// describePredicate takes an operator that may have a "not ".
func describePredicate(operator string, children ...ast.Expr) operation {
	before, after, isNegated := strings.Cut(operator, "not ")
	name := strings.Replace(before+after, "is null", "isnull", 1)
	return operation{children, func(binder binder, arguments []sql.Expression) (sql.Expression, error) {
		predicate, err := binder.bindNamed(name, arguments)
		if isNegated {
			predicate = negateCondition(predicate)
		}
		return predicate, err
	}}
}

func omitAbsent(children ...ast.Expr) []ast.Expr {
	return slices.DeleteFunc(children, func(child ast.Expr) bool { return child == nil })
}

func describeOperation(tree ast.Expr) operation {
	switch tree := tree.(type) {
	case *ast.AndExpr:
		return describeCall("and", tree.Left, tree.Right)
	case *ast.OrExpr:
		return describeCall("or", tree.Left, tree.Right)
	case *ast.XorExpr:
		return describeCall("xor", tree.Left, tree.Right)
	case *ast.NotExpr:
		return describeCall("not", tree.Expr)
	case *ast.IsExpr:
		return describePredicate(strings.ToLower(tree.Operator), tree.Expr)
	case *ast.RangeCond:
		return describePredicate(strings.ToLower(tree.Operator), tree.Left, tree.From, tree.To)
	case *ast.ComparisonExpr:
		return describeComparison(tree)
	case *ast.BinaryExpr:
		if interval, isInterval := tree.Right.(*ast.IntervalExpr); isInterval && (tree.Operator == ast.PlusStr || tree.Operator == ast.MinusStr) {
			return describeWith(binder.bindDateArithmetic, intervalSyntax{tree.Operator, interval.Unit}, tree.Left, interval.Expr)
		}
		if interval, isInterval := tree.Left.(*ast.IntervalExpr); isInterval && tree.Operator == ast.PlusStr {
			return describeWith(binder.bindDateArithmetic, intervalSyntax{tree.Operator, interval.Unit}, tree.Right, interval.Expr)
		}
		return describeCall(strings.ToLower(tree.Operator), tree.Left, tree.Right)
	case *ast.UnaryExpr:
		return describeUnary(tree)
	case *ast.CaseExpr:
		children := []ast.Expr{selectValue[ast.Expr](tree.Else == nil, &ast.NullVal{}, tree.Else)}
		for _, branch := range tree.Whens {
			children = append(children, branch.Cond, branch.Val)
		}
		if tree.Expr != nil {
			return operation{append(children, tree.Expr), binder.bindSimpleCase}
		}
		return describeCall("case", children...)
	case *ast.ConvertExpr:
		return describeWith(binder.bindCast, tree.Type, tree.Expr)
	case *ast.ConvertUsingExpr:
		return describeWith(binder.bindCast, &ast.ConvertType{Type: "char", Operator: ast.CharacterSetStr, Charset: tree.Type}, tree.Expr)
	case *ast.CollateExpr:
		return describeWith(binder.bindCollate, tree.Collation, tree.Expr)
	case *ast.SubstrExpr:
		return describeCall("substring", omitAbsent(selectValue[ast.Expr](tree.Name != nil, tree.Name, tree.StrVal), tree.From, tree.To)...)
	case *ast.TrimExpr:
		return describeCall(map[string]string{ast.Leading: "trim leading", ast.Trailing: "trim trailing", ast.Both: "trim"}[tree.Dir], tree.Pattern, tree.Str)
	case *ast.CharExpr:
		if characterSet, _ := sql.ParseCharacterSet(strings.ToLower(tree.Type)); codeUnitBytes[characterSet] > 0 && len(tree.Exprs) > 1 {
			// Each argument gets whole code units.
			parts := make([]ast.Expr, len(tree.Exprs))
			for index := range parts {
				parts[index] = &ast.CharExpr{Exprs: tree.Exprs[index : index+1], Type: tree.Type}
			}
			return describeCall("concat", parts...)
		}
		if tree.Type != "" {
			return describeOperation(&ast.ConvertUsingExpr{Expr: &ast.CharExpr{Exprs: tree.Exprs}, Type: tree.Type})
		}
		return describeFunction(&ast.FuncExpr{Name: ast.NewColIdent("char"), Exprs: tree.Exprs})
	case *ast.ExtractFuncExpr:
		return describeWith(binder.bindExtract, tree.Unit, tree.Expr)
	case *ast.TimestampFuncExpr:
		if strings.EqualFold(tree.Name, "timestampadd") {
			return describeWith(binder.bindDateArithmetic, intervalSyntax{ast.PlusStr, tree.Unit}, tree.Expr2, tree.Expr1)
		}
		return describeWith(binder.bindTimestampDifference, tree.Unit, tree.Expr1, tree.Expr2)
	}
	return operation{}
}

func describeComparison(tree *ast.ComparisonExpr) operation {
	operator := strings.ToLower(tree.Operator)
	if operator != ast.InStr && operator != ast.NotInStr {
		return describePredicate(selectValue(operator == ast.NotEqualStr, "not =", operator), omitAbsent(tree.Left, tree.Right, tree.Escape)...)
	}
	if list, isList := tree.Right.(ast.ValTuple); isList {
		return describePredicate(operator, append([]ast.Expr{tree.Left}, list...)...)
	}
	return operation{}
}

func describeUnary(tree *ast.UnaryExpr) operation {
	switch operator := strings.ToLower(strings.TrimSpace(tree.Operator)); operator {
	case ast.UPlusStr:
		return describeCall("row", tree.Expr)
	case ast.UMinusStr:
		return describeCall("negate", tree.Expr)
	case ast.TildaStr:
		return describeCall("~", tree.Expr)
	case ast.BangStr:
		return describeCall("not", tree.Expr)
	case "binary":
		return describeWith(binder.bindCast, &ast.ConvertType{Type: operator}, tree.Expr)
	default:
		// The parser attaches COLLATE to the literal before it attaches the introducer.
		if collated, isCollated := tree.Expr.(*ast.CollateExpr); isCollated {
			return describeWith(binder.bindCollate, collated.Collation, &ast.UnaryExpr{Operator: operator, Expr: collated.Expr})
		}
		return describeWith(binder.bindIntroducer, strings.TrimPrefix(operator, "_"), tree.Expr)
	}
}

var dateArithmeticOperators = map[string]string{"date_add": ast.PlusStr, "adddate": ast.PlusStr, "date_sub": ast.MinusStr, "subdate": ast.MinusStr}

func describeFunction(tree *ast.FuncExpr) operation {
	children := make([]ast.Expr, 0, len(tree.Exprs))
	for _, argument := range tree.Exprs {
		if aliased, isExpression := argument.(*ast.AliasedExpr); isExpression {
			children = append(children, aliased.Expr)
		}
	}
	if len(children) < len(tree.Exprs) || tree.Distinct || tree.Over != nil || !tree.Qualifier.IsEmpty() {
		return operation{}
	}
	name := tree.Name.Lowered()
	if operator := dateArithmeticOperators[name]; operator != "" && len(children) == 2 {
		if interval, isInterval := children[1].(*ast.IntervalExpr); isInterval {
			return describeWith(binder.bindDateArithmetic, intervalSyntax{operator, interval.Unit}, children[0], interval.Expr)
		} else if !strings.HasPrefix(name, "date_") {
			return describeWith(binder.bindDateArithmetic, intervalSyntax{operator, "day"}, children...)
		}
	}
	return describeCall(name, children...)
}
