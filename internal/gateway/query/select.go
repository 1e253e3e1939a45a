package query

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// boundQuery is a SELECT, a set operation or a recursive table whose names are resolved.
type boundQuery struct {
	body interface {
		makePlan(planner *planner, request request) subplan
	}
	outputs []*column
	// outerSlots are those of enclosing queries that the query reads.
	outerSlots sql.ColSet
	isVolatile bool
	// repeatedCallCount is the number of volatile calls that each run evaluates again.
	repeatedCallCount int
}

// block is one SELECT.
type block struct {
	from  joinGroup
	names tableNames
	items []*item

	groupKeys []sql.Expression
	// rollup is nil without WITH ROLLUP.
	rollup *rollup
	// keySlots are the slots that are keys of GROUP BY.
	keySlots sql.ColSet
	// namedKeys are the columns that GROUP BY names. Others can share their slots.
	namedKeys  []*column
	aggregates []*aggregate
	// ungrouped are the columns that ONLY_FULL_GROUP_BY requires the keys to determine.
	ungrouped []columnUse
	// selectsArbitraryValue is set by ANY_VALUE and by hasUncheckedColumn.
	selectsArbitraryValue bool
	having                []*predicate
	// staleReference is empty, or the name of a column for which isStaleReference holds.
	staleReference string

	namedWindows ast.Window
	windows      []*windowCall

	isDistinct    bool
	order         []sortKey
	offset, limit int64
	hasLimit      bool
	// hasPreparedLimit is set if the count of LIMIT is a parameter of a prepared statement.
	hasPreparedLimit bool
	// hasImpliedLimit is set if hasLimit only keeps the query of a view with ALGORITHM=TEMPTABLE from being merged.
	hasImpliedLimit bool
	// countsRows is SQL_CALC_FOUND_ROWS.
	countsRows bool
	// limiter is nil until a block with LIMIT is planned.
	limiter *limit
	// sorter is the same for ORDER BY.
	sorter *sort
}

const noLimit = math.MaxInt64 / 2

type columnUse struct {
	*column
	clause clause
}

// stage is when an item is computed. That is as late as possible, so for as few rows as possible.
type stage int

const (
	beforeGrouping stage = iota
	beforeHaving
	beforeSorting
	afterLimit
)

// item is an element of the select list.
type item struct {
	name     string
	hasAlias bool
	// syntax is nil for a column of *.
	syntax ast.Expr
	// value is nil for a column of the block's tables, whose slot is also that of output.
	value                   sql.Expression
	output                  *column
	stage                   stage
	hasAggregate, hasWindow bool
	// roundedSlot is 0 unless this is a hidden item with the digits of JSON_VALUE. It is then the output of the visible one.
	roundedSlot slot
}

func (block *block) isGrouped() bool { return len(block.groupKeys)+len(block.aggregates) > 0 }

// isSelectProjectJoin reports whether the block returns one row for each row of its join.
func (block *block) isSelectProjectJoin() bool {
	return !block.isGrouped() && len(block.having)+len(block.windows) == 0 && !block.isDistinct && !block.hasLimit
}

func (binder *binder) bindQuery(parent *scope, visible *commonTable, syntax ast.SelectStatement) *boundQuery {
	return binder.trackReferences(func() *boundQuery {
		names := scope{parent: parent, commonTable: visible, block: &block{}, clause: fromClause}
		switch node := syntax.(type) {
		case *ast.ParenSelect:
			return binder.bindQuery(parent, visible, node.Select)
		case *ast.Select:
			names.commonTable = defineCommonTables(parent, visible, node.With)
			names.tableNames = binder.bindTables(names, &names.block.from, node.From)
			return binder.bindBlock(names, node)
		case *ast.SetOp:
			names.commonTable = defineCommonTables(parent, visible, node.With)
			return binder.bindOrderedResult(names, binder.bindSetOperation(names, node), node.OrderBy, node.Limit)
		}
		panic(bindError{sqlerror.NewNotSupported("the query %s", ast.String(syntax))})
	})
}

