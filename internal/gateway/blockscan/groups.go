package blockscan

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlmemory"
)

const (
	// maxGroupTableBytes is the size at which a worker passes its groups to the statement.
	maxGroupTableBytes = 64 << 20
	recentWordBits     = 10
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
	groupsByWord  map[uint64]int32
	groupsByBytes map[string]int32
	// recentWords is a direct-mapped cache of groupsByWord.
	recentWords [1 << recentWordBits]recentWord

	groups    []partialGroup
	firstRows block.Rows
	states    []aggregateState
	keyBytes  int
	// chargedBytes is the part of the worker's stateMemory that estimateBytes covers.
	chargedBytes int64
	buffer       []byte
	// groupIndexes has the group of each selected row of the batch.
	groupIndexes []int32
}

type recentWord struct {
	word    uint64
	group   int32
	isValid bool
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
	err := scan.reduceBatches(func(current *worker, selection []int32) error {
		if tables[current.index] == nil {
			tables[current.index] = scan.newGroupTable(current, grouping)
		}
		table := tables[current.index]
		if err := table.addRows(current, selection); err != nil || current.stateMemory.GetBytes() < min(scan.scaleLimit(maxGroupTableBytes), scan.spareBytes/int64(len(tables))) {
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
	table := &groupTable{groupsByWord: map[uint64]int32{}, groupsByBytes: map[string]int32{}}
	var computedKeys []Key
	for _, key := range grouping.Keys {
		if field := scan.findField(key.Value); field == noField {
			computedKeys = append(computedKeys, key)
		} else {
			table.keyFields, table.hasWordKey = append(table.keyFields, field), len(grouping.Keys) == 1 && scan.isWord(field)
		}
	}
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
	located := selection
	// Without keys, all elements of groupIndexes stay 0.
	if len(table.keyFields)+len(table.computedKeys.keys) == 0 {
		located = selection[:1]
	}
	for index, row := range located {
		group, err := table.findGroup(current, row)
		if err != nil {
			return err
		}
		if table.groupIndexes[index] = group; current.position+uint64(row) < table.groups[group].position {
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

// findGroup returns the group of a row of the worker's batch, which it adds if necessary.
func (table *groupTable) findGroup(current *worker, row int32) (_ int32, err error) {
	key := table.buffer[:0]
	for _, field := range table.keyFields {
		value := current.batch.Fields[field].At(int(row))
		if !table.hasWordKey || value == nil {
			key = keys.AppendField(key, value)
			continue
		}
		const fibonacciMultiplier = 0x9e3779b97f4a7c15
		word := binary.BigEndian.Uint64(value)
		recent := &table.recentWords[word*fibonacciMultiplier>>(64-recentWordBits)]
		if recent.word != word || !recent.isValid {
			group, isKnown := table.groupsByWord[word]
			if !isKnown {
				group = table.addGroup(current.batch, row, current.position+uint64(row))
				table.groupsByWord[word] = group
			}
			*recent = recentWord{word, group, true}
		}
		return recent.group, nil
	}
	if table.buffer, err = table.computedKeys.appendKeys(current, key, row); err != nil {
		return 0, err
	}
	group, isKnown := table.groupsByBytes[string(table.buffer)]
	if !isKnown {
		group = table.addGroup(current.batch, row, current.position+uint64(row))
		table.groupsByBytes[string(table.buffer)], table.keyBytes = group, table.keyBytes+len(table.buffer)
	}
	return group, nil
}

func (table *groupTable) mergeTable(other *groupTable) error {
	return cmp.Or(mergeGroups(table, other, table.groupsByWord, other.groupsByWord), mergeGroups(table, other, table.groupsByBytes, other.groupsByBytes))
}

func mergeGroups[Key comparable](table, other *groupTable, groupsByKey, otherGroupsByKey map[Key]int32) error {
	for key, otherGroup := range otherGroupsByKey {
		added := other.groups[otherGroup]
		group, isKnown := groupsByKey[key]
		if !isKnown {
			group = table.addGroup(&other.firstRows, added.firstRow, added.position)
			groupsByKey[key] = group
		} else if added.position < table.groups[group].position {
			table.setFirstRow(group, &other.firstRows, added.firstRow, added.position)
		}
		for index, state := range table.states {
			if err := state.mergeGroup(group, other.states[index], otherGroup); err != nil {
				return err
			}
		}
	}
	return nil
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
