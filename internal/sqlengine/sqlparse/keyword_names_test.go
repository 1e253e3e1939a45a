package sqlparse

import (
	"database/sql"
	"errors"
	"regexp"
	"strings"
	"testing"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/operator/localcluster/mysqltest"
)

// namePositions are statements in which % stands for a name.
var namePositions = []string{
	"CREATE DATABASE %", "DROP DATABASE IF EXISTS %", "USE %", "SHOW TABLES FROM %", "SHOW CREATE DATABASE %",
	"CREATE TABLE % (id INT)", "CREATE TABLE %.% (id INT)", "CREATE TABLE t LIKE %", "CREATE TABLE % AS SELECT % FROM t", "DROP TABLE %", "DROP TABLE IF EXISTS t, %",
	"TRUNCATE TABLE %", "RENAME TABLE % TO %", "ALTER TABLE % RENAME TO %", "ANALYZE TABLE %", "LOCK TABLES % WRITE", "LOCK TABLES t AS % READ",
	"SHOW CREATE TABLE %", "SHOW COLUMNS FROM %", "SHOW INDEX FROM %", "DESCRIBE %",
	"CREATE TABLE t (% INT, b INT)", "CREATE TABLE t (a INT, % VARCHAR(9) NOT NULL)", "CREATE TABLE t (a INT, % DATE, PRIMARY KEY (%))",
	"CREATE TABLE t (a INT, KEY % (%, a))", "CREATE TABLE t (a INT, UNIQUE KEY % (a, % DESC))", "CREATE TABLE t (a INT, UNIQUE % (%(5)))", "CREATE TABLE t (a INT, KEY ((% + 1)))",
	"CREATE TABLE t (a INT, FOREIGN KEY (%) REFERENCES % (%))", "CREATE TABLE t (a INT, CONSTRAINT % FOREIGN KEY % (a, %) REFERENCES p (a, %) ON DELETE CASCADE)",
	"CREATE TABLE t (a INT, CONSTRAINT % CHECK (% > 0))", "CREATE TABLE t (a INT, CONSTRAINT % UNIQUE (a))", "CREATE TABLE t (a INT, CONSTRAINT % PRIMARY KEY (a))",
	"CREATE TABLE t (a INT AS (% + 1), b INT DEFAULT (%))", "CREATE TABLE t (a INT) PARTITION BY KEY (%) PARTITIONS 2",
	"ALTER TABLE % ADD % INT AFTER %", "ALTER TABLE t ADD COLUMN % INT, ADD INDEX % (%)", "ALTER TABLE t DROP %", "ALTER TABLE t DROP COLUMN %", "ALTER TABLE t MODIFY % INT",
	"ALTER TABLE t CHANGE % % INT FIRST", "ALTER TABLE t RENAME COLUMN % TO %", "ALTER TABLE t ALTER COLUMN % SET DEFAULT 1", "ALTER TABLE t ALTER % DROP DEFAULT",
	"ALTER TABLE t ADD CONSTRAINT % FOREIGN KEY (%) REFERENCES % (%)", "ALTER TABLE t ADD CONSTRAINT % UNIQUE (%)", "ALTER TABLE t ADD PRIMARY KEY (%)", "ALTER TABLE t DROP FOREIGN KEY %",
	"ALTER TABLE t DROP INDEX %", "ALTER TABLE t DROP CHECK %", "ALTER TABLE t RENAME INDEX % TO %", "ALTER TABLE t ALTER INDEX % INVISIBLE", "CREATE INDEX % ON % (%)", "DROP INDEX % ON %",
	"CREATE VIEW % (%) AS SELECT 1", "DROP VIEW %",
	"SELECT % FROM t", "SELECT a, % FROM t", "SELECT %, a FROM t", "SELECT %.% FROM %", "SELECT %.* FROM t AS %", "SELECT %.%.% FROM %.%", "SELECT a AS % FROM t", "SELECT a %, b FROM t %", "SELECT 1, % a FROM t",
	"SELECT 1 FROM t WHERE % = 1 AND NOT % AND % IS NULL AND % IN (%, 1) AND a BETWEEN % AND % AND a LIKE %", "SELECT MAX(%), COUNT(DISTINCT %), -%, % + 1, CAST(% AS CHAR), CASE % WHEN % THEN % ELSE % END FROM t",
	"SELECT a + INTERVAL % DAY, %->>'$.a', GROUP_CONCAT(% ORDER BY %) FROM t", "SELECT 1 FROM t GROUP BY %, % HAVING % > 0 ORDER BY % DESC, %",
	"SELECT 1 FROM % JOIN % USING (%)", "SELECT 1 FROM t % LEFT JOIN u % ON % = % WHERE 1", "SELECT 1 FROM t, %", "SELECT 1 FROM t FORCE INDEX (%, %)", "SELECT 1 FROM (SELECT 1) %", "SELECT 1 FROM (SELECT 1) AS % (%)",
	"SELECT 1 FROM % FOR UPDATE OF %", "WITH % (%) AS (SELECT 1) SELECT * FROM %", "SELECT SUM(a) OVER % FROM t WINDOW % AS (PARTITION BY % ORDER BY %)",
	"SELECT * FROM JSON_TABLE('[]', '$' COLUMNS (% INT PATH '$')) AS %",
	"INSERT INTO % VALUES (1)", "INSERT INTO % (%, a) VALUES (1, 2)", "INSERT INTO t (a, %) SELECT 1, 2", "INSERT INTO t SET % = 1, % = 2", "REPLACE INTO % (%) VALUES (1)",
	"INSERT INTO t VALUES (1) ON DUPLICATE KEY UPDATE % = VALUES(%)", "INSERT INTO t VALUES (1) AS % (%) ON DUPLICATE KEY UPDATE a = %.%",
	"UPDATE % SET % = % + 1, t.% = DEFAULT(%) WHERE % ORDER BY %", "UPDATE t % SET %.a = 1", "DELETE FROM % WHERE % = 1", "DELETE u, % FROM t AS %, u", "DELETE FROM t AS % WHERE 1",
	"SAVEPOINT %", "ROLLBACK TO SAVEPOINT %", "RELEASE SAVEPOINT %", "PREPARE % FROM 'SELECT 1'", "EXECUTE %", "DEALLOCATE PREPARE %", "SET @% = 1", "SELECT @%",
}

