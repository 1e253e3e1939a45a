package gateway_test

import (
	"cmp"
	"database/sql"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"rangefill/internal/sqlengine/scalar"

	engine "github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"
)

var (
	differentialSeed       = flag.Uint64("differential-seed", 1, "first seed of the differential test")
	differentialTableCount = flag.Uint64("differential-tables", 19, "number of random tables in the differential test")
)

// columnType gives literals that a column stores, and others with which it is only compared.
type columnType struct {
	definition        string
	values, operands  []string
	hasPrefix, isText bool
}

// MariaDB has none of MySQL's 0900 collations. referenceCollation follows a later version of the same standard.
const defaultCollation, referenceCollation = "utf8mb4_0900_ai_ci", "utf8mb4_uca1400_nopad_ai_ci"

var (
	texts         = splitLiterals("''|'a'|'A'|'ä'|'ab'|'AB'|'a b'|'a_b'|'abc'|'abd'|'b'|'B'|'z'|'é'|'E'|'0'|'10'|'9'|'€'")
	paddedTexts   = slices.Concat(texts, splitLiterals("' '|'a '|'a  '|'AB '"))
	expandedTexts = slices.Concat(texts[:9], splitLiterals("'é'|'ß'|'ss'|'SSa'|'ßb'|'st'|'œ'|'oe'|'ﬁ'|'fi'|'…'|'...'"))
)

func splitLiterals(list string) []string { return strings.Split(list, "|") }

var columnTypes = []columnType{
	{definition: "TINYINT", values: splitLiterals("-128|-1|0|1|2|127"), operands: splitLiterals("-129|128|1000|1.5|-0.5|'1'|1e0|2.0")},
	{definition: "MEDIUMINT UNSIGNED", values: splitLiterals("0|1|255|256|16777215"), operands: splitLiterals("-1|16777216|0.5|255.5|'256'")},
	{definition: "INT", values: splitLiterals("-2147483648|-200|0|200|40000|2147483647"), operands: splitLiterals("2147483648|-2147483649|199.99|2e2")},
	{
		definition: "BIGINT", values: splitLiterals("-9223372036854775808|-1|0|9007199254740992|9007199254740993|9223372036854775807"),
		operands: splitLiterals("'9007199254740993'|0.5|-1.5|9223372036854775806"),
	},
	{
		definition: "BIGINT UNSIGNED", values: splitLiterals("0|7|9007199254740992|9007199254740993|18446744073709551614|18446744073709551615"),
		operands: splitLiterals("-1|6.5|9223372036854775807|'7'"),
	},
	{definition: "FLOAT", values: splitLiterals("-1024.5|-0.25|0|0.5|1|4096"), operands: splitLiterals("0.1|1e30|-1e30|0.50000001e0|'1'")},
	{definition: "DOUBLE", values: splitLiterals("-1234.5|-0.1|0|0.1|0.3|1|123456789"), operands: splitLiterals("0.2|1e300|-1e-300|1e-1|'0.3'")},
	{definition: "DECIMAL(5,2)", values: splitLiterals("-999.99|-0.01|0|0.01|1.23|1.24|999.99"), operands: splitLiterals("1.234|1.235|1000|-1000|1|0.001")},
	{
		definition: "DECIMAL(40,10)", values: splitLiterals("-999999999999999999999999999999.9999999999|-1|0|0.0000000001|2.5|18446744073709551616"),
		operands: splitLiterals("2|3|0.00000000005|18446744073709551615"),
	},
	{
		definition: "DATE", values: splitLiterals("'1000-01-01'|'1969-12-31'|'1970-01-01'|'2024-02-29'|'9999-12-31'"),
		operands: splitLiterals("'2024-02-29 00:00:00'|'2024-02-29 12:00:00'|'2024-02-28'"),
	},
	{
		definition: "DATETIME(6)", values: splitLiterals("'1000-01-01'|'1969-12-31 23:59:59.999999'|'1970-01-01'|'2024-02-29 01:02:03.000004'|'9999-12-31 23:59:59.999999'"),
		operands: splitLiterals("'2024-02-29'|'2024-02-29 01:02:03'"),
	},
	{
		definition: "DATETIME", values: splitLiterals("'1999-12-31 23:59:59'|'2000-01-01'|'2000-01-01 00:00:01'"),
		operands: splitLiterals("'2000-01-01 00:00:00.4'|'2000-01-01 00:00:00.6'"),
	},
	{definition: "TIME(6)", values: splitLiterals("'-838:59:59'|'-00:00:01'|'00:00:00'|'09:00:00.5'|'100:00:00'"), operands: splitLiterals("'10:00:00'")},
	{definition: "VARCHAR(5) COLLATE utf8mb4_bin", values: paddedTexts, operands: splitLiterals("'abcdefgh'|'aa'|'😀'"), hasPrefix: true, isText: true},
	{definition: "VARCHAR(5) COLLATE utf8mb4_general_ci", values: paddedTexts, operands: splitLiterals("'abcdefgh'|'Á'"), hasPrefix: true, isText: true},
	{definition: "CHAR(5) COLLATE utf8mb4_unicode_ci", values: expandedTexts, operands: splitLiterals("'ABC'|'aa'|'b '|'sz'"), hasPrefix: true, isText: true},
	{
		definition: "VARCHAR(5) COLLATE " + defaultCollation, values: slices.Concat(expandedTexts, splitLiterals("'a '|'æ'|'ae'|'af'|'e\u0301'|'\u200b'|'a\u00adb'")),
		operands: splitLiterals("'ABC'|'aez'|'b '|'sz'"), hasPrefix: true, isText: true,
	},
	{definition: "VARBINARY(5)", values: splitLiterals("''|X'00'|X'0000'|X'0001'|X'01'|X'02'|'a'|X'6100'|X'FF'|X'FFFF'"), operands: splitLiterals("'A'|X'FE'"), hasPrefix: true},
	{definition: "ENUM('z','a','m')", values: splitLiterals("'z'|'a'|'m'"), operands: splitLiterals("'a'")},
}

