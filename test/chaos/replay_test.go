package chaos

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/localcluster/mysqltest"
	"rangefill/test/history"
)

const (
	tenantCount = 128
	// Transactions contend for the first sharedTenantCount tenants. Each other one has one autocommit client.
	sharedTenantCount = 4
	// All isolation levels write to unorderedTenant. Only the comparison of its indexes checks it.
	unorderedTenant                             = tenantCount
	replayFaultCount                            = 24
	readCommitted, repeatableRead, serializable = "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"
)

var tenantIsolationLevels = [tenantCount]string{repeatableRead, repeatableRead, serializable, readCommitted}

// replayRequest is a transaction or an autocommit statement, with the responses that its client received.
type replayRequest struct {
	id int64
	// revision is the number of the tenant's commits in the request's first snapshot.
	revision   int
	statements []replayStatement
	outcome    history.Outcome
}

type tenantRecord struct {
	mutex    sync.Mutex
	requests []replayRequest
	// minRevision is a lower bound of the revision of every later request.
	minRevision atomic.Int64
	// maxRevision is the revision once every COMMIT that has been sent succeeds.
	maxRevision atomic.Int64
}

func (record *tenantRecord) raiseMaxRevision(revision int) {
	record.mutex.Lock()
	defer record.mutex.Unlock()
	record.maxRevision.Store(max(record.maxRevision.Load(), int64(revision)))
}

func (record *tenantRecord) addRequest(request *replayRequest) {
	record.mutex.Lock()
	defer record.mutex.Unlock()
	if record.requests = append(record.requests, *request); request.outcome == history.Succeeded {
		record.minRevision.Store(max(record.minRevision.Load(), int64(request.revision)+1))
	}
}

type replayWorkload struct {
	cluster                           *testCluster
	tenants                           [tenantCount]tenantRecord
	lastRequestID, privateTenantCount atomic.Int64
	cursorCount                       atomic.Int64
	isStopped                         atomic.Bool
}

// TestReplayOnMySQLUnderFaults records upserts, key changes, partial updates, locking reads and cursors
// under faults, churn and builds. It then replays them in commit order on MySQL, which must give every
// response, also those within transactions that did not commit, and the same final rows.
func TestReplayOnMySQLUnderFaults(t *testing.T) {
	requireFullRun(t)
	runSeeds(t, runReplaySeed)
}

func runReplaySeed(t *testing.T, seed uint64) {
	random, referenceConfig := rand.New(rand.NewPCG(seed, 20)), mysqltest.StartServer(t)
	cluster := startCluster(t, clusterOptions{
		storeCount: 4, rowCount: 1000, rangeCount: 1, seed: seed,
		metaFlags: []string{"--gc-retention=1s"}, workerFlags: []string{"--checkpoint-rows=2000"},
	})
	referenceConfig.InterpolateParams = true
	session, err := history.OpenConfiguredSession(cluster.ctx, referenceConfig)
	require.NoError(t, err)
	defer session.Close()
	reference, workload := &replayConnection{Session: session}, &replayWorkload{cluster: cluster}
	workload.loadTickets(session)
	cluster.executeAll(session, duplicateColumnChange)
	workload.loadTickets(cluster.openSession(0, false))
	cluster.runCommand("range", "split", "--table", "support.tickets", "--count", "10")

	var clients sync.WaitGroup
	defer clients.Wait()
	defer workload.isStopped.Store(true)
	for clientIndex := range uint64(12) {
		clients.Go(func() { workload.runClient(clientIndex%3 == 0, rand.New(rand.NewPCG(seed, 21+clientIndex))) })
	}
	stopChurn := cluster.startChurn(2 + random.IntN(20))
	var isHealed atomic.Bool
	cluster.background.Go(func() {
		combineFunctions([]func(){
			func() { cluster.runOverlappingFaults(random, replayFaultCount) },
			func() { cluster.restartStoresBesideDeadStore(rand.New(rand.NewPCG(seed, 18))) },
		})()
		isHealed.Store(true)
	})
	buildCount := workload.buildIndexes(&isHealed)
	workload.isStopped.Store(true)
	clients.Wait()
	stopChurn()
	cluster.waitForAllNodes()

	counts := map[string]int{"builds": buildCount, "cursors": int(workload.cursorCount.Load())}
	for tenantNumber := range tenantCount {
		workload.replayTenant(&tenantReference{cluster: cluster, connection: reference, tenantNumber: tenantNumber}, counts)
	}
	t.Logf("counts=%v", counts)
	require.Positive(t, counts["cursors"])
	require.Positive(t, counts["statements_across_revisions"])
	require.Equal(t, 2, cluster.checkReplicas("support.tickets").IndexCount)
	cluster.checkNoResidue()
}

