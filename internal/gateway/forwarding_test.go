package gateway_test

import (
	"crypto/tls"
	"database/sql"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/operator/sqlclient"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

// countForwards returns the number of statements that a gateway has forwarded.
func (fixture *fixture) countForwards(gatewayIndex int) (count int) {
	password, err := node.ReadRootPassword(fixture.cluster.CertsDirectory)
	require.NoError(fixture, err)
	request, err := http.NewRequestWithContext(fixture.Context(), http.MethodGet,
		"http://"+fixture.cluster.GetNodes(node.RoleGateway)[gatewayIndex].HTTPAddress+"/metrics", nil)
	require.NoError(fixture, err)
	request.SetBasicAuth(node.RootUser, password)
	response, err := http.DefaultClient.Do(request)
	require.NoError(fixture, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(fixture, err)
	for _, match := range regexp.MustCompile(`(?m)^rangefill_gateway_forwards_total\S+ (\d+)$`).FindAllSubmatch(body, -1) {
		value, _ := strconv.Atoi(string(match[1]))
		count += value
	}
	return count
}

// startContention updates row 1 through its home gateway until the test ends, and returns the other gateway.
func (fixture *fixture) startContention() (originIndex int) {
	var isStopped atomic.Bool
	var clients errgroup.Group
	var excludedIndex atomic.Int64
	excludedIndex.Store(-1)
	var runningCount atomic.Int64
	for client := range 8 {
		pool := fixture.openPool(client)
		runningCount.Add(1)
		clients.Go(func() (err error) {
			defer runningCount.Add(-1)
			for err == nil && !isStopped.Load() && excludedIndex.Load() != int64(client%2) {
				_, err = pool.Exec("UPDATE t SET n = n + 1 WHERE id = 1")
			}
			return err
		})
	}
	fixture.Cleanup(func() {
		isStopped.Store(true)
		require.NoError(fixture, clients.Wait())
	})
	// Until its connection is ready, the origin forwards nothing.
	waitUntil(fixture, func() bool {
		originIndex = min(fixture.countForwards(1), 1)
		return fixture.countForwards(originIndex) > 10
	})
	excludedIndex.Store(int64(originIndex))
	waitUntil(fixture, func() bool { return runningCount.Load() == 4 })
	return originIndex
}

// TestForwardedStatementsKeepTheirSession expects the results that the statements have on a cold row.
func TestForwardedStatementsKeepTheirSession(t *testing.T) {
	fixture := newFixture(t, clustertest.Start(t, localcluster.Config{StoreCount: 3, WorkerCount: 1, GatewayCount: 2}), "hot")
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, n BIGINT, k INT CHECK (k >= 0), v VARBINARY(99))", "INSERT INTO t VALUES (1, 0, 0, '')",
		"CREATE USER writer IDENTIFIED BY 'writer'", "GRANT SELECT, UPDATE ON hot.* TO writer")
	originIndex := fixture.startContention()
	openSession := func(adjustments ...func(*mysql.Config)) *sql.Conn {
		session, err := fixture.openPool(originIndex, adjustments...).Conn(t.Context())
		require.NoError(t, err)
		t.Cleanup(func() { _ = session.Close() })
		return session
	}
	root, counter := openSession(), openSession(func(config *mysql.Config) { config.ClientFoundRows = true })
	writer := openSession(func(config *mysql.Config) { config.User, config.Passwd = "writer", "writer" })
	originPool := fixture.openPool(originIndex)
	const selectValue = "SELECT v FROM t WHERE id = 1"
	for _, step := range []struct {
		session     *sql.Conn
		statement   string
		arguments   []any
		isForwarded bool
		// result is the affected row count or the error number; expected is the result of query.
		result          int
		query, expected string
	}{
		{root, "UPDATE t SET k = LAST_INSERT_ID(k + 7) WHERE id = 1", nil, true, 1, "SELECT LAST_INSERT_ID(), ROW_COUNT()", "7,1"},
		{root, "UPDATE t SET v = LAST_INSERT_ID() WHERE id = 1", nil, true, 1, selectValue, "7"},
		{root, "UPDATE t SET k = 7 WHERE id = 1", nil, true, 0, "SELECT ROW_COUNT()", "0"},
		{counter, "UPDATE t SET k = 7 WHERE id = 1", nil, true, 1, "", ""},
		{root, "UPDATE t SET k = 9 WHERE id = 1 AND k = 8", nil, true, 0, "", ""},
		{root, "UPDATE t SET k = k - 8 WHERE id = 1", nil, true, 3819, "SELECT k FROM t", "7"},
		{root, "INSERT INTO t VALUES (1, 0, 0, '') ON DUPLICATE KEY UPDATE k = k + ?", []any{1}, true, 2, "SELECT k FROM t", "8"},
		{root, "UPDATE t SET v = ? WHERE id = ?", []any{[]byte{0, 0xff, '@'}, 1}, true, 1, selectValue, "\x00\xff@"},
		{root, "UPDATE t SET v = CONCAT_WS('@', ?, ?, ?, ?) WHERE id = 1", []any{-1, uint64(1 << 63), nil, 0.5}, true, 1, selectValue, "-1@9223372036854775808@0.5"},
		// A parameter in place of these literals would take the type of the other operand.
		{root, "UPDATE t SET v = k / '3' WHERE id = 1", nil, true, 1, selectValue, "2.6666666666666665"},
		{root, "UPDATE t SET v = 9223372036854775807 + 1 WHERE id = 1", nil, true, 1690, "", ""},
		{root, "UPDATE t SET v = '0' || '0' WHERE id = 1", nil, true, 1, selectValue, "0"},
		{root, "SET sql_mode = 'PIPES_AS_CONCAT,ERROR_FOR_DIVISION_BY_ZERO'", nil, false, 0, "", ""},
		{root, "UPDATE t SET v = 'a' || 'b' WHERE id = 1", nil, true, 1, selectValue, "ab"},
		{root, "UPDATE t SET v = 1 / (k - k) WHERE id = 1", nil, true, 1, "SHOW WARNINGS", "Warning,1365,Division by 0"},
		{root, "UPDATE t SET v = 'a' = 'A' WHERE id = 1", nil, true, 1, selectValue, "1"},
		// This is the engine's default, but not a new session's.
		{root, "SET collation_connection = utf8mb4_0900_bin", nil, false, 0, "", ""},
		{root, "UPDATE t SET v = CONCAT('a') = 'A' WHERE id = 1", nil, true, 1, selectValue, "0"},
		{root, `PREPARE concatenation FROM 'UPDATE t SET v = "a" || "b" WHERE id = 1'`, nil, false, 0, "", ""},
		{root, "SET sql_mode = ''", nil, false, 0, "", ""},
		{root, "EXECUTE concatenation", nil, false, 1, selectValue, "ab"},
		{root, "SET @name = 'local'", nil, false, 0, "", ""},
		{root, "UPDATE t SET v = @name WHERE id = 1", nil, false, 1, selectValue, "local"},
		{root, "UPDATE t SET v = CONNECTION_ID() WHERE id = 1", nil, false, 1, "SELECT v = CONNECTION_ID() FROM t", "1"},
		{writer, "UPDATE t SET v = CONCAT(CURRENT_USER(), DATABASE()) WHERE id = 1", nil, true, 1, selectValue, "writer@%hot"},
		{writer, "DELETE FROM t WHERE id = 1", nil, false, 1142, "SELECT COUNT(*) FROM t", "1"},
	} {
		var initialNumber, initialInsertID int64
		var initialValue []byte
		require.NoError(t, step.session.QueryRowContext(t.Context(), "SELECT k, v, LAST_INSERT_ID() FROM t").Scan(&initialNumber, &initialValue, &initialInsertID))
		// A statement runs locally if the row's mark has expired or a probe of the home is overdue. It is then undone and repeated.
		localRunCount := 0
		waitUntil(t, func() bool {
			// A statement that is not forwarded may outlast the row's mark. One writer gets the row lock in turn, so only several restore the mark.
			waitUntil(t, func() bool {
				forwardCount := fixture.countForwards(originIndex)
				var clients errgroup.Group
				for range 8 {
					clients.Go(func() error {
						_, err := originPool.ExecContext(t.Context(), "UPDATE t SET n = n + 1 WHERE id = 1")
						return err
					})
				}
				require.NoError(t, clients.Wait())
				return fixture.countForwards(originIndex) > forwardCount
			})
			forwardCount := fixture.countForwards(originIndex)
			result, err := step.session.ExecContext(t.Context(), step.statement, step.arguments...)
			actual := int64(sqlclient.GetErrorNumber(err))
			if actual == 0 {
				require.NoError(t, err, step.statement)
				actual, _ = result.RowsAffected()
			}
			require.EqualValues(t, step.result, actual, "%s: %v", step.statement, err)
			isForwarded := fixture.countForwards(originIndex) > forwardCount
			require.False(t, isForwarded && !step.isForwarded, step.statement)
			if step.query != "" {
				text, err := queryText(t.Context(), step.session, step.query)
				require.NoError(t, err)
				require.Equal(t, step.expected, text, fmt.Sprint(step.statement, step.arguments))
			}
			if isForwarded == step.isForwarded {
				return true
			}
			localRunCount++
			require.Less(t, localRunCount, 3, "statement=%q is not forwarded", step.statement)
			t.Logf("repeating statement=%q, which was not forwarded", step.statement)
			_, err = step.session.ExecContext(t.Context(), fmt.Sprintf("UPDATE t SET k = %d, v = X'%x' WHERE id = 1", initialNumber, initialValue))
			require.NoError(t, err)
			_, err = step.session.ExecContext(t.Context(), "SELECT LAST_INSERT_ID(?)", initialInsertID)
			require.NoError(t, err)
			return false
		})
	}
}

