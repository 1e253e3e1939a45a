package gateway_test

import (
	"encoding/binary"
	"strings"

	protocol "github.com/dolthub/vitess/go/mysql"
	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func init() {
	protocolTests["declared_parameter_types"] = testDeclaredParameterTypes
	protocolTests["derived_parameter_types"] = testDerivedParameterTypes
	protocolTests["described_parameter_types"] = testDescribedParameterTypes
	protocolTests["invalid_text_parameters"] = testInvalidTextParameters
	protocolTests["binary_zero_dates"] = testBinaryZeroDates
	protocolTests["column_origins"] = testColumnOrigins
	protocolTests["sql_states"] = testSQLStates
	protocolTests["login_character_sets"] = testLoginCharacterSets
}

// The expected values of these tests are those of MySQL 8.4.
func testDeclaredParameterTypes(fixture *fixture) {
	const midnight, blob, decimal = "\x0c\x00\x04\xe4\x07\x01\x02", "\xfc\x00\x02\xc3\xa9", "\xf6\x00\x0519.99"
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, value VARBINARY(99))")
	client := fixture.openRawSession()
	require.Zero(fixture, client.runCommand(protocol.ComQuery, "SET collation_connection = latin1_swedish_ci"))
	for _, test := range []struct{ expression, parameter, expected string }{
		{"? = '2020-01-02'", midnight, "1"},
		{"?", midnight, "2020-01-02 00:00:00"},
		{"CHAR_LENGTH(?)", blob, "2"},
		{"?", blob, "\xc3\xa9"},
		{"CONCAT('refund of ', ?)", decimal, "refund of 19.99"},
	} {
		statementID := client.prepareStatement("REPLACE INTO t VALUES (1, " + test.expression + ")")
		require.Zero(fixture, client.runCommand(protocol.ComStmtExecute, statementID+withoutCursor+"\x00\x01"+test.parameter), test.expression)
		assert.Equal(fixture, test.expected, fixture.query("SELECT value FROM t"), test.expression)
	}
}

func testDerivedParameterTypes(fixture *fixture) {
	const id = "1234567890123456789"
	fixture.execute("CREATE TABLE t (id BIGINT PRIMARY KEY, amount BIGINT, total DECIMAL(10,2))", "INSERT INTO t (id) VALUES ("+id+"), ("+id+" + 1)")
	for _, condition := range []string{"CASE id WHEN ? THEN 1 END", "CASE ? WHEN id THEN 1 END", "FIELD(id, ?)", "? IN (id, id)", "? BETWEEN id AND id", "id = ABS(?)"} {
		assert.Equal(fixture, id, fixture.query("SELECT id FROM t WHERE "+condition, id), condition)
	}
	fixture.query("UPDATE t SET amount = id + ? * ?, total = ? * ? WHERE id = "+id, 2, 3, "1.15", "0.1")
	assert.Equal(fixture, "1234567890123456795,0.12", fixture.query("SELECT amount, total FROM t WHERE id = "+id))
	fixture.query("INSERT INTO t (id, amount) VALUES (GREATEST(?, ?), ? + ?)", "2", "10", 9007199254740993, 2)
	assert.Equal(fixture, "10,9007199254740995", fixture.query("SELECT id, amount FROM t WHERE id < 99"))
}

func testDescribedParameterTypes(fixture *fixture) {
	fixture.execute("CREATE TABLE t (id BIGINT PRIMARY KEY, amount BIGINT, name TEXT)")
	client := fixture.openRawSession()
	for range 2 {
		for statement, expected := range map[string][]bool{
			"UPDATE t SET amount = amount + ? * ?, name = ? WHERE id = ?":          {true, true, false, true},
			"UPDATE t SET amount = CASE id WHEN ? THEN ? ELSE amount END":          {true, true},
			"DELETE FROM t WHERE name = ? OR amount / 2e0 > ? ORDER BY id LIMIT ?": {false, false, true},
		} {
			client.sendCommand(protocol.ComPrepare, statement)
			require.Zero(fixture, getPacketError(client.readPacket()))
			definitions, _ := client.readUntilEOF()
			var isInteger []bool
			for _, definition := range definitions {
				isInteger = append(isInteger, definition[len(definition)-6] == protocol.TypeLongLong)
			}
			assert.Equal(fixture, expected, isInteger, statement)
		}
	}
}

