package sortrun

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sort"

	"rangefill/internal/block"
	"rangefill/internal/keys"
)

const (
	// A merge sorts about this many keys at a time, within the L2 cache.
	mergeBatchRowCount = 8192
	mergeBatchBytes    = 1 << 20
	// A round of many sources takes about this many keys from each.
	roundKeysPerSource = 32
	// maxEncodedBlockBytes bounds the allocation that a corrupt length can cause.
	maxEncodedBlockBytes = 2*keys.MaxValueBytes + maxBlockRowCount*keys.MaxKeyBytes
)

// SourceError reports that one source of a merge failed or is corrupt.
type SourceError struct {
	SourceIndex int
	Err         error
}

func (err *SourceError) Error() string {
	return fmt.Sprintf("merge source %d: %v", err.SourceIndex, err.Err)
}

func (err *SourceError) Unwrap() error { return err.Err }

type mergeSource struct {
	index    int
	reader   io.Reader
	keys     block.Vector
	position int
	// blockRowCount is the length of the last block read.
	blockRowCount int
	isEnded       bool
}

// Merger merges sorted streams of slices. It holds up to one and a half decoded blocks of about
// 32 KiB per source.
//
// Each round chooses a bound that lies within the decoded keys of every source, collects the keys up
// to it from all sources, and radix-sorts them, at a cost per key that hardly grows with the number
// of sources.
type Merger struct {
	sources         []mergeSource
	active          []*mergeSource
	encoded         []byte
	decoded, unread block.Vector
	// quota limits the keys that one source gives to a round.
	quota int
	batch block.Vector
	order keyOrder
	// position counts the keys of batch that Next has returned.
	position int
}

// NewMerger returns a merger of sources, each a slice or a sequence of adjacent slices of one run.
func NewMerger(sources []io.Reader) *Merger {
	merger := new(Merger)
	merger.Reset(sources)
	return merger
}

// Reset starts a new merge and keeps the buffers.
func (merger *Merger) Reset(sources []io.Reader) {
	merger.sources = slices.Grow(merger.sources[:0], len(sources))[:len(sources)]
	merger.active = merger.active[:0]
	for index, reader := range sources {
		source := &merger.sources[index]
		source.keys.Reset()
		*source = mergeSource{index: index, reader: reader, keys: source.keys}
		merger.active = append(merger.active, source)
	}
	merger.batch.Reset()
	merger.position, merger.quota = 0, roundKeysPerSource
}

// Next replaces the contents of destination with the next 1 to maxCount keys, or returns io.EOF.
// Equal keys are all returned.
func (merger *Merger) Next(destination *block.Vector, maxCount int) error {
	destination.Reset()
	if merger.position == merger.batch.Len() {
		if err := merger.fillBatch(); err != nil {
			return err
		}
	}
	end := merger.position + min(maxCount, merger.batch.Len()-merger.position)
	merger.order.gatherKeys(destination, merger.position, end)
	merger.position = end
	return nil
}

func (merger *Merger) fillBatch() error {
	merger.batch.Reset()
	merger.position = 0
	for merger.batch.Len() < mergeBatchRowCount && merger.batch.GetSizeBytes() < mergeBatchBytes && len(merger.active) > 0 {
		bound, isBounded, err := merger.refillSources()
		if err != nil {
			merger.batch.Reset()
			return err
		}
		previousCount, previousBytes := merger.batch.Len(), merger.batch.GetSizeBytes()
		for _, source := range merger.active {
			end := source.keys.Len()
			if isBounded {
				end = source.findEnd(bound)
			}
			if end > source.position {
				merger.batch.AppendRange(&source.keys, source.position, end)
				source.position = end
			}
		}
		merger.adjustQuota(merger.batch.Len()-previousCount, merger.batch.GetSizeBytes()-previousBytes)
	}
	if merger.batch.Len() == 0 {
		return io.EOF
	}
	merger.order.sortKeys(&merger.batch)
	return nil
}

