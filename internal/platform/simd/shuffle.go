package simd

// laneBytes is the reach of a byte shuffle, in which the index zeroByteIndex selects a zero.
const laneBytes, zeroByteIndex = 16, 0x80

// Shuffle builds a value from constants and the bytes of another. Both have at most MaxStride bytes.
// The zero value builds an empty one.
type Shuffle struct {
	laneIndexes [MaxStride / laneBytes][MaxStride]byte
	constants   [MaxStride]byte
	outputWidth int
}

// AppendConstant adds a byte to the output.
func (shuffle *Shuffle) AppendConstant(value byte) {
	for lane := range shuffle.laneIndexes {
		shuffle.laneIndexes[lane][shuffle.outputWidth] = zeroByteIndex
	}
	shuffle.constants[shuffle.outputWidth] = value
	shuffle.outputWidth++
}

// AppendInputByte adds the input's byte at offset to the output.
func (shuffle *Shuffle) AppendInputByte(offset int) {
	shuffle.AppendConstant(0)
	shuffle.laneIndexes[offset/laneBytes][shuffle.outputWidth-1] = byte(offset % laneBytes)
}

// IsShuffleFast reports whether ShuffleValues takes about a cycle per value, and not per byte, if its input or its
// output has at most ShortValueBytes.
func IsShuffleFast() bool { return hasAVX2 }

// ShuffleValues fills output from the values in data. ShortValueBytes of capacity must follow both.
func (shuffle *Shuffle) ShuffleValues(output, data []byte, width int) {
	if len(output) > 0 && hasAVX2 && min(width, shuffle.outputWidth) <= ShortValueBytes {
		requirePadding(output)
		requirePadding(data[:((len(output)-1)/shuffle.outputWidth+1)*width])
		shuffleValuesAVX2(output, shuffle.outputWidth, data, width, shuffle)
		return
	}
	for position := range output {
		offset := position % shuffle.outputWidth
		output[position] = shuffle.constants[offset]
		for lane := range shuffle.laneIndexes {
			if index := shuffle.laneIndexes[lane][offset]; index != zeroByteIndex {
				output[position] = data[position/shuffle.outputWidth*width+lane*laneBytes+int(index)]
			}
		}
	}
}
