package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReplacementWaitsForTableLock(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		locks, err := fixture.NewTableLocks(fixture.ctx, map[uint64]bool{fixture.orders.TableId: false})
		require.NoError(t, err)
		require.NoError(t, locks.AcquireAll(fixture.ctx))
		releaseTime := time.Now().Add(time.Minute)
		time.AfterFunc(time.Minute, locks.Release)
		replaced, err := fixture.TruncateTable(fixture.ctx, fixture.orders)
		require.NoError(t, err)
		require.False(t, time.Now().Before(releaseTime))
		require.Empty(t, replaced.Locks)
	})
}
