package differential

import (
	"database/sql"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// checkParameterTypes runs each call as one prepared statement with several values. Random statements only compare and assign parameters.
func checkParameterTypes(t *testing.T, reference, gateway *sql.DB) {
	const (
		numbers    = "'10'|'1.235'|'2.5'|10|1.235e0"
		choices    = "COALESCE(#, ?)|IF(id = 1, #, ?)|CASE id WHEN 2 THEN ? ELSE # END|GREATEST(#, ?)|COALESCE(#) < ?"
		arithmetic = choices + "|# - ?|# * ?|? / #|# / ?|# DIV ?|# % ?"
	)
	trial := &trial{T: t, schema: newSchema(0)}
	defer trial.closeSessions(t.Context())
	require.NoError(t, trial.openSessions(t.Context(), reference, gateway, []string{
		"CREATE TABLE o (id INT PRIMARY KEY, quantity INT, price DECIMAL(10,2), weight FLOAT, due DATE, created DATETIME, starts TIME)",
		"INSERT INTO o VALUES (1, 3, 0.01, 0.1, '2024-01-31', '2024-01-31 10:00:00', '10:00:00'), (2, NULL, NULL, NULL, NULL, NULL, NULL)",
	}))
	for _, group := range []struct{ column, calls, values string }{
		{"quantity", arithmetic, numbers}, {"price", arithmetic, numbers}, {"weight", arithmetic, numbers + "|NULL"},
		{"due", choices, "'2024-2-1'|NULL"}, {"created", choices, "'2024-2-1'|'2024-02-01 10:00:00.5'|NULL"}, {"starts", choices, "'9:00'|NULL"},
		{"quantity", "TRUNCATE(?, 8) / 7|ROUND(?, 2) / #|ROUND(-?, 6) + #|(ROUND(?, 3) - #) / 7|ROUND(-?)", numbers},
		{"created", "ROUND(?)|ABS(?)|CAST(? AS SIGNED)|LEFT('abc', ?)|# + INTERVAL ? SECOND|# + INTERVAL ? DAY|FROM_UNIXTIME(?)", numbers},
		{"created", "? + INTERVAL 1 DAY|? + INTERVAL 1 HOUR|TIMESTAMP(?)|DATEDIFF(?, #)", "'2024-02-01'|'2024-02-01 10:00:00'"},
	} {
		for call := range strings.SplitSeq(group.calls, "|") {
			text := "SELECT " + strings.ReplaceAll(call, "#", group.column) + " FROM o"
			reused := &runner{session: trial.sessions[1], isPrepared: true}
			for value := range strings.SplitSeq(group.values, "|") {
				// MySQL keeps the types of an earlier execution, so it gets a new statement.
				fresh, current := &runner{session: trial.sessions[0], isPrepared: true}, execution{preparedText: text, arguments: []any{parseLiteral(value)}}
				assert.Equal(t, fresh.getAnswer(t.Context(), current), reused.getAnswer(t.Context(), current), "%s with %s", text, value)
				fresh.closeStatement()
			}
			reused.closeStatement()
		}
	}
	for _, text := range []string{"SELECT 1 IN (?, 2.5)", "SELECT ? IN (0, 'a')"} {
		_, err := gateway.ExecContext(t.Context(), text, "ﬁ")
		assert.ErrorContains(t, err, "Error 1235", text)
	}
}
