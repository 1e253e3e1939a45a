package differential

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/operator/sqlclient"
)

// A view stores the canonical text of a generated query. It must return what a derived table with the written text returns.
func TestViewsKeepMeaningOfQueries(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{MetaCount: 1, StoreCount: 3, WorkerCount: 1, GatewayCount: 1})
	gateway, err := sqlclient.Open(cluster.GetAddresses(node.RoleGateway), cluster.CertsDirectory)
	require.NoError(t, err)
	defer gateway.Close()
	session, err := gateway.Conn(t.Context())
	require.NoError(t, err)
	generator, comparedCount := newSchema(*firstSeed), 0
	generator.idStep = 1
	for _, text := range append([]string{"CREATE DATABASE d", "USE d"}, generator.makeSetup()...) {
		if !strings.HasPrefix(text, "ALTER") {
			_, err := session.ExecContext(t.Context(), text)
			require.NoError(t, err, text)
		}
	}
	for range *statementCount / 2 {
		generated := generator.makeStatement(false)
		if generated.writtenTables != nil {
			continue
		}
		reader, query := &runner{session: session, statement: generated}, generator.bindParameters(generated).text
		expected := reader.getAnswer(t.Context(), execution{text: "SELECT * FROM (" + query + ") v"})
		if expected.err != nil {
			continue
		}
		comparedCount++
		if _, err := session.ExecContext(t.Context(), "CREATE OR REPLACE VIEW v AS "+query); assert.NoError(t, err, query) {
			actual := reader.getAnswer(t.Context(), execution{text: "SELECT * FROM v"})
			assert.Equal(t, expected, actual, query)
		}
	}
	require.Greater(t, comparedCount, *statementCount/10)
}
