package history

// The check sweeps one row's calls and returns in time order, and keeps every state that the row can be
// in. A statement is linearized only when its return forces that. Porcupine, which is the reference in
// the tests, does not finish on a hot row with 20 concurrent statements and dozens of unknown outcomes.

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

const (
	// unreadVersion stands for every version that no later Select returns.
	unreadVersion Version = math.MinInt64
	// maxPendingCount statements of one row may be in progress at a time.
	maxPendingCount = 256
	maxStateCount   = 1 << 20
)

// applyStatement is the sequential specification of one row.
func applyStatement(current Version, statement *Statement) (isLegal bool, next Version) {
	if statement.Kind == Select {
		return statement.Version == current, current
	}
	isNoOp := current == Absent && (statement.Kind == Update || statement.Kind == Delete) ||
		current != Absent && statement.Kind == Insert
	if isNoOp {
		return statement.IsNoOp, current
	}
	return !statement.IsNoOp, statement.Version
}

func checkLinearizability(history *History) error {
	statementsByRow := map[int64][]Statement{}
	for _, statement := range history.Statements {
		if statement.Outcome == Succeeded || statement.Outcome == Unknown && statement.Kind != Select {
			statementsByRow[statement.RowID] = append(statementsByRow[statement.RowID], statement)
		}
	}
	for _, rowID := range slices.Sorted(maps.Keys(statementsByRow)) {
		finalRead := Statement{Interval: history.FinalRead, Kind: Select, RowID: rowID, Version: getVersion(history.FinalVersions, rowID), Outcome: Succeeded}
		if err := checkRow(getVersion(history.InitialVersions, rowID), append(statementsByRow[rowID], finalRead)); err != nil {
			return err
		}
	}
	return nil
}

type rowState struct {
	version Version
	// isLinearized is indexed like rowSweep.pending.
	isLinearized [maxPendingCount / 8]byte
}

func (state *rowState) hasSlot(slot int) bool { return state.isLinearized[slot/8]&(1<<(slot%8)) != 0 }

func (state *rowState) toggleSlot(slot int) { state.isLinearized[slot/8] ^= 1 << (slot % 8) }

// spareCounts counts the writes with an unknown outcome whose version nobody read. Such a write can
// matter only by deleting or creating the row, at any time after its call.
type spareCounts struct{ deleteCount, createCount int }

// stateSet holds for each state the least numbers of spares that reach it.
type stateSet map[rowState][]spareCounts

func (states stateSet) addState(state rowState, used spareCounts) (isNew bool) {
	for _, other := range states[state] {
		if other.deleteCount <= used.deleteCount && other.createCount <= used.createCount {
			return false
		}
	}
	states[state] = append(states[state], used)
	return true
}

type rowSweep struct {
	states stateSet
	// pending holds the statements in progress, and nil in a free slot.
	pending []*Statement
	spares  spareCounts
	// firstReadReturns holds each version that is read, and futureReadCounts its Selects that are yet to be called.
	firstReadReturns map[Version]time.Duration
	futureReadCounts map[Version]int
}

type rowEvent struct {
	time      time.Duration
	isReturn  bool
	statement *Statement
}

func checkRow(initial Version, statements []Statement) error {
	sweep := &rowSweep{states: stateSet{{version: initial}: {{}}}, firstReadReturns: map[Version]time.Duration{}, futureReadCounts: map[Version]int{}}
	for _, event := range sweep.listEvents(statements) {
		statement := event.statement
		switch {
		case event.isReturn:
			sweep.finishStatement(slices.Index(sweep.pending, statement))
		case statement.Outcome == Succeeded:
			sweep.startStatement(statement)
		case statement.Kind == Delete:
			sweep.spares.deleteCount++
		case statement.Kind != Update:
			sweep.spares.createCount++
		}
		if len(sweep.states) == 0 {
			return fmt.Errorf("%w: no order explains %+v", ErrNotLinearizable, *statement)
		}
		if len(sweep.states) > maxStateCount || len(sweep.pending) == maxPendingCount {
			return fmt.Errorf("%w: state_count=%d pending_count=%d at %+v", ErrCheckTooLarge, len(sweep.states), len(sweep.pending), *statement)
		}
	}
	return nil
}

