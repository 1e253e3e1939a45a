package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/membership"
	"rangefill/internal/store/multiraft"
	"rangefill/internal/store/timestampcache"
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

// snapshotStreams moves the bytes of snapshots. Its slots bound their memory and disk traffic.
type snapshotStreams struct {
	manager                      *Manager
	outgoingSlots, incomingSlots *concurrency.Semaphore
	backoff                      *snapshotBackoff
}

func makeSnapshotStreams(manager *Manager) snapshotStreams {
	return snapshotStreams{
		manager:       manager,
		backoff:       &snapshotBackoff{retryUptimes: map[*pb.Segment]time.Duration{}},
		outgoingSlots: concurrency.NewSemaphore(manager.runtime, maxOutgoingSnapshotCount),
		incomingSlots: concurrency.NewSemaphore(manager.runtime, maxIncomingSnapshotCount),
	}
}

// sendSnapshot returns the index up to which the target durably has the range.
func (streams *snapshotStreams) sendSnapshot(ctx context.Context, replica *multiraft.Replica, target *pb.Replica, isNeededForQuorum bool) (uint64, error) {
	manager := streams.manager
	if err := streams.outgoingSlots.Acquire(ctx); err != nil {
		return 0, err
	}
	defer streams.outgoingSlots.Release()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	idleTimeout := snapshotIdleTicks * manager.config.TickInterval
	idleTimer := manager.runtime.AfterFunc(idleTimeout, cancel)
	defer idleTimer.Stop()
	stream, err := manager.config.Transport.OpenSnapshotStream(ctx, target.StoreId)
	if err != nil {
		return 0, err
	}
	view, applied, rejection := manager.openView(replica)
	if rejection != nil {
		return 0, rejection
	}
	defer view.Close()
	sendChunk := func(chunk *pb.SnapshotChunk) error {
		idleTimer.Reset(idleTimeout)
		snapshotBytesCounter.Add(float64(len(chunk.SegmentData) + len(chunk.Pairs)))
		return sendSnapshotChunk(stream, chunk)
	}
	exchangeChunk := func(chunk *pb.SnapshotChunk) (isComplete bool, err error) {
		if err := sendChunk(chunk); err != nil {
			return false, err
		}
		response, err := stream.Recv()
		return response.GetIsComplete(), errors.Join(err, response.GetError().AsError())
	}
	isComplete, err := exchangeChunk(&pb.SnapshotChunk{Header: &pb.SnapshotHeader{
		ToStoreId: target.StoreId, ToReplicaId: target.ReplicaId, Index: applied.Index, Term: applied.Term, Record: applied.MakeRecord(),
		IsNeededForQuorum: isNeededForQuorum,
	}})
	if isComplete || err != nil {
		return applied.Index, err
	}
	if !membership.IsVoter(applied.State.Range, target.ReplicaId) {
		if err := streams.confirmLearnerRole(ctx, replica, target); err != nil {
			return 0, err
		}
	}
	if err := streams.sendSnapshotBody(view, sendChunk); err != nil {
		return 0, err
	}
	if isComplete, err = exchangeChunk(&pb.SnapshotChunk{IsLast: true}); err == nil && !isComplete {
		err = fmt.Errorf("store_id=%d did not confirm the snapshot", target.StoreId)
	}
	return applied.Index, err
}

// sendSnapshotChunk returns the reason for which the receiver has ended the stream. Send only returns io.EOF then.
func sendSnapshotChunk(stream SnapshotSender, chunk *pb.SnapshotChunk) error {
	sendError := stream.Send(chunk)
	if !errors.Is(sendError, io.EOF) {
		return sendError
	}
	response, err := stream.Recv()
	return cmp.Or(err, response.GetError().AsError(), sendError)
}

// confirmLearnerRole fails if target has been promoted before its process accepted the header. A learner
// skips recovery, so an outdated snapshot would let a voter that an old disk has lost vote with an empty log.
func (streams *snapshotStreams) confirmLearnerRole(ctx context.Context, replica *multiraft.Replica, target *pb.Replica) error {
	read := makeRead(replica.GetPublishedState().State.Range.MakeHeader(), ReadFromAnyReplica, timestampcache.Scope{})
	if rejection := streams.manager.runRequest(ctx, replica.RangeID, read).Rejection; rejection != nil {
		return rejection
	}
	if membership.IsVoter(read.replica.GetPublishedState().State.Range, target.ReplicaId) {
		return fmt.Errorf("replica_id=%d of range_id=%d is no longer a learner", target.ReplicaId, replica.RangeID)
	}
	return nil
}

func (streams *snapshotStreams) sendSnapshotBody(view *View, sendChunk func(*pb.SnapshotChunk) error) error {
	startUptime := streams.manager.runtime.GetUptime()
	if err := streams.backoff.checkSegments(view.State.Segments, startUptime); err != nil {
		return err
	}
	for _, segment := range view.State.Segments {
		if segment.File == nil {
			continue
		}
		data, err := streams.manager.config.StateMachine.ExportSegment(segment)
		if errors.Is(err, ErrDamaged) {
			streams.backoff.recordFailure(segment, startUptime, streams.manager.runtime.GetUptime())
		}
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
	for spanIndex, physicalSpan := range streams.manager.config.StateMachine.GetPhysicalSpans(view.State.Range.Span) {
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
