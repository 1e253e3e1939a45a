package query

import (
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
)

// maxWindowCallCount bounds a block. Each call keeps the results of the earlier ones, so time and memory are quadratic.
const maxWindowCallCount = 4096

// windowCall is one call with OVER.
type windowCall struct {
	name string
	// aggregate is nil for a function that exists only as a window function.
	aggregate *aggregate
	// value is the first argument of LAG, LEAD and the _VALUE functions, and fallback their third or nil.
	value, fallback sql.Expression
	// count is the constant of NTILE, LAG, LEAD and NTH_VALUE.
	count int64

	// partition and order have the local time of a TIMESTAMP, which decides partitions, peers and frames.
	partition, order []sortKey
	// instantKeys has both with instants, by which the rows are sorted. It is nil if no key is a local time, or after selectWindowKeys.
	instantKeys []sortKey
	// hasUncertainOrder is set if MySQL may sort by the local times instead.
	hasUncertainOrder bool
	isRange           bool
	start, end        frameBound

	// windowName is empty unless OVER has only the name of a window.
	windowName string
	// baseWindow is the name of the window that OVER has or extends, or empty.
	baseWindow ast.ColIdent

	block  *block
	reads  sql.ColSet
	output *column
}

type frameBound struct {
	kind ast.BoundType
	// rowOffset is the distance of a bound of ROWS. It is negative for PRECEDING.
	rowOffset int64
	// For a bound of RANGE with a distance, value computes valueSlot from the current row. isAfter then
	// tests whether another row is at or after the start, or after the end.
	value, isAfter sql.Expression
	valueSlot      slot
}

// windowArgumentCounts has the least and the greatest number of arguments of each window function.
var windowArgumentCounts = map[string][2]int{
	"row_number": {0, 0}, "rank": {0, 0}, "dense_rank": {0, 0}, "percent_rank": {0, 0}, "cume_dist": {0, 0}, "ntile": {1, 1},
	"lag": {1, 3}, "lead": {1, 3}, "first_value": {1, 1}, "last_value": {1, 1}, "nth_value": {2, 2},
}

func (binder *binder) bindWindowCall(names *scope, syntax *ast.FuncExpr) sql.Expression {
	call, inner := &windowCall{name: syntax.Name.Lowered(), count: 1, baseWindow: syntax.Over.NameRef, block: names.block}, *names
	if names.clause != selectClause && names.clause != orderClause || names.isInAggregate || names.isInWindow {
		checkError(sqlerror.WindowMisused.New("You cannot use the window function '%s' in this context", call.name))
	}
	inner.isInWindow = true
	if slices.Contains(aggregateNames, call.name) && !syntax.Distinct {
		call.aggregate = binder.bindAggregateCall(&inner, syntax)
		if call.output, call.reads = call.aggregate.output, call.aggregate.findSlots(); binder.unorderedSlots.Contains(call.output.slot) {
			checkError(sqlerror.NewNotSupported("MIN or MAX of an ENUM or a SET over a window; CAST the column to CHAR or add 0"))
		}
	} else {
		binder.bindWindowArguments(&inner, call, syntax)
	}
	binder.recordWindowRange(call)
	definition := names.block.resolveWindow(ast.WindowDef(*syntax.Over), 0)
	if len(syntax.Over.OrderBy) == 0 && syntax.Over.Frame == nil {
		call.windowName = syntax.Over.NameRef.Lowered()
	}
	hasLocalTime := false
	makeKey := func(value sql.Expression, direction string) sortKey {
		hasLocalTime = hasLocalTime || scalar.IsLocalTime(value)
		call.instantKeys = append(call.instantKeys, makeSortKey(binder.ctx, scalar.RemoveLocalTime(value), direction))
		return makeSortKey(binder.ctx, value, direction)
	}
	for _, key := range definition.PartitionBy {
		call.partition = append(call.partition, makeKey(binder.bindExpression(&inner, key), ""))
	}
	for _, key := range definition.OrderBy {
		if literal, isLiteral := key.Expr.(*ast.SQLVal); isLiteral && literal.Type == ast.IntVal {
			checkError(sqlerror.WrongWindow.New("The ORDER BY of a window cannot use the position %s", literal.Val))
		}
		call.order = append(call.order, makeKey(scalar.NewSortValue(binder.ctx, binder.bindExpression(&inner, key.Expr)), key.Direction))
	}
	if !hasLocalTime {
		call.instantKeys = nil
	}
	call.isRange, call.start.kind, call.end.kind = true, ast.UnboundedPreceding, ast.CurrentRow
	if frame := definition.Frame; frame != nil {
		call.isRange = frame.Unit == ast.RangeUnit
		if call.start = binder.bindFrameBound(call, frame.Extent.Start, ast.GreaterEqualStr); frame.Extent.End != nil {
			call.end = binder.bindFrameBound(call, frame.Extent.End, ast.GreaterThanStr)
		}
	}
	call.reads = call.reads.Union(findKeySlots(call.partition)).Union(findKeySlots(call.order))
	if names.block.windows = append(names.block.windows, call); len(names.block.windows) > maxWindowCallCount {
		checkError(sqlerror.TooManyColumns.New("Too many columns: a SELECT may call %d window functions", maxWindowCallCount))
	}
	return readFunctionResult(binder.ctx, call.output)
}

