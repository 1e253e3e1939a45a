package differential

import (
	"fmt"
	"slices"
	"strings"
)

func qualifyColumns(table relation, alias string) (names scope) {
	for _, current := range table.columns {
		current.name = alias + "." + current.name
		names = append(names, current)
	}
	return names
}

func (generator *generator) pickSmallTable() relation {
	return generator.tables[generator.IntN(smallTableCount)]
}

// makeTable returns a table reference. Its first column is an integer.
func (generator *generator) makeTable(outer, preceding scope, depth int) (string, scope) {
	table, alias := generator.pickSmallTable(), generator.makeName("a")
	switch draw := generator.IntN(100); {
	case draw < 50 && len(generator.commonTables) > 0:
		table = pickOne(generator.Rand, generator.commonTables...)
	case draw < 8 && depth > 0 && len(preceding) > 0:
		// MySQL 8.4.2 returns wrong rows for a lateral table with these operators.
		for isValid := false; !isValid; {
			table = generator.makeQuery(slices.Concat(outer, preceding), depth-1)
			isValid = !slices.ContainsFunc([]string{"EXCEPT", "INTERSECT", "OFFSET", "GROUP BY"}, func(keyword string) bool { return strings.Contains(table.name, keyword) })
		}
		table.name = "LATERAL (" + table.name + ")"
	case draw < 22 && depth > 0:
		table = generator.makeQuery(nil, depth-1)
		table.name = "(" + table.name + ")"
	case draw < 40:
		if sources := preceding.selectColumns(func(candidate column) bool { return candidate.family == documents }); len(sources) > 0 {
			table.name = fmt.Sprintf("JSON_TABLE(%s, '%s' COLUMNS (ordinal FOR ORDINALITY, number INT %s, label VARCHAR(9) PATH '%s'))", sources[0].name,
				generator.pickFrom("$|$.c[*]|$[*]|$.*"), generator.pickFrom("PATH '$.c[1]'|EXISTS PATH '$.a'"), generator.pickFrom("$|$.a"))
			table.columns = []column{{name: "ordinal"}, {name: "number"}, {name: "label", columnType: columnType{family: texts}, isRepresentative: true}}
		}
	}
	return table.name + " " + alias, qualifyColumns(table, alias)
}

// makeCondition returns a predicate within the marks that execution.opaqueText replaces.
func (generator *generator) makeCondition(names scope, depth int) string {
	return "⟦" + generator.makePredicate(names, depth) + "⟧"
}

// makeLink returns a comparison of a column of inner with one of outer.
func (generator *generator) makeLink(outer, inner scope) string {
	compared := generator.pickColumn(inner)
	return fmt.Sprintf("⟦%s %s %s⟧", compared.name, generator.pickFrom("=|=|=|=|=|=|<=>|<|>="), generator.makeExpression(outer, generator.mixFamily(compared.family), generator.IntN(5)/4))
}

// makeSource returns FROM and WHERE.
func (generator *generator) makeSource(outer scope, depth int) (string, scope) {
	text, names := generator.makeTable(outer, nil, depth)
	for index := range pickOne(generator.Rand, 0, 0, 0, 1, 1, 2) * min(depth, 1) {
		operator, preceding := generator.pickFrom("JOIN|JOIN|LEFT JOIN|LEFT JOIN|RIGHT JOIN|STRAIGHT_JOIN"), names
		if operator == "RIGHT JOIN" {
			preceding = nil
		}
		table, joined := generator.makeTable(outer, preceding, depth)
		if generator.isDrawn(8) {
			nested, more := generator.makeTable(outer, nil, 0)
			table = fmt.Sprintf("(%s %s %s ON %s)", table, generator.pickFrom("JOIN|LEFT JOIN"), nested, generator.makeLink(joined, more))
			joined = slices.Concat(joined, more)
		}
		condition := "ON " + generator.makeLink(names, joined)
		switch draw := generator.IntN(100); {
		case draw < 30:
			condition += generator.pickFrom(" AND | AND | AND | OR ") + generator.makeCondition(slices.Concat(names, joined), depth-1)
		case draw < 40 && index == 0 && len(joined) == len(names) && names[0].definition != "" && joined[0].definition != "" && operator != "STRAIGHT_JOIN":
			condition = generator.pickFrom("USING (id)|USING (n)|USING (c0, N)")
		}
		text, names = fmt.Sprintf("%s %s %s %s", text, operator, table, condition), slices.Concat(names, joined)
	}
	var conjuncts []string
	if len(outer) > 0 && generator.isDrawn(65) {
		conjuncts = append(conjuncts, generator.makeLink(outer, names))
	}
	if generator.isDrawn(60) {
		conjuncts = append(conjuncts, generator.makeCondition(slices.Concat(outer, names), depth))
	}
	if len(conjuncts) > 0 {
		text += " WHERE " + strings.Join(conjuncts, " AND ")
	}
	return " FROM " + text, names
}

