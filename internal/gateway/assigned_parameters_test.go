package gateway_test

import (
	protocol "github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/assert"
)

func init() { protocolTests["assigned_parameters"] = testAssignedParameters }

// The expected values are those of MySQL 8.4.
func testAssignedParameters(fixture *fixture) {
	const textType, decimalType, blobType = "\xfd\x00", "\xf6\x00", "\xfc\x00"
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, price DOUBLE, flags BIT(8), name VARCHAR(9) CHARACTER SET latin1)", "INSERT INTO t (id) VALUES (0)")
	client := fixture.openRawSession()
	runUpdate := func(assignment, parameter string) int {
		return client.runCommand(protocol.ComStmtExecute, client.prepareStatement("UPDATE t SET "+assignment)+withoutCursor+"\x00\x01"+parameter)
	}
	for _, test := range []struct{ column, expression, parameter, expected string }{
		{"price", "ROUND(?, 2)", textType + "\x051.005", "1.01"},
		{"price", "ROUND(-?, 2)", decimalType + "\x051.005", "-1.01"},
		{"price", "TRUNCATE(?, 2)", textType + "\x040.29", "0.29"},
		{"name", "TRIM(?)", blobType + "\x02é", "é"},
		{"name", "COALESCE(?)", blobType + "\x02é", "Ã©"},
	} {
		assert.Zero(fixture, runUpdate(test.column+" = "+test.expression, test.parameter), test.expression)
		assert.Equal(fixture, test.expected, fixture.query("SELECT "+test.column+" FROM t"), test.expression)
	}
	assert.Zero(fixture, runUpdate("price = ROUND(?, 2) + ?", textType+textType+"\x030.1\x030.2"))
	assert.Equal(fixture, "0.3", fixture.query("SELECT price FROM t"))
	assert.Equal(fixture, 1235, runUpdate("flags = CASE id WHEN 0 THEN ? END", textType+"\x011"))
}
