package sqlexec

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/gateway/namedlock"
)

// The test enters the commit as a gateway does that pauses after the check in commitTransaction.
func TestStartedCommitFailsAfterNamedLockIsLost(t *testing.T) {
	harness := newHarness(t)
	ctx, store := harness.NewSession(), harness.executor.cluster.Metadata
	require.Empty(t, harness.run(ctx, "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "BEGIN", "INSERT INTO d.t VALUES (1)"))
	require.Equal(t, "[[1]]", harness.run(ctx, "SELECT GET_LOCK('job', 0)"))
	entries, _, err := store.List(ctx, "sql/named-locks/")
	require.NoError(t, err)
	require.NoError(t, store.RevokeLease(ctx, entries[0].Lease))
	session := ctx.Session.(*Session)
	require.Eventually(t, func() bool { return session.namedLocks.CheckLease() != nil }, time.Minute, 10*time.Millisecond)
	require.ErrorIs(t, session.commitUnderNamedLocks(ctx, session.transaction), namedlock.ErrLeaseExpired)
	require.Equal(t, "[[0]]", harness.run(harness.NewSession(), "SELECT COUNT(*) FROM d.t"))
}
