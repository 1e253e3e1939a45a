package introspection

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/gateway/sqltable"
)

// correctTableSizes replaces the values that the engine's information_schema.tables carries over from the preceding row.
func correctTableSizes(row sql.Row, fields sql.Schema) {
	findField := fields.IndexOfColName
	switch strings.ToLower(row[findField("table_schema")].(string)) {
	case sql.InformationSchemaDatabaseName:
		row[findField("engine")], row[findField("row_format")] = nil, nil
		fallthrough
	case sqltable.SystemDatabaseName, "mysql":
		row[findField("table_rows")], row[findField("data_length")], row[findField("auto_increment")] = uint64(0), uint64(0), nil
	}
	if row[findField("table_rows")] == uint64(0) {
		row[findField("avg_row_length")] = uint64(0)
	}
}

// parentCatalog lets referential_constraints name the key of a parent table that the account may not see, as MySQL does.
type parentCatalog struct {
	sql.Catalog
	databases sql.DatabaseProvider
}

// Table implements sql.Catalog.
func (catalog parentCatalog) Table(ctx *sql.Context, databaseName, name string) (sql.Table, sql.Database, error) {
	database, err := catalog.databases.Database(ctx, databaseName)
	if sql.ErrDatabaseNotFound.Is(err) {
		return nil, nil, sql.ErrTableNotFound.New(name)
	} else if err != nil {
		return nil, nil, err
	}
	table, isFound, err := database.GetTableInsensitive(ctx, name)
	if err == nil && !isFound {
		err = sql.ErrTableNotFound.New(name)
	}
	return table, database, err
}
