package sqlexec

import (
	"context"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/gateway/accounts"
	"rangefill/internal/sqlengine/sqlparse"
)

// blockedStore delays every Get until resumed is closed.
type blockedStore struct {
	metakv.Store
	resumed chan struct{}
}

func (store blockedStore) Get(ctx context.Context, key string) (metakv.Entry, error) {
	<-store.resumed
	return store.Store.Get(ctx, key)
}

// expireAccountLease gives executor a registry that cannot get a lease, until resume is called.
func expireAccountLease(executor *Executor) (resume func()) {
	previous, store := executor.Accounts, blockedStore{executor.cluster.Metadata, make(chan struct{})}
	executor.Accounts = accounts.NewRegistry(mysql_db.CreateEmptyMySQLDb(), store, executor.cluster.Gate, "unused")
	return func() {
		executor.Accounts = previous
		close(store.resumed)
	}
}

func TestTransactionEndsAlthoughAccountCheckFails(t *testing.T) {
	harness := newHarness(t)
	root := harness.NewSession()
	require.NotContains(t, harness.run(root, "CREATE DATABASE ledger", "CREATE TABLE ledger.t (id INT PRIMARY KEY)", "CREATE USER app", "GRANT ALL ON ledger.* TO app"), "error")
	session := harness.executor.NewSession(1000, sql.Client{User: "app", Address: accounts.AnyHost}, sql.Services{})
	defer session.Close()
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	client, killed := sql.NewContext(t.Context(), sql.WithSession(session)), sql.NewContext(cancelled, sql.WithSession(session))
	const insert, count = "INSERT INTO ledger.t VALUES (1)", "SELECT COUNT(*) FROM ledger.t"

	require.Empty(t, harness.run(client, "SET autocommit = 0", "PREPARE ending FROM 'COMMIT'"))
	for ending, beginning := range map[string]string{
		"COMMIT": "BEGIN", "EXECUTE ending": "BEGIN", "ROLLBACK": "BEGIN", "ROLLBACK TO SAVEPOINT a": "SAVEPOINT a", "UNLOCK TABLES": "LOCK TABLES ledger.t WRITE",
	} {
		require.Equal(t, "[[1]]", harness.run(client, beginning, insert, count), ending)
		resume := expireAccountLease(harness.executor)
		harness.run(killed, ending)
		resume()
		require.Nil(t, session.tableLocks, ending)
		require.Equal(t, "[[0]]", harness.run(client, "BEGIN", count), ending)
	}

	require.Empty(t, harness.run(client, "SET autocommit = 1"))
	for _, ending := range []string{"BEGIN", "DROP TABLE ledger.t", "LOCK TABLES ledger.t READ", "ALTER USER app IDENTIFIED BY 'new'", "FLUSH PRIVILEGES"} {
		require.Equal(t, "[[1]]", harness.run(client, "BEGIN", insert, count), ending)
		resume := expireAccountLease(harness.executor)
		result := harness.run(killed, ending)
		resume()
		require.False(t, session.IsInTransaction(), ending)
		require.Equal(t, "error 1213", result, ending)
		require.Equal(t, "error 1213", harness.run(client, insert), ending)
		require.Equal(t, "[[0]]", harness.run(client, "ROLLBACK", count), ending)
	}

	require.Equal(t, "[[1]]", harness.run(client, "BEGIN", insert, count))
	require.Empty(t, harness.run(root, "DROP USER app"))
	require.Equal(t, "error 1045", harness.run(client, "COMMIT"))
	require.False(t, session.IsInTransaction())
}

func TestFailedPreparationKeepsTransactionAndTableLocks(t *testing.T) {
	harness := newHarness(t)
	require.NotContains(t, harness.run(harness.NewSession(), "CREATE DATABASE seats", "CREATE TABLE seats.t (id INT PRIMARY KEY)", "CREATE USER clerk", "GRANT ALL ON seats.* TO clerk"), "error")
	session := harness.executor.NewSession(1000, sql.Client{User: "clerk", Address: accounts.AnyHost}, sql.Services{})
	defer session.Close()
	client := sql.NewContext(t.Context(), sql.WithSession(session))
	require.NotContains(t, harness.run(client, "SET autocommit = 0", "LOCK TABLES seats.t WRITE", "INSERT INTO seats.t VALUES (1)"), "error")
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	for _, text := range []string{"UNLOCK TABLES", "COMMIT"} {
		statement, _, err := sqlparse.Parse(client, text, ast.ParserOptions{})
		require.NoError(t, err)
		resume := expireAccountLease(harness.executor)
		err = session.DescribeResult(cancelled, statement, nil)
		resume()
		require.Error(t, err, text)
		require.NotNil(t, session.tableLocks, text)
		require.True(t, session.IsInTransaction(), text)
	}
}
