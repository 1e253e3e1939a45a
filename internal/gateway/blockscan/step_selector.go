package blockscan

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/sqlengine/scalar"
)

// stepSelector serves a condition on one word for which scalar.IsStepFunction holds. All words between two evaluated
// ones of the same step have their result, so few rows are evaluated.
type stepSelector struct {
	rowTest
	selection []int32
	// marks has 0 for a candidate that is in no interval.
	marks []byte
	// intervals ascend, and have one element for each step that has been seen.
	intervals []wordInterval
	// nullResult is nil until a NULL has been evaluated.
	nullResult *wordInterval
}

const (
	rejectedMark, selectedMark = 1, 2
	// Up to this number of intervals, a pass over the batch for each is faster than a search for each row.
	maxScannedIntervalCount = 6
)

type wordInterval struct {
	// low and high are inclusive.
	low, high uint64
	step      int
	// matchCount is 1 if the condition is true, and otherwise 0.
	matchCount int
}

// findInterval returns nil if no interval contains word. Its search has no branch that depends on word.
func findInterval(intervals []wordInterval, word uint64) *wordInterval {
	index := 0
	for count := len(intervals); count > 1; count -= count >> 1 {
		_, isBelow := bits.Sub64(word, intervals[index+count>>1].low, 0)
		index += count >> 1 & int(isBelow-1)
	}
	if index < len(intervals) && word-intervals[index].low <= intervals[index].high-intervals[index].low {
		return &intervals[index]
	}
	return nil
}

func (selector *stepSelector) selectRows(current *worker, candidates []int32) (_ []int32, err error) {
	selector.selection = slices.Grow(selector.selection[:0], len(candidates))
	values, selection, count := &current.batch.Fields[selector.inputs.fields[0]], selector.selection[:len(candidates)], 0
	if words, _, isUniform := values.GetUniform(); isUniform && len(selector.intervals) <= maxScannedIntervalCount && selector.markRows(words, candidates) {
		for index, row := range candidates {
			selection[count] = row
			count += int(selector.marks[index] / selectedMark)
		}
		return selection[:count], nil
	}
	hasExtremes := false
	for _, row := range candidates {
		found := selector.nullResult
		if value := values.At(int(row)); value != nil {
			found = findInterval(selector.intervals, binary.BigEndian.Uint64(value))
		}
		if found == nil {
			if !hasExtremes {
				hasExtremes, err = true, selector.evaluateExtremes(current, candidates)
			}
			if err == nil {
				found, err = selector.evaluateRow(current, row)
			}
			if err != nil {
				return nil, err
			}
		}
		selection[count] = row
		count += found.matchCount
	}
	return selection[:count], nil
}

// markRows sets marks, and reports whether each candidate is in an interval.
func (selector *stepSelector) markRows(words []byte, candidates []int32) bool {
	marks := slices.Grow(selector.marks[:0], len(candidates))[:len(candidates)]
	clear(marks)
	for _, interval := range selector.intervals {
		low, length, mark := interval.low, interval.high-interval.low, byte(rejectedMark+interval.matchCount)
		for index, row := range candidates {
			offset := int(row) * rowcodec.FixedFieldBytes
			marks[index] |= mark * byte(toInteger(binary.BigEndian.Uint64(words[offset:offset+rowcodec.FixedFieldBytes])-low <= length))
		}
	}
	selector.marks = marks
	return bytes.IndexByte(marks, 0) < 0
}

// findExtremeRows returns those of rows that have the least and the greatest word. It ignores NULLs, unless all are.
func findExtremeRows(values *block.Vector, rows []int32) (leastRow, greatestRow int32) {
	leastRow, greatestRow = rows[0], rows[0]
	least, greatest := ^uint64(0), uint64(0)
	for _, row := range rows {
		value := values.At(int(row))
		if value == nil {
			continue
		}
		word := binary.BigEndian.Uint64(value)
		if word < least {
			leastRow, least = row, word
		}
		if word >= greatest {
			greatestRow, greatest = row, word
		}
	}
	return leastRow, greatestRow
}

// evaluateExtremes keeps a sorted column from extending an interval with each row.
func (selector *stepSelector) evaluateExtremes(current *worker, candidates []int32) error {
	leastRow, greatestRow := findExtremeRows(&current.batch.Fields[selector.inputs.fields[0]], candidates)
	_, leastErr := selector.evaluateRow(current, leastRow)
	_, greatestErr := selector.evaluateRow(current, greatestRow)
	return cmp.Or(leastErr, greatestErr)
}

// evaluateRow records and returns the result for one row.
func (selector *stepSelector) evaluateRow(current *worker, row int32) (*wordInterval, error) {
	result := new(wordInterval)
	if isSelected, err := selector.testRow(current, row); err != nil {
		return nil, err
	} else if isSelected {
		result.matchCount = 1
	}
	value := current.batch.Fields[selector.inputs.fields[0]].At(int(row))
	if value == nil {
		selector.nullResult = result
	} else if step, err := scalar.FindStep(current.ctx, selector.condition, current.row); err == nil {
		// An error concerns a constant on which this row's result does not depend.
		word := binary.BigEndian.Uint64(value)
		index, isKnown := slices.BinarySearchFunc(selector.intervals, step, func(known wordInterval, step int) int { return known.step - step })
		if !isKnown {
			selector.intervals = slices.Insert(selector.intervals, index, wordInterval{word, word, step, result.matchCount})
		}
		known := &selector.intervals[index]
		known.low, known.high = min(known.low, word), max(known.high, word)
	}
	return result, nil
}
