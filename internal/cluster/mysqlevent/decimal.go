package mysqlevent

import (
	"fmt"
	"strconv"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
)

// A binary decimal has a big-endian integer for each group of digits on either side of the point.
const digitsPerGroup = 9

// groupBytes is indexed by the number of digits in a group.
var groupBytes = [digitsPerGroup + 1]int{0, 1, 1, 2, 2, 3, 3, 4, 4, 4}

func (described *column) describeDecimal() {
	decimalType, codec := described.Type.(sql.DecimalType), described.Column
	precision, scale := decimalType.Precision(), decimalType.Scale()
	described.typeCode, described.metadata, described.isNumeric = codeDecimal, []byte{precision, scale}, true
	described.appendField = func(destination, field []byte) ([]byte, error) {
		var buffer [80]byte
		if len(field) == rowcodec.FixedFieldBytes {
			scaled := rowcodec.DecodeInteger(field)
			return appendDecimal(destination, strconv.AppendInt(buffer[:0], max(scaled, -scaled), 10), scaled < 0, int(precision), int(scale))
		}
		value, err := codec.DecodeField(field)
		if err != nil {
			return nil, err
		}
		number := value.(*apd.Decimal)
		return appendDecimal(destination, number.Coeff.Append(buffer[:0], 10), number.Negative, int(precision), int(scale))
	}
}

// appendDecimal takes the digits of the absolute value times 10^scale.
func appendDecimal(destination, digits []byte, isNegative bool, precision, scale int) ([]byte, error) {
	if len(digits) > precision {
		return nil, fmt.Errorf("a decimal has %d digits, expected at most precision=%d", len(digits), precision)
	}
	start, position := len(destination), len(digits)-precision
	addGroup := func(digitCount int) {
		var group uint64
		for end := position + digitCount; position < end; position++ {
			if position >= 0 {
				group = 10*group + uint64(digits[position]-'0')
			}
		}
		destination = appendBigEndian(destination, group, groupBytes[digitCount])
	}
	addGroup((precision - scale) % digitsPerGroup)
	for range (precision-scale)/digitsPerGroup + scale/digitsPerGroup {
		addGroup(digitsPerGroup)
	}
	addGroup(scale % digitsPerGroup)
	if isNegative {
		keys.InvertBytes(destination[start:])
	}
	destination[start] ^= 0x80
	return destination, nil
}
