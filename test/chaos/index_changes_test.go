package chaos

// G8: without a fault, an index change fails no transaction.

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/queue"
	"rangefill/test/history"
)

const (
	// Each client owns ownedIDCount row ids in every table, and the first half of them exist at the start.
	ownedIDCount          = 40
	minTransactionTime    = time.Millisecond
	shortTransactionLimit = 50 * time.Millisecond
)

// owningClient shares no row or unique value with another client, so without DDL none of its transactions can fail.
type owningClient struct {
	id      int
	session *history.Session
	random  *rand.Rand
	// codesByTable holds the code of each of the client's rows by id.
	codesByTable []map[int]int
	lastCode     int
	// hasForcedIndex holds the tables on which FORCE INDEX has succeeded in the open transaction.
	hasForcedIndex map[int]bool
}

func (client *owningClient) makeCode() int {
	client.lastCode++
	return client.id<<32 + client.lastCode
}

func (client *owningClient) formatOwnRows() string {
	return fmt.Sprintf("owner = %d AND id BETWEEN %d AND %d", client.id, client.id*ownedIDCount, (client.id+1)*ownedIDCount-1)
}

// checkRows accepts an unknown index only if the transaction has not used it before.
func (client *owningClient) checkRows(ctx context.Context, table int) error {
	query := fmt.Sprintf("SELECT id, code FROM shop.t%d %%s WHERE %s AND code > ? ORDER BY id", table, client.formatOwnRows())
	actual, err := client.session.QueryLines(ctx, fmt.Sprintf(query, "FORCE INDEX (by_owner)"), 0)
	if history.GetErrorNumber(err) == history.UnknownIndexErrorNumber && !client.hasForcedIndex[table] {
		actual, err = client.session.QueryLines(ctx, fmt.Sprintf(query, ""), 0)
	} else {
		client.hasForcedIndex[table] = true
	}
	if err != nil {
		return fmt.Errorf("read t%d: %w", table, err)
	}
	var expected []string
	for _, id := range slices.Sorted(maps.Keys(client.codesByTable[table])) {
		expected = append(expected, fmt.Sprint(id, "|", client.codesByTable[table][id]))
	}
	return expectTrue(slices.Equal(actual, expected), "t%d has the rows %v, expected %v", table, actual, expected)
}

func (client *owningClient) writeRow(ctx context.Context, table int) error {
	codes, id, code := client.codesByTable[table], client.id*ownedIDCount+client.random.IntN(ownedIDCount), client.makeCode()
	previousCode, exists := codes[id]
	codes[id] = code
	statement, arguments := "INSERT INTO %s VALUES (?, ?, ?)", []any{id, client.id, code}
	switch choice := client.random.IntN(4); {
	case choice == 0:
		statement += " ON DUPLICATE KEY UPDATE code = VALUES(code)"
	case !exists:
	case choice == 1:
		statement, arguments = "UPDATE %s SET code = ? WHERE id = ?", []any{code, id}
	case choice == 2:
		statement, arguments = "UPDATE %s SET code = ? WHERE code = ? AND "+client.formatOwnRows(), []any{code, previousCode}
	default:
		statement, arguments = "DELETE FROM %s WHERE id = ?", []any{id}
		delete(codes, id)
	}
	statement = fmt.Sprintf(statement, fmt.Sprint("shop.t", table))
	rowCount, err := client.session.Execute(ctx, statement, arguments...)
	return expectTrue(err == nil && rowCount > 0, "%s: row_count=%d, error=%v", statement, rowCount, err)
}

