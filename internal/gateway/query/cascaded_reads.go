package query

// A statement does not read its own cascades. MySQL does, under each plan that changes a row before it reads the next.
// So an UPDATE or a DELETE whose cascades have changed what it reads is replayed without effect: each row of the target then
// sees the cascades of the rows before it. If the replay has the same result, MySQL's plans agree on it. Otherwise the statement fails,
// as it does if the replay would take too long.

import (
	"bytes"
	"cmp"
	"errors"
	"reflect"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlmemory"
)

var errCascadeChangesResult = sqlerror.NewNotSupported("a write whose cascade for one row changes whether or how it writes another; select the rows first, and write them by their primary key")

var errReplayBudgetExceeded = sqlerror.NewNotSupported("a write of this many rows whose cascades may change its subquery; write the subquery as (SELECT * FROM (subquery) AS listed), which is read once")

// The replays of a statement may read baseReplayBudget rows, and replayBudgetFactor times as many as the statement has.
// Each binding counts as replayBindingCost rows.
const (
	baseReplayBudget   = 4_000_000
	replayBudgetFactor = 16
	replayBindingCost  = 500
)

// cascadeWatcher records the rows that a write matches, and their cascades into the tables that it reads. Its plan runs once.
type cascadeWatcher struct {
	environment Environment
	syntax      ast.Statement
	// target is nil for an insertion, which fails at any such cascade.
	target *target
	// tables are the references that a cascade may change, and readSlots the columns of them that matter.
	tables    []*source
	readSlots sql.ColSet
	matches   *block
	keys      positionKeys

	rows []matchedRow
	// rowIndexes maps the primary key of each of rows to its index.
	rowIndexes map[string]int
	// histories is indexed by table id.
	histories map[uint64]*tableHistory
	// changedTargetSlots are the columns of the target that a cascade has changed.
	changedTargetSlots sql.ColSet
	needsReplay        bool
	// lastRow is the one of rows with the greatest primary key.
	lastRow matchedRow
	// replayBudget is the number of rows that the replays may read.
	replayBudget int64
	// clockValues maps the text of each SYSDATE to its value in all replays.
	clockValues map[string]sql.Expression
	memory      sqlmemory.Reservation
}

// matchedRow is a row of the target that the statement has matched.
type matchedRow struct {
	position
	// values are the result of assignColumns.
	values sql.Row
	// leadingValue is that of the first column of the primary key.
	leadingValue any
	// isSkipped is set if an UPDATE has not changed the row. IGNORE may have undone its cascades.
	isSkipped bool
}

// positionKeys are the order in which MySQL reads the target: ORDER BY, and then the primary key.
type positionKeys struct {
	order, primary []sortKey
	// isSorted is set if MySQL evaluates WHERE for all rows before it writes one. order is then empty.
	isSorted bool
}

// position has the encoded positionKeys of a row.
type position struct{ order, primary []byte }

func makePositionKeys(ctx *sql.Context, matches *block, changed *target) positionKeys {
	keys := positionKeys{primary: makePrimaryKeys(ctx, changed.source)}
	// MySQL buffers the matches if it changes the key that it scans, and each of its keys contains the primary key.
	keys.isSorted = predictSort(matches, changed.source) || slices.ContainsFunc(changed.assignments, func(current assignment) bool {
		return findKeySlots(keys.primary).Contains(current.slot)
	})
	if !keys.isSorted {
		keys.order = matches.order
	}
	return keys
}

func makePrimaryKeys(ctx *sql.Context, table *source) (keys []sortKey) {
	for _, part := range table.table.GetSchema().Descriptor.PrimaryKey {
		key := makeSortKey(ctx, table.columns[part.ColumnIndex].makeField(), "")
		key.isDescending = part.IsDescending
		keys = append(keys, key)
	}
	return keys
}

func (keys positionKeys) getSlots() sql.ColSet {
	return findKeySlots(keys.order).Union(findKeySlots(keys.primary))
}

