package block

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// UUIDs, hashes and numbers in text use at most 16 different bytes. A packed column stores groups of
// 4 such bytes in 2: uvarint(the set of the groups' first bytes) and, unless that is empty, the
// alphabet and each group's codes.
const (
	alphabetSize, groupBytes, groupCodeBytes = 16, 4, 2
	// The alphabet is that of a sample, which misses a hexadecimal digit in 0.4% of the single groups.
	alphabetSampleCount = 32
	codeFlag            = 1 << 16
)

// alphabet is a set of at most alphabetSize bytes.
type alphabet struct {
	symbols [alphabetSize]byte
	size    int
	// codes maps a symbol to its index with codeFlag, and any other byte to 0.
	codes [256]uint32
}

// addGroup adds the symbols of a group in sampled values, unless they do not fit.
func (set *alphabet) addGroup(data []byte, sampleStride int) bool {
	previousSize := set.size
	for position := 0; position < len(data); position += sampleStride {
		for _, symbol := range data[position : position+groupBytes] {
			if set.codes[symbol] != 0 {
				continue
			}
			if set.size == alphabetSize {
				for ; set.size > previousSize; set.size-- {
					set.codes[set.symbols[set.size-1]] = 0
				}
				return false
			}
			set.symbols[set.size], set.codes[symbol] = symbol, codeFlag|uint32(set.size)
			set.size++
		}
	}
	return true
}

// appendGroups encodes the groups among varyingBytes that fit one alphabet, and returns the other bytes.
func appendGroups(destination, data []byte, width int, varyingBytes uint64) (_ []byte, otherBytes uint64) {
	count := len(data) / width
	if count < alphabetSampleCount {
		return append(destination, 0), varyingBytes
	}
	var set alphabet
	groupStarts := uint64(0)
	for remaining := varyingBytes; remaining != 0; {
		if end, length := takeLastRun(&remaining, groupBytes); length == groupBytes && set.addGroup(data[end-length:], count/alphabetSampleCount*width) {
			groupStarts |= 1 << (end - length)
		}
	}
	start := len(destination)
	if destination = binary.AppendUvarint(destination, groupStarts); groupStarts != 0 {
		destination = append(destination, set.symbols[:]...)
	}
	for remaining := groupStarts; remaining != 0; remaining &= remaining - 1 {
		end := len(destination) + count*groupCodeBytes
		destination = slices.Grow(destination, count*groupCodeBytes)
		if !encodeGroup(destination[len(destination):end], data[bits.TrailingZeros64(remaining):], width, &set.codes) {
			return append(destination[:start], 0), varyingBytes
		}
		destination = destination[:end]
	}
	return destination, varyingBytes &^ (groupStarts * (1<<groupBytes - 1))
}

// encodeGroup reports false if a byte has no code.
//
//go:noinline
func encodeGroup(output, data []byte, stride int, codes *[256]uint32) bool {
	const allFlags = codeFlag * 0x1111
	commonBits := uint32(allFlags)
	for target, position := 0, 0; target+1 < len(output); target, position = target+groupCodeBytes, position+stride {
		group := data[position : position+groupBytes : position+groupBytes]
		code := codes[group[0]] | codes[group[1]]<<4 | codes[group[2]]<<8 | codes[group[3]]<<12
		commonBits &= code
		binary.LittleEndian.PutUint16(output[target:target+groupCodeBytes:target+groupCodeBytes], uint16(code))
	}
	return commonBits == allFlags
}

// readGroups decodes the groups into the values in data, and returns the other varying bytes.
func readGroups(data []byte, width int, varyingBytes uint64, input *cursor) (otherBytes uint64) {
	groupStarts := input.readUvarint()
	if groupStarts == 0 {
		return varyingBytes
	}
	symbols := input.readBytes(alphabetSize)
	if symbols == nil || bits.Len64(groupStarts) > width-groupBytes+1 {
		input.markFailed()
		return 0
	}
	var symbolPairs [256]uint16
	for code := range symbolPairs {
		symbolPairs[code] = uint16(symbols[code%alphabetSize]) | uint16(symbols[code/alphabetSize])<<8
	}
	for remaining := groupStarts; remaining != 0; remaining &= remaining - 1 {
		decodeGroup(data[bits.TrailingZeros64(remaining):], width, input.readBytes(len(data)/width*groupCodeBytes), &symbolPairs)
	}
	return varyingBytes &^ (groupStarts * (1<<groupBytes - 1))
}

//go:noinline
func decodeGroup(data []byte, stride int, codes []byte, symbolPairs *[256]uint16) {
	for source, position := 1, 0; source < len(codes); source, position = source+groupCodeBytes, position+stride {
		group := uint32(symbolPairs[codes[source-1]]) | uint32(symbolPairs[codes[source]])<<16
		binary.LittleEndian.PutUint32(data[position:position+groupBytes:position+groupBytes], group)
	}
}
