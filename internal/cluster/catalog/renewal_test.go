package catalog

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

func TestTransactionsKeepLeasesBesideManyIdleTables(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		const tableCount = 3000
		manager, store := fixture.startGateway(true)
		var tables []Table
		for index := range tableCount {
			keyspaceID, err := fixture.cluster.CreateKeyspace(fixture.ctx, 0, nil, true)
			require.NoError(t, err)
			table, err := fixture.AddTable(fixture.ctx, &pb.Table{Database: "shop", Name: fmt.Sprint("table_", index), KeyspaceId: keyspaceID})
			require.NoError(t, err)
			tables = append(tables, table)
			fixture.acquireLease(manager, table.Name).Release()
		}
		// The watch is stalled, so only a renewal finds that this version is outdated.
		outdated := fixture.acquireLease(manager, tables[tableCount-2].Name)
		fixture.publishNext(tables[tableCount-2])
		store.commitDelay.Store(int64(100 * time.Millisecond))
		var transactions sync.WaitGroup
		// The transactions start at all stages of an idle lease's life.
		for index := range 12 {
			transactions.Go(func() {
				time.Sleep(time.Duration(index) * 1090 * time.Millisecond)
				lease := fixture.acquireLease(manager, tables[tableCount-3-index].Name)
				defer lease.Release()
				for range 500 {
					if time.Sleep(50 * time.Millisecond); !assert.NoError(t, lease.CheckTimestamp(fixture.getTimestamp())) {
						return
					}
				}
			})
		}
		transactions.Wait()
		require.ErrorIs(t, outdated.CheckTimestamp(fixture.getTimestamp()), ErrSchemaChanged)
	})
}

func TestSlowGrantOfNextVersionStallsNoStatement(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		manager, _ := fixture.startGateway(false)
		manager.catalog.cluster = distantCluster{fixture.cluster, 100 * time.Millisecond}
		fixture.acquireLease(manager, "orders").Release()
		// The grant outlasts the next round of renewals.
		time.Sleep(2 * time.Second)
		fixture.acquireLease(manager, "orders").Release()
		next := fixture.setIndexState(pb.IndexState_INDEX_STATE_WRITE_ONLY)
		for version := uint64(0); version != next.Version; time.Sleep(100 * time.Millisecond) {
			startTime := time.Now()
			lease := fixture.acquireLease(manager, "orders")
			version = lease.Table.Version
			lease.Release()
			require.Zero(t, time.Since(startTime))
		}
	})
}

type distantCluster struct {
	Cluster
	roundTrip time.Duration
}

func (cluster distantCluster) GetTimestamp(ctx context.Context) (uint64, error) {
	time.Sleep(cluster.roundTrip)
	return cluster.Cluster.GetTimestamp(ctx)
}

func (cluster distantCluster) PersistPosition(ctx context.Context, _ *pb.PersistPositionRequest) error {
	return concurrency.Sleep(ctx, concurrency.System, 20*cluster.roundTrip)
}
