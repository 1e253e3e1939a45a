package replica

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/rpc/pb"
)

// A replica with a damaged file asks its peers for a snapshot, which replaces it in place. It keeps
// its log and its vote, and discards nothing until a complete snapshot has arrived. Meanwhile it
// applies no entries as a follower, so that the snapshot is not older than its own state.
const (
	// repairTimeoutTicks ends an attempt, in case no peer is intact. The next failed read starts another.
	repairTimeoutTicks  = 600
	repairIntervalTicks = 10
)

// ErrDamaged is wrapped by the errors of a StateMachine that another replica's data would not cause.
var ErrDamaged = errors.New("the replica's data is damaged")

// ReportDamage implements Ranges.
func (manager *Manager) ReportDamage(rangeID uint64, file *pb.FileReference) {
	manager.events.postEvents(func() {
		replica := manager.replicas[rangeID]
		if replica != nil && slices.ContainsFunc(replica.applied.state.Segments, func(segment *pb.Segment) bool { return segment.File.GetName() == file.Name }) {
			replica.startRepair(fmt.Errorf("%w: file name=%s", ErrDamaged, file.Name))
		}
	})
}

func (replica *replica) isDamaged() bool {
	return replica.repairEndTick != 0
}

func (replica *replica) startRepair(cause error) {
	if replica.isDamaged() || !replica.isActive() {
		return
	}
	replica.manager.config.Logger.Warn("replacing a damaged replica by a snapshot", slog.Uint64("range_id", replica.rangeID), slog.Any("error", cause))
	rangeEventCounter.WithLabelValues("repair_started").Inc()
	replica.repairEndTick = replica.manager.tick + repairTimeoutTicks
	replica.wakeUp()
}

// blockApply puts back the entries that could not be applied to damaged data.
func (replica *replica) blockApply(entries []*raftpb.Entry, proposals []*request, cause error) {
	for _, pending := range proposals {
		if pending != nil {
			pending.rejectRequest(makeUnknownOutcomeError(cause))
		}
	}
	replica.committedEntries, replica.isApplyBlocked = slices.Concat(entries, replica.committedEntries), true
	replica.startRepair(cause)
	replica.markIdle()
}

func (replica *replica) isApplyPausedForRepair() bool {
	return replica.isDamaged() && (replica.isApplyBlocked || !replica.isLeader.Load())
}

// tickRepair hands over the leadership, and then asks the other members in turn for a snapshot.
func (replica *replica) tickRepair() {
	if !replica.isDamaged() {
		return
	}
	remainingTicks := replica.repairEndTick - min(replica.manager.tick, replica.repairEndTick)
	members := replica.getDescriptor().Replicas
	member := members[remainingTicks/repairIntervalTicks%uint64(len(members))]
	switch {
	case remainingTicks == 0:
		replica.repairEndTick, replica.isApplyBlocked = 0, false
	case (remainingTicks+1)%repairIntervalTicks != 0:
	case replica.isLeader.Load():
		if successor := replica.chooseSuccessor(); successor != nil {
			replica.startTransfer(successor)
		}
	case member.ReplicaId != replica.replicaID:
		replica.sendMessage(member.StoreId, member.ReplicaId, &pb.RaftMessage{Kind: kindSnapshotRequest})
	}
}
