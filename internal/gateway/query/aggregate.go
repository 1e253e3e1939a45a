package query

import (
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/gateway/blockscan"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlmemory"
)

var aggregateNames = []string{
	"count", "sum", "avg", "min", "max", "bit_and", "bit_or", "bit_xor", "json_arrayagg", "json_objectagg",
	"std", "stddev", "stddev_pop", "stddev_samp", "variance", "var_pop", "var_samp",
}

type accumulator = blockscan.Accumulator

// aggregate is one call of an aggregate function.
type aggregate struct {
	name      string
	arguments []sql.Expression
	// order is that of GROUP_CONCAT.
	order      []sortKey
	output     *column
	isDistinct bool
	// distinctKeys identify the arguments that DISTINCT counts once.
	distinctKeys []sortKey
	hasQuotient  bool
	// function is nil for COUNT and GROUP_CONCAT.
	function       *scalar.Aggregate
	newAccumulator func(ctx *sql.Context, memory *sqlmemory.Reservation) (accumulator, error)
}

func (call *aggregate) String() string {
	return call.name + "(" + formatList(call.arguments, ", ") + ")"
}

func (call *aggregate) findSlots() sql.ColSet {
	return findSlots(call.arguments...).Union(findKeySlots(call.order))
}

func (binder *binder) bindAggregate(names *scope, syntax ast.Expr) sql.Expression {
	inner := *names
	inner.isInAggregate = true
	var call *aggregate
	if concatenation, isConcatenation := syntax.(*ast.GroupConcatExpr); isConcatenation {
		call = binder.bindGroupConcat(&inner, concatenation)
	} else {
		call = binder.bindAggregateCall(&inner, syntax.(*ast.FuncExpr))
	}
	// getOwnSlots takes time in proportion to the earlier aggregates, so it comes last.
	if slots := call.findSlots(); !slots.Empty() && !slots.Intersects(names.block.from.getSlots()) && !slots.Intersects(names.block.getOwnSlots()) {
		checkError(sqlerror.NewNotSupported("%s, an aggregate of only the columns of an enclosing query; compute it in a derived table", ast.String(syntax)))
	}
	if !names.isAfterGrouping() {
		checkError(sqlerror.AggregateMisused.New("Invalid use of group function"))
	}
	names.block.aggregates = append(names.block.aggregates, call)
	if types.IsDecimal(call.output.Type) && (call.name == "avg" || isComputedDecimal(binder.ctx, call.arguments[0])) {
		if call.function.IsUnrounded = true; call.name == "avg" || binder.isQuotient(call.arguments[0]) {
			binder.unroundedSlots.Add(call.output.slot)
		}
		result := call.function.ReadUnroundedResult(binder.ctx, call.output.makeField())
		if binder.hasReturnedDigits(call.arguments[0]) {
			return scalar.NewReturnedValue(binder.ctx, result, result, isNeverStored)
		}
		return result
	}
	return readFunctionResult(binder.ctx, call.output)
}

// readFunctionResult returns the value of an aggregate or a window function. MySQL compares and prints
// a TIME or a FLOAT from a function in another way than one from a column.
func readFunctionResult(ctx *sql.Context, output *column) sql.Expression {
	if kind := output.Type.Type(); kind == sqltypes.Time || kind == sqltypes.Float32 {
		return scalar.NewConversion(ctx, output.makeField(), output.Type)
	}
	return scalar.NewComputedValue(ctx, output.makeField())
}

