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

	"github.com/stretchr/testify/require"

	"rangefill/test/history"
)

const (
	ledgerAccountCount = 20_000
	ledgerFaultCount   = 20
	// sharedEmailCount addresses are contended once the unique index is public.
	sharedEmailCount = 8
)

var (
	ledgerRegions = []string{"eu", "Us", "ÅS"}
	// emailPrefixes are equal under utf8mb4_0900_ai_ci. Only the first is stored without its text.
	emailPrefixes = []string{"rene", "RENE", "René", "rénÉ"}
	ledgerIndexes = map[string]string{
		"by_email":   "CREATE UNIQUE INDEX by_email ON bank.accounts (email)",
		"by_balance": "CREATE INDEX by_balance ON bank.accounts (balance DESC, email(7)) INVISIBLE",
	}
)

// foldEmail is the test's own model of the collation, for the characters that the test writes.
func foldEmail(email string) string { return strings.ReplaceAll(strings.ToLower(email), "é", "e") }

func formatAccountCondition(account int) string {
	return fmt.Sprintf("region = '%s' AND number = %d", ledgerRegions[account%len(ledgerRegions)], account)
}

// ledger records transfers between accounts and checks them through SQL only, so it shares no codec
// with the product.
type ledger struct {
	cluster                       *testCluster
	tableOptions, indexOptions    string
	isUniqueIndexPublic           atomic.Bool
	lastRequestID, duplicateCount atomic.Int64
	// outcomes maps a request id to the history.Outcome of its transaction.
	outcomes sync.Map
}

// TestLedgerUnderFaults covers what the recorded history lacks: collated text columns, a composite
// primary key, transactions over two tables, savepoints, AUTO_INCREMENT and contended unique values.
func TestLedgerUnderFaults(t *testing.T) {
	requireFullRun(t)
	runSeeds(t, func(t *testing.T, seed uint64) { runLedgerSeed(t, seed, &ledger{}) })
}

func TestShardedLedgerUnderFaults(t *testing.T) {
	requireFullRun(t)
	runSeeds(t, func(t *testing.T, seed uint64) {
		runLedgerSeed(t, seed, &ledger{tableOptions: " PARTITION BY KEY () PARTITIONS 5", indexOptions: ` SECONDARY_ENGINE_ATTRIBUTE '{"shards": 3}'`})
	})
}

func runLedgerSeed(t *testing.T, seed uint64, ledger *ledger) {
	random := rand.New(rand.NewPCG(seed, 2))
	cluster := startCluster(t, clusterOptions{
		storeCount: 4, rowCount: 1000, rangeCount: 1, seed: seed,
		metaFlags: []string{"--gc-retention=1s"}, workerFlags: []string{"--checkpoint-rows=2000"},
	})
	ledger.cluster = cluster
	ledger.loadAccounts()
	cluster.setRowLimit(10_000)
	stopChurn := cluster.startChurn(20)
	clientContext, stopClients := context.WithCancel(cluster.ctx)
	var clients, injections sync.WaitGroup
	defer clients.Wait()
	defer stopClients()
	for clientIndex := range uint64(12) {
		clients.Go(func() { ledger.runClient(clientContext, clientIndex, rand.New(rand.NewPCG(seed, 3+clientIndex))) })
	}
	injections.Go(func() {
		for _, fault := range drawSchedule(random, ledgerFaultCount) {
			if fault.duration = fault.duration * 2 / 3; cluster.sleep(drawDuration(random, 0, 4*time.Second)) {
				injections.Go(func() { cluster.runFault(fault) })
			}
		}
	})
	cluster.background.Go(injections.Wait)
	for _, name := range []string{"by_email", "by_balance"} {
		cluster.executeSchemaChange(ledgerIndexes[name]+ledger.indexOptions, indexExistsErrorNumber)
		ledger.isUniqueIndexPublic.Store(true)
	}
	cluster.executeIdempotent("ALTER TABLE bank.accounts ALTER INDEX by_balance VISIBLE")
	injections.Wait()
	cluster.waitUntil("a duplicate is rejected", func(context.Context) error { return expectTrue(ledger.duplicateCount.Load() > 0, "none is") })
	stopClients()
	clients.Wait()
	stopChurn()
	cluster.waitForAllNodes()
	ledger.checkFinalState()
	require.Equal(t, len(ledgerIndexes), cluster.checkReplicas("bank.accounts").IndexCount)
	require.Equal(t, 1, cluster.checkReplicas("bank.transfers").IndexCount)
	cluster.checkNoResidue()
}

