package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/gc"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/node"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/faults"
	"rangefill/internal/platform/objectstore"
	"rangefill/internal/platform/objectstore/s3test"
	"rangefill/test/history"
)

// Each backup is taken under transfers, a schema change, churn and random faults. Odd seeds use S3.
func TestBackupsOfLedgerUnderFaults(t *testing.T) {
	requireFullRun(t)
	runSeeds(t, func(t *testing.T, seed uint64) {
		directory := filepath.Join(t.TempDir(), "backups")
		require.NoError(t, os.Mkdir(directory, 0o700))
		url := objectstore.MakeFileURL(directory)
		options := clusterOptions{
			storeCount: 4, workerCount: 3, rowCount: 20_000, rangeCount: 4, seed: seed,
			metaFlags: []string{"--gc-retention=1s"}, workerFlags: []string{"--checkpoint-rows=500", "--subtask-rows=3000"},
		}
		if seed%2 == 1 {
			options.environment, url = s3test.StartServer(t, filepath.Dir(directory)), "s3://backups"
		}
		source := &ledger{cluster: startCluster(t, options)}
		source.loadAccounts()
		acknowledgedIDs := source.backUpUnderFaults(url, rand.New(rand.NewPCG(seed, 2)))

		options.storeCount, options.workerCount, options.rowCount = 3, 2, 1000
		target := &ledger{cluster: startCluster(t, options)}
		target.restoreUnderFaults(url)
		session := target.cluster.openSession(0, false)
		isCommitted, err := target.checkSnapshot(target.cluster.makeStepContext(), session)
		require.NoError(t, err)
		require.NotEmpty(t, acknowledgedIDs)
		for _, requestID := range acknowledgedIDs {
			require.True(t, isCommitted[requestID], "request_id=%d was acknowledged before the backup", requestID)
		}
		target.cluster.executeAll(session, "INSERT INTO bank.transfers (request_id) VALUES (-1)")
		lines, err := session.QueryLines(target.cluster.makeStepContext(), "SELECT request_id FROM bank.transfers ORDER BY id DESC LIMIT 1")
		require.NoError(t, err)
		require.Equal(t, []string{"-1"}, lines)
		require.Equal(t, len(ledgerIndexes), target.cluster.checkReplicas("bank.accounts").IndexCount)
		require.Equal(t, 1, target.cluster.checkReplicas("bank.transfers").IndexCount)
		target.cluster.checkNoResidue()
	})
}

// startCommand runs a client command in the background.
func (cluster *testCluster) startCommand(arguments ...string) (wait func() error) {
	result := make(chan error, 1)
	cluster.background.Go(func() {
		defer close(result)
		if output, err := cluster.makeCommand(cluster.ctx, arguments...).CombinedOutput(); err != nil {
			result <- fmt.Errorf("%w: %s", err, output)
		}
	})
	return func() error { return <-result }
}

// crashWorkersDuring kills a worker between its write and its checkpoint, and the owner before its publication.
func (cluster *testCluster) crashWorkersDuring(phase string, arguments ...string) (wait func() error) {
	cluster.setTriggers(node.RoleWorker, faults.Trigger{Point: "worker." + phase + ".before_checkpoint", Action: faults.ActionCrash, SkipCount: 4, MaxCount: 1})
	cluster.waitForOwner().setTriggers(faults.Trigger{Point: "owner.before_publish", Action: faults.ActionCrash, MaxCount: 1})
	return cluster.startCommand(arguments...)
}

