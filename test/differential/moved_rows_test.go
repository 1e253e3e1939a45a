package differential

// MySQL loses the update of a write that derives from a plain read, so a model that knows the identity of each row is the reference here.

import (
	"database/sql"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/operator/sqlclient"
)

const movedRowCount, movedKeyCount, movedWorkerCount = 4, 6, 8

var movedHistoryCount = flag.Uint64("moved-row-histories", 1600, "number of histories in each of TestMovedRows and TestRefilledKeys")

type movedLayout struct {
	// columns follow position and quantity in items.
	columns string
	// nameExpression names a row. Without one, only links identifies it.
	nameExpression string
	isNameUnique   bool
}

// If nameExpression is no column, the rest of the column name changes with each version.
var movedLayouts = []movedLayout{
	{", name VARCHAR(9)", "name", false},
	{", name VARCHAR(9), KEY (name)", "name", false},
	{", name VARCHAR(9) UNIQUE", "name", true},
	{", name VARCHAR(9), UNIQUE (name(2))", "LEFT(name, 2)", true},
	{", name VARCHAR(9), UNIQUE ((LEFT(name, 2)))", "LEFT(name, 2)", true},
	{", name VARCHAR(9), padding VARCHAR(999) DEFAULT '" + strings.Repeat("x", 600) + "'", "name", false},
	{"", "", false},
	{", KEY (quantity)", "", false},
}

// In a condition, $i is the identity of a row, $p its latest position and $n the nameExpression.
var (
	linkConditions = []string{
		"position = $p",
		"position = (SELECT position FROM links WHERE id = $i)",
		"position IN (SELECT position FROM links WHERE id = $i)",
		"EXISTS (SELECT 1 FROM links WHERE id = $i AND links.position = items.position)",
		"position + 0 = $p",
	}
	nameConditions = []string{"$n = 'N$i'", "$n = @name$i"}
)

type modelRow struct {
	position, quantity int
	// isChanged concerns the commits since the snapshot.
	isChanged bool
}

type movedCounts struct{ requiredConflicts, requiredCommits, lostUpdates, needlessConflicts atomic.Int64 }

// movedWorker runs histories one after another. In each, other changes and moves rows after the snapshot of subject, which then reads, locks and writes them.
type movedWorker struct {
	interleaving
	subject, other *sql.Conn
	totals         *movedCounts
	movedLayout
	// rows and snapshot are indexed by identity.
	rows, snapshot []modelRow
	// isStale marks the rows of plain reads that no locking read has returned since. isOverwritten marks the written ones that were not only incremented.
	isStale, isWritten, isOverwritten map[int]bool
	// isKeyChanged marks the positions with a commit since the snapshot, and isKeyRead those of plain reads.
	isKeyChanged, isKeyRead  map[int]bool
	hasFailed, needsConflict bool
}

// TestMovedRows requires error 1213 if a transaction overwrites a row that has changed since a plain read of it, whatever its primary key
// has become, or increments it under the key of that read. It requires a commit wherever docs/sql.md promises one, and then the increments of both clients.
func TestMovedRows(t *testing.T) {
	runMovedHistories(t, (*movedWorker).changeRandomRows)
}

// runMovedHistories checks histories in which runChanges sends the statements of other.
func runMovedHistories(t *testing.T, runChanges func(*movedWorker)) {
	cluster := clustertest.Start(t, localcluster.Config{StoreCount: 3, WorkerCount: 1, GatewayCount: 1, BinaryPath: *serialBinary})
	gateway, err := sqlclient.Open(cluster.GetAddresses(node.RoleGateway), cluster.CertsDirectory)
	require.NoError(t, err)
	t.Cleanup(func() { _ = gateway.Close() })
	var totals movedCounts
	var group sync.WaitGroup
	for workerIndex := range uint64(movedWorkerCount) {
		group.Go(func() {
			t.Run(fmt.Sprint("worker_", workerIndex), func(t *testing.T) {
				worker := &movedWorker{interleaving: interleaving{T: t, random: rand.New(rand.NewPCG(*firstSeed, workerIndex))}, totals: &totals}
				worker.subject, worker.other = worker.openConnection(gateway), worker.openConnection(gateway)
				worker.createTables(int(workerIndex))
				for index := workerIndex; index < *movedHistoryCount; index += movedWorkerCount {
					worker.checkHistory(runChanges)
				}
			})
		})
	}
	group.Wait()
	t.Logf("required_conflict_count=%d required_commit_count=%d lost_update_count=%d needless_conflict_count=%d",
		totals.requiredConflicts.Load(), totals.requiredCommits.Load(), totals.lostUpdates.Load(), totals.needlessConflicts.Load())
	require.Greater(t, 10*min(totals.requiredConflicts.Load(), totals.requiredCommits.Load()), int64(*movedHistoryCount), "too few histories require an outcome")
}

