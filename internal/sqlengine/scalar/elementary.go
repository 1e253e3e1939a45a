package scalar

// MySQL calls its host's C library, whose results are nearly always the nearest DOUBLE. Those of package
// math are often one or more units in the last place away, so these functions compute about 25 digits.

import (
	"math"
)

// doubleDouble is the unevaluated sum of high and a low that is below half of its last place.
type doubleDouble struct{ high, low float64 }

var logarithmOfTwo = doubleDouble{math.Ln2, math.Ln2 - 0x1.62e42fefa39efp-1}

func makeDoubleDouble(number float64) doubleDouble { return doubleDouble{high: number} }

func addExactly(left, right float64) doubleDouble {
	sum := left + right
	rightShare := sum - left
	return doubleDouble{sum, (left - (sum - rightShare)) + (right - rightShare)}
}

func (number doubleDouble) addTerm(term doubleDouble) doubleDouble {
	sum := addExactly(number.high, term.high)
	return addExactly(sum.high, sum.low+(number.low+term.low))
}

func (number doubleDouble) multiplyBy(factor doubleDouble) doubleDouble {
	// The conversion forbids the compiler to fuse this product with a later sum.
	product := float64(number.high * factor.high)
	return addExactly(product, math.FMA(number.low, factor.high, math.FMA(number.high, factor.low, math.FMA(number.high, factor.high, -product))))
}

func (number doubleDouble) scaleBy(factor float64) doubleDouble {
	return number.multiplyBy(makeDoubleDouble(factor))
}

func (number doubleDouble) divideBy(divisor doubleDouble) doubleDouble {
	quotient := number.high / divisor.high
	return addExactly(quotient, number.addTerm(divisor.scaleBy(-quotient)).high/divisor.high)
}

// sumSeries returns 1 + argument/d(1) * (1 + argument/d(2) * ...), where d is getDivisor.
func sumSeries(argument doubleDouble, termCount float64, getDivisor func(index float64) float64) doubleDouble {
	sum := makeDoubleDouble(1)
	for index := termCount; index > 0; index-- {
		sum = sum.multiplyBy(argument).divideBy(makeDoubleDouble(getDivisor(index))).addTerm(makeDoubleDouble(1))
	}
	return sum
}

func computeExponential(exponent doubleDouble) float64 {
	if math.Abs(exponent.high) > 1000 {
		return math.Exp(exponent.high)
	}
	binaryExponent := math.Round(exponent.high / math.Ln2)
	remainder := exponent.addTerm(logarithmOfTwo.scaleBy(-binaryExponent))
	return math.Ldexp(sumSeries(remainder, 18, func(index float64) float64 { return index }).high, int(binaryExponent))
}

// computeLogarithm takes a positive number. It sums the series of 2 atanh((m-1) / (m+1)) for the mantissa m.
func computeLogarithm(number float64) doubleDouble {
	mantissa, binaryExponent := math.Frexp(number)
	if mantissa < 1/math.Sqrt2 {
		mantissa, binaryExponent = 2*mantissa, binaryExponent-1
	}
	ratio, sum := makeDoubleDouble(mantissa-1).divideBy(addExactly(mantissa, 1)), doubleDouble{}
	for power, square := 33.0, ratio.multiplyBy(ratio); power > 0; power -= 2 {
		sum = sum.multiplyBy(square).addTerm(makeDoubleDouble(2).divideBy(makeDoubleDouble(power)))
	}
	return sum.multiplyBy(ratio).addTerm(logarithmOfTwo.scaleBy(float64(binaryExponent)))
}

func computeNaturalLogarithm(number float64) float64 { return computeLogarithm(number).high }

func computePower(base, exponent float64) float64 {
	estimate := math.Pow(base, exponent)
	if base == 0 || exponent == 2 || estimate == 0 || math.IsInf(estimate, 0) || math.IsNaN(estimate) {
		return estimate
	}
	return math.Copysign(computeExponential(computeLogarithm(math.Abs(base)).scaleBy(exponent)), estimate)
}

// maxReducedAngle is the largest angle from which multiples of halfPiParts are subtracted accurately.
const maxReducedAngle = 1 << 40

var halfPiParts = [...]float64{math.Pi / 2, math.Pi/2 - 0x1.921fb54442d18p0, math.Pi/2 - 0x1.921fb54442d18p0 - 0x1.1a62633145c07p-54}

func computeSineAndCosine(angle float64) (sine, cosine doubleDouble) {
	if angle == 0 || math.Abs(angle) > maxReducedAngle {
		return makeDoubleDouble(math.Sin(angle)), makeDoubleDouble(math.Cos(angle))
	}
	quadrant, remainder := math.Round(angle/(math.Pi/2)), makeDoubleDouble(angle)
	for _, part := range halfPiParts {
		remainder = remainder.addTerm(makeDoubleDouble(part).scaleBy(-quadrant))
	}
	square := remainder.multiplyBy(remainder)
	sine = sumSeries(square, 12, func(index float64) float64 { return -2 * index * (2*index + 1) }).multiplyBy(remainder)
	cosine = sumSeries(square, 12, func(index float64) float64 { return -2 * index * (2*index - 1) })
	for range int64(quadrant) & 3 {
		sine, cosine = cosine, sine.scaleBy(-1)
	}
	return sine, cosine
}

func computeSine(angle float64) float64 {
	sine, _ := computeSineAndCosine(angle)
	return sine.high
}

func computeCosine(angle float64) float64 {
	_, cosine := computeSineAndCosine(angle)
	return cosine.high
}

func computeTangent(angle float64) float64 {
	sine, cosine := computeSineAndCosine(angle)
	return sine.divideBy(cosine).high
}

// computeAngle corrects math.Atan2 with one step of Newton's method.
func computeAngle(opposite, adjacent doubleDouble) float64 {
	estimate, radius := math.Atan2(opposite.high, adjacent.high), math.Hypot(opposite.high, adjacent.high)
	if estimate == 0 || radius < 1e-250 || radius > 1e300 {
		return estimate
	}
	sine, cosine := computeSineAndCosine(-estimate)
	return estimate + opposite.multiplyBy(cosine).addTerm(adjacent.multiplyBy(sine)).high/radius
}

// computeOtherLeg returns the square root of 1 - leg².
func computeOtherLeg(leg float64) doubleDouble {
	square := addExactly(1, -leg).multiplyBy(addExactly(1, leg))
	root := makeDoubleDouble(math.Sqrt(square.high))
	return selectValue(root.high == 0, root, square.divideBy(root).addTerm(root).scaleBy(0.5))
}
