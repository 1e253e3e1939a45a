package scalar

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/sqlengine/sqlerror"
)

// comparisonResults holds the result of each operator if the left operand is less, equal and greater.
var comparisonResults = map[string][3]bool{
	"=": {false, true, false}, "<=>": {false, true, false}, "in": {false, true, false},
	"<": {true, false, false}, "<=": {true, true, false}, ">": {false, false, true}, ">=": {false, true, true},
}

// minSortedElementCount is the length from which sorting a list of constants costs less than scanning it for each row.
const minSortedElementCount = 8

// comparison compares its first operand with the second, or for IN with each of the others.
type comparison struct {
	operator string
	results  [3]bool
	operands []operand
	// rules has one element for each operand after the first.
	rules []comparator
	// isConstantList is set if all operands after the first are constants under one rule.
	isConstantList bool
	// convertsFloatConstant is set by markConvertibleComparisons.
	convertsFloatConstant bool
	// writtenRange is the BETWEEN that an equality replaces. NOT applies to that.
	writtenRange sql.Expression
	// mixedConstants is the result of listMixedConstants.
	mixedConstants []operand
	// upperBound is the other half of a BETWEEN of temporal constants, whose invalid value would change how MySQL compares both.
	upperBound *comparison
	// otherBound is the constant of the other half of such a BETWEEN. If it is invalid, neither half restricts a key.
	otherBound sql.Expression

	// The fields below describe such a list in the statement that statementID names.
	statementID uint64
	// constants are converted, not NULL, and sorted from minSortedElementCount elements on.
	constants []any
}

func (binder binder) bindComparison(operator string, arguments ...sql.Expression) (sql.Expression, error) {
	if slices.ContainsFunc(arguments, isRow) {
		if err := cmp.Or(binder.checkRowList(arguments[0], arguments[1:]), checkRepetition(arguments[0], len(arguments)), checkRepetition(arguments[1], 2)); err != nil {
			return nil, err
		}
		expanded, err := binder.bindRowComparison(operator, arguments[0], arguments[1:])
		if len(arguments) > 2 {
			// MySQL uses the collations of the left row.
			err = rejectResolvedConflict(binder.ctx, err, nil)
		}
		if err == nil && len(arguments) > 2 && !isStoredDefinition(binder.ctx) {
			expanded, err = binder.checkRowCollations(expanded, arguments[0], arguments[1:])
		}
		if err == nil && len(arguments) > minSortedElementCount && !IsVolatile(binder.ctx, arguments[0]) {
			expanded = makeRowList(expanded)
		}
		return expanded, err
	}
	if operator == "in" && len(arguments) == 2 {
		operator = "="
	}
	operands := describeOperands(binder.ctx, arguments)
	if err := binder.typeComparedParameters(operands); err != nil {
		return nil, err
	}
	rules := make([]comparator, len(operands)-1)
	if err := checkListKinds(operands); err != nil {
		return nil, err
	}
	if operator == "in" && containsKind(operands, kind.hasDate) {
		markAmbiguousOffsets(operands)
		if operands[0].kind == kindTime && !areAllKinds(operands[1:], kind.hasDate) && !isStoredDefinition(binder.ctx) {
			return nil, sqlerror.NewNotSupported("comparing the TIME %s with a list of dates and other values; CAST them to TIME", operands[0].source)
		}
	}
	// For IN, MySQL converts constants only to the type of a column on the left that is not a YEAR.
	operands[0].isColumn = operands[0].isColumn && (operator != "in" || operands[0].kind != kindYear)
	for index := range rules {
		operands[index+1].isColumn = operands[index+1].isColumn && operator != "in"
		err := binder.checkPair(selectValue(operator == "in", operator, "comparison"), operands[0].kind, operands[index+1].kind)
		if err == nil {
			rules[index], err = chooseComparator(binder.ctx, &operands[0], &operands[index+1])
			err = rejectResolvedConflict(binder.ctx, err, operands)
		}
		if err == nil && rules[index].domain == kindText {
			err = binder.checkComparedCollation(rules[index].collation)
		}
		if err != nil {
			return nil, err
		}
	}
	if left, right := operands[0], operands[1]; operator != "in" && !left.isConstant && !right.isConstant && min(left.kind, right.kind).isString() && max(left.kind, right.kind) == kindDate {
		// MySQL drops the time of such a string, unless its plan makes that a constant.
		rules[0].domain = kindDate
	}
	if operator != "in" && rules[0].domain == kindDouble {
		rules[0].tolerance = findTolerance(operands[0], operands[1])
	}
	mergeJSONValueListCollation(binder.ctx, operands, rules)
	bound := newComparison(operator, operands, rules...)
	bound.mixedConstants = listMixedConstants(operands)
	if operator == "in" && rules[0].domain == kindTime && !operands[0].isColumn && hasOtherTimeFormat(operands) {
		return nil, newTimeListError(operands[0])
	}
	// MySQL compares with the elements of such a list one by one.
	hasMixedNumbers := operands[0].kind.isInteger() && containsKind(operands, func(group kind) bool { return group == kindUnsigned }) && !isDefinition(binder.ctx) &&
		containsKind(operands, func(group kind) bool { return group != kindNull && !group.isInteger() })
	for index := range rules {
		rules[index].comparesBits = operator == "in" && (!bound.isConstantList || hasMixedNumbers)
	}
	return bound, checkListCollations(binder.ctx, operands, rules)
}

