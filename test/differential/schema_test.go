package differential

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// family is the types that match each other.
type family int

const (
	integers family = iota
	texts
	decimals
	datetimes
	doubles
	times
	binaries
	enums
	documents
	familyCount
)

// columnType gives literals that a column stores, and others with which it is only compared.
type columnType struct {
	family           family
	definition       string
	values, operands string
}

const (
	plainTexts    = "''|'a'|'A'|'ä'|'ab'|'AB'|'a b'|'a_b'|'abc'|'abd'|'b'|'B'|'z'|'é'|'E'|'0'|'10'|'9'|'€'"
	paddedTexts   = plainTexts + "|' '|'a '|'a  '|'AB '|'a\x01'"
	expandedTexts = plainTexts + "|'ß'|'ss'|'SSa'|'ßb'|'st'|'ﬁ'|'fi'|'…'|'...'|'㎏'|'kg'|'a\x01b'"
)

var columnTypes = []columnType{
	{integers, "INT", "-200|-1|0|1|2|3|4|5|7|10|200|40000", "6|2147483648|-2147483649"},
	{integers, "TINYINT", "-128|-1|0|1|2|127", "-129|128|1000"},
	{integers, "MEDIUMINT UNSIGNED", "0|1|2|255|256|16777215", "-1|16777216"},
	{integers, "BIGINT", "-9223372036854775807|-1|0|3|9007199254740992|9007199254740993|9223372036854775807", "9223372036854775806"},
	{integers, "BIGINT UNSIGNED", "0|7|9007199254740992|9007199254740993|18446744073709551614|18446744073709551615", "-1|9223372036854775807"},
	{decimals, "DECIMAL(5,2)", "-999.99|-0.01|0.00|0.01|1.00|1.23|1.24|2.50|999.99", "1.234|1.235|1000.0|0.001"},
	{decimals, "DECIMAL(30,10)", "-99999999999.9999999999|-1.0|0.0|0.0000000001|2.5|3.0", "0.00000000005|2.0"},
	{doubles, "DOUBLE", "-1234.5e0|-0.125e0|0e0|0.25e0|1e0|2.5e0|123456789e0", "0.2e0|1e30|-1e-30"},
	{doubles, "FLOAT", "-1024.5e0|-0.25e0|0e0|0.5e0|1e0|4096e0", "0.1e0|0.50000001e0"},
	{datetimes, "DATE", "'1000-01-01'|'1969-12-31'|'1970-01-01'|'2024-01-31'|'2024-02-29'|'2024-12-30'", "'2024-02-29 12:00:00'|'2024-02-28'"},
	{datetimes, "DATETIME", "'1999-12-31 23:59:59'|'2000-01-01 00:00:00'|'2000-01-01 00:00:01'|'2024-02-29 00:00:00'", "'2000-01-01 00:00:00.4'|'2000-01-01'"},
	{datetimes, "DATETIME(6)", "'1969-12-31 23:59:59.999999'|'1970-01-01 00:00:00'|'2024-02-29 01:02:03.000004'", "'2024-02-29'|'2024-02-29 01:02:03'"},
	{times, "TIME", "'-100:00:00'|'-00:00:01'|'00:00:00'|'09:00:00'|'23:59:59'|'100:00:00'", "'10:00:00'"},
	{times, "TIME(3)", "'00:00:00'|'09:00:00.5'|'09:00:00'|'12:30:00.125'", "'10:00:00'"},
	{texts, "VARCHAR(8)", expandedTexts + "|'a '|'e\u0301'", "'ABC'|'b '|'sz'"},
	{texts, "VARCHAR(8)", plainTexts, "'abcdefghij'|'aa'"},
	{texts, "VARCHAR(8) COLLATE utf8mb4_bin", paddedTexts, "'aa'|'😀'"},
	{texts, "VARCHAR(8) COLLATE utf8mb4_general_ci", paddedTexts, "'Á'"},
	{texts, "CHAR(8) COLLATE utf8mb4_unicode_ci", expandedTexts, "'ABC'|'b '|'sz'"},
	{binaries, "VARBINARY(5)", "''|'\\0'|'\\0\\0'|'a'|'a\\0'|'7'|'10'|'é'", "'A'"},
	{enums, "ENUM('z','a','m','10')", "'z'|'a'|'m'|'10'", "'b'"},
	{enums, "SET('b','a','c')", "''|'a'|'b'|'b,a'|'b,a,c'", "'a,b'"},
	{documents, "JSON", `'{"a": 1, "b": "x"}'|'{"a": 7, "c": [1, 2]}'|'{"a": null}'|'[1, "a", 2.5]'|'[]'|'{"a": "ab"}'`, `'{}'`},
}

// relation is a table, or a derived table, under the name by which a statement sees it.
type relation struct {
	name    string
	columns []column
}