func (keys positionKeys) encodePosition(ctx *sql.Context, row sql.Row) (encoded position, err error) {
	if encoded.order, _, err = appendKeys(ctx, nil, keys.order, row); err == nil {
		encoded.primary, _, err = appendKeys(ctx, nil, keys.primary, row)
	}
	return encoded, err
}

// listCascadedTables returns those of tables that the action of a foreign key can change.
func listCascadedTables(tables []*source) []*source {
	cascaded, _ := partitionSlice(tables, func(table *source) bool {
		return table.table != nil && !table.table.IsPast() && slices.ContainsFunc(table.table.GetSchema().Descriptor.ForeignKeys, func(key *pb.ForeignKey) bool {
			return key.OnDelete.ChangesChildren() || key.OnUpdate.ChangesChildren()
		})
	})
	return cascaded
}

// watchInsertion follows the binding of a statement that has its target as its first table.
func (binder *binder) watchInsertion(bound *insertion) {
	// MySQL buffers the rows of a query that reads the target.
	if bound.isSingleRowInsert || !bound.options.IsReplace && bound.inserted == nil || bound.query != nil && containsTable(binder.tables[1:], bound.source) {
		return
	}
	watcher := &cascadeWatcher{tables: listCascadedTables(binder.tables[1:]), readSlots: binder.readSlots}
	if bound.query != nil {
		for _, table := range watcher.tables {
			watcher.readSlots = watcher.readSlots.Union(table.slots)
		}
	}
	if len(watcher.tables) > 0 {
		bound.watcher = watcher
	}
}

// watchMatches follows the binding of the WHERE of an UPDATE or a DELETE of changed. It returns nil if no replay can be needed.
func (binder *binder) watchMatches(names scope, changed *target) *cascadeWatcher {
	matches, descriptor := names.block, changed.table.GetSchema().Descriptor
	if !changed.table.MayCascade() || matchesOneRow(matches, changed.source) {
		return nil
	}
	_, isDelete := binder.syntax.(*ast.Delete)
	others, _ := partitionSlice(binder.tables, func(table *source) bool { return table != changed.source })
	// MySQL writes during a join only to delete from its first table, and not if the statement reads that again.
	if position := slices.Index(matches.from.sources, changed.source); len(names.tables) > 1 &&
		(!isDelete || position < 0 || position > 0 && matches.from.keepsOrder || containsTable(others, changed.source)) {
		return nil
	}
	if !isDelete && !mayUpdateUniqueKey(changed) || len(listCascadedTables(others)) == 0 && (!isDelete || !mayUpdateItself(descriptor)) {
		return nil
	}
	watcher := &cascadeWatcher{
		environment: binder.Environment, syntax: binder.syntax, target: changed, tables: listCascadedTables(binder.tables), readSlots: binder.readSlots, matches: matches,
		keys: makePositionKeys(binder.ctx, matches, changed), rowIndexes: map[string]int{}, histories: map[uint64]*tableHistory{},
		clockValues: map[string]sql.Expression{},
	}
	if watcher.keys.isSorted && !changed.mayAssignCascadedValue() {
		return nil
	}
	return watcher
}

// mayUpdateUniqueKey reports false only if the assignments of changed leave every value that a foreign key can reference.
func mayUpdateUniqueKey(changed *target) bool {
	schema := changed.table.GetSchema()
	return slices.ContainsFunc(schema.GetDeclaredKeys(), func(key *accesspath.Key) bool {
		return key.Descriptor.IsUnique && slices.ContainsFunc(key.Descriptor.Parts, func(part *pb.KeyPart) bool {
			column := schema.Descriptor.Columns[part.ColumnIndex]
			return slices.Contains(changed.assigned.Indexes, int(part.ColumnIndex)) || column.IsGenerated() || column.OnUpdateExpression != ""
		})
	})
}

// mayUpdateItself reports false only if no deletion from table can cascade to an update of it.
func mayUpdateItself(table *pb.Table) bool {
	return slices.ContainsFunc(table.ForeignKeys, func(key *pb.ForeignKey) bool {
		return key.OnDelete == pb.ReferentialAction_REFERENTIAL_ACTION_SET_NULL || key.OnUpdate.ChangesChildren()
	})
}

