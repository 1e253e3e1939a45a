package gateway_test

import (
	"database/sql"
	"errors"
	"fmt"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"rangefill/internal/operator/sqlclient"
)

// testQueueWorkers requires that workers with SKIP LOCKED take each job once, and that none gets an error.
func testQueueWorkers(fixture *fixture) {
	const jobCount, workerCount = 60, 6
	fixture.execute("CREATE TABLE jobs (id INT PRIMARY KEY, run_count INT, KEY (run_count))")
	for id := range jobCount {
		fixture.execute(fmt.Sprintf("INSERT INTO jobs VALUES (%d, 0)", id))
	}
	runJob := func(pool *sql.DB) error {
		transaction, err := pool.BeginTx(fixture.Context(), nil)
		if err != nil {
			return err
		}
		var id int
		if err = transaction.QueryRowContext(fixture.Context(), "SELECT id FROM jobs WHERE run_count = 0 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED").Scan(&id); err == nil {
			_, err = transaction.ExecContext(fixture.Context(), "UPDATE jobs SET run_count = run_count + 1 WHERE id = ?", id)
		}
		return errors.Join(err, transaction.Commit())
	}
	var workers errgroup.Group
	for index := range workerCount {
		pool := fixture.openPool(index)
		workers.Go(func() error {
			for {
				if err := runJob(pool); errors.Is(err, sql.ErrNoRows) {
					return nil
				} else if err != nil {
					return err
				}
			}
		})
	}
	require.NoError(fixture, workers.Wait())
	require.Equal(fixture, fmt.Sprint("1,", jobCount), fixture.query("SELECT run_count, COUNT(*) FROM jobs GROUP BY run_count"))
}

// testHotRowLockTimeout has statements that wait in a gateway's queue, also after they were forwarded.
func testHotRowLockTimeout(fixture *fixture) {
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, v INT)", "INSERT INTO t VALUES (1, 0)", "BEGIN", "UPDATE t SET v = 1 WHERE id = 1")
	waitForResult := fixture.startBlockedStatement(fixture.getSession("b"), "UPDATE t SET v = v + 1 WHERE id = 1")
	var writers errgroup.Group
	for index := range 8 {
		pool := fixture.openPool(index, func(config *mysql.Config) { config.Params = map[string]string{"innodb_lock_wait_timeout": "1"} })
		writers.Go(func() error {
			if _, err := pool.ExecContext(fixture.Context(), "UPDATE t SET v = v + 10 WHERE id = 1"); sqlclient.GetErrorNumber(err) != 1205 {
				return errors.Join(errors.New("expected error 1205"), err)
			}
			return nil
		})
	}
	require.NoError(fixture, writers.Wait())
	fixture.execute("COMMIT")
	_, err := waitForResult()
	require.NoError(fixture, err)
	require.Equal(fixture, "2", fixture.query("SELECT v FROM t"))
}
