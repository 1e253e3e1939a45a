package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/test/history"
)

const (
	// batchRowCount makes a batch commit in two phases and several pages.
	batchRowCount   = 10_000
	batchFaultCount = 10
	minBatchCount   = 3
)

// batchLoad runs large, slow transactions beside the autocommit statements of the same gateway.
type batchLoad struct {
	cluster               *testCluster
	batchCount, lastToken atomic.Int64
	// acknowledgedTokens holds the tokens whose insert has succeeded.
	acknowledgedTokens sync.Map
}

// TestBatchesUnderFaults covers transactions that outlive other statements' schema leases, functions
// of indexed DECIMAL columns, and upserts that generate ids beside explicit ones.
func TestBatchesUnderFaults(t *testing.T) {
	requireFullRun(t)
	runSeeds(t, runBatchSeed)
}

func runBatchSeed(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 6))
	cluster := startCluster(t, clusterOptions{storeCount: 4, rowCount: 1000, rangeCount: 1, seed: seed})
	load := &batchLoad{cluster: cluster}
	var rows []string
	for id := range batchRowCount {
		rows = append(rows, fmt.Sprintf("(%d, 0.5)", id))
	}
	cluster.executeAll(cluster.openSession(0, false), "CREATE DATABASE batch",
		"CREATE TABLE batch.prices (id INT PRIMARY KEY, price DECIMAL(9,2), KEY (price))", "INSERT INTO batch.prices VALUES "+strings.Join(rows, ","),
		"CREATE TABLE batch.audits (id BIGINT AUTO_INCREMENT PRIMARY KEY, v INT)",
		"CREATE TABLE batch.tokens (id BIGINT AUTO_INCREMENT PRIMARY KEY, token BIGINT UNIQUE, previous_id BIGINT)")
	cluster.runCommand("range", "split", "--table", "batch.prices", "--count", "8")
	stopChurn := cluster.startChurn(5)
	clientContext, stopClients := context.WithCancel(cluster.ctx)
	var clients, injections sync.WaitGroup
	defer clients.Wait()
	defer stopClients()
	for _, runStep := range []func(context.Context, *history.Session) error{
		load.runBatch, load.checkPrices, load.checkPrices, load.checkPrices, load.checkPrices, load.changeSchema, load.insertToken, load.insertToken, load.insertToken,
	} {
		clients.Go(func() {
			// Each step has a new session, on a random gateway.
			for cluster.sleep(50*time.Millisecond) && clientContext.Err() == nil {
				ctx, cancel := context.WithTimeout(clientContext, time.Minute)
				_ = cluster.gateways.RunUntilSuccess(ctx, func(session *history.Session) error { return runStep(ctx, session) })
				cancel()
			}
		})
	}
	for _, fault := range drawSchedule(random, batchFaultCount) {
		if fault.duration /= 2; cluster.sleep(drawDuration(random, 0, 6*time.Second)) {
			injections.Go(func() { cluster.runFault(fault) })
		}
	}
	injections.Wait()
	finalCount := load.batchCount.Load() + minBatchCount
	cluster.waitUntil("batches commit", func(context.Context) error { return expectTrue(load.batchCount.Load() >= finalCount, "too few have") })
	stopClients()
	clients.Wait()
	stopChurn()
	cluster.waitForAllNodes()
	ctx := cluster.makeStepContext()
	require.NoError(t, cluster.gateways.RunUntilSuccess(ctx, func(session *history.Session) error {
		return errors.Join(load.checkPrices(ctx, session), load.checkTokens(ctx, session))
	}))
	require.Equal(t, 1, cluster.checkReplicas("batch.prices").IndexCount)
	require.Equal(t, 1, cluster.checkReplicas("batch.tokens").IndexCount)
}

// runBatch raises all prices. Its snapshot is older than a slow insert on each gateway, whose schema lease expires.
func (load *batchLoad) runBatch(ctx context.Context, session *history.Session) error {
	var inserters []*history.Session
	for _, address := range load.cluster.gateways.Addresses {
		if inserter, err := history.OpenSession(ctx, address, load.cluster.gateways.Password, false); err == nil {
			defer inserter.Close()
			inserters = append(inserters, inserter)
		}
	}
	if _, err := session.Execute(ctx, "START TRANSACTION WITH CONSISTENT SNAPSHOT"); err != nil {
		return err
	}
	var inserts sync.WaitGroup
	for _, inserter := range inserters {
		inserts.Go(func() {
			insertContext, cancel := context.WithTimeout(ctx, 2*defaultLeaseTTL+time.Second)
			defer cancel()
			_, _ = inserter.Execute(insertContext, "INSERT INTO batch.audits (v) VALUES (SLEEP(?))", 2*defaultLeaseTTL.Seconds())
		})
	}
	inserts.Wait()
	for _, statement := range []string{"UPDATE batch.prices SET price = FLOOR(price) + 1.5", "COMMIT"} {
		if _, err := session.Execute(ctx, statement); err != nil {
			return err
		}
	}
	load.batchCount.Add(1)
	return nil
}

func (load *batchLoad) changeSchema(ctx context.Context, session *history.Session) error {
	// Each statement publishes a version of the table.
	_, lockErr := session.Execute(ctx, "LOCK TABLES batch.audits READ")
	_, unlockErr := session.Execute(ctx, "UNLOCK TABLES")
	load.cluster.sleep(time.Second)
	return errors.Join(lockErr, unlockErr)
}

func (load *batchLoad) checkPrices(ctx context.Context, session *history.Session) error {
	minPrice := float64(load.batchCount.Load())
	lines, err := session.QueryLines(ctx, "SELECT DISTINCT price FROM batch.prices FORCE INDEX (`PRIMARY`)")
	if err != nil {
		return err
	}
	if price, _ := strconv.ParseFloat(lines[0], 64); len(lines) != 1 || price < minPrice {
		load.cluster.t.Errorf("part of a batch is lost: prices=%v, expected one above %v", lines, minPrice)
	}
	return nil
}

// insertToken stores a new token under a generated id, or under the id that a gateway is about to generate.
func (load *batchLoad) insertToken(ctx context.Context, session *history.Session) error {
	const row = " INTO batch.tokens (token, previous_id) VALUES (?, LAST_INSERT_ID())"
	statements := []string{
		"INSERT" + row, "REPLACE" + row, "INSERT IGNORE" + row, "INSERT" + row + " ON DUPLICATE KEY UPDATE token = VALUES(token)",
		"INSERT INTO batch.tokens SELECT (SELECT MAX(id) + 1 FROM batch.tokens), ?, LAST_INSERT_ID()",
	}
	token := load.lastToken.Add(1)
	if _, err := session.Query(ctx, "SELECT LAST_INSERT_ID(?)", token); err != nil {
		return err
	}
	_, err := session.Execute(ctx, statements[int(token)%len(statements)], token)
	if err == nil {
		load.acknowledgedTokens.Store(fmt.Sprintf("%d|%d", token, token), true)
	}
	return err
}

func (load *batchLoad) checkTokens(ctx context.Context, session *history.Session) error {
	lines, err := session.QueryLines(ctx, "SELECT token, previous_id FROM batch.tokens")
	if err != nil {
		return err
	}
	require.NotEmpty(load.cluster.t, lines)
	for line := range load.acknowledgedTokens.Range {
		require.True(load.cluster.t, slices.Contains(lines, line.(string)), "the acknowledged row %s is lost", line)
	}
	return nil
}