// checkListKinds rejects a list in which one element makes MySQL compare a TIME as text, or a BIGINT as a DOUBLE.
func checkListKinds(operands []operand) error {
	hasKind := func(group kind) bool {
		return slices.ContainsFunc(operands, func(described operand) bool { return described.kind == group })
	}
	if operands[0].kind == kindTime && len(operands) > 2 && hasKind(kindNull) && hasOtherTimeFormat(operands) {
		return newTimeListError(operands[0])
	}
	// checkMixedConstants examines the values of such a list.
	hasPlainConstants := !slices.ContainsFunc(operands[1:], func(described operand) bool {
		return !described.isConstant || described.kind > kindUnsigned && described.kind != kindText
	})
	if operands[0].isBigintColumn() && len(operands) > 2 && !hasPlainConstants &&
		hasKind(kindText) && slices.ContainsFunc(operands[1:], func(described operand) bool { return described.kind.isInteger() }) && hasKind(kindNull) {
		return sqlerror.NewNotSupported("comparing the BIGINT %s with numbers, strings and NULL; write only numbers", operands[0].source)
	}
	if operands[0].isColumn && !slices.ContainsFunc(operands[1:], func(described operand) bool { return !described.isConstant }) {
		return nil
	}
	return checkThreeTypes("IN or BETWEEN", operands)
}

func newComparison(operator string, operands []operand, rules ...comparator) *comparison {
	bound := &comparison{operator: operator, results: comparisonResults[operator], operands: operands, rules: rules, isConstantList: operator != "<=>"}
	for index, rule := range rules {
		bound.isConstantList = bound.isConstantList && operands[index+1].isConstant && rule == rules[0]
	}
	return bound
}

