package importer

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/platform/concurrency"
)

// interruptingStore calls interrupt when the job has finished, before the client learns that.
type interruptingStore struct {
	metakv.Store
	interrupt context.CancelFunc
}

func (store interruptingStore) Get(ctx context.Context, key string) (metakv.Entry, error) {
	entry, err := store.Store.Get(ctx, key)
	if strings.HasPrefix(key, "job-history/") && entry.Exists() {
		if store.interrupt(); ctx.Err() != nil {
			return metakv.Entry{}, ctx.Err()
		}
	}
	return entry, err
}

func TestInterruptionDuringPublicationReportsSuccess(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{MetaCount: 1, StoreCount: 3, WorkerCount: 1, GatewayCount: 1})
	meta, database := clustertest.ConnectMeta(t, cluster), clustertest.OpenDatabase(t, cluster)
	for _, statement := range []string{"CREATE DATABASE shop", "CREATE TABLE shop.items (id INT PRIMARY KEY)"} {
		_, err := database.ExecContext(t.Context(), statement)
		require.NoError(t, err)
	}
	table, err := catalog.New(concurrency.System, meta.KV, meta).GetTable(t.Context(), "shop", "items")
	require.NoError(t, err)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	meta.KV = interruptingStore{meta.KV, interrupt}

	_, err = Import(ctx, meta, table, writeFiles(t, "1\n2\n"), Options{})

	require.Error(t, ctx.Err())
	var rowCount int
	require.NoError(t, database.QueryRowContext(t.Context(), "SELECT COUNT(*) FROM shop.items").Scan(&rowCount))
	require.Equal(t, 2, rowCount)
	require.NoError(t, err)
}
