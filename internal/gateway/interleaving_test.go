package gateway_test

import (
	"database/sql"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/operator/sqlclient"
	"rangefill/internal/platform/faults"
)

const (
	interleavingSeedCount = 32
	interleavingStepCount = 250
	valueModulus          = 1_000_003
)

var (
	firstInterleavingSeed = flag.Uint64("interleaving-seed", 1, "first seed of TestInterleavedTransactions")
	interleavingIDs       = []int{1, 2, 3, 4}
)

// TestInterleavedTransactions runs the statements of concurrent transactions one at a time, on stores that lose every row
// lock at once. In a random order, every result and commit must agree with the model. The scripts have fixed orders.
func TestInterleavedTransactions(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{
		MetaCount: 1, StoreCount: 3, WorkerCount: 1, GatewayCount: 2,
		BinaryPath: clustertest.BuildBinary(t, "faultinject"), Environment: []string{faults.DisabledSafeguardsVariable + "=" + string(faults.RowLocks)},
	})
	paths, err := filepath.Glob("testdata/lost_locks/*.sql")
	require.NoError(t, err)
	// The seeds mostly wait, so all run at once, whatever -parallel is.
	var group sync.WaitGroup
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".sql")
		group.Go(func() { t.Run(name, func(t *testing.T) { newFixture(t, cluster, name).runScript(path) }) })
	}
	for seed := *firstInterleavingSeed; seed < *firstInterleavingSeed+interleavingSeedCount; seed++ {
		name := fmt.Sprint("seed_", seed)
		group.Go(func() { t.Run(name, func(t *testing.T) { runInterleaving(newFixture(t, cluster, name), seed) }) })
	}
	group.Wait()
}

type interleaving struct {
	*fixture
	random              *rand.Rand
	commits             []modelCommit
	explicitCommitCount int
	trace               strings.Builder
}

type interleavedSession struct {
	*sql.Conn
	index int
	// level is empty outside a transaction.
	level      string
	statements []modelStatement
}

func runInterleaving(fixture *fixture, seed uint64) {
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, v INT, KEY by_v (v))", "INSERT INTO t VALUES (1, 1), (2, 2), (3, 3)")
	run := &interleaving{fixture: fixture, random: rand.New(rand.NewPCG(seed, 0)), commits: []modelCommit{{values: map[int]int{1: 1, 2: 2, 3: 3}}}}
	var sessions []*interleavedSession
	for index := range 2 + int(seed%2) {
		connection, err := fixture.openPool(index).Conn(fixture.Context())
		require.NoError(fixture, err)
		defer connection.Close()
		sessions = append(sessions, &interleavedSession{Conn: connection, index: index})
	}
	session := sessions[0]
	for range interleavingStepCount {
		if run.random.IntN(3) == 0 {
			session = sessions[run.random.IntN(len(sessions))]
		}
		switch {
		case run.random.IntN(10) == 0:
			run.runAutocommitUpdate()
		case len(session.statements) > 0 && run.random.IntN(4) == 0:
			run.commitTransaction(session)
		default:
			run.runStatement(session)
		}
	}
	require.Positive(fixture, run.explicitCommitCount)
}

func (run *interleaving) requireTrue(isTrue bool, violation string) {
	run.Helper()
	if !isTrue {
		lines := strings.Split(run.trace.String(), "\n")
		run.Fatalf("%s after:\n%s", violation, strings.Join(lines[max(len(lines)-60, 0):], "\n"))
	}
}

// sendStatement returns false, and ends the transaction, after error 1213.
func (run *interleaving) sendStatement(session *interleavedSession, text string) (rows string, isSuccessful bool) {
	rows, err := queryText(run.Context(), session, text)
	fmt.Fprintf(&run.trace, "%d> %s => %s (error=%v)\n", session.index, text, rows, err)
	if err != nil {
		hasConcurrentCommit := len(session.statements) > 0 && session.statements[0].commitIndex < len(run.commits)-1
		run.requireTrue(sqlclient.GetErrorNumber(err) == 1213 && hasConcurrentCommit, "unexpected error")
		session.level, session.statements = "", nil
	}
	return rows, err == nil
}

func (run *interleaving) runStatement(session *interleavedSession) {
	if session.level == "" {
		session.level = []string{"READ COMMITTED", "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"}[run.random.IntN(4)]
		for _, text := range []string{"SET TRANSACTION ISOLATION LEVEL " + session.level, "BEGIN", "SAVEPOINT s"} {
			run.sendStatement(session, text)
		}
	}
	statement := run.drawStatement(session)
	rows, isSuccessful := run.sendStatement(session, statement.text)
	if isSuccessful && len(statement.ids) > 0 && !strings.HasPrefix(statement.text, "SELECT") {
		rows, isSuccessful = run.sendStatement(session, formatRowQuery(statement.ids))
	}
	if isSuccessful {
		statement.commitIndex, statement.actualRows = len(run.commits)-1, rows
		session.statements = append(session.statements, statement)
		for last := &session.statements[len(session.statements)-1]; findExecution(run.commits, session.statements, session.level) == nil; {
			if last.isSubqueryLatest = !last.isSubqueryLatest; !last.isSubqueryLatest {
				last.versionAges++
			}
			run.requireTrue(last.versionAges < 1<<(versionAgeBits*len(interleavingIDs)), "no snapshot explains the results")
		}
	}
}

