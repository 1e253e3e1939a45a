package sqlexec

import (
	"fmt"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOperatorsChargeTheirMemory(t *testing.T) {
	harness := newHarness(t)
	ctx := harness.NewSession()
	runStatement := func(statement string) error {
		_, rows, _, err := harness.Query(ctx, statement)
		if err == nil {
			_, err = sql.RowIterToRows(ctx, rows)
		}
		return err
	}
	insert := "INSERT INTO t VALUES (0, '')"
	for id := 1; id < 200; id++ {
		insert += fmt.Sprintf(", (%d, REPEAT('x', 8000))", id)
	}
	for _, statement := range []string{
		"CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT PRIMARY KEY, body TEXT)", insert,
		"CREATE TABLE ids (id INT PRIMARY KEY)", "INSERT INTO ids SELECT id FROM t",
		"CREATE TABLE documents (document JSON)", "INSERT INTO documents VALUES (CONCAT('[', REPEAT('{},', 10000), '1]'))",
	} {
		require.NoError(t, runStatement(statement))
	}
	for _, statement := range []string{
		"SELECT SUM(LENGTH(body)) FROM t",
		"SELECT JSON_LENGTH(document) FROM documents",
		"SELECT JSON_LENGTH(JSON_ARRAYAGG(SPACE(8000))) FROM t",
		"SELECT JSON_LENGTH(JSON_OBJECTAGG(id, SPACE(8000))) FROM t",
		"SELECT LENGTH(MAX(SPACE(8000))) FROM t GROUP BY id",
		"SELECT SUM(LENGTH(padding)) FROM (SELECT id, SPACE(8000) padding FROM t) q LEFT JOIN ids USING (id)",
	} {
		harness.executor.Memory.LimitBytes = 8 << 20
		require.NoError(t, runStatement(statement), statement)
		harness.executor.Memory.LimitBytes = 256 << 10
		assert.ErrorContains(t, runStatement(statement), "1038", statement)
	}
}
