package sortrun

import (
	"bytes"
	"cmp"
	"container/heap"
	"fmt"
	"io"
	"slices"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
)

const (
	// A merge collects about this many keys at a time, within the L2 cache.
	mergeBatchRowCount = 8192
	mergeBatchBytes    = 256 << 10
	// maxRoundBytes lets a round of many sources exceed a batch.
	maxRoundBytes = 2 << 20
	// A round of many sources takes about this many keys from each.
	roundKeysPerSource = 32
	minRoundKeyCount   = 128
	// The sources do not fit the cache, so a visit prefetches for the one that many visits later.
	prefetchDistance = 8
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

// round is the positions [start, end) of a batch, whose keys share their first depth bytes.
type round struct{ start, end, depth int }

type mergeSource struct {
	index int
	// Either reader or batch supplies keys, unless it holds all from the start.
	reader   io.Reader
	batch    *batchReader
	keys     block.Vector
	position int
	// blockRowCount is the length of the last block read.
	blockRowCount int
	isEnded       bool
}

// Merger merges sorted streams of slices. It holds up to one and a half decoded blocks, in at most
// about 32 KiB, per source.
//
// Each round chooses a bound that lies within the decoded keys of every source, collects the keys up
// to it from all sources, and radix-sorts them, at a cost per key that hardly grows with the number
// of sources. A round with keys from one source is already sorted.
type Merger struct {
	sources []mergeSource
	active  []*mergeSource
	encoded []byte
	// waiting holds the sources that gave nothing to their last round.
	waiting sourceHeap
	// quota limits the keys that one source gives to a round.
	quota int
	// meanCount is what a source gave to the last round, on average.
	meanCount int
	batch     block.Vector
	// unsorted holds the rounds of batch that have several sources.
	unsorted []round
	order    keyOrder
	// position counts the keys of batch that Next has returned.
	position int
	// decoded is the digest of all blocks read, according to their headers.
	decoded Digest
}

// Reset starts a merge of sources, each a slice or a sequence of adjacent slices of one run, and
// keeps the buffers.
func (merger *Merger) Reset(sources []io.Reader) {
	merger.sources = slices.Grow(merger.sources[:0], len(sources))[:len(sources)]
	merger.active, merger.waiting = merger.active[:0], merger.waiting[:0]
	for index, reader := range sources {
		source := &merger.sources[index]
		source.keys.Reset()
		*source = mergeSource{index: index, reader: reader, keys: source.keys}
		merger.active = append(merger.active, source)
	}
	merger.batch.Reset()
	merger.position, merger.quota, merger.decoded = 0, roundKeysPerSource, Digest{}
}

// borrowBatches starts a merge of batches that VerifyPrefix will not check. It returns keys in the form of common,
// which is zero or fits all batches. The merger refers to them until release is called.
func (merger *Merger) borrowBatches(batches []rawBatch, common narrowing) (release func()) {
	merger.Reset(make([]io.Reader, len(batches)))
	for index := range batches {
		if batch, source := &batches[index], &merger.sources[index]; batch.form.width == 0 {
			source.keys, source.isEnded = batch.keys, true
		} else {
			source.batch = &batchReader{conversion: makeConversion(batch.form, cmp.Or(common, batch.form.keepAllBytes())), keys: &batch.keys}
		}
	}
	return func() {
		for index := range merger.sources {
			if source := &merger.sources[index]; source.batch == nil {
				source.keys = block.Vector{}
			} else {
				source.batch = nil
			}
		}
	}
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

// PeekKey returns a copy of the key that Next returns first, or io.EOF.
func (merger *Merger) PeekKey() ([]byte, error) {
	var next block.Vector
	if err := merger.Next(&next, 1); err != nil {
		return nil, err
	}
	merger.position--
	return next.At(0), nil
}

// VerifyPrefix checks an unfinished merge. It fails unless returned, the digest of the results of Next,
// accounts for exactly the keys that have left the merger, and no key below endKey is still to come.
func (merger *Merger) VerifyPrefix(returned Digest, endKey []byte) error {
	var buffered block.Vector
	actual, isKeyOmitted := returned, false
	addBuffered := func() {
		actual.AddKeys(&buffered)
		for index := range buffered.Len() {
			isKeyOmitted = isKeyOmitted || bytes.Compare(buffered.At(index), endKey) < 0
		}
		buffered.Reset()
	}
	merger.order.gatherKeys(&buffered, merger.position, merger.batch.Len())
	addBuffered()
	for index := range merger.sources {
		source := &merger.sources[index]
		keyCount := source.keys.Len()
		if !source.isEnded && (keyCount == 0 || bytes.Compare(keys.MakeSuccessor(source.keys.At(keyCount-1)), endKey) < 0) {
			isKeyOmitted = true
		}
		buffered.AppendRange(&source.keys, source.position, keyCount)
		addBuffered()
	}
	if isKeyOmitted {
		return fmt.Errorf("the merge has omitted a key below %x", endKey)
	}
	if actual != merger.decoded {
		return fmt.Errorf("the merged and buffered keys have the digest %+v (expected %+v)", actual, merger.decoded)
	}
	return nil
}

func (merger *Merger) fillBatch() error {
	merger.batch.Reset()
	merger.position, merger.unsorted = 0, merger.unsorted[:0]
	for merger.batch.Len() < mergeBatchRowCount && merger.batch.GetSizeBytes() < mergeBatchBytes && len(merger.active)+len(merger.waiting) > 0 {
		if err := merger.refillSources(); err != nil {
			merger.batch.Reset()
			return err
		}
		merger.collectRound(merger.chooseBound())
	}
	if merger.batch.Len() == 0 {
		return io.EOF
	}
	merger.order.loadKeys(&merger.batch)
	for _, current := range merger.unsorted {
		merger.order.sortRange(current.start, current.end, current.depth)
	}
	return nil
}

// refillSources reads a block for every active source that is short of keys, and drops the
// exhausted sources.
func (merger *Merger) refillSources() error {
	active := merger.active[:0]
	for _, source := range merger.active {
		// Half a block is enough, which bounds the memory of a source.
		if !source.isEnded && source.countUnread() <= min(merger.quota, source.blockRowCount/2) {
			if err := merger.appendBlock(source); err != nil {
				return &SourceError{SourceIndex: source.index, Err: err}
			}
		}
		if source.countUnread() > 0 {
			active = append(active, source)
		}
	}
	merger.active = active
	return nil
}

// chooseBound returns a key below which no source has an undecoded key or more than quota unread
// keys, and activates the waiting sources with keys up to it.
func (merger *Merger) chooseBound() (bound []byte, isBounded bool) {
	for position := 0; ; position++ {
		if position == len(merger.active) {
			if len(merger.waiting) == 0 || (isBounded && bytes.Compare(merger.waiting[0].getHead(), bound) > 0) {
				return bound, isBounded
			}
			merger.active = append(merger.active, heap.Pop(&merger.waiting).(*mergeSource))
		}
		if position+prefetchDistance < len(merger.active) {
			later := merger.active[position+prefetchDistance]
			end := later.getQuotaEnd(merger.quota)
			later.keys.PrefetchValues(end-1, end)
		}
		source := merger.active[position]
		if source.isEnded && source.countUnread() <= merger.quota {
			continue
		}
		if key := source.keys.At(source.getQuotaEnd(merger.quota) - 1); !isBounded || bytes.Compare(key, bound) < 0 {
			bound, isBounded = key, true
		}
	}
}

// collectRound moves the keys up to bound to the batch. A source that has none waits until the bound
// reaches it, so sources with disjoint keys cost a round nothing.
func (merger *Merger) collectRound(bound []byte, isBounded bool) {
	previousCount, previousBytes, visitCount := merger.batch.Len(), merger.batch.GetSizeBytes(), len(merger.active)
	active, depth := merger.active[:0], len(bound)
	for position, source := range merger.active {
		if position+prefetchDistance < visitCount {
			later := merger.active[position+prefetchDistance]
			later.keys.PrefetchValues(later.position, later.position+min(merger.meanCount*3/2+2, roundKeysPerSource))
		}
		end := source.keys.Len()
		if isBounded {
			end = source.keys.FindAbove(source.position, bound)
		}
		if end == source.position {
			heap.Push(&merger.waiting, source)
			continue
		}
		// All keys between two keys share the prefix of those.
		depth = block.GetSharedPrefixLength(source.getHead(), bound[:depth])
		merger.batch.AppendRange(&source.keys, source.position, end)
		source.position, active = end, append(active, source)
	}
	if merger.active = active; len(active) > 1 {
		merger.unsorted = append(merger.unsorted, round{previousCount, merger.batch.Len(), depth})
	}

	// A round must be large enough to pay for its visits, and small enough to be sorted in the cache.
	roundCount, roundBytes := merger.batch.Len()-previousCount, merger.batch.GetSizeBytes()-previousBytes
	merger.meanCount = roundCount / max(visitCount, 1)
	if roundCount > 2*max(mergeBatchRowCount, roundKeysPerSource*visitCount) || roundBytes > maxRoundBytes {
		merger.quota = max(merger.quota/2, 1)
	} else if roundCount < max(minRoundKeyCount, roundKeysPerSource*visitCount/2) && roundBytes < maxRoundBytes/4 {
		merger.quota = min(2*merger.quota, maxBlockRowCount)
	}
}

// appendBlock adds the next block to the source's unread keys, or finds that the source has ended.
func (merger *Merger) appendBlock(source *mergeSource) error {
	source.keys.RemovePrefix(source.position)
	if source.position = 0; source.batch != nil {
		source.isEnded, source.blockRowCount = source.batch.appendBlock(&source.keys), maxBlockRowCount
		return nil
	}
	if err := merger.readBlock(source); err != nil || source.isEnded {
		return err
	}
	unreadCount := source.keys.Len()
	if err := block.AppendKeys(&source.keys, merger.encoded); err != nil {
		return err
	}
	if source.blockRowCount = source.keys.Len() - unreadCount; source.blockRowCount == 0 {
		return fmt.Errorf("%w: empty block in a run", block.ErrCorrupt)
	}
	merger.decoded.RowCount += uint64(source.blockRowCount)
	return nil
}

// readBlock reads the source's next block into merger.encoded, or sets source.isEnded.
func (merger *Merger) readBlock(source *mergeSource) error {
	merger.encoded = slices.Grow(merger.encoded[:0], blockHeaderBytes)[:blockHeaderBytes]
	if _, err := io.ReadFull(source.reader, merger.encoded); err == io.EOF {
		source.isEnded = true
		return nil
	} else if err != nil {
		return convertTruncation(err)
	}
	length, keyChecksum, err := decodeBlockHeader(merger.encoded)
	if err != nil {
		return err
	}
	merger.decoded.Checksum += keyChecksum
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

func (source *mergeSource) countUnread() int { return source.keys.Len() - source.position }

func (source *mergeSource) getQuotaEnd(quota int) int {
	return min(source.position+quota, source.keys.Len())
}

func (source *mergeSource) getHead() []byte { return source.keys.At(source.position) }

// sourceHeap orders sources by their first unread key. It implements heap.Interface.
type sourceHeap []*mergeSource

func (sources sourceHeap) Len() int { return len(sources) }

func (sources sourceHeap) Less(left, right int) bool {
	return bytes.Compare(sources[left].getHead(), sources[right].getHead()) < 0
}

func (sources sourceHeap) Swap(left, right int) {
	sources[left], sources[right] = sources[right], sources[left]
}

func (sources *sourceHeap) Push(source any) { *sources = append(*sources, source.(*mergeSource)) }

func (sources *sourceHeap) Pop() any {
	last := (*sources)[len(*sources)-1]
	*sources = (*sources)[:len(*sources)-1]
	return last
}
