package replication

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"
)

// columnType is a type and a source of its literals.
type columnType struct {
	declaration string
	makeLiteral func() string
}

type valueGenerator struct{ *rand.Rand }

func (generator valueGenerator) pickText(texts ...string) string {
	return texts[generator.IntN(len(texts))]
}

// pickLength returns a bound in half of its calls.
func (generator valueGenerator) pickLength(maxLength int) int {
	return []int{0, maxLength, generator.IntN(maxLength + 1), generator.IntN(min(maxLength, 20) + 1)}[generator.IntN(4)]
}

func (generator valueGenerator) makeText(alphabet string, maxLength int) string {
	characters := []rune(alphabet)
	text := make([]rune, generator.pickLength(maxLength))
	for index := range text {
		text[index] = characters[generator.IntN(len(characters))]
	}
	return string(text)
}

func (generator valueGenerator) listTypes() (types []columnType) {
	addType := func(makeLiteral func() string, format string, arguments ...any) {
		types = append(types, columnType{fmt.Sprintf(format, arguments...), makeLiteral})
	}
	makeBits := func(bitCount int) uint64 {
		return []uint64{0, math.MaxUint64, 1 << 63, math.MaxInt64, generator.Uint64()}[generator.IntN(5)] >> (64 - bitCount)
	}
	for index, name := range []string{"TINYINT", "SMALLINT", "MEDIUMINT", "INT", "BIGINT"} {
		bitCount := []int{8, 16, 24, 32, 64}[index]
		addType(func() string { return fmt.Sprint(int64(makeBits(64)) >> (64 - bitCount)) }, "%s", name)
		addType(func() string { return fmt.Sprint(makeBits(bitCount)) }, "%s UNSIGNED", name)
	}
	addType(func() string { return generator.pickText("TRUE", "FALSE") }, "BOOLEAN")
	for _, bitCount := range []int{1, 8, 9, 33, 64} {
		addType(func() string { return fmt.Sprint(makeBits(bitCount)) }, "BIT(%d)", bitCount)
	}
	for _, name := range []string{"FLOAT", "DOUBLE", "FLOAT(9,2)", "DOUBLE UNSIGNED"} {
		addType(func() string { return fmt.Sprintf("%e", generator.ExpFloat64()*math.Pow10(generator.IntN(20)-15)) }, "%s", name)
	}
	addType(func() string { return generator.pickText("-1.7976931348623157e308", "5e-324", "0", "-2.5") }, "DOUBLE")
	for _, digits := range [][2]int{{1, 0}, {5, 5}, {9, 0}, {10, 2}, {18, 9}, {19, 4}, {30, 10}, {38, 7}, {65, 30}, {65, 0}} {
		addType(func() string { return generator.makeDecimal(digits[0], digits[1]) }, "DECIMAL(%d,%d)", digits[0], digits[1])
	}
	addType(func() string { return generator.pickText("0", "1901", "2155", "2024") }, "YEAR")
	addType(func() string { return generator.makeInstant(time.DateOnly, 1, 9999) }, "DATE")
	for digitCount := range 7 {
		layout := strings.TrimSuffix(time.DateTime+"."+strings.Repeat("0", digitCount), ".")
		addType(func() string { return generator.makeInstant(layout, 1, 9999) }, "DATETIME(%d)", digitCount)
		addType(func() string { return generator.makeInstant(layout, 1971, 2037) }, "TIMESTAMP(%d)", digitCount)
		addType(func() string { return generator.makeDuration(digitCount) }, "TIME(%d)", digitCount)
	}
	const unicode = "a ZßÉ€中😀"
	for _, text := range []struct {
		declaration, alphabet string
		maxLength             int
	}{
		{"CHAR(5)", unicode, 5}, {"CHAR(255)", unicode, 255}, {"VARCHAR(63)", unicode, 63}, {"VARCHAR(64) COLLATE utf8mb4_bin", unicode, 64}, {"VARCHAR(2000)", unicode, 2000},
		{"TINYTEXT", unicode, 63}, {"TEXT", unicode, 2000}, {"MEDIUMTEXT", unicode, 30000}, {"LONGTEXT", unicode, 300},
		{"CHAR(9) CHARSET latin1", "a é€ÿ", 9}, {"VARCHAR(255) CHARSET latin1", "a é€ÿ", 255}, {"TEXT CHARSET latin1", "a é€ÿ", 300},
		{"VARCHAR(9) CHARSET ascii", "a Z", 9}, {"CHAR(100) CHARSET utf8mb3", "a é中", 100},
	} {
		addType(func() string { return "'" + generator.makeText(text.alphabet, text.maxLength) + "'" }, "%s", text.declaration)
	}
	for declaration, maxLength := range iterateBinaryTypes {
		addType(func() string { return fmt.Sprintf("x'%x'", generator.makeText("\x00\x01 a\x7f", maxLength)) }, "%s", declaration)
	}
	for _, count := range []int{2, 300} {
		addType(func() string { return fmt.Sprint(1 + generator.pickLength(count-1)) }, "ENUM(%s)", listMembers(count))
	}
	for _, count := range []int{3, 9, 24, 33, 64} {
		addType(func() string { return fmt.Sprint(makeBits(count)) }, "SET(%s)", listMembers(count))
	}
	addType(func() string { return generator.pickText("'é0'", "'é1'") }, "ENUM(%s) CHARSET latin1", listMembers(2))
	for range 4 {
		addType(func() string { return "JSON_EXTRACT(JSON_ARRAY(" + generator.makeJSON(3) + "), '$[0]')" }, "JSON")
	}
	return types
}

