// Package readtracker orders the one-phase commits of a range with its reads. A one-phase commit has
// its timestamp before it holds any lock, so it could otherwise appear below a read that missed it.
// The package performs no I/O and reads no clock.
//
// A Tracker belongs to the leader of one term and one epoch. Take a read at timestamp r, and a commit
// of one of its keys at c <= r. Either the commit is refused, or the read sees it:
//   - The tracker records the read first: it refuses the commit.
//   - The tracker admits the commit first: the read waits for the commit's log index.
//   - An earlier term or epoch, or this leader before the tracker existed, serves the read: r was
//     issued before the floor was requested, so the floor refuses the commit.
//   - A later term or epoch serves the read: its read index is above every entry that can still apply.
package readtracker

import (
	"math"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"rangefill/internal/faults"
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

// KeyReads holds the newest read timestamp by key hash. The trackers of a store share one.
type KeyReads [readSlotCount]uint64

// Tracker is not safe for concurrent use, also with another that has the same KeyReads.
type Tracker struct {
	keyReads *KeyReads
	// floorTimestamp is above every read that the tracker has not recorded; 0 while it is unknown.
	floorTimestamp uint64
	// floorRequest is the only request whose answer may become the floor.
	floorRequest *FloorRequest
	// spanTimestamp is that of the newest read with IsSpan.
	spanTimestamp uint64
	// commitIndexes holds upper bounds of the log indexes of the admitted commits.
	commitIndexes [commitSlotCount]uint64
	// unappendedMask holds the slots of the commits that were admitted since the last RecordAppend.
	unappendedMask uint64
}

// New returns a tracker that refuses all commits until it has a floor.
func New(keyReads *KeyReads) *Tracker {
	return &Tracker{keyReads: keyReads}
}

// RecordRead returns the log index that must be applied before the read is evaluated.
func (tracker *Tracker) RecordRead(read Scope) (minIndex uint64) {
	if read.Timestamp == UnknownScope.Timestamp {
		tracker.floorTimestamp, tracker.floorRequest, read.Timestamp = 0, nil, 0
	}
	if read.IsSpan {
		tracker.spanTimestamp = max(tracker.spanTimestamp, read.Timestamp)
		return slices.Max(tracker.commitIndexes[:])
	}
	for _, key := range read.Keys {
		hash := xxh3.Hash(key)
		tracker.keyReads[hash%readSlotCount] = max(tracker.keyReads[hash%readSlotCount], read.Timestamp)
		minIndex = max(minIndex, tracker.commitIndexes[hash%commitSlotCount])
	}
	return minIndex
}

// AdmitCommit reports whether a commit of keys may be appended. If so, the caller appends it in the
// tracker's term or never, and calls RecordAppend before it serves another read.
func (tracker *Tracker) AdmitCommit(commitTimestamp uint64, keys [][]byte) bool {
	newestTimestamp, slotMask := max(tracker.floorTimestamp, tracker.spanTimestamp), uint64(0)
	for _, key := range keys {
		hash := xxh3.Hash(key)
		newestTimestamp = max(newestTimestamp, tracker.keyReads[hash%readSlotCount])
		slotMask |= 1 << (hash % commitSlotCount)
	}
	if (tracker.floorTimestamp == 0 || commitTimestamp <= newestTimestamp) && !faults.IsDisabled(faults.ReadTracking) {
		return false
	}
	tracker.unappendedMask |= slotMask
	return true
}

// RecordAppend notes that the admitted commits are in the log at or below lastIndex.
func (tracker *Tracker) RecordAppend(lastIndex uint64) {
	for ; tracker.unappendedMask != 0; tracker.unappendedMask &= tracker.unappendedMask - 1 {
		tracker.commitIndexes[bits.TrailingZeros64(tracker.unappendedMask)] = lastIndex
	}
}

// FloorRequest asks for a timestamp that the oracle issues after the request was made.
type FloorRequest struct {
	tracker *Tracker
}

// RequestFloor returns nil if the tracker has a floor or has requested one.
func (tracker *Tracker) RequestFloor() *FloorRequest {
	if tracker.floorTimestamp != 0 || tracker.floorRequest != nil {
		return nil
	}
	tracker.floorRequest = &FloorRequest{tracker: tracker}
	return tracker.floorRequest
}

// SetFloor answers the request; timestamp is 0 after a failure. A read of UnknownScope since the
// request voids the answer.
func (request *FloorRequest) SetFloor(timestamp uint64) {
	if tracker := request.tracker; tracker.floorRequest == request {
		tracker.floorTimestamp, tracker.floorRequest = timestamp, nil
	}
}
