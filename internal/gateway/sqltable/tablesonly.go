package sqltable

import (
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/sqlengine/sqlerror"
)

// TablesOnly declares that a database has no views, triggers, stored procedures or events. The
// engine's privilege layer fails ordinary statements on a database that lacks these methods.
type TablesOnly struct{}

var errTablesOnly = sqlerror.NewNotSupported("views, triggers, stored procedures and events")

//revive:disable:exported These implement the engine's optional database interfaces.

func (TablesOnly) CreateView(*sql.Context, string, string, string) error { return errTablesOnly }
func (TablesOnly) DropView(*sql.Context, string) error                   { return errTablesOnly }
func (TablesOnly) AllViews(*sql.Context) ([]sql.ViewDefinition, error)   { return nil, nil }

func (TablesOnly) GetViewDefinition(*sql.Context, string) (sql.ViewDefinition, bool, error) {
	return sql.ViewDefinition{}, false, nil
}

func (TablesOnly) CreateTrigger(*sql.Context, sql.TriggerDefinition) error   { return errTablesOnly }
func (TablesOnly) DropTrigger(*sql.Context, string) error                    { return errTablesOnly }
func (TablesOnly) GetTriggers(*sql.Context) ([]sql.TriggerDefinition, error) { return nil, nil }

func (TablesOnly) SaveStoredProcedure(*sql.Context, sql.StoredProcedureDetails) error {
	return errTablesOnly
}
func (TablesOnly) DropStoredProcedure(*sql.Context, string) error { return errTablesOnly }
func (TablesOnly) GetStoredProcedures(*sql.Context) ([]sql.StoredProcedureDetails, error) {
	return nil, nil
}

func (TablesOnly) GetStoredProcedure(*sql.Context, string) (sql.StoredProcedureDetails, bool, error) {
	return sql.StoredProcedureDetails{}, false, nil
}

func (TablesOnly) SaveEvent(*sql.Context, sql.EventDefinition) (bool, error) {
	return false, errTablesOnly
}
func (TablesOnly) DropEvent(*sql.Context, string) error                       { return errTablesOnly }
func (TablesOnly) UpdateLastExecuted(*sql.Context, string, time.Time) error   { return errTablesOnly }
func (TablesOnly) NeedsToReloadEvents(*sql.Context, any) (bool, error)        { return false, nil }
func (TablesOnly) GetEvents(*sql.Context) ([]sql.EventDefinition, any, error) { return nil, nil, nil }

func (TablesOnly) GetEvent(*sql.Context, string) (sql.EventDefinition, bool, error) {
	return sql.EventDefinition{}, false, nil
}

func (TablesOnly) UpdateEvent(*sql.Context, string, sql.EventDefinition) (bool, error) {
	return false, errTablesOnly
}
