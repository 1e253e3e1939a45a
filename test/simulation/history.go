package simulation

// The clients' history must have strong snapshot isolation. The check uses no timestamp of the system:
// every write names the version that it replaces, which orders the versions of each row.

import (
	"fmt"
	"slices"
	"strings"
)

type outcome int

const (
	// outcomeUnknown also covers a transaction that is still running, or whose gateway has crashed.
	outcomeUnknown outcome = iota
	outcomeCommitted
	outcomeAborted
)

// absentWriter is the writerID of a row that does not exist.
const absentWriter = -1

// rowVersion names a state of a row by the transaction that wrote it.
type rowVersion struct{ rowID, writerID int }

type rowWrite struct{ replaced, created rowVersion }

// transactionRecord is one attempt of a transaction. Its id is its index in the history.
type transactionRecord struct {
	id      int
	outcome outcome
	// hasSnapshot means that the reads were shown to the client, whatever the outcome.
	hasSnapshot bool
	// isSerial means that the commit validates all reads.
	isSerial bool
	// precedingCommitCount is the number of commits that were acknowledged before it began.
	precedingCommitCount int
	reads                []rowVersion
	writes               []rowWrite
}

type history struct {
	transactions []*transactionRecord
	// commits holds the acknowledged transactions, in that order.
	commits []*transactionRecord
}

func (history *history) beginTransaction() *transactionRecord {
	record := &transactionRecord{id: len(history.transactions), precedingCommitCount: len(history.commits)}
	history.transactions = append(history.transactions, record)
	return record
}

func (history *history) finishTransaction(record *transactionRecord, result outcome) {
	if record.outcome = result; result == outcomeCommitted {
		history.commits = append(history.commits, record)
	}
}

func getVersion(rowID int, fields row) rowVersion {
	if fields == nil {
		return rowVersion{rowID, absentWriter}
	}
	return rowVersion{rowID, fields.getInteger(writerColumn)}
}

func (record *transactionRecord) recordRead(read rowVersion) {
	if isRowTracked(read.rowID) {
		record.reads = append(record.reads, read)
	}
}

func (record *transactionRecord) recordWrite(replaced, created rowVersion) {
	if record.recordRead(replaced); isRowTracked(created.rowID) {
		record.writes = append(record.writes, rowWrite{replaced, created})
	}
}

func (record *transactionRecord) recordInitialState(rowID int, isPresent bool) {
	write := rowWrite{replaced: rowVersion{rowID, absentWriter - 1}, created: rowVersion{rowID, absentWriter}}
	if isPresent {
		write.created.writerID = record.id
	}
	record.writes = append(record.writes, write)
}

// versionOrder holds the committed transactions.
type versionOrder struct {
	creators, replacers map[rowVersion]*transactionRecord
	isCommitted         map[*transactionRecord]bool
}

// orderVersions takes a transaction with an unknown outcome for committed if a read proves it.
func (history *history) orderVersions() (versionOrder, error) {
	order := versionOrder{map[rowVersion]*transactionRecord{}, map[rowVersion]*transactionRecord{}, map[*transactionRecord]bool{}}
	candidates := map[rowVersion][]*transactionRecord{}
	var readers []*transactionRecord
	for _, record := range history.transactions {
		if order.isCommitted[record] = record.outcome == outcomeCommitted; order.isCommitted[record] || record.hasSnapshot {
			readers = append(readers, record)
		}
		for _, write := range record.writes {
			if record.outcome != outcomeAborted {
				candidates[write.created] = append(candidates[write.created], record)
			}
		}
	}
	for index := 0; index < len(readers); index++ {
		for _, read := range readers[index].reads {
			switch writers := candidates[read]; {
			case len(writers) == 0:
				return order, fmt.Errorf("transaction %d has read %+v, which no transaction has committed", readers[index].id, read)
			case len(writers) == 1 && !order.isCommitted[writers[0]]:
				order.isCommitted[writers[0]], readers = true, append(readers, writers[0])
			}
		}
	}
	for _, record := range history.transactions {
		for _, write := range record.writes {
			if !order.isCommitted[record] {
				break
			}
			if other := order.replacers[write.replaced]; other != nil {
				return order, fmt.Errorf("lost update: transactions %d and %d have both replaced %+v", other.id, record.id, write.replaced)
			}
			order.creators[write.created], order.replacers[write.replaced] = record, record
		}
	}
	return order, nil
}

// dependency says that one point of the history precedes another.
type dependency struct {
	successor int
	// read is nil unless the dependency follows from a read.
	read *rowVersion
}

// checkSnapshotIsolation looks for one order of all snapshots, commits and acknowledgements in which
// each snapshot sees exactly the earlier commits. It exists if their dependencies have no cycle.
func (history *history) checkSnapshotIsolation() error {
	order, err := history.orderVersions()
	if err != nil {
		return err
	}
	const snapshot, commit, acknowledgement, pointCount = 0, 1, 2, 3
	graph := make([][]dependency, pointCount*len(history.transactions))
	addDependency := func(earlier *transactionRecord, earlierPoint int, later *transactionRecord, laterPoint int, read *rowVersion) {
		if earlier != nil && later != nil {
			vertex := pointCount*earlier.id + earlierPoint
			graph[vertex] = append(graph[vertex], dependency{pointCount*later.id + laterPoint, read})
		}
	}
	for index, record := range history.commits {
		if addDependency(record, commit, record, acknowledgement, nil); index > 0 {
			addDependency(history.commits[index-1], acknowledgement, record, acknowledgement, nil)
		}
	}
	for _, record := range history.transactions {
		if !order.isCommitted[record] && !record.hasSnapshot {
			continue
		}
		if addDependency(record, snapshot, record, commit, nil); record.precedingCommitCount > 0 {
			addDependency(history.commits[record.precedingCommitCount-1], acknowledgement, record, snapshot, nil)
		}
		for index, read := range record.reads {
			addDependency(order.creators[read], commit, record, snapshot, &record.reads[index])
			addDependency(record, snapshot, order.replacers[read], commit, &record.reads[index])
		}
	}
	var steps []string
	for _, step := range findCycle(graph) {
		if step.successor%pointCount == acknowledgement {
			continue
		}
		description := fmt.Sprintf("%s of %d", [...]string{"snapshot", "commit"}[step.successor%pointCount], step.successor/pointCount)
		if step.read != nil {
			description += fmt.Sprintf(" (by the read of %+v)", *step.read)
		}
		steps = append(steps, description)
	}
	if len(steps) > 0 {
		return fmt.Errorf("the history has a cycle: %s", strings.Join(steps, " < "))
	}
	return nil
}

// findCycle returns the edges of a cycle, or nil.
func findCycle(graph [][]dependency) []dependency {
	isVisited, isOnPath := make([]bool, len(graph)), make([]bool, len(graph))
	var visit func(path []dependency) []dependency
	visit = func(path []dependency) []dependency {
		vertex := path[len(path)-1].successor
		if isOnPath[vertex] {
			return path[slices.IndexFunc(path, func(step dependency) bool { return step.successor == vertex })+1:]
		}
		if isVisited[vertex] {
			return nil
		}
		isVisited[vertex], isOnPath[vertex] = true, true
		for _, next := range graph[vertex] {
			if cycle := visit(append(path, next)); cycle != nil {
				return cycle
			}
		}
		isOnPath[vertex] = false
		return nil
	}
	for vertex := range graph {
		if cycle := visit([]dependency{{successor: vertex}}); cycle != nil {
			return cycle
		}
	}
	return nil
}