// bindNestedQuery is bindQuery for a query whose column types an enclosing one uses.
func (binder *binder) bindNestedQuery(parent *scope, visible *commonTable, syntax ast.SelectStatement) *boundQuery {
	bound := binder.bindQuery(parent, visible, syntax)
	if body, isBlock := bound.body.(*block); isBlock {
		for _, selected := range body.items {
			checkError(scalar.CheckNestedResult(binder.ctx, selected.value))
		}
	}
	return bound
}

// trackReferences sets outerSlots and isVolatile of the query that bind returns.
func (binder *binder) trackReferences(bind func() *boundQuery) *boundQuery {
	enclosing, lastOuterSlot, volatileCount := binder.references, slot(binder.slotCount), binder.volatileCount
	binder.references = sql.ColSet{}
	repeatedCallCount := volatileCount - binder.materializedCallCount
	bound := bind()
	bound.repeatedCallCount = binder.volatileCount - binder.materializedCallCount - repeatedCallCount
	bound.outerSlots, bound.isVolatile = sql.ColSet{}, binder.volatileCount > volatileCount
	binder.references.ForEach(func(referenced slot) {
		if referenced <= lastOuterSlot {
			bound.outerSlots.Add(referenced)
		}
	})
	binder.references = enclosing.Union(bound.outerSlots)
	return bound
}

// bindOrderedResult applies ORDER BY and LIMIT to the result of a set operation.
func (binder *binder) bindOrderedResult(names scope, result *boundQuery, order ast.OrderBy, limit *ast.Limit) *boundQuery {
	if len(order) == 0 && limit == nil {
		return result
	}
	names.tableNames = names.block.from.addTable(&source{derived: result, columns: result.outputs, dependencies: result.outerSlots})
	ordered := binder.bindBlock(names, &ast.Select{SelectExprs: ast.SelectExprs{&ast.StarExpr{}}, OrderBy: order, Limit: limit})
	if len(names.block.windows) > 0 {
		checkError(sqlerror.WindowMisused.New("You cannot use a window function in the ORDER BY of a set operation"))
	}
	return ordered
}

