package replica

import (
	"context"
	"errors"
	"fmt"

	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/multiraft"
	"rangefill/internal/store/raftcommand"
)

// MinReserveBytes is the free space that even a snapshot for a quorum leaves to logs and flushes.
const MinReserveBytes = 16 << 20

// SnapshotReceiver is the receiving end of a snapshot stream.
type SnapshotReceiver interface {
	Send(response *pb.SnapshotResponse) error
	Recv() (*pb.SnapshotChunk, error)
}

// ReceiveSnapshot serves one snapshot stream. Nothing changes until the whole snapshot has arrived;
// then one atomic write replaces the data, the records and the log.
func (manager *Manager) ReceiveSnapshot(ctx context.Context, stream SnapshotReceiver) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	header := first.Header
	if header.GetRecord().GetState().GetRange().GetSpan().IsEmpty() {
		return errors.New("snapshot stream does not start with a header")
	}
	if err := raftcommand.CheckReplicaRecord(header.Record); err != nil {
		return fmt.Errorf("snapshot of range_id=%d: %w", header.Record.State.Range.RangeId, err)
	}
	plan, err := callLoop(ctx, manager, func(finish func(*multiraft.InstallPlan)) { finish(manager.core.PlanInstall(header)) })
	if err != nil {
		return err
	}
	response := plan.Response
	if response == nil {
		if response, err = manager.snapshots.receiveAndInstall(ctx, stream, header); err != nil {
			return err
		}
	}
	if response.IsComplete {
		if err := manager.Sync(ctx); err != nil {
			return err
		}
	}
	return stream.Send(response)
}

// IsReceivingQuorumSnapshot reports whether a snapshot is arriving that may use the free space above MinReserveBytes.
func (manager *Manager) IsReceivingQuorumSnapshot() bool {
	return manager.quorumSnapshotCount.Load() > 0
}

func (streams *snapshotStreams) receiveAndInstall(ctx context.Context, stream SnapshotReceiver, header *pb.SnapshotHeader) (*pb.SnapshotResponse, error) {
	manager := streams.manager
	if err := streams.incomingSlots.Acquire(ctx); err != nil {
		return nil, err
	}
	defer streams.incomingSlots.Release()
	if header.IsNeededForQuorum {
		manager.quorumSnapshotCount.Add(1)
		defer manager.quorumSnapshotCount.Add(-1)
	}
	if err := stream.Send(&pb.SnapshotResponse{}); err != nil {
		return nil, err
	}
	staging := newSnapshotStaging(manager, header)
	defer staging.release()
	for isLast := false; !isLast; {
		chunk, err := stream.Recv()
		if err == nil {
			isLast, err = chunk.IsLast, staging.addChunk(chunk)
		}
		if err != nil {
			return nil, err
		}
	}
	if err := errors.Join(staging.finishBody(), faults.Reach(ctx, "replica.snapshot.before_install")); err != nil {
		return nil, err
	}
	if header.IsNeededForQuorum {
		if rejection := staging.checkReserve(); rejection != nil {
			return &pb.SnapshotResponse{Error: rejection}, nil
		}
	}
	// From here on ctx is ignored: an installation that has begun must end.
	ctx = context.WithoutCancel(ctx)
	plan, err := callLoop(ctx, manager, func(finish func(*multiraft.InstallPlan)) { manager.core.BeginInstall(header, staging.records, finish) })
	if err != nil {
		return nil, err
	}
	if plan.Response != nil {
		return plan.Response, nil
	}
	if err := staging.commit(ctx); err != nil {
		manager.stopWithCause(fmt.Errorf("install snapshot of range_id=%d: %w", header.Record.State.Range.RangeId, err))
		return nil, err
	}
	_ = faults.Reach(ctx, "replica.snapshot.after_install")
	rejection := manager.runInLoop(ctx, func() *pb.Error {
		manager.core.FinishInstall(header, plan)
		return nil
	})
	return &pb.SnapshotResponse{Error: rejection, IsComplete: rejection == nil}, nil
}
