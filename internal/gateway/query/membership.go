package query

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// maxLookupValueCount is the most values of a subquery that are looked up in a key.
const maxLookupValueCount = 100_000

var negatedComparisons = map[string]string{
	ast.EqualStr: ast.NotEqualStr, ast.NotEqualStr: ast.EqualStr, ast.LessThanStr: ast.GreaterEqualStr,
	ast.GreaterEqualStr: ast.LessThanStr, ast.GreaterThanStr: ast.LessEqualStr, ast.LessEqualStr: ast.GreaterThanStr,
}

// getQuantifier returns sqlparse.AnyFunction or sqlparse.AllFunction if operand is a quantified subquery, or else "".
func getQuantifier(operand ast.Expr) string {
	if call, isCall := operand.(*ast.FuncExpr); isCall && len(call.Exprs) == 1 && (call.Name.EqualString(sqlparse.AnyFunction) || call.Name.EqualString(sqlparse.AllFunction)) {
		return call.Name.Lowered()
	}
	return ""
}

// bindSubqueryComparison binds IN, ANY or ALL of a subquery, or a comparison with a subquery's row.
// It returns nil for other comparisons.
func (binder *binder) bindSubqueryComparison(names *scope, syntax *ast.ComparisonExpr) sql.Expression {
	right, quantifier, operator := syntax.Right, getQuantifier(syntax.Right), syntax.Operator
	if quantifier != "" {
		right = getArguments(right.(*ast.FuncExpr).Exprs)[0]
	}
	inner, isRightSubquery := removeParentheses(right).(*ast.Subquery)
	_, isLeftSubquery := removeParentheses(syntax.Left).(*ast.Subquery)
	isList := operator == ast.InStr || operator == ast.NotInStr
	list, _ := right.(ast.ValTuple)
	if isList && len(list) == 1 {
		// MySQL ignores further parentheses around the subquery of IN.
		inner, isRightSubquery = removeParentheses(list[0]).(*ast.Subquery)
	}
	switch {
	case isList && isRightSubquery:
		operator = ast.EqualStr
	case isList && isLeftSubquery:
		return binder.bindExpression(names, &ast.ComparisonExpr{Left: injectRow(binder.bindRow(names, syntax.Left, anyLength)), Operator: operator, Right: list})
	case negatedComparisons[operator] == "" && (operator != ast.NullSafeEqualStr || quantifier != ""), !isLeftSubquery && !isRightSubquery:
		return nil
	case quantifier == "" || !isRightSubquery:
		left, right := binder.bindComparedRows(names, syntax)
		return binder.bindExpression(names, makeComparison(left, operator, right))
	case quantifier == sqlparse.AllFunction:
		operator = negatedComparisons[operator]
	}
	isNegated := syntax.Operator == ast.NotInStr || quantifier == sqlparse.AllFunction
	isConjunct := binder.conjunct == ast.Expr(syntax) && !isNegated
	var test sql.Expression
	if expanded := binder.expandReplayedList(names, syntax.Left, operator, inner, isConjunct); expanded != nil {
		test = binder.bindExpression(names, expanded)
	} else {
		test = binder.bindAny(names, syntax.Left, operator, inner, isConjunct)
	}
	if list, isMembership := test.(*membership); isMembership && !isConjunct {
		list.checkNullAwareLookup(binder)
	}
	if isNegated {
		return binder.bindExpression(names, &ast.NotExpr{Expr: InjectExpression(test)})
	}
	return test
}

// anyComparison is left OPERATOR ANY (SELECT ...).
type anyComparison struct {
	subqueryExpression
	left []sql.Expression
	// leftSlots hold the values of left, which comparison compares with the subquery's outputs.
	leftSlots  slotList
	comparison sql.Expression
	// readsLeftSlots is set if comparison must not evaluate left again: it may be volatile, or nest another
	// such comparison, which would take exponential time.
	readsLeftSlots bool
	// usesExtremum is set if MySQL compares only with the subquery's MIN or MAX.
	usesExtremum bool
	// visibility is empty except in a replay. It selects the rows of an uncorrelated subquery that the target's row sees.
	visibility []*predicate
}

