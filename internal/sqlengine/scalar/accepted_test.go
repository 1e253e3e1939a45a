package scalar

import (
	"testing"

	"rangefill/internal/sqlengine/sqlerror"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"
)

func bindOverColumns(text string) (sql.Expression, error) {
	var columns sql.Schema
	for name, definition := range map[string]string{
		"n": "INT", "u": "BIGINT UNSIGNED", "price": "DECIMAL(8,2)", "ratio": "DOUBLE", "weight": "FLOAT", "name": "VARCHAR(9)", "token": "VARBINARY(9)",
		"status": "ENUM('a')", "tags": "SET('a')", "flag": "BIT(1)", "y": "YEAR", "d": "DATE", "dt": "DATETIME(3)", "t": "TIME", "document": "JSON",
	} {
		columns = append(columns, &sql.Column{Name: name, Type: parseTestType(definition), Nullable: true})
	}
	return BindText(newTestContext(false), text, columns)
}

// One cell that differs from MySQL removes a whole signature from accepted.txt, which must not go unnoticed for these.
func TestCommonExpressionsAreAcceptedAndPrintAsSQL(t *testing.T) {
	const (
		number = "{{n;u;price;ratio;weight}}"
		column = "{{n;u;price;ratio;weight;name;token;status;tags;y;d;dt;t}}"
	)
	for _, line := range []string{
		"{{n;u;price;ratio;weight;name;token;status;tags;y;d;dt;t;flag;document}} {{= 1;< '1';<=> NULL;IN (1, 2);NOT IN ('1', '2');IS NULL;BETWEEN 1 AND 2}}",
		column + " {{BETWEEN '1' AND '2';LIKE '1%';IS NOT TRUE}}",
		"{{COALESCE;IFNULL;GREATEST;CONCAT;JSON_ARRAY;FIELD}}(" + column + ", {{1;'1';NULL}})",
		"NULLIF({{n, 0;price, 0;name, '';status, 'a';d, '0001-01-01'}})",
		"CAST(" + column + " AS {{CHAR(5);SIGNED;DECIMAL(5,1);DATE}})",
		"CASE {{n;u;name;status;d}} WHEN {{1;'1'}} THEN " + number + " ELSE {{0;'a'}} END",
		number + " {{+;-;*;/;%;DIV;&;=}} {{n;u;price;ratio;1.5;1e0;'1'}}",
		"{{d;dt;name}} {{< NOW();= CURDATE();+ INTERVAL n DAY;- INTERVAL '1' SECOND;BETWEEN d AND dt}}",
		"{{YEAR(;HOUR(;EXTRACT(HOUR FROM ;UNIX_TIMESTAMP(;TIMESTAMPDIFF(DAY, NOW(), ;DATEDIFF(d, }}{{d;dt;name}})",
		"{{d = n;TIMEDIFF(dt, dt);ADDTIME(dt, t);FROM_UNIXTIME(u);document->>'$.a' = 'b';TRIM(name);name COLLATE utf8mb4_bin;_binary 'a';-n;name REGEXP 'a'}}",
	} {
		for _, text := range expandAlternatives(line) {
			bound, err := bindOverColumns(text)
			require.NoError(t, err, text)
			rebound, err := bindOverColumns(bound.String())
			require.NoError(t, err, bound.String())
			require.Equal(t, bound.String(), rebound.String())
			require.Equal(t, bound.Type(nil).String(), rebound.Type(nil).String(), text)
		}
	}
}

func TestRejectionNamesConstructAndRewrite(t *testing.T) {
	for text, expected := range map[string]string{
		"GREATEST(document, document)": "GREATEST with operands of types JSON and JSON; CAST the JSON operand to SIGNED or",
		"~token":                       "~ with an operand of type BINARY; CAST the BINARY operand to SIGNED or",
		"ST_X(name)":                   "the function ST_X; compute it in the application",
	} {
		_, err := bindOverColumns(text)
		require.ErrorContains(t, err, expected)
		require.Equal(t, int(sqlerror.NotSupported), sql.CastSQLError(err).Num)
	}
}
