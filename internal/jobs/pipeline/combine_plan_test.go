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

func TestPlanCombinesGroupsAdjacentCoarseRuns(t *testing.T) {
	// Each letter is one position: a coarse run, one that is being Combined, a fine run, an empty run, or none.
	for layout, expectedGroups := range map[string][][2]uint64{
		"ccccccc":  {{0, 3}, {3, 6}, {6, 7}},
		"cccc.cc":  {{0, 3}},
		".cccc.":   {{1, 4}},
		"fccCCCc":  {{1, 3}, {6, 7}},
		"cecfeef":  {{0, 3}},
		"CCC.ccff": nil,
	} {
		plan, current := &queue.Plan{PartitionKeys: [][]byte{makeRowKey(0)}}, &owner.Snapshot{}
		for position, letter := range layout {
			run := queue.Run{Record: &pb.Run{Span: makeRowSpan(uint64(position), uint64(position+1))}}
			switch letter {
			case '.':
				continue
			case 'f':
				run.Record.Parts = []*pb.RunPart{{}}
			case 'c', 'C':
				run.Record.Parts = []*pb.RunPart{{PartitionsPerSlice: 2}}
			}
			if current.Runs = append(current.Runs, run); letter == 'C' {
				current.Subtasks = append(current.Subtasks, queue.Subtask{Record: makeCombineSubtask(plan, []queue.Run{run})})
			}
		}
		var actualSpans, expectedSpans []*pb.Span
		for _, combine := range planCombines(plan, makeRowSpan(0, uint64(len(layout))), current, 3) {
			actualSpans = append(actualSpans, combine.InputSpan)
		}
		for _, group := range expectedGroups {
			expectedSpans = append(expectedSpans, makeRowSpan(group[0], group[1]))
		}
		require.Equal(t, expectedSpans, actualSpans, layout)
	}
}

func TestCombineWidthFallsTowardsTheEndOfTheScan(t *testing.T) {
	const runCount = 41_700
	plan, outputCount := &pb.JobPlan{MaxMergeWidth: 16 << 10}, 0
	var widths []int
	for writtenCount := 0; writtenCount < runCount; outputCount++ {
		widths = append(widths, scanForecast{writtenRunCount: writtenCount, remainingRunCount: runCount - writtenCount, claimCount: 800}.chooseCombineWidth(plan))
		writtenCount += widths[outputCount]
	}
	require.Equal(t, []int{41, 6}, []int{widths[0], widths[outputCount-1]})
	require.Less(t, outputCount, 2000)
}

func makeRowSpan(start, end uint64) *pb.Span {
	return &pb.Span{StartKey: makeRowKey(start), EndKey: makeRowKey(end)}
}

func makeRowKey(id uint64) []byte {
	return binary.BigEndian.AppendUint64(keys.AppendPrefix(nil, 1), id)
}
