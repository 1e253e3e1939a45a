package query

// These functions give the FROM clauses of a view the canonical form that view_names.go describes.

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// qualifyTables corresponds to bindTables.
func (qualifier *qualifier) qualifyTables(preceding qualifiedScope, list ast.TableExprs) (names qualifiedNames) {
	for _, element := range list {
		next := qualifier.qualifyTable(preceding, element)
		names, preceding.qualifiedNames = names.appendNames(next), preceding.appendNames(next)
	}
	return names
}

func (qualifier *qualifier) qualifyTable(preceding qualifiedScope, syntax ast.TableExpr) qualifiedNames {
	if len(preceding.block.aliases) > maxJoinedTableCount {
		checkError(sqlerror.TooManyTables.New("Too many tables; a join may have %d", maxJoinedTableCount))
	}
	switch node := syntax.(type) {
	case *ast.ParenTableExpr:
		return qualifier.qualifyTables(preceding, node.Exprs)
	case *ast.JoinTableExpr:
		return qualifier.qualifyJoin(preceding, node)
	case *ast.JSONTableExpr:
		qualifier.qualifyExpression(&preceding, node.Data)
		var columnNames []string
		for _, definition := range node.Spec.Columns {
			columnNames = append(columnNames, definition.Name.String())
			definition.Name = ast.NewColIdent(makeValidName(definition.Name.String()))
		}
		return preceding.addTable(qualifiedTable{name: node.Alias.String()}, &node.Alias, columnNames)
	case *ast.AliasedTableExpr:
		table, columnNames := qualifier.qualifyAliasedTable(preceding, node)
		return preceding.addTable(table, &node.As, columnNames)
	}
	panic(bindError{sqlerror.NewNotSupported("the table expression %s", ast.String(syntax))})
}

// addTable changes writtenAlias if a table of this query or of an enclosing one has the name of table.
func (names *qualifiedScope) addTable(table qualifiedTable, writtenAlias *ast.TableIdent, columnNames []string) qualifiedNames {
	table.alias = table.name
	for suffix := 2; names.hasAlias(table.alias); suffix++ {
		table.alias = fmt.Sprintf("%.50s_%d", table.name, suffix)
		*writtenAlias = ast.NewTableIdent(table.alias)
	}
	names.block.aliases[strings.ToLower(table.alias)] = true
	for _, name := range columnNames {
		if !strings.HasPrefix(name, sql.HiddenSystemColumnPrefix) {
			table.columns = append(table.columns, qualifiedColumn{table.alias, name})
		}
	}
	return qualifiedNames{table.columns, []qualifiedTable{table}}
}

func (names *qualifiedScope) hasAlias(alias string) bool {
	alias = strings.ToLower(alias)
	for ; names != nil; names = names.parent {
		if names.block.aliases[alias] {
			return true
		}
	}
	return false
}

func (qualifier *qualifier) qualifyAliasedTable(preceding qualifiedScope, node *ast.AliasedTableExpr) (table qualifiedTable, columnNames []string) {
	table.name = node.As.String()
	switch inner := node.Expr.(type) {
	case ast.TableName:
		table.name = cmp.Or(table.name, inner.Name.String())
		if definition := preceding.commonTable.findDefinition(inner); definition != nil {
			return table, qualifier.qualifyCommonTable(definition)
		}
		table.database = cmp.Or(inner.DbQualifier.String(), qualifier.database)
		if unqualified := (ast.TableName{Name: inner.Name}); strings.EqualFold(table.database, qualifier.database) && preceding.commonTable.findDefinition(unqualified) == nil {
			node.Expr = unqualified
		}
		return table, qualifier.listColumnNames(table.database, inner.Name.String())
	case *ast.Subquery:
		parent := preceding.parent
		if node.Lateral {
			parent = &preceding
		}
		qualifier.getAliasUses(inner.Select).columnList = &inner.Columns
		return table, applyColumnList(inner.Columns, qualifier.qualifyQuery(parent, preceding.commonTable, inner.Select, resultNamed, nil))
	case *ast.ValuesStatement:
		qualifier.qualifyExpression(&qualifiedScope{parent: preceding.parent, commonTable: preceding.commonTable, block: &qualifiedBlock{}}, inner.Rows)
		for index := range inner.Rows[0] {
			columnNames = append(columnNames, fmt.Sprint("column_", index))
		}
		return table, applyColumnList(inner.Columns, columnNames)
	}
	panic(bindError{sqlerror.NewNotSupported("the table expression %s", ast.String(node))})
}

