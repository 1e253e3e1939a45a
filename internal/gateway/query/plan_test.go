package query_test

import (
	"database/sql"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
)

// The tables differ in size by factors of at least 10, so that no plan depends on the error of an estimate.
var setupStatements = []string{
	"CREATE DATABASE shop", "USE shop",
	"CREATE TABLE regions (id INT PRIMARY KEY, name VARCHAR(20) NOT NULL)",
	"CREATE TABLE customers (id INT PRIMARY KEY, region_id INT, email VARCHAR(40), UNIQUE KEY by_email (email), KEY by_region (region_id))",
	"CREATE TABLE orders (id INT PRIMARY KEY, customer_id INT, day INT, amount INT, KEY by_customer (customer_id, day))",
	"INSERT INTO customers WITH RECURSIVE n (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 499) SELECT i, i % 10, CONCAT('e', i) FROM n",
	"INSERT INTO regions SELECT id, CONCAT('r', id) FROM customers WHERE id < 10",
	"INSERT INTO orders SELECT c.id * 10 + r.id, c.id, r.id, c.id * r.id FROM customers c, regions r",
}

// TestPlans compares the output of EXPLAIN with the files in testdata. The flag -rewrite regenerates them.
func TestPlans(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{MetaCount: 1, StoreCount: 3, WorkerCount: 1, GatewayCount: 1})
	pool, err := cluster.OpenDatabase()
	require.NoError(t, err)
	defer pool.Close()
	session, err := pool.Conn(t.Context())
	require.NoError(t, err)
	defer session.Close()
	for _, statement := range setupStatements {
		_, err := session.ExecContext(t.Context(), statement)
		require.NoError(t, err, statement)
	}
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			require.Equal(t, "explain", data.Cmd, data.Pos)
			return explainStatement(t, session, data.Input)
		})
	})
}

func explainStatement(t *testing.T, session *sql.Conn, statement string) string {
	rows, err := session.QueryContext(t.Context(), "EXPLAIN "+statement)
	require.NoError(t, err, statement)
	defer rows.Close()
	var lines []string
	for rows.Next() {
		var line string
		require.NoError(t, rows.Scan(&line))
		lines = append(lines, line)
	}
	require.NoError(t, rows.Err())
	return strings.Join(lines, "\n")
}
