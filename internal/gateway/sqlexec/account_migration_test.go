package sqlexec

import (
	"fmt"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
)

func TestAccountMigration(t *testing.T) {
	harness := newHarness(t)
	root := harness.NewSession()
	encodeAccounts := func(userCount, paddingBytes int, database string) []byte {
		draft := newAccountDraft()
		editor := draft.database.Editor()
		defer editor.Close()
		for index := range userCount {
			user := &mysql_db.User{User: fmt.Sprint("u", index), Host: anyHost, PrivilegeSet: mysql_db.NewPrivilegeSet(), AuthString: strings.Repeat("x", paddingBytes)}
			user.PrivilegeSet.AddDatabase(database, sql.PrivilegeType_Select)
			editor.PutUser(user)
		}
		require.NoError(t, draft.database.Persist(root, editor))
		return draft.changedValue
	}
	storeUnsharded := func(t *testing.T, value []byte) {
		_, err := harness.executor.cluster.Metadata.Commit(t.Context(), nil, metakv.DeletePrefix(accountsKey+"/"), metakv.Put(accountsKey, value))
		require.NoError(t, err)
	}
	t.Run("escaped_grant", func(t *testing.T) {
		storeUnsharded(t, encodeAccounts(2, 0, `s\_m`))
		require.Empty(t, harness.run(root, "REVOKE SELECT ON `s\\_m`.* FROM u0"))
		require.Equal(t, "[[u1 s_m]]", harness.run(root, "SELECT User, Db FROM mysql.db"))
	})
	t.Run("value_at_size_limit", func(t *testing.T) {
		const userCount = 2000
		paddingBytes := (metakv.MaxTransactionBytes-len(encodeAccounts(userCount, 0, "d")))/userCount - 8
		storeUnsharded(t, encodeAccounts(userCount, paddingBytes, "d"))
		require.Empty(t, harness.run(root, "DROP USER u1"))
		require.Equal(t, "[[1999]]", harness.run(root, "SELECT COUNT(*) FROM mysql.db"))
	})
}
