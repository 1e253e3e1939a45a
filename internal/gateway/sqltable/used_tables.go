package sqltable

import "rangefill/internal/rpc/pb"

// ListUsedTables returns the tables that the statement's transaction has used so far, also through views and foreign keys.
func (statement *Statement) ListUsedTables() (tables []*pb.Table) {
	for _, table := range statement.transaction.tables {
		tables = append(tables, table.schema.Descriptor)
	}
	return tables
}
