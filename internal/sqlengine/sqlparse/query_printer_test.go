package sqlparse

import (
	"strings"
	"testing"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/assert"
)

// printedItems has the expressions for which the grammar has a rule of its own, or that Parse rewrites.
const printedItems = `SUBSTRING(a FROM 1 FOR 2); SUBSTR('x' FROM 1 FOR 2); SUBSTRING(a FROM 2); SUBSTRING(a + 1 FROM 1 FOR 2); SUBSTRING(a, 1)
SUBSTRING(a FROM 1 FOR 2), SUBSTRING(b FROM 2); SUBSTRING(a FROM 1 FOR 2), GROUPING(b); SUBSTRING(a FROM 1 FOR 2), TRIM(LEADING FROM a)
TRIM(a); TRIM('x' FROM a); TRIM(BOTH FROM a); TRIM(TRAILING 'x' FROM a); POSITION('a' IN b); CHAR(65 USING latin1); CHAR(65, 66)
CAST(a AS CHAR(3) CHARACTER SET latin1); CAST(a AS CHAR CHARSET latin1); CAST(a AS CHAR ASCII); CAST(a AS NCHAR(2)); CAST(a AS BINARY(2))
CAST(a AS SIGNED INTEGER); CAST(a AS UNSIGNED INT); CAST(a AS DECIMAL(5, 2)); CAST(a AS DATETIME(3)); CAST(a AS YEAR); CAST(a AS REAL); CAST(a AS FLOAT); CAST(a AS JSON)
CONVERT(a, CHAR); CONVERT(a USING binary); CONVERT(a USING 'latin1'); a COLLATE utf8mb4_bin; a COLLATE 'utf8mb4_bin'; BINARY a; BINARY -a; BINARY 'x' COLLATE latin1_bin
a IS NOT UNKNOWN; a IS TRUE IS NULL; NOT NOT a; !a; ! -a; - -1; -(-1); - - 1.5; + +a; +1; ~ -1; -a; 1 - -1; - 1e3; -.5; -0x10; a && b || c; a XOR b; a MOD 2; a != b
a + INTERVAL 1 DAY; INTERVAL 1 DAY + a; DATE_ADD(a, INTERVAL 1 HOUR); a - INTERVAL -b WEEK; EXTRACT(YEAR_MONTH FROM a); TIMESTAMPDIFF(DAY, a, b); TIMESTAMPADD(SECOND, 1, a)
CURRENT_DATE; CURRENT_TIMESTAMP; CURRENT_TIMESTAMP(3); NOW(); NOW(6); LOCALTIME; UTC_DATE; UTC_TIMESTAMP(); CURRENT_TIME; CURRENT_USER; DATABASE(); SCHEMA()
DATE '2024-01-31'; TIME '01:02'; TIMESTAMP '2024-01-31 01:02:03'; DATE(a); TIME(a); TIMESTAMP(a, b); YEAR(a); LEFT(a, 1); IF(a, b, c); MOD(a, 2); REPLACE(a, b, c); INSERT(a, 1, 2, b); REPEAT(a, 2)
N'x'; _latin1'x'; _binary 0x41; _utf8mb4 X'41'; X''; b'01'; 0b01; 0xA; 'a' 'b'; "a'b"; 'a\\b\%\_\0\n\Z'; TRUE; NULL; 1e3; .5; 5.
a LIKE 'x' ESCAPE '\\'; a NOT RLIKE 'x'; a NOT IN (1, 2); ROW(a, b) = (1, 2); (a, b) IN ((1, 2)); a = SOME (SELECT 1); a <> ALL (SELECT 1 UNION SELECT 2); NOT EXISTS (SELECT 1); a IN ((SELECT 1))
a->'$.b'; t.a->>'$."b c"'; JSON_VALUE(a, '$.b'); CASE a WHEN 1 THEN 2 ELSE 3 END; d.t.a; t.1st; t.select
COUNT(*); COUNT(DISTINCT a, b); SUM(ALL a); GROUP_CONCAT(DISTINCT a, b ORDER BY 1 DESC, RAND() DESC SEPARATOR ''); JSON_ARRAYAGG(a); JSON_OBJECTAGG(a, b); BIT_OR(a); STDDEV_POP(a)
RANK() OVER (); NTILE(2) OVER w; LAG(a, 1, 0) OVER (w ORDER BY a); NTH_VALUE(a, 2) OVER (PARTITION BY a, b); FIRST_VALUE(a) OVER (ROWS UNBOUNDED PRECEDING); COUNT(*) OVER (w)
SUM(a) OVER (ORDER BY b RANGE BETWEEN INTERVAL 1 DAY PRECEDING AND CURRENT ROW); SUM(a) OVER (PARTITION BY b ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING)
ALL a; a b; a 'c d'; a FROM t LIMIT 1 OFFSET 2; a FROM t IGNORE KEY (i, PRIMARY); a FROM t INNER JOIN u ON 1 LEFT OUTER JOIN v ON 2; a FROM t GROUP BY a WITH ROLLUP
a FROM t UNION DISTINCT SELECT 1 EXCEPT ALL (SELECT 2 LIMIT 1) LIMIT 3; a FROM ((SELECT 1) UNION (SELECT 2)) t; a FROM (TABLE t) u; a FROM (VALUES ROW(1)) t (b); a FROM t, LATERAL (SELECT 1) u (b)
a FROM JSON_TABLE(b, '$' COLUMNS (c INT UNSIGNED PATH '$' NULL ON EMPTY NULL ON ERROR, d VARCHAR(3) PATH '$', e DECIMAL(3, 1) PATH '$', f JSON PATH '$', g DATETIME(3) PATH '$', h BOOLEAN PATH '$')) t`

func TestFormatQueryPrintsEveryForm(t *testing.T) {
	for _, item := range strings.Split(strings.ReplaceAll(printedItems, "\n", "; "), "; ") {
		if statement, _, err := Parse(t.Context(), "SELECT "+item, ast.ParserOptions{}); assert.NoError(t, err, item) {
			_, err = FormatQuery(t.Context(), statement.Tree.(ast.SelectStatement))
			assert.NoError(t, err, item)
		}
	}
}
