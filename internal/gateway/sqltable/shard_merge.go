package sqltable

// A Reader merges the shards of an ordered path by keeping its started scans sorted by their current keys. It starts all
// spans with the same values together, so every key of a later span follows those of the started ones.

import (
	"bytes"
	"slices"
)

// maxMergedPageBytes is the size to which the pages of all shards may grow together.
const maxMergedPageBytes = 16 << 20

// mustStartNextShard reports whether the next span starts together with the previous one, although the batch is full.
func (reader *Reader) mustStartNextShard() bool {
	path := reader.path
	// A lookup that is read to its end would otherwise take several round trips.
	isCompleteLookup := path.IsRestricted() && path.RowLimit == 0 && !reader.options.MayStopEarly
	return (path.NeedsMerge() || isCompleteLookup && len(reader.scans) < maxConcurrentScans) &&
		path.HaveSameValues(reader.lastSpan, reader.spans[selectValue(path.IsReverse, len(reader.spans)-1, 0)])
}

// compareScans orders the exhausted scans first, and the others in reading order.
func (reader *Reader) compareScans(left, right *spanScan) int {
	keyspace := reader.path.Key.Keyspace
	order := bytes.Compare(keyspace.TrimPrefix(left.key), keyspace.TrimPrefix(right.key))
	return selectValue(reader.path.IsReverse && left.key != nil && right.key != nil, -order, order)
}

// reorderFirstScan restores the order of the scans after the first has advanced.
func (reader *Reader) reorderFirstScan() {
	first, others := reader.scans[0], reader.scans[1:]
	if len(others) > 0 && reader.compareScans(first, others[0]) > 0 {
		precedingCount, _ := slices.BinarySearchFunc(others, first, reader.compareScans)
		reader.scans[copy(reader.scans, others[:precedingCount])] = first
	}
}
