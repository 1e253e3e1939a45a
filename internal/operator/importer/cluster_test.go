package importer

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/indexverify"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/platform/concurrency"
)

func writeFiles(t testing.TB, contents ...string) (paths []string) {
	directory := t.TempDir()
	for index, text := range contents {
		paths = append(paths, filepath.Join(directory, fmt.Sprintf("%d.csv", index)))
		require.NoError(t, os.WriteFile(paths[index], []byte(text), 0o600))
	}
	return paths
}

func TestImportIsAllOrNothing(t *testing.T) {
	const rowCount = 30_000
	ctx := t.Context()
	cluster := clustertest.Start(t, localcluster.Config{MetaCount: 1, StoreCount: 3, WorkerCount: 1, GatewayCount: 2})
	meta, database := clustertest.ConnectMeta(t, cluster), clustertest.OpenDatabase(t, cluster)
	execute := func(statement string) {
		_, err := database.ExecContext(ctx, statement)
		require.NoError(t, err, statement)
	}
	queryNumber := func(query string) (number int) {
		require.NoError(t, database.QueryRowContext(ctx, query).Scan(&number), query)
		return number
	}
	importFiles := func(contents ...string) (int64, error) {
		table, err := catalog.New(concurrency.System, meta.KV, meta).GetTable(ctx, "shop", "users")
		require.NoError(t, err)
		return Import(ctx, meta, table, writeFiles(t, contents...), Options{})
	}
	execute("CREATE DATABASE shop")
	execute(`CREATE TABLE shop.users (id BIGINT PRIMARY KEY AUTO_INCREMENT, email VARCHAR(40) COLLATE utf8mb4_0900_ai_ci NOT NULL,
		score INT NOT NULL DEFAULT -3, joined_at DATETIME DEFAULT CURRENT_TIMESTAMP, UNIQUE KEY by_email (email), KEY by_score (score DESC))`)
	var contents strings.Builder
	contents.WriteString("Email,ID\n")
	for row := range rowCount {
		fmt.Fprintf(&contents, "user%d@example.com,%d\n", row, row*7919%rowCount+1)
	}

	_, err := importFiles(contents.String(), "id,email\n99999,USER5@example.com\n")
	require.ErrorContains(t, err, "1.csv, line 2: Duplicate entry")
	require.Zero(t, queryNumber("SELECT COUNT(*) FROM shop.users"))

	importedCount, err := importFiles(contents.String())
	require.NoError(t, err)
	require.EqualValues(t, rowCount, importedCount)
	require.Equal(t, rowCount, queryNumber("SELECT COUNT(*) FROM shop.users FORCE INDEX (by_score) WHERE score = -3"))
	require.Equal(t, 7920, queryNumber("SELECT id FROM shop.users WHERE email = 'USER1@example.com'"))
	execute("INSERT INTO shop.users (email) VALUES ('new@example.com')")
	require.Greater(t, queryNumber("SELECT id FROM shop.users WHERE email = 'new@example.com'"), rowCount)
	for _, indexName := range []string{"by_email", "by_score"} {
		report, err := indexverify.CheckIndex(ctx, meta, "shop", "users", indexName)
		require.NoError(t, err)
		require.True(t, report.IsVerified, "report=%+v", report)
	}

	_, err = importFiles(contents.String())
	require.ErrorIs(t, err, catalog.ErrTableNotEmpty)
	require.Eventually(t, func() bool {
		records, _, err := meta.KV.List(ctx, metakv.KeyspacePrefix)
		return err == nil && len(records) == 3
	}, 30*time.Second, 50*time.Millisecond, "the keyspaces of the failed import or of the empty table remain")
}