// startMariaDB starts a server that listens only on a socket in a temporary directory.
func startMariaDB(t *testing.T) *sql.DB {
	server, err := exec.LookPath("mariadbd")
	if err != nil {
		if server, err = exec.LookPath("/usr/sbin/mariadbd"); err != nil {
			t.Skip("mariadbd is not installed")
		}
	}
	// The path of a socket must be short, which that of t.TempDir is not.
	directory, err := os.MkdirTemp("", "mariadb") //nolint:usetesting
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	account, err := user.Current()
	require.NoError(t, err)
	socket := filepath.Join(directory, "socket")
	command := exec.CommandContext(t.Context(), server, "--no-defaults", "--datadir", directory, "--socket", socket, "--user", account.Username,
		"--skip-networking", "--skip-grant-tables", "--innodb-flush-log-at-trx-commit=0", "--innodb-log-file-size=8M")
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })

	pool, err := sql.Open("mysql", "root@unix("+socket+")/?charset=utf8mb4")
	require.NoError(t, err)
	t.Cleanup(func() { _ = pool.Close() })
	pool.SetMaxOpenConns(1)
	waitUntil(t, func() bool { return pool.PingContext(t.Context()) == nil })
	for _, statement := range []string{"CREATE DATABASE reference CHARACTER SET utf8mb4", "USE reference"} {
		_, err = pool.ExecContext(t.Context(), statement)
		require.NoError(t, err)
	}
	return pool
}

