package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/test/history"
)

const (
	exclusionCounterCount = 6
	exclusionFaultCount   = 12
	// exclusionFinalStepCount steps of each kind must succeed after the last fault.
	exclusionFinalStepCount = 3
)

// exclusionLoad sends requests whose results the client uses in its next request.
type exclusionLoad struct {
	cluster   *testCluster
	lastToken atomic.Int64
	// acknowledgedRows holds the lines that exclusionRowsQuery must return.
	acknowledgedRows sync.Map
}

const exclusionRowsQuery = `SELECT 'increment', counter_id, value FROM app.increments
	UNION ALL SELECT 'seat', seat, 0 FROM app.seats UNION ALL SELECT 'item', id, token FROM app.items`

type exclusionStep struct {
	name         string
	clientCount  int
	run          func(context.Context, *history.Session, *rand.Rand) error
	successCount atomic.Int64
}

// TestExclusionUnderFaults covers locking reads at each isolation level, savepoints, table locks, the
// ids of multi-row inserts, and DDL that reuses names.
func TestExclusionUnderFaults(t *testing.T) {
	requireFullRun(t)
	runSeeds(t, runExclusionSeed)
}

func runExclusionSeed(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 9))
	cluster := startCluster(t, clusterOptions{storeCount: 4, rowCount: 1000, rangeCount: 1, seed: seed})
	load := &exclusionLoad{cluster: cluster}
	load.createTables()
	stopChurn := cluster.startChurn(5)
	steps := []*exclusionStep{
		{name: "increment", clientCount: 6, run: load.incrementCounters},
		{name: "booking", clientCount: 3, run: load.bookSeat},
		{name: "insert", clientCount: 4, run: load.insertItems},
		{name: "ddl", clientCount: 1, run: load.recreateDatabase},
	}
	clientContext, stopClients := context.WithCancel(cluster.ctx)
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stopClients()
	for _, step := range steps {
		for range step.clientCount {
			clientRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
			clients.Go(func() { load.runClient(clientContext, step, clientRandom) })
		}
	}

	cluster.runOverlappingFaults(random, exclusionFaultCount)
	// Each of these pauses outlasts a lease.
	pause := faultKinds[slices.IndexFunc(faultKinds, func(kind faultKind) bool { return kind.name == "pause" })]
	for _, role := range []node.Role{node.RoleMeta, node.RoleGateway, node.RoleMeta, node.RoleGateway} {
		cluster.waitForAllNodes()
		cluster.sleep(defaultLeaseTTL)
		cluster.runFault(scheduledFault{kind: pause, role: role, isLeaderPreferred: true, duration: 3 * defaultLeaseTTL, random: random})
	}
	for _, step := range steps {
		finalCount := step.successCount.Load() + exclusionFinalStepCount
		cluster.waitUntil("steps of kind "+step.name+" succeed", func(context.Context) error {
			return expectTrue(step.successCount.Load() >= finalCount, "too few have")
		})
		t.Logf("%s_count=%d", step.name, step.successCount.Load())
	}
	stopClients()
	clients.Wait()
	stopChurn()
	cluster.waitForAllNodes()
	load.checkFinalState()
	require.Equal(t, 1, cluster.checkReplicas("app.counters").IndexCount)
}

// No unique key protects the values that must be unique, so only the locks do.
func (load *exclusionLoad) createTables() {
	session := load.cluster.openSession(0, false)
	load.cluster.executeAll(session, "CREATE DATABASE app",
		"CREATE TABLE app.counters (id INT PRIMARY KEY, value BIGINT, KEY (value))", "CREATE TABLE app.increments (counter_id BIGINT, value BIGINT)",
		"CREATE TABLE app.seats (seat BIGINT)", "CREATE TABLE app.items (id BIGINT AUTO_INCREMENT PRIMARY KEY, token BIGINT)")
	for id := range exclusionCounterCount {
		load.cluster.executeAll(session, fmt.Sprintf("INSERT INTO app.counters VALUES (%d, 0)", id))
	}
}

func (load *exclusionLoad) runClient(clientContext context.Context, step *exclusionStep, random *rand.Rand) {
	for load.cluster.sleep(10*time.Millisecond) && clientContext.Err() == nil {
		ctx, cancel := context.WithTimeout(clientContext, time.Minute)
		if load.cluster.gateways.RunUntilSuccess(ctx, func(session *history.Session) error { return step.run(ctx, session, random) }) == nil {
			step.successCount.Add(1)
		}
		cancel()
	}
}

func executeStatements(ctx context.Context, session *history.Session, statements ...string) error {
	for _, statement := range statements {
		if _, err := session.Execute(ctx, statement); err != nil {
			return err
		}
	}
	return nil
}