// bindBlock binds the clauses of a SELECT other than WITH and FROM.
func (binder *binder) bindBlock(names scope, syntax *ast.Select) *boundQuery {
	block := names.block
	block.namedWindows, block.isDistinct, block.countsRows = syntax.Window, syntax.QueryOpts.Distinct, syntax.QueryOpts.SQLCalcFoundRows
	if block.names = names.tableNames; block.countsRows && syntax != binder.syntax {
		checkError(sqlerror.NewNotSupported("SQL_CALC_FOUND_ROWS in a set operation or a nested query; use COUNT(*)"))
	}
	block.from.keepsOrder = block.from.keepsOrder || syntax.QueryOpts.StraightJoinHint
	if syntax.Where != nil {
		block.from.conjuncts = binder.appendConjuncts(block.from.conjuncts, names.enterClause(whereClause), syntax.Where.Expr)
	}
	block.from.simplifyOuterJoins()
	if len(names.tables) > 1 {
		for _, conjunct := range block.from.conjuncts {
			scalar.ConvertFloatConstants(binder.ctx, conjunct.Expression)
		}
	}
	syntax = binder.bindRollup(names, syntax)
	bound := &boundQuery{body: block, outputs: binder.bindItems(names.enterClause(selectClause), syntax)}
	for _, key := range syntax.GroupBy {
		block.groupKeys = append(block.groupKeys, binder.bindKey(names.enterClause(groupClause), key, nil))
		block.keySlots.Add(getFieldSlot(block.groupKeys[len(block.groupKeys)-1]))
		if name, isName := key.(*ast.ColName); isName {
			block.namedKeys = append(block.namedKeys, names.findCandidates(name)...)
		}
	}
	if syntax.Having != nil {
		block.having = binder.appendConjuncts(nil, names.enterClause(havingClause), syntax.Having.Expr)
	}
	wasGrouped := block.isGrouped()
	for _, key := range syntax.OrderBy {
		block.order = append(block.order, makeSortKey(binder.ctx, scalar.NewSortValue(binder.ctx, binder.bindKey(names.enterClause(orderClause), key.Expr, syntax.GroupBy)), key.Direction))
	}
	if block.limit, block.hasLimit = noLimit, syntax.Limit != nil; block.hasLimit {
		block.offset, block.limit = binder.bindCount(syntax.Limit.Offset, "OFFSET"), binder.bindCount(syntax.Limit.Rowcount, "LIMIT")
		if count, isLiteral := syntax.Limit.Rowcount.(*ast.SQLVal); isLiteral && count.Type == ast.ValArg {
			parameter, isParameter := binder.resolveNode(nil, count).(*scalar.Parameter)
			block.hasPreparedLimit = isParameter && !parameter.IsLiteral
		}
	}
	if block.selectWindowKeys(binder.ctx); binder.volatileCount > 0 {
		checkSeededRandom(binder.ctx, block)
	}
	if block.rollup != nil && len(block.windows) > 0 {
		checkError(sqlerror.NewNotSupported("a window function with WITH ROLLUP; use a derived table"))
	}
	if block.isGrouped() && !wasGrouped {
		checkError(sqlerror.AggregateInOrder.New("ORDER BY contains an aggregate function and applies to the result of a non-aggregated query"))
	}
	if block.isGrouped() && len(block.groupKeys) == 0 {
		block.order = nil
	}
	if slices.ContainsFunc(block.order, func(key sortKey) bool { return binder.unorderedSlots.Contains(getFieldSlot(key.value)) }) {
		checkError(sqlerror.NewNotSupported("ordering by an ENUM or a SET from an aggregate or a window; CAST the column to CHAR or add 0"))
	}
	checkStoredItems(binder.ctx, block, syntax != binder.syntax)
	if block.roundAggregates(); syntax == binder.syntax {
		binder.roundResultItems(block, syntax.Into != nil)
	}
	checkJoinedMatchings(binder.ctx, block)
	checkSimilarKeys(binder.ctx, block)
	checkGrouping(binder.ctx, block)
	block.checkStaleReference()
	block.selectsArbitraryValue = block.selectsArbitraryValue || block.hasUncheckedColumn(binder.ctx)
	return bound
}

func (binder *binder) bindItems(names *scope, syntax *ast.Select) (outputs []*column) {
	block := names.block
	for _, element := range syntax.SelectExprs {
		switch element := element.(type) {
		case *ast.StarExpr:
			columns := names.expandStar(element.TableName)
			if binder.chargeNodes(len(columns)); len(block.items)+len(columns) > math.MaxUint16 {
				checkError(sqlerror.TooManyColumns.New("Too many columns: a select list may have %d", math.MaxUint16))
			}
			for _, expanded := range columns {
				block.items = append(block.items, &item{name: expanded.Name, output: expanded})
				block.ungrouped = append(block.ungrouped, columnUse{expanded, selectClause})
			}
		case *ast.AliasedExpr:
			binder.chargeNodes(1)
			block.items = append(block.items, &item{name: getItemName(element), hasAlias: !element.As.IsEmpty(), syntax: element.Expr, stage: afterLimit})
		default:
			checkError(sqlerror.NewNotSupported("%s in a select list", ast.String(element)))
		}
	}
	tableSlots := block.from.getSlots()
	for _, selected := range block.items {
		if selected.syntax != nil {
			aggregateCount, windowCount := len(block.aggregates), len(block.windows)
			value := binder.bindGrouped(names, selected.syntax, syntax.GroupBy)
			selected.hasAggregate, selected.hasWindow = len(block.aggregates) > aggregateCount, len(block.windows) > windowCount
			if name, isName := removeParentheses(selected.syntax).(*ast.ColName); isName && tableSlots.Contains(getFieldSlot(value)) {
				original := names.findCandidates(name)[0]
				description := *original.Column
				// The columns of information_schema keep their letter case, as those of a view do.
				if selected.hasAlias || description.DatabaseSource != sql.InformationSchemaDatabaseName {
					description.Name = selected.name
				}
				selected.output = &column{&description, original.slot, original.fieldName}
				if hidden := binder.unroundedColumns[original]; hidden != nil {
					binder.unroundedColumns[selected.output] = hidden
				} else if hidden := binder.returnedColumns[original]; hidden != nil {
					binder.returnedColumns[selected.output] = hidden
				}
			} else {
				selected.value, selected.output = value, binder.addColumnFor(selected.name, value)
				selected.output.Type = scalar.GetSelectedType(value, selected.output.Type)
				if selected.hasWindow && binder.hasReturnedDigits(value) {
					binder.rejectWindowedDigits(selected)
				}
			}
		}
		outputs = append(outputs, selected.output)
	}
	binder.markJSONPredicates(block)
	return outputs
}