// restartStoresBesideDeadStore keeps one store down while each of the others crashes or loses power.
func (cluster *testCluster) restartStoresBesideDeadStore(random *rand.Rand) {
	stores := cluster.getControllers(node.RoleStore)
	cluster.sleep(drawDuration(random, 0, 25*time.Second))
	// A concurrent cutPower would hold the other stores down while it waits for the dead one.
	cluster.powerMutex.Lock()
	defer cluster.powerMutex.Unlock()
	defer stores[0].kill(false)()
	for _, store := range stores[1:] {
		cluster.sleep(drawDuration(random, 0, failureGap+time.Second))
		store.kill(random.IntN(2) == 0)()
	}
	cluster.sleep(3 * time.Second)
}

func (workload *replayWorkload) loadTickets(session *history.Session) {
	cluster := workload.cluster
	cluster.executeAll(session, ticketSchema...)
	cluster.executeAll(session, "USE support", "INSERT INTO tickets (tenant, id, token) VALUES ('a', '', 'shared'), ('z', '', 'shared')")
	random := rand.New(rand.NewPCG(cluster.options.seed, 19))
	for tenantNumber := range tenantCount {
		for _, statement := range []replayStatement{ticketGenerator{random, tenantNumber}.drawInitialRows(), makeStatement("INSERT INTO tenants VALUES (?)", tenantNumber)} {
			_, err := session.Execute(cluster.makeStepContext(), statement.text, statement.arguments...)
			require.NoError(cluster.t, err)
		}
	}
}

// buildIndexes alternates a build that must fail with one that must succeed, and keeps the last index.
func (workload *replayWorkload) buildIndexes(isHealed *atomic.Bool) (buildCount int) {
	cluster := workload.cluster
	for {
		buildCount++
		name := fmt.Sprintf("idx_%03d", buildCount)
		isAcknowledged := cluster.executeSchemaChange("CREATE UNIQUE INDEX "+name+"_duplicate ON support.tickets (token)", history.DuplicateKeyErrorNumber)
		require.False(cluster.t, isAcknowledged, "a unique index over a duplicate is public")
		definition := ticketIndexes[(int(cluster.options.seed)+buildCount)%len(ticketIndexes)]
		cluster.executeSchemaChange("CREATE "+fmt.Sprintf(definition, name), indexExistsErrorNumber)
		if cluster.sleep(2 * time.Second); isHealed.Load() || cluster.t.Failed() {
			return buildCount
		}
		cluster.executeSchemaChange("DROP INDEX "+name+" ON support.tickets", indexMissingErrorNumber)
	}
}

// runClient connects to a random gateway after each error and after every 20 requests.
func (workload *replayWorkload) runClient(isAutocommit bool, random *rand.Rand) {
	cluster, generator := workload.cluster, &ticketGenerator{Rand: random}
	runRequest := workload.runTransaction
	if isAutocommit {
		runRequest, generator.tenantNumber = workload.runAutocommit, workload.allocateTenant()
	}
	for !workload.isStopped.Load() && generator.tenantNumber < tenantCount && cluster.sleep(pollInterval) {
		config := history.MakeSessionConfig(cluster.gateways.Addresses[random.IntN(2)], cluster.gateways.Password, random.IntN(2) == 0)
		connection, err := openReplayConnection(cluster.ctx, config)
		if err != nil {
			continue
		}
		for requestCount := 0; err == nil && requestCount < 20 && cluster.sleep(drawDuration(random, 0, 30*time.Millisecond)); requestCount++ {
			ctx, cancel := context.WithTimeout(cluster.ctx, drawDuration(random, time.Second, 15*time.Second))
			err = runRequest(ctx, connection, generator)
			cancel()
		}
		if history.GetErrorNumber(err) != 0 && !transientErrorPattern.MatchString(err.Error()) {
			cluster.t.Errorf("tenant=%d: unexpected error: %v", generator.tenantNumber, err)
		}
		connection.Close()
	}
}

