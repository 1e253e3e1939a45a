package differential

import (
	"cmp"
	"context"
	"database/sql"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/operator/sqlclient"
)

const (
	interleavedStepCount = 200
	// MySQL is assumed to wait for a lock if it has not answered within lockWaitTimeout.
	lockWaitTimeout   = 50 * time.Millisecond
	conflictAnswer    = "error 1213"
	timeoutAnswer     = "error 1205"
	interruptedAnswer = "error 1317"
)

var interleavingCount = flag.Uint64("interleavings", 16, "number of seeds of interleaved transactions")

var comparesWaits = flag.Bool("compare-waits", false, "count the statements that block on both servers, which takes a second each")

type interleavingCounts struct{ equal, blocked, conflicting, extraWaits, comparedWaits, equalWaits atomic.Int64 }

// sessionPair is one client's connections to both servers.
type sessionPair struct {
	reference, gateway *sql.Conn
	referenceID        string
	isOpen             bool
}

type interleaving struct {
	*testing.T
	random    *rand.Rand
	reference *sql.DB
	counts    *interleavingCounts
	trace     []string
}

// checkInterleavedTransactions sends the statements of two or three transactions to both servers, one at a time. Each
// answer must be MySQL's or error 1213 or 1205. A transaction is rolled back on both if it gets such an error, or if MySQL blocks it.
func checkInterleavedTransactions(t *testing.T, reference, gateway *sql.DB) {
	var counts interleavingCounts
	var group sync.WaitGroup
	slots := make(chan struct{}, 16)
	for seed := *firstSeed; seed < *firstSeed+*interleavingCount; seed++ {
		slots <- struct{}{}
		group.Go(func() {
			defer func() { <-slots }()
			t.Run(fmt.Sprint("interleaving_", seed), func(t *testing.T) {
				(&interleaving{T: t, random: rand.New(rand.NewPCG(seed, 0)), reference: reference, counts: &counts}).runSeed(gateway, seed)
			})
		})
	}
	group.Wait()
	t.Logf("interleaved statements: equal_count=%d blocked_count=%d conflict_count=%d", counts.equal.Load(), counts.blocked.Load(), counts.conflicting.Load())
	t.Logf("waits: extra_count=%d compared_count=%d equal_count=%d", counts.extraWaits.Load(), counts.comparedWaits.Load(), counts.equalWaits.Load())
	require.LessOrEqual(t, 50*(counts.conflicting.Load()+counts.extraWaits.Load()), counts.equal.Load(), "too many statements fail with error 1213 or 1205")
}

func (run *interleaving) runSeed(gateway *sql.DB, seed uint64) {
	sessions, database := make([]*sessionPair, 2+seed%2), fmt.Sprint("interleaving_", seed)
	for index := range sessions {
		session := &sessionPair{reference: run.openConnection(run.reference), gateway: run.openConnection(gateway)}
		session.referenceID, sessions[index] = run.getAnswer(session.reference, "SELECT CONNECTION_ID()"), session
		run.executeOnBoth(session, "CREATE DATABASE IF NOT EXISTS "+database, "USE "+database, "SET innodb_lock_wait_timeout = 1")
	}
	for _, table := range []string{"a", "b"} {
		if seed%*shardedSeedStep == 0 {
			run.createShardedTable(sessions[0], table)
		} else {
			run.executeOnBoth(sessions[0], "CREATE TABLE "+table+" (id INT PRIMARY KEY, k INT, u INT, v INT, KEY by_k (k), UNIQUE KEY by_u (u))")
		}
		run.executeOnBoth(sessions[0], "INSERT INTO "+table+" VALUES (1, 1, 1, 1), (3, 3, 3, 3), (5, 5, 5, 5), (7, 7, NULL, 7)")
	}
	session := sessions[0]
	for range interleavedStepCount {
		if run.random.IntN(3) == 0 {
			session = sessions[run.random.IntN(len(sessions))]
		}
		switch {
		case !session.isOpen && run.random.IntN(3) == 0:
			level := []string{"READ COMMITTED", "REPEATABLE READ", "REPEATABLE READ"}[run.random.IntN(3)]
			run.executeOnBoth(session, "SET TRANSACTION ISOLATION LEVEL "+level, "BEGIN", "SAVEPOINT s")
			session.isOpen = true
		case session.isOpen && run.random.IntN(6) == 0:
			run.commitTransaction(session)
		case session.isOpen:
			run.compareStatement(session, run.drawStatement())
		default:
			// A blocked statement may complete despite its KILL, so it must remain revocable.
			run.getAnswer(session.reference, "BEGIN")
			if text := run.drawStatement(); !strings.HasSuffix(text, " s") {
				run.compareStatement(session, text)
			}
			run.getAnswer(session.reference, "COMMIT")
		}
	}
	for _, session := range sessions {
		run.commitTransaction(session)
	}
	for _, table := range []string{"a", "b"} {
		for _, key := range []string{"PRIMARY", "by_k", "by_u"} {
			text := fmt.Sprintf("SELECT * FROM %s FORCE INDEX (%s) ORDER BY id", table, key)
			require.Equal(run, run.getAnswer(session.reference, text), run.getAnswer(session.gateway, text), strings.Join(append(run.trace, text), "\n"))
		}
	}
}

