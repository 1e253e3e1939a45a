package sqlplan

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/gateway/sqlerror"
	"rangefill/internal/sqlengine/scalar"
)

// emptyMarker replaces an empty string, which the engine's GROUP_CONCAT would omit with its separator.
const emptyMarker = "\uffff"

// correctedGroupConcat leaves only ordering and joining to the engine, which would use just the first
// operand, omit empty strings, and apply DISTINCT to bytes.
type correctedGroupConcat struct {
	*aggregation.GroupConcat
}

func (call correctedGroupConcat) NewBuffer(ctx *sql.Context) (sql.AggregationBuffer, error) {
	buffer := &groupConcatBuffer{operands: call.OutputExpressions()}
	if strings.HasPrefix(call.String(), "group_concat(distinct ") {
		buffer.seenHashes = map[uint64]bool{}
	}
	children := call.Children()
	element := &currentElement{expression.NewLiteral("", types.LongBlob), buffer}
	order, _ := normalizeKeys(ctx, children[:len(children)-len(buffer.operands)])
	joiner, err := call.WithChildren(ctx, append(order, element)...)
	if err == nil {
		buffer.AggregationBuffer, err = joiner.(sql.Aggregation).NewBuffer(ctx)
	}
	return buffer, err
}

// currentElement passes the concatenated operands of the current row to the engine.
type currentElement struct {
	sql.Expression
	buffer *groupConcatBuffer
}

func (element *currentElement) Eval(*sql.Context, sql.Row) (any, error) {
	return element.buffer.element, nil
}

type groupConcatBuffer struct {
	sql.AggregationBuffer
	operands []sql.Expression
	// seenHashes is nil without DISTINCT.
	seenHashes          map[uint64]bool
	element             string
	hasEmpty, hasMarker bool
}

func (buffer *groupConcatBuffer) Update(ctx *sql.Context, row sql.Row) error {
	var element strings.Builder
	texts, columns := make(sql.Row, len(buffer.operands)), make(rowHasher, len(buffer.operands))
	for index, operand := range buffer.operands {
		operand = scalar.NewText(ctx, operand)
		value, err := operand.Eval(ctx, row)
		if err != nil || value == nil {
			return err
		}
		data, isBinary := value.([]byte)
		text := string(data)
		if !isBinary {
			if text, _, err = types.ConvertToCollatedString(ctx, value, operand.Type(ctx)); err != nil {
				return err
			}
		}
		element.WriteString(text)
		texts[index], columns[index] = text, &sql.Column{Type: operand.Type(ctx)}
	}
	if buffer.seenHashes != nil {
		key, err := columns.HashOf(ctx, texts)
		if err != nil || buffer.seenHashes[key] {
			return err
		}
		buffer.seenHashes[key] = true
	}
	buffer.element = element.String()
	buffer.hasMarker = buffer.hasMarker || strings.Contains(buffer.element, emptyMarker)
	if buffer.element == "" {
		buffer.element, buffer.hasEmpty = emptyMarker, true
	}
	return buffer.AggregationBuffer.Update(ctx, row)
}

func (buffer *groupConcatBuffer) Eval(ctx *sql.Context) (any, error) {
	result, err := buffer.AggregationBuffer.Eval(ctx)
	text, isText := result.(string)
	if err != nil || !isText || !buffer.hasEmpty {
		return result, err
	}
	maxLength, err := ctx.GetSessionVariable(ctx, "group_concat_max_len")
	if err != nil {
		return nil, err
	}
	if order, err := types.Uint64.Compare(ctx, len(text), maxLength); err != nil || order >= 0 || buffer.hasMarker {
		return nil, sqlerror.NewNotSupported("GROUP_CONCAT of an empty string in a group that contains U+FFFF or reaches group_concat_max_len=%v", maxLength)
	}
	return strings.ReplaceAll(text, emptyMarker, ""), nil
}
