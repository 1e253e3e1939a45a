package scalar

// MySQL and a statement round a quotient to at most its own scale. A stored expression keeps the digits that it names, because
// existing rows and index entries depend on that. So a new one gets the scale in its text, as in ROUND(n / d, least(6, 4, 4)).
// The scale is repeated so that ALTER TABLE can distinguish this call from one that a user wrote.

import (
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/sqlparse"
)

// dropsQuotientDigits reports whether a statement's ROUND or TRUNCATE may keep fewer digits of a quotient than a table definition does.
func (bound *call) dropsQuotientDigits(ctx *sql.Context) bool {
	return bound.roundsBeyondScale(ctx) && hasUnroundedQuotient(bound.operands[0].source)
}

// roundsBeyondScale reports whether bound is a statement's ROUND or TRUNCATE that may name more digits than its DECIMAL operand has.
func (bound *call) roundsBeyondScale(ctx *sql.Context) bool {
	if bound.name != "round" && bound.name != "truncate" || len(bound.operands) < 2 || bound.result.kind != kindDecimal || bound.operands[0].isInDefinition {
		return false
	}
	isWithinScale := func(count operand) bool {
		requested, isConstant := evaluateConstant(ctx, &count, classInteger).(int64)
		return isConstant && requested <= int64(bound.result.scale) && !count.variesByExecution(ctx)
	}
	count := bound.operands[1]
	return !isWithinScale(count) && (!count.isCallOf("least") || !slices.ContainsFunc(count.source.(*call).operands, isWithinScale))
}

// hasUnroundedQuotient reports whether root has a division outside the operands of ROUND, TRUNCATE and a cast to DECIMAL.
func hasUnroundedQuotient(root sql.Expression) bool {
	described := operand{source: root}
	return described.isCallOf("/") || !described.isCallOf("round", "truncate", "cast to decimal") && slices.ContainsFunc(root.Children(), hasUnroundedQuotient)
}

func hasDivision(tree ast.Expr) bool {
	return sqlparse.ContainsNode(tree, func(node ast.SQLNode) bool {
		operation, isOperation := node.(*ast.BinaryExpr)
		return isOperation && operation.Operator == ast.DivStr
	})
}

// visitRoundings calls visit for each ROUND and TRUNCATE in tree with the address of its count of digits.
func visitRoundings(tree ast.Expr, visit func(rounding *ast.FuncExpr, count *ast.Expr)) {
	_ = sqlparse.Walk(func(node ast.SQLNode) (bool, error) {
		if syntax, isCall := node.(*ast.FuncExpr); isCall && len(syntax.Exprs) == 2 && (syntax.Name.EqualString("round") || syntax.Name.EqualString("truncate")) {
			if count, isExpression := syntax.Exprs[1].(*ast.AliasedExpr); isExpression {
				visit(syntax, &count.Expr)
			}
		}
		return true, nil
	}, tree)
}

// findDigitLimit returns the scale of the operand if rounding may name more digits, or nil. It ignores an error, which formatDefinition reports.
func findDigitLimit(ctx *sql.Context, rounding *ast.FuncExpr, columns sql.Schema) *ast.SQLVal {
	ctx = WithColumnDefaultSettings(ctx)
	bound, _ := bindTreeOverColumns(ctx, rounding, columns)
	if typed, isCall := bound.(*call); isCall && typed.roundsBeyondScale(ctx) {
		return ast.NewIntVal([]byte(strconv.Itoa(typed.result.scale)))
	}
	return nil
}

// AddDigitLimits changes tree, an expression over columns, so that a table definition rounds its quotients as a statement does.
// Trailing zeros decide the digits of a quotient, and with isPrinted, which is set for the value of a string column, those of any result.
func AddDigitLimits(ctx *sql.Context, tree ast.Expr, columns sql.Schema, isPrinted bool) {
	if !isPrinted && !hasDivision(tree) {
		return
	}
	visitRoundings(tree, func(rounding *ast.FuncExpr, count *ast.Expr) {
		if scale := findDigitLimit(ctx, rounding, columns); scale != nil {
			if bound, err := bindTreeOverColumns(WithColumnDefaultSettings(ctx), *count, columns); err == nil && !describeOperand(ctx, bound).kind.isNumber() {
				// LEAST would compare a string as text.
				*count = &ast.ConvertExpr{Name: "cast", Expr: *count, Type: &ast.ConvertType{Type: "signed"}}
			}
			limit := &ast.AliasedExpr{Expr: scale}
			*count = &ast.FuncExpr{Name: ast.NewColIdent("least"), Exprs: ast.SelectExprs{&ast.AliasedExpr{Expr: *count}, limit, limit}}
		}
	})
}

// IsRestoringOwnRounding reports whether the statement is from a dump of rangefill, whose rows have the digits that tree names.
// Only its printer writes a space before the count of digits.
func IsRestoringOwnRounding(ctx *sql.Context, tree ast.Expr) (isOwn bool) {
	if IsRestoringDump(ctx) {
		visitRoundings(tree, func(rounding *ast.FuncExpr, _ *ast.Expr) {
			isOwn = isOwn || strings.Contains(ctx.Query(), sqlparse.Printer{KeepsSpelling: true}.FormatExpression(rounding))
		})
	}
	return isOwn
}

// removeDigitLimits is the inverse of AddDigitLimits.
func removeDigitLimits(ctx *sql.Context, tree ast.Expr, columns sql.Schema) {
	visitRoundings(tree, func(rounding *ast.FuncExpr, count *ast.Expr) {
		limited, isCall := (*count).(*ast.FuncExpr)
		if !isCall || !limited.Name.EqualString("least") || len(limited.Exprs) != 3 || ast.String(limited.Exprs[1].(*ast.AliasedExpr).Expr) != ast.String(limited.Exprs[2].(*ast.AliasedExpr).Expr) {
			return
		}
		*count = limited.Exprs[0].(*ast.AliasedExpr).Expr
		if scale := findDigitLimit(ctx, rounding, columns); scale == nil || ast.String(scale) != ast.String(limited.Exprs[1].(*ast.AliasedExpr).Expr) {
			*count = limited
		}
	})
}

// UpdateDigitLimits returns the text for targetColumns of a stored expression over sourceColumns, which may be empty.
// It changes text only if the new columns change the scale to which a quotient is rounded.
func UpdateDigitLimits(ctx *sql.Context, printer sqlparse.Printer, text string, sourceColumns, targetColumns sql.Schema, isPrinted bool) string {
	var texts [2]string
	for index, columns := range []sql.Schema{sourceColumns, targetColumns} {
		tree, err := sqlparse.ParseStoredExpression(text)
		if err != nil {
			return text
		}
		removeDigitLimits(ctx, tree, sourceColumns)
		AddDigitLimits(ctx, tree, columns, isPrinted)
		if texts[index] = printer.FormatExpression(tree); !printer.KeepsSpelling {
			texts[index] = parenthesizeOperation(tree, texts[index])
		}
	}
	return selectValue(texts[0] == texts[1], text, texts[1])
}