// createShardedTable uses fractional digits to put consecutive values into different shards. MySQL gets no partitions.
func (run *interleaving) createShardedTable(session *sessionPair, table string) {
	text := fmt.Sprintf("CREATE TABLE %s (id DECIMAL(9,2) PRIMARY KEY, k INT, u DECIMAL(9,2), v INT, KEY by_k (k) %s, UNIQUE KEY by_u (u) %[2]s)",
		table, `SECONDARY_ENGINE_ATTRIBUTE '{"shards": 3}'`)
	run.trace = append(run.trace, text)
	require.Equal(run, "0", run.getAnswer(session.reference, text))
	require.Equal(run, "0", run.getAnswer(session.gateway, text+" PARTITION BY KEY () PARTITIONS 4"))
}

func (run *interleaving) openConnection(pool *sql.DB) *sql.Conn {
	connection, err := pool.Conn(run.Context())
	require.NoError(run, err)
	run.Cleanup(func() {
		_, _ = connection.ExecContext(context.Background(), "ROLLBACK")
		_ = connection.Close()
	})
	return connection
}

// getAnswer returns the rows of a query, the number of affected rows, or the number of an error.
func (run *interleaving) getAnswer(connection *sql.Conn, text string) string {
	answer, err := formatAnswer(run.Context(), connection, text)
	if number := sqlclient.GetErrorNumber(err); number != 0 {
		return fmt.Sprint("error ", number)
	}
	require.NoError(run, err, text)
	return answer
}

func formatAnswer(ctx context.Context, connection *sql.Conn, text string) (string, error) {
	if !strings.HasPrefix(text, "SELECT") {
		result, err := connection.ExecContext(ctx, text)
		if err != nil {
			return "", err
		}
		rowCount, err := result.RowsAffected()
		return fmt.Sprint(rowCount), err
	}
	rows, err := connection.QueryContext(ctx, text)
	if err != nil {
		return "", err
	}
	defer rows.Close()
	columns, err := rows.Columns()
	var lines []string
	for err == nil && rows.Next() {
		values, targets := make([]any, len(columns)), make([]any, len(columns))
		for index := range values {
			targets[index] = &values[index]
		}
		err = rows.Scan(targets...)
		lines = append(lines, strings.Trim(fmt.Sprint(values), "[]"))
	}
	return strings.Join(lines, " | "), cmp.Or(err, rows.Err())
}

func (run *interleaving) executeOnBoth(session *sessionPair, texts ...string) {
	for _, text := range texts {
		run.trace = append(run.trace, session.referenceID+"> "+text)
		for _, connection := range []*sql.Conn{session.reference, session.gateway} {
			answer := run.getAnswer(connection, text)
			for answer == interruptedAnswer {
				// A KILL that arrives after its statement interrupts the next one.
				answer = run.getAnswer(connection, text)
			}
			require.NotContains(run, answer, "error", text)
		}
	}
}