func (workload *replayWorkload) allocateTenant() (tenantNumber int) {
	return sharedTenantCount + int(workload.privateTenantCount.Add(1)) - 1
}

// runAutocommit moves to another tenant after a write with an unknown outcome, which may still commit.
func (workload *replayWorkload) runAutocommit(ctx context.Context, connection *replayConnection, generator *ticketGenerator) (err error) {
	record, statement := &workload.tenants[generator.tenantNumber], generator.drawQuery()
	request := &replayRequest{revision: int(record.minRevision.Load()), outcome: history.Failed}
	if generator.IntN(3) > 0 {
		statement, request.outcome = generator.drawWrite(), history.Succeeded
	}
	if statement.response, err = connection.getResponse(ctx, statement); err != nil {
		if history.GetErrorNumber(err) != 0 || request.outcome == history.Failed {
			return err
		}
		request.outcome, generator.tenantNumber = history.Unknown, workload.allocateTenant()
	}
	request.statements = []replayStatement{statement}
	record.addRequest(request)
	return err
}

// runTransaction never writes the tenant's own row, so only its locking read or SERIALIZABLE orders the commits.
func (workload *replayWorkload) runTransaction(ctx context.Context, connection *replayConnection, generator *ticketGenerator) (err error) {
	generator.tenantNumber = generator.IntN(sharedTenantCount)
	record, isWriter := &workload.tenants[generator.tenantNumber], generator.IntN(4) > 0
	request, minRevision := &replayRequest{id: workload.lastRequestID.Add(1), outcome: history.Failed}, int(record.minRevision.Load())
	sendStatement := func(statement replayStatement) (response string) {
		if err == nil {
			response, err = connection.getResponse(ctx, statement)
		}
		return response
	}
	recordStatement := func(statement replayStatement) {
		statement.minRevision = max(request.revision, int(record.minRevision.Load()))
		if statement.response = sendStatement(statement); err == nil {
			statement.maxRevision = int(record.maxRevision.Load())
			request.statements = append(request.statements, statement)
		}
	}
	isolationLevel := tenantIsolationLevels[generator.tenantNumber]
	sendStatement(makeStatement("SET SESSION TRANSACTION ISOLATION LEVEL " + isolationLevel))
	sendStatement(makeStatement("BEGIN"))
	for generator.IntN(3) == 0 {
		sendStatement(ticketGenerator{generator.Rand, unorderedTenant}.drawWrite())
	}
	if isWriter && isolationLevel != serializable {
		sendStatement(makeStatement("SELECT number FROM tenants WHERE number = ? FOR UPDATE", generator.tenantNumber))
	}
	if request.revision, _ = strconv.Atoi(sendStatement(makeStatement("SELECT COUNT(*) FROM commits WHERE tenant = ?", generator.tenantNumber))); err != nil {
		return err
	}
	if request.revision < minRevision {
		workload.cluster.t.Errorf("tenant=%d: stale snapshot: revision=%d, expected at least %d", generator.tenantNumber, request.revision, minRevision)
	}
	defer record.addRequest(request)
	recordStatement(makeStatement("SAVEPOINT latest"))
	for remainingCount := 1 + generator.IntN(7); remainingCount > 0 && err == nil; remainingCount-- {
		switch choice := generator.IntN(20); {
		case choice < 10:
			recordStatement(generator.drawWrite())
		case choice < 17:
			recordStatement(generator.drawQuery())
		case choice < 19:
			recordStatement(makeStatement([]string{"SAVEPOINT latest", "ROLLBACK TO latest"}[choice%2]))
		default:
			query, queryIndex := generator.drawCursorQuery(), len(request.statements)
			query.minRevision = max(request.revision, int(record.minRevision.Load()))
			if query.response, err = connection.readCursor(ctx, query.text, func() error {
				query.maxRevision = int(record.maxRevision.Load())
				recordStatement(generator.drawWrite())
				return err
			}); err == nil {
				request.statements = slices.Insert(request.statements, queryIndex, query)
				workload.cursorCount.Add(1)
			}
		}
		if !isWriter && generator.IntN(50) == 0 {
			workload.cluster.sleep(3 * time.Second) // Longer than the retention of old versions.
		}
	}
	if !isWriter {
		sendStatement(makeStatement("ROLLBACK"))
		return err
	}
	if sendStatement(makeStatement("INSERT INTO commits VALUES (?, ?)", generator.tenantNumber, request.id)); err != nil {
		return err
	}
	record.raiseMaxRevision(request.revision + 1)
	if sendStatement(makeStatement("COMMIT")); err == nil {
		request.outcome = history.Succeeded
	} else if history.GetErrorNumber(err) == 0 {
		request.outcome = history.Unknown
	}
	return err
}

