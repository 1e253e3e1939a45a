package scalar

import (
	"cmp"
	"math"
	"math/bits"

	"github.com/cockroachdb/apd/v3"
)

// integer holds any signed or unsigned 64-bit value. Zero is not negative.
type integer struct {
	magnitude  uint64
	isNegative bool
}

func makeInteger(value int64) integer {
	if value < 0 {
		return integer{-uint64(value), true}
	}
	return integer{magnitude: uint64(value)}
}

func attachSign(magnitude uint64, isNegative bool) integer {
	return integer{magnitude, isNegative && magnitude != 0}
}

// readInteger returns false unless value is a Go integer or bool.
func readInteger(value any) (integer, bool) {
	switch value := value.(type) {
	case int64:
		return makeInteger(value), true
	case int32:
		return makeInteger(int64(value)), true
	case int16:
		return makeInteger(int64(value)), true
	case int8:
		return makeInteger(int64(value)), true
	case int:
		return makeInteger(int64(value)), true
	case uint64:
		return integer{magnitude: value}, true
	case uint32:
		return integer{magnitude: uint64(value)}, true
	case uint16:
		return integer{magnitude: uint64(value)}, true
	case uint8:
		return integer{magnitude: uint64(value)}, true
	case uint:
		return integer{magnitude: uint64(value)}, true
	case bool:
		return integer{magnitude: selectValue[uint64](value, 1, 0)}, true
	}
	return integer{}, false
}

func addIntegers(left, right integer) (sum integer, hasOverflowed bool) {
	if left.isNegative == right.isNegative {
		magnitude, carry := bits.Add64(left.magnitude, right.magnitude, 0)
		return integer{magnitude, left.isNegative}, carry != 0
	}
	if left.magnitude < right.magnitude {
		left, right = right, left
	}
	return attachSign(left.magnitude-right.magnitude, left.isNegative), false
}

func compareIntegers(left, right integer) int {
	switch {
	case left.isNegative != right.isNegative:
		return selectValue(left.isNegative, -1, 1)
	case left.isNegative:
		return cmp.Compare(right.magnitude, left.magnitude)
	}
	return cmp.Compare(left.magnitude, right.magnitude)
}

// makeValue returns an int64 or a uint64, or nil if the value does not fit.
func (value integer) makeValue(isUnsigned bool) any {
	switch {
	case isUnsigned && !value.isNegative:
		return value.magnitude
	case !isUnsigned && value == makeInteger(int64(value.getBits())):
		return int64(value.getBits())
	}
	return nil
}

// getBits returns the two's complement.
func (value integer) getBits() uint64 {
	return selectValue(value.isNegative, -value.magnitude, value.magnitude)
}

// clampSigned returns the nearest int64 whose negation is also one.
func (value integer) clampSigned() int64 {
	magnitude := int64(min(value.magnitude, math.MaxInt64))
	return selectValue(value.isNegative, -magnitude, magnitude)
}

func (value integer) makeDecimal() *apd.Decimal {
	number := &apd.Decimal{Negative: value.isNegative}
	number.Coeff.SetUint64(value.magnitude)
	return number
}

func makePowerOfTen(exponent int) *apd.BigInt {
	if exponent <= 18 {
		return apd.NewBigInt(int64(math.Pow10(exponent)))
	}
	return new(apd.BigInt).Exp(apd.NewBigInt(10), apd.NewBigInt(int64(exponent)), nil)
}

// roundDecimal returns number with scale digits after the point. A negative scale rounds before the point.
func roundDecimal(number *apd.Decimal, scale int, mode apd.Rounder) *apd.Decimal {
	excess := -int(number.Exponent) - scale
	if excess == 0 && scale >= 0 && (!number.Negative || !number.IsZero()) {
		return number
	}
	rounded := &apd.Decimal{Exponent: int32(-max(scale, 0))}
	if excess <= 0 {
		rounded.Coeff.Mul(&number.Coeff, makePowerOfTen(-excess))
	} else {
		var remainder apd.BigInt
		divisor := makePowerOfTen(excess)
		rounded.Coeff.QuoRem(&number.Coeff, divisor, &remainder)
		if remainder.Sign() != 0 && mode.ShouldAddOne(&rounded.Coeff, number.Negative, remainder.Lsh(&remainder, 1).Cmp(divisor)) {
			rounded.Coeff.Add(&rounded.Coeff, apd.NewBigInt(1))
		}
	}
	if scale < 0 {
		rounded.Coeff.Mul(&rounded.Coeff, makePowerOfTen(-scale))
	}
	rounded.Negative = number.Negative && !rounded.IsZero()
	return rounded
}

// roundToInteger returns the nearest integer, and false if that needs more than 64 bits.
func roundToInteger(number *apd.Decimal, mode apd.Rounder) (_ integer, isInRange bool) {
	whole := roundDecimal(number, 0, mode)
	if !whole.Coeff.IsUint64() {
		return integer{math.MaxUint64, whole.Negative}, false
	}
	return integer{whole.Coeff.Uint64(), whole.Negative}, true
}

// fitDecimal returns the nearest value of DECIMAL(digitCount+scale, scale).
func fitDecimal(number *apd.Decimal, digitCount, scale int) (_ *apd.Decimal, isInRange bool) {
	if number = roundDecimal(number, scale, apd.RoundHalfUp); int(number.NumDigits()) <= digitCount+scale {
		return number, true
	}
	limit := &apd.Decimal{Negative: number.Negative, Exponent: int32(-scale)}
	limit.Coeff.Sub(makePowerOfTen(digitCount+scale), apd.NewBigInt(1))
	return limit, false
}

// divideDecimals truncates the quotient after scale digits. divisor is not zero.
func divideDecimals(dividend, divisor *apd.Decimal, scale int) *apd.Decimal {
	shift := scale + int(dividend.Exponent-divisor.Exponent)
	quotient := &apd.Decimal{Exponent: int32(-scale)}
	quotient.Coeff.Quo(new(apd.BigInt).Mul(&dividend.Coeff, makePowerOfTen(max(shift, 0))), new(apd.BigInt).Mul(&divisor.Coeff, makePowerOfTen(max(-shift, 0))))
	quotient.Negative = dividend.Negative != divisor.Negative && !quotient.IsZero()
	return quotient
}
