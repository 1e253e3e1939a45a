package multiraft

import (
	"slices"

	"rangefill/internal/platform/xp"
	"rangefill/internal/rpc/pb"
)

const maxHeldPeriodCount, maxHeldEntryCount = 6, 64

// heldAppend merges the appends for the follower on which a leader does not rely.
type heldAppend struct {
	replica              *Replica
	followerID, dueIndex uint64
	periodCount          int
	message              *pb.RaftMessage
}

func (replication *logReplication) holdAppend(followerID uint64, message *pb.RaftMessage) bool {
	held, canHold := replication.held, message.IsDeferrable && len(message.Entries) > 0 && xp.IsOn('a')
	if held != nil && canHold && held.followerID == followerID && held.message.Term == message.Term &&
		held.getLastIndex() == message.Index && len(held.message.Entries) < maxHeldEntryCount {
		held.message.Entries = append(held.message.Entries, message.Entries...)
		held.message.CommitIndex, held.message.TruncatableIndex = message.CommitIndex, message.TruncatableIndex
		return true
	}
	if held != nil && (canHold || held.followerID == followerID) {
		held.sendAppend()
	}
	if core := replication.replica.core; canHold {
		replication.held = &heldAppend{replica: replication.replica, followerID: followerID, message: message}
		core.heldAppends = append(core.heldAppends, replication.held)
	}
	return canHold
}

func (held *heldAppend) getLastIndex() uint64 {
	return held.message.Index + uint64(len(held.message.Entries))
}

func (held *heldAppend) sendAppend() {
	held.replica.replication.held = nil
	held.replica.sendMessage(held.replica.findStoreID(held.followerID), held.followerID, held.message)
}

func (core *Core) sendDueAppends() {
	core.heldAppends = slices.DeleteFunc(core.heldAppends, func(held *heldAppend) bool {
		if held.replica.replication.held != held || !held.replica.isActive() {
			return true
		}
		if held.periodCount++; held.periodCount < maxHeldPeriodCount && held.replica.log.Record.CommitIndex >= held.dueIndex {
			held.dueIndex = held.getLastIndex()
			return false
		}
		held.sendAppend()
		return true
	})
}
