package segment

// A key filter is a blocked Bloom filter of a file's keys. It spares the insert of a random key, which every replica
// checks for a duplicate, the read of a block. See journal/key-filters.md.
//
// It is a sequence of buckets, each of bits and their CRC-32C, which is seeded with the bucket's index. A lookup reads
// one bucket through the page cache, so a filter takes none of the store's own memory.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"

	"github.com/zeebo/xxh3"

	"rangefill/internal/encoding/block"
)

const (
	bucketBytes    = 64
	bucketBitBytes = bucketBytes - crc32.Size
	// With 10 bits per key, about 1% of the absent keys pass.
	keysPerBucket = 48
	probeCount    = 6
	// Keys that encode to fewer than minFilteredKeyBytes are dense, so few inserts fall between them.
	minFilteredKeyBytes = 4
	// A miss of the page cache loads this much of the filter.
	filterPrefetchBytes = 64 << 10
)

// keyFilter locates the filter of a file. bucketCount is 0 if it has none.
type keyFilter struct{ offset, bucketCount int64 }

// locateKey is part of the file format.
func locateKey(key []byte, bucketCount int64) (bucketIndex int64, bitIndexes [probeCount]uint64) {
	index, fraction := bits.Mul64(xxh3.Hash(key), uint64(bucketCount))
	for probe := range bitIndexes {
		bitIndexes[probe], fraction = bits.Mul64(fraction, 8*bucketBitBytes-1)
	}
	return int64(index), bitIndexes
}

func computeBucketChecksum(bucket []byte, index int64) uint32 {
	return crc32.Update(uint32(index), castagnoliTable, bucket[:bucketBitBytes])
}

// appendKeyFilter appends the filter of the writer's finished blocks to file, if the keys deserve one. part is nil otherwise.
func (writer *Writer) appendKeyFilter(file []byte) (_, part []byte) {
	columnBytes := writer.table.columnBytes
	// An index entry has no fields, and is never checked for a duplicate in this way.
	if len(columnBytes) < 2 || columnBytes[0] < minFilteredKeyBytes*writer.rowCount || writer.rowCount < keysPerBucket {
		return file, nil
	}
	bucketCount := int64(writer.rowCount-1)/keysPerBucket + 1
	extended := append(file, make([]byte, bucketCount*bucketBytes)...) //nolint:gocritic // len(file) locates the filter.
	filter := extended[len(file):]
	var keys block.Vector
	for encoded := range writer.table.listBlocks {
		if err := block.DecodeKeys(&keys, encoded); err != nil {
			panic(err)
		}
		for row := range keys.Len() {
			index, bitIndexes := locateKey(keys.At(row), bucketCount)
			bucket := filter[index*bucketBytes:]
			for _, bit := range bitIndexes {
				bucket[bit/8] |= 1 << (bit % 8)
			}
		}
	}
	for index := range bucketCount {
		bucket := filter[index*bucketBytes:]
		binary.BigEndian.PutUint32(bucket[bucketBitBytes:], computeBucketChecksum(bucket, index))
	}
	return extended, binary.BigEndian.AppendUint32(nil, uint32(bucketCount))
}

// parseKeyFilter locates the filter that a part of the trailer describes, at the end of the file's first dataBytes.
func parseKeyFilter(part []byte, dataBytes uint32) (filter keyFilter, isValid bool) {
	if len(part) == 4 {
		filter.bucketCount = int64(binary.BigEndian.Uint32(part))
	}
	filter.offset = int64(dataBytes) - filter.bucketCount*bucketBytes
	return filter, filter.bucketCount > 0 && filter.offset >= 0
}

// readBuckets returns the verified buckets [first, end).
func (filter keyFilter) readBuckets(readAt func([]byte, int64) (int, error), first, end int64) ([]byte, error) {
	data, err := readExtent(readAt, nil, filter.offset+first*bucketBytes, filter.offset+end*bucketBytes)
	for index := first; err == nil && index < end; index++ {
		if bucket := data[(index-first)*bucketBytes:]; binary.BigEndian.Uint32(bucket[bucketBitBytes:]) != computeBucketChecksum(bucket, index) {
			err = fmt.Errorf("%w: bucket %d of the key filter fails its checksum", block.ErrCorrupt, index)
		}
	}
	return data, err
}

// mayContainKey reports false only if the file has no row of key.
func (loader *blockLoader) mayContainKey(key []byte) (bool, error) {
	filter, readAt := loader.reader.keyFilter, loader.readAt
	if filter.bucketCount == 0 {
		return true, nil
	}
	if file, isOnDisk := loader.reader.file.(DiskFile); isOnDisk {
		readAt = file.ReadCachedAt
	}
	index, bitIndexes := locateKey(key, filter.bucketCount)
	bucket, err := filter.readBuckets(readAt, index, index+1)
	if errors.Is(err, ErrNotCached) {
		if file, canPrefetch := loader.reader.file.(Prefetcher); canPrefetch {
			start := index * bucketBytes / filterPrefetchBytes * filterPrefetchBytes
			_ = file.Prefetch(filter.offset+start, min(filterPrefetchBytes, filter.bucketCount*bucketBytes-start))
		}
		bucket, err = filter.readBuckets(loader.readAt, index, index+1)
	}
	if err != nil {
		return false, err
	}
	for _, bit := range bitIndexes {
		if bucket[bit/8]&(1<<(bit%8)) == 0 {
			return false, nil
		}
	}
	return true, nil
}
