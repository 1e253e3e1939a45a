package sortrun

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"rangefill/internal/encoding/block"
	"rangefill/internal/platform/simd"
)

const (
	wordBytes = 8
	// A digit has about as many values as the group has keys, within these limits.
	minDigitBits, maxDigitBits = 6, 11
	maxPassCount               = 3
	// A round uses at least this many more bits than the group's size needs, which leaves few ties.
	spareBitCount = 12
	// A group of at most maxComparedCount keys is sorted by comparing whole keys, and one of at most
	// maxInsertedCount by inserting its records.
	maxComparedCount = 4
	maxInsertedCount = 32
)

// keyOrder sorts keys without moving them. A record is one uint64: the key's index in the low bits,
// and above it the first bits in which the keys of its group differ. Bits that all keys share, such
// as the keyspace prefix and the high bytes of integers, cost nothing. Records that tie form a new
// group, sorted by the following bits.
type keyOrder struct {
	keys *block.Vector
	// data holds key i at [offsets[i], offsets[i+1]), and padding after the last key.
	data             []byte
	offsets          []uint32
	indexBits        uint
	indexMask        uint64
	records, scratch []uint64
	// identity holds the integers from 0. offsetWidth is the width of the keys if offsets are its multiples.
	identity    []uint64
	offsetWidth int
	positions   [maxPassCount][1 << maxDigitBits]uint32
}

func (order *keyOrder) sortKeys(keys *block.Vector) {
	order.loadKeys(keys)
	order.sortRange(0, keys.Len(), 0)
}

// loadKeys sets the order to that of keys.
func (order *keyOrder) loadKeys(keys *block.Vector) {
	count := keys.Len()
	order.keys, order.indexBits = keys, uint(bits.Len(uint(max(count, 1)-1)))
	order.indexMask = 1<<order.indexBits - 1
	_, width, isUniform := keys.GetUniform()
	if !isUniform {
		width = 0
	}
	if width == 0 || width != order.offsetWidth || count >= len(order.offsets) {
		order.offsets, order.offsetWidth = keys.AppendOffsets(order.offsets[:0]), width
	}
	for len(order.identity) < count {
		order.identity = append(order.identity, uint64(len(order.identity)))
	}
	order.data, order.records = keys.GetPaddedData(), append(order.records[:0], order.identity[:count]...)
	order.scratch = slices.Grow(order.scratch[:0], count)[:count]
}

// sortRange sorts the positions [start, end), which are as loadKeys left them and share their first depth bytes.
func (order *keyOrder) sortRange(start, end, depth int) {
	var consecutive []byte
	if order.offsetWidth > 0 {
		consecutive = order.data[order.offsets[start]:]
	}
	order.sortGroup(order.records[start:end], depth, consecutive)
}

// gatherKeys appends the keys of sorted positions [from, to) to destination.
func (order *keyOrder) gatherKeys(destination *block.Vector, from, to int) {
	destination.AppendSelected(order.keys, order.records[from:to], order.indexMask)
}

// getSuffix returns the record's key without its first depth bytes.
func (order *keyOrder) getSuffix(record uint64, depth int) []byte {
	index := record & order.indexMask
	return order.data[int(order.offsets[index])+depth : order.offsets[index+1]]
}

// sortGroup sorts records whose keys share their first depth bytes. consecutive is nil, or starts with their
// keys, in order and of one width.
func (order *keyOrder) sortGroup(records []uint64, depth int, consecutive []byte) {
	for len(records) > maxComparedCount {
		digitBits := min(max(uint(bits.Len(uint(len(records)))), minDigitBits), maxDigitBits)
		bitLimit := 64 - order.indexBits
		if len(records) > maxInsertedCount && !simd.CanSort() {
			bitLimit = min(bitLimit, min((uint(bits.Len(uint(len(records))))+spareBitCount)/digitBits+1, maxPassCount)*digitBits)
		}
		var bitCount uint
		if bitCount, depth = order.extractBits(records, depth, bitLimit, consecutive); bitCount > 0 {
			order.sortRecords(records, bitCount, digitBits)
			order.sortTies(records, depth)
			return
		}
		records = order.skipEndedKeys(records, depth)
	}
	for end := 1; end < len(records); end++ {
		for index := end; index > 0 && bytes.Compare(order.getSuffix(records[index-1], depth), order.getSuffix(records[index], depth)) > 0; index-- {
			records[index-1], records[index] = records[index], records[index-1]
		}
	}
}

func (order *keyOrder) sortTies(records []uint64, depth int) {
	indexMask := order.indexMask
	for records = records[simd.FindTie(records, indexMask):]; len(records) > 0; records = records[simd.FindTie(records, indexMask):] {
		end := 2
		for end < len(records) && records[0]^records[end] <= indexMask {
			end++
		}
		order.sortGroup(records[:end], depth, nil)
		records = records[end:]
	}
}

// skipEndedKeys moves the keys of length depth to the front, and returns the other records.
func (order *keyOrder) skipEndedKeys(records []uint64, depth int) []uint64 {
	endedCount := 0
	for index, record := range records {
		if len(order.getSuffix(record, depth)) == 0 {
			records[endedCount], records[index] = record, records[endedCount]
			endedCount++
		}
	}
	return records[endedCount:]
}

