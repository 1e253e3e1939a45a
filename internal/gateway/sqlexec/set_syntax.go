package sqlexec

import (
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/sqlparse"
)

// restoreSetClauses recovers from the tokens of a SET what the parser drops. The COLLATE clause of SET NAMES
// becomes an assignment. nextTransactionVariables are those written as @@name, which MySQL applies
// only to the next transaction.
func restoreSetClauses(statement *sqlparse.Statement, set *ast.Set) (restored *sqlparse.Statement, nextTransactionVariables []string) {
	assignments := slices.Clone(set.Exprs)
	depth, assignmentIndex, previousToken := 0, 0, 0
	for token, text := range sqlparse.ScanTokens(statement.Text, statement.ParserOptions) {
		name := assignments[assignmentIndex].Name.Name.Lowered()
		switch {
		case token == ast.COMMENT:
			continue
		case token == '(':
			depth++
		case token == ')':
			depth--
		case depth > 0:
		case token == ',':
			assignmentIndex = min(assignmentIndex+1, len(assignments)-1)
		case previousToken == ast.COLLATE && name == "names" && token != ast.DEFAULT:
			assignmentIndex++
			assignments = slices.Insert(assignments, assignmentIndex,
				&ast.SetVarExpr{Scope: ast.SetScope_Session, Name: ast.NewColName("collation_connection"), Expr: ast.NewStrVal(slices.Clone(text))})
		case (previousToken == ast.SET || previousToken == ',') && strings.EqualFold(string(text), "@@"+name) && findAliases(name) != nil:
			nextTransactionVariables = append(nextTransactionVariables, name)
		}
		previousToken = token
	}
	restored = new(*statement)
	restored.Tree = &ast.Set{Exprs: assignments}
	return restored, nextTransactionVariables
}

// getUserVariableName returns the name of @name without its quotes.
func getUserVariableName(text string) (name string, isUserVariable bool) {
	name, scope, _, err := ast.VarScope(text)
	return name, err == nil && scope == ast.SetScope_User
}