func (names tableNames) expandStar(qualifier ast.TableName) []*column {
	if len(names.tables) == 0 {
		checkError(sqlerror.NoTablesUsed.New("No tables used"))
	}
	if qualifier.IsEmpty() {
		return names.columns
	}
	index := slices.IndexFunc(names.tables, func(table *source) bool { return table.hasName(qualifier) })
	if index < 0 {
		checkError(sqlerror.UnknownTable.New("Unknown table '%s'", qualifier.Name))
	}
	return names.tables[index].getVisibleColumns()
}

func getItemName(element *ast.AliasedExpr) string {
	switch node := removeParentheses(element.Expr).(type) {
	case *ast.ColName:
		return cmp.Or(element.As.String(), node.Name.String())
	case *ast.SQLVal:
		if node.Type == ast.StrVal {
			return cmp.Or(element.As.String(), string(node.Val))
		}
	}
	if name := cmp.Or(element.As.String(), element.InputExpression); name != "" {
		return name
	}
	return ast.String(element.Expr)
}

// findKeyItem returns the item that a key of GROUP BY or ORDER BY names by its position or alias, or nil.
func findKeyItem(names *scope, key ast.Expr) *item {
	items := names.block.items
	switch key := removeParentheses(key).(type) {
	case *ast.SQLVal:
		position, err := strconv.ParseUint(string(key.Val), 10, 64)
		if key.Type != ast.IntVal || err != nil {
			return nil
		}
		if position < 1 || position > uint64(len(items)) {
			checkError(sqlerror.UnknownColumn.New("Unknown column '%d' in '%s'", position, names.clause))
		}
		return items[position-1]
	case *ast.ColName:
		switch index := slices.IndexFunc(items, func(selected *item) bool { return key.Name.EqualString(selected.name) }); {
		case index < 0 || sqlparse.IsVariable(key) || !key.Qualifier.IsEmpty() || names.clause != orderClause && names.hasUniqueColumn(key):
		case names.clause == selectClause:
			// The items are not bound yet, so an ambiguity is found later.
			return items[index]
		default:
			return names.block.findItem(key, names.clause)
		}
	}
	return nil
}

// bindKey binds a key of GROUP BY or ORDER BY. A key that repeats an item shares its value.
func (binder *binder) bindKey(names *scope, key ast.Expr, groupKeys ast.GroupBy) sql.Expression {
	if selected := findKeyItem(names, key); selected != nil {
		return referToItem(binder.ctx, names, selected).makeField()
	}
	if signature := binder.makeSignature(names, key); signature != "" {
		for _, selected := range names.block.items {
			if binder.makeSignature(names, selected.syntax) == signature {
				return referToItem(binder.ctx, names, selected).makeField()
			}
		}
	}
	return binder.bindGrouped(names, key, groupKeys)
}

// bindGrouped exempts an expression from ONLY_FULL_GROUP_BY if it is one of groupKeys.
func (binder *binder) bindGrouped(names *scope, syntax ast.Expr, groupKeys ast.GroupBy) sql.Expression {
	if key := binder.resolveRollupNode(names, syntax); key != nil {
		return key
	}
	// A whole item or key is rounded to its type.
	if name, isName := removeParentheses(syntax).(*ast.ColName); isName && len(names.findCandidates(name)) > 0 {
		return binder.resolveColumn(names, name).makeField()
	}
	for _, key := range groupKeys {
		if selected := findKeyItem(names.enterClause(selectClause), key); selected != nil {
			key = selected.syntax
		}
		if signature := binder.makeSignature(names, key); signature != "" && signature == binder.makeSignature(names, syntax) {
			return binder.bindUnchecked(names, syntax)
		}
	}
	return binder.bindExpression(names, syntax)
}

