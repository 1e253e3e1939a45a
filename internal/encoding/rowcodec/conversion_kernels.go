package rowcodec

// These kernels read JSON paths, and convert their text to that of a CAST or a generated column.

import (
	"math"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlparse"
)

// fieldConversion returns nil for NULL. Its result is valid until its next call.
type fieldConversion func(field []byte) (converted []byte, isHandled bool)

// makeFieldKernel keeps the NULLs of its input, and returns nil if that is nil.
func makeFieldKernel(computeFields kernel, convertField fieldConversion) kernel {
	if computeFields == nil || convertField == nil {
		return nil
	}
	var result block.Vector
	return func(rows projectedRows) *block.Vector {
		fields := computeFields(rows)
		if fields == nil {
			return nil
		}
		result.Reset()
		for row := range rows.Len() {
			field, isHandled := fields.At(row), true
			if field != nil {
				field, isHandled = convertField(field)
			}
			if !isHandled || len(field) > keys.MaxKeyBytes {
				return nil
			}
			result.Append(field)
		}
		return &result
	}
}

// compileConversionKernel returns nil unless node is a JSON path or a cast that has a kernel.
func compileConversionKernel(ctx *sql.Context, node sql.FunctionExpression) kernel {
	name, operands := node.FunctionName(), node.Children()
	if operand, maxLength, isCast := scalar.SplitStringCast(node); isCast {
		return makeFieldKernel(compileKernel(ctx, operand), makeConversion(operand.Type(ctx), node.Type(ctx), maxLength))
	}
	if len(operands) == 0 {
		return nil
	}
	sourceType := operands[0].Type(ctx)
	switch {
	case name == "cast to signed" || name == "cast to unsigned":
		return makeFieldKernel(compileKernel(ctx, operands[0]), makeConversion(sourceType, node.Type(ctx), 0))
	case !types.IsJSON(sourceType):
		return nil
	case name == "json_unquote":
		return makeFieldKernel(compileKernel(ctx, operands[0]), scalar.UnquoteStoredElement)
	case len(operands) != 2:
		return nil
	}
	path, isSimple := scalar.CompileStoredPath(ctx, operands[1])
	if !isSimple {
		return nil
	}
	elements := makeFieldKernel(compileKernel(ctx, operands[0]), path.FindElement)
	switch {
	case name == "json_extract":
		return elements
	case name == "json_value" || strings.HasPrefix(name, sqlparse.ReturningFunction+" "):
		return makeFieldKernel(makeFieldKernel(elements, readScalarText), makeConversion(types.LongText, node.Type(ctx), scalar.GetJSONValueLength(node)))
	}
	return nil
}

// readScalarText is JSON_VALUE of a null, a string or an integer.
func readScalarText(element []byte) (text []byte, isHandled bool) {
	if _, isInteger := scalar.ParsePlainInteger(element); !isInteger && element[0] != '"' {
		return nil, string(element) == "null"
	}
	return scalar.UnquoteStoredElement(element)
}

// compileAssignmentKernel returns the kernel that stores the values of root, which computeValues computes, in column.
func compileAssignmentKernel(ctx *sql.Context, root sql.Expression, computeValues kernel, column *Column) kernel {
	maxLength := 0
	if column.Type.Type() == sqltypes.Char {
		// It would have to remove trailing spaces.
		return nil
	} else if textType, isText := column.Type.(sql.StringType); isText {
		maxLength = int(min(textType.MaxCharacterLength(), textType.MaxByteLength()/utf8.UTFMax))
	}
	return makeFieldKernel(computeValues, makeConversion(root.Type(ctx), column.Type, maxLength))
}

// makeConversion handles the values that a conversion leaves as they are: text of at most maxLength characters for a target
// in utf8mb4, and integers, or their plain digits, within an integer type. It returns nil for other types.
func makeConversion(source, target sql.Type, maxLength int) fieldConversion {
	isFromText := types.IsTextOnly(source)
	if types.IsTextOnly(target) && isFromText && scalar.GetTextCollation(target).CharacterSet() == sql.CharacterSet_utf8mb4 {
		return func(text []byte) ([]byte, bool) {
			return text, len(text) <= maxLength || utf8.RuneCount(text) <= maxLength
		}
	}
	readValue, bitCount := scalar.ParsePlainInteger, integerBitCounts[target.Type()]
	if sqltypes.IsSigned(source.Type()) {
		readValue = func(field []byte) (int64, bool) {
			if len(field) != FixedFieldBytes {
				return 0, false
			}
			return DecodeInteger(field), true
		}
	} else if !isFromText && !types.IsJSON(source) {
		return nil
	}
	if bitCount == 0 {
		return nil
	}
	buffer := make([]byte, 0, FixedFieldBytes)
	if sqltypes.IsUnsigned(target.Type()) {
		return func(field []byte) ([]byte, bool) {
			value, isPlain := readValue(field)
			return AppendUnsigned(buffer, uint64(value)), isPlain && value >= 0 && uint64(value) <= math.MaxUint64>>(64-bitCount)
		}
	}
	return func(field []byte) ([]byte, bool) {
		value, isPlain := readValue(field)
		return AppendInteger(buffer, value), isPlain && value<<(64-bitCount)>>(64-bitCount) == value
	}
}