type column struct {
	name string
	columnType
	// isRepresentative is set for a value that stands for several equal ones, such as 'a' for 'a' and 'A'.
	isRepresentative bool
}

// schema has the tables t0, t1 and t2, and large, whose rows are too many for a path to go unestimated.
// All have the same column names. The types in a column have one family, and those of text one collation.
type schema struct {
	// idStep is the distance between the ids of the first rows.
	idStep int
	*rand.Rand
	tables []relation
}

const (
	smallTableCount = 3
	largeRowCount   = 600
)

func pickOne[Value any](random *rand.Rand, values ...Value) Value {
	return values[random.IntN(len(values))]
}

func (schema *schema) pickFrom(alternatives string) string {
	return pickOne(schema.Rand, strings.Split(alternatives, "|")...)
}

func (schema *schema) isDrawn(percent int) bool { return schema.IntN(100) < percent }

func (schema *schema) pickType(group family) columnType {
	return pickOne(schema.Rand, slices.DeleteFunc(slices.Clone(columnTypes), func(candidate columnType) bool { return candidate.family != group })...)
}

func newSchema(seed uint64) *schema {
	created := &schema{Rand: rand.New(rand.NewPCG(seed, 0))}
	textType := created.pickType(texts)
	families := []family{texts, decimals, datetimes, family(seed % uint64(familyCount)), family(created.IntN(int(familyCount)))}
	for _, name := range []string{"t0", "t1", "t2", "large"} {
		table := relation{name, []column{{name: "id", columnType: columnTypes[0]}, {name: "n", columnType: columnTypes[0]}}}
		for index, group := range families {
			added := column{name: fmt.Sprint("c", index), columnType: created.pickType(group)}
			if group == texts {
				added.columnType = textType
			}
			table.columns = append(table.columns, added)
		}
		created.tables = append(created.tables, table)
	}
	return created
}

func (schema *schema) pickValue(stored column) string {
	if schema.isDrawn(12) {
		return "NULL"
	}
	return schema.pickFrom(stored.values)
}

func (schema *schema) makeRow(table relation, id int) string {
	values := []string{fmt.Sprint(id)}
	for _, stored := range table.columns[1:] {
		if first, _, _ := strings.Cut(stored.values, "|"); table.name == "large" && schema.isDrawn(50) {
			values = append(values, first)
		} else {
			values = append(values, schema.pickValue(stored))
		}
	}
	return "(" + strings.Join(values, ", ") + ")"
}

// indexedExpressions also occur in functionTemplates.
var indexedExpressions = []string{"(LOWER(c0))", "(LEFT(c0, 2))", "(ABS(n))", "(n / 3)", "(YEAR(c2))", "(DATE(c2))", "(ROUND(c1, 1))"}

func (schema *schema) makeIndex(table relation) string {
	var parts []string
	for _, index := range schema.Perm(len(table.columns))[:1+schema.IntN(3)] {
		switch part := table.columns[index]; {
		case part.family == documents || schema.isDrawn(10):
			parts = append(parts, indexedExpressions[index])
		case part.family == texts || part.family == binaries:
			parts = append(parts, part.name+schema.pickFrom("||(1)|(2)")+schema.pickFrom("|| DESC"))
		default:
			parts = append(parts, part.name+schema.pickFrom("|| DESC"))
		}
	}
	return "ADD INDEX (" + strings.Join(parts, ", ") + ")"
}

// makeSetup writes rows both before and after the indexes are built. Only those statements start with ALTER.
func (schema *schema) makeSetup() (statements []string) {
	for _, table := range schema.tables {
		var definitions, rows, indexes []string
		for _, stored := range table.columns[1:] {
			definitions = append(definitions, stored.name+" "+stored.definition)
		}
		rowCount := pickOne(schema.Rand, 2, 5, 12, 12, 20, 20)
		if table.name == "large" {
			rowCount = largeRowCount
		}
		for _, id := range schema.Perm(rowCount) {
			rows = append(rows, schema.makeRow(table, id*schema.idStep))
		}
		for range 4 {
			indexes = append(indexes, schema.makeIndex(table))
		}
		statements = append(statements,
			fmt.Sprintf("CREATE TABLE %s (id INT NOT NULL, %s, %s)", table.name, strings.Join(definitions, ", "),
				schema.pickFrom("PRIMARY KEY (id)|PRIMARY KEY (id)|PRIMARY KEY (id DESC)|UNIQUE KEY (id)")),
			fmt.Sprintf("INSERT INTO %s VALUES %s", table.name, strings.Join(rows[:rowCount*3/4], ", ")),
			fmt.Sprintf("ALTER TABLE %s %s", table.name, strings.Join(indexes, ", ")),
			fmt.Sprintf("INSERT INTO %s VALUES %s", table.name, strings.Join(rows[rowCount*3/4:], ", ")))
	}
	return statements
}
