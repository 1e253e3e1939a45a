package clusterversion

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/platform/concurrency"
)

func TestFollowerAdoptsOnlyRequestedVersions(t *testing.T) {
	for name, targets := range map[string][]Version{"one version at a time": {6, 7}, "two versions at once": {7}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, store, gate := t.Context(), metakvtest.NewMemory(concurrency.System), NewGate(Oldest)
				adopted := NewGate(Oldest)
				go Follower{Runtime: concurrency.System, Store: store, Gate: gate, NodeName: "store-1", AdoptVersion: func(_ context.Context, version Version) error {
					adopted.AdvanceVersion(version)
					return nil
				}}.Run(ctx)
				active := Oldest
				for _, target := range targets {
					require.NoError(t, raiseVersion(ctx, concurrency.System, store, targetKey, target))
					synctest.Wait()
					require.Equal(t, target, adopted.GetVersion())
					require.Equal(t, active, gate.GetVersion())
					hasAdopted, err := ListAdoptions(ctx, store)
					require.NoError(t, err)
					require.Equal(t, map[string]bool{"store-1": target == Current}, hasAdopted)

					require.NoError(t, raiseVersion(ctx, concurrency.System, store, activeKey, target))
					synctest.Wait()
					active = target
					require.Equal(t, target, adopted.GetVersion())
					require.Equal(t, target, gate.GetVersion())
				}
			})
		})
	}
}
