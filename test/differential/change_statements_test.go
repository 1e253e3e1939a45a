package differential

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
)

// changeType is a column type with some of its literals, of which the first is a valid default.
type changeType struct{ name, literals string }

// changeTypes has families of types. Most changes stay in a family.
var changeTypes = [][]changeType{
	{
		{"int", "5|0|1|2|-1|100|70000"}, {"bigint", "5|1|2|3|3000000000"}, {"tinyint", "1|2|5|-7"}, {"int unsigned", "0|1|5|200"},
		{"decimal(12,2)", "1.50|2|5|-0.75"}, {"decimal(14,2)", "2.50|1|7"}, {"double", "0.5|5|2|-3.25"},
	},
	{
		{"varchar(8)", "''|'a'|'A'|'12'|'ä'|'abcdef'"}, {"varchar(36)", "'a'|'b'|'123e4567-e89b-12d3-a456-426614174000'"}, {"varchar(3)", "'b'|'a'|'5'"}, {"char(8)", "'a'|'B'|''"},
		{"varchar(500)", "'a'|REPEAT('w', 400)|REPEAT('x', 300)"}, {"varchar(40) collate utf8mb4_bin", "'A'|'a'|'b'"}, {"varchar(40) character set latin1", "'a'|'ä'|'7'"},
		{"varbinary(40)", "'a'|'b'|''"}, {"enum('a','b')", "'b'|'a'"}, {"enum('a','b','12')", "'a'|'12'"},
	},
	{{"datetime", "'2024-02-29 10:00:00'|'2001-01-01'"}, {"datetime(3)", "'2024-02-29 10:00:00.750'|'2001-01-01'"}, {"date", "'2024-02-29'|'2001-01-02'"}},
}

// changeColumn is a column of the table t in MySQL.
type changeColumn struct {
	name, typeName string
	isGenerated    bool
}

// changeGenerator draws statements on the table t.
type changeGenerator struct {
	*schema
	columns []changeColumn
}

func (generator *changeGenerator) pickColumn() changeColumn {
	return generator.columns[generator.IntN(len(generator.columns))]
}

func (generator *changeGenerator) pickName(prefix string, count int) string {
	return fmt.Sprint(prefix, generator.IntN(count))
}

func (generator *changeGenerator) pickOptional(percent int, text string) string {
	if generator.isDrawn(percent) {
		return text
	}
	return ""
}

// findFamily returns the family of a column, and the type in it that has the column's name and length, if any.
func (column changeColumn) findFamily() (family []changeType, own changeType) {
	for _, family := range changeTypes {
		for _, candidate := range family {
			if candidate.name == column.typeName || strings.HasPrefix(candidate.name, column.typeName+" c") {
				return family, candidate
			}
		}
	}
	return changeTypes[1], changeTypes[1][0]
}

func (generator *changeGenerator) pickValue(column changeColumn) string {
	if column.isGenerated || generator.isDrawn(3) {
		return "DEFAULT"
	}
	if column.name == "id" {
		return fmt.Sprint(1 + generator.IntN(100))
	}
	_, own := column.findFamily()
	return cmp.Or(generator.pickOptional(4, "NULL"), generator.pickFrom(own.literals))
}

// pickNumber returns an integer column, or one that does not exist.
func (generator *changeGenerator) pickNumber() string {
	for range 20 {
		if column := generator.pickColumn(); regexp.MustCompile("int|decimal|double").MatchString(column.typeName) {
			return column.name
		}
	}
	return "absent"
}

func (generator *changeGenerator) makeDefinition(family []changeType) string {
	if family == nil || generator.isDrawn(10) {
		family = changeTypes[generator.IntN(5)/2]
	}
	position := cmp.Or(generator.pickOptional(15, " FIRST"), generator.pickOptional(25, " AFTER "+generator.pickColumn().name))
	if generator.isDrawn(10) {
		return fmt.Sprintf("bigint AS (%s + %d) %s%s", generator.pickNumber(), generator.IntN(3), generator.pickFrom("VIRTUAL|STORED"), position)
	}
	chosen := family[generator.IntN(len(family))]
	literal, _, _ := strings.Cut(chosen.literals, "|")
	return chosen.name + generator.pickOptional(35, " NOT NULL") + generator.pickOptional(60, " DEFAULT "+literal) + generator.pickOptional(10, " COMMENT 'c'") + position
}

