package multiraft

import "slices"

// IsPeerRemovalLossless reports whether no replica waits for the dead store, and none would after a power loss.
func (core *Core) IsPeerRemovalLossless(storeID uint64) bool {
	if slices.Contains(core.Status.RecoveryReport.Load().AwaitedStoreIDs, storeID) {
		return false
	}
	return core.peers.isStoreLossAccepted(storeID) || slices.Contains(core.lastFenceAnnouncement.storeIDs, storeID) ||
		!slices.ContainsFunc(core.ListReplicas(), func(replica *Replica) bool { return replica.getDescriptor().FindReplica(storeID) != nil })
}
