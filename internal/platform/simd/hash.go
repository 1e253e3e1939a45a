package simd

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// A value of up to 64 bytes is padded with hashPadding. Its hash is a linear combination of its words,
// passed through the finalizer of SplitMix64.
const (
	hashPadding           = 0x5a * everyByte
	firstMixer, lastMixer = 0xbf58476d1ce4e5b9, 0x94d049bb133111eb
	hashGroupLength       = 8
)

var hashFactors = func() (factors [vectorBytes / wordBytes]uint64) {
	for index := range factors {
		factors[index] = mixBits(uint64(index)+1) | 1
	}
	return factors
}()

func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * firstMixer
	value = (value ^ value>>27) * lastMixer
	return value ^ value>>31
}

func hashValue(value []byte) uint64 {
	if len(value) > vectorBytes {
		return xxh3.Hash(value)
	}
	var sum, index uint64
	for ; len(value) >= wordBytes; value, index = value[wordBytes:], index+1 {
		sum += (binary.LittleEndian.Uint64(value) ^ hashPadding) * hashFactors[index%8]
	}
	lastWord := (binary.LittleEndian.Uint64(value[:wordBytes]) ^ hashPadding) & (1<<(8*len(value)&63) - 1)
	return mixBits(sum + lastWord*hashFactors[index%8])
}

// SumUniformHashes returns the sum of the hashes of values of a positive width. A word of capacity must follow data.
func SumUniformHashes(data []byte, width int) (sum uint64) {
	if groupBytes := hashGroupLength * width; isEnabled && width <= vectorBytes && len(data) >= groupBytes {
		end := len(data) - len(data)%groupBytes
		sum, data = sumUniformHashesAVX512(data[:end], width), data[end:]
	}
	for ; len(data) > 0; data = data[width:] {
		sum += hashValue(data[:width])
	}
	return sum
}

// SumHashes is SumUniformHashes for the values that end at the ascending offsets.
func SumHashes(data []byte, ends []uint32) (sum uint64) {
	start := uint32(0)
	for len(ends) > 0 {
		if isEnabled {
			if groupSum, count := sumHashesAVX512(data, ends, uint64(start)); count > 0 {
				sum, start, ends = sum+groupSum, ends[count-1], ends[count:]
			}
		}
		// This group is incomplete or has a long value.
		for range min(len(ends), hashGroupLength) {
			sum, start, ends = sum+hashValue(data[start:ends[0]]), ends[0], ends[1:]
		}
	}
	return sum
}
