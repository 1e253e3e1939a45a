package dataservice

// A current read has no timestamp, and must behave as if the oracle had issued one when it began. So it
// must not miss a commit whose timestamp was issued earlier. A two-phase commit has locked the key by
// then. A one-phase or parallel commit names the newest read sequence that its gateway knew before it asked the oracle:
//   - If the commit is admitted first, the read is refused until the commit's proposal has ended. The
//     timestamp cache then makes the read wait for the entry, if that is still in the log.
//   - If the read is admitted first, the commit is refused unless its sequence covers the read, which
//     proves that its timestamp was issued after the read arrived.
//   - If a later term or epoch receives the commit, its low-water mark is above that timestamp.

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// Keys are hashed to slots. A collision causes a needless refusal.
const currentReadSlotCount = 1 << 16

// currentReads orders a store's current reads with its one-phase commits.
type currentReads struct {
	// firstSequence is random, so that the sequence of another process lies outside this one's interval.
	firstSequence uint64
	readCount     atomic.Uint64

	mutex sync.Mutex
	slots [currentReadSlotCount]currentReadSlot
}

type currentReadSlot struct {
	// readNumber is the value of readCount after the newest read.
	readNumber         uint64
	runningCommitCount int
}

func (reads *currentReads) findSlot(key []byte) *currentReadSlot {
	return &reads.slots[xxh3.Hash(key)%currentReadSlotCount]
}

func (reads *currentReads) getSequence() uint64 { return reads.firstSequence + reads.readCount.Load() }

func (reads *currentReads) admitRead(key []byte) bool {
	reads.mutex.Lock()
	defer reads.mutex.Unlock()
	slot := reads.findSlot(key)
	if slot.runningCommitCount == 0 {
		slot.readNumber = reads.readCount.Add(1)
	}
	return slot.runningCommitCount == 0
}

// admitCommit is followed by finishCommit if it returns true.
func (reads *currentReads) admitCommit(mutations []*pb.Mutation, knownSequence uint64) bool {
	reads.mutex.Lock()
	defer reads.mutex.Unlock()
	knownCount := knownSequence - reads.firstSequence
	if knownCount > reads.readCount.Load() {
		knownCount = 0
	}
	if slices.ContainsFunc(mutations, func(mutation *pb.Mutation) bool { return reads.findSlot(mutation.Key).readNumber > knownCount }) &&
		!faults.IsDisabled(faults.ReadSequence) {
		return false
	}
	for _, mutation := range mutations {
		reads.findSlot(mutation.Key).runningCommitCount++
	}
	return true
}

// finishCommit is called once the commit is in the log, or never will be.
func (reads *currentReads) finishCommit(mutations []*pb.Mutation) {
	reads.mutex.Lock()
	defer reads.mutex.Unlock()
	for _, mutation := range mutations {
		reads.findSlot(mutation.Key).runningCommitCount--
	}
}
