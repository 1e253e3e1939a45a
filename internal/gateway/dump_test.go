package gateway_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
)

var (
	firstDumpSeed = flag.Uint64("dump-seed", 1, "the first seed of TestDump/round_trip")
	dumpSeedCount = flag.Uint64("dump-seed-count", 6, "the number of seeds of TestDump/round_trip")
)

func TestDump(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{StoreCount: 3, WorkerCount: 1, GatewayCount: 1})
	t.Run("new_unique_index", func(t *testing.T) { testDefinitionFollowsSnapshot(newFixture(t, cluster, "snapshot_definition")) })
	t.Run("typed_values", func(t *testing.T) { testDumpKeepsTypedValues(newFixture(t, cluster, "typed_values")) })
	t.Run("character_sets", func(t *testing.T) { testDumpInNarrowCharacterSet(newFixture(t, cluster, "character_sets")) })
	t.Run("latin1", func(t *testing.T) { testLatin1DumpRequiresASCII(newFixture(t, cluster, "latin1_dump")) })
	t.Run("shards", func(t *testing.T) { testDumpKeepsShards(newFixture(t, cluster, "shards")) })
	t.Run("views", func(t *testing.T) { testDumpKeepsViews(newFixture(t, cluster, "views")) })
	t.Run("round_trip", func(t *testing.T) {
		for seed := *firstDumpSeed; seed < *firstDumpSeed+*dumpSeedCount; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				testDumpRoundTrip(newFixture(t, cluster, fmt.Sprint("seed", seed)), seed)
			})
		}
	})
}

func testDefinitionFollowsSnapshot(fixture *fixture) {
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, email INT, KEY older (email))", "INSERT INTO t VALUES (1, 7), (2, 7)", "START TRANSACTION WITH CONSISTENT SNAPSHOT")
	for _, statement := range []string{"DELETE FROM t WHERE id = 2", "CREATE UNIQUE INDEX newer ON t (email)", "CREATE TABLE later LIKE t"} {
		_, err := fixture.getSession("b").ExecContext(fixture.Context(), statement)
		require.NoError(fixture, err)
	}
	require.Contains(fixture, fixture.query("SHOW CREATE TABLE t"), "older")
	require.NotContains(fixture, fixture.query("SHOW CREATE TABLE t"), "newer")
	require.Contains(fixture, fixture.query("SHOW CREATE TABLE later"), "newer")
	require.Equal(fixture, "7 | 7", fixture.query("SELECT email FROM t"))
	fixture.execute("COMMIT")
	require.Contains(fixture, fixture.query("SHOW CREATE TABLE t"), "newer")
}

func testDumpKeepsShards(fixture *fixture) {
	fixture.execute(`CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, v INT, UNIQUE KEY (v) SECONDARY_ENGINE_ATTRIBUTE '{"shards": 2}') PARTITION BY KEY () PARTITIONS 3`,
		"INSERT INTO t (v) WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 200) SELECT -i FROM n")
	describeTable := func() string {
		return fixture.query("SHOW CREATE TABLE t") + fixture.query("SELECT * FROM t ORDER BY v")
	}
	expected := describeTable()
	fixture.runClientProgram("mariadb", fixture.runClientProgram("mariadb-dump", "", "--single-transaction", "--databases", fixture.database))
	require.Equal(fixture, expected, describeTable())
}

func testDumpKeepsViews(fixture *fixture) {
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1), (2)",
		"CREATE SQL SECURITY INVOKER VIEW second_view (id, note) AS SELECT *, '*/ é;' -- comment\nFROM t",
		"CREATE VIEW first_view AS SELECT note, SUM(id) FROM second_view GROUP BY note", "ALTER TABLE t ADD later INT")
	describeViews := func() string {
		return fixture.query("SHOW CREATE VIEW first_view") + fixture.query("SHOW CREATE VIEW second_view") + fixture.query("SELECT * FROM first_view")
	}
	expected := describeViews()
	for _, option := range []string{"--single-transaction", "--lock-tables"} {
		fixture.runClientProgram("mariadb", fixture.runClientProgram("mariadb-dump", "", option, "--add-drop-database", "--databases", fixture.database))
		require.Equal(fixture, expected, describeViews(), option)
	}
}

