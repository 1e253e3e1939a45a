package gateway_test

import (
	protocol "github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/assert"
)

func init() { protocolTests["compared_temporal_parameters"] = testComparedTemporalParameters }

// The expected rows are those of MySQL 8.4.
func testComparedTemporalParameters(fixture *fixture) {
	const date, instant, timeOfDay = "\x0a\x00\x04\xe4\x07\x02\x03", "\x0c\x00\x07\xe4\x07\x02\x03\x04\x05\x06", "\x0b\x00\x08\x00\x00\x00\x00\x00\x04\x05\x06"
	fixture.execute("CREATE TABLE matches (id INT PRIMARY KEY)", "CREATE TABLE t (id INT PRIMARY KEY, note VARCHAR(20) COLLATE utf8mb4_general_ci, opens TIME, KEY (note))",
		"INSERT INTO t VALUES (1, '', '04:05:06'), (2, '2020-2-3', '04:05:07'), (3, '04:05:06.000000', NULL), (4, 'none', NULL), (5, 'row 5', NULL)")
	client := fixture.openRawSession()
	for _, test := range []struct{ condition, parameter, expected string }{
		{"note = ?", date, "2"},
		{"note < ?", date, "1,3,4,5"},
		{"note = ?", timeOfDay, "3"},
		{"TIME(opens) = ?", instant, "1"},
		{"opens = IF(id > 0, ?, opens)", instant, "1"},
		{"opens = GREATEST(opens, ?)", instant, "1,2"},
	} {
		fixture.execute("DELETE FROM matches")
		statementID := client.prepareStatement("INSERT IGNORE INTO matches SELECT id FROM t WHERE " + test.condition)
		assert.Zero(fixture, client.runCommand(protocol.ComStmtExecute, statementID+withoutCursor+"\x00\x01"+test.parameter), test.condition)
		assert.Equal(fixture, test.expected, fixture.query("SELECT GROUP_CONCAT(id ORDER BY id) FROM matches"), test.condition)
	}
}
