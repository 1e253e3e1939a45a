package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/platform/faults"
	"rangefill/test/history"
)

const (
	feedTable = "social.feeds"
	// Of feedCount rows, the even ones are loaded and the odd ones are inserted by their first append.
	feedCount       = 20_000
	feedClientCount = 32
	feedFaultCount  = 30
	// hotFeedCount rows are hot at a time, each for hotFeedDuration.
	hotFeedCount    = 4
	hotFeedDuration = 2 * time.Second
	appendClause    = "tokens = CONCAT(tokens, ' ', ?), token_count = token_count + 1, last_token = ?"
)

// feedIndexes are built and dropped in turn. The unique one holds because a token is used once per row.
var feedIndexes = []string{"INDEX %s ON social.feeds (token_count DESC, last_token)", "UNIQUE INDEX %s ON social.feeds (last_token, number)"}

// transientErrorPattern matches a timeout, a conflict, an interrupted statement and the injected causes.
var transientErrorPattern = regexp.MustCompile(`^Error (1205|1213|1317) |disk_full|injected error`)

// commitPaths are the counters of the gateways that a seed must advance.
var commitPaths = []struct{ metric, label string }{
	{"rangefill_txn_one_phase_attempts_total", "committed"},
	{"rangefill_txn_one_phase_attempts_total", "two_phases"},
	{"rangefill_txn_commits_total", "conflict"},
	{"rangefill_gateway_forwards_total", "succeeded"},
}

// commitFaultKinds hit a gateway between the steps of a commit or of a forwarded statement.
var commitFaultKinds = []faultKind{
	makeTriggerFault(faults.Trigger{Point: "gateway.before_forward_response", Action: faults.ActionCrash}),
	makeTriggerFault(faults.Trigger{Point: "gateway.before_forward_response", Action: faults.ActionError}),
	makeTriggerFault(faults.Trigger{Point: "txn.before_resolve_secondaries", Action: faults.ActionError}),
	makeTriggerFault(faults.Trigger{Point: "txn.before_commit_primary", Action: faults.ActionError, MaxCount: 20}),
	makeTriggerFault(makeSleepTrigger("txn.before_commit_primary", 50*time.Millisecond)),
}

func makeTriggerFault(trigger faults.Trigger) faultKind {
	return faultKind{name: fmt.Sprintf("%s at %s", trigger.Action, trigger.Point), inject: func(_ *testCluster, target *nodeController, _ *rand.Rand) func() {
		// A node that another fault keeps down misses the change.
		_ = target.sendTriggers([]faults.Trigger{trigger})
		return func() { _ = target.sendTriggers(nil) }
	}}
}

// feedLoad appends unique tokens to lists, so that the final rows give the order of all writes.
type feedLoad struct {
	cluster   *testCluster
	startTime time.Time
	lastToken atomic.Int64
	// knownLengths holds the greatest length that any client has read, by row.
	knownLengths [feedCount]atomic.Int32
	// indexName is the newest index, which may be non-public or dropped.
	indexName      atomic.Value
	indexReadCount atomic.Int64

	mutex      sync.Mutex
	operations []history.AppendOperation
}

// TestHotRowsUnderFaults contends for a few rows through both gateways, while indexes come and go. It
// covers one-phase commits and their fallback, speculative reads, commit groups and forwarding.
func TestHotRowsUnderFaults(t *testing.T) {
	requireFullRun(t)
	runSeeds(t, runHotRowsSeed)
}