func testInvalidTextParameters(fixture *fixture) {
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(9) COLLATE utf8mb4_bin, content BLOB, KEY (name))", "INSERT INTO t VALUES (1, 'caf\ufffd', x'636166e9')")
	for _, condition := range []string{"name = ?", "name IN (?, 'a')", "name LIKE ?", "STRCMP(name, ?) = 0", "FIELD(name, ?)", "FIND_IN_SET(name, ?)", "name = LOWER(?)", "name IN (SELECT ? FROM t)"} {
		rows, _ := queryText(fixture.Context(), fixture.getSession("a"), "SELECT id FROM t WHERE "+condition, "caf\xe9")
		assert.Empty(fixture, rows, condition)
	}
	assert.Equal(fixture, "1", fixture.query("SELECT id FROM t WHERE content = ? AND content = CONCAT('c', ?)", "caf\xe9", "af\xe9"))
}

func testBinaryZeroDates(fixture *fixture) {
	fixture.execute("CREATE TABLE t (day DATE, moment DATETIME(3))", "INSERT IGNORE INTO t VALUES ('0000-00-00', '0000-00-00')")
	client := fixture.openRawSession()
	client.sendCommand(protocol.ComStmtExecute, client.prepareStatement("SELECT * FROM t")+withoutCursor)
	client.readUntilEOF()
	rows, _ := client.readUntilEOF()
	assert.Equal(fixture, [][]byte{{0, 0, 0, 0}}, rows)
}

func testSQLStates(fixture *fixture) {
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, n TINYINT NOT NULL)")
	client := fixture.openRawSession()
	for statement, expected := range map[string]string{
		"INSERT INTO t VALUES (1, NULL)": "23000", "INSERT INTO t VALUES (1, 999)": "22003", "SELECT * FROM missing": "42S02", "SELECT missing FROM t": "42S22",
		"USE missing": "42000", "ROLLBACK TO SAVEPOINT missing": "42000", "SELECT (SELECT 1 UNION SELECT 2)": "21000",
	} {
		client.sendCommand(protocol.ComQuery, statement)
		packet := client.readPacket()
		assert.Equal(fixture, expected, string(packet[4:9]), "%s: error %d", statement, binary.LittleEndian.Uint16(packet[1:]))
	}
}

func testLoginCharacterSets(fixture *fixture) {
	fixture.execute("CREATE TABLE t (name VARCHAR(9))", "INSERT INTO t VALUES ('é\U0001F600')")
	for collation, test := range map[string]struct{ expected, rejectedText string }{
		"latin1_swedish_ci": {"\xe9?", "\xc9\xbb"}, "utf8_general_ci": {"é?", "\U0001F600"},
	} {
		pool := fixture.openPool(0, func(config *mysql.Config) { config.Collation = collation })
		actual, err := queryText(fixture.Context(), pool, "SELECT name FROM t WHERE name LIKE 'e%'")
		assert.NoError(fixture, err)
		assert.Equal(fixture, test.expected, actual, collation)
		const statement = "INSERT INTO t VALUES (?)"
		_, err = pool.ExecContext(fixture.Context(), statement, test.rejectedText)
		assert.Error(fixture, err, collation)
		_, err = pool.ExecContext(fixture.Context(), strings.ReplaceAll(statement, "?", "'"+test.rejectedText+"'"))
		assert.Error(fixture, err, collation)
	}
}

func testColumnOrigins(fixture *fixture) {
	fixture.execute("CREATE TABLE orders (net_price INT, is_paid BOOLEAN)")
	client := fixture.openRawSession()
	client.sendCommand(protocol.ComQuery, "SELECT o.net_price AS price, 1 AS net_price, is_paid FROM orders AS o")
	definitions, _ := client.readUntilEOF()
	assert.Contains(fixture, string(definitions[1]), "\x01o\x06orders\x05price\x09net_price")
	assert.Contains(fixture, string(definitions[2]), "\x00\x00\x09net_price\x00")
	assert.EqualValues(fixture, 1, binary.LittleEndian.Uint32(definitions[3][len(definitions[3])-10:]))
}
