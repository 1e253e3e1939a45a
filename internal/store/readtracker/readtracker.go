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

	"github.com/zeebo/xxh3"

	"rangefill/internal/faults"
)

// slotCount is the number of hash slots for keys. A collision causes a needless refusal or wait.
const slotCount = 64

// Scope is a timestamp and a superset of the keys that a request reads or writes at it. The zero
// value has no keys.
type Scope struct {
	Timestamp uint64
	slotMask  uint64
}

// UnknownScope is a read of any keys, at any timestamp that the oracle has already issued.
var UnknownScope = MakeSpanScope(math.MaxUint64)

// MakeSpanScope returns the scope of all keys.
func MakeSpanScope(timestamp uint64) Scope {
	return Scope{Timestamp: timestamp, slotMask: math.MaxUint64}
}

// AddKeys returns the scope with further keys.
func (scope Scope) AddKeys(keys ...[]byte) Scope {
	for _, key := range keys {
		scope.slotMask |= 1 << (xxh3.Hash(key) % slotCount)
	}
	return scope
}

// Tracker is not safe for concurrent use. The zero value refuses all commits until it has a floor.
type Tracker struct {
	// floorTimestamp is above every read that is not in readTimestamps; 0 while it is unknown.
	floorTimestamp uint64
	// floorRequest is the only request whose answer may become the floor.
	floorRequest   *FloorRequest
	readTimestamps [slotCount]uint64
	// commitIndexes holds upper bounds of the log indexes of the admitted commits.
	commitIndexes [slotCount]uint64
	// unappendedMask holds the slots of the commits that were admitted since the last RecordAppend.
	unappendedMask uint64
}

// RecordRead returns the log index that must be applied before the read is evaluated.
func (tracker *Tracker) RecordRead(read Scope) (minIndex uint64) {
	isUnknown := read.Timestamp == UnknownScope.Timestamp
	if isUnknown {
		tracker.floorTimestamp, tracker.floorRequest = 0, nil
	}
	for mask := read.slotMask; mask != 0; mask &= mask - 1 {
		slot := bits.TrailingZeros64(mask)
		minIndex = max(minIndex, tracker.commitIndexes[slot])
		if !isUnknown {
			tracker.readTimestamps[slot] = max(tracker.readTimestamps[slot], read.Timestamp)
		}
	}
	return minIndex
}

// AdmitCommit reports whether the commit may be appended. If so, the caller appends it in the
// tracker's term or never, and calls RecordAppend before it serves another read.
func (tracker *Tracker) AdmitCommit(commit Scope) bool {
	newestTimestamp := tracker.floorTimestamp
	for mask := commit.slotMask; mask != 0; mask &= mask - 1 {
		newestTimestamp = max(newestTimestamp, tracker.readTimestamps[bits.TrailingZeros64(mask)])
	}
	if (tracker.floorTimestamp == 0 || commit.Timestamp <= newestTimestamp) && !faults.IsDisabled(faults.ReadTracking) {
		return false
	}
	tracker.unappendedMask |= commit.slotMask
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
