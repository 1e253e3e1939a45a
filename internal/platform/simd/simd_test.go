package simd

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const guardedBytes = 64 << 10

// generator makes random inputs that end at an inaccessible page, so that an access past them faults.
type generator struct {
	*rand.Rand
	regions [][]byte
}

func (input *generator) makeBytes(length int) []byte {
	data := input.regions[0][guardedBytes-length : guardedBytes : guardedBytes]
	input.regions = input.regions[1:]
	for index := range data {
		data[index] = byte(input.Uint32())
	}
	return data
}

func (input *generator) makeWords(count int, width uint) []uint64 {
	words := unsafe.Slice((*uint64)(unsafe.Pointer(&input.makeBytes(wordBytes * (count + 1))[0])), count+1)[1:]
	for index := range words {
		words[index] >>= 64 - width
	}
	return words
}

func (input *generator) makePadded(length int) []byte {
	return input.makeBytes(length + ShortValueBytes)[:length]
}

// makeValues returns values that differ in few bytes, with padding.
func (input *generator) makeValues(count, width int) []byte {
	data := input.makePadded(count * width)
	for index := width; index < len(data); index++ {
		if input.IntN(count*2) > 0 {
			data[index] = data[index%width]
		}
	}
	return data
}

func (input *generator) makeField(stride int) Field {
	length := 1 + input.UintN(wordBytes)
	return Field{Offset: input.IntN(stride - wordBytes + 1), Shift: 8 * input.UintN(wordBytes-length+1), Mask: 1<<(8*length) - 1}
}

var kernels = map[string]func(input *generator, count int) []any{
	"SubtractConstant": func(input *generator, count int) []any {
		residuals := input.makeWords(count, 64)
		return []any{SubtractConstant(residuals, input.makeWords(count, input.UintN(65)), input.Uint64()), residuals}
	},
	"SubtractPrevious": func(input *generator, count int) []any {
		residuals := input.makeWords(count, 64)
		return []any{SubtractPrevious(residuals, input.makeWords(count+1, input.UintN(65))), residuals}
	},
	"Products": func(input *generator, count int) []any {
		fraction := MakeFraction((input.Float32() - input.Float32()) / float32(uint64(1)<<input.UintN(64)))
		residuals, values, factors := input.makeWords(count, 64), input.makeWords(count, 64), input.makeWords(count, input.UintN(65))
		interval := fraction.SubtractProducts(residuals, values, factors)
		fraction.AddProducts(values, factors)
		return []any{interval, residuals, values}
	},
	"SumPrefixes": func(input *generator, count int) []any {
		values := input.makeWords(count, 64)
		SumPrefixes(values)
		return []any{values}
	},
	"Packing": func(input *generator, count int) []any {
		width, base := input.UintN(MaxShiftedWidth+2), input.Uint64()
		if width > MaxShiftedWidth {
			width = 64
		}
		values := input.makeWords(count, 64)
		Unpack(values, input.makeBytes(GetPackedBytes(count, width)+input.IntN(2)*groupAccessBytes), base, width)
		return []any{values, AppendPacked([]byte{1}, values, base, width)}
	},
	"Fields": func(input *generator, count int) []any {
		stride := wordBytes + input.IntN(MaxStride-wordBytes+1)
		field, values, data := input.makeField(stride), input.makeWords(count+1, 64), input.makeBytes((count+1)*stride)
		varyingBits := LoadFields(values, data, stride, field)
		StoreFields(data, stride, field, input.makeWords(count+1, 64))
		return []any{varyingBits, values, data}
	},
	"CopyStrided": func(input *generator, count int) []any {
		width := 1 + input.IntN(20)
		sourceStride, destinationStride := min(input.IntN(4), 1)*(width+input.IntN(50)), width+input.IntN(50)
		destination := input.makeBytes(count*destinationStride + width)
		CopyStrided(destination, destinationStride, input.makeBytes(count*sourceStride+width), sourceStride, width)
		return []any{destination}
	},
	"FindVaryingBytes": func(input *generator, count int) []any {
		width := 1 + input.IntN(MaxStride)
		return []any{FindVaryingBytes(input.makeValues(count+1, width), width)}
	},
	"CountAscending": func(input *generator, count int) []any {
		width := wordBytes + input.IntN(ShortValueBytes-wordBytes+1)
		data := input.makePadded((count + 1) * width)
		sharedBytes := input.IntN(width)
		for value := range slices.Chunk(data, width) {
			copy(value, data[:sharedBytes])
		}
		copy(data, slices.Concat(slices.SortedFunc(slices.Chunk(data, width), bytes.Compare)[:min(input.IntN(2*count+1), count+1)]...))
		return []any{CountAscending(data, width)}
	},
	"CopySelected": func(input *generator, count int) []any {
		width := 1 + input.IntN(MaxStride)
		output, data, selectors := input.makePadded(count*width), input.makePadded(16*width), input.makeWords(count, 64)
		if !TryCopySelected(output, data, selectors, 15, width) {
			for position, selector := range selectors {
				copy(output[position*width:], data[int(selector&15)*width:][:width])
			}
		}
		return []any{output, TryCopySelected(data, data, []uint64{16}, 31, width)}
	},
	"Shuffle": func(input *generator, count int) []any {
		var shuffle Shuffle
		width := 1 + input.IntN(MaxStride)
		for range 1 + input.IntN(MaxStride) {
			if input.IntN(3) == 0 {
				shuffle.AppendConstant(byte(input.Uint32()))
			} else {
				shuffle.AppendInputByte(input.IntN(width))
			}
		}
		output := input.makePadded(count * shuffle.outputWidth)
		shuffle.ShuffleValues(output, input.makePadded(count*width), width)
		return []any{output}
	},
	"Hashes": func(input *generator, count int) []any {
		width, ends, end := 1+input.IntN(vectorBytes+4), make([]uint32, count), uint32(0)
		for index := range ends {
			end += input.Uint32N(uint32(width) + 1)
			ends[index] = end
		}
		data := input.makePadded(count * width)
		return []any{SumUniformHashes(data, width, count), SumHashes(data[:end], ends)}
	},
	"Records": func(input *generator, count int) []any {
		records := input.makeWords(count, 64)
		CopyField(records, input.makeWords(count, 64), 255, input.IntN(128)-64, input.Uint64()&input.Uint64()&input.Uint64())
		return []any{records, FindTie(records, 255)}
	},
}