var punctuationPattern = regexp.MustCompile("[\\s`()]+")

// describeParsed returns what Parse has understood, without quotes and parentheses.
func describeParsed(t *testing.T, text string) string {
	statement, _, err := Parse(t.Context(), text, ast.ParserOptions{})
	if err != nil {
		return err.Error()
	}
	description := ast.String(statement.Tree)
	if definitions := statement.Alteration.Definitions; definitions != nil {
		description += ast.String(definitions.Tree)
	}
	return strings.ToLower(punctuationPattern.ReplaceAllString(description, ""))
}

// Wherever MySQL accepts a keyword as a name, it must parse as the quoted name does.
func TestKeywordsParseAsNames(t *testing.T) {
	reference, err := sql.Open("mysql", mysqltest.StartServer(t).FormatDSN())
	require.NoError(t, err)
	defer reference.Close()
	var list string
	require.NoError(t, reference.QueryRow("SELECT /*+ SET_VAR(group_concat_max_len = 100000) */ GROUP_CONCAT(LOWER(word)) FROM information_schema.keywords WHERE NOT reserved").Scan(&list))
	keywords := strings.Split(list, ",")
	require.Greater(t, len(keywords), 400)
	// The parser has further keywords, which are none in MySQL.
	for id := range 1 << 16 {
		if keyword := ast.KeywordString(id); keyword != "" && !strings.HasPrefix(keyword, "_") && !strings.Contains(","+list+",", ","+keyword+",") {
			var reservedCount int
			require.NoError(t, reference.QueryRow("SELECT COUNT(*) FROM information_schema.keywords WHERE word = ?", keyword).Scan(&reservedCount))
			if reservedCount == 0 {
				keywords = append(keywords, keyword)
			}
		}
	}
	require.NoError(t, reference.QueryRow("SELECT /*+ SET_VAR(group_concat_max_len = 100000) */ GROUP_CONCAT(LOWER(word)) FROM information_schema.keywords WHERE reserved").Scan(&list))
	assert.ElementsMatch(t, strings.Split(list, ","), reservedWords)
	for _, position := range namePositions {
		var failed []string
		for _, keyword := range keywords {
			text := strings.ReplaceAll(position, "%", keyword)
			if describeParsed(t, text) == describeParsed(t, strings.ReplaceAll(position, "%", QuoteIdentifier(keyword))) {
				continue
			}
			prepared, err := reference.Prepare(text)
			if err == nil {
				require.NoError(t, prepared.Close())
			}
			if cause, isSQLError := errors.AsType[*mysql.MySQLError](err); !isSQLError || cause.Number != 1064 {
				failed = append(failed, keyword)
			}
		}
		assert.Empty(t, strings.Join(failed, " "), "%d: %s", len(failed), position)
	}
}
