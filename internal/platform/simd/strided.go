package simd

import (
	"encoding/binary"
	"math/bits"
)

const (
	// MaxStride limits the width of the values in this file.
	MaxStride = vectorBytes
	everyByte = 0x0101010101010101
)

// Field is an integer within a value: (the big-endian word at Offset >> Shift) & Mask. It consists of whole bytes.
type Field struct {
	Offset int
	Shift  uint
	Mask   uint64
}

// getByteSets returns the bytes of the field within its word, and those of its little-endian integer.
func (field Field) getByteSets() (wordSet, integerSet uint64) {
	length := uint(bits.Len64(field.Mask)) / 8
	return (1<<length - 1) << (wordBytes - length - field.Shift/8), 1<<length - 1
}

// byteMove copies bytes from a group of values to a group of others with one permutation.
type byteMove struct {
	indexes             [vectorBytes]byte
	source, destination moveSide
	groupCount          uint64
}

type moveSide struct {
	stride int
	// byteSet holds the bytes to access within the first word of a value.
	byteSet uint64
	// The fields below describe a whole group, and the last one.
	groupBytes          int
	groupSet, lastGroup uint64
}

// countWords is the number of words at the multiples of a stride within one vector, at most 8.
var countWords = func() (counts [MaxStride + 1]uint8) {
	for stride := range counts {
		counts[stride] = uint8((vectorBytes-wordBytes)/max(stride, wordBytes) + 1)
	}
	return counts
}()

// moveWords permutes the first word of count values. Byte i of wordIndexes is the source of byte i.
// destination.stride is at least a word.
func (move *byteMove) moveWords(destination, source []byte, count int, wordIndexes uint64) {
	if count == 0 {
		return
	}
	groupLength := int(min(countWords[move.source.stride], countWords[move.destination.stride]))
	move.groupCount = uint64(uint32(count) / uint32(groupLength))
	for value := range groupLength {
		if value == count-int(move.groupCount)*groupLength {
			move.source.lastGroup, move.destination.lastGroup = move.source.groupSet, move.destination.groupSet
		}
		binary.LittleEndian.PutUint64(move.indexes[move.destination.groupBytes:], wordIndexes+uint64(move.source.groupBytes)*everyByte)
		move.source.addValue()
		move.destination.addValue()
	}
	moveBytesAVX512(move.destination.clipBytes(destination, count), move.source.clipBytes(source, count), move)
}

func (side *moveSide) addValue() {
	side.groupSet |= side.byteSet << (side.groupBytes & 63)
	side.groupBytes += side.stride
}

func (side *moveSide) clipBytes(data []byte, count int) []byte {
	return data[:(count-1)*side.stride+bits.Len64(side.byteSet)]
}

// LoadFields sets values[i] to the field of the value at data[i*stride:]. stride is at least a word.
func LoadFields(values []uint64, data []byte, stride int, field Field) {
	if data = data[field.Offset:]; isEnabled {
		wordSet, _ := field.getByteSets()
		move := byteMove{source: moveSide{stride: stride, byteSet: wordSet}, destination: moveSide{stride: wordBytes, byteSet: 0xff}}
		// The bytes outside the field load as zeros.
		move.moveWords(getBytes(values), data, len(values), bits.RotateLeft64(0x0001020304050607, -int(field.Shift)))
		return
	}
	position := 0
	for index := range values {
		values[index] = binary.BigEndian.Uint64(data[position:position+wordBytes:position+wordBytes]) >> (field.Shift & 63) & field.Mask
		position += stride
	}
}

// StoreFields reverses LoadFields. The fields in data must be zero.
func StoreFields(data []byte, stride int, field Field, values []uint64) {
	if data = data[field.Offset:]; isEnabled {
		wordSet, integerSet := field.getByteSets()
		move := byteMove{source: moveSide{stride: wordBytes, byteSet: integerSet}, destination: moveSide{stride: stride, byteSet: wordSet}}
		move.moveWords(data, getBytes(values), len(values), 0x0001020304050607>>field.Shift)
		return
	}
	position := 0
	for _, value := range values {
		word := data[position : position+wordBytes : position+wordBytes]
		binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|bits.ReverseBytes64(value&field.Mask<<(field.Shift&63)))
		position += stride
	}
}

// CopyStrided copies width bytes from each stride of source to each stride of
// destination. sourceStride may be 0.
func CopyStrided(destination []byte, destinationStride int, source []byte, sourceStride, width int) {
	for start := 0; start < width; start += wordBytes {
		switch length := min(width-start, wordBytes); {
		case isEnabled && wordBytes <= destinationStride && max(sourceStride, destinationStride) <= MaxStride:
			move := byteMove{source: moveSide{stride: sourceStride, byteSet: 1<<length - 1}, destination: moveSide{stride: destinationStride, byteSet: 1<<length - 1}}
			move.moveWords(destination[start:], source[start:], (len(destination)+destinationStride-1)/destinationStride, 0x0706050403020100)
		case length == wordBytes:
			for from, to := start, start; to < len(destination); from, to = from+sourceStride, to+destinationStride {
				binary.LittleEndian.PutUint64(destination[to:to+wordBytes], binary.LittleEndian.Uint64(source[from:from+wordBytes]))
			}
		default:
			for offset := start; offset < width; offset++ {
				for from, to := offset, offset; to < len(destination); from, to = from+sourceStride, to+destinationStride {
					destination[to] = source[from]
				}
			}
		}
	}
}
