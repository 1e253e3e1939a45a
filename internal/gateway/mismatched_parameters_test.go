package gateway_test

import (
	"encoding/binary"
	"fmt"

	protocol "github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/assert"
)

func init() { protocolTests["mismatched_parameter_types"] = testMismatchedParameterTypes }

// The expected values are those of MySQL 8.4, or those of a literal where MySQL loses the value of the parameter.
func testMismatchedParameterTypes(fixture *fixture) {
	const (
		date, timeOfDay   = "\x0a\x00\x04\xe4\x07\x02\x03", "\x0b\x00\x08\x00\x00\x00\x00\x00\x04\x05\x06"
		fractionalInstant = "\x0c\x00\x0b\xe4\x07\x02\x03\x04\x05\x06\x60\xae\x0a\x00"
		rejected          = "error 1235"
	)
	encodeInteger := func(number uint64) string { return string(binary.LittleEndian.AppendUint64([]byte{8, 0}, number)) }
	encodeBlob := func(data string) string { return fmt.Sprintf("\xfc\x00%c%s", len(data), data) }
	encodeText := func(text string) string { return fmt.Sprintf("\xfd\x00%c%s", len(text), text) }
	fixture.execute("CREATE TABLE results (id INT PRIMARY KEY, value VARBINARY(99))", "CREATE TABLE t (n INT, note CHAR(9), created DATETIME, opens TIME, built YEAR, document JSON)",
		"INSERT INTO t VALUES (20200203, 'a7', '2020-02-03 04:05:06', '04:05:06', 2020, NULL)")
	client := fixture.openRawSession()
	runStatement := func(text, parameter string) int {
		return client.runCommand(protocol.ComStmtExecute, client.prepareStatement(text)+withoutCursor+"\x00\x01"+parameter)
	}
	for _, test := range []struct{ expression, parameter, expected string }{
		{"?", fractionalInstant, "2020-02-03 04:05:06"},
		{"n = ?", date, "1"},
		{"NULLIF(n, ?)", date, "NULL"},
		{"LOWER(note) = ?", timeOfDay, "0"},
		{"CASE CONCAT(opens, '.000000') WHEN ? THEN 1 END", timeOfDay, "1"},
		{"DATE(created) = ?", encodeInteger(20200203), "1"},
		{"TIME(created) = ?", encodeInteger(40506), "1"},
		{"TIME_TO_SEC(?)", encodeInteger(100), "60"},
		{"GREATEST(built, ?)", encodeText("7"), "2020"},
		{"IF(n, ?, n)", encodeBlob("07"), "7"},
		{"? = 'É'", encodeBlob("é"), "1"},
		{"TRIM(?) = 'É'", encodeBlob("é"), "1"},
		{"LOCATE('A', ?)", encodeBlob("a"), "1"},
		{"(SELECT CHAR_LENGTH(c) FROM (SELECT ? c) q)", encodeBlob("é"), "1"},
		{"(SELECT COUNT(*) FROM (SELECT ? UNION SELECT 'A') q)", encodeBlob("a"), "1"},
		{"(SELECT c FROM (SELECT ? c) q)", encodeBlob("\xff"), "\xff"},
		{"(SELECT MAX(c) FROM (SELECT ? c UNION ALL SELECT '') q)", encodeBlob("\xff"), "\xff"},
		{"UPPER(?)", encodeBlob("\xff"), rejected},
		{"CHAR_LENGTH(NULLIF(?, ''))", encodeBlob("é"), rejected},
		{"CAST(? AS TIME)", encodeText("09:30:00"), "09:30:00"},
		{"CAST(? AS TIME)", encodeText("09:00:00"), "09:00:00"},
		{"TIME_FORMAT(?, '%H')", encodeText("09:00:00"), "09"},
		{"opens IN (?, TIME '01:00:00')", encodeText("04:05:06"), "1"},
		{"opens NOT IN (?, TIME '01:00:00')", encodeText("04:05:06"), "0"},
		{"? + INTERVAL 1 HOUR", timeOfDay, rejected},
	} {
		code := runStatement("REPLACE INTO results SELECT 1, "+test.expression+" FROM t", test.parameter)
		actual := fixture.query("SELECT value FROM results")
		if code != 0 {
			actual = fmt.Sprint("error ", code)
		}
		assert.Equal(fixture, test.expected, actual, test.expression)
	}
	assert.Equal(fixture, "0", fixture.query("SELECT CASE n WHEN ? THEN 1 ELSE 0 END FROM t", "none"))
	assert.Zero(fixture, runStatement("INSERT INTO t (document) SELECT * FROM (SELECT ?) q", encodeBlob("[1]")))
	assert.Zero(fixture, client.runCommand(protocol.ComQuery, "SET NAMES utf8mb4 COLLATE utf8mb4_unicode_ci"))
	assert.Zero(fixture, runStatement("UPDATE results SET value = CONCAT('%', NULLIF(?, ''))", encodeBlob("é")))
	assert.Equal(fixture, 1235, runStatement("SELECT c FROM (SELECT ? c) q", encodeBlob("\xff")))
	assert.Equal(fixture, 1235, runStatement("SELECT COALESCE(?, opens) FROM t", fractionalInstant))
}
