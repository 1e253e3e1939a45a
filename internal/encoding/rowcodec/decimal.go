package rowcodec

import (
	"fmt"
	"slices"

	"rangefill/internal/encoding/keys"

	"github.com/cockroachdb/apd/v3"
)

// getDecimalWidth returns the field length of a DECIMAL column: a multiple of 8 bytes that holds
// precision digits and a sign.
func getDecimalWidth(precision uint8) int {
	const bitsPerThousandDigits = 3322
	bitCount := int(precision)*bitsPerThousandDigits/1000 + 2
	return (bitCount + 63) / 64 * 8
}

// appendDecimal appends value * 10^scale as a biased big-endian integer of width bytes.
func appendDecimal(destination []byte, value *apd.Decimal, scale int32, width int) ([]byte, error) {
	scaled := &value.Coeff
	if shift := value.Exponent + scale; shift != 0 {
		var power, remainder apd.BigInt
		power.Exp(apd.NewBigInt(10), apd.NewBigInt(int64(max(shift, -shift))), nil)
		if shift > 0 {
			scaled = new(apd.BigInt).Mul(scaled, &power)
		} else if scaled, _ = new(apd.BigInt).QuoRem(scaled, &power, &remainder); remainder.Sign() != 0 {
			return nil, fmt.Errorf("decimal %s has more than %d fractional digits", value, scale)
		}
	}
	if value.Form != apd.Finite || scaled.BitLen() >= width*8 {
		return nil, fmt.Errorf("decimal %s does not fit in %d bytes", value, width)
	}
	destination = slices.Grow(destination, width)
	field := scaled.FillBytes(destination[len(destination) : len(destination)+width])
	if value.Negative {
		negateInteger(field)
	}
	field[0] ^= 0x80
	return destination[:len(destination)+width], nil
}

func decodeDecimal(field []byte, scale int32) *apd.Decimal {
	var buffer [32]byte
	magnitude := append(buffer[:0], field...)
	magnitude[0] ^= 0x80
	value := &apd.Decimal{Exponent: -scale, Negative: magnitude[0]&0x80 != 0}
	if value.Negative {
		negateInteger(magnitude)
	}
	value.Coeff.SetBytes(magnitude)
	return value
}

// negateInteger replaces a big-endian integer with its two's complement.
func negateInteger(digits []byte) {
	keys.InvertBytes(digits)
	for index := len(digits) - 1; index >= 0; index-- {
		if digits[index]++; digits[index] != 0 {
			return
		}
	}
}
