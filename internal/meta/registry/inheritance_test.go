package registry

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestartedLeaderInheritsConfirmationOfFollower(t *testing.T) {
	registry, _ := restartWithThreeStores(t)
	callCount := 0
	registry.InheritConfirmation(t.Context(), func(ctx context.Context, key string) bool {
		require.Contains(t, registry.CheckHistory(), "0 of 3 stores")
		entry, err := registry.config.Store.Get(ctx, key)
		require.NoError(t, err)
		require.Equal(t, registry.GetRevision(), entry.CreateRevision, "an earlier leader has written the key")
		callCount++
		return callCount == 2
	})
	require.Equal(t, 2, callCount)
	require.Empty(t, registry.CheckHistory())
}
