package block

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// Integers are packed in frames of frameLength. A frame turns its values into residuals, and stores
// their offsets from the lowest one: uvarint(bit width * 4 + mode), the mode's parameter,
// varint(lowest residual), bits.
const (
	// The residual is the difference from the last value of the previous frame.
	modeOffset = iota
	// The residual is the difference from the previous value. The parameter is the varint offset of the
	// first value, which has no residual.
	modeDelta
	// The residual is the difference from a multiple of another integer of the same row, as an
	// auto-increment id is nearly a multiple of a creation time. The parameter is that slope, a float32.
	modeLinear
	// As modeOffset, but a value that repeats its predecessor has no residual. The parameter has one bit
	// per value, which is set for the others.
	modeRepeats
)

const (
	frameLength = 128
	// A wider value could straddle more than one 8-byte load, so it takes 64 bits.
	maxShiftedWidth = 56
	frameBytes      = frameLength * 8
	// The mode is chosen from frameSampleCount values and their predecessors.
	frameSampleCount = 8
	// modeRepeats pays if the mean difference between neighbours has minRepeatWidth bits.
	minRepeatWidth = 4
)

// frameCodec holds the scratch memory of one frame. The loops over a frame are functions that are not
// inlined, because the compiler would otherwise keep their variables on the stack.
type frameCodec struct {
	// packed has room for an 8-byte access at any offset below frameBytes.
	packed    [frameBytes + 8]byte
	residuals [frameLength]uint64
}

// bounds is the interval of some signed integers.
type bounds struct{ lowest, highest int64 }

func makeEmptyBounds() bounds { return bounds{math.MaxInt64, math.MinInt64} }

func (interval bounds) addValue(value uint64) bounds {
	return bounds{min(interval.lowest, int64(value)), max(interval.highest, int64(value))}
}

func (interval bounds) getSpread() uint64 { return uint64(interval.highest - interval.lowest) }

// line predicts a value from another integer, in integer arithmetic.
type line struct{ inversionMask, multiplier uint64 }

// makeLine requires a slope in (-1, 1).
func makeLine(slope float32) line {
	result := line{multiplier: uint64(math.Abs(float64(slope))*(1<<63)) << 1}
	if slope < 0 {
		result.inversionMask = math.MaxUint64
	}
	return result
}

func (model line) predictValue(predictor uint64) uint64 {
	high, _ := bits.Mul64(predictor^model.inversionMask, model.multiplier)
	return high
}

func isSlopeValid(slope float32) bool { return slope > -1 && slope < 1 }

// chooseMode returns the mode whose residuals are narrowest in a sample. predictors may be nil.
func chooseMode(values, predictors []uint64) (mode uint, slope float32) {
	if len(values) <= frameSampleCount {
		return modeOffset, 0
	}
	step := (len(values) - 1) / frameSampleCount
	offsets, deltas, repeatCount := makeEmptyBounds().addValue(0), makeEmptyBounds(), 0
	for index := step; index < len(values); index += step {
		offsets, deltas = offsets.addValue(values[index]-values[0]), deltas.addValue(values[index]-values[index-1])
		if values[index] == values[index-1] {
			repeatCount++
		}
	}
	// The sample may miss the few large differences between long repetitions.
	if 4*repeatCount > frameSampleCount && offsets.addValue(values[len(values)-1]-values[0]).getSpread() >= frameLength<<minRepeatWidth {
		return modeRepeats, 0
	}
	// The margins keep chance from selecting a mode that is slower and no narrower.
	spread := offsets.getSpread()
	if deltas.getSpread() < spread/2 {
		mode, spread = modeDelta, deltas.getSpread()
	}
	if predictors == nil || spread < 1<<frameSampleCount {
		return mode, 0
	}
	low, high := 0, 0
	for index := step; index < len(values); index += step {
		if predictors[index] < predictors[low] {
			low = index
		} else if predictors[index] > predictors[high] {
			high = index
		}
	}
	slope = float32(float64(int64(values[high]-values[low])) / float64(predictors[high]-predictors[low]))
	if !isSlopeValid(slope) {
		return mode, 0
	}
	model, residuals := makeLine(slope), makeEmptyBounds()
	for index := 0; index < len(values); index += step {
		residuals = residuals.addValue(values[index] - model.predictValue(predictors[index]))
	}
	if residuals.getSpread() < spread/3 {
		return modeLinear, slope
	}
	return mode, 0
}

// appendIntegers appends the packed values. predictors is nil, or has one integer per value that
// readIntegers gets too.
func (codec *frameCodec) appendIntegers(destination []byte, values, predictors []uint64) []byte {
	previous := uint64(0)
	for len(values) > 0 {
		frame, framePredictors := takeFrame(&values), takeFrame(&predictors)
		mode, slope := chooseMode(frame, framePredictors)
		residuals := codec.residuals[:len(frame)]
		var interval bounds
		var changes [frameLength / 8]byte
		switch mode {
		case modeOffset:
			interval = subtractConstant(residuals, frame, previous)
		case modeDelta:
			residuals = residuals[1:]
			interval = subtractPrevious(residuals, frame)
		case modeRepeats:
			residuals = residuals[:codec.removeRepeats(frame, &changes)]
			interval = subtractConstant(residuals, residuals, previous)
		default:
			interval = subtractPredictions(residuals, frame, framePredictors, makeLine(slope))
		}
		width := uint(bits.Len64(interval.getSpread()))
		if width > maxShiftedWidth {
			width = 64
		}
		switch destination = binary.AppendUvarint(destination, uint64(4*width+mode)); mode {
		case modeDelta:
			destination = binary.AppendVarint(destination, int64(frame[0]-previous))
		case modeLinear:
			destination = binary.LittleEndian.AppendUint32(destination, math.Float32bits(slope))
		case modeRepeats:
			destination = append(destination, changes[:(len(frame)+7)/8]...)
		}
		destination = binary.AppendVarint(destination, interval.lowest)
		destination = append(destination, codec.packFrame(residuals, uint64(interval.lowest), width)...)
		previous = frame[len(frame)-1]
	}
	return destination
}