func (run *interleaving) commitTransaction(session *interleavedSession) {
	if _, isCommitted := run.sendStatement(session, "COMMIT"); isCommitted {
		model := findExecution(run.commits, session.statements, session.level)
		run.requireTrue(!model.hasConflict(), "the commit missed a conflict")
		run.requireTrue(!model.hasLostUpdate(), "the commit wrote a row that had changed since a plain read of it")
		if session.level == "SERIALIZABLE" && len(model.writes) > 0 {
			run.requireTrue(replayStatements(run.commits, session.statements, len(run.commits)-1, len(run.commits)-1) != nil, "the commit is not serializable")
		}
		run.commits, run.explicitCommitCount = append(run.commits, model.makeCommit()), run.explicitCommitCount+1
		session.level, session.statements = "", nil
	}
	run.compareTable()
}

// runAutocommitUpdate changes two rows, for which it takes no row lock.
func (run *interleaving) runAutocommitUpdate() {
	session, statement := &interleavedSession{Conn: run.getSession("a"), index: -1}, run.makeUpdate(run.drawIDs(2), nil)
	run.sendStatement(session, statement.text)
	statement.commitIndex, statement.actualRows = len(run.commits)-1, run.query(formatRowQuery(statement.ids))
	model := replayStatements(run.commits, []modelStatement{statement}, statementCommit, statementCommit)
	run.requireTrue(model != nil, "the update stored "+statement.actualRows)
	run.commits = append(run.commits, model.makeCommit())
	run.compareTable()
}

func (run *interleaving) compareTable() {
	expected := replayStatements(run.commits, nil, len(run.commits)-1, statementCommit).formatRows(interleavingIDs)
	for _, key := range []string{"PRIMARY", "by_v"} {
		actual := run.query(formatScanQuery(key))
		run.requireTrue(actual == expected, fmt.Sprintf("key %s has %q, expected %q", key, actual, expected))
	}
}

func formatIDCondition(ids []int) string {
	return "id IN " + strings.NewReplacer("[", "(", "]", ")", " ", ", ").Replace(fmt.Sprint(ids))
}

func formatRowQuery(ids []int) string {
	return "SELECT id, v FROM t WHERE " + formatIDCondition(ids) + " ORDER BY id"
}

func formatScanQuery(key string) string {
	return "SELECT id, v FROM t FORCE INDEX (" + key + ") WHERE v > 0 ORDER BY id"
}

func (run *interleaving) drawIDs(count int) []int {
	ids := slices.Clone(interleavingIDs)
	run.random.Shuffle(len(ids), func(left, right int) { ids[left], ids[right] = ids[right], ids[left] })
	return slices.Sorted(slices.Values(ids[:count]))
}

func (run *interleaving) drawStatement(session *interleavedSession) modelStatement {
	ids, readIDs := run.drawIDs(1+run.random.IntN(2)), run.drawIDs(2)
	// A plain read of a row without a row lock pins the snapshot, so most repeat the rows of an earlier statement.
	for _, earlier := range session.statements {
		if len(earlier.ids) > 0 && run.random.IntN(4) > 0 {
			readIDs = earlier.ids
			break
		}
	}
	switch choice, value := run.random.IntN(100), 1+run.random.IntN(valueModulus); {
	case choice < 30:
		return modelStatement{text: formatRowQuery(ids) + " FOR UPDATE", ids: ids, apply: func(model *modelTransaction) {
			for _, id := range model.findRows(ids) {
				model.lockRow(id)
			}
		}}
	case choice < 36:
		statement := run.makeUpdate(ids, readIDs)
		// This update finds its rows by a scan.
		statement.text = strings.TrimSuffix(statement.text, formatIDCondition(ids)) + "0 + " + formatIDCondition(ids)
		return statement
	case choice < 50:
		return run.makeUpdate(ids, nil)
	case choice < 62:
		return run.makeUpdate(ids, readIDs)
	case choice < 72:
		return modelStatement{text: formatRowQuery(readIDs), ids: readIDs, apply: func(*modelTransaction) {}}
	case choice < 76:
		return modelStatement{text: formatScanQuery("by_v"), ids: interleavingIDs, apply: func(*modelTransaction) {}}
	case choice < 82:
		text := fmt.Sprintf("REPLACE INTO t VALUES (%d, %d)", ids[0], value)
		return modelStatement{text: text, ids: ids[:1], apply: func(model *modelTransaction) { model.writeRow(ids[0], value) }}
	case choice < 84:
		return modelStatement{text: "DELETE FROM t WHERE " + formatIDCondition(ids[:1]), ids: ids[:1], apply: func(model *modelTransaction) {
			for _, id := range model.findRows(ids[:1]) {
				model.writeRow(id, 0)
			}
		}}
	case choice < 89:
		return modelStatement{text: "SAVEPOINT s", apply: (*modelTransaction).createSavepoint}
	default:
		return modelStatement{text: "ROLLBACK TO s", apply: (*modelTransaction).rollBackToSavepoint}
	}
}

// makeUpdate adds a random number, and the sum of the rows summedIDs, to the rows ids.
func (run *interleaving) makeUpdate(ids, summedIDs []int) modelStatement {
	increment, subquery := 1+run.random.IntN(1000), "0"
	if len(summedIDs) > 0 {
		subquery = "(SELECT total FROM (SELECT COALESCE(SUM(v), 0) AS total FROM t WHERE " + formatIDCondition(summedIDs) + ") AS sums)"
	}
	text := fmt.Sprintf("UPDATE t SET v = 1 + (v + %d + %s) %% %d WHERE %s", increment, subquery, valueModulus, formatIDCondition(ids))
	return modelStatement{text: text, ids: ids, apply: func(model *modelTransaction) {
		total := increment + model.sumValues(summedIDs)
		for _, id := range model.findRows(ids) {
			model.writeRow(id, 1+(model.getValue(id)+total)%valueModulus)
		}
	}}
}
