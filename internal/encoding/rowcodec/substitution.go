package rowcodec

// A key part also serves a query that writes the definition of its generated column, or the operand of its CAST to a string.

import (
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/collation"
	"rangefill/internal/sqlengine/scalar"
)

// substitution is an expression whose values a key part holds after a conversion. The zero value is none.
type substitution struct {
	source sql.Expression
	// A CAST keeps the first maxLength characters. A generated column may drop trailing spaces that the collation compares.
	maxLength   int
	dropsSpaces bool
}

// findSubstitution accepts only the conversions whose effect on a comparison is known.
func (part *KeyPart) findSubstitution(table *Table, encoding pb.KeyEncoding) (found substitution) {
	text := part.Column.Descriptor.GenerationExpression
	if part.expression != nil {
		text = part.expression.text
	}
	if text == "" || encoding == pb.KeyEncoding_KEY_ENCODING_V1 {
		return found
	}
	bound, err := newEvaluator(table, text, encoding)
	if err != nil || len(bound.root.Children()) == 0 {
		return found
	}
	source, maxLength, target := bound.root, math.MaxInt, part.Column.Type
	if part.expression != nil {
		var isCast bool
		if source, maxLength, isCast = scalar.SplitStringCast(source); !isCast {
			return found
		}
	}
	switch sourceType := source.Type(bound.ctx); {
	case types.IsTextOnly(sourceType) && types.IsTextOnly(target):
		weights := collation.GetCollation(collation.ID(scalar.GetTextCollation(target)))
		// Truncation keeps the order only if each character has one weight.
		if maxLength == math.MaxInt || !weights.HasExpansions() {
			found = substitution{source: source, maxLength: maxLength, dropsSpaces: part.expression == nil && weights.PadWeight == 0}
		}
	case isPlainInteger(sourceType) && isPlainInteger(target), sourceType.Type() == sqltypes.Date && target.Type() == sqltypes.Date:
		found = substitution{source: source, maxLength: maxLength}
	}
	return found
}

func isPlainInteger(valueType sql.Type) bool {
	return sqltypes.IsIntegral(valueType.Type()) && valueType.Type() != sqltypes.Year
}

func (part *KeyPart) isSameExpression(ctx *sql.Context, reference, candidate sql.Expression) bool {
	// The collation of the session can change that of a function's result.
	return reference != nil && scalar.IsSameExpression(ctx, reference, candidate) &&
		scalar.GetTextCollation(candidate.Type(ctx)) == scalar.GetTextCollation(part.Column.Type)
}

// IsSubstituteOf reports whether the part holds the values of candidate, but perhaps shortened. ShortenBound then
// converts a value with which candidate is compared.
func (part *KeyPart) IsSubstituteOf(ctx *sql.Context, candidate sql.Expression) bool {
	return part.isSameExpression(ctx, part.substitution.source, candidate)
}

// HasExactSubstitution reports whether the part compares like an expression of which it is a substitute.
func (part *KeyPart) HasExactSubstitution() bool {
	return part.substitution.maxLength == math.MaxInt && !part.substitution.dropsSpaces
}

// ShortenBound returns a bound such that the part is at least, or at most, that bound wherever the substituted expression is at least, or at most, text.
func (part *KeyPart) ShortenBound(text string) (bound string, exists bool) {
	if !part.substitution.dropsSpaces {
		characterCount := 0
		for offset := range text {
			if characterCount++; characterCount > part.substitution.maxLength {
				return text[:offset], true
			}
		}
		return text, true
	}
	// Only such a text lies between no value and that value without its trailing spaces.
	textCollation := collation.GetCollation(collation.ID(scalar.GetTextCollation(part.Column.Type)))
	weights, spaceWeight := textCollation.AppendWeights(nil, text), textCollation.AppendWeights(nil, " ")[0]
	return text, len(weights) > 0 && slices.Min(weights) >= spaceWeight && weights[len(weights)-1] > spaceWeight
}
