package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func TestEverySnapshotHasAllOrNoRenames(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		staging, err := fixture.CreateTable(fixture.ctx, &pb.Table{Database: "shop", Name: "staging"})
		require.NoError(t, err)
		renames := []Rename{{fixture.orders, "shop", "staging"}, {staging, "shop", "orders"}}
		for index := range renames {
			renames[index].Table, err = fixture.PrepareSwitch(fixture.ctx, renames[index].Table)
			require.NoError(t, err)
		}
		firstTimestamp := fixture.getTimestamp()
		require.NoError(t, fixture.RenameTables(fixture.ctx, renames, new(Pause)))
		for timestamp := fixture.getTimestamp(); timestamp >= firstTimestamp; timestamp-- {
			tables, err := fixture.ListTablesAt(fixture.ctx, timestamp)
			require.NoError(t, err)
			require.Len(t, tables, 2)
			require.NotEqual(t, tables[0].Name, tables[1].Name, "timestamp=%d", timestamp)
		}
	})
}
