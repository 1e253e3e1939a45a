package blockscan

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/sqlengine/scalar"
)

// Accumulator computes an aggregate of one group of the statement. Eval may be followed by further calls of Update.
type Accumulator interface {
	Update(ctx *sql.Context, row sql.Row) error
	Eval(ctx *sql.Context) (any, error)
}

// Counter is the Accumulator of a COUNT without DISTINCT. That of any other such aggregate is a scalar.MergeableBuffer.
type Counter interface{ AddCount(rowCount int64) }

// Aggregate is a call of an aggregate function.
type Aggregate struct {
	Arguments []sql.Expression
	// Function is nil for COUNT, and otherwise mergeable.
	Function   *scalar.Aggregate
	IsDistinct bool
}

// aggregateState is the state of one aggregate in each group of a groupTable.
type aggregateState interface {
	addGroup()
	getGroupBytes() int
	// addRows adds the row selection[i] of the worker's batch to the group groups[i].
	addRows(current *worker, selection, groups []int32) error
	// mergeGroup adds a group of the same aggregate in another table.
	mergeGroup(group int32, other aggregateState, otherGroup int32) error
	// flushGroup adds a group, whose first row is in output, to target.
	flushGroup(output *evaluator, group int32, target Accumulator) error
}

func newAggregateState(owner *worker, aggregate Aggregate, items []Item) aggregateState {
	if aggregate.IsDistinct {
		return distinctState{}
	} else if len(aggregate.Arguments) == 0 {
		return &countState{field: noField}
	}
	scan, argument := owner.scan, aggregate.Arguments[0]
	field := scan.findField(argument)
	if aggregate.Function == nil {
		return &countState{field: field, argument: scalar.CopyExpression(argument), inputs: scan.findInputs(items, argument)}
	}
	switch name := aggregate.Function.FunctionName(); {
	case aggregate.Function.GetOrderingZone() != nil:
	case name == "min" && scan.isWord(field):
		return &extremumState{field: field, inversion: math.MaxUint64}
	case name == "max" && scan.isWord(field):
		return &extremumState{field: field}
	}
	var summand *scalar.FixedPoint
	if name := aggregate.Function.FunctionName(); name == "sum" || name == "avg" {
		if summand = scalar.NewFixedPoint(owner.ctx, aggregate.Function.Children()[0]); summand != nil && scan.isWord(field) {
			return &sumState{field: field, zeroWord: getZeroWord(scan.getColumn(field)), scale: summand.Scale}
		}
	}
	buffers := &bufferState{owner: owner, function: aggregate.Function.CopyAggregate(), inputs: scan.findInputs(items, argument)}
	if summand != nil && len(buffers.inputs.items) == 0 {
		return &arithmeticSumState{bufferState: buffers, argument: arithmetic{FixedPoint: summand, fields: buffers.inputs.fields}}
	}
	return buffers
}

// distinctState is empty, because all rows of a partial group have the same arguments.
type distinctState struct{}

func (distinctState) addGroup()                                     {}
func (distinctState) getGroupBytes() int                            { return 0 }
func (distinctState) addRows(*worker, []int32, []int32) error       { return nil }
func (distinctState) mergeGroup(int32, aggregateState, int32) error { return nil }

func (distinctState) flushGroup(output *evaluator, _ int32, target Accumulator) error {
	return target.Update(output.ctx, output.row)
}

type countState struct {
	// argument is nil for COUNT(*).
	argument sql.Expression
	field    int
	inputs   inputs
	counts   []int64
}

func (state *countState) addGroup()    { state.counts = appendState(state.counts) }
func (*countState) getGroupBytes() int { return 8 }

// appendState adds a zero element. The initial capacity keeps the states of two workers out of one cache line.
func appendState[State any](states []State) []State {
	const initialCapacity = 32
	if states == nil {
		states = make([]State, 0, initialCapacity)
	}
	var added State
	return append(states, added)
}

func (state *countState) addRows(current *worker, selection, groups []int32) error {
	counts := state.counts
	switch {
	case state.argument == nil && len(counts) == 1:
		counts[0] += int64(len(groups))
	case state.argument == nil:
		for _, group := range groups {
			counts[group]++
		}
	case state.field != noField:
		for index, row := range selection {
			if current.batch.Fields[state.field].At(int(row)) != nil {
				counts[groups[index]]++
			}
		}
	default:
		for index, row := range selection {
			if err := current.loadRow(&state.inputs, current.batch, int(row)); err != nil {
				return err
			}
			if value, err := state.argument.Eval(current.ctx, current.row); err != nil {
				return err
			} else if value != nil {
				counts[groups[index]]++
			}
		}
	}
	return nil
}

func (state *countState) mergeGroup(group int32, other aggregateState, otherGroup int32) error {
	state.counts[group] += other.(*countState).counts[otherGroup]
	return nil
}

