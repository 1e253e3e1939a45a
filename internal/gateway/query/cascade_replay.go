package query

// A replay binds an UPDATE or a DELETE again. A table that its cascades have changed then has all versions of its rows,
// and a conjunct that selects those which the target's row sees. That conjunct reads only slots, so any plan may evaluate it.

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/scalar"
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
	// omitsConjunct is set if WHERE has a volatile conjunct, whose results cannot be repeated, and for checkAddedMatches, which omits LIMIT.
	omitsConjunct bool
	// visibilityCount counts the references to tables that see cascades.
	visibilityCount int
	// expandsGroups is set if a grouped list is evaluated for each row of the target. cost is then limited.
	expandsGroups bool
	cost          int
	// bindsFinalState is set while the conjuncts of a list that sees all cascades are added.
	bindsFinalState bool
	// assignedPosition is nil except during the assignments of a row, which may change its keys. It is the position before those.
	assignedPosition *position
}

// A replay aggregates a whole group for each row of the target. Beyond maxGroupedReplayCost it evaluates the list once, as MySQL does by materialization.
// Each row of a changed table costs 1, and each run of the subquery groupedRunCost.
const (
	maxGroupedReplayCost = 1_000_000
	groupedRunCost       = 1000
)

var errReplayBudgetExceeded = errors.New("the replay of a grouped list has exceeded maxGroupedReplayCost")

func (replay *replay) addCost(cost int) error {
	if replay.cost += cost; replay.expandsGroups && replay.cost > maxGroupedReplayCost {
		return errReplayBudgetExceeded
	}
	return nil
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
	if len(volatile) > 0 || replay.watcher.groupCheck == checkAddedMatches {
		replay.omitsConjunct, matches.limit, matches.hasLimit = true, noLimit, false
	}
	matches.from.conjuncts = slices.Concat(matches.from.conjuncts, hoisted, []*predicate{newReplayPredicate(replay.targetSlots, func(ctx *sql.Context, row sql.Row) (bool, error) {
		encoded, err := replay.watcher.keys.encodePosition(ctx, row)
		_, isRecorded := replay.watcher.findRow(encoded)
		return isRecorded || replay.watcher.mayAddRow(encoded), err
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
	if !binder.isReplaying(binder.subqueryDepth) || !isBlock || !body.isSelectProjectJoin() || !list.outerSlots.Empty() {
		return
	}
	list.visibility = binder.addVisibility(&body.from, false)
	list.equalities = append(list.equalities, list.visibility...)
	for _, conjunct := range list.visibility {
		list.resultSlots = append(list.resultSlots, makeSlotList(conjunct.slots.Difference(binder.replay.targetSlots))...)
		binder.references.UnionWith(binder.replay.targetSlots)
	}
}

// expandReplayedList returns nil, or for a replay an equivalent of left IN list whose subqueries see the cascades. It expands DISTINCT, a UNION, and a list that selects a key of GROUP BY in a conjunct or, unless isNegated, elsewhere in WHERE.
func (binder *binder) expandReplayedList(names *scope, left ast.Expr, operator string, list *ast.Subquery, isConjunct, isNegated bool) ast.Expr {
	if operator != ast.EqualStr || !binder.isReplaying(binder.subqueryDepth) {
		return nil
	}
	makeTest := func(query ast.SelectStatement) ast.Expr {
		if expanded := binder.expandReplayedList(names, left, operator, &ast.Subquery{Select: query}, isConjunct, isNegated); expanded != nil {
			return expanded
		}
		return &ast.ComparisonExpr{Left: left, Operator: ast.InStr, Right: &ast.Subquery{Select: query}}
	}
	switch query := list.Select.(type) {
	case *ast.ParenSelect:
		return binder.expandReplayedList(names, left, operator, &ast.Subquery{Select: query.Select}, isConjunct, isNegated)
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
		if key := findSelectedGroupKey(query); key != nil && (isConjunct || !isNegated && names.clause == whereClause) && !binder.replay.watcher.materializesGroups {
			// The ungrouped list keeps the target from being scanned.
			ungrouped, matching := *query, *query
			ungrouped.GroupBy, ungrouped.Having, ungrouped.OrderBy = nil, nil, nil
			var condition ast.Expr = &ast.ComparisonExpr{Left: key, Operator: ast.EqualStr, Right: InjectExpression(binder.bindExpression(names, left))}
			if query.Where != nil {
				condition = &ast.AndExpr{Left: query.Where.Expr, Right: condition}
			}
			matching.Where = ast.NewWhere(ast.WhereStr, condition)
			replay := binder.replay
			replay.expandsGroups = true
			addRunCost := &replayCondition{replay.targetSlots, func(*sql.Context, sql.Row) (bool, error) { return true, replay.addCost(groupedRunCost) }}
			isListed := &ast.AndExpr{Left: makeTest(&ungrouped), Right: &ast.AndExpr{Left: InjectExpression(addRunCost), Right: &ast.ExistsExpr{Subquery: &ast.Subquery{Select: &matching}}}}
			if isConjunct {
				return isListed
			}
			// EXISTS is never NULL, so the list as written decides between NULL and FALSE.
			isUnknown := &ast.IsExpr{Operator: ast.IsNullStr, Expr: InjectExpression(binder.bindAny(names, left, operator, list, false, false))}
			return &ast.OrExpr{Left: isListed, Right: &ast.AndExpr{Left: isUnknown, Right: &ast.NullVal{}}}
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
	slots, seesFinalState := findKeySlots(primaryKeys), replay.bindsFinalState
	if !seesFinalState {
		slots.UnionWith(replay.targetSlots)
	}
	if len(history.addedVersions) > 0 {
		versionSlot = binder.addColumn(sql.Column{}).slot
		table.addedVersions, table.slots = &versionScan{table, history.addedVersions, versionSlot}, table.slots.Union(sql.NewColSet(versionSlot))
		slots.Add(versionSlot)
	}
	return append(conjuncts, newReplayPredicate(slots, func(ctx *sql.Context, row sql.Row) (bool, error) {
		if err := replay.addCost(1); err != nil {
			return false, err
		}
		version, isAdded := row[versionSlot].(*rowVersion)
		if !isAdded {
			key, _, err := appendKeys(ctx, nil, primaryKeys, row)
			if version = history.storedVersions[string(key)]; version == nil || err != nil {
				return true, err
			}
		}
		if seesFinalState {
			return version.lastIndex == math.MaxInt, nil
		}
		encoded, err := replay.findPosition(ctx, row)
		index, _ := replay.watcher.findRow(encoded)
		return version.firstIndex <= index && index <= version.lastIndex, err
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
