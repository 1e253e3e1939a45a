package gateway_test

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"rangefill/internal/operator/sqlclient"
)

// testMixedIsolationLevels increments rows by primary key and through an index, at all levels at once.
func testMixedIsolationLevels(fixture *fixture) {
	const rowCount, attemptCount = 8, 40
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, u INT, v INT, UNIQUE KEY by_u (u), KEY by_v (v))")
	for id := range rowCount {
		fixture.execute(fmt.Sprintf("INSERT INTO t VALUES (%d, %[1]d, 0)", id))
	}
	var commitCount atomic.Int64
	var group errgroup.Group
	for index, level := range []string{"READ COMMITTED", "READ COMMITTED", "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"} {
		session, err := fixture.openPool(index).Conn(fixture.Context())
		require.NoError(fixture, err)
		group.Go(func() error {
			defer session.Close()
			for range attemptCount {
				makeIncrement := func() string {
					return fmt.Sprintf("UPDATE t SET v = v + 1 WHERE %s = %d", []string{"id", "u"}[rand.N(2)], rand.N(rowCount))
				}
				for _, statement := range []string{
					"SET TRANSACTION ISOLATION LEVEL " + level, "BEGIN", makeIncrement(), makeIncrement(), "SELECT COUNT(*) FROM t FORCE INDEX (by_v)", "COMMIT",
				} {
					result, err := queryText(fixture.Context(), session, statement)
					if sqlclient.GetErrorNumber(err) == 1213 {
						break
					} else if err != nil {
						return err
					} else if result != "" && result != fmt.Sprint(rowCount) {
						return fmt.Errorf("by_v has %s entries under %s, expected %d", result, level, rowCount)
					} else if statement == "COMMIT" {
						commitCount.Add(1)
					}
				}
			}
			return nil
		})
	}
	require.NoError(fixture, group.Wait())
	require.Positive(fixture, commitCount.Load())
	for _, key := range []string{"PRIMARY", "by_v"} {
		require.Equal(fixture, fmt.Sprint(rowCount, ",", 2*commitCount.Load()), fixture.query("SELECT COUNT(*), SUM(v) FROM t FORCE INDEX ("+key+")"))
	}
}

// testConcurrentSerializableInserts derives each row from all earlier ones, so that write skew repeats a value.
func testConcurrentSerializableInserts(fixture *fixture) {
	const sessionCount, insertCount = 4, 10
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, v INT)")
	var group errgroup.Group
	for sessionIndex := range sessionCount {
		session, err := fixture.openPool(sessionIndex).Conn(fixture.Context())
		require.NoError(fixture, err)
		group.Go(func() error {
			defer session.Close()
			_, err := session.ExecContext(fixture.Context(), "SET transaction_isolation = 'SERIALIZABLE'")
			for index := 0; index < insertCount && err == nil; index++ {
				_, err = session.ExecContext(fixture.Context(), fmt.Sprintf("INSERT INTO t SELECT %d, COUNT(*) FROM t", sessionIndex*insertCount+index))
			}
			return err
		})
	}
	require.NoError(fixture, group.Wait())
	require.Equal(fixture, fmt.Sprint(sessionCount*insertCount), fixture.query("SELECT COUNT(DISTINCT v) FROM t"))
}