func (binder *binder) bindAny(names *scope, left ast.Expr, operator string, syntax *ast.Subquery, isConjunct bool) sql.Expression {
	binder.quantifierCount++
	quantifierCount := binder.quantifierCount
	test := anyComparison{left: binder.bindRow(names, left, anyLength)}
	isNested := binder.quantifierCount > quantifierCount
	binder.recordJoinableSubquery(operator == ast.EqualStr)
	test.subquery = binder.bindList(names, syntax, operator)
	if len(test.outputs) != len(test.left) {
		checkError(sqlerror.OperandColumns.New("Operand should contain %d column(s)", len(test.left)))
	}
	checkListedSeededRandom(binder.ctx, test.boundQuery)
	test.readsLeftSlots = isNested || binder.volatileCount > 0
	var operands, outputs []sql.Expression
	for index, element := range test.left {
		if test.checkOperand(binder, index); operator == ast.EqualStr || operator == ast.NotEqualStr {
			test.checkBranchTypes(binder, test.findSetOperation(), index)
		}
		test.keepQuotientDigits(binder, index)
		binder.rejectListedDigits(test.subquery, index)
		output := scalar.NewLocalTime(binder.ctx, test.readQuotient(binder, index, test.outputs[index].makeField()))
		if operator == ast.EqualStr {
			element, output = scalar.SelectInstants(element, output)
			if body, isBlock := test.body.(*block); isBlock && body.rollup == nil {
				// MySQL moves the equality into the WHERE of the subquery, or into the enclosing condition if it merges the subquery.
				isCondition := names.clause == whereClause || names.clause == onClause || names.clause == havingClause
				isMerged := isConjunct && len(body.aggregates) == 0 || isCondition && len(body.from.sources) == 0
				element, output = convertFloatConstant(binder.ctx, element, output, body.items[index], isMerged)
			}
			test.left[index] = element
		}
		saved := binder.addColumnFor("operand", element)
		test.leftSlots, outputs = append(test.leftSlots, saved.slot), append(outputs, output)
		// A constant may be compared in another way than a column of its type.
		if operands = append(operands, element); test.readsLeftSlots {
			if operands[index] = saved.makeField(); binder.isQuotient(element) {
				operands[index], test.left[index] = scalar.NewConversion(binder.ctx, operands[index], saved.Type), scalar.NewUnrounded(element)
			}
		}
	}
	if test.comparison = binder.bindExpression(names, makeComparison(operands, operator, outputs)); operator != ast.EqualStr {
		if len(operands) > 1 {
			checkError(sqlerror.OperandColumns.New("Operand should contain 1 column(s)"))
		}
		if test.usesExtremum = operator != ast.NotEqualStr; test.usesExtremum && !scalar.ComparesInOwnOrder(binder.ctx, outputs[0], operands[0]) {
			checkError(sqlerror.NewNotSupported("comparing %s with ANY or ALL values of the type %s; CAST both to one type", operands[0], outputs[0].Type(binder.ctx)))
		}
		return &test
	}
	if body, isBlock := test.body.(*block); isBlock && len(body.from.sources) == 1 && body.maySelectUniqueKey() {
		// That key excludes a second insert of a missing value.
		body.ignoreGaps()
	}
	scalar.MarkJoinEquality(binder.ctx, test.comparison)
	list := &membership{anyComparison: test, equalities: binder.appendConjuncts(nil, names, makeComparison(test.left, operator, outputs))}
	operands, outputs = list.checkQuotients(binder, names, operands, outputs)
	for index, operand := range operands {
		if stored, probe, isHashable := makeEqualityKeys(binder.ctx, requireValue(scalar.NewCall(binder.ctx, "=", outputs[index], operand))); isHashable {
			list.storedKeys, list.probeKeys = append(list.storedKeys, stored), append(list.probeKeys, probe)
		}
	}
	if body, isBlock := test.body.(*block); isBlock && len(body.from.sources) == 1 && body.isSelectProjectJoin() {
		body.from.sources[0].listedBy = list
	}
	binder.addListVisibility(list)
	return list
}

// convertFloatConstant converts a constant on either side of IN that is compared with a FLOAT(M,D) column. output holds the value of selected.
func convertFloatConstant(ctx *sql.Context, element, output sql.Expression, selected *item, isMerged bool) (_, _ sql.Expression) {
	if selected.value != nil && isMerged {
		output = cmp.Or(scalar.ConvertFloatOperand(ctx, element, selected.value), output)
	}
	return cmp.Or(scalar.ConvertFloatOperand(ctx, cmp.Or(selected.value, output), element), element), output
}

func (test *anyComparison) String() string {
	return fmt.Sprintf("%s for any row of (subquery %d)", test.comparison, test.number)
}

// GetColumnIDs implements accesspath.Subquery.
func (test *anyComparison) GetColumnIDs() sql.ColSet {
	slots := findSlots(test.left...).Union(test.outerSlots)
	if len(test.visibility) > 0 {
		slots.UnionWith(test.planner.replay.targetSlots)
	}
	return slots
}

// ListLeftOperands lets package scalar measure the expression.
func (test *anyComparison) ListLeftOperands() []sql.Expression { return test.left }

func (test *anyComparison) evaluateLeft(ctx *sql.Context, row sql.Row) (err error) {
	for index := 0; index < len(test.left) && err == nil; index++ {
		row[test.leftSlots[index]], err = test.left[index].Eval(ctx, row)
	}
	return err
}

