package multiraft

import (
	"bytes"
	"log/slog"
	"math"
	"slices"
	"sort"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/raftlog"
	"rangefill/internal/store/rangestate"
)

// The descriptor that replaces or removes a replica covers only the start of its span if the replica has missed
// a split. The other keys may have no better copy, so their data stays in place as a retained span, which no
// replica overlaps and only the rebuild of a peer reads. Each part stays until a snapshot overwrites it, its range has left
// this store, or its keyspace is dropped. See journal/bugs/split-child-without-copy.md.

// maxRetainedLookupCount limits the lookups of one audit.
const maxRetainedLookupCount = 16

// ListRetainedSpans returns all retained spans in key order. The result is immutable.
func (registry *Registry) ListRetainedSpans() []*pb.RetainedSpan {
	registry.mutex.RLock()
	defer registry.mutex.RUnlock()
	return registry.retainedSpans
}

// findRetainedSpans returns the retained spans that overlap span, and the index of the first.
func (registry *Registry) findRetainedSpans(span *pb.Span) (overlapping []*pb.RetainedSpan, startIndex int) {
	all := registry.retainedSpans
	startIndex = sort.Search(len(all), func(index int) bool { return bytes.Compare(all[index].State.Range.Span.EndKey, span.StartKey) > 0 })
	endIndex := sort.Search(len(all), func(index int) bool { return bytes.Compare(all[index].State.Range.Span.StartKey, span.EndKey) >= 0 })
	return all[startIndex:endIndex], startIndex
}

// replaceRetainedSpans replaces, in memory, the retained spans that overlap span.
func (registry *Registry) replaceRetainedSpans(span *pb.Span, replacements ...*pb.RetainedSpan) {
	replaced, startIndex := registry.findRetainedSpans(span)
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	registry.retainedSpans = slices.Concat(registry.retainedSpans[:startIndex], replacements, registry.retainedSpans[startIndex+len(replaced):])
}

// OpenViewByKey is Replica.OpenView for the replica or the retained span that contains key. Without one, it does not call open.
func (core *Core) OpenViewByKey(key []byte, open func(*pb.RangeState)) {
	if replica := core.FindReplicaByKey(key); replica != nil {
		_, _ = replica.OpenView(open)
		return
	}
	retained, _ := core.findRetainedSpans(&pb.Span{StartKey: key, EndKey: keys.MakeSuccessor(key)})
	if len(retained) > 0 && !core.isBeingInstalled(retained[0].State.Range) && !core.isKeyspaceDropped(key) {
		open(retained[0].State)
	}
}

// LoadRetainedSpan adds a stored retained span.
func (core *Core) LoadRetainedSpan(retained *pb.RetainedSpan) {
	core.replaceRetainedSpans(retained.State.Range.Span, retained)
}

// splitRetainedSpan cuts retained at those of the ascending splitKeys that are inside it.
func splitRetainedSpan(retained *pb.RetainedSpan, splitKeys ...[]byte) (parts []*pb.RetainedSpan) {
	descriptors := []*pb.RangeDescriptor{retained.State.Range.CloneVT()}
	for _, key := range splitKeys {
		if left := descriptors[len(descriptors)-1]; left.Span.ContainsKey(key) && !bytes.Equal(key, left.Span.StartKey) {
			right := left.CloneVT()
			left.Span.EndKey, right.Span.StartKey = key, key
			descriptors = append(descriptors, right)
		}
	}
	for _, state := range rangestate.Split(retained.State, descriptors) {
		parts = append(parts, &pb.RetainedSpan{State: state, AppliedIndex: retained.AppliedIndex})
	}
	return parts
}

func writeRetainedSpans(writer raftlog.Writer, parts []*pb.RetainedSpan) {
	for _, part := range parts {
		requireSuccess(writeMessage(writer, raftlog.MakeRetainedSpanKey(part.State.Range.Span.StartKey), part))
	}
}

// retainKeysFrom writes and returns the retained span of the replica's keys from startKey on, if it has such keys.
func (replica *Replica) retainKeysFrom(writer raftlog.Writer, startKey []byte) []*pb.RetainedSpan {
	parts := splitRetainedSpan(&pb.RetainedSpan{State: replica.applied.State, AppliedIndex: replica.applied.Index}, startKey)[1:]
	writeRetainedSpans(writer, parts)
	return parts
}