// matchesOneRow reports true only if matches has at most one row of table.
func matchesOneRow(matches *block, table *source) bool {
	constantSlots := findConstantSlots(matches, table)
	return matches.hasLimit && matches.limit <= 1 || slices.ContainsFunc(table.table.GetSchema().GetDeclaredKeys(), func(key *accesspath.Key) bool {
		return key.Descriptor.IsUnique && !slices.ContainsFunc(key.Descriptor.Parts, func(part *pb.KeyPart) bool {
			return part.Expression != "" || !constantSlots.Contains(table.columns[part.ColumnIndex].slot)
		})
	})
}

// runWrite runs plan, in the order of the target's primary key unless the statement has an ORDER BY or a LIMIT.
func (watcher *cascadeWatcher) runWrite(ctx *sql.Context, plan *Plan) (result types.OkResult, err error) {
	table, input := plan.write.getFirstTarget().table, plan.getRoot()
	table.WatchCascades(func(cascade sqltable.Cascade) error { return watcher.recordCascade(ctx, cascade) })
	if watcher.target != nil && len(watcher.matches.order) == 0 && !watcher.matches.hasLimit {
		input = &sort{input: input, keys: watcher.keys.primary, live: makeSlotList(getSlots(plan.query.outputs))}
	}
	if result, err = plan.write.changeRows(ctx, input, plan.row); err == nil {
		err = table.FinishCascades(ctx)
	}
	if err == nil && watcher.needsReplay {
		defer restoreWarnings(ctx, ctx.Warnings())
		err = watcher.checkReplay(ctx, plan.planner.countExaminedRows())
	}
	return result, err
}

func restoreWarnings(ctx *sql.Context, warnings []*sql.Warning) {
	ctx.ClearWarnings()
	for _, warning := range warnings {
		ctx.Session.Warn(warning)
	}
}

// recordRow adds the target's row, with the values that assignColumns has returned for it. watcher may be nil.
func (watcher *cascadeWatcher) recordRow(ctx *sql.Context, row, values sql.Row) error {
	if watcher == nil {
		return nil
	}
	encoded, err := watcher.keys.encodePosition(ctx, row)
	if err != nil {
		return err
	}
	matched := matchedRow{position: encoded, values: values, leadingValue: row[getFieldSlot(watcher.keys.primary[0].value)]}
	if bytes.Compare(encoded.primary, watcher.lastRow.primary) > 0 {
		watcher.lastRow = matched
	}
	watcher.rowIndexes[string(encoded.primary)], watcher.rows = len(watcher.rows), append(watcher.rows, matched)
	return watcher.memory.AddBytes(ctx, sqlmemory.EstimateRowBytes(matched.values)+sqlmemory.EntryBytes+int64(len(encoded.order)+2*len(encoded.primary)))
}

// skipLastRow records that an UPDATE has not changed the row of the last recordRow. watcher may be nil.
func (watcher *cascadeWatcher) skipLastRow() {
	if watcher != nil {
		watcher.rows[len(watcher.rows)-1].isSkipped = true
	}
}

// listCascadedSubqueries returns the outermost subqueries in root that read a table which a cascade can change.
func listCascadedSubqueries(root sql.Expression) (subqueries []sql.Expression) {
	if leaf, isSubquery := root.(interface{ listTables() []*source }); isSubquery && len(listCascadedTables(leaf.listTables())) > 0 {
		return []sql.Expression{root}
	}
	operands := root.Children()
	if test, isComparison := root.(interface{ ListLeftOperands() []sql.Expression }); isComparison {
		operands = test.ListLeftOperands()
	}
	for _, operand := range operands {
		subqueries = append(subqueries, listCascadedSubqueries(operand)...)
	}
	return subqueries
}

func (changed *target) mayAssignCascadedValue() bool {
	return slices.ContainsFunc(changed.assignments, func(current assignment) bool { return len(current.cascadedSubqueries) > 0 })
}

