package mvcc

import (
	"bytes"
	"errors"

	"github.com/zeebo/xxh3"

	"rangefill/internal/rpc/pb"
)

const (
	// A filter takes 1 MiB, and has about 4% of false positives when it is replaced.
	appendFilterWordCount = 1 << 17
	maxFilteredKeyCount   = 1 << 20
	maxAppendFilterCount  = 16
)

// appendFilter proves that delta has no record of a key near the end of a range, which saves an insert half of
// its apply time. Ascending keys arrive out of order, so the greatest key alone would prove little. See journal/hot-ranges.md.
// A filter belongs to the goroutine that applies its range's commands.
type appendFilter struct {
	// descriptor is replaced by every split, merge and snapshot. Otherwise only a prewrite gives a key its first record.
	descriptor *pb.RangeDescriptor
	// keyCount counts inserts while words is nil, and then the keys in words.
	keyCount int
	// words is a blocked Bloom filter of the keys above lowerBound that have a record.
	words      []uint64
	lowerBound []byte
}

// findAppendFilter returns nil unless the range has had many inserts. It must precede the writes of mutations.
func (writer *commandWriter) findAppendFilter(mutations []*pb.Mutation) (*appendFilter, error) {
	filters, descriptor := writer.engine.appendFilters, writer.state.Range
	isInsert := len(mutations) > 0 && (mutations[0].IsExpectedAbsent || mutations[0].IsNewRow)
	cached, _ := filters.Get(descriptor.RangeId)
	filter, _ := cached.(*appendFilter)
	switch {
	case filter == nil || filter.descriptor != descriptor || filter.keyCount >= maxFilteredKeyCount:
		if isInsert {
			filters.Add(descriptor.RangeId, &appendFilter{descriptor: descriptor})
		}
	case filter.words != nil:
		return filter, nil
	case isInsert:
		if filter.keyCount += len(mutations); filter.keyCount >= writer.engine.minFilteredInsertCount {
			return filter, filter.startFiltering(writer)
		}
	}
	return nil, nil //nolint:nilnil // A nil filter excludes no key.
}

func (filter *appendFilter) startFiltering(writer *commandWriter) error {
	iterator, err := openIterator(writer.batch, versionPrefix, filter.descriptor.Span)
	if err != nil {
		return err
	}
	if iterator.Last() {
		filter.lowerBound = appendLogicalKey(nil, iterator.Key())
	}
	filter.words, filter.keyCount = make([]uint64, appendFilterWordCount), 0
	if run := writer.cursor.run; run != nil {
		for _, lock := range run.deferredLocks {
			filter.addKey(lock.key)
		}
	}
	return errors.Join(iterator.Error(), iterator.Close())
}

// findBits returns nil if the filter, which may be nil, does not cover key.
func (filter *appendFilter) findBits(key []byte) (word *uint64, mask uint64) {
	if filter == nil || bytes.Compare(key, filter.lowerBound) <= 0 {
		return nil, 0
	}
	hash := xxh3.Hash(key)
	return &filter.words[hash%appendFilterWordCount], 1<<(hash>>58) | 1<<(hash>>52&63) | 1<<(hash>>46&63) | 1<<(hash>>40&63)
}

func (filter *appendFilter) addKey(key []byte) {
	if word, mask := filter.findBits(key); word != nil {
		*word |= mask
		filter.keyCount++
	}
}

func (filter *appendFilter) mayContainKey(key []byte) bool {
	word, mask := filter.findBits(key)
	return word == nil || *word&mask == mask
}
