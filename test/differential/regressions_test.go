package differential

import (
	"context"
	"database/sql"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/operator/sqlclient"
)

// checkRegressions runs reduced statements that once differed from MySQL without an error, and their rewrites.
func checkRegressions(t *testing.T, reference, gateway *sql.DB) {
	trial := &trial{T: t, schema: newSchema(0)}
	defer trial.closeSessions(t.Context())
	require.NoError(t, trial.openSessions(t.Context(), reference, gateway, []string{
		"CREATE TABLE source (id INT PRIMARY KEY, starts TIME, elapsed TIME(3), created DATETIME(3), price DECIMAL(10,3), 0X42 INT)",
		"INSERT INTO source VALUES (0, '23:59:59', '00:00:00', '2024-01-01', 0, 7), (1, NULL, '-00:00:01', '2024-01-01', -1, 8), " +
			"(2, '01:00:00', '00:00:01.5', '2024-01-01 00:00:00.5', 1.5, 9)",
		"ALTER TABLE source ADD INDEX (starts)",
		"CREATE TABLE target (id INT PRIMARY KEY, label VARCHAR(60), data VARBINARY(60))",
		"SET @untyped = NULL, @typed = CAST(NULL AS CHAR)",
	}))
	// checkOutcome expects error 1235 for the outcome rejected.
	checkOutcome := func(expected outcome, writtenTables []string, texts ...string) {
		for _, text := range texts {
			var answers [3]answer
			for index, session := range trial.sessions {
				answers[index] = (&runner{session: session, statement: statement{writtenTables: writtenTables}}).getAnswer(t.Context(), execution{text: text})
			}
			assert.Equal(t, expected, compareAnswers(answers[0], answers[1], answers[2]), "%s: %v, error %v", text, answers, answers[1].err)
			if expected == rejected {
				assert.EqualValues(t, 1235, sqlclient.GetErrorNumber(answers[1].err), text)
			}
			require.NoError(t, trial.runEverywhere(t.Context(), "ROLLBACK"))
		}
	}
	const selectByTime = "SELECT id FROM source WHERE starts "
	checkOutcome(rejected, nil, selectByTime+"IN (NULL, CAST('23:59:59' AS TIME))", selectByTime+"IN (CAST('23:59:59' AS TIME), CAST(NULL AS TIME))")
	checkOutcome(equalAnswers, nil, selectByTime+"IN (CAST('23:59:59' AS TIME), CAST('01:00:00' AS TIME))", selectByTime+"IN (NULL, starts)",
		selectByTime+"NOT BETWEEN CAST(NULL AS TIME) AND CAST('10:00:00' AS TIME)", selectByTime+"NOT BETWEEN CAST('23:59:59' AS TIME) AND CAST(NULL AS TIME)")

	target := []string{"target"}
	for _, value := range []string{
		"2 + 7 * elapsed", "created + 0", "elapsed / 7", "elapsed % 7", "UNIX_TIMESTAMP(created)", "UNIX_TIMESTAMP(created) / 7",
		"price", "2 + 7 * price", "COALESCE(id, price)", "IF(id, id, price)", "ROUND(7 * price, 2)", "id + -1.0 * id", "price - price + id",
	} {
		for _, query := range []string{"SELECT id, %s, %[1]s FROM source", "SELECT id, %s, %[1]s FROM source ORDER BY price LIMIT 2", "SELECT DISTINCT id + 1, %s, %[1]s FROM source"} {
			if isQuotient := value == "elapsed / 7" || value == "UNIX_TIMESTAMP(created) / 7"; !isQuotient || !strings.Contains(query, "DISTINCT") {
				checkOutcome(equalAnswers, target, "INSERT INTO target "+fmt.Sprintf(query, value))
			}
		}
	}
	const insertLabel = "INSERT INTO target (id, label) SELECT "
	checkOutcome(equalAnswers, target, insertLabel+"1, SUM(price) FROM source", insertLabel+"1, ROUND(SUM(7 * price), 3) FROM source WHERE id = 0",
		insertLabel+"id, IF(id, id, 7 * price) FROM source LEFT JOIN target USING (id)", insertLabel+"id, 7 * price FROM source UNION ALL SELECT 9, 1")
	checkOutcome(rejected, target, insertLabel+"1, SUM(7 * price) FROM source WHERE id = 0", insertLabel+"* FROM (SELECT id, 7 * price FROM source) derived")
	const computedPrice = "(SELECT 2 + 7 * price FROM source WHERE id = 0)"
	checkOutcome(rejected, target, insertLabel+"1, "+computedPrice, "INSERT INTO target (id, label) VALUES (1, "+computedPrice+")", "UPDATE target SET data = "+computedPrice)
	checkOutcome(equalAnswers, target, insertLabel+"1, ROUND("+computedPrice+", 3)", insertLabel+"1, (SELECT price FROM source WHERE id = 0)")

	for _, value := range []string{"created", "elapsed", "starts", "DATE(created)", "TIME '01:02:03.50'"} {
		for _, query := range []string{"SELECT ABS(%s), -%[1]s, CONCAT(ABS(%[1]s)), ABS(%[1]s) * 1.50, ABS(%[1]s) * -%[1]s FROM source", "SELECT AVG(ABS(%s)), MIN(-%[1]s) FROM source"} {
			checkOutcome(equalAnswers, nil, fmt.Sprintf(query, value))
		}
	}

	checkOutcome(equalAnswers, nil, "SELECT 0X42, 0x42, 1 0X43, @0X42 FROM source")
	checkOutcome(equalErrors, nil, "SELECT 0X41", "SELECT 0x")

	checkOutcome(rejected, nil, "SELECT COALESCE(@untyped, 'a') = 'A'", "SELECT IFNULL(CONCAT(@untyped, 'b'), 'a') = 'A'", "SELECT COLLATION(@untyped)", "SELECT IFNULL(@untyped, 10) < '9'")
	checkOutcome(rejected, nil, "SELECT @untyped UNION SELECT 'a' UNION SELECT 'A'", "SELECT IFNULL((SELECT @untyped), 'a') = 'A'",
		"SELECT IFNULL(label, 'a') = 'A' FROM (SELECT CONCAT(@untyped, 'b') label) derived")
	checkOutcome(equalAnswers, nil, "SELECT @untyped", "SELECT CAST(@untyped AS CHAR) UNION SELECT 'a' UNION SELECT 'A'")
	checkOutcome(equalAnswers, nil, "SELECT COALESCE(CAST(@untyped AS CHAR), 'a') = 'A', COALESCE(@typed, 'a') = 'A', COALESCE(@unset, 'a') = 'A'",
		"SELECT COLLATION(@typed), COLLATION(@unset), IF(@untyped, 1, 2), IFNULL(CAST(@untyped AS SIGNED), 1)", selectByTime+"= @untyped OR @untyped IS NULL")

	require.NoError(t, trial.runEverywhere(t.Context(), "SET sql_mode = 'PIPES_AS_CONCAT'"))
	checkOutcome(rejected, nil, "SELECT 2 ^ 1 || 0", "SELECT id FROM source WHERE id + 7 = 1 || 0 ^ 2")
	checkOutcome(equalAnswers, nil, "SELECT 2 ^ CONCAT(1, 0) | 1", "SELECT '^' || 2, -1 || 2, 2 * 1 || 0")
}

