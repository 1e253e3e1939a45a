package differential

import (
	"fmt"
	"slices"
	"strings"
)

// generator writes one statement.
type generator struct {
	*schema
	statement
	nameCount int
	// commonTables are the visible common table expressions.
	commonTables []relation
}

// statement is a text in which «N» is a parameter with one of the values parameters[N].
type statement struct {
	text       string
	parameters []string
	// isMixed is set if operands may have other types than their operators expect.
	isMixed, isOrdered bool
	// representativeIndexes lists the result columns whose values stand for several equal strings.
	representativeIndexes []int
	// writtenTables is nil for a query.
	writtenTables []string
}

// scope is the columns that an expression may read, under their qualified names.
type scope []column

// placeholders are the letters that stand for an expression of each family in a template, after a $.
const placeholders = "isdtfhbej"

// functionTemplates lists calls by the family of their result.
var functionTemplates = map[family][]string{
	integers: {
		"($i + $i)", "($i - $i)", "($i * $i)", "($i DIV $i)", "($i % $i)", "(-$i)", "($i--1)", "ABS($i)", "SIGN($d)", "($i & $i)", "($i >> 1)", "FLOOR($d)", "CEIL($d)",
		"($i + $i * $i)", "($i - $i - $i)", "CHAR_LENGTH($s)", "LENGTH($s)", "LOCATE($s, $s)", "STRCMP($s, $s)", "FIELD($s, $s, $s)", "ASCII($s)", "YEAR($t)", "MONTH($t)",
		"DAYOFWEEK($t)", "WEEK($t, 3)", "DATEDIFF($t, $t)", "TIMESTAMPDIFF(HOUR, $t, $t)", "EXTRACT(DAY FROM $t)", "HOUR($h)", "CAST($d AS SIGNED)", "JSON_LENGTH($j)",
	},
	texts: {
		"CONCAT($s, $s)", "CONCAT_WS('-', $s, $s)", "LOWER($s)", "UPPER($s)", "LEFT($s, 2)", "RIGHT($s, 1)", "SUBSTRING($s, 2)", "TRIM($s)", "REPLACE($s, 'a', $s)",
		"LPAD($s, 3, 'x')", "REVERSE($s)", "SUBSTRING_INDEX($s, ' ', 1)", "DATE_FORMAT($t, '%Y-%m')", "DATE_FORMAT($t, '%y-%M')",
	},
	decimals:  {"($d + $d)", "($d - $i)", "($d * $d)", "($i / 3)", "($d / $d)", "ROUND($d, 1)", "TRUNCATE($d, 1)", "ABS($d)", "CAST($i AS DECIMAL(30,2))"},
	datetimes: {"DATE($t)", "(CAST($t AS DATETIME) + INTERVAL 1 MONTH)", "DATE_SUB(DATE($t), INTERVAL 36 HOUR)", "LAST_DAY($t)", "CAST($t AS DATETIME(3))"},
	doubles:   {"($f + $f)", "($f * 2)", "ABS($f)", "FLOOR($f)", "POW($f, 1)"},
	times:     {"CAST($h AS TIME)", "TIME(CAST($t AS DATETIME))"},
	binaries:  {"CAST($s AS BINARY)", "CAST(LEFT($b, 1) AS BINARY)"},
	documents: {"JSON_EXTRACT($j, '$.a')", "JSON_EXTRACT($j, '$[0]')", "JSON_OBJECT('k', $i)", "JSON_ARRAY($i, $s)"},
}

func (generator *generator) makeName(prefix string) string {
	generator.nameCount++
	return fmt.Sprint(prefix, generator.nameCount)
}

func (generator *generator) makeList(count int, separator string, makeElement func() string) string {
	elements := make([]string, count)
	for index := range elements {
		elements[index] = makeElement()
	}
	return strings.Join(elements, separator)
}

// mixFamily returns group, or in a mixed statement sometimes another family.
func (generator *generator) mixFamily(group family) family {
	if generator.isMixed && generator.isDrawn(35) {
		return generator.pickFamily()
	}
	return group
}

// pickFamily omits JSON, whose arrays and objects MySQL does not sort.
func (generator *generator) pickFamily() family {
	return pickOne(generator.Rand, generator.tables[0].columns...).family % documents
}

