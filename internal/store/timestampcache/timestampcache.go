// Package timestampcache orders the one-phase commits of a range with its reads. A one-phase commit has
// its timestamp before it holds any lock, so it could otherwise appear below a read that missed it.
// The package performs no I/O and reads no clock.
//
// A Cache belongs to the leader of one term and one epoch. Take a read at timestamp r, and a commit
// of one of its keys at c <= r. Either the commit is refused, or the read sees it:
//   - The cache records the read first: it refuses the commit.
//   - The cache admits the commit first: the read waits for the commit's log index.
//   - An earlier term or epoch, or this leader before the cache existed, serves the read: r was
//     issued before the low-water mark was requested, so the low-water mark refuses the commit.
//   - A later term or epoch serves the read: its read index is above every entry that can still apply.
package timestampcache

import (
	"math"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"rangefill/internal/platform/faults"
)

// Keys are hashed to slots. A collision causes a needless refusal or wait.
const (
	readSlotCount   = 1 << 16
	commitSlotCount = 64
)

// Scope is a timestamp and the keys that a request reads at it. The zero value has no keys.
type Scope struct {
	Timestamp uint64
	Keys      [][]byte
	// IsSpan stands for all keys of the range.
	IsSpan bool
}

// UnknownScope is a read of any keys, at any timestamp that the oracle has already issued.
var UnknownScope = Scope{Timestamp: math.MaxUint64, IsSpan: true}

// KeyReads holds the newest read timestamp by key hash. The caches of a store share one.
type KeyReads [readSlotCount]uint64

// Cache is not safe for concurrent use, also with another that has the same KeyReads.
type Cache struct {
	keyReads *KeyReads
	// lowWaterMark is above every read that the cache has not recorded; 0 while it is unknown.
	lowWaterMark uint64
	// lowWaterMarkRequest is the only request whose answer may become the low-water mark.
	lowWaterMarkRequest *LowWaterMarkRequest
	// spanTimestamp is that of the newest read with IsSpan.
	spanTimestamp uint64
	// commitIndexes holds upper bounds of the log indexes of the admitted commits.
	commitIndexes [commitSlotCount]uint64
	// unappendedMask holds the slots of the commits that were admitted since the last RecordAppend.
	unappendedMask uint64
}

// New returns a cache that refuses all commits until it has a low-water mark.
func New(keyReads *KeyReads) *Cache {
	return &Cache{keyReads: keyReads}
}

// RecordRead returns the log index that must be applied before the read is evaluated.
func (cache *Cache) RecordRead(read Scope) (minIndex uint64) {
	if read.Timestamp == UnknownScope.Timestamp {
		cache.lowWaterMark, cache.lowWaterMarkRequest, read.Timestamp = 0, nil, 0
	}
	if read.IsSpan {
		cache.spanTimestamp = max(cache.spanTimestamp, read.Timestamp)
		return slices.Max(cache.commitIndexes[:])
	}
	for _, key := range read.Keys {
		hash := xxh3.Hash(key)
		cache.keyReads[hash%readSlotCount] = max(cache.keyReads[hash%readSlotCount], read.Timestamp)
		minIndex = max(minIndex, cache.commitIndexes[hash%commitSlotCount])
	}
	return minIndex
}

// AdmitCommit reports whether a commit of keys may be appended. If so, the caller appends it in the
// cache's term or never, and calls RecordAppend before it serves another read.
func (cache *Cache) AdmitCommit(commitTimestamp uint64, keys [][]byte) bool {
	newestTimestamp, slotMask := max(cache.lowWaterMark, cache.spanTimestamp), uint64(0)
	for _, key := range keys {
		hash := xxh3.Hash(key)
		newestTimestamp = max(newestTimestamp, cache.keyReads[hash%readSlotCount])
		slotMask |= 1 << (hash % commitSlotCount)
	}
	if (cache.lowWaterMark == 0 || commitTimestamp <= newestTimestamp) && !faults.IsDisabled(faults.ReadTracking) {
		return false
	}
	cache.unappendedMask |= slotMask
	return true
}

// RecordAppend notes that the admitted commits are in the log at or below lastIndex.
func (cache *Cache) RecordAppend(lastIndex uint64) {
	for ; cache.unappendedMask != 0; cache.unappendedMask &= cache.unappendedMask - 1 {
		cache.commitIndexes[bits.TrailingZeros64(cache.unappendedMask)] = lastIndex
	}
}

// LowWaterMarkRequest asks for a timestamp that the oracle issues after the request was made.
type LowWaterMarkRequest struct {
	cache *Cache
}

// RequestLowWaterMark returns nil if the cache has a low-water mark or has requested one.
func (cache *Cache) RequestLowWaterMark() *LowWaterMarkRequest {
	if cache.lowWaterMark != 0 || cache.lowWaterMarkRequest != nil {
		return nil
	}
	cache.lowWaterMarkRequest = &LowWaterMarkRequest{cache: cache}
	return cache.lowWaterMarkRequest
}

// SetLowWaterMark answers the request; timestamp is 0 after a failure. A read of UnknownScope since the
// request voids the answer.
func (request *LowWaterMarkRequest) SetLowWaterMark(timestamp uint64) {
	if cache := request.cache; cache.lowWaterMarkRequest == request {
		cache.lowWaterMark, cache.lowWaterMarkRequest = timestamp, nil
	}
}