// bindBetween compares all three operands in one domain.
func (binder binder) bindBetween(arguments []sql.Expression) (sql.Expression, error) {
	operands := describeOperands(binder.ctx, arguments)
	if err := binder.typeComparedParameters(operands); err != nil {
		return nil, err
	}
	if containsKind(operands, kind.hasDate) {
		markAmbiguousOffsets(operands[:1])
	}
	if operands[0].kind == kindJSON && !slices.ContainsFunc(operands[1:], func(limit operand) bool { return limit.kind != kindText || !limit.isConstant }) {
		// MySQL compares the text of the document.
		operands[0] = describeOperand(binder.ctx, NewText(binder.ctx, operands[0].source))
	}
	value, lower, upper := operands[0], operands[1], operands[2]
	if err := cmp.Or(checkListKinds(operands), checkThreeTypes("BETWEEN", operands), checkRepetition(value.source, 2),
		binder.checkPair("between", value.kind, lower.kind), binder.checkPair("between", value.kind, upper.kind)); err != nil {
		return nil, err
	}
	hasTolerance := findTolerance(value, lower) != 0 && areEqualNumbers(binder.ctx, &lower, &upper)
	if !hasTolerance && (!value.isScaledFloatColumn() || isDefinition(binder.ctx) || !areSameLiterals(lower, upper)) {
		return binder.bindRange(operands)
	}
	// MySQL rewrites this to an equality, which has a tolerance or converts its constant.
	bound, err := binder.bindComparison("=", value.source, lower.source)
	if equality, isComparison := bound.(*comparison); isComparison && err == nil && !isDefinition(binder.ctx) {
		equality.convertsFloatConstant = !hasTolerance
		if written, err := binder.bindRange(operands); err == nil {
			equality.writtenRange = written
		}
	}
	return bound, err
}

// negateCondition applies NOT.
func negateCondition(condition sql.Expression) sql.Expression {
	if equality, isComparison := condition.(*comparison); isComparison && equality.writtenRange != nil {
		condition = equality.writtenRange
	}
	return expression.NewNot(condition)
}

// bindRange is given the operands of BETWEEN.
func (binder binder) bindRange(operands []operand) (sql.Expression, error) {
	value, lower, upper := operands[0], operands[1], operands[2]
	if value.kind == kindTime && (lower.kind == kindNull || upper.kind == kindNull) {
		return nil, newTimeListError(value)
	}
	lower.isColumn, upper.isColumn = false, false
	lowerDomain, upperDomain := chooseDomain(&value, &lower), chooseDomain(&value, &upper)
	rule := comparator{domain: selectValue(lower.kind == kindNull, upperDomain, lowerDomain)}
	hasKind := func(matches func(kind) bool) bool {
		return matches(value.kind) || matches(lower.kind) || matches(upper.kind)
	}
	switch isMixed := lowerDomain != upperDomain && lower.kind != kindNull && upper.kind != kindNull && value.kind != kindNull; {
	case isMixed && (hasKind(kind.isTemporal) || value.kind == kindYear || value.kind == kindBinary ||
		value.kind.isInteger() && (lower.isConstant && lower.kind == kindUnsigned || upper.isConstant && upper.kind == kindUnsigned)):
		return nil, sqlerror.NewNotSupported("%s BETWEEN %s AND %s; CAST both bounds to one type", value.kind, lower.kind, upper.kind)
	case rule.domain == kindDecimal && (lower.kind == kindNull && !lower.isParameter() || upper.kind == kindNull && !upper.isParameter()):
		// For MySQL, the literal NULL has the type of a string.
		rule.domain = kindDouble
	case isMixed, rule.domain == kindJSON:
		rule.domain = selectValue(hasKind(kind.isNumber), kindDouble, kindText)
	}
	if rule.domain == kindTime && value.isColumn && lower.isConstant && upper.isConstant {
		rule.droppedDigitCount = maxFractionDigits - value.scale
	}
	if rule.domain == kindText {
		merged, err := mergeDerivations(binder.ctx, operands...)
		if err = cmp.Or(err, binder.checkComparedCollation(merged.collation)); err != nil {
			return nil, err
		}
		rule.collation = merged.collation
	}
	if err := checkListCollations(binder.ctx, operands, []comparator{rule, rule}); err != nil && !containsKind(operands, kind.isNumber) {
		return nil, err
	}
	if IsVolatile(binder.ctx, value.source) {
		return nil, sqlerror.NewNotSupported("BETWEEN on the volatile expression %s; select it in a derived table", value.source)
	}
	isAtLeastLower := newComparison(">=", []operand{value, lower}, rule)
	isAtLeastLower.mixedConstants = listMixedConstants(operands)
	isAtMostUpper := newComparison("<=", []operand{value, upper}, rule)
	if rule.domain.isTemporal() && upper.isConstant {
		isAtLeastLower.upperBound, isAtLeastLower.otherBound = isAtMostUpper, rule.makeOperandExpression(upper)
	}
	if rule.domain.isTemporal() && lower.isConstant {
		isAtMostUpper.otherBound = rule.makeOperandExpression(lower)
	}
	return expression.NewAnd(isAtLeastLower, isAtMostUpper), nil
}

