package main

import (
	"context"
	"database/sql"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/operator/admin"
	"rangefill/internal/operator/bulkload"
	"rangefill/internal/operator/localcluster/clustertest"
)

func (cluster recoveryCluster) recoverFromThirdStore() {
	cluster.destroyNodes("store-1", "store-2")
	waitUntil(cluster.t, "two dead stores", func() bool {
		return len(runForJSON[admin.RecoveryPlan](cluster.commandRunner, "range", "recover").DeadStores) == 2
	})
	cluster.run("range", "recover", "--accept-loss-of", "store-1,store-2")
}

func TestRangeRecoveryRevokesRunningBulkLoad(t *testing.T) {
	t.Parallel()
	for name, isOffline := range map[string]bool{"during the ingest": false, "while the table is offline": true} {
		t.Run(name, func(t *testing.T) {
			cluster := startRecoveryCluster(t)
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
			defer cancel()
			cluster.run("sql", "-e", "DELETE FROM d.items")
			if isOffline {
				cluster.run("sql", "-e", "CREATE INDEX by_value ON d.items (value)")
			}
			meta := clustertest.ConnectMeta(t, cluster.Cluster)
			tables := catalog.New(meta.Runtime, meta.KV, meta)
			table, err := tables.GetTable(ctx, "d", "items")
			require.NoError(t, err)
			load, err := bulkload.Begin(ctx, meta, kvclient.Connect(meta))
			require.NoError(t, err)
			defer load.Close(ctx)
			next := table.CloneVT()
			next.KeyspaceId, err = load.CreateKeyspace(ctx, nil)
			require.NoError(t, err)
			record, err := meta.KV.Get(ctx, metakv.MakeKeyspaceKey(next.KeyspaceId))
			require.NoError(t, err)
			cluster.run("range", "check")

			if !isOffline {
				cluster.recoverFromThirdStore()
			}
			_, err = tables.ReplaceKeyspaces(ctx, table, catalog.Replacement{Next: next, Lease: record.Lease, Check: func(context.Context) error {
				if isOffline {
					cluster.recoverFromThirdStore()
				}
				return nil
			}})

			require.ErrorIs(t, load.AnnotateError(ctx, err), bulkload.ErrLeaseEnded)
			current, err := tables.GetTable(ctx, "d", "items")
			require.NoError(t, err)
			require.Equal(t, table.KeyspaceId, current.KeyspaceId)
			require.False(t, current.IsOffline)
		})
	}
}

func TestTransactionFromBeforeRangeRecoveryReadsNoIndex(t *testing.T) {
	cluster := startRecoveryCluster(t)
	cluster.run("sql", "-e", `CREATE TABLE d.codes (id INT PRIMARY KEY, value INT, other INT, KEY by_value (value), KEY by_other (other));
		INSERT INTO d.codes VALUES (1, 1, 1), (2, 2, 2)`)
	cluster.run("range", "check")
	database, transactions := clustertest.OpenDatabase(t, cluster.Cluster), map[string]*sql.Tx{}
	var result int
	for _, query := range []string{
		"SELECT id FROM d.codes WHERE value = 1",
		"SELECT other FROM d.codes WHERE value = 1",
		"SELECT COUNT(*) FROM d.codes WHERE value = 9",
		"SELECT COUNT(*) FROM d.codes WHERE value = 9 AND other = 9",
		"SELECT codes.id FROM d.items LEFT JOIN d.codes FORCE INDEX (by_value) ON codes.value = items.value",
	} {
		transaction, err := database.BeginTx(t.Context(), nil)
		require.NoError(t, err)
		require.NoError(t, transaction.QueryRowContext(t.Context(), query).Scan(&result))
		transactions[query] = transaction
	}
	cluster.recoverFromThirdStore()
	for query, transaction := range transactions {
		require.NoError(t, transaction.QueryRowContext(t.Context(), "SELECT value FROM d.codes WHERE id = 2").Scan(&result))
		assert.ErrorContains(t, transaction.QueryRowContext(t.Context(), query).Scan(&result), "1213", query)
	}
}
