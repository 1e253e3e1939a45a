package blockscan

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/dolthub/go-mysql-server/sql/expression"

	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/scalar"
)

// getZeroWord returns the word of 0 in an integer or decimal column. Any other word exceeds it by the value, in units of the last digit.
func getZeroWord(column *rowcodec.Column) uint64 {
	if column.Descriptor.Kind == pb.ColumnKind_COLUMN_KIND_UNSIGNED {
		return 0
	}
	return signedZeroWord
}

var signedZeroWord = binary.BigEndian.Uint64(rowcodec.AppendInteger(nil, 0))

// arithmetic computes a scalar.FixedPoint for the rows of a batch.
type arithmetic struct {
	*scalar.FixedPoint
	fields []int
	// indexes are those of the rows of the last selection whose value is not NULL.
	indexes []int32
}

// computeValues returns one value for each element of indexes, or false.
func (arithmetic *arithmetic) computeValues(current *worker, selection []int32) ([]int64, bool) {
	indexes := append(arithmetic.indexes[:0], current.allRows[:len(selection)]...)
	for _, field := range arithmetic.fields {
		if values := &current.batch.Fields[field]; values.HasNull() {
			indexes = slices.DeleteFunc(indexes, func(index int32) bool { return values.At(int(selection[index])) == nil })
		}
	}
	arithmetic.indexes = indexes
	return arithmetic.ComputeValues(len(indexes), func(column *expression.GetField, values []int64) bool {
		field := current.scan.findField(column)
		if !current.scan.isWord(field) {
			return false
		}
		words, zeroWord, signs := &current.batch.Fields[field], getZeroWord(current.scan.getColumn(field)), int64(0)
		for position, index := range indexes {
			values[position] = int64(binary.BigEndian.Uint64(words.At(int(selection[index]))) - zeroWord)
			signs |= values[position]
		}
		return zeroWord != 0 || signs >= 0
	})
}

// arithmeticSelector serves a result of scalar.SplitFixedPointComparison.
type arithmeticSelector struct {
	rowSelector
	difference arithmetic
	// matchCounts has 1 for each sign of the difference that is selected.
	matchCounts [3]int
}

func (selector *arithmeticSelector) selectRows(current *worker, candidates []int32) ([]int32, error) {
	differences, isComputed := selector.difference.computeValues(current, candidates)
	if !isComputed {
		return selector.rowSelector.selectRows(current, candidates)
	}
	selection, count := selector.difference.indexes, 0
	for position, difference := range differences {
		selection[count] = candidates[selection[position]]
		count += selector.matchCounts[cmp.Compare(difference, 0)+1]
	}
	return selection[:count], nil
}

// arithmeticSumState is SUM or AVG of arithmetic. The batches for which that fails go to the buffers.
type arithmeticSumState struct {
	*bufferState
	argument arithmetic
	sums     []wordSum
	// unions has the OR of each group's values.
	unions []int64
}

func (state *arithmeticSumState) addGroup() {
	state.bufferState.addGroup()
	state.sums, state.unions = appendState(state.sums), appendState(state.unions)
}

func (state *arithmeticSumState) addRows(current *worker, selection, groups []int32) error {
	values, isComputed := state.argument.computeValues(current, selection)
	if !isComputed {
		return state.bufferState.addRows(current, selection, groups)
	}
	for position, index := range state.argument.indexes {
		state.sums[groups[index]].addSum(wordSum{count: 1, low: uint64(values[position]) + signedZeroWord})
		state.unions[groups[index]] |= values[position]
	}
	return nil
}

func (state *arithmeticSumState) mergeGroup(group int32, other aggregateState, otherGroup int32) error {
	added := other.(*arithmeticSumState)
	state.sums[group].addSum(added.sums[otherGroup])
	state.unions[group] |= added.unions[otherGroup]
	return state.bufferState.mergeGroup(group, added.bufferState, otherGroup)
}

func (state *arithmeticSumState) flushGroup(output *evaluator, group int32, target Accumulator) error {
	scale := state.argument.Scale
	if state.argument.IsProduct && state.unions[group] == 0 {
		scale = 0
	}
	return cmp.Or(state.sums[group].addToBuffer(target, signedZeroWord, scale), state.bufferState.flushGroup(output, group, target))
}