func runHotRowsSeed(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 4))
	cluster := startCluster(t, clusterOptions{
		storeCount: 4, rowCount: 1000, rangeCount: 1, seed: seed,
		metaFlags: []string{"--gc-retention=" + []string{"1s", "1m"}[random.IntN(2)]}, workerFlags: []string{"--checkpoint-rows=2000"},
	})
	load := &feedLoad{cluster: cluster, startTime: time.Now()}
	load.createTable()
	cluster.setRowLimit(20_000)
	stopChurn := cluster.startChurn([]int{2, 20}[random.IntN(2)])
	clientContext, stopClients := context.WithCancel(cluster.ctx)
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stopClients()
	for clientIndex := range feedClientCount {
		clients.Go(func() {
			load.runClient(clientContext, clientIndex, rand.New(rand.NewPCG(seed, uint64(5+clientIndex))))
		})
	}
	pathCounts := make([]atomic.Int64, len(commitPaths))
	for _, gateway := range cluster.getControllers(node.RoleGateway) {
		clients.Go(func() { gateway.countCommitPaths(clientContext, pathCounts) })
	}
	var isHealed atomic.Bool
	cluster.background.Go(func() {
		var running sync.WaitGroup
		for _, fault := range drawSchedule(random, feedFaultCount) {
			if random.IntN(3) == 0 {
				fault.kind, fault.role = commitFaultKinds[random.IntN(len(commitFaultKinds))], node.RoleGateway
			}
			if fault.duration /= 2; cluster.sleep(drawDuration(random, 0, 4*time.Second)) {
				running.Go(func() { cluster.runFault(fault) })
			}
		}
		running.Wait()
		isHealed.Store(true)
	})
	buildCount := load.rebuildIndexes(&isHealed)
	cluster.waitUntil("every commit path was used", func(context.Context) (err error) {
		for index, path := range commitPaths {
			err = errors.Join(err, expectTrue(pathCounts[index].Load() > 0, "%v is 0", path))
		}
		return errors.Join(err, expectTrue(load.indexReadCount.Load() > 0, "no read used an index"))
	})
	stopClients()
	clients.Wait()
	stopChurn()
	cluster.waitForAllNodes()
	require.NoError(t, history.CheckAppends(load.operations, load.readFinalLists()))
	require.Equal(t, 1, cluster.checkReplicas(feedTable).IndexCount)
	cluster.checkNoResidue()

	counts := map[string]int64{"builds": int64(buildCount), "index_reads": load.indexReadCount.Load()}
	for index, path := range commitPaths {
		counts[strings.TrimPrefix(path.metric, "rangefill_")+"/"+path.label] = pathCounts[index].Load()
	}
	for _, operation := range load.operations {
		counts[fmt.Sprintf("%v/has_append=%t", operation.Outcome, len(operation.AppendedRowIDs) > 0)]++
	}
	t.Logf("counts=%v", counts)
}

// countCommitPaths adds the increments of commitPaths to counts, across restarts of the gateway.
func (controller *nodeController) countCommitPaths(ctx context.Context, counts []atomic.Int64) {
	previousValues := make([]int, len(commitPaths))
	for ctx.Err() == nil && controller.cluster.sleep(500*time.Millisecond) {
		body, err := controller.sendRequest(ctx, "GET", "/metrics", nil)
		if err != nil {
			continue
		}
		for index, path := range commitPaths {
			value := sumSeries(body, path.metric, path.label)
			counts[index].Add(int64(max(value-previousValues[index], 0)))
			previousValues[index] = value
		}
	}
}

// formatFeedKey returns hexadecimal text that ascends with number.
func formatFeedKey(number int) string { return fmt.Sprintf("%08x", number*0x1003) }

func (load *feedLoad) createTable() {
	var rows []string
	for number := 0; number < feedCount; number += 2 {
		rows = append(rows, fmt.Sprintf("('%s', %d, 0, NULL, '')", formatFeedKey(number), number))
	}
	load.indexName.Store("PRIMARY")
	load.cluster.executeAll(load.cluster.openSession(0, false), "CREATE DATABASE social",
		"CREATE TABLE social.feeds (name CHAR(8) PRIMARY KEY, number INT NOT NULL, token_count INT NOT NULL, last_token BIGINT, tokens MEDIUMTEXT NOT NULL)",
		"INSERT INTO social.feeds VALUES "+strings.Join(rows, ","))
	load.cluster.runCommand("range", "split", "--table", feedTable, "--count", "8")
}

// rebuildIndexes leaves one index public. Between builds the table has none, so its writes take no lock.
func (load *feedLoad) rebuildIndexes(isHealed *atomic.Bool) (buildCount int) {
	cluster := load.cluster
	for cluster.sleep(2 * time.Second) {
		name := fmt.Sprintf("idx_%03d", buildCount)
		load.indexName.Store(name)
		cluster.executeSchemaChange("CREATE "+fmt.Sprintf(feedIndexes[buildCount%len(feedIndexes)], name), indexExistsErrorNumber)
		buildCount++
		cluster.sleep(time.Second)
		cluster.waitUntil("the index is public and matches the table", func(context.Context) error { return cluster.checkOnlyIndex(feedTable) })
		if isHealed.Load() {
			break
		}
		cluster.executeSchemaChange("DROP INDEX "+name+" ON "+feedTable, indexMissingErrorNumber)
	}
	return buildCount
}

// drawHotRow returns one of the current hot rows, which lie in distant ranges.
func (load *feedLoad) drawHotRow(random *rand.Rand) int {
	return (int(time.Since(load.startTime)/hotFeedDuration)*7 + random.IntN(hotFeedCount)*(feedCount/hotFeedCount+1)) % feedCount
}

func (load *feedLoad) runClient(clientContext context.Context, clientIndex int, random *rand.Rand) {
	cluster := load.cluster
	for clientContext.Err() == nil && cluster.sleep(pollInterval) {
		session, err := history.OpenSession(clientContext, cluster.gateways.Addresses[clientIndex%2], cluster.gateways.Password, clientIndex%4 < 2)
		if err != nil {
			continue
		}
		for err == nil && clientContext.Err() == nil && cluster.sleep(drawDuration(random, 0, 30*time.Millisecond)) {
			ctx, cancel := context.WithTimeout(cluster.ctx, []time.Duration{time.Second, time.Second, 15 * time.Second}[random.IntN(3)])
			err = load.runOperation(ctx, session, random)
			cancel()
		}
		session.Close()
	}
}

