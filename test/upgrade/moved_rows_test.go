package upgrade

import (
	"database/sql"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/operator/sqlclient"
)

// The previous release recognizes a moved row by marks that this one writes only until the finalization. Delete with clusterversion.NoRowOrigins.
func TestMovedRowLosesNoUpdateBetweenReleases(t *testing.T) {
	t.Parallel()
	previous := clustertest.Start(t, localcluster.Config{BinaryPath: clustertest.BuildPreviousRelease(t), GatewayCount: 2, ZoneCount: 3})
	current := startVersion(t, previous.Directory, clustertest.BuildBinary(t))
	current.requireSuccess(t, "cluster upgrade --zone=zone-1 --binary "+current.binaryPath)
	var connections []*sql.Conn
	for _, address := range previous.GetAddresses(node.RoleGateway) {
		gateway, err := sqlclient.Open([]string{address}, previous.CertsDirectory)
		require.NoError(t, err)
		t.Cleanup(func() { _ = gateway.Close() })
		connection, err := gateway.Conn(t.Context())
		require.NoError(t, err)
		connections = append(connections, connection)
	}
	runStatements := func(connection *sql.Conn, texts ...string) {
		for _, text := range texts {
			_, err := connection.ExecContext(t.Context(), text)
			require.NoError(t, err, text)
		}
	}
	runStatements(connections[0], "CREATE DATABASE d", "CREATE TABLE d.items (id INT PRIMARY KEY, name CHAR(1), quantity INT)")
	// Each change leaves both keys in use. The last one moves no row.
	for index, changes := range [][]string{
		{"UPDATE d.items SET id = id + 1, quantity = quantity + 100 ORDER BY id DESC", "INSERT INTO d.items VALUES (1, 'c', 0)"},
		{"BEGIN", "DELETE FROM d.items", "INSERT INTO d.items VALUES (1, 'b', 20), (2, 'a', 110)", "COMMIT"},
		{"REPLACE INTO d.items VALUES (1, 'b', 20), (2, 'a', 110)"},
		{"UPDATE d.items SET quantity = quantity + 100"},
	} {
		for readerIndex, reader := range connections {
			writer, isMove := connections[1-readerIndex], index < 3
			runStatements(writer, "DELETE FROM d.items", "INSERT INTO d.items VALUES (1, 'a', 10), (2, 'b', 20)")
			runStatements(reader, "BEGIN", "SELECT quantity FROM d.items WHERE id = 1")
			runStatements(writer, changes...)
			runStatements(reader, "UPDATE d.items SET quantity = "+map[bool]string{true: "11", false: "quantity + 1"}[isMove]+" WHERE id = 2")
			if _, err := reader.ExecContext(t.Context(), "COMMIT"); isMove {
				require.EqualValues(t, 1213, sqlclient.GetErrorNumber(err), "changes=%q reader_index=%d", changes, readerIndex)
			} else {
				require.NoError(t, err, "reader_index=%d", readerIndex)
			}
		}
	}
}
