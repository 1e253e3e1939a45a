package owner

import (
	"bytes"
	"context"
	"slices"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/rpc/pb"
)

// MakeSubtasks cuts span at every stride-th of the ascending cutKeys that lie inside it.
func MakeSubtasks(kind pb.SubtaskKind, span *pb.Span, cutKeys [][]byte, stride int) (subtasks []*pb.Subtask) {
	cutKeys = SelectInteriorKeys(cutKeys, span)
	for position, startKey := stride-1, span.StartKey; bytes.Compare(startKey, span.EndKey) < 0; position += stride {
		endKey := span.EndKey
		if position < len(cutKeys) {
			endKey = cutKeys[position]
		}
		subtasks = append(subtasks, &pb.Subtask{Kind: kind, Span: &pb.Span{StartKey: startKey, EndKey: endKey}})
		startKey = endKey
	}
	return subtasks
}

// SelectInteriorKeys returns the ascending keys that are in span and above its start.
func SelectInteriorKeys(sortedKeys [][]byte, span *pb.Span) [][]byte {
	first, _ := slices.BinarySearchFunc(sortedKeys, keys.MakeSuccessor(span.StartKey), bytes.Compare)
	end, _ := slices.BinarySearchFunc(sortedKeys, span.EndKey, bytes.Compare)
	return sortedKeys[first:max(first, end)]
}

// AddSubtasks stores the subtasks and their inputs, and activates them in one transaction with the job's update.
func (driver *Driver) AddSubtasks(ctx context.Context, subtasks []*pb.Subtask, update func(next *pb.Job), inputs ...metakv.Operation) error {
	lastPage, err := driver.WritePages(ctx, append(driver.numberSubtasks(subtasks), inputs...))
	if err != nil {
		return err
	}
	next := driver.Job.CloneVT()
	next.SubtaskCount += uint64(len(subtasks))
	update(next)
	return driver.WriteJob(ctx, next, nil, lastPage...)
}

// numberSubtasks gives new subtasks the next ids and returns the operations that store them.
func (driver *Driver) numberSubtasks(subtasks []*pb.Subtask) (operations []metakv.Operation) {
	for position, subtask := range subtasks {
		operations = append(operations, queue.PutNewSubtask(driver.JobID, driver.Job.SubtaskCount+uint64(position)+1, subtask))
	}
	return operations
}

// CheckTiling fails unless the checkpoints of the kind cover every key of the keyspaces exactly once.
func CheckTiling(subtasks []queue.Subtask, kind pb.SubtaskKind, keyspaceIDs []uint32) error {
	var spans []*pb.Span
	for _, subtask := range subtasks {
		if subtask.Record.Kind == kind {
			spans = append(spans, &pb.Span{StartKey: subtask.Record.Span.StartKey, EndKey: subtask.Record.NextKey})
		}
	}
	slices.SortFunc(spans, func(left, right *pb.Span) int { return bytes.Compare(left.StartKey, right.StartKey) })
	for _, keyspaceID := range keyspaceIDs {
		keyspace := keys.MakeKeyspaceSpan(keyspaceID)
		nextKey := keyspace.StartKey
		for _, span := range spans {
			if !keyspace.ContainsKey(span.StartKey) {
				continue
			}
			if !bytes.Equal(span.StartKey, nextKey) {
				break
			}
			nextKey = span.EndKey
		}
		if !bytes.Equal(nextKey, keyspace.EndKey) {
			return pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_INTERNAL,
				"the %s checkpoints of keyspace %d have a gap or an overlap at key %x", queue.FormatKind(kind), keyspaceID, nextKey)
		}
	}
	return nil
}