func (run *interleaving) compareStatement(session *sessionPair, text string) {
	killed := make(chan error, 1)
	timer := time.AfterFunc(lockWaitTimeout, func() {
		_, err := run.reference.ExecContext(run.Context(), "KILL QUERY "+session.referenceID)
		killed <- err
	})
	expected := run.getAnswer(session.reference, text)
	if !timer.Stop() {
		require.NoError(run, <-killed)
		if run.counts.blocked.Add(1); *comparesWaits && session.isOpen && expected == interruptedAnswer {
			if run.counts.comparedWaits.Add(1); run.getAnswer(session.gateway, text) == timeoutAnswer {
				run.counts.equalWaits.Add(1)
			}
		}
		run.rollBackTransaction(session)
		return
	}
	actual := run.getAnswer(session.gateway, text)
	if run.trace = append(run.trace, fmt.Sprintf("%s> %s => %s", session.referenceID, text, actual)); actual == conflictAnswer {
		run.counts.conflicting.Add(1)
		run.rollBackTransaction(session)
		return
	}
	if actual == timeoutAnswer {
		run.counts.extraWaits.Add(1)
		run.rollBackTransaction(session)
		return
	}
	require.Equal(run, expected, actual, strings.Join(run.trace, "\n"))
	run.counts.equal.Add(1)
}

func (run *interleaving) rollBackTransaction(session *sessionPair) {
	run.executeOnBoth(session, "ROLLBACK")
	session.isOpen = false
}

func (run *interleaving) commitTransaction(session *sessionPair) {
	if answer := run.getAnswer(session.gateway, "COMMIT"); answer == conflictAnswer {
		run.counts.conflicting.Add(1)
		run.rollBackTransaction(session)
	} else {
		require.Equal(run, "0", answer)
		run.executeOnBoth(session, "COMMIT")
		session.isOpen = false
	}
}

// interleavedStatements have a table in place of $t, the other one for $o, a condition for $c, a key for $k and a number for $n.
var interleavedStatements = []string{
	"SELECT * FROM $t FORCE INDEX ($k) ORDER BY id",
	"SELECT id, k FROM $t FORCE INDEX (by_k) WHERE k >= $n ORDER BY k DESC, id DESC",
	"SELECT * FROM $t WHERE id = $n",
	"SELECT $t.id, $o.id FROM $t JOIN $o ON $o.k = $t.v ORDER BY 1, 2",
	"SELECT * FROM $t WHERE $c ORDER BY id FOR UPDATE",
	"SELECT * FROM $t WHERE $c ORDER BY id FOR SHARE",
	"SELECT id, (SELECT MAX(v) FROM $o) FROM $t WHERE $c ORDER BY id LIMIT 1 FOR UPDATE",
	"UPDATE $t SET v = (v + 1) % 10 WHERE $c",
	"UPDATE $t SET k = $n WHERE $c",
	"UPDATE $t SET u = $n WHERE id = $n",
	"UPDATE $t SET id = $n WHERE id = $n",
	"UPDATE $t SET v = (SELECT COUNT(*) FROM $o WHERE $c) WHERE id = $n",
	"DELETE FROM $t WHERE $c",
	"INSERT INTO $t VALUES ($n, $n, $n, $n)",
	"INSERT IGNORE INTO $t VALUES ($n, $n, NULL, $n), ($n, $n, $n, $n)",
	"INSERT INTO $t VALUES ($n, $n, $n, $n) ON DUPLICATE KEY UPDATE v = (v + 1) % 10",
	"INSERT IGNORE INTO $t SELECT id, k, NULL, v FROM $o WHERE $c",
	"SAVEPOINT s",
	"ROLLBACK TO s",
}

func (run *interleaving) drawStatement() string {
	drawText := func(texts ...string) string { return texts[run.random.IntN(len(texts))] }
	tables := drawText("ab", "ba")
	text := strings.NewReplacer("$t", tables[:1], "$o", tables[1:], "$k", drawText("PRIMARY", "by_k", "by_u"),
		"$c", drawText("id = $n", "id IN ($n, $n)", "k = $n", "u = $n", "v = $n", "k BETWEEN $n AND $n")).Replace(drawText(interleavedStatements...))
	for strings.Contains(text, "$n") {
		text = strings.Replace(text, "$n", fmt.Sprint(run.random.IntN(10)), 1)
	}
	return text
}
