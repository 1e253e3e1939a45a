package sqlexec

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/gateway/accounts"
)

func TestSessionsSharePlansButNoState(t *testing.T) {
	harness := newHarness(t)
	root, pool := harness.NewSession(), &harness.executor.templates
	runCommands := func(ctx *sql.Context, statements ...string) (lastResult string) {
		for _, statement := range statements {
			lastResult = harness.run(ctx, statement)
			ctx.Session.(*Session).ReleaseTemplates()
		}
		return lastResult
	}
	openSession := func(user string, statements ...string) *sql.Context {
		session := harness.executor.NewSession(uint32(len(harness.sessions)+1), sql.Client{User: user, Address: accounts.AnyHost}, sql.Services{})
		harness.sessions = append(harness.sessions, session)
		session.SetCurrentDatabase("a")
		ctx := sql.NewContext(t.Context(), sql.WithSession(session))
		require.NotContains(t, runCommands(ctx, statements...), "error")
		return ctx
	}
	require.NotContains(t, harness.run(root, "CREATE DATABASE a", "CREATE DATABASE b",
		"CREATE TABLE a.t (id INT PRIMARY KEY, n TINYINT, created TIMESTAMP NULL)", "CREATE TABLE b.t LIKE a.t",
		"INSERT INTO a.t VALUES (1, 1, '2030-01-01 00:00:00')", "INSERT INTO b.t VALUES (1, 2, NULL)",
		"CREATE USER app, guest", "GRANT ALL ON *.* TO app"), "error")
	const read, count = "SELECT n FROM t WHERE id = 1", "SELECT COUNT(*) FROM t WHERE created = '2030-01-01 00:00:00'"
	first, second := openSession("app"), openSession("app")
	listPlans := func() (plans []*cachedPlan) {
		for _, cached := range pool.idle.Back().Value.(*templateCache).plans {
			plans = append(plans, cached)
		}
		return plans
	}

	require.Equal(t, "[[1]]", runCommands(first, read))
	firstPlan := listPlans()[0]
	require.Equal(t, "[[1]]", runCommands(second, read))
	require.Same(t, firstPlan, listPlans()[0])

	require.Equal(t, "[[9]]", runCommands(second, "BEGIN", "UPDATE t SET n = 9 WHERE id = 1", read))
	require.Equal(t, "[[1]]", runCommands(first, read))
	require.Equal(t, "[[1]]", runCommands(second, "ROLLBACK", read))

	require.Equal(t, "[[2]]", runCommands(openSession("app", "USE b"), read))
	require.Contains(t, runCommands(openSession("guest"), read), "error")
	require.Equal(t, "[[1]]", runCommands(first, count))
	require.Equal(t, "[[0]]", runCommands(openSession("app", "SET time_zone = '+01:00'"), count))
	require.NotEqual(t, "[[1]]", runCommands(openSession("app", "SET sql_select_limit = 0"), read))
	const ungrouped = "SELECT n, COUNT(*) FROM t WHERE id > 0"
	require.Equal(t, "[[1 1]]", runCommands(openSession("app", "SET sql_mode = ''"), ungrouped))
	require.Contains(t, runCommands(first, ungrouped), "error")

	const readState = "SELECT @v, @@time_zone, LAST_INSERT_ID()"
	require.Equal(t, "[[5 +02:00 7]]", runCommands(openSession("app", "SET @v = 5, time_zone = '+02:00', last_insert_id = 7"), readState))
	require.Equal(t, "[[<nil> +00:00 0]]", runCommands(openSession("app"), readState))
	first.IncrementStatusVariable(first, "Slow_queries", 1)
	slowCount, err := openSession("app").GetStatusVariable(nil, "Slow_queries")
	require.NoError(t, err)
	require.Zero(t, slowCount)

	var writers sync.WaitGroup
	for writerIndex := range 8 {
		ctx := openSession("app")
		writers.Go(func() {
			for id := 10 + 10*writerIndex; id < 20+10*writerIndex; id++ {
				assert.Equal(t, fmt.Sprintf("[[%d]]", id), runCommands(ctx, "BEGIN",
					fmt.Sprintf("INSERT INTO t (id, n) VALUES (%d, %[1]d)", id), fmt.Sprint("SELECT n FROM t WHERE id = ", id)))
			}
			runCommands(ctx, "COMMIT")
		})
	}
	writers.Wait()

	require.Equal(t, "[[1]]", runCommands(first, read))
	harness.run(root, "DROP TABLE a.t", "CREATE TABLE a.t (n INT, id INT PRIMARY KEY)", "INSERT INTO a.t VALUES (3, 1)")
	require.Equal(t, "[[3]]", runCommands(second, read))
	harness.run(root, "REVOKE SELECT ON *.* FROM app")
	require.Contains(t, runCommands(openSession("app"), read), "error")
}

