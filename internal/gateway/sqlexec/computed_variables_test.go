package sqlexec

import (
	"context"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"

	"rangefill/internal/jobs/queue"
)

// The test changes a definition that is global to the process, so it must not be parallel.
func TestShowVariablesIgnoresFailedValueFunction(t *testing.T) {
	harness := newHarness(t)
	variable, _, _ := sql.SystemVariables.GetGlobal(queue.RowLimitSetting)
	failing := *variable.(*sql.MysqlSystemVariable)
	failing.ValueFunction = func() (any, error) { return nil, context.DeadlineExceeded }
	sql.SystemVariables.AddSystemVariables([]sql.SystemVariable{&failing})
	defer sql.SystemVariables.AddSystemVariables([]sql.SystemVariable{variable})
	ctx := harness.NewSession()
	_, iterator, _, err := harness.Query(ctx, "SHOW VARIABLES LIKE 'index_build%'")
	require.NoError(t, err)
	rows, err := sql.RowIterToRows(ctx, iterator)
	require.NoError(t, err)
	require.Equal(t, []sql.Row{{queue.RowLimitSetting, "0"}}, rows)
}
