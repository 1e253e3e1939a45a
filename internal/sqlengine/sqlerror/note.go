package sqlerror

import "github.com/dolthub/go-mysql-server/sql"

// DowngradeError turns the error that IF EXISTS or IF NOT EXISTS anticipates into a note.
func DowngradeError(ctx *sql.Context, isAnticipated bool, code Code, err error) error {
	if !isAnticipated {
		return err
	}
	ctx.Session.Warn(&sql.Warning{Level: "Note", Code: int(code), Message: err.Error()})
	return nil
}
