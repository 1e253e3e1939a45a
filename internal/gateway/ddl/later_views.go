package ddl

import (
	"regexp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlparse"
)

// weekFormatPattern matches a format of STR_TO_DATE with a specifier of a week, of its year or of a weekday's number.
var weekFormatPattern = regexp.MustCompile(`%[UuVvXxw]`)

// checkViewEnabled refuses the canonical query of view if a release of an earlier cluster version cannot run it.
func (change *Change) checkViewEnabled(ctx *sql.Context, view *pb.View) error {
	statement, _, err := sqlparse.Parse(ctx, view.Query, ast.ParserOptions{})
	if err != nil {
		return err
	}
	return sqlparse.Walk(func(node ast.SQLNode) (bool, error) {
		description := describeLaterSyntax(node)
		if description == "" {
			return true, nil
		}
		feature := clusterversion.LaterViewSyntax
		feature.Name += " with " + description
		return false, change.RequireFeature(ctx, feature)
	}, statement.Tree)
}

// describeLaterSyntax returns "" unless node itself needs clusterversion.LaterViewSyntax.
func describeLaterSyntax(node ast.SQLNode) string {
	switch node := node.(type) {
	case *ast.FuncExpr:
		switch name := node.Name.Lowered(); {
		case name == sqlparse.ReturningFunction:
			return "RETURNING in JSON_VALUE"
		case name == "rand" && len(node.Exprs) == 1:
			return "a seed in RAND"
		case name == "str_to_date" && hasSecondLiteral(node, weekFormatPattern.MatchString):
			return "a week in STR_TO_DATE"
		case name == "regexp_replace" && hasSecondLiteral(node, scalar.MayMatchEmptyString):
			return "a pattern in REGEXP_REPLACE that matches an empty string"
		}
	case *ast.JSONTableExpr:
		if slices.ContainsFunc(node.Spec.Columns, func(column *ast.JSONTableColDef) bool { return column.Type.Charset+column.Type.Collate != "" }) {
			return "a character set or a collation in JSON_TABLE"
		}
	case *ast.Select:
		if node.Having != nil && hasUnlistedOuterColumn(node) {
			return "a subquery in HAVING on an outer column that is neither selected nor in GROUP BY"
		}
	}
	return ""
}

// hasSecondLiteral reports whether the second argument of call is a string literal that matches.
func hasSecondLiteral(call *ast.FuncExpr, matches func(string) bool) bool {
	if len(call.Exprs) < 2 {
		return false
	}
	argument, isExpression := call.Exprs[1].(*ast.AliasedExpr)
	if !isExpression {
		return false
	}
	literal, isLiteral := sqlparse.RemoveParentheses(argument.Expr).(*ast.SQLVal)
	return isLiteral && literal.Type == ast.StrVal && matches(string(literal.Val))
}

// hasUnlistedOuterColumn reports whether a subquery of query.Having reads a column of query.From that is neither an item nor a group key.
func hasUnlistedOuterColumn(query *ast.Select) bool {
	isListed := map[string]bool{}
	for _, key := range query.GroupBy {
		isListed[ast.String(sqlparse.RemoveParentheses(key))] = true
	}
	for _, element := range query.SelectExprs {
		if item, isExpression := element.(*ast.AliasedExpr); isExpression {
			isListed[ast.String(sqlparse.RemoveParentheses(item.Expr))] = true
		}
	}
	return sqlparse.ContainsNode(query.Having, func(node ast.SQLNode) bool {
		subquery, isSubquery := node.(*ast.Subquery)
		return isSubquery && slices.ContainsFunc(sqlparse.ListColumnNames(subquery), func(name *ast.ColName) bool {
			if name.Qualifier.IsEmpty() {
				// The canonical query qualifies no name in a HAVING of the subquery.
				return !hasItemName(query, name.Name) && !slices.ContainsFunc(sqlparse.ListColumnNames(query.GroupBy), func(key *ast.ColName) bool { return key.Name.Equal(name.Name) })
			}
			return !isListed[ast.String(name)] && definesTable(query.From, name.Qualifier.Name) && !definesTable(query.Having, name.Qualifier.Name)
		})
	})
}

// hasItemName reports whether a select item in tree has the name.
func hasItemName(tree ast.SQLNode, name ast.ColIdent) bool {
	return sqlparse.ContainsNode(tree, func(node ast.SQLNode) bool {
		item, isExpression := node.(*ast.AliasedExpr)
		if !isExpression {
			return false
		}
		column, isColumn := item.Expr.(*ast.ColName)
		return item.As.Equal(name) || isColumn && column.Name.Equal(name)
	})
}

// definesTable reports whether a table reference in tree has the qualifier.
func definesTable(tree ast.SQLNode, qualifier ast.TableIdent) bool {
	return sqlparse.ContainsNode(tree, func(node ast.SQLNode) bool {
		switch node := node.(type) {
		case *ast.JSONTableExpr:
			return node.Alias == qualifier
		case *ast.AliasedTableExpr:
			name, _ := node.Expr.(ast.TableName)
			return node.As == qualifier || node.As.IsEmpty() && name.Name == qualifier
		}
		return false
	})
}
