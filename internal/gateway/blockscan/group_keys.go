package blockscan

import (
	"bytes"
	"encoding/binary"

	"github.com/dolthub/go-mysql-server/sql/expression"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/sqlengine/scalar"
)

func (scan *Scan) findTruncatedField(computedKeys []Key, items []Item) int {
	found := noField
	for index, key := range computedKeys {
		for _, item := range items {
			if column, isColumn := key.Value.(*expression.GetField); isColumn && column.Index() == item.Slot {
				key.Value = item.Value
			}
		}
		field := scan.findField(scalar.FindTruncatedColumn(key.Value))
		if index > 0 && field != found {
			return noField
		}
		found = field
	}
	return found
}

func (table *groupTable) findWordGroup(word uint64, rows *block.Rows, row int32, position uint64) int32 {
	if entry := table.groupsByWord.findEntry(word); entry.isUsed {
		return entry.group
	}
	group := table.addGroup(rows, row, position)
	table.groupsByWord.addWord(word, group)
	return group
}

func (table *groupTable) findBytesGroup(key []byte, rows *block.Rows, row int32, position uint64) int32 {
	group, isKnown := table.groupsByBytes[string(key)]
	if !isKnown {
		group = table.addGroup(rows, row, position)
		table.groupsByBytes[string(key)], table.keyBytes = group, table.keyBytes+len(key)
	}
	return group
}

// findBatchKey reports whether all selected rows are known to have the computed keys to which it sets batchKey.
func (table *groupTable) findBatchKey(current *worker, selection []int32) (isShared bool, err error) {
	if table.truncatedField == noField || current.batch.Fields[table.truncatedField].HasNull() {
		return len(table.computedKeys.keys) == 0, nil
	}
	leastRow, greatestRow := findExtremeRows(&current.batch.Fields[table.truncatedField], selection)
	if table.batchKey, err = table.computedKeys.appendKeys(current, table.batchKey[:0], leastRow); err == nil {
		table.buffer, err = table.computedKeys.appendKeys(current, table.buffer[:0], greatestRow)
	}
	return bytes.Equal(table.batchKey, table.buffer), err
}

// findGroups sets groupIndexes, and adds the missing groups. The rows after the first locatedCount are in the group of the first.
func (table *groupTable) findGroups(current *worker, selection []int32) (locatedCount int, _ error) {
	batch, groups := current.batch, table.groupIndexes
	hasBatchKey, err := table.findBatchKey(current, selection)
	if err != nil {
		return 0, err
	}
	if hasBatchKey && len(table.keyFields) == 0 {
		group := table.findBytesGroup(table.batchKey, batch, selection[0], current.position+uint64(selection[0]))
		for index := range groups {
			groups[index] = group
		}
		return 1, nil
	}
	for index, row := range selection {
		if table.hasWordKey {
			if value := batch.Fields[table.keyFields[0]].At(int(row)); value != nil {
				groups[index] = table.findWordGroup(binary.BigEndian.Uint64(value), batch, row, current.position+uint64(row))
				continue
			}
		}
		key := table.buffer[:0]
		for _, field := range table.keyFields {
			key = keys.AppendField(key, batch.Fields[field].At(int(row)))
		}
		if hasBatchKey {
			key = append(key, table.batchKey...)
		} else if key, err = table.computedKeys.appendKeys(current, key, row); err != nil {
			return 0, err
		}
		table.buffer, groups[index] = key, table.findBytesGroup(key, batch, row, current.position+uint64(row))
	}
	return len(selection), nil
}