func (names scope) selectColumns(matches func(column) bool) scope {
	return slices.DeleteFunc(slices.Clone(names), func(candidate column) bool { return candidate.isRepresentative || !matches(candidate) })
}

// pickColumn returns a column that can be sorted. The columns of the innermost query are the likeliest.
func (generator *generator) pickColumn(names scope) column {
	candidates := names.selectColumns(func(candidate column) bool { return candidate.family != documents })
	return candidates[max(generator.IntN(len(candidates)), generator.IntN(len(candidates))*generator.IntN(2))]
}

func (generator *generator) makeLiteral(group family) string {
	literal := generator.pickFrom(generator.pickType(group).values)
	switch {
	case generator.isDrawn(4):
		return "NULL"
	case group == integers:
		return generator.pickFrom(columnTypes[0].values)
	case group == datetimes:
		return fmt.Sprintf("CAST(%s AS %s)", literal, generator.pickFrom("DATE|DATETIME|DATETIME(6)"))
	case group == times || group == binaries || group == documents:
		return fmt.Sprintf("CAST(%s AS %s)", literal, map[family]string{times: "TIME", binaries: "BINARY", documents: "JSON"}[group])
	}
	return literal
}

// makeParameter returns a value with which an application would compare a column.
func (generator *generator) makeParameter(compared column) string {
	if group := generator.mixFamily(compared.family); group != compared.family || compared.values == "" {
		compared.columnType = generator.pickType(group)
	}
	return generator.addParameter(compared.values + "|" + compared.values + "|" + compared.operands + "|NULL")
}

func (generator *generator) addParameter(values string) string {
	generator.parameters = append(generator.parameters, values)
	return fmt.Sprintf("«%d»", len(generator.parameters)-1)
}

func (generator *generator) expandTemplate(names scope, template string, depth int) string {
	var expanded strings.Builder
	for index := 0; index < len(template); index++ {
		if group := strings.IndexByte(placeholders, template[min(index+1, len(template)-1)]); template[index] == '$' && group >= 0 {
			expanded.WriteString(generator.makeExpression(names, generator.mixFamily(family(group)), depth))
			index++
		} else {
			expanded.WriteByte(template[index])
		}
	}
	return expanded.String()
}

func (generator *generator) makeExpression(names scope, group family, depth int) string {
	if depth <= 0 || generator.isDrawn(45) {
		if candidates := names.selectColumns(func(candidate column) bool { return candidate.family == group }); len(candidates) > 0 && generator.isDrawn(85) {
			return pickOne(generator.Rand, candidates...).name
		}
		return generator.makeLiteral(group)
	}
	template := generator.pickFrom("COALESCE($, $)|IFNULL($, $)|IF(?, $, $)|CASE WHEN ? THEN $ ELSE $ END|CASE WHEN ? THEN $ END")
	switch draw := generator.IntN(100); {
	case draw < 60 && len(functionTemplates[group]) > 0:
		return generator.expandTemplate(names, pickOne(generator.Rand, functionTemplates[group]...), depth-1)
	case draw < 68:
		return generator.makeScalarSubquery(names, group, depth-1)
	case draw < 74 && group == integers:
		return "(" + generator.makePredicate(names, depth-1) + ")"
	case draw < 82 && group != documents:
		template = generator.pickFrom("NULLIF($, $)|GREATEST($, $)|LEAST($, $)|CASE $ WHEN $ THEN $ END")
	}
	before, after, hasCondition := strings.Cut(strings.ReplaceAll(template, "$", "$"+placeholders[group:group+1]), "?")
	if !hasCondition {
		return generator.expandTemplate(names, before, depth-1)
	}
	return before + generator.makePredicate(names, depth-1) + generator.expandTemplate(names, after, depth-1)
}

const comparisonOperators = "=|=|=|<|<=|>|>=|<>|<=>"

