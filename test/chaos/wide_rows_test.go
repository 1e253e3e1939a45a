package chaos

import (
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
	"rangefill/test/history"
)

const (
	documentTable       = "library.documents"
	documentCount       = 16_000
	documentClientCount = 8
	documentFaultCount  = 20
	compactionMetric    = "rangefill_store_compactions_total"
)

// documentColumns follow id and version. They cover the record and the groups of a version in delta.
var documentColumns = []struct {
	name, definition string
	drawValue        func(random *rand.Rand) string
}{
	{"amount", "BIGINT", func(random *rand.Rand) string { return fmt.Sprint(int64(random.Uint64()) >> random.IntN(64)) }},
	{"label", "VARCHAR(80)", func(random *rand.Rand) string { return drawText(random, 0, 1, 8, 64, 65) }},
	{"token", "VARCHAR(40) COLLATE utf8mb4_0900_ai_ci", func(random *rand.Rand) string {
		return fmt.Sprintf("%08x-0000-4000-8000-%012x", random.Uint32(), random.Uint32())[random.IntN(8)/7:]
	}},
	{"code", "VARBINARY(16)", func(random *rand.Rand) string { return drawText(random, 0, 8, 16) }},
	{"summary", "VARCHAR(400)", func(random *rand.Rand) string { return drawText(random, 0, 8, 120, 400) }},
	{"body", "MEDIUMTEXT", func(random *rand.Rand) string {
		if random.IntN(1000) == 0 {
			return drawText(random, 20_000, 300_000)
		}
		return drawText(random, 0, 200, 900, 900, 2000)
	}},
}

var documentIndexes = []string{"(amount DESC, label)", "(token, code)", "(version, summary(10), body(5))"}

func drawText(random *rand.Rand, lengths ...int) string {
	text := make([]byte, lengths[random.IntN(len(lengths))])
	for index := range text {
		text[index] = 'a' + byte(random.IntN(26))
	}
	return string(text)
}

// documentClient is the only writer of the rows whose id is index modulo documentClientCount. Each write
// is conditional on the row's version and is repeated until it succeeds, so rows is an exact model.
type documentClient struct {
	cluster *testCluster
	index   int
	random  *rand.Rand
	session *history.Session
	rows    map[int][]string
	// undeletableIDs had an insert with an unknown outcome, which could take effect after a deletion.
	undeletableIDs map[int]bool
	lastVersion    int
}

// TestWideRowsUnderFaults changes single fields of wide rows while ranges are compacted, split, merged and
// moved, and indexes are built. It compares every read with a model.
func TestWideRowsUnderFaults(t *testing.T) {
	requireFullRun(t)
	runSeeds(t, runWideRowsSeed)
}

