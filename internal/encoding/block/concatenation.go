package block

import (
	"encoding/binary"
	"slices"

	"rangefill/internal/platform/simd"
)

// Concatenation joins the values of several vectors row by row. It copies one operand at a time, so that
// each loop has one value length and no branch. The zero value is empty. Reset keeps all buffers.
type Concatenation struct {
	operands []operand
	// constants holds the bytes of the constant operands.
	constants []byte
	// positions holds the output offset of each row, without the operands of one width.
	positions []uint32
}

// operand is the values of a vector without their first skippedBytes or, if values is nil, width bytes of constants.
type operand struct {
	values              *Vector
	skippedBytes, width int
}

func (current operand) isVariable() bool {
	return current.values != nil && len(current.values.ends) > 0
}

// Reset removes all operands.
func (joined *Concatenation) Reset() {
	clear(joined.operands)
	joined.operands, joined.constants = joined.operands[:0], joined.constants[:0]
}

// AddConstant adds the same bytes to every row.
func (joined *Concatenation) AddConstant(value ...byte) {
	if count := len(joined.operands); count == 0 || joined.operands[count-1].values != nil {
		joined.operands = append(joined.operands, operand{})
	}
	joined.operands[len(joined.operands)-1].width += len(value)
	joined.constants = append(joined.constants, value...)
}

// AddVector adds each value without its first skippedBytes. No value may be NULL or shorter than that.
func (joined *Concatenation) AddVector(values *Vector, skippedBytes int) {
	added := operand{values: values, skippedBytes: skippedBytes}
	if !added.isVariable() {
		added.width = values.width - skippedBytes
	}
	joined.operands = append(joined.operands, added)
}

// AppendValues appends the count joined values to destination, unless one exceeds maxLength. count is the length of all vectors.
func (joined *Concatenation) AppendValues(destination *Vector, count, maxLength int) (isAppended bool) {
	fixedWidth := 0
	for _, current := range joined.operands {
		fixedWidth += current.width
	}
	if !slices.ContainsFunc(joined.operands, operand.isVariable) && fixedWidth <= maxLength {
		joined.fillUniformValues(destination.ExtendUniform(count, fixedWidth), fixedWidth)
		return true
	}
	positions := slices.Grow(joined.positions[:0], count)[:count]
	if joined.positions = positions; !joined.reserveValues(destination, fixedWidth, maxLength) {
		return false
	}
	output, constants := destination.data, joined.constants
	for _, current := range joined.operands {
		switch {
		case current.values == nil:
			scatterConstant(output, positions, constants[:current.width])
			constants = constants[current.width:]
		case current.isVariable():
			scatterVariable(output, positions, current.values.data, current.values.ends, current.skippedBytes)
		default:
			scatterUniform(output, positions, current.values.data[current.skippedBytes:], current.values.width, current.width)
		}
		output = output[current.width:]
	}
	return true
}

func (joined *Concatenation) fillUniformValues(output []byte, width int) {
	constants := joined.constants
	for _, current := range joined.operands {
		if len(output) == 0 {
			return
		} else if current.values == nil {
			simd.CopyStrided(output, width, constants, 0, current.width)
			constants = constants[current.width:]
		} else {
			simd.CopyStrided(output, width, current.values.data[current.skippedBytes:], current.values.width, current.width)
		}
		output = output[current.width:]
	}
}

// reserveValues extends destination, and sets positions to the starts of its new values.
func (joined *Concatenation) reserveValues(destination *Vector, fixedWidth, maxLength int) bool {
	positions, start := joined.positions, uint32(len(destination.data))
	lengths := positions
	clear(lengths)
	for _, current := range joined.operands {
		if current.isVariable() {
			previousEnd := uint32(0)
			for row, end := range current.values.ends[:len(lengths)] {
				lengths[row], previousEnd = lengths[row]+end-previousEnd-uint32(current.skippedBytes), end
			}
		}
	}
	if fixedWidth+int(slices.Max(lengths)) > maxLength {
		return false
	}
	ends := destination.extendEnds(len(lengths))
	for row, length := range lengths {
		positions[row] = start
		start += length + uint32(fixedWidth)
		ends[row] = start
	}
	destination.extendData(int(start) - len(destination.data))
	destination.finishEnds(len(lengths))
	return true
}

//go:noinline
func scatterConstant(output []byte, positions []uint32, value []byte) {
	for ; len(value) >= 4; output, value = output[4:], value[4:] {
		word := binary.LittleEndian.Uint32(value)
		for _, position := range positions {
			binary.LittleEndian.PutUint32(output[position:int(position)+4:int(position)+4], word)
		}
	}
	for offset, current := range value {
		for _, position := range positions {
			output[offset+int(position)] = current
		}
	}
}

//go:noinline
func scatterUniform(output []byte, positions []uint32, data []byte, stride, width int) {
	for offset := 0; offset < width && width < wordBytes; offset++ {
		for row, position := range positions {
			output[offset+int(position)] = data[offset+row*stride]
		}
	}
	// The last word overlaps the one before it.
	for offset := 0; offset < width && width >= wordBytes; offset += wordBytes {
		from := min(offset, width-wordBytes)
		words := output[from:]
		for _, position := range positions {
			*getWord(words, int(position)) = *getWord(data, from)
			from += stride
		}
	}
}

func getWord(data []byte, offset int) *[wordBytes]byte {
	return (*[wordBytes]byte)(data[offset : offset+wordBytes : offset+wordBytes])
}

// scatterVariable advances positions by the lengths of the values.
//
//go:noinline
func scatterVariable(output []byte, positions []uint32, data []byte, ends []uint32, skippedBytes int) {
	start := skippedBytes
	for row, end := range ends[:len(positions)] {
		positions[row] += uint32(copy(output[positions[row]:], data[start:end]))
		start = int(end) + skippedBytes
	}
}
