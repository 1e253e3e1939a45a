package block

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// The first byte of a column's payload selects its encoding.
const (
	// uvarint(width) and the values.
	encodingRaw = iota
	// Values of one width. The bytes that all values share are stored once; the others are grouped
	// into big-endian integers and packed.
	encodingPacked
	// Packed NULL flags, then the other values as a column.
	encodingNullable
	// Values of any length: each omits the prefix that it shares with its predecessor. If all have
	// at least 8 bytes, the last 8, typically a primary key, are packed as an integer.
	encodingPrefixed
)

const (
	wordBytes      = 8
	maxPackedWidth = 64
	// maxColumnBytes bounds the memory that decoding a column can take.
	maxColumnBytes = 256 << 20
)

// columnCodec holds the scratch memory for encoding and decoding columns.
type columnCodec struct {
	frame    frameBuffer
	integers []uint64
	flags    []uint64
	nonNull  Vector
	payload  []byte
}

func resizeValues(values *[]uint64, count int) []uint64 {
	*values = slices.Grow((*values)[:0], count)[:count]
	return *values
}

func (codec *columnCodec) encodeColumn(destination []byte, vector *Vector) []byte {
	data, width, isUniform := vector.GetUniform()
	if !isUniform {
		if slices.ContainsFunc(vector.ends, func(end uint32) bool { return end >= nullFlag }) {
			return codec.encodeNullable(destination, vector)
		}
		return codec.encodePrefixed(destination, vector)
	}
	start := len(destination)
	if vector.Len() > 1 && width >= wordBytes {
		if width <= maxPackedWidth {
			destination = codec.encodePacked(destination, data, width)
		} else {
			destination = codec.encodePrefixed(destination, vector)
		}
		if len(destination)-start < len(data) {
			return destination
		}
	}
	return append(binary.AppendUvarint(append(destination[:start], encodingRaw), uint64(width)), data...)
}

func (codec *columnCodec) decodeColumn(vector *Vector, input *cursor, count int) {
	switch input.readCount(encodingPrefixed) {
	case encodingRaw:
		width := input.readCount(len(input.data))
		if data := input.readBytes(count * width); !input.hasFailed {
			copy(vector.ExtendUniform(count, width), data)
		}
	case encodingPacked:
		codec.decodePacked(vector, input, count)
	case encodingNullable:
		codec.decodeNullable(vector, input, count)
	case encodingPrefixed:
		codec.decodePrefixed(vector, input, count)
	}
}

func (codec *columnCodec) encodeNullable(destination []byte, vector *Vector) []byte {
	flags := resizeValues(&codec.flags, vector.Len())
	codec.nonNull.Reset()
	for index := range flags {
		flags[index] = 1
		if value := vector.At(index); value != nil {
			flags[index] = 0
			codec.nonNull.Append(value)
		}
	}
	return codec.encodeColumn(codec.frame.appendIntegers(append(destination, encodingNullable), flags), &codec.nonNull)
}

func (codec *columnCodec) decodeNullable(vector *Vector, input *cursor, count int) {
	if vector == &codec.nonNull {
		input.markFailed()
		return
	}
	flags := resizeValues(&codec.flags, count)
	codec.frame.readIntegers(flags, input)
	nonNullCount := 0
	for _, flag := range flags {
		nonNullCount += int(^flag & 1)
	}
	codec.nonNull.Reset()
	if codec.decodeColumn(&codec.nonNull, input, nonNullCount); input.hasFailed {
		return
	}
	next := 0
	for _, flag := range flags {
		if flag&1 == 1 {
			vector.Append(nil)
			continue
		}
		vector.Append(codec.nonNull.At(next))
		next++
	}
}

// window is an integer field of a value: (the big-endian word at offset >> shift) & mask.
type window struct {
	offset int
	shift  uint
	mask   uint64
}

// takeWindow removes the last run of at most 8 set bits from varyingBytes, where bit i stands for
// byte i of a value. The high bytes of an integer rarely vary, so runs align with integers.
func takeWindow(varyingBytes *uint64) window {
	end := bits.Len64(*varyingBytes)
	length := min(bits.LeadingZeros64(^(*varyingBytes << (64 - end))), wordBytes)
	*varyingBytes &= 1<<(end-length) - 1
	offset := max(end-wordBytes, 0)
	return window{offset: offset, shift: uint(8 * (offset + wordBytes - end)), mask: 1<<(8*length) - 1}
}

func findVaryingBytes(data []byte, width int) uint64 {
	varyingBytes := uint64(0)
	for wordStart := 0; wordStart < width; wordStart += wordBytes {
		offset := min(wordStart, width-wordBytes)
		first, difference := binary.LittleEndian.Uint64(data[offset:]), uint64(0)
		for position := offset; position < len(data); position += width {
			difference |= first ^ binary.LittleEndian.Uint64(data[position:position+wordBytes])
		}
		for ; difference != 0; difference, offset = difference>>8, offset+1 {
			if byte(difference) != 0 {
				varyingBytes |= 1 << offset
			}
		}
	}
	return varyingBytes
}

