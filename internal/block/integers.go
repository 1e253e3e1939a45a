package block

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// Integers are packed in frames of frameLength. A frame stores either each value's offset from the
// frame's minimum, or each difference's offset from the minimum difference, whichever is narrower:
// uvarint(bit width * 2 + is delta), varint(base - previous base), [varint(minimum difference)], bits.
const (
	frameLength = 128
	// A wider value could straddle more than one 8-byte load, so it takes 64 bits.
	maxShiftedWidth = 56
	frameBytes      = frameLength * 8
)

// frameBuffer has room for an 8-byte access at any offset below frameBytes.
type frameBuffer [frameBytes + 8]byte

func getPackedWidth(spread uint64) uint {
	if width := uint(bits.Len64(spread)); width <= maxShiftedWidth {
		return width
	}
	return 64
}

// appendIntegers appends the packed values, which it overwrites.
func (buffer *frameBuffer) appendIntegers(destination []byte, values []uint64) []byte {
	previousBase := uint64(0)
	for len(values) > 0 {
		frame := values[:min(frameLength, len(values))]
		values = values[len(frame):]
		lowest, highest, previous := frame[0], frame[0], frame[0]
		minDelta, maxDelta := int64(math.MaxInt64), int64(math.MinInt64)
		for _, value := range frame[1:] {
			delta := int64(value - previous)
			lowest, highest, previous = min(lowest, value), max(highest, value), value
			minDelta, maxDelta = min(minDelta, delta), max(maxDelta, delta)
		}
		width, deltaWidth := getPackedWidth(highest-lowest), getPackedWidth(uint64(maxDelta-minDelta))
		if deltaWidth < width {
			base := frame[0]
			destination = append(destination, byte(2*deltaWidth+1))
			destination = binary.AppendVarint(binary.AppendVarint(destination, int64(base-previousBase)), minDelta)
			for index := range len(frame) - 1 {
				frame[index] = frame[index+1] - frame[index]
			}
			destination = append(destination, buffer.packFrame(frame[:len(frame)-1], uint64(minDelta), deltaWidth)...)
			previousBase = base
		} else {
			destination = binary.AppendVarint(binary.AppendUvarint(destination, uint64(2*width)), int64(lowest-previousBase))
			destination = append(destination, buffer.packFrame(frame, lowest, width)...)
			previousBase = lowest
		}
	}
	return destination
}

func (buffer *frameBuffer) packFrame(values []uint64, base uint64, width uint) []byte {
	if width == 0 {
		return nil
	}
	var pending uint64
	var pendingBits, offset uint
	for _, value := range values {
		pending |= (value - base) << (pendingBits & 7)
		binary.LittleEndian.PutUint64(buffer[offset%frameBytes:], pending)
		pendingBits += width
		offset += pendingBits / 8
		pending >>= pendingBits &^ 7
		pendingBits &= 7
	}
	return buffer[:(uint(len(values))*width+7)/8]
}

// readIntegers fills values.
func (buffer *frameBuffer) readIntegers(values []uint64, input *cursor) {
	base := uint64(0)
	for len(values) > 0 && !input.hasFailed {
		frame := values[:min(frameLength, len(values))]
		values = values[len(frame):]
		header := uint(input.readCount(2 * 64))
		base += uint64(input.readVarint())
		if header%2 == 0 {
			buffer.unpackFrame(frame, input, base, header/2)
			continue
		}
		buffer.unpackFrame(frame[1:], input, uint64(input.readVarint()), header/2)
		frame[0] = base
		sum := uint64(0)
		for index, delta := range frame {
			sum += delta
			frame[index] = sum
		}
	}
}

func (buffer *frameBuffer) unpackFrame(values []uint64, input *cursor, base uint64, width uint) {
	copy(buffer[:], input.readBytes((len(values)*int(width)+7)/8))
	mask := uint64(1)<<width - 1
	bitOffset := uint(0)
	for index := range values {
		values[index] = base + binary.LittleEndian.Uint64(buffer[bitOffset/8%frameBytes:])>>(bitOffset&7)&mask
		bitOffset += width
	}
}
