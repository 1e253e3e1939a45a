package sqlexec

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestExpandedPlansAreBounded(t *testing.T) {
	harness := newHarness(t)
	harness.executor.Memory.LimitBytes = 16 << 20
	ctx := harness.NewSession()
	columns, commonTables := "c INT", "WITH c0 AS (SELECT 1"+strings.Repeat("+1", 1000)+" AS n)"
	for index := range 999 {
		columns += fmt.Sprintf(", c%d INT", index)
	}
	for index := range 8 {
		commonTables += fmt.Sprintf(", c%d AS (SELECT a.n FROM c%d a, c%[2]d b)", index+1, index)
	}
	for _, statement := range []string{"CREATE DATABASE d", "USE d", "CREATE TABLE t (" + columns + ")"} {
		_, _, _, err := harness.Query(ctx, statement)
		require.NoError(t, err)
	}
	for statement, expectedNumber := range map[string]int{
		"SELECT t.*" + strings.Repeat(", t.*", 70) + " FROM t":                                         1117,
		"SELECT 1" + strings.Repeat(", EXISTS (SELECT t.*"+strings.Repeat(", t.*", 50)+" FROM t)", 10): 1038,
		"EXPLAIN INSERT INTO t VALUES ()" + strings.Repeat(", ()", 500):                                1038,
		commonTables + " SELECT * FROM c8":                                                             1038,
	} {
		_, _, _, err := harness.Query(ctx, statement)
		assert.ErrorContains(t, err, fmt.Sprint("errno ", expectedNumber), "%.50s", statement)
	}
	_, _, _, err := harness.Query(ctx, "SELECT t.*"+strings.Repeat(", t.*", 50)+" FROM t")
	require.NoError(t, err)
}
