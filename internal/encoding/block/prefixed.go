package block

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"rangefill/internal/platform/simd"
)

// A prefixed column cuts each value into a head and a tail of one length. It is: the tail length, the
// 4-byte length of the suffixes, the part of each head after its shared prefix, the packed lengths of
// those prefixes and suffixes and, unless they are empty, the tails as a packed column.
const (
	tailSampleCount = 16
	// A varying byte of a tail is assumed to take this many sixteenths of a byte.
	varyingTailByteCost = 12
	// maxColumnBytes bounds the memory that decoding a column can take.
	maxColumnBytes = 256 << 20
)

// GetSharedPrefixLength returns the number of leading bytes that left and right have in common.
func GetSharedPrefixLength(left, right []byte) int {
	limit := min(len(left), len(right))
	if limit < wordBytes {
		length := 0
		for length < limit && left[length] == right[length] {
			length++
		}
		return length
	}
	// The last word overlaps the one before it.
	for end := wordBytes; ; end = min(end+wordBytes, limit) {
		if difference := binary.LittleEndian.Uint64(left[end-wordBytes:end:end]) ^ binary.LittleEndian.Uint64(right[end-wordBytes:end:end]); difference != 0 {
			return end - wordBytes + bits.TrailingZeros64(difference)/8
		}
		if end == limit {
			return limit
		}
	}
}

// chooseTailLength returns the length that saves the most bytes in a sample: 0, or one that can be
// packed. A tail starts at a byte that all values share, which marks a fixed layout.
func chooseTailLength(vector *Vector, offsets []uint32) (tailLength int) {
	count, maxLength := vector.Len(), maxPackedWidth
	for index, end := range offsets[1:] {
		maxLength = min(maxLength, int(end-offsets[index]))
	}
	if count < 2 || maxLength < wordBytes {
		return 0
	}
	// suffixLengthCounts is the histogram of the lengths without the shared prefix.
	var suffixLengthCounts [maxPackedWidth + 1]int
	var differences [maxPackedWidth]byte
	getEnd := func(value []byte) []byte { return value[len(value)-maxLength:] }
	firstEnd := getEnd(vector.At(0))
	for sample := range tailSampleCount {
		index := count - 1 - sample*(count-1)/tailSampleCount
		value := vector.At(index)
		suffixLengthCounts[min(len(value)-GetSharedPrefixLength(vector.At(index-1), value), maxPackedWidth)]++
		for start, end := 0, getEnd(value); start < maxLength; start += wordBytes {
			offset := min(start, maxLength-wordBytes)
			difference := binary.LittleEndian.Uint64(end[offset:]) ^ binary.LittleEndian.Uint64(firstEnd[offset:])
			binary.LittleEndian.PutUint64(differences[offset:], binary.LittleEndian.Uint64(differences[offset:])|difference)
		}
	}
	suffixCount, saving, maxSaving := tailSampleCount, 0, 1
	for length := 1; length <= maxLength; length++ {
		suffixCount -= suffixLengthCounts[length-1]
		isVarying := differences[maxLength-length] != 0
		if saving += suffixCount; isVarying {
			saving -= varyingTailByteCost
		}
		if (!isVarying || length == maxPackedWidth) && length >= wordBytes && saving >= maxSaving {
			tailLength, maxSaving = length, saving
		}
	}
	return tailLength
}

func (codec *columnCodec) encodePrefixed(destination []byte, vector *Vector) []byte {
	codec.offsets = vector.AppendOffsets(codec.offsets[:0])
	count, tailLength := vector.Len(), chooseTailLength(vector, codec.offsets)
	lengths := resizeValues(&codec.lengths, 2*count)
	destination = append(destination, encodingPrefixed, byte(tailLength), 0, 0, 0, 0)
	suffixStart := len(destination)
	destination = slices.Grow(destination, len(vector.data)+PaddingBytes)
	codec.tails.Reset()
	parts := simd.Parts{
		PrefixLengths: lengths[:count], SuffixLengths: lengths[count:], Suffixes: destination[suffixStart : suffixStart+len(vector.data)],
		Tails: codec.tails.ExtendUniform(count, tailLength), TailLength: tailLength,
	}
	if !simd.TrySplitValues(&parts, vector.data, codec.offsets) {
		splitValues(&parts, vector.data, codec.offsets)
	}
	destination = destination[:suffixStart+len(parts.Suffixes)]
	binary.LittleEndian.PutUint32(destination[suffixStart-4:], uint32(len(destination)-suffixStart))
	destination = codec.frame.appendIntegers(codec.frame.appendIntegers(destination, lengths[:count], nil), lengths[count:], nil)
	if tailLength == 0 {
		return destination
	}
	return codec.encodePacked(destination, parts.Tails, tailLength)
}

