package replication

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/operator/localcluster/replicatest"
	"rangefill/internal/platform/concurrency"
)

var (
	roundCount    = flag.Int("rounds", 1, "how often TestReplicaFollowsUnderFaults kills a node of each role")
	faultInterval = flag.Duration("fault-interval", 500*time.Millisecond, "how long a node stays down, and the cluster then stays whole")
)

const accountCount, initialBalance, ownerCount = 200, 1000, 20

// bankChanges repeat in this order, and leave the table as it was. Transfers work under each definition.
var bankChanges = []string{
	"ALTER TABLE accounts ADD note VARCHAR(20) NOT NULL DEFAULT 'none' FIRST, ADD opened DATETIME(6) DEFAULT CURRENT_TIMESTAMP(6)",
	"CREATE INDEX by_balance ON accounts (balance)",
	"ALTER TABLE accounts MODIFY balance DECIMAL(20,2) NOT NULL",
	"ALTER TABLE accounts ADD doubled DECIMAL(22,2) AS (balance * 2) STORED, RENAME COLUMN note TO remark",
	"CREATE UNIQUE INDEX by_both ON accounts (seat, id)",
	"ALTER TABLE accounts DROP PRIMARY KEY, ADD PRIMARY KEY (id DESC)",
	"RENAME TABLE entries TO spare, archive TO entries, spare TO archive",
	"ALTER TABLE accounts DROP doubled, DROP remark, DROP opened, DROP INDEX by_balance, DROP INDEX by_both",
	"TRUNCATE archive",
	"ALTER TABLE accounts MODIFY balance BIGINT NOT NULL, DROP PRIMARY KEY, ADD PRIMARY KEY (id)",
}

// bank is a workload whose statements may fail at any time.
type bank struct {
	*sql.DB
	commitCount, changeCount atomic.Int64
}

func (workload *bank) createTables(t *testing.T) {
	executeStatements(t, workload, "CREATE DATABASE bank",
		"CREATE TABLE bank.accounts (id INT PRIMARY KEY, balance BIGINT NOT NULL, seat INT, UNIQUE KEY (seat))",
		"CREATE TABLE bank.owners (id INT PRIMARY KEY, code INT NOT NULL UNIQUE)",
		"CREATE TABLE bank.cards (id BIGINT AUTO_INCREMENT PRIMARY KEY, owner_code INT, FOREIGN KEY (owner_code) REFERENCES bank.owners (code) ON DELETE CASCADE ON UPDATE CASCADE)",
		"CREATE TABLE bank.entries (account INT, amount INT)", "CREATE TABLE bank.archive LIKE bank.entries",
		fmt.Sprintf("INSERT INTO bank.accounts WITH RECURSIVE n (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < %d) SELECT i, %d, i FROM n", accountCount-1, initialBalance))
}

func makeTransaction(random *rand.Rand) []string {
	first, second, amount, owner := random.IntN(accountCount), random.IntN(1+random.IntN(accountCount)), random.IntN(100), random.IntN(ownerCount)
	switch random.IntN(8) {
	case 0:
		return []string{
			fmt.Sprintf("SELECT seat INTO @first FROM bank.accounts WHERE id = %d FOR UPDATE", first), fmt.Sprintf("SELECT seat INTO @second FROM bank.accounts WHERE id = %d FOR UPDATE", second),
			fmt.Sprintf("UPDATE bank.accounts SET seat = NULL WHERE id = %d", first), fmt.Sprintf("UPDATE bank.accounts SET seat = @first WHERE id = %d", second),
			fmt.Sprintf("UPDATE bank.accounts SET seat = @second WHERE id = %d", first),
		}
	case 1:
		return []string{fmt.Sprintf("INSERT IGNORE INTO bank.owners VALUES (%d, %[1]d)", owner), fmt.Sprintf("INSERT INTO bank.cards (owner_code) SELECT code FROM bank.owners WHERE id = %d", owner)}
	case 2:
		return []string{fmt.Sprintf([]string{"DELETE FROM bank.owners WHERE id = %d", "UPDATE bank.owners SET code = code + 100 WHERE id = %d"}[amount%2], owner)}
	case 3:
		// This statement alone is a transaction, and often on a hot row.
		return []string{fmt.Sprintf("UPDATE bank.accounts SET balance = balance + IF(id = 0, 1, -1) WHERE id IN (0, %d)", 1+second%(accountCount-1))}
	}
	return []string{
		fmt.Sprintf("UPDATE bank.accounts SET balance = balance - %d WHERE id = %d", amount, first), fmt.Sprintf("INSERT INTO bank.entries VALUES (%d, %d)", first, amount),
		fmt.Sprintf("UPDATE bank.accounts SET balance = balance + %d WHERE id = %d", amount, second),
	}
}