func testDumpKeepsTypedValues(fixture *fixture) {
	fixture.execute("CREATE TABLE t (id INT PRIMARY KEY, document JSON, flags SET('', 'a', '1'), state ENUM('0', ''), created TIMESTAMP DEFAULT '2027-01-31', ratio FLOAT DEFAULT 1234567)",
		"INSERT IGNORE INTO t (id, document, flags, state) VALUES (1, NULL, 0, 0), (2, CAST(12345678901234567890.10 AS JSON), 1, 1), (3, '[1.5, \"é\"]', 3, 2), (4, NULL, 4, NULL)",
		"UPDATE t SET document = JSON_ARRAY(1.50, NULL, 'é', JSON_OBJECT('long', DATE '2027-01-31', 'z', TIME '-01:02:03.4'), 1e0, created, TIMESTAMP '2027-01-31 01:02:03', "+
			"5000000000, CAST(5 AS UNSIGNED), CAST(-7 AS DECIMAL)) WHERE id = 1")
	const selectTypes = "SELECT JSON_TYPE(element) FROM t, JSON_TABLE(JSON_EXTRACT(document, '$[*]', '$[3].*'), '$[*]' COLUMNS (n FOR ORDINALITY, element JSON PATH '$')) e WHERE id = 1 ORDER BY n"
	const selectValues = "SELECT document, flags + 0, state + 0 FROM t ORDER BY id"
	expectedValues := fixture.query(selectValues)
	for _, characterSet := range []string{"utf8mb4", "binary"} {
		fixture.runClientProgram("mariadb", fixture.runClientProgram("mariadb-dump", "", "--single-transaction", "--default-character-set="+characterSet, "--databases", fixture.database))
		require.Equal(fixture, expectedValues, fixture.query(selectValues))
		require.Equal(fixture, "DECIMAL | NULL | STRING | OBJECT | DOUBLE | TIMESTAMP | DATETIME | INTEGER | UNSIGNED INTEGER | DECIMAL | TIME | DATE", fixture.query(selectTypes))
	}
	require.Equal(fixture, "12345678901234567890.10,,1234570", fixture.query("SELECT SQL_NO_CACHE document, flags, CONCAT(ratio) FROM t WHERE id = 2"))
	annotated := fixture.query("SELECT /*!40001 SQL_NO_CACHE */ document FROM t WHERE id = 1")
	require.JSONEq(fixture, fixture.query("SELECT document FROM t WHERE id = 1"), annotated)
	for _, edited := range []string{"[1," + annotated[1:], strings.Replace(annotated, "2027-01-31", "never", 1), annotated[:len(annotated)-1]} {
		_, err := fixture.getSession("a").ExecContext(fixture.Context(), "UPDATE t SET document = ?", edited)
		require.ErrorContains(fixture, err, "type annotation for another document")
	}
}

func testDumpInNarrowCharacterSet(fixture *fixture) {
	fixture.execute("CREATE TABLE t (document JSON, note TEXT, state ENUM('é', 'Ã©') CHARACTER SET latin1)",
		"INSERT INTO t VALUES (JSON_OBJECT('😀', 1.50, '😁', 'é'), 'é', 2)")
	const selectValues = "SELECT document, note, state + 0 FROM t"
	expected := fixture.query(selectValues)
	fixture.runClientProgram("mariadb", fixture.runClientProgram("mariadb-dump", "", "--single-transaction", "--default-character-set=utf8", "--databases", fixture.database))
	assert.Equal(fixture, expected, fixture.query(selectValues))
	_, err := fixture.getSession("a").ExecContext(fixture.Context(), "CREATE TABLE members (state ENUM('я') CHARACTER SET latin1)")
	assert.ErrorContains(fixture, err, "Error 1235")
	fixture.execute("UPDATE t SET note = '😀'", "SET NAMES utf8mb3")
	assert.Equal(fixture, "?", fixture.query("SELECT note FROM t"))
	var note string
	err = fixture.getSession("a").QueryRowContext(fixture.Context(), "SELECT /*!40001 SQL_NO_CACHE */ note FROM t").Scan(&note)
	assert.ErrorContains(fixture, err, "--default-character-set=utf8mb4")
}

func testLatin1DumpRequiresASCII(fixture *fixture) {
	fixture.execute("CREATE TABLE t (document JSON, note TEXT, state ENUM('a', 'é') CHARACTER SET latin1, content BLOB, flags BIT(16))",
		"INSERT INTO t VALUES (JSON_ARRAY('é'), 'a', 'a', 'a', 257)")
	expected := fixture.query("SELECT * FROM t")
	fixture.runClientProgram("mariadb", fixture.runClientProgram("mariadb-dump", "", "--single-transaction", "--default-character-set=latin1", "--databases", fixture.database))
	assert.Equal(fixture, expected, fixture.query("SELECT * FROM t"))
	fixture.execute("UPDATE t SET note = 'é', state = 'é', content = x'ff', flags = 128", "SET NAMES latin1")
	for _, column := range []string{"note", "state", "content", "flags"} {
		var value string
		err := fixture.getSession("a").QueryRowContext(fixture.Context(), "SELECT /*!40001 SQL_NO_CACHE */ "+column+" FROM t").Scan(&value)
		assert.ErrorContains(fixture, err, "--default-character-set=utf8mb4", column)
	}
}

