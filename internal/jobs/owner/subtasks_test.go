package owner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/rpc/pb"
)

func TestCheckTilingRejectsGapsAndOverlaps(t *testing.T) {
	span := keys.MakeKeyspaceSpan(7)
	lowKey, highKey := append(keys.AppendPrefix(nil, 7), 1), append(keys.AppendPrefix(nil, 7), 2)
	for name, testCase := range map[string]struct {
		firstEnd, secondStart, secondEnd []byte
		isValid                          bool
	}{
		"tiling":     {lowKey, lowKey, span.EndKey, true},
		"gap":        {lowKey, highKey, span.EndKey, false},
		"overlap":    {highKey, lowKey, span.EndKey, false},
		"unfinished": {lowKey, lowKey, highKey, false},
	} {
		err := CheckTiling([]queue.Subtask{
			{Record: &pb.Subtask{Span: &pb.Span{StartKey: testCase.secondStart}, NextKey: testCase.secondEnd}},
			{Record: &pb.Subtask{Span: &pb.Span{StartKey: span.StartKey}, NextKey: testCase.firstEnd}},
		}, pb.SubtaskKind_SUBTASK_KIND_SCAN, []uint32{7})
		require.Equal(t, testCase.isValid, err == nil, name)
	}
}