func TestIdleCachesStayWithinTheirLimit(t *testing.T) {
	var pool templatePool
	for _, database := range []string{"a", "b", "b"} {
		pool.returnCache(&templateCache{key: cacheKey{database: database}}, 2*cacheOverheadBytes)
	}
	require.Nil(t, pool.takeCache(cacheKey{database: "a"}))
	for range 2 {
		require.NotNil(t, pool.takeCache(cacheKey{database: "b"}))
	}
	require.Empty(t, pool.idleByKey)
	require.Zero(t, pool.idleBytes)
}

// A commit evaluates the conditions of its transaction's statements, whose plans other sessions may have borrowed since.
func TestCommitDoesNotEvaluateBorrowedPlan(t *testing.T) {
	const rowCount = 3000
	harness := newHarness(t)
	committer, borrower := harness.NewSession(), harness.NewSession()
	runCommands := func(ctx *sql.Context, statements ...string) string {
		defer ctx.Session.(*Session).ReleaseTemplates()
		return harness.run(ctx, statements...)
	}
	require.NotContains(t, runCommands(borrower, "CREATE DATABASE a", "CREATE TABLE a.counter (id INT PRIMARY KEY, n INT)", "INSERT INTO a.counter VALUES (1, 0)",
		"CREATE TABLE a.t (id INT AUTO_INCREMENT PRIMARY KEY, n INT DEFAULT 1, is_active BOOL DEFAULT TRUE, day DATE DEFAULT '2030-06-01')",
		"INSERT INTO a.t VALUES ()"+strings.Repeat(", ()", rowCount-1)), "error")
	// The commit must test the changed rows of t, which unmatchedUpdate has passed.
	beginTransaction := func(unmatchedUpdate string) {
		const increment = "UPDATE a.counter SET n = n + 1 WHERE id = 1"
		require.NotContains(t, runCommands(committer, "BEGIN", unmatchedUpdate), "error")
		require.NotContains(t, runCommands(borrower, "UPDATE a.t SET n = n + 1", increment), "error")
		require.NotContains(t, runCommands(committer, increment), "error")
	}

	const updateByDay = "UPDATE a.t SET n = n WHERE day BETWEEN '2040-01-01' AND '%s'"
	beginTransaction(fmt.Sprintf(updateByDay, "2040-02-01"))
	require.Contains(t, runCommands(borrower, fmt.Sprintf(updateByDay, "invalid")), "error")
	assert.NotContains(t, runCommands(committer, "COMMIT"), "error")

	// The first comparison has no parameter.
	const updateActive = "UPDATE a.t SET n = n WHERE is_active = TRUE AND n > %d"
	for range 5 {
		beginTransaction(fmt.Sprintf(updateActive, rowCount))
		borrower.Session.(*Session).borrowTemplates()
		commitResult := make(chan string, 1)
		go func() { commitResult <- harness.run(committer, "COMMIT") }()
		for len(commitResult) == 0 {
			assert.Equal(t, fmt.Sprintf("[[%d]]", rowCount), harness.run(borrower, fmt.Sprintf(updateActive, 0), "SELECT FOUND_ROWS()"))
		}
		require.NotContains(t, <-commitResult, "error")
		borrower.Session.(*Session).ReleaseTemplates()
	}
}
