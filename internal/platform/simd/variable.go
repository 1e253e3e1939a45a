package simd

import (
	"bytes"

	"github.com/klauspost/cpuid/v2"
)

// The functions of this file handle values of any length. Value i is data[offsets[i]:offsets[i+1]]. They have
// no portable form, and report false if the processor lacks AVX2 or an offset or a length is out of bounds. They read and overwrite
// ShortValueBytes of capacity after their buffers of bytes.

// SuffixPaddingBytes precede and follow the suffixes that TryJoinValues is given.
const SuffixPaddingBytes = 64

// The 64 bytes from slidingMask[64-n] select all but the first n bytes of two vectors.
//
//nolint:unused // The assembly reads it.
var slidingMask = [2 * vectorBytes]byte(append(make([]byte, vectorBytes), bytes.Repeat([]byte{0xff}, vectorBytes)...))

// isBitExtractionSlow is set before Zen 3, where PEXT takes hundreds of cycles.
var isBitExtractionSlow = cpuid.CPU.VendorID != cpuid.Intel && cpuid.CPU.Family < 0x19

func isPadded(data []byte) bool { return cap(data)-len(data) >= ShortValueBytes }

// Parts holds values as three pieces each: a prefix of the previous value, a suffix, and a tail of one length.
// Prefix and suffix form the head, and a prefix is part of the previous head.
type Parts struct {
	PrefixLengths, SuffixLengths []uint64
	Suffixes, Tails              []byte
	// TailLength is at most MaxStride.
	TailLength int
}

func (parts *Parts) isValid() bool {
	count := len(parts.PrefixLengths)
	return count > 0 && len(parts.SuffixLengths) == count && uint(parts.TailLength) <= MaxStride && len(parts.Tails) == count*parts.TailLength && isPadded(parts.Tails)
}

// TrySplitValues fills parts with the longest prefixes, and shortens Suffixes, which must be as long as data.
func TrySplitValues(parts *Parts, data []byte, offsets []uint32) bool {
	return hasAVX2 && parts.isValid() && len(parts.Suffixes) >= len(data) && isPadded(parts.Suffixes) && isPadded(data) &&
		splitValuesAVX2(parts, data, offsets[:len(parts.PrefixLengths)+1])
}

// TryJoinValues is the inverse of TrySplitValues.
func TryJoinValues(output []byte, parts *Parts) bool {
	return hasAVX2 && parts.isValid() && len(parts.Suffixes) >= 2*SuffixPaddingBytes && isPadded(output) && joinValuesAVX2(output, parts)
}

// TryCopyVariable copies to output the values at the indexes selector&indexMask. Value i ends at sourceEnds[i] in
// data. It sets ends to start plus the ends of the copies.
func TryCopyVariable(output []byte, ends []uint32, start int, data []byte, sourceEnds []uint32, selectors []uint64, indexMask uint64) bool {
	return hasAVX2 && len(selectors) > 0 && isPadded(output) && isPadded(data) &&
		copyVariableAVX2(output, ends[:len(selectors)], start, data, sourceEnds, selectors, indexMask)
}

// CountVariableAscending returns a number of leading values, at least 1, that ascend strictly. Value i ends at ends[i].
func CountVariableAscending(data []byte, ends []uint32) int {
	if !hasAVX2 || len(ends) == 0 || !isPadded(data) {
		return 1
	}
	return countVariableAscendingAVX2(data, ends)
}

// KeyGroup is the keys whose indexes are the bits of Records in IndexMask.
type KeyGroup struct {
	Records   []uint64
	IndexMask uint64
	// Data has ShortValueBytes after the last key.
	Data    []byte
	Offsets []uint32
}

// TryExtractBits replaces the other bits of the records, from the top, with the first bits in which the keys
// differ. It takes at most bitLimit bits, from at most 64 bytes between depth and the end of the shortest key.
// Keys with equal bits share their bytes from depth to nextDepth. If bitCount is 0, the records are unchanged.
func TryExtractBits(group *KeyGroup, depth int, bitLimit uint) (bitCount uint, nextDepth int, isDone bool) {
	if !hasAVX2 || isBitExtractionSlow || len(group.Records) == 0 || len(group.Offsets) == 0 || depth < 0 {
		return 0, depth, false
	}
	return extractBitsAVX2(group, depth, bitLimit)
}
