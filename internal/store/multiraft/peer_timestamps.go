package multiraft

import (
	"encoding/binary"
	"slices"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/raftlog"
)

// A store that has once started without a proof may have forgotten whole replicas, but only of ranges that existed
// while an earlier process could act. It therefore stores, per peer, a timestamp at which that peer already ignored
// those processes. A missing voter of a later range needs no recovery. See journal/bugs/proved-restart-waits-for-dead-store.md.

// In a cluster of more than maxProbedStoreCount stores, only those that already exchange messages with this one get a
// timestamp. A power loss would otherwise connect every pair of stores.
const maxProbedStoreCount = 32

// LoadPeerTimestamp adds a stored timestamp, or deletes it after a start without a proof.
func (core *Core) LoadPeerTimestamp(storeID, timestamp uint64) error {
	if !core.config.Proof.IsStateComplete {
		return core.storage.Delete(raftlog.MakePeerTimestampKey(storeID), nil)
	}
	core.peerTimestamps[storeID] = timestamp
	return nil
}

func (core *Core) requestPeerTimestamps() {
	if core.tick%auditIntervalTicks != 0 || !core.mayHaveForgotten() {
		return
	}
	var storeIDs []uint64
	for _, storeID := range core.peers.aliveInMeta {
		isContacted := len(core.peers.aliveInMeta) <= maxProbedStoreCount || core.peers.byStoreID[storeID] != nil
		if core.peerTimestamps[storeID] != 0 || !isContacted {
			continue
		}
		if target := core.peers.getPeer(storeID); target.hasSeenThisProcess {
			storeIDs = append(storeIDs, storeID)
		} else {
			core.peers.expectReply(target)
		}
	}
	if len(storeIDs) > 0 {
		core.driver.FetchPeerTimestamp(storeIDs)
	}
}

// SetPeerTimestamps reports the result of Driver.FetchPeerTimestamp. The loss of its write only repeats the request.
func (core *Core) SetPeerTimestamps(storeIDs []uint64, timestamp uint64) {
	for _, storeID := range storeIDs {
		core.peerTimestamps[storeID] = timestamp
		requireSuccess(core.storage.Set(raftlog.MakePeerTimestampKey(storeID), binary.BigEndian.AppendUint64(nil, timestamp), nil))
	}
}

// mayHaveForgottenRange reports whether an earlier process may have had a replica of a range that the store lacks.
func (core *Core) mayHaveForgottenRange(descriptor *pb.RangeDescriptor) bool {
	return core.mayHaveForgotten() && slices.ContainsFunc(descriptor.Replicas, func(member *pb.Replica) bool {
		timestamp := core.peerTimestamps[member.StoreId]
		return member.StoreId != core.storeID && (timestamp == 0 || descriptor.CreationTimestamp <= timestamp)
	})
}
