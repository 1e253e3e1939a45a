package simd

import "golang.org/x/sys/cpu"

var hasAVX2 = cpu.X86.HasAVX2 && cpu.X86.HasBMI1 && cpu.X86.HasBMI2

var hasAVX512 = hasAVX2 && cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512VBMI

//go:noescape
func subtractConstantAVX2(residuals, values []uint64, constant uint64) (lowest, highest int64)

//go:noescape
func subtractPreviousAVX2(residuals, values []uint64) (lowest, highest int64)

//go:noescape
func subtractProductsAVX2(residuals, values, factors []uint64, fraction *Fraction) (lowest, highest int64)

//go:noescape
func addProductsAVX2(values, factors []uint64, fraction *Fraction)

//go:noescape
func packNarrowAVX2(packed []byte, values []uint64, base uint64, layout *packingLayout)

//go:noescape
func packWideAVX2(packed []byte, values []uint64, base uint64, layout *packingLayout)

//go:noescape
func unpackAVX2(packed []byte, values []uint64, base uint64, layout *packingLayout)

//go:noescape
func loadFieldsAVX2(values []uint64, data []byte, stride int, shift uint, mask uint64) (varyingBits uint64)

//go:noescape
func storeFieldsAVX2(values []uint64, data []byte, stride int, shift uint)

//go:noescape
func copyStridedAVX2(destination []byte, destinationStride int, source []byte, sourceStride, count, width int)

//go:noescape
func findVaryingBytesAVX2(data []byte, stride int) (varyingBytes uint64)

//go:noescape
func countOrderedAVX2(left, right []byte, rightStride, width, maxCount int, allowsEqual bool) (count int)

//go:noescape
func copySelectedAVX2(output, data []byte, selectors []uint64, indexMask uint64, width int) (count int)

//go:noescape
func shuffleValuesAVX2(output []byte, outputWidth int, data []byte, width int, shuffle *Shuffle)

//go:noescape
func copyFieldAVX2(records, words []uint64, keepMask uint64, rotation int, fieldMask uint64)

//go:noescape
func findTieAVX2(records []uint64, indexMask uint64) (index int)

//go:noescape
func sumUniformHashesAVX2(data []byte, width int) (sum uint64)

//go:noescape
func sumHashesAVX2(data []byte, ends []uint32, start uint64) (sum uint64, count int)

//go:noescape
func partitionAVX512(values, scratch []uint64, pivot uint64) (lowCount int)

//go:noescape
func sortNetworkAVX512(sorted, values []uint64)

//go:noescape
func splitValuesAVX2(parts *Parts, data []byte, offsets []uint32) (isDone bool)

//go:noescape
func joinValuesAVX2(output []byte, parts *Parts) (isDone bool)

//go:noescape
func copyVariableAVX2(output []byte, ends []uint32, start int, data []byte, sourceEnds []uint32, selectors []uint64, indexMask uint64) (isDone bool)

//go:noescape
func countVariableAscendingAVX2(data []byte, ends []uint32) (count int)

//go:noescape
func extractBitsAVX2(group *KeyGroup, depth int, bitLimit uint) (bitCount uint, nextDepth int, isDone bool)

//go:noescape
func translateASCIIAVX2(output, text []byte, table *[128]byte) (isValid bool)

//go:noescape
func parseUUIDsAVX2(output, texts []byte, digitValues *[128]byte, marker byte) (isValid bool)

//go:noescape
func prefetchLines(data []byte)

//go:noescape
func findBytesAVX2(window *[vectorBytes]byte, first, second, third byte) (offsetSet uint64)
