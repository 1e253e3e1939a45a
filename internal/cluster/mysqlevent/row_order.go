package mysqlevent

// A transaction's versions have no order, and a replica checks the unique indexes after each row. Deletions therefore come
// first and insertions last. An update that takes a unique value follows the one that releases it. Where such updates form
// a cycle, as in an exchange of two values, one of them is split into a deletion and an insertion.

import (
	"bytes"
	"cmp"
	"iter"
	"math/big"
	"slices"

	"rangefill/internal/encoding/rowcodec"
)

// maxSortedBytes limits the rows that are sorted in memory. Beyond it, every update of a unique value is split.
const maxSortedBytes = 16 << 20

// getRowsType returns 0 for a row that has not changed.
func (row RowChange) getRowsType() Type {
	switch {
	case row.Before == nil && row.After != nil:
		return typeWriteRows
	case row.Before != nil && row.After == nil:
		return typeDeleteRows
	case !bytes.Equal(row.Before, row.After):
		return typeUpdateRows
	}
	return 0
}

// uniqueUpdates are the updates that change a unique value.
type uniqueUpdates struct {
	// isSplit and isSorted are bitmaps, indexed by the position of a change in its sequence.
	isSplit, isSorted big.Int
	sorted            []uniqueUpdate
}

func (encoder *Encoder) addOrderedRows(changes iter.Seq[RowChange]) (err error) {
	var rowCounts [typeDeleteRows + 1]int
	candidateCount := 0
	for row := range changes {
		rowsType := row.getRowsType()
		if rowsType != 0 {
			encoder.dependencies.addRow(row)
		}
		if rowCounts[rowsType]++; rowsType == typeUpdateRows && len(row.Table.uniqueIndexes) > 0 {
			candidateCount++
		}
	}
	var updates uniqueUpdates
	if candidateCount > 1 {
		err = updates.collectUpdates(changes)
	}
	for _, rowsType := range [...]Type{typeDeleteRows, typeUpdateRows, typeWriteRows} {
		if err == nil && (rowCounts[rowsType] > 0 || updates.isSplit.Sign() != 0) {
			err = encoder.addRowsOfType(rowsType, changes, &updates)
		}
	}
	return err
}

func (encoder *Encoder) addRowsOfType(rowsType Type, changes iter.Seq[RowChange], updates *uniqueUpdates) (err error) {
	position := 0
	for row := range changes {
		isSelected := row.getRowsType() == rowsType && updates.isSorted.Bit(position) == 0
		if updates.isSplit.Bit(position) != 0 {
			isSelected = rowsType != typeUpdateRows
		}
		if position++; isSelected {
			if err = encoder.addRow(rowsType, row, false); err != nil {
				break
			}
		}
	}
	for index := 0; rowsType == typeUpdateRows && index < len(updates.sorted) && err == nil; index++ {
		err = encoder.addRow(rowsType, updates.sorted[index].RowChange, updates.sorted[index].hasPredecessor)
	}
	return err
}

// uniqueUpdate is a node of the graph of dependencies.
type uniqueUpdate struct {
	RowChange
	position int
	// successors are the indexes of the updates that take a value that this one releases.
	successors []int
	// predecessorCount decreases during the sort.
	predecessorCount int
	hasPredecessor   bool
}

func (updates *uniqueUpdates) collectUpdates(changes iter.Seq[RowChange]) error {
	var nodes []uniqueUpdate
	var before, after [][]byte
	var takenValues [][]string
	releasers, position, sizeBytes := map[string]int{}, -1, 0
	for row := range changes {
		if position++; row.getRowsType() != typeUpdateRows || len(row.Table.uniqueIndexes) == 0 {
			continue
		}
		var beforeError, afterError error
		before, beforeError = row.Table.codec.SplitTuple(before, row.Key, row.Before)
		after, afterError = row.Table.codec.SplitTuple(after, row.Key, row.After)
		if err := cmp.Or(beforeError, afterError); err != nil {
			return row.Table.describeRowError(row.Key, err)
		}
		released, taken := listChangedValues(row, before, after)
		if len(released) == 0 {
			continue
		}
		updates.isSplit.SetBit(&updates.isSplit, position, 1)
		const nodeBytes = 256
		if sizeBytes += nodeBytes + len(row.Key) + len(row.Before) + len(row.After); sizeBytes <= maxSortedBytes {
			for _, value := range released {
				releasers[value] = len(nodes)
			}
			row = RowChange{row.Table, bytes.Clone(row.Key), bytes.Clone(row.Before), bytes.Clone(row.After)}
			nodes, takenValues = append(nodes, uniqueUpdate{RowChange: row, position: position}), append(takenValues, taken)
		}
	}
	if sizeBytes > maxSortedBytes {
		return nil
	}
	for taker, values := range takenValues {
		for _, value := range values {
			if releaser, isReleased := releasers[value]; isReleased && value != "" {
				nodes[releaser].successors = append(nodes[releaser].successors, taker)
				nodes[taker].predecessorCount++
				nodes[taker].hasPredecessor = true
			}
		}
	}
	updates.sortTopologically(nodes)
	return nil
}

// listChangedValues returns the old and the new value of each unique index in which they differ. A row that does not exist has no fields.
func listChangedValues(row RowChange, before, after [][]byte) (released, taken []string) {
	for _, index := range row.Table.uniqueIndexes {
		if len(before) > 0 && len(after) > 0 && !slices.ContainsFunc(index.GetColumnIndexes(), func(columnIndex uint32) bool {
			return !bytes.Equal(before[columnIndex], after[columnIndex]) || (before[columnIndex] == nil) != (after[columnIndex] == nil)
		}) {
			continue
		}
		if oldValue, newValue := computeUniqueValue(index, row.Key, before), computeUniqueValue(index, row.Key, after); oldValue != newValue {
			released, taken = append(released, oldValue), append(taken, newValue)
		}
	}
	return released, taken
}

// computeUniqueValue returns "" if the row does not exist, has a NULL in the index, or has no entry. Any other result begins with the index's keyspace.
func computeUniqueValue(index *rowcodec.IndexEncoder, key []byte, fields [][]byte) string {
	if len(fields) == 0 {
		return ""
	}
	if entry, err := index.AppendEntry(nil, key, fields); err == nil {
		if value, hasNull := index.GetUniquePrefix(entry); !hasNull {
			return string(value)
		}
	}
	return ""
}

// sortTopologically moves nodes from isSplit to sorted. If all that remain have a predecessor, the first of them stays split.
func (updates *uniqueUpdates) sortTopologically(nodes []uniqueUpdate) {
	var ready []int
	for index, node := range nodes {
		if node.predecessorCount == 0 {
			ready = append(ready, index)
		}
	}
	releaseValues := func(node uniqueUpdate) {
		for _, successor := range node.successors {
			if nodes[successor].predecessorCount--; nodes[successor].predecessorCount == 0 {
				ready = append(ready, successor)
			}
		}
	}
	drainReady := func() {
		for ; len(ready) > 0; ready = ready[1:] {
			node := nodes[ready[0]]
			updates.isSplit.SetBit(&updates.isSplit, node.position, 0)
			updates.isSorted.SetBit(&updates.isSorted, node.position, 1)
			updates.sorted = append(updates.sorted, node)
			releaseValues(node)
		}
	}
	drainReady()
	for index := range nodes {
		if nodes[index].predecessorCount > 0 {
			// The count never becomes 0 again.
			nodes[index].predecessorCount = -1
			releaseValues(nodes[index])
			drainReady()
		}
	}
}