func (codec *columnCodec) encodePacked(destination, data []byte, width int) []byte {
	varyingBytes := findVaryingBytes(data, width)
	destination = binary.AppendUvarint(append(destination, encodingPacked, byte(width)), varyingBytes)
	for offset, value := range data[:width] {
		if varyingBytes>>offset&1 == 0 {
			destination = append(destination, value)
		}
	}
	values := resizeValues(&codec.integers, len(data)/width)
	for varyingBytes != 0 {
		field := takeWindow(&varyingBytes)
		position := field.offset
		for index := range values {
			values[index] = binary.BigEndian.Uint64(data[position:position+wordBytes]) >> (field.shift & 63) & field.mask
			position += width
		}
		destination = codec.frame.appendIntegers(destination, values)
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
	values := resizeValues(&codec.integers, count)
	for varyingBytes != 0 {
		field := takeWindow(&varyingBytes)
		codec.frame.readIntegers(values, input)
		position := field.offset
		for _, value := range values {
			word := data[position : position+wordBytes]
			binary.BigEndian.PutUint64(word, binary.BigEndian.Uint64(word)|value<<(field.shift&63))
			position += width
		}
	}
}

func getSharedPrefixLength(left, right []byte) int {
	limit, length := min(len(left), len(right)), 0
	for ; length+wordBytes <= limit; length += wordBytes {
		if difference := binary.LittleEndian.Uint64(left[length:]) ^ binary.LittleEndian.Uint64(right[length:]); difference != 0 {
			return length + bits.TrailingZeros64(difference)/8
		}
	}
	for length < limit && left[length] == right[length] {
		length++
	}
	return length
}

func (codec *columnCodec) encodePrefixed(destination []byte, vector *Vector) []byte {
	count, tailLength := vector.Len(), wordBytes
	for index := range count {
		if len(vector.At(index)) < wordBytes {
			tailLength = 0
			break
		}
	}
	integers := resizeValues(&codec.integers, 3*count)
	prefixLengths, suffixLengths, tails := integers[:count], integers[count:2*count], integers[2*count:]
	destination = append(destination, encodingPrefixed, byte(tailLength), 0, 0, 0, 0)
	suffixStart := len(destination)
	var previous []byte
	for index := range count {
		value := vector.At(index)
		head := value[:len(value)-tailLength]
		prefixLength := getSharedPrefixLength(previous, head)
		prefixLengths[index], suffixLengths[index] = uint64(prefixLength), uint64(len(head)-prefixLength)
		if tailLength > 0 {
			tails[index] = binary.BigEndian.Uint64(value[len(head):])
		}
		destination, previous = append(destination, head[prefixLength:]...), head
	}
	binary.LittleEndian.PutUint32(destination[suffixStart-4:], uint32(len(destination)-suffixStart))
	destination = codec.frame.appendIntegers(codec.frame.appendIntegers(destination, prefixLengths), suffixLengths)
	return codec.frame.appendIntegers(destination, tails[:count*tailLength/wordBytes])
}

func (codec *columnCodec) decodePrefixed(vector *Vector, input *cursor, count int) {
	tailLength := input.readCount(wordBytes)
	header := input.readBytes(4)
	if header == nil || tailLength%wordBytes != 0 {
		input.markFailed()
		return
	}
	suffixes := input.readBytes(int(binary.LittleEndian.Uint32(header)))
	integers := resizeValues(&codec.integers, 3*count)
	prefixLengths, suffixLengths, tails := integers[:count], integers[count:2*count], integers[2*count:]
	codec.frame.readIntegers(prefixLengths, input)
	codec.frame.readIntegers(suffixLengths, input)
	codec.frame.readIntegers(tails[:count*tailLength/wordBytes], input)
	var previous []byte
	for index := 0; index < count && !input.hasFailed; index++ {
		prefixLength, suffixLength := prefixLengths[index], suffixLengths[index]
		if prefixLength > uint64(len(previous)) || suffixLength > uint64(len(suffixes)) || vector.GetSizeBytes() > maxColumnBytes {
			input.markFailed()
			return
		}
		headLength := int(prefixLength + suffixLength)
		value := vector.ExtendUniform(1, headLength+tailLength)
		copy(value, previous[:prefixLength])
		copy(value[prefixLength:], suffixes[:suffixLength])
		if tailLength > 0 {
			binary.BigEndian.PutUint64(value[headLength:], tails[index])
		}
		previous, suffixes = value[:headLength], suffixes[suffixLength:]
	}
}
