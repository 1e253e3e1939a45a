//go:build !amd64

package simd

var hasAVX2, hasAVX512 bool

// These are never called.
var (
	subtractConstantAVX2       func(residuals, values []uint64, constant uint64) (lowest, highest int64)
	subtractPreviousAVX2       func(residuals, values []uint64) (lowest, highest int64)
	subtractProductsAVX2       func(residuals, values, factors []uint64, fraction *Fraction) (lowest, highest int64)
	addProductsAVX2            func(values, factors []uint64, fraction *Fraction)
	packNarrowAVX2             func(packed []byte, values []uint64, base uint64, layout *packingLayout)
	packWideAVX2               func(packed []byte, values []uint64, base uint64, layout *packingLayout)
	unpackAVX2                 func(packed []byte, values []uint64, base uint64, layout *packingLayout)
	loadFieldsAVX2             func(values []uint64, data []byte, stride int, shift uint, mask uint64) (varyingBits uint64)
	storeFieldsAVX2            func(values []uint64, data []byte, stride int, shift uint)
	copyStridedAVX2            func(destination []byte, destinationStride int, source []byte, sourceStride, count, width int)
	findVaryingBytesAVX2       func(data []byte, stride int) (varyingBytes uint64)
	countOrderedAVX2           func(left, right []byte, rightStride, width, maxCount int, allowsEqual bool) (count int)
	copySelectedAVX2           func(output, data []byte, selectors []uint64, indexMask uint64, width int) (count int)
	shuffleValuesAVX2          func(output []byte, outputWidth int, data []byte, width int, shuffle *Shuffle)
	copyFieldAVX2              func(records, words []uint64, keepMask uint64, rotation int, fieldMask uint64)
	findTieAVX2                func(records []uint64, indexMask uint64) (index int)
	sumUniformHashesAVX2       func(data []byte, width int) (sum uint64)
	sumHashesAVX2              func(data []byte, ends []uint32, start uint64) (sum uint64, count int)
	partitionAVX512            func(values, scratch []uint64, pivot uint64) (lowCount int)
	sortNetworkAVX512          func(sorted, values []uint64)
	splitValuesAVX2            func(parts *Parts, data []byte, offsets []uint32) (isDone bool)
	joinValuesAVX2             func(output []byte, parts *Parts) (isDone bool)
	copyVariableAVX2           func(output []byte, ends []uint32, start int, data []byte, sourceEnds []uint32, selectors []uint64, indexMask uint64) (isDone bool)
	countVariableAscendingAVX2 func(data []byte, ends []uint32) (count int)
	extractBitsAVX2            func(group *KeyGroup, depth int, bitLimit uint) (bitCount uint, nextDepth int, isDone bool)
	translateASCIIAVX2         func(output, text []byte, table *[128]byte) (isValid bool)
	parseUUIDsAVX2             func(output, texts []byte, digitValues *[128]byte, marker byte) (isValid bool)
	findBytesAVX2              func(window *[vectorBytes]byte, first, second, third byte) (offsetSet uint64)
	prefetchLines              func(data []byte)
)
