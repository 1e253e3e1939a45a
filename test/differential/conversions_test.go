package differential

import (
	"database/sql"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// checkConversions runs statements outside the grammar, whose operands MySQL converts by special rules.
func checkConversions(t *testing.T, reference, gateway *sql.DB) {
	trial := &trial{T: t, schema: newSchema(0)}
	defer trial.closeSessions(t.Context())
	require.NoError(t, trial.openSessions(t.Context(), reference, gateway, []string{
		"CREATE TABLE shops (id BIGINT PRIMARY KEY, n INT, opens TIME, closes TIME, founded DATE, data JSON, name CHAR(9), label CHAR(9) COLLATE utf8mb4_unicode_ci)",
		"INSERT INTO shops VALUES (2, 1, '09:00:00', '17:00:00', NULL, '1', 'a', 'a'), (3, NULL, NULL, NULL, NULL, NULL, NULL, NULL), " +
			"(9007199254740992, NULL, '10:00:00', '11:00:00', '2024-02-29', NULL, 'B', 'b'), (9007199254740993, 3, NULL, NULL, NULL, NULL, NULL, NULL)",
		"CREATE TABLE counters (id INT AUTO_INCREMENT PRIMARY KEY, n INT UNIQUE)",
		"ALTER TABLE shops ADD INDEX (n, name)",
	}))
	checkOutcome := func(expected outcome, text string, arguments ...any) {
		var answers [3]answer
		for index, session := range trial.sessions {
			current := &runner{session: session, isPrepared: len(arguments) > 0}
			answers[index] = current.getAnswer(t.Context(), execution{text: text, preparedText: text, arguments: arguments})
			current.closeStatement()
		}
		assert.Equal(t, expected, compareAnswers(answers[0], answers[1], answers[2]), "%s: %v, error %v", text, answers, answers[1].err)
	}
	const selectWhere = "SELECT id FROM shops WHERE "
	checkOutcome(equalAnswers, selectWhere+"? BETWEEN opens AND closes", "9:30")
	checkOutcome(rejected, "SELECT COALESCE(founded, ?) FROM shops", 20240229)
	checkOutcome(equalAnswers, selectWhere+"id NOT BETWEEN ? AND ?", 9007199254740993, nil)
	checkOutcome(rejected, "SELECT HOUR(?)", 90000)
	checkOutcome(equalAnswers, selectWhere+"id = (SELECT '2') AND (id, n) IN ((?, 1), (?, 1))", 2.0, 3.0)
	for _, condition := range []string{
		"id = (SELECT '9007199254740993')", "id IN (SELECT '9007199254740993')", "(id, n) IN ((1.5, 1), (1.5, 2))", "(n, id) IN (('1.5', 1), ('1.5', 2))",
		"(data, n) IN (('1', 1), ('1', 2))",
		"-n IN (18446744073709551615, 2.5)", "LENGTH(CONCAT(name, label))", "LENGTH(COALESCE(name, label))", "LOCATE(name, label)",
	} {
		checkOutcome(rejected, selectWhere+condition)
	}
	checkOutcome(equalAnswers, "SELECT COALESCE(PI(), 1), IF(n, PI(), 0), GREATEST(PI(), 1), CASE WHEN n THEN 2 * PI() ELSE 1 END FROM shops")

	checkOutcome(equalErrors, "UPDATE shops SET data = CAST('1' AS BINARY)")

	for _, text := range []string{
		"SET @names = 'Ann', @Charset = 1", "SET max_execution_time = 900000, @saved = @@max_execution_time", "SET max_execution_time = 0",
		"INSERT INTO shops (id, n) VALUES (2, LAST_INSERT_ID(7)), (4, LAST_INSERT_ID(5)) ON DUPLICATE KEY UPDATE n = LAST_INSERT_ID(n + 1)",
	} {
		require.NoError(t, trial.runEverywhere(t.Context(), text))
	}
	checkOutcome(equalAnswers, "SELECT @names, @charset, @saved, LAST_INSERT_ID()")
	checkOutcome(rejected, "INSERT INTO counters (n) VALUES (1), (LAST_INSERT_ID()) ON DUPLICATE KEY UPDATE n = LAST_INSERT_ID(n + 1)")

	lists := &generator{schema: trial.schema}
	for range 20 {
		rows := lists.makeList(9, ", ", func() string {
			return fmt.Sprintf("(%d, %s)", trial.IntN(6), trial.pickFrom("'A'|'b'|'c'|'d'|'e'"))
		})
		checkOutcome(equalAnswers, selectWhere+"(n, name) IN ("+rows+")")
	}

	require.NoError(t, trial.runEverywhere(t.Context(), "SET group_concat_max_len = 1000000000"))
	checkOutcome(rejected, "SELECT LENGTH(GROUP_CONCAT(REPEAT('x', 17000000))) FROM shops")
	require.NoError(t, trial.runEverywhere(t.Context(), "SET group_concat_max_len = 1024"))
}
