package query

// A replay binds an UPDATE or a DELETE again. A table that its cascades have changed then has all versions of its rows,
// and a conjunct that selects those which the target's row sees. That conjunct reads only slots, so any plan may evaluate it.

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlmemory"
)

// replay is one such binding.
type replay struct {
	watcher *cascadeWatcher
	// histories is that of watcher, or nil to see no cascade.
	histories map[uint64]*tableHistory
	// target is nil until FROM is bound. targetSlots are its slots that positionKeys read, which are the same in each binding.
	target      *source
	targetSlots sql.ColSet
	// isInRepeatedQuery is set within a subquery that MySQL can evaluate again for each row of the target.
	isInRepeatedQuery bool
	// omitsConjunct is set if WHERE has a volatile conjunct, whose results cannot be repeated, or if the replay omits LIMIT.
	omitsConjunct bool
	// visibilityCount counts the references to tables that see cascades.
	visibilityCount int
	// stateIndex is the result of findRow for which the lists of bindList have their rows. If one of them sees a cascade,
	// dependsOnState is set, and the replay matches only the rows with that result.
	stateIndex                    int
	isInFixedList, dependsOnState bool
	// hasList is set if the statement has an IN, an ANY or an ALL. With materializesLists, an uncorrelated one sees no cascade.
	hasList, materializesLists bool
	// checksEveryRow is set if the plan may aggregate a group again for each row of the target.
	checksEveryRow bool
	// visitedCount counts the tests of visibility.
	visitedCount int64
	// assignedPosition is nil except during the assignments of a row, which may change its keys. It is the position before those.
	assignedPosition *position
}

// bindFixedClock binds a SYSDATE of a replay as a constant.
func (binder *binder) bindFixedClock(syntax *ast.FuncExpr) sql.Expression {
	values, text := binder.replay.watcher.clockValues, ast.String(syntax)
	if values[text] == nil {
		clock := requireValue(scalar.Bind(binder.ctx, syntax, func(ast.Expr) (sql.Expression, error) { return nil, nil }))
		values[text] = expression.NewLiteral(requireValue(clock.Eval(binder.ctx, nil)), clock.Type(binder.ctx))
	}
	return values[text]
}

// produceAllMatches is produceMatches for every stateIndex. That of replay is 0.
func (replay *replay) produceAllMatches(ctx *sql.Context, plan *Plan, visit func(position, sql.Row) error) error {
	watcher, err := replay.watcher, replay.produceMatches(ctx, plan, visit)
	if err != nil || !replay.dependsOnState {
		return err
	}
	if cost := replayBindingCost + plan.planner.countExaminedRows() + replay.visitedCount; cost*int64(len(watcher.rows)) > watcher.replayBudget {
		return errReplayBudgetExceeded
	}
	for stateIndex := 1; stateIndex <= len(watcher.rows) && err == nil; stateIndex++ {
		err = watcher.replayState(ctx, stateIndex, visit)
	}
	return err
}

// replayState releases the memory of its plan, since the statement may need thousands of them.
func (watcher *cascadeWatcher) replayState(ctx *sql.Context, stateIndex int, visit func(position, sql.Row) error) error {
	if session, hasAccount := ctx.Session.(sqlmemory.Session); hasAccount {
		account := session.GetMemoryAccount()
		defer func(previousBytes int64) { account.ReleaseBytes(max(account.GetUsedBytes()-previousBytes, 0)) }(account.GetUsedBytes())
	}
	replayed := &replay{watcher: watcher, histories: watcher.histories, stateIndex: stateIndex}
	return replayed.produceMatches(ctx, bindPlan(ctx, watcher.environment, watcher.syntax, replayed), visit)
}

func (planner *planner) countExaminedRows() (rowCount int64) {
	for access := planner.lastAccess; access != nil; access = access.previous {
		rowCount += access.usage.examinedCount
	}
	return rowCount
}