// makeSignature returns a text that only equal expressions share, or "" for nil or a bare column.
func (binder *binder) makeSignature(names *scope, syntax ast.Expr) string {
	if _, isName := removeParentheses(syntax).(*ast.ColName); isName || syntax == nil {
		return ""
	}
	checkError(binder.ctx.Err())
	buffer := ast.NewTrackedBuffer(func(buffer *ast.TrackedBuffer, node ast.SQLNode) {
		if enclosed, isEnclosed := node.(*ast.ParenExpr); isEnclosed {
			node = removeParentheses(enclosed)
		}
		buffer.WriteString("(")
		defer buffer.WriteString(")")
		switch node := node.(type) {
		case *ast.ColName:
			if candidates := names.findCandidates(node); len(candidates) == 1 {
				_, _ = fmt.Fprint(buffer, "#", candidates[0].slot)
				return
			}
		case *ast.SQLVal:
			if node.Type == ast.ValArg {
				binder.readsParameters = true
				// A parameter has no value while a statement is only described.
				value, _ := binder.resolveNode(names, node).Eval(binder.ctx, nil)
				_, _ = fmt.Fprintf(buffer, "%T %q", value, fmt.Sprint(value))
				return
			}
		case *ast.FuncExpr:
			lowered := *node
			lowered.Name = ast.NewColIdent(strings.ToLower(node.Name.String()))
			lowered.Format(buffer)
			return
		case *ast.Subquery:
			// Its names belong to another scope.
			buffer.WriteString(binder.makeSubquerySignature(names, node))
			return
		}
		sqlparse.WriteQueryNode(buffer, node)
	})
	buffer.Myprintf("%v", syntax)
	return buffer.String()
}

// makeSubquerySignature adds what sqlparse.WriteQueryNode omits: the options of each table, and its expression after AS OF.
func (binder *binder) makeSubquerySignature(names *scope, subquery *ast.Subquery) string {
	return ast.NewTrackedBuffer(func(buffer *ast.TrackedBuffer, node ast.SQLNode) {
		sqlparse.WriteQueryNode(buffer, node)
		if table, isTable := node.(*ast.AliasedTableExpr); isTable && table.AsOf != nil {
			buffer.Myprintf(" %v", table.AsOf)
			if pastTime := sqlparse.GetAsOfExpression(table); pastTime != nil {
				// The operator gives a bare variable a signature too.
				buffer.WriteString(binder.makeSignature(names, &ast.NotExpr{Expr: pastTime}))
			}
		}
	}).WriteNode(subquery).String()
}

// bindCount returns the value of a literal or a parameter that counts rows, at most noLimit. syntax may be nil.
func (binder *binder) bindCount(syntax ast.Expr, purpose string) int64 {
	if syntax == nil {
		return 0
	}
	literal, isLiteral := syntax.(*ast.SQLVal)
	if !isLiteral || literal.Type != ast.IntVal && literal.Type != ast.ValArg {
		checkError(sqlerror.Syntax.New("%s needs an integer or a parameter, not %s", purpose, ast.String(syntax)))
	}
	text := string(literal.Val)
	if literal.Type == ast.ValArg {
		parameter := binder.resolveNode(nil, literal)
		scalar.AcceptAnyParameterType(parameter)
		value, err := parameter.Eval(binder.ctx, nil)
		if err != nil {
			// A parameter has no value while a statement is only described.
			return 1
		}
		text = fmt.Sprint(value)
	}
	count, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		checkError(sqlerror.WrongArguments.New("Incorrect arguments to %s: %s is not a count of rows", purpose, text))
	}
	return int64(min(count, noLimit))
}
