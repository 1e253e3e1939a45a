package multiraft

// A range proposes only as many bytes as it can commit within a client's timeout. Otherwise clients send
// the queued commands again, and each is written several times. See journal/slow-disks.md.

import (
	"cmp"
	"slices"

	"rangefill/internal/rpc/pb"
)

const (
	minWindowBytes, initialWindowBytes = 64 << 10, 256 << 10
	// A proposal that commits within targetDelayTicks widens a full window by its size. A later one narrows it by half its size.
	targetDelayTicks = 3
	// maxThrottledTicks is the wait for the window after which a prewrite is refused.
	maxThrottledTicks = 3
)

// proposalWindow limits the uncommitted bytes of a range.
type proposalWindow struct {
	// proposedBytes is the total size of all proposals so far.
	proposedBytes uint64
	// limitBytes is 0 for initialWindowBytes.
	limitBytes uint64
	// throttled ascends by start timestamp, so a prewrite that is sent again regains its position.
	throttled []*Request
}

func (queue *requestQueue) getFreeWindowBytes() int64 {
	freeBytes := int64(cmp.Or(queue.window.limitBytes, initialWindowBytes))
	if len(queue.proposals) > 0 {
		freeBytes -= int64(queue.window.proposedBytes - queue.proposals[0].windowOffset)
	}
	return freeBytes
}

func (pending *Request) getPrewrite() *pb.PrewriteRequest {
	return pending.Command.GetData().GetPrewrite()
}

// throttleRequest reports whether pending now waits for the window. Commands that release locks never do.
func (queue *requestQueue) throttleRequest(pending *Request) bool {
	window := &queue.window
	if pending.hasPassedWindow || len(window.throttled) == 0 && queue.getFreeWindowBytes() > 0 || pending.getPrewrite() == nil ||
		!queue.replica.IsLeader() || queue.isOverloaded(pending.Command.GetData()) {
		return false
	}
	index, _ := slices.BinarySearchFunc(window.throttled, pending, func(left, right *Request) int {
		return cmp.Or(cmp.Compare(left.getPrewrite().StartTimestamp, right.getPrewrite().StartTimestamp), -1)
	})
	window.throttled = slices.Insert(window.throttled, index, pending)
	return true
}

// releaseThrottled parks the oldest prewrites that fit the window, or all if the replica no longer leads.
func (queue *requestQueue) releaseThrottled() {
	window := &queue.window
	// Parked requests take no space in the window, so the previous ones must have left.
	if len(window.throttled) == 0 || slices.ContainsFunc(queue.parkedRequests, func(parked *Request) bool { return parked.hasPassedWindow }) {
		return
	}
	count := 0
	for freeBytes := queue.getFreeWindowBytes(); count < len(window.throttled) && (freeBytes > 0 || !queue.replica.IsLeader()); count++ {
		window.throttled[count].hasPassedWindow = true
		freeBytes -= int64(len(window.throttled[count].data))
	}
	queue.parkedRequests = append(queue.parkedRequests, window.throttled[:count]...)
	window.throttled = slices.Delete(window.throttled, 0, count)
}

func (window *proposalWindow) recordProposal(pending *Request, tick uint64) {
	pending.windowOffset, pending.proposalTick = window.proposedBytes, tick
	window.proposedBytes += uint64(len(pending.data))
}

func (window *proposalWindow) recordCommit(committed *Request, tick uint64) {
	limitBytes, sizeBytes := cmp.Or(window.limitBytes, initialWindowBytes), uint64(len(committed.data))
	if tick > committed.proposalTick+targetDelayTicks {
		window.limitBytes = limitBytes - min(sizeBytes/2, limitBytes-minWindowBytes)
	} else if len(window.throttled) > 0 {
		window.limitBytes = limitBytes + sizeBytes
	}
}

func (window *proposalWindow) expireThrottled(rangeID, tick uint64) {
	window.throttled = slices.DeleteFunc(window.throttled, func(pending *Request) bool {
		isExpired := tick > pending.startTick+maxThrottledTicks
		if isExpired {
			pending.rejectRequest(pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "range_id=%d has window_bytes=%d of uncommitted commands", rangeID, cmp.Or(window.limitBytes, initialWindowBytes)))
		}
		return isExpired
	})
}
