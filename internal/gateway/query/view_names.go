package query

// The canonical form of a view's query states what each name resolved to when the view was defined, so that no later
// change of a table gives the name another meaning. It depends only on the text and on the column names of the sources:
//
//   - A column has the alias of its table, which no other visible table shares. So a missing column is an error.
//   - * is expanded, USING and NATURAL become ON, and an expression that names a column has an alias.
//   - A table of the view's database has no qualifier, so a restored copy reads its own tables.
//
// A name that does not resolve to one column stays as written, for the binder to resolve or reject.

import (
	"context"
	"hash/fnv"
	"slices"
	"strconv"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// qualifier changes the syntax tree of one view to the canonical form. It reports errors as a binder does.
type qualifier struct {
	ctx      context.Context
	database string
	// listColumnNames is given a table or a view.
	listColumnNames func(database, name string) []string
	// commonTableColumns has the common tables that the query has used so far.
	commonTableColumns map[*ast.CommonTableExpr][]string
	expandedCount      int
	aliasUses          map[*ast.Select]*aliasUses
}

func newQualifier(ctx context.Context, view *pb.View, listColumnNames func(database, name string) []string) *qualifier {
	return &qualifier{
		ctx: ctx, database: view.Database, listColumnNames: listColumnNames,
		commonTableColumns: map[*ast.CommonTableExpr][]string{}, aliasUses: map[*ast.Select]*aliasUses{},
	}
}

// qualifiedColumn is a column of the table with the canonical alias.
type qualifiedColumn struct{ alias, name string }

func (column qualifiedColumn) makeSyntax() *ast.ColName {
	return &ast.ColName{Qualifier: ast.TableName{Name: ast.NewTableIdent(column.alias)}, Name: ast.NewColIdent(makeValidName(column.name))}
}

func (column qualifiedColumn) isNamedBy(syntax ast.Expr) bool {
	name, isName := removeParentheses(syntax).(*ast.ColName)
	return isName && name.Qualifier.Name.String() == column.alias && name.Name.EqualString(makeValidName(column.name))
}

// makeValidName replaces a name, such as the text of a long expression, that cannot be written as a column's.
func makeValidName(name string) string {
	if isValidColumnName(name) {
		return name
	}
	return "Name_exp_" + hashName(name)
}

func hashName(name string) string {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(strings.ToLower(name)))
	return strconv.FormatUint(hash.Sum64(), 16)
}

func isValidColumnName(name string) bool {
	return sqlparse.CheckIdentifier(name) == nil && !strings.HasSuffix(name, " ")
}

// qualifiedTable is an element of FROM. database and name are as the query writes them.
type qualifiedTable struct {
	database, name, alias string
	columns               []qualifiedColumn
}

func (table qualifiedTable) hasName(name ast.TableName) bool {
	return (&source{database: table.database, name: table.name}).hasName(name)
}

// qualifiedNames corresponds to tableNames.
type qualifiedNames struct {
	columns []qualifiedColumn
	tables  []qualifiedTable
}

func (names qualifiedNames) appendNames(other qualifiedNames) qualifiedNames {
	return qualifiedNames{slices.Concat(names.columns, other.columns), slices.Concat(names.tables, other.tables)}
}

func (names qualifiedNames) findCandidates(name *ast.ColName) []qualifiedColumn {
	columns := names.columns
	if !name.Qualifier.IsEmpty() {
		columns = nil
		for _, table := range names.tables {
			if table.hasName(name.Qualifier) {
				columns = append(columns, table.columns...)
			}
		}
	}
	return selectElements(columns, func(column qualifiedColumn) bool { return strings.EqualFold(column.name, name.Name.String()) })
}

func selectElements[Element any](elements []Element, matches func(Element) bool) (matching []Element) {
	for _, element := range elements {
		if matches(element) {
			matching = append(matching, element)
		}
	}
	return matching
}

// qualifiedBlock is one SELECT, or the result of a set operation.
type qualifiedBlock struct {
	// aliases has the lowercase canonical aliases of the tables.
	aliases   map[string]bool
	items     []*item
	keys      ast.GroupBy
	aliasUses *aliasUses
}

func (block *qualifiedBlock) findItems(name *ast.ColName) []*item {
	return selectElements(block.items, func(selected *item) bool { return name.Qualifier.IsEmpty() && name.Name.EqualString(selected.name) })
}

// qualifiedScope corresponds to scope.
type qualifiedScope struct {
	parent      *qualifiedScope
	commonTable *qualifiedCommonTable
	block       *qualifiedBlock
	qualifiedNames
	clause        clause
	isInAggregate bool
}

func (names qualifiedScope) enterClause(next clause) *qualifiedScope {
	names.clause = next
	return &names
}

