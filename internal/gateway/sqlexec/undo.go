package sqlexec

import (
	"bytes"
	"slices"
	"strings"
	"unicode/utf8"

	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlmemory"
	"rangefill/internal/sqlengine/sqlparse"

	"github.com/dolthub/go-mysql-server/sql"
)

// undoLog holds the session state from before the current statement, so that neither a retry nor the
// next statement sees the effects of a failed attempt.
type undoLog struct {
	rowCount, foundRowCount, insertID int64
	insertUUID, database              string
	// replacedBytes is the memory of the old values of user variables.
	replacedBytes int64
	// restorations undo the assignments to variables, when they run in reverse order.
	restorations []func(*sql.Context) error
	// coversNamedLocks is set once restorations includes the named locks.
	coversNamedLocks bool
}

func (session *Session) startUndoLog() {
	session.process.sessionMemory.ReleaseBytes(session.undo.replacedBytes)
	info := session.GetLastQueryInfo()
	insertUUID, _ := info.LastInsertUUID.Load().(string)
	session.undo = undoLog{
		rowCount: info.RowCount.Load(), foundRowCount: info.FoundRows.Load(), insertID: info.LastInsertId.Load(),
		insertUUID: insertUUID, database: session.GetCurrentDatabase(),
	}
}

func (session *Session) undoAttempt(ctx *sql.Context) {
	session.GetMemoryAccount().ReleaseAll()
	info, undo := session.GetLastQueryInfo(), &session.undo
	info.RowCount.Store(undo.rowCount)
	info.FoundRows.Store(undo.foundRowCount)
	info.LastInsertId.Store(undo.insertID)
	info.LastInsertUUID.Store(undo.insertUUID)
	session.SetCurrentDatabase(undo.database)
	for _, restoreVariable := range slices.Backward(undo.restorations) {
		// The variable has had this value, or could not be set in the first place.
		_ = restoreVariable(ctx)
	}
	undo.restorations, undo.replacedBytes = nil, 0
}

// SetUserVariable implements sql.Session.
func (session *Session) SetUserVariable(ctx *sql.Context, name string, value any, valueType sql.Type) error {
	value, valueType, err := scalar.ConvertForVariable(ctx, value, valueType)
	if err != nil {
		return err
	}
	oldType, oldValue, err := session.GetUserVariable(ctx, name)
	if err != nil {
		return err
	}
	if utf8.RuneCountInString(name) > sqlparse.MaxIdentifierLength {
		return sqlparse.CheckIdentifier(name)
	}
	// A substring would keep its whole source in memory.
	switch typed := value.(type) {
	case string:
		value = strings.Clone(typed)
	case []byte:
		value = bytes.Clone(typed)
	}
	// The old value stays charged while the undo log holds it, so restoring it cannot fail.
	memory, newBytes := &session.process.sessionMemory, estimateVariableBytes(value)
	if err := memory.AddBytes(newBytes); err != nil {
		return err
	}
	session.undo.replacedBytes += estimateVariableBytes(oldValue)
	session.undo.restorations = append(session.undo.restorations, func(ctx *sql.Context) error {
		memory.ReleaseBytes(newBytes)
		return session.engineSession.SetUserVariable(ctx, name, oldValue, oldType)
	})
	return session.engineSession.SetUserVariable(ctx, name, value, valueType)
}

func estimateVariableBytes(value any) int64 {
	if value == nil {
		return 0
	}
	return sqlmemory.EstimateRowBytes([]any{value})
}

// logSystemVariable is called before a session variable changes.
func (session *Session) logSystemVariable(ctx *sql.Context, name string) {
	if oldValue, err := session.GetSessionVariable(ctx, name); err == nil {
		session.undo.restorations = append(session.undo.restorations, func(ctx *sql.Context) error {
			return session.SetSessionVariable(ctx, name, oldValue)
		})
	}
}