// listEvents turns an unknown outcome into a success if a Select has returned its version.
func (sweep *rowSweep) listEvents(statements []Statement) []rowEvent {
	for _, read := range statements {
		if read.Kind == Select && read.Version != Absent {
			if first, isRead := sweep.firstReadReturns[read.Version]; !isRead || read.Return < first {
				sweep.firstReadReturns[read.Version] = read.Return
			}
			sweep.futureReadCounts[read.Version]++
		}
	}
	var calls, returns []rowEvent
	for _, statement := range statements {
		if readReturn, isRead := sweep.firstReadReturns[statement.Version]; isRead && statement.Outcome == Unknown {
			statement.Outcome, statement.Return = Succeeded, max(statement.Call, readReturn)
		}
		if calls = append(calls, rowEvent{statement.Call, false, &statement}); statement.Outcome == Succeeded {
			returns = append(returns, rowEvent{statement.Return, true, &statement})
		}
	}
	// At equal times, the calls come first.
	return slices.SortedStableFunc(slices.Values(append(calls, returns...)), func(left, right rowEvent) int { return cmp.Compare(left.time, right.time) })
}

func (sweep *rowSweep) startStatement(statement *Statement) {
	if slot := slices.Index(sweep.pending, nil); slot >= 0 {
		sweep.pending[slot] = statement
	} else {
		sweep.pending = append(sweep.pending, statement)
	}
	if statement.Kind == Select && statement.Version != Absent {
		sweep.futureReadCounts[statement.Version]--
	}
	states := stateSet{}
	for state, usages := range sweep.states {
		for _, used := range usages {
			states.addState(sweep.enterVersion(state, state.version), used)
		}
	}
	sweep.states = states
}

func isReadOnly(statement *Statement) bool { return statement.Kind == Select || statement.IsNoOp }

// enterVersion linearizes every statement that only observes version, which excludes no later order.
func (sweep *rowSweep) enterVersion(state rowState, version Version) rowState {
	for slot, statement := range sweep.pending {
		if statement != nil && isReadOnly(statement) && !state.hasSlot(slot) {
			if isLegal, _ := applyStatement(version, statement); isLegal {
				state.toggleSlot(slot)
			}
		}
	}
	if state.version = version; version != Absent && sweep.futureReadCounts[version] == 0 {
		state.version = unreadVersion
	}
	return state
}

// finishStatement keeps the states in which the statement is linearized, after any other pending writes.
func (sweep *rowSweep) finishStatement(finishedSlot int) {
	type node struct {
		state rowState
		used  spareCounts
	}
	var queue []node
	visited, finished := stateSet{}, stateSet{}
	visitState := func(state rowState, used spareCounts) {
		if state.hasSlot(finishedSlot) {
			state.toggleSlot(finishedSlot)
			finished.addState(state, used)
		} else if sweep.futureReadCounts[state.version] == 0 && visited.addState(state, used) {
			// A version that a later Select returns must not be overwritten.
			queue = append(queue, node{state, used})
		}
	}
	for state, usages := range sweep.states {
		for _, used := range usages {
			visitState(state, used)
		}
	}
	for ; len(queue) > 0 && len(finished) <= maxStateCount; queue = queue[1:] {
		state, used := queue[0].state, queue[0].used
		for _, slot := range sweep.listWriteSlots(state) {
			if isLegal, version := applyStatement(state.version, sweep.pending[slot]); isLegal {
				next := state
				next.toggleSlot(slot)
				visitState(sweep.enterVersion(next, version), used)
			}
		}
		if state.version != Absent && used.deleteCount < sweep.spares.deleteCount {
			visitState(sweep.enterVersion(state, Absent), spareCounts{used.deleteCount + 1, used.createCount})
		} else if state.version == Absent && used.createCount < sweep.spares.createCount {
			visitState(sweep.enterVersion(state, unreadVersion), spareCounts{used.deleteCount, used.createCount + 1})
		}
	}
	sweep.states, sweep.pending[finishedSlot] = finished, nil
}

// listWriteSlots returns the writes that may come next. Those of one kind whose versions nobody reads
// are interchangeable, so the one that returns first stands for all.
func (sweep *rowSweep) listWriteSlots(state rowState) (slots []int) {
	firstSlots := map[StatementKind]int{}
	for slot, statement := range sweep.pending {
		if statement == nil || isReadOnly(statement) || state.hasSlot(slot) {
			continue
		}
		if _, isRead := sweep.firstReadReturns[statement.Version]; isRead {
			slots = append(slots, slot)
		} else if first, isKnown := firstSlots[statement.Kind]; !isKnown || statement.Return < sweep.pending[first].Return {
			firstSlots[statement.Kind] = slot
		}
	}
	return slices.AppendSeq(slots, maps.Values(firstSlots))
}
