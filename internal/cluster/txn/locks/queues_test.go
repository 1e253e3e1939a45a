package locks

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"rangefill/internal/platform/concurrency"
)

func TestWaiterBehindStalledHolderBeginsWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queues, plan, waitCount := NewQueues(concurrency.System), RetryPlan{RowKeys: [][]byte{[]byte("row")}}, 0
		for _, expectedCount := range []int{0, 0, 1} {
			ctx, cancel := context.WithTimeout(t.Context(), minStalledWait)
			_, _ = queues.acquireKey(concurrency.WithWaitHandler(ctx, func() func() { return func() { waitCount++ } }), plan)
			cancel()
			require.Equal(t, expectedCount, waitCount)
		}
	})
}
