package simd

import (
	"math"
	"math/bits"
)

// Bounds is the interval of some signed integers.
type Bounds struct{ Lowest, Highest int64 }

// MakeEmptyBounds returns the interval of no integers.
func MakeEmptyBounds() Bounds { return Bounds{math.MaxInt64, math.MinInt64} }

func makeBounds(lowest, highest int64) Bounds { return Bounds{lowest, highest} }

// AddValue returns the interval that also contains value.
func (interval Bounds) AddValue(value uint64) Bounds {
	return Bounds{min(interval.Lowest, int64(value)), max(interval.Highest, int64(value))}
}

// GetSpread returns the difference between the ends.
func (interval Bounds) GetSpread() uint64 { return uint64(interval.Highest - interval.Lowest) }

// SubtractConstant sets residuals[i] to values[i] - constant.
func SubtractConstant(residuals, values []uint64, constant uint64) Bounds {
	if values = values[:len(residuals)]; isEnabled {
		return makeBounds(subtractConstantAVX512(residuals, values, constant))
	}
	interval := MakeEmptyBounds()
	for index, value := range values {
		residuals[index] = value - constant
		interval = interval.AddValue(value - constant)
	}
	return interval
}

// SubtractPrevious sets residuals[i] to values[i+1] - values[i].
func SubtractPrevious(residuals, values []uint64) Bounds {
	if values = values[:len(residuals)+1]; isEnabled {
		return makeBounds(subtractPreviousAVX512(residuals, values))
	}
	interval, previous := MakeEmptyBounds(), values[0]
	for index, value := range values[1:][:len(residuals)] {
		residuals[index] = value - previous
		interval, previous = interval.AddValue(value-previous), value
	}
	return interval
}

// Fraction multiplies integers by a number in (-1, 1), up to an additive constant.
type Fraction struct{ inversionMask, multiplier uint64 }

// MakeFraction requires a value in (-1, 1).
func MakeFraction(value float32) Fraction {
	fraction := Fraction{multiplier: uint64(math.Abs(float64(value))*(1<<63)) << 1}
	if value < 0 {
		fraction.inversionMask = math.MaxUint64
	}
	return fraction
}

// MultiplyValue returns the product with factor.
func (fraction Fraction) MultiplyValue(factor uint64) uint64 {
	high, _ := bits.Mul64(factor^fraction.inversionMask, fraction.multiplier)
	return high
}

// SubtractProducts sets residuals[i] to values[i] - MultiplyValue(factors[i]).
func (fraction Fraction) SubtractProducts(residuals, values, factors []uint64) Bounds {
	if values, factors = values[:len(residuals)], factors[:len(residuals)]; isEnabled {
		return fraction.addVectorProducts(residuals, values, factors, math.MaxUint64)
	}
	interval := MakeEmptyBounds()
	for index, value := range values {
		residual := value - fraction.MultiplyValue(factors[index])
		residuals[index], interval = residual, interval.AddValue(residual)
	}
	return interval
}

// AddProducts reverses SubtractProducts in place.
func (fraction Fraction) AddProducts(values, factors []uint64) {
	if factors = factors[:len(values)]; isEnabled {
		fraction.addVectorProducts(values, values, factors, 0)
		return
	}
	for index, factor := range factors {
		values[index] += fraction.MultiplyValue(factor)
	}
}

// addVectorProducts needs only 32-bit multiplications, because the multiplier has 24 significant bits.
func (fraction Fraction) addVectorProducts(sums, values, factors []uint64, negationMask uint64) Bounds {
	zeroCount := max(bits.Len64(fraction.multiplier), 32) - 32
	return makeBounds(addProductsAVX512(sums, values, factors, fraction.inversionMask, fraction.multiplier>>zeroCount, uint64(32-zeroCount), negationMask))
}

// SumPrefixes replaces each value with the sum of itself and all before it.
func SumPrefixes(values []uint64) {
	if isEnabled {
		sumPrefixesAVX512(values)
		return
	}
	sum := uint64(0)
	for index, delta := range values {
		sum += delta
		values[index] = sum
	}
}
