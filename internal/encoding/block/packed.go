package block

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"rangefill/internal/platform/simd"
)

// A packed column is: the width, uvarint(varying bytes), the shared bytes of the first value, the
// alphabet and its groups (alphabet.go), and the integers of each window. In a set of bytes, bit i
// stands for byte i of every value.
const (
	wordBytes      = 8
	maxPackedWidth = simd.MaxStride
)

// takeLastRun removes the last run of at most maxLength bytes from a set that is not empty.
func takeLastRun(byteSet *uint64, maxLength int) (end, length int) {
	end = bits.Len64(*byteSet)
	length = min(bits.LeadingZeros64(^(*byteSet << (64 - end))), maxLength)
	*byteSet &= 1<<(end-length) - 1
	return end, length
}

// listWindows divides varyingBytes into windows, in ascending order. The high bytes of an integer
// rarely vary, so the windows align with integers.
func listWindows(windows []simd.Field, varyingBytes uint64) []simd.Field {
	for varyingBytes != 0 {
		end, length := takeLastRun(&varyingBytes, wordBytes)
		offset := max(end-wordBytes, 0)
		windows = append(windows, simd.Field{Offset: offset, Shift: uint(8 * (offset + wordBytes - end)), Mask: 1<<(8*length) - 1})
	}
	slices.Reverse(windows)
	return windows
}

func (codec *columnCodec) encodePacked(destination, data []byte, width int) []byte {
	varyingBytes := simd.FindVaryingBytes(data, width)
	destination = binary.AppendUvarint(append(destination, encodingPacked, byte(width)), varyingBytes)
	for offset, value := range data[:width] {
		if varyingBytes>>offset&1 == 0 {
			destination = append(destination, value)
		}
	}
	destination, varyingBytes = appendGroups(destination, data, width, varyingBytes)
	var predictors []uint64
	for position, field := range listWindows(make([]simd.Field, 0, maxPackedWidth/2), varyingBytes) {
		values := resizeValues(&codec.windowValues[position%2], len(data)/width)
		simd.LoadFields(values, data, width, field)
		destination, predictors = codec.frame.appendIntegers(destination, values, predictors), values
	}
	return destination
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
	for position, field := range listWindows(make([]simd.Field, 0, maxPackedWidth/2), readGroups(data, width, varyingBytes, input)) {
		values := resizeValues(&codec.windowValues[position%2], count)
		codec.frame.readIntegers(values, predictors, input)
		simd.StoreFields(data, width, field, values)
		predictors = values
	}
}
