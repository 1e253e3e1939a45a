package multiraft

import (
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/timestampcache"
)

// AdmitConfirmedRead reports whether the published state is linearizable for a read that began before the follower gave
// confirmation. It is startTentativeRead for a read that need not wait, and leaves the group quiescent.
func (replica *Replica) AdmitConfirmedRead(epoch uint64, confirmation *pb.LeaderConfirmation, scope timestampcache.Scope) bool {
	replica.core.Status.WasActive.Store(true)
	leadership := replica.DescribeLeadership(epoch, confirmation.FollowerStoreId)
	if leadership == nil || !replica.IsLeader() || replica.applied.Freeze != nil || confirmation.LeaderStoreId != replica.core.storeID ||
		!leadership.EqualVT(confirmation.Leadership) && !faults.IsDisabled(faults.ScanConfirmation) {
		return false
	}
	return replica.requests.recordLeaderRead(scope) <= replica.applied.Index || faults.IsDisabled(faults.ConfirmedScanIndex)
}