func (generator *generator) makeScalarSubquery(outer scope, group family, depth int) string {
	source, names := generator.makeSource(outer, depth)
	if aggregate := generator.makeAggregate(names, false); aggregate.family == group && !aggregate.isRepresentative {
		return "(SELECT " + aggregate.name + source + ")"
	}
	table, alias := generator.pickSmallTable(), generator.makeName("a")
	names = qualifyColumns(table, alias)
	condition := generator.makeCondition(slices.Concat(outer, names), 0) + " ORDER BY " + alias + generator.pickFrom(".id|.id DESC") + " LIMIT 1"
	if generator.isDrawn(30) {
		condition = alias + ".id = " + generator.makeExpression(outer, integers, 0)
	}
	return fmt.Sprintf("(SELECT %s FROM %s %s WHERE %s)", generator.makeExpression(names, group, 0), table.name, alias, condition)
}

func (generator *generator) makeSubqueryPredicate(outer scope, depth int) string {
	source, names := generator.makeSource(outer, depth)
	first, second := generator.pickColumn(names), generator.pickColumn(names)
	makeOperand := func(compared column) string {
		return generator.makeExpression(outer, generator.mixFamily(compared.family), 0)
	}
	switch generator.IntN(7) {
	case 0, 1:
		return generator.pickFrom("EXISTS|NOT EXISTS") + generator.pickFrom(" (SELECT 1| (SELECT *") + source + ")"
	case 2:
		return fmt.Sprintf("%s %s %s (SELECT %s%s)", makeOperand(first), generator.pickFrom("=|<>|<|>="), generator.pickFrom("ANY|ALL"), first.name, source)
	case 3:
		return fmt.Sprintf("(%s, %s) %s (SELECT %s, %s%s)", makeOperand(first), makeOperand(second), generator.pickFrom("IN|NOT IN"), first.name, second.name, source)
	case 4:
		return fmt.Sprintf("%s %s %s", makeOperand(first), generator.pickFrom(comparisonOperators), generator.makeScalarSubquery(outer, first.family, depth))
	}
	return fmt.Sprintf("%s %s (SELECT %s%s%s)", makeOperand(first), generator.pickFrom("IN|IN|NOT IN"), first.name, source,
		generator.pickFrom("||| GROUP BY "+first.name+" HAVING COUNT(*) > 1"))
}

// makeItems returns a select list, and the clauses that follow WHERE.
func (generator *generator) makeItems(names scope, depth int) (items []column, clauses string) {
	var uniqueKeys []string
	for _, current := range names {
		if strings.HasSuffix(current.name, ".id") {
			uniqueKeys = append(uniqueKeys, current.name)
		}
	}
	items = []column{names[0]}
	hasDerivedTable := slices.ContainsFunc(names, func(candidate column) bool { return candidate.definition == "" })
	switch draw := generator.IntN(100); {
	case draw < 30:
		items[0].name = "COUNT(*)"
		var keys []string
		for range generator.IntN(3) {
			key := generator.pickColumn(names)
			if generator.isDrawn(25) {
				key.name, key.definition = fmt.Sprintf("COALESCE(%s, %s)", key.name, generator.makeLiteral(generator.mixFamily(key.family))), ""
			}
			generator.markRepresentative(&key)
			alias := fmt.Sprint("x", len(items))
			if hasDerivedTable {
				// The alias may also name a column.
				alias = key.name
			}
			items, keys = append(items, key), append(keys, pickOne(generator.Rand, key.name, fmt.Sprint(len(items)+1), alias))
		}
		for range 1 + generator.IntN(2) {
			items = append(items, generator.makeAggregate(names, false))
		}
		if len(keys) > 0 {
			clauses = " GROUP BY " + strings.Join(keys, ", ")
		}
		if generator.isDrawn(10) {
			items = append(items, column{name: generator.pickFrom("RANK() OVER (ORDER BY COUNT(*) DESC)|MAX(COUNT(*)) OVER ()")})
		}
		if generator.isDrawn(40) {
			clauses += " HAVING " + generator.makeKeyPredicate(scope{{name: "x0"}, generator.makeAggregate(names, false)})
		}
	case draw < 45 && !hasDerivedTable:
		for range 1 + generator.IntN(2) {
			call := generator.makeWindowCall(names, strings.Join(uniqueKeys, ", "))
			// MySQL 8.4.2 takes MIN or MAX of the window's own sort key from one row of the frame, even if that has NULL.
			if argument, _, _ := strings.Cut(call.name[4:], ")"); call.name[0] != 'M' || !strings.Contains(call.name, "ORDER BY "+argument) {
				items = append(items, call)
			}
		}
	default:
		for range 1 + generator.IntN(2) {
			selected := pickOne(generator.Rand, names...)
			if group := generator.pickFamily(); selected.family == documents || generator.isDrawn(50) {
				selected = column{name: generator.makeExpression(names, group, depth), columnType: columnType{family: group}}
			}
			items = append(items, selected)
		}
	}
	return items, clauses
}

