package query

import (
	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/gateway/sqltable"
)

// ListStoredSchemas returns the version of each reference to a stored table, in the order of their binding.
func (plan *Plan) ListStoredSchemas() (schemas []*sqltable.Schema) {
	for _, reference := range plan.planner.tables {
		if reference.table != nil {
			schemas = append(schemas, reference.table.GetSchema())
		}
	}
	return schemas
}

// ListOriginSchemas returns the versions of the references to a stored table that have the alias and the origin of a result column.
func (plan *Plan) ListOriginSchemas(description *sql.Column) (schemas []*sqltable.Schema) {
	tableName, columnName := GetOrigin(description)
	for _, reference := range plan.planner.tables {
		if reference.table != nil && reference.name == description.Source && reference.tableName == tableName {
			if schema := reference.table.GetSchema(); schema.Descriptor.Database == description.DatabaseSource && schema.Descriptor.FindColumn(columnName) >= 0 {
				schemas = append(schemas, schema)
			}
		}
	}
	return schemas
}
