package simd

import (
	"encoding/binary"
	"math/bits"
	"runtime"
)

// ShortValueBytes is the width that a loop handles at once. That much capacity must follow
// the concatenated values in this file.
const ShortValueBytes = 32

func requirePadding(data []byte) { _ = data[:len(data)+ShortValueBytes] }

// FindVaryingBytes returns a set with bit i if the values in data differ in byte i. width is 1 to MaxStride.
func FindVaryingBytes(data []byte, width int) (varyingBytes uint64) {
	for start := 0; start < width; start += ShortValueBytes {
		if requirePadding(data); hasAVX2 {
			varyingBytes |= findVaryingBytesAVX2(data[start:], width) << start & (1<<width - 1)
			continue
		}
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
	if requirePadding(data); hasAVX2 && width > 0 {
		return 1 + countOrderedAVX2(data, data[width:], width, width, len(data)/width-1, false)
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
	if !hasAVX2 || width > min(MaxStride, len(data)) || indexMask >= 1<<32 || len(selectors) == 0 {
		return false
	}
	requirePadding(data)
	requirePadding(output[:len(selectors)*width])
	return copySelectedAVX2(output, data, selectors, indexMask, width) == len(selectors)
}

// TryCountAtMost returns the number of leading values, at most maxCount, that are not above bound, which has their width.
// It has no portable form.
func TryCountAtMost(data, bound []byte, maxCount int) (count int, isCounted bool) {
	if !hasAVX2 || maxCount == 0 || len(bound) > MaxStride {
		return 0, false
	}
	var padded [MaxStride + ShortValueBytes]byte
	requirePadding(data[:maxCount*len(bound)])
	return countOrderedAVX2(data, padded[:], 0, copy(padded[:], bound), maxCount, true), true
}

// Prefetch starts to load data into the cache, on amd64.
func Prefetch(data []byte) {
	if runtime.GOARCH == "amd64" {
		prefetchLines(data)
	}
}
