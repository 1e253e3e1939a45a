package query

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlmemory"
)

// window computes one window function. It returns the rows in the order of PARTITION BY and ORDER BY.
type window struct {
	input operator
	call  *windowCall
	live  slotList
}

func (window *window) describePlan(*sql.Context) (string, []operator) {
	return fmt.Sprintf("Window %s, %s", window.call.name, window.call.formatKeys()), []operator{window.input}
}

func (window *window) produceRows(ctx *sql.Context, row sql.Row, emit func() error) error {
	var memory sqlmemory.Reservation
	defer memory.ReleaseAll(ctx)
	var entries []sortEntry
	// prefixLengths has, by position, the length of the part of a key that is PARTITION BY.
	var prefixLengths []int
	// localKeys replace, by position, the keys of instantKeys after the sort.
	var localKeys [][]byte
	err := window.input.produceRows(ctx, row, func() error {
		key, _, err := appendKeys(ctx, nil, window.call.partition, row)
		if prefixLengths = append(prefixLengths, len(key)); err == nil {
			key, _, err = appendKeys(ctx, key, window.call.order, row)
		}
		keyLength := len(key)
		if window.call.instantKeys != nil && err == nil {
			localKeys, keyLength = append(localKeys, key), 2*keyLength
			key, _, err = appendKeys(ctx, nil, window.call.instantKeys, row)
		}
		if err != nil {
			return err
		}
		saved, err := window.live.keepRow(ctx, row, &memory, keyLength)
		entries = append(entries, sortEntry{key, saved, len(entries)})
		return err
	})
	sortEntries(entries)
	for index := 0; index < len(entries) && localKeys != nil; index++ {
		entries[index].key = localKeys[entries[index].position]
	}
	if err == nil && window.call.hasUncertainOrder && !slices.IsSortedFunc(entries, func(left, right sortEntry) int { return bytes.Compare(left.key, right.key) }) {
		return sqlerror.NewNotSupported("%s over a TIMESTAMP in the hour that the time zone repeats, beside a join to a constant row; order by UNIX_TIMESTAMP of the column", strings.ToUpper(window.call.name))
	}
	for len(entries) > 0 && err == nil {
		prefix := entries[0].key[:prefixLengths[entries[0].position]]
		rowCount := slices.IndexFunc(entries, func(entry sortEntry) bool { return !bytes.HasPrefix(entry.key, prefix) })
		if rowCount < 0 {
			rowCount = len(entries)
		}
		err = (&partition{window: window, ctx: ctx, row: row, entries: entries[:rowCount]}).emitRows(emit)
		entries = entries[rowCount:]
	}
	return err
}

// partition is the state of a window function in one partition.
type partition struct {
	*window
	ctx     *sql.Context
	row     sql.Row
	entries []sortEntry

	// The rows in [peerStart, peerEnd) have the values of ORDER BY of the first one or, in a repeated hour, lesser ones.
	current, peerStart, peerEnd int
	// rankStart is the first of the adjacent rows that equal the current one, and rankCount the number of such sequences so far.
	rankStart, rankCount int
	// greatestKeys is nil unless MIN or MAX has a RANGE frame over local times. It has, for each row, the greatest key up to that row.
	greatestKeys [][]byte
	// accumulator has seen the rows in [accumulatedStart, accumulatedEnd), and returned result for them.
	accumulator                      accumulator
	accumulatedStart, accumulatedEnd int
	result                           any
	// memory is that of accumulator.
	memory sqlmemory.Reservation
}

func (partition *partition) emitRows(emit func() error) error {
	defer partition.memory.ReleaseAll(partition.ctx)
	if call := partition.call; call.instantKeys != nil && call.needsOrderedLocalTimes() &&
		!slices.IsSortedFunc(partition.entries, func(left, right sortEntry) int { return bytes.Compare(left.key, right.key) }) {
		return sqlerror.NewNotSupported("%s over this frame in the hour that the time zone repeats; order by UNIX_TIMESTAMP of the column", strings.ToUpper(call.name))
	}
	if call := partition.call; call.instantKeys != nil && call.isRange && call.isExtreme() {
		var greatest []byte
		for _, entry := range partition.entries {
			greatest = slices.MaxFunc([][]byte{greatest, entry.key}, bytes.Compare)
			partition.greatestKeys = append(partition.greatestKeys, greatest)
		}
	}
	for index, entry := range partition.entries {
		if partition.current = index; index == 0 || !bytes.Equal(partition.entries[index-1].key, entry.key) {
			partition.rankStart, partition.rankCount = index, partition.rankCount+1
		}
		if index == partition.peerEnd {
			partition.peerStart = index
			for partition.peerEnd < len(partition.entries) && bytes.Compare(partition.entries[partition.peerEnd].key, entry.key) <= 0 {
				partition.peerEnd++
			}
		}
		value, err := partition.computeValue()
		if err != nil {
			return err
		}
		partition.loadRow(index)[partition.call.output.slot] = value
		if err := emit(); err != nil {
			return err
		}
	}
	return nil
}

