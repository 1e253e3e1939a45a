package history

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// getSnapshotReads returns the first read of each row that the transaction had not yet written.
func (transaction Transaction) getSnapshotReads() map[int64]Version {
	reads, isAccessed := map[int64]Version{}, map[int64]bool{}
	for _, access := range transaction.Accesses {
		if !access.IsWrite && !isAccessed[access.RowID] {
			reads[access.RowID] = access.Version
		}
		isAccessed[access.RowID] = true
	}
	return reads
}

// getFinalWrites returns the last version that the transaction wrote to each row.
func (transaction Transaction) getFinalWrites() map[int64]Version {
	writes := map[int64]Version{}
	for _, access := range transaction.Accesses {
		if access.IsWrite {
			writes[access.RowID] = access.Version
		}
	}
	return writes
}

// checkRepeatableReads checks that each read returns the transaction's previous access to the row.
func (transaction Transaction) checkRepeatableReads() error {
	current := map[int64]Version{}
	for _, access := range transaction.Accesses {
		if expected, exists := current[access.RowID]; exists && !access.IsWrite && access.Version != expected {
			return fmt.Errorf("%w: row_id=%d version=%d, expected %d in transaction %+v", ErrSnapshotIsolation, access.RowID, access.Version, expected, transaction)
		}
		current[access.RowID] = access.Version
	}
	return nil
}

// checkSnapshotIsolation looks for an order of all start and commit events that agrees with real
// time, and in which each transaction reads the last version committed before its start. The
// constraints form a graph, and the order exists if and only if the graph has no cycle. Write skew
// is allowed. The reads of failed transactions must come from one snapshot too.
func checkSnapshotIsolation(history *History) error {
	transactions := append(slices.Clone(history.Transactions), makeFinalTransaction(history))
	isRead := map[rowVersion]bool{}
	for _, read := range listReads(history) {
		isRead[read] = true
	}
	// writers and overwriters map a version to the committed transaction that wrote or replaced it.
	writers, overwriters := map[rowVersion]int{}, map[rowVersion]int{}
	for index, transaction := range transactions {
		if err := transaction.checkRepeatableReads(); err != nil {
			return err
		}
		reads, writes := transaction.getSnapshotReads(), transaction.getFinalWrites()
		isCommitted := transaction.Outcome == Succeeded
		for rowID, version := range writes {
			isCommitted = isCommitted || isRead[rowVersion{rowID, version}]
		}
		if !isCommitted {
			continue
		}
		for rowID, version := range writes {
			replaced := rowVersion{rowID, reads[rowID]}
			if other, exists := overwriters[replaced]; exists {
				return fmt.Errorf("%w: lost update of row_id=%d by %+v and %+v", ErrSnapshotIsolation, rowID, transactions[other], transaction)
			}
			writers[rowVersion{rowID, version}], overwriters[replaced] = index, index
		}
	}

	graph := newEventGraph(transactions)
	for index, transaction := range transactions {
		for rowID, version := range transaction.getSnapshotReads() {
			if writer, exists := writers[rowVersion{rowID, version}]; exists {
				graph.addEdge(getCommitEvent(writer), getStartEvent(index))
			}
			if overwriter, exists := overwriters[rowVersion{rowID, version}]; exists {
				graph.addEdge(getStartEvent(index), getCommitEvent(overwriter))
			}
		}
	}
	cycle := graph.findCycle()
	if cycle == nil {
		return nil
	}
	var description strings.Builder
	for _, event := range cycle {
		if event < 2*len(transactions) {
			fmt.Fprintf(&description, "\n  %s of %+v", []string{"start", "commit"}[event%2], transactions[event/2])
		}
	}
	return fmt.Errorf("%w: each event must precede the next, and the last the first:%s", ErrSnapshotIsolation, description.String())
}

// makeFinalTransaction returns the final read of the rows that transactions accessed.
func makeFinalTransaction(history *History) Transaction {
	final, isAdded := Transaction{Interval: history.FinalRead, Outcome: Succeeded}, map[int64]bool{}
	for _, transaction := range history.Transactions {
		for _, access := range transaction.Accesses {
			if !isAdded[access.RowID] {
				isAdded[access.RowID] = true
				final.Accesses = append(final.Accesses, Access{RowID: access.RowID, Version: getVersion(history.FinalVersions, access.RowID)})
			}
		}
	}
	return final
}

func getStartEvent(transactionIndex int) int  { return 2 * transactionIndex }
func getCommitEvent(transactionIndex int) int { return 2*transactionIndex + 1 }

// eventGraph lists the successors of each event.
type eventGraph [][]int

// newEventGraph orders the events by real time. A chain of one extra event per distinct time keeps
// the number of edges linear.
func newEventGraph(transactions []Transaction) eventGraph {
	var times []time.Duration
	for _, transaction := range transactions {
		times = append(times, transaction.Call, transaction.Return)
	}
	slices.Sort(times)
	times = slices.Compact(times)
	graph := make(eventGraph, 2*len(transactions)+len(times)+1)
	getTimeEvent := func(instant time.Duration) int {
		position, _ := slices.BinarySearch(times, instant)
		return 2*len(transactions) + position
	}
	for _, instant := range times {
		graph.addEdge(getTimeEvent(instant), getTimeEvent(instant)+1)
	}
	for index, transaction := range transactions {
		graph.addEdge(getTimeEvent(transaction.Call), getStartEvent(index))
		graph.addEdge(getStartEvent(index), getCommitEvent(index))
		graph.addEdge(getStartEvent(index), getTimeEvent(transaction.Return)+1)
		if transaction.Outcome == Succeeded {
			graph.addEdge(getCommitEvent(index), getTimeEvent(transaction.Return)+1)
		}
	}
	return graph
}

func (graph eventGraph) addEdge(from, to int) {
	graph[from] = append(graph[from], to)
}

// findCycle returns the events of a cycle in order, or nil.
func (graph eventGraph) findCycle() []int {
	isOnPath, isFinished := make([]bool, len(graph)), make([]bool, len(graph))
	var path []int
	var visitEvent func(event int) []int
	visitEvent = func(event int) []int {
		if isOnPath[event] {
			return path[slices.Index(path, event):]
		}
		if isFinished[event] {
			return nil
		}
		isOnPath[event], path = true, append(path, event)
		for _, successor := range graph[event] {
			if cycle := visitEvent(successor); cycle != nil {
				return cycle
			}
		}
		isOnPath[event], isFinished[event], path = false, true, path[:len(path)-1]
		return nil
	}
	for event := range graph {
		if cycle := visitEvent(event); cycle != nil {
			return cycle
		}
	}
	return nil
}