// produceMatches calls visit with the position of each matched row, and the result of assignColumns. plan is bound with replay.
func (replay *replay) produceMatches(ctx *sql.Context, plan *Plan, visit func(position, sql.Row) error) error {
	changed, assigned := plan.write.getFirstTarget(), make(sql.Row, len(plan.row))
	return plan.getRoot().produceRows(ctx, plan.row, func() error {
		encoded, err := replay.watcher.keys.encodePosition(ctx, plan.row)
		var values sql.Row
		if err == nil && changed.mayAssignCascadedValue() {
			copy(assigned, plan.row)
			replay.assignedPosition = &encoded
			values, err = changed.assignColumns(ctx, assigned, true)
			replay.assignedPosition = nil
		}
		if err != nil {
			return err
		}
		return visit(encoded, values)
	})
}

// findPosition returns the position of the target's row.
func (replay *replay) findPosition(ctx *sql.Context, row sql.Row) (position, error) {
	if replay.assignedPosition != nil {
		return *replay.assignedPosition, nil
	}
	return replay.watcher.keys.encodePosition(ctx, row)
}

// setTarget precedes the binding of SET and WHERE. replay may be nil.
func (replay *replay) setTarget(table *source) {
	if replay != nil {
		replay.target, replay.targetSlots = table, replay.watcher.keys.getSlots()
	}
}

// finishAssignments precedes the binding of an UPDATE's WHERE, which sees no cascade if MySQL buffers the matches. replay may be nil.
func (replay *replay) finishAssignments() {
	if replay != nil && replay.watcher.keys.isSorted {
		replay.histories = nil
	}
}

// getVisibilityCount returns 0 if replay is nil.
func (replay *replay) getVisibilityCount() int {
	if replay == nil {
		return 0
	}
	return replay.visibilityCount
}

// completeReplay follows the binding of matches, the query for the rows of the target.
func (binder *binder) completeReplay(matches *block) {
	replay := binder.replay
	volatile, repeatable := partitionSlice(matches.from.conjuncts, func(conjunct *predicate) bool { return conjunct.isVolatile })
	matches.from.conjuncts = repeatable
	hoisted := binder.addVisibility(&matches.from, true)
	for _, conjunct := range volatile {
		if replay.histories != nil && replay.visibilityCount > 0 && replay.readsCascadedValue(conjunct) {
			checkError(errCascadeChangesResult)
		}
	}
	if len(volatile) > 0 || replay.watcher.hasArbitraryLimit() {
		replay.omitsConjunct, matches.limit, matches.hasLimit = true, noLimit, false
	}
	if key, bound := replay.watcher.keys.primary[0], replay.watcher.lastRow.leadingValue; replay.watcher.hasArbitraryLimit() && types.IsInteger(key.value.Type(binder.ctx)) {
		// This follows from mayAddRow, and keeps the replay from scanning the whole target.
		operator := ast.LessEqualStr
		if key.isDescending {
			operator = ast.GreaterEqualStr
		}
		hoisted = binder.appendConjuncts(hoisted, &scope{block: matches, clause: whereClause},
			makeComparison([]sql.Expression{key.value}, operator, []sql.Expression{expression.NewLiteral(bound, key.value.Type(binder.ctx))}))
	}
	matches.from.conjuncts = slices.Concat(matches.from.conjuncts, hoisted, []*predicate{newReplayPredicate(replay.targetSlots, func(ctx *sql.Context, row sql.Row) (bool, error) {
		encoded, err := replay.watcher.keys.encodePosition(ctx, row)
		index, isRecorded := replay.watcher.findRow(encoded)
		return (isRecorded || replay.watcher.mayAddRow(encoded)) && (!replay.dependsOnState || index == replay.stateIndex), err
	})})
}

// readsCascadedValue reports false only if no cascade has changed what conjunct, one of the statement's WHERE, reads.
func (replay *replay) readsCascadedValue(conjunct *predicate) bool {
	return conjunct.seesCascades || !conjunct.slots.SubsetOf(replay.target.slots) || conjunct.slots.Intersects(replay.watcher.changedTargetSlots)
}

// isReplaying reports whether the subquery at depth, or the statement itself at 0, may be evaluated for each row of the target.
func (binder *binder) isReplaying(depth int) bool {
	return binder.replay != nil && binder.replay.target != nil && (depth == 0 && binder.derivedTableDepth == 0 || binder.replay.isInRepeatedQuery)
}

