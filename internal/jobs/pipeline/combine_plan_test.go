package pipeline

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/rpc/pb"
)

func TestEarlyCombinesCoverFinishedScansOnce(t *testing.T) {
	makeSpan := func(start, end uint64) *pb.Span {
		return &pb.Span{StartKey: makeRowKey(start), EndKey: makeRowKey(end)}
	}
	plan, current := &queue.Plan{PartitionKeys: [][]byte{makeRowKey(0)}}, &owner.Snapshot{}
	// Four scans have two runs each. The second has lost a run, and the last is unfinished.
	for start := uint64(0); start < 40; start += 10 {
		current.Subtasks = append(current.Subtasks, queue.Subtask{Record: &pb.Subtask{
			Kind: pb.SubtaskKind_SUBTASK_KIND_SCAN, Span: makeSpan(start, start+10), NextKey: makeRowKey(min(start+10, 38)), Counters: &pb.JobCounters{CheckpointCount: 2},
		}})
	}
	for _, bounds := range [][2]uint64{{0, 5}, {5, 10}, {10, 15}, {20, 25}, {25, 30}, {30, 35}, {35, 38}} {
		current.Runs = append(current.Runs, queue.Run{Record: &pb.Run{Span: makeSpan(bounds[0], bounds[1])}})
	}
	require.Empty(t, planEarlyCombines(plan, current, 8))

	combines := planEarlyCombines(plan, current, 7)
	require.Len(t, combines, 2)
	require.Equal(t, []*pb.Span{makeSpan(0, 10), makeSpan(20, 30)}, []*pb.Span{combines[0].InputSpan, combines[1].InputSpan})

	for _, combine := range combines {
		combine.NextKey = combine.Span.StartKey
		current.Subtasks = append(current.Subtasks, queue.Subtask{Record: combine})
	}
	require.Empty(t, planEarlyCombines(plan, current, 7))
}

func makeRowKey(id uint64) []byte {
	return binary.BigEndian.AppendUint64(keys.AppendPrefix(nil, 1), id)
}
