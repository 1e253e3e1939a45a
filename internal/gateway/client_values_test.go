package gateway_test

import (
	"fmt"

	protocol "github.com/dolthub/vitess/go/mysql"
	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The expected values of these tests are those of MySQL 8.4.
func init() {
	protocolTests["float_parameters"] = testFloatParameters
	protocolTests["offset_parameters"] = testOffsetParameters
	protocolTests["encoded_metadata"] = testEncodedMetadata
	protocolTests["binary_login"] = testBinaryLogin
}

func testFloatParameters(fixture *fixture) {
	fixture.execute("CREATE TABLE t (price FLOAT(9,2), indexed_price FLOAT(9,2), built YEAR, flags BIT(8), KEY (indexed_price))")
	for _, price := range []any{"19.99", 19.99, "-0.59", 303185.95} {
		fixture.execute("DELETE FROM t")
		fixture.query("INSERT INTO t VALUES (?, ?, ?, ?)", price, price, 2000.7, 2.7)
		for _, column := range []string{"price", "indexed_price"} {
			for operator, expected := range map[string]string{"=": "1", "<=>": "1", ">=": "1", "<=": "1", "<": "0", ">": "0", "<>": "0"} {
				statement := fmt.Sprintf("SELECT COUNT(*) FROM t WHERE %s %s ?", column, operator)
				assert.Equal(fixture, expected, fixture.query(statement, price), "%s for %v", statement, price)
			}
		}
	}
	assert.Equal(fixture, "2000,2", fixture.query("SELECT built, flags + 0 FROM t"))
	fixture.execute("UPDATE t SET price = 19.99")
	assert.Equal(fixture, "0", fixture.query("SELECT COUNT(*) FROM t WHERE price = ?", 19.992))
	assert.Equal(fixture, "0", fixture.query("SELECT price = ? FROM t", 19.99))
	assert.Equal(fixture, "0", fixture.query("SELECT COUNT(*) FROM (SELECT MAX(price) AS highest FROM t HAVING highest = ?) selected", 19.99))
	assert.Equal(fixture, "1", fixture.query("SELECT COUNT(b.price) FROM t a LEFT JOIN t b ON b.price = ?", "19.99"))
}

func testOffsetParameters(fixture *fixture) {
	const instant = "\x0c\x00\x0d\xe4\x07\x01\x02\x03\x04\x05\x00\x00\x00\x00"
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, created DATETIME)")
	client := fixture.openRawSession()
	require.Zero(fixture, client.runCommand(protocol.ComQuery, "SET time_zone = '+05:00'"))
	statementID := client.prepareStatement("REPLACE INTO t VALUES (1, ?)")
	for offsetMinutes, expected := range map[string]string{"\x78\x00": "2020-01-02 06:04:05", "\xb6\xfe": "2020-01-02 13:34:05", "\x00\x00": "2020-01-02 08:04:05"} {
		require.Zero(fixture, client.runCommand(protocol.ComStmtExecute, statementID+withoutCursor+"\x00\x01"+instant+offsetMinutes))
		assert.Equal(fixture, expected, fixture.query("SELECT created FROM t"))
	}
}

func testEncodedMetadata(fixture *fixture) {
	fixture.execute("CREATE TABLE t (`größe` INT NOT NULL, `重さ` INT)")
	pool := fixture.openPool(0, func(config *mysql.Config) { config.Collation = "latin1_swedish_ci" })
	rows, err := pool.QueryContext(fixture.Context(), "SELECT * FROM t")
	require.NoError(fixture, err)
	defer rows.Close()
	names, err := rows.Columns()
	require.NoError(fixture, err)
	require.NoError(fixture, rows.Err())
	assert.Equal(fixture, []string{"gr\xf6\xdfe", "??"}, names)
	_, err = pool.ExecContext(fixture.Context(), "INSERT INTO t VALUES (NULL, 1)")
	assert.ErrorContains(fixture, err, "gr\xf6\xdfe")
}

func testBinaryLogin(fixture *fixture) {
	fixture.execute("CREATE TABLE t (name VARCHAR(9) CHARACTER SET latin1)")
	pool := fixture.openPool(0, func(config *mysql.Config) { config.Collation = "binary" })
	_, err := pool.ExecContext(fixture.Context(), "INSERT INTO t VALUES ('\xc3\xbc'), (?)", "\xe9")
	require.NoError(fixture, err)
	actual, err := queryText(fixture.Context(), pool, "SELECT HEX(name), 'a' = 'A' FROM t ORDER BY 1")
	require.NoError(fixture, err)
	assert.Equal(fixture, "C3BC,0 | E9,0", actual)
}
