package simd

import (
	"encoding/binary"
	"slices"
)

const (
	// MaxPackedCount limits the values of one call of AppendPacked or Unpack.
	MaxPackedCount = 128
	// MaxShiftedWidth is the greatest width below 64. A wider value could straddle more than one 8-byte load.
	MaxShiftedWidth = 56
	maxPackedBytes  = MaxPackedCount * wordBytes
	groupLength     = 8
	// The accesses to a group end within groupAccessBytes of its start.
	groupAccessBytes = groupLength * wordBytes
)

// packingLayout describes a group of 8 packed values, which takes as many bytes as one value takes bits.
// A pair of values lies within the 16 bytes at its start.
type packingLayout struct {
	width, valueMask uint64
	pairStarts       [groupLength / 2]uint64
	bitOffsets       [groupLength]uint64
	// shifts holds the offset of each value in its first byte. carryShifts moves the previous value's part of that byte down.
	shifts, carryShifts [groupLength]uint64
	// loadIndexes selects the word at the first byte of each value, and storeIndexes reverses that.
	loadIndexes, storeIndexes [groupLength / 2][2 * wordBytes]byte
}

var packingLayouts = func() (layouts [65]packingLayout) {
	for width := range uint64(len(layouts)) {
		layout := &layouts[width]
		layout.width, layout.valueMask = width, 1<<width-1
		for value := range uint64(groupLength) {
			pair, start := value/2, value*width/8
			layout.pairStarts[pair], layout.bitOffsets[value] = 2*pair*width/8, value*width
			layout.shifts[value], layout.carryShifts[value] = value*width%8, width-value*width%8
			for offset := range uint64(wordBytes) {
				unpackedIndex, packedIndex := value%2*wordBytes+offset, start-layout.pairStarts[pair]+offset
				layout.loadIndexes[pair][unpackedIndex], layout.storeIndexes[pair][packedIndex] = byte(packedIndex), byte(unpackedIndex)
			}
		}
	}
	return layouts
}()

// GetPackedBytes returns the size of count values of width bits.
func GetPackedBytes(count int, width uint) int { return (count*int(width) + 7) / 8 }

// AppendPacked appends the offsets of the values from base, least significant bit first. They must fit
// width, which is 64 or at most MaxShiftedWidth. It overwrites spare capacity of destination.
func AppendPacked(destination []byte, values []uint64, base uint64, width uint) []byte {
	start, end := len(destination), len(destination)+GetPackedBytes(len(values), width)
	destination = slices.Grow(destination, end-start+groupAccessBytes)
	if packed := destination[start : end+groupAccessBytes]; start < end && !hasAVX2 {
		packValues(packed, values, base, width)
	} else if start < end {
		wholeCount := len(values) &^ (groupLength - 1)
		if packGroups(packed, values[:wholeCount], base, width); wholeCount < len(values) {
			lastGroup := [groupLength]uint64{base, base, base, base, base, base, base, base}
			copy(lastGroup[:], values[wholeCount:])
			packGroups(packed[GetPackedBytes(wholeCount, width):], lastGroup[:], base, width)
		}
	}
	return destination[:end]
}

func packGroups(packed []byte, values []uint64, base uint64, width uint) {
	if len(values) > 0 && width <= 8 {
		packNarrowAVX2(packed, values, base, &packingLayouts[width])
	} else if len(values) > 0 {
		packWideAVX2(packed, values, base, &packingLayouts[width])
	}
}

func packValues(packed []byte, values []uint64, base uint64, width uint) {
	if width == 64 {
		for index, value := range values {
			binary.LittleEndian.PutUint64(packed[wordBytes*index:], value-base)
		}
		return
	}
	var pending uint64
	var pendingBits, offset uint
	for ; 2*width <= MaxShiftedWidth && len(values) > 1; values = values[2:] {
		pending |= (values[0] - base | (values[1]-base)<<(width&63)) << (pendingBits & 7)
		binary.LittleEndian.PutUint64(packed[offset:offset+wordBytes:offset+wordBytes], pending)
		pendingBits = pendingBits&7 + 2*width
		offset += pendingBits / 8
		pending >>= pendingBits & 56
	}
	for _, value := range values {
		pending |= (value - base) << (pendingBits & 7)
		binary.LittleEndian.PutUint64(packed[offset:offset+wordBytes:offset+wordBytes], pending)
		pendingBits = pendingBits&7 + width
		offset += pendingBits / 8
		pending >>= pendingBits & 56
	}
}

// Unpack reverses AppendPacked. It reads spare capacity of packed.
func Unpack(values []uint64, packed []byte, base uint64, width uint) {
	if packed = packed[:GetPackedBytes(len(values), width)]; hasAVX2 && cap(packed)-len(packed) >= groupAccessBytes {
		unpackGroups(values, packed, base, width)
		return
	}
	unpackPadded(values, packed, base, width)
}

func unpackGroups(values []uint64, packed []byte, base uint64, width uint) {
	wholeCount := len(values) &^ (groupLength - 1)
	if wholeCount > 0 {
		unpackAVX2(packed, values[:wholeCount], base, &packingLayouts[width])
	}
	if wholeCount < len(values) {
		var lastGroup [groupLength]uint64
		unpackAVX2(packed[GetPackedBytes(wholeCount, width):cap(packed)], lastGroup[:], base, &packingLayouts[width])
		copy(values[wholeCount:], lastGroup[:])
	}
}

func unpackPadded(values []uint64, packed []byte, base uint64, width uint) {
	var padded [maxPackedBytes + groupAccessBytes]byte
	if copy(padded[:], packed); hasAVX2 {
		unpackGroups(values, padded[:], base, width)
		return
	}
	mask, bitOffset := uint64(1)<<width-1, uint(0)
	for index := range values {
		offset := bitOffset / 8 % maxPackedBytes
		values[index] = base + binary.LittleEndian.Uint64(padded[offset:offset+wordBytes])>>(bitOffset&7)&mask
		bitOffset += width
	}
}