func (workload *bank) tryTransaction(ctx context.Context, statements []string) error {
	if len(statements) == 1 {
		_, err := workload.ExecContext(ctx, statements[0])
		return err
	}
	transaction, err := workload.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	for _, text := range statements {
		if _, err := transaction.ExecContext(ctx, text); err != nil {
			return errors.Join(err, transaction.Rollback())
		}
	}
	return transaction.Commit()
}

// runWriter finishes its last transaction, so that none commits after it returns.
func (workload *bank) runWriter(ctx context.Context, random *rand.Rand) {
	for concurrency.Sleep(ctx, concurrency.System, 5*time.Millisecond) == nil {
		if workload.tryTransaction(context.WithoutCancel(ctx), makeTransaction(random)) == nil {
			workload.commitCount.Add(1)
		}
	}
}

// runChanges does not repeat a failed statement, so later ones of the cycle may fail too.
func (workload *bank) runChanges(ctx context.Context, t *testing.T) {
	for index := 0; concurrency.Sleep(ctx, concurrency.System, 50*time.Millisecond) == nil; index++ {
		text := bankChanges[index%len(bankChanges)]
		if err := workload.tryTransaction(context.WithoutCancel(ctx), []string{"USE bank", text}); err != nil {
			t.Logf("%s: %v", text, err)
		} else {
			workload.changeCount.Add(1)
		}
	}
}

// watchInvariants reads snapshots of the replica until ctx ends, and returns how many distinct states it has seen.
func watchInvariants(ctx context.Context, t *testing.T, replica *replicatest.Replica) (stateCount int) {
	for previous := ""; concurrency.Sleep(ctx, concurrency.System, 10*time.Millisecond) == nil; {
		var total, seatCount, orphanCount int
		var state string
		err := replica.QueryRow("SELECT CAST(SUM(balance) AS SIGNED), COUNT(DISTINCT seat), CAST(SUM(balance * id) AS SIGNED), "+
			"(SELECT COUNT(*) FROM bank.cards WHERE owner_code NOT IN (SELECT code FROM bank.owners)) FROM bank.accounts").Scan(&total, &seatCount, &state, &orphanCount)
		if !assert.NoError(t, err) || !assert.Equal(t, []int{accountCount * initialBalance, accountCount, 0}, []int{total, seatCount, orphanCount}) {
			break
		}
		if state != previous {
			previous, stateCount = state, stateCount+1
		}
	}
	return stateCount
}

