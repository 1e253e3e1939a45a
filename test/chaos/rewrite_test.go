package chaos

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/faults"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/test/history"
)

// ledgerRewrites leave the ledger's statements and values valid. Each adds a column, so its repetition fails.
var ledgerRewrites = []string{
	"ALTER TABLE bank.accounts ADD note VARCHAR(9) DEFAULT 'n' FIRST, MODIFY balance BIGINT NOT NULL",
	"ALTER TABLE bank.transfers ADD fee INT AS (amount DIV 10) STORED PARTITION BY KEY () PARTITIONS 4",
	"ALTER TABLE bank.accounts ADD tier INT, DROP note, DROP PRIMARY KEY, ADD PRIMARY KEY (number)",
}

const columnExistsErrorNumber, unknownDroppedColumnErrorNumber = 1060, 1091

// startLedger starts transfers on indexed accounts. finish ends them and checks every total, index and replica.
func startLedger(t *testing.T, seed uint64) (cluster *testCluster, finish func()) {
	cluster = startCluster(t, clusterOptions{
		storeCount: 4, rowCount: 1000, rangeCount: 1, seed: seed, metaFlags: []string{"--gc-retention=1s"}, workerFlags: []string{"--checkpoint-rows=2000"},
	})
	ledger := &ledger{cluster: cluster}
	ledger.loadAccounts()
	cluster.executeAll(cluster.openSession(0, false), ledgerIndexes["by_email"], strings.TrimSuffix(ledgerIndexes["by_balance"], " INVISIBLE"))
	ledger.isUniqueIndexPublic.Store(true)
	stopChurn := cluster.startChurn(20)
	clientContext, stopClients := context.WithCancel(cluster.ctx)
	var clients sync.WaitGroup
	for clientIndex := range uint64(12) {
		clients.Go(func() { ledger.runClient(clientContext, clientIndex, rand.New(rand.NewPCG(seed, 3+clientIndex))) })
	}
	cluster.background.Go(clients.Wait)
	return cluster, func() {
		stopClients()
		clients.Wait()
		stopChurn()
		cluster.waitForAllNodes()
		ledger.checkFinalState()
		require.Equal(t, len(ledgerIndexes), cluster.checkReplicas("bank.accounts").IndexCount)
		require.Equal(t, 1, cluster.checkReplicas("bank.transfers").IndexCount)
		cluster.runCommand("index", "verify", "bank.accounts", "by_balance")
		cluster.checkNoResidue()
	}
}

func TestRewritesUnderFaults(t *testing.T) {
	requireFullRun(t)
	runSeeds(t, func(t *testing.T, seed uint64) {
		cluster, finish := startLedger(t, seed)
		cluster.setRowLimit(10_000)
		random := rand.New(rand.NewPCG(seed, 2))
		var injections sync.WaitGroup
		injections.Go(func() {
			for _, fault := range drawSchedule(random, ledgerFaultCount) {
				if fault.duration = fault.duration * 2 / 3; cluster.sleep(drawDuration(random, 0, 8*time.Second)) {
					injections.Go(func() { cluster.runFault(fault) })
				}
			}
		})
		cluster.background.Go(injections.Wait)
		for position, statement := range ledgerRewrites {
			cluster.executeSchemaChange(statement, []uint16{columnExistsErrorNumber, columnExistsErrorNumber, unknownDroppedColumnErrorNumber}[position])
		}
		injections.Wait()
		finish()
	})
}

// TestRewriteIsCancelledInEveryStep holds a job at each point, cancels it, and finally lets the same statement succeed.
func TestRewriteIsCancelledInEveryStep(t *testing.T) {
	requireFullRun(t)
	cluster, finish := startLedger(t, 1)
	const statement = "ALTER TABLE bank.accounts MODIFY balance BIGINT NOT NULL, DROP PRIMARY KEY, ADD PRIMARY KEY (number)"
	session := cluster.openSession(0, false)
	definition, err := session.QueryLines(cluster.makeStepContext(), "SHOW CREATE TABLE bank.accounts")
	require.NoError(t, err)
	for _, point := range []string{
		"owner.before_plan", "owner.before_change_state", "owner.before_backfill", "worker.scan.before_sort", "worker.ingest.before_ingest", "owner.before_seal",
		"worker.validate.before_read", "owner.before_publish", "catalog.while_paused",
	} {
		waitForPoint := cluster.armTrigger(faults.Trigger{Point: point, Action: faults.ActionPause}, cluster.getControllers(node.RoleWorker)...)
		answer := make(chan error, 1)
		cluster.background.Go(func() {
			_, err := session.Execute(cluster.makeStepContext(), statement)
			answer <- err
		})
		waitForPoint()
		var jobs []queue.JobStatus
		require.NoError(t, json.Unmarshal([]byte(cluster.runCommand("job", "list", "--json")), &jobs))
		cluster.runCommand("job", "cancel", fmt.Sprint(jobs[len(jobs)-1].ID))
		cluster.setTriggers(node.RoleWorker)
		err := <-answer
		require.EqualValues(t, sqlerror.Interrupted, history.GetErrorNumber(err), "point=%s error=%v", point, err)
		actual, err := session.QueryLines(cluster.makeStepContext(), "SHOW CREATE TABLE bank.accounts")
		require.NoError(t, err)
		require.Equal(t, definition, actual, point)
	}
	cluster.executeAll(session, statement)
	finish()
}