func isRow(candidate sql.Expression) bool {
	_, isTuple := candidate.(expression.Tuple)
	return isTuple
}

// checkRowList rejects rows whose elements differ in kind. MySQL would convert them to the types of the first row.
// It also rejects a number for a string of leftRow, which MySQL compares as text only in a list of constants.
func (binder binder) checkRowList(leftRow sql.Expression, rows []sql.Expression) error {
	kinds := map[int]kind{}
	for _, row := range rows {
		elements, _ := row.(expression.Tuple)
		for index, element := range elements {
			if group := describeOperand(binder.ctx, element).kind; group != kindNull {
				if kinds[index] = cmp.Or(kinds[index], group); kinds[index] != group && (!group.isInteger() || !kinds[index].isInteger()) {
					return sqlerror.NewNotSupported("a list of rows whose element %d is a %s and a %s; CAST those to one type", index+1, kinds[index], group)
				}
			}
		}
	}
	if len(rows) == 1 || isStoredDefinition(binder.ctx) {
		return nil
	}
	left, _ := leftRow.(expression.Tuple)
	for index, element := range left {
		if kinds[index].isNumber() && describeOperand(binder.ctx, element).kind.isString() {
			return sqlerror.NewNotSupported("comparing the string %s with numbers in a list of rows; write them as strings", element)
		}
		if kinds[index].isString() && describeOperand(binder.ctx, element).kind == kindJSON {
			return sqlerror.NewNotSupported("comparing the JSON value %s with strings in a list of rows; use ->>, or CAST them to JSON", element)
		}
	}
	return nil
}

// bindRowComparison expands a comparison of rows into comparisons of their elements.
func (binder binder) bindRowComparison(operator string, leftRow sql.Expression, rightRows []sql.Expression) (sql.Expression, error) {
	if middle := len(rightRows) / 2; middle > 0 {
		first, firstErr := binder.bindRowComparison(operator, leftRow, rightRows[:middle])
		second, secondErr := binder.bindRowComparison(operator, leftRow, rightRows[middle:])
		return expression.NewOr(first, second), cmp.Or(firstErr, secondErr)
	}
	left, _ := leftRow.(expression.Tuple)
	right, _ := rightRows[0].(expression.Tuple)
	if len(left) != len(right) || len(left) == 0 {
		return nil, codeOperandColumns.New("Operand should contain %d column(s)", max(len(left), 1))
	}
	isOrdering := comparisonResults[operator] != comparisonResults["="]
	for index := range left {
		first, second := describeOperand(binder.ctx, left[index]).kind, describeOperand(binder.ctx, right[index]).kind
		if first.isTemporal() && second.isNumber() || second.isTemporal() && first.isNumber() {
			return nil, sqlerror.NewNotSupported("comparing a %s with a %s in a row; CAST the number", first, second)
		}
	}
	expanded, err := binder.bindElementComparison(isOrdering, operator, left[len(left)-1], right[len(left)-1])
	for index := len(left) - 2; index >= 0 && err == nil; index-- {
		var isTied, isOrdered sql.Expression
		isTied, err = binder.bindElementComparison(isOrdering, selectValue(isOrdering, "=", operator), left[index], right[index])
		if expanded = expression.NewAnd(isTied, expanded); isOrdering && err == nil {
			isOrdered, err = binder.bindElementComparison(isOrdering, operator[:1], left[index], right[index])
			expanded = expression.NewOr(isOrdered, expanded)
		}
	}
	return expanded, err
}