func mapGuardedRegions(t *testing.T, isSupported bool) (regions [][]byte) {
	if !isSupported {
		t.Skip("the processor lacks the instructions")
	}
	for range 3 {
		region, err := unix.Mmap(-1, 0, guardedBytes+os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, unix.Munmap(region)) })
		require.NoError(t, unix.Mprotect(region[guardedBytes:], unix.PROT_NONE))
		regions = append(regions, region)
	}
	return regions
}

func TestVectorFormsEqualPortableForms(t *testing.T) {
	regions := mapGuardedRegions(t, hasAVX2)
	defer func() { hasAVX2 = true }()
	for name, runKernel := range kernels {
		for seed := range uint64(2000) {
			formatResults := func(isVector bool) string {
				hasAVX2 = isVector
				return fmt.Sprintf("%x", runKernel(&generator{rand.New(rand.NewPCG(seed, 0)), regions}, int(seed%(MaxPackedCount+1))))
			}
			require.Equal(t, formatResults(false), formatResults(true), "kernel=%s, seed=%d", name, seed)
		}
	}
}

func TestSortEqualsStandardSort(t *testing.T) {
	regions := mapGuardedRegions(t, hasAVX512)
	for seed := range uint64(3000) {
		input := &generator{rand.New(rand.NewPCG(seed, 0)), regions}
		count := input.IntN([]int{130, 130, 300, 8000}[seed%4])
		values := input.makeWords(count, input.UintN(65))
		for index := range values[:count*input.IntN(2)] {
			values[index] = ^values[index]
		}
		expected := append([]uint64{}, values...)
		slices.Sort(expected)
		Sort(values, input.makeWords(count, 64))
		require.True(t, slices.Equal(expected, values), "seed=%d", seed)
	}
}

func BenchmarkSort(b *testing.B) {
	if !CanSort() {
		b.Skip("the processor lacks AVX-512")
	}
	original := make([]uint64, 1<<18)
	for index := range original {
		original[index] = rand.Uint64()
	}
	for _, count := range []int{16, 128, 2048, 16384} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			values, scratch := make([]uint64, count), make([]uint64, count)
			for start := 0; b.Loop(); start = (start + count) % len(original) {
				copy(values, original[start:])
				Sort(values, scratch)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*count), "ns/value")
		})
	}
}