func (order *keyOrder) findMinLength(records []uint64) int {
	if _, width, isUniform := order.keys.GetUniform(); isUniform {
		return width
	}
	minLength, offsets, indexMask := uint32(math.MaxUint32), order.offsets, order.indexMask
	for _, record := range records {
		minLength = min(minLength, offsets[record&indexMask+1]-offsets[record&indexMask])
	}
	return int(minLength)
}

// extractBits stores in the records the first bits, at most bitLimit, in which the keys differ between
// depth and the end of the shortest key. Keys with equal bits share their first nextDepth bytes.
func (order *keyOrder) extractBits(records []uint64, depth int, bitLimit uint, consecutive []byte) (bitCount uint, nextDepth int) {
	if consecutive == nil {
		group := simd.KeyGroup{Records: records, IndexMask: order.indexMask, Data: order.data, Offsets: order.offsets}
		if bitCount, nextDepth, isDone := simd.TryExtractBits(&group, depth, bitLimit); isDone {
			return bitCount, nextDepth
		}
	}
	minLength, words := order.findMinLength(records), order.scratch[:len(records)]
	keepMask := order.indexMask
	for ; depth < minLength && bitCount < bitLimit; depth = min(depth+wordBytes, minLength) {
		var varyingBits uint64
		if consecutive == nil {
			varyingBits = loadWords(words, records, order.data[depth:], order.offsets, order.indexMask)
		} else {
			varyingBits = simd.LoadFields(words, consecutive, minLength, simd.Field{Offset: depth, Mask: math.MaxUint64})
		}
		varyingBits &^= math.MaxUint64 >> (8 * uint(minLength-depth))
		for varyingBits != 0 {
			start := uint(bits.LeadingZeros64(varyingBits))
			if bitCount == bitLimit {
				return bitCount, depth + int(start/8)
			}
			width := min(uint(bits.LeadingZeros64(^(varyingBits << start))), bitLimit-bitCount)
			bitCount += width
			// The bits fill the record from its top.
			simd.CopyField(records, words, keepMask, int(start)-int(bitCount-width), (1<<width-1)<<(64-bitCount))
			varyingBits &= 1<<(64-start-width) - 1
			keepMask = math.MaxUint64
		}
	}
	return bitCount, depth
}

// loadWords sets words to the first word of each record's key in data, and returns the bits in which
// they differ. Like the other inner loops, it stays a function so that its variables get registers.
//
//go:noinline
func loadWords(words, records []uint64, data []byte, offsets []uint32, indexMask uint64) (varyingBits uint64) {
	words = words[:len(records)]
	first := binary.BigEndian.Uint64(data[offsets[records[0]&indexMask]:])
	for index, record := range records {
		offset := int(offsets[record&indexMask])
		word := binary.BigEndian.Uint64(data[offset : offset+wordBytes : offset+wordBytes])
		words[index] = word
		varyingBits |= word ^ first
	}
	return varyingBits
}

// sortRecords sorts by the top bitCount bits. Without vector instructions, it sorts by the least significant digit first.
func (order *keyOrder) sortRecords(records []uint64, bitCount, digitBits uint) {
	switch {
	case slices.IsSorted(records):
		return
	case simd.CanSort():
		simd.Sort(records, order.scratch)
		return
	case len(records) <= maxInsertedCount:
		insertRecords(records)
		return
	}
	passCount := (bitCount + digitBits - 1) / digitBits
	digitBits = (bitCount + passCount - 1) / passCount
	source, destination := records, order.scratch[:len(records)]
	firstShift, digitMask := 64-passCount*digitBits, uint64(1)<<digitBits-1
	for pass := range order.positions {
		clear(order.positions[pass][:1<<digitBits])
	}
	countDigits(&order.positions, source, firstShift, digitBits)
	for pass := range passCount {
		positions, total := &order.positions[pass], uint32(0)
		for digit, count := range positions[:1<<digitBits] {
			positions[digit] = total
			total += count
		}
		scatterRecords(destination, source, positions, firstShift+pass*digitBits, digitMask)
		source, destination = destination, source
	}
	if passCount%2 == 1 {
		copy(records, source)
	}
}

func insertRecords(records []uint64) {
	for end, record := range records {
		for ; end > 0 && records[end-1] > record; end-- {
			records[end] = records[end-1]
		}
		records[end] = record
	}
}

//go:noinline
func countDigits(counts *[maxPassCount][1 << maxDigitBits]uint32, records []uint64, firstShift, digitBits uint) {
	digitMask := (uint64(1)<<digitBits - 1) % (1 << maxDigitBits)
	for _, record := range records {
		record >>= firstShift & 63
		counts[0][record&digitMask]++
		record >>= digitBits & 63
		counts[1][record&digitMask]++
		record >>= digitBits & 63
		counts[2][record&digitMask]++
	}
}

//go:noinline
func scatterRecords(destination, source []uint64, positions *[1 << maxDigitBits]uint32, shift uint, digitMask uint64) {
	for _, record := range source {
		digit := record >> (shift & 63) & digitMask % (1 << maxDigitBits)
		position := positions[digit]
		positions[digit] = position + 1
		destination[position] = record
	}
}