// qualifiedCommonTable corresponds to commonTable.
type qualifiedCommonTable struct {
	syntax         *ast.CommonTableExpr
	previous       *qualifiedCommonTable
	parent         *qualifiedScope
	mayBeRecursive bool
}

func (definition *qualifiedCommonTable) findDefinition(name ast.TableName) *qualifiedCommonTable {
	for definition != nil && !(&commonTable{syntax: definition.syntax}).hasName(name) {
		definition = definition.previous
	}
	return definition
}

// resultUse is how the enclosing query uses a result.
type resultUse int

const (
	// resultNamed results have columns that another query can name.
	resultNamed resultUse = iota
	resultUnnamed
	resultTested
)

// qualifyQuery returns the names of the result's columns as the query writes them.
// reportNames, unless nil, receives them before the later operands of a set operation are qualified.
func (qualifier *qualifier) qualifyQuery(parent *qualifiedScope, visible *qualifiedCommonTable, syntax ast.SelectStatement, use resultUse, reportNames func([]string)) (columnNames []string) {
	checkError(qualifier.ctx.Err())
	names := qualifiedScope{parent: parent, commonTable: visible, block: &qualifiedBlock{aliases: map[string]bool{}, aliasUses: qualifier.getAliasUses(syntax)}, clause: fromClause}
	switch node := syntax.(type) {
	case *ast.ParenSelect:
		return qualifier.qualifyQuery(parent, visible, node.Select, use, reportNames)
	case *ast.SetOp:
		names.defineCommonTables(node.With)
		columnNames = qualifier.qualifyQuery(parent, names.commonTable, node.Left, resultNamed, reportNames)
		qualifier.qualifyQuery(parent, names.commonTable, node.Right, resultUnnamed, nil)
		for _, name := range columnNames {
			names.block.items = append(names.block.items, &item{name: name})
		}
		qualifier.qualifyOrder(names.enterClause(orderClause), node.OrderBy)
		node.With = qualifier.removeUnusedTables(node.With)
	case *ast.Select:
		names.defineCommonTables(node.With)
		names.qualifiedNames = qualifier.qualifyTables(names, node.From)
		if columnNames = qualifier.qualifyBlock(names, node, use); reportNames != nil {
			reportNames(columnNames)
		}
		node.With = qualifier.removeUnusedTables(node.With)
	default:
		checkError(sqlerror.NewNotSupported("the query %s", ast.String(syntax)))
	}
	return columnNames
}

func (names *qualifiedScope) defineCommonTables(with *ast.With) {
	for index := 0; with != nil && index < len(with.Ctes); index++ {
		names.commonTable = &qualifiedCommonTable{with.Ctes[index], names.commonTable, names.parent, with.Recursive}
	}
}

func (qualifier *qualifier) removeUnusedTables(with *ast.With) *ast.With {
	if with == nil {
		return nil
	}
	if with.Ctes = selectElements(with.Ctes, func(syntax *ast.CommonTableExpr) bool { return qualifier.commonTableColumns[syntax] != nil }); len(with.Ctes) == 0 {
		return nil
	}
	return with
}

func (qualifier *qualifier) qualifyBlock(names qualifiedScope, syntax *ast.Select, use resultUse) (columnNames []string) {
	hasNameUses := len(syntax.GroupBy)+len(syntax.OrderBy)+len(syntax.Window) > 0 || syntax.Having != nil
	if use == resultTested && !hasNameUses && !syntax.QueryOpts.Distinct && len(syntax.SelectExprs) == 1 && isBareStar(syntax.SelectExprs[0]) {
		syntax.SelectExprs[0] = &ast.AliasedExpr{Expr: makeIntegerLiteral(1)}
	}
	written := qualifier.expandStars(names, syntax)
	for _, selected := range written {
		qualifier.qualifyExpression(names.enterClause(selectClause), selected.Expr)
	}
	for index, selected := range names.block.items {
		aliased, name := syntax.SelectExprs[index].(*ast.AliasedExpr), makeValidName(selected.name)
		column, isColumn := removeParentheses(aliased.Expr).(*ast.ColName)
		// A subquery of the select list can name an earlier item.
		if mayBeNamed := use == resultNamed || hasNameUses || len(syntax.SelectExprs) > 1; !aliased.As.IsEmpty() || mayBeNamed && (!isColumn || column.Name.String() != name) {
			aliased.As = ast.NewColIdent(name)
		}
		columnNames = append(columnNames, selected.name)
	}
	qualifier.qualifyExpression(names.enterClause(whereClause), syntax.Where)
	qualifier.qualifyGroupKeys(names.enterClause(groupClause), syntax.GroupBy)
	qualifier.qualifyExpression(names.enterClause(havingClause), syntax.Having)
	qualifier.qualifyExpression(names.enterClause(orderClause), syntax.Window)
	qualifier.qualifyOrder(names.enterClause(orderClause), syntax.OrderBy)
	return columnNames
}