// testDifferential compares queries through a built index with MariaDB's table scans.
func testDifferential(fixture *fixture) {
	reference := startMariaDB(fixture.T)
	checkNormalization(fixture, reference)
	for seed := *differentialSeed; seed < *differentialSeed+*differentialTableCount; seed++ {
		table := newRandomTable(seed)
		for _, statement := range table.makeSetup() {
			fixture.execute(statement)
			_, err := reference.ExecContext(fixture.Context(), strings.ReplaceAll(statement, defaultCollation, referenceCollation))
			require.NoError(fixture, err, statement)
		}
		for range 40 {
			query := table.makeQuery()
			expected, err := queryText(fixture.Context(), reference, strings.ReplaceAll(query, "HINT", "IGNORE INDEX (i)"))
			require.NoError(fixture, err, query)
			for _, hint := range []string{"FORCE INDEX (i)", "IGNORE INDEX (i)"} {
				hinted := strings.ReplaceAll(query, "HINT", hint)
				if actual, err := queryText(fixture.Context(), fixture.getSession("b"), hinted); actual != expected || err != nil {
					fixture.Errorf("seed %d, columns %s, %s, index (%s)\n%s\nexpected: %q\nactual:   %q, error %v",
						seed, table.types[0].definition, table.types[1].definition, table.key, hinted, expected, actual, err)
				}
			}
		}
	}
}

// checkNormalization checks that MariaDB considers each character equal to its replacement.
func checkNormalization(fixture *fixture, reference *sql.DB) {
	for name, referenceName := range map[string]string{defaultCollation: referenceCollation, "utf8mb4_unicode_ci": "", "utf8mb4_unicode_520_ci": ""} {
		collation, err := engine.ParseCollation("", name, false)
		require.NoError(fixture, err)
		query := "SELECT CONCAT(?, '|') = CONCAT(?, '|') COLLATE " + cmp.Or(referenceName, name)
		for character := range rune(0xffff) {
			text := string(character)
			if normalized := scalar.NormalizeText(collation, text); normalized != text && text != " " {
				if isEqual, err := queryText(fixture.Context(), reference, query, text, normalized); isEqual != "1" {
					fixture.Errorf("%s: %+q is normalized to %+q, which MariaDB considers different; error %v", name, text, normalized, err)
				}
			}
		}
	}
}

// randomTable has the columns id, c0 and c1, and an index named i.
type randomTable struct {
	*rand.Rand
	name, key string
	types     [2]columnType
}

func pickOne[Value any](random *rand.Rand, values ...Value) Value {
	return values[random.IntN(len(values))]
}

func newRandomTable(seed uint64) *randomTable {
	table := &randomTable{Rand: rand.New(rand.NewPCG(seed, 0)), name: fmt.Sprint("t", seed)}
	// Consecutive seeds put every type first.
	table.types = [2]columnType{columnTypes[seed%uint64(len(columnTypes))], pickOne(table.Rand, columnTypes...)}
	var parts []string
	for index, current := range table.types {
		part := fmt.Sprint("c", index)
		if current.hasPrefix {
			part += pickOne(table.Rand, "", "", "(1)", "(2)")
		}
		parts = append(parts, part+pickOne(table.Rand, "", " DESC"))
	}
	table.key = strings.Join(parts, ", ")
	return table
}

func (table *randomTable) pickValue(column int) string {
	if table.IntN(8) == 0 {
		return "NULL"
	}
	return pickOne(table.Rand, table.types[column].values...)
}

// makeSetup writes rows both before and after the index is built.
func (table *randomTable) makeSetup() []string {
	var rows []string
	for id := range 50 {
		rows = append(rows, fmt.Sprintf("(%d, %s, %s)", id, table.pickValue(0), table.pickValue(1)))
	}
	return []string{
		fmt.Sprintf("CREATE TABLE %s (id INT PRIMARY KEY, c0 %s, c1 %s)", table.name, table.types[0].definition, table.types[1].definition),
		fmt.Sprintf("INSERT INTO %s VALUES %s", table.name, strings.Join(rows[:35], ", ")),
		fmt.Sprintf("CREATE INDEX i ON %s (%s)", table.name, table.key),
		fmt.Sprintf("INSERT INTO %s VALUES %s", table.name, strings.Join(rows[35:], ", ")),
		fmt.Sprintf("UPDATE %s SET c0 = %s WHERE id %% 7 = 0", table.name, table.pickValue(0)),
		fmt.Sprintf("DELETE FROM %s WHERE id %% 11 = 0", table.name),
	}
}

