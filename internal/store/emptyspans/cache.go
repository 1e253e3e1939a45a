// Package emptyspans remembers the spans of one replica in which scans have found only dead keys, so that
// later scans skip them. See journal/empty-spans.md.
//
// Invariants:
//   - After the Raft entry at Cache.index, a cached span has no lock, and no row at or above its timestamp.
//   - Every prewrite removes its keys from the spans before a view can have it.
//   - The spans ascend and are disjoint.
package emptyspans

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"sync"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

const (
	maxSpanBytes, spanOverheadBytes = 64 << 10, 80
	maxLogBytes, writeOverheadBytes = 32 << 10, 32
	// maxChainLength limits the spans that touch each other. They stay apart for readers with older timestamps.
	maxChainLength = 8
)

type emptySpan struct {
	startKey, endKey []byte
	timestamp        uint64
	// useSequence orders the spans by their last use.
	useSequence uint64
}

func (span emptySpan) getSizeBytes() int {
	return len(span.startKey) + len(span.endKey) + spanOverheadBytes
}

type loggedWrite struct {
	index uint64
	key   []byte
}

// Cache is safe for concurrent use. The zero value is empty, and records nothing until the first AddSpan.
type Cache struct {
	mutex sync.Mutex
	// index is that of the last Raft entry whose writes the spans reflect.
	index       uint64
	spans       []emptySpan
	spanBytes   int
	useSequence uint64

	// log has the keys of all prewrites after logStartIndex, for the scans that were running meanwhile.
	log           []loggedWrite
	logStartIndex uint64
	logBytes      int
	// AddSpan sets both. The log stays off after it has filled up without such a call.
	isLogging, isLogUsed bool
}

// RecordWrites takes the prewrites of the entries in (previousIndex, index]. Any other entry, such as a split, and a
// snapshot leave a gap in the indexes, which empties the cache.
func (cache *Cache) RecordWrites(previousIndex, index uint64, prewrites []*pb.PrewriteRequest) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if previousIndex != cache.index && !faults.IsDisabled(faults.EmptySpanGaps) {
		cache.resetTo(index)
		return
	}
	cache.index = index
	for position := 0; position < len(prewrites) && (cache.isLogging || len(cache.spans) > 0); position++ {
		for _, mutation := range prewrites[position].Mutations {
			if !faults.IsDisabled(faults.EmptySpanWrites) {
				cache.removeKey(mutation.Key)
			}
			if cache.isLogging && cache.logBytes < maxLogBytes {
				cache.log = append(cache.log, loggedWrite{index, bytes.Clone(mutation.Key)})
				cache.logBytes += len(mutation.Key) + writeOverheadBytes
			}
		}
	}
	if len(prewrites) > 0 && !cache.isLogging || cache.logBytes >= maxLogBytes {
		cache.clearLog()
	}
	cache.evictSpans()
}

func (cache *Cache) resetTo(index uint64) {
	cache.index, cache.spans, cache.spanBytes = index, nil, 0
	cache.clearLog()
}

func (cache *Cache) clearLog() {
	cache.log, cache.logStartIndex, cache.logBytes = nil, cache.index, 0
	cache.isLogging, cache.isLogUsed = cache.isLogUsed, false
}

// AddSpan records that the view after the entry at viewIndex has no lock in span, and no row at or above timestamp.
// It keeps the keys of span.
func (cache *Cache) AddSpan(viewIndex uint64, span *pb.Span, timestamp uint64) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if viewIndex > cache.index {
		cache.resetTo(viewIndex)
	}
	if cache.isLogging, cache.isLogUsed = true, true; span.IsEmpty() || viewIndex < cache.logStartIndex {
		return
	}
	cache.useSequence++
	position := cache.removeSpan(span.StartKey, span.EndKey)
	cache.replaceSpans(position, position, emptySpan{span.StartKey, span.EndKey, timestamp, cache.useSequence})
	cache.shortenChain(position)
	for _, write := range cache.log {
		if write.index > viewIndex {
			cache.removeKey(write.key)
		}
	}
	cache.evictSpans()
}

