package multiraft

import (
	"bytes"
	"slices"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/membership"
	"rangefill/internal/store/raftcommand"
)

// checkAdminCommand decides from replicated state alone, so all replicas agree.
func checkAdminCommand(applied *AppliedState, command *pb.RaftCommand) *pb.Error {
	descriptor := applied.State.Range
	if raftcommand.IsMergeDecision(command) {
		return checkMergeDecision(applied, command)
	}
	if rejection := CheckExactEpoch(descriptor, command.Epoch); rejection != nil {
		return rejection
	}
	isRepeatedFreeze := applied.Freeze != nil && applied.Freeze.EqualVT(command.GetFreeze())
	switch {
	case command.GetUnfreeze() != nil || isRepeatedFreeze:
		return nil
	case applied.Merge != nil || applied.Freeze != nil:
		return MakeBusyError(descriptor.RangeId)
	case command.GetChangeReplicas() != nil:
		return nil
	case membership.IsMoving(descriptor):
		return MakeBusyError(descriptor.RangeId)
	case command.GetSplit() != nil:
		return checkSplit(descriptor, command.GetSplit())
	case command.GetBeginMerge() != nil:
		return CheckMergeable(descriptor, command.GetBeginMerge())
	default:
		return nil
	}
}

func checkMergeDecision(applied *AppliedState, command *pb.RaftCommand) *pb.Error {
	merge := applied.Merge
	if merge != nil && (command.GetAbortMerge() == merge.MergeId ||
		command.GetCommitMerge() == merge.MergeId && !merge.IsAborted || command.GetEndMerge() == merge.MergeId && merge.IsAborted) {
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "range_id=%d: the merge has already been decided", applied.State.Range.RangeId)
}

func checkSplit(descriptor *pb.RangeDescriptor, split *pb.SplitRequest) *pb.Error {
	if len(split.SplitKeys) == 0 || len(split.SplitKeys) != len(split.NewRangeIds) {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "split of range_id=%d has %d keys for %d new ranges",
			descriptor.RangeId, len(split.SplitKeys), len(split.NewRangeIds))
	}
	previousKey := descriptor.Span.StartKey
	for _, key := range split.SplitKeys {
		if bytes.Compare(key, previousKey) <= 0 || !descriptor.Span.ContainsKey(key) {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "split key %x is out of order or not inside %s", key, descriptor.Span.FormatHex())
		}
		previousKey = key
	}
	return nil
}

// CheckMergeable rejects two ranges unless they are adjacent and on the same stores.
func CheckMergeable(left, right *pb.RangeDescriptor) *pb.Error {
	if !bytes.Equal(left.Span.EndKey, right.Span.StartKey) || keys.GetKeyspaceID(left.Span.StartKey) != keys.GetKeyspaceID(right.Span.StartKey) {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "spans %s and %s are not adjacent in one keyspace", left.Span.FormatHex(), right.Span.FormatHex())
	}
	if membership.IsMoving(right) {
		return MakeBusyError(right.RangeId)
	}
	if leftStores, rightStores := membership.ListFinalVoterStores(left), membership.ListFinalVoterStores(right); !slices.Equal(leftStores, rightStores) {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "range_id=%d is on stores %v but range_id=%d is on %v",
			left.RangeId, leftStores, right.RangeId, rightStores)
	}
	return nil
}
