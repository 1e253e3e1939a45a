package main

import (
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/sqlclient"
)

// requireReadError logs in, reads d.items and compares the error number, which is 0 for success.
func (cluster recoveryCluster) requireReadError(expected uint16, user, password string) {
	t := cluster.t
	t.Helper()
	pool, err := sqlclient.Open(cluster.GetAddresses(node.RoleGateway), cluster.CertsDirectory, func(config *mysql.Config) { config.User, config.Passwd = user, password })
	require.NoError(t, err)
	defer pool.Close()
	_, err = pool.ExecContext(t.Context(), "SELECT * FROM d.items")
	require.Equal(t, expected == 0, err == nil, "user=%s: %v", user, err)
	require.Equal(t, expected, sqlclient.GetErrorNumber(err), "user=%s: %v", user, err)
}

func TestAcceptedOldMetaRestoresNoRevokedAccess(t *testing.T) {
	cluster := startRecoveryCluster(t)
	cluster.run("sql", "-e", "CREATE USER dropped IDENTIFIED BY 'old', revoked IDENTIFIED BY 'old', rotated IDENTIFIED BY 'old'; "+
		"CREATE ROLE reader; GRANT SELECT ON d.* TO reader; GRANT reader TO dropped, revoked, rotated")
	restore, restoreAgain := cluster.copyDirectories(node.RoleMeta), cluster.copyDirectories(node.RoleMeta)
	cluster.run("cluster", "start")
	const revocations = "DROP USER dropped; REVOKE reader FROM revoked; ALTER USER rotated IDENTIFIED BY 'new'"
	cluster.run("sql", "-e", revocations)

	restore()
	cluster.startUntilRefused("rangefill cluster accept-old-meta")
	output := cluster.run("cluster", "accept-old-meta")
	cluster.run("cluster", "start")
	for _, user := range []string{"dropped", "revoked", "rotated"} {
		cluster.requireReadError(3118, user, "old")
	}
	require.Contains(t, output, "'dropped'@'%', 'revoked'@'%', 'rotated'@'%'")
	require.Contains(t, cluster.run("sql", "-e", "SELECT User FROM mysql.user WHERE User_attributes->>'$.locked_by' IS NOT NULL"), "rotated")
	cluster.requireReadError(1045, "dropped", "wrong")
	cluster.run("sql", "-e", revocations)
	cluster.requireReadError(3118, "rotated", "new")
	cluster.run("sql", "-e", "ALTER USER revoked ACCOUNT UNLOCK; ALTER USER 'rotated'@'%' ACCOUNT UNLOCK; ALTER USER IF EXISTS dropped ACCOUNT UNLOCK")
	cluster.requireReadError(1044, "revoked", "old")
	cluster.requireReadError(1045, "rotated", "")
	cluster.requireReadError(0, "rotated", "new")

	restoreAgain()
	cluster.startUntilRefused("rangefill cluster accept-old-meta")
	cluster.run("cluster", "accept-old-meta", "--trust-old-accounts")
	cluster.run("cluster", "start")
	cluster.requireReadError(0, "dropped", "old")
}