// runTransaction spreads reads and writes of up to three tables over duration.
func (client *owningClient) runTransaction(ctx context.Context, duration time.Duration) error {
	isolation := []string{"REPEATABLE READ", "REPEATABLE READ", "READ COMMITTED", "SERIALIZABLE"}[client.random.IntN(4)]
	tables, statementCount := client.random.Perm(len(client.codesByTable))[:2+client.random.IntN(2)], 2+client.random.IntN(7)
	client.hasForcedIndex = map[int]bool{}
	_, err := client.session.Execute(ctx, "SET TRANSACTION ISOLATION LEVEL "+isolation)
	if err == nil {
		_, err = client.session.Execute(ctx, "BEGIN")
	}
	for count := 0; count < statementCount && err == nil; count++ {
		runStatement := []func(context.Context, int) error{client.checkRows, client.writeRow}[client.random.IntN(2)]
		err = runStatement(ctx, tables[client.random.IntN(len(tables))])
		time.Sleep(duration / time.Duration(statementCount))
	}
	if err == nil {
		_, err = client.session.Execute(ctx, "COMMIT")
	}
	return expectTrue(err == nil, "client %d, %s transaction of %s: %v", client.id, isolation, duration, err)
}

func (cluster *testCluster) createOwningClients(clientCount, tableCount int) (clients []*owningClient) {
	for id := range clientCount {
		session := cluster.openSession(id%len(cluster.gateways.Addresses), id/2%2 == 0)
		clients = append(clients, &owningClient{id: id, session: session, random: rand.New(rand.NewPCG(cluster.options.seed, uint64(id)))})
	}
	for table := range tableCount {
		var rows []string
		for _, client := range clients {
			client.codesByTable = append(client.codesByTable, map[int]int{})
			for id := client.id * ownedIDCount; id < client.id*ownedIDCount+ownedIDCount/2; id++ {
				client.codesByTable[table][id] = client.makeCode()
				rows = append(rows, fmt.Sprintf("(%d, %d, %d)", id, client.id, client.codesByTable[table][id]))
			}
		}
		cluster.executeAll(clients[0].session, fmt.Sprintf("CREATE TABLE shop.t%d (id INT PRIMARY KEY, owner INT NOT NULL, code BIGINT NOT NULL)", table),
			fmt.Sprintf("INSERT INTO shop.t%d VALUES %s", table, strings.Join(rows, ", ")))
	}
	return clients
}

// changeIndexes builds two indexes, replaces one, verifies them and drops them.
func (cluster *testCluster) changeIndexes(ctx context.Context, session *history.Session, table string) error {
	alterTable := func(changes ...string) error {
		for _, change := range changes {
			if _, err := session.Execute(ctx, "ALTER TABLE "+table+" "+change); err != nil {
				return fmt.Errorf("%s %s: %w", table, change, err)
			}
		}
		return nil
	}
	if err := alterTable("ADD INDEX by_owner (owner)", "ADD UNIQUE INDEX by_code (owner, code DESC)", "DROP INDEX by_owner, ADD INDEX by_owner (owner, code)"); err != nil {
		return err
	}
	for _, index := range []string{"by_owner", "by_code"} {
		if output, err := cluster.makeCommand(ctx, "index", "verify", table, index).CombinedOutput(); err != nil {
			return fmt.Errorf("verify %s %s: %w: %s", table, index, err, output)
		}
	}
	return alterTable("DROP INDEX by_owner", "DROP INDEX by_code")
}

