package accesspath

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
)

// Trimmed is a string without its trailing spaces, as a PAD SPACE collation and its keys see it.
// The engine compares strings without regard to that attribute.
type Trimmed struct {
	Child sql.Expression
}

// NewTrimmed returns an expression with the type and collation of child.
func NewTrimmed(child sql.Expression) *Trimmed { return &Trimmed{child} }

func (trimmed *Trimmed) String() string { return "trimmed(" + trimmed.Child.String() + ")" }

// Resolved implements sql.Expression.
func (trimmed *Trimmed) Resolved() bool { return trimmed.Child.Resolved() }

// Type implements sql.Expression.
func (trimmed *Trimmed) Type(ctx *sql.Context) sql.Type { return trimmed.Child.Type(ctx) }

// IsNullable implements sql.Expression.
func (trimmed *Trimmed) IsNullable(ctx *sql.Context) bool { return trimmed.Child.IsNullable(ctx) }

// Children implements sql.Expression.
func (trimmed *Trimmed) Children() []sql.Expression { return []sql.Expression{trimmed.Child} }

// WithChildren implements sql.Expression.
func (*Trimmed) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return NewTrimmed(children[0]), nil
}

// CollationCoercibility implements sql.CollationCoercible.
func (trimmed *Trimmed) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return sql.GetCoercibility(ctx, trimmed.Child)
}

// Eval implements sql.Expression.
func (trimmed *Trimmed) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	value, err := trimmed.Child.Eval(ctx, row)
	if text, isText := value.(string); isText {
		return strings.TrimRight(text, " "), err
	}
	return value, err
}
