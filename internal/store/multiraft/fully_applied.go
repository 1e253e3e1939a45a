package multiraft

import "rangefill/internal/store/timestampcache"

// ProbeFullyApplied returns nil unless the replica is a voter at epoch, is in no range change, and has applied every entry that it has
// ever acknowledged. A replica that may campaign has forgotten none. A leader then refuses the later commits that would change scope.
//
// The result has one start sequence per member. The replica accepts no more entries from an earlier process of that member's store.
// See journal/lock-probes.md.
func (replica *Replica) ProbeFullyApplied(epoch uint64, scope timestampcache.Scope) (startSequences []uint64) {
	descriptor := replica.getDescriptor()
	if !replica.isActive() || descriptor.Epoch != epoch {
		return nil
	}
	replica.processRaftOutput()
	if !replica.election.canCampaign() || replica.changes.hasUnfinishedChange() || replica.applied.Index != replica.log.Record.LastIndex {
		return nil
	}
	replica.requests.recordRead(replica.log.Record.Term, scope)
	startSequences = make([]uint64, len(descriptor.Replicas))
	for index, member := range descriptor.Replicas {
		startSequences[index] = replica.core.peers.startSequences[member.StoreId]
	}
	return startSequences
}
