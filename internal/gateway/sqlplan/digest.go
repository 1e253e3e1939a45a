package sqlplan

import (
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/hash"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/zeebo/xxh3"

	"rangefill/internal/rowcodec"
	"rangefill/internal/sqlengine/scalar"
)

// rowHasher gives equal hashes to rows that are equal under the collations of its columns.
type rowHasher sql.Schema

func (columns rowHasher) HashOf(ctx *sql.Context, row sql.Row) (_ uint64, err error) {
	digests := slices.Clone(row)
	// In a subquery, the columns of the outer row come first.
	for position := max(len(row)-len(columns), 0); position < len(row) && err == nil; position++ {
		digests[position], err = digestValue(row[position], columns[position+len(columns)-len(row)].Type)
	}
	if err != nil {
		return 0, err
	}
	return hash.HashOf(ctx, nil, digests)
}

func (columns rowHasher) readRow(ctx *sql.Context, rows sql.RowIter) (row sql.Row, key uint64, err error) {
	if row, err = rows.Next(ctx); err == nil {
		key, err = columns.HashOf(ctx, row)
	}
	return row, key, err
}

// digestValue replaces a string with a fixed-length hash of its weights. The engine joins a row's
// values with a separator and prints NULL, so it would also confuse strings that contain those.
func digestValue(value any, valueType sql.Type) (any, error) {
	var text string
	switch value := value.(type) {
	case string:
		text = value
	case []byte:
		text = string(value)
	case types.Timespan:
		// COUNT(DISTINCT) cannot print this type.
		return int64(value), nil
	default:
		return value, nil
	}
	var digest [16]byte
	if collation := scalar.GetTextCollation(valueType); collation == sql.Collation_binary || collation == sql.Collation_utf8mb4_0900_bin {
		digest = xxh3.HashString128(text).Bytes()
	} else if collation.Sorter() != nil {
		digest = xxh3.Hash128(rowcodec.AppendWeights(nil, collation, text)).Bytes()
	} else {
		return nil, sql.ErrCollationNotYetImplementedTemp.New(collation.Name())
	}
	return hex.EncodeToString(digest[:]), nil
}

// digestOperands wraps the operands that are strings or times in stringDigest.
func digestOperands(ctx *sql.Context, operands []sql.Expression) (_ []sql.Expression, isChanged bool) {
	operands = slices.Clone(operands)
	for position, operand := range operands {
		switch operand.(type) {
		case *stringDigest, *expression.Star:
		default:
			valueType := operand.Type(ctx)
			if _, isString := valueType.(sql.StringType); isString || valueType.Type() == types.Time.Type() {
				operands[position], isChanged = &stringDigest{operand, valueType}, true
			}
		}
	}
	return operands, isChanged
}

// stringDigest is digestValue as an expression.
type stringDigest struct {
	sql.Expression
	valueType sql.Type
}

func (digest *stringDigest) Type(*sql.Context) sql.Type { return types.LongText }

func (digest *stringDigest) Children() []sql.Expression { return []sql.Expression{digest.Expression} }

func (digest *stringDigest) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	if len(children) != 1 {
		return nil, fmt.Errorf("child_count=%d, expected 1", len(children))
	}
	return &stringDigest{children[0], digest.valueType}, nil
}

func (digest *stringDigest) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	value, err := digest.Expression.Eval(ctx, row)
	if err != nil {
		return nil, err
	}
	return digestValue(value, digest.valueType)
}
