package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/meta/registry"
)

func TestKeyIsLostOnlyAfterItsStoresAreGivenUp(t *testing.T) {
	for _, test := range []struct {
		deadCount, acceptedCount int
		isRangeLost, isHoleLost  bool
	}{{0, 0, false, true}, {2, 2, false, true}, {3, 2, false, false}, {3, 3, true, true}, {4, 3, false, false}} {
		view := makeView(func(stores []registry.Store) {
			for index := range test.deadCount {
				stores[index].IsAlive, stores[index].IsLossAccepted = false, index < test.acceptedCount
			}
		})
		require.Equal(t, test.isRangeLost, view.IsKeyLost(keys.AppendPrefix(nil, 1)), test)
		require.Equal(t, test.isHoleLost, view.IsKeyLost(keys.AppendPrefix(nil, 2)), test)
	}
}