// checkJoinCancellation ends a join of 10^12 rows that reads only a materialized common table expression.
func checkJoinCancellation(t *testing.T, gateway *sql.DB) {
	const join = "WITH RECURSIVE digits (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM digits WHERE n < 99), " +
		"numbers AS (SELECT 100 * a.n + b.n AS n FROM digits a, digits b) " +
		"SELECT COUNT(*) FROM numbers a, numbers b, numbers c WHERE a.n + b.n + c.n < 0"
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	session, err := gateway.Conn(ctx)
	require.NoError(t, err)
	defer session.Close()
	var connectionID int64
	require.NoError(t, session.QueryRowContext(ctx, "SELECT CONNECTION_ID()").Scan(&connectionID))
	runJoin := func(timeoutMilliseconds int) error {
		_, err := session.ExecContext(ctx, fmt.Sprint("SET max_execution_time = ", timeoutMilliseconds))
		if err == nil {
			_, err = session.ExecContext(ctx, join)
		}
		return err
	}
	require.ErrorContains(t, runJoin(300), "Error 3024")

	result := make(chan error, 1)
	go func() { result <- runJoin(0) }()
	for {
		select {
		case err := <-result:
			require.ErrorContains(t, err, "Error 1317")
			return
		case <-time.After(300 * time.Millisecond):
			_, err := gateway.ExecContext(ctx, fmt.Sprint("KILL QUERY ", connectionID))
			require.NoError(t, err)
		}
	}
}
