package sqlexec

// A foreign key or a view lets a statement use a table that its account may not see. Its diagnostics must not describe that table.

import (
	"errors"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"

	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// messagesWithoutNames has a replacement for each diagnostic that can name such a table, its keys or its values.
var messagesWithoutNames = map[sqlerror.Code]string{
	sqlerror.RowIsReferenced:   "Cannot delete or update a parent row: a foreign key constraint fails",
	sqlerror.NoReferencedRow:   "Cannot add or update a child row: a foreign key constraint fails",
	sqlerror.CascadedDuplicate: "A foreign key constraint would lead to a duplicate entry in a child table",
	sqlerror.DuplicateEntry:    "A foreign key constraint would lead to a duplicate entry in a child table",
	sqlerror.Conflict:          "transaction conflict on a table that a foreign key or a view uses; try restarting transaction",
	sqlerror.LockWaitTimeout:   "Lock wait timeout exceeded; try restarting transaction",
	sqlerror.TableNotWritable:  "A table that a foreign key changes was locked with a READ lock and can't be updated",
	sqlerror.TableNotLocked:    "A table that a foreign key or a view uses was not locked with LOCK TABLES",
	sqlerror.IndexCorrupt:      "An index of a table that a foreign key or a view uses is unusable",
	sqlerror.DefinitionChanged: "Table definition has changed, please retry transaction",
}

// hideTableNames changes the warnings of the running statement, and returns its error, which is a result of convertError.
func (session *Session) hideTableNames(err error) error {
	if session.statement == nil || session.account == nil || err == nil && session.WarningCount() == 0 {
		return err
	}
	var hiddenNames []string
	for _, table := range session.statement.ListUsedTables() {
		if !session.account.CanSee(sql.PrivilegeCheckSubject{Database: table.Database, Table: table.Name}) {
			hiddenNames = append(hiddenNames, sqlparse.QuoteIdentifier(table.Name), "key '"+table.Name+".", "table '"+table.Name+"'", table.Database+"."+table.Name)
		}
	}
	if hiddenNames == nil {
		return err
	}
	findReplacement := func(code int, message string) string {
		if slices.ContainsFunc(hiddenNames, func(name string) bool { return strings.Contains(message, name) }) {
			return messagesWithoutNames[sqlerror.Code(code)]
		}
		return ""
	}
	for _, warning := range session.Warnings() {
		if replacement := findReplacement(warning.Code, warning.Message); replacement != "" {
			warning.Message = replacement
		}
	}
	if cause, isSQLError := errors.AsType[*mysql.SQLError](err); isSQLError && !errors.Is(err, ErrOutcomeUnknown) {
		if replacement := findReplacement(cause.Num, cause.Message); replacement != "" {
			return sqlerror.Code(cause.Num).New("%s", replacement)
		}
	}
	return err
}
