package gateway_test

import (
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
	// The current statement reads commits[snapshotIndex], and ran after commits[commitIndex].
	snapshotIndex, commitIndex int
	// savedWrites is writes as of the savepoint.
	writes, savedWrites map[int]int
	// lockIndexes maps each written or locked id to the newest commit that does not conflict with that.
	lockIndexes map[int]int
	// insertedIDs were first locked by an insert after the savepoint.
	insertedIDs []int
}

func (model *modelTransaction) getValue(id int) int {
	if value, isWritten := model.writes[id]; isWritten {
		return value
	}
	return model.commits[model.snapshotIndex].values[id]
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
}

func (model *modelTransaction) rollBackToSavepoint() {
	for _, id := range model.insertedIDs {
		delete(model.lockIndexes, id)
	}
	model.writes, model.insertedIDs = maps.Clone(model.savedWrites), nil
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

func (model *modelTransaction) makeCommit() modelCommit {
	values := maps.Clone(model.commits[len(model.commits)-1].values)
	maps.Copy(values, model.writes)
	return modelCommit{values: values, lockedIDs: slices.Collect(maps.Keys(model.lockIndexes))}
}

// modelStatement is a statement, its effect on the model, and its result on the cluster.
type modelStatement struct {
	text  string
	apply func(*modelTransaction)
	// ids are the rows that a query returns, or that are read back after a write.
	ids []int
	// commitIndex is the newest commit when the statement ran.
	commitIndex int
	actualRows  string
}

// replayStatements returns nil unless every statement has its actual result. A negative snapshotIndex
// gives each statement the snapshot at its commitIndex.
func replayStatements(commits []modelCommit, statements []modelStatement, snapshotIndex int) *modelTransaction {
	model := &modelTransaction{commits: commits, snapshotIndex: snapshotIndex, writes: map[int]int{}, lockIndexes: map[int]int{}}
	model.createSavepoint()
	for _, statement := range statements {
		if model.commitIndex = statement.commitIndex; snapshotIndex < 0 {
			model.snapshotIndex = statement.commitIndex
		}
		if statement.apply(model); model.formatRows(statement.ids) != statement.actualRows {
			return nil
		}
	}
	return model
}

// findExecution returns the execution with the newest snapshot that explains statements at level, or nil.
func findExecution(commits []modelCommit, statements []modelStatement, level string) *modelTransaction {
	if level == "READ COMMITTED" {
		return replayStatements(commits, statements, -1)
	}
	for index := statements[len(statements)-1].commitIndex; index >= statements[0].commitIndex; index-- {
		if model := replayStatements(commits, statements, index); model != nil {
			return model
		}
	}
	return nil
}
