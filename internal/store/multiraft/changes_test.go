package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

func TestRemovedFrozenReplicaStaysOnlyUntilItsMergeHasEnded(t *testing.T) {
	for name, test := range map[string]struct {
		mergeID   uint64
		leftMerge *pb.MergeState
		isKept    bool
	}{
		"the left replica has not applied the start": {initialIndex + 1, nil, true},
		"the merge is open":                          {initialIndex, &pb.MergeState{MergeId: initialIndex}, true},
		"the merge was aborted":                      {initialIndex, nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			store, left, right := newCluster(t, 3).getStore(1), makeDescriptor(3), makeDescriptor(3)
			splitKey := keys.MakeSuccessor(left.Span.StartKey)
			left.Span.EndKey, right.Span.StartKey, right.RangeId = splitKey, splitKey, 2
			store.writeReplica(left, nil, 0)
			store.applied.Merge = test.leftMerge
			store.startStore(RestartProof{IsHistoryComplete: true})
			frozen := store.core.writeNewReplica(&pb.RangeState{Range: right}, 0)
			store.core.registerReplica(frozen)
			frozen.applied.Freeze = &pb.FreezeState{LeftRangeId: left.RangeId, LeftEpoch: left.Epoch, MergeId: test.mergeID}
			moved := right.CloneVT()
			moved.Epoch, moved.Replicas = right.Epoch+2, moved.Replicas[1:]
			frozen.collectAsGarbage(moved, nil)
			require.Equal(t, test.isKept, store.core.FindReplica(right.RangeId) != nil)
		})
	}
}