func runWideRowsSeed(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 6))
	cluster := startCluster(t, clusterOptions{
		storeCount: 4, rowCount: 1000, rangeCount: 1, seed: seed,
		metaFlags: []string{"--gc-retention=1s"}, workerFlags: []string{"--checkpoint-rows=2000"},
	})
	definition := "id INT PRIMARY KEY, version BIGINT NOT NULL"
	for _, column := range documentColumns {
		definition += ", " + column.name + " " + column.definition
	}
	cluster.executeAll(cluster.openSession(0, false), "CREATE DATABASE library", "CREATE TABLE "+documentTable+" ("+definition+")")
	var isStopped, isHealed atomic.Bool
	var loading, running sync.WaitGroup
	defer running.Wait()
	defer isStopped.Store(true)
	loading.Add(documentClientCount)
	for index := range documentClientCount {
		client := &documentClient{
			cluster: cluster, index: index, random: rand.New(rand.NewPCG(seed, uint64(7+index))),
			rows: map[int][]string{}, undeletableIDs: map[int]bool{},
		}
		running.Go(func() {
			for rowIDs := range slices.Chunk(client.listRowIDs(0, documentCount), 250) {
				client.writeRows(rowIDs)
			}
			loading.Done()
			for !isStopped.Load() && !t.Failed() && cluster.sleep(drawDuration(client.random, 0, 30*time.Millisecond)) {
				client.runOperation()
			}
			client.checkRows(client.listRowIDs(0, documentCount))
			client.closeSession()
		})
	}
	loading.Wait()
	stopChurn := cluster.startChurn(1 + random.IntN(3))
	cluster.background.Go(func() {
		for _, fault := range drawSchedule(random, documentFaultCount) {
			// The reader hold of a killed gateway or worker would stop all compactions until it expires.
			if fault.duration /= 3; slices.Contains(fault.kind.roles, node.RoleStore) && !fault.kind.isDiskLoss {
				fault.role = node.RoleStore
			}
			if fault.role == node.RoleStore && cluster.sleep(drawDuration(random, 0, 4*time.Second)) {
				cluster.runFault(fault)
			}
		}
		isHealed.Store(true)
	})
	for round := 0; ; round++ {
		name := fmt.Sprintf("idx_%03d", round)
		cluster.executeSchemaChange("CREATE INDEX "+name+" ON "+documentTable+" "+documentIndexes[round%len(documentIndexes)], indexExistsErrorNumber)
		cluster.sleep(2 * time.Second)
		cluster.waitUntil("the index is public and matches the table", func(context.Context) error { return cluster.checkOnlyIndex(documentTable) })
		if isHealed.Load() || t.Failed() {
			break
		}
		cluster.executeSchemaChange("DROP INDEX "+name+" ON "+documentTable, indexMissingErrorNumber)
	}
	cluster.waitForAllNodes()
	cluster.waitUntil("a running store has written a patch file", func(context.Context) error {
		return expectTrue(cluster.sumMetric(node.RoleStore, compactionMetric, "patch") > 0, "the count is 0")
	})
	isStopped.Store(true)
	running.Wait()
	stopChurn()
	require.Equal(t, 1, cluster.checkReplicas(documentTable).IndexCount)
	t.Logf("patch_files=%d main_files=%d", cluster.sumMetric(node.RoleStore, compactionMetric, "patch"), cluster.sumMetric(node.RoleStore, compactionMetric, "main"))
}

// listRowIDs returns the client's ids from firstID, a multiple of documentClientCount, to below endID.
func (client *documentClient) listRowIDs(firstID, endID int) (rowIDs []int) {
	for rowID := firstID + client.index; rowID < endID; rowID += documentClientCount {
		rowIDs = append(rowIDs, rowID)
	}
	return rowIDs
}

// drawRowID prefers two rows, whose chains of patches reach their limit.
func (client *documentClient) drawRowID() int {
	rowCount := []int{2, documentCount / documentClientCount}[min(client.random.IntN(3), 1)]
	return client.random.IntN(rowCount)*documentClientCount + client.index
}

func (client *documentClient) runOperation() {
	rowIDs := []int{client.drawRowID()}
	switch choice := client.random.IntN(10); {
	case choice < 2:
		client.checkRows(rowIDs)
	case choice < 3:
		client.checkRows(client.listRowIDs(rowIDs[0]-client.index, rowIDs[0]+400))
	default:
		for choice < 5 && client.random.IntN(4) > 0 {
			rowIDs = append(rowIDs, client.drawRowID())
		}
		client.writeRows(rowIDs)
	}
}

// writeRows changes the rows in the model, and then in one transaction.
func (client *documentClient) writeRows(rowIDs []int) {
	var statements []string
	var insertedIDs []int
	for _, rowID := range rowIDs {
		if client.rows[rowID] == nil {
			insertedIDs = append(insertedIDs, rowID)
		}
		statements = append(statements, client.drawWrite(rowID))
	}
	if len(statements) > 1 {
		statements = slices.Concat([]string{"BEGIN"}, statements, []string{"COMMIT"})
	}
	client.runUntilSuccess(func(ctx context.Context) error {
		for _, statement := range statements {
			if _, err := client.session.Execute(ctx, statement); err != nil {
				for _, rowID := range insertedIDs {
					client.undeletableIDs[rowID] = true
				}
				return err
			}
		}
		return nil
	})
}