func (ledger *ledger) loadAccounts() {
	var rows []string
	for account := range ledgerAccountCount {
		rows = append(rows, fmt.Sprintf("('%s', %d, '%s%d', 0)", ledgerRegions[account%len(ledgerRegions)], account, emailPrefixes[account%len(emailPrefixes)], account))
	}
	ledger.cluster.executeAll(ledger.cluster.openSession(0, false), "CREATE DATABASE bank",
		"CREATE TABLE bank.accounts (region VARCHAR(8), number INT, email VARCHAR(64), balance DECIMAL(14) NOT NULL, PRIMARY KEY (region, number))"+ledger.tableOptions,
		"CREATE TABLE bank.transfers (id BIGINT AUTO_INCREMENT PRIMARY KEY, request_id BIGINT, source INT, target INT, amount INT, KEY (request_id)"+ledger.indexOptions+")"+ledger.tableOptions,
		"INSERT INTO bank.accounts VALUES "+strings.Join(rows, ","))
	ledger.cluster.runCommand("range", "split", "--table", "bank.accounts", "--count", "10")

	// A duplicate that differs in case and accent, in another range, rolls the build back.
	session := ledger.cluster.openSession(0, false)
	ledger.cluster.executeAll(session, "INSERT INTO bank.accounts VALUES ('zz', -1, 'RENÉ0', 0)")
	_, err := session.Execute(ledger.cluster.makeStepContext(), ledgerIndexes["by_email"]+ledger.indexOptions)
	require.EqualValues(ledger.cluster.t, history.DuplicateKeyErrorNumber, history.GetErrorNumber(err), "error=%v", err)
	ledger.cluster.executeAll(session, "DELETE FROM bank.accounts WHERE region = 'ZZ'")
}

func (ledger *ledger) runClient(clientContext context.Context, clientIndex uint64, random *rand.Rand) {
	drawAccount := func() int { return random.IntN([]int{20, ledgerAccountCount}[random.IntN(2)]) }
	_ = ledger.cluster.gateways.RunUntilSuccess(clientContext, func(session *history.Session) (err error) {
		for err == nil && clientContext.Err() == nil {
			ctx, cancel := context.WithTimeout(ledger.cluster.ctx, []time.Duration{2 * time.Second, 15 * time.Second}[random.IntN(2)])
			switch {
			case clientIndex == 0:
				_, err = ledger.checkSnapshot(ctx, session)
				ledger.cluster.sleep(500 * time.Millisecond)
			case clientIndex%3 == 0:
				err = ledger.changeEmail(ctx, session, drawAccount(), random)
			default:
				err = ledger.transferAmount(ctx, session, drawAccount(), drawAccount(), 1+random.IntN(1000))
			}
			cancel()
			ledger.cluster.sleep(20 * time.Millisecond)
		}
		return err
	})
}

func (ledger *ledger) transferAmount(ctx context.Context, session *history.Session, source, target, amount int) error {
	requestID := ledger.lastRequestID.Add(1)
	ledger.outcomes.Store(requestID, history.Failed)
	formatUpdate := func(account, amount int) string {
		return fmt.Sprintf("UPDATE bank.accounts SET balance = balance + %d WHERE %s", amount, formatAccountCondition(account))
	}
	for _, statement := range []string{
		"BEGIN", formatUpdate(source, -amount),
		"SAVEPOINT debited", "DELETE FROM bank.accounts WHERE " + formatAccountCondition(source), "ROLLBACK TO SAVEPOINT debited",
		formatUpdate(target, amount),
		fmt.Sprintf("INSERT INTO bank.transfers (request_id, source, target, amount) VALUES (%d, %d, %d, %d)", requestID, source, target, amount),
	} {
		if _, err := session.Execute(ctx, statement); err != nil {
			return err
		}
	}
	_, err := session.Execute(ctx, "COMMIT")
	switch {
	case err == nil:
		ledger.outcomes.Store(requestID, history.Succeeded)
	case history.GetErrorNumber(err) == 0:
		ledger.outcomes.Store(requestID, history.Unknown)
		return err
	}
	return nil
}

// changeEmail writes NULL, another spelling of the account's own address, or a shared address.
func (ledger *ledger) changeEmail(ctx context.Context, session *history.Session, account int, random *rand.Rand) error {
	prefix := emailPrefixes[random.IntN(len(emailPrefixes))]
	emails := []any{nil, prefix + strconv.Itoa(account)}
	if ledger.isUniqueIndexPublic.Load() && account < 20 {
		emails = append(emails, prefix+"x"+strconv.Itoa(random.IntN(sharedEmailCount)))
	}
	_, err := session.Execute(ctx, "UPDATE bank.accounts SET email = ? WHERE "+formatAccountCondition(account), emails[random.IntN(len(emails))])
	if history.GetErrorNumber(err) == history.DuplicateKeyErrorNumber {
		ledger.duplicateCount.Add(1)
		return nil
	}
	return err
}

