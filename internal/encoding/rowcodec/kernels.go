package rowcodec

// A kernel computes a common index expression for a block of rows, from fields to fields. It handles only values for which
// the interpreter gives the plain result without a warning, and leaves any other block to it. See journal/index-kinds.md.

import (
	"math"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"rangefill/internal/encoding/block"
	"rangefill/internal/platform/simd"
)

// projectedRows holds the column columnIndexes[i] in Fields[i].
type projectedRows struct {
	*block.Rows
	columnIndexes []uint32
}

// findColumn returns nil for a column that was not read.
func (rows projectedRows) findColumn(columnIndex uint32) *block.Vector {
	if position, isRead := slices.BinarySearch(rows.columnIndexes, columnIndex); isRead {
		return &rows.Fields[position]
	}
	return nil
}

// kernel returns one field per row, valid until its next call, or nil if it does not handle some row.
type kernel func(rows projectedRows) *block.Vector

// integerOperation reports false for operands that it does not handle.
type integerOperation func(left, right int64) (int64, bool)

var arithmeticOperations = map[string]integerOperation{
	"+": func(left, right int64) (int64, bool) { return left + right, (left+right > left) == (right > 0) },
	"-": func(left, right int64) (int64, bool) { return left - right, (left-right < left) == (right > 0) },
	"*": func(left, right int64) (int64, bool) {
		return left * right, math.Abs(float64(left)*float64(right)) < 1<<62
	},
}

var dateParts = map[string]func(time.Time) int{"year": time.Time.Year, "month": func(value time.Time) int { return int(value.Month()) }}

func roundDownToMultiple(value, unit int64) (int64, bool) { return value - value%unit, value >= 0 }

// compileKernel returns nil unless every node of the expression has a kernel.
func compileKernel(ctx *sql.Context, node sql.Expression) kernel {
	if field, isField := node.(*expression.GetField); isField {
		return func(rows projectedRows) *block.Vector { return rows.findColumn(uint32(field.Index())) }
	}
	isSigned := func(node sql.Expression) bool { return sqltypes.IsSigned(node.Type(ctx).Type()) }
	call, isCall := node.(sql.FunctionExpression)
	operands := node.Children()
	if !isCall {
		if len(operands) == 0 && isSigned(node) {
			value, _ := node.Eval(ctx, nil)
			if constant, isInteger := widenSigned(value); isInteger {
				return makeConstantKernel(constant)
			}
		}
		return nil
	}
	if converted := compileConversionKernel(ctx, call); converted != nil {
		return converted
	}
	var inputs []kernel
	for _, operand := range operands {
		if inputs = append(inputs, compileKernel(ctx, operand)); inputs[len(inputs)-1] == nil {
			return nil
		}
	}
	switch name := call.FunctionName(); {
	case arithmeticOperations[name] != nil && isSigned(node) && isSigned(operands[0]) && isSigned(operands[1]):
		return makeIntegerKernel(inputs[0], inputs[1], arithmeticOperations[name])
	case name == "date" && operands[0].Type(ctx).Type() == sqltypes.Datetime:
		return makeIntegerKernel(inputs[0], makeConstantKernel((24 * time.Hour).Microseconds()), roundDownToMultiple)
	case dateParts[name] != nil && isSigned(node) && operands[0].Type(ctx).Type() == sqltypes.Datetime:
		getPart := dateParts[name]
		return makeIntegerKernel(inputs[0], makeConstantKernel(0), func(microseconds, _ int64) (int64, bool) {
			return int64(getPart(time.UnixMicro(microseconds).UTC())), microseconds >= 0
		})
	case name == "left" && types.IsTextOnly(node.Type(ctx)) && types.IsTextOnly(operands[0].Type(ctx)) && isSigned(operands[1]):
		return makePrefixKernel(inputs[0], inputs[1])
	case name == "lower" && types.IsTextOnly(node.Type(ctx)) && types.IsTextOnly(operands[0].Type(ctx)):
		return makeCaseKernel(inputs[0], 'A', 'a')
	case name == "upper" && types.IsTextOnly(node.Type(ctx)) && types.IsTextOnly(operands[0].Type(ctx)):
		return makeCaseKernel(inputs[0], 'a', 'A')
	}
	return nil
}

func makeConstantKernel(value int64) kernel {
	var result block.Vector
	return func(rows projectedRows) *block.Vector {
		if result.Len() != rows.Len() {
			result.Reset()
			for field := range slices.Chunk(result.ExtendUniform(rows.Len(), FixedFieldBytes), FixedFieldBytes) {
				PutInteger(field, value)
			}
		}
		return &result
	}
}

func makeIntegerKernel(computeLeft, computeRight kernel, applyOperation integerOperation) kernel {
	var result block.Vector
	return func(rows projectedRows) *block.Vector {
		leftFields, rightFields := computeLeft(rows), computeRight(rows)
		if leftFields == nil || rightFields == nil {
			return nil
		}
		result.Reset()
		var output []byte
		if !leftFields.HasNull() && !rightFields.HasNull() {
			output = result.ExtendUniform(rows.Len(), FixedFieldBytes)
		}
		for row := range rows.Len() {
			left, right := leftFields.At(row), rightFields.At(row)
			if left == nil || right == nil {
				result.Append(nil)
				continue
			} else if len(left) != FixedFieldBytes || len(right) != FixedFieldBytes {
				return nil
			}
			value, isHandled := applyOperation(DecodeInteger(left), DecodeInteger(right))
			if !isHandled {
				return nil
			}
			if len(output) == 0 {
				output = result.ExtendUniform(1, FixedFieldBytes)
			}
			PutInteger(output, value)
			output = output[FixedFieldBytes:]
		}
		return &result
	}
}

// makePrefixKernel handles the prefixes that are ASCII.
func makePrefixKernel(computeTexts, computeLengths kernel) kernel {
	var result block.Vector
	return func(rows projectedRows) *block.Vector {
		texts, lengths := computeTexts(rows), computeLengths(rows)
		if texts == nil || lengths == nil {
			return nil
		}
		result.Reset()
		for row := range rows.Len() {
			text, length := texts.At(row), lengths.At(row)
			if len(length) != FixedFieldBytes || DecodeInteger(length) < 0 || DecodeInteger(length) > math.MaxInt32 {
				return nil
			}
			result.Append(text[:min(len(text), int(DecodeInteger(length)))])
		}
		if data, _, _ := result.GetUniform(); slices.ContainsFunc(data, func(character byte) bool { return character >= utf8.RuneSelf }) {
			return nil
		}
		return &result
	}
}

// makeCaseKernel maps the alphabet that starts at firstSource to the one that starts at firstTarget, in ASCII text.
func makeCaseKernel(computeTexts kernel, firstSource, firstTarget byte) kernel {
	var result block.Vector
	var table [utf8.RuneSelf]byte
	for character := range byte(len(table)) {
		if table[character] = character; character-firstSource <= 'z'-'a' {
			table[character] += firstTarget - firstSource
		}
	}
	return func(rows projectedRows) *block.Vector {
		texts := computeTexts(rows)
		if texts == nil {
			return nil
		}
		input, _, _ := texts.GetUniform()
		if output := result.CopyLengths(texts); !simd.TryTranslateASCII(output, input, &table) {
			for offset, character := range input {
				if character >= utf8.RuneSelf {
					return nil
				}
				output[offset] = table[character]
			}
		}
		return &result
	}
}