func (binder *binder) bindAggregateCall(names *scope, syntax *ast.FuncExpr) *aggregate {
	call := &aggregate{name: syntax.Name.Lowered()}
	call.isDistinct = syntax.Distinct && call.name != "min" && call.name != "max"
	if call.name == "count" && (len(syntax.Exprs) == 0 || len(syntax.Exprs) > 1 && !syntax.Distinct) {
		checkError(sqlerror.Syntax.New("COUNT has %d arguments, expected 1", len(syntax.Exprs)))
	}
	if call.name != "count" || syntax.Distinct || !isBareStar(syntax.Exprs[0]) {
		for _, argument := range getArguments(syntax.Exprs) {
			call.arguments = append(call.arguments, binder.bindExpression(names, argument))
		}
	}
	if call.name == "count" {
		call.output = binder.addColumn(sql.Column{Name: call.name, Type: types.Int64})
		call.newAccumulator = func(*sql.Context, *sqlmemory.Reservation) (accumulator, error) {
			return &counter{arguments: call.arguments}, nil
		}
	} else {
		if len(call.arguments) == 1 && len(names.block.from.sources) > 1 && binder.hasReturnedDigits(call.arguments[0]) {
			call.arguments[0] = scalar.NewReturnedValue(binder.ctx, call.arguments[0], call.arguments[0], names.block.mayStoreOperands)
		}
		if len(call.arguments) == 1 && (syntax.Over != nil || call.isDistinct) {
			// MySQL reads these arguments from a temporary table.
			call.arguments[0] = roundToType(binder.ctx, call.arguments[0])
		}
		if len(call.arguments) == 1 && (call.name == "min" || call.name == "max") {
			call.arguments[0] = scalar.RemoveLocalTime(call.arguments[0])
		}
		function := requireValue(scalar.NewCall(binder.ctx, call.name, call.arguments...)).(*scalar.Aggregate)
		call.hasQuotient = binder.isQuotient(call.arguments[0])
		call.function, call.output = function, binder.addColumn(sql.Column{Name: call.name, Type: function.Type(binder.ctx), Nullable: !strings.HasPrefix(call.name, "bit_")})
		call.newAccumulator = func(ctx *sql.Context, memory *sqlmemory.Reservation) (accumulator, error) {
			return function.NewChargedBuffer(ctx, memory), nil
		}
	}
	if (call.name == "min" || call.name == "max") && isEnumerated(call.arguments[0].Type(binder.ctx)) {
		binder.unorderedSlots.Add(call.output.slot)
	}
	if call.name == "min" || call.name == "max" {
		binder.recordIntegerRange(call.output, call.arguments...)
		if argumentType := call.arguments[0].Type(binder.ctx); types.IsTimestampType(argumentType) && scalar.GetTimeZone(binder.ctx) != nil {
			// The result is in UTC.
			call.output.Type = argumentType
		}
	}
	if call.name == "avg" && syntax.Over != nil && types.IsDecimal(call.output.Type) {
		binder.quotients.Add(call.output.slot)
	}
	if call.isDistinct {
		keys := call.arguments
		if call.output.Type == types.Float64 && types.IsTextOnly(keys[0].Type(binder.ctx)) {
			keys = []sql.Expression{scalar.NewConversion(binder.ctx, keys[0], types.Float64)}
		}
		omitDuplicateArguments(binder.ctx, call, keys)
	}
	return call
}

func isBareStar(argument ast.SelectExpr) bool {
	star, isStar := argument.(*ast.StarExpr)
	return isStar && star.TableName.IsEmpty()
}

type counter struct {
	arguments []sql.Expression
	rowCount  int64
}

func (counter *counter) Update(ctx *sql.Context, row sql.Row) error {
	for _, argument := range counter.arguments {
		if value, err := argument.Eval(ctx, row); value == nil || err != nil {
			return err
		}
	}
	counter.rowCount++
	return nil
}

// AddCount implements blockscan.Counter.
func (counter *counter) AddCount(rowCount int64) { counter.rowCount += rowCount }

func (counter *counter) Eval(*sql.Context) (any, error) { return counter.rowCount, nil }

// omitDuplicateArguments applies DISTINCT to call.
func omitDuplicateArguments(ctx *sql.Context, call *aggregate, arguments []sql.Expression) {
	var keys []sortKey
	for _, argument := range arguments {
		keys = append(keys, makeSortKey(ctx, argument, ""))
	}
	newAccumulator := call.newAccumulator
	call.distinctKeys = keys
	call.newAccumulator = func(ctx *sql.Context, memory *sqlmemory.Reservation) (accumulator, error) {
		inner, err := newAccumulator(ctx, memory)
		return &distinctAccumulator{accumulator: inner, keys: keys, seenKeys: map[string]int{}, memory: memory}, err
	}
}

type distinctAccumulator struct {
	accumulator
	keys     []sortKey
	seenKeys map[string]int
	buffer   []byte
	memory   *sqlmemory.Reservation
}

func (distinct *distinctAccumulator) Update(ctx *sql.Context, row sql.Row) (err error) {
	if distinct.buffer, _, err = appendKeys(ctx, distinct.buffer[:0], distinct.keys, row); err != nil || distinct.seenKeys[string(distinct.buffer)] > 0 {
		return err
	}
	distinct.seenKeys[string(distinct.buffer)]++
	if err := distinct.memory.AddBytes(ctx, sqlmemory.EntryBytes+int64(len(distinct.buffer))); err != nil {
		return err
	}
	return distinct.accumulator.Update(ctx, row)
}

