package simd

import (
	"math"
	"math/bits"
)

// Bounds is the interval of some signed integers.
type Bounds struct{ Lowest, Highest int64 }

// MakeEmptyBounds returns the interval of no integers.
func MakeEmptyBounds() Bounds { return Bounds{math.MaxInt64, math.MinInt64} }

// AddValue returns the interval that also contains value.
func (interval Bounds) AddValue(value uint64) Bounds {
	return Bounds{min(interval.Lowest, int64(value)), max(interval.Highest, int64(value))}
}

// GetSpread returns the difference between the ends.
func (interval Bounds) GetSpread() uint64 { return uint64(interval.Highest - interval.Lowest) }

// SubtractConstant sets residuals[i] to values[i] - constant.
func SubtractConstant(residuals, values []uint64, constant uint64) Bounds {
	interval, index := MakeEmptyBounds(), countVectorWords(len(residuals))
	if values = values[:len(residuals)]; index > 0 {
		interval.Lowest, interval.Highest = subtractConstantAVX2(residuals[:index], values, constant)
	}
	for ; uint(index) < uint(len(values)); index++ {
		residual := values[index] - constant
		residuals[index], interval = residual, interval.AddValue(residual)
	}
	return interval
}

// SubtractPrevious sets residuals[i] to values[i+1] - values[i].
func SubtractPrevious(residuals, values []uint64) Bounds {
	interval, index := MakeEmptyBounds(), countVectorWords(len(residuals))
	if values = values[:len(residuals)+1]; index > 0 {
		interval.Lowest, interval.Highest = subtractPreviousAVX2(residuals[:index], values)
	}
	for previous, values := values[index], values[1:][:len(residuals)]; uint(index) < uint(len(values)); index++ {
		residual := values[index] - previous
		residuals[index], interval, previous = residual, interval.AddValue(residual), values[index]
	}
	return interval
}

// Fraction multiplies integers by a number in (-1, 1), up to an additive constant.
type Fraction struct {
	inversionMask, multiplier uint64
	// The multiplier has 24 significant bits. It is mantissa << (32 - shift), with a mantissa below 2^32.
	mantissa, shift uint64
}

// MakeFraction requires a value in (-1, 1).
func MakeFraction(value float32) Fraction {
	fraction := Fraction{multiplier: uint64(math.Abs(float64(value))*(1<<63)) << 1}
	if value < 0 {
		fraction.inversionMask = math.MaxUint64
	}
	zeroCount := uint64(max(bits.Len64(fraction.multiplier), 32) - 32)
	fraction.mantissa, fraction.shift = fraction.multiplier>>zeroCount, 32-zeroCount
	return fraction
}

// MultiplyValue returns the product with factor.
func (fraction Fraction) MultiplyValue(factor uint64) uint64 {
	high, _ := bits.Mul64(factor^fraction.inversionMask, fraction.multiplier)
	return high
}

// SubtractProducts sets residuals[i] to values[i] - MultiplyValue(factors[i]).
func (fraction Fraction) SubtractProducts(residuals, values, factors []uint64) Bounds {
	interval, index := MakeEmptyBounds(), countVectorWords(len(residuals))
	if values, factors = values[:len(residuals)], factors[:len(residuals)]; index > 0 {
		interval.Lowest, interval.Highest = subtractProductsAVX2(residuals[:index], values, factors, new(fraction))
	}
	for ; uint(index) < uint(len(values)); index++ {
		residual := values[index] - fraction.MultiplyValue(factors[index])
		residuals[index], interval = residual, interval.AddValue(residual)
	}
	return interval
}

// AddProducts reverses SubtractProducts in place.
func (fraction Fraction) AddProducts(values, factors []uint64) {
	index := countVectorWords(len(values))
	if factors = factors[:len(values)]; index > 0 {
		addProductsAVX2(values[:index], factors, new(fraction))
	}
	for ; uint(index) < uint(len(values)); index++ {
		values[index] += fraction.MultiplyValue(factors[index])
	}
}

// SumPrefixes replaces each value with the sum of itself and all before it.
func SumPrefixes(values []uint64) {
	sum := uint64(0)
	for ; len(values) > 4; values = values[4:] {
		first, third := sum+values[0], values[1]+values[2]
		values[0], values[1], values[2], sum = first, first+values[1], first+third, first+(third+values[3])
		values[3] = sum
	}
	for index, delta := range values {
		sum += delta
		values[index] = sum
	}
}
