package query

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// maxJoinedTableCount is MySQL's limit.
const maxJoinedTableCount = 61

type joinKind string

const (
	innerJoin joinKind = ""
	outerJoin joinKind = "LeftOuter"
	semiJoin  joinKind = "Semi"
	antiJoin  joinKind = "Anti"
)

// joinGroup is sources that may be joined in any order that respects their dependencies.
type joinGroup struct {
	sources   []*source
	conjuncts []*predicate
	// keepsOrder is set by STRAIGHT_JOIN.
	keepsOrder bool
}

// source is an operand of a join. Exactly one of table, derived, group and rows is set.
type source struct {
	database, name string
	columns        []*column
	// slots are those that the source writes, and dependencies those that must be written before.
	slots, dependencies sql.ColSet

	table *sqltable.Table
	// storedRow is the slot with the *sqltable.StoredRow of a table that the statement changes, or 0.
	storedRow slot
	// ignoresGaps is as in sqltable.ReadOptions.
	ignoresGaps bool
	// listedBy is set if each row of the table is a value of that subquery.
	listedBy *membership
	// tableName is name without the alias, and privileges are those that the reference requires.
	tableName  string
	privileges []sql.PrivilegeType

	// addedVersions is nil except in a replay. It returns the rows that cascades have written.
	addedVersions *versionScan

	// zonedColumns is the result of bindZonedColumns.
	zonedColumns []zonedColumn

	derived *boundQuery
	// commonTable is nil unless derived is its query.
	commonTable *commonTable
	// requiresCache is set if every run of the enclosing subquery must see the same rows of derived.
	requiresCache bool
	// cacheOwner, unless nil, is the outermost subquery in whose run dependencies are constant. derived is evaluated once in each such run.
	cacheOwner *subquery
	// isMerged is set if MySQL merges derived into its query.
	isMerged bool
	// hasMergedCalls is set if derived is volatile and MySQL merges it into its query.
	hasMergedCalls bool
	// requiresReevaluation is set if every run of the enclosing subquery must evaluate derived again.
	requiresReevaluation bool
	// group is the inner side of a join whose kind is not innerJoin. Its conjuncts include the join's condition.
	group *joinGroup
	kind  joinKind
	rows  operator
	// position is set by planJoin.
	position joinPosition
}

func (table *source) hasName(name ast.TableName) bool {
	return strings.EqualFold(table.name, name.Name.String()) && (name.DbQualifier.IsEmpty() || strings.EqualFold(table.database, name.DbQualifier.String()))
}

// getVisibleColumns omits the row id of a table without a primary key, which is the last column.
func (table *source) getVisibleColumns() []*column {
	if last := len(table.columns) - 1; table.columns[last].HiddenSystem {
		return table.columns[:last:last]
	}
	return table.columns
}

func (group *joinGroup) getSlots() (slots sql.ColSet) {
	for _, member := range group.sources {
		slots.UnionWith(member.slots)
	}
	return slots
}

// getReferences returns the slots that the group reads, its own included.
func (group *joinGroup) getReferences() (slots sql.ColSet) {
	for _, member := range group.sources {
		if slots.UnionWith(member.dependencies); member.group != nil {
			slots.UnionWith(member.group.getReferences())
		}
	}
	for _, conjunct := range group.conjuncts {
		slots.UnionWith(conjunct.slots)
	}
	return slots
}

func (group *joinGroup) makeSource(kind joinKind) *source {
	slots := group.getSlots()
	return &source{group: group, kind: kind, slots: slots, dependencies: group.getReferences().Difference(slots)}
}

func concatenateNames(left, right tableNames) tableNames {
	for _, table := range right.tables {
		if slices.ContainsFunc(left.tables, func(other *source) bool {
			return strings.EqualFold(other.name, table.name) && strings.EqualFold(other.database, table.database)
		}) {
			checkError(sqlerror.DuplicateAlias.New("Not unique table/alias: '%s'", table.name))
		}
	}
	if len(left.tables)+len(right.tables) > maxJoinedTableCount {
		checkError(sqlerror.TooManyTables.New("Too many tables; a join may have %d", maxJoinedTableCount))
	}
	return tableNames{slices.Concat(left.columns, right.columns), slices.Concat(left.tables, right.tables)}
}

// bindTables adds a list of tables to group. preceding has the names that a lateral table sees.
func (binder *binder) bindTables(preceding scope, group *joinGroup, list ast.TableExprs) (names tableNames) {
	for _, element := range list {
		next := binder.bindTable(preceding, group, element)
		names, preceding.tableNames = concatenateNames(names, next), concatenateNames(preceding.tableNames, next)
	}
	return names
}