func (binder *binder) bindGroupConcat(names *scope, syntax *ast.GroupConcatExpr) *aggregate {
	call, text := &aggregate{name: "group_concat"}, &ast.FuncExpr{Name: ast.NewColIdent("concat")}
	for _, argument := range getArguments(syntax.Exprs) {
		bound := binder.bindExpression(names, argument)
		call.arguments, text.Exprs = append(call.arguments, bound), append(text.Exprs, &ast.AliasedExpr{Expr: InjectExpression(bound)})
	}
	for _, key := range syntax.OrderBy {
		value := key.Expr
		if literal, isLiteral := value.(*ast.SQLVal); isLiteral && literal.Type == ast.IntVal {
			position, _ := strconv.Atoi(string(literal.Val))
			if position < 1 || position > len(call.arguments) {
				checkError(sqlerror.UnknownColumn.New("Unknown column '%s' in '%s'", literal.Val, orderClause))
			}
			value = InjectExpression(call.arguments[position-1])
		}
		call.order = append(call.order, makeSortKey(binder.ctx, scalar.NewSortValue(binder.ctx, binder.bindExpression(names, value)), key.Direction))
	}
	element, separator := binder.bindExpression(names, text), syntax.Separator.SeparatorString
	if syntax.Separator.DefaultSeparator {
		separator = ","
	}
	call.output = binder.addColumn(sql.Column{Name: call.name, Type: element.Type(binder.ctx), Nullable: true})
	call.newAccumulator = func(_ *sql.Context, memory *sqlmemory.Reservation) (accumulator, error) {
		return &concatenator{call: call, element: element, separator: separator, memory: memory}, nil
	}
	if syntax.Distinct != "" {
		omitDuplicateArguments(binder.ctx, call, call.arguments)
		// MySQL removes the duplicates in a tree, and returns its order.
		for index := 0; len(syntax.OrderBy) == 0 && index < len(call.arguments); index++ {
			call.order = append(call.order, makeSortKey(binder.ctx, call.arguments[index], ""))
		}
	}
	return call
}

func (block *block) isGroupConcat(value sql.Expression) bool {
	return slices.ContainsFunc(block.aggregates, func(call *aggregate) bool {
		return call.name == "group_concat" && call.output.slot == getFieldSlot(value)
	})
}

// concatenator is GROUP_CONCAT. The row of each entry is its text.
type concatenator struct {
	call      *aggregate
	element   sql.Expression
	separator string
	entries   []sortEntry
	memory    *sqlmemory.Reservation
}

func (concatenator *concatenator) Update(ctx *sql.Context, row sql.Row) error {
	value, err := concatenator.element.Eval(ctx, row)
	if value == nil || err != nil {
		return err
	}
	key, _, err := appendKeys(ctx, nil, concatenator.call.order, row)
	if err != nil {
		return err
	}
	// Of rows with equal keys, MySQL puts the later one first.
	position := len(concatenator.entries)
	if len(key) > 0 {
		position = -position
	}
	concatenator.entries = append(concatenator.entries, sortEntry{key, sql.Row{value}, position})
	return concatenator.memory.AddBytes(ctx, sqlmemory.EstimateRowBytes(sql.Row{value, key}))
}

func (concatenator *concatenator) Eval(ctx *sql.Context) (any, error) {
	setting, err := ctx.GetSessionVariable(ctx, "group_concat_max_len")
	if len(concatenator.entries) == 0 || err != nil {
		return nil, err
	}
	maxLength, _ := setting.(uint64)
	sortEntries(concatenator.entries)
	result := []byte{}
	for index, entry := range concatenator.entries {
		if index > 0 {
			result = append(result, concatenator.separator...)
		}
		text, _ := entry.row[0].(string)
		data, _ := entry.row[0].([]byte)
		if result = append(append(result, text...), data...); min(uint64(len(result)), maxLength) > scalar.MaxStringBytes {
			return nil, sqlerror.NewNotSupported("a GROUP_CONCAT of more than %d bytes; lower group_concat_max_len=%d to truncate it", scalar.MaxStringBytes, maxLength)
		} else if uint64(len(result)) > maxLength {
			break
		}
	}
	isText := types.IsTextOnly(concatenator.call.output.Type)
	if uint64(len(result)) > maxLength {
		for isText && maxLength > 0 && !utf8.RuneStart(result[maxLength]) {
			maxLength--
		}
		result = slices.Clip(result[:maxLength])
		if err := scalar.AddWarning(ctx, sqlerror.GroupConcatCut, "A row was cut by GROUP_CONCAT()"); err != nil {
			return nil, err
		}
	}
	if isText {
		return string(result), nil
	}
	return result, nil
}

func isEnumerated(valueType sql.Type) bool { return types.IsEnum(valueType) || types.IsSet(valueType) }
