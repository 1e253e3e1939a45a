package importer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/platform/concurrency"
)

func TestImportKeepsAndAdvancesAutoIncrement(t *testing.T) {
	ctx := t.Context()
	cluster := clustertest.Start(t, localcluster.Config{MetaCount: 1, StoreCount: 3, WorkerCount: 1, GatewayCount: 1})
	meta, database := clustertest.ConnectMeta(t, cluster), clustertest.OpenDatabase(t, cluster)
	_, err := database.ExecContext(ctx, "CREATE DATABASE d")
	require.NoError(t, err)
	for name, test := range map[string]struct {
		key, contents, importedIDs string
		nextID                     int64
	}{
		"lower_ids":      {"PRIMARY KEY", "id,v\n-1,0\n2,0\n", "-1,2", 100},
		"greater_ids":    {"PRIMARY KEY", "id,v\n200,0\n2,0\n", "2,200", 201},
		"generated_ids":  {"PRIMARY KEY", "v\n0\n0\n", "100,101", 102},
		"no_primary_key": {"KEY", "v\n0\n0\n", "100,101", 102},
	} {
		t.Run(name, func(t *testing.T) {
			executeStatement := func(statement string) (insertID int64) {
				result, err := database.ExecContext(ctx, statement)
				require.NoError(t, err, statement)
				insertID, _ = result.LastInsertId()
				return insertID
			}
			executeStatement("CREATE TABLE d." + name + " (id INT AUTO_INCREMENT, v INT, " + test.key + " (id)) AUTO_INCREMENT=100")
			table, err := catalog.New(concurrency.System, meta.KV, meta).GetTable(ctx, "d", name)
			require.NoError(t, err)
			_, err = Import(ctx, meta, table, writeFiles(t, test.contents), Options{})
			require.NoError(t, err)
			var importedIDs string
			require.NoError(t, database.QueryRowContext(ctx, "SELECT GROUP_CONCAT(id ORDER BY id) FROM d."+name).Scan(&importedIDs))
			require.Equal(t, test.importedIDs, importedIDs)
			executeStatement("DELETE FROM d." + name)
			require.Equal(t, test.nextID, executeStatement("INSERT INTO d."+name+" VALUES ()"))
		})
	}
}
