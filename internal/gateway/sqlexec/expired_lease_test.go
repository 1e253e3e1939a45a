package sqlexec

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/enginetest/scriptgen/setup"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

func TestLeaseOfSecondTableMustCoverStatementTimestamp(t *testing.T) {
	harness := newHarness(t)
	harness.resetData(t, setup.MydbData)
	reader, other, cluster := harness.NewSession(), harness.NewSession(), harness.executor.cluster
	require.Empty(t, harness.run(other, "USE mydb", "CREATE TABLE t (id INT PRIMARY KEY, v INT, KEY i (v))",
		"CREATE TABLE reindexed LIKE t", "CREATE TABLE unrelated (id INT PRIMARY KEY)", "INSERT INTO reindexed VALUES (1, 1)"))
	require.Equal(t, "[]", harness.run(reader, "USE mydb", "BEGIN", "SELECT id FROM unrelated"))

	// A manager that does not run keeps its lease after the expiry, as a paused gateway does.
	runningManager, pausedManager := cluster.Leases, catalog.NewLeaseManager(cluster.Catalog, time.Second)
	cluster.Leases = pausedManager
	require.Equal(t, "[]", harness.run(other, "SELECT id FROM t"))
	cluster.Leases = runningManager
	// The reader's next statement then takes its timestamp while it resolves this table.
	require.Empty(t, harness.run(other, "DROP INDEX i ON reindexed", "CREATE INDEX i ON reindexed (v)"))
	harness.setIndexState(t, pb.IndexState_INDEX_STATE_DELETE_ONLY)
	require.Empty(t, harness.run(other, "INSERT INTO t VALUES (7, 1)"))

	cluster.Leases = pausedManager
	require.Equal(t, "error 1213", harness.run(reader, "SELECT t.id FROM reindexed JOIN t FORCE INDEX (i) WHERE t.v = 1 FOR UPDATE"))
}

func TestExpiredLeaseOfCurrentVersionIsRenewed(t *testing.T) {
	const leaseTTL = 200 * time.Millisecond
	harness := newHarness(t)
	harness.resetData(t, setup.MydbData)
	session, cluster := harness.NewSession(), harness.executor.cluster
	require.Empty(t, harness.run(session, "USE mydb", "CREATE TABLE t (id INT PRIMARY KEY)"))
	// A manager that does not run renews nothing in the background.
	cluster.Leases = catalog.NewLeaseManager(cluster.Catalog, leaseTTL)
	require.Equal(t, "[]", harness.run(session, "BEGIN", "SELECT id FROM t"))
	for _, statement := range []string{"INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (2)", "COMMIT"} {
		time.Sleep(2 * leaseTTL)
		require.Empty(t, harness.run(session, statement), statement)
	}
	require.Equal(t, "[[2]]", harness.run(session, "SELECT COUNT(*) FROM t"))
}

// killingStore calls kill, if set, at the next Commit, which then lasts until its context ends.
type killingStore struct {
	metakv.Store
	kill func()
	// hasTimedOut is set if that context has outlasted the kill.
	hasTimedOut bool
}

func (store *killingStore) Commit(ctx context.Context, conditions []metakv.Condition, operations ...metakv.Operation) (metakv.CommitResult, error) {
	kill := store.kill
	if store.kill = nil; kill == nil {
		return store.Store.Commit(ctx, conditions, operations...)
	}
	kill()
	<-ctx.Done()
	store.hasTimedOut = errors.Is(ctx.Err(), context.DeadlineExceeded)
	return metakv.CommitResult{}, ctx.Err()
}

func TestKillInterruptsRenewalOfExpiredLease(t *testing.T) {
	const leaseTTL = 200 * time.Millisecond
	harness := newHarness(t)
	harness.resetData(t, setup.MydbData)
	session, cluster := harness.NewSession(), harness.executor.cluster
	require.Empty(t, harness.run(session, "USE mydb", "CREATE TABLE t (id INT PRIMARY KEY)"))
	store := &killingStore{Store: cluster.Metadata}
	cluster.Leases = catalog.NewLeaseManager(catalog.New(concurrency.System, store, harness.meta), leaseTTL)
	requireInterruption := func(statement string) {
		time.Sleep(2 * leaseTTL)
		parent, kill := context.WithCancel(t.Context())
		defer kill()
		store.kill = kill
		result := harness.run(sql.NewContext(parent, sql.WithSession(session.Session)), statement)
		require.False(t, store.hasTimedOut, statement)
		require.Equal(t, "error 1317", result, statement)
	}
	require.Empty(t, harness.run(session, "BEGIN", "INSERT INTO t VALUES (1)"))
	requireInterruption("INSERT INTO t VALUES (2)")
	require.Empty(t, harness.run(session, "INSERT INTO t VALUES (3)", "COMMIT", "BEGIN", "INSERT INTO t VALUES (4)"))
	requireInterruption("COMMIT")
	require.Equal(t, "[[1] [3]]", harness.run(session, "ROLLBACK", "SELECT id FROM t ORDER BY id"))
}
