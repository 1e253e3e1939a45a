package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTruncateSparesRenamedTable(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		_, err := fixture.RenameTable(fixture.ctx, fixture.orders, "shop", "archive")
		require.NoError(t, err)
		_, err = fixture.TruncateTable(fixture.ctx, fixture.orders)
		require.ErrorIs(t, err, ErrTableNotFound)
	})
}

func TestChangeOfCaseSparesRenamedTable(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		_, err := fixture.newAmbiguousCatalog(tablePrefix, false, func() {
			_, err := fixture.RenameTable(fixture.ctx, fixture.orders, "shop", "archive")
			require.NoError(t, err)
		}).RenameTable(fixture.ctx, fixture.orders, "shop", "ORDERS")
		require.ErrorIs(t, err, ErrTableNotFound)
		_, err = fixture.GetTable(fixture.ctx, "shop", "archive")
		require.NoError(t, err)
	})
}
