package sqltable

import (
	"github.com/dolthub/go-mysql-server/sql"
)

// VirtualTable is a read-only table whose rows are computed when it is read.
type VirtualTable struct {
	name     string
	columns  sql.Schema
	listRows func(*sql.Context) ([]sql.Row, error)
}

// NewVirtualTable returns a table with a copy of columns.
func NewVirtualTable(database, name string, columns sql.Schema, listRows func(*sql.Context) ([]sql.Row, error)) *VirtualTable {
	columns = columns.Copy()
	for _, column := range columns {
		column.Source, column.DatabaseSource = name, database
	}
	return &VirtualTable{name: name, columns: columns, listRows: listRows}
}

// Name implements sql.Table.
func (table *VirtualTable) Name() string { return table.name }

func (table *VirtualTable) String() string { return table.name }

// Schema implements sql.Table.
func (table *VirtualTable) Schema(*sql.Context) sql.Schema { return table.columns }

// Collation implements sql.Table.
func (table *VirtualTable) Collation() sql.CollationID { return sql.Collation_Default }

// Partitions implements sql.Table.
func (table *VirtualTable) Partitions(*sql.Context) (sql.PartitionIter, error) {
	return sql.PartitionsToPartitionIter(partition{}), nil
}

// PartitionRows implements sql.Table.
func (table *VirtualTable) PartitionRows(ctx *sql.Context, _ sql.Partition) (sql.RowIter, error) {
	rows, err := table.listRows(ctx)
	return sql.RowsToRowIter(rows...), err
}

// partition is the only partition of a VirtualTable.
type partition struct{}

func (partition) Key() []byte { return nil }