// backUpUnderFaults returns the transfers that were acknowledged before the last backup.
func (ledger *ledger) backUpUnderFaults(url string, random *rand.Rand) (acknowledgedIDs []int64) {
	cluster := ledger.cluster
	cluster.setRowLimit(5000)
	defer cluster.startChurn(20)()
	clientContext, stopClients := context.WithCancel(cluster.ctx)
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stopClients()
	for clientIndex := range uint64(6) {
		clients.Go(func() {
			ledger.runClient(clientContext, clientIndex+1, rand.New(rand.NewPCG(cluster.options.seed, 3+clientIndex)))
		})
	}
	for _, statement := range []string{ledgerIndexes["by_email"], ledgerIndexes["by_balance"], "TRUNCATE shop.orders"} {
		acknowledgedIDs = nil
		for requestID, outcome := range ledger.outcomes.Range {
			if outcome == history.Succeeded {
				acknowledgedIDs = append(acknowledgedIDs, requestID.(int64))
			}
		}
		wait := cluster.crashWorkersDuring("scan", "backup", "create", "--incremental", "--to", url)
		var injections sync.WaitGroup
		for _, fault := range drawSchedule(random, 2) {
			if fault.duration /= 2; cluster.sleep(drawDuration(random, 0, 2*time.Second)) {
				injections.Go(func() { cluster.runFault(fault) })
			}
		}
		cluster.background.Go(injections.Wait)
		cluster.executeSchemaChange(statement, indexExistsErrorNumber)
		require.NoError(cluster.t, wait())
		injections.Wait()
		cluster.waitForAllNodes()
	}
	return acknowledgedIDs
}

func (ledger *ledger) restoreUnderFaults(url string) {
	cluster := ledger.cluster
	cluster.executeIdempotent("DROP DATABASE IF EXISTS shop")
	cluster.setRowLimit(10_000)
	wait := cluster.crashWorkersDuring("load", "backup", "restore", "--from", url)
	cluster.sleep(time.Second)
	cluster.getControllers(node.RoleStore)[0].kill(true)()
	require.NoError(cluster.t, wait())
	cutPower(cluster.getControllers(node.RoleStore))()
	cluster.waitForAllNodes()
}

func TestBackupEdgeCases(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startCluster(t, clusterOptions{rowCount: 1000, rangeCount: 1, metaFlags: []string{"--gc-retention=1s"}})
	directory := t.TempDir()
	url := objectstore.MakeFileURL(directory)
	failBackup := func(interfere func()) error {
		waitForPause := cluster.armTrigger(faults.Trigger{Point: "worker.before_claim", Action: faults.ActionPause}, cluster.getControllers(node.RoleWorker)...)
		wait := cluster.startCommand("backup", "create", "--to", url)
		waitForPause()
		interfere()
		cluster.setTriggers(node.RoleWorker)
		return wait()
	}
	require.ErrorContains(t, failBackup(func() { require.NoError(t, os.RemoveAll(directory)) }), "all workers must share")
	require.ErrorContains(t, failBackup(func() {
		cluster.waitUntil("the protection has expired", func(ctx context.Context) error {
			protections, entries, err := gc.ListProtections(ctx, cluster.client.Meta.KV)
			for index, protection := range protections {
				protection.ExpiryTimestamp = 1
				isUnchanged := []metakv.Condition{metakv.RequireModifiedAt(entries[index].Key, entries[index].ModRevision)}
				_, _ = cluster.client.Meta.KV.Commit(ctx, isUnchanged, metakv.Put(entries[index].Key, queue.Encode(protection)))
			}
			return expectTrue(err == nil && len(protections) == 0, "it exists")
		})
	}), "the snapshot has expired")

	// These tables and accounts exceed one transaction.
	const tableCount = 150
	session := cluster.openSession(0, false)
	for number := range tableCount {
		cluster.executeAll(session, fmt.Sprintf("CREATE TABLE shop.t%d (id INT AUTO_INCREMENT PRIMARY KEY, a INT, KEY (a), KEY (a, id))", number),
			fmt.Sprintf("INSERT INTO shop.t%[1]d (a) VALUES (%[1]d)", number), fmt.Sprintf("CREATE USER u%d IDENTIFIED BY 'secret'", number))
	}
	t.Log(cluster.runCommand("backup", "create", "--to", url))
	cluster.executeAll(session, "DROP DATABASE shop")
	for number := range tableCount {
		cluster.executeAll(session, fmt.Sprint("DROP USER u", number))
	}
	waitForPause := cluster.armTrigger(faults.Trigger{Point: "worker.scan.before_read", Action: faults.ActionPause}, cluster.getControllers(node.RoleWorker)...)
	wait := cluster.startCommand("backup", "restore", "--from", url)
	waitForPause()
	jobs, err := queue.NewClient(cluster.client.Meta.Runtime, cluster.client.Meta.KV).ListStatuses(cluster.makeStepContext())
	require.NoError(t, err)
	cluster.runCommand("job", "cancel", fmt.Sprint(jobs[len(jobs)-1].ID))
	cluster.setTriggers(node.RoleWorker)
	require.ErrorContains(t, wait(), "build the indexes of shop.t")
	cluster.waitUntil("all keyspaces are deleted", func(ctx context.Context) error {
		records, _, err := cluster.client.Meta.KV.List(ctx, metakv.KeyspacePrefix)
		return expectTrue(err == nil && len(records) == 0, "%d remain", len(records))
	})

	t.Log(cluster.runCommand("backup", "restore", "--from", url))
	lines, err := session.QueryLines(cluster.makeStepContext(), `SELECT COUNT(*), (SELECT COUNT(*) FROM mysql.user), (SELECT id FROM shop.t149 FORCE INDEX (a) WHERE a = 149)
		FROM information_schema.tables WHERE table_schema = 'shop'`)
	require.NoError(t, err)
	require.Equal(t, []string{"151|151|1"}, lines)
	cluster.checkNoResidue()
}