func (worker *movedWorker) createTables(workerIndex int) {
	layout, database := movedLayouts[workerIndex%len(movedLayouts)], fmt.Sprint("moved_", workerIndex)
	worker.movedLayout = layout
	worker.runOther("CREATE DATABASE "+database, "USE "+database, "CREATE TABLE items (position INT PRIMARY KEY, quantity INT"+layout.columns+")",
		"CREATE TABLE links (id INT PRIMARY KEY, position INT)")
	worker.runSubject("USE " + database)
	for identity := range movedRowCount {
		worker.runSubject(fmt.Sprintf("SET @name%d = 'n%d'", identity, identity))
	}
}

func (worker *movedWorker) runOther(texts ...string) {
	for _, text := range texts {
		worker.trace = append(worker.trace, "other> "+text)
		require.NotContains(worker, worker.getAnswer(worker.other, text), "error", strings.Join(worker.trace, "\n"))
	}
}

// runSubject does nothing after a conflict.
func (worker *movedWorker) runSubject(text string) (answer string) {
	if !worker.hasFailed {
		answer = worker.getAnswer(worker.subject, text)
		worker.trace = append(worker.trace, text+" => "+answer)
		if worker.hasFailed = answer == conflictAnswer; !worker.hasFailed {
			require.NotContains(worker, answer, "error", strings.Join(worker.trace, "\n"))
		}
	}
	return answer
}

func (worker *movedWorker) formatName(identity int) string {
	if worker.nameExpression == "name" {
		return fmt.Sprintf("'n%d'", identity)
	}
	return fmt.Sprintf("'n%d-%d'", identity, worker.rows[identity].quantity)
}

// formatInsert returns the rest of an INSERT or a REPLACE of the latest versions of identities.
func (worker *movedWorker) formatInsert(identities ...int) string {
	columns, tuples := "position, quantity", make([]string, len(identities))
	for index, identity := range identities {
		if tuples[index] = fmt.Sprintf("(%d, %d", worker.rows[identity].position, worker.rows[identity].quantity); worker.nameExpression != "" {
			columns, tuples[index] = "position, quantity, name", tuples[index]+", "+worker.formatName(identity)
		}
	}
	return fmt.Sprintf("INTO items (%s) VALUES %s)", columns, strings.Join(tuples, "), "))
}

func (worker *movedWorker) storeLinks() {
	var tuples []string
	for identity, row := range worker.rows {
		tuples = append(tuples, fmt.Sprintf("(%d, %d)", identity, row.position))
	}
	worker.runOther("REPLACE INTO links VALUES " + strings.Join(tuples, ", "))
}

func (worker *movedWorker) drawFreePosition() int {
	for {
		if position := worker.rows[0].position + worker.random.IntN(2*movedKeyCount) - movedKeyCount; worker.findRow(worker.rows, position) < 0 {
			return position
		}
	}
}

// findRow returns -1 for an absent position.
func (*movedWorker) findRow(rows []modelRow, position int) (identity int) {
	return slices.IndexFunc(rows, func(row modelRow) bool { return row.position == position })
}

// changeRow increments a row in the model, and returns the UPDATE that does the same.
func (worker *movedWorker) changeRow(identity, position int) string {
	row := &worker.rows[identity]
	text := fmt.Sprintf("UPDATE items SET position = %d, quantity = quantity + 1 WHERE position = %d", position, row.position)
	worker.storeRow(identity, position)
	return text
}

// storeRow increments a row in the model, and gives it position.
func (worker *movedWorker) storeRow(identity, position int) {
	row := &worker.rows[identity]
	worker.isKeyChanged[row.position], worker.isKeyChanged[position] = true, true
	row.position, row.quantity, row.isChanged = position, row.quantity+1, true
}

// reinsertRows deletes identities and inserts them at positions, in one commit or in two.
func (worker *movedWorker) reinsertRows(identities []int, positions ...int) {
	var texts []string
	for index, identity := range identities {
		texts = append(texts, fmt.Sprint("DELETE FROM items WHERE position = ", worker.rows[identity].position))
		worker.storeRow(identity, positions[index])
	}
	if texts = append(texts, "INSERT "+worker.formatInsert(identities...)); worker.random.IntN(2) == 0 {
		texts = slices.Concat([]string{"BEGIN"}, texts, []string{"COMMIT"})
	}
	worker.runOther(texts...)
}