func (test *anyComparison) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	if hasRun, err := test.refreshRows(ctx, row); err != nil {
		return nil, err
	} else if hasRun && test.usesExtremum && slices.ContainsFunc(test.rows, exceedsBigint) {
		test.inputs = nil
		return nil, sqlerror.NewNotSupported("ANY or ALL of an integer of 2^63 or more, which MySQL sorts as negative; compare with MIN or MAX")
	} else if hasRun {
		test.rows = scalar.SelectExtremes(ctx, test.comparison, test.rows, func(candidate sql.Row) sql.Row {
			test.resultSlots.restoreRow(row, candidate)
			return row
		})
	}
	if err := test.evaluateLeft(ctx, row); err != nil {
		return nil, err
	}
	return test.compareRows(ctx, row, test.rows, true)
}

func exceedsBigint(candidate sql.Row) bool {
	number, _ := candidate[0].(uint64)
	return number > math.MaxInt64
}

// compareRows returns the disjunction of the comparisons with candidates. It stops at the result decisive.
func (test *anyComparison) compareRows(ctx *sql.Context, row sql.Row, candidates []sql.Row, decisive any) (disjunction any, _ error) {
	disjunction = false
	for _, candidate := range candidates {
		test.resultSlots.restoreRow(row, candidate)
		if result, err := test.compareRow(ctx, row); result == decisive || err != nil {
			return result, err
		} else if result == nil {
			disjunction = nil
		}
	}
	return disjunction, ctx.Err()
}

func (test *anyComparison) compareRow(ctx *sql.Context, row sql.Row) (any, error) {
	for _, conjunct := range test.visibility {
		if isVisible, err := conjunct.Eval(ctx, row); isVisible != true {
			return false, err
		}
	}
	return sql.EvaluateCondition(ctx, test.comparison, row)
}

// membership is left IN (SELECT ...).
type membership struct {
	anyComparison
	// equalities are the condition of the equivalent semi join.
	equalities            []*predicate
	storedKeys, probeKeys []sortKey
	// comparesQuotients is set if comparison has a check that equalities lack.
	comparesQuotients bool
	// rowsByKey and rowsWithNull divide the subquery's rows.
	rowsByKey    map[string][]sql.Row
	rowsWithNull []sql.Row
	buffer       []byte
	probes       *probedKeys
}

func (test *membership) hashRows(ctx *sql.Context, row sql.Row) error {
	if hasRun, err := test.refreshRows(ctx, row); !hasRun || err != nil {
		return err
	}
	test.rowsByKey, test.rowsWithNull = map[string][]sql.Row{}, nil
	for _, candidate := range test.rows {
		test.resultSlots.restoreRow(row, candidate)
		switch key, hasNull, err := appendKeys(ctx, test.buffer[:0], test.storedKeys, row); {
		case err != nil:
			test.inputs = nil
			return err
		case hasNull || slices.Contains(candidate[:len(test.left)], nil):
			test.rowsWithNull = append(test.rowsWithNull, candidate)
		default:
			test.rowsByKey[string(key)], test.buffer = append(test.rowsByKey[string(key)], candidate), key
		}
	}
	return nil
}

func (test *membership) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	if err := test.hashRows(ctx, row); err != nil || len(test.rows) == 0 {
		test.probes.addAllKeys()
		return false, err
	}
	if err := test.evaluateLeft(ctx, row); err != nil {
		return nil, err
	}
	key, hasNull, err := appendKeys(ctx, test.buffer[:0], test.probeKeys, row)
	if test.buffer = key; err != nil {
		return nil, err
	}
	if hasNull || slices.ContainsFunc(test.leftSlots, func(current slot) bool { return row[current] == nil }) {
		test.probes.addAllKeys()
		return test.compareRows(ctx, row, test.rows, nil)
	}
	test.probes.addKey(key)
	if result, err := test.compareRows(ctx, row, test.rowsByKey[string(key)], true); result != false || err != nil {
		return result, err
	}
	return test.compareRows(ctx, row, test.rowsWithNull, nil)
}

// VisitAlternatives implements accesspath.Disjunction. An error of the subquery recurs in the filter.
func (test *membership) VisitAlternatives(ctx *sql.Context, row sql.Row, tableSlots sql.ColSet, visit func(sql.Expression) bool) bool {
	if test.outerSlots.Intersects(tableSlots) || test.readsLeftSlots || test.planner.volatileCount > 0 ||
		test.hashRows(ctx, row) != nil || len(test.rows) > maxLookupValueCount {
		return false
	}
	test.probes.addAllKeys()
	return !slices.ContainsFunc(test.rows, func(candidate sql.Row) bool {
		test.resultSlots.restoreRow(row, candidate)
		return !visit(test.comparison)
	})
}