// adjustQuota keeps a round large enough to pay for its visit to every source, and small enough to
// be sorted in the cache.
func (merger *Merger) adjustQuota(roundCount, roundBytes int) {
	targetCount := max(mergeBatchRowCount, roundKeysPerSource*len(merger.active))
	if roundCount > 2*targetCount || roundBytes > 2*mergeBatchBytes {
		merger.quota = max(merger.quota/2, 1)
	} else if roundCount < targetCount/2 && roundBytes < mergeBatchBytes/2 {
		merger.quota = min(2*merger.quota, maxBlockRowCount)
	}
}

// refillSources reads a block for every source that is short of keys and drops the exhausted sources.
// It returns a bound below which no source has an undecoded key or more than quota unread keys.
func (merger *Merger) refillSources() (bound []byte, isBounded bool, err error) {
	active := merger.active[:0]
	for _, source := range merger.active {
		// Half a block is enough, which bounds the memory of a source.
		if unreadCount := source.keys.Len() - source.position; !source.isEnded && unreadCount <= min(merger.quota, source.blockRowCount/2) {
			if err := merger.appendBlock(source); err != nil {
				return nil, false, &SourceError{SourceIndex: source.index, Err: err}
			}
		}
		unreadCount := source.keys.Len() - source.position
		if unreadCount == 0 {
			continue
		}
		active = append(active, source)
		if source.isEnded && unreadCount <= merger.quota {
			continue
		}
		if key := source.keys.At(source.position + min(unreadCount, merger.quota) - 1); !isBounded || bytes.Compare(key, bound) < 0 {
			bound, isBounded = key, true
		}
	}
	merger.active = active
	return bound, isBounded, nil
}

// appendBlock adds the next block to the source's unread keys, or finds that the source has ended.
func (merger *Merger) appendBlock(source *mergeSource) error {
	if err := merger.readBlock(source); err != nil || source.isEnded {
		return err
	}
	merger.unread.Reset()
	merger.unread.AppendRange(&source.keys, source.position, source.keys.Len())
	source.position = 0
	decoded := &source.keys
	if merger.unread.Len() > 0 {
		decoded = &merger.decoded
	}
	if err := block.DecodeKeys(decoded, merger.encoded); err != nil {
		return err
	}
	if source.blockRowCount = decoded.Len(); decoded.Len() == 0 {
		return fmt.Errorf("%w: empty block in a run", block.ErrCorrupt)
	}
	if merger.unread.Len() > 0 {
		merger.unread.AppendRange(decoded, 0, decoded.Len())
		source.keys, merger.unread = merger.unread, source.keys
	}
	return nil
}

// readBlock reads the source's next block into merger.encoded, or sets source.isEnded.
func (merger *Merger) readBlock(source *mergeSource) error {
	merger.encoded = slices.Grow(merger.encoded[:0], 4)[:4]
	if _, err := io.ReadFull(source.reader, merger.encoded); err == io.EOF {
		source.isEnded = true
		return nil
	} else if err != nil {
		return convertTruncation(err)
	}
	length := int(binary.LittleEndian.Uint32(merger.encoded))
	if length > maxEncodedBlockBytes {
		return fmt.Errorf("%w: block length %d exceeds %d", block.ErrCorrupt, length, maxEncodedBlockBytes)
	}
	merger.encoded = slices.Grow(merger.encoded[:0], length)[:length]
	if _, err := io.ReadFull(source.reader, merger.encoded); err != nil {
		return convertTruncation(err)
	}
	return nil
}

// convertTruncation keeps an end of file within a block from being taken for the end of the merge.
func convertTruncation(err error) error {
	if err == io.EOF || err == io.ErrUnexpectedEOF {
		return fmt.Errorf("%w: the slice ends within a block", block.ErrCorrupt)
	}
	return err
}

// findEnd returns the position of the first unread key above bound, by exponential search.
func (source *mergeSource) findEnd(bound []byte) int {
	isAbove := func(index int) bool { return bytes.Compare(source.keys.At(index), bound) > 0 }
	low, step := source.position, 1
	for low+step <= source.keys.Len() && !isAbove(low+step-1) {
		low, step = low+step, 2*step
	}
	return low + sort.Search(min(step-1, source.keys.Len()-low), func(offset int) bool { return isAbove(low + offset) })
}
