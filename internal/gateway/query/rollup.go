package query

// WITH ROLLUP joins each row with the levels 0 to n, for n keys, and groups by the level too. At level k, only the first k keys have values.

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

type rollup struct {
	// keys have no alias and no position of the select list.
	keys  []ast.Expr
	level sql.Expression
}

func makeIntegerLiteral(number int) ast.Expr { return ast.NewIntVal(fmt.Append(nil, number)) }

// bindRollup binds the GROUP BY of syntax if that has WITH ROLLUP, and returns the remaining clauses.
func (binder *binder) bindRollup(names scope, syntax *ast.Select) *ast.Select {
	keyCount := len(syntax.GroupBy) - 1
	if !sqlparse.HasRollup(syntax.GroupBy) {
		return syntax
	}
	block, levels := names.block, &ast.ValuesStatement{}
	for level := range keyCount + 1 {
		levels.Rows = append(levels.Rows, ast.ValTuple{makeIntegerLiteral(level)})
	}
	created := &rollup{level: block.from.addTable(makeDerivedTable(binder.bindValues(scope{}, levels), "rollup", ast.Columns{ast.NewColIdent("level")})).columns[0].makeField()}
	for _, element := range syntax.SelectExprs {
		aliased, isExpression := element.(*ast.AliasedExpr)
		if !isExpression {
			checkError(sqlerror.NewNotSupported("* with WITH ROLLUP; list the columns"))
		}
		block.items = append(block.items, &item{name: getItemName(aliased), syntax: aliased.Expr})
	}
	for _, key := range syntax.GroupBy[:keyCount] {
		if selected := findKeyItem(names.enterClause(selectClause), key); selected != nil {
			key = selected.syntax
		}
		created.keys = append(created.keys, key)
	}
	block.items, block.rollup, block.groupKeys = nil, created, []sql.Expression{created.level}
	volatileCount := binder.volatileCount
	for position := range created.keys {
		key := binder.bindRolledUpKey(&names, position)
		if block.groupKeys = append(block.groupKeys, key); binder.volatileCount > volatileCount || findSlots(key).Len() == 1 {
			checkError(sqlerror.NewNotSupported("WITH ROLLUP on %s, which is constant or volatile", ast.String(created.keys[position])))
		} else if len(syntax.OrderBy) == 0 && !block.isDistinct {
			block.order = append(block.order, makeSortKey(binder.ctx, binder.bindExpression(nil, created.makeGroupingTest(position)), ""), makeSortKey(binder.ctx, key, ""))
		}
	}
	remaining := *syntax
	if remaining.GroupBy = nil; binder.syntax == syntax {
		binder.syntax = &remaining
	}
	return &remaining
}

// makeGroupingTest returns the condition that the key at position has no value.
func (rollup *rollup) makeGroupingTest(position int) ast.Expr {
	return &ast.ComparisonExpr{Left: InjectExpression(rollup.level), Operator: ast.LessEqualStr, Right: makeIntegerLiteral(position)}
}

func (binder *binder) bindRolledUpKey(names *scope, position int) sql.Expression {
	rollup := names.block.rollup
	value := binder.rejectReturnedDigits(binder.bindGrouped(names.enterClause(whereClause), rollup.keys[position], nil))
	return scalar.NewNullIfTrue(binder.ctx, roundToType(binder.ctx, value), binder.bindExpression(nil, rollup.makeGroupingTest(position)))
}

// findRollupKey returns the position of the key that equals syntax, or -1.
func (binder *binder) findRollupKey(names *scope, syntax ast.Expr) int {
	makeSignature := func(syntax ast.Expr) string {
		// The operator gives a bare column a signature too.
		return binder.makeSignature(names, &ast.NotExpr{Expr: syntax})
	}
	signature := makeSignature(syntax)
	return slices.IndexFunc(names.block.rollup.keys, func(key ast.Expr) bool { return makeSignature(key) == signature })
}

// resolveRollupNode binds a key of WITH ROLLUP after the grouping, and a call of GROUPING. It returns nil for other syntax.
func (binder *binder) resolveRollupNode(names *scope, syntax ast.Expr) sql.Expression {
	seesRollup := names != nil && names.block.rollup != nil && names.isAfterGrouping()
	call, isCall := syntax.(*ast.FuncExpr)
	if !isCall || !call.Name.EqualString("grouping") {
		if _, isLiteral := syntax.(*ast.SQLVal); !seesRollup || isLiteral || binder.findRollupKey(names, syntax) < 0 {
			return nil
		}
		return binder.bindRolledUpKey(names, binder.findRollupKey(names, syntax))
	} else if !seesRollup || len(call.Exprs) == 0 {
		checkError(sqlerror.AggregateMisused.New("Invalid use of group function"))
	}
	mask := makeIntegerLiteral(0)
	for index, argument := range getArguments(call.Exprs) {
		if _, isName := argument.(*ast.ColName); isName && names.clause != selectClause {
			argument = cmp.Or(findKeyItem(names, argument), &item{syntax: argument}).syntax
		}
		position := binder.findRollupKey(names, argument)
		if position < 0 {
			checkError(sqlerror.GroupingArgument.New("Argument #%d of GROUPING function is not in GROUP BY", index+1))
		}
		doubled := &ast.BinaryExpr{Left: mask, Operator: ast.MultStr, Right: makeIntegerLiteral(2)}
		mask = &ast.BinaryExpr{Left: doubled, Operator: ast.PlusStr, Right: names.block.rollup.makeGroupingTest(position)}
	}
	return binder.bindExpression(nil, mask)
}
