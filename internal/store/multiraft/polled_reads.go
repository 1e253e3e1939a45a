package multiraft

import (
	"maps"
	"slices"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/timestampcache"
)

// PolledLeadership is one replica's part of the confirmation of a read by a quorum.
type PolledLeadership struct {
	Descriptor          *pb.RangeDescriptor
	Term, LeaderStoreID uint64
	// ReadIndex is what a leader must have applied before it serves the read.
	ReadIndex uint64
}

// PollLeadership is DescribeLeadership for a client that finds the quorum itself, and leaves the group quiescent.
// A leader records the read, as in startTentativeRead. It returns false unless the replica knows its leader.
func (replica *Replica) PollLeadership(scope timestampcache.Scope) (polled PolledLeadership, isKnown bool) {
	if !replica.isActive() || replica.recovery.isRecovering {
		return polled, false
	}
	replica.processRaftOutput()
	polled = PolledLeadership{Descriptor: replica.getDescriptor(), Term: replica.log.Record.Term}
	if replica.IsLeader() {
		polled.LeaderStoreID, polled.ReadIndex = replica.core.storeID, replica.requests.recordLeaderRead(scope)
		return polled, true
	}
	polled.LeaderStoreID = replica.findStoreID(replica.election.leaderID)
	return polled, polled.LeaderStoreID != 0 && polled.LeaderStoreID != replica.core.storeID
}

// ListStartSequences returns the stores whose loss is not accepted, ascending, and the start sequence of the newest known process of each.
func (core *Core) ListStartSequences() (storeIDs, startSequences []uint64) {
	storeIDs = slices.DeleteFunc(slices.Sorted(maps.Keys(core.peers.startSequences)), core.peers.isStoreLossAccepted)
	for _, storeID := range storeIDs {
		startSequences = append(startSequences, core.peers.startSequences[storeID])
	}
	return storeIDs, startSequences
}

// GetStartKey returns the first key of the range, which never changes. Any goroutine may call it.
func (replica *Replica) GetStartKey() []byte { return replica.startKey }