func (partition *partition) loadRow(index int) sql.Row {
	partition.live.restoreRow(partition.row, partition.entries[index].row)
	return partition.row
}

func (partition *partition) computeValue() (any, error) {
	call, rowCount, current := partition.call, len(partition.entries), partition.current
	switch call.name {
	case "row_number":
		return uint64(current + 1), nil
	case "rank":
		return uint64(partition.rankStart + 1), nil
	case "dense_rank":
		return uint64(partition.rankCount), nil
	case "percent_rank":
		return float64(partition.peerStart) / float64(max(rowCount-1, 1)), nil
	case "cume_dist":
		return float64(partition.peerEnd) / float64(rowCount), nil
	case "ntile":
		// The first largeCount buckets have one more row than the others.
		size, largeCount := rowCount/int(call.count), rowCount%int(call.count)
		if current < largeCount*(size+1) {
			return uint64(current/(size+1) + 1), nil
		}
		return uint64((current-largeCount)/size + 1), nil
	case "lag":
		return partition.evaluateAt(current-int(call.count), 0, rowCount)
	case "lead":
		return partition.evaluateAt(current+int(call.count), 0, rowCount)
	}
	start, err := partition.findBound(call.start, current, partition.peerStart)
	if err != nil {
		return nil, err
	}
	end, err := partition.findBound(call.end, current+1, partition.findPeerEnd())
	switch {
	case err != nil:
		return nil, err
	case call.aggregate != nil:
		return partition.aggregateFrame(start, max(start, end))
	case call.name == "last_value":
		return partition.evaluateAt(end-1, start, end)
	}
	return partition.evaluateAt(start+int(call.count)-1, start, end)
}

// findPeerEnd returns peerEnd, except for MIN and MAX. MySQL reads their frame again for each row, and stops at the first greater local time.
func (partition *partition) findPeerEnd() int {
	if partition.greatestKeys == nil {
		return partition.peerEnd
	}
	end, _ := slices.BinarySearchFunc(partition.greatestKeys, partition.entries[partition.current].key, func(greatest, current []byte) int {
		return cmp.Or(bytes.Compare(greatest, current), -1)
	})
	return end
}

// evaluateAt returns the call's value for a row in [start, end), and otherwise its fallback.
func (partition *partition) evaluateAt(index, start, end int) (value any, err error) {
	if start <= index && index < end {
		return partition.call.value.Eval(partition.ctx, partition.loadRow(index))
	}
	if partition.call.fallback != nil {
		value, err = partition.call.fallback.Eval(partition.ctx, partition.loadRow(partition.current))
	}
	return value, err
}

// findBound returns the index of a frame's first row, or that after its last. rowIndex and peerIndex
// are the results for CURRENT ROW.
func (partition *partition) findBound(bound frameBound, rowIndex, peerIndex int) (index int, err error) {
	switch {
	case bound.kind == ast.UnboundedPreceding:
		return 0, nil
	case bound.kind == ast.UnboundedFollowing:
		return len(partition.entries), nil
	case !partition.call.isRange:
		return min(max(rowIndex+int(bound.rowOffset), 0), len(partition.entries)), nil
	case bound.kind == ast.CurrentRow:
		return peerIndex, nil
	}
	key, row := partition.call.order[0], partition.loadRow(partition.current)
	if value, err := key.value.Eval(partition.ctx, row); value == nil || err != nil {
		return peerIndex, err
	}
	if row[bound.valueSlot], err = bound.value.Eval(partition.ctx, row); err != nil {
		return 0, err
	}
	index, _ = slices.BinarySearchFunc(partition.entries, 0, func(entry sortEntry, _ int) int {
		partition.live.restoreRow(row, entry.row)
		isAfter, comparisonError := sql.EvaluateCondition(partition.ctx, bound.isAfter, row)
		if comparisonError != nil {
			err = comparisonError
		} else if value, _ := key.value.Eval(partition.ctx, row); value == nil {
			isAfter = key.isDescending
		} else if isAfter == nil {
			// The bound is outside the range of dates.
			isAfter = bound.kind == ast.ExprPreceding
		}
		if isAfter == true {
			return 1
		}
		return -1
	})
	return index, err
}

// aggregateFrame continues the last aggregation if the frame has only grown at its end.
func (partition *partition) aggregateFrame(start, end int) (_ any, err error) {
	if partition.accumulator == nil || start != partition.accumulatedStart || end < partition.accumulatedEnd {
		partition.accumulatedStart, partition.accumulatedEnd = start, start
		partition.memory.ReleaseAll(partition.ctx)
		if partition.accumulator, err = partition.call.aggregate.newAccumulator(partition.ctx, &partition.memory); err == nil {
			err = partition.ctx.Err()
		}
	} else if end == partition.accumulatedEnd {
		return partition.result, nil
	}
	for ; partition.accumulatedEnd < end && err == nil; partition.accumulatedEnd++ {
		err = partition.accumulator.Update(partition.ctx, partition.loadRow(partition.accumulatedEnd))
	}
	if err == nil {
		partition.result, err = partition.accumulator.Eval(partition.ctx)
	}
	return partition.result, err
}