// The home stays paused until the origin's sessions have ended, so they cannot have waited for it.
func TestForwardedWriteSurvivesHomeGateway(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{MetaCount: 1, StoreCount: 3, WorkerCount: 1, GatewayCount: 2})
	fixture := newFixture(t, cluster, "hot")
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, n0 BIGINT, n1 BIGINT)", "INSERT INTO t VALUES (1, 0, 0)")
	var isStopped atomic.Bool
	var clientsByGateway [2]errgroup.Group
	var statementCounts [2]atomic.Int64
	for client := range 16 {
		pool := fixture.openPool(client)
		clientsByGateway[client%2].Go(func() (err error) {
			for ; err == nil && !isStopped.Load(); statementCounts[client%2].Add(1) {
				_, err = pool.ExecContext(t.Context(), fmt.Sprintf("UPDATE t SET n%[1]d = n%[1]d + 1 WHERE id = 1", client%2))
			}
			return err
		})
	}
	var originIndex int
	waitUntil(t, func() bool {
		originIndex = 1 - originIndex
		return fixture.countForwards(originIndex) > 100
	})
	homeName := cluster.GetNodes(node.RoleGateway)[1-originIndex].Name
	require.NoError(t, cluster.PauseNode(homeName))
	expectedCount := statementCounts[originIndex].Load() + 100
	assert.Eventually(t, func() bool { return statementCounts[originIndex].Load() >= expectedCount }, time.Minute, 10*time.Millisecond)
	isStopped.Store(true)
	require.NoError(t, clientsByGateway[originIndex].Wait())
	require.NoError(t, cluster.ResumeNode(homeName))
	require.NoError(t, clientsByGateway[1-originIndex].Wait())
	require.Equal(t, fmt.Sprintf("%d,%d", statementCounts[0].Load(), statementCounts[1].Load()), fixture.query("SELECT n0, n1 FROM t"))
}