// makeKeyPredicate returns a predicate that a key may answer.
func (generator *generator) makeKeyPredicate(names scope) string {
	first, second := generator.pickColumn(names), generator.pickColumn(names)
	makeValue := func() string { return generator.makeParameter(first) }
	makePair := func() string { return fmt.Sprintf("(%s, %s)", makeValue(), generator.makeParameter(second)) }
	switch generator.IntN(14) {
	case 0:
		return first.name + generator.pickFrom(" IS NULL| IS NOT NULL")
	case 1, 2:
		if first.family == times {
			// Unlike for =, MySQL compares a TIME with the strings of a list as text, unless they are literals and it is a column.
			makeValue = func() string {
				return fmt.Sprintf("CAST(%s AS TIME)", generator.pickFrom("'00:00:00'|'09:00:00'|'23:59:59'"))
			}
		}
		return fmt.Sprintf("%s %s (%s)", first.name, generator.pickFrom("IN|IN|NOT IN"), generator.makeList(pickOne(generator.Rand, 1, 2, 3, 10), ", ", makeValue))
	case 3:
		return fmt.Sprintf("%s %s %s AND %s", first.name, generator.pickFrom("BETWEEN|BETWEEN|NOT BETWEEN"), makeValue(), makeValue())
	case 4:
		return fmt.Sprintf("%s %s %s", makeValue(), generator.pickFrom(comparisonOperators), first.name)
	case 5:
		return fmt.Sprintf("%s(%s, %s) %s %s", generator.pickFrom("||ROW"), first.name, second.name, generator.pickFrom(comparisonOperators), makePair())
	case 6:
		// MySQL converts the rows of such a list to the types of the columns, with loss, and on some plans gives NULL
		// for any row with a NULL. The result then differs from that of the equalities by which its manual defines IN.
		if first.values == "" || second.values == "" {
			break
		}
		makePair = func() string {
			return fmt.Sprintf("(%s, %s)", generator.pickFrom(first.values), generator.pickFrom(second.values))
		}
		return fmt.Sprintf("((%s, %s) %s (%s) AND %[1]s IS NOT NULL AND %[2]s IS NOT NULL)", first.name, second.name, generator.pickFrom("IN|NOT IN"), generator.makeList(2, ", ", makePair))
	case 7, 8:
		if first.family == texts {
			return first.name + generator.pickFrom(" LIKE | LIKE | NOT LIKE ") + generator.addParameter(`'a%'|'AB%'|'a_'|'%b'|'a\_%'|'abc'|'s%'|'a %'|'%'`)
		}
	case 9:
		if table, _, _ := strings.Cut(first.name, "."); first.definition != "" {
			indexed := strings.NewReplacer("(c", "("+table+".c", "(n", "("+table+".n").Replace(pickOne(generator.Rand, indexedExpressions...))
			values := "0|1|2|0.3333|1.2|2024|2000"
			if strings.Contains(indexed, "c0") {
				values = plainTexts
			} else if strings.Contains(indexed, "DATE") {
				values = "'2024-02-29'|'2000-01-01'"
			}
			return fmt.Sprintf("%s %s %s", indexed, generator.pickFrom(comparisonOperators), generator.pickFrom(values))
		}
	}
	return fmt.Sprintf("%s %s %s", first.name, generator.pickFrom(comparisonOperators), makeValue())
}

func (generator *generator) makePredicate(names scope, depth int) string {
	makeOperand := func() string { return generator.makePredicate(names, depth-1) }
	switch draw := generator.IntN(100); {
	case depth > 0 && draw < 25:
		return "(" + generator.makeList(2, generator.pickFrom(" AND | AND | OR | OR | XOR "), makeOperand) + ")"
	case depth > 0 && draw < 28:
		return fmt.Sprintf("(%s OR NOT %s AND %s)", makeOperand(), makeOperand(), makeOperand())
	case depth > 0 && draw < 34:
		return fmt.Sprintf(generator.pickFrom("(NOT (%s))|(%s) IS TRUE|(%s) IS NOT FALSE|(%s) IS UNKNOWN"), makeOperand())
	case depth > 0 && draw < 52:
		return generator.makeSubqueryPredicate(names, depth-1)
	case draw < 80:
		return generator.makeKeyPredicate(names)
	}
	group := generator.pickFamily()
	template := generator.pickFrom("$ = $|$ = $|$ < $|$ >= $|$ <> $|$ <=> $|$ BETWEEN $ AND $|$ IN ($, $)|$ NOT IN ($, $)|$ IS NULL")
	return generator.expandTemplate(names, strings.ReplaceAll(template, "$", "$"+placeholders[group:group+1]), depth)
}