func (bound *comparison) Resolved() bool               { return areResolved(bound.operands) }
func (*comparison) Type(*sql.Context) sql.Type         { return types.Boolean }
func (bound *comparison) IsNullable(*sql.Context) bool { return bound.operator != "<=>" }
func (bound *comparison) Children() []sql.Expression   { return listSources(bound.operands) }

func (bound *comparison) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	changed := newComparison(bound.operator, replaceSources(bound.operands, children), bound.rules...)
	changed.mixedConstants, changed.upperBound, changed.otherBound = bound.mixedConstants, bound.upperBound, bound.otherBound
	return changed, nil
}

func (bound *comparison) String() string {
	texts := formatOperands(bound.operands)
	if bound.operator == "in" {
		return "(" + texts[0] + " IN (" + strings.Join(texts[1:], ", ") + "))"
	}
	return "(" + texts[0] + " " + bound.operator + " " + texts[1] + ")"
}

func (bound *comparison) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	state := evaluation{ctx: ctx, digitsMode: roundsDigits}
	result, err := bound.computeResult(&state, row)
	if state.hasRoundedDigits && err == nil {
		state = evaluation{ctx: ctx, digitsMode: keepsDigits, isQuiet: true}
		if other, err := bound.computeResult(&state, row); other != result && keepsIndexedValues(ctx) {
			warnOfIndexedValue(ctx, comparedDigitsForm)
		} else if other != result {
			return nil, cmp.Or(err, errReturnedDigits)
		}
	}
	return result, err
}

func (bound *comparison) computeResult(state *evaluation, row sql.Row) (any, error) {
	left := &bound.operands[0]
	leftValue := state.evaluateUnrounded(left, row)
	if leftValue == nil && bound.operator != "<=>" {
		return nil, state.err
	}
	if bound.checkFoldedConstant(state, row); bound.isConstantList {
		result := bound.searchConstants(state, bound.rules[0].convertOperand(state, leftValue, left))
		return result, state.err
	}
	var result any = false
	for index, rule := range bound.rules {
		right := &bound.operands[index+1]
		rightValue := state.evaluateUnrounded(right, row)
		switch order, isKnown := rule.compareOperands(state, leftValue, rightValue, left, right); {
		case isKnown && bound.results[order+1]:
			return true, state.err
		case !isKnown && bound.operator == "<=>":
			result = leftValue == nil && rightValue == nil
		case !isKnown:
			result = nil
		}
	}
	return result, state.err
}

func (bound *comparison) convertConstants(ctx *sql.Context) error {
	state, rule := &evaluation{ctx: ctx}, bound.rules[0]
	bound.statementID, bound.constants = 0, bound.constants[:0]
	state.setError(checkMixedConstants(ctx, bound.mixedConstants, bound.operator != "in"))
	if bound.upperBound != nil {
		state.setError(bound.upperBound.convertConstants(ctx))
	}
	for index := range bound.rules {
		element := &bound.operands[index+1]
		if value := rule.convertOperand(state, state.evaluateUnrounded(element, nil), element); value != nil {
			bound.constants = append(bound.constants, value)
		}
	}
	// Next to a NULL, MySQL does not match a TIME column even with a computed constant of its own type.
	if bound.operator == "in" && rule.domain == kindTime && len(bound.constants) < len(bound.rules) && (bound.operands[0].isColumn || hasOtherTimeFormat(bound.operands)) {
		state.setError(newTimeListError(bound.operands[0]))
	}
	if len(bound.constants) >= minSortedElementCount {
		slices.SortFunc(bound.constants, func(left, right any) int { return rule.compareValues(state, left, right) })
	}
	if state.err == nil {
		bound.statementID = ctx.Pid()
	}
	return state.err
}

