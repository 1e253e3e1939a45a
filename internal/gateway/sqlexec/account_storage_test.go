package sqlexec

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/gateway/accounts"
)

func makeCreateUsers(prefix string, userCount int) string {
	names := make([]string, userCount)
	for index := range names {
		names[index] = fmt.Sprintf("%s_%d IDENTIFIED BY 'test'", prefix, index)
	}
	return "CREATE USER " + strings.Join(names, ", ")
}

func TestAccountStorage(t *testing.T) {
	harness := newHarness(t)
	root, store := harness.NewSession(), harness.executor.cluster.Metadata
	require.Empty(t, harness.run(root, makeCreateUsers("tenant", 2000), "CREATE ROLE auditor", "GRANT auditor TO tenant_1"))

	t.Run("grant_writes_one_shard", func(t *testing.T) {
		_, revision, err := store.List(t.Context(), accounts.StorageKey)
		require.NoError(t, err)
		require.Empty(t, harness.run(root, "GRANT SELECT ON d.* TO tenant_1"))
		entries, _, err := store.List(t.Context(), accounts.StorageKey)
		require.NoError(t, err)
		writtenBytes := 0
		for _, entry := range entries {
			if entry.ModRevision > revision {
				writtenBytes += len(entry.Value)
			}
		}
		require.Positive(t, writtenBytes)
		require.Less(t, writtenBytes, 4<<10)
	})
	t.Run("single_value_of_format_3", func(t *testing.T) {
		value := serializeAccounts(t, harness.executor.engine.Analyzer.Catalog.MySQLDb)
		_, err := store.Commit(t.Context(), nil, metakv.DeletePrefix(accounts.StorageKey+"/"), metakv.Put(accounts.StorageKey, value))
		require.NoError(t, err)
		require.Empty(t, harness.run(root, "DROP USER tenant_2", "DROP USER tenant_3"))
		require.Equal(t, "[[2000]]", harness.run(root, "SELECT COUNT(*) FROM mysql.user"))
		require.Equal(t, "[[d]]", harness.run(root, "SELECT Db FROM mysql.db WHERE User = 'tenant_1'"))
		require.Equal(t, "[[auditor]]", harness.run(root, "SELECT FROM_USER FROM mysql.role_edges WHERE TO_USER = 'tenant_1'"))
	})
	t.Run("lost_main_key", func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := store.Commit(ctx, nil, metakv.Delete(accounts.StorageKey))
		require.NoError(t, err)
		for range 2 {
			names, err := accounts.LockRestoredUsers(ctx, store)
			require.NoError(t, err)
			require.Contains(t, names, "'tenant_1'@'%'")
			require.NotContains(t, names, "'auditor'@'%'")
		}
		require.Equal(t, "[[root] [tenant_1]]", harness.run(root, "ALTER USER tenant_1 ACCOUNT UNLOCK", "SELECT User FROM mysql.user WHERE account_locked = 'N' ORDER BY 1"))
	})
	t.Run("oversized_change", func(t *testing.T) {
		require.Equal(t, "error 1235", harness.run(root, makeCreateUsers(strings.Repeat("x", 25), 45_000)))
	})
}