func formatItems(items []column) string {
	texts := make([]string, len(items))
	for index, selected := range items {
		texts[index] = fmt.Sprintf("%s AS x%d", selected.name, index)
	}
	return strings.Join(texts, ", ")
}

// makeQuery returns a relation whose name is the text of a query.
func (generator *generator) makeQuery(outer scope, depth int) relation {
	source, names := generator.makeSource(outer, depth)
	items, clauses := generator.makeItems(names, depth)
	keyword := generator.pickFrom("SELECT |SELECT |SELECT |SELECT |SELECT DISTINCT ")
	text, removesDuplicates := keyword+formatItems(items)+source+clauses, keyword != "SELECT "
	for generator.isDrawn(12) {
		source, names = generator.makeSource(outer, 0)
		operands := []column{names[0]}
		for _, selected := range items[1:] {
			operands = append(operands, column{name: generator.makeExpression(names, generator.mixFamily(selected.family), 0)})
		}
		operator := generator.pickFrom("UNION|UNION ALL|UNION ALL|INTERSECT|EXCEPT|EXCEPT ALL")
		text, removesDuplicates = fmt.Sprintf(generator.pickFrom("%s %s SELECT %s%s|(%s) %s (SELECT %s%s)"), text, operator, formatItems(operands), source), true
	}
	var order []string
	for _, index := range generator.Perm(len(items)) {
		if items[index].name, items[index].definition = fmt.Sprint("x", index), ""; index > 0 && removesDuplicates {
			generator.markRepresentative(&items[index])
		}
		order = append(order, generator.pickFrom(fmt.Sprint(index+1, "|x", index))+generator.pickFrom("|| DESC"))
	}
	if generator.isOrdered = generator.isDrawn(35); generator.isOrdered {
		text += " ORDER BY " + strings.Join(order, ", ") + generator.pickFrom("| LIMIT 1| LIMIT 5| LIMIT 3 OFFSET 2")
		for index := range items[1:] {
			generator.markRepresentative(&items[index+1])
		}
	}
	// The outermost query is the last to end.
	generator.representativeIndexes = nil
	for index, selected := range items {
		if selected.isRepresentative {
			generator.representativeIndexes = append(generator.representativeIndexes, index)
		}
	}
	return relation{text, items}
}

// makeLargeQuery returns a query that a cached plan, an estimate or a hash table may answer.
func (generator *generator) makeLargeQuery() string {
	names := qualifyColumns(generator.tables[smallTableCount], "large")
	condition := generator.makeList(1+generator.IntN(2), generator.pickFrom(" AND | AND | OR "), func() string { return "⟦" + generator.makeKeyPredicate(names) + "⟧" })
	key, direction := generator.pickColumn(names), generator.pickFrom("| DESC")
	order := fmt.Sprintf(" ORDER BY %slarge.id%s", generator.pickFrom("|"+key.name+direction+", |"+key.name+", "), direction)
	small := generator.pickSmallTable()
	smallNames := qualifyColumns(small, small.name)
	switch generator.IntN(6) {
	case 0:
		generator.representativeIndexes = []int{0, 1}
		return fmt.Sprintf(generator.pickFrom("SELECT MIN(%s)|SELECT MAX(%s)|SELECT MIN(%s), MAX(%[1]s)"), key.name) + " FROM large WHERE " + condition
	case 1:
		return fmt.Sprintf("SELECT COUNT(*), SUM(id), SUM(%s > %s), SUM(%[1]s > %[3]s) FROM large WHERE %s", key.name, generator.makeParameter(key), generator.makeParameter(key), condition)
	case 2:
		return fmt.Sprintf("SELECT %s.id, COUNT(large.id), SUM(large.n) FROM %[1]s %s large ON %s AND (%s) GROUP BY 1",
			small.name, generator.pickFrom("JOIN|LEFT JOIN"), generator.makeLink(smallNames, names), condition)
	case 3:
		condition = fmt.Sprintf("(%s) AND %s", condition, generator.makeSubqueryPredicate(names, 0))
	}
	generator.isOrdered = true
	return fmt.Sprintf("SELECT %s FROM large WHERE %s%s LIMIT %s", generator.pickFrom("*|id|id, "+key.name), condition, order, generator.addParameter("1|3|20|300"))
}

