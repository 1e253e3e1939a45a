package differential

import (
	"cmp"
	"database/sql"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/operator/localcluster/mysqltest"
	"rangefill/internal/operator/sqlclient"
	"rangefill/internal/platform/faults"
)

const (
	serialWorkerCount = 16
	// A step that takes longer than blockedStepTimeout is assumed to wait for a lock, and the other transactions continue.
	blockedStepTimeout = 100 * time.Millisecond
)

var (
	serialCount   = flag.Uint64("serial-interleavings", 800, "number of interleavings in TestSerialOrder")
	serialBinary  = flag.String("serial-binary", "", "if set, the binary of the cluster in TestSerialOrder")
	losesRowLocks = flag.Bool("loses-row-locks", false, "makes the stores of TestSerialOrder lose every row lock at once")
)

type serialStep struct {
	text, answer string
	// isUndone marks a statement that a rollback to a savepoint follows. InnoDB may release its locks.
	isUndone, isAnswerIgnored bool
}

type serialTransaction struct {
	isolation                 string
	isAutocommit, isCommitted bool
	steps                     []*serialStep
	// startSequence precedes the first statement that is not undone, and endSequence follows the commit.
	startSequence, endSequence int64
}

func (transaction *serialTransaction) addStatements(texts []string) {
	rollbackIndex := slices.Index(texts, "ROLLBACK TO s")
	for index, text := range texts {
		text, isAnswerIgnored := strings.CutPrefix(text, "~")
		transaction.steps = append(transaction.steps, &serialStep{text: text, isUndone: index <= rollbackIndex, isAnswerIgnored: isAnswerIgnored})
	}
}

func (transaction *serialTransaction) hasEffect() bool {
	return slices.ContainsFunc(transaction.steps, func(step *serialStep) bool {
		return !step.isUndone && !strings.HasPrefix(step.text, "SE") && step.answer != "0" && !strings.HasPrefix(step.answer, "error")
	})
}

type serialCounts struct{ transactions, commits, violations atomic.Int64 }

// serialWorker runs interleavings one after another, in its own database on both servers.
type serialWorker struct {
	interleaving
	referenceSession *sql.Conn
	sessions         []*sql.Conn
	totals           *serialCounts
	// tables are those of the current interleaving.
	tables     []string
	sequence   atomic.Int64
	traceMutex sync.Mutex
}

// TestSerialOrder interleaves transactions on the cluster, whether or not InnoDB would block them. Its locks give their writes and locking
// reads a serial order, so MySQL must return the same answers and rows for the committed ones in some order that respects real time.
func TestSerialOrder(t *testing.T) {
	reference, err := sql.Open("mysql", mysqltest.StartServer(t).FormatDSN())
	require.NoError(t, err)
	t.Cleanup(func() { _ = reference.Close() })
	config := localcluster.Config{StoreCount: 3, WorkerCount: 1, GatewayCount: 2, BinaryPath: *serialBinary}
	if *losesRowLocks {
		config.BinaryPath, config.Environment = clustertest.BuildBinary(t, "faultinject"), []string{faults.DisabledSafeguardsVariable + "=" + string(faults.RowLocks)}
	}
	cluster := clustertest.Start(t, config)
	var gateways []*sql.DB
	for _, address := range cluster.GetAddresses(node.RoleGateway) {
		gateway, err := sqlclient.Open([]string{address}, cluster.CertsDirectory)
		require.NoError(t, err)
		t.Cleanup(func() { _ = gateway.Close() })
		gateways = append(gateways, gateway)
	}
	var totals serialCounts
	var group sync.WaitGroup
	for workerIndex := range uint64(serialWorkerCount) {
		group.Go(func() {
			t.Run(fmt.Sprint("worker_", workerIndex), func(t *testing.T) {
				worker := &serialWorker{interleaving: interleaving{T: t, random: rand.New(rand.NewPCG(*firstSeed, workerIndex))}, totals: &totals, tables: serialTables}
				worker.createDatabase(reference, gateways, fmt.Sprint("serial_", workerIndex))
				for index := workerIndex; index < *serialCount; index += serialWorkerCount {
					worker.checkInterleaving()
				}
			})
		})
	}
	group.Wait()
	t.Logf("transaction_count=%d commit_count=%d violation_count=%d", totals.transactions.Load(), totals.commits.Load(), totals.violations.Load())
	require.Greater(t, 10*totals.commits.Load(), 7*totals.transactions.Load(), "too many transactions fail with error 1213")
}

