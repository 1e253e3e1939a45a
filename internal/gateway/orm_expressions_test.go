package gateway_test

import (
	protocol "github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/assert"
)

func init() {
	protocolTests["orm_expressions"] = testORMExpressions
	protocolTests["result_column_length"] = testResultColumnLength
}

func testResultColumnLength(fixture *fixture) {
	fixture.execute("CREATE TABLE t (name VARCHAR(40) CHARSET latin1)")
	client := fixture.openRawSession()
	assert.Zero(fixture, client.runCommand(protocol.ComQuery, "SET NAMES utf8mb4 COLLATE utf8mb4_general_ci"))
	client.sendCommand(protocol.ComQuery, "SELECT name FROM t")
	packets, _ := client.readUntilEOF()
	const collationAndLength = "\x2d\x00\xa0\x00\x00\x00"
	assert.Contains(fixture, string(packets[1]), collationAndLength)
}

// The expected rows are those of MySQL 8.4.
func testORMExpressions(fixture *fixture) {
	fixture.execute("CREATE TABLE t (id BIGINT PRIMARY KEY, document JSON, created DATETIME)",
		"INSERT INTO t VALUES (1, '7', '2020-02-03'), (2, 'null', NULL), (3, 'true', NULL)")
	for _, test := range []struct {
		expression, expected string
		arguments            []any
	}{
		{"CASE document WHEN 'null' THEN NULL ELSE CAST(document AS SIGNED INTEGER) END", "7 | NULL | 1", nil},
		{"CASE document WHEN 'null' THEN NULL WHEN true THEN true ELSE false END", "0 | NULL | 1", nil},
		{"document = COALESCE(?, document)", "1 | 0 | 0", []any{"7"}},
		{"FIELD(DATE(created), ?)", "1 | 0 | 0", []any{"2020-2-3"}},
		{"FIELD(created, ?)", "", []any{"2020-02-03 00:00:00"}},
		{"id IN (1, '2', NULL)", "1 | 1 | NULL", nil},
		{"id IN (1, '9007199254740993', NULL)", "", nil},
	} {
		actual, err := queryText(fixture.Context(), fixture.getSession("a"), "SELECT "+test.expression+" FROM t ORDER BY id", test.arguments...)
		if assert.Equal(fixture, test.expected, actual, "%s: %v", test.expression, err); test.expected == "" {
			assert.ErrorContains(fixture, err, "Error 1235", test.expression)
		}
	}
}
