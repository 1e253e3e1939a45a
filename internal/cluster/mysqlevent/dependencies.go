package mysqlevent

// A replica starts a transaction once it has committed the one that the GTID event names, and all before it. It still commits
// in the order of the log. That number is the last transaction with one of the same rows or unique values, as in MySQL's write sets.
// Foreign keys need no order, because the replica does not check them.

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

const (
	// A collision of slots only adds a dependency.
	writerSlotCount = 1 << 14
	// maxTrackedRowCount limits the time for a large transaction, which runs alone instead.
	maxTrackedRowCount = 1024
)

// dependencyTracker follows consecutive transactions.
type dependencyTracker struct {
	// lastWriters is indexed by the hash of a row key or a unique value.
	lastWriters []uint64
	// lastNumber is that of the last transaction with rows. Every later one depends on barrierNumber.
	lastNumber, barrierNumber uint64

	// These describe the open transaction.
	slots         []uint64
	rowCount      int
	before, after [][]byte
}

func (tracker *dependencyTracker) startTransaction() {
	tracker.slots, tracker.rowCount = tracker.slots[:0], 0
}

// addRow ignores a corrupt tuple, which fails the transaction later.
func (tracker *dependencyTracker) addRow(row RowChange) {
	if tracker.rowCount++; tracker.rowCount > maxTrackedRowCount {
		return
	}
	table, identity := row.Table, xxh3.Hash(row.Key)
	if table.hasRowID() {
		// A replica cannot tell equal rows apart.
		identity = xxh3.Hash(binary.BigEndian.AppendUint64(make([]byte, 0, 8), table.id))
	}
	if tracker.slots = append(tracker.slots, identity%writerSlotCount); len(table.uniqueIndexes) == 0 {
		return
	}
	splitTuple := func(fields [][]byte, tuple []byte) [][]byte {
		if tuple == nil {
			return fields[:0]
		} else if split, err := table.codec.SplitTuple(fields, row.Key, tuple); err == nil {
			return split
		}
		return nil
	}
	tracker.before, tracker.after = splitTuple(tracker.before, row.Before), splitTuple(tracker.after, row.After)
	released, taken := listChangedValues(row, tracker.before, tracker.after)
	for _, value := range append(released, taken...) {
		if value != "" {
			tracker.slots = append(tracker.slots, xxh3.HashString(value)%writerSlotCount)
		}
	}
}

// finishTransaction returns the number on which the transaction depends. With isBarrier, it runs alone.
func (tracker *dependencyTracker) finishTransaction(number uint64, isBarrier bool) (dependency uint64) {
	if tracker.lastWriters == nil {
		tracker.lastWriters = make([]uint64, writerSlotCount)
	}
	if number != tracker.lastNumber+1 {
		// The rows of the previous transaction are unknown, or it was a schema change.
		tracker.barrierNumber = number - 1
	}
	tracker.lastNumber, dependency = number, tracker.barrierNumber
	if isBarrier || tracker.rowCount > maxTrackedRowCount {
		tracker.barrierNumber = number
		return number - 1
	}
	for _, slot := range tracker.slots {
		dependency = max(dependency, tracker.lastWriters[slot])
	}
	for _, slot := range tracker.slots {
		tracker.lastWriters[slot] = number
	}
	// A repeated number finds its own writes, and those of later numbers.
	return min(dependency, number-1)
}
