package simd

import "golang.org/x/sys/cpu"

var isEnabled = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512VBMI && cpu.X86.HasBMI2

//go:noescape
func subtractConstantAVX512(residuals, values []uint64, constant uint64) (lowest, highest int64)

//go:noescape
func subtractPreviousAVX512(residuals, values []uint64) (lowest, highest int64)

//go:noescape
func addProductsAVX512(sums, values, factors []uint64, inversionMask, mantissa, shift, negationMask uint64) (lowest, highest int64)

//go:noescape
func sumPrefixesAVX512(values []uint64)

//go:noescape
func packNarrowAVX512(packed []byte, values []uint64, base uint64, width uint)

//go:noescape
func packWideAVX512(packed []byte, values []uint64, base uint64, width uint, layout *packingLayout)

//go:noescape
func unpackAVX512(packed []byte, values []uint64, base uint64, width uint, layout *packingLayout)

//go:noescape
func moveBytesAVX512(destination, source []byte, move *byteMove)

//go:noescape
func findVaryingBitsAVX512(varyingBits *[vectorBytes / wordBytes]uint64, data []byte, width int) (varyingBytes uint64)

//go:noescape
func countAscendingAVX512(data []byte, width int) (count int)

//go:noescape
func copySelectedAVX512(output, data []byte, selectors []uint64, indexMask uint64, width int) (count int)

//go:noescape
func copyFieldAVX512(records, words []uint64, keepMask uint64, rotation int, fieldMask uint64)

//go:noescape
func findTieAVX512(records []uint64, indexMask uint64) (index int)

//go:noescape
func partitionAVX512(values, scratch []uint64, pivot uint64) (lowCount int)

//go:noescape
func sortNetworkAVX512(sorted, values []uint64)

//go:noescape
func sumUniformHashesAVX512(data []byte, width int) (sum uint64)

//go:noescape
func sumHashesAVX512(data []byte, ends []uint32, start uint64) (sum uint64, count int)

//go:noescape
func splitValuesAVX512(parts *Parts, data []byte, offsets []uint32) (isDone bool)

//go:noescape
func joinValuesAVX512(output []byte, parts *Parts) (isDone bool)

//go:noescape
func copyVariableAVX512(output []byte, ends []uint32, start int, data []byte, sourceEnds []uint32, selectors []uint64, indexMask uint64) (isDone bool)

//go:noescape
func countVariableAscendingAVX512(data []byte, ends []uint32) (count int)

//go:noescape
func extractBitsAVX512(group *KeyGroup, depth int, bitLimit uint) (bitCount uint, nextDepth int, isDone bool)

//go:noescape
func translateASCIIAVX512(output, text []byte, table *[128]byte) (isValid bool)

//go:noescape
func parseUUIDsAVX512(output, texts []byte, digitValues *[128]byte, marker byte) (isValid bool)

//go:noescape
func countAtMostAVX512(data, bound []byte) (count int)

//go:noescape
func prefetchLines(data []byte)
