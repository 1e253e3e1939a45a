package replica

import (
	"context"

	"rangefill/internal/rpc/pb"
)

// FindSettledReplicas implements Ranges.
func (manager *Manager) FindSettledReplicas(ctx context.Context, headers []*pb.RangeHeader) ([]bool, error) {
	return callLoop(ctx, manager, func(finish func([]bool)) {
		areSettled := make([]bool, len(headers))
		for index, header := range headers {
			replica := manager.findReplica(header.GetRangeId())
			areSettled[index] = replica != nil && replica.getDescriptor().Epoch == header.Epoch && replica.isSettled()
		}
		finish(areSettled)
	})
}

// isSettled reports whether the replica has applied every entry that it has ever acknowledged. A
// replica that may campaign has forgotten none.
func (replica *replica) isSettled() bool {
	return replica.isActive() && replica.canCampaign() && !replica.hasUnfinishedChange() && replica.applied.index == replica.log.Record.LastIndex
}
