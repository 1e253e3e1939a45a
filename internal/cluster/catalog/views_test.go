package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/txn"
	"rangefill/internal/rpc/pb"
)

var exampleView = &pb.View{Database: "shop", Name: "totals", Query: "SELECT 1"}

func (fixture *fixture) dropExampleView(t *testing.T) {
	view, err := fixture.FindView(fixture.ctx, "SHOP", "Totals")
	require.NoError(t, err)
	require.NoError(t, fixture.DropViews(fixture.ctx, []View{view}))
}

func TestAmbiguousWriteViewReportsNoWrongOutcome(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		require.NoError(t, fixture.newAmbiguousCatalog(viewPrefix, true, func() {}).WriteView(fixture.ctx, View{}, exampleView))
		fixture.dropExampleView(t)
		err := fixture.newAmbiguousCatalog(viewPrefix, true, func() { fixture.dropExampleView(t) }).WriteView(fixture.ctx, View{}, exampleView)
		require.ErrorIs(t, err, txn.ErrOutcomeUnknown)
		require.Zero(t, fixture.countKeys(viewPrefix), "the retry has recreated a dropped view")
	})
}

func TestDelayedRenameDoesNotTakeNameOfView(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		createView := func() { require.NoError(t, fixture.WriteView(fixture.ctx, View{}, exampleView)) }
		_, err := fixture.newAmbiguousCatalog(tablePrefix, false, createView).RenameTable(fixture.ctx, fixture.orders, "shop", exampleView.Name)
		require.ErrorIs(t, err, ErrTableExists)
	})
}
