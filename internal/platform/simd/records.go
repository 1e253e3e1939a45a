package simd

import "math/bits"

// FindVaryingBits returns the bits in which the words differ.
func FindVaryingBits(words []uint64) (varyingBits uint64) {
	const laneCount = vectorBytes / wordBytes
	remaining := words
	if isEnabled && len(words) > 2*laneCount {
		var lanes [laneCount]uint64
		findVaryingBitsAVX512(&lanes, getBytes(words), vectorBytes)
		for lane, difference := range lanes {
			varyingBits |= difference | (words[lane] ^ words[0])
		}
		remaining = words[len(words)-len(words)%laneCount:]
	}
	for _, word := range remaining {
		varyingBits |= word ^ words[0]
	}
	return varyingBits
}

// CopyField sets records[i] to its bits in keepMask, and those of the rotated words[i] in fieldMask.
func CopyField(records, words []uint64, keepMask uint64, rotation int, fieldMask uint64) {
	if words = words[:len(records)]; isEnabled {
		copyFieldAVX512(records, words, keepMask, rotation, fieldMask)
		return
	}
	for index, record := range records {
		records[index] = record&keepMask | bits.RotateLeft64(words[index], rotation)&fieldMask
	}
}

// FindTie returns the index of the first record that differs from the next only in the low bits of
// indexMask, or len(records).
func FindTie(records []uint64, indexMask uint64) int {
	if isEnabled && len(records) > 1 {
		return findTieAVX512(records, indexMask)
	}
	for index := 1; index < len(records); index++ {
		if records[index-1]^records[index] <= indexMask {
			return index - 1
		}
	}
	return len(records)
}
