package simulation

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"rangefill/internal/cluster/txn"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/raftlog"
)

const appliedCheckInterval = 300 * time.Millisecond

// checkAppliedEntries checks Raft's safety directly, because later writes can hide a wrong entry from
// the clients. The terms of a range's applied entries never fall, whichever replicas have applied them.
func (process *storeProcess) checkAppliedEntries() {
	world := process.world
	process.services.Manager.VisitStates(func(state *pb.RangeState, _ bool) {
		rangeID, applied := state.Range.RangeId, &pb.AppliedRecord{}
		requireNoError(raftlog.ReadMessage(process.db, raftlog.MakeRecordKey(rangeID, raftlog.AppliedRecordKind), applied))
		process.checkSavedState(state)
		known := world.appliedEntries[rangeID]
		position, isKnown := slices.BinarySearchFunc(known, applied.Index, func(other *pb.AppliedRecord, index uint64) int { return cmp.Compare(other.Index, index) })
		for _, other := range known[max(position-1, 0):min(position+1, len(known))] {
			if other.Index <= applied.Index && other.Term > applied.Term || other.Index >= applied.Index && other.Term < applied.Term {
				world.reportViolation("G6: %s has applied index=%d, term=%d of range_id=%d, whose committed log has index=%d, term=%d",
					process.name, applied.Index, applied.Term, rangeID, other.Index, other.Term)
			}
		}
		if !isKnown {
			world.appliedEntries[rangeID] = slices.Insert(known, position, applied)
		}
	})
}

// checkSavedState reports a bound on reads that the replica would lose in a restart.
func (process *storeProcess) checkSavedState(state *pb.RangeState) {
	if state.MinReadTimestamp == 0 {
		return
	}
	saved := &pb.ReplicaRecord{}
	requireNoError(raftlog.ReadMessage(process.db, raftlog.MakeRecordKey(state.Range.RangeId, raftlog.ReplicaRecordKind), saved))
	if saved.GetState().GetRange() != nil && saved.State.MinReadTimestamp < state.MinReadTimestamp {
		process.world.reportViolation("G1: %s has saved min_read_timestamp=%d of range_id=%d (expected >= %d)",
			process.name, saved.State.MinReadTimestamp, state.Range.RangeId, state.MinReadTimestamp)
	}
}

// checkRanges returns nil once the directory covers the keyspace, each range accepts a write, and each
// of its replicas serves a read. Replicas with different contents are a violation.
func (world *world) checkRanges(ctx context.Context, checker *gateway, keyspaceID uint32) error {
	remainder := keys.MakeKeyspaceSpan(keyspaceID)
	reports, err := checker.meta.ListRanges(ctx, remainder)
	if err != nil {
		return err
	}
	err = checker.runExplicit(ctx, func(attempt *transaction) error {
		// The scan resolves the locks.
		if err := attempt.visitSpan(ctx, remainder, txn.ScanOptions{IsKeysOnly: true}, func(_, _ []byte) error { return nil }); err != nil {
			return err
		}
		for _, report := range reports {
			descriptor := report.Route.Range
			if !bytes.Equal(descriptor.Span.StartKey, remainder.StartKey) {
				break
			}
			if err := world.compareReplicas(ctx, descriptor, attempt.GetStartTimestamp()); err != nil {
				return err
			}
			requireNoError(attempt.LockEntry(descriptor.Span.StartKey))
			remainder.StartKey = descriptor.Span.EndKey
		}
		return attempt.Lock(world.makeRowKey(world.getRowIDCount()))
	})
	if err == nil && !remainder.IsEmpty() {
		return fmt.Errorf("the directory has a hole at key %x", remainder.StartKey)
	}
	return err
}

func (world *world) compareReplicas(ctx context.Context, descriptor *pb.RangeDescriptor, timestamp uint64) error {
	const replicaCount = 3
	if len(descriptor.Replicas) < replicaCount {
		return fmt.Errorf("the range {%v} is under-replicated", descriptor)
	}
	var first *pb.RangeChecksum
	for _, member := range descriptor.Replicas {
		if world.config.HasDeadStore && world.client.meta.FindStore(member.StoreId).GetName() == world.stores[len(world.stores)-1].name {
			continue
		}
		response, err := world.client.transport.ChecksumRanges(ctx, member.StoreId, &pb.ChecksumRangesRequest{
			TrimsTuples: true,
			Spans:       []*pb.RangeSpan{{Header: descriptor.MakeHeader(), Span: descriptor.Span}}, Timestamp: timestamp,
		})
		if err == nil {
			err = response.Checksums[0].Error.AsError()
		}
		if err == nil && len(response.Checksums[0].Locks) > 0 {
			err = errors.New("a key is locked")
		}
		if err != nil {
			return fmt.Errorf("read {%v} on store_id=%d: %w", descriptor, member.StoreId, err)
		}
		if checksum := response.Checksums[0]; first == nil {
			first = checksum
		} else if !proto.Equal(checksum, first) {
			world.reportViolation("G6: range_id=%d has {%v} on store_id=%d, but {%v} on another replica", descriptor.RangeId, checksum, member.StoreId, first)
		}
	}
	return nil
}

// countCompactedReplicas counts the table's replicas that have a base file without a bulk load.
func (world *world) countCompactedReplicas() {
	for _, machine := range world.stores {
		if serving := machine.findServingProcess(); serving != nil && !world.config.IsBulkLoaded {
			serving.services.Manager.VisitStates(func(state *pb.RangeState, _ bool) {
				if keys.GetKeyspaceID(state.Range.Span.StartKey) == world.table.KeyspaceId &&
					slices.ContainsFunc(state.Segments, func(segment *pb.Segment) bool { return segment.File != nil }) {
					world.statistics.CompactedReplicaCount++
				}
			})
		}
	}
}
