package block

import (
	"encoding/binary"
	"slices"
)

// The first byte of a column's payload selects its encoding.
const (
	// uvarint(width) and the values.
	encodingRaw = iota
	// Values of one width (packed.go). The bytes that all values share are stored once; the others are
	// grouped into big-endian integers and packed.
	encodingPacked
	// Packed NULL flags, then the other values as a column.
	encodingNullable
	// Values of any length (prefixed.go): each omits the prefix that it shares with its predecessor.
	// Their last bytes, typically fixed-width key parts and the primary key, are a packed column.
	encodingPrefixed
	// Another column, compressed (compressed.go). It is never nested in one.
	encodingCompressed
	// A field that the keys determine (key_uuid.go). It is never nested either.
	encodingKeyUUID
)

// columnCodec holds the scratch memory for encoding and decoding columns.
type columnCodec struct {
	frame          frameCodec
	windowValues   [2][]uint64
	lengths, flags []uint64
	offsets        []uint32
	nonNull, tails Vector
	// converted is a payload after compression or decompression.
	payload, converted []byte
}

func resizeValues(values *[]uint64, count int) []uint64 {
	*values = slices.Grow((*values)[:0], count)[:count]
	return *values
}

func (codec *columnCodec) encodeColumn(destination []byte, vector *Vector) []byte {
	data, width, isUniform := vector.GetUniform()
	if !isUniform {
		if vector.HasNull() {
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
	return codec.encodeColumn(codec.frame.appendIntegers(append(destination, encodingNullable), flags, nil), &codec.nonNull)
}

func (codec *columnCodec) decodeNullable(vector *Vector, input *cursor, count int) {
	if vector == &codec.nonNull {
		input.markFailed()
		return
	}
	flags := resizeValues(&codec.flags, count)
	codec.frame.readIntegers(flags, nil, input)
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