func (state *countState) flushGroup(_ *evaluator, group int32, target Accumulator) error {
	target.(Counter).AddCount(state.counts[group])
	return nil
}

// sumState is SUM or AVG of a column whose word is zeroWord plus its value, in units of its last digit.
type sumState struct {
	field    int
	zeroWord uint64
	scale    int
	sums     []wordSum
}

// wordSum is the 128-bit sum of count words.
type wordSum struct{ count, high, low uint64 }

func (sum *wordSum) addSum(added wordSum) {
	low, carry := bits.Add64(sum.low, added.low, 0)
	sum.count, sum.high, sum.low = sum.count+added.count, sum.high+added.high+carry, low
}

func (state *sumState) addGroup()    { state.sums = appendState(state.sums) }
func (*sumState) getGroupBytes() int { return 24 }

func (state *sumState) addRows(current *worker, selection, groups []int32) error {
	values, sums := &current.batch.Fields[state.field], state.sums
	for index, row := range selection {
		if value := values.At(int(row)); value != nil {
			sums[groups[index]].addSum(wordSum{count: 1, low: binary.BigEndian.Uint64(value)})
		}
	}
	return nil
}

func (state *sumState) mergeGroup(group int32, other aggregateState, otherGroup int32) error {
	state.sums[group].addSum(other.(*sumState).sums[otherGroup])
	return nil
}

func (state *sumState) flushGroup(_ *evaluator, group int32, target Accumulator) error {
	return state.sums[group].addToBuffer(target, state.zeroWord, state.scale)
}

func (sum *wordSum) addToBuffer(target Accumulator, zeroWord uint64, scale int) error {
	if sum.count == 0 {
		return nil
	}
	excessHigh, excessLow := bits.Mul64(sum.count, zeroWord)
	low, borrow := bits.Sub64(sum.low, excessLow, 0)
	return target.(scalar.MergeableBuffer).AddSum(int64(sum.count), int64(sum.high-excessHigh-borrow), low, scale)
}

// extremumState is MAX of a word, or MIN if inversion has all bits set.
type extremumState struct {
	field     int
	inversion uint64
	extrema   []extremum
}

type extremum struct {
	invertedWord uint64
	hasValue     bool
}

func (current *extremum) addExtremum(added extremum) {
	*current = extremum{max(current.invertedWord, added.invertedWord), added.hasValue || current.hasValue}
}

func (state *extremumState) addGroup()    { state.extrema = appendState(state.extrema) }
func (*extremumState) getGroupBytes() int { return 16 }

func (state *extremumState) addRows(current *worker, selection, groups []int32) error {
	values, extrema := &current.batch.Fields[state.field], state.extrema
	for index, row := range selection {
		if value := values.At(int(row)); value != nil {
			extrema[groups[index]].addExtremum(extremum{binary.BigEndian.Uint64(value) ^ state.inversion, true})
		}
	}
	return nil
}

func (state *extremumState) mergeGroup(group int32, other aggregateState, otherGroup int32) error {
	state.extrema[group].addExtremum(other.(*extremumState).extrema[otherGroup])
	return nil
}

func (state *extremumState) flushGroup(output *evaluator, group int32, target Accumulator) (err error) {
	scan, found := output.scan, state.extrema[group]
	if !found.hasValue {
		return nil
	}
	slot := &output.row[scan.FirstSlot+scan.ColumnIndexes[state.field]]
	defer func(firstValue any) { *slot = firstValue }(*slot)
	if *slot, err = scan.getColumn(state.field).DecodeField(rowcodec.AppendUnsigned(nil, found.invertedWord^state.inversion)); err != nil {
		return err
	}
	return target.Update(output.ctx, output.row)
}

// bufferState serves any mergeable aggregate.
type bufferState struct {
	owner    *worker
	function *scalar.Aggregate
	inputs   inputs
	buffers  []scalar.MergeableBuffer
}

func (state *bufferState) addGroup() {
	state.buffers = append(state.buffers, state.function.NewChargedBuffer(state.owner.ctx, &state.owner.stateMemory).(scalar.MergeableBuffer))
}

func (*bufferState) getGroupBytes() int { return 320 }

func (state *bufferState) addRows(current *worker, selection, groups []int32) (err error) {
	for index := 0; index < len(selection) && err == nil; index++ {
		if err = current.loadRow(&state.inputs, current.batch, int(selection[index])); err == nil {
			state.buffers[groups[index]].SetPosition(current.position + uint64(selection[index]))
			err = state.buffers[groups[index]].Update(current.ctx, current.row)
		}
	}
	return err
}

func (state *bufferState) mergeGroup(group int32, other aggregateState, otherGroup int32) error {
	return state.buffers[group].MergeBuffer(other.(*bufferState).buffers[otherGroup])
}

func (state *bufferState) flushGroup(_ *evaluator, group int32, target Accumulator) error {
	return target.(scalar.MergeableBuffer).MergeBuffer(state.buffers[group])
}
