package replica

// A snapshot is a copy of applied, hence committed, state. It is valid whoever sends it and in
// whatever term, so it bypasses Raft. That lets a candidate restore the replica whose vote it needs.

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/keys"
	"rangefill/internal/rpc/pb"
)

const (
	maxOutgoingSnapshotCount = 4
	maxIncomingSnapshotCount = 12
	snapshotChunkBytes       = 256 << 10
	// snapshotIdleTicks is the time without progress after which a snapshot is abandoned.
	snapshotIdleTicks = 300
	// snapshotRetryTicks separates the attempts to send a snapshot to one replica.
	snapshotRetryTicks = 2
)

// SnapshotSender is the sending end of a snapshot stream. Send must not retain the chunk.
type SnapshotSender interface {
	Send(chunk *pb.SnapshotChunk) error
	Recv() (*pb.SnapshotResponse, error)
}

type outgoingSnapshot struct {
	storeID uint64
	cancel  context.CancelFunc
}

// startSnapshot sends the applied state to a member unless that is already under way.
func (replica *replica) startSnapshot(target *pb.Replica) {
	manager := replica.manager
	if replica.snapshots[target.ReplicaId] != nil || !manager.isStoreAlive(target.StoreId) {
		return
	}
	if replica.snapshots == nil {
		replica.snapshots = map[uint64]*outgoingSnapshot{}
	}
	ctx, cancel := context.WithCancel(manager.lifetime)
	replica.snapshots[target.ReplicaId] = &outgoingSnapshot{storeID: target.StoreId, cancel: cancel}
	replica.wakeUp()
	manager.tasks.Go(func() {
		defer cancel()
		index, err := replica.sendSnapshot(ctx, target)
		if err != nil {
			manager.config.Logger.Debug("snapshot failed", slog.Uint64("range_id", replica.rangeID),
				slog.Uint64("peer_store_id", target.StoreId), slog.Any("error", err))
			manager.sleepTicks(ctx, snapshotRetryTicks)
		}
		manager.events.postEvents(func() { replica.finishSnapshot(target, index, err) })
	})
}

func (replica *replica) finishSnapshot(target *pb.Replica, index uint64, err error) {
	if delete(replica.snapshots, target.ReplicaId); len(replica.snapshots) == 0 {
		replica.snapshots = nil
	}
	if !replica.isActive() {
		return
	}
	replica.markDirty()
	if errors.Is(err, ErrDamaged) {
		replica.startRepair(err)
	}
	if err != nil {
		replica.snapshotFailureCount++
		replica.quiescedIndex = 0 // The next announcement makes the target ask again.
		if replica.snapshotError, _ = errors.AsType[*pb.Error](err); replica.snapshotError == nil {
			replica.snapshotError = replica.manager.makeUnavailableError(err)
		}
		return
	}
	if replica.processRaftOutput(); replica.isLeader.Load() {
		replica.isProbingFollower, replica.quiescedIndex = true, 0
		replica.stepMessage(&raftpb.Message{
			Type: raftpb.MsgAppResp.Enum(), From: &target.ReplicaId, Term: new(replica.log.Record.Term), Index: &index,
		})
	}
}

func (replica *replica) cancelSnapshotsToDeadStores() {
	for _, snapshot := range replica.snapshots {
		target := replica.manager.getPeer(snapshot.storeID)
		replica.manager.expectReply(target)
		if target.isDead {
			snapshot.cancel()
		}
	}
}

// sendSnapshot returns the index up to which the target durably has the range.
func (replica *replica) sendSnapshot(ctx context.Context, target *pb.Replica) (uint64, error) {
	manager := replica.manager
	select {
	case manager.outgoingSnapshotSlots <- struct{}{}:
		defer func() { <-manager.outgoingSnapshotSlots }()
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	idleTimeout := snapshotIdleTicks * manager.config.TickInterval
	idleTimer := time.AfterFunc(idleTimeout, cancel)
	defer idleTimer.Stop()
	stream, err := manager.config.Transport.OpenSnapshotStream(ctx, target.StoreId)
	if err != nil {
		return 0, err
	}
	view, applied, rejection := replica.openView()
	if rejection != nil {
		return 0, rejection
	}
	defer view.Close()
	sendChunk := func(chunk *pb.SnapshotChunk) error {
		idleTimer.Reset(idleTimeout)
		snapshotBytesCounter.Add(float64(len(chunk.SegmentData) + len(chunk.Pairs)))
		return stream.Send(chunk)
	}
	exchangeChunk := func(chunk *pb.SnapshotChunk) (isComplete bool, err error) {
		if err := sendChunk(chunk); err != nil {
			return false, err
		}
		response, err := stream.Recv()
		return response.GetIsComplete(), errors.Join(err, response.GetError().AsError())
	}
	isComplete, err := exchangeChunk(&pb.SnapshotChunk{Header: &pb.SnapshotHeader{
		ToStoreId: target.StoreId, ToReplicaId: target.ReplicaId, Index: applied.index, Term: applied.term, Record: applied.makeRecord(),
	}})
	if isComplete || err != nil {
		return applied.index, err
	}
	if err := manager.sendSnapshotBody(view, sendChunk); err != nil {
		return 0, err
	}
	if isComplete, err = exchangeChunk(&pb.SnapshotChunk{IsLast: true}); err == nil && !isComplete {
		err = fmt.Errorf("store_id=%d did not confirm the snapshot", target.StoreId)
	}
	return applied.index, err
}

func (manager *Manager) sendSnapshotBody(view *View, sendChunk func(*pb.SnapshotChunk) error) error {
	for _, segment := range view.State.Segments {
		if segment.File == nil {
			continue
		}
		data, err := manager.config.StateMachine.ExportSegment(segment)
		for isSegmentEnd := false; !isSegmentEnd && err == nil; {
			length := min(len(data), snapshotChunkBytes)
			isSegmentEnd = length == len(data)
			err = sendChunk(&pb.SnapshotChunk{SegmentData: data[:length], IsSegmentEnd: isSegmentEnd})
			data = data[length:]
		}
		if err != nil {
			return err
		}
	}
	var pairs []byte
	for spanIndex, physicalSpan := range manager.config.StateMachine.GetPhysicalSpans(view.State.Range.Span) {
		flushPairs := func() error {
			chunk := &pb.SnapshotChunk{Pairs: pairs, PhysicalSpanIndex: uint32(spanIndex)}
			pairs = pairs[:0]
			return sendChunk(chunk)
		}
		err := visitPairs(view.Reader, physicalSpan, func(key, value []byte) error {
			if pairs = keys.AppendField(keys.AppendField(pairs, key), value); len(pairs) >= snapshotChunkBytes {
				return flushPairs()
			}
			return nil
		})
		if err == nil && len(pairs) > 0 {
			err = flushPairs()
		}
		if err != nil {
			return err
		}
	}
	return nil
}
