package simd

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// makeVariable returns values of at least minLength bytes with long shared prefixes.
func (input *generator) makeVariable(count, minLength int) (data []byte, offsets []uint32, values [][]byte) {
	offsets, lengthSpread, changeInterval := []uint32{0}, 1+input.IntN(200), 1+input.IntN(300)
	for range count {
		value := make([]byte, minLength+input.IntN(lengthSpread))
		for index := range value {
			if input.IntN(changeInterval) == 0 {
				value[index] = byte(input.Uint32())
			}
		}
		values = append(values, value)
	}
	slices.SortFunc(values[:input.IntN(count+1)], bytes.Compare)
	for index, value := range values {
		offsets = append(offsets, offsets[index]+uint32(len(value)))
	}
	data = input.makePadded(int(offsets[count]))
	copy(data, slices.Concat(values...))
	return data, offsets, values
}

func runWithSeeds(t *testing.T, check func(input *generator, count int)) {
	regions := append(mapGuardedRegions(t, hasAVX2), mapGuardedRegions(t, hasAVX2)...)
	for seed := range uint64(2000) {
		check(&generator{rand.New(rand.NewPCG(seed, 0)), regions}, 1+int(seed%12))
	}
}

func TestSplitValuesFindsLongestPrefixesAndJoins(t *testing.T) {
	runWithSeeds(t, func(input *generator, count int) {
		tailLength := input.IntN(MaxStride + 1)
		data, offsets, values := input.makeVariable(count, tailLength)
		parts := Parts{make([]uint64, count), make([]uint64, count), input.makePadded(len(data)), input.makePadded(count * tailLength), tailLength}
		require.True(t, TrySplitValues(&parts, data, offsets))
		var previous, suffixes []byte
		for index, value := range values {
			head, length := value[:len(value)-tailLength], 0
			for length < min(len(head), len(previous)) && head[length] == previous[length] {
				length++
			}
			require.EqualValues(t, length, parts.PrefixLengths[index])
			previous, suffixes = head, append(suffixes, head[length:]...)
		}
		require.True(t, bytes.Equal(suffixes, parts.Suffixes))
		parts.Suffixes = input.makeBytes(len(suffixes) + 2*SuffixPaddingBytes)
		copy(parts.Suffixes[SuffixPaddingBytes:], suffixes)
		output := input.makePadded(len(data))
		require.True(t, TryJoinValues(output, &parts))
		require.Equal(t, data, output)
		[][]uint64{parts.PrefixLengths, parts.SuffixLengths}[input.IntN(2)][input.IntN(count)] += 1 << input.IntN(64)
		require.False(t, TryJoinValues(output, &parts))
	})
}

func TestCopyAndCountVariable(t *testing.T) {
	runWithSeeds(t, func(input *generator, count int) {
		data, offsets, values := input.makeVariable(count, 0)
		expectedCount := 1
		for expectedCount < count && bytes.Compare(values[expectedCount-1], values[expectedCount]) < 0 && !bytes.HasPrefix(values[expectedCount], values[expectedCount-1]) {
			expectedCount++
		}
		require.Equal(t, expectedCount, CountVariableAscending(data, offsets[1:]))
		selectors, expectedEnds, expected := []uint64{}, []uint32{}, []byte{}
		for _, index := range input.Perm(count) {
			expected = append(expected, values[index]...)
			selectors, expectedEnds = append(selectors, input.Uint64()<<4|uint64(index)), append(expectedEnds, uint32(7+len(expected)))
		}
		output, ends := input.makePadded(len(data)), make([]uint32, count)
		require.True(t, TryCopyVariable(output, ends, 7, data, offsets[1:], selectors, 15))
		require.Equal(t, expected, output)
		require.Equal(t, expectedEnds, ends)
		require.False(t, len(data) > 0 && TryCopyVariable(output[1:], ends, 7, data, offsets[1:], selectors, 15))
		require.False(t, TryCopyVariable(output, ends, 7, data, offsets[1:], []uint64{uint64(count)}, 15))
	})
}

func TestExtractedBitsOrderTheKeys(t *testing.T) {
	defer func(wasSlow bool) { isBitExtractionSlow = wasSlow }(isBitExtractionSlow)
	isBitExtractionSlow = false
	runWithSeeds(t, func(input *generator, count int) {
		depth, bitLimit := input.IntN(20), 1+input.UintN(60)
		data, offsets, values := input.makeVariable(count, depth+input.IntN(70))
		group, minLength := KeyGroup{input.makeWords(count, 0), 15, data[:cap(data)], offsets}, depth+vectorBytes
		for position, index := range input.Perm(count) {
			group.Records[position], minLength = uint64(index), min(minLength, len(values[index]))
		}
		bitCount, nextDepth, isDone := TryExtractBits(&group, depth, bitLimit)
		require.True(t, isDone && (bitCount == bitLimit || bitCount < bitLimit && nextDepth == minLength))
		for _, left := range group.Records {
			require.Zero(t, left&^15<<bitCount)
			for _, right := range group.Records {
				if order := cmp.Compare(left>>4, right>>4); order != 0 {
					require.Equal(t, bytes.Compare(values[left&15][depth:], values[right&15][depth:]), order)
				} else {
					require.Equal(t, values[left&15][depth:nextDepth], values[right&15][depth:nextDepth])
				}
			}
		}
	})
}

func TestTextKernels(t *testing.T) {
	var digitValues [128]byte
	for value, digit := range "0123456789abcdef" {
		digitValues[digit] = 128 + byte(value)
	}
	runWithSeeds(t, func(input *generator, count int) {
		var texts, expected, expectedValues []byte
		raw := input.makeBytes(16 * count)
		for id := range slices.Chunk(raw, 16) {
			texts, expected = fmt.Appendf(texts, "%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:]), append(append(expected, id...), 9)
		}
		digits := hex.AppendEncode(input.makeBytes(2 * len(raw))[:0], raw)[input.IntN(2*len(raw)-ShortValueBytes+1):]
		for _, digit := range digits {
			expectedValues = append(expectedValues, digitValues[digit])
		}
		texts = append(input.makeBytes(len(texts))[:0], texts...)
		parsed, translated := input.makeBytes(len(expected)), input.makeBytes(len(digits))
		require.True(t, TryParseUUIDs(parsed, texts, &digitValues, 9) && TryTranslateASCII(translated, digits, &digitValues))
		require.Equal(t, expected, parsed)
		require.Equal(t, expectedValues, translated)
		for _, text := range [][]byte{texts, digits} {
			index := input.IntN(len(text))
			text[index] = []byte{text[index] | 128, 'g'}[input.IntN(2)]
		}
		require.False(t, TryParseUUIDs(parsed, texts, &digitValues, 9) || TryTranslateASCII(translated, digits, &digitValues))
	})
}
