package accesspath

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"

	"rangefill/internal/rowcodec"
	"rangefill/internal/sqlengine/scalar"
)

// Normalized is a string as a collation and its keys see it; see scalar.NormalizeText.
type Normalized struct {
	Child     sql.Expression
	collation sql.CollationID
}

// Normalize returns an operand of a comparison under collation, with the type of operand. It returns
// operand itself if that needs no normalization.
func Normalize(operand sql.Expression, collation sql.CollationID) sql.Expression {
	if _, isNormalized := operand.(*Normalized); isNormalized || !scalar.NeedsNormalization(collation) {
		return operand
	}
	if collated, ok := operand.(*expression.CollatedExpression); ok {
		// The engine would fold a constant, and lose its COLLATE clause.
		corrected, _ := collated.WithChildren(nil, Normalize(collated.Child(), collation))
		return corrected
	}
	return &Normalized{operand, collation}
}

// NormalizeKey is Normalize under the collation of the operand's type, for sorting and hashing.
func NormalizeKey(ctx *sql.Context, operand sql.Expression) sql.Expression {
	return Normalize(operand, scalar.GetTextCollation(operand.Type(ctx)))
}

// isInKeyOrder reports whether the engine orders operand as a key on it is ordered.
func isInKeyOrder(operand sql.Expression, part *rowcodec.KeyPart) bool {
	_, isNormalized := operand.(*Normalized)
	return isNormalized == scalar.NeedsNormalization(scalar.GetTextCollation(part.Column.Type))
}

func (normalized *Normalized) String() string { return "normalized(" + normalized.Child.String() + ")" }

// Resolved implements sql.Expression.
func (normalized *Normalized) Resolved() bool { return normalized.Child.Resolved() }

// Type implements sql.Expression.
func (normalized *Normalized) Type(ctx *sql.Context) sql.Type { return normalized.Child.Type(ctx) }

// IsNullable implements sql.Expression.
func (normalized *Normalized) IsNullable(ctx *sql.Context) bool {
	return normalized.Child.IsNullable(ctx)
}

// Children implements sql.Expression.
func (normalized *Normalized) Children() []sql.Expression { return []sql.Expression{normalized.Child} }

// WithChildren implements sql.Expression.
func (normalized *Normalized) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &Normalized{children[0], normalized.collation}, nil
}

// CollationCoercibility implements sql.CollationCoercible.
func (normalized *Normalized) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return sql.GetCoercibility(ctx, normalized.Child)
}

// Eval implements sql.Expression.
func (normalized *Normalized) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	value, err := normalized.Child.Eval(ctx, row)
	if text, isText := value.(string); isText {
		if result := scalar.NormalizeText(normalized.collation, text); result != text {
			return result, err
		}
	}
	return value, err
}
