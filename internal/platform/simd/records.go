package simd

import "math/bits"

// CopyField sets records[i] to its bits in keepMask, and those of the rotated words[i] in fieldMask.
func CopyField(records, words []uint64, keepMask uint64, rotation int, fieldMask uint64) {
	index := countVectorWords(len(records))
	if words = words[:len(records)]; index > 0 {
		copyFieldAVX2(records[:index], words, keepMask, rotation&63, fieldMask)
	}
	for ; uint(index) < uint(len(records)); index++ {
		records[index] = records[index]&keepMask | bits.RotateLeft64(words[index], rotation)&fieldMask
	}
}

// FindTie returns the index of the first record that differs from the next only in the low bits of
// indexMask, or len(records).
func FindTie(records []uint64, indexMask uint64) int {
	index := 1
	if vectorCount := countVectorWords(max(len(records)-1, 0)); vectorCount > 0 {
		index += findTieAVX2(records[:vectorCount], indexMask)
	}
	for ; index < len(records); index++ {
		if records[index-1]^records[index] <= indexMask {
			return index - 1
		}
	}
	return len(records)
}