// runOperation returns an error if the session must be closed.
func (load *feedLoad) runOperation(ctx context.Context, session *history.Session, random *rand.Rand) (err error) {
	operation := &history.AppendOperation{Token: load.lastToken.Add(1)}
	operation.Call = time.Since(load.startTime)
	rowID, otherRowID := load.drawHotRow(random), load.drawHotRow(random)
	if random.IntN(4) == 0 {
		rowID = random.IntN(feedCount)
	}
	rowIDs := slices.Compact([]int{rowID, otherRowID})
	isTransaction := false
	switch choice := random.IntN(20); {
	case choice < 5:
		err = load.upsertRows(ctx, session, operation, rowID)
	case choice < 6:
		err = load.upsertRows(ctx, session, operation, rowIDs...)
	case choice < 7:
		err = load.insertRow(ctx, session, operation, rowID)
	case choice < 12:
		err = load.updateRow(ctx, session, operation, rowID, random)
	case choice < 16:
		err = load.readRows(ctx, session, operation, "PRIMARY", rowIDs[:1+random.IntN(len(rowIDs))])
	default:
		isTransaction, err = true, load.runTransaction(ctx, session, operation, rowIDs, random)
	}
	operation.Return = time.Since(load.startTime)
	switch {
	case err == nil:
		operation.Outcome = history.Succeeded
	case history.GetErrorNumber(err) == 0:
		operation.Outcome = history.Unknown
	default:
		if !transientErrorPattern.MatchString(err.Error()) {
			load.cluster.t.Errorf("%+v: unexpected error: %v", operation, err)
		}
		if operation.Outcome, err = history.Failed, nil; isTransaction {
			_, err = session.Execute(ctx, "ROLLBACK")
		}
	}
	load.mutex.Lock()
	defer load.mutex.Unlock()
	load.operations = append(load.operations, *operation)
	return err
}

const insertFeedStatement = "INSERT INTO social.feeds VALUES "

func (load *feedLoad) upsertRows(ctx context.Context, session *history.Session, operation *history.AppendOperation, rowIDs ...int) error {
	operation.Description, operation.AppendedRowIDs = operation.Description+"upsert ", rowIDs
	var arguments []any
	for _, rowID := range rowIDs {
		arguments = append(arguments, formatFeedKey(rowID), rowID, operation.Token, fmt.Sprint(operation.Token))
	}
	_, err := session.Execute(ctx, insertFeedStatement+strings.Repeat(", (?, ?, 1, ?, ?)", len(rowIDs))[2:]+" ON DUPLICATE KEY UPDATE "+appendClause,
		append(arguments, operation.Token, operation.Token)...)
	return err
}

// insertRow turns a duplicate-key error into the observation that the row exists.
func (load *feedLoad) insertRow(ctx context.Context, session *history.Session, operation *history.AppendOperation, rowID int) error {
	rowID |= 1
	operation.Description, operation.AppendedRowIDs, operation.Observations = "insert", []int{rowID}, []history.LengthBounds{{RowID: rowID}}
	_, err := session.Execute(ctx, insertFeedStatement+"(?, ?, 1, ?, ?)", formatFeedKey(rowID), rowID, operation.Token, fmt.Sprint(operation.Token))
	if history.GetErrorNumber(err) == history.DuplicateKeyErrorNumber {
		operation.AppendedRowIDs, operation.Observations = nil, []history.LengthBounds{{RowID: rowID, Min: 1, Max: history.UnboundedLength}}
		return nil
	}
	return err
}

// updateRow appends on a condition that is about to change, so that a stale or uncommitted read shows.
func (load *feedLoad) updateRow(ctx context.Context, session *history.Session, operation *history.AppendOperation, rowID int, random *rand.Rand) error {
	knownLength := int(load.knownLengths[rowID].Load())
	threshold, comparison := max(knownLength+random.IntN(4), 1), ">="
	matching, other := history.LengthBounds{RowID: rowID, Min: threshold, Max: history.UnboundedLength}, history.LengthBounds{RowID: rowID, Max: threshold - 1}
	// The second form could not tell a missing row from a long list.
	if (knownLength > 0 || rowID%2 == 0) && random.IntN(2) == 0 {
		comparison, matching, other = "<", other, matching
	}
	operation.Description, operation.AppendedRowIDs, operation.Observations = "update", []int{rowID}, []history.LengthBounds{matching}
	affectedRowCount, err := session.Execute(ctx, "UPDATE social.feeds SET "+appendClause+" WHERE name = ? AND token_count + 0 "+comparison+" ?",
		operation.Token, operation.Token, formatFeedKey(rowID), threshold)
	if err == nil && affectedRowCount == 0 {
		operation.AppendedRowIDs, operation.Observations = nil, []history.LengthBounds{other}
	}
	return err
}