func (binder *binder) isReplayingLists() bool {
	return binder.isReplaying(binder.subqueryDepth) && !binder.replay.materializesLists
}

// bindRepeatedQuery returns the result of bind, a subquery. In a replay, a correlated one sees the cascades.
func (binder *binder) bindRepeatedQuery(bind func() *boundQuery) *boundQuery {
	bound, replay := bind(), binder.replay
	if !binder.isReplaying(binder.subqueryDepth-1) || bound.outerSlots.Empty() {
		return bound
	}
	if !replay.isInRepeatedQuery {
		// Only now is it known that the nested subqueries are repeated.
		replay.isInRepeatedQuery = true
		bound = bind()
		replay.isInRepeatedQuery = false
	}
	if binder.addQueryVisibility(bound) {
		binder.references.UnionWith(replay.targetSlots)
	}
	return bound
}

// addQueryVisibility adds the conjuncts for the tables of query, and reports whether that now reads the target's slots.
func (binder *binder) addQueryVisibility(query *boundQuery) (readsTarget bool) {
	switch body := query.body.(type) {
	case *block:
		hoisted := binder.addVisibility(&body.from, true)
		body.from.conjuncts = append(body.from.conjuncts, hoisted...)
		readsTarget = body.from.getReferences().Intersects(binder.replay.targetSlots)
	case *setOperation:
		for _, operand := range body.operands {
			readsTarget = binder.addQueryVisibility(operand.boundQuery) || readsTarget
		}
	}
	if readsTarget {
		query.outerSlots = query.outerSlots.Union(binder.replay.targetSlots)
	}
	return readsTarget
}

// addListVisibility lets an uncorrelated IN see the cascades, since MySQL can turn it into a join or into EXISTS. The subquery still runs once.
func (binder *binder) addListVisibility(list *membership) {
	body, isBlock := list.body.(*block)
	if !binder.isReplayingLists() || !isBlock || list.seesCascades || !list.outerSlots.Empty() {
		return
	}
	if binder.replay.isInFixedList {
		binder.addQueryVisibility(list.boundQuery)
		return
	}
	list.visibility = binder.addVisibility(&body.from, false)
	list.equalities = append(list.equalities, list.visibility...)
	for _, conjunct := range list.visibility {
		list.resultSlots = append(list.resultSlots, makeSlotList(conjunct.slots.Difference(binder.replay.targetSlots))...)
		binder.references.UnionWith(binder.replay.targetSlots)
	}
}

// bindList binds the subquery of IN, ANY or ALL. MySQL can evaluate it again for each row of the target. So in a replay,
// an uncorrelated one that addListVisibility cannot filter sees the cascades of stateIndex rows.
func (binder *binder) bindList(names *scope, syntax *ast.Subquery, operator string) *subquery {
	list, replay := binder.bindSubquery(names, syntax, 0), binder.replay
	if !binder.isReplayingLists() || !list.outerSlots.Empty() {
		return list
	}
	replay.hasList = true
	if body, isBlock := list.body.(*block); isBlock && operator == ast.EqualStr && body.isSelectProjectJoin() && !body.from.hasOuterJoin() && !list.hasNestedSubquery {
		return list
	}
	wasInRepeatedQuery, wasInFixedList := replay.isInRepeatedQuery, replay.isInFixedList
	if replay.isInRepeatedQuery, replay.isInFixedList = true, true; !wasInFixedList {
		// Only now is it known that the nested subqueries are repeated.
		list = binder.bindSubquery(names, syntax, 0)
	}
	binder.addQueryVisibility(list.boundQuery)
	replay.isInRepeatedQuery, replay.isInFixedList, list.seesCascades = wasInRepeatedQuery, wasInFixedList, true
	return list
}

// hasOuterJoin includes the merged views of group.
func (group *joinGroup) hasOuterJoin() bool {
	return slices.ContainsFunc(group.sources, func(member *source) bool {
		return member.group != nil || member.isMerged && member.derived.body.(*block).from.hasOuterJoin()
	})
}

