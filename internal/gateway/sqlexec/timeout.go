package sqlexec

import (
	"bytes"
	"cmp"
	"context"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/gateway/accounts"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// executionTimeoutVariable has MySQL's name and unit, milliseconds.
const executionTimeoutVariable = "max_execution_time"

var (
	errExecutionTimeout = sqlerror.QueryTimeout.New("Query execution was interrupted, maximum statement execution time exceeded")
	timeoutHintPattern  = regexp.MustCompile(`(?i)\bMAX_EXECUTION_TIME\s*[(=]\s*(\d{1,10})\s*\)`)
)

// WaitForAdmission calls wait as a part of statement, so that the process list, KILL and the execution
// timeout apply to it. If it succeeds, Execute must follow.
func (session *Session) WaitForAdmission(parent context.Context, statement *sqlparse.Statement, wait func(context.Context) error) error {
	startTime := time.Now()
	err := session.runAsStatement(parent, statement, func(ctx *sql.Context) error { return cmp.Or(wait(ctx), ctx.Err()) })
	if err == nil {
		session.process.admissionDelay = time.Since(startTime)
	} else {
		session.meter.startExecution(session, session.ResolveNamed(statement))
		session.meter.finishExecution(session, err)
	}
	return err
}

// runAsStatement is runCommand with the text and the remaining execution time of statement.
func (session *Session) runAsStatement(parent context.Context, statement *sqlparse.Statement, run func(*sql.Context) error) error {
	text := statement.Text
	if statement == session.lastTemplate {
		text = session.lastText
	} else if accounts.HasPassword(statement.Tree) {
		text = "CREATE USER or ALTER USER <secret>"
	}
	resolved := session.ResolveNamed(statement)
	if timeout := session.getExecutionTimeout(resolved); timeout > 0 {
		var cancel context.CancelFunc
		parent, cancel = context.WithTimeoutCause(parent, timeout-session.process.admissionDelay, errExecutionTimeout)
		defer cancel()
	}
	session.process.admissionDelay = 0
	return session.runCommand(parent, text, resolved.Tree, run)
}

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
