package sqltable

import (
	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/sqlengine/sqlerror"
)

var _ sql.ForeignKeyTable = (*Table)(nil)

// GetDeclaredForeignKeys describes the constraints to information_schema.
func (table *Table) GetDeclaredForeignKeys(*sql.Context) (constraints []sql.ForeignKeyConstraint, _ error) {
	for _, key := range table.schema.Descriptor.ForeignKeys {
		constraints = append(constraints, sql.ForeignKeyConstraint{
			Name: key.Name, Database: table.Database(), Table: table.Name(), Columns: key.ColumnNames,
			ParentDatabase: key.Parent.Database, ParentTable: key.Parent.Name, ParentColumns: key.ParentColumnNames,
			OnDelete: sql.ForeignKeyReferentialAction(key.OnDelete.FormatKeywords()), OnUpdate: sql.ForeignKeyReferentialAction(key.OnUpdate.FormatKeywords()),
		})
	}
	return constraints, nil
}

// withoutEngineForeignKeys has the rest of sql.ForeignKeyTable. The engine runs no write and no schema change.
type withoutEngineForeignKeys struct{}

var errEngineForeignKey = sqlerror.NewNotSupported("a foreign key in this kind of statement")

func (withoutEngineForeignKeys) CreateIndexForForeignKey(*sql.Context, sql.IndexDef) error {
	return errEngineForeignKey
}

func (withoutEngineForeignKeys) GetReferencedForeignKeys(*sql.Context) ([]sql.ForeignKeyConstraint, error) {
	return nil, errEngineForeignKey
}

func (withoutEngineForeignKeys) AddForeignKey(*sql.Context, sql.ForeignKeyConstraint) error {
	return errEngineForeignKey
}

func (withoutEngineForeignKeys) DropForeignKey(*sql.Context, string, string, string) error {
	return errEngineForeignKey
}

func (withoutEngineForeignKeys) UpdateForeignKey(*sql.Context, string, sql.ForeignKeyConstraint) error {
	return errEngineForeignKey
}

func (withoutEngineForeignKeys) GetForeignKeyEditor(*sql.Context) sql.ForeignKeyEditor { return nil }
