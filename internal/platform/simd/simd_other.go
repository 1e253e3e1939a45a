//go:build !amd64

package simd

var isEnabled = false

// These are never called.
var (
	subtractConstantAVX512 func(residuals, values []uint64, constant uint64) (lowest, highest int64)
	subtractPreviousAVX512 func(residuals, values []uint64) (lowest, highest int64)
	addProductsAVX512      func(sums, values, factors []uint64, inversionMask, mantissa, shift, negationMask uint64) (lowest, highest int64)
	sumPrefixesAVX512      func(values []uint64)
	packNarrowAVX512       func(packed []byte, values []uint64, base uint64, width uint)
	packWideAVX512         func(packed []byte, values []uint64, base uint64, width uint, layout *packingLayout)
	unpackAVX512           func(packed []byte, values []uint64, base uint64, width uint, layout *packingLayout)
	moveBytesAVX512        func(destination, source []byte, move *byteMove)
	findVaryingBitsAVX512  func(varyingBits *[vectorBytes / wordBytes]uint64, data []byte, width int) (varyingBytes uint64)
	countAscendingAVX512   func(data []byte, width int) (count int)
	copySelectedAVX512     func(output, data []byte, selectors []uint64, indexMask uint64, width int) (count int)
	copyFieldAVX512        func(records, words []uint64, keepMask uint64, rotation int, fieldMask uint64)
	findTieAVX512          func(records []uint64, indexMask uint64) (index int)
	partitionAVX512        func(values, scratch []uint64, pivot uint64) (lowCount int)
	sortNetworkAVX512      func(sorted, values []uint64)
	sumUniformHashesAVX512 func(data []byte, width int) (sum uint64)
	sumHashesAVX512        func(data []byte, ends []uint32, start uint64) (sum uint64, count int)
	countAtMostAVX512      func(data, bound []byte) (count int)
	prefetchLines          func(data []byte)
)

// Neither are these, for values of any length.
var (
	splitValuesAVX512            func(parts *Parts, data []byte, offsets []uint32) (isDone bool)
	joinValuesAVX512             func(output []byte, parts *Parts) (isDone bool)
	copyVariableAVX512           func(output []byte, ends []uint32, start int, data []byte, sourceEnds []uint32, selectors []uint64, indexMask uint64) (isDone bool)
	countVariableAscendingAVX512 func(data []byte, ends []uint32) (count int)
	extractBitsAVX512            func(group *KeyGroup, depth int, bitLimit uint) (bitCount uint, nextDepth int, isDone bool)
	translateASCIIAVX512         func(output, text []byte, table *[128]byte) (isValid bool)
	parseUUIDsAVX512             func(output, texts []byte, digitValues *[128]byte, marker byte) (isValid bool)
)