// The rewrite moves the counter to another key between the backup's snapshot and its read of the counters.
func TestBackupKeepsCounterOfRewrittenTable(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startCluster(t, clusterOptions{rowCount: 1000, rangeCount: 1, workerCount: 1})
	session, url := cluster.openSession(0, false), objectstore.MakeFileURL(t.TempDir())
	cluster.executeAll(session, "CREATE TABLE shop.tickets (id INT AUTO_INCREMENT PRIMARY KEY)", "INSERT INTO shop.tickets VALUES (), (), ()", "DELETE FROM shop.tickets WHERE id > 1")
	waitForPause := cluster.armTrigger(faults.Trigger{Point: "owner.after_backup_snapshot", Action: faults.ActionPause}, cluster.getControllers(node.RoleWorker)...)
	wait := cluster.startCommand("backup", "create", "--to", url)
	waitForPause()
	cluster.executeAll(session, "ALTER TABLE shop.tickets FORCE")
	cluster.setTriggers(node.RoleWorker)
	require.NoError(t, wait())
	cluster.runCommand("backup", "restore", "--from", url, "--table", "shop.tickets", "--as", "shop.restored")
	cluster.executeAll(session, "INSERT INTO shop.restored VALUES ()")
	repeatedIDs, err := session.QueryLines(cluster.makeStepContext(), "SELECT id FROM shop.restored WHERE id IN (2, 3)")
	require.NoError(t, err)
	require.Empty(t, repeatedIDs)
}

func TestBackupHasViewsOfItsSnapshot(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, clusterOptions{rowCount: 10, rangeCount: 1, workerCount: 1})
	session, url := cluster.openSession(0, false), objectstore.MakeFileURL(t.TempDir())
	cluster.executeAll(session, "CREATE TABLE shop.first (id INT PRIMARY KEY)", "INSERT INTO shop.first VALUES (1)", "CREATE VIEW shop.latest AS SELECT id FROM shop.first")
	waitForPause := cluster.armTrigger(faults.Trigger{Point: "owner.after_backup_snapshot", Action: faults.ActionPause}, cluster.getControllers(node.RoleWorker)...)
	wait := cluster.startCommand("backup", "create", "--to", url)
	waitForPause()
	cluster.executeAll(session, "CREATE TABLE shop.second (id INT PRIMARY KEY)", "INSERT INTO shop.second VALUES (1)", "CREATE OR REPLACE VIEW shop.latest AS SELECT id FROM shop.second")
	cluster.setTriggers(node.RoleWorker)
	require.NoError(t, wait())
	cluster.executeAll(session, "DROP DATABASE shop")
	cluster.runCommand("backup", "restore", "--from", url)
	ids, err := session.QueryLines(cluster.makeStepContext(), "SELECT id FROM shop.latest")
	require.NoError(t, err)
	require.Equal(t, []string{"1"}, ids)
}
