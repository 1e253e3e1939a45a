package sqlexec

import (
	"context"
	"fmt"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
)

func TestKillAndTimeoutEndTheWaitForAdmission(t *testing.T) {
	harness := newHarness(t)
	session := harness.NewSession().Session.(*Session)
	waitForAdmission := func(text string, interrupt func()) error {
		statement, _, _, err := session.Parse(t.Context(), text)
		require.NoError(t, err)
		return session.WaitForAdmission(t.Context(), statement, func(ctx context.Context) error {
			interrupt()
			<-ctx.Done()
			// The slot arrives together with the interruption.
			return nil
		})
	}
	require.ErrorIs(t, waitForAdmission("SELECT /*+ MAX_EXECUTION_TIME(1) */ 1", func() {}), errExecutionTimeout)
	require.ErrorContains(t, waitForAdmission("DELETE FROM t", func() { harness.executor.InterruptStatement(session.ID(), sqlerror.ErrKilled) }), "errno 1317")
}

// Version 22dcf4d accepted SOUNDEX in defaults and CHECK constraints.
func TestTableWithRejectedStoredExpressionsIsDescribed(t *testing.T) {
	harness := newHarness(t)
	ctx, tables := harness.NewSession(), harness.executor.cluster.Catalog
	queryText := func(statement string) string {
		_, iterator, _, err := harness.Query(ctx, statement)
		require.NoError(t, err, statement)
		rows, err := sql.RowIterToRows(ctx, iterator)
		require.NoError(t, err)
		return fmt.Sprint(rows)
	}
	queryText("CREATE DATABASE d")
	queryText("CREATE TABLE d.template (id INT PRIMARY KEY, a VARCHAR(9))")
	template, err := tables.GetTable(ctx, "d", "template")
	require.NoError(t, err)
	definition := template.CloneVT()
	definition.Name, definition.Columns[1].DefaultExpression = "t", "(soundex('x'))"
	definition.Checks = []*pb.Check{{Name: "has_code", Expression: "(length(soundex(`a`)) > 0)", IsEnforced: true}}
	_, err = tables.CreateTable(ctx, definition)
	require.NoError(t, err)
	for _, statement := range []string{"SHOW CREATE TABLE d.t", "SHOW COLUMNS FROM d.t", "SELECT column_default FROM information_schema.columns"} {
		require.Contains(t, queryText(statement), "soundex('x')")
	}
	require.Contains(t, queryText("SHOW CREATE TABLE d.t"), "soundex(`a`)")
}
