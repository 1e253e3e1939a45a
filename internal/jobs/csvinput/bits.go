package csvinput

import (
	"context"
	"errors"
	"fmt"

	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/encoding/rowcodec"
)

// The values of Format.BitValues.
const (
	BitValuesBytes   = "bytes"
	bitValuesDecimal = "decimal"
)

// convertBitBytes returns the field for the big-endian bytes that MySQL exports for a BIT column. It returns nil if
// column has another type, or if text is to be read as a decimal number.
func (converter *rowConverter) convertBitBytes(column *rowcodec.Column, text string) ([]byte, error) {
	bitType, isBit := column.Type.(types.BitType)
	format := &converter.layout.Format
	isDeclared, isEscaped := format.BitValues == BitValuesBytes, format.Backslash == backslashEscape
	if !isBit || text == converter.nullText || format.BitValues == bitValuesDecimal || !isDeclared && !isEscaped {
		return nil, nil
	}
	if isEscaped {
		text = decodeEscapes(text)
	}
	var value uint64
	for _, current := range []byte(text) {
		value = value<<8 | uint64(current)
	}
	bitCount := int(bitType.NumberOfBits())
	switch isValid := len(text) == (bitCount+7)/8 && value>>bitCount == 0; {
	case !isValid && isDeclared:
		return nil, fmt.Errorf("it is not %d bytes that hold %d bits", (bitCount+7)/8, bitCount)
	case !isValid:
		return nil, nil
	case !isDeclared && text[0] >= ' ':
		// A number starts with no control character.
		return nil, errors.New("it may be a number or the bytes that MySQL exports; pass --bit-values decimal or --bit-values bytes")
	}
	return column.AppendField(context.Background(), nil, value)
}
