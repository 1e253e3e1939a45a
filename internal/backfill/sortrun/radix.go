package sortrun

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"rangefill/internal/block"
)

const (
	digitBits    = 11
	maxPassCount = 4
	// A group of at most this many keys is sorted by comparing whole keys.
	maxComparedCount = 12
	// Below this count, clearing the histograms costs more than a comparison sort of the records.
	minRadixCount = 384
	// maskWordCount is how many 8-byte words of each key one round examines.
	maskWordCount = 4
	// A round uses this many more bits than the group's size needs, which leaves few ties.
	spareBitCount = 19
	// prefetchCount keys fit in the L1 cache.
	prefetchCount = 256
)

// keyOrder sorts keys without moving them. A record is one uint64: the key's index in the low bits,
// and above it the first bits in which the keys of its group differ. Bits that all keys share, such
// as the keyspace prefix and the high bytes of integers, cost nothing. Records that tie form a new
// group, sorted by the following bits.
type keyOrder struct {
	keys       *block.Vector
	indexBits  uint
	records    []uint64
	scratch    []uint64
	histograms [maxPassCount][1 << digitBits]uint32
	// prefetchSink keeps the compiler from removing the loads of prefetchKeys.
	prefetchSink byte
}

// bitField is a run of bits of the big-endian word at a key's offset.
type bitField struct {
	offset       int
	shift, width uint
}

func (order *keyOrder) sortKeys(keys *block.Vector) {
	count := keys.Len()
	order.keys, order.indexBits = keys, uint(bits.Len(uint(count)))
	order.records = slices.Grow(order.records[:0], count)[:count]
	order.scratch = slices.Grow(order.scratch[:0], count)[:count]
	for index := range order.records {
		order.records[index] = uint64(index)
	}
	order.sortGroup(order.records, 0)
}

func (order *keyOrder) getKey(record uint64) []byte {
	return order.keys.At(int(record & (1<<order.indexBits - 1)))
}

// prefetchKeys loads the first and last byte of each key. The loop is short enough for the
// processor to overlap the cache misses of many keys, which the loops that use the keys are not.
func (order *keyOrder) prefetchKeys(records []uint64) {
	if order.keys.GetSizeBytes() <= mergeBatchBytes {
		return
	}
	sum, indexMask := byte(0), uint64(1)<<order.indexBits-1
	if data, width, isUniform := order.keys.GetUniform(); isUniform {
		for _, record := range records {
			start := int(record&indexMask) * width
			sum += data[start] + data[start+width-1]
		}
	} else {
		var keys [prefetchCount][]byte
		for index, record := range records {
			keys[index] = order.keys.At(int(record & indexMask))
		}
		for _, key := range keys[:len(records)] {
			if len(key) > 0 {
				sum += key[0] + key[len(key)-1]
			}
		}
	}
	order.prefetchSink = sum
}

// gatherKeys appends the keys of sorted positions [from, to) to destination.
func (order *keyOrder) gatherKeys(destination *block.Vector, from, to int) {
	data, width, isUniform := order.keys.GetUniform()
	indexMask := uint64(1)<<order.indexBits - 1
	for chunk := range slices.Chunk(order.records[from:to], prefetchCount) {
		order.prefetchKeys(chunk)
		if isUniform && width >= 16 && width <= 32 {
			copyShortKeys(destination.ExtendUniform(len(chunk), width), data, chunk, indexMask, width)
			continue
		}
		for _, record := range chunk {
			destination.Append(order.getKey(record))
		}
	}
}

// copyShortKeys copies keys of 16 to 32 bytes with two overlapping moves each.
func copyShortKeys(output, data []byte, records []uint64, indexMask uint64, width int) {
	for index, record := range records {
		source, target := int(record&indexMask)*width, index*width
		head, tail := [16]byte(data[source:source+16]), [16]byte(data[source+width-16:source+width])
		*(*[16]byte)(output[target : target+16]) = head
		*(*[16]byte)(output[target+width-16 : target+width]) = tail
	}
}

// loadWord returns the big-endian word at offset, padded with zeros past the key's end.
func loadWord(key []byte, offset int) uint64 {
	if offset+8 <= len(key) {
		return binary.BigEndian.Uint64(key[offset:])
	}
	return loadPartialWord(key, offset)
}

func loadPartialWord(key []byte, offset int) uint64 {
	if len(key) >= 8 {
		return binary.BigEndian.Uint64(key[len(key)-8:]) << (8 * uint(offset+8-len(key)))
	}
	var word [8]byte
	copy(word[:], key[min(offset, len(key)):])
	return binary.BigEndian.Uint64(word[:])
}

// sortGroup sorts records whose zero-padded keys are equal in their first depth bytes.
func (order *keyOrder) sortGroup(records []uint64, depth int) {
	var fieldBuffer [32]bitField
	var fields []bitField
	bitLimit := min(64-order.indexBits, maxPassCount*digitBits, uint(bits.Len(uint(len(records)))+spareBitCount+digitBits/2)/digitBits*digitBits)
	for len(fields) == 0 {
		var masks [maskWordCount]uint64
		if len(records) <= maxComparedCount || order.findVaryingBits(&masks, records, depth) <= depth {
			slices.SortFunc(records, func(left, right uint64) int { return bytes.Compare(order.getKey(left), order.getKey(right)) })
			return
		}
		fields, depth = chooseFields(fieldBuffer[:0], &masks, depth, bitLimit)
	}
	order.sortRecords(records, order.extractFields(records, fields))
	for start := 0; start < len(records); {
		end := start + 1
		for end < len(records) && (records[end]^records[start])>>(order.indexBits&63) == 0 {
			end++
		}
		if end-start > 1 {
			order.sortGroup(records[start:end], depth)
		}
		start = end
	}
}

