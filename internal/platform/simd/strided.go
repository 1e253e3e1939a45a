package simd

import (
	"encoding/binary"
	"math/bits"
)

// MaxStride limits the width of the values that a function handles in registers.
const MaxStride = vectorBytes

// Field is an integer within a value: (the big-endian word at Offset >> Shift) & Mask.
type Field struct {
	Offset int
	Shift  uint
	Mask   uint64
}

// LoadFields sets values[i] to the field of the value at data[i*stride:], and returns the bits in which they differ.
func LoadFields(values []uint64, data []byte, stride int, field Field) (varyingBits uint64) {
	index := countVectorWords(len(values))
	if data = data[field.Offset:]; index > 0 {
		varyingBits = loadFieldsAVX2(values[:index], data[:(index-1)*stride+wordBytes], stride, field.Shift, field.Mask)
	}
	for position := index * stride; uint(index) < uint(len(values)); index, position = index+1, position+stride {
		values[index] = binary.BigEndian.Uint64(data[position:position+wordBytes:position+wordBytes]) >> (field.Shift & 63) & field.Mask
		varyingBits |= values[index] ^ values[0]
	}
	return varyingBits
}

// StoreFields reverses LoadFields. The fields in data must be zero.
func StoreFields(data []byte, stride int, field Field, values []uint64) {
	vectorCount := countVectorWords(len(values))
	if data = data[field.Offset:]; vectorCount > 0 {
		storeFieldsAVX2(values[:vectorCount], data[:(vectorCount-1)*stride+wordBytes], stride, field.Shift)
	}
	position := vectorCount * stride
	for _, value := range values[vectorCount:] {
		word := data[position : position+wordBytes : position+wordBytes]
		binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|bits.ReverseBytes64(value<<(field.Shift&63)))
		position += stride
	}
}

// CopyStrided copies width bytes from each stride of source to each stride of destination. sourceStride may be 0.
func CopyStrided(destination []byte, destinationStride int, source []byte, sourceStride, width int) {
	vectorCount := countVectorWords((len(destination) + destinationStride - 1) / destinationStride)
	for start, length := 0, wordBytes; start < width; start += length {
		for length > width-start {
			length /= 2
		}
		if vectorCount > 0 {
			copyStridedAVX2(destination[start:][:(vectorCount-1)*destinationStride+length], destinationStride,
				source[start:][:(vectorCount-1)*sourceStride+length], sourceStride, vectorCount, length)
		}
		for from, to := start+vectorCount*sourceStride, start+vectorCount*destinationStride; to < len(destination); from, to = from+sourceStride, to+destinationStride {
			if length == wordBytes {
				binary.LittleEndian.PutUint64(destination[to:to+wordBytes], binary.LittleEndian.Uint64(source[from:from+wordBytes]))
			} else {
				copy(destination[to:to+length], source[from:])
			}
		}
	}
}