// readRows reads by key, or by a span around one key if indexName is empty.
func (load *feedLoad) readRows(ctx context.Context, session *history.Session, operation *history.AppendOperation, indexName string, rowIDs []int) error {
	operation.Description += "read(" + indexName + ") "
	source, arguments := "FORCE INDEX (`"+indexName+"`) WHERE name IN (?"+strings.Repeat(", ?", len(rowIDs)-1)+")", []any{}
	for _, rowID := range rowIDs {
		arguments = append(arguments, formatFeedKey(rowID))
	}
	switch indexName {
	case "":
		rowIDs = []int{rowIDs[0], rowIDs[0] + 1, rowIDs[0] + 2}
		source, arguments = "WHERE name BETWEEN ? AND ?", []any{formatFeedKey(rowIDs[0]), formatFeedKey(rowIDs[2])}
	case "PRIMARY":
	default:
		// Both indexes cover this condition, and a row that fails it has length 0.
		source += " AND token_count > 0 AND last_token > 0"
	}
	rows, err := session.Query(ctx, "SELECT number, token_count, COALESCE(last_token, 0) FROM social.feeds "+source, arguments...)
	if err != nil {
		return err
	}
	observed := map[int]history.LengthBounds{}
	for _, row := range rows {
		var bounds history.LengthBounds
		_, err := fmt.Sscan(strings.Join(row, " "), &bounds.RowID, &bounds.Min, &bounds.LastToken)
		if _, isRepeated := observed[bounds.RowID]; err != nil || isRepeated || !slices.Contains(rowIDs, bounds.RowID) {
			load.cluster.t.Errorf("index=%q returned rows=%v for row_ids=%v: error=%v", indexName, rows, rowIDs, err)
			return nil
		}
		bounds.Max = bounds.Min
		observed[bounds.RowID] = bounds
		load.knownLengths[bounds.RowID].Store(max(load.knownLengths[bounds.RowID].Load(), int32(bounds.Min)))
	}
	for _, rowID := range rowIDs {
		bounds := observed[rowID]
		bounds.RowID = rowID
		operation.Observations = append(operation.Observations, bounds)
	}
	return nil
}

// runTransaction reads its rows twice. One that then appends to all of them is serializable under
// snapshot isolation, and so is one that only reads.
func (load *feedLoad) runTransaction(ctx context.Context, session *history.Session, operation *history.AppendOperation, rowIDs []int, random *rand.Rand) error {
	if _, err := session.Execute(ctx, "BEGIN"); err != nil {
		return err
	}
	indexNames, isWrite := []string{"PRIMARY", "PRIMARY"}, random.IntN(3) == 0
	if !isWrite {
		indexNames[0], indexNames[1] = []string{"PRIMARY", ""}[random.IntN(2)], []string{"PRIMARY", "", load.indexName.Load().(string)}[random.IntN(3)]
	}
	for _, indexName := range indexNames {
		err := load.readRows(ctx, session, operation, indexName, rowIDs)
		if err != nil && history.GetErrorNumber(err) != history.UnknownIndexErrorNumber {
			return err
		}
		if err == nil && strings.HasPrefix(indexName, "idx_") {
			load.indexReadCount.Add(1)
		}
		load.cluster.sleep(drawDuration(random, 0, 10*time.Millisecond))
	}
	if isWrite {
		if err := load.upsertRows(ctx, session, operation, rowIDs...); err != nil {
			return err
		}
	}
	_, err := session.Execute(ctx, "COMMIT")
	return err
}

func (load *feedLoad) readFinalLists() map[int][]int64 {
	t, ctx := load.cluster.t, load.cluster.makeStepContext()
	var rows [][]string
	require.NoError(t, load.cluster.gateways.RunUntilSuccess(ctx, func(session *history.Session) (err error) {
		rows, err = session.Query(ctx, "SELECT number, token_count, tokens FROM social.feeds")
		return err
	}))
	lists := map[int][]int64{}
	for _, row := range rows {
		rowID, err := strconv.Atoi(row[0])
		require.NoError(t, err)
		for field := range strings.FieldsSeq(row[2]) {
			token, err := strconv.ParseInt(field, 10, 64)
			require.NoError(t, err)
			lists[rowID] = append(lists[rowID], token)
		}
		require.Equal(t, row[1], strconv.Itoa(len(lists[rowID])), "token_count of row_id=%d", rowID)
	}
	return lists
}