// findVaryingBits sets masks to the bits after depth in which the keys differ, and returns the
// length of the longest key.
func (order *keyOrder) findVaryingBits(masks *[maskWordCount]uint64, records []uint64, depth int) int {
	firstKey := order.getKey(records[0])
	data, width, isUniform := order.keys.GetUniform()
	if isUniform && width >= 8 {
		indexMask := uint64(1)<<order.indexBits - 1
		for chunk := range slices.Chunk(records, prefetchCount) {
			for word := 0; word < maskWordCount && depth+8*word < width; word++ {
				offset := min(depth+8*word, width-8)
				first, difference := binary.BigEndian.Uint64(firstKey[offset:]), uint64(0)
				for _, record := range chunk {
					position := int(record&indexMask)*width + offset
					difference |= first ^ binary.BigEndian.Uint64(data[position:position+8])
				}
				masks[word] |= difference << (8 * uint(depth+8*word-offset))
			}
		}
		return width
	}
	var firstWords [maskWordCount]uint64
	for word := range firstWords {
		firstWords[word] = loadWord(firstKey, depth+8*word)
	}
	maxLength := 0
	for chunk := range slices.Chunk(records, prefetchCount) {
		order.prefetchKeys(chunk)
		for _, record := range chunk {
			key := order.getKey(record)
			maxLength = max(maxLength, len(key))
			for word := range firstWords {
				masks[word] |= firstWords[word] ^ loadWord(key, depth+8*word)
			}
		}
	}
	return maxLength
}

// chooseFields appends the first runs of set bits in masks, at most bitLimit bits in all, and returns
// the depth up to which keys that agree in those fields are equal.
func chooseFields(fields []bitField, masks *[maskWordCount]uint64, depth int, bitLimit uint) ([]bitField, int) {
	for word, mask := range masks {
		offset := depth + 8*word
		for mask != 0 {
			start := uint(bits.LeadingZeros64(mask))
			if bitLimit == 0 {
				return fields, offset + int(start/8)
			}
			width := min(uint(bits.LeadingZeros64(^(mask << start))), bitLimit)
			fields = append(fields, bitField{offset: offset, shift: 64 - start - width, width: width})
			mask &= 1<<(64-start-width) - 1
			bitLimit -= width
		}
	}
	return fields, depth + 8*maskWordCount
}

// extractFields replaces the sort bits of records with the fields of their keys, and returns the bit count.
func (order *keyOrder) extractFields(records []uint64, fields []bitField) uint {
	bitCount := uint(0)
	for _, field := range fields {
		bitCount += field.width
	}
	data, width, isUniform := order.keys.GetUniform()
	indexMask := uint64(1)<<order.indexBits - 1
	for chunk := range slices.Chunk(records, prefetchCount) {
		if len(records) < len(order.records) {
			order.prefetchKeys(chunk)
		}
		keepMask, target := indexMask, order.indexBits+bitCount
		for _, field := range fields {
			target -= field.width
			mask := uint64(1)<<field.width - 1
			if isUniform && width >= 8 {
				offset := min(field.offset, width-8)
				shift := field.shift - 8*uint(field.offset-offset)
				for index, record := range chunk {
					position := int(record&indexMask)*width + offset
					chunk[index] = record&keepMask | binary.BigEndian.Uint64(data[position:position+8])>>(shift&63)&mask<<(target&63)
				}
			} else {
				for index, record := range chunk {
					chunk[index] = record&keepMask | loadWord(order.getKey(record), field.offset)>>(field.shift&63)&mask<<(target&63)
				}
			}
			keepMask = ^uint64(0)
		}
	}
	return bitCount
}

// sortRecords sorts by the bitCount bits above the index, least significant digit first.
func (order *keyOrder) sortRecords(records []uint64, bitCount uint) {
	if len(records) < minRadixCount {
		slices.Sort(records)
		return
	}
	const digitMask = 1<<digitBits - 1
	histograms := &order.histograms
	clear(histograms[:])
	for _, record := range records {
		digits := record >> (order.indexBits & 63)
		histograms[0][digits&digitMask]++
		histograms[1][digits>>digitBits&digitMask]++
		histograms[2][digits>>(2*digitBits)&digitMask]++
		histograms[3][digits>>(3*digitBits)&digitMask]++
	}
	source, destination := records, order.scratch[:len(records)]
	for pass := range (bitCount + digitBits - 1) / digitBits {
		positions, total := &histograms[pass], uint32(0)
		for digit, count := range positions {
			positions[digit] = total
			total += count
		}
		shift := (order.indexBits + pass*digitBits) & 63
		for _, record := range source {
			position := &positions[record>>shift&digitMask]
			destination[*position] = record
			*position++
		}
		source, destination = destination, source
	}
	if &source[0] != &records[0] {
		copy(records, source)
	}
}