func (worker *serialWorker) execute(session *sql.Conn, texts ...string) {
	for _, text := range texts {
		require.NotContains(worker, worker.getAnswer(session, text), "error", text)
	}
}

func (worker *serialWorker) createDatabase(reference *sql.DB, gateways []*sql.DB, database string) {
	worker.referenceSession = worker.openConnection(reference)
	for index := range 3 {
		worker.sessions = append(worker.sessions, worker.openConnection(gateways[index%len(gateways)]))
	}
	tables := drawSerialTables(worker.random)
	worker.Log(strings.Join(tables, "\n"))
	for _, session := range []*sql.Conn{worker.referenceSession, worker.sessions[0]} {
		worker.execute(session, "CREATE DATABASE "+database, "USE "+database)
		worker.execute(session, tables...)
		worker.resetRows(session)
	}
	for _, session := range worker.sessions[1:] {
		worker.execute(session, "USE "+database)
	}
}

func (worker *serialWorker) resetRows(session *sql.Conn) {
	worker.execute(session, "SET transaction_isolation = 'READ-COMMITTED'", "BEGIN")
	for _, table := range slices.Backward(worker.tables) {
		worker.execute(session, "DELETE FROM "+table)
	}
	for _, table := range worker.tables {
		worker.execute(session, "INSERT INTO "+table+" VALUES "+serialRows[table])
	}
	worker.execute(session, "COMMIT")
}

func (worker *serialWorker) readRows(session *sql.Conn) (rows string) {
	for _, table := range worker.tables {
		rows += table + ": " + worker.getAnswer(session, "SELECT * FROM "+table+" ORDER BY id") + "\n"
	}
	return rows
}

func (worker *serialWorker) checkInterleaving() {
	transactions, tables := drawSerialTransactions(worker.random)
	worker.tables, worker.trace = tables, nil
	worker.runInterleaved(transactions)
	search := serialSearch{serialWorker: worker, expectedRows: worker.readRows(worker.sessions[0])}
	var writers []*serialTransaction
	for _, transaction := range transactions {
		if transaction.isCommitted && transaction.hasEffect() {
			writers = append(writers, transaction)
		} else if transaction.isCommitted {
			search.unexplainedReaders = append(search.unexplainedReaders, transaction)
		}
	}
	worker.totals.transactions.Add(int64(len(transactions)))
	worker.totals.commits.Add(int64(len(writers) + len(search.unexplainedReaders)))
	worker.execute(worker.referenceSession, "BEGIN")
	if !search.findOrder(writers) {
		worker.totals.violations.Add(1)
		worker.Errorf("no serial order explains:\n%s\n%s", strings.Join(worker.trace, "\n"), search.expectedRows)
	}
	worker.execute(worker.referenceSession, "ROLLBACK")
	worker.resetRows(worker.sessions[0])
}

// runInterleaved starts the steps in a random order. In one of three interleavings it waits for none of the commits.
func (worker *serialWorker) runInterleaved(transactions []*serialTransaction) {
	var schedule []int
	var group sync.WaitGroup
	starts := make([]chan chan struct{}, len(transactions))
	for index, transaction := range transactions {
		stepCount := len(transaction.steps) + 1
		schedule, starts[index] = append(schedule, slices.Repeat([]int{index}, stepCount)...), make(chan chan struct{}, stepCount)
		worker.execute(worker.sessions[index], "SET SESSION TRANSACTION ISOLATION LEVEL "+transaction.isolation)
		group.Go(func() { worker.runTransaction(index, transaction, starts[index]) })
	}
	worker.random.Shuffle(len(schedule), func(left, right int) { schedule[left], schedule[right] = schedule[right], schedule[left] })
	overlapsCommits, lastSteps := worker.random.IntN(3) == 0, make([]chan struct{}, len(transactions))
	for position, index := range schedule {
		isBlocked := lastSteps[index] != nil
		if isLast := !slices.Contains(schedule[position+1:], index); overlapsCommits && (isLast || transactions[index].isAutocommit) {
			continue
		}
		finished := make(chan struct{})
		if starts[index] <- finished; isBlocked {
			select {
			case <-lastSteps[index]:
			default:
				continue
			}
		}
		select {
		case <-finished:
			lastSteps[index] = nil
		case <-time.After(blockedStepTimeout):
			lastSteps[index] = finished
		}
	}
	for _, start := range starts {
		close(start)
	}
	group.Wait()
}