func (call *windowCall) formatKeys() string {
	return fmt.Sprintf("partition by (%s), order by (%s)", formatList(call.partition, ", "), formatList(call.order, ", "))
}

func (call *windowCall) isExtreme() bool { return call.name == "min" || call.name == "max" }

// sharesWindowWithExtreme reports whether call is no MIN or MAX, but names the window of one. MySQL then reads the frame again for both,
// unless the name is in parentheses, which the syntax tree does not show.
func (call *windowCall) sharesWindowWithExtreme() bool {
	return !call.isExtreme() && call.windowName != "" && slices.ContainsFunc(call.block.windows, func(other *windowCall) bool {
		return other.windowName == call.windowName && other.isExtreme()
	})
}

// needsOrderedLocalTimes reports whether MySQL's result is inconsistent if the local times of a partition are not in order.
// It then subtracts rows that it has not added.
func (call *windowCall) needsOrderedLocalTimes() bool {
	switch call.name {
	case "row_number", "rank", "dense_rank", "ntile", "lag", "lead":
		return false
	case "percent_rank", "cume_dist":
		return !call.isRange || call.sharesWindowWithExtreme()
	case "count", "sum", "avg", "bit_and", "bit_or", "bit_xor", "first_value", "last_value", "min", "max":
		if call.start.kind == ast.UnboundedPreceding && call.end.kind == ast.CurrentRow {
			// MySQL takes the extreme of the first sort key from a bound of the frame.
			return call.isRange && call.sharesWindowWithExtreme() || call.isExtreme() &&
				len(call.order) > 0 && scalar.IsLocalTime(call.order[0].value) && call.aggregate.findSlots().Equals(findSlots(call.order[0].value))
		}
	}
	return call.isRange && (call.start.kind != ast.UnboundedPreceding || call.end.kind != ast.UnboundedFollowing)
}

func (binder *binder) bindWindowArguments(names *scope, call *windowCall, syntax *ast.FuncExpr) {
	counts, isKnown := windowArgumentCounts[call.name]
	if !isKnown {
		checkError(sqlerror.NewNotSupported("the window function %s", ast.String(syntax)))
	}
	arguments := getArguments(syntax.Exprs)
	if len(arguments) < counts[0] || len(arguments) > counts[1] {
		checkError(sqlerror.Syntax.New("%s has %d arguments, expected %d to %d", call.name, len(arguments), counts[0], counts[1]))
	}
	result := sql.Column{Name: call.name, Type: types.Uint64}
	switch {
	case call.name == "percent_rank" || call.name == "cume_dist":
		result.Type = types.Float64
	case call.name == "ntile":
		call.count = binder.bindCount(arguments[0], call.name)
	case len(arguments) > 0:
		call.value = binder.bindExpression(names, arguments[0])
		result.Type, result.Nullable, call.reads = call.value.Type(binder.ctx), true, findSlots(call.value)
	}
	if len(arguments) > 1 {
		call.count = binder.bindCount(arguments[1], call.name)
	}
	if call.count == 0 && (call.name == "ntile" || call.name == "nth_value") {
		checkError(sqlerror.WrongArguments.New("Incorrect arguments to %s: the count is 0", call.name))
	}
	if len(arguments) > 2 {
		call.fallback = binder.bindExpression(names, arguments[2])
		if _, isParameter := call.fallback.(*scalar.Parameter); isParameter {
			// The parameter takes the type of the value, as in COALESCE.
			call.fallback = requireValue(scalar.NewCall(binder.ctx, "coalesce", call.value, call.fallback)).Children()[1]
		}
		result.Type, call.reads = requireValue(scalar.FindCommonType(binder.ctx, call.value, call.fallback)), findSlots(call.value, call.fallback)
		call.value = scalar.NewConversion(binder.ctx, call.value, result.Type)
		call.fallback = scalar.NewConversion(binder.ctx, call.fallback, result.Type)
	}
	if call.output = binder.addColumn(result); isEnumerated(result.Type) {
		binder.unorderedSlots.Add(call.output.slot)
		call.value = convertMemberToText(binder.ctx, call.value)
		call.output.Type = call.value.Type(binder.ctx)
	} else if types.IsBit(result.Type) {
		checkError(sqlerror.NewNotSupported("%s of a BIT value; add 0 to it", call.name))
	}
}