func takeFrame(values *[]uint64) (frame []uint64) {
	length := min(frameLength, len(*values))
	frame, *values = (*values)[:length], (*values)[length:]
	return frame
}

//go:noinline
func subtractConstant(residuals, values []uint64, constant uint64) bounds {
	interval := makeEmptyBounds()
	for index, value := range values[:len(residuals)] {
		residuals[index] = value - constant
		interval = interval.addValue(value - constant)
	}
	return interval
}

//go:noinline
func subtractPrevious(residuals, values []uint64) bounds {
	interval, previous := makeEmptyBounds(), values[0]
	for index, value := range values[1:][:len(residuals)] {
		residuals[index] = value - previous
		interval, previous = interval.addValue(value-previous), value
	}
	return interval
}

//go:noinline
func subtractPredictions(residuals, values, predictors []uint64, model line) bounds {
	interval, predictors := makeEmptyBounds(), predictors[:len(residuals)]
	for index, value := range values[:len(residuals)] {
		residual := value - model.predictValue(predictors[index])
		residuals[index], interval = residual, interval.addValue(residual)
	}
	return interval
}

//go:noinline
func (codec *frameCodec) packFrame(values []uint64, base uint64, width uint) []byte {
	if width == 64 {
		for index, value := range values {
			binary.LittleEndian.PutUint64(codec.packed[8*uint(index)%frameBytes:], value-base)
		}
	} else if width > 0 {
		var pending uint64
		var pendingBits, offset uint
		remaining := values
		for ; 2*width <= maxShiftedWidth && len(remaining) > 1; remaining = remaining[2:] {
			pending |= (remaining[0] - base | (remaining[1]-base)<<(width&63)) << (pendingBits & 7)
			binary.LittleEndian.PutUint64(codec.packed[offset%frameBytes:offset%frameBytes+8], pending)
			pendingBits = pendingBits&7 + 2*width
			offset += pendingBits / 8
			pending >>= pendingBits & 56
		}
		for _, value := range remaining {
			pending |= (value - base) << (pendingBits & 7)
			binary.LittleEndian.PutUint64(codec.packed[offset%frameBytes:offset%frameBytes+8], pending)
			pendingBits = pendingBits&7 + width
			offset += pendingBits / 8
			pending >>= pendingBits & 56
		}
	}
	return codec.packed[:(uint(len(values))*width+7)/8]
}

// readIntegers fills values.
func (codec *frameCodec) readIntegers(values, predictors []uint64, input *cursor) {
	previous := uint64(0)
	for len(values) > 0 && !input.hasFailed {
		frame, framePredictors := takeFrame(&values), takeFrame(&predictors)
		header := uint(input.readCount(4*64 + modeRepeats))
		switch width := header / 4; header % 4 {
		case modeOffset:
			codec.readResiduals(frame, input, previous, width)
		case modeDelta:
			frame[0] = previous + uint64(input.readVarint())
			codec.readResiduals(frame[1:], input, 0, width)
			sumDeltas(frame)
		case modeLinear:
			slope := math.Float32frombits(input.readUint32())
			if framePredictors == nil || !isSlopeValid(slope) {
				input.markFailed()
				return
			}
			codec.readResiduals(frame, input, 0, width)
			addPredictions(frame, framePredictors, makeLine(slope))
		case modeRepeats:
			codec.readRepeats(frame, input, previous, width)
		}
		previous = frame[len(frame)-1]
	}
}

func (codec *frameCodec) readResiduals(values []uint64, input *cursor, base uint64, width uint) {
	base += uint64(input.readVarint())
	copy(codec.packed[:], input.readBytes((len(values)*int(width)+7)/8))
	codec.unpackFrame(values, base, width)
}

//go:noinline
func (codec *frameCodec) unpackFrame(values []uint64, base uint64, width uint) {
	mask, bitOffset := uint64(1)<<width-1, uint(0)
	for index := range values {
		offset := bitOffset / 8 % frameBytes
		values[index] = base + binary.LittleEndian.Uint64(codec.packed[offset:offset+8])>>(bitOffset&7)&mask
		bitOffset += width
	}
}

//go:noinline
func sumDeltas(values []uint64) {
	sum := uint64(0)
	for index, delta := range values {
		sum += delta
		values[index] = sum
	}
}

//go:noinline
func addPredictions(values, predictors []uint64, model line) {
	for index, predictor := range predictors[:len(values)] {
		values[index] += model.predictValue(predictor)
	}
}
