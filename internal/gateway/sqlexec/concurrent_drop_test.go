package sqlexec

import (
	"errors"
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/enginetest/scriptgen/setup"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"rangefill/internal/cluster/catalog"
)

func TestSecondDropTableWaitsForOlderLeases(t *testing.T) {
	harness := newHarness(t)
	harness.resetData(t, setup.MydbData)
	ctx, cluster := harness.NewContext(), harness.executor.cluster
	require.Empty(t, harness.run(ctx, "CREATE TABLE t (id INT PRIMARY KEY)"))
	// A manager that does not run keeps its lease until the expiry, as a paused gateway does.
	err := catalog.NewLeaseManager(cluster.Catalog, 3*time.Second).UpdateReference(ctx, new(catalog.Reference), catalog.Access{Database: "mydb", Table: "t"})
	require.ErrorIs(t, err, catalog.ErrSchemaChanged)
	var firstDrop errgroup.Group
	firstDrop.Go(func() error { return cluster.Catalog.DropTable(t.Context(), "mydb", "t") })
	require.Eventually(t, func() bool {
		_, err := cluster.Catalog.GetTable(t.Context(), "mydb", "t")
		return errors.Is(err, catalog.ErrTableNotFound)
	}, time.Minute, 10*time.Millisecond)
	require.Empty(t, harness.run(ctx, "DROP TABLE IF EXISTS t"))
	leases, _, err := cluster.Metadata.List(ctx, "schema-leases/")
	require.NoError(t, errors.Join(err, firstDrop.Wait()))
	require.Empty(t, leases)
}
