package simd

import (
	"bytes"
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// The hash of a value of up to MaxStride bytes covers its first ShortValueBytes, padded with hashPadding, and
// its last ones if it is longer. It sums the products of the halves of those words, as NH does, and mixes the sum.
const hashPadding = 0x5a5a5a5a5a5a5a5a

// hashKeys holds the fractions of the square roots of the first primes.
var hashKeys = [2 * laneCount]uint64{
	0x6a09e667f3bcc908, 0xbb67ae8584caa73b, 0x3c6ef372fe94f82b, 0xa54ff53a5f1d36f1, 0x510e527fade682d1, 0x9b05688c2b3e6c1f, 0x1f83d9abfb41bd6b, 0x5be0cd19137e2179,
}

// prefixMasks[MaxStride-length:] starts with length bytes of ones.
var prefixMasks = [2 * MaxStride]byte(append(bytes.Repeat([]byte{0xff}, MaxStride), make([]byte, MaxStride)...))

func multiplyHalves(word uint64) uint64 { return uint64(uint32(word)) * (word >> 32) }

func hashValue(value []byte) uint64 {
	if len(value) > MaxStride {
		return xxh3.Hash(value)
	}
	sum := sumProducts(value, prefixMasks[MaxStride-len(value):], (*[laneCount]uint64)(hashKeys[:]))
	if len(value) > ShortValueBytes {
		sum += sumProducts(value[len(value)-ShortValueBytes:], prefixMasks[:], (*[laneCount]uint64)(hashKeys[laneCount:]))
	}
	return sum + multiplyHalves(sum+multiplyHalves(sum))
}

func sumProducts(data, mask []byte, keys *[laneCount]uint64) uint64 {
	data, mask = data[:ShortValueBytes], mask[:ShortValueBytes]
	getProduct := func(lane int) uint64 {
		return multiplyHalves((binary.LittleEndian.Uint64(data[lane*wordBytes:])^hashPadding)&binary.LittleEndian.Uint64(mask[lane*wordBytes:]) ^ keys[lane])
	}
	return getProduct(0) + getProduct(1) + getProduct(2) + getProduct(3)
}

// SumUniformHashes returns the sum of the hashes of count values. ShortValueBytes of capacity must follow them.
func SumUniformHashes(data []byte, width, count int) (sum uint64) {
	index := 0
	if vectorCount := countVectorWords(count); vectorCount*width > 0 && width <= MaxStride {
		requirePadding(data[:count*width])
		sum, index = sumUniformHashesAVX2(data[:vectorCount*width], width), vectorCount
	}
	for ; index < count; index++ {
		sum += hashValue(data[index*width : (index+1)*width])
	}
	return sum
}

// SumHashes is SumUniformHashes for the values that end at the ascending offsets.
func SumHashes(data []byte, ends []uint32) (sum uint64) {
	start := uint32(0)
	for len(ends) > 0 {
		if requirePadding(data); hasAVX2 {
			if groupSum, count := sumHashesAVX2(data, ends, uint64(start)); count > 0 {
				sum, start, ends = sum+groupSum, ends[count-1], ends[count:]
			}
		}
		// This group is incomplete or has a long value.
		for range min(len(ends), laneCount) {
			sum, start, ends = sum+hashValue(data[start:ends[0]]), ends[0], ends[1:]
		}
	}
	return sum
}
