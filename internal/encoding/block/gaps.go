package block

import (
	"encoding/binary"
	"math/bits"

	"rangefill/internal/platform/simd"
)

// A frame of gaps stores the differences of ascending values in a Rice code, whose size follows their
// mean and not their maximum. A value that falls, as a time does at the next customer, continues at the
// lowest value from the highest.
//
// It is uvarint(firstGapHeader + low width), varint(offset of the first value), uvarint(modulus) and,
// unless that is 0, uvarint(first value - lowest value). Then follow the length and the bytes of the gaps'
// high parts in unary, and their packed low parts.
const (
	firstGapHeader = 4 * 65
	// The mean high part is below 2.
	maxUnaryBytes = 4 * frameLength / 8
	minGapWidth   = 4
	// The code must save this much beyond its parameters, because it is slower.
	minGapSavingBits = frameLength / 4
)

// tryAppendGaps appends frame as gaps, if that takes clearly less than width bits per value.
func (codec *frameCodec) tryAppendGaps(destination []byte, frame []uint64, previous uint64, width uint) (_ []byte, isAppended bool) {
	if width < minGapWidth || len(frame) <= frameSampleCount {
		return destination, false
	}
	offsets := simd.SubtractConstant(codec.gaps[:len(frame)], frame, frame[0])
	if offsets.GetSpread() >= 1<<simd.MaxShiftedWidth {
		return destination, false
	}
	gaps, total, modulus := codec.gaps[:len(frame)-1], frame[len(frame)-1]-frame[0], uint64(0)
	if simd.SubtractPrevious(gaps, frame).Lowest < 0 {
		modulus = offsets.GetSpread() + 1
		total = wrapGaps(gaps, modulus)
	}
	count := uint64(len(gaps))
	lowWidth := uint(bits.Len64(total / count / 2))
	// Rounding down takes about a third from the mean high part.
	if count*uint64(lowWidth+1)+total>>lowWidth-count/3+2*uint64(bits.Len64(modulus))+minGapSavingBits > count*uint64(width) {
		return destination, false
	}
	destination = binary.AppendVarint(binary.AppendUvarint(destination, uint64(firstGapHeader+lowWidth)), int64(frame[0]-previous))
	if destination = binary.AppendUvarint(destination, modulus); modulus > 0 {
		destination = binary.AppendUvarint(destination, uint64(-offsets.Lowest))
	}
	var unary [maxUnaryBytes]byte
	unaryBytes := (splitGaps(gaps, lowWidth, &unary) + 7) / 8
	return simd.AppendPacked(append(append(destination, byte(unaryBytes)), unary[:unaryBytes]...), gaps, 0, lowWidth), true
}

//go:noinline
func wrapGaps(gaps []uint64, modulus uint64) (total uint64) {
	for index, gap := range gaps {
		gap += modulus & uint64(int64(gap)>>63)
		gaps[index], total = gap, total+gap
	}
	return total
}

// splitGaps leaves the low parts in gaps.
//
//go:noinline
func splitGaps(gaps []uint64, lowWidth uint, unary *[maxUnaryBytes]byte) (bitCount uint64) {
	lowMask := uint64(1)<<lowWidth - 1
	for index, gap := range gaps {
		bitCount += gap >> (lowWidth & 63)
		unary[bitCount/8%maxUnaryBytes] |= 1 << (bitCount % 8)
		gaps[index], bitCount = gap&lowMask, bitCount+1
	}
	return bitCount
}

func readGaps(frame []uint64, input *cursor, previous uint64, lowWidth uint) {
	frame[0] = previous + uint64(input.readVarint())
	modulus, offset := input.readUvarint(), uint64(0)
	if modulus > 0 {
		offset = input.readUvarint()
	}
	var unary [maxUnaryBytes]byte
	copy(unary[:], input.readBytes(input.readCount(maxUnaryBytes)))
	gaps := frame[1:]
	if packed := input.readBytes(simd.GetPackedBytes(len(gaps), lowWidth)); !input.hasFailed {
		if simd.Unpack(gaps, packed, 0, lowWidth); sumGaps(gaps, lowWidth, &unary, frame[0]-offset, offset, modulus) < len(gaps) {
			input.markFailed()
		}
	}
}

// sumGaps replaces the low parts with the values, and returns their number.
//
//go:noinline
func sumGaps(gaps []uint64, lowWidth uint, unary *[maxUnaryBytes]byte, lowest, offset, modulus uint64) (count int) {
	start := 0
	for wordStart := 0; wordStart < maxUnaryBytes; wordStart += wordBytes {
		for word := binary.LittleEndian.Uint64(unary[wordStart:]); word != 0 && count < len(gaps); word &= word - 1 {
			end := 8*wordStart + bits.TrailingZeros64(word)
			offset += uint64(end-start)<<(lowWidth&63) | gaps[count]
			offset = min(offset, offset-modulus)
			gaps[count], count, start = lowest+offset, count+1, end+1
		}
	}
	return count
}
