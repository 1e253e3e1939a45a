package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/rpc/pb"
)

func TestRepairNamesFollowsDefinitions(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		lost, err := fixture.CreateTable(fixture.ctx, &pb.Table{Database: "shop", Name: "lost"})
		require.NoError(t, err)
		_, err = fixture.CreateTable(fixture.ctx, &pb.Table{Database: "shop", Name: "Intact"})
		require.NoError(t, err)
		_, err = fixture.store.Commit(fixture.ctx, nil, metakv.Delete(makeIDKey(tablePrefix, lost.TableId)),
			metakv.Delete(makeNameKey("shop", "orders")), metakv.Put(makeNameKey("shop", "renamed"), metakv.EncodeNumber(fixture.orders.TableId)))
		require.NoError(t, err)

		require.NoError(t, fixture.RepairNames(fixture.ctx))
		for _, name := range []string{"orders", "Intact"} {
			_, err = fixture.GetTable(fixture.ctx, "shop", name)
			require.NoError(t, err)
		}
		for _, name := range []string{"lost", "renamed"} {
			_, err = fixture.CreateTable(fixture.ctx, &pb.Table{Database: "shop", Name: name})
			require.NoError(t, err)
		}
		require.Equal(t, 1, fixture.countKeys(metakv.MakeKeyspaceKey(lost.KeyspaceId)))
	})
}
