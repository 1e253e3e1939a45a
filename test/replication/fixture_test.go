package replication

import (
	"database/sql"
	"database/sql/driver"
	"net"
	"os/exec"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/operator/localcluster/mysqltest"
	"rangefill/internal/operator/localcluster/replicatest"
	"rangefill/internal/operator/sqlclient"
)

var queryRows = replicatest.QueryRows

// server is a gateway or a MySQL server.
type server struct {
	*sql.DB
	config *mysql.Config
}

func openServer(t *testing.T, config *mysql.Config) server {
	connector, err := mysql.NewConnector(config)
	require.NoError(t, err)
	database := sql.OpenDB(connector)
	t.Cleanup(func() { _ = database.Close() })
	return server{database, config}
}

func openGateway(t *testing.T, cluster *localcluster.Cluster, gatewayIndex int) (gateway server) {
	address := cluster.GetAddresses(node.RoleGateway)[gatewayIndex]
	var err error
	gateway.DB, err = sqlclient.Open([]string{address}, cluster.CertsDirectory, func(config *mysql.Config) { gateway.config = config.Clone() })
	require.NoError(t, err)
	t.Cleanup(func() { _ = gateway.Close() })
	gateway.config.Net, gateway.config.Addr = "tcp", address
	return gateway
}

// openSession returns a connection that has run statements, and that never returns to the pool.
func (server server) openSession(t *testing.T, statements ...string) *sql.Conn {
	session, err := server.Conn(t.Context())
	require.NoError(t, err)
	t.Cleanup(func() { _ = session.Raw(func(any) error { return driver.ErrBadConn }) })
	executeStatements(t, session, statements...)
	return session
}

func executeStatements(t *testing.T, session replicatest.Querier, statements ...string) {
	t.Helper()
	for _, text := range statements {
		queryRows(t, session, text)
	}
}

// makeCommand prepares one of MySQL's client programs, which ends with the test.
func (server server) makeCommand(t *testing.T, name string, arguments ...string) *exec.Cmd {
	options := []string{"--no-defaults", "--user=" + server.config.User, "--socket=" + server.config.Addr}
	if host, port, err := net.SplitHostPort(server.config.Addr); err == nil {
		options = append(options[:2], "--host="+host, "--port="+port, "--password="+server.config.Passwd)
	}
	return exec.CommandContext(t.Context(), mysqltest.FindProgram(name), append(options, arguments...)...)
}

func (server server) tryProgram(t *testing.T, name, input string, arguments ...string) (output, errorOutput string, _ error) {
	command := server.makeCommand(t, name, arguments...)
	var errorText strings.Builder
	command.Stdin, command.Stderr = strings.NewReader(input), &errorText
	data, err := command.Output()
	return string(data), errorText.String(), err
}

func (server server) runProgram(t *testing.T, name, input string, arguments ...string) string {
	t.Helper()
	output, errorOutput, err := server.tryProgram(t, name, input, arguments...)
	require.NoError(t, err, errorOutput)
	require.NotRegexp(t, "(?i)error", errorOutput)
	return output
}

func runCommand(t *testing.T, cluster *localcluster.Cluster, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), append(arguments, "--dir", cluster.Directory)...)
	command.Stderr = t.Output()
	output, err := command.Output()
	require.NoError(t, err, "%s", output)
	return string(output)
}
