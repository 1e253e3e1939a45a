package blockscan

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/encoding/block"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlmemory"
)

// Grouping is GROUP BY, or without keys the aggregation of all rows.
type Grouping struct {
	Items []Item
	// Keys include the arguments of the aggregates with DISTINCT.
	Keys       []Key
	Aggregates []Aggregate
	// FindGroup returns an accumulator for each aggregate, in the statement's group of Scan.Row. That is the row
	// at position, which is positive. The least position of a group's calls is that of its first row. Calls do not overlap.
	FindGroup func(ctx *sql.Context, position uint64) ([]Accumulator, error)
}

// groupTable holds the partial groups of one worker. It compares the keys that are columns by their stored bytes, so several
// of its groups, such as 'a' and 'A', may belong to one group of the statement.
type groupTable struct {
	keyFields    []int
	computedKeys keyEncoder
	// hasWordKey is set if the only key is a word. Its values other than NULL are then in groupsByWord.
	hasWordKey    bool
	groupsByWord  wordTable
	groupsByBytes map[string]int32
	// truncatedField is noField unless all computed keys are results of scalar.FindTruncatedColumn for that word.
	truncatedField int

	groups    []partialGroup
	firstRows block.Rows
	states    []aggregateState
	keyBytes  int
	// chargedBytes is the part of the worker's stateMemory that estimateBytes covers.
	chargedBytes     int64
	buffer, batchKey []byte
	// groupIndexes has the group of each selected row of the batch.
	groupIndexes []int32
}

type partialGroup struct {
	position uint64
	// index is that in groupTable.groups and in each state, and firstRow that in groupTable.firstRows.
	index, firstRow int32
}

// AggregateRows adds the selected rows to the statement's groups.
func (scan *Scan) AggregateRows(ctx *sql.Context, grouping *Grouping) error {
	scan.startScan(ctx)
	defer scan.finishScan()
	var flushMutex sync.Mutex
	tables := make([]*groupTable, len(scan.workers.all))
	newTable := func(owner *worker) *groupTable {
		// A flush evaluates the expressions that a table copies.
		flushMutex.Lock()
		defer flushMutex.Unlock()
		return scan.newGroupTable(owner, grouping)
	}
	err := scan.reduceBatches(func(current *worker, selection []int32) error {
		if tables[current.index] == nil {
			tables[current.index] = newTable(current)
		}
		table := tables[current.index]
		if err := table.addRows(current, selection); err != nil || !current.isStateFull() {
			return err
		}
		flushMutex.Lock()
		defer flushMutex.Unlock()
		defer current.stateMemory.ReleaseAll(current.ctx)
		tables[current.index] = nil
		return scan.flushGroups(table, grouping)
	})
	tables = slices.DeleteFunc(tables, func(table *groupTable) bool { return table == nil })
	for ; len(tables) > 1 && err == nil; tables = tables[:(len(tables)+1)/2] {
		err = scan.runOnWorkers(len(tables)/2, func(_ *worker, index int) error { return tables[index].mergeTable(tables[len(tables)-1-index]) })
	}
	if err != nil || len(tables) == 0 {
		return err
	}
	return scan.flushGroups(tables[0], grouping)
}

func (scan *Scan) newGroupTable(owner *worker, grouping *Grouping) *groupTable {
	table := &groupTable{groupsByWord: newWordTable(), groupsByBytes: map[string]int32{}}
	var computedKeys []Key
	for _, key := range grouping.Keys {
		if field := scan.findField(key.Value); field == noField {
			computedKeys = append(computedKeys, key)
		} else {
			table.keyFields, table.hasWordKey = append(table.keyFields, field), len(grouping.Keys) == 1 && scan.isWord(field)
		}
	}
	table.truncatedField = scan.findTruncatedField(computedKeys, grouping.Items)
	table.computedKeys = scan.newKeyEncoder(computedKeys, grouping.Items)
	for _, aggregate := range grouping.Aggregates {
		table.states = append(table.states, newAggregateState(owner, aggregate, grouping.Items))
	}
	return table
}