// deleteRetainedRecords deletes the records within span through writer. It first cuts those that cross a bound of
// span in the pending batch, so that concurrent installations never change the same record.
func (core *Core) deleteRetainedRecords(writer raftlog.Writer, span *pb.Span) (deleted []*pb.RetainedSpan) {
	overlapping, _ := core.findRetainedSpans(span)
	for _, retained := range overlapping {
		if parts := splitRetainedSpan(retained, span.StartKey, span.EndKey); len(parts) > 1 {
			writeRetainedSpans(core.storage, parts)
			core.replaceRetainedSpans(retained.State.Range.Span, parts...)
		}
	}
	deleted, _ = core.findRetainedSpans(span)
	for _, retained := range deleted {
		requireSuccess(writer.Delete(raftlog.MakeRetainedSpanKey(retained.State.Range.Span.StartKey), nil))
	}
	return deleted
}

// deleteRetainedData does nothing while a snapshot overlaps span.
func (core *Core) deleteRetainedData(span *pb.Span) {
	if core.isBeingInstalled(&pb.RangeDescriptor{Span: span}) {
		return
	}
	for _, retained := range core.deleteRetainedRecords(core.storage, span) {
		requireSuccess(core.storage.ClearSpan(retained.State.Range.Span))
	}
	core.commitBatch()
	core.replaceRetainedSpans(span)
}

func (core *Core) auditRetainedSpans() {
	if core.tick%auditIntervalTicks != 0 {
		return
	}
	count := uint64(len(core.retainedSpans))
	for offset := range min(count, maxRetainedLookupCount) {
		core.driver.LookupRanges(core.retainedSpans[(core.tick/auditIntervalTicks*maxRetainedLookupCount+offset)%count].State.Range.Span)
	}
}

// ReleaseRetainedSpans takes applied descriptors, and deletes the retained data of the ranges that have left this store.
func (core *Core) ReleaseRetainedSpans(descriptors []*pb.RangeDescriptor) {
	for _, descriptor := range descriptors {
		core.recordChildDescriptor(descriptor, false)
		overlapping, _ := core.findRetainedSpans(descriptor.Span)
		for _, retained := range overlapping {
			if former := retained.State.Range; descriptor.Epoch > former.Epoch && descriptor.FindReplica(core.storeID) == nil {
				core.deleteRetainedData(former.Span.Intersect(descriptor.Span))
			}
		}
	}
}

// JoinRetainedSpans returns the retained data of a range, with the lowest applied index of its parts, or nil if a key is missing.
func (core *Core) JoinRetainedSpans(descriptor *pb.RangeDescriptor) *pb.RetainedSpan {
	joined, nextKey := &pb.RetainedSpan{State: &pb.RangeState{}, AppliedIndex: math.MaxUint64}, descriptor.Span.StartKey
	overlapping, _ := core.findRetainedSpans(descriptor.Span)
	for _, retained := range overlapping {
		if !retained.State.Range.Span.ContainsKey(nextKey) {
			break
		}
		joined.State = rangestate.Merge(joined.State, rangestate.Split(retained.State, []*pb.RangeDescriptor{descriptor})[0], descriptor)
		joined.AppliedIndex, nextKey = min(joined.AppliedIndex, retained.AppliedIndex), retained.State.Range.Span.EndKey
	}
	if descriptor.Span.ContainsKey(nextKey) {
		return nil
	}
	return joined
}

// RestoreRetainedSpans makes this store the only voter of a range that has no surviving replica, with its retained data.
func (core *Core) RestoreRetainedSpans(newest *pb.RangeDescriptor, minEpoch uint64) *pb.Error {
	joined := core.JoinRetainedSpans(&pb.RangeDescriptor{
		RangeId: newest.RangeId, Span: newest.Span, Epoch: max(newest.Epoch, minEpoch) + recoveryMargin, NextReplicaId: max(newest.NextReplicaId, minEpoch) + recoveryMargin,
		Replicas: []*pb.Replica{{StoreId: core.storeID, ReplicaId: newest.NextReplicaId}},
	})
	overlapping, _ := core.findRetainedSpans(newest.Span)
	isOutdated := slices.ContainsFunc(overlapping, func(retained *pb.RetainedSpan) bool { return retained.State.Range.Epoch >= newest.Epoch })
	if joined == nil || isOutdated || core.isBeingInstalled(newest) || core.isKeyspaceDropped(newest.Span.StartKey) {
		return core.MakeMissingRangeError(newest.RangeId)
	}
	core.config.Logger.Warn("continuing a range from the data that the store had before its split", slog.Uint64("range_id", newest.RangeId))
	core.deleteRetainedRecords(core.storage, newest.Span)
	restored := core.writeNewReplica(joined.State, newest.NextReplicaId)
	core.commitBatch()
	core.replaceRetainedSpans(newest.Span)
	core.registerReplica(restored)
	restored.election.forgetLeader()
	core.driver.ReportReplica(restored, true)
	rangeEventCounter.WithLabelValues("recovered_from_survivor").Inc()
	return nil
}