func (generator *changeGenerator) makeKeyParts() string {
	first, second := generator.pickColumn().name, generator.pickColumn().name
	if first == second || generator.isDrawn(50) {
		return "(" + first + ")"
	}
	return "(" + first + ", " + second + generator.pickOptional(20, " DESC") + ")"
}

func (generator *changeGenerator) makeClause() string {
	column, newName := generator.pickColumn(), generator.pickName("c", 30)
	family, own := column.findFamily()
	switch generator.IntN(20) {
	case 0, 1, 2:
		return "ADD COLUMN " + newName + " " + generator.makeDefinition(nil) + generator.pickOptional(30, ", ADD INDEX ("+newName+")")
	case 3, 4, 5:
		if column.name != "id" {
			return "DROP COLUMN " + column.name
		}
	case 6:
		return "RENAME COLUMN " + strings.Replace(column.name, "id", "absent", 1) + " TO " + newName
	case 7:
		return "CHANGE " + strings.Replace(column.name, "id", "absent", 1) + " " + newName + " " + generator.makeDefinition(family)
	case 8:
		return "ALTER COLUMN " + column.name + " SET DEFAULT " + strings.Split(own.literals, "|")[0]
	case 9, 10:
		return "ADD " + generator.pickFrom("UNIQUE|INDEX|INDEX") + generator.pickName(" i", 4) + generator.makeKeyParts() + generator.pickName(", COMMENT 't", 9) + "'"
	case 11:
		return fmt.Sprintf("ADD CONSTRAINT %s CHECK (%s <> %d)%s", generator.pickName("k", 2), generator.pickNumber(), 2+generator.IntN(4), generator.pickOptional(20, " NOT ENFORCED"))
	case 12:
		return generator.pickFrom("DROP CHECK k0|DROP CONSTRAINT k1|DROP CONSTRAINT i0|DROP INDEX i1|ALTER CHECK k0 ENFORCED|ALTER CHECK k1 NOT ENFORCED")
	case 13:
		return "DROP PRIMARY KEY, ADD PRIMARY KEY " + generator.pickFrom("(id)|(id DESC)|("+column.name+", id)|"+generator.makeKeyParts())
	case 14:
		return generator.pickFrom("FORCE|CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_bin|CONVERT TO CHARACTER SET utf8mb4|DEFAULT CHARSET = latin1|ADD PRIMARY KEY (id)")
	}
	return "MODIFY " + column.name + " " + generator.makeDefinition(family)
}

// clauseSeparator marks a statement with two independent clauses, either of which may cause its error.
const clauseSeparator = " , "

func (generator *changeGenerator) makeChange() string {
	return "ALTER TABLE t " + generator.makeClause() + generator.pickOptional(30, clauseSeparator+generator.makeClause())
}

func (generator *changeGenerator) makeWrite() string {
	var values []string
	for _, column := range generator.columns {
		values = append(values, generator.pickValue(column))
	}
	column := generator.pickColumn()
	row, assignment := " INTO t VALUES ("+strings.Join(values, ", ")+")", column.name+" = "+generator.pickValue(column)
	switch generator.IntN(10) {
	case 0, 1, 2:
		return fmt.Sprintf("UPDATE t SET %s WHERE CONCAT(id) LIKE '%d%%'", assignment, generator.IntN(10))
	case 3:
		return fmt.Sprintf("DELETE FROM t WHERE CONCAT(id) LIKE '%d%%'", generator.IntN(10))
	case 4:
		return "REPLACE" + row
	}
	return "INSERT" + row
}