func (table *groupTable) estimateBytes() int64 {
	groupBytes := sqlmemory.EntryBytes
	for _, state := range table.states {
		groupBytes += state.getGroupBytes()
	}
	return int64(len(table.groups)*groupBytes + table.keyBytes + table.firstRows.GetSizeBytes())
}

func (table *groupTable) addGroup(rows *block.Rows, row int32, position uint64) int32 {
	index := int32(len(table.groups))
	table.groups = append(table.groups, partialGroup{index: index})
	table.setFirstRow(index, rows, row, position)
	for _, state := range table.states {
		state.addGroup()
	}
	return index
}

func (table *groupTable) setFirstRow(group int32, rows *block.Rows, row int32, position uint64) {
	table.groups[group].position, table.groups[group].firstRow = position, int32(table.firstRows.Len())
	appendRow(&table.firstRows, rows, int(row))
}

func (table *groupTable) addRows(current *worker, selection []int32) (err error) {
	table.groupIndexes = slices.Grow(table.groupIndexes[:0], len(selection))[:len(selection)]
	locatedCount, err := table.findGroups(current, selection)
	if err != nil {
		return err
	}
	for index, row := range selection[:locatedCount] {
		if group := table.groupIndexes[index]; current.position+uint64(row) < table.groups[group].position {
			table.setFirstRow(group, current.batch, row, current.position+uint64(row))
		}
	}
	for _, state := range table.states {
		if err := state.addRows(current, selection, table.groupIndexes); err != nil {
			return err
		}
	}
	addedBytes := table.estimateBytes() - table.chargedBytes
	table.chargedBytes += addedBytes
	return current.stateMemory.AddBytes(current.ctx, addedBytes)
}

func (table *groupTable) mergeTable(other *groupTable) (err error) {
	for _, entry := range other.groupsByWord.entries {
		if entry.isUsed && err == nil {
			added := other.groups[entry.group]
			err = table.mergeGroup(table.findWordGroup(entry.word, &other.firstRows, added.firstRow, added.position), other, added)
		}
	}
	for key, group := range other.groupsByBytes {
		if added := other.groups[group]; err == nil {
			err = table.mergeGroup(table.findBytesGroup([]byte(key), &other.firstRows, added.firstRow, added.position), other, added)
		}
	}
	return err
}

func (table *groupTable) mergeGroup(group int32, other *groupTable, added partialGroup) (err error) {
	if added.position < table.groups[group].position {
		table.setFirstRow(group, &other.firstRows, added.firstRow, added.position)
	}
	for index := 0; index < len(table.states) && err == nil; index++ {
		err = table.states[index].mergeGroup(group, other.states[index], added.index)
	}
	return err
}

// flushGroups adds the groups of table, which it invalidates, to those of the statement.
func (scan *Scan) flushGroups(table *groupTable, grouping *Grouping) error {
	// The workers have the warnings of the keys.
	ctx, _ := scalar.WithWarningList(scan.ctx)
	output, loaded := evaluator{scan: scan, ctx: ctx, row: scan.Row}, inputs{scan.listAllFields(), grouping.Items}
	defer output.documentMemory.ReleaseAll(ctx)
	slices.SortFunc(table.groups, func(left, right partialGroup) int { return cmp.Compare(left.position, right.position) })
	for _, group := range table.groups {
		if scan.taskContext.Err() != nil {
			return context.Cause(scan.taskContext)
		}
		if err := output.loadRow(&loaded, &table.firstRows, int(group.firstRow)); err != nil {
			return err
		}
		accumulators, err := grouping.FindGroup(ctx, group.position)
		for index := 0; index < len(accumulators) && err == nil; index++ {
			err = table.states[index].flushGroup(&output, group.index, accumulators[index])
		}
		if err != nil {
			return err
		}
	}
	return nil
}
