package introspection

import (
	"context"
	"encoding/json"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"rangefill/internal/gateway/accounts"
	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/gateway/statementstats"
)

// ReportCollector returns the statement statistics of the cluster. The caller may modify them.
type ReportCollector func(context.Context) (*statementstats.Report, error)

func newStatementsTable(collectReport ReportCollector) sql.Table {
	columns := sql.Schema{
		{Name: "schema_name", Type: types.Text}, {Name: "digest", Type: types.Text}, {Name: "digest_text", Type: types.Text},
		{Name: "execution_count", Type: types.Uint64},
		{Name: "rows_examined", Type: types.Uint64}, {Name: "rows_returned", Type: types.Uint64}, {Name: "rows_affected", Type: types.Uint64},
		{Name: "total_latency_ms", Type: types.Float64}, {Name: "p50_latency_ms", Type: types.Float64}, {Name: "p95_latency_ms", Type: types.Float64},
		{Name: "p99_latency_ms", Type: types.Float64}, {Name: "max_latency_ms", Type: types.Float64},
		{Name: "error_count", Type: types.Uint64}, {Name: "errors_by_code", Type: types.Text}, {Name: "indexes_used", Type: types.Text},
		{Name: "first_seen", Type: types.DatetimeMaxPrecision}, {Name: "last_seen", Type: types.DatetimeMaxPrecision},
	}
	return sqltable.NewVirtualTable(sqltable.SystemDatabaseName, statementsTableName, columns, func(ctx *sql.Context) (rows []sql.Row, _ error) {
		report, err := collectReport(ctx)
		if err != nil {
			return nil, err
		}
		for _, warning := range report.Warnings {
			ctx.Warn(mysql.ERUnknownError, "%s", warning)
		}
		for _, shape := range statementstats.SummarizeShapes(selectVisibleVariants(accounts.GetAccount(ctx), report.Variants)) {
			errorCounts, _ := json.Marshal(shape.ErrorCounts) // A map of integers always has an encoding.
			rows = append(rows, sql.Row{
				shape.Database, shape.Digest, shape.Text, shape.ExecutionCount, shape.RowsExamined, shape.RowsReturned, shape.RowsAffected,
				shape.TotalMilliseconds, shape.P50Milliseconds, shape.P95Milliseconds, shape.P99Milliseconds, shape.MaxMilliseconds,
				shape.ErrorCount, string(errorCounts), strings.Join(shape.QualifiedIndexNames, ","), shape.FirstSeen, shape.LastSeen,
			})
		}
		return rows, nil
	})
}

// selectVisibleVariants applies the rule of the process list: without PROCESS, an account sees only its own statements.
// It also removes the keys of the tables that the account may not see, which a view may have read.
func selectVisibleVariants(account *accounts.Account, variants []*statementstats.Variant) (visible []*statementstats.Variant) {
	for _, variant := range variants {
		if variant.Account == (statementstats.Account{User: account.User.User, Host: account.Host}) || account.GetPrivileges().Has(sql.PrivilegeType_Process) {
			variant.Keys = slices.DeleteFunc(slices.Clone(variant.Keys), func(key statementstats.Key) bool {
				return !account.CanSee(sql.PrivilegeCheckSubject{Database: key.Database, Table: key.Table})
			})
			visible = append(visible, variant)
		}
	}
	return visible
}