// runTransaction runs a step for each element of starts, which it then closes, and all remaining steps once starts is closed.
func (worker *serialWorker) runTransaction(index int, transaction *serialTransaction, starts <-chan chan struct{}) {
	session, hasFailed := worker.sessions[index], false
	for position, step := range append(slices.Clip(transaction.steps), &serialStep{text: "COMMIT"}) {
		finished := <-starts
		if position == 0 && !transaction.isAutocommit {
			worker.execute(session, "BEGIN")
		}
		if !step.isUndone {
			transaction.startSequence = cmp.Or(transaction.startSequence, worker.sequence.Add(1))
		}
		if !hasFailed {
			step.answer = worker.getAnswer(session, step.text)
			// As in InnoDB, a plain read finds a moved row twice once the transaction has written it.
			if hasFailed = step.answer == conflictAnswer || step.isAnswerIgnored && step.answer == "error 1172"; hasFailed {
				worker.execute(session, "ROLLBACK")
			}
			worker.traceMutex.Lock()
			worker.trace = append(worker.trace, fmt.Sprintf("%d (%s, autocommit=%t)> %s => %s", index, transaction.isolation, transaction.isAutocommit, step.text, step.answer))
			worker.traceMutex.Unlock()
		}
		if transaction.endSequence = worker.sequence.Add(1); finished != nil {
			close(finished)
		}
	}
	if transaction.isCommitted = !hasFailed; hasFailed && transaction.isAutocommit {
		worker.Errorf("the autocommit statement %q was not retried", transaction.steps[0].text)
	}
}

// serialSearch replays transactions within one of MySQL.
type serialSearch struct {
	*serialWorker
	expectedRows string
	hasOrder     bool
	// unexplainedReaders have changed nothing. Like a plain read, each must have seen the result of some of the others.
	unexplainedReaders []*serialTransaction
}

// findOrder tries each order of remaining after the transactions that it has replayed.
func (search *serialSearch) findOrder(remaining []*serialTransaction) bool {
	savepoint := fmt.Sprint("level_", len(remaining))
	search.execute(search.referenceSession, "SAVEPOINT "+savepoint)
	search.unexplainedReaders = slices.DeleteFunc(search.unexplainedReaders, func(reader *serialTransaction) bool {
		defer search.execute(search.referenceSession, "ROLLBACK TO "+savepoint)
		return search.replayTransaction(reader)
	})
	search.hasOrder = search.hasOrder || len(remaining) == 0 && search.readRows(search.referenceSession) == search.expectedRows
	for index, next := range remaining {
		if slices.ContainsFunc(remaining, func(other *serialTransaction) bool { return other.endSequence < next.startSequence }) {
			continue
		}
		if search.replayTransaction(next) && search.findOrder(slices.Delete(slices.Clone(remaining), index, index+1)) {
			break
		}
		search.execute(search.referenceSession, "ROLLBACK TO "+savepoint)
	}
	return search.hasOrder && len(search.unexplainedReaders) == 0
}

func (search *serialSearch) replayTransaction(transaction *serialTransaction) (hasEqualAnswers bool) {
	return !slices.ContainsFunc(transaction.steps, func(step *serialStep) bool {
		return !step.isUndone && search.getAnswer(search.referenceSession, step.text) != step.answer && !step.isAnswerIgnored
	})
}
