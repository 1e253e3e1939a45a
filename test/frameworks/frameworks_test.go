// Package frameworks_test runs unmodified frameworks against a cluster and against MySQL 8.4, and compares what they print.
//
// Each directory of testdata is an application. Its run.sh applies the migrations, uses the models, and reverts the migrations.
// Run it with `make frameworks`, which puts the frameworks on the PATH.
package frameworks_test

import (
	"database/sql"
	"flag"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/operator/localcluster/mysqltest"
)

var areInstalled = flag.Bool("installed", false, "the frameworks are installed")

// server is a database server, and the environment with which an application reaches it.
type server struct {
	pool        *sql.DB
	environment []string
}

func startMySQL(t *testing.T) server {
	config := mysqltest.StartServer(t)
	pool, err := sql.Open("mysql", config.FormatDSN())
	require.NoError(t, err)
	t.Cleanup(func() { _ = pool.Close() })
	return server{pool, []string{"DATABASE_HOST=localhost", "DATABASE_PORT=0", "DATABASE_SOCKET=" + config.Addr, "DATABASE_PASSWORD="}}
}

func startCluster(t *testing.T) server {
	cluster := clustertest.Start(t, localcluster.Config{StoreCount: 3, WorkerCount: 1, GatewayCount: 1})
	host, port, err := net.SplitHostPort(cluster.GetAddresses(node.RoleGateway)[0])
	require.NoError(t, err)
	password, err := node.ReadRootPassword(cluster.CertsDirectory)
	require.NoError(t, err)
	return server{clustertest.OpenDatabase(t, cluster), []string{"DATABASE_HOST=" + host, "DATABASE_PORT=" + port, "DATABASE_SOCKET=", "DATABASE_PASSWORD=" + password}}
}

// runApplication runs a copy of an application in a new database, and returns its standard output.
func (server server) runApplication(t *testing.T, name string) string {
	_, err := server.pool.ExecContext(t.Context(), "CREATE DATABASE "+name)
	require.NoError(t, err)
	var errorOutput strings.Builder
	command := exec.CommandContext(t.Context(), "sh", "-ex", "run.sh")
	command.Dir, command.Stderr = t.TempDir(), &errorOutput
	command.Env = append(append(command.Environ(), server.environment...), "DATABASE_NAME="+name)
	require.NoError(t, os.CopyFS(command.Dir, os.DirFS(filepath.Join("testdata", name))))
	output, err := command.Output()
	require.NoError(t, err, "%s\n%s\n%s", server.environment[0], output, &errorOutput)
	return string(output)
}

func TestFrameworksMatchMySQL(t *testing.T) {
	if !*areInstalled {
		t.Skip("run `make frameworks`")
	}
	applications, err := os.ReadDir("testdata")
	require.NoError(t, err)
	mysql, cluster := startMySQL(t), startCluster(t)
	for _, application := range applications {
		t.Run(application.Name(), func(t *testing.T) {
			t.Parallel()
			expected := mysql.runApplication(t, application.Name())
			require.Equal(t, expected, cluster.runApplication(t, application.Name()))
			t.Logf("%d equal lines", strings.Count(expected, "\n"))
		})
	}
}
