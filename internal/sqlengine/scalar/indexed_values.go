package scalar

// A write finds an existing index entry only with the value that it has. So an index expression and a virtual column keep three
// differences from MySQL: JSON text that is a bare number of over 17 digits is invalid, and JSON_VALUE with RETURNING DECIMAL is
// rounded in a comparison and padded in a string.

import (
	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/sqlengine/sqlerror"
)

// indexSession evaluates an index expression.
type indexSession struct{ sql.Session }

// WithIndexedValues returns the context that evaluates an index expression, or a virtual column if ctx is from WithDefaultSettings.
func WithIndexedValues(ctx *sql.Context) *sql.Context {
	copied := ctx.WithContext(ctx.Context)
	if settings, isColumn := ctx.Session.(definitionSession); isColumn {
		settings.isVirtualColumn = true
		copied.Session = settings
	} else {
		copied.Session = indexSession{ctx.Session}
	}
	return copied
}

func keepsIndexedValues(ctx *sql.Context) bool {
	_, isIndex := ctx.Session.(indexSession)
	settings, _ := ctx.Session.(definitionSession)
	return isIndex || settings.isVirtualColumn
}

// CheckVirtualText rejects the expression of a new virtual string column if it would keep the padding that existing entries have.
func CheckVirtualText(ctx *sql.Context, text string, columns sql.Schema) error {
	if bound, err := BindText(WithDefaultSettings(ctx), text, columns); err == nil && isNewDefinition(ctx) && HasReturnedDigits(bound) {
		return sqlerror.NewNotSupported("JSON_VALUE with RETURNING DECIMAL in a virtual string column; declare the column STORED, or CAST the value to CHAR")
	}
	return nil
}

// The forms for which a virtual column has another value than in MySQL.
const (
	longNumberForm     = "JSON text that is a number of more than 17 digits"
	comparedDigitsForm = "comparing digits of JSON_VALUE beyond the scale of its RETURNING DECIMAL"
)

// warnOfIndexedValue adds a warning even in strict mode, so that the column of an existing row stays readable.
func warnOfIndexedValue(ctx *sql.Context, form string) {
	if settings, _ := ctx.Session.(definitionSession); settings.isVirtualColumn {
		ctx.Warn(int(sqlerror.NotSupported), "a virtual column does not support %s; declare the column STORED", form)
	}
}