func (binder *binder) bindTable(preceding scope, group *joinGroup, syntax ast.TableExpr) tableNames {
	var created *source
	switch node := syntax.(type) {
	case *ast.ParenTableExpr:
		return binder.bindTables(preceding, group, node.Exprs)
	case *ast.JoinTableExpr:
		return binder.bindJoin(preceding, group, node)
	case *ast.JSONTableExpr:
		created = binder.bindJSONTable(&preceding, node)
	case *ast.AliasedTableExpr:
		created = binder.bindAliasedTable(preceding, node)
	default:
		checkError(sqlerror.NewNotSupported("the table expression %s", ast.String(syntax)))
	}
	binder.markMaterialized(created)
	binder.tableSlots = append(binder.tableSlots, getSlots(created.columns))
	return group.addTable(created)
}

func (group *joinGroup) addTable(table *source) tableNames {
	table.slots, group.sources = getSlots(table.columns).Union(table.slots), append(group.sources, table)
	return tableNames{table.getVisibleColumns(), []*source{table}}
}

func (binder *binder) bindAliasedTable(preceding scope, node *ast.AliasedTableExpr) *source {
	switch table := node.Expr.(type) {
	case ast.TableName:
		name := cmp.Or(node.As.String(), table.Name.String())
		if definition := preceding.commonTable.findDefinition(table); definition != nil {
			if sqlparse.GetAsOfExpression(node) != nil {
				checkError(sqlerror.NewNotSupported("AS OF on a common table expression"))
			}
			return binder.bindCommonTable(definition, name)
		}
		return binder.bindNamedTable(&ast.AliasedTableExpr{Expr: table, AsOf: node.AsOf, Auth: node.Auth}, name)
	case *ast.Subquery:
		parent := preceding.parent
		if node.Lateral {
			parent = &preceding
		}
		return binder.addUnroundedColumns(makeDerivedTable(binder.bindDerivedQuery(parent, preceding.commonTable, table.Select), node.As.String(), table.Columns))
	case *ast.ValuesStatement:
		return makeDerivedTable(binder.bindValues(preceding, table), node.As.String(), table.Columns)
	}
	panic(bindError{sqlerror.NewNotSupported("the table expression %s", ast.String(node))})
}

// bindNamedTable binds a stored table, a system table or a view.
func (binder *binder) bindNamedTable(syntax *ast.AliasedTableExpr, name string) *source {
	binder.evaluateAsOf(syntax)
	binder.views.qualifyTable(binder.ctx, syntax)
	table := requireValue(binder.BindTable(binder.ctx, syntax))
	created := &source{name: name, table: table.Stored}
	if table.View != nil {
		created = binder.bindView(table.View, name)
	}
	created.database, created.tableName, created.privileges = table.Database, table.Name, []sql.PrivilegeType{sql.PrivilegeType_Select}
	for _, description := range table.Columns {
		added := binder.addColumn(*description)
		added.Type = scalar.GetValueType(added.Type)
		setOrigin(added.Column, table.Name)
		added.Source, created.columns = name, append(created.columns, added)
	}
	if table.OpenRows != nil {
		created.rows = &engineScan{name: name, openRows: table.OpenRows, firstSlot: created.columns[0].slot}
	}
	created.zonedColumns = binder.bindZonedColumns(created)
	binder.views.hideLaterColumns(created)
	binder.tables = append(binder.tables, created)
	return created
}

// makeDerivedTable returns a table whose columns are the slots of the query's result.
func makeDerivedTable(query *boundQuery, name string, columnNames ast.Columns) *source {
	if len(columnNames) > 0 && len(columnNames) != len(query.outputs) {
		checkError(sqlerror.WrongColumnList.New("Table '%s' has %d columns and %d column names", name, len(query.outputs), len(columnNames)))
	}
	created, seenNames := &source{name: name, derived: query, dependencies: query.outerSlots}, map[string]bool{}
	for index, output := range query.outputs {
		description := &sql.Column{Name: output.Name, Type: output.Type, Nullable: output.Nullable, Source: name}
		if body, isBlock := query.body.(*block); isBlock && body.isGroupConcat(body.items[index].value) {
			description.Type = scalar.GetColumnType(output.Type)
		}
		if len(columnNames) > 0 {
			description.Name = columnNames[index].String()
		}
		if seenNames[strings.ToLower(description.Name)] {
			checkError(sqlerror.DuplicateColumn.New("Duplicate column name '%s'", description.Name))
		}
		seenNames[strings.ToLower(description.Name)] = true
		created.columns = append(created.columns, &column{description, output.slot, output.fieldName})
	}
	return created
}