// readFinalState returns the tenant's rows and the ids of its committed transactions from one snapshot.
func (workload *replayWorkload) readFinalState(generator ticketGenerator) (rows string, committedIDs []string) {
	ctx := workload.cluster.makeStepContext()
	require.NoError(workload.cluster.t, workload.cluster.gateways.RunUntilSuccess(ctx, func(session *history.Session) (err error) {
		for _, statement := range []replayStatement{makeStatement("USE support"), makeStatement("BEGIN"), generator.makeFullQuery()} {
			if rows, err = (&replayConnection{Session: session}).getResponse(ctx, statement); err != nil {
				return err
			}
		}
		committedIDs, err = session.QueryLines(ctx, "SELECT request_id FROM commits WHERE tenant = ?", generator.tenantNumber)
		return err
	}))
	return rows, committedIDs
}

func (workload *replayWorkload) replayTenant(reference *tenantReference, counts map[string]int) {
	t, tenantNumber, getExpected := workload.cluster.t, reference.tenantNumber, reference.getResponse
	generator := ticketGenerator{tenantNumber: tenantNumber}
	finalRows, committedIDs := workload.readFinalState(generator)
	// countCommits returns 1 if the request committed, and otherwise 0.
	countCommits := func(request replayRequest) int {
		isListed := slices.Contains(committedIDs, fmt.Sprint(request.id))
		if tenantNumber < sharedTenantCount && request.outcome != history.Unknown {
			require.Equal(t, request.outcome == history.Succeeded, isListed, "tenant=%d request_id=%d outcome=%v", tenantNumber, request.id, request.outcome)
		}
		if isListed || request.outcome == history.Succeeded {
			return 1
		}
		return 0
	}
	requests, revision := workload.tenants[tenantNumber].requests, 0
	slices.SortStableFunc(requests, func(left, right replayRequest) int {
		if left.revision != right.revision {
			return cmp.Compare(left.revision, right.revision)
		}
		return cmp.Compare(countCommits(left), countCommits(right))
	})
	var overlappingRequests []replayRequest
	readsLatestCommits := tenantNumber < sharedTenantCount && tenantIsolationLevels[tenantNumber] != serializable
	recordRevision := func() {
		if readsLatestCommits && len(reference.rowsByRevision) == revision {
			reference.rowsByRevision = append(reference.rowsByRevision, reference.readRows())
		}
	}
	recordRevision()
	for _, request := range requests {
		require.Equal(t, revision, request.revision, "tenant=%d request_id=%d: the commits have no serial order", tenantNumber, request.id)
		counts[fmt.Sprint(request.outcome)]++
		if tenantNumber >= sharedTenantCount && request.outcome == history.Unknown {
			if getExpected(generator.makeFullQuery()) != finalRows {
				getExpected(request.statements[0])
			}
			break
		}
		if readsLatestCommits && countCommits(request) == 0 && slices.ContainsFunc(request.statements, func(statement replayStatement) bool { return statement.maxRevision > revision }) {
			overlappingRequests = append(overlappingRequests, request)
			continue
		}
		getExpected(makeStatement("BEGIN"))
		for index, statement := range request.statements {
			require.Equal(t, getExpected(statement), statement.response, "tenant=%d revision=%d outcome=%v:%s", tenantNumber, revision, request.outcome, formatTranscript(request.statements[:index+1]))
			counts["statements"]++
		}
		getExpected(makeStatement([]string{"ROLLBACK", "COMMIT"}[countCommits(request)]))
		revision += countCommits(request)
		recordRevision()
	}
	require.Equal(t, getExpected(generator.makeFullQuery()), finalRows, "tenant=%d: final rows", tenantNumber)
	require.True(t, tenantNumber >= sharedTenantCount || revision > 0 && revision == len(committedIDs), "tenant=%d revision=%d commit_count=%d", tenantNumber, revision, len(committedIDs))
	for _, request := range overlappingRequests {
		require.NoError(t, reference.replayAcrossRevisions(request))
		counts["statements_across_revisions"] += len(request.statements)
	}
}
