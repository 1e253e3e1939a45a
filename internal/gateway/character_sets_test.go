package gateway_test

import (
	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func init() {
	protocolTests["truncated_login_collation"] = testTruncatedLoginCollation
	protocolTests["json_result_character_set"] = testJSONResultCharacterSet
}

func testJSONResultCharacterSet(fixture *fixture) {
	fixture.execute("CREATE TABLE t (document JSON)", "INSERT INTO t VALUES ('[\"é\U0001F600\"]')")
	for collation, expected := range map[string]string{"latin1_swedish_ci": "\xe9?", "utf8_general_ci": "é?", "binary": "é\U0001F600"} {
		pool := fixture.openPool(0, func(config *mysql.Config) { config.Collation = collation })
		actual, err := queryText(fixture.Context(), pool, "SELECT document FROM t")
		require.NoError(fixture, err)
		assert.Equal(fixture, `["`+expected+`"]`, actual, collation)
	}
}

// The id of macroman_bin, 53, is the low byte of that of utf8mb4_0900_bin.
func testTruncatedLoginCollation(fixture *fixture) {
	pool := fixture.openPool(0, func(config *mysql.Config) { config.Collation = "macroman_bin" })
	pool.SetMaxOpenConns(1)
	fixture.execute("CREATE TABLE t (name VARCHAR(9))", "INSERT INTO t VALUES ('aé')")
	actual, err := queryText(fixture.Context(), pool, "SELECT LEFT(name, 1) FROM t")
	require.NoError(fixture, err)
	assert.Equal(fixture, "a", actual)
	for _, statement := range []string{"SELECT name FROM t", "SELECT LENGTH('é')"} {
		_, err = queryText(fixture.Context(), pool, statement)
		assert.ErrorContains(fixture, err, "outside ASCII", statement)
	}
	_, err = pool.ExecContext(fixture.Context(), "SET NAMES utf8mb4 COLLATE utf8mb4_0900_bin")
	require.NoError(fixture, err)
	actual, err = queryText(fixture.Context(), pool, "SELECT name, 'é' = 'É' FROM t")
	require.NoError(fixture, err)
	assert.Equal(fixture, "aé,0", actual)
}