func (binder *binder) bindJoin(preceding scope, group *joinGroup, join *ast.JoinTableExpr) tableNames {
	// The group of an outer join's inner side is nested.
	leftGroup, rightGroup, conditionGroup := group, group, &joinGroup{}
	isRightJoin := join.Join == ast.RightJoinStr || join.Join == ast.NaturalRightJoinStr
	switch join.Join {
	case ast.LeftJoinStr, ast.NaturalLeftJoinStr:
		rightGroup = conditionGroup
	case ast.RightJoinStr, ast.NaturalRightJoinStr:
		leftGroup = conditionGroup
	case ast.JoinStr, ast.NaturalJoinStr, ast.StraightJoinStr:
		conditionGroup, group.keepsOrder = group, group.keepsOrder || join.Join == ast.StraightJoinStr
	default:
		checkError(sqlerror.NewNotSupported("%s; write a UNION of two outer joins", strings.ToUpper(join.Join)))
	}
	left := binder.bindTable(preceding, leftGroup, join.LeftExpr)
	if !isRightJoin {
		preceding.tableNames = concatenateNames(preceding.tableNames, left)
	}
	right := binder.bindTable(preceding, rightGroup, join.RightExpr)
	preceding.tableNames = concatenateNames(left, right)
	if isRightJoin {
		left, right = right, left
	}
	conditionGroup.conjuncts = binder.appendConjuncts(conditionGroup.conjuncts, preceding.enterClause(onClause), join.Condition.On)
	if isNatural := strings.HasPrefix(join.Join, "natural"); isNatural || len(join.Condition.Using) > 0 {
		preceding.columns = binder.bindCommonColumns(conditionGroup, left, right, join.Condition.Using, isNatural)
	}
	if conditionGroup != group {
		group.sources = append(group.sources, conditionGroup.makeSource(outerJoin))
		for _, table := range right.tables {
			for _, extended := range table.columns {
				extended.Nullable = true
			}
		}
	}
	return preceding.tableNames
}

// bindCommonColumns adds the equalities of USING or NATURAL to group, and returns the expansion of *.
func (binder *binder) bindCommonColumns(group *joinGroup, outer, inner tableNames, using ast.Columns, isNatural bool) []*column {
	for _, candidate := range outer.columns {
		if name := ast.NewColIdent(candidate.Name); isNatural && len(inner.findCandidates(sqlparse.NewColumnName(name))) > 0 {
			using = append(using, name)
		}
	}
	var paired []*column
	for _, identifier := range using {
		name := sqlparse.NewColumnName(identifier)
		left, right := selectUnambiguous(outer.findCandidates(name), name, fromClause), selectUnambiguous(inner.findCandidates(name), name, fromClause)
		if left == nil || right == nil {
			checkError(sqlerror.UnknownColumn.New("Unknown column '%s' in '%s'", identifier, fromClause))
		}
		equality := makeComparison([]sql.Expression{left.makeField()}, ast.EqualStr, []sql.Expression{right.makeField()})
		paired, group.conjuncts = append(paired, left, right), binder.appendConjuncts(group.conjuncts, nil, equality)
	}
	isPaired := func(candidate *column) bool { return slices.Contains(paired, candidate) }
	common, outerRest := partitionSlice(outer.columns, isPaired)
	_, innerRest := partitionSlice(inner.columns, isPaired)
	return slices.Concat(common, outerRest, innerRest)
}

func partitionSlice[Element any](elements []Element, matches func(Element) bool) (matching, others []Element) {
	for _, element := range elements {
		if matches(element) {
			matching = append(matching, element)
		} else {
			others = append(others, element)
		}
	}
	return matching, others
}

// simplifyOuterJoins turns into inner joins the outer joins whose rows of NULLs a conjunct rejects.
func (group *joinGroup) simplifyOuterJoins() {
	for index := 0; index < len(group.sources); index++ {
		member := group.sources[index]
		if member.kind == outerJoin && slices.ContainsFunc(group.conjuncts, func(conjunct *predicate) bool {
			return slices.ContainsFunc(conjunct.operands, func(operand sql.Expression) bool { return member.slots.Contains(getFieldSlot(operand)) })
		}) {
			group.sources = slices.Replace(group.sources, index, index+1, member.group.sources...)
			group.conjuncts, index = append(group.conjuncts, member.group.conjuncts...), -1
		}
	}
}

// getFieldSlot returns 0 unless operand is a bare column.
func getFieldSlot(operand sql.Expression) slot {
	if field, isField := operand.(*expression.GetField); isField {
		return field.Id()
	}
	return 0
}
