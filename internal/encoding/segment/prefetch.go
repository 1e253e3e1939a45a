package segment

import "slices"

// Extents that are at most maxGapBytes apart share one read.
const maxGapBytes = 4 << 10

// Prefetcher is a file that can start a read without waiting for it. The read itself reports a failure.
type Prefetcher interface {
	Prefetch(offset, length int64) error
}

// PrefetchIndex starts the read that Open waits for.
func PrefetchIndex(file Prefetcher, sizeBytes int64) {
	_ = file.Prefetch(max(sizeBytes-tailReadBytes, 0), min(sizeBytes, tailReadBytes))
}

// PrefetchFields starts the reads of the keys and the given fields in the blocks [first, end). Outside
// a column table, it covers only the first region.
func (reader *Reader) PrefetchFields(first, end int, fieldIndexes []uint32) {
	regionIndexes := make([]int, 1, 8)
	for index := 0; reader.isColumnTable && index < len(fieldIndexes); index++ {
		regionIndexes = append(regionIndexes, reader.findColumn(fieldIndexes[index]))
	}
	slices.Sort(regionIndexes)
	reader.prefetchRegions(first, end, regionIndexes...)
}

// PrefetchRow starts the reads of all fields of key in the row table of a wide file.
func (reader *Reader) PrefetchRow(key []byte) {
	if index, isFound := reader.FindBlock(key); isFound && reader.columnTable != nil {
		reader.prefetchRowBlock(index, 0)
	}
}

// prefetchRowBlock starts the reads of a block of the row table, from firstRegion on.
func (reader *Reader) prefetchRowBlock(index, firstRegion int) {
	for regionIndex := firstRegion; regionIndex < len(reader.regions); regionIndex++ {
		reader.prefetchRegions(index, index+1, regionIndex)
	}
}

// prefetchRegions requires regionIndexes that do not descend.
func (reader *Reader) prefetchRegions(first, end int, regionIndexes ...int) {
	file, canPrefetch := reader.file.(Prefetcher)
	for len(regionIndexes) > 0 && canPrefetch && first < end {
		offsets := reader.regions[regionIndexes[0]].offsets
		startOffset, endOffset := int64(offsets[first]), int64(offsets[end])
		for regionIndexes = regionIndexes[1:]; len(regionIndexes) > 0; regionIndexes = regionIndexes[1:] {
			offsets = reader.regions[regionIndexes[0]].offsets
			// The groups of a column table precede its other regions.
			if int64(offsets[first]) < startOffset || int64(offsets[first]) > endOffset+maxGapBytes || int64(offsets[end])-startOffset > maxScanReadBytes {
				break
			}
			endOffset = int64(offsets[end])
		}
		_ = file.Prefetch(startOffset, endOffset-startOffset)
	}
}
