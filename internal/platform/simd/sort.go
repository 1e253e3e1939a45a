package simd

import (
	"math/bits"
	"slices"
)

const (
	// maxNetworkCount values are sorted in 16 registers.
	maxNetworkCount = 128
	// From minNintherCount values on, a pivot is the median of three medians.
	minNintherCount = 256
)

// partitionIndexes holds, for each set of lanes, the 8 bytes of a permutation that moves them to the front.
//
//nolint:unused // The assembly reads it.
var partitionIndexes = func() (table [256][8]byte) {
	for laneSet := range table {
		lowCount, highStart := 0, 8
		for lane := range byte(8) {
			if laneSet>>lane&1 == 1 {
				table[laneSet][lowCount], lowCount = lane, lowCount+1
			} else {
				table[laneSet][highStart-1], highStart = lane, highStart-1
			}
		}
	}
	return table
}()

// CanSort reports whether Sort may be called. Its portable counterpart is a radix sort, for which a caller prepares other values.
func CanSort() bool { return hasAVX512 }

// Sort sorts values with a quicksort that ends in sorting networks. scratch is at least as long.
// It is fast only if few values are equal.
func Sort(values, scratch []uint64) {
	sortInto(values, values, scratch[:len(values)], 2*bits.Len(uint(len(values))))
}

// sortInto writes the result to sorted, which is either values or scratch.
func sortInto(sorted, values, scratch []uint64, depthLimit int) {
	for ; len(values) > maxNetworkCount; depthLimit-- {
		if depthLimit == 0 {
			slices.Sort(values)
			copy(sorted, values)
			return
		}
		lowCount := partitionAVX512(values, scratch, choosePivot(values))
		sortInto(sorted[:lowCount], values[:lowCount], scratch[:lowCount], depthLimit-1)
		sorted, values, scratch = sorted[lowCount:], scratch[lowCount:], values[lowCount:]
	}
	sortNetworkAVX512(sorted, values)
}

// choosePivot samples at multiples of the golden ratio, which no period of sorted pieces follows.
func choosePivot(values []uint64) uint64 {
	getSample := func(number uint32) uint64 { return values[uint64(number*0x9e3779b9)*uint64(len(values))>>32] }
	pivot := getMedian(getSample(1), getSample(2), getSample(3))
	if len(values) < minNintherCount {
		return pivot
	}
	return getMedian(pivot, getMedian(getSample(4), getSample(5), getSample(6)), getMedian(getSample(7), getSample(8), getSample(10)))
}

func getMedian(first, second, third uint64) uint64 {
	return max(min(first, second), min(max(first, second), third))
}