// expandStars sets the items of the block, and returns those that the query has written.
func (qualifier *qualifier) expandStars(names qualifiedScope, syntax *ast.Select) (written []*ast.AliasedExpr) {
	var expanded ast.SelectExprs
	addItem := func(name string, aliased *ast.AliasedExpr) {
		expanded, names.block.items = append(expanded, aliased), append(names.block.items, &item{name: name, syntax: aliased.Expr})
	}
	for _, element := range syntax.SelectExprs {
		switch element := element.(type) {
		case *ast.AliasedExpr:
			addItem(getItemName(element), element)
			written = append(written, element)
		case *ast.StarExpr:
			columns := names.columns
			if index := slices.IndexFunc(names.tables, func(table qualifiedTable) bool { return table.hasName(element.TableName) }); index >= 0 {
				columns = names.tables[index].columns
			} else if !element.TableName.IsEmpty() || len(columns) == 0 {
				checkError(sqlerror.UnknownTable.New("Unknown table '%s'", element.TableName.Name))
			}
			if qualifier.expandedCount += len(columns); qualifier.expandedCount > maxViewBytes/len("`t`.`c`, ") {
				checkError(sqlerror.NewNotSupported("a view whose query has more than %d bytes after the expansion of *", maxViewBytes))
			}
			for _, column := range columns {
				addItem(column.name, &ast.AliasedExpr{Expr: column.makeSyntax()})
			}
		default:
			checkError(sqlerror.NewNotSupported("%s in a select list", ast.String(element)))
		}
	}
	syntax.SelectExprs = expanded
	return written
}

// qualifyGroupKeys replaces an alias with its position, because a later column of that name would take precedence.
func (qualifier *qualifier) qualifyGroupKeys(names *qualifiedScope, keys ast.GroupBy) {
	block := names.block
	for index, key := range keys {
		name, isName := removeParentheses(key).(*ast.ColName)
		if !isName || len(block.findItems(name)) == 0 || names.groupsByColumn(name) {
			qualifier.qualifyExpression(names, key)
		} else if named := block.findItems(name); len(named) == 1 {
			keys[index] = makeIntegerLiteral(slices.Index(block.items, named[0]) + 1)
		} else {
			block.aliasUses.addReference(name, true)
		}
		resolved := keys[index]
		if literal, isLiteral := removeParentheses(resolved).(*ast.SQLVal); isLiteral && literal.Type == ast.IntVal {
			if position, _ := strconv.Atoi(string(literal.Val)); 0 < position && position <= len(block.items) {
				resolved = block.items[position-1].syntax
			}
		}
		block.keys = append(block.keys, resolved)
	}
}

// groupsByColumn corresponds to hasUniqueColumn. It is also true for a column of USING that each item with its name selects.
func (names *qualifiedScope) groupsByColumn(name *ast.ColName) bool {
	candidates := names.findCandidates(name)
	return len(candidates) == 1 && (len(names.findAllCandidates(name)) <= 1 ||
		!slices.ContainsFunc(names.block.findItems(name), func(selected *item) bool { return !candidates[0].isNamedBy(selected.syntax) }))
}

// findAllCandidates is findCandidates with both columns of USING, which ON leaves visible.
func (names *qualifiedScope) findAllCandidates(name *ast.ColName) []qualifiedColumn {
	var all qualifiedNames
	for _, table := range names.tables {
		all.columns = append(all.columns, table.columns...)
	}
	return all.findCandidates(name)
}

func (qualifier *qualifier) qualifyOrder(names *qualifiedScope, order ast.OrderBy) {
	for _, key := range order {
		qualifier.qualifyItemOrExpression(names, key.Expr)
	}
}

// qualifyItemOrExpression is for a position in which a bare name is that of an item, if there is one.
func (qualifier *qualifier) qualifyItemOrExpression(names *qualifiedScope, syntax ast.Expr) {
	if name, isName := removeParentheses(syntax).(*ast.ColName); isName && len(names.block.findItems(name)) > 0 {
		names.block.aliasUses.addReference(name, false)
	} else {
		qualifier.qualifyExpression(names, syntax)
	}
}

