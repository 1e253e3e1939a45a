// Package locktable decides which transactions hold and await the row locks of one store. It performs no I/O,
// reads no clock, and is not safe for concurrent use. No guarantee depends on it: every commit checks for conflicts.
//
// Invariants:
//   - Two owners never hold conflicting locks on one key, whether by key or by span.
//   - An owner has at most one wait, and every wait has a blocker or a running write on its key.
//   - Conflicting requests are granted in order of arrival, except that an owner passes the waits that it blocks.
package locktable

import (
	"bytes"
	"slices"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

// maxKeyCount bounds the table's memory. Beyond it, a request for several keys locks the span that covers them.
const maxKeyCount = 1 << 20

// Request asks for the locks of Span if that is set, and otherwise for those of Keys, which ascend.
type Request struct {
	OwnerID uint64
	Mode    pb.LockMode
	Keys    [][]byte
	Span    *pb.Span
}

// Outcome is the state of a request.
type Outcome int

const (
	// Granted means that the owner holds all requested locks.
	Granted Outcome = iota
	// Blocked means that the request has begun to wait for a lock. It holds those of its earlier keys.
	Blocked
	// StillBlocked means that a repeated request has kept its position.
	StillBlocked
)

// Event is the progress of a request that was waiting.
type Event struct {
	OwnerID uint64
	Outcome Outcome
}

type holder struct {
	ownerID uint64
	mode    pb.LockMode
}

type keyLock struct {
	key     string
	holders []holder
	queue   []*wait
	// writeCounts counts, by mode, the prewrites between BeginWrite and EndWrite.
	writeCounts [2]int
}

type spanLock struct {
	holder
	span *pb.Span
}

// wait is the remainder of a request. lock is that of Keys[0], or nil for a span.
type wait struct {
	Request
	lock *keyLock
}

// Table is the locks of one store.
type Table struct {
	locks        map[string]*keyLock
	locksByOwner map[uint64][]*keyLock
	spans        []spanLock
	// waits are in order of arrival. spanWaitCount of them are for spans.
	waits         []*wait
	waitByOwner   map[uint64]*wait
	spanWaitCount int
	// mayGrant is set by a change that may have unblocked a wait.
	mayGrant bool
}

// New returns an empty table.
func New() *Table {
	return &Table{locks: map[string]*keyLock{}, locksByOwner: map[uint64][]*keyLock{}, waitByOwner: map[uint64]*wait{}}
}

// AcquireLocks replaces the owner's wait, unless request repeats it.
func (table *Table) AcquireLocks(request Request) Outcome {
	if len(request.Keys) > 1 && len(table.locks) >= maxKeyCount {
		request.Span = &pb.Span{StartKey: bytes.Clone(request.Keys[0]), EndKey: keys.MakeSuccessor(request.Keys[len(request.Keys)-1])}
	}
	if previous := table.waitByOwner[request.OwnerID]; previous != nil && table.isRemainder(previous, request) {
		return StillBlocked
	}
	table.CancelWait(request.OwnerID)
	return table.advanceRequest(request)
}

// isRemainder reports whether waiting is the part of request that its owner does not hold.
func (table *Table) isRemainder(waiting *wait, request Request) bool {
	if waiting.Mode != request.Mode || waiting.Span != nil || request.Span != nil {
		return waiting.Mode == request.Mode && waiting.Span.EqualVT(request.Span)
	}
	heldCount := max(len(request.Keys)-len(waiting.Keys), 0)
	return slices.EqualFunc(waiting.Keys, request.Keys[heldCount:], bytes.Equal) && !slices.ContainsFunc(request.Keys[:heldCount], func(key []byte) bool {
		lock := table.locks[string(key)]
		return lock == nil || !slices.ContainsFunc(lock.holders, func(held holder) bool { return held.ownerID == request.OwnerID && held.mode.Includes(request.Mode) })
	})
}

// advanceRequest takes locks until one is blocked, for which it queues.
func (table *Table) advanceRequest(request Request) Outcome {
	for next := (wait{Request: request}); next.Span != nil || len(next.Keys) > 0; table.grantNextLock(&next) {
		if next.Span == nil {
			next.lock = table.getKeyLock(next.Keys[0])
		}
		if table.isBlocked(&next) {
			table.addWait(new(next))
			return Blocked
		}
	}
	return Granted
}

func (table *Table) getKeyLock(key []byte) *keyLock {
	lock := table.locks[string(key)]
	if lock == nil {
		lock = &keyLock{key: string(key)}
		table.locks[lock.key] = lock
	}
	return lock
}

func (lock *keyLock) findHolder(ownerID uint64) int {
	return slices.IndexFunc(lock.holders, func(held holder) bool { return held.ownerID == ownerID })
}

// grantNextLock removes the span or the first key from granted.
func (table *Table) grantNextLock(granted *wait) {
	added, lock := holder{granted.OwnerID, granted.Mode}, granted.lock
	if span := granted.Span; span != nil {
		if !slices.ContainsFunc(table.spans, func(held spanLock) bool { return held.holder == added && held.span.EqualVT(span) }) {
			table.spans = append(table.spans, spanLock{added, span})
		}
		granted.Span, granted.Keys = nil, nil
		return
	}
	if index := lock.findHolder(added.ownerID); index < 0 {
		lock.holders, table.locksByOwner[added.ownerID] = append(lock.holders, added), append(table.locksByOwner[added.ownerID], lock)
	} else if !lock.holders[index].mode.Includes(added.mode) {
		lock.holders[index] = added
	}
	granted.Keys = granted.Keys[1:]
}

func (table *Table) addWait(added *wait) {
	table.waits, table.waitByOwner[added.OwnerID] = append(table.waits, added), added
	if added.lock == nil {
		table.spanWaitCount++
	} else {
		added.lock.queue = append(added.lock.queue, added)
	}
}

// CancelWait ends the owner's wait, if any. The owner keeps its locks.
func (table *Table) CancelWait(ownerID uint64) {
	removed := table.waitByOwner[ownerID]
	if removed == nil {
		return
	}
	isRemoved := func(other *wait) bool { return other == removed }
	delete(table.waitByOwner, ownerID)
	if table.waits = slices.DeleteFunc(table.waits, isRemoved); removed.lock == nil {
		table.spanWaitCount, table.mayGrant = table.spanWaitCount-1, true
		return
	}
	removed.lock.queue = slices.DeleteFunc(removed.lock.queue, isRemoved)
	table.recordRelease(removed.lock)
}

// recordRelease follows the removal of a holder, a wait or a write from lock.
func (table *Table) recordRelease(lock *keyLock) {
	table.mayGrant = table.mayGrant || len(lock.queue) > 0 || table.spanWaitCount > 0
	if len(lock.holders) == 0 && len(lock.queue) == 0 && !lock.hasConflictingWrite(pb.LockMode_LOCK_MODE_EXCLUSIVE) {
		delete(table.locks, lock.key)
	}
}

func (table *Table) removeHolder(lock *keyLock, ownerID uint64) {
	if index := lock.findHolder(ownerID); index >= 0 {
		lock.holders = slices.Delete(lock.holders, index, index+1)
		table.recordRelease(lock)
	}
}

// ReleaseKeys releases those of releasedKeys that the owner has locked by key. It visits only the locks since the oldest of them.
func (table *Table) ReleaseKeys(ownerID uint64, releasedKeys [][]byte) {
	releasedCount := 0
	for _, key := range releasedKeys {
		if lock := table.locks[string(key)]; lock != nil && lock.findHolder(ownerID) >= 0 {
			table.removeHolder(lock, ownerID)
			releasedCount++
		}
	}
	isReleased := func(lock *keyLock) bool { return lock.findHolder(ownerID) < 0 }
	locks := table.locksByOwner[ownerID]
	first := len(locks)
	for releasedCount > 0 {
		if first--; isReleased(locks[first]) {
			releasedCount--
		}
	}
	if keptCount := first + len(slices.DeleteFunc(locks[first:], isReleased)); keptCount > 0 {
		table.locksByOwner[ownerID] = locks[:keptCount]
	} else {
		delete(table.locksByOwner, ownerID)
	}
}

// ReleaseOwner removes the owner's locks and its wait.
func (table *Table) ReleaseOwner(ownerID uint64) {
	table.CancelWait(ownerID)
	for _, lock := range table.locksByOwner[ownerID] {
		table.removeHolder(lock, ownerID)
	}
	delete(table.locksByOwner, ownerID)
	spanCount := len(table.spans)
	table.spans = slices.DeleteFunc(table.spans, func(held spanLock) bool { return held.ownerID == ownerID })
	table.mayGrant = table.mayGrant || len(table.spans) < spanCount
}

// BeginWrite admits a prewrite, whose owner need hold no lock and may be 0, unless it would have to wait for a
// lock of one of writtenKeys in mode. Until EndWrite no conflicting lock of those keys is granted, because its read would miss the write.
func (table *Table) BeginWrite(ownerID uint64, mode pb.LockMode, writtenKeys [][]byte) (isAdmitted bool) {
	for index, key := range writtenKeys {
		write := wait{Request{OwnerID: ownerID, Mode: mode, Keys: writtenKeys[index:]}, table.getKeyLock(key)}
		if write.lock.writeCounts[mode]++; table.hasBlocker(&write, acceptAnyOwner) {
			table.EndWrite(mode, writtenKeys[:index+1])
			return false
		}
	}
	return true
}

// EndWrite follows a successful BeginWrite.
func (table *Table) EndWrite(mode pb.LockMode, writtenKeys [][]byte) {
	for _, key := range writtenKeys {
		lock := table.locks[string(key)]
		lock.writeCounts[mode]--
		table.recordRelease(lock)
	}
}

// GrantWaits advances the waits that are no longer blocked. It must follow every other change of the table.
func (table *Table) GrantWaits() (events []Event) {
	for index := 0; table.mayGrant && index < len(table.waits); {
		waiting := table.waits[index]
		if table.isBlocked(waiting) {
			index++
			continue
		}
		table.grantNextLock(waiting)
		table.CancelWait(waiting.OwnerID)
		events = append(events, Event{waiting.OwnerID, table.advanceRequest(waiting.Request)})
	}
	table.mayGrant = false
	return events
}

// HasOwner reports whether the owner holds or awaits a lock.
func (table *Table) HasOwner(ownerID uint64) bool {
	return table.locksByOwner[ownerID] != nil || table.waitByOwner[ownerID] != nil ||
		slices.ContainsFunc(table.spans, func(held spanLock) bool { return held.ownerID == ownerID })
}

// IsWaiting reports whether the owner awaits a lock.
func (table *Table) IsWaiting(ownerID uint64) bool { return table.waitByOwner[ownerID] != nil }

// CountOwners returns the number of holders and waits of key, without those of spans.
func (table *Table) CountOwners(key []byte) int {
	if lock := table.locks[string(key)]; lock != nil {
		return len(lock.holders) + len(lock.queue)
	}
	return 0
}

// FindFirstWaiter returns the owner that has waited longest for key, or 0.
func (table *Table) FindFirstWaiter(key []byte) (ownerID uint64) {
	if lock := table.locks[string(key)]; lock != nil && len(lock.queue) > 0 {
		return lock.queue[0].OwnerID
	}
	return 0
}