// checkSnapshot checks in one snapshot that the balances follow from the transfers, that the emails
// are unique, and that each usable index returns the table's rows. It returns the committed requests.
func (ledger *ledger) checkSnapshot(ctx context.Context, session *history.Session) (isCommitted map[int64]bool, err error) {
	t := ledger.cluster.t
	if _, err := session.Execute(ctx, "BEGIN"); err != nil {
		return nil, err
	}
	const accountQuery = "SELECT number, balance, email, region FROM bank.accounts FORCE INDEX (`%s`) ORDER BY %s"
	accounts, err := session.Query(ctx, fmt.Sprintf(accountQuery, "PRIMARY", "number"))
	if err != nil {
		return nil, err
	}
	transfers, err := session.QueryLines(ctx, "SELECT request_id, source, target, amount FROM bank.transfers")
	if err != nil {
		return nil, err
	}
	if len(accounts) != ledgerAccountCount {
		t.Errorf("account_count=%d, expected %d", len(accounts), ledgerAccountCount)
		return nil, nil
	}
	isCommitted, balances, isEmailUsed := map[int64]bool{}, map[int]int{}, map[string]bool{}
	for _, line := range transfers {
		var requestID int64
		var source, target, amount int
		if _, err := fmt.Sscanf(line, "%d|%d|%d|%d", &requestID, &source, &target, &amount); err != nil || isCommitted[requestID] {
			t.Errorf("transfer %q is repeated or malformed: error=%v", line, err)
		}
		isCommitted[requestID] = true
		balances[source] -= amount
		balances[target] += amount
	}
	for account, row := range accounts {
		if row[1] != strconv.Itoa(balances[account]) {
			t.Errorf("account %q: expected balance=%d", row, balances[account])
		}
		if row[2] != "NULL" && isEmailUsed[foldEmail(row[2])] {
			t.Errorf("account %q: the email is a duplicate", row)
		}
		isEmailUsed[foldEmail(row[2])] = true
	}
	for name, order := range map[string]string{"by_email": "email", "by_balance": "balance DESC"} {
		rows, err := session.Query(ctx, fmt.Sprintf(accountQuery, name, order))
		if history.GetErrorNumber(err) == history.UnknownIndexErrorNumber {
			continue
		} else if err != nil {
			return nil, err
		}
		// "NULL" sorts before every folded address, as NULL does.
		if name == "by_email" && !slices.IsSortedFunc(rows, func(left, right []string) int { return strings.Compare(foldEmail(left[2]), foldEmail(right[2])) }) {
			t.Errorf("index %s is not in collation order", name)
		}
		slices.SortFunc(rows, slices.Compare)
		if !slices.EqualFunc(rows, slices.SortedFunc(slices.Values(accounts), slices.Compare), slices.Equal) {
			t.Errorf("index %s returns other rows than the table: row_count=%d", name, len(rows))
		}
	}
	_, err = session.Execute(ctx, "ROLLBACK")
	return isCommitted, err
}

func (ledger *ledger) checkFinalState() {
	t, ctx := ledger.cluster.t, ledger.cluster.makeStepContext()
	var isCommitted map[int64]bool
	require.NoError(t, ledger.cluster.gateways.RunUntilSuccess(ctx, func(session *history.Session) (err error) {
		if _, err = session.Query(ctx, "SELECT 1 FROM bank.accounts FORCE INDEX (by_email, by_balance) LIMIT 1"); err == nil {
			isCommitted, err = ledger.checkSnapshot(ctx, session)
		}
		return err
	}))
	counts := map[string]int{}
	ledger.outcomes.Range(func(requestID, outcome any) bool {
		isVisible := isCommitted[requestID.(int64)]
		counts[fmt.Sprintf("%v/is_visible=%t", outcome, isVisible)]++
		require.True(t, outcome == history.Unknown || isVisible == (outcome == history.Succeeded), "request_id=%d outcome=%v is_visible=%t", requestID, outcome, isVisible)
		return true
	})
	require.NotEmpty(t, isCommitted)
	t.Logf("transfers=%v rejected_duplicates=%d", counts, ledger.duplicateCount.Load())
}
