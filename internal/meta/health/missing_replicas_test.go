package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/meta/registry"
	"rangefill/internal/rpc/pb"
)

func TestRangeWithoutReplicaIsUnavailable(t *testing.T) {
	for keyspaceID, expectedUnavailableCount := range map[uint32]uint64{1: 1, 2: 0} {
		health := makeView(func(stores []registry.Store) {
			stores[0].IsAlive, stores[0].IsLost = false, true
			for _, store := range stores[1:] {
				store.Statistics.RetainedSpans = []*pb.Span{keys.MakeKeyspaceSpan(keyspaceID)}
			}
		}).AssessRanges(3, 0)
		require.Equal(t, expectedUnavailableCount, health.UnavailableRangeCount)
		if expectedUnavailableCount > 0 {
			require.Contains(t, health.Problems[0].Cause, "s2 has missed a split")
			require.Contains(t, health.Problems[0].Remedy, "range recover")
		}
	}
}

func TestDamagedDatabasesServeButAreNotRedundant(t *testing.T) {
	view := makeView(func(stores []registry.Store) {
		stores[0].Statistics.IsDatabaseDamaged, stores[1].Statistics.IsDatabaseDamaged = true, true
	})
	health := view.AssessRanges(3, 0)
	require.Zero(t, health.UnavailableRangeCount)
	require.Positive(t, health.UnderReplicatedRangeCount)
	require.Contains(t, health.Problems[0].Cause, "s2 has a damaged database")
	require.NotContains(t, health.Problems[0].Remedy, networkRemedy)
	require.Error(t, view.CheckServingQuorums(1))
	require.Error(t, view.CheckSnapshots(3))
}
