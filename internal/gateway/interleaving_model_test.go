package gateway_test

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// modelCommit is a table after a commit, and the ids that the commit wrote or locked.
type modelCommit struct {
	values    map[int]int
	lockedIDs []int
}

// modelTransaction executes statements on the snapshots of a model. The value 0 is an absent row.
type modelTransaction struct {
	commits []modelCommit
	// The current read sees commits[snapshotIndex], and its statement ran after commits[commitIndex].
	snapshotIndex, commitIndex int
	// savedWrites is writes as of the savepoint.
	writes, savedWrites map[int]int
	// lockIndexes maps each written or locked id to the newest commit that does not conflict with that.
	lockIndexes map[int]int
	// insertedIDs were first locked by an insert after the savepoint.
	insertedIDs []int
	// These are the current statement's, except that versionAges is 0 in a plain read.
	versionAges      int
	isSubqueryLatest bool
	// plainReadValues has what REPEATABLE READ's plain reads have seen of rows that were not locked, and that no locking read has reread.
	plainReadValues map[int]int
	// A rollback to a savepoint that precedes every use of the table resets firstReadIndex.
	firstReadIndex                        *int
	hasUsedTable, hasUsedTableAtSavepoint bool
}

func (model *modelTransaction) getValue(id int) int {
	if value, isWritten := model.writes[id]; isWritten {
		return value
	}
	lockIndex, isLocked := model.lockIndexes[id]
	age := model.versionAges >> (versionAgeBits * (id - 1)) & (1<<versionAgeBits - 1)
	if !isLocked || age == 0 {
		return model.commits[model.snapshotIndex].values[id]
	}
	var versions []int
	for _, commit := range slices.Backward(model.commits[lockIndex : model.snapshotIndex+1]) {
		versions = append(versions, commit.values[id])
	}
	versions = slices.Compact(versions)
	return versions[min(age, len(versions)-1)]
}

// sumValues evaluates the subquery of an update.
func (model *modelTransaction) sumValues(ids []int) (total int) {
	subquery := *model
	if model.isSubqueryLatest {
		subquery.versionAges = 0
	}
	for _, id := range ids {
		total += subquery.getValue(id)
	}
	return total
}

func (model *modelTransaction) findRows(ids []int) []int {
	return slices.DeleteFunc(slices.Clone(ids), func(id int) bool { return model.getValue(id) == 0 })
}

func (model *modelTransaction) formatRows(ids []int) string {
	var lines []string
	for _, id := range model.findRows(ids) {
		lines = append(lines, fmt.Sprint(id, ",", model.getValue(id)))
	}
	return strings.Join(lines, " | ")
}

func (model *modelTransaction) lockRow(id int) {
	if _, isLocked := model.lockIndexes[id]; isLocked {
		return
	}
	if model.lockIndexes[id] = min(model.snapshotIndex, model.commitIndex); model.getValue(id) == 0 {
		model.insertedIDs = append(model.insertedIDs, id)
	}
}

func (model *modelTransaction) writeRow(id, value int) {
	model.lockRow(id)
	model.writes[id] = value
}

func (model *modelTransaction) createSavepoint() {
	model.savedWrites, model.insertedIDs = maps.Clone(model.writes), nil
	model.hasUsedTableAtSavepoint = model.hasUsedTable
}

func (model *modelTransaction) rollBackToSavepoint() {
	for _, id := range model.insertedIDs {
		delete(model.lockIndexes, id)
	}
	model.writes, model.insertedIDs = maps.Clone(model.savedWrites), nil
	if model.hasUsedTable = model.hasUsedTableAtSavepoint; !model.hasUsedTable {
		model.firstReadIndex = nil
		clear(model.plainReadValues)
	}
}

// hasConflict reports whether a commit has written or locked a row after the transaction did, or after its snapshot.
func (model *modelTransaction) hasConflict() bool {
	for id, lockIndex := range model.lockIndexes {
		if slices.ContainsFunc(model.commits[lockIndex+1:], func(commit modelCommit) bool { return slices.Contains(commit.lockedIDs, id) }) {
			return true
		}
	}
	return false
}

