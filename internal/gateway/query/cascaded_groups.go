package query

// The final state of a grouped list lacks each row that its own cascade removes, although that changes no match.
// Two further replays accept such a statement. Each runs the list once.

import (
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

type groupCheck int

const (
	// checkLostMatches requires each recorded row to match a group that no earlier row's cascade has changed.
	checkLostMatches groupCheck = iota + 1
	// checkAddedMatches requires that no other row matches the final state.
	checkAddedMatches
)

func (watcher *cascadeWatcher) recheckGroups(ctx *sql.Context) error {
	watcher.groupCheck = checkLostMatches
	if err := watcher.compareReplay(ctx); err != nil {
		return err
	}
	watcher.groupCheck = checkAddedMatches
	return watcher.compareReplay(ctx)
}

// selectUnchangedGroups lets the target's row see a group of list only up to the first cascade into that group.
// It returns false, without effect, if the list needs its final state instead. body is that of list.
func (binder *binder) selectUnchangedGroups(names *scope, test *anyComparison, list *subquery, body *block) bool {
	replay := binder.replay
	watcher := replay.watcher
	if watcher.groupCheck == 0 || watcher.groupCheck == checkAddedMatches && !watcher.selectsLastOfGroup(test, body) ||
		!body.isGrouped() || body.hasLimit || body.isDistinct || body.rollup != nil || len(body.windows) > 0 ||
		slices.ContainsFunc(body.from.sources, func(member *source) bool { return member.table == nil }) {
		return false
	}
	for _, table := range body.from.sources {
		history := replay.histories[table.table.GetSchema().Descriptor.TableId]
		if history == nil || table.table.IsPast() {
			continue
		}
		primaryKeys := makePrimaryKeys(binder.ctx, table)
		argument := &lastVisibleIndex{&replayCondition{slots: findKeySlots(primaryKeys)}, history, primaryKeys}
		call := binder.bindAggregateCall(names, &ast.FuncExpr{Name: ast.NewColIdent("min"), Exprs: ast.SelectExprs{&ast.AliasedExpr{Expr: InjectExpression(argument)}}})
		body.aggregates, list.resultSlots = append(body.aggregates, call), append(list.resultSlots, call.output.slot)
		test.visibility = append(test.visibility, newReplayPredicate(replay.targetSlots.Union(sql.NewColSet(call.output.slot)), func(ctx *sql.Context, row sql.Row) (bool, error) {
			encoded, err := replay.findPosition(ctx, row)
			index, _ := watcher.findRow(encoded)
			lastIndex, hasRows := row[call.output.slot].(int64)
			return !hasRows || int64(index) <= lastIndex, err
		}))
		replay.visibilityCount++
		binder.references.UnionWith(replay.targetSlots)
	}
	return true
}

// selectsLastOfGroup reports whether test compares the column that orders the target with the MAX of each group, or with the MIN if it descends.
// MySQL has then passed the row that replaces a deleted one in the list.
func (watcher *cascadeWatcher) selectsLastOfGroup(test *anyComparison, body *block) bool {
	key, name := slices.Concat(watcher.keys.order, watcher.keys.primary)[0], "max"
	if key.isDescending {
		name = "min"
	}
	keySlot, selected := getFieldSlot(key.value), body.items[0].value
	return keySlot != 0 && keySlot == getFieldSlot(test.left[0]) && selected != nil && slices.ContainsFunc(body.aggregates, func(call *aggregate) bool {
		return call.name == name && findSlots(selected).Equals(sql.NewColSet(call.output.slot))
	})
}

// lastVisibleIndex is the lastIndex of a row's stored version, or the maximum if no cascade has changed that row.
type lastVisibleIndex struct {
	*replayCondition
	history     *tableHistory
	primaryKeys []sortKey
}

func (*lastVisibleIndex) Type(*sql.Context) sql.Type { return types.Int64 }

func (index *lastVisibleIndex) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	key, _, err := appendKeys(ctx, nil, index.primaryKeys, row)
	if version := index.history.storedVersions[string(key)]; version != nil {
		return int64(version.lastIndex), err
	}
	return int64(math.MaxInt64), err
}