func TestIndexChangesFailNoTransaction(t *testing.T) {
	t.Parallel()
	clientCount, tableCount, roundCount, maxDuration := 6, 4, 1, time.Second
	if *isFullRun {
		clientCount, tableCount, roundCount, maxDuration = 30, 25, 2, time.Minute
	}
	cluster := startCluster(t, clusterOptions{gatewayCount: 3, leaseTTL: catalog.DefaultLeaseTTL, rowCount: 100, rangeCount: 1, seed: rand.Uint64N(1 << 32)})
	t.Logf("seed=%d", cluster.options.seed)
	clients := cluster.createOwningClients(clientCount, tableCount)
	group, ctx := errgroup.WithContext(cluster.ctx)
	loadContext, stopLoad := context.WithCancel(ctx)
	var mutex sync.Mutex
	var durations []time.Duration
	for _, client := range clients {
		limit := []time.Duration{shortTransactionLimit, maxDuration}[client.id%2]
		group.Go(func() error {
			// The durations after the first are uniform on a logarithmic scale.
			for exponent := 1.0; loadContext.Err() == nil; exponent = client.random.Float64() {
				duration := time.Duration(float64(minTransactionTime) * math.Pow(float64(limit/minTransactionTime), exponent))
				if err := client.runTransaction(ctx, duration); err != nil {
					return err
				}
				mutex.Lock()
				durations = append(durations, duration)
				mutex.Unlock()
			}
			return nil
		})
	}
	var changes sync.WaitGroup
	for table := range tableCount {
		session := cluster.openSession(table%len(cluster.gateways.Addresses), false)
		changes.Add(1)
		group.Go(func() (err error) {
			defer changes.Done()
			for round := 0; round < roundCount && err == nil; round++ {
				err = cluster.changeIndexes(ctx, session, fmt.Sprint("shop.t", table))
			}
			return err
		})
	}
	changes.Wait()
	stopLoad()
	require.NoError(t, group.Wait())
	slices.Sort(durations)
	shortCount, _ := slices.BinarySearch(durations, catalog.DefaultLeaseTTL)
	t.Logf("%d transactions committed, %d of them longer than the lease TTL, beside %d rounds of index changes", len(durations), len(durations)-shortCount, tableCount*roundCount)
	cluster.waitUntil("the dropped indexes are deleted", func(ctx context.Context) error {
		keyspaces, _, err := cluster.client.Meta.KV.List(ctx, metakv.KeyspacePrefix)
		return expectTrue(len(keyspaces) == tableCount+1, "%d keyspaces remain, error=%v", len(keyspaces), err)
	})
}

func TestFrozenGatewayLosesRetainedLease(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startCluster(t, clusterOptions{})
	session := cluster.openSession(1, false)
	cluster.executeAll(session, "BEGIN", "UPDATE shop.orders SET customer_id = -1 WHERE id = 1")
	build := cluster.startBuild(customerIndex)
	cluster.sleep(3 * defaultLeaseTTL)
	build.waitUntil("the job names the gateway", func(status *queue.JobStatus) bool { return strings.Contains(status.WaitReason, "gateway-2") })
	require.NoError(t, cluster.PauseNode("gateway-2"))
	build.waitForPublic()
	require.NoError(t, cluster.ResumeNode("gateway-2"))
	cluster.sleep(defaultLeaseTTL / 2)
	_, err := session.Execute(cluster.makeStepContext(), "COMMIT")
	require.EqualValues(t, history.ConflictErrorNumber, history.GetErrorNumber(err), err)
	cluster.checkCluster(1)
}

func TestCreateIndexDoesNotWaitForFrozenGateway(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	// The lease outlasts every timeout of the test.
	cluster := startCluster(t, clusterOptions{workerCount: 1, leaseTTL: time.Hour, rowCount: 100, rangeCount: 1})
	worker, session := cluster.controllers["worker-1"], cluster.openSession(1, false)
	wait := cluster.armTrigger(makeStopTrigger("owner.before_seal"), worker)
	build := cluster.startBuild(customerIndex)
	wait()
	cluster.executeAll(session, "UPDATE shop.orders SET customer_id = -1 WHERE id = 1")
	require.NoError(t, cluster.PauseNode("gateway-2"))
	require.NoError(t, cluster.ResumeNode(worker.Name))
	build.waitForPublic()

	answer := make(chan error, 1)
	cluster.background.Go(func() {
		_, err := session.Execute(cluster.ctx, "SELECT id FROM shop.orders FORCE INDEX ("+customerIndex.Name+") WHERE customer_id = -1")
		answer <- err
	})
	cluster.sleep(100 * time.Millisecond)
	require.NoError(t, cluster.ResumeNode("gateway-2"))
	require.NoError(t, <-answer)
	cluster.checkCluster(1)
}