// recordPlainRead omits the rows that a scan has not returned.
func (model *modelTransaction) recordPlainRead(statement modelStatement) {
	for _, id := range statement.ids {
		if _, isLocked := model.lockIndexes[id]; !isLocked && (model.getValue(id) != 0 || statement.text != formatScanQuery("by_v")) {
			model.plainReadValues[id] = model.getValue(id)
		}
	}
}

// hasLostUpdate reports whether the transaction writes a row that has changed since a plain read of it.
func (model *modelTransaction) hasLostUpdate() bool {
	for id := range model.writes {
		if value, isRead := model.plainReadValues[id]; isRead && value != model.commits[len(model.commits)-1].values[id] {
			return true
		}
	}
	return false
}

func (model *modelTransaction) makeCommit() modelCommit {
	values := maps.Clone(model.commits[len(model.commits)-1].values)
	maps.Copy(values, model.writes)
	return modelCommit{values: values, lockedIDs: slices.Collect(maps.Keys(model.lockIndexes))}
}

const versionAgeBits = 4

// modelStatement is a statement, its effect on the model, and its result on the cluster.
type modelStatement struct {
	text  string
	apply func(*modelTransaction)
	// ids are the rows that a query returns, or that are read back after a write.
	ids []int
	// commitIndex is the newest commit when the statement ran.
	commitIndex int
	actualRows  string
	// A write or a locking read may see any version that a row has had since the transaction locked it. If there are several,
	// the commit must fail. versionAges has versionAgeBits for each id: the number of newer versions that the statement has missed.
	// If isSubqueryLatest, they do not apply to its subquery.
	versionAges      int
	isSubqueryLatest bool
}

func (statement modelStatement) isLockingRead() bool {
	return strings.HasSuffix(statement.text, "FOR UPDATE")
}

// These indexes stand for the commitIndex of each statement, and for that of the first plain read.
const statementCommit, firstReadCommit = -1, -2

// replayStatements returns nil unless every statement has its actual result. Plain reads see commits[snapshotIndex], and the
// others commits[latestIndex].
func replayStatements(commits []modelCommit, statements []modelStatement, snapshotIndex, latestIndex int) *modelTransaction {
	model := &modelTransaction{commits: commits, snapshotIndex: snapshotIndex, writes: map[int]int{}, lockIndexes: map[int]int{}, plainReadValues: map[int]int{}}
	model.createSavepoint()
	selectCommit := func(index int) {
		switch model.snapshotIndex = index; index {
		case statementCommit:
			model.snapshotIndex = model.commitIndex
		case firstReadCommit:
			model.firstReadIndex = cmp.Or(model.firstReadIndex, new(model.commitIndex))
			model.snapshotIndex = *model.firstReadIndex
		}
	}
	for _, statement := range statements {
		model.commitIndex = statement.commitIndex
		selectCommit(latestIndex)
		model.versionAges, model.isSubqueryLatest = statement.versionAges, statement.isSubqueryLatest
		statement.apply(model)
		if model.hasUsedTable = model.hasUsedTable || len(statement.ids) > 0; len(statement.ids) > 0 && !statement.isLockingRead() {
			selectCommit(snapshotIndex)
			model.versionAges = 0
		}
		if model.formatRows(statement.ids) != statement.actualRows {
			return nil
		}
		if statement.isLockingRead() {
			maps.DeleteFunc(model.plainReadValues, func(id, _ int) bool { return slices.Contains(statement.ids, id) })
		} else if snapshotIndex == firstReadCommit {
			model.recordPlainRead(statement)
		}
	}
	return model
}

// findExecution returns the execution with the newest snapshot that explains statements at level, or nil.
func findExecution(commits []modelCommit, statements []modelStatement, level string) *modelTransaction {
	switch level {
	case "READ COMMITTED":
		return replayStatements(commits, statements, statementCommit, statementCommit)
	case "REPEATABLE READ":
		return replayStatements(commits, statements, firstReadCommit, statementCommit)
	}
	for index := statements[len(statements)-1].commitIndex; index >= statements[0].commitIndex; index-- {
		if model := replayStatements(commits, statements, index, index); model != nil {
			return model
		}
	}
	return nil
}