// FindFirstPart returns, in scan order, the first part of span that a read at timestamp must visit. It is empty if there is none.
func (cache *Cache) FindFirstPart(viewIndex uint64, span *pb.Span, timestamp uint64, isReverse bool) *pb.Span {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if viewIndex > cache.index && !faults.IsDisabled(faults.EmptySpanGaps) {
		return span
	}
	cache.useSequence++
	from, to := cache.findSpans(span.StartKey, span.EndKey)
	for offset := range to - from {
		skipped := &cache.spans[from+offset]
		if isReverse {
			skipped = &cache.spans[to-1-offset]
		}
		if skipped.timestamp > timestamp && !faults.IsDisabled(faults.EmptySpanTimestamp) {
			continue
		}
		skipped.useSequence = cache.useSequence
		first, rest := &pb.Span{StartKey: span.StartKey, EndKey: skipped.startKey}, &pb.Span{StartKey: skipped.endKey, EndKey: span.EndKey}
		if isReverse {
			first, rest = rest, first
		}
		if !first.IsEmpty() {
			return first
		}
		span = rest
	}
	return span
}

// findSpans returns the positions [from, to) of the spans that overlap [startKey, endKey).
func (cache *Cache) findSpans(startKey, endKey []byte) (from, to int) {
	from = sort.Search(len(cache.spans), func(position int) bool { return bytes.Compare(cache.spans[position].endKey, startKey) > 0 })
	to = sort.Search(len(cache.spans), func(position int) bool { return bytes.Compare(cache.spans[position].startKey, endKey) >= 0 })
	return from, max(from, to)
}

func (cache *Cache) removeKey(key []byte) {
	if from, _ := cache.findSpans(key, key); from < len(cache.spans) && bytes.Compare(cache.spans[from].startKey, key) <= 0 {
		cache.removeSpan(bytes.Clone(key), keys.MakeSuccessor(key))
	}
}

// removeSpan keeps the two keys, and returns the position at which their span belongs.
func (cache *Cache) removeSpan(startKey, endKey []byte) (position int) {
	from, to := cache.findSpans(startKey, endKey)
	if position = from; from == to {
		return position
	}
	var remainders []emptySpan
	if left := cache.spans[from]; bytes.Compare(left.startKey, startKey) < 0 {
		left.endKey = startKey
		remainders, position = append(remainders, left), from+1
	}
	if right := cache.spans[to-1]; bytes.Compare(endKey, right.endKey) < 0 {
		right.startKey = endKey
		remainders = append(remainders, right)
	}
	cache.replaceSpans(from, to, remainders...)
	return position
}

func (cache *Cache) replaceSpans(from, to int, added ...emptySpan) {
	for _, span := range cache.spans[from:to] {
		cache.spanBytes -= span.getSizeBytes()
	}
	for _, span := range added {
		cache.spanBytes += span.getSizeBytes()
	}
	cache.spans = slices.Replace(cache.spans, from, to, added...)
}

// shortenChain merges spans that touch the one at position, directly or not. It merges the two whose timestamps differ
// least for their age, so a reader's timestamp excludes only spans that are about as old as the reader, or newer.
func (cache *Cache) shortenChain(position int) {
	touchesNext := func(left int) bool { return bytes.Equal(cache.spans[left].endKey, cache.spans[left+1].startKey) }
	from, to := position, position+1
	for from > 0 && touchesNext(from-1) {
		from--
	}
	for to < len(cache.spans) && touchesNext(to-1) {
		to++
	}
	for ; to-from > maxChainLength; to-- {
		chain := cache.spans[from:to]
		newestTimestamp := slices.MaxFunc(chain, func(left, right emptySpan) int { return cmp.Compare(left.timestamp, right.timestamp) }).timestamp
		measureLoss := func(left int) float64 {
			older, newer := min(chain[left].timestamp, chain[left+1].timestamp), max(chain[left].timestamp, chain[left+1].timestamp)
			return float64(newer-older) / (float64(newestTimestamp-newer) + 1)
		}
		best := 0
		for left := range len(chain) - 1 {
			if measureLoss(left) < measureLoss(best) {
				best = left
			}
		}
		left, right := chain[best], chain[best+1]
		cache.replaceSpans(from+best, from+best+2, emptySpan{left.startKey, right.endKey, max(left.timestamp, right.timestamp), cache.useSequence})
	}
}

// evictSpans drops the less recently used half of the spans if they exceed maxSpanBytes.
func (cache *Cache) evictSpans() {
	for cache.spanBytes > maxSpanBytes {
		slices.SortStableFunc(cache.spans, func(left, right emptySpan) int { return cmp.Compare(left.useSequence, right.useSequence) })
		cache.replaceSpans(0, (len(cache.spans)+1)/2)
		slices.SortFunc(cache.spans, func(left, right emptySpan) int { return bytes.Compare(left.startKey, right.startKey) })
	}
}