func (qualifier *qualifier) qualifyExpression(names *qualifiedScope, syntax ast.SQLNode) {
	checkError(sqlparse.Walk(func(node ast.SQLNode) (bool, error) {
		switch node := node.(type) {
		case *ast.ColName:
			names.qualifyColumn(node)
			return false, qualifier.ctx.Err()
		case *ast.ExistsExpr:
			qualifier.qualifyQuery(names, names.commonTable, node.Subquery.Select, resultTested, nil)
			return false, nil
		case *ast.Subquery:
			qualifier.qualifyQuery(names, names.commonTable, node.Select, resultUnnamed, nil)
			return false, nil
		case *ast.FuncExpr:
			if node.Name.EqualString("grouping") && names.clause != selectClause {
				for _, argument := range getArguments(node.Exprs) {
					qualifier.qualifyItemOrExpression(names, argument)
				}
				return false, nil
			}
		}
		if !names.isInAggregate && isAggregateCall(node) {
			inner := *names
			inner.isInAggregate = true
			qualifier.qualifyExpression(&inner, node)
			return false, nil
		}
		return true, nil
	}, syntax))
}

func isAggregateCall(node ast.SQLNode) bool {
	call, isCall := node.(*ast.FuncExpr)
	_, isConcatenation := node.(*ast.GroupConcatExpr)
	return isConcatenation || isCall && call.Over == nil && slices.Contains(aggregateNames, call.Name.Lowered())
}

// qualifyColumn follows the rules of resolveColumn.
func (names *qualifiedScope) qualifyColumn(name *ast.ColName) {
	for current := names; current != nil; current = current.parent {
		candidates, items := current.findCandidates(name), current.block.findItems(name)
		seesItems := current.clause == groupClause || current.clause == havingClause || current.clause == orderClause || current.clause == selectClause && current != names
		if len(candidates) == 0 && (len(items) == 0 || !seesItems) {
			continue
		}
		prefersItems := current.prefersItems(names, candidates, seesItems && len(items) > 0)
		if prefersItems && name.Qualifier.IsEmpty() {
			candidates = current.selectHavingCandidates(name, candidates, items)
		}
		if len(candidates) == 1 {
			name.Qualifier = ast.TableName{Name: ast.NewTableIdent(candidates[0].alias)}
		} else if len(candidates) == 0 && len(items) > 0 {
			current.block.aliasUses.addReference(name, !prefersItems || current != names)
		}
		break
	}
	name.Name = ast.NewColIdent(makeValidName(name.Name.String()))
}

// prefersItems reports whether findInScope calls findInResult for a name that is written in origin.
func (names *qualifiedScope) prefersItems(origin *qualifiedScope, candidates []qualifiedColumn, namesItem bool) bool {
	isInHaving := names.clause == havingClause && !names.isInAggregate
	if origin.clause == havingClause && !origin.isInAggregate {
		return isInHaving || namesItem
	}
	isGrouped, isSelected := len(names.block.keys) > 0, false
	for index := 0; isInHaving && index < len(names.block.items); index++ {
		syntax := names.block.items[index].syntax
		isGrouped = isGrouped || hasOwnAggregate(syntax)
		isSelected = isSelected || slices.ContainsFunc(candidates, func(column qualifiedColumn) bool { return column.isNamedBy(syntax) })
	}
	return isInHaving && isGrouped && !isSelected && !origin.isInAggregate
}

// hasOwnAggregate ignores subqueries.
func hasOwnAggregate(syntax ast.Expr) (isFound bool) {
	_ = sqlparse.Walk(func(node ast.SQLNode) (bool, error) {
		_, isSubquery := node.(*ast.Subquery)
		isFound = isFound || isAggregateCall(node)
		return !isSubquery, nil
	}, syntax)
	return isFound
}

// selectHavingCandidates prefers the keys of GROUP BY to the items that have the name, and those to other selected columns.
func (names *qualifiedScope) selectHavingCandidates(name *ast.ColName, candidates []qualifiedColumn, items []*item) []qualifiedColumn {
	isKey := func(column qualifiedColumn) bool { return slices.ContainsFunc(names.block.keys, column.isNamedBy) }
	if keys := selectElements(candidates, isKey); len(keys) > 0 {
		return keys
	}
	if len(items) == 0 {
		items = names.block.items
	} else if candidates = names.findAllCandidates(name); slices.ContainsFunc(items, func(selected *item) bool {
		return !slices.ContainsFunc(candidates, func(column qualifiedColumn) bool { return column.isNamedBy(selected.syntax) })
	}) {
		if slices.ContainsFunc(candidates, isKey) {
			checkError(sqlerror.NewNotSupported("HAVING on %s in a view, where it is both an alias and a column of USING; rename the alias", formatName(name)))
		}
		return nil
	}
	return selectElements(candidates, func(column qualifiedColumn) bool {
		return slices.ContainsFunc(items, func(selected *item) bool { return column.isNamedBy(selected.syntax) })
	})
}
