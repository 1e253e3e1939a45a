package history

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// LengthBounds is what an operation has observed of a row's list. A missing row has length 0.
type LengthBounds struct {
	RowID    int
	Min, Max int
	// LastToken is the token at position Max, or 0 if it was not read.
	LastToken int64
}

// UnboundedLength is the Max of an observation that has only a lower bound.
const UnboundedLength = math.MaxInt32

// AppendOperation is a transaction that appends Token to the lists of some rows, or one that only reads.
type AppendOperation struct {
	Interval
	Outcome     Outcome
	Description string
	Token       int64
	// AppendedRowIDs is empty if the operation is known to have changed nothing.
	AppendedRowIDs []int
	// Observations precede the operation's own appends.
	Observations []LengthBounds
}

// CheckAppends requires that each operation took effect at one instant of its interval, on all its
// rows at once. An operation with an unknown outcome may take effect later, or never. finalLists gives
// the order of each row's appends, so the check needs no search.
func CheckAppends(operations []AppendOperation, finalLists map[int][]int64) error {
	graph := appendGraph{operations: operations, successors: make([][]int, len(operations)), writers: map[int][]int{}}
	isVisible, err := graph.addAppends(finalLists)
	if err != nil {
		return err
	}
	for index, operation := range operations {
		switch {
		case isVisible[index] && operation.Outcome == Failed:
			return fmt.Errorf("a failed operation is visible: %+v", operation)
		case !isVisible[index] && operation.Outcome == Succeeded && len(operation.AppendedRowIDs) > 0:
			return fmt.Errorf("an acknowledged write is lost: %+v", operation)
		case isVisible[index] || operation.Outcome == Succeeded:
			if err := graph.addObservations(index); err != nil {
				return err
			}
		}
	}
	return graph.checkOrder()
}

// appendGraph has an edge from each operation to those that must follow it.
type appendGraph struct {
	operations []AppendOperation
	successors [][]int
	// writers holds, by row, the indexes of the operations in the order of their tokens.
	writers map[int][]int
}

func (graph *appendGraph) addAppends(finalLists map[int][]int64) (isVisible []bool, err error) {
	indexByToken, visibleRowIDs := map[int64]int{}, map[int][]int{}
	for index, operation := range graph.operations {
		indexByToken[operation.Token] = index
	}
	for rowID, tokens := range finalLists {
		for position, token := range tokens {
			index, isKnown := indexByToken[token]
			if !isKnown {
				return nil, fmt.Errorf("row_id=%d holds token=%d, which no client sent", rowID, token)
			}
			if position > 0 {
				previous := graph.writers[rowID][position-1]
				graph.successors[previous] = append(graph.successors[previous], index)
			}
			graph.writers[rowID], visibleRowIDs[index] = append(graph.writers[rowID], index), append(visibleRowIDs[index], rowID)
		}
	}
	isVisible = make([]bool, len(graph.operations))
	for index, rowIDs := range visibleRowIDs {
		isVisible[index] = true
		if slices.Sort(rowIDs); !slices.Equal(rowIDs, slices.Sorted(slices.Values(graph.operations[index].AppendedRowIDs))) {
			return nil, fmt.Errorf("an operation is repeated or partial: it is visible in row_ids=%v: %+v", rowIDs, graph.operations[index])
		}
	}
	return isVisible, nil
}

func (graph *appendGraph) addObservations(index int) error {
	operation := graph.operations[index]
	for _, bounds := range operation.Observations {
		writers := graph.writers[bounds.RowID]
		if bounds.Min > len(writers) || bounds.LastToken != 0 && (bounds.Max == 0 || graph.operations[writers[bounds.Max-1]].Token != bounds.LastToken) {
			return fmt.Errorf("a read of %+v contradicts the final list: %+v", bounds, operation)
		}
		if bounds.Min > 0 {
			previous := writers[bounds.Min-1]
			graph.successors[previous] = append(graph.successors[previous], index)
		}
		if bounds.Max < len(writers) && writers[bounds.Max] != index {
			graph.successors[index] = append(graph.successors[index], writers[bounds.Max])
		}
	}
	return nil
}

// checkOrder gives each operation its earliest possible instant, in topological order.
func (graph *appendGraph) checkOrder() error {
	operations := graph.operations
	predecessorCounts := make([]int, len(operations))
	for _, successors := range graph.successors {
		for _, successor := range successors {
			predecessorCounts[successor]++
		}
	}
	// latestCallers holds the index of the operation with the latest call among each one and its predecessors.
	var ready, latestCallers []int
	for index, count := range predecessorCounts {
		if latestCallers = append(latestCallers, index); count == 0 {
			ready = append(ready, index)
		}
	}
	for ; len(ready) > 0; ready = ready[1:] {
		index := ready[0]
		latestCaller := operations[latestCallers[index]]
		if operations[index].Outcome == Succeeded && latestCaller.Call > operations[index].Return {
			return fmt.Errorf("the order contradicts real time: %+v precedes %+v", latestCaller, operations[index])
		}
		for _, successor := range graph.successors[index] {
			if latestCaller.Call > operations[latestCallers[successor]].Call {
				latestCallers[successor] = latestCallers[index]
			}
			if predecessorCounts[successor]--; predecessorCounts[successor] == 0 {
				ready = append(ready, successor)
			}
		}
	}
	var unordered []AppendOperation
	for index, count := range predecessorCounts {
		if count > 0 {
			unordered = append(unordered, operations[index])
		}
	}
	if len(unordered) == 0 {
		return nil
	}
	slices.SortFunc(unordered, func(left, right AppendOperation) int { return cmp.Compare(left.Return, right.Return) })
	return fmt.Errorf("the operations have no serial order; the first in or after a cycle: %+v", unordered[:min(len(unordered), 4)])
}