// applyColumnList returns the written names of a table's column list, or resultNames if the list is empty.
func applyColumnList(list ast.Columns, resultNames []string) (columnNames []string) {
	for index, name := range list {
		columnNames, list[index] = append(columnNames, name.String()), ast.NewColIdent(makeValidName(name.String()))
	}
	if columnNames == nil {
		return resultNames
	}
	return columnNames
}

// qualifyCommonTable changes the definition at its first reference, and returns the names of its columns.
func (qualifier *qualifier) qualifyCommonTable(definition *qualifiedCommonTable) []string {
	syntax, visible := definition.syntax, definition.previous
	if definition.mayBeRecursive {
		visible = definition
	}
	if qualifier.commonTableColumns[syntax] == nil {
		qualifier.commonTableColumns[syntax] = []string{}
		qualifier.getAliasUses(syntax.Expr.(*ast.Subquery).Select).columnList = &syntax.Columns
		qualifier.qualifyQuery(definition.parent, visible, syntax.Expr.(*ast.Subquery).Select, resultNamed, func(resultNames []string) {
			qualifier.commonTableColumns[syntax] = applyColumnList(syntax.Columns, resultNames)
		})
	}
	return qualifier.commonTableColumns[syntax]
}

var joinsByNaturalJoin = map[string]string{ast.NaturalJoinStr: ast.JoinStr, ast.NaturalLeftJoinStr: ast.LeftJoinStr, ast.NaturalRightJoinStr: ast.RightJoinStr}

// qualifyJoin corresponds to bindJoin.
func (qualifier *qualifier) qualifyJoin(preceding qualifiedScope, join *ast.JoinTableExpr) qualifiedNames {
	explicitJoin, isNatural := joinsByNaturalJoin[join.Join]
	join.Join = cmp.Or(explicitJoin, join.Join)
	left := qualifier.qualifyTable(preceding, join.LeftExpr)
	if join.Join != ast.RightJoinStr {
		preceding.qualifiedNames = preceding.appendNames(left)
	}
	right := qualifier.qualifyTable(preceding, join.RightExpr)
	preceding.qualifiedNames = left.appendNames(right)
	qualifier.qualifyExpression(preceding.enterClause(onClause), join.Condition.On)
	if join.Join == ast.RightJoinStr {
		left, right = right, left
	}
	if isNatural || len(join.Condition.Using) > 0 {
		preceding.columns = replaceCommonColumns(join, left, right, isNatural)
	}
	// The parser would attach the printed ON to the nearest join that has none.
	if inner, isJoin := join.LeftExpr.(*ast.JoinTableExpr); isJoin && inner.Condition.On == nil {
		join.LeftExpr = &ast.ParenTableExpr{Exprs: ast.TableExprs{inner}}
	}
	if inner, isJoin := join.RightExpr.(*ast.JoinTableExpr); isJoin {
		join.RightExpr = &ast.ParenTableExpr{Exprs: ast.TableExprs{inner}}
	}
	return preceding.qualifiedNames
}

// replaceCommonColumns corresponds to bindCommonColumns. It gives join an ON clause instead of USING.
func replaceCommonColumns(join *ast.JoinTableExpr, outer, inner qualifiedNames, isNatural bool) []qualifiedColumn {
	using := join.Condition.Using
	for _, candidate := range outer.columns {
		if name := ast.NewColIdent(candidate.name); isNatural && len(inner.findCandidates(sqlparse.NewColumnName(name))) > 0 {
			using = append(using, name)
		}
	}
	var condition ast.Expr = ast.BoolVal(true)
	var paired []qualifiedColumn
	for _, identifier := range using {
		left, right := outer.findCandidates(sqlparse.NewColumnName(identifier)), inner.findCandidates(sqlparse.NewColumnName(identifier))
		if len(left) != 1 || len(right) != 1 {
			checkError(sqlerror.UnknownColumn.New("Unknown column '%s' in '%s'", identifier, fromClause))
		}
		equality := &ast.ComparisonExpr{Left: left[0].makeSyntax(), Operator: ast.EqualStr, Right: right[0].makeSyntax()}
		if paired = append(paired, left[0], right[0]); len(paired) == 2 {
			condition = equality
		} else {
			condition = &ast.AndExpr{Left: condition, Right: equality}
		}
	}
	join.Condition = ast.JoinCondition{On: condition}
	isPaired := func(candidate qualifiedColumn) bool { return slices.Contains(paired, candidate) }
	common, outerRest := partitionSlice(outer.columns, isPaired)
	_, innerRest := partitionSlice(inner.columns, isPaired)
	return slices.Concat(common, outerRest, innerRest)
}
