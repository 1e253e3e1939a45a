package differential

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// TestRefilledKeys is TestMovedRows for histories in which one commit moves a row and inserts another under its former key.
func TestRefilledKeys(t *testing.T) {
	runMovedHistories(t, (*movedWorker).refillAmongChanges)
}

// refillAmongChanges calls refillPosition between random changes. It may then clear all names, so that no unique value shows a move.
func (worker *movedWorker) refillAmongChanges() {
	identities := worker.random.Perm(movedRowCount)
	usesReplace := worker.isNameUnique && worker.random.IntN(2) == 0
	clearsNames := worker.nameExpression != "" && worker.random.IntN(2) == 0
	for range worker.random.IntN(2) {
		worker.changeRows(true)
	}
	if usesReplace && worker.random.IntN(2) == 0 {
		worker.shiftRows(identities[:2+worker.random.IntN(movedRowCount-1)])
	} else {
		worker.refillPosition(identities[0], identities[1], usesReplace)
	}
	switch worker.random.IntN(3) {
	case 0:
		worker.reinsertRows(identities[:1], worker.drawFreePosition())
	case 1:
		worker.changeRows(true)
	}
	if clearsNames {
		worker.runOther("UPDATE items SET name = NULL")
		worker.nameExpression = ""
		for identity := range worker.rows {
			worker.rows[identity].isChanged, worker.isKeyChanged[worker.rows[identity].position] = true, true
		}
	}
}

// refillPosition moves first by a REPLACE or an upsert, and inserts second at the former position of first, in one statement or in two of one commit.
func (worker *movedWorker) refillPosition(first, second int, usesReplace bool) {
	firstPosition, secondPosition, freePosition := worker.rows[first].position, worker.rows[second].position, worker.drawFreePosition()
	worker.runOther(fmt.Sprint("DELETE FROM items WHERE position = ", secondPosition))
	verb, firstInsert, suffix := "REPLACE ", worker.formatInsert(first), ""
	if usesReplace {
		worker.storeRow(first, freePosition)
		firstInsert = worker.formatInsert(first)
	} else {
		verb, suffix = "INSERT ", fmt.Sprint(" ON DUPLICATE KEY UPDATE quantity = quantity + 1, position = ", freePosition)
		worker.changeRow(first, freePosition)
	}
	worker.storeRow(second, firstPosition)
	secondInsert := worker.formatInsert(second)
	_, firstTuple, _ := strings.Cut(firstInsert, "VALUES ")
	_, secondTuple, _ := strings.Cut(secondInsert, "VALUES ")
	switch kind := worker.random.IntN(4); {
	case kind == 0:
		worker.runOther("BEGIN", verb+firstInsert+suffix, verb+secondInsert+suffix, "COMMIT")
	case kind == 1 && usesReplace:
		worker.runOther(verb + secondInsert + ", " + firstTuple)
	default:
		worker.runOther(verb + firstInsert + ", " + secondTuple + suffix)
	}
}

// shiftRows runs one REPLACE that moves the first of identities to a free position, and each other one to the former position of its predecessor.
// The last is deleted beforehand, so it is a new row. The statement may then replace the first row again, without its name, which an UPDATE restores.
func (worker *movedWorker) shiftRows(identities []int) {
	worker.runOther(fmt.Sprint("DELETE FROM items WHERE position = ", worker.rows[identities[len(identities)-1]].position))
	position := worker.drawFreePosition()
	for _, identity := range identities {
		formerPosition := worker.rows[identity].position
		worker.storeRow(identity, position)
		position = formerPosition
	}
	first, order := identities[0], slices.Clone(identities)
	worker.random.Shuffle(len(order), func(left, right int) { order[left], order[right] = order[right], order[left] })
	text, row := "REPLACE "+worker.formatInsert(order...), worker.rows[first]
	if worker.random.IntN(2) == 0 {
		worker.runOther(text)
		return
	}
	worker.runOther(fmt.Sprintf("%s, (%d, %d, NULL)", text, row.position, row.quantity),
		fmt.Sprintf("UPDATE items SET name = %s WHERE position = %d", worker.formatName(first), row.position))
}