// TestReplicaFollowsUnderFaults seeds a replica from a dump that is taken under writes. The replica then follows through
// schema changes, churn and kills, at alternating gateways.
func TestReplicaFollowsUnderFaults(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{
		StoreCount: 4, WorkerCount: 2, GatewayCount: 2, LeaseTTL: 2 * time.Second, Flags: map[node.Role][]string{node.RoleMeta: {"--gc-retention=1s"}},
	})
	replica, workload := replicatest.StartReplica(t, cluster), &bank{DB: clustertest.OpenDatabase(t, cluster)}
	workload.createTables(t)
	ctx, stopLoad := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stopLoad()
	for writerIndex := range uint64(6) {
		load.Go(func() { workload.runWriter(ctx, rand.New(rand.NewPCG(*seed, writerIndex))) })
	}
	load.Go(func() {
		_ = exec.CommandContext(ctx, clustertest.BuildBinary(t), "churn", "--dir", cluster.Directory, "--rate", "5", "--seed", fmt.Sprint(*seed)).Run()
	})
	replicatest.EnableBinlog(t, cluster)
	waitForCommits := func() {
		minCount := workload.commitCount.Load() + 30
		require.Eventually(t, func() bool { return workload.commitCount.Load() >= minCount }, 2*time.Minute, 10*time.Millisecond)
	}
	waitForCommits()
	dump := openGateway(t, cluster, 1).runProgram(t, "mysqldump", "", "--single-transaction", "--databases", "bank")
	require.Regexp(t, `SET @@GLOBAL.GTID_PURGED=.*:1-\d+';`, dump)
	server{replica.DB, replica.Config}.runProgram(t, "mysql", dump)
	replica.FollowGateway(t, 0)

	var stateCount int
	load.Go(func() { stateCount = watchInvariants(ctx, t, replica) })
	load.Go(func() { workload.runChanges(ctx, t) })
	random := rand.New(rand.NewPCG(*seed, 100))
	for round := range *roundCount {
		for _, role := range []node.Role{node.RoleWorker, node.RoleStore, node.RoleGateway, node.RoleMeta} {
			name := chooseVictim(t, cluster, role, round, random)
			require.NoError(t, cluster.KillNode(name))
			// In every other round, the replica reconnects to the restarted gateway by itself.
			if role == node.RoleGateway && round%2 == 0 {
				replica.FollowGateway(t, 1-round/2%2)
			}
			time.Sleep(*faultInterval)
			require.NoError(t, cluster.StartNode(t.Context(), name))
			time.Sleep(*faultInterval)
			waitForCommits()
			replica.WaitForSource(t, workload)
		}
	}
	stopLoad()
	load.Wait()
	require.Eventually(t, func() bool { return countActiveJobs(t, workload) == 0 }, 2*time.Minute, 100*time.Millisecond)
	replica.RequireEqualDatabase(t, workload, "bank")
	t.Logf("commit_count=%d change_count=%d replica_state_count=%d", workload.commitCount.Load(), workload.changeCount.Load(), stateCount)
	require.Positive(t, workload.changeCount.Load())
	require.Greater(t, stateCount, 3)
}

// chooseVictim returns the owner, the meta leader, the replica's gateway or any store.
func chooseVictim(t *testing.T, cluster *localcluster.Cluster, role node.Role, round int, random *rand.Rand) string {
	members := cluster.GetNodes(role)
	if role == node.RoleGateway {
		return members[(round+1)/2%2].Name
	}
	var status struct {
		Nodes []struct {
			Name         string    `json:"name"`
			Role         node.Role `json:"role"`
			IsOwner      bool      `json:"is_owner"`
			IsMetaLeader bool      `json:"is_meta_leader"`
		} `json:"nodes"`
	}
	require.NoError(t, json.Unmarshal([]byte(runCommand(t, cluster, "cluster", "status", "--json")), &status))
	for _, member := range status.Nodes {
		if member.Role == role && (member.IsOwner || member.IsMetaLeader) {
			return member.Name
		}
	}
	return members[random.IntN(len(members))].Name
}

// countActiveJobs omits that of the binlog.
func countActiveJobs(t *testing.T, source replicatest.Querier) (count int) {
	for _, job := range queryRows(t, source, "SELECT kind FROM rangefill.jobs WHERE state IN ('queued', 'running', 'rolling_back')") {
		if !strings.Contains(job[0], "binlog") {
			count++
		}
	}
	return count
}
