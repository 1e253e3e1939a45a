package replica

import (
	"context"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/multiraft"
	"rangefill/internal/store/timestampcache"
)

// ViewOpener opens a view for a read that has been admitted. It does not block.
type ViewOpener func() (*View, error)

// DescribeLeaderships implements Ranges.
func (manager *Manager) DescribeLeaderships(ctx context.Context, headers []*pb.RangeHeader) ([]*pb.Leadership, error) {
	return callLoop(ctx, manager, func(finish func([]*pb.Leadership)) {
		leaderships := make([]*pb.Leadership, len(headers))
		for index, header := range headers {
			leaderships[index] = manager.describeLeadership(header)
		}
		finish(leaderships)
	})
}

func (manager *Manager) describeLeadership(header *pb.RangeHeader) *pb.Leadership {
	if replica := manager.registry.FindReplica(header.GetRangeId()); replica != nil {
		return replica.DescribeLeadership(header.Epoch, header.PeerStoreId)
	}
	return nil
}

// AdmitConfirmedReads implements Ranges.
func (manager *Manager) AdmitConfirmedReads(ctx context.Context, spans []*pb.RangeSpan, scope timestampcache.Scope) ([]ViewOpener, error) {
	if manager.status.IsDiskStalled.Load() {
		return nil, manager.registry.MakeStallError()
	}
	return callLoop(ctx, manager, func(finish func([]ViewOpener)) {
		openers := make([]ViewOpener, len(spans))
		for index, span := range spans {
			replica := manager.registry.FindReplica(span.Header.GetRangeId())
			if replica != nil && span.Confirmation != nil && replica.AdmitConfirmedRead(span.Header.Epoch, span.Confirmation, scope) {
				openers[index] = func() (*View, error) {
					read := makeRead(span.Header, ReadFromLeader, scope)
					read.manager, read.replica = manager, replica
					return read.openView(multiraft.Result{})
				}
			}
		}
		finish(openers)
	})
}
