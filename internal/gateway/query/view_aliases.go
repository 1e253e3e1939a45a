package query

// No syntax makes a name within an expression refer only to an alias: a column of that name takes precedence. A stored view hides
// the columns that its tables have gained, but CREATE VIEW sees them. So the text for a dump gives such an alias a name that no column has.

import (
	"context"
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlparse"
)

const reservedAliasPrefix = "rangefill_alias_"

// aliasUses records the references to the items of one SELECT, also those in the ORDER BY of a set operation that it begins.
type aliasUses struct {
	references []*ast.ColName
	// capturableNames has the lowercase names of the references that a later column would capture.
	capturableNames map[string]bool
	// columnList is that of the table whose columns the items name, or nil.
	columnList *ast.Columns
}

// getAliasUses returns those of the first SELECT of syntax.
func (qualifier *qualifier) getAliasUses(syntax ast.SelectStatement) *aliasUses {
	switch node := syntax.(type) {
	case *ast.ParenSelect:
		return qualifier.getAliasUses(node.Select)
	case *ast.SetOp:
		return qualifier.getAliasUses(node.Left)
	}
	query, _ := syntax.(*ast.Select)
	if qualifier.aliasUses[query] == nil {
		qualifier.aliasUses[query] = &aliasUses{capturableNames: map[string]bool{}}
	}
	return qualifier.aliasUses[query]
}

// addReference gives name its canonical form.
func (uses *aliasUses) addReference(name *ast.ColName, isCapturable bool) {
	name.Name, uses.references = ast.NewColIdent(makeValidName(name.Name.String())), append(uses.references, name)
	if isCapturable && !strings.HasPrefix(name.Name.Lowered(), reservedAliasPrefix) {
		uses.capturableNames[name.Name.Lowered()] = true
	}
}

// renameAliases changes query, which is canonical. The column list keeps the names of its result.
func (uses *aliasUses) renameAliases(query *ast.Select) {
	if len(uses.capturableNames) == 0 {
		return
	}
	rename := func(name ast.ColIdent, target *ast.ColIdent) {
		if uses.capturableNames[name.Lowered()] {
			*target = ast.NewColIdent(reservedAliasPrefix + hashName(name.String()))
		}
	}
	var resultNames ast.Columns
	for _, element := range query.SelectExprs {
		aliased := element.(*ast.AliasedExpr)
		resultNames = append(resultNames, ast.NewColIdent(getItemName(aliased)))
		rename(resultNames[len(resultNames)-1], &aliased.As)
	}
	for _, reference := range uses.references {
		rename(reference.Name, &reference.Name)
	}
	if uses.columnList != nil && len(*uses.columnList) == 0 {
		*uses.columnList = resultNames
	}
}

// FormatDumpedView is FormatViewQuery for a CREATE VIEW with the column list columnNames, which may be empty.
func FormatDumpedView(ctx context.Context, view *pb.View) (text string, columnNames []string, err error) {
	defer recoverBindError(&err)
	syntax, changer := parseViewQuery(ctx, view.Query), newQualifier(ctx, view, makeStoredColumnLister(view))
	changer.qualifyQuery(nil, nil, syntax, resultNamed, nil)
	var columnList ast.Columns
	if len(view.ColumnNames) == 0 {
		changer.getAliasUses(syntax).columnList = &columnList
	}
	for query, uses := range changer.aliasUses {
		uses.renameAliases(query)
	}
	columnNames = slices.Clone(view.ColumnNames)
	for _, name := range columnList {
		columnNames = append(columnNames, name.String())
	}
	text, err = sqlparse.FormatQuery(ctx, syntax)
	return text, columnNames, err
}