// assignColumns applies the assignments to row. With collectsValues, it returns the results that a cascade can change:
// that of an assignment, or those of its subqueries if the assignment is volatile.
func (changed *target) assignColumns(ctx *sql.Context, row sql.Row, collectsValues bool) (values sql.Row, _ error) {
	if !collectsValues {
		return nil, applyAssignments(ctx, changed.assignments, row)
	}
	for index, current := range changed.assignments {
		if current.isVolatile {
			for _, inner := range current.cascadedSubqueries {
				// The assignment reports the error, unless it skips the subquery.
				value, err := inner.Eval(ctx, row)
				values = append(values, value, err == nil)
			}
		}
		if err := applyAssignments(ctx, changed.assignments[index:index+1], row); err != nil {
			return nil, err
		}
		if !current.isVolatile && len(current.cascadedSubqueries) > 0 {
			values = append(values, row[current.slot])
		}
	}
	return values, nil
}

func (watcher *cascadeWatcher) recordCascade(ctx *sql.Context, cascade sqltable.Cascade) error {
	var changed *source
	for _, table := range watcher.tables {
		descriptor := table.table.GetSchema().Descriptor
		if descriptor.TableId != cascade.Table.TableId {
			continue
		}
		isRead := func(columnIndex int) bool {
			columnIndex = descriptor.FindColumn(cascade.Table.Columns[columnIndex].Name)
			return columnIndex < 0 || watcher.readSlots.Contains(table.columns[columnIndex].slot)
		}
		// The statement itself skips a row of the target that a cascade has deleted.
		isTarget := watcher.target != nil && table == watcher.target.source
		for index := 0; isTarget && index < len(cascade.ChangedColumns); index++ {
			watcher.changedTargetSlots.Add(table.columns[cascade.ChangedColumns[index]].slot)
		}
		changed, watcher.needsReplay = table, watcher.needsReplay || cascade.ChangedColumns == nil && !isTarget || slices.ContainsFunc(cascade.ChangedColumns, isRead)
	}
	switch {
	case watcher.target == nil && watcher.needsReplay:
		return sqlerror.NewNotSupported("a write whose cascade changes table %s, which it reads again for later rows; select the rows first, and insert them with VALUES", cascade.Table.Name)
	case watcher.target == nil || changed == nil:
		return nil
	}
	if watcher.histories[cascade.Table.TableId] == nil {
		watcher.histories[cascade.Table.TableId] = &tableHistory{table: changed, primaryKeys: makePrimaryKeys(ctx, changed)}
	}
	return watcher.histories[cascade.Table.TableId].addCascade(ctx, watcher, cascade)
}

// checkReplay fails unless the replay matches the recorded rows, with their values.
func (watcher *cascadeWatcher) checkReplay(ctx *sql.Context, examinedCount int64) error {
	for _, history := range watcher.histories {
		history.buildVersions(watcher)
	}
	watcher.replayBudget = baseReplayBudget + replayBudgetFactor*examinedCount
	replayed := &replay{watcher: watcher, histories: watcher.histories}
	if err := watcher.compareReplay(ctx, replayed); err != nil || !replayed.hasList {
		return err
	}
	// MySQL can also read the lists first, and the other subqueries for each row.
	return watcher.compareReplay(ctx, &replay{watcher: watcher, histories: watcher.histories, materializesLists: true})
}

func (watcher *cascadeWatcher) compareReplay(ctx *sql.Context, replayed *replay) error {
	isMatched, addedKeys := make([]bool, len(watcher.rows)), map[string]bool{}
	plan := bindPlan(ctx, watcher.environment, watcher.syntax, replayed)
	if replayed.visibilityCount == 0 {
		return nil
	}
	err := replayed.produceAllMatches(ctx, plan, func(encoded position, values sql.Row) error {
		switch index, isRecorded := watcher.findRow(encoded); {
		case !isRecorded && replayed.omitsConjunct:
			addedKeys[string(encoded.primary)] = true
			return watcher.memory.AddBytes(ctx, sqlmemory.EntryBytes+int64(len(encoded.primary)))
		case !isRecorded || !reflect.DeepEqual(values, watcher.rows[index].values):
			return errCascadeChangesResult
		default:
			isMatched[index] = true
			return nil
		}
	})
	if err == nil && len(addedKeys) > 0 {
		// The omitted conjunct may have rejected these rows. The cascades are not their cause if they also match without them.
		err = watcher.replayWithoutCascades(ctx, func(encoded position, _ sql.Row) error {
			delete(addedKeys, string(encoded.primary))
			return nil
		})
	}
	if err == nil && (len(addedKeys) > 0 || slices.Contains(isMatched, false)) {
		err = errCascadeChangesResult
	}
	if errors.Is(err, errCascadeChangesResult) && len(watcher.clockValues) > 0 {
		return watcher.compareAtFixedClock(ctx, replayed.materializesLists)
	}
	return err
}

