package sqlexec

import (
	"bytes"
	"regexp"
	"strconv"
	"strings"
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/gateway/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// executionTimeoutVariable has MySQL's name and unit, milliseconds.
const executionTimeoutVariable = "max_execution_time"

var (
	errExecutionTimeout = sqlerror.QueryTimeout.New("Query execution was interrupted, maximum statement execution time exceeded")
	timeoutHintPattern  = regexp.MustCompile(`(?i)\bMAX_EXECUTION_TIME\s*[(=]\s*(\d{1,10})\s*\)`)
)

// getExecutionTimeout returns 0 for no limit. As in MySQL, only a query has one, and a hint after its
// first SELECT overrides the variable.
func (session *Session) getExecutionTimeout(statement *sqlparse.Statement) time.Duration {
	if _, isQuery := statement.Tree.(ast.SelectStatement); !isQuery {
		return 0
	}
	if strings.Contains(statement.Text, "/*+") {
		if match := timeoutHintPattern.FindSubmatch(findStatementHints(statement)); match != nil {
			if milliseconds, _ := strconv.ParseInt(string(match[1]), 10, 64); milliseconds > 0 {
				return time.Duration(milliseconds) * time.Millisecond
			}
		}
	}
	return session.settings.executionTimeout
}

// findStatementHints returns the hint comment of the first SELECT outside common table expressions, or nil.
func findStatementHints(statement *sqlparse.Statement) []byte {
	depth, hasWith, followsSelect := 0, false, false
	for token, text := range sqlparse.ScanTokens(statement.Text, statement.ParserOptions) {
		switch {
		case followsSelect && token == ast.COMMENT && bytes.HasPrefix(text, []byte("/*+")):
			return text
		case followsSelect:
			return nil
		case token == '(':
			depth++
		case token == ')':
			depth--
		}
		hasWith = hasWith || token == ast.WITH
		followsSelect = token == ast.SELECT && (depth == 0 || !hasWith)
	}
	return nil
}