// resolveWindow merges a definition with the named windows that it refers to.
func (block *block) resolveWindow(definition ast.WindowDef, depth int) ast.WindowDef {
	if definition.NameRef.IsEmpty() {
		return definition
	}
	index := slices.IndexFunc(block.namedWindows, func(named *ast.WindowDef) bool { return named.Name.Equal(definition.NameRef) })
	if index < 0 || depth > len(block.namedWindows) {
		checkError(sqlerror.WrongWindow.New("Window name '%s' is not defined, or refers to itself", definition.NameRef))
	}
	merged := block.resolveWindow(*block.namedWindows[index], depth+1)
	if len(definition.PartitionBy) > 0 || len(definition.OrderBy) > 0 && (len(merged.OrderBy) > 0 || merged.Frame != nil) || definition.Frame != nil && merged.Frame != nil {
		checkError(sqlerror.WrongWindow.New("A window that refers to '%s' cannot redefine its PARTITION BY, ORDER BY or frame", definition.NameRef))
	}
	if merged.OrderBy = slices.Concat(merged.OrderBy, definition.OrderBy); definition.Frame != nil {
		merged.Frame = definition.Frame
	}
	return merged
}

// bindFrameBound is given the comparison that holds for an ascending key that is after the bound.
func (binder *binder) bindFrameBound(call *windowCall, syntax *ast.FrameBound, comparison string) frameBound {
	bound, isPreceding := frameBound{kind: syntax.Type}, syntax.Type == ast.ExprPreceding
	switch {
	case syntax.Expr == nil:
		return bound
	case !call.isRange:
		if bound.rowOffset = binder.bindCount(syntax.Expr, "ROWS"); isPreceding {
			bound.rowOffset = -bound.rowOffset
		}
		return bound
	}
	_, isInterval := syntax.Expr.(*ast.IntervalExpr)
	if len(call.order) != 1 || isInterval && !types.IsTime(call.order[0].valueType) || !isInterval && !types.IsNumber(scalar.GetColumnType(call.order[0].valueType)) {
		checkError(sqlerror.WrongWindow.New("RANGE with a distance needs one ORDER BY expression: a number, or a date for an INTERVAL"))
	}
	key, operator := call.order[0], ast.PlusStr
	if isPreceding != key.isDescending {
		operator = ast.MinusStr
	}
	operand := InjectExpression(key.value)
	if types.IsInteger(key.valueType) {
		// The bound may be outside the range of the key's type.
		operand = &ast.BinaryExpr{Left: operand, Operator: ast.PlusStr, Right: ast.NewFloatVal([]byte("0.0"))}
	}
	bound.value = binder.bindExpression(&scope{block: &block{}, clause: fromClause}, &ast.BinaryExpr{Left: operand, Operator: operator, Right: syntax.Expr})
	computed := binder.addColumnFor("bound", bound.value)
	operands := []sql.Expression{key.value, computed.makeField()}
	if key.isDescending {
		slices.Reverse(operands)
	}
	bound.valueSlot, bound.isAfter = computed.slot, binder.bindExpression(nil, makeComparison(operands[:1], comparison, operands[1:]))
	return bound
}