// expandReplayedList returns nil, or for a replay an equivalent of left IN list that needs no run for each stateIndex.
// It expands DISTINCT, a UNION, and in a conjunct a list that selects a key of GROUP BY.
func (binder *binder) expandReplayedList(names *scope, left ast.Expr, operator string, list *ast.Subquery, isConjunct bool) ast.Expr {
	if operator != ast.EqualStr || !binder.isReplayingLists() {
		return nil
	}
	makeTest := func(query ast.SelectStatement) ast.Expr {
		if expanded := binder.expandReplayedList(names, left, operator, &ast.Subquery{Select: query}, isConjunct); expanded != nil {
			return expanded
		}
		return &ast.ComparisonExpr{Left: left, Operator: ast.InStr, Right: &ast.Subquery{Select: query}}
	}
	switch query := list.Select.(type) {
	case *ast.ParenSelect:
		return binder.expandReplayedList(names, left, operator, &ast.Subquery{Select: query.Select}, isConjunct)
	case *ast.SetOp:
		if strings.HasPrefix(query.Type, ast.UnionStr) && query.Limit == nil {
			if first, second := addCommonTables(query.Left, query.With), addCommonTables(query.Right, query.With); first != nil && second != nil {
				return &ast.OrExpr{Left: makeTest(first), Right: makeTest(second)}
			}
		}
	case *ast.Select:
		if query.QueryOpts.Distinct && query.Limit == nil {
			duplicated := *query
			duplicated.QueryOpts.Distinct = false
			return makeTest(&duplicated)
		}
		if key := findSelectedGroupKey(query); key != nil && isConjunct {
			// The ungrouped list keeps the target from being scanned.
			ungrouped, matching := *query, *query
			ungrouped.GroupBy, ungrouped.Having, ungrouped.OrderBy = nil, nil, nil
			var condition ast.Expr = &ast.ComparisonExpr{Left: key, Operator: ast.EqualStr, Right: InjectExpression(binder.bindExpression(names, left))}
			if query.Where != nil {
				condition = &ast.AndExpr{Left: query.Where.Expr, Right: condition}
			}
			matching.Where, binder.replay.checksEveryRow = ast.NewWhere(ast.WhereStr, condition), true
			return &ast.AndExpr{Left: makeTest(&ungrouped), Right: &ast.ExistsExpr{Subquery: &ast.Subquery{Select: &matching}}}
		}
	}
	return nil
}

// addCommonTables returns a copy of operand that has with, which may be nil. It returns nil if operand has its own WITH too.
func addCommonTables(operand ast.SelectStatement, with *ast.With) ast.SelectStatement {
	if with == nil {
		return operand
	}
	switch operand := operand.(type) {
	case *ast.ParenSelect:
		return addCommonTables(operand.Select, with)
	case *ast.Select:
		if copied := *operand; copied.With == nil {
			copied.With = with
			return &copied
		}
	case *ast.SetOp:
		if copied := *operand; copied.With == nil {
			copied.With = with
			return &copied
		}
	}
	return nil
}

// findSelectedGroupKey returns nil unless query has no LIMIT, groups only by columns, and selects only one of them.
func findSelectedGroupKey(query *ast.Select) (key *ast.ColName) {
	selected, isExpression := query.SelectExprs[0].(*ast.AliasedExpr)
	if !isExpression || len(query.SelectExprs) > 1 || query.Limit != nil {
		return nil
	}
	own, _ := selected.Expr.(*ast.ColName)
	for _, element := range query.GroupBy {
		name, isName := element.(*ast.ColName)
		if position, isLiteral := element.(*ast.SQLVal); isLiteral && position.Type == ast.IntVal {
			key = own
		} else if !isName {
			return nil
		} else if own != nil && name.Name.Equal(own.Name) && (name.Qualifier == own.Qualifier || name.Qualifier.IsEmpty() || own.Qualifier.IsEmpty()) ||
			name.Qualifier.IsEmpty() && name.Name.Equal(selected.As) {
			key = own
		}
	}
	return key
}