func testDumpRoundTrip(fixture *fixture, seed uint64) {
	const tableCount, rowCount = 6, 12
	generator := definitionGenerator{rand.New(rand.NewPCG(seed, 0))}
	database := fmt.Sprintf("d%d`%s_", seed, generator.makeText(nameFragments))
	// This session stores zero dates. Those of the dump and the restore start in the default mode.
	fixture.execute("CREATE DATABASE "+quoteName(database), "USE "+quoteName(database), "SET sql_mode = REPLACE(@@sql_mode, 'NO_ZERO_DATE,', '')")
	var tables []randomTable
	for index := range tableCount {
		table := generator.makeTable(index)
		fixture.execute(table.definition)
		for id := range rowCount {
			fixture.execute(table.makeInsert(generator, id, "INSERT IGNORE"))
		}
		for id := range rowCount {
			table.probes = append(table.probes, table.makeInsert(generator, rowCount+id, "INSERT"))
		}
		tables = append(tables, table)
	}
	describeTables := func() (descriptions []string) {
		for _, table := range tables {
			descriptions = append(descriptions, table.describeState(fixture)...)
		}
		return descriptions
	}
	expected := describeTables()
	options := []string{"--single-transaction", generator.pickText("--skip-hex-blob", "--hex-blob"), generator.pickText("--extended-insert", "--skip-extended-insert")}
	if seed%3 == 0 {
		options = append(options, "--default-character-set=binary")
	}
	dump := fixture.runClientProgram("mariadb-dump", "", append(options, "--databases", database)...)
	require.Contains(fixture, dump, "INSERT INTO")
	fixture.execute("DROP DATABASE " + quoteName(database))
	fixture.runClientProgram("mariadb", dump)
	fixture.execute("USE " + quoteName(database))
	for index, actual := range describeTables() {
		require.Equal(fixture, expected[index], actual)
	}
	fixture.execute("DROP DATABASE " + quoteName(database))
}

type randomTable struct {
	name, definition string
	columns          []randomColumn
	// probes are inserts whose outcomes show the meaning of the defaults, the constraints and the keys.
	probes []string
}

type randomColumn struct {
	name, sqlType string
	makeLiteral   func() string
	// exactValue prints every bit of the column, whose name replaces %s.
	exactValue string
}

func (table randomTable) makeInsert(generator definitionGenerator, id int, command string) string {
	values := []string{strconv.Itoa(id)}
	for _, column := range table.columns {
		values = append(values, generator.pickText(column.makeLiteral(), column.makeLiteral(), column.makeLiteral(), "DEFAULT", "NULL"))
	}
	return fmt.Sprintf("%s INTO %s VALUES (%s)", command, table.name, strings.Join(values, ", "))
}

func (table randomTable) describeState(fixture *fixture) []string {
	descriptions := []string{fixture.query("SHOW CREATE TABLE " + table.name), fixture.query("SHOW FULL COLUMNS FROM " + table.name), fixture.query("SHOW INDEX FROM " + table.name)}
	fixture.execute("BEGIN")
	defer fixture.execute("ROLLBACK")
	for _, probe := range table.probes {
		_, err := fixture.getSession("a").ExecContext(fixture.Context(), probe)
		if err != nil {
			require.Regexp(fixture, "^Error (1062|3819)", err.Error(), "%s\n%s", table.definition, probe)
		}
		descriptions = append(descriptions, fmt.Sprint(probe, err))
	}
	for _, column := range table.columns {
		descriptions = append(descriptions, column.sqlType+fixture.query("SELECT id, "+fmt.Sprintf(column.exactValue, column.name)+" FROM "+table.name+" ORDER BY id"))
	}
	return descriptions
}

var (
	nameFragments = []string{"a", "Z", "7", " ", "'", `"`, "`", `\`, ";", "*/", "/*", "-- ", "#", "%", "_", "?", "(", ")", "@", "ö", "enum('a\\')"}
	textFragments = append([]string{"\x00", "\n", "\r\n", "\t", "\x1a", `\'`, `\_`, "'); CREATE TABLE injected (c INT); -- "}, nameFragments...)
)

