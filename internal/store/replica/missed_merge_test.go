package replica

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func TestSurvivorRepeatsMergeAndLaterSplit(t *testing.T) {
	for _, splitNumber := range []int{5, 10} {
		t.Run(fmt.Sprint(splitNumber), func(t *testing.T) {
			cluster := startWithRanges(t, 3, 10)
			count := cluster.incrementCounter(makeKey(10))
			left, right := cluster.findRange(makeKey(0)), cluster.findRange(makeKey(10))
			cluster.waitUntil("the right range is frozen", func() error {
				freeze := &pb.FreezeState{LeftRangeId: left.RangeId, LeftEpoch: left.Epoch, MergeId: 99}
				return AdminServer{Manager: cluster.getProcess(1).manager}.freezeRange(t.Context(), right, freeze).AsError()
			})
			parent, child := left.CloneVT(), right.CloneVT()
			parent.Span.EndKey, parent.Epoch = makeKey(splitNumber), left.Epoch+2
			child.Span.StartKey, child.Epoch, child.RangeId = makeKey(splitNumber), parent.Epoch, 1000
			cluster.acceptLoss(1, 2)
			require.Nil(t, cluster.recoverRange(3, parent, child).Error)
			require.Nil(t, cluster.recoverRange(3, child).Error)
			cluster.requireCounter(makeKey(10), count)
			cluster.requireConsistency()
		})
	}
}
