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
)

// packingLayout describes 8 packed values, which take as many bytes as one takes bits.
type packingLayout struct {
	// shifts holds the offset of each value in its first byte.
	shifts [8]uint64
	// loadIndexes selects the word at the first byte of each value.
	loadIndexes [vectorBytes]byte
	// storeIndexes selects, for each packed byte in storeMasks, a byte of an even and of an odd shifted value.
	// At a width of 8 or more, a byte has at most one of each.
	storeIndexes [2][vectorBytes]byte
	storeMasks   [2]uint64
}

var packingLayouts = func() (layouts [65]packingLayout) {
	for width := range layouts {
		layout := &layouts[width]
		for lane := range layout.shifts {
			start := lane * width / 8
			layout.shifts[lane] = uint64(lane * width % 8)
			for offset := range wordBytes {
				layout.loadIndexes[lane*wordBytes+offset] = byte(start + offset)
				if 8*(start+offset) < (lane+1)*width {
					layout.storeIndexes[lane%2][start+offset] = byte(lane*wordBytes + offset)
					layout.storeMasks[lane%2] |= 1 << (start + offset)
				}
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
	destination = slices.Grow(destination, end-start+vectorBytes)
	switch packed := destination[start : end+vectorBytes]; {
	case start == end:
	case !isEnabled:
		packValues(packed, values, base, width)
	case width < 8:
		packNarrowAVX512(packed, values, base, width)
	default:
		packWideAVX512(packed, values, base, width, &packingLayouts[width])
	}
	return destination[:end]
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

// Unpack reverses AppendPacked.
func Unpack(values []uint64, packed []byte, base uint64, width uint) {
	if packed = packed[:GetPackedBytes(len(values), width)]; isEnabled {
		unpackAVX512(packed, values, base, width, &packingLayouts[width])
		return
	}
	unpackValues(values, packed, base, width)
}

func unpackValues(values []uint64, packed []byte, base uint64, width uint) {
	var padded [maxPackedBytes + wordBytes]byte
	copy(padded[:], packed)
	mask, bitOffset := uint64(1)<<width-1, uint(0)
	for index := range values {
		offset := bitOffset / 8 % maxPackedBytes
		values[index] = base + binary.LittleEndian.Uint64(padded[offset:offset+wordBytes])>>(bitOffset&7)&mask
		bitOffset += width
	}
}
