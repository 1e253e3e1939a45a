package block

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// A packed column is: the width, uvarint(varying bytes), the shared bytes of the first value, the
// alphabet and its groups (alphabet.go), and the integers of each window. In a set of bytes, bit i
// stands for byte i of every value.
const (
	wordBytes      = 8
	maxPackedWidth = 64
)

// window is an integer field of a value: (the big-endian word at offset >> shift) & mask.
type window struct {
	offset int
	shift  uint
	mask   uint64
}

// takeLastRun removes the last run of at most maxLength bytes from a set that is not empty.
func takeLastRun(byteSet *uint64, maxLength int) (end, length int) {
	end = bits.Len64(*byteSet)
	length = min(bits.LeadingZeros64(^(*byteSet << (64 - end))), maxLength)
	*byteSet &= 1<<(end-length) - 1
	return end, length
}

// listWindows divides varyingBytes into windows, in ascending order. The high bytes of an integer
// rarely vary, so the windows align with integers.
func listWindows(windows []window, varyingBytes uint64) []window {
	for varyingBytes != 0 {
		end, length := takeLastRun(&varyingBytes, wordBytes)
		offset := max(end-wordBytes, 0)
		windows = append(windows, window{offset: offset, shift: uint(8 * (offset + wordBytes - end)), mask: 1<<(8*length) - 1})
	}
	slices.Reverse(windows)
	return windows
}

// findVaryingBytes reads the padding after data.
func findVaryingBytes(data []byte, width int) (varyingBytes uint64) {
	for start := 0; start < width; start += shortValueBytes {
		for word, difference := range compareValues(data[start:], width) {
			for offset := start + word*wordBytes; difference != 0 && offset < width; difference, offset = difference>>8, offset+1 {
				if byte(difference) != 0 {
					varyingBytes |= 1 << offset
				}
			}
		}
	}
	return varyingBytes
}

// compareValues returns the bits in which the shortValueBytes at the multiples of stride differ.
//
//go:noinline
func compareValues(data []byte, stride int) [shortValueBytes / wordBytes]uint64 {
	first := [shortValueBytes]byte(data[:shortValueBytes])
	var word0, word1, word2, word3 uint64
	for position := 0; position < len(data); position += stride {
		value := data[position : position+shortValueBytes : position+shortValueBytes]
		word0 |= binary.LittleEndian.Uint64(value) ^ binary.LittleEndian.Uint64(first[:])
		word1 |= binary.LittleEndian.Uint64(value[8:]) ^ binary.LittleEndian.Uint64(first[8:])
		word2 |= binary.LittleEndian.Uint64(value[16:]) ^ binary.LittleEndian.Uint64(first[16:])
		word3 |= binary.LittleEndian.Uint64(value[24:]) ^ binary.LittleEndian.Uint64(first[24:])
	}
	return [...]uint64{word0, word1, word2, word3}
}

func (codec *columnCodec) encodePacked(destination, data []byte, width int) []byte {
	varyingBytes := findVaryingBytes(data, width)
	destination = binary.AppendUvarint(append(destination, encodingPacked, byte(width)), varyingBytes)
	for offset, value := range data[:width] {
		if varyingBytes>>offset&1 == 0 {
			destination = append(destination, value)
		}
	}
	destination, varyingBytes = appendGroups(destination, data, width, varyingBytes)
	var predictors []uint64
	for position, field := range listWindows(make([]window, 0, maxPackedWidth/2), varyingBytes) {
		values := resizeValues(&codec.windowValues[position%2], len(data)/width)
		loadWindow(values, data[field.offset:], width, field.shift, field.mask)
		destination, predictors = codec.frame.appendIntegers(destination, values, predictors), values
	}
	return destination
}

//go:noinline
func loadWindow(values []uint64, data []byte, stride int, shift uint, mask uint64) {
	position := 0
	for index := range values {
		values[index] = binary.BigEndian.Uint64(data[position:position+wordBytes:position+wordBytes]) >> (shift & 63) & mask
		position += stride
	}
}

func (codec *columnCodec) decodePacked(vector *Vector, input *cursor, count int) {
	width := input.readCount(maxPackedWidth)
	varyingBytes := input.readUvarint()
	sharedBytes := input.readBytes(max(width-bits.OnesCount64(varyingBytes), 0))
	if input.hasFailed || width < wordBytes || bits.Len64(varyingBytes) > width || count == 0 {
		input.markFailed()
		return
	}
	data := vector.ExtendUniform(count, width)
	for offset := range width {
		data[offset] = 0
		if varyingBytes>>offset&1 == 0 {
			data[offset], sharedBytes = sharedBytes[0], sharedBytes[1:]
		}
	}
	for filled := width; filled < len(data); filled *= 2 {
		copy(data[filled:], data[:filled])
	}
	var predictors []uint64
	for position, field := range listWindows(make([]window, 0, maxPackedWidth/2), readGroups(data, width, varyingBytes, input)) {
		values := resizeValues(&codec.windowValues[position%2], count)
		codec.frame.readIntegers(values, predictors, input)
		storeWindow(data[field.offset:], width, values, field.shift)
		predictors = values
	}
}

//go:noinline
func storeWindow(data []byte, stride int, values []uint64, shift uint) {
	position := 0
	for _, value := range values {
		word := data[position : position+wordBytes : position+wordBytes]
		binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|bits.ReverseBytes64(value<<(shift&63)))
		position += stride
	}
}
