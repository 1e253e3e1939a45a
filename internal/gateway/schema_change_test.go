package gateway_test

import (
	"context"
	"fmt"
	"strings"

	"github.com/stretchr/testify/require"

	"rangefill/internal/operator/sqlclient"
)

// startStatement runs a statement on a new connection. waitForResult returns its error number, or 0.
func (fixture *fixture) startStatement(statement string) (connectionID string, waitForResult func() int) {
	connection, err := fixture.openPool(0).Conn(fixture.Context())
	require.NoError(fixture, err)
	connectionID, err = queryText(fixture.Context(), connection, "SELECT CONNECTION_ID()")
	require.NoError(fixture, err)
	result := make(chan error, 1)
	go func() {
		defer connection.Close()
		_, err := connection.ExecContext(fixture.Context(), statement)
		result <- err
	}()
	return connectionID, func() int {
		err := <-result
		require.Equal(fixture, err == nil, sqlclient.GetErrorNumber(err) == 0, "%s: %v", statement, err)
		return int(sqlclient.GetErrorNumber(err))
	}
}

// startJob is startStatement for a statement on table t, and returns once that has jobCount active jobs.
func (fixture *fixture) startJob(statement string, jobCount int) (connectionID string, waitForResult func() int) {
	connectionID, waitForResult = fixture.startStatement(statement)
	waitUntil(fixture, func() bool {
		count, err := queryText(fixture.Context(), fixture.getSession("b"),
			"SELECT COUNT(*) FROM rangefill.jobs WHERE kind = 'index_build' AND state NOT IN ('public', 'rolled_back') AND table_name = '"+fixture.database+".t'")
		return err == nil && count == fmt.Sprint(jobCount)
	})
	return connectionID, waitForResult
}

// blockSchemaChanges holds an outdated schema lease on table t until the transaction ends.
func (fixture *fixture) blockSchemaChanges(indexName string) {
	fixture.query("BEGIN")
	fixture.query("SELECT * FROM t FOR UPDATE")
	fixture.startStatement("ALTER TABLE t ALTER INDEX " + indexName + " INVISIBLE")
	waitUntil(fixture, func() bool {
		rows, err := queryText(fixture.Context(), fixture.getSession("b"), "SHOW INDEX FROM t WHERE Visible = 'NO' AND Key_name = '"+indexName+"'")
		return err == nil && rows != ""
	})
}

func testRepeatedCreateIndex(fixture *fixture) {
	fixture.query("CREATE TABLE t (id INT PRIMARY KEY, code INT, KEY other (id))")
	fixture.blockSchemaChanges("other")
	// The duplicates stay uncommitted, so that the job's sample cannot end it.
	fixture.query("INSERT INTO t VALUES (1, 7), (2, 7)")
	_, waitForFirst := fixture.startJob("CREATE UNIQUE INDEX by_code ON t (code)", 1)
	_, waitForRepeated := fixture.startStatement("CREATE UNIQUE INDEX by_code ON t (code)")
	_, waitForConditional := fixture.startStatement("CREATE UNIQUE INDEX IF NOT EXISTS by_code ON t (code)")
	_, waitForDifferent := fixture.startStatement("CREATE INDEX by_code ON t (code)")
	require.Equal(fixture, 1061, waitForDifferent())
	fixture.query("COMMIT")
	require.Equal(fixture, []int{1062, 1062, 1062}, []int{waitForFirst(), waitForRepeated(), waitForConditional()})
}

func testKillQueryCancelsBuild(fixture *fixture) {
	fixture.query("CREATE TABLE t (id INT PRIMARY KEY, code INT, KEY other (id))")
	fixture.blockSchemaChanges("other")
	connectionID, waitForResult := fixture.startJob("CREATE INDEX by_code ON t (code)", 1)
	_, waitForKill := fixture.startStatement("KILL QUERY " + connectionID)
	require.Zero(fixture, waitForKill())
	require.Equal(fixture, 1317, waitForResult())
	fixture.query("ROLLBACK")
	require.Equal(fixture, "rolled_back", fixture.query("SELECT state FROM rangefill.jobs WHERE table_name = '"+fixture.database+".t'"))
}

func testConcurrentJobsKeepTableLimits(fixture *fixture) {
	fixture.query("CREATE TABLE t (id INT PRIMARY KEY, n INT AUTO_INCREMENT, KEY other (id), KEY k1 (n), KEY k2 (n))")
	fixture.blockSchemaChanges("other")
	var waiters []func() int
	for _, name := range []string{"k1", "k2"} {
		var clauses []string
		for number := range 32 {
			clauses = append(clauses, fmt.Sprintf("ADD INDEX %s_%d (id)", name, number))
		}
		_, waitForDrop := fixture.startStatement("DROP INDEX " + name + " ON t")
		_, waitForBuild := fixture.startJob("ALTER TABLE t "+strings.Join(clauses, ", "), len(waiters)/2+1)
		waiters = append(waiters, waitForDrop, waitForBuild)
	}
	fixture.query("ROLLBACK")
	require.ElementsMatch(fixture, []int{0, 0, 1069, 1075}, []int{waiters[0](), waiters[1](), waiters[2](), waiters[3]()})
}

func testDisconnectDuringBuildReleasesNamedLock(fixture *fixture) {
	fixture.query("CREATE TABLE t (id INT PRIMARY KEY, code INT, KEY other (id))")
	fixture.blockSchemaChanges("other")
	ctx, disconnect := context.WithCancel(fixture.Context())
	defer disconnect()
	connection, err := fixture.openPool(0).Conn(ctx)
	require.NoError(fixture, err)
	_, err = connection.ExecContext(ctx, "SELECT GET_LOCK(DATABASE(), 0)")
	require.NoError(fixture, err)
	go func() {
		defer connection.Close()
		_, _ = connection.ExecContext(ctx, "CREATE INDEX by_code ON t (code)")
	}()
	queryOther := func(statement string) string {
		result, err := queryText(fixture.Context(), fixture.getSession("b"), statement)
		require.NoError(fixture, err)
		return result
	}
	var jobID string
	waitUntil(fixture, func() bool {
		jobID = queryOther("SELECT id FROM rangefill.jobs WHERE table_name = '" + fixture.database + ".t'")
		return jobID != ""
	})
	queryOther("CALL rangefill.pause_job(" + jobID + ")")
	disconnect()
	require.Equal(fixture, "1", queryOther("SELECT GET_LOCK(DATABASE(), 60)"))
	fixture.query("ROLLBACK")
	queryOther("CALL rangefill.resume_job(" + jobID + ")")
	waitUntil(fixture, func() bool { return queryOther("SELECT state FROM rangefill.jobs WHERE id = "+jobID) == "public" })
}
