package block

import (
	"encoding/binary"
	"math"
	"math/bits"

	"rangefill/internal/platform/simd"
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
	frameLength = simd.MaxPackedCount
	// The mode is chosen from frameSampleCount values and their predecessors.
	frameSampleCount = 8
	// modeRepeats pays if the mean difference between neighbours has minRepeatWidth bits.
	minRepeatWidth = 4
)

// frameCodec holds the scratch memory of one frame.
type frameCodec struct {
	residuals, gaps [frameLength]uint64
	// allowsGaps permits frames of gaps (gaps.go).
	allowsGaps bool
}

func isSlopeValid(slope float32) bool { return slope > -1 && slope < 1 }

// chooseMode returns the mode whose residuals are narrowest in a sample. predictors may be nil.
func chooseMode(values, predictors []uint64) (mode uint, slope float32) {
	if len(values) <= frameSampleCount {
		return modeOffset, 0
	}
	step := (len(values) - 1) / frameSampleCount
	offsets, deltas, repeatCount := simd.MakeEmptyBounds().AddValue(0), simd.MakeEmptyBounds(), 0
	for index := step; index < len(values); index += step {
		offsets, deltas = offsets.AddValue(values[index]-values[0]), deltas.AddValue(values[index]-values[index-1])
		if values[index] == values[index-1] {
			repeatCount++
		}
	}
	// The sample may miss the few large differences between long repetitions.
	if 4*repeatCount > frameSampleCount && offsets.AddValue(values[len(values)-1]-values[0]).GetSpread() >= frameLength<<minRepeatWidth {
		return modeRepeats, 0
	}
	// The margins keep chance from selecting a mode that is slower and no narrower.
	spread := offsets.GetSpread()
	if deltas.GetSpread() < spread/2 {
		mode, spread = modeDelta, deltas.GetSpread()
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
	model, residuals := simd.MakeFraction(slope), simd.MakeEmptyBounds()
	for index := 0; index < len(values); index += step {
		residuals = residuals.AddValue(values[index] - model.MultiplyValue(predictors[index]))
	}
	if residuals.GetSpread() < spread/3 {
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
		var interval simd.Bounds
		var changes [frameLength / 8]byte
		switch mode {
		case modeOffset:
			interval = simd.SubtractConstant(residuals, frame, previous)
		case modeDelta:
			residuals = residuals[1:]
			interval = simd.SubtractPrevious(residuals, frame)
		case modeRepeats:
			residuals = residuals[:codec.removeRepeats(frame, &changes)]
			interval = simd.SubtractConstant(residuals, residuals, previous)
		default:
			interval = simd.MakeFraction(slope).SubtractProducts(residuals, frame, framePredictors)
		}
		width := uint(bits.Len64(interval.GetSpread()))
		if width > simd.MaxShiftedWidth {
			width = 64
		}
		if codec.allowsGaps && mode <= modeDelta {
			if extended, isAppended := codec.tryAppendGaps(destination, frame, previous, width); isAppended {
				destination, previous = extended, frame[len(frame)-1]
				continue
			}
		}
		switch destination = binary.AppendUvarint(destination, uint64(4*width+mode)); mode {
		case modeDelta:
			destination = binary.AppendVarint(destination, int64(frame[0]-previous))
		case modeLinear:
			destination = binary.LittleEndian.AppendUint32(destination, math.Float32bits(slope))
		case modeRepeats:
			destination = append(destination, changes[:(len(frame)+7)/8]...)
		}
		destination = binary.AppendVarint(destination, interval.Lowest)
		destination = simd.AppendPacked(destination, residuals, uint64(interval.Lowest), width)
		previous = frame[len(frame)-1]
	}
	return destination
}

func takeFrame(values *[]uint64) (frame []uint64) {
	length := min(frameLength, len(*values))
	frame, *values = (*values)[:length], (*values)[length:]
	return frame
}

// readIntegers fills values.
func (codec *frameCodec) readIntegers(values, predictors []uint64, input *cursor) {
	previous := uint64(0)
	for len(values) > 0 && !input.hasFailed {
		frame, framePredictors := takeFrame(&values), takeFrame(&predictors)
		header := uint(input.readCount(firstGapHeader + simd.MaxShiftedWidth))
		switch width, mode := header/4, header%4; {
		case header >= firstGapHeader:
			readGaps(frame, input, previous, header-firstGapHeader)
		case mode == modeOffset:
			codec.readResiduals(frame, input, previous, width)
		case mode == modeDelta:
			frame[0] = previous + uint64(input.readVarint())
			codec.readResiduals(frame[1:], input, 0, width)
			simd.SumPrefixes(frame)
		case mode == modeLinear:
			slope := math.Float32frombits(input.readUint32())
			if framePredictors == nil || !isSlopeValid(slope) {
				input.markFailed()
				return
			}
			codec.readResiduals(frame, input, 0, width)
			simd.MakeFraction(slope).AddProducts(frame, framePredictors)
		default:
			codec.readRepeats(frame, input, previous, width)
		}
		previous = frame[len(frame)-1]
	}
}

func (codec *frameCodec) readResiduals(values []uint64, input *cursor, base uint64, width uint) {
	base += uint64(input.readVarint())
	if packed := input.readBytes(simd.GetPackedBytes(len(values), width)); !input.hasFailed {
		simd.Unpack(values, packed, base, width)
	}
}
