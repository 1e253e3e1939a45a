package simd

// The functions of this file handle values of any length. Value i is data[offsets[i]:offsets[i+1]]. They have
// no portable form, and report false if the processor lacks AVX-512 or an offset or a length is out of bounds.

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
	return count > 0 && len(parts.SuffixLengths) == count && uint(parts.TailLength) <= MaxStride && len(parts.Tails) == count*parts.TailLength
}

// TrySplitValues fills parts with the longest prefixes, and shortens Suffixes, which must be as long as data.
func TrySplitValues(parts *Parts, data []byte, offsets []uint32) bool {
	return hasAVX512 && parts.isValid() && len(parts.Suffixes) >= len(data) && splitValuesAVX512(parts, data, offsets[:len(parts.PrefixLengths)+1])
}

// TryJoinValues is the inverse of TrySplitValues.
func TryJoinValues(output []byte, parts *Parts) bool {
	return hasAVX512 && parts.isValid() && joinValuesAVX512(output, parts)
}

// TryCopyVariable copies to output the values at the indexes selector&indexMask. Value i ends at sourceEnds[i] in
// data. It sets ends to start plus the ends of the copies.
func TryCopyVariable(output []byte, ends []uint32, start int, data []byte, sourceEnds []uint32, selectors []uint64, indexMask uint64) bool {
	return hasAVX512 && len(selectors) > 0 && copyVariableAVX512(output, ends[:len(selectors)], start, data, sourceEnds, selectors, indexMask)
}

// CountVariableAscending returns a number of leading values, at least 1, that ascend strictly. Value i ends at ends[i].
func CountVariableAscending(data []byte, ends []uint32) int {
	if !hasAVX512 || len(ends) == 0 {
		return 1
	}
	return countVariableAscendingAVX512(data, ends)
}

// KeyGroup is the keys whose indexes are the bits of Records in IndexMask.
type KeyGroup struct {
	Records   []uint64
	IndexMask uint64
	// Data has 8 bytes after the last key.
	Data    []byte
	Offsets []uint32
}

// TryExtractBits replaces the other bits of the records, from the top, with the first bits in which the keys
// differ. It takes at most bitLimit bits, from at most 64 bytes between depth and the end of the shortest key.
// Keys with equal bits share their bytes from depth to nextDepth. If bitCount is 0, the records are unchanged.
func TryExtractBits(group *KeyGroup, depth int, bitLimit uint) (bitCount uint, nextDepth int, isDone bool) {
	if !hasAVX512 || len(group.Records) == 0 || len(group.Offsets) == 0 || depth < 0 {
		return 0, depth, false
	}
	return extractBitsAVX512(group, depth, bitLimit)
}
