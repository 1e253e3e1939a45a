package catalog

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/rpc/pb"
)

func TestHeldTableStaysOfflineUntilRelease(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		manager, _ := fixture.startGateway(false)
		catalog := manager.catalog
		held, err := catalog.withEmptyKeyspaces(fixture.ctx, fixture.prepareOrders().Table, func(table *pb.Table, _ metakv.LeaseID) (Table, error) {
			table.Name, table.Indexes = "held", nil
			table, batch := CopyForRestore(table, table.KeyspaceId, nil), catalog.NewTableBatch()
			require.NoError(t, batch.AddTable(fixture.ctx, table))
			batch.HoldOffline()
			conditions, operations, err := batch.MakeTransaction(fixture.ctx)
			require.NoError(t, err)
			_, _, err = catalog.commitOperations(fixture.ctx, conditions, operations...)
			return Table{Table: table}, err
		})
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(fixture.ctx, 3*recoveryInterval+time.Second)
		defer cancel()
		_, err = manager.acquireLease(ctx, Access{Database: held.Database, Table: held.Name})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.NoError(t, catalog.ReleaseTable(fixture.ctx, held.TableId))
		lease, err := manager.acquireLease(fixture.ctx, Access{Database: held.Database, Table: held.Name})
		require.NoError(t, err)
		lease.Release()
	})
}
