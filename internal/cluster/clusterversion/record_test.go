package clusterversion

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/platform/concurrency"
)

func TestFollowerAdoptsOnRequestOrInClusterBelowOldest(t *testing.T) {
	for name, versions := range map[string]struct{ stored, adoptedBeforeRequest Version }{
		"previous release": {Oldest, Oldest}, "older release": {Oldest - 1, Current},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, store, gate, adopted := t.Context(), metakvtest.NewMemory(concurrency.System), NewGate(Oldest), NewGate(Oldest)
				_, err := store.Commit(ctx, nil, putVersion(targetKey, versions.stored), putVersion(activeKey, versions.stored))
				require.NoError(t, err)
				go Follower{Runtime: concurrency.System, Store: store, Gate: gate, NodeName: "store-1", AdoptVersion: func(_ context.Context, version Version) error {
					adopted.AdvanceVersion(version)
					return nil
				}}.Run(ctx)
				requireState := func(expectedAdopted, expectedGate Version, expectedAdoptions map[string]bool) {
					t.Helper()
					synctest.Wait()
					hasAdopted, err := ListAdoptions(ctx, store)
					require.NoError(t, err)
					require.Equal(t, []any{expectedAdopted, expectedGate, expectedAdoptions}, []any{adopted.GetVersion(), gate.GetVersion(), hasAdopted})
				}
				requireState(versions.adoptedBeforeRequest, Oldest, map[string]bool{})
				require.NoError(t, RequestAdoption(ctx, concurrency.System, store))
				requireState(Current, Oldest, map[string]bool{"store-1": true})
				require.NoError(t, ActivateVersion(ctx, concurrency.System, store))
				requireState(Current, Current, map[string]bool{})
			})
		})
	}
}
