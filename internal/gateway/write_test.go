package gateway_test

import (
	"context"
	"database/sql"
	"fmt"
	"os"
	"strings"
	"sync"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/operator/sqlclient"
)

// describeResult returns the rows of a query, or the affected rows and the insert id of another statement.
func describeResult(ctx context.Context, session *sql.Conn, statement string) string {
	var text string
	var err error
	if strings.HasPrefix(statement, "SELECT") {
		text, err = queryText(ctx, session, statement)
	} else {
		var result sql.Result
		if result, err = session.ExecContext(ctx, statement); err == nil {
			rowCount, _ := result.RowsAffected()
			insertID, _ := result.LastInsertId()
			text = fmt.Sprintf("rows=%d id=%d", rowCount, insertID)
		}
	}
	if err != nil {
		return fmt.Sprint("error ", sqlclient.GetErrorNumber(err))
	}
	return text
}

// testWriteResults compares OK packets with those that MySQL 8.4 returns.
func testWriteResults(fixture *fixture) {
	script, err := os.ReadFile("testdata/write_results.txt")
	require.NoError(fixture, err)
	for line := range strings.Lines(string(script)) {
		statement, expected, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " => ")
		assert.Equal(fixture, expected, describeResult(fixture.Context(), fixture.getSession("a"), statement), statement)
	}
}

// testAutocommitForUpdate runs two statements that each clear a row if the other's row is set.
func testAutocommitForUpdate(fixture *fixture) {
	fixture.execute("CREATE TABLE a (id INT PRIMARY KEY, v INT)", "CREATE TABLE b LIKE a", "INSERT INTO a VALUES (1, 1)", "INSERT INTO b VALUES (1, 1)")
	var statements sync.WaitGroup
	for written, read := range map[string]string{"a": "b", "b": "a"} {
		session := fixture.getSession(written)
		statements.Go(func() {
			_, err := session.ExecContext(fixture.Context(),
				fmt.Sprintf("UPDATE %s SET v = SLEEP(0.5) WHERE id = 1 AND (SELECT v FROM %s WHERE id = 1 FOR UPDATE) = 1", written, read))
			assert.NoError(fixture, err)
		})
	}
	statements.Wait()
	require.Equal(fixture, "1", fixture.query("SELECT a.v + b.v FROM a, b"))
}