func (watcher *cascadeWatcher) replayWithoutCascades(ctx *sql.Context, visit func(position, sql.Row) error) error {
	replayed := &replay{watcher: watcher}
	return replayed.produceMatches(ctx, bindPlan(ctx, watcher.environment, watcher.syntax, replayed), visit)
}

// compareAtFixedClock fails unless the replays with and without the cascades agree. SYSDATE has had other values for the recorded rows.
func (watcher *cascadeWatcher) compareAtFixedClock(ctx *sql.Context, materializesLists bool) error {
	expectedValues, matchedKeys := map[string]sql.Row{}, map[string]bool{}
	err := watcher.replayWithoutCascades(ctx, func(encoded position, values sql.Row) error {
		expectedValues[string(encoded.primary)] = values
		return watcher.memory.AddBytes(ctx, sqlmemory.EstimateRowBytes(values)+2*(sqlmemory.EntryBytes+int64(len(encoded.primary))))
	})
	if replayed := (&replay{watcher: watcher, histories: watcher.histories, materializesLists: materializesLists}); err == nil {
		err = replayed.produceAllMatches(ctx, bindPlan(ctx, watcher.environment, watcher.syntax, replayed), func(encoded position, values sql.Row) error {
			if expected, isExpected := expectedValues[string(encoded.primary)]; !isExpected || !reflect.DeepEqual(values, expected) {
				return errCascadeChangesResult
			}
			matchedKeys[string(encoded.primary)] = true
			return nil
		})
	}
	if err == nil && len(matchedKeys) < len(expectedValues) {
		return errCascadeChangesResult
	}
	return err
}

// findRow returns the number of recorded rows that precede encoded, and whether the next one has that position.
func (watcher *cascadeWatcher) findRow(encoded position) (index int, isRecorded bool) {
	if index, isRecorded = watcher.rowIndexes[string(encoded.primary)]; isRecorded && bytes.Equal(watcher.rows[index].order, encoded.order) {
		return index, true
	}
	index, _ = slices.BinarySearchFunc(watcher.rows, encoded, func(recorded matchedRow, encoded position) int {
		return cmp.Or(bytes.Compare(recorded.order, encoded.order), bytes.Compare(recorded.primary, encoded.primary))
	})
	return index, false
}

func (watcher *cascadeWatcher) hasReachedLimit() bool {
	return watcher.matches.hasLimit && int64(len(watcher.rows)) >= watcher.matches.limit
}

// hasArbitraryLimit reports whether a LIMIT without ORDER BY has ended the statement. MySQL may then have read the target by its primary key.
func (watcher *cascadeWatcher) hasArbitraryLimit() bool {
	return watcher.hasReachedLimit() && len(watcher.matches.order) == 0 && !watcher.keys.isSorted
}

// mayAddRow reports whether MySQL evaluates WHERE between its writes for a row at encoded that the statement has not matched.
func (watcher *cascadeWatcher) mayAddRow(encoded position) bool {
	if watcher.hasArbitraryLimit() {
		return bytes.Compare(encoded.primary, watcher.lastRow.primary) < 0
	}
	return !watcher.keys.isSorted && (!watcher.hasReachedLimit() || bytes.Compare(encoded.order, watcher.rows[len(watcher.rows)-1].order) < 0)
}