func (table *randomTable) makePredicate(depth int) string {
	if depth > 0 && table.IntN(2) == 0 {
		return fmt.Sprintf("(%s %s %s)", table.makePredicate(depth-1), pickOne(table.Rand, "AND", "AND", "OR"), table.makePredicate(depth-1))
	}
	column := pickOne(table.Rand, 0, 0, 1)
	pickOperand := func() string {
		if table.IntN(3) == 0 {
			return pickOne(table.Rand, table.types[column].operands...)
		}
		return table.pickValue(column)
	}
	switch table.IntN(10) {
	case 0:
		return fmt.Sprintf("c%d IS %s", column, pickOne(table.Rand, "NULL", "NOT NULL"))
	case 1:
		// The gateway hashes a long list.
		elements := []string{pickOperand(), pickOperand()}
		for range pickOne(table.Rand, 0, 8) {
			elements = append(elements, pickOne(table.Rand, elements...))
		}
		return fmt.Sprintf("c%d %s (%s)", column, pickOne(table.Rand, "IN", "IN", "NOT IN"), strings.Join(elements, ", "))
	case 2:
		return fmt.Sprintf("c%d BETWEEN %s AND %s", column, pickOperand(), pickOperand())
	case 3:
		return fmt.Sprintf("%s %s c%d", pickOperand(), pickOne(table.Rand, "<", ">=", "="), column)
	case 4:
		if table.types[column].isText {
			return fmt.Sprintf("c%d LIKE %s", column, pickOne(table.Rand, "'a%'", "'AB%'", "'a_'", "'%b'", `'a\_%'`, "'abc'"))
		}
	}
	return fmt.Sprintf("c%d %s %s", column, pickOne(table.Rand, "=", "=", "<", "<=", ">", ">=", "<>", "<=>"), pickOperand())
}

func (table *randomTable) makeQuery() string {
	if table.IntN(8) == 0 {
		return fmt.Sprintf(pickOne(table.Rand,
			"SELECT MIN(id), COUNT(*), COUNT(DISTINCT c1) FROM %s HINT GROUP BY c0 ORDER BY 1",
			"SELECT id FROM %[1]s HINT WHERE c0 IN (SELECT c0 FROM %[1]s WHERE id < 4) ORDER BY id",
			"SELECT COUNT(*) FROM (SELECT DISTINCT c0, c1 FROM %s HINT) AS pairs",
			"SELECT COUNT(*) FROM (SELECT c0 FROM %[1]s HINT WHERE id < 9 UNION SELECT c0 FROM %[1]s WHERE id > 44) AS merged",
			"SELECT COUNT(*) FROM (SELECT c0 FROM %[1]s HINT EXCEPT SELECT c0 FROM %[1]s WHERE id < 9) AS remaining",
		), table.name)
	}
	if table.IntN(10) == 0 {
		return fmt.Sprintf("SELECT x.id, COUNT(y.%[3]s) FROM %[1]s x LEFT JOIN %[1]s y HINT ON y.c0 = x.c0 WHERE x.id %[2]s GROUP BY x.id ORDER BY x.id",
			table.name, pickOne(table.Rand, "< 9", "+ 0 < 9", "< 50"), pickOne(table.Rand, "id", "c1"))
	}
	var order []string
	for _, column := range pickOne(table.Rand, []string{"c0", "c1", "id"}, []string{"c1", "id"}, []string{"id"}) {
		order = append(order, column+pickOne(table.Rand, "", " DESC"))
	}
	return fmt.Sprintf("SELECT id, c0, c1 FROM %s HINT WHERE %s ORDER BY %s%s",
		table.name, table.makePredicate(2), strings.Join(order, ", "), pickOne(table.Rand, "", " LIMIT 5"))
}