// drawWrite changes a row in the model and returns the equivalent statement.
func (client *documentClient) drawWrite(rowID int) string {
	row, random := client.rows[rowID], client.random
	verb, condition, columnCount := "INSERT IGNORE INTO ", "", len(documentColumns)
	client.lastVersion++
	assignments := fmt.Sprintf("version = %d", client.lastVersion)
	if row == nil {
		row, assignments = make([]string, 2+len(documentColumns)), fmt.Sprintf("id = %d, %s", rowID, assignments)
	} else {
		verb, condition, columnCount = "UPDATE ", fmt.Sprintf(" WHERE id = %d AND version = %s", rowID, row[1]), random.IntN(3)
		if random.IntN(15) == 0 && !client.undeletableIDs[rowID] {
			delete(client.rows, rowID)
			return "DELETE FROM " + documentTable + condition
		}
	}
	client.rows[rowID], row[0], row[1] = row, strconv.Itoa(rowID), strconv.Itoa(client.lastVersion)
	for _, index := range random.Perm(len(documentColumns))[:columnCount] {
		value, literal := "NULL", "NULL"
		if random.IntN(8) > 0 {
			value = documentColumns[index].drawValue(random)
			literal = "'" + value + "'"
		}
		row[2+index], assignments = value, assignments+", "+documentColumns[index].name+" = "+literal
	}
	return verb + documentTable + " SET " + assignments + condition
}

// checkRows compares consecutive rows of the client with the model.
func (client *documentClient) checkRows(rowIDs []int) {
	condition := fmt.Sprintf("id = %d", rowIDs[0])
	if len(rowIDs) > 1 {
		condition = fmt.Sprintf("id BETWEEN %d AND %d AND id %% %d = %d ORDER BY id", rowIDs[0], rowIDs[len(rowIDs)-1], documentClientCount, client.index)
		if client.random.IntN(2) == 0 {
			condition += " DESC"
			slices.Reverse(rowIDs)
		}
	}
	var expectedRows [][]string
	for _, rowID := range rowIDs {
		if row := client.rows[rowID]; row != nil {
			expectedRows = append(expectedRows, row)
		}
	}
	client.runUntilSuccess(func(ctx context.Context) error {
		rows, err := client.session.Query(ctx, "SELECT * FROM "+documentTable+" WHERE "+condition)
		if err != nil {
			return err
		}
		for len(rows) > 0 && len(expectedRows) > 0 && slices.Equal(rows[0], expectedRows[0]) {
			rows, expectedRows = rows[1:], expectedRows[1:]
		}
		if len(rows)+len(expectedRows) > 0 {
			client.cluster.t.Errorf("condition=%q: first differing row=%.40q (expected %.40q)", condition, rows[:min(len(rows), 1)], expectedRows[:min(len(expectedRows), 1)])
		}
		return nil
	})
}

// runUntilSuccess opens a new session after each failure of attempt.
func (client *documentClient) runUntilSuccess(attempt func(ctx context.Context) error) {
	cluster := client.cluster
	ctx, cancel := context.WithTimeout(cluster.ctx, progressTimeout)
	defer cancel()
	for !cluster.t.Failed() {
		var err error
		if client.session == nil {
			client.session, err = history.OpenSession(ctx, cluster.gateways.Addresses[client.index%2], cluster.gateways.Password, false)
		}
		if err == nil {
			if err = attempt(ctx); err == nil {
				return
			}
		}
		if ctx.Err() != nil || history.GetErrorNumber(err) != 0 && !transientErrorPattern.MatchString(err.Error()) {
			cluster.t.Errorf("client_index=%d: unexpected error: %v", client.index, err)
		}
		client.closeSession()
		cluster.sleep(pollInterval)
	}
}

func (client *documentClient) closeSession() {
	if client.session != nil {
		client.session.Close()
		client.session = nil
	}
}