// splitValues requires padding after data and the tails.
func splitValues(parts *simd.Parts, data []byte, offsets []uint32) {
	var previous []byte
	suffixes, tailLength := parts.Suffixes[:0], parts.TailLength
	for index, end := range offsets[1:] {
		head := data[offsets[index] : int(end)-tailLength]
		prefixLength := GetSharedPrefixLength(previous, head)
		parts.PrefixLengths[index], parts.SuffixLengths[index] = uint64(prefixLength), uint64(len(head)-prefixLength)
		if previous = head; prefixLength < len(head) {
			suffixes = append(suffixes, head[prefixLength:]...)
		}
		copyPadded(parts.Tails, index*tailLength, data, int(end)-tailLength, tailLength)
	}
	parts.Suffixes = suffixes
}

func (codec *columnCodec) decodePrefixed(vector *Vector, input *cursor, count int) {
	tailLength := input.readCount(maxPackedWidth)
	suffixes := input.readBytes(int(input.readUint32()))
	lengths := resizeValues(&codec.lengths, 2*count)
	prefixLengths, suffixLengths := lengths[:count], lengths[count:]
	codec.frame.readIntegers(prefixLengths, nil, input)
	codec.frame.readIntegers(suffixLengths, nil, input)
	codec.tails.Reset()
	if codec.tails.extendData(0); tailLength > 0 && input.readCount(encodingPacked) == encodingPacked {
		codec.decodePacked(&codec.tails, input, count)
	}
	start := len(vector.data)
	ends := vector.extendEnds(count)
	if input.hasFailed || len(codec.tails.data) != count*tailLength || !computeEnds(ends, start, prefixLengths, suffixLengths, len(suffixes), tailLength) {
		input.markFailed()
		return
	}
	if count > 0 {
		output := vector.extendData(int(ends[count-1]) - start)
		var padding [simd.SuffixPaddingBytes]byte
		codec.payload = append(append(append(codec.payload[:0], padding[:]...), suffixes...), padding[:]...)
		parts := simd.Parts{PrefixLengths: prefixLengths, SuffixLengths: suffixLengths, Suffixes: codec.payload, Tails: codec.tails.data, TailLength: tailLength}
		if !simd.TryJoinValues(output, &parts) {
			joinValues(output, prefixLengths, suffixLengths, codec.payload[len(padding):], codec.tails.data, tailLength)
		}
	}
	vector.finishEnds(count)
}

// computeEnds reports false if the lengths are impossible.
//
//go:noinline
func computeEnds(ends []uint32, start int, prefixLengths, suffixLengths []uint64, suffixBytes, tailLength int) bool {
	prefixLengths, suffixLengths = prefixLengths[:len(ends)], suffixLengths[:len(ends)]
	headLength, remainingBytes, end := uint64(0), uint64(suffixBytes), start
	for index := range ends {
		prefixLength, suffixLength := prefixLengths[index], suffixLengths[index]
		if prefixLength > headLength || suffixLength > remainingBytes || end-start > maxColumnBytes {
			return false
		}
		headLength, remainingBytes = prefixLength+suffixLength, remainingBytes-suffixLength
		end += int(headLength) + tailLength
		ends[index] = uint32(end)
	}
	return true
}

// joinValues requires padding after output, suffixes and tails.
//
//go:noinline
func joinValues(output []byte, prefixLengths, suffixLengths []uint64, suffixes, tails []byte, tailLength int) {
	previousStart, position, suffixOffset := 0, 0, 0
	for index, prefixLength := range prefixLengths {
		copyPadded(output, position, output, previousStart, int(prefixLength))
		previousStart, position = position, position+int(prefixLength)
		suffixLength := int(suffixLengths[index])
		copyPadded(output, position, suffixes, suffixOffset, suffixLength)
		position, suffixOffset = position+suffixLength, suffixOffset+suffixLength
		copyPadded(output, position, tails, index*tailLength, tailLength)
		position += tailLength
	}
}
