package sqlexec

import (
	"fmt"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/gateway/accounts"
)

type bufferPersister []byte

func (buffer *bufferPersister) Persist(_ *sql.Context, value []byte) error {
	*buffer = value
	return nil
}

// serializeAccounts returns the single value in which formats 2 and 3 store users.
func serializeAccounts(t *testing.T, users *mysql_db.MySQLDb) []byte {
	var value bufferPersister
	users.SetPersister(&value)
	editor := users.Editor()
	defer editor.Close()
	require.NoError(t, users.Persist(sql.NewEmptyContext(), editor))
	return value
}

func TestAccountMigration(t *testing.T) {
	harness := newHarness(t)
	root := harness.NewSession()
	encodeAccounts := func(userCount, paddingBytes int, database string) []byte {
		users := mysql_db.CreateEmptyMySQLDb()
		editor := users.Editor()
		for index := range userCount {
			user := &mysql_db.User{User: fmt.Sprint("u", index), Host: accounts.AnyHost, PrivilegeSet: mysql_db.NewPrivilegeSet(), AuthString: strings.Repeat("x", paddingBytes)}
			user.PrivilegeSet.AddDatabase(database, sql.PrivilegeType_Select)
			editor.PutUser(user)
		}
		editor.Close()
		return serializeAccounts(t, users)
	}
	storeUnsharded := func(t *testing.T, value []byte) {
		_, err := harness.executor.cluster.Metadata.Commit(t.Context(), nil, metakv.DeletePrefix(accounts.StorageKey+"/"), metakv.Put(accounts.StorageKey, value))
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
