package main

import (
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
)

// markTime returns a time after all earlier statements and before all later ones.
func (fixture backupFixture) markTime() string {
	const margin = 20 * time.Millisecond
	time.Sleep(margin)
	defer time.Sleep(margin)
	return fixture.queryLines("SELECT CAST(NOW(6) AS CHAR)")[0]
}

func formatAsOf(instant string) string { return " AS OF TIMESTAMP '" + instant + "' " }

func (fixture backupFixture) createRetainedOrders() {
	fixture.execute("CREATE DATABASE shop", "USE shop", "CREATE TABLE orders (id INT PRIMARY KEY, status INT, KEY dropped (status, id))")
	fixture.run("backup", "retain", "--table", "shop.orders", "--for", "1h")
	fixture.execute("INSERT INTO orders VALUES (1, 10), (2, 20), (3, 30)")
}

func checkPastReads(t *testing.T, fixture backupFixture) {
	fixture.createRetainedOrders()
	instant := fixture.markTime()
	past, original := formatAsOf(instant), []string{"1|10", "2|20", "3|30"}
	fixture.execute("UPDATE orders SET status = 11 WHERE id = 1", "DELETE FROM orders WHERE id > 1", "INSERT INTO orders VALUES (4, 40)", "CREATE INDEX added ON orders (status)")
	afterBuild := formatAsOf(fixture.markTime())
	fixture.waitForSafePoint()
	require.Equal(t, original, fixture.queryLines("SELECT * FROM orders"+past+"ORDER BY id"))
	require.Equal(t, original[1:], fixture.queryLines("SELECT * FROM orders"+past+"FORCE INDEX (dropped) WHERE status >= 20"))
	require.Equal(t, []string{"1|10"}, fixture.queryLines("SELECT * FROM orders AS OF ? WHERE id = ?", instant, 1))
	require.Equal(t, []string{"1|10"}, fixture.queryLines("SELECT * FROM orders AS OF TIMESTAMP ? WHERE id = ?", instant, 1))
	require.Equal(t, []string{"1|11"}, fixture.queryLines("SELECT * FROM orders AS OF TIMESTAMP NOW(6) - INTERVAL 1 MICROSECOND WHERE id = 1"))
	require.Equal(t, []string{"2|20"}, fixture.queryLines("SELECT * FROM orders"+past+"WHERE id = ?", 2))
	require.Equal(t, []string{"1|11"}, fixture.queryLines("SELECT * FROM orders"+afterBuild+"FORCE INDEX (added) WHERE status = 11"))
	require.Equal(t, []string{"11|10|11"}, fixture.queryLines("SELECT a.status, b.status, c.status FROM orders a JOIN orders"+past+"b USING (id) JOIN orders AS OF NOW(6) c USING (id)"))
	for range 3 {
		require.Equal(t, []string{"10"}, fixture.queryLines("SELECT status FROM orders AS OF '"+instant+"' WHERE id = 1"))
		require.Equal(t, []string{"11"}, fixture.queryLines("SELECT status FROM orders AS OF '"+fixture.markTime()+"' WHERE id = 1"))
	}
	fixture.execute("DROP INDEX dropped ON orders")
	require.Equal(t, []string{"2"}, fixture.queryLines("SELECT id FROM orders"+past+"WHERE status = 20"))
	for statement, expectedText := range map[string]string{
		"SELECT * FROM orders" + past + "FORCE INDEX (added)":        "1176",
		"SELECT * FROM orders AS OF '2001-01-01'":                    "the oldest retained time is '20",
		"SELECT * FROM orders AS OF '1900-01-01'":                    "the oldest retained time is '20",
		"SELECT * FROM orders AS OF '9999-01-01'":                    "in the future",
		"SELECT * FROM orders AS OF 'yesterday'":                     "not a date and time",
		"SELECT * FROM orders AS OF id":                              "1054",
		"SELECT * FROM orders AS OF MAX(1)":                          "1111",
		"SELECT * FROM orders AS OF (SELECT NOW())":                  "1235",
		"SELECT * FROM orders FOR SYSTEM_TIME ALL":                   "1235",
		"SELECT * FROM orders" + past + "FOR UPDATE":                 "1235",
		"SELECT * FROM information_schema.tables" + past:             "1235",
		"WITH alias AS (SELECT 1) SELECT * FROM alias" + past:        "1235",
		"SELECT * FROM absent AS OF NOW(6)":                          "1146",
		"UPDATE orders" + past + "SET status = 0":                    "1288",
		"DELETE b FROM orders a JOIN orders" + past + "b USING (id)": "1288",
	} {
		fixture.requireSQLError(statement, expectedText)
	}
	for _, level := range []string{"REPEATABLE READ", "READ COMMITTED", "SERIALIZABLE"} {
		fixture.execute("SET TRANSACTION ISOLATION LEVEL "+level, "BEGIN", "UPDATE orders SET status = 0 WHERE id = 1")
		require.Equal(t, original, fixture.queryLines("SELECT * FROM orders"+past+"ORDER BY id"))
		fixture.execute("UPDATE orders JOIN orders"+past+"AS old USING (id) SET orders.status = old.status + 2", "COMMIT")
	}

	manual, err := os.ReadFile("../../docs/backup.md")
	require.NoError(t, err)
	runbook := regexp.MustCompile("(?s)```sql\n(.*?);\n```").FindStringSubmatch(string(manual))[1]
	fixture.execute(strings.Split(regexp.MustCompile(`'20[^']*'`).ReplaceAllString(runbook, "'"+instant+"'"), ";")...)
	require.Equal(t, []string{"1|12", "2|20", "3|30", "4|40"}, fixture.queryLines("SELECT * FROM orders FORCE INDEX (added) WHERE status > 0"))
	fixture.run("backup", "retain", "--table", "shop.orders", "--for", "0")
	fixture.execute("DROP DATABASE shop")
}