func (bound *comparison) searchConstants(state *evaluation, value any) any {
	if bound.statementID != state.ctx.Pid() || bound.statementID == 0 {
		state.setError(bound.convertConstants(state.ctx))
	}
	if value == nil || state.err != nil {
		return nil
	}
	rule, candidates := bound.rules[0], bound.constants
	// Integers with equal bits are not adjacent in the sorted list.
	if len(candidates) >= minSortedElementCount && !bound.hasConstantWithEqualBits(state, value) {
		position, _ := slices.BinarySearchFunc(candidates, value, func(left, right any) int { return rule.compareValues(state, left, right) })
		candidates = candidates[position:min(position+1, len(candidates))]
	}
	for _, candidate := range candidates {
		if bound.results[rule.compareValues(state, value, candidate)+1] {
			return true
		}
	}
	return selectValue[any](len(bound.constants) < len(bound.rules), nil, false)
}

// hasConstantWithEqualBits reports whether MySQL would match value with one of the sorted constants that has the other sign.
func (bound *comparison) hasConstantWithEqualBits(state *evaluation, value any) bool {
	rule := bound.rules[0]
	number, isInteger := readInteger(value)
	if !rule.comparesBits || !isInteger || number.getBits() <= math.MaxInt64 {
		return false
	}
	rule.comparesBits = false
	reinterpreted := selectValue[any](number.isNegative, number.getBits(), int64(number.getBits()))
	_, isFound := slices.BinarySearchFunc(bound.constants, reinterpreted, func(left, right any) int { return rule.compareValues(state, left, right) })
	return isFound
}

// SplitEquality returns the sides of an equality, converted so that they are equal if their keys are.
func SplitEquality(predicate sql.Expression) (left, right sql.Expression, isEquality bool) {
	bound, isComparison := predicate.(*comparison)
	if !isComparison || bound.operator != "=" || bound.rules[0].tolerance != 0 {
		return nil, nil, false
	}
	return bound.rules[0].makeOperandExpression(bound.operands[0]), bound.rules[0].makeOperandExpression(bound.operands[1]), true
}

// Bound is a comparison of a key part, on the left, with a value.
type Bound struct {
	AllowsLess, AllowsEqual, AllowsGreater, IsNullSafe bool
	// IsPattern means that Value is a LIKE pattern whose escape character is the backslash.
	IsPattern bool
	Value     sql.Expression
}

// ListBounds returns alternatives of which one holds wherever predicate is true. It returns nil unless
// predicate compares an expression that isPart accepts in the order of a key on it.
func ListBounds(predicate sql.Expression, isPart func(sql.Expression) bool) []Bound {
	if like, isCall := predicate.(*call); isCall && like.name == "like" && len(like.operands) == 2 {
		if subject, pattern := &like.operands[0], &like.operands[1]; subject.kind == kindText && pattern.kind == kindText && subject.collation == like.shared.collation && isPart(subject.source) {
			return []Bound{{IsPattern: true, Value: pattern.source}}
		}
	}
	bound, isComparison := predicate.(*comparison)
	if !isComparison {
		return nil
	}
	part, values, results := &bound.operands[0], bound.operands[1:], bound.results
	if !isPart(part.source) {
		if len(values) > 1 || !isPart(values[0].source) {
			return nil
		}
		part, values, results = &values[0], bound.operands[:1], [3]bool{results[2], results[1], results[0]}
	}
	bounds := make([]Bound, len(values))
	for index, rule := range bound.rules {
		if !rule.followsKeyOrder(part, !results[0] && !results[2]) {
			return nil
		}
		// A key holds a computed decimal rounded to its type, and so perhaps to the value itself.
		isRounded := part.kind == kindDecimal && !part.isColumn
		bounds[index] = Bound{
			AllowsLess: results[0], AllowsEqual: results[1] || isRounded, AllowsGreater: results[2], IsNullSafe: bound.operator == "<=>",
			Value: rule.makeOperandExpression(values[index]),
		}
	}
	if bound.mixedConstants != nil || bound.otherBound != nil {
		bounds[0].Value = checkedBound{bounds[0].Value, bound.mixedConstants, bound.operator != "in", bound.otherBound}
	}
	return bounds
}