func quoteName(name string) string { return "`" + strings.ReplaceAll(name, "`", "``") + "`" }

func quoteText(text string) string {
	return "'" + strings.NewReplacer(`\`, `\\`, "'", `\'`).Replace(text) + "'"
}

type definitionGenerator struct{ *rand.Rand }

func (generator definitionGenerator) pickText(choices ...string) string {
	return choices[generator.IntN(len(choices))]
}

func (generator definitionGenerator) makeText(fragments []string) (text string) {
	for range generator.IntN(4) {
		text += generator.pickText(fragments...)
	}
	return text
}

func (generator definitionGenerator) makeString() string {
	return quoteText(generator.makeText(textFragments))
}

// makeName returns a quoted name that ends with suffix.
func (generator definitionGenerator) makeName(suffix ...any) string {
	return quoteName(generator.makeText(nameFragments) + fmt.Sprint(suffix...))
}

func (generator definitionGenerator) makeBytes() string {
	return "X'" + generator.makeText([]string{"00", "0A", "0D", "1A", "27", "2D", "5C", "5F", "80", "C3", "FF"}) + "'"
}

func (generator definitionGenerator) listColumnTypes() []randomColumn {
	pickFrom := func(literals ...string) func() string {
		return func() string { return generator.pickText(literals...) }
	}
	makeFloat := func(maxExponent int, limits ...string) func() string {
		return func() string {
			scale := math.Pow10([]int{-15, 7, generator.IntN(2*maxExponent) - maxExponent}[generator.IntN(3)])
			random := strconv.FormatFloat((generator.Float64()*18-9)*scale, 'e', -1, 64)
			return generator.pickText(random, random, random, generator.pickText(limits...))
		}
	}
	members := []string{quoteText(generator.makeText(textFragments) + "x"), quoteText("y" + generator.makeText(textFragments) + `\`), "'1'"}
	const asText, asBytes = "CAST(%s AS CHAR)", "HEX(%s)"
	return []randomColumn{
		{"", "BIGINT", pickFrom("-9223372036854775808", "9223372036854775807", "'5'", "2.5e0"), asText},
		{"", "BIGINT UNSIGNED", pickFrom("18446744073709551615", "0", "0x41"), asText},
		{"", "BOOLEAN", pickFrom("TRUE", "FALSE", "-3"), asText},
		{"", "DECIMAL(65,30)", pickFrom("-"+strings.Repeat("9", 35)+"."+strings.Repeat("9", 30), "1e-30", "0", "1.5"), asText},
		{"", "FLOAT", makeFloat(37, "3.4028234663852886e38", "1e-45", "7.038531e-26", "0"), "%s + 0e0"},
		{"", "DOUBLE", makeFloat(300, "1.7976931348623157e308", "5e-324", "0"), "%s"},
		{"", "BIT(8)", pickFrom("45", "b'10000001'", "0", "39", "92"), "%s + 0"},
		{"", "BIT(64)", func() string { return strconv.FormatUint(generator.Uint64(), 10) }, "%s + 0"},
		{"", "YEAR", pickFrom("'0000'", "0", "'0'", "1901", "2155"), "%s + 0"},
		{"", "DATE", pickFrom("'0000-00-00'", "'0001-01-01'", "'9999-12-31'", "20240229"), asText},
		{"", "DATETIME(6)", pickFrom("'0000-00-00'", "'9999-12-31 23:59:59.999999'", "'2024-02-29 01:02:03.4'"), asText},
		{"", "TIMESTAMP(2)", pickFrom("'1970-01-01 00:00:01'", "'2038-01-19 03:14:07.99'"), asText},
		{"", "TIME(3)", pickFrom("'-838:59:59'", "'-00:00:00.001'", "'1:2'"), asText},
		{"", "VARCHAR(200)", generator.makeString, asBytes},
		{"", "CHAR(200) CHARACTER SET latin1", generator.makeString, asBytes},
		{"", "VARCHAR(2) CHARACTER SET latin1", pickFrom("'öß'", "'€'", "''"), asBytes},
		{"", "TEXT COLLATE utf8mb4_bin", pickFrom("'😀 '", generator.makeString()), asBytes},
		{"", "TINYTEXT CHARACTER SET utf8mb3", generator.makeString, asBytes},
		{"", "BINARY(4)", generator.makeBytes, asBytes},
		{"", "VARBINARY(4)", generator.makeBytes, asBytes},
		{"", "BLOB", generator.makeBytes, asBytes},
		{"", "ENUM(" + strings.Join(members, ",") + ")", pickFrom(members...), "CONCAT(%s + 0, %[1]s)"},
		{"", "SET(" + strings.Join(members, ",") + ")", pickFrom(append(members, "''", "7")...), "CONCAT(%s + 0, %[1]s)"},
		{"", "JSON", pickFrom(`'{"a\\"\\\\": [1, 1.0, -2.5e-15, 18446744073709551615, null]}'`, `'"\\u0000\\r\\n😀"'`, "'null'"), asText},
	}
}

// makeExpression returns an integer expression over the columns number and text, with at most depth levels of operators.
func (generator definitionGenerator) makeExpression(number, text string, depth int) string {
	if depth == 0 {
		return generator.pickText(number, number, "-2", "1", "NULL", "LENGTH("+text+")", "("+text+" > "+generator.makeString()+")",
			"("+text+` LIKE '%\_%')`, "("+text+" LIKE '%|%%' ESCAPE '|')", "LENGTH("+generator.makeBytes()+")", "(DATE '2024-01-02' = '2024-1-2')",
			"LENGTH(TRIM(LEADING 'a' FROM "+text+"))", "CHAR_LENGTH(N'ö')", "DAY('2024-01-31' + INTERVAL "+number+" DAY)")
	}
	expression := generator.pickText("($ + $)", "($ - $ * $)", "(- $)", "($ IS NULL)", "ISNULL($)", "($ IS NOT TRUE)", "(NOT $)", "(! $)", "($ = $)", "($ <=> $)",
		"($ OR $ AND $)", "($ XOR $)", "($ NOT BETWEEN $ AND 3)", "($ IN ($, 2))", "(($, 1) < ($, 2))", "COALESCE($, $)", "CASE WHEN $ THEN $ ELSE 3 END", "CAST($ AS SIGNED)")
	for strings.Contains(expression, "$") {
		expression = strings.Replace(expression, "$", generator.makeExpression(number, text, generator.IntN(depth)), 1)
	}
	return expression
}

func (generator definitionGenerator) makeTable(tableIndex int) randomTable {
	const columnCount, maxDepth = 10, 3
	number, text := generator.makeName("n"), generator.makeName("t")
	table := randomTable{
		name: generator.pickText(generator.makeName("t", tableIndex), quoteName(fmt.Sprintf("t%063d", tableIndex))),
		columns: []randomColumn{
			{number, "INT", func() string { return strconv.Itoa(generator.IntN(5)) }, "%s"}, {text, "VARCHAR(200)", generator.makeString, "HEX(%s)"},
		},
	}
	clauses := []string{"id INT" + generator.pickText("", " PRIMARY KEY"), number + " INT", text + " VARCHAR(200)"}
	for index := range columnCount {
		candidates := generator.listColumnTypes()
		column := candidates[generator.IntN(len(candidates))]
		column.name = generator.makeName("c", index)
		defaultClause := generator.pickText("", " DEFAULT "+column.makeLiteral(), " DEFAULT ("+column.makeLiteral()+")")
		table.columns, clauses = append(table.columns, column), append(clauses, column.name+" "+column.sqlType+defaultClause+" COMMENT "+generator.makeString())
	}
	table.columns = append(table.columns, randomColumn{"computed", "DOUBLE", func() string { return "DEFAULT" }, "%s"})
	clauses = append(clauses, "computed DOUBLE DEFAULT ("+generator.makeExpression(number, text, maxDepth)+")",
		fmt.Sprintf("%s CHECK (id %% 2 = 0 OR %s) %s", generator.pickText("", "CONSTRAINT "+generator.makeName("check")),
			generator.makeExpression(number, text, maxDepth), generator.pickText("", "", "NOT ENFORCED")),
		fmt.Sprintf("UNIQUE KEY %s ((id DIV 2), (%s + %s) DESC) COMMENT %s", generator.makeName("u"), number, generator.makeExpression(number, text, maxDepth), generator.makeString()),
		fmt.Sprintf("KEY (%s(3), %s DESC) COMMENT %s %s", text, number, generator.makeString(), generator.pickText("", "INVISIBLE")))
	table.definition = fmt.Sprintf("CREATE TABLE %s (%s) %s COMMENT %s", table.name, strings.Join(clauses, ", "),
		generator.pickText("", "CHARSET latin1", "COLLATE utf8mb4_general_ci"), generator.makeString())
	return table
}
