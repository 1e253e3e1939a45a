package sortrun

import (
	"math/bits"

	"rangefill/internal/encoding/block"
	"rangefill/internal/platform/simd"
)

// narrowing omits the bytes that some keys of one width share, which keeps their order. An entry of three
// integers shrinks from 28 bytes to about 10. The zero value stands for keys that are not narrowed. See journal/fewer-passes.md.
type narrowing struct {
	width int
	// keptBytes has bit i if a narrowed key has byte i. sample is one of the keys.
	keptBytes uint64
	sample    [simd.MaxStride]byte
}

// chooseNarrowing returns the zero value unless the keys become a quarter shorter, and short. keys is not empty.
func chooseNarrowing(keys *block.Vector) (result narrowing) {
	data, width, isUniform := keys.GetUniform()
	if !isUniform || width == 0 || width > simd.MaxStride || !simd.IsShuffleFast() {
		return narrowing{}
	}
	// The last byte keeps equal keys from becoming empty.
	result.width, result.keptBytes = copy(result.sample[:], data[:width]), simd.FindVaryingBytes(data, width)|1<<(width-1)
	if result.getNarrowWidth() > min(width*3/4, simd.ShortValueBytes) {
		return narrowing{}
	}
	return result
}

func (form narrowing) getNarrowWidth() int { return bits.OnesCount64(form.keptBytes) }

// keepAllBytes returns the form of the original keys.
func (form narrowing) keepAllBytes() narrowing {
	form.keptBytes = 1<<form.width - 1
	return form
}

// includeKeys returns a narrowing that also fits the keys of other, or the zero value.
func (form narrowing) includeKeys(other narrowing) narrowing {
	if form.width != other.width {
		return narrowing{}
	}
	form.keptBytes |= other.keptBytes
	for offset := range form.width {
		if form.sample[offset] != other.sample[offset] {
			form.keptBytes |= 1 << offset
		}
	}
	if form.getNarrowWidth() > simd.ShortValueBytes {
		return narrowing{}
	}
	return form
}

// conversion turns keys of one narrowing into those of another.
type conversion struct {
	shuffle     simd.Shuffle
	outputWidth int
}

func makeConversion(from, to narrowing) conversion {
	result := conversion{outputWidth: to.getNarrowWidth()}
	for remaining := to.keptBytes; remaining != 0; remaining &= remaining - 1 {
		if offset := bits.TrailingZeros64(remaining); from.keptBytes>>offset&1 == 1 {
			result.shuffle.AppendInputByte(bits.OnesCount64(from.keptBytes & (1<<offset - 1)))
		} else {
			result.shuffle.AppendConstant(from.sample[offset])
		}
	}
	return result
}

// appendKeys converts the keys [from, to) of source.
func (converter *conversion) appendKeys(destination, source *block.Vector, from, to int) {
	data, width, _ := source.GetUniform()
	converter.shuffle.ShuffleValues(destination.ExtendUniform(to-from, converter.outputWidth), data[from*width:], width)
}

// rawBatch holds sorted keys without an encoding.
type rawBatch struct {
	keys block.Vector
	form narrowing
}

// batchReader converts a narrowed batch one block at a time.
type batchReader struct {
	conversion
	keys     *block.Vector
	position int
}

func (reader *batchReader) appendBlock(destination *block.Vector) (isEnded bool) {
	end := min(reader.position+maxBlockRowCount, reader.keys.Len())
	reader.appendKeys(destination, reader.keys, reader.position, end)
	reader.position = end
	return end == reader.keys.Len()
}
