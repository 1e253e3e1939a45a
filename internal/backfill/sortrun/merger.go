package sortrun

import (
	"bytes"
	"encoding/binary"
	"errors"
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
}

// Merger merges sorted streams of slices. It holds one decoded block of about 32 KiB per source.
//
// No source has an unread key below the smallest last key of those blocks. The merger collects the
// keys up to that bound from all sources and radix-sorts them, at a cost per key that does not
// grow with the number of sources.
type Merger struct {
	sources []mergeSource
	active  []*mergeSource
	encoded []byte
	batch   block.Vector
	order   keyOrder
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
	merger.position = 0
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
	for merger.batch.Len() < mergeBatchRowCount && merger.batch.GetSizeBytes() < mergeBatchBytes {
		bound, err := merger.refillSources()
		if err != nil {
			merger.batch.Reset()
			return err
		}
		if len(merger.active) == 0 {
			break
		}
		for _, source := range merger.active {
			end := source.findEnd(bound)
			merger.batch.AppendRange(&source.keys, source.position, end)
			source.position = end
		}
	}
	if merger.batch.Len() == 0 {
		return io.EOF
	}
	merger.order.sortKeys(&merger.batch)
	return nil
}

// refillSources reads a block for every exhausted source, drops the sources that have ended, and
// returns the smallest last key.
func (merger *Merger) refillSources() (bound []byte, err error) {
	active := merger.active[:0]
	for _, source := range merger.active {
		if source.position == source.keys.Len() {
			if err := merger.readBlock(source); errors.Is(err, errSourceEnded) {
				continue
			} else if err != nil {
				return nil, &SourceError{SourceIndex: source.index, Err: err}
			}
		}
		if lastKey := source.keys.At(source.keys.Len() - 1); len(active) == 0 || bytes.Compare(lastKey, bound) < 0 {
			bound = lastKey
		}
		active = append(active, source)
	}
	merger.active = active
	return bound, nil
}

var errSourceEnded = errors.New("source ended")

func (merger *Merger) readBlock(source *mergeSource) error {
	merger.encoded = slices.Grow(merger.encoded[:0], 4)[:4]
	if _, err := io.ReadFull(source.reader, merger.encoded); err == io.EOF {
		return errSourceEnded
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
	source.position = 0
	if err := block.DecodeKeys(&source.keys, merger.encoded); err != nil {
		return err
	}
	if source.keys.Len() == 0 {
		return fmt.Errorf("%w: empty block in a run", block.ErrCorrupt)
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
