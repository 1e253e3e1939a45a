package blockscan

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOtherStatementsReduceTheSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		countSlots := func(statementCount int) (slotCount int) {
			for range statementCount {
				CountStatement()
			}
			time.Sleep(time.Second)
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			for pool := newSlotPool(12, 4); pool.acquireSlot(ctx) > 0; {
				slotCount++
			}
			return slotCount
		}
		require.Equal(t, 12, countSlots(0))
		require.Equal(t, 4, countSlots(2*maxIdleStatementRate))
		require.Equal(t, 12, countSlots(maxIdleStatementRate/2))
	})
}