func TestForwardingRequiresAClientCertificate(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{MetaCount: 1, StoreCount: 3, WorkerCount: 1, GatewayCount: 1})
	clusterCredentials, err := rpc.LoadCredentials(cluster.CertsDirectory)
	require.NoError(t, err)
	forwardEmptyRequest := func(config *tls.Config) (*pb.ForwardResponse, error) {
		connection, err := grpc.NewClient("passthrough:///"+cluster.GetNodes(node.RoleGateway)[0].HTTPAddress,
			grpc.WithTransportCredentials(credentials.NewTLS(config)))
		require.NoError(t, err)
		defer connection.Close()
		stream, err := pb.NewForwardingClient(connection).Execute(t.Context())
		if err != nil {
			return nil, err
		}
		_ = stream.Send(&pb.ForwardRequest{})
		return stream.Recv()
	}
	config := clusterCredentials.MakePeerTLSConfig()
	response, err := forwardEmptyRequest(config)
	require.NoError(t, err)
	require.Equal(t, pb.ForwardOutcome_FORWARD_OUTCOME_FAILED, response.Outcome)
	config.Certificates = nil
	_, err = forwardEmptyRequest(config)
	require.Error(t, err)
}

// The rows have different homes, whose queues never pause at the same time by themselves.
func TestStatementOnSeveralHotRowsDoesNotStarve(t *testing.T) {
	const rowCount, clientsPerRow, statementCount = 12, 4, 4
	fixture := newFixture(t, clustertest.Start(t, localcluster.Config{MetaCount: 1, StoreCount: 3, WorkerCount: 1, GatewayCount: 2}), "hot")
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, n BIGINT, m BIGINT)", "SET @step = 1")
	var isStopped atomic.Bool
	var clients errgroup.Group
	for client := range rowCount * clientsPerRow {
		pool := fixture.openPool(client)
		fixture.execute(fmt.Sprintf("INSERT IGNORE INTO t VALUES (%d, 0, 0)", client/clientsPerRow))
		clients.Go(func() (err error) {
			for err == nil && !isStopped.Load() {
				_, err = pool.Exec(fmt.Sprintf("UPDATE t SET n = n + 1 WHERE id = %d", client/clientsPerRow))
			}
			return err
		})
	}
	defer func() {
		isStopped.Store(true)
		require.NoError(t, clients.Wait())
	}()
	waitUntil(t, func() bool { return fixture.countForwards(0)+fixture.countForwards(1) > 100*rowCount })
	for range statementCount {
		// The second statement cannot be forwarded. One that starves fails after the gateway's retry timeout.
		fixture.execute("UPDATE t SET m = m + 1", "UPDATE t SET m = m + @step")
	}
	require.Equal(t, fmt.Sprint(2*statementCount*rowCount), fixture.query("SELECT SUM(m) FROM t"))
}