// exchangeNames swaps two rows by statements that keep the primary keys, so only their names show the move.
func (worker *movedWorker) exchangeNames(first, second int) {
	firstPosition := worker.rows[first].position
	worker.storeRow(first, worker.rows[second].position)
	worker.storeRow(second, firstPosition)
	if worker.random.IntN(2) == 0 {
		worker.runOther("REPLACE " + worker.formatInsert(first, second))
		return
	}
	worker.runOther(fmt.Sprint("UPDATE items SET name = NULL WHERE position = ", firstPosition))
	for _, identity := range []int{first, second} {
		row := worker.rows[identity]
		worker.runOther(fmt.Sprintf("UPDATE items SET name = %s, quantity = %d WHERE position = %d", worker.formatName(identity), row.quantity, row.position))
	}
}

func (worker *movedWorker) changeRows(allowsReinsertion bool) {
	identities := worker.random.Perm(movedRowCount)
	first, second := identities[0], identities[1]
	firstPosition, secondPosition := worker.rows[first].position, worker.rows[second].position
	switch kind := worker.random.IntN(12); {
	case kind == 0:
		worker.runOther(worker.changeRow(first, worker.drawFreePosition()))
	case kind == 1:
		worker.runOther(worker.changeRow(first, worker.drawFreePosition()), worker.changeRow(second, firstPosition))
	case kind == 2:
		worker.runOther("BEGIN", worker.changeRow(first, worker.drawFreePosition()), worker.changeRow(second, firstPosition),
			"SAVEPOINT s", fmt.Sprint("UPDATE items SET position = 1000 WHERE position = ", firstPosition), "ROLLBACK TO s",
			worker.changeRow(first, secondPosition), "COMMIT")
	case kind == 3:
		slices.SortFunc(identities, func(left, right int) int { return worker.rows[right].position - worker.rows[left].position })
		for _, identity := range identities {
			worker.changeRow(identity, worker.rows[identity].position+1)
		}
		worker.runOther("UPDATE items SET position = position + 1, quantity = quantity + 1 ORDER BY position DESC")
	case kind == 4:
		upsert := "INSERT " + worker.formatInsert(first) + " ON DUPLICATE KEY UPDATE quantity = quantity + 1, position = "
		worker.changeRow(first, worker.drawFreePosition())
		worker.runOther(fmt.Sprint(upsert, worker.rows[first].position))
	case kind == 5 && allowsReinsertion:
		worker.reinsertRows(identities[:1], worker.drawFreePosition())
	case kind == 6 && allowsReinsertion:
		worker.reinsertRows(identities[:2], secondPosition, firstPosition)
	case kind <= 8 && worker.nameExpression != "":
		worker.exchangeNames(first, second)
	case kind <= 10:
		// The quantities are small, so one row often gets the former quantity of another.
		for _, identity := range identities[:1+worker.random.IntN(movedRowCount)] {
			worker.storeRow(identity, worker.rows[identity].position)
			worker.runOther("REPLACE " + worker.formatInsert(identity))
		}
	default:
		worker.runOther(worker.changeRow(first, firstPosition), worker.changeRow(second, secondPosition))
	}
}

func (worker *movedWorker) drawCondition(identity int) string {
	conditions := linkConditions
	if worker.nameExpression != "" {
		conditions = slices.Concat(conditions, nameConditions)
	}
	return strings.NewReplacer("$n", worker.nameExpression, "$i", fmt.Sprint(identity), "$p", fmt.Sprint(worker.rows[identity].position)).Replace(conditions[worker.random.IntN(len(conditions))])
}

// readRow does nothing if the transaction has written the row's key in the snapshot, and would thus read its own version.
func (worker *movedWorker) readRow(identity int) {
	position := worker.snapshot[identity].position
	if !worker.isWritten[worker.findRow(worker.rows, position)] {
		worker.runSubject(fmt.Sprint("SELECT quantity FROM items WHERE position = ", position))
		worker.isKeyRead[position], worker.isStale[identity] = true, true
	}
}