// addVisibility returns the conjuncts for the inner-joined tables of group and of its merged views.
// With mayReadTarget, it also adds those of outer joins and of correlated derived tables to these.
func (binder *binder) addVisibility(group *joinGroup, mayReadTarget bool) (hoisted []*predicate) {
	targetSlots := binder.replay.targetSlots
	for _, member := range group.sources {
		var nested *joinGroup
		switch {
		case member.table != nil:
			hoisted = binder.appendTableVisibility(hoisted, member)
		case member.group != nil && mayReadTarget:
			nested = member.group
			conjuncts := binder.addVisibility(nested, true)
			nested.conjuncts = append(nested.conjuncts, conjuncts...)
		case member.derived == nil:
		case member.isMerged:
			nested = &member.derived.body.(*block).from
			for _, conjunct := range binder.addVisibility(nested, mayReadTarget) {
				hoisted, member.slots = append(hoisted, conjunct), member.slots.Union(conjunct.slots.Difference(targetSlots))
			}
		case mayReadTarget && !member.dependencies.Empty() && binder.addQueryVisibility(member.derived):
			member.dependencies = member.dependencies.Union(targetSlots)
		}
		if nested != nil && nested.getReferences().Intersects(targetSlots) {
			member.dependencies, member.requiresReevaluation = member.dependencies.Union(targetSlots), member.derived != nil
		}
	}
	return hoisted
}

func (binder *binder) appendTableVisibility(conjuncts []*predicate, table *source) []*predicate {
	replay := binder.replay
	history := replay.histories[table.table.GetSchema().Descriptor.TableId]
	if history == nil || table.table.IsPast() {
		return conjuncts
	}
	replay.visibilityCount++
	primaryKeys, versionSlot := makePrimaryKeys(binder.ctx, table), slot(0)
	slots, isFixed := findKeySlots(primaryKeys), replay.isInFixedList
	if replay.dependsOnState = replay.dependsOnState || isFixed; !isFixed {
		slots.UnionWith(replay.targetSlots)
	}
	if len(history.addedVersions) > 0 {
		versionSlot = binder.addColumn(sql.Column{}).slot
		table.addedVersions, table.slots = &versionScan{table, history.addedVersions, versionSlot}, table.slots.Union(sql.NewColSet(versionSlot))
		slots.Add(versionSlot)
	}
	return append(conjuncts, newReplayPredicate(slots, func(ctx *sql.Context, row sql.Row) (bool, error) {
		if replay.visitedCount++; replay.checksEveryRow && replay.visitedCount > replay.watcher.replayBudget {
			return false, errReplayBudgetExceeded
		}
		version, isAdded := row[versionSlot].(*rowVersion)
		if !isAdded {
			key, _, err := appendKeys(ctx, nil, primaryKeys, row)
			if version = history.storedVersions[string(key)]; version == nil || err != nil {
				return true, err
			}
		}
		if isFixed {
			return version.isVisible(replay.stateIndex), nil
		}
		encoded, err := replay.findPosition(ctx, row)
		index, _ := replay.watcher.findRow(encoded)
		return version.isVisible(index), err
	}))
}

// replayCondition is opaque to the choice of a path and to the validation of reads, as a subquery is.
type replayCondition struct {
	slots   sql.ColSet
	testRow func(*sql.Context, sql.Row) (bool, error)
}

func newReplayPredicate(slots sql.ColSet, testRow func(*sql.Context, sql.Row) (bool, error)) *predicate {
	return &predicate{Expression: &replayCondition{slots, testRow}, slots: slots, hasSubquery: true}
}

func (*replayCondition) Resolved() bool               { return true }
func (*replayCondition) String() string               { return "visibility of cascades" }
func (*replayCondition) IsNullable(*sql.Context) bool { return false }
func (*replayCondition) Type(*sql.Context) sql.Type   { return types.Boolean }
func (*replayCondition) Children() []sql.Expression   { return nil }

func (condition *replayCondition) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return nil, fmt.Errorf("the %s has no children", condition)
}

// GetColumnIDs implements accesspath.Subquery.
func (condition *replayCondition) GetColumnIDs() sql.ColSet { return condition.slots }

func (condition *replayCondition) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	isTrue, err := condition.testRow(ctx, row)
	return isTrue && err == nil, err
}