func checkRetention(t *testing.T, fixture backupFixture) {
	fixture.createRetainedOrders()
	fixture.execute("CREATE TABLE brief (id INT)")
	beforeChange := formatAsOf(fixture.markTime())
	fixture.execute("ALTER TABLE orders ADD note CHAR(1) DEFAULT 'n' FIRST")
	beforeRewrite := formatAsOf(fixture.markTime())
	fixture.execute("ALTER TABLE orders DROP note, MODIFY status DECIMAL(4,1)")
	beforeTruncation := formatAsOf(fixture.markTime())
	fixture.execute("TRUNCATE orders", "INSERT INTO orders VALUES (7, 70)", "RENAME TABLE orders TO renamed")
	beforeDrop := formatAsOf(fixture.markTime())
	fixture.execute("DROP TABLE renamed", "CREATE TABLE orders (other TEXT)")
	fixture.waitForSafePoint()
	require.Equal(t, []string{"2|20"}, fixture.queryLines("SELECT * FROM orders"+beforeChange+"WHERE status = 20"))
	require.Equal(t, []string{"n|2|20"}, fixture.queryLines("SELECT * FROM orders"+beforeRewrite+"WHERE status = 20"))
	require.Equal(t, []string{"60.0"}, fixture.queryLines("SELECT SUM(status) FROM orders"+beforeTruncation))
	require.Equal(t, []string{"7|70.0"}, fixture.queryLines("SELECT * FROM renamed"+beforeDrop+"WHERE status = 70"))
	fixture.requireSQLError("SELECT * FROM brief"+beforeDrop, "the oldest retained time is")

	fixture.execute("DROP DATABASE shop", "CREATE USER stranger IDENTIFIED BY 'secret'", "GRANT INSERT ON shop.* TO stranger")
	require.Equal(t, []string{"7|70.0"}, fixture.queryLines("SELECT * FROM shop.renamed"+beforeDrop))
	fixture.requireSQLError("SELECT * FROM shop.renamed", "1049")
	stranger, err := fixture.cluster.OpenDatabase(func(config *mysql.Config) { config.User, config.Passwd = "stranger", "secret" })
	require.NoError(t, err)
	defer stranger.Close()
	_, err = stranger.Exec("SELECT * FROM shop.renamed" + beforeDrop)
	require.ErrorContains(t, err, "denied")
	fixture.execute("DROP USER stranger")

	fixture.run("backup", "retain", "--table", "shop.renamed", "--for", "0")
	waitUntil(t, "the deletion of the keyspaces and the history", func() bool {
		return fixture.countKeys(metakv.KeyspacePrefix)+fixture.countKeys(metakv.KeyspaceSafePointsKey)+fixture.countKeys("table-history/") == 0
	})
	require.Contains(t, fixture.runFailing("backup", "retain", "--table", "shop.renamed", "--for", "1h"), "not found")
}
