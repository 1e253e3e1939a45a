package gateway_test

import (
	"errors"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func init() { protocolTests["integer_types"] = testReportedIntegerTypes }

// The expected types are those of MySQL 8.4.
func testReportedIntegerTypes(fixture *fixture) {
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, flag BOOL, level TINYINT UNSIGNED, size INT UNSIGNED)", "INSERT INTO t VALUES (-2147483648, 127, 255, 4294967295)")
	for statement, expected := range map[string]string{
		"SELECT EXISTS (SELECT 1 FROM t)":                     "BIGINT 1",
		"SELECT COUNT(*) > 0 FROM t":                          "BIGINT 1",
		"SELECT * FROM (SELECT id IS NULL FROM t) AS d":       "BIGINT 0",
		"SELECT @@autocommit":                                 "BIGINT 1",
		"SELECT flag FROM t":                                  "TINYINT 127",
		"SELECT MAX(id) FROM t":                               "INT -2147483648",
		"SELECT MAX(id) - 1 FROM t":                           "BIGINT -2147483649",
		"SELECT (SELECT MIN(flag) FROM t)":                    "TINYINT 127",
		"SELECT level FROM t UNION SELECT flag FROM t":        "SMALLINT 255",
		"SELECT id FROM t UNION ALL SELECT NULL":              "INT -2147483648",
		"SELECT IF(flag, id, NULL) FROM t":                    "INT -2147483648",
		"SELECT COALESCE(id, 0) FROM t":                       "BIGINT -2147483648",
		"SELECT GREATEST(id, size) FROM t":                    "BIGINT 4294967295",
		"SELECT FIRST_VALUE(flag) OVER (ORDER BY id) FROM t":  "INT 127",
		"SELECT LAG(flag, 1, size) OVER (ORDER BY id) FROM t": "BIGINT 4294967295",

		"WITH RECURSIVE r AS (SELECT id, 0 d FROM t UNION SELECT id, d + 1 FROM r WHERE d < 2) SELECT id FROM r": "INT -2147483648",
		"WITH RECURSIVE r AS (SELECT id FROM t UNION SELECT id + 0 FROM r) SELECT id FROM r":                     "INT -2147483648",
		"WITH RECURSIVE r AS (SELECT flag FROM t UNION SELECT t.flag FROM r, t) SELECT flag FROM r":              "TINYINT 127",
	} {
		assert.Equal(fixture, expected, fixture.queryTypedValue(statement), statement)
		assert.Equal(fixture, expected, fixture.queryTypedValue(statement+" LIMIT ?; -- binary protocol", 1), statement)
	}
}

// queryTypedValue returns the type and the first value of a result with one column.
func (fixture *fixture) queryTypedValue(statement string, arguments ...any) string {
	rows, err := fixture.getSession("a").QueryContext(fixture.Context(), statement, arguments...)
	require.NoError(fixture, err, statement)
	defer rows.Close()
	columns, err := rows.ColumnTypes()
	var value string
	rows.Next()
	require.NoError(fixture, errors.Join(err, rows.Scan(&value), rows.Err()), statement)
	return columns[0].DatabaseTypeName() + " " + value
}
