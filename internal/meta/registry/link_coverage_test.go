package registry

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

func TestLossOfRecordsEndsLinkCoverage(t *testing.T) {
	ctx, store := t.Context(), metakvtest.NewMemory(concurrency.System)
	loadRegistry(t, store)
	initial, err := store.Get(ctx, metakv.LinkCoverageKey)
	require.NoError(t, err)
	require.Equal(t, metakv.EncodeNumber(0), initial.Value)
	keepsCoverage := func(change func() error) bool {
		_, err := store.Commit(ctx, nil, metakv.Put(metakv.LinkCoverageKey, metakv.EncodeNumber(0)))
		require.NoError(t, err)
		require.NoError(t, change())
		entry, err := store.Get(ctx, metakv.LinkCoverageKey)
		require.NoError(t, err)
		return entry.Exists()
	}
	require.True(t, keepsCoverage(func() error { return RecordRecovery(ctx, store, 0, false) }))
	require.False(t, keepsCoverage(func() error { return RecordRecovery(ctx, store, 1, true) }))
	require.True(t, keepsCoverage(func() error { return RecordRecovery(ctx, store, 1, true) }))
	require.False(t, keepsCoverage(func() error {
		return loadRegistry(t, store).AcceptPositions([]*pb.MetaPosition{{LeadershipId: 1, WriteCount: 1}})
	}))
}