// incrementCounters computes the new values in the client, so a lost update repeats a value.
func (load *exclusionLoad) incrementCounters(ctx context.Context, session *history.Session, random *rand.Rand) error {
	level := []string{"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"}[random.IntN(3)]
	if err := executeStatements(ctx, session, "SET TRANSACTION ISOLATION LEVEL "+level, "BEGIN", "SAVEPOINT before_read"); err != nil {
		return err
	}
	query := []string{
		"SELECT id, value + 1 FROM app.counters WHERE id IN (?, ?) FOR UPDATE", "SELECT id, value + 1 FROM app.counters WHERE id BETWEEN ? AND ? FOR UPDATE",
	}[random.IntN(2)]
	firstID := random.IntN(exclusionCounterCount)
	rows, err := session.Query(ctx, query, firstID, firstID+random.IntN(3))
	if err != nil {
		return err
	}
	// Row locks outlast a rollback to an earlier savepoint. The sleep outlasts their lifetime without a renewal.
	statements := [][]string{{"ROLLBACK TO before_read"}, {"SELECT SLEEP(0.3)"}, {"SELECT SUM(value) FROM app.counters"}, nil}[min(random.IntN(10), 3)]
	for _, row := range rows {
		statements = append(statements, fmt.Sprintf("UPDATE app.counters SET value = %s WHERE id = %s", row[1], row[0]),
			fmt.Sprintf("INSERT INTO app.increments VALUES (%s, %s)", row[0], row[1]))
	}
	if err := executeStatements(ctx, session, append(statements, "COMMIT")...); err != nil {
		return err
	}
	for _, row := range rows {
		load.acknowledgedRows.Store("increment|"+strings.Join(row, "|"), true)
	}
	return nil
}

// bookSeat takes the next free seat under a table lock, with or without autocommit.
func (load *exclusionLoad) bookSeat(ctx context.Context, session *history.Session, random *rand.Rand) error {
	if err := executeStatements(ctx, session, fmt.Sprintf("SET autocommit = %d", random.IntN(2)), "LOCK TABLES app.seats WRITE"); err != nil {
		return err
	}
	lines, err := session.QueryLines(ctx, "SELECT COUNT(*) + 1 FROM app.seats")
	if err != nil {
		return err
	}
	if err := executeStatements(ctx, session, "SELECT SLEEP(0.1)", "INSERT INTO app.seats VALUES ("+lines[0]+")", "SELECT SLEEP(0.1)", "COMMIT"); err != nil {
		return err
	}
	load.acknowledgedRows.Store("seat|"+lines[0]+"|0", true)
	return executeStatements(ctx, session, "UNLOCK TABLES")
}

// insertItems derives the id of each row from the first one, as drivers do.
func (load *exclusionLoad) insertItems(ctx context.Context, session *history.Session, random *rand.Rand) error {
	tokens := make([]string, 1+random.IntN(20))
	for index := range tokens {
		tokens[index] = fmt.Sprint(load.lastToken.Add(1))
	}
	if _, err := session.Execute(ctx, "INSERT INTO app.items (token) VALUES ("+strings.Join(tokens, "), (")+")"); err != nil {
		return err
	}
	lines, err := session.QueryLines(ctx, "SELECT LAST_INSERT_ID()")
	if err != nil {
		return err
	}
	firstID, err := strconv.Atoi(lines[0])
	assert.NoError(load.cluster.t, err)
	for index, token := range tokens {
		load.acknowledgedRows.Store(fmt.Sprintf("item|%d|%s", firstID+index, token), true)
	}
	return nil
}

// recreateDatabase fails if an acknowledged statement applies again. Each call has a database name of
// its own, since a statement without an answer may apply at any later time.
func (load *exclusionLoad) recreateDatabase(ctx context.Context, session *history.Session, _ *rand.Rand) error {
	name := fmt.Sprintf("scratch_%d", load.lastToken.Add(1))
	for round := range 3 {
		var lines []string
		err := executeStatements(ctx, session, "CREATE DATABASE "+name, "USE "+name, "CREATE TABLE staged (id INT PRIMARY KEY)",
			"INSERT INTO staged VALUES (-1)", "TRUNCATE staged", fmt.Sprintf("INSERT INTO staged VALUES (%d)", round), "RENAME TABLE staged TO published")
		if err == nil {
			lines, err = session.QueryLines(ctx, "SELECT id FROM published")
		}
		if err == nil {
			assert.Equal(load.cluster.t, []string{strconv.Itoa(round)}, lines, "database=%s", name)
			err = executeStatements(ctx, session, "DROP DATABASE "+name)
		}
		// These errors report a database or table that exists or is missing.
		assert.NotContains(load.cluster.t, []uint16{1007, 1008, 1049, 1050, 1146}, history.GetErrorNumber(err), "round=%d error=%v", round, err)
		if err != nil {
			return err
		}
	}
	return nil
}

func (load *exclusionLoad) checkFinalState() {
	t, ctx := load.cluster.t, load.cluster.makeStepContext()
	queryLines := func(query string) (lines []string) {
		require.NoError(t, load.cluster.gateways.RunUntilSuccess(ctx, func(session *history.Session) (err error) {
			lines, err = session.QueryLines(ctx, query)
			return err
		}), query)
		return lines
	}
	isStored := map[string]bool{}
	for _, line := range queryLines(exclusionRowsQuery) {
		assert.False(t, isStored[line], "two clients have stored %s", line)
		isStored[line] = true
	}
	for line := range load.acknowledgedRows.Range {
		require.True(t, isStored[line.(string)], "the acknowledged row %s is missing", line)
	}
	require.Empty(t, queryLines("SELECT id, value FROM app.counters WHERE value <> (SELECT COUNT(*) FROM app.increments WHERE counter_id = id)"),
		"counters differ from their increments")
}