func (generator *generator) makeWrite() string {
	table, other := generator.tables[0], generator.tables[1+generator.IntN(2)]
	names, otherNames := qualifyColumns(table, table.name), qualifyColumns(other, other.name)
	// MySQL does not let a subquery read the table that is written.
	schema := *generator.schema
	schema.tables = slices.Concat([]relation{other}, schema.tables[1:])
	generator.schema, generator.writtenTables = &schema, []string{table.name, other.name}
	makeAssignment := func(visible scope) string {
		assigned := pickOne(generator.Rand, names[1:]...)
		return assigned.name + " = " + pickOne(generator.Rand, generator.addParameter(assigned.values), generator.makeExpression(visible, generator.mixFamily(assigned.family), 1))
	}
	rows := generator.makeList(1+generator.IntN(3), ", ", func() string { return generator.makeRow(table, generator.IntN(24)) })
	limit := generator.pickFrom("|| ORDER BY id DESC LIMIT 3| ORDER BY " + generator.pickColumn(names).name + ", id LIMIT 2")
	switch generator.IntN(9) {
	case 0:
		return fmt.Sprintf("%s INTO t0 VALUES %s", generator.pickFrom("INSERT|INSERT IGNORE|REPLACE"), rows)
	case 1:
		return fmt.Sprintf("INSERT INTO t0 VALUES %s %s, %s", rows,
			generator.pickFrom("ON DUPLICATE KEY UPDATE c0 = VALUES(c0)|AS new ON DUPLICATE KEY UPDATE n = t0.id + new.n"), makeAssignment(names))
	case 2:
		assigned := pickOne(generator.Rand, table.columns[1:]...)
		return fmt.Sprintf("%s INTO t0 (id, %s) SELECT id + 3, %s FROM %s WHERE %s", generator.pickFrom("INSERT IGNORE|REPLACE"), assigned.name,
			generator.makeExpression(otherNames, generator.mixFamily(assigned.family), 1), other.name, generator.makeCondition(otherNames, 1))
	case 3:
		return fmt.Sprintf("DELETE FROM t0 WHERE %s%s", generator.makeCondition(names, 1), limit)
	case 4:
		source := fmt.Sprintf(" FROM t0 %s %s ON %s WHERE %s", generator.pickFrom("JOIN|LEFT JOIN"), other.name,
			generator.makeLink(names, otherNames), generator.makeCondition(slices.Concat(otherNames, names), 0))
		if !strings.Contains(source, "SELECT") && generator.isDrawn(50) {
			return "DELETE t0, " + other.name + source
		}
		return "DELETE t0" + source
	case 5:
		return fmt.Sprintf("UPDATE t0 %s %s ON %[2]s.id = t0.n SET %s WHERE %s", generator.pickFrom("JOIN|LEFT JOIN"), other.name,
			makeAssignment(slices.Concat(otherNames, names)), generator.makeCondition(slices.Concat(otherNames, names), 1))
	}
	return fmt.Sprintf("UPDATE t0 SET %s WHERE %s%s", generator.makeList(1+generator.IntN(2), ", ", func() string { return makeAssignment(names) }),
		generator.makeCondition(names, 1), limit)
}

func (schema *schema) makeStatement(isMixed bool) statement {
	generator := &generator{schema: schema, statement: statement{isMixed: isMixed}}
	switch draw := schema.IntN(100); {
	case draw < 10:
		generator.text = generator.makeWrite()
	case draw < 25:
		generator.text = generator.makeLargeQuery()
	case draw < 32:
		common := generator.makeQuery(nil, 1)
		if generator.isDrawn(30) {
			common = relation{"SELECT id AS x0, 0 AS x1 FROM t0 WHERE id < 4 " + generator.pickFrom("UNION|UNION ALL") +
				" SELECT t1.id, x1 + 1 FROM common JOIN t1 ON t1.n = x0 WHERE x1 < 2", []column{{name: "x0"}, {name: "x1"}}}
		}
		generator.commonTables = []relation{{"common", common.columns}}
		generator.text = fmt.Sprintf("WITH RECURSIVE common AS (%s) %s", common.name, generator.makeQuery(nil, 1).name)
	default:
		generator.text = generator.makeQuery(nil, pickOne(schema.Rand, 1, 1, 2)).name
	}
	return generator.statement
}