// makeAggregate returns an aggregate whose value does not depend on the order of rows.
func (generator *generator) makeAggregate(names scope, isWindow bool) column {
	distinct, argument := generator.pickFrom("|||DISTINCT "), generator.pickColumn(names)
	if isWindow {
		distinct = ""
	}
	result := column{columnType: columnType{family: integers}}
	switch draw := generator.IntN(100); {
	case draw < 15:
		result.name = "COUNT(*)"
	case draw < 30:
		result.name = fmt.Sprintf("COUNT(%s%s)", distinct, argument.name)
	case draw < 40:
		result.name, result.family = fmt.Sprintf("SUM(%s)", generator.makeKeyPredicate(names)), decimals
	case draw < 75 && (argument.family == integers || argument.family == decimals) && (argument.definition != "" || !generator.isMixed):
		operand := fmt.Sprintf(generator.pickFrom("%s|%s|%s * 2.5|COALESCE(%s, 1)"), argument.name)
		result.name, result.family = fmt.Sprintf("%s(%s%s)", generator.pickFrom("SUM|SUM|AVG"), distinct, operand), decimals
	case draw < 80 && argument.family == integers && argument.definition != "":
		result.name = fmt.Sprintf("%s(%s)", generator.pickFrom("BIT_AND|BIT_OR|BIT_XOR"), argument.name)
	case draw < 86 && !isWindow && argument.definition != "" && argument.family != texts:
		result.name = fmt.Sprintf("GROUP_CONCAT(%s%s ORDER BY %[2]s%s)", distinct, argument.name, generator.pickFrom("| DESC| SEPARATOR '; '"))
		result.family, result.isRepresentative = texts, true
	default:
		result.name, result.family = fmt.Sprintf("%s(%s)", generator.pickFrom("MIN|MAX"), argument.name), argument.family
		generator.markRepresentative(&result)
	}
	return result
}

func (generator *generator) markRepresentative(result *column) {
	if result.family == texts || result.family == enums || generator.isMixed && result.definition == "" {
		result.isRepresentative = true
	}
}

// makeWindowCall is given keys that order the rows totally.
func (generator *generator) makeWindowCall(names scope, uniqueKeys string) column {
	result, argument := column{columnType: columnType{family: integers}}, generator.pickColumn(names)
	key := generator.pickColumn(names)
	partition := generator.pickFrom("|PARTITION BY " + generator.pickColumn(names).name)
	order := " ORDER BY " + key.name + generator.pickFrom("| DESC")
	frame := generator.pickFrom("UNBOUNDED PRECEDING|2 PRECEDING|BETWEEN 1 PRECEDING AND 1 FOLLOWING|BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING|" +
		"BETWEEN 3 PRECEDING AND 1 PRECEDING|BETWEEN 1 FOLLOWING AND 2 FOLLOWING|CURRENT ROW")
	switch generator.IntN(7) {
	case 0:
		result.name = generator.pickFrom("RANK()|DENSE_RANK()|FLOOR(PERCENT_RANK() * 1024)|FLOOR(CUME_DIST() * 1024)")
	case 1:
		result.name, order = generator.pickFrom("ROW_NUMBER()|NTILE(2)|NTILE(5)"), order+", "+uniqueKeys
	case 2:
		result.name = fmt.Sprintf(generator.pickFrom("LAG(%s)|LEAD(%s, 2)|LAG(%s, 1, %[1]s)|FIRST_VALUE(%s)|LAST_VALUE(%s)|NTH_VALUE(%s, 2)"), argument.name)
		result.family, order = argument.family, order+", "+uniqueKeys+generator.pickFrom("| ROWS "+frame)
	case 3:
		result, order = generator.makeAggregate(names, true), order+", "+uniqueKeys+" ROWS "+frame
	case 4:
		if result = generator.makeAggregate(names, true); key.definition == "INT" || strings.HasPrefix(key.definition, "DECIMAL") {
			order += " RANGE " + frame
		} else if strings.HasPrefix(key.definition, "DATE") {
			order += " RANGE INTERVAL 30 DAY PRECEDING"
		}
	default:
		result, order = generator.makeAggregate(names, true), generator.pickFrom("|"+order+"|"+order+", "+argument.name)
	}
	result.name = strings.Replace(result.name+"#", "() * 1024)#", "()# * 1024)", 1)
	result.name = strings.Replace(result.name, "#", " OVER ("+partition+order+")", 1)
	return result
}