func iterateBinaryTypes(yield func(declaration string, maxLength int) bool) {
	_ = yield("BINARY(4)", 4) && yield("VARBINARY(255)", 255) && yield("VARBINARY(256)", 256) && yield("TINYBLOB", 255) &&
		yield("BLOB", 65535) && yield("MEDIUMBLOB", 70000) && yield("LONGBLOB", 300)
}

func listMembers(count int) string {
	members := make([]string, count)
	for index := range members {
		members[index] = fmt.Sprintf("'é%d'", index)
	}
	return strings.Join(members, ",")
}

func (generator valueGenerator) makeDecimal(precision, scale int) string {
	return generator.pickText("", "-") + "0" + generator.makeText("0189", precision-scale) + strings.TrimSuffix("."+generator.makeText("0189", scale), ".")
}

func (generator valueGenerator) makeInstant(layout string, minYear, maxYear int) string {
	if generator.IntN(10) == 0 {
		return "'0000-00-00'"
	}
	start := time.Date(minYear+generator.pickLength(maxYear-minYear), time.January, 1, 0, 0, 0, 0, time.UTC)
	return "'" + start.Add(time.Duration(generator.Int64N(int64(365*24*time.Hour)))).Format(layout) + "'"
}

func (generator valueGenerator) makeDuration(digitCount int) string {
	fraction := strings.TrimSuffix("."+generator.makeText("0159", digitCount), ".")
	return fmt.Sprintf("'%s%d:%02d:%02d%s'", generator.pickText("", "-"), generator.pickLength(837), generator.pickLength(59), 1+generator.pickLength(58), fraction)
}

// makeJSON returns an argument of JSON_ARRAY.
func (generator valueGenerator) makeJSON(depth int) string {
	var arguments []string
	switch kind := generator.IntN(4); {
	case depth == 0 || kind < 2:
		return generator.pickText(
			"NULL", "TRUE", "FALSE", "0", "-1", "32767", "32768", "-32769", "2147483648", "-9223372036854775808", "18446744073709551615",
			"CAST(7 AS UNSIGNED)", "CAST(70000 AS UNSIGNED)", "1e0", "-2.5e-300", "1.50", "-0.001", "12345678901234567890.123456789012", "''", "'é😀\"\\\\'",
			"REPEAT('x', 200)", "REPEAT('y', 66000)", "DATE '2020-01-02'", "CAST('-23:02:03.5' AS TIME(1))", "CAST('0999-01-02 03:04:05.000006' AS DATETIME(6))")
	case kind == 2:
		for range generator.IntN(5) {
			arguments = append(arguments, generator.makeJSON(depth-1))
		}
		return "JSON_ARRAY(" + strings.Join(arguments, ", ") + ")"
	}
	for _, key := range []string{"'b'", "'aa'", "''", "'é'", "'a'"}[generator.IntN(6):] {
		arguments = append(arguments, key, generator.makeJSON(depth-1))
	}
	return "JSON_OBJECT(" + strings.Join(arguments, ", ") + ")"
}

// listStatements creates tables that have every type between them, and inserts, updates and deletes their rows one at a time.
func (generator valueGenerator) listStatements(rowCount int) (statements []string) {
	const columnsPerTable = 13
	types := generator.listTypes()
	generator.Shuffle(len(types), func(left, right int) { types[left], types[right] = types[right], types[left] })
	keys := []string{", PRIMARY KEY (id)", ", PRIMARY KEY (code(2), id)", ", UNIQUE KEY (id)", ", doubled BIGINT AS (id * 2) VIRTUAL, tripled BIGINT AS (id * 3) STORED, PRIMARY KEY (id), KEY ((id + 1))", ""}
	for tableIndex := 0; len(types) > 0; tableIndex++ {
		columns := types[:min(columnsPerTable, len(types))]
		types = types[len(columns):]
		definition := fmt.Sprintf("CREATE TABLE t%d (id INT NOT NULL, code VARCHAR(4) NOT NULL", tableIndex)
		for columnIndex, column := range columns {
			definition += fmt.Sprintf(", c%d %s", columnIndex, column.declaration)
		}
		statements = append(statements, definition+keys[tableIndex%len(keys)]+")")
		makeAssignments := func(code string) string {
			assignments := "code = " + code
			for columnIndex, column := range columns {
				if literal := column.makeLiteral(); generator.IntN(8) > 0 {
					assignments += fmt.Sprintf(", c%d = %s", columnIndex, literal)
				}
			}
			return assignments
		}
		for id := range rowCount {
			statements = append(statements, fmt.Sprintf("INSERT INTO t%d SET id = %d, %s", tableIndex, id, makeAssignments("'abc'")),
				fmt.Sprintf("UPDATE t%d SET %s WHERE id = %d", tableIndex, makeAssignments("'abd'"), id))
		}
		statements = append(statements, fmt.Sprintf("DELETE FROM t%d WHERE id = 0", tableIndex))
	}
	return statements
}
