package introspection

import (
	"context"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/gateway/accounts"
	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/jobs/queue"
)

const (
	jobsTableName       = "jobs"
	indexesTableName    = "indexes"
	statementsTableName = "statements"
)

// systemDatabase is the read-only database that holds the jobs, indexes and statements tables.
type systemDatabase struct {
	sqltable.TablesOnly
	tables map[string]sql.Table
}

// NewSystemDatabase returns the database that describes the jobs, the statements, and the indexes in the result of listDatabases.
func NewSystemDatabase(jobs *queue.Client, listDatabases func(*sql.Context) []sql.Database, collectReport ReportCollector) sql.Database {
	return &systemDatabase{tables: map[string]sql.Table{
		jobsTableName: newJobsTable(jobs), statementsTableName: newStatementsTable(collectReport),
		indexesTableName: sqltable.NewIndexesTable(sqltable.SystemDatabaseName, indexesTableName, listDatabases),
	}}
}

func (*systemDatabase) Name() string     { return sqltable.SystemDatabaseName }
func (*systemDatabase) IsReadOnly() bool { return true }

func (*systemDatabase) GetTableNames(*sql.Context) ([]string, error) {
	return []string{indexesTableName, jobsTableName, statementsTableName}, nil
}

func (database *systemDatabase) GetTableInsensitive(_ *sql.Context, name string) (sql.Table, bool, error) {
	table, isFound := database.tables[strings.ToLower(name)]
	return table, isFound, nil
}

func newJobsTable(jobs *queue.Client) sql.Table {
	columns := sql.Schema{
		{Name: "id", Type: types.Uint64}, {Name: "table_name", Type: types.Text}, {Name: "indexes", Type: types.Text},
		{Name: "state", Type: types.Text}, {Name: "phase", Type: types.Text}, {Name: "progress", Type: types.Float64},
		{Name: "rows_total", Type: types.Uint64}, {Name: "rows_scanned", Type: types.Uint64}, {Name: "rows_ingested", Type: types.Uint64},
		{Name: "rows_per_second", Type: types.Float64}, {Name: "eta_seconds", Type: types.Float64},
		{Name: "elapsed_seconds", Type: types.Float64}, {Name: "wait_reason", Type: types.Text}, {Name: "error", Type: types.Text},
		{Name: "created_at", Type: types.DatetimeMaxPrecision}, {Name: "kind", Type: types.Text},
	}
	return sqltable.NewVirtualTable(sqltable.SystemDatabaseName, jobsTableName, columns, func(ctx *sql.Context) ([]sql.Row, error) {
		statuses, err := jobs.ListStatuses(ctx)
		rows := make([]sql.Row, len(statuses))
		for position, job := range statuses {
			rows[position] = sql.Row{
				job.ID, job.Table, strings.Join(job.Indexes, ","), job.State, job.Phase, job.Progress,
				job.RowsTotal, job.RowsScanned, job.RowsIngested, job.RowsPerSecond, job.ETASeconds,
				job.ElapsedSeconds, job.WaitReason, job.Error, job.CreatedAt.UTC(), job.Kind,
			}
		}
		return rows, err
	})
}

// MakeJobProcedures returns the procedures that control a job. They need the SUPER privilege.
func MakeJobProcedures(jobs *queue.Client) []sql.ExternalStoredProcedureDetails {
	var procedures []sql.ExternalStoredProcedureDetails
	for name, control := range map[string]func(context.Context, uint64) error{
		"pause_job": jobs.Pause, "resume_job": jobs.Resume, "cancel_job": jobs.Cancel,
	} {
		procedures = append(procedures, sql.ExternalStoredProcedureDetails{
			Name: name, ReadOnly: true, Schema: sql.Schema{{Name: "id", Type: types.Uint64}, {Name: "state", Type: types.Text}},
			Function: func(ctx *sql.Context, jobID uint64) (sql.RowIter, error) {
				if err := accounts.RequireSuper(ctx); err != nil {
					return nil, err
				}
				if err := control(ctx, jobID); err != nil {
					return nil, err
				}
				status, err := jobs.GetStatus(ctx, jobID)
				if err != nil {
					return nil, err
				}
				return sql.RowsToRowIter(sql.Row{jobID, status.State}), nil
			},
		})
	}
	return procedures
}
