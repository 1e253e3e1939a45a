package sqlparse

import (
	"regexp"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

var connectionStatePattern = regexp.MustCompile(`(?i)connection_id|processlist`)

// IsForwardable reports whether the statement is a write that has the same effect on another
// connection with the same account, database, system variables and results of the last query. It
// errs toward false.
func (statement *Statement) IsForwardable() bool {
	switch statement.Tree.(type) {
	case *ast.Insert, *ast.Update, *ast.Delete:
	default:
		return false
	}
	// The text is inspected, because the parser's walker omits some children.
	if strings.Contains(statement.Text, "@") {
		if source, remainder := maskFirstStatement(statement.Text); remainder != "" || strings.Contains(source.masked, "@") {
			return false
		}
	}
	return !connectionStatePattern.MatchString(statement.Text)
}
