package simd

import (
	"encoding/binary"
	"math/bits"
	"runtime"
	"unsafe"
)

// ShortValueBytes is the width that the portable loops handle at once. That much capacity must follow
// the concatenated values in this file.
const ShortValueBytes = 32

func getBytes(words []uint64) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(words))), wordBytes*len(words))
}

// FindVaryingBytes returns a set with bit i if the values in data differ in byte i. width is 1 to MaxStride.
func FindVaryingBytes(data []byte, width int) (varyingBytes uint64) {
	if isEnabled {
		return findVaryingBitsAVX512(new([vectorBytes / wordBytes]uint64), data, width)
	}
	for start := 0; start < width; start += ShortValueBytes {
		for word, difference := range compareShortValues(data[start:], width) {
			for offset := start + word*wordBytes; difference != 0 && offset < width; difference, offset = difference>>8, offset+1 {
				if byte(difference) != 0 {
					varyingBytes |= 1 << offset
				}
			}
		}
	}
	return varyingBytes
}

// compareShortValues returns the bits in which the ShortValueBytes at the multiples of stride differ.
//
//go:noinline
func compareShortValues(data []byte, stride int) [ShortValueBytes / wordBytes]uint64 {
	first := [ShortValueBytes]byte(data[:ShortValueBytes])
	var word0, word1, word2, word3 uint64
	for position := 0; position < len(data); position += stride {
		value := data[position : position+ShortValueBytes : position+ShortValueBytes]
		word0 |= binary.LittleEndian.Uint64(value) ^ binary.LittleEndian.Uint64(first[:])
		word1 |= binary.LittleEndian.Uint64(value[8:]) ^ binary.LittleEndian.Uint64(first[8:])
		word2 |= binary.LittleEndian.Uint64(value[16:]) ^ binary.LittleEndian.Uint64(first[16:])
		word3 |= binary.LittleEndian.Uint64(value[24:]) ^ binary.LittleEndian.Uint64(first[24:])
	}
	return [...]uint64{word0, word1, word2, word3}
}

// CountAscending returns a number of leading values, at least 1, that ascend strictly. data is not empty.
func CountAscending(data []byte, width int) (count int) {
	if isEnabled && 0 < width && width <= MaxStride {
		return countAscendingAVX512(data, width)
	} else if width < wordBytes || width > ShortValueBytes {
		return 1
	}
	// Neighbours are subtracted as integers of four words, which may overlap.
	second, third, fourth := min(wordBytes, width-wordBytes), min(2*wordBytes, width-wordBytes), width-wordBytes
	var previous0, previous1, previous2, previous3 uint64
	for ; len(data) >= width; data = data[width:] {
		word0, word1 := binary.BigEndian.Uint64(data), binary.BigEndian.Uint64(data[second:second+wordBytes])
		word2, word3 := binary.BigEndian.Uint64(data[third:third+wordBytes]), binary.BigEndian.Uint64(data[fourth:fourth+wordBytes])
		_, borrow := bits.Sub64(previous3, word3, 0)
		_, borrow = bits.Sub64(previous2, word2, borrow)
		_, borrow = bits.Sub64(previous1, word1, borrow)
		if _, borrow = bits.Sub64(previous0, word0, borrow); borrow == 0 && count > 0 {
			break
		}
		previous0, previous1, previous2, previous3 = word0, word1, word2, word3
		count++
	}
	return count
}

// TryCopySelected copies the values at the indexes selector&indexMask to output, or reports false.
// It has no portable form.
func TryCopySelected(output, data []byte, selectors []uint64, indexMask uint64, width int) bool {
	return isEnabled && width <= min(MaxStride, len(data)) && indexMask < 1<<32 &&
		copySelectedAVX512(output[:len(selectors)*width], data, selectors, indexMask, width) == len(selectors)
}

// TryCountAtMost returns the number of leading values that are not above bound, which has their width.
// It has no portable form.
func TryCountAtMost(data, bound []byte) (count int, isCounted bool) {
	if !isEnabled || len(bound) == 0 || len(bound) > MaxStride {
		return 0, false
	}
	return countAtMostAVX512(data, bound), true
}

// Prefetch starts to load data into the cache, on amd64.
func Prefetch(data []byte) {
	if runtime.GOARCH == "amd64" {
		prefetchLines(data)
	}
}