// A transaction may still fail if the machine stalls it beyond its turn, so most must succeed, and none may be lost.
func TestLockingTransactionsWaitForEachOther(t *testing.T) {
	const clientCount, transactionCount = 8, 15
	fixture := newFixture(t, clustertest.Start(t, localcluster.Config{MetaCount: 1, StoreCount: 3, WorkerCount: 1, GatewayCount: 2}), "hot")
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, n BIGINT)", "INSERT INTO t VALUES (1, 0), (2, 0)")
	incrementRows := func(pool *sql.DB) error {
		transaction, err := pool.Begin()
		if err != nil {
			return err
		}
		defer func() { _ = transaction.Rollback() }()
		for id := 1; id <= 2; id++ {
			var value int
			if err := transaction.QueryRow("SELECT n FROM t WHERE id = ? FOR UPDATE", id).Scan(&value); err != nil {
				return err
			}
			if _, err := transaction.Exec("UPDATE t SET n = ? WHERE id = ?", value+1, id); err != nil {
				return err
			}
		}
		return transaction.Commit()
	}
	var commitCount atomic.Int64
	var clients errgroup.Group
	for client := range clientCount {
		pool := fixture.openPool(client)
		clients.Go(func() error {
			for range transactionCount {
				if err := incrementRows(pool); err == nil {
					commitCount.Add(1)
				} else if sqlclient.GetErrorNumber(err) != 1213 {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, clients.Wait())
	require.Greater(t, commitCount.Load(), int64(clientCount*transactionCount*3/4))
	require.Equal(t, fmt.Sprintf("%[1]d | %[1]d", commitCount.Load()), fixture.query("SELECT n FROM t"))
}