func (worker *movedWorker) writeRow(identity int) {
	row, isIncrement := &worker.rows[identity], worker.random.IntN(3) == 0
	row.quantity++
	value := map[bool]string{true: "quantity + 1", false: fmt.Sprint(row.quantity)}[isIncrement]
	answer := worker.runSubject("UPDATE items SET quantity = " + value + " WHERE " + worker.drawCondition(identity))
	require.True(worker, worker.hasFailed || answer == "1", strings.Join(worker.trace, "\n"))
	worker.isWritten[identity], worker.isOverwritten[identity] = true, worker.isOverwritten[identity] || !isIncrement
	hasMoved := row.position != worker.snapshot[identity].position
	worker.needsConflict = worker.needsConflict || worker.isStale[identity] && row.isChanged && (!isIncrement || !hasMoved)
}

// allowsConflict reports whether docs/sql.md permits error 1213.
func (worker *movedWorker) allowsConflict() bool {
	hasReadChangedKey := slices.ContainsFunc(slices.Collect(maps.Keys(worker.isKeyRead)), func(position int) bool { return worker.isKeyChanged[position] })
	for identity := range worker.isWritten {
		if row := worker.rows[identity]; row.isChanged && (worker.isKeyRead[row.position] || worker.isOverwritten[identity] && hasReadChangedKey) {
			return true
		}
	}
	return false
}

func (worker *movedWorker) resetRows() {
	worker.rows, worker.trace, worker.hasFailed, worker.needsConflict = nil, nil, false, false
	worker.isOverwritten, worker.isStale, worker.isWritten = map[int]bool{}, map[int]bool{}, map[int]bool{}
	worker.isKeyChanged, worker.isKeyRead = map[int]bool{}, map[int]bool{}
	identities := worker.random.Perm(movedRowCount)
	for _, position := range worker.random.Perm(movedKeyCount)[:movedRowCount] {
		worker.rows = append(worker.rows, modelRow{position: position, quantity: worker.random.IntN(3)})
	}
	worker.snapshot = slices.Clone(worker.rows)
	worker.runOther("DELETE FROM items", "INSERT "+worker.formatInsert(identities...))
	worker.storeLinks()
}

func (worker *movedWorker) changeRandomRows() {
	allowsReinsertion := worker.random.IntN(2) == 0
	for range 1 + worker.random.IntN(3) {
		worker.changeRows(allowsReinsertion)
	}
}

func (worker *movedWorker) checkHistory(runChanges func(*movedWorker)) {
	layout := worker.movedLayout
	defer func() { worker.movedLayout = layout }()
	worker.resetRows()
	worker.runSubject("START TRANSACTION WITH CONSISTENT SNAPSHOT")
	if worker.random.IntN(2) == 0 {
		worker.readRow(worker.random.IntN(movedRowCount))
	}
	runChanges(worker)
	worker.storeLinks()
	focus := worker.random.IntN(movedRowCount)
	for remainingCount := worker.random.IntN(5); remainingCount >= 0 && !worker.hasFailed; remainingCount-- {
		identity := []int{focus, worker.random.IntN(movedRowCount)}[worker.random.IntN(2)]
		switch kind := worker.random.IntN(4); {
		case kind == 0 || remainingCount == 0:
			worker.writeRow(identity)
		case kind == 1:
			worker.runSubject(fmt.Sprintf("SELECT * FROM items WHERE position = %d FOR UPDATE", worker.rows[identity].position))
			worker.isStale[identity] = false
		default:
			worker.readRow(identity)
		}
	}
	worker.runSubject("COMMIT")
	worker.checkOutcome()
	for identity := range worker.isWritten {
		if row := worker.rows[identity]; !worker.hasFailed {
			actual := worker.getAnswer(worker.other, fmt.Sprint("SELECT quantity FROM items WHERE position = ", row.position))
			require.Equal(worker, fmt.Sprint(row.quantity), actual, strings.Join(worker.trace, "\n"))
		}
	}
}

func (worker *movedWorker) checkOutcome() {
	switch {
	case worker.needsConflict:
		if worker.totals.requiredConflicts.Add(1); !worker.hasFailed {
			worker.totals.lostUpdates.Add(1)
			worker.Errorf("a write of a row that has changed since its plain read has committed:\n%s", strings.Join(worker.trace, "\n"))
		}
	case !worker.allowsConflict():
		if worker.totals.requiredCommits.Add(1); worker.hasFailed {
			worker.totals.needlessConflicts.Add(1)
			worker.Errorf("error 1213, although the rule permits none:\n%s", strings.Join(worker.trace, "\n"))
		}
	}
}
