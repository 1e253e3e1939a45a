package query

// A statement does not read its own cascades. MySQL does, if it evaluates a subquery again or reads a further row to insert.

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
)

// cascadeWatcher fails a statement whose cascade for one row changes what it reads for another.
type cascadeWatcher struct {
	target *source
	// tables are the stored tables that MySQL reads after it has changed a row.
	tables []*source
	// conjuncts has, for some of them, conditions that each row that matters satisfies.
	conjuncts map[*source][]*predicate
	readSlots sql.ColSet
}

// watchInsertion follows the binding of a statement that has target as its first table.
func (binder *binder) watchInsertion(bound *insertion) {
	if bound.isSingleRowInsert || !bound.options.IsReplace && bound.inserted == nil {
		return
	}
	watcher := &cascadeWatcher{target: bound.source, readSlots: binder.readSlots}
	// MySQL buffers the rows of a query that reads the target.
	if tables := binder.tables[1:]; bound.query == nil || !containsTable(tables, bound.source) {
		watcher.addTables(tables)
	}
	if bound.query != nil {
		for _, table := range watcher.tables {
			watcher.readSlots = watcher.readSlots.Union(table.slots)
		}
	}
	binder.setWatcher(watcher)
}

// watchSubqueries follows the binding of an UPDATE or a DELETE. MySQL may read all rows of a join first, and turns a conjunct with EXISTS or IN into one.
func (binder *binder) watchSubqueries(names scope) {
	target := names.tables[0]
	if len(names.tables) > 1 || len(binder.subqueries) == 0 || matchesOneRow(names.block, target) {
		return
	}
	watcher := &cascadeWatcher{target: target, conjuncts: map[*source][]*predicate{}, readSlots: binder.readSlots}
	for _, inner := range binder.subqueries {
		body, isBlock := inner.body.(*block)
		if isBlock {
			watcher.addConjuncts(&body.from, nil)
		}
		isJoined := isBlock && body.isSelectProjectJoin() && !names.block.hasLimit && len(names.block.order) == 0 &&
			slices.ContainsFunc(names.block.from.conjuncts, func(conjunct *predicate) bool { return getTestedSubquery(conjunct) == inner })
		if inner.outerSlots.Intersects(target.slots) && !isJoined {
			watcher.addTables(inner.tables)
		}
	}
	binder.setWatcher(watcher)
}

// getTestedSubquery returns nil unless conjunct is EXISTS or IN.
func getTestedSubquery(conjunct *predicate) *subquery {
	switch test := conjunct.Expression.(type) {
	case *existence:
		return test.subquery
	case *membership:
		return test.subquery
	}
	return nil
}

// matchesOneRow reports true only if matches, a query of table, has at most one row.
func matchesOneRow(matches *block, table *source) bool {
	constantSlots := findConstantSlots(matches, table)
	return matches.hasLimit && matches.limit <= 1 || slices.ContainsFunc(table.table.GetSchema().GetDeclaredKeys(), func(key *accesspath.Key) bool {
		return key.Descriptor.IsUnique && !slices.ContainsFunc(key.Descriptor.Parts, func(part *pb.KeyPart) bool {
			return part.Expression != "" || !constantSlots.Contains(table.columns[part.ColumnIndex].slot)
		})
	})
}

func (binder *binder) setWatcher(watcher *cascadeWatcher) {
	if len(watcher.tables) > 0 {
		binder.watcher = watcher
	}
}

// addTables omits those that no cascade can change.
func (watcher *cascadeWatcher) addTables(tables []*source) {
	for _, table := range tables {
		if table.table != nil && !table.table.IsPast() && len(table.table.GetSchema().Descriptor.ForeignKeys) > 0 {
			watcher.tables = append(watcher.tables, table)
		}
	}
}

// addConjuncts records those of group, and outerConjuncts, which filter the view or derived table that has group as its FROM.
func (watcher *cascadeWatcher) addConjuncts(group *joinGroup, outerConjuncts []*predicate) {
	conjuncts := slices.Concat(group.conjuncts, outerConjuncts)
	for _, member := range group.sources {
		if watcher.conjuncts[member] = conjuncts; member.group != nil {
			watcher.addConjuncts(member.group, nil)
		} else if member.derived != nil && member.commonTable == nil {
			// A selected column keeps its slot.
			if body, isBlock := member.derived.body.(*block); isBlock && body.isSelectProjectJoin() {
				watcher.addConjuncts(&body.from, conjuncts)
			}
		}
	}
}

func (watcher *cascadeWatcher) checkCascade(cascade sqltable.Cascade) error {
	for _, table := range watcher.tables {
		descriptor := table.table.GetSchema().Descriptor
		isRead := func(columnIndex int) bool {
			columnIndex = descriptor.FindColumn(cascade.Table.Columns[columnIndex].Name)
			return columnIndex < 0 || watcher.readSlots.Contains(table.columns[columnIndex].slot)
		}
		if descriptor.TableId == cascade.Table.TableId && (cascade.ChangedColumns == nil || slices.ContainsFunc(cascade.ChangedColumns, isRead)) &&
			!slices.ContainsFunc(cascade.KeyPaths, func(keys []*pb.ForeignKey) bool { return watcher.followsKeys(table, keys) }) {
			return sqlerror.NewNotSupported("a write whose cascade changes table %s, which it reads again for later rows; select the rows first, and write them by their primary key", descriptor.Name)
		}
	}
	return nil
}

// followsKeys reports whether the statement reads only those rows of table that reference the target's current row through keys.
// The cascade for one row then changes nothing that is read for another.
func (watcher *cascadeWatcher) followsKeys(table *source, keys []*pb.ForeignKey) bool {
	if len(keys) == 0 {
		return false
	}
	return watcher.joinsOnKey(table, keys[0], watcher.target) || slices.ContainsFunc(watcher.tables, func(parent *source) bool {
		return watcher.joinsOnKey(table, keys[0], parent) && watcher.followsKeys(parent, keys[1:])
	})
}

func (watcher *cascadeWatcher) joinsOnKey(child *source, key *pb.ForeignKey, parent *source) bool {
	if !catalog.IsSameTable(key.Parent, parent.table.GetSchema().Descriptor.GetTableName()) {
		return false
	}
	hasColumn := func(operand sql.Expression, table *source, name string) bool {
		columnIndex := table.table.GetSchema().Descriptor.FindColumn(name)
		return columnIndex >= 0 && getColumnSlot(operand) == table.columns[columnIndex].slot
	}
	for position, name := range key.ColumnNames {
		if !slices.ContainsFunc(watcher.conjuncts[child], func(conjunct *predicate) bool {
			own, other := conjunct.splitEquality(child.slots)
			return own != nil && hasColumn(own, child, name) && hasColumn(other, parent, key.ParentColumnNames[position])
		}) {
			return false
		}
	}
	return true
}
